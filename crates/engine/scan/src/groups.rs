//! Groups of rows, and their aggregates, in a form that can be merged in any order.

use serde::{Deserialize, Serialize};

use crate::row_set::RowSet;
use crate::{Batch, Expr, NULL, OverBudget, ROWS_MAX, Value};

/// Makes one row of each group of rows. Its columns are the keys, and then the aggregates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grouping {
    /// Without keys there is exactly one group, even of no rows.
    pub keys: Vec<Expr>,
    /// What is computed over each group's rows.
    pub aggregates: Vec<Aggregate>,
    /// The conditions that a group's row must meet.
    pub having: Vec<Expr>,
}

/// A value that is computed over the rows of a group. Nulls are passed over. With no other value, a count is 0 and the rest are null.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Aggregate {
    Count,
    CountValues(Expr),
    CountDistinct(Expr),
    Sum(Expr),
    Min(Expr),
    Max(Expr),
}

/// One aggregate of one group, so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Accumulator {
    value: Option<Value>,
    /// How often a sum has wrapped upwards, less how often downwards. A sum that saturated on the way would depend on
    /// the order of its rows.
    wraps: i64,
}

pub(crate) struct Groups {
    keys: RowSet,
    /// By aggregate, and then by group.
    accumulators: Vec<Vec<Accumulator>>,
    /// By aggregate, the pairs of a group's number and a value that it has counted as distinct.
    counted: Vec<RowSet>,
}

/// [`Groups`] on their way to be merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialGroups {
    count: usize,
    keys: Vec<Value>,
    accumulators: Vec<Vec<Accumulator>>,
    counted: Vec<Vec<Value>>,
}

impl Aggregate {
    /// The expression that it reads from each row.
    pub fn operand(&self) -> Option<&Expr> {
        match self {
            Self::Count => None,
            Self::CountValues(operand)
            | Self::CountDistinct(operand)
            | Self::Sum(operand)
            | Self::Min(operand)
            | Self::Max(operand) => Some(operand),
        }
    }

    /// The same, to be changed.
    pub fn operand_mut(&mut self) -> Option<&mut Expr> {
        match self {
            Self::Count => None,
            Self::CountValues(operand)
            | Self::CountDistinct(operand)
            | Self::Sum(operand)
            | Self::Min(operand)
            | Self::Max(operand) => Some(operand),
        }
    }

    fn identity(&self) -> Accumulator {
        let value = match self {
            Self::Count | Self::CountValues(_) | Self::CountDistinct(_) => Some(0),
            Self::Sum(_) | Self::Min(_) | Self::Max(_) => None,
        };
        Accumulator { value, wraps: 0 }
    }
}

impl PartialGroups {
    pub(crate) fn size(&self) -> usize {
        self.keys.len() + self.count * self.accumulators.len() + self.counted.iter().map(Vec::len).sum::<usize>()
    }
}

impl Accumulator {
    #[inline]
    fn add(&mut self, value: Value) {
        let (sum, has_wrapped) = self.value.unwrap_or(0).overflowing_add(value);
        self.value = Some(sum);
        if has_wrapped {
            self.wraps += value.signum() as i64;
        }
    }

    #[inline]
    fn keep(&mut self, value: Value, better: impl Fn(Value, Value) -> Value) {
        self.value = Some(better(self.value.unwrap_or(value), value));
    }

    fn total(self) -> Value {
        match self.wraps {
            0 => self.value.map_or(NULL, |value| value.max(-Value::MAX)),
            1.. => Value::MAX,
            _ => -Value::MAX,
        }
    }
}

impl Groups {
    pub(crate) fn new(grouping: &Grouping) -> Self {
        Self {
            keys: RowSet::new(grouping.keys.len()),
            accumulators: vec![Vec::new(); grouping.aggregates.len()],
            counted: grouping.aggregates.iter().map(|_| RowSet::new(2)).collect(),
        }
    }

    pub(crate) fn push(&mut self, grouping: &Grouping, batch: &Batch, sets: &[Vec<Value>]) -> Result<(), OverBudget> {
        let keys = Vec::from_iter(grouping.keys.iter().map(|key| key.evaluate(batch, sets)));
        let keys = Vec::from_iter(keys.iter().map(|column| &**column));
        let mut key = vec![0; keys.len()];
        let mut group = 0;
        // The rows of one vertex come together, so a row often has the group of the row before.
        let groups = Vec::from_iter((0..batch.rows()).map(|row| {
            if row == 0 || keys.iter().any(|column| column[row] != column[row - 1]) {
                key.iter_mut().zip(&keys).for_each(|(cell, column)| *cell = column[row]);
                group = self.keys.insert(&key).0;
            }
            group
        }));
        for (number, aggregate) in grouping.aggregates.iter().enumerate() {
            let values = aggregate.operand().unwrap_or(&Expr::Constant(1)).evaluate(batch, sets);
            let values = groups.iter().copied().zip(values.iter().copied());
            let values = values.filter(|&(_, value)| value != NULL);
            match aggregate {
                Aggregate::CountValues(_) => self.accumulate(number, aggregate, values.map(|(group, _)| (group, 1))),
                _ => self.accumulate(number, aggregate, values),
            }
        }
        self.check_budget()
    }

    pub(crate) fn merge(&mut self, grouping: &Grouping, partial: &PartialGroups) -> Result<(), OverBudget> {
        let width = grouping.keys.len();
        let keys = (0..partial.count).map(|group| &partial.keys[group * width..][..width]);
        let groups = Vec::from_iter(keys.map(|key| self.keys.insert(key).0));
        for (number, aggregate) in grouping.aggregates.iter().enumerate() {
            if let Aggregate::CountDistinct(_) = aggregate {
                let pairs = partial.counted[number].chunks(2);
                self.accumulate(number, aggregate, pairs.map(|pair| (groups[pair[0] as usize], pair[1])));
            } else {
                let parts = groups.iter().copied().zip(&partial.accumulators[number]);
                self.accumulate(
                    number,
                    aggregate,
                    parts.clone().filter_map(|(group, part)| Some((group, part.value?))),
                );
                parts.for_each(|(group, part)| self.accumulators[number][group].wraps += part.wraps);
            }
        }
        self.check_budget()
    }

    fn accumulate(&mut self, number: usize, aggregate: &Aggregate, values: impl Iterator<Item = (usize, Value)>) {
        let totals = &mut self.accumulators[number];
        totals.resize(self.keys.len(), aggregate.identity());
        match aggregate {
            Aggregate::Count | Aggregate::CountValues(_) | Aggregate::Sum(_) => {
                values.for_each(|(group, value)| totals[group].add(value))
            }
            Aggregate::Min(_) => values.for_each(|(group, value)| totals[group].keep(value, Value::min)),
            Aggregate::Max(_) => values.for_each(|(group, value)| totals[group].keep(value, Value::max)),
            Aggregate::CountDistinct(_) => values.for_each(|(group, value)| {
                let (_, is_new) = self.counted[number].insert(&[group as Value, value]);
                totals[group].add(is_new.into());
            }),
        }
    }

    /// How many values it holds.
    pub(crate) fn size(&self) -> usize {
        let counted = self.counted.iter().map(|pairs| pairs.cells().len());
        self.keys.cells().len() + self.keys.len() * self.accumulators.len() + counted.sum::<usize>()
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        let accumulators = self.accumulators.iter().map(|totals| totals.capacity() * size_of::<Accumulator>());
        self.keys.heap_bytes() + accumulators.chain(self.counted.iter().map(RowSet::heap_bytes)).sum::<usize>()
    }

    pub(crate) fn count(&self) -> usize {
        self.keys.len()
    }

    fn check_budget(&self) -> Result<(), OverBudget> {
        if self.keys.len() > ROWS_MAX {
            return Err(OverBudget::Groups);
        }
        if self.counted.iter().any(|pairs| pairs.len() > ROWS_MAX) { Err(OverBudget::DistinctValues) } else { Ok(()) }
    }

    /// A row for each group so far, all of which are then forgotten.
    pub(crate) fn drain(&mut self, grouping: &Grouping) -> Batch {
        let width = grouping.keys.len();
        if width == 0 && self.keys.len() == 0 {
            return Batch::new(1, grouping.aggregates.iter().map(|it| vec![it.identity().total()]).collect());
        }
        let keys = (0..width).map(|key| self.keys.cells().iter().skip(key).step_by(width).copied().collect());
        let totals = self.accumulators.iter_mut().map(|totals| totals.drain(..).map(Accumulator::total).collect());
        let batch = Batch::new(self.keys.len(), keys.chain(totals).collect());
        self.keys.clear();
        self.counted.iter_mut().for_each(RowSet::clear);
        batch
    }

    pub(crate) fn into_partial(self) -> PartialGroups {
        PartialGroups {
            count: self.keys.len(),
            keys: self.keys.cells().to_vec(),
            accumulators: self.accumulators,
            counted: self.counted.iter().map(|pairs| pairs.cells().to_vec()).collect(),
        }
    }
}
