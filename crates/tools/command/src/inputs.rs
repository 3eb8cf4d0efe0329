//! Which files of calls a command reads, and what it says of them afterwards.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_model::Time;
use tidewater_records::{PLAUSIBLE_TIME_MIN, is_blank_file};
use walkdir::{DirEntry, WalkDir};

use crate::tables::Tables;

/// The paths, with each folder replaced by the files within it at any depth, in the order of their names.
///
/// Warehouses leave markers and checksums beside their exports, so empty files, packed or not, and names that begin with a dot or an
/// underscore are passed over. So are the files that a Delta table has removed.
pub fn files_in(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    let mut tables = Tables::default();
    for path in paths {
        if !path.is_dir() {
            tables.ensure_as_written(path)?;
            files.push(path.clone());
            continue;
        }
        let is_data = |entry: &DirEntry| {
            let name = entry.file_name().to_string_lossy();
            let is_partition = entry.file_type().is_dir() && name.contains('=');
            entry.depth() == 0 || !name.starts_with('.') && (is_partition || !name.starts_with('_'))
        };
        let count_before = files.len();
        for entry in WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter().filter_entry(is_data) {
            let entry = entry.with_context(|| format!("cannot list {}", path.display()))?;
            if entry.file_type().is_file() && !is_blank_file(entry.path()) && tables.is_live(entry.path())? {
                files.push(entry.into_path());
            }
        }
        tables.ensure_whole(path)?;
        ensure!(files.len() > count_before, "{} is a folder with no file of calls in it", path.display());
    }
    // A file that is named twice, or is also in a folder, still counts once.
    Ok(files.into_iter().unique_by(|path| path.canonicalize().unwrap_or_else(|_| path.clone())).collect())
}

/// A warning, if the earliest call is so old that its number was hardly meant as Unix seconds.
pub fn time_warning(earliest: Time) -> Option<&'static str> {
    (earliest < PLAUSIBLE_TIME_MIN).then_some(
        "Warning: some calls are dated before 1980, which is unlikely. If their times are not Unix seconds, see --time, \
         --time-unit and --time-format.",
    )
}

/// What to say of a file's lines that were neither calls nor bad rows.
pub fn skipped_lines_note(count: u64) -> Option<String> {
    let kinds = "titles, comments, repeated headers or empty cells";
    (count > 0).then(|| format!("{} lines are {kinds}, and are left out.", HumanCount(count)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_gives_its_data_files_in_order_and_each_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        for name in ["day=2/b.csv", "_day=3/d.csv", "day=1/a.csv", "day=1/.a.csv.crc", "_temporary/c.csv", "_metadata"]
        {
            std::fs::create_dir_all(path(name).with_file_name("")).unwrap();
            std::fs::write(path(name), "src,dst\n").unwrap();
        }
        std::fs::write(path("empty.csv"), "").unwrap();
        let empty_gzip = [&[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 3, 3][..], &[0; 9]].concat();
        let empty_zstd = [0x28, 0xb5, 0x2f, 0xfd, 0x20, 0, 1, 0, 0];
        for (name, bytes) in [("a.gz", &empty_gzip[..]), ("a.zst", &empty_zstd), ("a.csv", b"\xef\xbb\xbf\r\n")] {
            std::fs::write(path(name), bytes).unwrap();
        }
        let found = files_in(&[folder.path().into(), path("day=1/../day=2/b.csv")]).unwrap();
        assert_eq!(found, [path("_day=3/d.csv"), path("day=1/a.csv"), path("day=2/b.csv")]);

        std::fs::create_dir(path("bare")).unwrap();
        assert!(files_in(&[path("bare")]).unwrap_err().to_string().contains("no file of calls"));
    }
}
