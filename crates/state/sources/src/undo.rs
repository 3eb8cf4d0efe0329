//! What the log says of whether each imported file can be undone, and what an undo does to the sources.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{KnownFile, Position, Source, Time, Undo, UndoneFile};

use super::{Sources, Void};

/// When each file came and went. A checkpoint of an earlier release lacks this, so its files cannot be undone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileHistory {
    lives: BTreeMap<Source, Life>,
    /// The files within whose spans streams have skipped calls.
    relied_on: BTreeSet<Source>,
}

/// The positions at which a file became known, and at which it was undone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Life {
    pub began: Position,
    pub undone: Option<Position>,
}

/// An imported file, with all that the update log says of undoing it.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct FileStanding {
    pub source: Source,
    pub file: Arc<KnownFile>,
    /// Unless an earlier release imported it.
    pub life: Option<Life>,
    /// Whether a stream has skipped calls because this file was said to have them.
    pub is_relied_on: bool,
    /// Whether some of its rows were lost with a skipped record, and so may have come under another source.
    pub has_lost_rows: bool,
}

impl FileHistory {
    /// The files within whose spans streams have skipped calls.
    pub fn relied_on(&self) -> impl Iterator<Item = &Source> {
        self.relied_on.iter()
    }

    /// A file that grows keeps its beginning.
    pub(super) fn note_file(&mut self, position: Position, source: &Source, is_known: bool) {
        if !is_known || self.lives.get(source).is_some_and(|life| life.undone.is_some()) {
            self.lives.insert(source.clone(), Life { began: position, undone: None });
        }
    }
}

impl Sources {
    /// What a checkpoint must store after the supply.
    pub fn file_history(&self) -> &FileHistory {
        &self.file_history
    }

    /// Every file that is known or has been undone, in the order of their sources.
    pub fn file_standings(&self) -> Vec<FileStanding> {
        let standing = |(source, file): (&Source, &Arc<KnownFile>)| FileStanding {
            source: source.clone(),
            file: Arc::clone(file),
            life: self.file_history.lives.get(source).copied(),
            is_relied_on: self.file_history.relied_on.contains(source),
            has_lost_rows: self.losses.has_rows_of(source),
        };
        self.imports.files().map(standing).collect()
    }

    /// Whether any file has been undone after this position.
    pub fn has_undo_after(&self, position: Position) -> bool {
        self.imports.files_changed_at() > position
            && self.file_history.lives.values().any(|life| life.undone > Some(position))
    }

    /// Takes note that a stream has skipped calls, from the first of these seconds to the last.
    pub(super) fn note_skipped_calls(&mut self, [first, last]: [Time; 2]) {
        let holders = self.supply.files().filter(|(_, span)| span[0] <= last && first <= span[1]);
        self.file_history.relied_on.extend(holders.map(|(source, _)| source.clone()));
    }

    pub(super) fn void_of_undo(&self, undo: &Undo) -> Option<Void> {
        let is_relied_on = |file: &UndoneFile| self.file_history.relied_on.contains(&file.source);
        let loses_calls = !undo.accepts_loss && undo.files.iter().any(is_relied_on);
        (loses_calls || !self.imports.is_unchanged_since(undo.based_on)).then_some(Void::Outdated)
    }

    pub(super) fn replace(
        &mut self,
        position: Position,
        undo: Undo,
        files: Vec<(Source, KnownFile)>,
        spans: Vec<(Source, [Time; 2])>,
    ) {
        // What a stream has skipped for the old files is now the new ones' to keep.
        let is_relied_on = undo.files.iter().any(|file| self.file_history.relied_on.contains(&file.source));
        let replaced = Vec::from_iter(undo.files.iter().flat_map(|file| self.timeline.steps_of(&file.source)));
        self.undo(position, undo);
        for (source, span) in spans {
            self.supply.widen(&source, span);
            self.file_history.relied_on.extend(is_relied_on.then_some(source));
        }
        for (source, file) in files.iter().filter(|(_, file)| file.rows() > 0) {
            self.admit(source, 0..=file.rows() - 1);
            self.timeline.end_stage(source);
            self.timeline.inherit(source, &replaced);
        }
        self.note_files(position, position, files);
    }

    pub(super) fn undo(&mut self, position: Position, undo: Undo) {
        for UndoneFile { source, began, closed_below } in undo.files {
            self.close(position, &source, closed_below.checked_sub(1).map(|last| 0..=last));
            // Whoever replaces the file may have another token, and the same calls.
            self.disown(&source);
            self.supply.replace(&source, None);
            self.timeline.undo(&source);
            self.imports.undo(position, &source, closed_below);
            self.file_history.relied_on.remove(&source);
            self.file_history.lives.insert(source, Life { began, undone: Some(position) });
        }
    }
}
