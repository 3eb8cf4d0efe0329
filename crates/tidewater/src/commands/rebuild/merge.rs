//! One history of a log, out of the witnesses' copies.
//!
//! A copy may begin late, end early or have gaps, so each record is taken from whoever has it. After a log has gone back,
//! copies may also differ. Only a record that a majority can have synced may have been acknowledged, so that one is taken.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use tidewater_cluster::log::Spilled;
use tidewater_host::{Entry, Log, LogError, LogName, LogReader, PerLog, Store, WitnessedRecord};
use tidewater_model::Position;

use super::disks::Disk;

/// A witness whose disk is of this cluster.
pub struct Witness {
    pub disk: Disk,
    /// How far it had come when it was first asked. What it has taken since is not read.
    pub ends: PerLog<Position>,
    /// Whether its disk is damaged at the end, so that it may have come further.
    pub is_cut_short: bool,
    /// How far the store's anchors are of this witness's records, where the store has a vote.
    pub seconded: PerLog<Position>,
}

/// The witnesses that could be read, and how many the cluster has.
pub struct Witnesses {
    pub heard: Vec<Witness>,
    pub listed: usize,
    /// Whether to guess where it cannot be told which of two records was acknowledged.
    pub accepts_loss: bool,
    /// What they have moved to the store.
    pub spilled: Option<(Spilled, Arc<dyn Store>)>,
}

/// Reads a log's history in order.
pub struct Merge {
    witnesses: Arc<Witnesses>,
    log: LogName,
    /// The last position that has been given or passed over.
    position: Position,
    copies: Vec<Copy>,
    spilled: VecDeque<Entry>,
}

/// How far one witness's copy has been read.
#[derive(Default)]
struct Copy {
    unread: VecDeque<WitnessedRecord>,
    standing: Standing,
    /// Whether it has the record that was given last.
    has_last: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    #[default]
    Following,
    /// It has a record that is not in the history, so none of its later ones is.
    Diverged,
    Damaged,
}

impl Merge {
    pub fn after(witnesses: &Arc<Witnesses>, log: LogName, position: Position) -> Self {
        let copies = witnesses.heard.iter().map(|_| Copy::default()).collect();
        Self { witnesses: Arc::clone(witnesses), log, position, copies, spilled: VecDeque::new() }
    }

    /// The next record that some witness has, which may come after a gap. `None` at the end.
    pub async fn next_held(&mut self) -> Result<Option<Entry>> {
        self.refill().await?;
        let firsts = self.copies.iter().filter_map(|copy| Some(copy.unread.front()?.anchor.position));
        let Some(position) = firsts.min() else {
            let is_unread = |&index: &usize| {
                self.copies[index].standing != Standing::Diverged && self.reaches(index, self.position + 1)
            };
            let unread = (0..self.copies.len()).find(is_unread).filter(|_| !self.witnesses.accepts_loss);
            let Some(index) = unread else { return Ok(None) };
            let disk = &self.witnesses.heard[index].disk;
            bail!("only {disk} had position {} of the {}, and cannot give it", self.position + 1, self.name());
        };
        if position > self.position + 1
            && let Some(entry) = self.next_spilled().await?
        {
            self.copies.iter_mut().for_each(|copy| copy.has_last = false);
            self.position = entry.position;
            return Ok(Some(entry));
        }
        let take = |copy: &mut Copy| copy.unread.pop_front_if(|record| record.anchor.position == position);
        let held = Vec::from_iter(self.copies.iter_mut().map(|copy| Some(take(copy)?.payload)));
        let payload = self.choose(position, &held)?;
        for (copy, own) in self.copies.iter_mut().zip(held) {
            copy.has_last = own.as_ref() == Some(&payload);
            if own.is_some() && !copy.has_last {
                *copy = Copy { standing: Standing::Diverged, ..Copy::default() };
            }
        }
        self.position = position;
        Ok(Some(Entry { position, payload }))
    }

    /// The same, but a gap is an error.
    pub async fn next(&mut self) -> Result<Option<Entry>> {
        let due = self.position + 1;
        let entry = self.next_held().await?;
        ensure!(
            entry.as_ref().is_none_or(|it| it.position == due),
            "no witness has position {due} of the {}",
            self.name()
        );
        Ok(entry)
    }

    async fn next_spilled(&mut self) -> Result<Option<Entry>> {
        let (due, spilled) = (self.position + 1, self.witnesses.spilled.as_ref());
        let Some((spilled, store)) = spilled.filter(|_| self.log == LogName::Updates) else { return Ok(None) };
        self.spilled.drain(..self.spilled.partition_point(|entry| entry.position < due));
        if self.spilled.is_empty() {
            self.spilled = spilled.get(&**store, due).await?.into();
        }
        Ok(self.spilled.pop_front())
    }

    async fn refill(&mut self) -> Result<()> {
        for (copy, witness) in self.copies.iter_mut().zip(&self.witnesses.heard) {
            let end = witness.ends[self.log];
            if copy.unread.is_empty() && copy.standing == Standing::Following && self.position < end {
                let records = witness.disk.read_after(self.log, self.position).await?.unwrap_or_default();
                copy.unread.extend(records.into_iter().filter(|record| record.anchor.position <= end));
                if copy.unread.is_empty() {
                    copy.standing = Standing::Damaged;
                }
            }
        }
        Ok(())
    }

    /// The record at `position`, given what each witness has there.
    fn choose(&self, position: Position, held: &[Option<Bytes>]) -> Result<Bytes> {
        let mut variants = Vec::new();
        for payload in held.iter().flatten() {
            if !variants.contains(&payload) {
                variants.push(payload);
            }
        }
        if let [only] = variants[..] {
            return Ok(only.clone());
        }
        let Witnesses { heard, listed, accepts_loss, .. } = &*self.witnesses;
        let holders = |variant: &Bytes| held.iter().positions(|own| own.as_ref() == Some(variant)).collect_vec();
        let is_blank = |&index: &usize| {
            let may_have_had_it = self.reaches(index, position) || heard[index].is_cut_short;
            held[index].is_none() && self.copies[index].standing != Standing::Diverged && may_have_had_it
        };
        let unknown = listed.saturating_sub(heard.len()) + (0..heard.len()).filter(is_blank).count();
        let may_be_acknowledged = |variant: &Bytes| {
            let holders = holders(variant);
            holders.len() + unknown > listed / 2 || holders.iter().any(|&it| heard[it].seconded[self.log] >= position)
        };
        variants.sort_by_key(|variant| std::cmp::Reverse((may_be_acknowledged(variant), holders(variant).len())));
        // The record before must be of the same history, which only a witness that has both can show.
        let is_joined = holders(variants[0]).iter().any(|&index| self.copies[index].has_last)
            || self.copies.iter().all(|copy| !copy.has_last);
        ensure!(
            *accepts_loss || (is_joined && !may_be_acknowledged(variants[1])),
            "the witnesses have different records at position {position} of the {}, and those that can be read do not \
             show which was acknowledged. Start every coordinator, or give --accept-loss",
            self.name()
        );
        Ok(variants[0].clone())
    }

    fn reaches(&self, index: usize, position: Position) -> bool {
        self.witnesses.heard[index].ends[self.log] >= position
    }

    fn name(&self) -> &'static str {
        match self.log {
            LogName::Updates => "update log",
            LogName::Control => "control log",
        }
    }
}

/// The witnesses' history of the updates, as a log that ends at this position and can only be read.
pub struct MergedUpdates(pub Arc<Witnesses>, pub Position);

fn read_only() -> LogError {
    LogError::Untrustworthy("the witnesses' records can only be read".into())
}

#[async_trait]
impl Log for MergedUpdates {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        Err(read_only())
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.1)
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Err(read_only())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(Merge::after(&self.0, LogName::Updates, position))
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        Err(read_only())
    }
}

#[async_trait]
impl LogReader for Merge {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let due = self.position + 1;
        let entry = self.next_held().await.map_err(|error| LogError::Unavailable(format!("{error:#}")))?;
        entry.filter(|entry| entry.position == due).ok_or(LogError::Trimmed(due))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::path::Path;

    use tidewater_host::{Anchor, WitnessDisk};
    use tidewater_storage::FolderWitnessDisk;
    use tokio::runtime::Handle;

    use super::super::disks::DiskService;
    use super::*;

    /// A witness in `folder` that has these records of one log.
    pub async fn witness(folder: &Path, log: LogName, records: impl Iterator<Item = (Bytes, Position)>) -> Witness {
        let disk = FolderWitnessDisk::open(folder, &Handle::current()).unwrap().unwrap();
        let mut batch = PerLog::<Vec<_>>::default();
        let mut ends = PerLog::default();
        for (payload, position) in records {
            batch[log].push(WitnessedRecord { anchor: Anchor { position, checksum: 0 }, payload });
            ends[log] = position;
        }
        disk.append(batch, Bytes::new()).await.unwrap();
        let service = DiskService::new(Arc::new(disk)).unwrap();
        Witness {
            disk: Disk::Folder { path: folder.display().to_string(), service },
            ends,
            is_cut_short: false,
            seconded: PerLog::default(),
        }
    }

    /// Each letter is a record, and each space a position that the witness lacks. The store seconds one that ends in `!`.
    async fn merged(listed: usize, copies: &[&str], accepts_loss: bool) -> Result<String> {
        let folder = tempfile::tempdir()?;
        let mut heard = Vec::new();
        for (number, copy) in copies.iter().enumerate() {
            let letters = copy.bytes().zip(1..).filter(|(letter, _)| letter.is_ascii_alphabetic());
            let records = letters.map(|(letter, position)| (vec![letter].into(), position));
            let own = witness(&folder.path().join(number.to_string()), LogName::Updates, records).await;
            heard.push(Witness { seconded: if copy.ends_with('!') { own.ends } else { own.seconded }, ..own });
        }
        let mut merge =
            Merge::after(&Arc::new(Witnesses { heard, listed, accepts_loss, spilled: None }), LogName::Updates, 0);
        let mut history = String::new();
        while let Some(entry) = merge.next().await? {
            history.push(entry.payload[0].into());
        }
        Ok(history)
    }

    #[tokio::test]
    async fn each_record_comes_from_whoever_has_it_and_one_that_nobody_has_is_an_error() {
        assert_eq!(merged(3, &["abc", "  cd f", "a   ef"], false).await.unwrap(), "abcdef");
        let error = merged(3, &["ab", "a  d"], true).await.unwrap_err();
        assert_eq!(error.to_string(), "no witness has position 3 of the update log");
    }

    #[tokio::test]
    async fn of_two_histories_it_takes_the_one_that_may_have_been_acknowledged_however_short() {
        assert_eq!(merged(3, &["axyz", "abc", "ab"], false).await.unwrap(), "abc");
        assert_eq!(merged(2, &["axyz", "ab!"], false).await.unwrap(), "ab");
        assert_eq!(merged(5, &["axyz", "axyz", "ab", "ab", "abc"], false).await.unwrap(), "abc");
        assert_eq!(merged(3, &["ab", "ax", "a"], false).await.unwrap(), "ab", "neither was acknowledged");
    }

    #[tokio::test]
    async fn it_refuses_to_guess_unless_told_to() {
        for copies in [&["ab", "ax"][..], &["ab", "ax", "a c"], &["axy", "a c", "a c"]] {
            let error = merged(3, copies, false).await.unwrap_err();
            assert!(error.to_string().contains("different records"), "{copies:?}: {error}");
        }
        assert_eq!(merged(3, &["ab", "ax"], true).await.unwrap(), "ab");
    }
}
