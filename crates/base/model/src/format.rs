//! The envelope around everything that Tidewater stores or sends: a tag, a version and a checksum.
//!
//! ```
//! use tidewater_model::format::Format;
//!
//! const GREETING: Format = Format { name: "greeting", tag: *b"TWgr", version: 1 };
//! let bytes = GREETING.encode(&"hello");
//! assert_eq!(GREETING.decode::<String>(&bytes).unwrap(), "hello");
//! assert!(Format { version: 2, ..GREETING }.decode::<String>(&bytes).is_err());
//! ```

use std::borrow::Cow;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::hash::checksum;

const HEADER_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 8;

/// One kind of stored or sent thing.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// What to call it in an error.
    pub name: &'static str,
    /// Its first four bytes.
    pub tag: [u8; 4],
    /// Raised whenever the layout of the payload changes.
    pub version: u8,
}

/// A second version of a format, which this process converts to and from the one that its code is written for.
///
/// Nodes of two releases run side by side during an upgrade, and an upgrade may be undone. So a format that replicas
/// share changes in two releases: the first reads both versions and still writes the old one, and the second writes the
/// new one and still reads the old.
///
/// ```
/// use tidewater_model::format::{Format, OtherVersion, append, take};
///
/// // Version 2 has gained a count.
/// const VISIT: Format = Format { name: "visit", tag: *b"TWvi", version: 2 };
/// let old = Format { version: 1, ..VISIT }.encode(&"Ann");
/// OtherVersion::accept(vec![OtherVersion {
///     tag: VISIT.tag,
///     version: 1,
///     read: |mut old| {
///         let mut new = Vec::new();
///         append(&mut new, &(take::<&str>(&mut old)?, 1_u8));
///         Ok(new)
///     },
///     write: None,
/// }]);
/// assert_eq!(VISIT.decode(&old), Ok((String::from("Ann"), 1_u8)));
/// ```
#[derive(Clone, Copy, Debug)]
pub struct OtherVersion {
    /// The format's tag.
    pub tag: [u8; 4],
    /// The version.
    pub version: u8,
    /// Converts a payload of this version to the format's own.
    pub read: fn(&[u8]) -> Result<Vec<u8>, FormatError>,
    /// Converts the other way. If it is given, this is the version that is written.
    pub write: Option<Writer>,
}

type Writer = fn(&[u8]) -> Vec<u8>;

static OTHER_VERSIONS: OnceLock<Vec<OtherVersion>> = OnceLock::new();

impl OtherVersion {
    /// Makes this process accept these versions. A release calls this once, before it reads or writes anything.
    pub fn accept(versions: Vec<Self>) {
        OTHER_VERSIONS.set(versions).expect("a process chooses its formats once");
    }

    fn of(format: &Format) -> Option<&'static Self> {
        OTHER_VERSIONS.get()?.iter().find(|other| other.tag == format.tag)
    }
}

/// Why some bytes are not what they should be. Each variant names the format that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum FormatError {
    #[error("this is not a Tidewater {0}")]
    Foreign(&'static str),
    #[error("this {name} has format version {found}, and this build reads only version {expected}")]
    Version { name: &'static str, found: u8, expected: u8 },
    #[error("this {0} is damaged: its checksum does not match")]
    Checksum(&'static str),
    #[error("this {0} is malformed")]
    Malformed(&'static str),
}

impl Format {
    /// The same format at another version.
    pub const fn at_version(self, version: u8) -> Self {
        Self { version, ..self }
    }

    /// Whether the envelope claims to be of this format and version. Only [`Format::open`] checks the claim.
    pub fn labels(&self, bytes: &[u8]) -> bool {
        bytes.starts_with(&self.tag) && bytes.get(self.tag.len()) == Some(&self.version)
    }

    /// Wraps whatever `write` appends.
    pub fn seal(&self, capacity: usize, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + capacity + CHECKSUM_BYTES);
        bytes.extend(self.tag);
        bytes.push(self.version);
        write(&mut bytes);
        if let Some(&OtherVersion { version, write: Some(convert), .. }) = OtherVersion::of(self) {
            bytes = [&self.tag[..], &[version], &convert(&bytes[HEADER_BYTES..])].concat();
        }
        bytes.extend(checksum(0, &bytes).to_le_bytes());
        bytes.into()
    }

    /// Checks the envelope and returns what is inside, converted if it is of an [`OtherVersion`].
    pub fn open<'a>(&self, bytes: &'a [u8]) -> Result<Cow<'a, [u8]>, FormatError> {
        if bytes.len() < HEADER_BYTES + CHECKSUM_BYTES || !bytes.starts_with(&self.tag) {
            return Err(FormatError::Foreign(self.name));
        }
        let (covered, sum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
        if sum != checksum(0, covered).to_le_bytes() {
            return Err(FormatError::Checksum(self.name));
        }
        let found = covered[self.tag.len()];
        let payload = &covered[HEADER_BYTES..];
        if found == self.version {
            return Ok(Cow::Borrowed(payload));
        }
        match OtherVersion::of(self).filter(|other| other.version == found) {
            Some(other) => (other.read)(payload).map(Cow::Owned),
            None => Err(FormatError::Version { name: self.name, found, expected: self.version }),
        }
    }

    /// Serialises and wraps a value.
    pub fn encode<T: Serialize>(&self, value: &T) -> Bytes {
        self.seal(64, |bytes| append(bytes, value))
    }

    /// The inverse of [`Format::encode`].
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, FormatError> {
        postcard::from_bytes(&self.open(bytes)?).map_err(|_| FormatError::Malformed(self.name))
    }

    /// Like [`Format::decode`], but also reads what an earlier release stored as `Old`, under `old_version`.
    ///
    /// ```
    /// use tidewater_model::format::Format;
    ///
    /// // Version 1 had a single byte.
    /// const COUNT: Format = Format { name: "count", tag: *b"TWcn", version: 2 };
    /// for bytes in [COUNT.at_version(1).encode(&200_u8), COUNT.encode(&200_u64)] {
    ///     assert_eq!(COUNT.decode_or_convert::<u8, u64>(1, &bytes), Ok(200));
    /// }
    /// assert!(COUNT.decode_or_convert::<u8, u64>(1, &COUNT.at_version(3).encode(&200_u64)).is_err());
    /// ```
    pub fn decode_or_convert<Old, New>(&self, old_version: u8, bytes: &[u8]) -> Result<New, FormatError>
    where
        Old: DeserializeOwned + Into<New>,
        New: DeserializeOwned,
    {
        let old = self.at_version(old_version);
        if old.labels(bytes) { old.decode::<Old>(bytes).map(Into::into) } else { self.decode(bytes) }
    }
}

/// Serialises a value onto the end of `bytes`, with no envelope.
pub fn append<T: Serialize>(bytes: &mut Vec<u8>, value: &T) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("plain data always serialises");
}

/// Takes one value that [`append`] wrote from the front of `bytes`.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, FormatError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| FormatError::Malformed("message"))?;
    *bytes = rest;
    Ok(value)
}
