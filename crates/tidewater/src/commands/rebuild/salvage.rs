//! One history of a log, out of the folders of voters that are not running.
//!
//! Of a majority of the voters, the one whose log ends last has every acknowledged record. The others fill in what that
//! one has trimmed or cannot read, as far as they are known to agree with it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use tidewater_host::{Disk, Entry, Log, LogError, LogName, LogReader};
use tidewater_model::Position;
use tidewater_quorum::SeatReader;
use tidewater_quorum::rules::majority;
use tokio::runtime::Handle;

use tidewater_node::seat;

/// A voter's folder, which no coordinator can take meanwhile.
pub struct SeatFolder {
    path: PathBuf,
    disk: Arc<dyn Disk>,
}

impl SeatFolder {
    /// Opens those that are there.
    pub async fn open_all(paths: impl IntoIterator<Item = PathBuf>) -> Result<Vec<Self>> {
        let mut folders = Vec::new();
        for path in paths.into_iter().filter(|path| path.is_dir()) {
            let disk = seat::open_disk(&path, &Handle::current()).await;
            let disk = Arc::new(disk.context("stop the coordinators, and give each folder once")?);
            folders.push(Self { path, disk });
        }
        Ok(folders)
    }
}

/// A log that can only be read. Its readers go on after a record that no voter can give.
pub struct SalvagedLog {
    name: LogName,
    /// Each with the last position at which it is known to agree with the first.
    sources: Vec<(Arc<dyn Disk>, Position)>,
    first: Position,
    end: Position,
}

impl SalvagedLog {
    /// Fails unless the folders are sure to have every acknowledged record.
    pub async fn of(name: LogName, folders: &[SeatFolder], accepts_loss: bool) -> Result<Self> {
        let (mut copies, mut absences) = (Vec::new(), Vec::new());
        for folder in folders {
            match SeatReader::open(Arc::clone(&folder.disk), name).await {
                Ok(copy) if copy.seating().origin != 0 => copies.push((folder, copy)),
                Ok(_) => absences.push(format!("{}: it has no records", folder.path.display())),
                Err(error) => absences.push(format!("{}: {error}", folder.path.display())),
            }
        }
        let paths = || copies.iter().map(|(folder, _)| folder.path.display()).join(", ");
        let are_alike = copies.iter().map(|(_, copy)| copy.seating().origin).all_equal();
        ensure!(are_alike, "these folders have different clusters' logs; leave out the older: {}", paths());
        copies.sort_by_key(|(_, copy)| std::cmp::Reverse(copy.end()));
        let absences = absences.iter().map(|absence| format!("\n  {absence}")).join("");
        let Some((_, best)) = copies.first() else {
            bail!(
                "no voter of the log can be read, and nothing has been changed. Give the coordinators' folders with --voter, \
                 or restore a backup. Logs that have yet to be converted need the `rebuild` of the release that wrote \
                 them{absences}"
            );
        };
        // A disk that has been emptied or damaged, and has not caught up since, may have had more.
        let sound = copies.iter().filter(|(_, copy)| !copy.standing().is_blank());
        let (counted, seats) = (sound.unique_by(|(_, copy)| copy.seating().seat).count(), best.seating().seats);
        ensure!(
            counted >= majority(seats) || accepts_loss,
            "it takes the disks of {} of the {seats} voters to be sure of every acknowledged update, and {counted} can be \
             read. Nothing has been changed. Give the others' folders with --voter, or if they are gone for good, give \
             --accept-loss or restore a backup{absences}",
            majority(seats)
        );
        let agreed =
            |copy: &SeatReader| if copy.end().term == best.end().term { copy.last() } else { copy.committed() };
        let sources = copies.iter().map(|(folder, copy)| (Arc::clone(&folder.disk), agreed(copy))).collect();
        let first = copies.iter().map(|(_, copy)| copy.first()).fold(best.first(), Position::min);
        Ok(Self { name, sources, first, end: best.last() })
    }

    /// The first position that any voter has.
    pub fn first(&self) -> Position {
        self.first
    }

    pub fn end(&self) -> Position {
        self.end
    }
}

fn read_only() -> LogError {
    LogError::Untrustworthy("the old voters can only be read".into())
}

#[async_trait]
impl Log for SalvagedLog {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        Err(read_only())
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.end)
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Err(read_only())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let sources = self.sources.iter().map(|(disk, agreed)| (Arc::clone(disk), *agreed, None)).collect();
        Box::new(Reader { name: self.name, sources, position })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        Err(read_only())
    }
}

struct Reader {
    name: LogName,
    /// Each is opened when it is first needed.
    sources: Vec<(Arc<dyn Disk>, Position, Option<SeatReader>)>,
    position: Position,
}

#[async_trait]
impl LogReader for Reader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        self.position += 1;
        let (position, mut is_trimmed) = (self.position, true);
        for (disk, _, copy) in self.sources.iter_mut().filter(|(_, agreed, _)| position <= *agreed) {
            let copy = match copy {
                Some(copy) => copy,
                None => match SeatReader::open(Arc::clone(disk), self.name).await {
                    Ok(opened) => copy.insert(opened),
                    Err(error) => return Err(LogError::Unavailable(error.to_string())),
                },
            };
            is_trimmed &= position < copy.first();
            if copy.skip_to(position)
                && let Ok(Some(entry)) = copy.next().await
            {
                return Ok(entry);
            }
        }
        let damaged = || LogError::Untrustworthy(format!("every copy of the record at position {position} is damaged"));
        Err(if is_trimmed { LogError::Trimmed(position) } else { damaged() })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use tidewater_quorum::{SeatWriter, Seating};

    use super::*;

    /// One voter of three for each text, with a record for each letter. Spaces are trimmed, and a capital is damaged.
    async fn salvaged(dir: &Path, copies: &[&str], accepts_loss: bool) -> Result<String> {
        let paths = Vec::from_iter((0..copies.len()).map(|seat| dir.join(seat.to_string())));
        paths.iter().try_for_each(fs::create_dir)?;
        let folders = SeatFolder::open_all(paths).await?;
        for (seat, (copy, folder)) in copies.iter().zip(&folders).enumerate() {
            let (letters, seating) = (copy.trim_start(), Seating { seat, seats: 3, origin: 7 });
            let first = (copy.len() - letters.len()) as Position + 1;
            let mut writer = SeatWriter::create(folder.disk.clone(), LogName::Updates, seating, first).await?;
            for letter in letters.bytes() {
                writer.append(&[letter.to_ascii_lowercase(); 16]).await?;
            }
            writer.finish().await?;
            let files = fs::read_dir(&folder.path)?.flatten().map(|file| file.path());
            let segment = files.into_iter().find(|path| path.extension().is_some_and(|it| it == "segment")).unwrap();
            let mut bytes = fs::read(&segment)?;
            for letter in letters.bytes().filter(u8::is_ascii_uppercase) {
                let place = bytes.windows(16).position(|it| it == [letter.to_ascii_lowercase(); 16]).unwrap();
                bytes[place] = 0;
            }
            fs::write(segment, bytes)?;
        }
        let log = SalvagedLog::of(LogName::Updates, &folders, accepts_loss).await?;
        let (mut reader, mut history) = (log.read_after(0), String::new());
        for _ in 0..log.end() {
            history.push(match reader.next().await {
                Ok(entry) => entry.payload[0].into(),
                Err(LogError::Trimmed(_)) => ' ',
                Err(_) => '?',
            });
        }
        Ok(history)
    }

    #[tokio::test]
    async fn each_record_comes_from_whichever_seat_has_it_and_one_seat_is_enough_only_on_an_operators_word() {
        for (copies, accepts_loss, history) in [
            (&["abc", "  cdef"][..], false, Some("abcdef")),
            (&[" bCdef", " bcde", "   def"], false, Some(" bcdef")),
            (&["abCd", "aBcd"], false, Some("abcd")),
            (&["abCd", "aBCd"], false, Some("ab?d")),
            (&["abc"], false, None),
            (&["abc"], true, Some("abc")),
        ] {
            let dir = tempfile::tempdir().unwrap();
            assert_eq!(salvaged(dir.path(), copies, accepts_loss).await.ok().as_deref(), history, "{copies:?}");
        }
    }
}
