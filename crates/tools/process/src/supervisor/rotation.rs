//! Keeps a node's output within bounds, by copying the file and truncating it.
//!
//! Nodes append to their files themselves, so that none ever waits for the supervisor to read a pipe, and a panic's
//! message is there too. The price is that a line written between the copy and the truncation is lost.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(5);
const BYTES_MAX: u64 = 16 << 20;

/// Moves the file's content to `NAME.1`, in place of what was there, whenever it has passed its limit.
pub async fn keep_rotating(output: Option<PathBuf>) -> Infallible {
    let Some(output) = output else { return std::future::pending().await };
    loop {
        tokio::time::sleep(INTERVAL).await;
        let path = output.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || rotate(&path, BYTES_MAX)).await {
            tracing::warn!("could not rotate {}: {error}", output.display());
        }
    }
}

/// The file is emptied even if the copy fails, since on a full disk the cluster's data needs the room more.
fn rotate(output: &Path, bytes_max: u64) -> io::Result<()> {
    if !fs::metadata(output).is_ok_and(|file| file.len() > bytes_max) {
        return Ok(());
    }
    let mut older = output.as_os_str().to_owned();
    older.push(".1");
    let copied = fs::copy(output, older);
    File::options().write(true).open(output)?.set_len(0)?;
    copied.map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_node_that_keeps_its_file_open_leaves_only_its_latest_lines() {
        let folder = tempfile::tempdir().unwrap();
        let output = folder.path().join("worker.log");
        let mut node = File::options().create(true).append(true).open(&output).unwrap();
        for line in 0..10 {
            writeln!(node, "{line}").unwrap();
            rotate(&output, 4).unwrap();
        }
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        assert_eq!([read("worker.log.1"), read("worker.log")], ["6\n7\n8\n", "9\n"]);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    }
}
