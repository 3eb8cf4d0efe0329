//! Adding up how a shadow's results differ from the served ones.

use std::cmp::Reverse;

use tidewater_api::{ColumnDifference, Shift, ValueChange};
use tidewater_programs::{ABSENT, Meaning, Schema};
use tidewater_protocol::results::VertexResult;

/// How many of a column's largest changes are named.
const LARGEST_KEPT: usize = 10;

/// The differences among the subscribers that have been seen so far.
pub struct Differences {
    columns: Vec<Tally>,
    count: u64,
}

struct Tally {
    /// The program's number and the column's, on the served side and on the shadow's.
    places: [(usize, usize); 2],
    means: [Mean; 2],
    difference: ColumnDifference,
}

/// Of one side's values.
struct Mean {
    meaning: Meaning,
    sum: u128,
    count: u64,
}

impl Mean {
    fn new(meaning: Meaning) -> Self {
        Self { meaning, sum: 0, count: 0 }
    }

    fn add(&mut self, value: u64) {
        if (self.meaning, value) != (Meaning::Optional, ABSENT) {
            self.sum += u128::from(value);
            self.count += 1;
        }
    }
}

impl Differences {
    /// The first programs answer the reads that name none, so they are compared even if their names differ.
    pub fn between(served: &[Schema], shadow: &[Schema]) -> Self {
        let mut columns = Vec::new();
        for (old_number, old) in served.iter().enumerate() {
            for (new_number, new) in shadow.iter().enumerate() {
                if old.name != new.name && (old_number, new_number) != (0, 0) {
                    continue;
                }
                for (old_column, column) in old.columns.iter().enumerate() {
                    let Some(new_column) = new.column(&column.name) else { continue };
                    let difference = ColumnDifference {
                        column: column.name.clone(),
                        served_program: old.name.clone(),
                        shadow_program: new.name.clone(),
                        different: 0,
                        shift: (column.meaning != Meaning::Id).then(Shift::default),
                    };
                    let places = [(old_number, old_column), (new_number, new_column)];
                    let means = [column.meaning, new.columns[new_column].meaning].map(Mean::new);
                    columns.push(Tally { places, means, difference });
                }
            }
        }
        Self { columns, count: 0 }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// Takes in both sides' results for one subscriber.
    pub fn add(&mut self, served: &VertexResult, shadow: &VertexResult) {
        self.count += 1;
        for Tally { places: [old, new], means, difference } in &mut self.columns {
            let change =
                ValueChange { id: served.id, served: served.rows[old.0][old.1], shadow: shadow.rows[new.0][new.1] };
            means[0].add(change.served);
            means[1].add(change.shadow);
            if change.served == change.shadow {
                continue;
            }
            difference.different += 1;
            if let Some(Shift { higher, largest, .. }) = &mut difference.shift {
                *higher += u64::from(change.shadow > change.served);
                let order = |change: &ValueChange| (Reverse(change.served.abs_diff(change.shadow)), change.id);
                largest.insert(largest.partition_point(|other| order(other) < order(&change)), change);
                largest.truncate(LARGEST_KEPT);
            }
        }
    }

    pub fn finish(self) -> Vec<ColumnDifference> {
        let finish = |Tally { means, mut difference, .. }| {
            if let Some(shift) = &mut difference.shift {
                [shift.served_mean, shift.shadow_mean] = means.map(|it| it.sum as f64 / it.count.max(1) as f64);
            }
            difference
        };
        self.columns.into_iter().map(finish).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Column, row};

    use super::*;

    fn schema(name: &str, columns: &[(&str, Meaning)]) -> Schema {
        let columns = columns.iter().map(|&(name, meaning)| Column::new(name, meaning, 8)).collect();
        Schema { name: name.into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    #[test]
    fn columns_are_matched_by_name_and_the_largest_changes_come_first() {
        let old = schema("old", &[("community", Meaning::Id), ("risk", Meaning::Number), ("score", Meaning::Number)]);
        let new = schema("new", &[("score", Meaning::Number), ("community", Meaning::Id)]);
        let mut differences = Differences::between(&[old], &[new.clone(), Schema { name: "other".into(), ..new }]);
        for (id, before, after) in [(1, 10, 10), (2, 10, 30), (3, 70, 20)] {
            let result = |row| VertexResult { id, owner: 0, rows: vec![row] };
            differences.add(&result(row([id, 0, before])), &result(row([after, 1])));
        }
        let [community, score] = differences.finish().try_into().unwrap();
        assert_eq!((community.different, community.shift, score.different), (2, None, 2));
        let shift = score.shift.unwrap();
        assert_eq!((shift.higher, shift.served_mean, shift.shadow_mean), (1, 30.0, 20.0));
        assert_eq!(Vec::from_iter(shift.largest.iter().map(|change| change.id)), [3, 2]);
    }
}
