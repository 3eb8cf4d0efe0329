//! What can happen to a source besides its updates. Only an undo touches the graph.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Import, KnownFile, Position, Source, Time, Undo};

/// What the names of the sources under which ids are reserved begin with.
pub const RESERVED_PREFIX: &str = "reserved:";
/// The most ids that one reservation may hold.
pub const RESERVED_IDS_MAX: u32 = 1_000_000;
/// Each position of the log stands for a block of this many ids. It leaves room for 2^44 positions.
const RESERVATION_BLOCK: u64 = 1 << 20;
const _: () = assert!((RESERVED_IDS_MAX as u64) < RESERVATION_BLOCK);

/// A record about sources.
///
/// Owners and budgets decide only what gateways take. An update that is in the log applies, whoever sent it, unless
/// that token has been [shut out](Self::ShutOut), or the record [yields to a feed](crate::Attributed::yields_to_feeds).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SourceChange {
    /// Every `seq` below this one counts as seen from here on.
    Close { source: Source, below: u64 },
    /// Sets aside the ids that [`reserved_ids`] gives for this record's position, for a writer that keeps no count of
    /// its own. Those between the source's highest and these count as seen, and so does the one after them. So a
    /// reservation is one gap, and leaves nothing behind once it is used.
    Reserve { source: Source, count: u32 },
    /// Gives the token of this name those of the sources that have no owner. It does nothing at all if one of them is
    /// another's, or if the token would then have more than `sources_max`. Without a token it only creates them.
    Claim { token: Option<String>, sources: Vec<Source>, sources_max: u64 },
    /// Gives a source to the token of this name, whoever had it.
    HandOver { source: Source, token: String },
    /// The ids in these runs count as seen from here on, and no others. An empty run means nothing.
    CloseRuns { source: Source, runs: Vec<RangeInclusive<u64>> },
    /// Says that the rows of these sources belong together, so that a full run waits for all of them.
    BeginImport(Import),
    /// Ends the import that was declared at this position.
    EndImport { began: Position },
    /// Says which files some sources stand for. It does nothing at all if another such record has had an effect after
    /// the position `based_on`, so two importers cannot both continue a file, or both bring the same rows.
    ///
    /// The releases that had no spans logged this. Each of its files holds the span that its index states.
    Files { based_on: Position, files: Vec<(Source, KnownFile)> },
    /// Completes the source's handover at this position. From here on, a record that is [attributed](crate::Attributed)
    /// to a token has no effect if it uses the source, unless that handover or a later one was to that token.
    ShutOut { source: Source, handed_over: Position },
    /// A [handover](Self::HandOver) that does nothing if the source's last one came after `as_of`, and was to another token.
    HandOverAsOf { source: Source, token: String, as_of: Position },
    /// [`Files`](Self::Files), of which some take a span, from its first second to its last, beside any that they hold.
    /// It does nothing at all if a stream has supplied a second of one.
    FilesWithSpans { based_on: Position, files: Vec<(Source, KnownFile)>, spans: Vec<(Source, [Time; 2])> },
    /// Takes files out of the graph, and frees their spans and their sources.
    Undo(Undo),
    /// The same, and makes others known in their place, with the spans that they take. All their rows have been staged, and
    /// no file has had their sources, whose ids count as used. It does nothing at all if a stream has supplied a second of a span.
    Replace { undo: Undo, files: Vec<(Source, KnownFile)>, spans: Vec<(Source, [Time; 2])> },
}

impl SourceChange {
    /// Changes no file, but counts as a change. So no [`Undo`] that was prepared before it has an effect after it.
    pub const FENCE: Self = Self::Files { based_on: Position::MAX, files: Vec::new() };

    /// Whether it only closes ids.
    pub fn is_closing(&self) -> bool {
        matches!(self, Self::Close { .. } | Self::CloseRuns { .. })
    }

    /// The sources that its writer must own.
    pub fn sources(&self) -> Vec<&Source> {
        match self {
            Self::Close { source, .. } | Self::CloseRuns { source, .. } | Self::Reserve { source, .. } => vec![source],
            Self::BeginImport(import) => import.sources.iter().collect(),
            Self::Files { files, .. } | Self::FilesWithSpans { files, .. } => {
                files.iter().map(|(source, _)| source).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// The ids that a [`SourceChange::Reserve`] at this position sets aside. They follow from the position alone, so a
/// gateway knows them as soon as the record is durable.
pub fn reserved_ids(position: Position, count: u32) -> Range<u64> {
    let first = position.checked_mul(RESERVATION_BLOCK).expect("no log has 2^44 records");
    first..first + u64::from(count.min(RESERVED_IDS_MAX))
}
