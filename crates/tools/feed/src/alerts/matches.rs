//! Everyone who matches a rule in one superstep, with which a feed begins, and catches up after a gap.

use tidewater_client::{Client, ClusterId, Conditions, Error, MATCHES_MAX, MatchesWanted, Pin, Stamp, Wanted};

use super::open::Moment;
use super::{Alert, number_of};
use crate::persist;

pub(super) struct CatchUp {
    pub moment: Moment,
    /// Each also has `catch_up`.
    pub matches: Vec<Alert>,
    /// Likewise those who do not match, but whom a cap may hide.
    pub capped: Vec<Alert>,
}

/// Asks the cluster, through any outage.
pub(super) async fn all_matches(
    client: &Client,
    cluster: Option<ClusterId>,
    wanted: Wanted,
    rule: &Conditions,
) -> Result<CatchUp, Error> {
    let attempt = || async {
        let pin = client.pin(wanted).await?;
        let outcome = in_pages(&pin, cluster, rule).await;
        pin.release().await;
        outcome
    };
    loop {
        match persist(attempt).await {
            Err(Error::Refused(problem)) if problem.status == 410 => tracing::warn!("{}", problem.detail),
            outcome => return outcome,
        }
    }
}

async fn in_pages(pin: &Pin, cluster: Option<ClusterId>, rule: &Conditions) -> Result<CatchUp, Error> {
    let (mut wanted, mut alerts) = (MatchesWanted { rule: rule.clone(), from: 0 }, Vec::new());
    let time = loop {
        let mut page = pin.matches::<Alert>(&wanted).await?;
        let next = page.numbers.get(MATCHES_MAX - 1).and_then(|last| number_of(last).checked_add(1));
        alerts.append(&mut page.numbers);
        let Some(next) = next else { break page.time };
        wanted.from = next;
    };
    alerts.iter_mut().for_each(|alert| _ = alert.insert("catch_up".into(), true.into()));
    let (matches, capped) = alerts.into_iter().partition(|alert| alert["matches"] == true);
    let Stamp { superstep, cutoff } = pin.stamp;
    Ok(CatchUp { moment: Moment { cluster, superstep, cutoff, time }, matches, capped })
}
