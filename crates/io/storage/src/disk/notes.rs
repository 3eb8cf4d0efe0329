//! A voter's notes in the machine's memory, by which its next process knows that the disk has not gone back.
//!
//! Each is a file in `/dev/shm`. There is no second choice of place, since a process that took another would leave an
//! outdated note in the first. A machine without that folder has no notes, and its voters start in doubt.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_model::format::Format;
use tidewater_model::hash::checksum;

const NOTE: Format = Format { name: "voter's note", tag: *b"TWvn", version: 1 };
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const MOUNTS: &str = "/proc/self/ns/mnt";

/// The boot and the folder that a note is of, the note, and the mount namespace in which it was written.
type Contents<'a> = (&'a str, &'a [u8], &'a [u8], u64);

pub(super) struct Notes {
    folder: PathBuf,
    /// `None` if this machine can keep none.
    place: Option<Place>,
    open: Mutex<HashMap<String, File>>,
}

struct Place {
    path: PathBuf,
    /// Where `/dev/shm` is no more than a folder, it outlasts a restart, and may then have lost its last writes.
    boot: String,
    /// A process in another namespace, such as a container's, may share the notes and see other folders.
    mounts: u64,
}

impl Notes {
    pub(super) fn of(folder: &Path) -> Self {
        let place = Place::find()
            .inspect_err(|error| tracing::info!("each start will wait for others to confirm this disk: {error}"))
            .ok();
        place.iter().for_each(Place::sweep);
        Self { folder: folder.into(), place, open: Mutex::default() }
    }

    pub(super) fn get(&self, name: &str) -> Option<Bytes> {
        let place = self.place.as_ref()?;
        look(&self.path(place, name), |(boot, folder, note, _)| {
            (boot == place.boot && folder == self.folder.as_os_str().as_bytes()).then(|| Bytes::copy_from_slice(note))
        })?
    }

    pub(super) fn set(&self, name: &str, note: &[u8]) {
        let Some(place) = &self.place else { return };
        let encoded = NOTE.encode::<Contents>(&(&place.boot, self.folder.as_os_str().as_bytes(), note, place.mounts));
        let framed = [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat();
        let mut open = self.open.lock();
        if !open.contains_key(name) {
            open.extend(File::create(self.path(place, name)).map(|file| (name.into(), file)));
        }
        if open.get(name).is_none_or(|file| file.write_all_at(&framed, 0).is_err()) {
            open.remove(name);
            if let Err(error) = fs::remove_file(self.path(place, name)) {
                assert_eq!(error.kind(), ErrorKind::NotFound, "an outdated note can be neither replaced nor removed");
            }
        }
    }

    fn path(&self, place: &Place, name: &str) -> PathBuf {
        place.path.join(format!("{:016x}-{name}", checksum(0, self.folder.as_os_str().as_bytes())))
    }
}

impl Place {
    fn find() -> io::Result<Self> {
        let (boot, user) = (fs::read_to_string(BOOT_ID)?, rustix::process::geteuid().as_raw());
        let path = PathBuf::from(format!("/dev/shm/tidewater-notes-{user}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        // Anyone can make a folder there, and could then vouch for an old disk.
        let found = fs::symlink_metadata(&path)?;
        if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
            return Err(io::Error::other(format!("{} is not this user's alone", path.display())));
        }
        Ok(Self { path, boot, mounts: fs::metadata(MOUNTS).map_or(0, |namespace| namespace.ino()) })
    }

    /// Frees the memory that the notes of deleted folders take.
    fn sweep(&self) {
        for path in fs::read_dir(&self.path).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let is_gone = |(_, folder, _, mounts): Contents| {
                mounts == self.mounts && Path::new(OsStr::from_bytes(folder)).try_exists().is_ok_and(|it| !it)
            };
            if look(&path, is_gone) == Some(true) {
                drop(fs::remove_file(path));
            }
        }
    }
}

/// `None` if the file is missing or torn.
fn look<T>(path: &Path, look: impl FnOnce(Contents) -> T) -> Option<T> {
    let framed = fs::read(path).ok()?;
    let (length, rest) = framed.split_first_chunk()?;
    let payload = NOTE.open(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()?;
    postcard::from_bytes(&payload).ok().map(look)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_note_of_a_folder_that_cannot_be_seen_is_swept_only_in_its_own_mount_namespace() {
        let top = tempfile::tempdir().unwrap();
        let place = |mounts| Place { path: top.path().into(), boot: "boot".into(), mounts };
        let notes = Notes { folder: top.path().join("unseen"), place: Some(place(1)), open: Mutex::default() };
        notes.set("updates", b"sure");
        place(2).sweep();
        assert_eq!(notes.get("updates"), Some("sure".into()));
        place(1).sweep();
        assert_eq!(notes.get("updates"), None);
    }
}
