//! Set histories, for what random ones are too small to reach.

use std::collections::BTreeMap;

use tidewater_exchange::in_memory;
use tidewater_exchange::slices::SLICE_VERTEX_BYTES;
use tidewater_model::{Change, Edge, VertexId};
use tidewater_programs::ProgramSpec;
use tidewater_programs::{Cdlp, HUB_DEGREE, Lcc, PageRank};
use tidewater_protocol::settings::Settings;
use tidewater_shard::apply::Shard;

use crate::Catalog;
use crate::rounds::Programs;
use crate::rounds::fixture::{ByDegree, rows};

/// Each program's latest result for each vertex, and whether vertex 0 was a hub after each superstep.
/// The superstep that is a full run has as many slices as there can be.
fn run(
    workers: usize,
    supersteps: &[Vec<Change>],
    full_run: Option<usize>,
) -> (BTreeMap<(usize, VertexId), u64>, Vec<bool>) {
    let catalog = Catalog::default()
        .with("cdlp", |_| Ok(Cdlp { rounds: 4 }))
        .with("pagerank", |_| Ok(PageRank { rounds: 2 }))
        .with("by-degree", |_| Ok(ByDegree));
    let names = ["cdlp", "pagerank", "by-degree"].map(ProgramSpec::from);
    let mut settings = Settings::default();
    settings.limits.instalment_bytes_max = 10 * SLICE_VERTEX_BYTES;
    let by_worker = in_memory(workers, settings, async |mut peers| {
        let (mut programs, mut shard) = (Programs::new(&catalog, &names, &peers)?, Shard::empty(&peers));
        let mut outputs = Vec::new();
        for (superstep, changes) in supersteps.iter().enumerate() {
            if full_run == Some(superstep) {
                programs = Programs::new(&catalog, &names, &peers)?;
                shard.regard_all_as_created();
            }
            let submitted = if peers.is_leader() { changes.clone() } else { Vec::new() };
            shard.apply_changes(&mut peers, submitted).await?;
            let publications = programs.run(&mut peers, &mut shard).await?;
            shard.commit();
            let store = shard.store();
            outputs.push((publications, store.find(0).is_some_and(|slot| store.head(slot).place().is_hub())));
        }
        Ok(outputs)
    });
    let (mut by_worker, mut results, mut was_hub) =
        (by_worker.unwrap(), BTreeMap::new(), vec![false; supersteps.len()]);
    for (superstep, was_hub) in was_hub.iter_mut().enumerate() {
        for (publications, is_hub) in by_worker.iter_mut().map(|outputs| &mut outputs[superstep]) {
            *was_hub |= *is_hub;
            for (program, publication) in publications.iter_mut().enumerate() {
                let changed = (0..workers).flat_map(|home| rows(publication.rows.to(home)));
                results.extend(changed.map(|(id, result)| ((program, id), result)));
            }
        }
    }
    (results, was_hub)
}

#[test]
fn results_equal_one_run_on_one_worker_while_a_hub_comes_and_goes() {
    let insert = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
    let count = 2 * HUB_DEGREE as VertexId;
    let supersteps = [
        (1..count).map(|id| insert((id, id + 1))).chain((1..count).map(|id| insert((id, 0)))).collect(),
        // Changes around the hub, of which its owner hears only as votes.
        (1..count - 5).step_by(97).flat_map(|id| [(id + 5, id), (id, id + 5), (0, id)]).map(insert).collect(),
        (count / 4..count).map(|src| Change::Expire { src, dst: 0 }).collect(),
        vec![insert((7, 9))],
    ];
    for (end, full_run) in (1..=supersteps.len()).flat_map(|end| [None, Some(0), Some(2)].map(|it| (end, it))) {
        let (results, was_hub) = run(3, &supersteps[..end], full_run);
        assert_eq!(was_hub, [true, true, false, false][..end]);
        assert_eq!(results.len() as u64, 3 * (count + 1));
        assert!(results == run(1, &[supersteps[..end].concat()], None).0, "they differ after {end} supersteps");
    }
}

#[test]
fn a_backlog_of_calls_that_are_cheap_on_average_leaves_triangles_on_beside_a_score() {
    const FIRMS: u64 = 200;
    let catalog = Catalog::default().with("by-degree", |_| Ok(ByDegree)).with_triangles("lcc", |_| Ok(Lcc));
    let insert = |(src, dst)| Change::Insert(Edge { src, dst, weight: 1, time: 0 });
    let customers = |ids: std::ops::Range<u64>| ids.map(|id| (id, id % FIRMS));
    let outcome = in_memory(1, Settings::default(), async |mut peers| {
        let mut programs = Programs::new(&catalog, &["by-degree".into(), "lcc".into()], &peers)?;
        let mut shard = Shard::empty(&peers);
        // In the backlog, one call in ten is between two firms, each of which has thousands of customers.
        let between_firms = (0..FIRMS).flat_map(|src| (0..src).map(move |dst| (src, dst)));
        let earlier = Vec::from_iter((1..FIRMS).map(|id| (id, 0)).chain(customers(FIRMS..300_000)));
        for calls in [earlier, Vec::from_iter(between_firms.chain(customers(300_000..480_000)))] {
            shard.apply_changes(&mut peers, calls.into_iter().map(insert)).await?;
            programs.run(&mut peers, &mut shard).await?;
            shard.commit();
        }
        Ok(())
    });
    outcome.unwrap();
}
