//! Bearer tokens. The file holds only their hashes, one `ROLE SHA-256 NAME` a line; deleting a line revokes its token.
//!
//! A token is 256 random bits, so a fast hash with no salt is enough: there is nothing to guess.
//!
//! A token works only while a sound line for it can be read. So a bad line costs its own token and no other, and no
//! slip in editing the file can keep a revoked token alive.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use parking_lot::RwLock;
use sha2::{Digest, Sha256};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::file_error::FileError;
use super::private_file::open_private;

const REREAD_EVERY: Duration = Duration::from_secs(1);
/// An editor may empty or move the file as it saves it, so it is read again after this long before anyone is revoked.
const SAVING_TIME: Duration = Duration::from_millis(200);
/// A file that takes longer than this to read counts as unreadable.
const READ_LIMIT: Duration = Duration::from_secs(10);

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Metrics.
    Monitor,
    /// Reads and exports.
    Reader,
    /// Flags.
    Analyst,
    /// Calls and imports.
    Writer,
    /// The log itself, and control over workers.
    Admin,
}

/// A word that is not a [`Role`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a role is monitor, reader, analyst, writer or admin")]
pub struct UnknownRole;

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Monitor => "monitor",
            Self::Reader => "reader",
            Self::Analyst => "analyst",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(word: &str) -> Result<Self, UnknownRole> {
        let roles = [Self::Monitor, Self::Reader, Self::Analyst, Self::Writer, Self::Admin];
        roles.into_iter().find(|role| role.to_string() == word).ok_or(UnknownRole)
    }
}

/// What one line of the file allows. It is revoked when that line goes or changes.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Grant {
    pub name: Arc<str>,
    pub role: Role,
    pub revoked: Arc<SetOnce<()>>,
}

/// Makes a token, adds its hash to `file`, and returns it. It cannot be found out again.
///
/// ```
/// use tidewater_intake::security::tokens::{Role, issue_token};
///
/// let folder = tempfile::tempdir()?;
/// let token = issue_token(&folder.path().join("tokens"), "Rae", Role::Analyst)?;
/// let stored = std::fs::read_to_string(folder.path().join("tokens"))?;
/// assert!(stored.contains("Rae") && !stored.contains(&token));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn issue_token(file: &Path, name: &str, role: Role) -> Result<String, FileError> {
    if name.trim().is_empty() || name.contains(char::is_control) {
        return Err(FileError::new(file, "a token's name must be one line of text"));
    }
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|why| FileError::new(file, why))?;
    let token = format!("tw_{}", hex::encode(secret));
    let unfinished_line = std::fs::read(file).is_ok_and(|text| text.last().is_some_and(|&byte| byte != b'\n'));
    let line = format!("{}{role} {} {name}\n", if unfinished_line { "\n" } else { "" }, hex::encode(hash(&token)));
    let written = open_private(file).and_then(|mut file| file.write_all(line.as_bytes()).and(file.sync_all()));
    written.map(|()| token).map_err(|why| FileError::new(file, why))
}

fn hash(token: &str) -> [u8; 32] {
    Sha256::digest(token).into()
}

/// What is wrong with the file. No line is quoted, since someone may have pasted a token into it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TokenFault {
    #[error("this gateway cannot read its file of tokens, so it admits nobody: {0}")]
    Unreadable(io::ErrorKind),
    #[error("the file of tokens has {count} bad lines, from line {first}: each must be ROLE SHA-256 NAME, once")]
    BadLines { first: usize, count: usize },
}

/// The tokens that a gateway accepts.
pub struct TokenFile {
    path: PathBuf,
    contents: RwLock<Contents>,
}

impl TokenFile {
    /// Reads the file.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let text = fs::read(path).map_err(|why| FileError::new(path, why))?;
        let file = Self { path: path.into(), contents: RwLock::default() };
        file.adopt(Contents::parse(Ok(text)));
        Ok(file)
    }

    /// A token's grant, if it has one. It is an error if that cannot be known.
    pub fn find(&self, token: &str) -> Result<Option<Grant>, TokenFault> {
        let (hash, contents) = (hash(token), self.contents.read());
        match &contents.fault {
            Some(fault @ TokenFault::Unreadable(_)) => Err(fault.clone()),
            _ => Ok(contents.grants.get(&hash).cloned()),
        }
    }

    /// What is wrong with it, if anything is.
    pub fn fault(&self) -> Option<TokenFault> {
        self.contents.read().fault.clone()
    }

    /// Follows the file, so that tokens come and go without a restart.
    pub async fn follow(&self) -> Infallible {
        loop {
            sleep(REREAD_EVERY).await;
            let mut contents = self.read().await;
            if !contents.covers(&self.contents.read()) {
                sleep(SAVING_TIME).await;
                contents = self.read().await;
            }
            self.adopt(contents);
        }
    }

    async fn read(&self) -> Contents {
        let mut reading = std::pin::pin!(tokio::fs::read(&self.path));
        if let Ok(text) = timeout(READ_LIMIT, &mut reading).await {
            return Contents::parse(text);
        }
        self.adopt(Contents::parse(Err(io::ErrorKind::TimedOut.into())));
        // A second read would only hang a second thread.
        Contents::parse(reading.await)
    }

    fn adopt(&self, mut new: Contents) {
        let mut contents = self.contents.write();
        for (hash, old) in contents.grants.drain() {
            if new.grants(&hash, &old) {
                new.grants.insert(hash, old);
            } else {
                old.revoked.set(()).expect("a grant is revoked as it is dropped, and so only once");
            }
        }
        let new_fault = new.fault.clone().filter(|_| new.fault != contents.fault);
        *contents = new;
        drop(contents);
        if let Some(fault) = new_fault {
            tracing::error!("{}: {fault}", self.path.display());
        }
    }
}

/// One reading of the file.
#[derive(Default)]
struct Contents {
    grants: HashMap<[u8; 32], Grant>,
    fault: Option<TokenFault>,
}

impl Contents {
    fn parse(text: io::Result<Vec<u8>>) -> Self {
        let text = match &text {
            Ok(text) => String::from_utf8_lossy(text),
            Err(why) => return Self { grants: HashMap::new(), fault: Some(TokenFault::Unreadable(why.kind())) },
        };
        let (mut grants, mut bad) = (HashMap::new(), Vec::new());
        let lines = (1..).zip(text.lines().map(str::trim));
        for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
            // A second line for one token is reported, since deleting just one of the two would revoke nothing.
            match grant(line).filter(|(hash, _)| !grants.contains_key(hash)) {
                Some((hash, grant)) => drop(grants.insert(hash, grant)),
                None => bad.push(number),
            }
        }
        Self { grants, fault: bad.first().map(|&first| TokenFault::BadLines { first, count: bad.len() }) }
    }

    fn grants(&self, hash: &[u8; 32], grant: &Grant) -> bool {
        self.grants.get(hash).is_some_and(|own| own.name == grant.name && own.role == grant.role)
    }

    fn covers(&self, other: &Self) -> bool {
        other.grants.iter().all(|(hash, grant)| self.grants(hash, grant))
    }
}

fn grant(line: &str) -> Option<([u8; 32], Grant)> {
    let (role, rest) = line.split_once(char::is_whitespace)?;
    let (hash, name) = rest.trim_start().split_once(char::is_whitespace)?;
    let grant = Grant { name: name.trim_start().into(), role: role.parse().ok()?, revoked: Arc::default() };
    Some((hex::decode(hash).ok()?.try_into().ok()?, grant))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(role: &str, token: &str) -> Vec<u8> {
        format!("{role} {} {token}'s holder\n", hex::encode(hash(token))).into()
    }

    fn rewrite(file: &TokenFile, lines: &[Vec<u8>]) {
        file.adopt(Contents::parse(Ok(lines.concat())));
    }

    /// A file with the admins `a` and `b`, and their grants.
    fn two_admins() -> (TokenFile, [Grant; 2]) {
        let file = TokenFile { path: "tokens".into(), contents: RwLock::default() };
        rewrite(&file, &[line("admin", "a"), line("admin", "b")]);
        let grants = ["a", "b"].map(|token| file.find(token).unwrap().unwrap());
        (file, grants)
    }

    #[test]
    fn a_bad_line_neither_saves_a_revoked_token_nor_harms_the_others() {
        for bad in [b"nonsense\n".into(), b"\xff\xfe\n".into(), line("admn", "a"), line("reader", "b")] {
            let (file, [a, b]) = two_admins();
            rewrite(&file, &[line("admin \t", "b"), bad]);
            assert!(a.revoked.initialized() && file.find("a").unwrap().is_none());
            assert!(!b.revoked.initialized() && file.find("b").unwrap().is_some());
            assert_eq!(file.fault(), Some(TokenFault::BadLines { first: 2, count: 1 }));
        }
    }

    #[test]
    fn a_change_of_role_ends_what_the_old_role_began() {
        let (file, [a, b]) = two_admins();
        rewrite(&file, &[line("reader", "a"), line("admin", "b")]);
        assert!(a.revoked.initialized() && !b.revoked.initialized());
        assert_eq!(file.find("a").unwrap().unwrap().role, Role::Reader);
        rewrite(&file, &[]);
        assert!(b.revoked.initialized());
    }

    #[test]
    fn an_unreadable_file_admits_nobody_until_it_is_back() {
        let (file, [a, _]) = two_admins();
        file.adopt(Contents::parse(Err(io::ErrorKind::NotFound.into())));
        assert!(a.revoked.initialized() && file.find("a").is_err());
        rewrite(&file, &[line("admin", "a")]);
        assert!(!file.find("a").unwrap().unwrap().revoked.initialized() && file.fault().is_none());
    }
}
