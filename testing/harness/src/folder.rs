//! A temporary folder that outlasts a test which fails, since only the logs in it can tell why.

use std::path::Path;

use tempfile::TempDir;

/// It is deleted when it is dropped, unless that is by a panic.
pub struct Folder(TempDir);

impl Folder {
    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Default for Folder {
    fn default() -> Self {
        TempDir::with_prefix("tidewater-test-").expect("a temporary folder").into()
    }
}

impl From<TempDir> for Folder {
    fn from(folder: TempDir) -> Self {
        Self(folder)
    }
}

impl AsRef<Path> for Folder {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the test's files are kept in {}", self.path().display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failing_test_keeps_its_folder() {
        for fails in [true, false] {
            let folder = Folder::default();
            let path = folder.path().to_owned();
            let test = move || assert!(!fails, "{}", folder.path().display());
            assert_eq!(std::thread::spawn(test).join().is_err(), fails);
            assert_eq!(std::fs::remove_dir(path).is_ok(), fails);
        }
    }
}
