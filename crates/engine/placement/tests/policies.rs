//! The adaptive policy on graphs with a known good placement, and on graphs built to break it.

mod cluster;

use cluster::Cluster;
use tidewater_host::Lanes;
use tidewater_model::VertexId;
use tidewater_model::hash::{below, mix_all};
use tidewater_placement::Strategy;

type Edges = Vec<(VertexId, VertexId)>;

/// Runs until no step is wanted, and returns the worst imbalance from the time it first fell to 1.15.
fn settle(cluster: &mut Cluster) -> f64 {
    let (mut worst, limit) = (None::<f64>, cluster.steps + 5_000);
    loop {
        let wants_step = cluster.superstep();
        let imbalance = cluster.imbalance();
        worst = worst.map(|worst| worst.max(imbalance)).or((imbalance <= 1.15).then_some(imbalance));
        assert!(cluster.steps < limit, "it never settles");
        if !wants_step {
            return worst.unwrap_or(imbalance);
        }
    }
}

/// Builds from hash placement, within the limits that hold for any graph.
fn built(workers: usize, edges: &Edges) -> Cluster {
    built_with_seed(workers, 1, edges)
}

fn built_with_seed(workers: usize, seed: u64, edges: &Edges) -> Cluster {
    let mut cluster = Cluster::new(Strategy::Adaptive, workers, seed, edges);
    let worst = settle(&mut cluster);
    let (imbalance, moves) = (cluster.imbalance(), cluster.moves as f64 / cluster.vertices() as f64);
    assert!(worst <= 1.15 && imbalance <= 1.06, "the imbalance reached {worst}, and ended at {imbalance}");
    assert!(moves <= 3.5, "it took {moves} moves a vertex");
    cluster
}

/// Someone among the `count` ids from `first`.
fn pick(first: VertexId, count: u64, seed: [u64; 3]) -> VertexId {
    first + below(mix_all(seed), count as usize) as u64
}

/// Towns of households of eight. Everyone calls three of the household and two of the town, and one in four calls
/// anyone at all. So keeping the towns whole cuts about one edge in twenty.
fn towns(sizes: &[u64]) -> Edges {
    let (mut edges, mut first, everyone) = (Vec::new(), 0, sizes.iter().sum());
    for &size in sizes {
        for person in first..first + size {
            edges.extend((0..3).map(|call| (person, pick(person - person % 8, 8, [person, call, 0]))));
            edges.extend((0..2).map(|call| (person, pick(first, size, [person, call, 1]))));
            edges.extend((person % 4 == 0).then(|| (person, pick(0, everyone, [person, 0, 2]))));
        }
        first += size;
    }
    edges
}

fn small_towns() -> Edges {
    towns(&[200; 100])
}

fn bipartite(first: VertexId, left: u64, right: u64) -> impl Iterator<Item = (VertexId, VertexId)> {
    (first..first + left).flat_map(move |src| (first + left..first + left + right).map(move |dst| (src, dst)))
}

#[test]
fn clusters_find_the_towns_that_single_vertices_miss() {
    let edges = small_towns();
    let cut = built(8, &edges).cut();
    assert!(cut < 0.06, "{cut}");
    for strategy in [Strategy::Xdgp, Strategy::Spinner] {
        let mut cluster = Cluster::new(strategy, 8, 1, &edges);
        settle(&mut cluster);
        assert!((2.0 * cut..0.6).contains(&cluster.cut()), "{strategy} reached {}", cluster.cut());
        assert!(cluster.imbalance() <= 1.06);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let edges = towns(&[200; 20]);
    assert_eq!(built(4, &edges).loads, built(4, &edges).loads);
}

#[test]
fn complete_bipartite_blocks_come_together() {
    let edges = (0..400).flat_map(|block| bipartite(block * 20, 10, 10)).collect();
    assert!(built(8, &edges).cut() < 0.02);
}

#[test]
fn one_complete_bipartite_block_does_not_herd() {
    built(8, &bipartite(0, 300, 300).collect());
}

#[test]
fn hubs_that_share_a_worker_are_parted() {
    built(16, &bipartite(0, 48, 2_000).collect());
}

#[test]
fn pairs_meet_instead_of_changing_places() {
    let cluster = built(8, &(0..10_000).map(|pair| (2 * pair, 2 * pair + 1)).collect());
    let (cut, moves, returns) = (cluster.cut(), cluster.moves, cluster.returns);
    // Hashing parts 8,750 pairs. If both ends moved at once, it would take twice that many moves or more.
    assert!(cut < 0.001 && moves < 12_000 && returns < 100, "{cut}, {moves}, {returns}");
}

#[test]
fn pairs_meet_on_other_seeds_too() {
    const SEEDS: u64 = 20;
    let (pairs, mut returns) = ((0..10_000).map(|pair| (2 * pair, 2 * pair + 1)).collect(), 0);
    for seed in 1..=SEEDS {
        let cluster = built_with_seed(8, seed, &pairs);
        assert!(cluster.cut() < 0.001 && cluster.moves < 12_000, "{}, {}", cluster.cut(), cluster.moves);
        returns += cluster.returns;
    }
    // Some return by chance, when a united pair makes way for others.
    assert!(returns < 100 * SEEDS, "{returns}");
}

#[test]
fn equal_gains_on_a_grid_do_not_stall_it() {
    let side = 150;
    let edges = (0..side * side)
        .flat_map(|cell| [(cell, (cell + side) % (side * side)), (cell, cell - cell % side + (cell + 1) % side)]);
    assert!(built(8, &edges.collect()).cut() < 0.08);
}

#[test]
fn a_long_chain_falls_into_long_pieces() {
    assert!(built(8, &(0..30_000).map(|id| (id, id + 1)).collect()).cut() < 0.02);
}

#[test]
fn a_town_larger_than_a_worker_is_shared_by_few() {
    let sizes: Vec<u64> = [8_000].into_iter().chain([200; 60]).collect();
    assert!(built(8, &towns(&sizes)).cut() < 0.2);
}

#[test]
fn a_flash_crowd_is_absorbed() {
    let mut cluster = built(8, &small_towns());
    (1..20_000).step_by(2).for_each(|caller| cluster.set_edge(caller, 0, true));
    cluster.superstep();
    assert!(cluster.imbalance() > 1.15);
    let moves = cluster.moves;
    assert!(settle(&mut cluster) <= 1.15 && cluster.imbalance() <= 1.06);
    assert!(cluster.moves - moves < 3_000, "the callers herded: {} moves", cluster.moves - moves);
}

#[test]
fn a_hub_that_outweighs_a_worker_gets_one_to_itself() {
    let edges = (1..20_000).map(|caller| (caller, 0)).collect::<Edges>();
    let mut cluster = Cluster::new(Strategy::Adaptive, 8, 1, &edges);
    settle(&mut cluster);
    let mut loads: Vec<u64> = cluster.loads.iter().map(|report| report.load).collect();
    loads.sort_unstable();
    assert!(loads[7] < 20_200 && loads[6] < 8_000, "{loads:?}");
}

#[test]
fn a_new_epoch_leaves_a_good_placement_alone() {
    let mut cluster = built(8, &small_towns());
    let (moves, steps) = (cluster.moves, cluster.steps);
    cluster.restart(Strategy::Adaptive, 8, 2);
    settle(&mut cluster);
    assert_eq!((cluster.moves, cluster.steps), (moves, steps + 1));
    assert!((0..50).all(|_| !cluster.superstep()));
}

#[test]
fn a_new_epoch_tells_a_half_built_placement_from_a_good_one_by_a_sample() {
    let mut cluster = Cluster::new(Strategy::Adaptive, 2, 1, &towns(&[1_000; 280]));
    while cluster.superstep() && cluster.cut() > 0.2 {}
    cluster.restart(Strategy::Adaptive, 2, 2);
    settle(&mut cluster);
    assert!(cluster.cut() < 0.05, "{}", cluster.cut());

    // A partition has about 1,200,000 neighbours. At this effort a whole pass would read them all in one step.
    let moves = cluster.moves;
    (cluster.effort, cluster.neighbours_read_max) = (8.0, 0);
    cluster.restart(Strategy::Adaptive, 2, 3);
    settle(&mut cluster);
    assert!(cluster.moves == moves && cluster.neighbours_read_max < 500_000, "{}", cluster.neighbours_read_max);
}

#[test]
fn new_workers_fill_up() {
    for (before, after) in [(4, 8), (24, 25)] {
        let mut cluster = built(before, &small_towns());
        cluster.restart(Strategy::Adaptive, after, 2);
        for _ in 0..12 {
            cluster.superstep();
        }
        assert!(cluster.shares().all(|share| share > 0.6), "{:?}", cluster.shares().collect::<Vec<_>>());
        settle(&mut cluster);
        assert!(cluster.imbalance() <= 1.06 && cluster.cut() < 0.08, "{} {}", cluster.imbalance(), cluster.cut());
    }
}

#[test]
fn people_who_move_town_are_followed_unless_frozen() {
    let before = small_towns();
    // One in fifty changes places with someone a few towns away.
    let moved = |id: VertexId| if id.is_multiple_of(50) { (id + 1_400) % 20_000 } else { id };
    let cut_after = |strategy, lanes| {
        let mut cluster = Cluster::new(strategy, 8, 1, &before);
        settle(&mut cluster);
        cluster.policies.iter_mut().for_each(|policy| policy.use_lanes(&Lanes::shuffled(lanes, 1)));
        let (moves, steps, supersteps) = (cluster.moves, cluster.steps, cluster.supersteps);
        for mover in (0..20_000).step_by(50) {
            for &(src, dst) in before.iter().filter(|&&(src, dst)| src == mover || dst == mover) {
                cluster.set_edge(moved(src), moved(dst), true);
                cluster.set_edge(src, dst, false);
            }
            cluster.superstep();
        }
        assert!(cluster.moves - moves < 600);
        assert!((cluster.steps - steps) * 5 < cluster.supersteps - supersteps, "steps must be rare");
        cluster.cut()
    };
    let adaptive = cut_after(Strategy::Adaptive, 1).max(cut_after(Strategy::Adaptive, 3));
    let frozen = cut_after(Strategy::Frozen, 1);
    assert!(adaptive < 0.065 && frozen > 0.075, "{adaptive} and {frozen}");
}

/// No vertex gains by moving alone, and a whole town finds no room until others have made way.
#[test]
fn towns_that_gradually_merge_are_brought_together_and_then_left_in_peace() {
    const TOWN: u64 = 250;
    const PEOPLE: u64 = 80 * TOWN;
    let mut edges = towns(&[TOWN; 80]);
    let mut cluster = built(8, &edges);
    let moves = cluster.moves;
    for first in 0..32 {
        for person in (first..PEOPLE).step_by(TOWN as usize) {
            let twin_town = (person - person % TOWN + PEOPLE / 2) % PEOPLE;
            let callee = pick(twin_town, TOWN, [person, 0, 4]);
            edges.push((person, callee));
            cluster.set_edge(person, callee, true);
        }
        settle(&mut cluster);
    }
    let (cut, afresh) = (cluster.cut(), built(8, &edges).cut());
    assert!(cut < 1.1 * afresh && cluster.imbalance() <= 1.06, "{cut} against {afresh}");
    assert!(cluster.moves - moves < 2 * PEOPLE, "{} moves", cluster.moves - moves);
    assert!((0..50).all(|_| !cluster.superstep()));
}

#[test]
fn a_cap_on_migration_only_slows_building() {
    let mut cluster = Cluster::new(Strategy::Adaptive, 4, 1, &towns(&[200; 30]));
    cluster.load_allowance = 300;
    settle(&mut cluster);
    assert!(cluster.cut() < 0.06 && cluster.offered_max <= 300, "{} {}", cluster.cut(), cluster.offered_max);
}

/// Builds two large partitions, while visitors come and go in every superstep.
fn built_among_visitors(effort: f32) -> Cluster {
    let edges = towns(&[20_000; 16]);
    let mut cluster = Cluster::new(Strategy::Adaptive, 2, 1, &edges);
    cluster.effort = effort;
    let mut visitors = (1_000_000..).step_by(500);
    while cluster.superstep() {
        let first = visitors.next().expect("there is no end of them");
        for visitor in first..first + 500 {
            let host = |visitor| pick(0, 320_000, [visitor, 0, 3]);
            cluster.set_edge(visitor - 500, host(visitor - 500), false);
            cluster.set_edge(visitor, host(visitor), true);
        }
        assert!(cluster.steps < 2_000 && cluster.imbalance() <= 1.15);
    }
    assert!(cluster.loads.iter().all(|report| report.load > 1_400_000));
    assert!(cluster.cut() < 0.05, "{}", cluster.cut());
    cluster
}

#[test]
fn a_large_partition_is_built_in_bounded_steps_while_its_slots_are_reused() {
    let Cluster { neighbours_read_max, offered_max, .. } = built_among_visitors(1.0);
    assert!(neighbours_read_max <= 2_100_000 && offered_max <= 128_000, "{neighbours_read_max}, {offered_max}");
}

/// A partition has about 1,350,000 neighbours, so only at the lesser effort is it too large to be read in one step.
#[test]
fn less_effort_makes_smaller_steps() {
    for (effort, neighbours_limit, load_limit) in [(0.4, 2_100_000, 51_200), (0.2, 1_050_000, 25_600)] {
        let Cluster { neighbours_read_max, offered_max, .. } = built_among_visitors(effort);
        assert!(
            neighbours_read_max <= neighbours_limit && offered_max <= load_limit,
            "{effort}: {neighbours_read_max}, {offered_max}"
        );
    }
}

#[test]
fn tiny_graphs_settle() {
    for strategy in Strategy::ALL {
        for (workers, length) in [(1, 5), (3, 0), (3, 1), (16, 5), (2, 40)] {
            let edges: Edges = (0..length).map(|id| (id, id + 1)).collect();
            settle(&mut Cluster::new(strategy, workers, 1, &edges));
        }
    }
}
