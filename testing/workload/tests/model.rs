//! The generated graph and stream have the statistics that the model states.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tidewater_model::{Change, Edge, VertexId};
use tidewater_workload::{Background, Drift, Episode, Model, START_TIME, Sent, Share, Society, Traffic, World};

/// A graph that insists that every change changes something.
struct Graph {
    edges: HashMap<(VertexId, VertexId), u32>,
    flags: HashSet<VertexId>,
    repeats: usize,
}

impl Graph {
    fn base(world: &World) -> Self {
        let mut graph = Self { edges: HashMap::new(), flags: HashSet::new(), repeats: 0 };
        world.base(Share::WHOLE).for_each(|edge| graph.apply(Change::Insert(edge)));
        world.flags(Share::WHOLE).into_iter().for_each(|id| graph.apply(Change::Flag(id)));
        assert_eq!(graph.repeats, 0, "an edge appears twice in the base graph");
        graph
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Insert(Edge { src, dst, weight, .. }) => {
                assert!(src != dst && weight > 0);
                let calls = self.edges.entry((src, dst)).or_default();
                self.repeats += usize::from(*calls > 0);
                *calls += weight;
            }
            Change::Expire { src, dst } => assert!(self.edges.remove(&(src, dst)).is_some(), "{change:?} is not live"),
            Change::Flag(id) => assert!(self.flags.insert(id)),
            Change::Unflag(id) | Change::Clear(id) => assert!(self.flags.remove(&id)),
            Change::MarkIf { .. } | Change::Forget(_) => unreachable!("no stream has conditional marks or forgets"),
        }
    }

    fn contacts(&self) -> HashMap<VertexId, HashSet<VertexId>> {
        let mut contacts: HashMap<_, HashSet<_>> = HashMap::new();
        for &(src, dst) in self.edges.keys() {
            contacts.entry(src).or_default().insert(dst);
            contacts.entry(dst).or_default().insert(src);
        }
        contacts
    }

    /// Edges, vertices, the share of contacts that are reciprocal, calls an edge, and the share of edges in a triangle.
    fn shape(&self) -> [f64; 5] {
        let (contacts, edges) = (self.contacts(), self.edges.len() as f64);
        let returned =
            self.edges.keys().filter(|(src, dst)| self.edges.contains_key(&(*dst, *src))).count() as f64 / 2.0;
        let closed = self.edges.keys().filter(|(src, dst)| !contacts[src].is_disjoint(&contacts[dst])).count() as f64;
        let calls = f64::from(self.edges.values().sum::<u32>());
        [edges, contacts.len() as f64, returned / (edges - returned), calls / edges, closed / edges]
    }
}

fn world(model: Model) -> World {
    World::new(model).expect("the model is valid")
}

#[track_caller]
fn assert_near(value: f64, stated: f64, tolerance: f64) {
    assert!((value / stated - 1.0).abs() <= tolerance, "{value} is not within {tolerance} of {stated}");
}

#[test]
fn the_base_graph_has_the_stated_shape() {
    let world = world(Model::new(300_000, 1));
    let graph = Graph::base(&world);
    let [edges, vertices, reciprocal, calls, _] = graph.shape();
    assert_near(edges, 300_000.0 * 7.5, 0.02);
    assert_near(vertices, 300_000.0, 0.04);
    assert_near(reciprocal, 0.4 * 0.95, 0.02);
    assert_near(calls, 0.62 * 4.0 + 0.38 * 1.5, 0.03);

    let mut out_degrees: HashMap<VertexId, f64> = HashMap::new();
    graph.edges.keys().for_each(|&(src, _)| *out_degrees.entry(src).or_default() += 1.0);
    let moment =
        |power| out_degrees.values().map(|degree| degree.ln().powi(power)).sum::<f64>() / out_degrees.len() as f64;
    assert_near((moment(2) - moment(1).powi(2)).sqrt(), 0.9, 0.05);

    let contacts = graph.contacts();
    assert_near(contacts.values().map(HashSet::len).max().unwrap() as f64, 0.015 * 300_000.0, 0.1);
    assert!(out_degrees.values().any(|&degree| degree > 2_000.0), "no robocaller");
    assert!(contacts.keys().all(|id| id.to_string().len() == 12));

    let ages: Vec<_> = world.base(Share::WHOLE).map(|edge| START_TIME - edge.time).collect();
    for day in 0..7 {
        assert_near(ages.iter().filter(|&&age| age > 0 && age / 86_400 == day).count() as f64, edges / 7.0, 0.02);
    }
}

#[test]
fn rings_are_dense_covered_and_partly_flagged() {
    let world = world(Model::new(300_000, 2));
    let graph = Graph::base(&world);
    let (contacts, mut rings) = (graph.contacts(), HashMap::<u64, Vec<VertexId>>::new());
    for (&id, others) in &contacts {
        if let Some(ring) = world.ring_of(id) {
            rings.entry(ring).or_default().push(id);
            assert!((1..=6).contains(&others.iter().filter(|&&other| world.ring_of(other).is_none()).count()));
        }
    }
    assert_eq!(rings.len(), 60);
    assert!(rings.values().all(|members| (5..=40).contains(&members.len())));
    let inside = graph.edges.keys().filter(|(src, dst)| world.ring_of(*src).and(world.ring_of(*dst)).is_some()).count();
    let pairs: usize = rings.values().map(|members| members.len() * (members.len() - 1)).sum();
    assert_near(inside as f64 / pairs as f64, 0.55, 0.2);
    let guilty = graph.flags.iter().filter(|&&id| world.ring_of(id).is_some()).count();
    assert_near(guilty as f64 / rings.values().flatten().count() as f64, 0.175, 0.2);
    assert_eq!(graph.flags.len(), 2 * guilty);
}

#[test]
fn the_sparse_graph_has_three_contacts_a_subscriber() {
    let world = world(Model { sparse: true, ..Model::new(200_000, 3) });
    let graph = Graph::base(&world);
    let contacts = graph.contacts();
    assert_near(contacts.values().map(HashSet::len).sum::<usize>() as f64 / contacts.len() as f64, 3.0, 0.04);
    assert_near(graph.edges.len() as f64, world.edges_estimate() as f64, 0.05);
}

#[test]
fn slices_make_up_the_whole_and_only_the_seed_matters() {
    let sorted = |seed, parts| {
        let world = world(Model::new(10_000, seed));
        let slices = Share::WHOLE.split(parts).flat_map(|slice| slice.split(parts));
        let mut edges: Vec<_> = slices.flat_map(|slice| world.base(slice)).collect();
        edges.sort_unstable();
        edges
    };
    assert!(sorted(4, 1) == sorted(4, 3));
    assert!(sorted(4, 1) != sorted(5, 1));
}

#[test]
fn the_graph_is_steady_while_it_is_replaced_five_times() {
    let world = world(Model::new(30_000, 6));
    let mut graph = Graph::base(&world);
    let (first_edges, first_contacts, first_shape) = (graph.edges.clone(), graph.contacts(), graph.shape());
    let mut substreams: Vec<_> = Share::WHOLE.split(3).map(|substream| world.changes(substream)).collect();
    for _ in 0..5 {
        for substream in &mut substreams {
            substream.take(2 * first_edges.len() / 3).for_each(|change| graph.apply(change));
        }
        graph.shape().into_iter().zip(first_shape).for_each(|(now, first)| assert_near(now, first, 0.05));
    }
    assert_eq!(graph.repeats, 0);
    let newcomers: Vec<_> = graph.contacts().into_keys().filter(|id| !first_contacts.contains_key(id)).collect();
    assert!(newcomers.len() > 2_500, "only {} people joined", newcomers.len());
    assert!(newcomers.iter().any(|&id| world.ring_of(id).is_some()), "no ring formed");
}

#[test]
fn the_smallest_worlds_work_in_any_number_of_substreams() {
    for (subscribers, substreams) in [(100, 1), (101, 7), (103, 200), (999, 2), (1_501, 3)] {
        let world = world(Model { repeats: 0.5, movers: 0.5, joiners: 0.5, ..Model::new(subscribers, 7) });
        let mut graph = Graph::base(&world);
        for substream in Share::WHOLE.split(substreams) {
            world.changes(substream).take(20_000 / substreams as usize).for_each(|change| graph.apply(change));
        }
    }
}

#[test]
fn neighbouring_changes_touch_different_people() {
    let callers = world(Model::new(400_000_000, 8)).changes(Share::WHOLE).skip(300_000).take(10_000);
    let ends = callers.flat_map(|change| match change {
        Change::Insert(Edge { src, dst, .. }) | Change::Expire { src, dst } => [src, dst],
        mark => [mark.ends().0; 2],
    });
    assert_near(ends.collect::<HashSet<_>>().len() as f64, 20_000.0, 0.1);
}

#[test]
fn repeat_calls_fall_on_live_edges() {
    let world = world(Model { repeats: 0.9, ..Model::new(10_000, 9) });
    let mut graph = Graph::base(&world);
    let edges = graph.edges.len();
    world.changes(Share::WHOLE).take(3_000_000).for_each(|change| graph.apply(change));
    assert_near(graph.repeats as f64, 0.9 * 3e6, 0.01);
    assert_near(graph.edges.len() as f64, edges as f64, 0.02);
}

#[test]
fn every_kind_of_drift_changes_the_stream_and_keeps_it_consistent() {
    let after_a_while = |drift| {
        let world = world(Model { drift, ..Model::new(10_000, 11) });
        let mut graph = Graph::base(&world);
        let before = graph.edges.len() as f64;
        world.changes(Share::WHOLE).take(300_000).for_each(|change| graph.apply(change));
        assert_eq!(graph.repeats, 0);
        (graph.edges.len() as f64 / before, graph.edges)
    };
    let (_, still) = after_a_while(Drift::NONE);
    for drift in [Drift { districts: 0.5, ..Drift::NONE }, Drift { mergers: 0.5, ..Drift::NONE }] {
        let (growth, edges) = after_a_while(drift);
        assert_near(growth, 1.0, 0.05);
        assert_ne!(edges, still);
    }
    assert_near(after_a_while(Drift { growth: 0.2, ..Drift::NONE }).0, 1.25, 0.05);
}

#[test]
fn a_relocation_takes_people_away_from_everyone_they_knew() {
    let world = world(Model::new(200_000, 10));
    let mut graph = Graph::base(&world);
    let mut changes = world.changes(Share::WHOLE);
    changes.by_ref().take(100_000).for_each(|change| graph.apply(change));
    let before = graph.contacts();
    changes.relocate(0.1);
    while changes.is_relocating() {
        graph.apply(changes.next().unwrap());
    }
    changes.by_ref().take(250_000).for_each(|change| graph.apply(change));
    let after = graph.contacts();
    let sociable: Vec<_> = before.iter().filter(|(_, known)| known.len() >= 10).collect();
    let is_uprooted =
        |id, known: &HashSet<_>| after.get(id).is_some_and(|now| now.intersection(known).count() * 4 < known.len());
    let uprooted = sociable.iter().filter(|(id, known)| is_uprooted(*id, known)).count();
    assert_near(uprooted as f64 / sociable.len() as f64, 0.1, 0.15);
    changes.take(1_000_000).for_each(|change| graph.apply(change));
    assert_eq!(graph.repeats, 0);
}

fn sent(world: &World, traffic: Traffic, seconds: u64) -> Vec<Vec<Sent>> {
    let stream = |substream| world.stream(traffic, substream).expect("the traffic is valid");
    Share::WHOLE
        .split(2)
        .map(|substream| stream(substream).take_while(|sent| sent.at < Duration::from_secs(seconds)).collect())
        .collect()
}

#[test]
fn traffic_keeps_its_rate_with_retries_and_late_records() {
    let world = world(Model::new(20_000, 11));
    let mut graph = Graph::base(&world);
    let substreams = sent(&world, Traffic::new(2_000.0), 200);
    assert!(substreams == sent(&world, Traffic::new(2_000.0), 200));
    let (mut retries, mut late, mut inserts) = (0.0, 0.0, 0.0);
    for substream in &substreams {
        assert!(substream.is_sorted_by_key(|sent| sent.at));
        let (mut seen, mut highest) = (HashMap::new(), 0);
        for sent in substream {
            assert!(sent.time <= START_TIME + sent.at.as_secs() as u32);
            assert_eq!(seen.insert(sent.seq, sent.change), sent.is_retry.then_some(sent.change));
            if sent.is_retry {
                retries += 1.0;
                continue;
            }
            graph.apply(sent.change);
            late += f64::from(sent.seq < highest);
            inserts += f64::from(matches!(sent.change, Change::Insert(_)));
            highest = highest.max(sent.seq);
        }
    }
    assert_near(inserts, 200_000.0, 0.03);
    assert_near(retries, 4_000.0, 0.1);
    assert_near(late, 4_000.0, 0.1);
}

#[test]
fn episodes_happen_when_and_as_asked() {
    let world = world(Model::new(20_000, 12));
    let episode = |text: &str| Some(text.parse::<Episode>().unwrap());
    let calm = Traffic { bursts: 0.0, retries: 0.0, ..Traffic::new(2_000.0) };
    let traffic =
        Traffic { surge: episode("5@2+2"), flash_crowd: episode("0.5@6+2"), relocation: episode("0.2@10+2"), ..calm };
    let (mut graph, mut counts) = (Graph::base(&world), [0.0; 8]);
    for sent in sent(&world, traffic, 16).concat() {
        graph.apply(sent.change);
        counts[sent.at.as_secs() as usize / 2] += 1.0;
    }
    for (period, stated) in [(0, 4_000.0), (1, 20_000.0), (2, 4_000.0), (3, 14_000.0), (5, 106_000.0), (7, 4_000.0)] {
        assert_near(counts[period], stated, 0.1);
    }
    assert_eq!(graph.contacts().values().map(HashSet::len).max(), Some(10_000));
}

#[test]
fn reads_are_zipf() {
    let mut counts: HashMap<VertexId, f64> = HashMap::new();
    world(Model::new(1_000_000, 13)).reads(0).take(200_000).for_each(|id| *counts.entry(id).or_default() += 1.0);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_by(|a, b| b.total_cmp(a));
    assert_near(counts[9] / counts[99], 10.0, 0.2);
}

#[test]
fn nonsense_is_refused() {
    assert!(World::new(Model::new(5, 1)).is_err());
    assert!(World::new(Model { repeats: f64::NAN, ..Model::new(1_000, 1) }).is_err());
    assert!(world(Model::new(1_000, 1)).stream(Traffic::new(0.0), Share::WHOLE).is_err());
    assert!("4/4".parse::<Share>().is_err() && "5@1".parse::<Episode>().is_err());
}

#[test]
fn every_change_to_a_varied_network_changes_something() {
    for seed in 0..4 {
        let world = world(Model { varied: true, ..Model::new(10_000, seed) });
        let mut graph = Graph::base(&world);
        world.changes(Share::WHOLE).take(3 * graph.edges.len()).for_each(|change| graph.apply(change));
        assert_eq!(graph.repeats, 0);
    }
}

#[test]
fn varied_networks_differ_in_habits_and_have_unflagged_rings_and_mistaken_flags() {
    let (mut sizes, mut rings, mut flagged_rings, mut mistakes) = (Vec::new(), 0, 0, 0);
    for seed in 0..6 {
        let world = world(Model { varied: true, ..Model::new(30_000, seed) });
        let graph = Graph::base(&world);
        sizes.push(graph.edges.len());
        rings += graph.edges.keys().filter_map(|&(src, _)| world.ring_of(src)).collect::<HashSet<_>>().len();
        flagged_rings += graph.flags.iter().filter_map(|&id| world.ring_of(id)).collect::<HashSet<_>>().len();
        mistakes += graph.flags.iter().filter(|&&id| world.ring_of(id).is_none()).count();
    }
    sizes.sort_unstable();
    assert!(sizes[5] > sizes[0] * 3 / 2, "{sizes:?}");
    assert!((rings / 3..rings * 9 / 10).contains(&flagged_rings), "{flagged_rings} of {rings}");
    assert!(mistakes > rings / 2);
}

#[test]
fn a_society_of_any_background_is_sound_and_depends_only_on_its_seed() {
    for (seed, background) in (0..).zip(Background::ALL.repeat(3)) {
        let society = Society::new(2_000, seed, background.to_string().parse().ok()).unwrap();
        assert!(society.background == background && society == Society::new(2_000, seed, Some(background)).unwrap());
        assert!(society.edges.is_sorted_by(|a, b| (a.src, a.dst) < (b.src, b.dst)));
        assert!(society.edges.iter().all(|edge| edge.src != edge.dst && edge.weight > 0));
        let members = society.rings.concat();
        assert!(society.rings.len() >= 3 && HashSet::<_>::from_iter(&members).len() == members.len());
    }
}
