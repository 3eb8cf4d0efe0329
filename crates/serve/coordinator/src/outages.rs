//! Which epochs can begin while the store is down.

use tidewater_protocol::control::ReplicaState;
use tidewater_protocol::epoch::Member;

use crate::worker_pool::WorkerPool;

/// Whether `chosen` could recover as the present members did, who have neither read from the store nor saved there.
///
/// They used their own disks and the log. `chosen` have all of those disks. A survivor may also have used
/// its copies of a lost worker's share, which a newcomer cannot get at. So only the `former` members are let back in.
pub(crate) fn can_repeat_recovery(
    pool: &WorkerPool,
    replica: &ReplicaState,
    chosen: &[Member],
    former: &[Member],
) -> bool {
    let did_without = |member: &Member| {
        let latest = pool.detector().latest(&member.name);
        latest.is_some_and(|it| it.member == *member && it.epoch == replica.epoch_number() && !it.has_read_store)
    };
    let keeps_copies = |member: &Member| pool.detector().latest(&member.name).is_some_and(|it| it.term.can_refill);
    let has_own_disk = |member: &Member| replica.members().contains(member) || former.contains(member);
    replica.has_recovered()
        && (!replica.members().iter().any(keeps_copies) || chosen.iter().all(has_own_disk))
        && replica.checkpoints.iter().all(|kept| kept.epoch.number != replica.epoch_number())
        && replica.members().iter().all(|member| chosen.contains(member) && did_without(member))
}

/// Without the store, the leader of the newest checkpoint leads again, since its own part of that is on no other disk.
/// The workers of each machine stay together.
pub(crate) fn with_leader_first(pool: &WorkerPool, replica: &ReplicaState, mut chosen: Vec<Member>) -> Vec<Member> {
    if chosen.iter().any(|member| pool.lacks_store(member))
        && let Some(old) = replica.checkpoints.first().and_then(|newest| newest.epoch.members.first())
        && let Some(leader) = chosen.iter().find(|member| member.name == old.name).cloned()
    {
        chosen.sort_by_key(|member| (member.machine != leader.machine, *member != leader));
    }
    chosen
}
