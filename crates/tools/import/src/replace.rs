//! `import --replaces`: finding the files that are meant, and swapping them for the new ones in one step.
//!
//! The new rows are staged first, which changes no result. One record then undoes the old files and makes the new ones
//! known. So whatever stops the command, the cluster has the old files or the new ones, and their spans are never free.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use tidewater_client::{Client, Error, ListedImport};
use tidewater_model::{Bounds, FileVersion, KnownFile, Position, RowClaim, Source};

use super::claims::{self, Counts, Terms};
use super::compare::SharedRows;
use super::file::CheckedFile;
use super::known::{Entry, KnownFiles, Target, Versions, name_of_source};
use super::send::{self, Outbox};
use super::session::EqualRows;
use super::undo::{PlannedUndo, describe, name_of};

/// The record that replaces the files may have had its effect.
#[derive(Debug, thiserror::Error)]
#[error("it is not known whether the cluster has the old files or the new ones")]
pub struct InDoubt;

/// What follows a file's hash in the name of a source that is staged.
pub struct Attempt {
    /// The options that decide which rows count, and whether they take a span. A repeat has the same.
    options: String,
    /// Another attempt may leave out other rows, so none shares this one's ids.
    number: u32,
}

impl Attempt {
    pub fn new(equal_rows: EqualRows, not_streamed: bool) -> Self {
        let equal_rows = match equal_rows {
            EqualRows::Refuse => 'r',
            EqualRows::LeaveOut => 's',
            EqualRows::CountAgain => 'a',
        };
        Self { options: format!(".{equal_rows}{}", if not_streamed { 'n' } else { 't' }), number: draw() }
    }

    pub fn source_of(&self, version: FileVersion) -> Result<Source> {
        Ok(Source::new(format!("{}{}{:08x}", name_of_source(version), self.options, self.number))?)
    }

    /// Whether this source is that of an attempt with the same file and options.
    fn is_like(&self, source: &Source, version: FileVersion) -> bool {
        source.as_str().starts_with(&(name_of_source(version) + &self.options))
    }

    /// Whether this known file is the outcome of the same replacement, and has lost no call since.
    fn repeats(&self, file: &CheckedFile, source: &Source, known: &KnownFiles) -> bool {
        let old = &known.entries[source].file;
        let is_undone = |source| known.entries.get(source).is_none_or(|it: &Entry| it.file.is_undone());
        file.version().is_some_and(|version| {
            self.is_like(source, version)
                && old.versions == [version]
                && old.contents(version.rows) == Some(file.contents())
                && !old.provenance.iter().flat_map(|it| &it.leans_on).any(is_undone)
        })
    }
}

fn draw() -> u32 {
    RandomState::new().hash_one(()) as u32
}

/// The old files of an import, and how far it has come in replacing them.
pub struct Replacement {
    old: PlannedUndo,
    attempt: Attempt,
    staged: Option<Staged>,
}

/// Rows that are all in the log.
struct Staged {
    /// For each file, all that decides what is sent for its rows.
    sent: Vec<(Source, u32, u64, SharedRows)>,
    files: BTreeMap<Source, KnownFile>,
    counts: Counts,
}

/// The files of a command, beside all that the cluster has had.
struct History<'a> {
    files: &'a [CheckedFile],
    known: &'a KnownFiles,
    listed: Vec<ListedImport>,
}

impl History<'_> {
    fn file_of(&self, listed: &ListedImport) -> Option<&KnownFile> {
        self.known.entries.get(&listed.source).map(|entry| &entry.file)
    }

    fn is_named(&self, listed: &ListedImport, name: &str) -> bool {
        listed.source.as_str() == name || self.file_of(listed).is_some_and(|file| file.is_called(name))
    }

    /// Whether one of the command's files is a version of it.
    fn is_given(&self, listed: &ListedImport) -> bool {
        let versions = self.file_of(listed).map_or(&[][..], |file| &file.versions);
        self.files.iter().filter_map(CheckedFile::version).any(|version| versions.contains(&version))
    }

    /// Whether one of them is that file, or was before an undo, or has all of its calls or most of its lines.
    fn is_akin(&self, listed: &ListedImport) -> bool {
        let Some(other) = self.file_of(listed) else { return false };
        let lines = other.claim.as_ref().map_or(&[][..], |claim| &claim.lines);
        self.is_given(listed)
            || self.files.iter().any(|file| {
                file.version().is_some_and(|it| listed.source.as_str().starts_with(&name_of_source(it)))
                    || other.versions.iter().any(|version| file.findings().versions.contains_key(version))
                    || 2 * lines.iter().filter(|it| file.findings().rows.contains_key(&it.text)).count() > lines.len()
            })
    }

    /// Whether it came in place of a file of this name.
    fn has_replaced(&self, listed: &ListedImport, name: &str) -> bool {
        let mut undone_then =
            self.listed.iter().filter(|old| old.undone_at.is_some() && old.undone_at == listed.imported_at);
        undone_then.any(|old| self.is_named(old, name))
    }

    fn has_new_rows(&self) -> bool {
        self.files.iter().any(|file| self.known.lacks(file))
    }

    /// What is left to replace of that which has this name. In a repeat that is at most the new files themselves.
    fn what_is_left(&self, name: String, attempt: &Attempt) -> Vec<String> {
        let successors = self.listed.iter().filter(|it| self.is_given(it) && self.has_replaced(it, &name));
        let successors = Vec::from_iter(successors);
        if successors.is_empty() || self.has_new_rows() {
            return vec![name];
        }
        let has_other_options = |it: &ListedImport| {
            let mut versions = self.files.iter().filter_map(CheckedFile::version);
            versions.any(|version| {
                self.file_of(it).is_some_and(|file| file.versions == [version]) && !attempt.is_like(&it.source, version)
            })
        };
        let left = successors.iter().filter(|it| self.is_named(it, &name) || has_other_options(it));
        let left = Vec::from_iter(left.map(|it| it.source.to_string()));
        if left.is_empty() {
            println!("{} was replaced before, by {}.", name.escape_debug(), successors[0].name.escape_debug());
        }
        left
    }

    /// Refuses to bring a file back that has replaced one of this name, and has gone since.
    fn ensure_not_superseded(&self, name: &str) -> Result<()> {
        let is_superseded =
            |it: &&ListedImport| it.undone_at.is_some() && self.has_replaced(it, name) && self.is_akin(it);
        let Some(gone) = self.listed.iter().find(is_superseded).filter(|_| self.has_new_rows()) else { return Ok(()) };
        bail!(
            "this replacement has been made before, and {} has been undone or replaced since. To have it again, import it \
             without --replaces, or in place of the file that has replaced it",
            gone.name.escape_debug()
        )
    }

    /// Refuses a file that has only come to have the name which an earlier run of the command meant.
    fn ensure_meant(&self, old: &ListedImport, name: &str) -> Result<()> {
        let has_run = self.listed.iter().any(|it| self.has_replaced(it, name) && self.is_akin(it));
        // Earlier releases kept no sign of a replacement.
        let may_have_run = !self.has_new_rows()
            && self.listed.iter().filter(|it| self.is_given(it)).all(|it| it.imported_at < old.imported_at);
        ensure!(
            old.source.as_str() == name || self.is_akin(old) || !(has_run || may_have_run),
            "this replacement seems to have been made before, and {name:?} now means a later file: {}. If that is meant, name \
             it by its source: {}",
            describe(old),
            old.source
        );
        Ok(())
    }

    /// Refuses a known file of the command that would lack rows afterwards.
    fn ensure_whole_without(&self, old: &BTreeSet<&Source>) -> Result<()> {
        for listed in self.listed.iter().filter(|it| self.is_given(it) && !old.contains(&it.source)) {
            let entry = &self.known.entries[&listed.source];
            let leans = entry.file.provenance.iter().flat_map(|it| &it.leans_on).any(|source| old.contains(source));
            if leans || entry.applied < entry.file.rows() {
                bail!(
                    "the cluster has {}, but without some of its rows. To bring those, give --replaces {} too",
                    describe(listed),
                    listed.source
                );
            }
        }
        Ok(())
    }
}

impl Replacement {
    /// Finds what the `paths` name, and fails if the cluster would not undo that. The `files` have been checked against all
    /// that are `known`. Returns `None` if nothing is left to replace.
    pub async fn plan(
        client: &Client,
        paths: &[PathBuf],
        accepts_loss: bool,
        attempt: Attempt,
        files: &[CheckedFile],
        known: &KnownFiles,
    ) -> Result<Option<Self>> {
        if paths.is_empty() {
            return Ok(None);
        }
        Self::ensure_calls_in(files)?;
        let history = History { files, known, listed: client.imports().await?.files };
        let names: Vec<_> = paths.iter().map(|path| name_of(path)).try_collect()?;
        let names = Vec::from_iter(names.into_iter().flat_map(|name| history.what_is_left(name, &attempt)));
        let is_repeated = |name: &String| {
            let source = known.entries.keys().find(|source| source.as_str() == name);
            source.is_some_and(|source| files.iter().any(|file| attempt.repeats(file, source, known)))
        };
        if names.iter().all(is_repeated) {
            return Ok(None);
        }
        let old = PlannedUndo::of(client, names.clone(), accepts_loss).await?;
        if old.in_graph().next().is_none() {
            names.iter().try_for_each(|name| history.ensure_not_superseded(name))?;
            old.report(0);
            return Ok(None);
        }
        old.ensure_not_elsewhere(client, &names, |it| history.is_akin(it)).await?;
        for (file, name) in old.in_graph().flat_map(|file| names.iter().map(move |name| (file, name))) {
            history.is_named(file, name).then(|| history.ensure_meant(file, name)).transpose()?;
        }
        history.ensure_whole_without(&old.in_graph().map(|file| &file.source).collect())?;
        ensure!(files.len() <= KnownFile::PER_RECORD_MAX, "replace by at most {} files", KnownFile::PER_RECORD_MAX);
        Ok(Some(Self { old, attempt, staged: None }))
    }

    /// Refuses to take files away and bring nothing.
    pub fn ensure_calls_in(files: &[CheckedFile]) -> Result<()> {
        let has_calls = files.iter().any(|file| file.summary().counted_rows() > 0);
        ensure!(
            has_calls,
            "there is no call to replace anything with. To only take a file out, run `tidewater imports undo`"
        );
        Ok(())
    }

    pub fn versions(&self) -> Versions<'_> {
        Versions::Replacing(&self.attempt)
    }

    /// The known files as they will be once the old ones are undone.
    pub fn leave_out_of(&self, mut known: KnownFiles) -> KnownFiles {
        for file in self.old.in_graph() {
            known.entries.entry(file.source.clone()).and_modify(|entry| {
                let file = KnownFile::undone(file.name.clone(), RowClaim::revoked_below(entry.seq_offset()));
                *entry = Entry { file, applied: 0, has_gaps: false, lost_below: None };
            });
        }
        known
    }

    /// A cluster's `bounds` and about its `edges`, if of its files it had only those that are `known`.
    pub async fn time_without(
        client: &Client,
        known: &KnownFiles,
        bounds: Bounds,
        edges: u64,
    ) -> Result<(Bounds, u64)> {
        let streamed = client.import_spans(0).await?.streamed.last().map(|span| span[1]);
        let stream_time = known.latest_times().next().max(streamed).unwrap_or(0).min(bounds.stream_time);
        let rows = known.holders(bounds.window.latest_expired(stream_time)).map(|(_, entry)| entry.applied).sum();
        // Streams have brought an unknown share of the edges.
        let edges = if streamed.is_some() { edges.max(rows) } else { rows };
        Ok((Bounds { stream_time, ..bounds }, edges))
    }

    /// For new files that the cluster has already.
    pub async fn only_undo(self, client: &Client) -> Result<Position> {
        self.old.carry_out(client, None).await.map_err(doubt_unless_refused)
    }

    /// Stages the targets' rows unless that has been done, and swaps them in. Returns the position of that, or `None` if
    /// they must be compared with the other files again.
    pub async fn carry_out(
        &mut self,
        client: &Client,
        known: &KnownFiles,
        targets: &[Target],
        shared: Vec<SharedRows>,
        terms: Terms,
        bulk: bool,
    ) -> Result<Option<(Position, Counts)>> {
        let sent = targets.iter().zip(&shared);
        let sent = sent.map(|(it, shared)| (it.source.clone(), it.file.contents(), it.entry.claimed(), shared.clone()));
        let sent = Vec::from_iter(sent);
        if self.staged.take_if(|staged| staged.sent != sent).is_some() {
            self.attempt.number = draw();
            return Ok(None);
        }
        if self.staged.is_none() {
            let (files, counts) = stage(client, targets, shared, terms, bulk).await?;
            self.staged = Some(Staged { sent, files, counts });
        }
        let Staged { files, counts, .. } = self.staged.as_ref().expect("it has just been staged");
        // The same rows may be left out for other files by now.
        let describe = |Target { source, entry, .. }: &Target| {
            (source.clone(), KnownFile { claim: files[source].claim.clone(), ..entry.file.clone() })
        };
        let mut new = claims::describe(targets.iter().map(describe).collect(), targets, terms.not_streamed);
        new.based_on = known.position;
        loop {
            match self.old.carry_out(client, Some(new.clone())).await {
                Ok(position) => return Ok(Some((position, *counts))),
                Err(error) if status_of(&error) != Some(412) => return Err(doubt_unless_refused(error)),
                Err(_) => {}
            }
            let now = self.leave_out_of(KnownFiles::read(client, 0).await.context(InDoubt)?);
            // The change may be this very one, if its answer was lost.
            if files.keys().all(|source| now.entries.contains_key(source)) {
                self.old.report(now.position);
                return Ok(Some((now.position, *counts)));
            }
            if now.changed_since(known).any(|(source, entry)| claims::is_in_the_way(targets, source, entry)) {
                return Ok(None);
            }
            new.based_on = now.position;
        }
    }
}

async fn stage(
    client: &Client,
    targets: &[Target],
    shared: Vec<SharedRows>,
    terms: Terms,
    bulk: bool,
) -> Result<(BTreeMap<Source, KnownFile>, Counts)> {
    ensure!(targets.iter().all(|it| it.logged_rows() == 0), "another import of one of these files has begun meanwhile");
    let stages = targets.iter().filter_map(|target| KnownFile::stage_of(&target.source)).collect();
    let mut staged = Default::default();
    let fill = async |mut outbox: Outbox| {
        staged = claims::stage_all(client, targets, shared, terms.horizon, &mut outbox).await?;
        Ok(())
    };
    send::send(client, targets, stages, targets.iter().map(Target::rows).sum(), bulk, fill).await?;
    Ok(staged)
}

fn status_of(error: &anyhow::Error) -> Option<u16> {
    let Some(Error::Refused(problem)) = error.downcast_ref() else { return None };
    Some(problem.status)
}

fn doubt_unless_refused(error: anyhow::Error) -> anyhow::Error {
    if status_of(&error).is_some_and(|status| status < 500) { error } else { error.context(InDoubt) }
}
