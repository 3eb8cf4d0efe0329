//! What importers have said of their sources: which imports are open, and which file each source stands for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{
    FileIndex, Import, IndexRun, KnownFile, Position, Provenance, RowClaim, Screening, Source, Time,
};

/// An importer that dies never ends its import, so half are forgotten once there are more than this.
const OPEN_MAX: usize = 256;

/// An import that has begun and not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct OpenImport {
    /// The position of its declaration.
    pub began: Position,
    pub rows: u64,
    pub latest: Option<Time>,
}

/// The imports that are open, and what is known of imported files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Imports {
    open: BTreeMap<Position, OpenImport>,
    /// The last import of each source, which may have ended. Looking for an import's sources at its end would cost the
    /// leader a pass over all of these for each tiny record, so they are dropped only when no import is open.
    by_source: BTreeMap<Source, Position>,
    files: BTreeMap<Source, Arc<KnownFile>>,
    /// The files that still have their samples, oldest first.
    sampled: VecDeque<Source>,
    files_changed_at: Position,
}

impl Imports {
    pub(super) fn begin(&mut self, began: Position, Import { sources, rows, latest }: Import) {
        for source in sources {
            if let Some(earlier) = self.by_source.insert(source, began) {
                self.open.remove(&earlier);
            }
        }
        self.open.insert(began, OpenImport { began, rows, latest });
    }

    /// Keeps each token's newest imports, so that one which declares many cannot push out another's. It takes a pass
    /// over all their sources, and so makes room for many at a time.
    pub(super) fn forget_surplus<'a>(&mut self, owner_of: impl Fn(&Source) -> Option<&'a str>) {
        if self.open.len() <= OPEN_MAX {
            return;
        }
        let sources = BTreeMap::from_iter(self.by_source.iter().map(|(source, &began)| (began, source)));
        let mut newer = BTreeMap::<_, usize>::new();
        let mut ranked = Vec::from_iter(self.open.keys().rev().map(|&began| {
            let owner = sources.get(&began).and_then(|source| owner_of(source));
            (*newer.entry(owner).and_modify(|count| *count += 1).or_default(), Reverse(began))
        }));
        ranked.sort_unstable();
        for (_, Reverse(began)) in &ranked[OPEN_MAX / 2..] {
            self.open.remove(began);
        }
    }

    pub(super) fn end(&mut self, began: Position) {
        self.open.remove(&began);
        if self.open.is_empty() {
            self.by_source.clear();
        }
    }

    /// Whether the import that began at this position has yet to end.
    pub fn is_open(&self, began: Position) -> bool {
        self.open.contains_key(&began)
    }

    /// The open import that a source is part of.
    pub fn of(&self, source: &Source) -> Option<OpenImport> {
        self.open.get(self.by_source.get(source)?).copied()
    }

    /// Does nothing if any file has changed since `based_on`, because the importer has not compared its own with that.
    pub(super) fn note_files(&mut self, position: Position, based_on: Position, files: Vec<(Source, KnownFile)>) {
        if !self.is_unchanged_since(based_on) {
            return;
        }
        self.files_changed_at = position;
        let files = BTreeMap::from_iter(files);
        self.sampled.retain(|source| !files.contains_key(source));
        for (source, mut file) in files {
            file.samples.iter_mut().for_each(|samples| samples.runs = Vec::new());
            self.sampled.push_back(source.clone());
            self.files.insert(source, Arc::new(file));
        }
        for source in self.sampled.drain(..self.sampled.len().saturating_sub(KnownFile::SAMPLED_MAX)) {
            self.files.entry(source).and_modify(|file| Arc::make_mut(file).forget_samples());
        }
    }

    /// Gives up the claim to the rows that have these ids, which are about to be closed.
    pub(super) fn revoke(&mut self, position: Position, source: &Source, first: u64, below: u64) {
        if let Some(claim) = self.files.get_mut(source).and_then(|file| Arc::make_mut(file).claim.as_mut()) {
            claim.revoke(first, below);
            self.files_changed_at = position;
        }
    }

    pub(super) fn undo(&mut self, position: Position, source: &Source, closed_below: u64) {
        // Its path goes on naming it, and the files that relied on it may rely on those that it did.
        let keep = |old: &Provenance| Provenance {
            folder: old.folder,
            leans_on: old.leans_on.clone(),
            ..Provenance::default()
        };
        let provenance = self.files.get(source).and_then(|file| file.provenance.as_ref()).map(keep);
        let stub = KnownFile { provenance, ..KnownFile::undone(self.name_of(source), closed_below) };
        self.files.insert(source.clone(), Arc::new(stub));
        self.files_changed_at = position;
    }

    pub(super) fn is_known(&self, source: &Source) -> bool {
        self.files.contains_key(source)
    }

    pub(super) fn files(&self) -> impl Iterator<Item = (&Source, &Arc<KnownFile>)> {
        self.files.iter()
    }

    pub(super) fn is_unchanged_since(&self, position: Position) -> bool {
        position >= self.files_changed_at
    }

    pub(super) fn claim(&self, source: &Source) -> Option<&RowClaim> {
        self.files.get(source)?.claim.as_ref()
    }

    pub(super) fn rows_of(&self, source: &Source) -> u64 {
        self.files.get(source).map_or(0, |file| file.rows())
    }

    /// The runs that have been [forgotten](Self::expire_indexes) are given as empty ones.
    pub(super) fn file(&self, source: &Source) -> Option<Arc<KnownFile>> {
        let mut file = Arc::clone(self.files.get(source)?);
        if file.index.is_some()
            && file.runs().is_empty()
            && let Some(claim) = &mut Arc::make_mut(&mut file).claim
        {
            claim.runs =
                vec![IndexRun::default(); claim.rows.div_ceil(IndexRun::ROWS).min(RowClaim::RUNS_MAX as u64) as usize];
        }
        Some(file)
    }

    /// What the file of this source was last called.
    pub fn name_of(&self, source: &Source) -> String {
        self.files.get(source).map_or_else(|| source.to_string(), |file| file.name.clone())
    }

    /// Whether a source brings the rows of a known file, or stages some. The name of a file's own does not show that, since
    /// any writer may choose it.
    pub fn brings_a_file(&self, source: &Source) -> bool {
        KnownFile::source_of_file(source).is_some_and(|source| self.files.contains_key(&source))
            || KnownFile::staged_under(source).is_some()
    }

    /// The sources of all files.
    pub fn known(&self) -> impl Iterator<Item = &Source> {
        self.files.keys()
    }

    /// The sources of the files that have a claim.
    pub fn claimed(&self) -> impl Iterator<Item = &Source> {
        self.files.iter().filter(|(_, file)| file.claim.is_some()).map(|(source, _)| source)
    }

    /// The sources of the files that have an index, with that.
    pub fn indexed(&self) -> impl Iterator<Item = (&Source, FileIndex)> {
        self.files.iter().filter_map(|(source, file)| Some((source, file.index?)))
    }

    /// Whether the files have changed since, and one of them has times that it covers.
    pub(super) fn have_outdated(&self, Screening { position, earliest, latest }: Screening) -> bool {
        !self.is_unchanged_since(position)
            && self.indexed().any(|(_, it)| it.earliest <= latest && earliest <= it.latest)
    }

    /// The position at which what is known of files last changed.
    pub fn files_changed_at(&self) -> Position {
        self.files_changed_at
    }

    /// The latest files keep theirs, since an undo may bring their calls back.
    pub(super) fn expire_indexes(&mut self, expired: Time) {
        let latest = BTreeSet::from_iter(&self.sampled);
        for (_, file) in self.files.iter_mut().filter(|(source, _)| !latest.contains(source)) {
            if file.index.is_some_and(|index| index.latest <= expired) && !file.runs().is_empty() {
                Arc::make_mut(file).claim.iter_mut().for_each(|claim| claim.runs = Vec::new());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{FileSamples, SourceChange};

    use super::*;
    use crate::Sources;

    fn source(number: u64) -> Source {
        Source::new(number.to_string()).unwrap()
    }

    fn file(number: u64) -> Vec<(Source, KnownFile)> {
        let samples = Some(FileSamples::default());
        let claim = Some(RowClaim { rows: 100, ..RowClaim::default() });
        vec![(
            source(number),
            KnownFile { name: "calls".into(), versions: vec![], provenance: None, samples, index: None, claim },
        )]
    }

    #[test]
    fn imports_that_never_end_are_replaced_or_forgotten() {
        let mut imports = Imports::default();
        let import =
            |numbers: &[u64]| Import { sources: numbers.iter().copied().map(source).collect(), rows: 1, latest: None };
        imports.begin(1, import(&[1, 2]));
        imports.begin(2, import(&[2, 2]));
        assert_eq!([1, 2].map(|number| imports.of(&source(number)).map(|import| import.began)), [None, Some(2)]);
        imports.end(2);
        assert_eq!(imports.of(&source(2)), None);
        for position in 3..1_000 {
            imports.begin(position, import(&[position]));
            imports.forget_surplus(|_| None);
            assert!(imports.open.len() <= OPEN_MAX);
        }
        let open = Vec::from_iter((0..1_000).filter(|&number| imports.of(&source(number)).is_some()));
        assert!(open.len() >= OPEN_MAX / 2 && open == Vec::from_iter(1_000 - imports.open.len() as u64..1_000));
        (3..1_000).for_each(|position| imports.end(position));
        assert!(imports.by_source.is_empty());
    }

    #[test]
    fn of_two_importers_that_saw_the_same_files_only_the_first_adds_its_own() {
        let mut imports = Imports::default();
        imports.note_files(5, 4, file(1));
        imports.note_files(6, 4, file(2));
        assert_eq!([1, 2].map(|number| imports.file(&source(number)).is_some()), [true, false]);
        imports.note_files(7, 6, file(2));
        assert!(imports.file(&source(2)).is_some());
    }

    #[test]
    fn only_the_files_that_changed_last_keep_their_samples() {
        let mut imports = Imports::default();
        for position in 1..1_500 {
            imports.note_files(position, position, [file(position), file(0)].concat());
        }
        let is_sampled = |number| imports.file(&source(number)).unwrap().samples.is_some();
        assert_eq!((0..1_500).filter(|&number| is_sampled(number)).count(), KnownFile::SAMPLED_MAX);
        assert_eq!([0, 1, 1_499].map(is_sampled), [true, false, true]);
    }

    #[test]
    fn closing_a_files_ids_revokes_its_claim_to_the_rows_that_are_not_applied() {
        let mut sources = Sources::default();
        let claim = |sources: &Sources| sources.imports().claim(&source(1)).map(|it| (it.rows, it.seq_offset)).unwrap();
        let closing = || SourceChange::Close { source: source(1), below: 1_000 };
        sources.apply(5, SourceChange::Files { based_on: 4, files: file(1) });
        sources.admit(&source(1), 0..=29);
        sources.apply(6, closing());
        assert_eq!(claim(&sources), (30, 970));
        // An importer that has not seen the closing cannot claim more, and the closing may come twice.
        sources.apply(7, SourceChange::Files { based_on: 5, files: file(1) });
        sources.apply(8, closing());
        assert_eq!(claim(&sources), (30, 970));
        sources.apply(9, SourceChange::Files { based_on: 6, files: file(2) });
        assert!(sources.imports().file(&source(2)).is_some());
    }
}
