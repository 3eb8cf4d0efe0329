//! The computing half of a refill: the lost vertices get owners again, and only they are computed.
//!
//! It starts with every survivor at the *stable* superstep, and with each lost share loaded as of that superstep. A
//! replacement has loaded its share as its own. A share without one is an *orphan*, which its reader shares out.
//!
//! Values are a pure function of the graph. So what the survivors have derived from the lost vertices is right already,
//! and no result changes. If some program cannot be undone, every vertex is computed instead, with the same end.
//!
//! All of this is recorded like any other work, so it is itself undone if another worker is lost.

mod border;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers};
use tidewater_lanes::{Slot, Store};
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::Shard;
use tidewater_shard::directory::{Checksums, Now};
use tidewater_shard::orphans::{Loss, Orphans};

pub(crate) use self::border::Refilled;
use crate::rounds::Programs;

/// What a refill has come to on one worker.
#[derive(Debug)]
pub struct Refill {
    /// The vertices of orphans that have come here. The next superstep must tell their homes.
    pub adopted: Vec<Slot>,
    /// Whether every vertex was computed, and not only the lost ones.
    pub is_full_run: bool,
    /// Those of the whole graph. They balance, and must equal those of the stable superstep.
    pub checksums: Checksums,
}

/// How many survivors have lost their programs' values.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Valueless(u64);

impl Aggregate for Valueless {
    const TAG: [u8; 4] = *b"vlss";
}

/// Refills what was lost, in the term that `peers` have just begun. It includes the transfer of that term's buckets.
///
/// `programs` are at the stable superstep or else [unstarted](Programs::is_started), and `start` makes them anew.
/// `orphans` are the shares that this worker has loaded for others. `end_phase` is told as each phase before the
/// computing ends.
pub async fn refill(
    peers: &mut Peers,
    loss: &Loss,
    (shard, programs): (&mut Shard, &mut Programs),
    orphans: Vec<Store>,
    start: impl Fn(&Peers) -> Result<Programs, EpochError>,
    mut end_phase: impl FnMut(&'static str),
) -> Result<Refill, EpochError> {
    let (is_survivor, mut outbox) = (!loss.has_lost(peers.rank()), Outbox::default());
    let own = (!is_survivor).then(|| shard.store().lanes().iter().flat_map(|lane| lane.owned()));
    let mut vertices = Vec::from_iter(own.into_iter().flatten());

    let mut orphans = Orphans::place(orphans, peers, loss, &mut outbox);
    shard.send_buckets(peers, &mut outbox);
    if loss.has_lost(peers.epoch().leader()) && loss.survivors.first() == Some(&peers.rank()) {
        outbox.add(Now(shard.store().now().into()));
    }
    if programs.is_started() {
        programs.send_buckets(peers, &mut outbox);
    } else {
        outbox.add(Valueless(is_survivor.into()));
        *programs = start(peers)?;
    }
    let inbox = shard.store().serving(peers.exchange(outbox)).await?;
    let is_full_run = inbox.sum::<Valueless>().0 > 0;
    if is_full_run {
        *programs = start(peers)?;
        shard.stop_recording_derived();
    } else {
        programs.take_over(&inbox)?;
    }
    // An entry that another home has handed over may name a lost owner, so the new places come last.
    shard.take_over(&inbox)?;
    shard.absorb_places(Channel::Moves, &inbox)?;
    orphans.absorb_places(&inbox)?;
    drop(inbox);
    end_phase("place");

    let adopted = if loss.orphans.is_empty() { Vec::new() } else { orphans.share_out(peers, shard).await? };
    vertices.extend(&adopted);
    end_phase("share out");
    let (refilled, checksums) = Refilled::mark(peers, shard, loss, &vertices).await?;
    end_phase("border");
    if is_full_run {
        refilled.unmark(shard, peers.lanes());
        shard.regard_all_as_created();
        programs.run(peers, shard).await?;
    } else {
        programs.refill(peers, shard, &refilled).await?;
        refilled.unmark(shard, peers.lanes());
    }
    shard.commit();
    Ok(Refill { adopted, is_full_run, checksums })
}
