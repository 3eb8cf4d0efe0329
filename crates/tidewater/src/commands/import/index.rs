//! Keeping each file's index in the store, and comparing new files with those of the files whose times meet theirs.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Error};
use tidewater_model::{Edge, FileIndex, FileSamples, FileVersion, IndexSegment, KnownFile, Source};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};

use super::extremes::{Contained, ExtremeSearch};
use super::file::CheckedFile;
use super::known::{Change, KnownFiles, REMEDY};
use super::stretches::{Holder, Shared, Stretch, Stretches, Tagger, Window};

const REQUESTS_AT_ONCE: usize = 4;
/// They take 64 MiB.
const STRETCHES_HELD_MAX: usize = 1 << 22;

/// The store lacks a segment that is needed, or has one that is damaged or of another version of the file.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is not known whether these calls are also in {file}, because that file's index {flaw}. Give that file to this \
     command too, with the token that imported it, which stores its index and counts no row twice. Or give --anyway if \
     all of these are different calls"
)]
pub struct Unusable {
    file: String,
    flaw: &'static str,
    /// Whether its importer may be about to store it.
    pub is_due: bool,
}

/// Stores the indexes of an import's files, each once. That mends those of files that were imported before.
#[derive(Default)]
pub struct Indexer {
    stored: BTreeSet<FileVersion>,
}

impl Indexer {
    /// Stores those of the files that are the latest version of a known one. Says whether any was still to do.
    pub async fn store(&mut self, client: &Client, files: &[CheckedFile], known: &KnownFiles) -> Result<bool> {
        let (before, mut due) = (self.stored.len(), known.indexed_versions());
        due.retain(|version, _| !self.stored.contains(version));
        let due = files.iter().filter_map(|file| Some((file, due.remove_entry(&file.version()?)?)));
        let store = async |(file, (version, source))| store_file(client, file, source).await.map(|()| version);
        let mut outcomes = pin!(stream::iter(due).map(store).buffer_unordered(REQUESTS_AT_ONCE));
        while let Some(version) = outcomes.try_next().await? {
            self.stored.insert(version);
        }
        Ok(self.stored.len() > before)
    }
}

async fn store_file(client: &Client, file: &CheckedFile, source: &Source) -> Result<()> {
    let (own, (sender, mut segments)) = (file.clone(), mpsc::channel(1));
    let deliver = move |segment| sender.blocking_send(segment).ok().context("the import has stopped");
    let reading = spawn_blocking(move || make_segments(&own, deliver));
    while let Some(segment) = segments.recv().await {
        match client.store_index(source, &segment).await {
            // The file is another token's, or has grown since. Its index is then for that importer to store.
            Err(Error::Refused(problem)) if matches!(problem.status, 403 | 409) => return Ok(()),
            outcome => outcome?,
        }
    }
    reading.await?
}

fn make_segments(file: &CheckedFile, deliver: impl Fn(IndexSegment) -> Result<()>) -> Result<()> {
    let mut described = file.describe();
    described.forget_runs();
    let (Some(version), Some(index)) = (file.version(), file.index()) else { return Ok(()) };
    let mut segment = IndexSegment { version, number: 0, samples: described.samples, rows: Vec::new() };
    if index.has_rows() {
        let mut tagger = Tagger::default();
        file.read_batches(|calls| {
            for &call in calls {
                if segment.rows.len() == IndexSegment::ROWS {
                    let next = IndexSegment { version, number: segment.number + 1, samples: None, rows: Vec::new() };
                    deliver(std::mem::replace(&mut segment, next))?;
                }
                segment.rows.push(tagger.tag(call));
            }
            Ok(())
        })?;
    }
    deliver(segment)
}

/// The first so many segments of a known file, in order.
fn segments<'a>(
    client: &'a Client,
    known: &'a KnownFiles,
    (source, file): (&'a Source, &'a KnownFile),
    count: u64,
) -> impl Stream<Item = Result<IndexSegment>> {
    let unusable = move |flaw| Unusable { file: known.describe(source), flaw, is_due: known.is_unfinished(source) };
    let fetch = move |number| async move {
        let object = match client.index_segment(&IndexSegment::name(source, number)).await {
            Err(Error::Refused(problem)) if problem.status == 404 => bail!(unusable("is not in the store")),
            outcome => outcome.with_context(|| {
                format!(
                    "cannot read the index of {}. Try again once the store is back, or give --anyway if all of these \
                     are different calls",
                    known.describe(source)
                )
            })?,
        };
        match IndexSegment::decode(&object) {
            Ok(segment) if segment.number == number && segment.belongs_to(file) => Ok(segment),
            Ok(_) => bail!(unusable("is not that of its latest version")),
            Err(_) => bail!(unusable("is damaged")),
        }
    };
    stream::iter(0..count).map(fetch).buffered(REQUESTS_AT_ONCE)
}

/// The samples that the leader has forgotten, of those files which may share rows with a new one.
pub async fn recall_samples(
    client: &Client,
    files: &[CheckedFile],
    known: &KnownFiles,
) -> Result<Vec<(Source, Option<FileSamples>)>> {
    let new = Vec::from_iter(files.iter().filter(|file| known.lacks(file)));
    let may_share = |old: &KnownFile, new: &CheckedFile| {
        let is_continued = old.versions.last().is_some_and(|version| new.findings().begins_with(version));
        let meets = |(old, own): (FileIndex, _)| old.meets(own) || new.findings().has_row(old.line);
        !is_continued && old.index.zip(new.index()).is_some_and(meets)
    };
    let wanted = known.by_source().filter(|(_, old)| old.samples.is_none() && new.iter().any(|it| may_share(old, it)));
    let recall = async |old: (&Source, &KnownFile)| {
        let first = pin!(segments(client, known, old, 1)).try_next().await?;
        Ok((old.0.clone(), first.and_then(|segment| segment.samples)))
    };
    stream::iter(wanted).map(recall).buffered(REQUESTS_AT_ONCE).try_collect().await
}

/// A file of this import that has rows which the cluster has not been told of.
struct NewFile<'a> {
    source: &'a Source,
    file: &'a CheckedFile,
    index: FileIndex,
    known_rows: u64,
}

impl NewFile<'_> {
    fn holder(&self, file: usize, stretch: Stretch) -> Holder {
        Holder { file, is_new: stretch.first_row >= self.known_rows, keeps_out: self.index.has_rows() }
    }

    /// The file and the line of a call that it is known to have.
    fn locate(&self, is_wanted: impl FnMut(Edge) -> bool) -> Result<String> {
        let place = self.file.find(is_wanted)?.expect("the file has been found to be the same again");
        Ok(format!("{}: {place}", self.file.path().display()))
    }
}

/// Refuses `changes` if the rows that they add have a stretch of another file, or that has their earliest or latest
/// calls, whether it is known or among them.
pub async fn ensure_none_shared(
    client: &Client,
    files: &[CheckedFile],
    known: &KnownFiles,
    changes: &[Change],
) -> Result<()> {
    let mut new = Vec::<NewFile<'_>>::new();
    for file in files {
        let change = changes.iter().find(|(_, change)| change.versions.last().copied() == file.version());
        if let Some(((source, _), index)) = change.zip(file.index())
            && new.iter().all(|earlier| earlier.source != source)
        {
            new.push(NewFile { source, file, index, known_rows: known.rows_of(source) });
        }
    }
    // A file that has grown has all of its earlier rows, so its own index is not needed.
    let old = Vec::from_iter(known.by_source().filter(|(source, old)| {
        old.index.is_some_and(|index| index.has_rows() && new.iter().any(|it| it.index.meets(index)))
            && new.iter().all(|it| it.source != *source)
    }));
    let meets_another = |own: &NewFile<'_>| {
        let others = new.iter().filter(|it| it.source != own.source).map(|it| it.index);
        let mut others = others.chain(old.iter().filter_map(|(_, old)| old.index));
        others.any(|other| other.meets(own.index) && (other.has_rows() || own.index.has_rows()))
    };

    let (mut stretches, mut extremes, mut contained) =
        (Stretches::holding(STRETCHES_HELD_MAX), ExtremeSearch::default(), None);
    (old.len()..).zip(&new).for_each(|(number, own)| extremes.want(number, own.file.extremes(), own.known_rows));
    for (file, &known_file) in old.iter().enumerate() {
        let (holder, mut window) = (Holder { file, is_new: false, keeps_out: true }, Window::default());
        let mut segments = pin!(segments(client, known, known_file, IndexSegment::count(known_file.1)));
        while let Some(segment) = segments.try_next().await? {
            let mut found =
                segment.rows.into_iter().inspect(|&tag| extremes.look(tag)).filter_map(|tag| window.add(tag));
            block_in_place(|| found.try_for_each(|stretch| stretches.add(stretch, holder)))?;
        }
        contained = contained.or(extremes.end_file(file).zip(Some(file)));
    }
    block_in_place(|| {
        for (number, own) in (old.len()..).zip(&new).filter(|(_, own)| meets_another(own)) {
            let (mut tagger, mut window) = (Tagger::default(), Window::default());
            own.file.read_batches(|calls| {
                let tags = calls.iter().map(|&call| tagger.tag(call));
                let mut found = tags.inspect(|&tag| extremes.look(tag)).filter_map(|tag| window.add(tag));
                found.try_for_each(|stretch| stretches.add(stretch, own.holder(number, stretch)))
            })?;
            contained = contained.or(extremes.end_file(number).filter(|_| own.index.has_rows()).zip(Some(number)));
        }
        let describe = |other: usize| match old.get(other) {
            Some((source, _)) => known.describe(source),
            None => new[other - old.len()].file.path().display().to_string(),
        };
        if let Some(Shared { hash, file, other }) = stretches.find_shared()? {
            let (own, mut tagger, mut window) = (&new[file - old.len()], Tagger::default(), Window::default());
            let is_shared = |stretch: Stretch| stretch.hash == hash && own.holder(file, stretch).is_new;
            bail!(
                "{}: this row and those just before it are also in {}, in the same order and with the same times, so \
                 those calls would count twice. {REMEDY}",
                own.locate(|call| window.add(tagger.tag(call)).is_some_and(is_shared))?,
                describe(other)
            );
        }
        let Some((Contained { file, is_latest, row }, other)) = contained else { return Ok(()) };
        let mut rows = 0..;
        bail!(
            "{}: this row and the file's other {} calls are also in {}. The two exports seem to overlap in time, so \
             those calls would count twice. {REMEDY}",
            new[file - old.len()].locate(|_| rows.next() == Some(row))?,
            if is_latest { "latest" } else { "earliest" },
            describe(other)
        )
    })
}
