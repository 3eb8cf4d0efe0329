//! Finds files that a log has lost, without reading all of it.
//!
//! Kafka takes a log whose oldest segments are gone for one that was trimmed, and followers trim as far as their leader.
//! But beside the segments it lists where each leader epoch begins, and a true trim moves the first of those before any
//! segment goes. Kafka brings that list into line with the segments as it starts, so the two must be compared first.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crate::segments::{self, Segment};

const EPOCHS_FILE: &str = "leader-epoch-checkpoint";

/// Whether a log that is never compacted, and that Kafka does not have open, lacks anything but its newest records.
/// Those it gets from its leader, as after any crash.
pub(crate) fn is_incomplete(folder: &Path) -> bool {
    let Ok(segments) = segments::list(folder) else { return true };
    has_lost_its_start(folder, &segments) || !segments.iter().all(Segment::meets_the_next)
}

/// Whether a file has been deleted under a running Kafka, which goes on using it. It may seem so for a moment in a trim.
pub(crate) fn has_lost_a_file(folder: &Path) -> bool {
    let is_orphan = |path: &Path| {
        path.extension().is_some_and(|it| it == "index") && matches!(path.with_extension("log").try_exists(), Ok(false))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| is_orphan(&entry.path()))
        || segments::list(folder).is_ok_and(|segments| has_lost_its_start(folder, &segments))
}

fn has_lost_its_start(folder: &Path, segments: &[Segment]) -> bool {
    let start = segments.first().map(|first| first.start);
    let is_trimmed = start.is_some_and(|start| start > 0);
    let has_records = || segments.iter().any(|it| fs::metadata(&it.path).is_ok_and(|file| file.len() > 0));
    let text = match fs::read_to_string(folder.join(EPOCHS_FILE)) {
        Ok(text) => text,
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        Err(_) => return is_trimmed,
    };
    // The format's version, the number of epochs, and then each with its first offset.
    match text.split_whitespace().map(str::parse).collect::<Result<Vec<i64>, _>>().as_deref() {
        // Kafka would start without the list, and then nothing could show the next loss.
        Ok([]) => is_trimmed || has_records(),
        Ok([0, 0]) => has_records(),
        Ok([0, 1..=i64::MAX, _epoch, first, ..]) => start.is_none_or(|start| start > *first),
        // Kafka refuses such a list by itself.
        _ => is_trimmed,
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;
    use crate::segments::tests::{BATCH_BYTES, write};

    /// Nine records in three segments. Each index ends at its segment's second batch.
    fn log() -> (TempDir, [PathBuf; 3]) {
        let folder = tempfile::tempdir().unwrap();
        let files = [(0, 1), (3, 1), (6, 2)].map(|(start, epoch)| write(folder.path(), start, &[epoch; 3]));
        for file in &files {
            fs::write(file.with_extension("index"), [1, BATCH_BYTES as u32].map(u32::to_be_bytes).concat()).unwrap();
        }
        fs::write(folder.path().join(EPOCHS_FILE), "0\n2\n1 0\n2 6\n").unwrap();
        assert!(!is_incomplete(folder.path()) && !has_lost_a_file(folder.path()));
        (folder, files)
    }

    fn remove(segment: &Path) {
        fs::remove_file(segment).and_then(|()| fs::remove_file(segment.with_extension("index"))).unwrap();
    }

    #[test]
    fn every_loss_of_segments_is_found_but_that_of_the_newest() {
        for lost in 1..8 {
            let (folder, files) = log();
            (0..3).filter(|index| lost >> index & 1 == 1).for_each(|index| remove(&files[index]));
            assert_eq!(is_incomplete(folder.path()), ![0b100, 0b110].contains(&lost), "{lost:03b}");
        }
    }

    #[test]
    fn an_older_segment_that_is_cut_short_is_found_whatever_its_index_says() {
        for (length, index) in (0..=3 * BATCH_BYTES).flat_map(|length| [0, 1].map(|index| (length, index))) {
            let (folder, files) = log();
            fs::File::options().write(true).open(&files[index]).unwrap().set_len(length as u64).unwrap();
            assert_eq!(is_incomplete(folder.path()), length < 3 * BATCH_BYTES, "{length}");
            for garbled in [&[][..], &[0, 0, 0, 1, 0, 0, 0, 7], &[255; 8]] {
                fs::write(files[index].with_extension("index"), garbled).unwrap();
                assert_eq!(is_incomplete(folder.path()), length < 3 * BATCH_BYTES, "{length} {garbled:?}");
            }
        }
    }

    #[test]
    fn a_trimmed_log_is_complete_only_while_its_list_of_epochs_says_so() {
        let (folder, files) = log();
        remove(&files[0]);
        let list = folder.path().join(EPOCHS_FILE);
        for (text, is_lost) in [
            ("0\n2\n1 3\n2 6\n", false),
            ("0\n1\n2 7\n", false),
            ("0\n2\n1 2\n2 6\n", true),
            ("0\n2\n1", true),
            ("0\n0\n", true),
            ("garbled", true),
            ("", true),
        ] {
            fs::write(&list, text).unwrap();
            assert_eq!([is_incomplete(folder.path()), has_lost_a_file(folder.path())], [is_lost; 2], "{text:?}");
        }
    }

    #[test]
    fn a_log_needs_its_list_of_epochs_once_it_has_records() {
        let folder = tempfile::tempdir().unwrap();
        assert!(!is_incomplete(&folder.path().join("not yet made")));
        let first = write(folder.path(), 0, &[]);
        assert!(!is_incomplete(folder.path()));
        write(folder.path(), 0, &[1]);
        assert!(is_incomplete(folder.path()));

        // So a new follower of a trimmed log begins.
        fs::remove_file(first).unwrap();
        write(folder.path(), 50, &[]);
        fs::write(folder.path().join(EPOCHS_FILE), "0\n0\n").unwrap();
        assert!(!is_incomplete(folder.path()));
    }

    #[test]
    fn any_segment_that_is_deleted_under_kafka_is_missed() {
        for index in 0..3 {
            let (folder, files) = log();
            fs::remove_file(&files[index]).unwrap();
            assert!(has_lost_a_file(folder.path()), "{index}");
        }
    }
}
