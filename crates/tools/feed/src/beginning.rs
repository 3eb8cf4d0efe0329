//! What a feed of calls makes sure of before it reads: that its source is this topic's alone, and begins where it should.

use crate::Error;
use crate::group::Group;
use crate::ledger::Standings;
use crate::succession::{Beginnings, Succession, closings};

/// Claims the sources of these partitions, which are all of the topic's. Returns false if they are another topic's.
pub(crate) async fn begin(succession: &Succession<'_>, group: &Group<'_>, partitions: &[i32]) -> Result<bool, Error> {
    let &Succession { ledger, topic, topic_id, .. } = succession;
    let bound = ledger.bound_topic().await?;
    let standings = ledger.standings(partitions.iter().copied()).await?;
    succession.ensure_none_repeated(&standings).await?;
    let is_first_here = !ledger.was_fed_as(ledger.cluster()?).await?;
    if is_first_here {
        ensure_no_skip_forgotten(succession, group, &standings).await?;
    }
    ledger.claim(partitions).await?;
    // A topic that neither the cluster nor the group has read is taken from its oldest record, whatever came before.
    if bound.is_none() && ledger.propose(topic_id).await? && group.is_new().await? {
        for (&partition, _) in standings.iter().filter(|(_, standing)| standing.marked_below == 0) {
            ledger.close_below(ledger.calls(partition), topic.offsets(partition).await?.start).await?;
        }
    }
    if ledger.bind(topic_id).await? != Some(topic_id) {
        return Ok(false);
    }
    if is_first_here {
        ledger.note_cluster().await?;
    }
    Ok(true)
}

/// A backup may have the calls that were imported, and lack the closing by which the feed then skipped them. Only the
/// group remembers that, and only an operator knows whether this cluster has those calls.
async fn ensure_no_skip_forgotten(
    &Succession { feed, ledger, topic, topic_id, .. }: &Succession<'_>,
    group: &Group<'_>,
    standings: &Standings,
) -> Result<(), Error> {
    // A source that succeeds another skips as far as that one has read, which in a backup is less.
    if standings.values().all(|it| it.last_record.is_none()) && !ledger.other_sources(topic_id).await?.is_empty() {
        return Ok(());
    }
    let (mut forgotten, mut other) = (Beginnings::new(), None);
    for (partition, (cluster, below)) in group.skips_of_others().await? {
        if standings[&partition].read_below < below && topic.offsets(partition).await?.start < below {
            forgotten.insert(partition, Some(below));
            other = Some(cluster);
        }
    }
    let Some(other) = other else { return Ok(()) };
    Err(Error::Stuck(format!(
        "in the cluster {other}, the group {group} skipped records of {} that it would read into this one. If this \
         cluster lacks their calls, start the feed with:\n  --group {group}-{}\nIf it has them, as from files that were \
         imported before its backup, run this with the feed's token:{}",
        feed.topic,
        ledger.cluster()?,
        closings(ledger, &forgotten),
        group = feed.group,
    )))
}
