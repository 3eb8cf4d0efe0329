//! One screening, from memory if it can be, and what it costs its caller otherwise.

use tidewater_api::{Screening, Stamped};
use tidewater_frontend::Answer;
use tidewater_model::VertexId;

use super::floors::Asked;
use crate::budget::Account;
use crate::budget::queue::Place;
use crate::cluster::Cluster;
use crate::limits::Resource;
use crate::refusal::Refusal;

/// One from memory is never shed, since a refusal would cost as much. One that asks a home may be, by its connection's
/// place. It is charged as a whole request only if that is its own doing, so that a token's rate lasts through a recovery.
pub async fn screen(
    cluster: &Cluster,
    account: &Account,
    place: &Place,
    id: VertexId,
    program: Option<&str>,
    asked: Asked,
) -> Result<Stamped<Screening>, Refusal> {
    let (own_wish, wanted) = (asked.wanted(), asked.with_floor_alone().await?);
    let screener = cluster.screener(wanted.wait()).await?;
    let from_memory =
        cluster.read(wanted, async |_, wanted| Ok(screener.screen_from_memory(id, program, wanted).await));
    let at_home = async {
        let is_early = cluster.is_yet_to_come(own_wish);
        if is_early || program.is_some_and(|program| !screener.keeps(program)) {
            account.charge_read_at_home();
        }
        place.shed_if_overloaded().await?;
        let _waiting = is_early.then(|| account.take(Resource::Waits, 1)).transpose()?;
        cluster.read(wanted, |_, wanted| screener.screen_at_home(id, program, wanted)).await
    };
    let Answer { stamp, layout: _, value: score } = match from_memory.await? {
        Some(answer) => answer,
        None => Box::pin(at_home).await?,
    };
    let value = Screening { id, score: score.value, scored: score.is_scored };
    Ok(Stamped { superstep: stamp.superstep, cutoff: stamp.cutoff, value })
}
