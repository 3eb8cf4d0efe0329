//! A query is not refused for the size of a search that was only to speed it up.

use std::time::Duration;

use tidewater_frontend::{Frontend, Wanted};
use tidewater_model::{Batch, Change, Edge, Record, Source};

use crate::memory::LARGE_BYTES_MAX;
use crate::{Memory, Naming, Plan, answer};

#[test]
fn edges_are_read_in_full_if_the_list_of_a_callees_callers_does_not_fit_in_memory() {
    let cluster = tidewater_testkit::example_cluster(2);
    let reader = cluster.block_on(Frontend::connect(cluster.host())).unwrap().reader;
    let calls = (2..2_002).map(|src| Change::Insert(Edge { src, dst: 1, weight: 1, time: 60 }));
    let record = Record::Batch(Batch::numbered(Source::new("switch").unwrap(), 0, calls));
    let min_cutoff = cluster.block_on(cluster.host().updates.append(record.encode())).unwrap();
    let cells = cluster.block_on(async {
        let pin = reader.pin(Wanted { min_superstep: 0, min_cutoff, wait: Duration::from_secs(10) }).await?;
        let (sql, memory) = ("SELECT count(*), max(time) FROM edges WHERE dst = 1", Memory::new(async {}));
        let plan = Plan::of(sql, &pin, &Naming::default(), &memory).await?;
        // The sets of the queries around a subquery take their memory so.
        let mut held = memory.charge();
        held.set(LARGE_BYTES_MAX - (16 << 10)).await?;
        answer(&plan, &pin, &memory).await
    });
    assert_eq!(cells.unwrap().cells, [2_000, 60]);
}
