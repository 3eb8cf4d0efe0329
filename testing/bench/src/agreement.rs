//! The other checks ask whichever replica answers. This one extends them to the rest, by the replicas' own digests.

use std::time::Duration;

use tidewater_client::{Client, ReplicaStatus, Wanted};
use tidewater_model::Position;
use tokio::time::{Instant, sleep};

use crate::Error;

/// Replicas meet every few seconds, and the one that was harmed last may still be recovering.
const PATIENCE: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until every serving replica has agreed with another at this cutoff or later, and says so. There is nothing to
/// say of a lone replica. It fails if any results have ever differed.
pub async fn check_agreement(client: &Client, cutoff: Position) -> Result<Option<String>, Error> {
    let began = Instant::now();
    loop {
        let status = client.status(Wanted::LATEST).await?.value;
        if status.differences > 0 {
            return Err(Error::Wrong(format!("the results of {} epochs differed from others'", status.differences)));
        }
        let serving = Vec::from_iter(status.replicas.iter().filter(|replica| !replica.shadow));
        let has_agreed = |replica: &&ReplicaStatus| replica.agreed_cutoff >= Some(cutoff);
        match serving.iter().find(|replica| !has_agreed(replica)) {
            _ if serving.len() < 2 => return Ok(None),
            None => {
                return Ok(Some(format!("All {} replicas have the same digest of graph and results.", serving.len())));
            }
            Some(absent) if began.elapsed() > PATIENCE => return Err(Error::NotCompared(absent.replica)),
            Some(_) => sleep(POLL_INTERVAL).await,
        }
    }
}
