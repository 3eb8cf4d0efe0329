//! The checksum of a snapshot or a case, and which of two copies is the one to keep.
//!
//! A file stays plain Parquet or JSON. It has one more entry, `checksum`, with `sha256:` and 64 hex digits. They are the
//! digest of its key, followed by all of its bytes but those digits. The key is covered because only it says when a
//! snapshot was taken.
//!
//! Earlier releases wrote no such entry. A file passes for one of theirs only if it has neither the entry's name nor
//! its `sha256:`, so damage to one of the two does not turn the check off.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::{case, snapshot};

pub(crate) const ENTRY: &str = "checksum";
pub(crate) const ALGORITHM: &str = "sha256:";
const DIGITS: usize = 64;
const DAMAGED: &str =
    "it is damaged, or has been edited or renamed: its checksum does not match. Copy it back from a backup";

/// What differs between the files of snapshots and those of cases.
pub(crate) trait Format {
    /// Where the entry's digits begin. The file is not parsed, since it may be damaged in any way.
    fn find_digits(&self, file: &[u8]) -> Option<usize>;

    /// Whether it has an entry named [`ENTRY`].
    fn has_entry(&self, file: &Bytes) -> Result<bool>;

    /// The same file with an entry that has this value.
    fn add_entry(&self, file: Bytes, value: &str) -> Result<Vec<u8>>;

    /// Fails unless all of it can be read.
    fn read_whole(&self, file: &SavedFile) -> Result<()>;

    /// Whether nothing is lost if `file` takes the place of a different one with the same key.
    fn supersedes(&self, file: &SavedFile, other: &SavedFile) -> bool;
}

/// A snapshot or a case that matches its checksum, or that an earlier release has saved without one. Every reader takes
/// this, so none can leave the check out.
#[derive(Clone, Debug)]
pub struct SavedFile {
    key: String,
    bytes: Bytes,
    has_checksum: bool,
}

impl SavedFile {
    /// Checks the file that was found under `key`.
    pub fn check(key: &str, bytes: Bytes) -> Result<Self> {
        let format = format_of(key);
        let start = format.find_digits(&bytes);
        let is_sound = match start {
            Some(start) => digits_of(key, &bytes, start).is_some_and(|own| bytes[start..].starts_with(own.as_bytes())),
            None => !format.has_entry(&bytes).context("it is damaged")?,
        };
        ensure!(is_sound, DAMAGED);
        Ok(Self { key: key.into(), bytes, has_checksum: start.is_some() })
    }

    /// False for a file of an earlier release, in which damage may go unnoticed.
    pub fn has_checksum(&self) -> bool {
        self.has_checksum
    }

    /// The file, which is given a checksum if it has none and all of it can be read.
    pub fn with_checksum(&self) -> Result<Bytes> {
        if self.has_checksum {
            return Ok(self.bytes());
        }
        format_of(&self.key).read_whole(self).context("it is damaged")?;
        add_checksum(&self.key, self.bytes())
    }

    pub(crate) fn key(&self) -> &str {
        &self.key
    }

    pub(crate) fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }
}

/// The file as it is saved under `key`.
pub(crate) fn add_checksum(key: &str, plain: Bytes) -> Result<Bytes> {
    let format = format_of(key);
    let mut file = format.add_entry(plain, &format!("{ALGORITHM}{}", "0".repeat(DIGITS)))?;
    let found = format.find_digits(&file).and_then(|start| Some((start, digits_of(key, &file, start)?)));
    let (start, digits) = found.context("it has no place for a checksum")?;
    file[start..start + DIGITS].copy_from_slice(digits.as_bytes());
    Ok(file.into())
}

/// Which to keep: the copy that is `held` under `key`, or one that is `offered`. `None` if either may be the only sound
/// one, which takes a file without a checksum, or the snapshots of two clusters.
pub fn better_copy<'a>(key: &str, held: &'a Bytes, offered: &'a Bytes) -> Option<&'a Bytes> {
    if held == offered {
        return Some(held);
    }
    let read = |copy: &Bytes| {
        let file = SavedFile::check(key, copy.clone()).ok()?;
        Some((file.with_checksum().ok()?, file))
    };
    let Some((offered_form, offered_file)) = read(offered) else { return Some(held) };
    let Some((held_form, held_file)) = read(held) else { return Some(offered) };
    if held_form == offered_form {
        return Some(if held_file.has_checksum { held } else { offered });
    }
    let format = format_of(key);
    match format.supersedes(&offered_file, &held_file) {
        true => Some(offered),
        false => format.supersedes(&held_file, &offered_file).then_some(held),
    }
}

fn format_of(key: &str) -> &'static dyn Format {
    if key.starts_with(case::FOLDER) { &case::Json } else { &snapshot::Parquet }
}

/// What the digits at `start` should be, unless the file ends among them.
fn digits_of(key: &str, file: &[u8], start: usize) -> Option<String> {
    let digest = Sha256::new().chain_update(key).chain_update(&file[..start]).chain_update(file.get(start + DIGITS..)?);
    Some(hex::encode(digest.finalize()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::case::Case;
    use crate::snapshot::{Column, Kind, Metadata, Moment};

    const MOMENT: Moment = Moment { time: 70, superstep: 5 };

    /// A snapshot as an earlier release wrote it.
    fn plain_snapshot(cluster: u64, min_score: u64) -> Bytes {
        let (cluster, (rises, namesakes)) = (tidewater_model::ClusterId::from_seed(cluster), Default::default());
        let metadata = Metadata { cluster, cutoff: 4, model: None, min_score, region: None, namesakes, rises };
        let ids = Column { name: "id".into(), kind: Kind::Unsigned, has_nulls: false, values: vec![2, 4] };
        snapshot::encode_plain(&metadata, &[ids]).unwrap()
    }

    /// The key of a case, and the file as an earlier release wrote it.
    fn plain_case(exported_at: u32, request: Option<(u64, &str)>) -> (String, Bytes) {
        let evidence = json!({
            "superstep": 5, "exported_at": exported_at, "program": "fraud", "members": [{ "id": 3 }], "truncated": false,
        });
        let (id, file) = case::encode_plain(evidence, Some(r#"sound "checksum": "sha256:"#), request).unwrap();
        (id.key(), file)
    }

    fn plain_files() -> [(String, Bytes); 3] {
        [(MOMENT.key(), plain_snapshot(1, 30)), plain_case(9, None), plain_case(9, Some((3, "key")))]
    }

    fn replaced(file: &Bytes, word: &str, other: &str) -> Bytes {
        let start = file.windows(word.len()).position(|it| it == word.as_bytes()).unwrap();
        [&file[..start], other.as_bytes(), &file[start + word.len()..]].concat().into()
    }

    #[test]
    fn every_changed_bit_every_other_length_and_another_name_are_refused_and_lose_to_the_sound_copy() {
        for (key, plain) in plain_files() {
            let sound = add_checksum(&key, plain).unwrap();
            assert!(SavedFile::check(&key, sound.clone()).unwrap().has_checksum());
            let flipped = (0..sound.len() * 8).map(|bit| {
                let mut bytes = sound.to_vec();
                bytes[bit / 8] ^= 1 << (bit % 8);
                Bytes::from(bytes)
            });
            let others = [[&sound[..], b"\n"].concat().into(), [&sound[..], &sound].concat().into()];
            for damaged in flipped.chain((0..sound.len()).map(|length| sound.slice(..length))).chain(others) {
                assert!(SavedFile::check(&key, damaged.clone()).is_err(), "{damaged:?}");
                assert_eq!(
                    [better_copy(&key, &sound, &damaged), better_copy(&key, &damaged, &sound)],
                    [Some(&sound); 2]
                );
            }
            assert!(SavedFile::check(&key.replace('.', "0."), sound).is_err());
        }
    }

    #[test]
    fn a_case_that_another_program_has_written_out_again_does_not_pass_for_one_without_a_checksum() {
        let (key, plain) = plain_case(9, None);
        let value: serde_json::Value = serde_json::from_slice(&add_checksum(&key, plain).unwrap()).unwrap();
        assert!(SavedFile::check(&key, value.to_string().into()).is_err());
    }

    #[test]
    fn a_file_of_an_earlier_release_opens_and_says_the_same_once_it_has_a_checksum() {
        for (key, plain) in plain_files() {
            let old = SavedFile::check(&key, plain.clone()).unwrap();
            let bytes = old.with_checksum().unwrap();
            let new = SavedFile::check(&key, bytes.clone()).unwrap();
            assert_eq!([&old, &new].map(SavedFile::has_checksum), [false, true]);
            let [old, new] = [old, new].map(|file| match key.starts_with(case::FOLDER) {
                true => json!(Case::decode(file).unwrap().summary()),
                false => json!(snapshot::find(file, 4).unwrap()),
            });
            assert_eq!(old, new);
            assert_eq!([better_copy(&key, &plain, &bytes), better_copy(&key, &bytes, &plain)], [Some(&bytes); 2]);
        }
    }

    #[test]
    fn a_copy_gives_way_only_to_one_that_is_known_to_have_all_that_it_has() {
        let key = MOMENT.key();
        let [few, more, foreign] = [(1, 30), (1, 20), (2, 0)].map(|(cluster, score)| plain_snapshot(cluster, score));
        let [checked_few, checked_more, foreign] =
            [&few, &more, &foreign].map(|it| add_checksum(&key, it.clone()).unwrap());
        let cut = few.slice(..few.len() / 2);
        let ((case, plain), (keyed_case, keyed)) = (plain_case(9, None), plain_case(9, Some((3, "key"))));
        let [changed, keyed_changed] = [&plain, &keyed].map(|file| replaced(file, "sound", "round"));
        let checked_changed = add_checksum(&case, changed.clone()).unwrap();
        for (key, one, other, better) in [
            (&key, &checked_more, &checked_few, Some(&checked_more)),
            (&key, &few, &cut, Some(&few)),
            (&key, &few, &more, None),
            (&key, &few, &checked_more, None),
            (&key, &checked_few, &more, None),
            (&key, &checked_few, &foreign, None),
            (&case, &plain, &changed, Some(&plain)),
            (&case, &plain, &checked_changed, Some(&plain)),
            (&case, &plain, &plain_case(8, None).1, None),
            (&keyed_case, &keyed, &keyed_changed, None),
        ] {
            assert_eq!([better_copy(key, one, other), better_copy(key, other, one)], [better; 2]);
        }
        let [opened, opened_again] = [8, 9].map(|time| add_checksum(&case, plain_case(time, None).1).unwrap());
        assert_eq!(better_copy(&case, &opened, &opened_again), Some(&opened_again));
    }
}
