//! The counts of several workers, against those of the definition.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::Change;
use tidewater_model::hash::mix;
use tidewater_protocol::settings::Settings;

use super::*;
use crate::exchange::in_memory;
use crate::shard::fixtures::insert;

type Counts = BTreeMap<(VertexId, VertexId), u8>;

fn by_definition(limit: TriangleLimit, changes: &[Change]) -> Counts {
    let (mut edges, mut neighbours) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for &change in changes {
        _ = if matches!(change, Change::Insert(_)) {
            edges.insert(change.ends())
        } else {
            edges.remove(&change.ends())
        };
    }
    let pairs = BTreeSet::from_iter(edges.iter().flat_map(|&(a, b)| [(a, b), (b, a)]));
    pairs.iter().for_each(|&(a, b)| _ = neighbours.entry(a).or_default().insert(b));
    let mut callers = BTreeMap::from_iter(neighbours.keys().map(|&id| (id, 0)));
    edges.iter().for_each(|&(_, dst)| *callers.entry(dst).or_default() += 1);
    let degree_max = if limit == TriangleLimit::Callers { 255 } else { 64 };
    let is_eligible = |id: VertexId| neighbours[&id].len() <= degree_max && callers[&id] <= 64;
    let count = |(a, b)| {
        neighbours[&a].intersection(&neighbours[&b]).filter(|&&c| [a, b, c].into_iter().all(is_eligible)).count()
    };
    pairs.iter().map(|&pair| (pair, count(pair) as u8)).collect()
}

fn check(supersteps: &[Vec<Change>]) -> u8 {
    check_with(TriangleLimit::Callers, supersteps);
    check_with(TriangleLimit::Neighbours, supersteps)
}

/// Checks every count at both ends after each superstep, and after a full run at the end. Returns the largest.
fn check_with(limit: TriangleLimit, supersteps: &[Vec<Change>]) -> u8 {
    let mut settings = Settings::default();
    settings.limits.instalment_bytes_max = 10_000;
    let by_worker = in_memory(3, settings, async |mut peers| {
        let (mut shard, mut common, mut seen) = (Shard::empty(&peers), CommonNeighbours::new(limit), Vec::new());
        for changes in supersteps.iter().map(Some).chain([None]) {
            if changes.is_none() {
                shard.regard_all_as_created();
                common = CommonNeighbours::new(limit);
            }
            let submitted = changes.filter(|_| peers.is_leader()).cloned().unwrap_or_default();
            shard.apply_changes(&mut peers, submitted).await?;
            common.update(&mut peers, &mut shard).await?;
            let graph = shard.partition();
            let pairs = graph.owned().flat_map(|slot| graph.neighbours(slot).map(move |(other, _)| (slot, other)));
            seen.push(Counts::from_iter(pairs.map(|(a, b)| ((graph.id(a), graph.id(b)), graph.common(a, b)))));
            shard.commit();
        }
        Ok(seen)
    });
    let (by_worker, mut largest) = (by_worker.unwrap(), 0);
    for number in 0..=supersteps.len() {
        let found = Counts::from_iter(by_worker.iter().flat_map(|seen| seen[number].clone()));
        assert!(
            found == by_definition(limit, &supersteps[..supersteps.len().min(number + 1)].concat()),
            "superstep {number}"
        );
        largest = found.into_values().fold(largest, u8::max);
    }
    largest
}

fn expire(src: VertexId, dst: VertexId) -> Change {
    Change::Expire { src, dst }
}

#[test]
fn counts_are_exact_when_any_sides_of_a_triangle_come_and_go_together() {
    let change = |number: u64| {
        let (src, step, is_insert) = (mix(number) % 12, 1 + (mix(number) >> 8) % 11, (mix(number) >> 32) % 5 < 2);
        if is_insert { insert(src, (src + step) % 12) } else { expire(src, (src + step) % 12) }
    };
    let supersteps = (0..200).map(|number| (0..1 << (number % 8)).map(|index| change(1000 * number + index)).collect());
    assert!(check(&Vec::from_iter(supersteps)) > 5);
}

#[test]
fn counts_are_exact_while_vertices_cross_the_limit_alone_together_and_in_opposite_directions() {
    const LIMIT: u64 = TRIANGLE_DEGREE_MAX as u64;
    // Stars 0 and 1 are neighbours, and share their spokes, which form a chain.
    let spokes = |star, numbers: std::ops::Range<u64>, change: fn(_, _) -> Change| {
        Vec::from_iter(numbers.map(|number| change(star, 10 + number)))
    };
    let [grow, shrink] = [insert, expire].map(|change| move |star| spokes(star, LIMIT - 1..LIMIT, change));
    let chain = (10..10 + LIMIT).map(|spoke| insert(spoke, spoke + 1)).collect();
    let supersteps = [
        [chain, vec![insert(0, 1)], spokes(0, 0..LIMIT - 1, insert), spokes(1, 0..LIMIT - 1, insert)].concat(),
        grow(0),
        [shrink(0), grow(1)].concat(),
        [grow(0), shrink(1), vec![expire(20, 21), insert(30, 32)]].concat(),
        shrink(0),
        [grow(0), grow(1)].concat(),
        [shrink(0), shrink(1), vec![expire(0, 1), insert(1, 0)]].concat(),
        // The list gets short, and then too long to have a lasting order.
        [spokes(0, 0..LIMIT - 10, expire), spokes(0, 0..300, insert)].concat(),
        spokes(1, 40..LIMIT, expire),
        grow(1),
        spokes(1, 0..2 * LIMIT, insert),
    ];
    assert_eq!(u64::from(check(&supersteps)), LIMIT - 1);
}

#[test]
fn counts_are_exact_while_callers_cross_the_limit_with_or_without_a_change_of_neighbours() {
    // Stars 0 and 1 have 255 neighbours each: one another, and the spokes that both have called.
    let spokes = (10..264).flat_map(|spoke| [insert(0, spoke), insert(1, spoke), insert(spoke, spoke + 1)]);
    let supersteps = [
        spokes.chain([insert(0, 1)]).chain((10..74).map(|spoke| insert(spoke, 0))).collect(),
        vec![insert(80, 0)],
        vec![expire(80, 0)],
        vec![expire(0, 81), insert(81, 0)],
        vec![expire(81, 0), insert(0, 81), insert(1, 264)],
        vec![expire(1, 264), insert(82, 0), expire(0, 90)],
        vec![expire(82, 0), insert(0, 90)],
    ];
    assert_eq!(check_with(TriangleLimit::Callers, &supersteps), 254);
}

#[test]
fn a_vertex_that_shrinks_out_of_a_workers_sight_is_counted_there_when_it_comes_back() {
    let homes = in_memory(3, Settings::default(), async |peers| Ok(peers.homes())).unwrap().remove(0);
    let [near, far] = [0, 1].map(|rank| Vec::from_iter((0..).filter(|&id| homes.of(id) == rank).take(80)));
    let (star, spokes) = (near[0], &near[1..]);
    let supersteps = [
        spokes.iter().map(|&spoke| insert(star, spoke)).chain([insert(star, far[0]), insert(far[0], far[1])]).collect(),
        vec![expire(star, far[0])],
        spokes[1..].iter().map(|&spoke| expire(star, spoke)).collect(),
        vec![insert(star, far[0]), insert(star, far[1]), insert(far[0], far[2]), insert(star, far[2])],
    ];
    assert_eq!(check(&supersteps), 2);
}

#[test]
fn a_clique_loses_its_counts_when_it_grows_too_large_to_count_quickly() {
    let clique = |size| Vec::from_iter((0..size).flat_map(|src| (0..src).map(move |dst| insert(src, dst))));
    let [called, left] = [insert, expire].map(|change| Vec::from_iter((0..65).map(|member| change(99, member))));
    assert_eq!(check(&[clique(65), called, left]), 63);
    assert_eq!(check(&[clique(66)]), 0);
}
