//! Three programs that publish what a vertex knows of itself, for rules and queries. None looks at a neighbour.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use tidewater_model::{ActivityTotals, CallKind, VertexId, Weights};

use crate::{Column, Hubs, Margin, Meaning, NeighbourChange, Program, Row, Schema, Vertex, VertexContext, row};

/// A [`Program`] whose row follows from its vertex alone, once it is wrapped in [`Counting`].
pub trait Counters: Hash + Send + Sync + 'static {
    /// What readers call the program.
    const NAME: &str;
    /// What they call its columns.
    const COLUMNS: &[&str];
    /// The size of each column. A count that needs more saturates.
    const COLUMN_BYTES: usize;
    /// Whether it reads the vertex's activity. If not, it reads its degrees.
    const READS_ACTIVITY: bool;

    /// One vertex's counts.
    fn count(&self, vertex: &impl Vertex) -> Row;
}

/// The program that publishes some [`Counters`].
#[derive(Clone, Debug)]
pub struct Counting<C>(pub C);

impl<C: Counters> Program for Counting<C> {
    type Value = u8;
    type Outcome = Row;

    const HUBS: Hubs = Hubs::IgnoredAbove(0);
    const READS_ACTIVITY: bool = C::READS_ACTIVITY;

    fn schema(&self) -> Schema {
        let columns = C::COLUMNS.iter().map(|name| Column::new(name, Meaning::Number, C::COLUMN_BYTES)).collect();
        Schema { name: C::NAME.into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn hash_settings(&self, state: &mut impl Hasher) {
        self.0.hash(state);
    }

    fn start(&self, _vertex: &impl Vertex) -> u8 {
        0
    }

    fn step(&self, _round: usize, _vertex: &impl VertexContext<u8>) -> u8 {
        0
    }

    fn finish(&self, vertex: &impl VertexContext<u8>) -> Row {
        // No change to an edge changes an activity, but any that is seen changes a degree.
        vertex.set_margin(C::READS_ACTIVITY.into());
        self.0.count(vertex).map(|count| count.min(u64::MAX >> (64 - 8 * C::COLUMN_BYTES)))
    }

    fn row(&self, counts: Row, _summary: &Row) -> Row {
        counts
    }

    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        let directions = |weights: Weights| (weights.made > 0, weights.received > 0);
        !C::READS_ACTIVITY && directions(before) != directions(after)
    }

    fn update_outcome(&self, _counts: &mut Row, margin: Margin, _change: NeighbourChange<u8>) -> Margin {
        margin
    }
}

/// How many contacts a subscriber has, how many of them it has called, and how many have called it.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Degrees;

impl Counters for Degrees {
    const NAME: &str = "degrees";
    const COLUMNS: &[&str] = &["degree", "out_degree", "in_degree"];
    const COLUMN_BYTES: usize = 4;
    const READS_ACTIVITY: bool = false;

    fn count(&self, vertex: &impl Vertex) -> Row {
        row([vertex.degree() as u64, vertex.out_degree().into(), vertex.in_degree().into()])
    }
}

/// The totals of the calls with fields that a subscriber has made within the window.
#[derive(Clone, Copy, Debug, Hash)]
pub struct WindowActivity;

impl Counters for WindowActivity {
    const NAME: &str = "activity";
    const COLUMNS: &[&str] = ActivityTotals::NAMES.split_at(crate::ROW_COLUMNS_MAX).0;
    const COLUMN_BYTES: usize = 3;
    const READS_ACTIVITY: bool = true;

    fn count(&self, vertex: &impl Vertex) -> Row {
        let [published @ .., _days, _busiest_day] = vertex.activity().totals().values();
        published
    }
}

/// The totals of a subscriber's [recent calls](tidewater_model::Activity::recent).
#[derive(Clone, Debug, Hash)]
pub struct RecentActivity {
    /// The ranges of numbers whose seconds are also counted apart.
    pub prefixes: Prefixes,
}

impl Counters for RecentActivity {
    const NAME: &str = "recent";
    const COLUMNS: &[&str] =
        &["hour_calls", "hour_unanswered", "hour_seconds", "hour_texts", "hour_callees", "hour_prefix_seconds"];
    const COLUMN_BYTES: usize = 3;
    const READS_ACTIVITY: bool = true;

    fn count(&self, vertex: &impl Vertex) -> Row {
        let recent = vertex.activity().recent();
        let mut callees = Vec::with_capacity(recent.len());
        let mut counts = Row::default();
        let [voice_calls, unanswered, seconds, texts, distinct_callees, prefix_seconds] = &mut counts;
        for call in recent {
            *voice_calls += u64::from(call.kind == CallKind::Voice);
            *texts += u64::from(call.kind == CallKind::Sms);
            *unanswered += u64::from(!call.is_answered);
            *seconds += u64::from(call.duration);
            if call.duration > 0 && self.prefixes.cover(call.dst) {
                *prefix_seconds += u64::from(call.duration);
            }
            callees.push(call.dst);
        }
        callees.sort_unstable();
        callees.dedup();
        *distinct_callees = callees.len() as u64;
        counts
    }
}

/// The first digits of some ranges of numbers, joined by `+`.
///
/// ```
/// let costly: tidewater_programs::Prefixes = "88216+371209".parse()?;
/// assert!(costly.cover(37_120_912_345) && !costly.cover(37_120_812_345));
/// assert_eq!(costly.to_string(), "88216+371209");
/// assert!("0088216".parse::<tidewater_programs::Prefixes>().is_err());
/// # Ok::<(), String>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Prefixes(Vec<u64>);

impl Prefixes {
    /// They travel in the control log, whose records are bounded.
    const COUNT_MAX: usize = 1_000;

    /// Whether a number begins with one of them.
    #[inline]
    pub fn cover(&self, number: VertexId) -> bool {
        let Some((&least, &greatest)) = self.0.first().zip(self.0.last()) else { return false };
        let beginnings = std::iter::successors(Some(number), |digits| Some(digits / 10));
        let mut candidates = beginnings.skip_while(|&digits| digits > greatest).take_while(|&digits| digits >= least);
        candidates.any(|digits| self.0.binary_search(&digits).is_ok())
    }
}

impl FromStr for Prefixes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = |digits: &str| digits.parse().ok().filter(|_| !digits.starts_with('0'));
        let prefixes = text.split_terminator('+').map(read).collect::<Option<Vec<u64>>>();
        let mut prefixes = prefixes.filter(|prefixes| prefixes.len() <= Self::COUNT_MAX).ok_or_else(|| {
            format!("it is up to {} prefixes that begin with a country's code, as in 371209+88216", Self::COUNT_MAX)
        })?;
        prefixes.sort_unstable();
        prefixes.dedup();
        Ok(Self(prefixes))
    }
}

impl fmt::Display for Prefixes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(u64::to_string)).join("+"))
    }
}
