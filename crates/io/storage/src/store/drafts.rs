//! Removes what a writer leaves in a folder if it is killed. The library writes an object as `KEY#N` first, and hides such
//! names from listings, so no collector ever finds them.
//!
//! A writer keeps touching its draft, and one that stays as it is has been abandoned. The folder may be shared by
//! machines whose clocks differ, so a draft's date is compared only with itself.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::path::Path as Key;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const TOUCH_PAUSE: Duration = Duration::from_secs(1);
/// A writer that was only frozen for this long finds its draft gone, and its put fails as after any silence.
const ABANDONED_AFTER: Duration = Duration::from_secs(8);
/// However often a folder is listed, it is searched no more often than this.
const SEARCH_PAUSE: Duration = Duration::from_secs(2);

pub(super) struct Drafts {
    root: PathBuf,
    /// The folders that are being swept.
    sweeps: Mutex<BTreeSet<PathBuf>>,
}

impl Drafts {
    pub fn new(root: &Path) -> Arc<Self> {
        Arc::new(Self { root: root.into(), sweeps: Mutex::default() })
    }

    /// Shows that the drafts of an object are in use, until this is dropped.
    pub async fn keep<T>(&self, key: &Key) -> T {
        loop {
            sleep(TOUCH_PAUSE).await;
            let object = self.root.join(key.as_ref());
            let touch = move || {
                let siblings = object.parent().into_iter().flat_map(entries).map(|entry| entry.path());
                for draft in siblings.filter(|path| object_of(path).as_ref() == Some(&object)) {
                    drop(File::open(draft).and_then(|file| file.set_modified(SystemTime::now())));
                }
            };
            drop(spawn_blocking(touch).await);
        }
    }

    /// Removes the abandoned drafts under a folder. What it cannot remove is left for the next sweep.
    pub async fn sweep(self: Arc<Self>, folder: Key) {
        let folder = self.root.join(folder.as_ref());
        if !self.sweeps.lock().insert(folder.clone()) {
            return;
        }
        let (searched, root) = (folder.clone(), self.root.clone());
        let found = spawn_blocking(move || search(&searched)).await.unwrap_or_default();
        sleep(if found.is_empty() { SEARCH_PAUSE } else { ABANDONED_AFTER }).await;
        let remove = move || {
            for (draft, _) in found.iter().filter(|(draft, then)| date(draft) == Some(*then)) {
                let mut folders = draft.ancestors().skip(1).take_while(|folder| *folder != root);
                drop(fs::remove_file(draft).and_then(|()| folders.try_for_each(fs::remove_dir)));
            }
        };
        drop(spawn_blocking(remove).await);
        self.sweeps.lock().remove(&folder);
    }
}

/// Each draft under a folder, with its date.
fn search(folder: &Path) -> Vec<(PathBuf, SystemTime)> {
    let mut found = Vec::new();
    for entry in entries(folder) {
        let path = entry.path();
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            found.extend(search(&path));
        } else if object_of(&path).is_some() {
            found.extend(date(&path).map(|date| (path, date)));
        }
    }
    found
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

/// The object that a file is a draft of, if it is one.
fn object_of(file: &Path) -> Option<PathBuf> {
    let (name, number) = file.file_name()?.to_str()?.rsplit_once('#')?;
    number.parse::<u32>().is_ok().then(|| file.with_file_name(name))
}

/// The file is opened, since only then does a network's file system ask its server.
fn date(file: &Path) -> Option<SystemTime> {
    File::open(file).and_then(|file| file.metadata()?.modified()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sweep_spares_objects_and_the_drafts_that_are_in_use_however_old_they_look() {
        let root = tempfile::tempdir().unwrap();
        let files = ["slow#2", "abandoned#1", "whole", "notes#a"].map(|name| root.path().join("a").join(name));
        fs::create_dir(root.path().join("a")).unwrap();
        files.iter().for_each(|file| File::create(file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap());
        let (drafts, slow) = (Drafts::new(root.path()), Key::from("a/slow"));
        tokio::select! {
            () = Arc::clone(&drafts).sweep("a".into()) => {}
            () = drafts.keep(&slow) => {}
        }
        assert_eq!(files.map(|file| file.exists()), [true, false, true, true]);
    }
}
