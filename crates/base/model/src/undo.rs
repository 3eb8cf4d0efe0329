//! Taking imported files out again.
//!
//! From the record of an undo on, the graph is what the log would give if those files' inserts were not in it. Every other
//! record keeps the outcome that its writer was told, and earlier cutoffs keep their results.
//!
//! A replacement is an undo too. The new files' rows are first *staged*: logged under sources whose inserts count for
//! nothing. The replay that leaves the old files out takes them in, so one record swaps the two.

use serde::{Deserialize, Serialize};

use crate::{KnownFile, Position, RowClaim, Source, SourceChange};

const STAGE_PREFIX: &str = "staged:";

/// The record that undoes some files. It has no effect at all if any file has changed after `based_on`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undo {
    /// The position as of which its gateway found that nothing stands in the way.
    pub based_on: Position,
    /// At most [`KnownFile::PER_RECORD_MAX`].
    pub files: Vec<UndoneFile>,
    /// Without this, it has no effect either if a stream has skipped a call within the span of one of the files.
    pub accepts_loss: bool,
}

/// One file of an [`Undo`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneFile {
    /// The source of its rows.
    pub source: Source,
    /// The record that made it known. The source's inserts from there to the undo count for nothing.
    pub began: Position,
    /// The ids below this are closed, so no row that is still on its way counts. A new import has the ids from here on.
    /// A [stage that is ended](SourceChange::undone_sources) closes none, and has the time of its file's latest call here.
    pub closed_below: u64,
}

impl SourceChange {
    /// The undo that it is, or includes.
    pub fn undo(&self) -> Option<&Undo> {
        match self {
            Self::Undo(undo) | Self::Replace { undo, .. } => Some(undo),
            _ => None,
        }
    }

    /// The sources whose inserts it makes [count otherwise](UndoneFile::withhold): the files that it undoes, and the stages that it ends.
    pub fn undone_sources(&self) -> Vec<UndoneFile> {
        let mut undone = self.undo().map_or_else(Vec::new, |undo| undo.files.clone());
        if let (Self::Replace { files, .. }, Some(began)) = (self, undone.iter().map(|file| file.began).min()) {
            undone.extend(files.iter().filter_map(|(source, file)| {
                let closed_below = file.index.map_or(0, |index| index.latest.into());
                Some(UndoneFile { source: KnownFile::stage_of(source)?, began, closed_below })
            }));
        }
        undone
    }
}

impl UndoneFile {
    /// Whether what a source inserts at this position counts for nothing, given all [that later records undo](SourceChange::undone_sources).
    pub fn withhold<'a>(source: &Source, position: Position, ahead: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let is_undone = ahead.clone().any(|file| file.source == *source && file.began <= position);
        match KnownFile::staged_under(source) {
            Some(staged) => !is_undone || ahead.clone().any(|file| file.source.as_str() == staged),
            None => is_undone,
        }
    }
}

impl KnownFile {
    /// The source under which the rows of a file are staged, if its name is short enough.
    pub fn stage_of(file: &Source) -> Option<Source> {
        Source::new(format!("{STAGE_PREFIX}{file}")).ok().filter(|stage| Self::staged_under(stage).is_some())
    }

    /// The source of the file whose stage this is.
    pub fn staged_under(source: &Source) -> Option<&str> {
        source.as_str().strip_prefix(STAGE_PREFIX).filter(|file| file.starts_with(Self::SOURCE_PREFIX))
    }

    /// What stays known of a file that has been undone.
    pub fn undone(name: String, closed_below: u64) -> Self {
        Self { name, claim: Some(RowClaim { seq_offset: closed_below, ..RowClaim::default() }), ..Self::default() }
    }

    /// Whether this is all that stays known. Any other file has a version.
    pub fn is_undone(&self) -> bool {
        self.versions.is_empty()
    }
}
