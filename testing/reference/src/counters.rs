//! The programs `degrees`, `activity` and `recent`, and the export of activities.

use std::collections::BTreeSet;

use tidewater_model::{ActivityContents, Bucket, CallKind, RecentCall};

use crate::Snapshot;
use crate::activity::handsets;

const COUNT_MAX: u64 = 16_777_215;

/// A row of `export activity`, after its id.
pub fn activity_totals(activity: &ActivityContents) -> [u64; 8] {
    let records = |bucket: &Bucket| bucket.records_by_hour.iter().map(|&count| u64::from(count)).sum::<u64>();
    let each = |figure: &dyn Fn(&Bucket) -> u64| Vec::from_iter(activity.buckets.iter().map(|(_, it)| figure(it)));
    let sum = |figure: &dyn Fn(&Bucket) -> u64| each(figure).into_iter().sum();
    [
        sum(&|bucket| records(bucket) - bucket.texts),
        sum(&|bucket| bucket.unanswered),
        sum(&|bucket| bucket.seconds),
        sum(&|bucket| bucket.texts),
        handsets(activity).len() as u64,
        activity.cells.len() as u64,
        activity.buckets.len() as u64,
        each(&records).into_iter().max().unwrap_or(0),
    ]
}

pub(crate) fn degrees(graph: &Snapshot) -> Vec<[u64; 3]> {
    graph.for_each_vertex(|vertex| {
        let contacts = graph.contacts(vertex);
        let called = contacts.iter().filter(|contact| contact.weight_out > 0);
        let callers = contacts.iter().filter(|contact| contact.weight_in > 0);
        [contacts.len(), called.count(), callers.count()].map(|count| count as u64)
    })
}

pub(crate) fn activity(graph: &Snapshot) -> Vec<[u64; 6]> {
    of_each_activity(graph, |activity| {
        let totals = activity_totals(activity);
        std::array::from_fn(|column| totals[column])
    })
}

pub(crate) fn recent(graph: &Snapshot, prefixes: &[String]) -> Vec<[u64; 6]> {
    let has_prefix = |call: &RecentCall| prefixes.iter().any(|prefix| call.dst.to_string().starts_with(prefix));
    of_each_activity(graph, |activity| {
        let sum = |figure: &dyn Fn(&RecentCall) -> u64| activity.recent.iter().map(figure).sum();
        [
            sum(&|call| (call.kind == CallKind::Voice).into()),
            sum(&|call| (!call.is_answered).into()),
            sum(&|call| call.duration.into()),
            sum(&|call| (call.kind == CallKind::Sms).into()),
            BTreeSet::from_iter(activity.recent.iter().map(|call| call.dst)).len() as u64,
            sum(&|call| if has_prefix(call) { call.duration.into() } else { 0 }),
        ]
    })
}

fn of_each_activity(graph: &Snapshot, count: impl Fn(&ActivityContents) -> [u64; 6] + Sync) -> Vec<[u64; 6]> {
    graph.for_each_vertex(|vertex| {
        let counts = graph.activities().get(&graph.vertices()[vertex]).map_or([0; 6], &count);
        counts.map(|count| count.min(COUNT_MAX))
    })
}

#[cfg(test)]
mod tests {
    use tidewater_model::{Change, Edge, GivenFields, Record};

    use super::*;
    use crate::{Graph, Program};

    const NOW: u32 = 1_800_000_000;
    const CALLER: u64 = 447_700_900_123;
    const COSTLY: u64 = 37_120_912_345;

    fn add(graph: &mut Graph, dst: u64, age: u32, duration: u64, kind: CallKind) {
        let given = GivenFields { duration: Some(duration), kind: Some(kind), cell: Some(dst), ..Default::default() };
        graph.insert(Edge { src: CALLER, dst, weight: 1, time: NOW - age }, given.resolve());
    }

    fn row(graph: &Graph, program: &str) -> Option<Vec<u64>> {
        program.parse::<Program>().unwrap().run(&graph.snapshot()).get(CALLER).map(Vec::from)
    }

    #[test]
    fn the_hour_counts_from_a_calls_end_and_an_expiry_leaves_the_activity() {
        let mut graph = Graph::new(Some(604_800));
        add(&mut graph, COSTLY, 7_000, 4_000, CallKind::Voice);
        add(&mut graph, COSTLY, 3_700, 100, CallKind::Voice);
        add(&mut graph, CALLER + 1, 10, 0, CallKind::Voice);
        add(&mut graph, CALLER + 1, 0, 30, CallKind::Sms);
        add(&mut graph, CALLER, 0, 50, CallKind::Voice);
        graph.change(Change::Expire { src: CALLER, dst: COSTLY });
        assert_eq!(row(&graph, "degrees").unwrap(), [1, 1, 0]);
        assert_eq!(row(&graph, "activity").unwrap(), [3, 1, 4_100, 1, 0, 2]);
        assert_eq!(row(&graph, "recent:prefixes=88216+371209").unwrap(), [2, 1, 4_000, 1, 2, 4_000]);

        graph.apply(&Record::Advance(NOW + 600), &[]);
        assert_eq!(row(&graph, "recent").unwrap(), [1, 1, 0, 1, 1, 0]);
        graph.change(Change::Expire { src: CALLER, dst: CALLER + 1 });
        assert_eq!((row(&graph, "activity"), graph.snapshot().activities().len()), (None, 1));
        graph.apply(&Record::Advance(NOW + 8 * 86_400), &[]);
        assert!(graph.snapshot().activities().is_empty());
    }

    #[test]
    fn lists_are_capped_and_columns_saturate() {
        let mut graph = Graph::new(Some(604_800));
        (1..=2_000).for_each(|callee| add(&mut graph, callee, 0, 1 << 20, CallKind::Voice));
        assert_eq!(row(&graph, "activity").unwrap(), [2_000, 0, COUNT_MAX, 0, 0, 8]);
        assert_eq!(row(&graph, "recent").unwrap(), [1_024, 0, COUNT_MAX, 0, 1_024, 0]);
        assert_eq!(activity_totals(&graph.snapshot().activities()[&CALLER])[2..], [131_070_000, 0, 0, 8, 1, 2_000]);
    }
}
