//! Random histories on 1 to 5 workers of 1 to 5 lanes, with moves. After every superstep, all that has been published
//! must equal a plain run.

mod losses;
pub(crate) mod probe;
mod scenes;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_exchange::{Outbox, Peers, in_memory};
use tidewater_host::Lanes;
use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{Change, Edge, GivenFields, Time, VertexId, Window};
use tidewater_placement::{LoadReport, MigrationStep};
use tidewater_programs::{Cdlp, Lcc, PageRank, ProgramSpec, Row, TriangleLimit, Wcc, plain};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::settings::{Limits, Settings};
use tidewater_publish::Publication;
use tidewater_shard::apply::Shard;
use tidewater_shard::apply::fixtures::{Dice, Scatter, Wave};
use tidewater_shard::directory::Checksums;
use tidewater_shard::migrate::Migrator;

use self::probe::Probe;
use super::Programs;
use crate::Catalog;
use crate::rehearsal::{Act, rehearse};

const WINDOW: Time = 8_000;

fn catalog(limit: TriangleLimit) -> Catalog {
    fn with<const HAS_FEW_VALUES: bool, const HUBS: u8>(
        catalog: Catalog,
        name: &'static str,
        limit: TriangleLimit,
    ) -> Catalog {
        catalog.with(name, move |given| {
            let (rounds, has_totals) = (given.or("rounds", 3)?, given.or("totals", false)?);
            Ok(Probe::<HAS_FEW_VALUES, HUBS> { name, rounds, has_totals, limit })
        })
    }
    let catalog = Catalog::default()
        .with("cdlp", |_| Ok(Cdlp { rounds: 9 }))
        .with("pagerank", |_| Ok(PageRank { rounds: 2 }))
        .with_converging("wcc", |_| Ok(Wcc))
        .with_triangles("lcc", |_| Ok(Lcc));
    let catalog = with::<true, 1>(with::<true, 0>(catalog, "few-scanned", limit), "few-tallied", limit);
    with::<false, 2>(with::<false, 1>(catalog, "tallied", limit), "ignored", limit)
}

const PROGRAMS: [&[&str]; 7] = [
    &["few-tallied:rounds=5"],
    &["few-scanned", "ignored:rounds=1"],
    &["few-tallied", "few-scanned:rounds=2", "cdlp"],
    &["tallied:rounds=4", "wcc"],
    &["lcc", "few-tallied:rounds=2:totals=true"],
    &["pagerank", "ignored"],
    &["few-tallied:rounds=1", "cdlp"],
];

/// Every worker draws the same one. People call those near them, which makes triangles. If there are enough of them,
/// the first two become hubs and shrink again, and the next few cross the limits for triangles.
struct History {
    dice: Dice,
    people: u64,
    has_window: bool,
    now: Time,
}

impl History {
    fn wave(&mut self, is_first: bool) -> Wave {
        let (before, people) = (self.now, self.people);
        self.now += self.dice.pick(&[0, 1, 1, 5, 40, WINDOW / 9]);
        let count = if is_first { 3 * people } else { self.dice.pick(&[0, 1, 4, 20, 20, 60, people / 2]) };
        let mut changes = Vec::from_iter((0..count).map(|_| self.change()));
        let Self { dice, now, .. } = self;
        if people > 1_000 && (is_first || dice.below(2) == 0) {
            let centre = if is_first { 0 } else { dice.pick(&[0, 0, 1, 1, 2, 3, 4]) };
            let (start, count) = if centre < 2 { (10, people - 10) } else { (500, dice.pick(&[50, 70, 300])) };
            let others = start + dice.pick(&[0, 0, count / 4, count / 2])..start + count;
            let (grows, is_called) = (is_first || dice.below(2) == 0, dice.below(2) == 0);
            for other in others {
                let (src, dst) = if is_called { (other, centre) } else { (centre, other) };
                let both_ways = [Change::Expire { src, dst }, Change::Expire { src: dst, dst: src }];
                let insert = [Change::Insert(Edge { src, dst, weight: 1, time: *now })];
                changes.extend(if grows { &insert[..] } else { &both_ways });
            }
        }
        let with_fields = |change| {
            let has_fields = matches!(change, Change::Insert(Edge { weight: 1, .. })) && self.has_window;
            let imei = Some(1 + self.dice.below(self.people));
            let given = GivenFields { duration: Some(30), imei, ..Default::default() };
            (change, given.resolve().filter(|_| has_fields && self.dice.below(3) == 0), None)
        };
        Wave { updates: changes.into_iter().map(with_fields).collect(), times: before..self.now, rows: None }
    }

    fn change(&mut self) -> Change {
        let Self { dice, people, now, .. } = self;
        let src = dice.below(*people);
        let [near, far, centre] = [src + 1 + dice.below(4), dice.below(2 * *people), dice.below(5)];
        let dst = dice.pick(&[near, near, near, near, far, centre]);
        let (src, dst) = dice.pick(&[(src, dst), (dst, src)]);
        match dice.below(40) {
            0 => Change::Flag(src),
            1 => Change::Clear(src),
            2..5 => Change::Unflag(src),
            _ if src == dst => Change::Unflag(src),
            5..16 => Change::Expire { src, dst },
            _ => Change::Insert(Edge { src, dst, weight: dice.pick(&[1, 1, 1, 1, 2, 300]), time: *now }),
        }
    }
}

/// What one worker holds after a superstep, and what it has published.
#[derive(Default)]
struct Held {
    changes: Vec<Change>,
    activities: Vec<(VertexId, Vec<u8>)>,
    hubs: Vec<VertexId>,
    is_full_run: bool,
    publications: Vec<Publication>,
    /// Whether a refill has followed that computed only the lost vertices.
    is_refilled: bool,
}

fn held(shard: &Shard) -> Held {
    let (store, mut held) = (shard.store(), Held::default());
    for (lane, slot) in store.lanes().iter().flat_map(|lane| lane.owned().map(move |slot| (lane, slot))) {
        let (head, src) = (lane.head(slot), lane.head(slot).id());
        held.changes.extend(head.is_flagged().then_some(Change::Flag(src)));
        held.changes.extend(head.is_cleared().then_some(Change::Clear(src)));
        for tie in lane.ties(slot).iter() {
            let (dst, weight) = (store.head(tie.other).id(), lane.weights(slot, tie).made);
            held.changes.extend((weight > 0).then_some(Change::Insert(Edge { src, dst, weight, time: 0 })));
        }
        held.activities.push((src, lane.activity(slot).bytes().to_vec()));
        held.hubs.extend(head.place().is_hub().then_some(src));
    }
    held
}

/// Workers are lost only if there is somewhere to keep what they have `saved`.
async fn run(
    mut peers: Peers,
    catalog: &Catalog,
    mut history: History,
    saved: Option<&losses::Saved>,
) -> Result<Vec<Held>, EpochError> {
    let mut fate = Dice(mix(history.dice.0));
    let specs = peers.epoch().settings.programs.clone();
    let (mut shard, mut programs) = (Shard::empty(&peers), Programs::new(catalog, &specs, &peers)?);
    let (mut migrator, mut supersteps) = (Migrator::new(Box::new(Scatter(0))), Vec::new());
    for superstep in 0..16 {
        if history.dice.below(if superstep == 0 { 2 } else { 12 }) == 0 {
            shard.regard_all_as_created();
        }
        for number in 0..history.dice.pick(&[1, 1, 2]) {
            let wave = history.wave(superstep + number == 0);
            let (inbox, rows) = wave.send(&mut peers).await?;
            shard.apply(&mut peers, inbox, rows, wave.times).await?;
        }
        let is_full_run = shard.is_everything();
        if is_full_run {
            programs = Programs::new(catalog, &specs, &peers)?;
        }
        let publications = programs.run(&mut peers, &mut shard).await?;
        shard.commit();
        let mut held = Held { is_full_run, publications, ..held(&shard) };
        if let Some(saved) = saved.filter(|_| fate.below(3) == 0) {
            let parts = (&mut peers, &mut shard, &mut programs);
            held.is_refilled = losses::lose(parts, (catalog, saved), &history, &mut fate).await?;
        }
        supersteps.push(held);
        if history.dice.below(2) == 0 {
            let loads = &vec![LoadReport::default(); peers.size()];
            let step = MigrationStep { rank: peers.rank(), loads, load_allowance: 1, effort: 1.0 };
            migrator.step(&mut peers, &mut shard, &mut programs, step).await?;
        }
    }
    Ok(supersteps)
}

/// Returns how often a vertex stopped being a hub.
fn agrees_with_plain_runs(seed: u64, people: u64) -> usize {
    agrees_with_or_without_losses(seed, people, false).0
}

/// The same, and how many refills computed only the lost vertices.
fn agrees_with_or_without_losses(seed: u64, people: u64, has_losses: bool) -> (usize, usize) {
    let saved = has_losses.then(losses::Saved::default);
    let mut dice = Dice(mix(seed));
    let (workers, window) = (1 + dice.below(5) as usize, dice.pick(&[None, Some(WINDOW), Some(WINDOW)]));
    let catalog = catalog(dice.pick(&[TriangleLimit::Neighbours, TriangleLimit::Callers]));
    let specs = Vec::from_iter(PROGRAMS[seed as usize % PROGRAMS.len()].iter().copied().map(ProgramSpec::from));
    let limits = Limits { instalment_bytes_max: dice.pick(&[8 << 10, 8 << 20]), ..Limits::default() };
    let settings = Settings { window, limits, programs: specs.clone(), ..Settings::default() };
    let by_worker = in_memory(workers, settings, async |peers| {
        let lanes = Lanes::shuffled(1 + mix_all([seed, peers.rank() as u64]) as usize % 5, seed);
        let history = History { dice: Dice(dice.0), people, has_window: window.is_some(), now: 1_800_000_000 };
        run(peers.with_lanes(lanes), &catalog, history, saved.as_ref()).await
    });
    let mut by_worker = by_worker.unwrap_or_else(|error| panic!("seed {seed}: {error}"));

    let refills = by_worker[0].iter().filter(|held| held.is_refilled).count();
    let schemas = catalog.schemas(&specs).unwrap();
    let mut shown = vec![(BTreeMap::<VertexId, Row>::new(), BTreeMap::<u64, (u64, Row)>::new()); specs.len()];
    let (mut hubs, mut demotions) = (Vec::new(), 0);
    for superstep in 0..by_worker[0].len() {
        let mut all = Vec::from_iter(by_worker.iter_mut().map(|it| std::mem::take(&mut it[superstep])));
        let activities = BTreeMap::from_iter(all.iter().flat_map(|held| held.activities.clone()));
        let graph = plain::Graph::of(all.iter().flat_map(|held| held.changes.clone()))
            .with_activities(Window::new(WINDOW), |id| activities.get(&id).cloned());
        let former = std::mem::replace(&mut hubs, Vec::from_iter(all.iter().flat_map(|held| held.hubs.clone())));
        demotions += former.iter().filter(|hub| !hubs.contains(hub)).count();

        for (number, (rows, ranks)) in shown.iter_mut().enumerate() {
            if all[0].is_full_run {
                (*rows, *ranks) = Default::default();
            }
            let (schema, expected) =
                (&schemas[number], catalog.run_plainly(&specs[number], &graph, usize::MAX).unwrap());
            rows.retain(|id, _| expected.rows.contains_key(id));
            for publication in all.iter_mut().map(|held| &mut held.publications[number]) {
                for home in 0..workers {
                    for row in publication.rows.to(home).chunks(8 + schema.row_bytes()) {
                        rows.insert(bytemuck::pod_read_unaligned(&row[..8]), schema.unpack(&row[8..]));
                    }
                }
                for change in &publication.ranks {
                    let old = ranks.insert(change.key, (change.new_rank, change.summary));
                    assert_eq!(old.map_or(0, |old| old.0), change.old_rank);
                }
            }
            let wrong = Vec::from_iter(
                expected.rows.keys().chain(rows.keys()).filter(|id| rows.get(id) != expected.rows.get(id)).take(9),
            );
            assert!(wrong.is_empty(), "seed {seed}, superstep {superstep}, {}: {wrong:?}", specs[number]);
            let mut ranking = Vec::from_iter(ranks.values().filter(|(rank, _)| *rank > 0));
            ranking.sort_by_key(|(rank, _)| Reverse(*rank));
            assert!(ranking.iter().map(|it| &it.1).eq(&expected.ranking), "seed {seed}, superstep {superstep}");
        }
    }
    (demotions, refills)
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("TIDEWATER_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn small_graphs_agree_with_plain_runs() {
    seeds(140).for_each(|seed| _ = agrees_with_plain_runs(seed, [8, 30, 200][seed as usize % 3]));
}

#[test]
fn graphs_whose_hubs_come_and_go_agree_with_plain_runs() {
    let seeds = seeds(21);
    let demotions: usize = seeds.clone().map(|seed| agrees_with_plain_runs(seed, 1_400)).sum();
    assert!(demotions >= seeds.count() / 2, "only {demotions} hubs have shrunk");
}

#[test]
fn small_graphs_agree_with_plain_runs_through_undoing_and_refills() {
    let refills = |seed| agrees_with_or_without_losses(seed, [8, 30, 200][seed as usize % 3], true).1;
    assert!(seeds(140).map(refills).sum::<usize>() > seeds(140).count());
}

#[test]
fn graphs_with_hubs_agree_with_plain_runs_through_undoing_and_refills() {
    assert!(
        seeds(14).map(|seed| agrees_with_or_without_losses(seed, 1_400, true).1).sum::<usize>() > seeds(14).count()
    );
}

/// Random moves leave a mirror of every large vertex on every worker, so these histories keep its neighbours together.
#[test]
fn a_hub_is_known_for_what_it_is_where_it_has_had_no_mirror() {
    let call = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
    let act = |calls: &[(VertexId, VertexId)], moves: &[(VertexId, usize)]| Act {
        changes: calls.iter().copied().map(call).collect(),
        is_full_run: false,
        moves: moves.iter().copied().collect(),
    };
    let star = Vec::from_iter((10..1_400).map(|leaf| (0, leaf)).chain([(1, 3), (2, 3)]));
    let places = Vec::from_iter((10..1_400).chain([0]).map(|id| (id, 0)).chain([(1, 1), (2, 1)]));
    let acts = [
        act(&[(0, 10)], &[(0, 0)]),
        act(&star, &places),
        // The hub has no margin left to stand on until the notices of a new neighbour come, since it gets none.
        act(&[(0, 5_000)], &[(5_000, 0)]),
        // It is no common neighbour, whether its mirror comes with a call or with a move.
        act(&[(1, 0), (2, 0)], &[(10, 2), (11, 2)]),
        act(&[(1, 2), (10, 11)], &[]),
    ];
    let catalog = catalog(TriangleLimit::Neighbours);
    let spec = ProgramSpec::from("ignored:rounds=1");
    for (end, shown) in (1..).zip(rehearse(&catalog, &spec, 3, &acts).unwrap()) {
        let graph = plain::Graph::of(acts[..end].iter().flat_map(|act| act.changes.clone()));
        assert!(shown.rows == catalog.run_plainly(&spec, &graph, usize::MAX).unwrap().rows, "after {end} supersteps");
    }
}
