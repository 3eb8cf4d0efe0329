//! Random histories on several workers' shards. The one-machine reference is the specification.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::Itertools;
use tidewater_exchange::in_memory;
use tidewater_graph::base::BaseWriter;
use tidewater_lanes::{Loading, NoteCounts, Tie};
use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{ActivityContents, Change, Edge, Fields, GivenFields, Inserts, Mark, MarkNote, Record, Weights};
use tidewater_placement::{LocalGraph, MigrationStep};
use tidewater_protocol::settings::{Limits, Settings};
use tidewater_reference::{Graph, Snapshot};

use super::fixtures::{Dice, Scatter, Wave};
use super::*;
use crate::migrate::Migrator;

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

/// The changes lead from the view of the last commit to the present one, and name the marks and activities that changed.
fn check_changes(shard: &Shard, model: &Model, (before, earlier): (&View, &Snapshot)) {
    let (store, after) = (shard.store(), view(shard.store()));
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
    let remarked = model.remarked.iter().filter(|&&id| store.find(id).is_some_and(|slot| store.owns(slot)));
    assert!(ids(|it| &it.remarked).iter().eq(remarked));
    // A later wave may take back what an earlier one did.
    let now = model.graph.snapshot();
    let has_changed = |id| earlier.activities().get(id) != now.activities().get(id);
    assert!(model.waves > 1 || ids(|it| &it.lasting).iter().all(has_changed));
}

/// The whole graph, on every worker.
struct Model {
    graph: Graph,
    marks: BTreeMap<VertexId, (Mark, Option<MarkNote>)>,
    /// Since the last commit.
    remarked: BTreeSet<VertexId>,
    met_conditions: Vec<u32>,
    waves: usize,
}

impl Model {
    fn apply(&mut self, wave: &Wave) {
        self.waves += 1;
        self.graph.apply(&Record::Advance(wave.times.end), &[]);
        for ((change, fields, note), number) in wave.updates.iter().zip(0..) {
            let old = self.marks.get(&change.ends().0).map(|it| it.0);
            let (id, new) = match *change {
                Change::Insert(call) => {
                    self.graph.insert(call, *fields);
                    continue;
                }
                Change::Expire { .. } => {
                    self.graph.change(*change);
                    continue;
                }
                Change::MarkIf { expected, .. } if expected != old => continue,
                Change::MarkIf { id, mark, .. } => {
                    self.met_conditions.extend(note.is_some().then_some(number));
                    (id, mark)
                }
                Change::Flag(id) => (id, Some(Mark::Flagged)),
                Change::Clear(id) => (id, Some(Mark::Cleared)),
                Change::Unflag(id) => (id, None),
                Change::Forget(_) => unreachable!("the simulator judges forgets"),
            };
            self.graph.change(*change);
            if new != old || note.as_ref().is_some_and(|note| note.reason.is_some()) {
                self.marks.remove(&id);
                self.marks.extend(new.map(|mark| (id, (mark, note.clone()))));
            }
            self.remarked.extend((new != old).then_some(id));
        }
        wave.rows.iter().flatten().for_each(|&(call, fields)| self.graph.insert(call, fields));
    }
}

/// Between them the committed shards hold the model's graph, and their ledgers, places and mirrors' lists are true.
async fn check_committed(peers: &mut Peers, shard: &Shard, model: &Model) -> Result<(), EpochError> {
    let (store, expected, mut outbox) = (shard.store(), model.graph.snapshot(), Outbox::default());
    store.owned().for_each(|slot| outbox.broadcast(Channel::Reports, &store.id(slot)));
    shard.report(&mut outbox);
    let inbox = peers.exchange(outbox).await?;
    inbox.sum::<Checksums>().verify()?;
    let owned = Vec::from_iter(inbox.items::<VertexId>(Channel::Reports).map(Result::unwrap));
    let owners = BTreeMap::from_iter(owned.iter().map(|&(rank, id)| (id, rank)));
    let remembered = expected.vertices().iter().chain(model.marks.keys()).chain(expected.activities().keys());
    assert!(owners.len() == owned.len() && owners.keys().eq(BTreeSet::from_iter(remembered)));

    let (is_here, mut notes) = (|id| owners[&id] == store.rank(), NoteCounts::default());
    let (mut made, mut received, mut cut) = (Vec::new(), Vec::new(), BTreeSet::new());
    for slot in store.owned() {
        let (lane, id) = (store.lane(slot), store.id(slot));
        let mark = lane.head(slot).mark().map(|mark| (mark, MarkNote::unpack(lane.stored(slot))));
        assert_eq!(mark.as_ref(), model.marks.get(&id));
        notes.replace(&[], MarkNote::split(lane.stored(slot)).0);
        let activity = Some(lane.activity(slot)).filter(|it| !it.is_empty());
        assert_eq!(activity.map(ActivityContents::from).as_ref(), expected.activities().get(&id));
        for tie in lane.ties(slot).iter() {
            assert!(!tie.is_gone() && !tie.has(Tie::NEW));
            let (other, edges) = (store.id(tie.other), lane.edge_pair(slot, tie));
            let latest = store.clock().latest(id, edges.made);
            made.extend(latest.map(|time| Edge { src: id, dst: other, weight: edges.made.weight(), time }));
            received.extend((edges.received > 0).then_some((other, id, edges.received)));
            cut.extend((!is_here(other)).then_some((other, id)));
        }
    }
    assert!(made.iter().sorted().eq(expected.edges().iter().filter(|edge| is_here(edge.src))));
    let incoming = expected.edges().iter().filter(|edge| is_here(edge.dst));
    assert!(received.into_iter().sorted().eq(incoming.map(|edge| (edge.src, edge.dst, edge.weight))));

    let mut tied = Vec::new();
    for (lane, slot) in store.lanes().iter().flat_map(|lane| lane.slots().map(move |slot| (lane, slot))) {
        let head = lane.head(slot);
        let exists = is_here(head.id()) && expected.vertices().binary_search(&head.id()).is_ok();
        assert_eq!((head.place().owner(), Changes::existed(head)), (owners[&head.id()], exists));
        assert_eq!(head.is_owned(), lane.tied(slot).is_empty(), "no mirror is needless");
        tied.extend(lane.tied(slot).iter().map(|&owned| (head.id(), store.id(owned))));
    }
    assert!(tied.into_iter().sorted().eq(cut));
    assert_eq!(shard.marks(), model.marks.keys().filter(|&&id| is_here(id)).count() as u64 + notes.long());
    assert_eq!(shard.marks_by_token(), Vec::from_iter(notes.by_token()));
    let recounted = (0..store.lanes().len()).fold(Counts::default(), |sum, lane| sum + count(store, lane).counts);
    assert_eq!(recounted, shard.counts());
    Ok(())
}

async fn commit(peers: &mut Peers, shard: &mut Shard, model: &mut Model) -> Result<(), EpochError> {
    let mut outbox = Outbox::default();
    shard.post_vanished(&mut outbox);
    shard.report_conditions(0, &mut outbox);
    let inbox = peers.exchange(outbox).await?;
    shard.absorb_places(Channel::Places, &inbox)?;
    shard.commit();
    let met = inbox.items::<u32>(Channel::MetConditions).map(|item| item.unwrap().1);
    let expected = std::mem::take(&mut model.met_conditions).into_iter().filter(|_| peers.is_leader());
    assert!(met.sorted().eq(expected.sorted()));
    (model.remarked, model.waves) = Default::default();
    Ok(())
}

/// The deltas so far give a graph with the shard's seal and its places.
fn check_deltas(shard: &Shard, deltas: &[u8]) -> Result<(), EpochError> {
    let (store, mut writer) = (shard.store(), BaseWriter::new(shard.store().rank(), 0, 1 << 10));
    writer.write_marks(&[]);
    let mut loading = Loading::of_base(writer.take_part(true), &Lanes::in_turn(2), store.window())?;
    assert_eq!(loading.replay_start_of(deltas), deltas.len());
    let restored = loading.finish(store.rank())?;
    assert_eq!(restored.used_count(), store.used_count());
    for head in restored.lanes().iter().flat_map(|lane| lane.slots().map(|slot| lane.head(slot))) {
        assert_eq!(head.place(), store.head(store.find(head.id()).unwrap()).place());
    }
    Ok(())
}

async fn run(mut peers: Peers, mut history: History) -> Result<(), EpochError> {
    let (mut shard, mut migrator) = (Shard::empty(&peers), Migrator::new(Box::new(Scatter(0))));
    let (graph, (marks, remarked, met_conditions, waves)) = (Graph::new(history.window), Default::default());
    let (mut model, mut deltas) = (Model { graph, marks, remarked, met_conditions, waves }, Vec::new());
    shard.journal().restart(usize::MAX);
    for _ in 0..14 {
        let (before, earlier) = (view(shard.store()), model.graph.snapshot());
        if history.dice.below(8) == 0 {
            shard.regard_all_as_created();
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
            } else {
                let (inbox, rows) = wave.send(&mut peers).await?;
                shard.apply(&mut peers, inbox, rows, wave.times.clone()).await?;
            }
            model.apply(&wave);
            if history.dice.below(2) == 0 {
                shard.conclude();
            }
        }
        shard.conclude();
        check_changes(&shard, &model, (&before, &earlier));
        commit(&mut peers, &mut shard, &mut model).await?;
        check_committed(&mut peers, &shard, &model).await?;

        let loads = &vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads, load_allowance: 1, effort: 1.0 };
        migrator.step(&mut peers, &mut shard, &mut (), step).await?;
        check_committed(&mut peers, &shard, &model).await?;

        deltas.extend(shard.journal().restart(usize::MAX).expect("it has no bound").concat());
        deltas.extend(Journal::closing_part(&shard.counts()));
        check_deltas(&shard, &deltas)?;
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
fn shards_hold_the_references_graph_after_every_superstep_and_move() {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(150, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| agree(seed, 1 + seed as usize % 5, [6, 15, 40][seed as usize % 3]));
}

#[test]
fn shards_agree_with_the_reference_on_long_lists() {
    (0..6).for_each(|seed| agree(seed, 1 + seed as usize % 3, 900));
}

#[test]
fn shards_agree_with_the_reference_on_112_workers() {
    agree(1, 112, 400);
}
