//! Updates as clients send them.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{FieldColumn, Fields, Forget, Forgetting, MarkNote, SourceChange, Time, VertexId};

/// The most updates that one batch may hold.
pub const BATCH_UPDATES_MAX: usize = 10_000;

/// A directed edge, or some calls to add to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edge {
    /// The caller.
    pub src: VertexId,
    /// The one called.
    pub dst: VertexId,
    /// The number of calls; at least 1.
    pub weight: u32,
    /// The time of the latest call.
    pub time: Time,
}

/// What an update does to the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds calls to the edge, creating it if need be. A self-call has no effect at all.
    Insert(Edge),
    /// Removes the edge whole, if it is there.
    #[allow(missing_docs)]
    Expire { src: VertexId, dst: VertexId },
    /// Marks a subscriber as known fraud.
    Flag(VertexId),
    /// Takes away a subscriber's mark, whichever it is.
    Unflag(VertexId),
    /// Marks a subscriber as known to be honest.
    Clear(VertexId),
    /// Sets or removes a mark, but only if the subscriber has the expected one at this point of the log. An analyst's
    /// decision then cannot undo a colleague's that the analyst has not seen.
    #[allow(missing_docs)]
    MarkIf { id: VertexId, expected: Option<Mark>, mark: Option<Mark> },
    /// Takes away a subscriber's mark as [`Change::Unflag`] does, and its calls too. It shares its batch only with marks.
    Forget(Forget),
}

/// What an analyst has found a subscriber to be. Each mark replaces the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    /// Known fraud. This alone makes a vertex.
    Flagged,
    /// Known to be honest. Without edges it is remembered, but makes no vertex.
    Cleared,
}

impl Mark {
    /// Each state of a subscriber, as requests, commands and the audit log name it.
    pub const STATES: [(&str, Option<Self>); 3] =
        [("unmarked", None), ("flagged", Some(Self::Flagged)), ("cleared", Some(Self::Cleared))];

    /// The name of one of the [states](Self::STATES).
    pub fn state_name(state: Option<Self>) -> &'static str {
        Self::STATES.iter().find(|(_, listed)| *listed == state).expect("every state is listed").0
    }
}

impl Change {
    /// The same flag, clear or unflag, for a subscriber that has the expected mark. Other changes stay as they are.
    pub fn only_if(self, expected: Option<Mark>) -> Self {
        match self {
            Self::Flag(id) => Self::MarkIf { id, expected, mark: Some(Mark::Flagged) },
            Self::Clear(id) => Self::MarkIf { id, expected, mark: Some(Mark::Cleared) },
            Self::Unflag(id) => Self::MarkIf { id, expected, mark: None },
            other => other,
        }
    }

    /// Whether it sets or removes a [`Mark`], and so is about one vertex.
    pub fn is_mark(self) -> bool {
        matches!(self, Self::Flag(_) | Self::Unflag(_) | Self::Clear(_) | Self::MarkIf { .. } | Self::Forget(_))
    }

    /// The time of the call that it inserts. A self-call is none.
    #[inline]
    pub fn call_time(self) -> Option<Time> {
        match self {
            Self::Insert(call) if call.src != call.dst => Some(call.time),
            _ => None,
        }
    }

    /// The caller and the callee. A mark has one vertex for both.
    #[inline]
    pub fn ends(self) -> (VertexId, VertexId) {
        match self {
            Self::Insert(edge) => (edge.src, edge.dst),
            Self::Expire { src, dst } => (src, dst),
            Self::Flag(id) | Self::Unflag(id) | Self::Clear(id) | Self::MarkIf { id, .. } => (id, id),
            Self::Forget(Forget { id, .. }) => (id, id),
        }
    }
}

/// A change with the id that makes it apply only once: its source and its number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// An index into [`Batch::sources`].
    pub source: u16,
    /// The update's number at its source. Numbers may arrive in any order, with gaps.
    pub seq: u64,
    /// What it does.
    pub change: Change,
}

/// Updates that enter the log together or not at all.
///
/// ```
/// # use tidewater_model::{Batch, Change, Edge, Source};
/// let call = Change::Insert(Edge { src: 7, dst: 8, weight: 1, time: 1_700_000_000 });
/// let batch = Batch::numbered(Source::new("switch-1")?, 40, [call, Change::Flag(8)]);
/// let (source, seqs, _) = batch.runs().next().unwrap();
/// assert_eq!((source.as_str(), seqs), ("switch-1", 40..=41));
/// # Ok::<(), tidewater_model::InvalidSource>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The sources that the updates refer to.
    pub sources: Vec<Source>,
    /// The updates, in the order in which they apply.
    pub updates: Vec<Update>,
    /// The fields of those that have any, which must be inserts of weight 1.
    #[serde(default)]
    pub fields: FieldColumn,
    /// Who sent its marks, when and why. Only a gateway fills this in.
    #[serde(default)]
    pub note: Option<Box<MarkNote>>,
    /// What a gateway or an earlier release's feed had held its calls against. If that is out of date, the batch has no effect and uses no id. Only a
    /// [`Record`](crate::Record) stores it.
    #[serde(skip)]
    pub based_on: Option<Screening>,
    /// What is to become of its new calls that are dated within a file's span. Only a gateway fills this in. Without it
    /// they count, as they did in the releases that had no spans.
    #[serde(skip)]
    pub imported: Option<Imported>,
    /// The [closings](SourceChange::is_closing) by which a feed notes how far it has read. They follow the updates, and
    /// have an effect only if those do.
    #[serde(skip)]
    pub closings: Vec<SourceChange>,
    /// What dates its forgets. Only a gateway fills this in. Without it they do what they did in earlier releases: each has
    /// its date, drops every step that begins before that, and makes room among 100,000 numbers.
    #[serde(skip)]
    pub forgetting: Option<Forgetting>,
}

/// What becomes of a stream's new call that is dated within the span of an imported file, which may have brought it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Imported {
    /// Its whole record has no effect, and uses no id.
    #[default]
    Refuse,
    /// It is left out, and its id is used.
    Skip,
    /// It counts, as another call than any of the file's.
    Count,
}

/// An earlier release's feed's look at the imported files, which stored logs have. It is out of date once they have changed, if any has a call within its times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Screening {
    /// The position as of which the files were listed.
    pub position: crate::Position,
    /// No call is earlier, of this batch or of those before it that may have had no effect. So none overtakes them.
    pub earliest: crate::Time,
    /// Nor is any later than this.
    pub latest: crate::Time,
}

impl Batch {
    /// A batch from one source, numbered upwards from `first_seq`.
    pub fn numbered(source: Source, first_seq: u64, changes: impl IntoIterator<Item = Change>) -> Self {
        let updates = changes.into_iter().zip(first_seq..).map(|(change, seq)| Update { source: 0, seq, change });
        Self { sources: vec![source], updates: updates.collect(), ..Self::default() }
    }

    /// The same for inserts that may have fields.
    pub fn of_calls(source: Source, first_seq: u64, calls: impl IntoIterator<Item = (Edge, Option<Fields>)>) -> Self {
        let mut column = FieldColumn::default();
        let changes = calls.into_iter().enumerate().map(|(position, (edge, fields))| {
            column.add(position, fields);
            Change::Insert(edge)
        });
        let batch = Self::numbered(source, first_seq, changes);
        Self { fields: column, ..batch }
    }

    /// The updates in order, as runs that have one source and consecutive numbers.
    pub fn runs(&self) -> impl Iterator<Item = (&Source, RangeInclusive<u64>, &[Update])> {
        let follows =
            |one: &Update, next: &Update| one.source == next.source && one.seq.checked_add(1) == Some(next.seq);
        let runs = self.updates.chunk_by(follows);
        runs.map(|run| (&self.sources[usize::from(run[0].source)], run[0].seq..=run[run.len() - 1].seq, run))
    }

    /// Whether any of its updates forgets a number.
    pub fn has_forgets(&self) -> bool {
        self.updates.iter().any(|update| matches!(update.change, Change::Forget(_)))
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let insert = |position: usize| match self.updates.get(position)?.change {
            Change::Insert(edge) => Some(edge),
            _ => None,
        };
        self.fields.suits(insert)
            && self.closings.iter().all(SourceChange::is_closing)
            && self.updates.iter().all(|update| {
                usize::from(update.source) < self.sources.len()
                    && !matches!(update.change, Change::Insert(Edge { weight: 0, .. }))
            })
    }
}

/// The name of something that numbers its own updates, such as a switch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Source(String);

/// A name that cannot be a [`Source`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a source must be 1 to 64 characters from A-Z, a-z, 0-9 and . _ : -")]
pub struct InvalidSource;

impl Source {
    /// Checks a name.
    pub fn new(name: impl Into<String>) -> Result<Self, InvalidSource> {
        let name = name.into();
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte);
        if (1..=64).contains(&name.len()) && name.bytes().all(allowed) { Ok(Self(name)) } else { Err(InvalidSource) }
    }

    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Source {
    type Error = InvalidSource;

    fn try_from(name: String) -> Result<Self, InvalidSource> {
        Self::new(name)
    }
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The weights of the two edges between a vertex and one neighbour. Zero means that there is no such edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights {
    /// From the vertex to the neighbour.
    pub made: u32,
    /// From the neighbour to the vertex.
    pub received: u32,
}

impl Weights {
    /// The same weights, as the neighbour sees them.
    #[inline]
    pub fn reversed(self) -> Self {
        Self { made: self.received, received: self.made }
    }

    /// The calls both ways.
    #[inline]
    pub fn total(self) -> u64 {
        u64::from(self.made) + u64::from(self.received)
    }

    /// The number of directed edges: 0, 1 or 2.
    #[inline]
    pub fn edges(self) -> u32 {
        u32::from(self.made > 0) + u32::from(self.received > 0)
    }
}
