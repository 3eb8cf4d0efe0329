//! One history of a log, out of the folders of voters that are not running.
//!
//! Of a majority of the voters, the one whose log ends last has every acknowledged record. But disks that have gone back
//! may have held elections of their own since. So copies are first held against what the log is known to have had.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use tidewater_host::{Disk, LogName};
use tidewater_node::seat::copy::{LogCopy, SalvagedLog, anchored};
use tidewater_protocol::anchor::{Anchors, LogRange};
use tidewater_protocol::control::ControlState;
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

/// The copies of one log, of which the first ends last.
pub struct Copies(Vec<LogCopy>);

impl Copies {
    /// Fails unless the folders are enough to have every acknowledged record.
    pub async fn of(name: LogName, folders: &[SeatFolder], accepts_loss: bool) -> Result<Self> {
        let (mut copies, mut paths, mut absences) = (Vec::new(), Vec::new(), Vec::new());
        for folder in folders {
            match LogCopy::open(&folder.disk, name).await {
                Ok(copy) if copy.seat.seating().origin != 0 => {
                    copies.push(copy);
                    paths.push(folder.path.display());
                }
                Ok(_) => absences.push(format!("{}: it has no records", folder.path.display())),
                Err(error) => absences.push(format!("{}: {error}", folder.path.display())),
            }
        }
        let are_alike = copies.iter().map(|copy| copy.seat.seating().origin).all_equal();
        ensure!(
            are_alike,
            "these folders have different clusters' logs; leave out the older: {}",
            paths.iter().join(", ")
        );
        copies.sort_by_key(|copy| Reverse(copy.seat.end()));
        let absences = absences.iter().map(|absence| format!("\n  {absence}")).join("");
        let Some(seats) = copies.first().map(|copy| copy.seat.seating().seats) else {
            bail!(
                "no voter of the log can be read, and nothing has been changed. Give the coordinators' folders with --voter, \
                 or restore a backup. Logs that have yet to be converted need the `rebuild` of the release that wrote \
                 them{absences}"
            );
        };
        // A disk that has been emptied or damaged, and has not caught up since, may have had more.
        let sound = copies.iter().filter(|copy| !copy.seat.standing().is_blank());
        let counted = sound.unique_by(|copy| copy.seat.seating().seat).count();
        ensure!(
            counted >= majority(seats) || accepts_loss,
            "it takes the disks of {} of the {seats} voters to be sure of every acknowledged update, and {counted} can be \
             read. Nothing has been changed. Give the others' folders with --voter, or if they are gone for good, give \
             --accept-loss or restore a backup{absences}",
            majority(seats)
        );
        Ok(Self(copies))
    }

    /// The log as each copy has it, in their order.
    fn histories(&self) -> impl Iterator<Item = SalvagedLog> {
        self.0.iter().map(|copy| copy.filled_from(self.0.iter().filter(|other| !std::ptr::eq(*other, copy))))
    }

    /// The control log that has the anchors, or else the one that has seen most updates served, and its state.
    pub async fn control_log(&self, stored: &[Anchors]) -> Result<(SalvagedLog, ControlState)> {
        let mut lacking = Vec::new();
        for log in self.histories() {
            let state = match log.fold().await {
                // A shorter one is no stand-in for one that is damaged.
                Err(error) if lacking.is_empty() => return Err(error),
                Err(_) => continue,
                Ok(state) => state,
            };
            let ranges = anchored(stored, &state, LogName::Control);
            if !ranges.is_empty() && !log.lacks(&state, &ranges).await {
                return Ok((log, state));
            }
            lacking.push((log, state));
        }
        Ok(lacking.into_iter().min_by_key(|(_, state)| Reverse(state.declared().cutoff)).expect("there is a copy"))
    }

    /// The update log that has what was served and what was anchored, or as much of that as any has.
    pub async fn update_log(&self, stored: &[Anchors], state: &ControlState) -> SalvagedLog {
        let declared = state.declared();
        let served =
            Vec::from_iter(declared.record_id.map(LogRange::of).into_iter().chain([LogRange::empty(declared.cutoff)]));
        let (ranges, mut judged) = (anchored(stored, state, LogName::Updates), Vec::new());
        for log in self.histories() {
            judged.push(((log.lacks(state, &served).await, log.lacks(state, &ranges).await), log));
        }
        judged.into_iter().min_by_key(|(lacks, _)| *lacks).expect("there is a copy").1
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use tidewater_host::{Log, LogError};
    use tidewater_model::Position;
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
        let copies = Copies::of(LogName::Updates, &folders, accepts_loss).await?;
        let log = copies.update_log(&[], &ControlState::default()).await;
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
