//! Bearer tokens. The file holds only their hashes, one `ROLE SHA-256 NAME` a line; deleting a line revokes its token.
//!
//! A token is 256 random bits, so a fast hash with no salt is enough: there is nothing to guess.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use sha2::{Digest, Sha256};

use crate::FileError;

const REREAD_EVERY: Duration = Duration::from_secs(1);

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads and exports.
    Reader,
    /// Updates, flags and imports.
    Writer,
    /// The log itself, and control over workers.
    Admin,
}

/// A word that is not a [`Role`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a role is reader, writer or admin")]
pub struct UnknownRole;

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(word: &str) -> Result<Self, UnknownRole> {
        [Self::Reader, Self::Writer, Self::Admin].into_iter().find(|role| role.to_string() == word).ok_or(UnknownRole)
    }
}

#[derive(Clone)]
pub struct Grant {
    pub name: Arc<str>,
    pub role: Role,
}

type Grants = HashMap<[u8; 32], Grant>;

/// Makes a token, adds its hash to `file`, and returns it. It cannot be found out again.
pub fn issue_token(file: &Path, name: &str, role: Role) -> Result<String, FileError> {
    if name.trim().is_empty() || name.contains(char::is_control) {
        return Err(FileError::new(file, "a token's name must be one line of text"));
    }
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|why| FileError::new(file, why))?;
    let token = format!("tw_{}", hex::encode(secret));
    let unfinished_line = std::fs::read(file).is_ok_and(|text| text.last().is_some_and(|&byte| byte != b'\n'));
    let line = format!("{}{role} {} {name}\n", if unfinished_line { "\n" } else { "" }, hex::encode(hash(&token)));
    let written =
        super::audit::open_private(file).and_then(|mut file| file.write_all(line.as_bytes()).and(file.sync_all()));
    written.map(|()| token).map_err(|why| FileError::new(file, why))
}

fn hash(token: &str) -> [u8; 32] {
    Sha256::digest(token).into()
}

/// The tokens that a gateway accepts.
pub struct TokenFile {
    path: PathBuf,
    grants: RwLock<Grants>,
}

impl TokenFile {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        Ok(Self { path: path.into(), grants: RwLock::new(parse(path, std::fs::read_to_string(path))?) })
    }

    pub fn find(&self, token: &str) -> Option<Grant> {
        self.grants.read().get(&hash(token)).cloned()
    }

    /// Follows the file, so that tokens come and go without a restart. A slip in editing it locks nobody out.
    pub async fn follow(&self) -> Infallible {
        loop {
            tokio::time::sleep(REREAD_EVERY).await;
            match parse(&self.path, tokio::fs::read_to_string(&self.path).await) {
                Ok(grants) => *self.grants.write() = grants,
                Err(error) => tracing::error!(%error, "keeping the tokens as they were"),
            }
        }
    }
}

fn parse(path: &Path, text: std::io::Result<String>) -> Result<Grants, FileError> {
    let text = text.map_err(|why| FileError::new(path, why))?;
    let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    // The line is not quoted, since someone may have pasted a token into it.
    let malformed = |number: usize| FileError::new(path, format!("line {number} is not ROLE SHA-256 NAME"));
    lines.map(|(number, line)| grant(line).ok_or_else(|| malformed(number))).collect()
}

fn grant(line: &str) -> Option<([u8; 32], Grant)> {
    let (role, rest) = line.split_once(' ')?;
    let (hash, name) = rest.split_once(' ')?;
    Some((hex::decode(hash).ok()?.try_into().ok()?, Grant { name: name.into(), role: role.parse().ok()? }))
}
