//! Dropping the calls and the activities of forgotten numbers.
//!
//! Only an edge's caller knows when its calls were made. So every worker is told of each forget, finds its own callers
//! among the number and its neighbours, and ends their calls early, just as the window would later.

use itertools::izip;
use tidewater_exchange::{Channel, Outbox, Peers};
use tidewater_host::Post;
use tidewater_lanes::{Clock, Edit, Lane, MINUTE, Slot, Store, TimedWeight};
use tidewater_model::{Activity, ActivityContents, Edited, Forget, Time, Window};
use tidewater_protocol::error::EpochError;

use super::expiry::{self, Found, Side};
use super::{Editor, Shard};
use crate::directory::{Unfinished, expiry_part_edges_max};

/// An edge that may exist, of an owned caller, with a forget of one of its ends.
#[derive(Clone, Copy)]
struct Doomed {
    caller: Slot,
    callee: Slot,
    forget: Forget,
}

impl Shard {
    /// Follows the wave whose last record has these forgets. Every worker calls this with all of them. If they end very
    /// many calls, every vertex is [regarded as created](Self::regard_all_as_created).
    ///
    /// With `keeps_callers`, whoever loses calls and has tallies of them [stands](Activity::stands), and so stays in every rule.
    pub async fn forget(
        &mut self,
        peers: &mut Peers,
        forgets: &[Forget],
        keeps_callers: bool,
    ) -> Result<(), EpochError> {
        let forgets = one_for_each_number(forgets);
        let found =
            self.lanes.map(doomed_by_lane(&self.store, &forgets), |lane, doomed| find(&self.store, lane, doomed));
        if keeps_callers {
            let clock = Clock { window: self.store.lanes()[0].window(), now: self.store.now() };
            self.edit_all(|mut editor| {
                let by_caller = found[editor.lane.number()].chunk_by(|one, next| one.caller == next.caller);
                by_caller.for_each(|found| editor.note_forgotten(clock, found));
            });
        }
        let part_edges = expiry_part_edges_max(peers, self.counts().edges_out).div_ceil(self.lanes.count()).max(1);
        let mut parts = Vec::from_iter(found.iter().map(|found| found.chunks(part_edges)));
        let mut endings = Post::new(&self.lanes);
        loop {
            let (Self { lanes, store, .. }, rank, mut outbox) = (&*self, peers.rank(), Outbox::default());
            let to_callees = lanes.map(izip!(&mut parts, endings.senders()), |lane, (parts, mail)| {
                expiry::post(parts.next().unwrap_or_default(), (store, &store.lanes()[lane]), rank, mail)
            });
            outbox.post_all(Channel::Expiries, to_callees);
            outbox.add(Unfinished(parts.iter().any(|parts| parts.len() > 0).into()));
            let inbox = self.store.serving(peers.exchange(outbox)).await?;
            let is_finished = self.receive_part(&inbox, &mut endings)?;
            if !is_finished && !self.is_everything() {
                self.regard_all_as_created();
            }
            self.edit(0..self.lanes.count(), |mut editor, _| editor.end_calls(&endings))?;
            if self.is_everything() {
                self.sweep();
            }
            if is_finished {
                break;
            }
        }
        self.edit_all(|mut editor| forgets.iter().for_each(|&forget| editor.forget_activity(forget)));
        self.is_concluded = false;
        Ok(())
    }
}

/// The greater of two forgets drops all that the other does.
fn reach(forget: &Forget) -> (bool, Time) {
    (!forget.keeps_later, forget.before)
}

fn one_for_each_number(forgets: &[Forget]) -> Vec<Forget> {
    let mut forgets = forgets.to_vec();
    forgets.sort_unstable_by_key(|forget| (forget.id, std::cmp::Reverse(reach(forget))));
    forgets.dedup_by_key(|forget| forget.id);
    forgets
}

/// By the lane of the caller.
fn doomed_by_lane(store: &Store, forgets: &[Forget]) -> Vec<Vec<Doomed>> {
    let mut by_lane = vec![Vec::new(); store.lanes().len()];
    for &forget in forgets {
        let Some(slot) = store.find(forget.id) else { continue };
        let mut add = |caller, callee| {
            if store.head(caller).check().is_owned() {
                by_lane[store.layout().lane_of(caller)].push(Doomed { caller, callee, forget });
            }
        };
        let lane = store.lane(slot);
        if !lane.head(slot).check().is_owned() {
            lane.tied(slot).iter().for_each(|&caller| add(caller, slot));
            continue;
        }
        lane.check(slot);
        for tie in lane.ties(slot).iter() {
            add(slot, tie.other);
            add(tie.other, slot);
        }
    }
    by_lane
}

/// The edges of one lane that lose calls.
fn find(store: &Store, lane: usize, mut doomed: Vec<Doomed>) -> Vec<Found> {
    let lane = &store.lanes()[lane];
    doomed.sort_unstable_by_key(|it| (it.caller, it.callee, std::cmp::Reverse(reach(&it.forget))));
    doomed.dedup_by_key(|it| (it.caller, it.callee));
    doomed.into_iter().filter_map(|doomed| ending(lane, store.now(), doomed)).collect()
}

fn ending(lane: &Lane, now: Time, Doomed { caller, callee, forget }: Doomed) -> Option<Found> {
    let tie = lane.ties(caller).get(lane.find_tie(caller, callee)?);
    let edges = lane.edge_pair(caller, tie);
    let (side, edit) = match (edges.made, lane.window()) {
        (TimedWeight::Total { minute, .. }, None) if forget.drops(minute * MINUTE) => {
            (Side::WholeCaller, Edit::RemoveMade)
        }
        (_, None) => return None,
        (_, Some(window)) => {
            let id = lane.head(caller).id();
            let ticks = (window.next_tick(id, now.into())..).take(Window::TICKS);
            let dropped = ticks.filter(|&tick| forget.drops(window.earliest_call(id, tick)));
            let ticks = dropped.fold(0, |bits, tick| bits | 1 << (tick % Window::TICKS as u64));
            (Side::Caller { ticks }, Edit::EndTicks(ticks))
        }
    };
    let left = edit.apply(edges).made;
    // A weight that had stopped growing may be none the lower.
    let lower_weight = Some(left.weight()).filter(|&weight| weight < edges.made.weight());
    (left != edges.made).then_some(Found { caller, callee, side, lower_weight })
}

impl Editor<'_> {
    fn forget_activity(&mut self, forget: Forget) {
        let is_here = self.lane.layout().lane_of_id(forget.id) == self.lane.number();
        let slot = is_here.then(|| self.lane.find(forget.id)).flatten();
        if let Some(slot) = slot.filter(|&slot| self.lane.head(slot).is_owned()) {
            self.change_activity(slot, |contents, window| contents.forget(forget, window));
        }
    }

    /// The edges must be one caller's, and still have their calls.
    fn note_forgotten(&mut self, clock: Clock, found: &[Found]) {
        let (lane, caller, mut lost) = (&*self.lane, found[0].caller, Vec::new());
        for &Found { callee, side, .. } in found {
            if let (Side::Caller { ticks }, Some(at)) = (side, lane.find_tie(caller, callee)) {
                let edges = lane.edge_pair(caller, lane.ties(caller).get(at));
                let [all, left] =
                    [edges, Edit::EndTicks(ticks).apply(edges)].map(|it| clock.calls(lane.head(caller).id(), it.made));
                lost.extend(all.into_iter().filter(|calls| !left.contains(calls)));
            }
        }
        self.change_activity(caller, |contents, _| {
            lost.iter().for_each(|&(weight, time)| contents.note_forgotten(time, weight.into()));
        });
    }

    fn change_activity(&mut self, slot: Slot, change: impl FnOnce(&mut ActivityContents, Window)) {
        if !self.lane.head(slot).has_stored() {
            return;
        }
        let mut bytes = Vec::new();
        self.replace_stored(slot, |note, old| {
            let (bytes, mut contents) = (&mut bytes, ActivityContents::from(old));
            change(&mut contents, old.window());
            let packed = contents.pack(old.caller(), old.window());
            let next_end = Activity::new(old.caller(), old.window(), &packed).next_recent_end();
            *bytes = [note, &packed].concat();
            Edited {
                has_lasting_changed: true,
                may_have_other_handsets: true,
                new_recent_end: next_end.filter(|&end| Some(end) != old.next_recent_end()),
                ..Edited::whole(bytes)
            }
        });
    }
}
