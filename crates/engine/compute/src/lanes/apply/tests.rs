//! Random histories on both cores' shards at once. The paged one is the specification.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use tidewater_graph::Graph;
use tidewater_lanes::Tie;
use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{CallRecord, Change, Edge, Fields, GivenFields, Inserts, Mark, MarkNote, Weights};
use tidewater_placement::{LocalGraph, MigrationStep, Offer, Policy, Request};
use tidewater_protocol::settings::{Limits, Settings};

use super::*;
use crate::directory::{MarkNotes, address, send_call_record};
use crate::exchange::in_memory;
use crate::migrate::{Migrator, MovableGraph};
use crate::shard::Shard as PagedShard;

pub(in crate::lanes) struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, count: u64) -> u64 {
        self.0 += 1;
        mix(self.0) % count
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

pub(in crate::lanes) struct Wave {
    pub times: Range<Time>,
    pub updates: Vec<(Change, Option<Fields>, Option<MarkNote>)>,
    pub rows: Option<Vec<(Edge, Option<Fields>)>>,
}

/// Every worker draws the same one.
struct History {
    dice: Dice,
    people: u64,
    window: Option<Time>,
    now: Time,
}

impl History {
    fn wave(&mut self) -> Wave {
        let (before, length) = (self.now, self.window.unwrap_or(100));
        self.now += self.dice.pick(&[0, 0, 1, 1, 2, length / 20, length / 7, length / 7, length / 3, 2 * length]);
        let updates = (0..self.dice.pick(&[0, 3, self.people, 3 * self.people])).map(|_| self.update()).collect();
        let rows = (self.dice.below(6) == 0).then(|| (0..self.people).map(|_| self.call()).collect());
        Wave { times: before..self.now, updates, rows }
    }

    fn call(&mut self) -> (Edge, Option<Fields>) {
        let Self { dice, people, window, now } = self;
        let src = dice.below(*people);
        let step = [1 + dice.below(4), 1 + dice.below(*people - 1), (*people - src - 1).max(1)];
        let dst = (src + dice.pick(&step)) % *people;
        let (src, dst) = dice.pick(&[(src, dst), (src, dst), (dst, src)]);
        let lateness = dice.below(u64::from(window.unwrap_or(100)) * 3 / 2) as Time;
        let time = *now - dice.pick(&[0, 0, lateness]);
        if window.is_none() || dice.below(2) == 0 {
            return (Edge { src, dst, weight: dice.pick(&[1, 1, 1, 2, 14, 70, u32::MAX - 1]), time }, None);
        }
        let [duration, imei, cell] = [200, 3, 12].map(|count| Some(1 + dice.below(count)));
        (Edge { src, dst, weight: 1, time }, GivenFields { duration, imei, cell, ..Default::default() }.resolve())
    }

    fn update(&mut self) -> (Change, Option<Fields>, Option<MarkNote>) {
        let ((call, fields), dice) = (self.call(), &mut self.dice);
        let (id, marks) = (call.src + dice.pick(&[0, self.people]), [None, Some(Mark::Flagged), Some(Mark::Cleared)]);
        let mark = match dice.below(20) {
            0 => Change::Flag(id),
            1 => Change::Clear(id),
            2 | 3 => return (Change::Unflag(id), None, None),
            4 => Change::MarkIf { id, expected: dice.pick(&marks), mark: dice.pick(&marks) },
            5..10 => return (Change::Expire { src: call.src, dst: call.dst }, None, None),
            _ => return (Change::Insert(call), fields, None),
        };
        let token = dice.pick(&[None, Some("ann"), Some("bob")]).map(String::from);
        let reason = dice.pick(&[None, Some(1), Some(40)]).map(|length| "why ".repeat(length));
        (mark, None, (dice.below(4) > 0).then_some(MarkNote { token, time: call.time, reason }))
    }
}

impl Wave {
    /// As the leader sends it, and as each worker reads its rows.
    pub async fn send(&self, peers: &mut Peers) -> Result<(Inbox, Option<Inserts>), EpochError> {
        let (mut updates, mut records, mut notes) =
            (SendBuffers::default(), SendBuffers::default(), MarkNotes::default());
        let homes = peers.homes();
        for ((change, fields, note), number) in self.updates.iter().zip(0..).filter(|_| peers.is_leader()) {
            let condition = matches!(change, Change::MarkIf { .. }).then_some(number);
            match note {
                Some(note) => notes.address(*change, note, condition, &mut updates, &homes),
                None => address(*change, &mut updates, &homes),
            }
            if let (Change::Insert(call), Some(fields)) = (change, fields) {
                send_call_record(CallRecord::new(*call, *fields), homes.of(call.src), &mut records);
            }
        }
        let mut outbox = Outbox::of(Channel::Updates, updates);
        outbox.post(Channel::CallRecords, records);
        notes.send(&mut outbox);
        let rows =
            self.rows.as_ref().map(|rows| rows.iter().copied().skip(peers.rank()).step_by(peers.size()).collect());
        Ok((peers.exchange(outbox).await?, rows))
    }
}

/// Moves a third of the vertices, by their ids, so that both cores keep the same placement.
pub(in crate::lanes) struct Scatter(pub u64);

impl<Graph: MovableGraph> Policy<Graph> for Scatter {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        self.0 += 1;
        self.0.is_multiple_of(2)
    }

    fn offer(&mut self, graph: &Graph, step: MigrationStep<'_>) -> Vec<Offer> {
        let offer = |slot| {
            let to = mix_all([self.0, graph.id(slot)]) as usize % (3 * step.loads.len());
            let request = Request { load: 1, score: 1.0 };
            (to < step.loads.len() && to != step.rank).then(|| Offer { to, vertices: vec![slot], request })
        };
        (0..graph.slot_count()).filter(|&slot| graph.owns(slot)).filter_map(offer).collect()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        vec![true; requests.len()]
    }
}

/// What programs can see of each owned vertex that exists.
type View = BTreeMap<VertexId, BTreeMap<VertexId, Weights>>;

fn view(store: &Store) -> View {
    let owned = store.lanes().iter().flat_map(|lane| lane.owned().filter(|&slot| lane.exists(slot)));
    let ties = |slot| {
        let ties = store.lane(slot).ties(slot).iter().filter(|tie| !tie.is_gone());
        ties.map(|tie| (store.id(tie.other), store.lane(slot).weights(slot, tie))).collect()
    };
    owned.map(|slot| (store.id(slot), ties(slot))).collect()
}

/// The changes lead from the view of the last commit to the present one, and name what the paged shard's do.
fn check_changes(shard: &Shard, paged: &PagedShard, before: &View) {
    let (store, after, expected) = (shard.store(), view(shard.store()), paged.partition().changes());
    let ids = |list: fn(&Changes) -> &[Slot]| {
        let ids = Vec::from_iter(shard.changes().iter().flat_map(list).map(|&slot| store.id(slot)));
        assert_eq!(ids.len(), BTreeSet::from_iter(&ids).len());
        BTreeSet::from_iter(ids)
    };
    if shard.is_everything() {
        return assert!(ids(|it| &it.created).iter().eq(after.keys()));
    }
    assert!(ids(|it| &it.created).iter().eq(after.keys().filter(|id| !before.contains_key(id))));
    assert!(ids(|it| &it.vanished).iter().eq(before.keys().filter(|id| !after.contains_key(id))));
    let mut replayed = before.clone();
    for edit in shard.changes().iter().flat_map(|changes| &changes.ties) {
        let (ties, other) = (replayed.entry(store.id(edit.slot)).or_default(), store.id(edit.other));
        assert_eq!(ties.remove(&other).unwrap_or_default(), edit.before);
        ties.extend((edit.after != Weights::default()).then_some((other, edit.after)));
        let lane = store.lane(edit.slot);
        let tie = lane.ties(edit.slot).get(lane.find_tie(edit.slot, edit.other).expect("it stays until the sweep"));
        assert_eq!(tie.has(Tie::NEW), before.get(&store.id(edit.slot)).is_none_or(|ties| !ties.contains_key(&other)));
    }
    assert!(replayed.iter().filter(|it| !it.1.is_empty()).eq(after.iter().filter(|it| !it.1.is_empty())));
    if !expected.is_everything() {
        let paged_ids = |slots: &[Slot]| BTreeSet::from_iter(slots.iter().map(|&slot| paged.partition().id(slot)));
        assert_eq!(ids(|it| &it.remarked), paged_ids(&expected.reflagged));
        // The paged shard edits an activity twice in a wave, and the second edit may take back the first.
        assert!(ids(|it| &it.lasting).is_subset(&paged_ids(expected.buckets_or_links.as_slice())));
    }
}

/// The committed shard holds what the paged one does, and its ledgers and its mirrors' lists are true.
fn check_committed(shard: &Shard, paged: &PagedShard) {
    let (store, partition) = (shard.store(), paged.partition());
    assert_eq!((shard.counts(), store.used_count()), (partition.counts(), partition.index().used_count()));
    assert_eq!(shard.marks(), partition.mark_count() + partition.long_notes());
    assert_eq!(shard.marks_by_token(), Vec::from_iter(partition.marks_by_token()));
    let recounted = (0..store.lanes().len()).fold(Counts::default(), |sum, lane| sum + count(store, lane).counts);
    assert_eq!(recounted, shard.counts());
    for (lane, slot) in store.lanes().iter().flat_map(|lane| lane.slots().map(move |slot| (lane, slot))) {
        let (head, twin) = (lane.head(slot), partition.index().slot(store.id(slot)).unwrap());
        assert_eq!((head.place(), Changes::existed(head)), (partition.place(twin), partition.exists(twin)));
        let tied = BTreeSet::from_iter(lane.tied(slot).iter().map(|&owned| store.id(owned)));
        assert_eq!(tied.len(), lane.tied(slot).len());
        assert_eq!(tied, partition.mirror_neighbours(twin).map(|owned| partition.id(owned)).collect());
        assert!(lane.ties(slot).iter().all(|tie| !tie.is_gone() && !tie.has(Tie::NEW)));
    }
}

async fn commit(peers: &mut Peers, shard: &mut Shard, paged: &mut PagedShard) -> Result<(), EpochError> {
    let mut outbox = Outbox::default();
    shard.post_vanished(&mut outbox);
    let inbox = peers.exchange(outbox).await?;
    shard.absorb_places(Channel::Places, &inbox)?;
    // Its checksums show whether the same vertices have vanished there.
    paged.absorb_places(Channel::Places, &inbox)?;
    shard.commit();
    paged.commit();
    let [mut own, mut other] = [(); 2].map(|()| Outbox::default());
    shard.report(&mut own);
    shard.report_conditions(0, &mut own);
    paged.report(false, &mut other);
    paged.report_conditions(0, &mut other);
    let mut met = Vec::new();
    for outbox in [own, other] {
        let inbox = peers.exchange(outbox).await?;
        inbox.sum::<Checksums>().verify()?;
        let mut numbers = Vec::from_iter(inbox.items::<u32>(Channel::MetConditions).map(Result::unwrap));
        numbers.sort_unstable();
        met.push(numbers);
    }
    assert_eq!(met[0], met[1]);
    Ok(())
}

async fn run(mut peers: Peers, mut history: History) -> Result<(), EpochError> {
    let (mut shard, mut paged) = (Shard::empty(&peers), PagedShard::empty(&peers));
    let (mut migrator, mut paged_migrator) = (Migrator::new(Box::new(Scatter(0))), Migrator::new(Box::new(Scatter(0))));
    let mut restored = Graph::new(peers.rank());
    shard.journal().restart(usize::MAX);
    for _ in 0..14 {
        let before = view(shard.store());
        if history.dice.below(8) == 0 {
            shard.regard_all_as_created();
            paged.regard_all_as_created();
        }
        for _ in 0..history.dice.pick(&[1, 1, 1, 3]) {
            let mut wave = history.wave();
            if let Some(rows) = wave.rows.as_mut().filter(|_| shard.is_everything()) {
                rows.sort_by_key(|(row, _)| (row.src % 3, row.dst % 3));
                let (inbox, rows) = wave.send(&mut peers).await?;
                shard.apply(&mut peers, inbox, None, wave.times.clone()).await?;
                let rows = Vec::from_iter(rows.unwrap().iter());
                let chunks = rows.chunks(1 + rows.len() / (1 + 3 * peers.rank() % 7));
                let mut chunks = VecDeque::from_iter(chunks.map(|rows| rows.iter().copied().collect::<Inserts>()));
                shard.import(&mut peers, &mut chunks, |_| {}).await?;
                // The paged shard would make slots for these, and drop them at its commit.
                wave.rows.iter_mut().for_each(|rows| rows.retain(|(row, _)| shard.store().clock().counts(*row)));
            } else {
                let (inbox, rows) = wave.send(&mut peers).await?;
                shard.apply(&mut peers, inbox, rows, wave.times.clone()).await?;
            }
            let (inbox, rows) = wave.send(&mut peers).await?;
            paged.apply(&mut peers, inbox, rows, wave.times).await?;
            if history.dice.below(2) == 0 {
                shard.conclude();
            }
        }
        shard.conclude();
        check_changes(&shard, &paged, &before);
        commit(&mut peers, &mut shard, &mut paged).await?;
        check_committed(&shard, &paged);

        let loads = &vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads, load_allowance: 1, effort: 1.0 };
        migrator.step(&mut peers, &mut shard, &mut (), step).await?;
        paged_migrator.step(&mut peers, &mut paged, &mut Default::default(), step).await?;
        check_committed(&shard, &paged);

        let delta = shard.journal().restart(usize::MAX).expect("it has no bound");
        delta.iter().chain([&Journal::closing_part(&shard.counts())]).try_for_each(|part| restored.replay(part))?;
        restored = restored.checked(peers.rank())?;
        for (slot, other) in restored.owned().flat_map(|slot| restored.neighbours(slot).map(move |it| (slot, it.0))) {
            let places =
                [slot, other].map(|slot| shard.store().head(shard.store().find(restored.id(slot)).unwrap()).place());
            assert_eq!(places, [slot, other].map(|slot| restored.place(slot)));
        }
        if history.dice.below(6) == 0 {
            shard = Shard::new(&peers, shard.into_store());
            shard.build_directory(&mut peers).await?;
            shard.journal().restart(usize::MAX);
        }
    }
    Ok(())
}

fn agree(seed: u64, workers: usize, people: u64) {
    let mut dice = Dice(mix(seed));
    let window = dice.pick(&[None, Some(7), Some(60), Some(60), Some(9_000), Some(7 * 86_400), Some(9_000_000)]);
    let limits = Limits { full_run_updates_min: dice.pick(&[3, 1 << 20, 1 << 20]), ..Limits::default() };
    let outcome = in_memory(workers, Settings { window, limits, ..Settings::default() }, async |peers| {
        let lanes = Lanes::shuffled(1 + mix_all([seed, peers.rank() as u64]) as usize % 5, seed);
        run(peers.with_lanes(lanes), History { dice: Dice(dice.0), people, window, now: 1_800_000_000 }).await
    });
    assert!(outcome.is_ok(), "seed {seed}: {outcome:?}");
}

#[test]
fn both_cores_hold_the_same_graph_after_every_superstep_and_move() {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(150, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| agree(seed, 1 + seed as usize % 5, [6, 15, 40][seed as usize % 3]));
}

#[test]
fn both_cores_agree_on_long_lists() {
    (0..6).for_each(|seed| agree(seed, 1 + seed as usize % 3, 900));
}

#[test]
fn both_cores_agree_on_112_workers() {
    agree(1, 112, 400);
}
