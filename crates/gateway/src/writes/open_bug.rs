//! An expected failure that no script can show, since its scene would take gigabytes. The test passes while the bug is
//! there. Once it fails, delete this file and its line in the README's known issues.

use tidewater_host::MemoryCluster;
use tidewater_model::hash::mix;
use tidewater_model::{BulkChunk, Record, Source};
use tidewater_protocol::graph_sketch::GraphSketch;
use tidewater_protocol::memory::{Demand, first_import_bytes_each};
use tidewater_protocol::results::{Summary, WorkerReport};

use super::memory_admission::MemoryAdmission;

const WORKERS: u64 = 56;
const LIMIT_MEBIBYTES: u64 = 2048;
const VERTICES: u64 = 180_000_000;
/// Each is one row, between two numbers that are drawn at random.
const PAIRS: u64 = 6 * VERTICES;
const CHUNKS: u64 = 1_000;

/// A chunk with its share of the rows, and the sketch that all of them come to.
fn chunk() -> Record {
    let rank = |count: u64, register: u64| {
        let uniform = (mix(count + register) >> 11) as f64 / (1_u64 << 53) as f64;
        (count as f64 / 4096.0 / -uniform.ln()).log2().ceil() as u8
    };
    let rows = PAIRS / CHUNKS;
    let ranks = [VERTICES, PAIRS].into_iter().flat_map(|count| (0..4096).map(move |it| rank(count, it)));
    let counts = [rows].into_iter().chain([2 * rows / 128; 128]).flat_map(u64::to_le_bytes);
    let (empty, _) = BulkChunk::pack(Source::new("a").unwrap(), 0, &[]);
    Record::Bulk(BulkChunk { rows, latest: Some(0), sketch: ranks.chain(counts).collect(), ..empty })
}

#[tokio::test]
async fn expected_failure_a_first_import_without_communities_is_taken_whole_though_it_cannot_fit() {
    let worker =
        WorkerReport { resident_mebibytes: 25, limit_mebibytes: Some(LIMIT_MEBIBYTES), ..WorkerReport::default() };
    let summary = Summary { workers: vec![worker; WORKERS as usize], ..Summary::default() };
    let (log, room, record) = (MemoryCluster::default().host().updates, MemoryAdmission::default(), chunk());
    let sketch = GraphSketch::of_record(&record, 0).unwrap();

    // Small workers are charged for a graph that does not divide. This one would not fit even at two thirds of that.
    let undivided_bytes = first_import_bytes_each(&sketch, WORKERS, 0);
    assert!(undivided_bytes * 2 / 3 > (LIMIT_MEBIBYTES << 20) * 5 / 4, "the scene is not set: {undivided_bytes}");

    for number in 0..CHUNKS {
        let admitted = room.reserve(Demand::of(&record, 0), Some(sketch.clone()), true, &summary, &*log, 0).await;
        let reservation = admitted.unwrap_or_else(|refusal| panic!("the bug is gone: chunk {number} got {refusal:?}"));
        reservation.unwrap().logged_at(log.append(record.encode()).await.unwrap());
    }
}
