//! A ring's evidence, saved under an id that outlasts its label.
//!
//! A case is matched to today's communities whenever it is shown, and always from its original members, so it cannot drift.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tidewater_model::VertexId;
use tidewater_model::hash::Digest;
use utoipa::ToSchema;

use crate::saved_file::{ALGORITHM, ENTRY, Format, SavedFile, add_checksum};

/// Where in a place the files are.
pub const FOLDER: &str = "cases";
const ID_DIGITS: usize = 12;

/// The first hex digits of a digest of all that a case says but the time. So two cases never share a file, even if
/// they are opened at once, and a request that is repeated in one superstep, or with its idempotency key, opens no
/// second one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CaseId(String);

/// What is read back of a case's file, which is the ring's evidence with `case` and `note`.
#[derive(Deserialize)]
pub struct Case {
    case: String,
    note: Option<String>,
    superstep: u64,
    exported_at: u32,
    exported_by: Option<String>,
    /// The program whose ring it was.
    pub program: String,
    members: Vec<Member>,
    truncated: bool,
}

/// Any program's profile of a subscriber.
#[derive(Deserialize)]
pub struct Member {
    /// Whose.
    pub id: VertexId,
}

/// A case as it was opened.
#[derive(Clone, Serialize, ToSchema)]
pub struct CaseSummary {
    /// Its id.
    pub case: String,
    /// The superstep of its evidence.
    pub superstep: u64,
    /// How many members it had.
    pub size: usize,
    /// What it is about.
    pub note: Option<String>,
    /// In Unix seconds.
    pub opened_at: u32,
    /// The name of a token, if the gateway used tokens.
    pub opened_by: Option<String>,
}

/// A case, as of one superstep.
#[derive(Serialize, ToSchema)]
pub struct Standing {
    /// Its id.
    pub case: String,
    /// `continues` if one community has at least half of the original members, and two if there were several, and else `dissolved`.
    pub state: &'static str,
    /// The community with most of the original members, unless none of them is in any.
    pub label: Option<u64>,
    /// The original members that it has.
    pub kept: Vec<u64>,
    /// Its other members.
    pub joined: Vec<u64>,
    /// The original members that it lacks.
    pub left: Vec<u64>,
    /// Whether the ring had, or has, more members than evidence lists.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub truncated: bool,
}

impl FromStr for CaseId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_id = text.len() == ID_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        ensure!(is_id, "a case's id has {ID_DIGITS} hex digits");
        Ok(Self(text.to_ascii_lowercase()))
    }
}

impl fmt::Display for CaseId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl CaseId {
    /// The name of its file.
    pub fn key(&self) -> String {
        format!("{FOLDER}/{self}.json")
    }

    /// The cases among some files.
    pub fn among(keys: &[String]) -> Vec<Self> {
        let id = |key: &String| key.strip_prefix(FOLDER)?.strip_prefix('/')?.strip_suffix(".json")?.parse().ok();
        keys.iter().filter_map(id).collect()
    }
}

/// The id and the file of a new case, given the gateway's whole answer with a ring's evidence. A `request` that
/// may be repeated in a later superstep stands for the evidence in the id.
pub fn encode(evidence: Value, note: Option<&str>, request: Option<(VertexId, &str)>) -> Result<(CaseId, Bytes)> {
    let (id, plain) = encode_plain(evidence, note, request)?;
    add_checksum(&id.key(), plain).map(|file| (id, file))
}

pub(crate) fn encode_plain(
    mut evidence: Value,
    note: Option<&str>,
    request: Option<(VertexId, &str)>,
) -> Result<(CaseId, Bytes)> {
    let fields = evidence.as_object_mut().context("this is no evidence")?;
    fields.insert("note".into(), json!(note));
    let id = match request {
        Some(request) => {
            id_of(&json!([request, note, (["cluster", "program", "exported_by"].map(|name| fields.get(name)))]))
        }
        None => id_of_contents(fields),
    };
    fields.insert("case".into(), json!(id));
    Ok((CaseId(id), serde_json::to_vec_pretty(&evidence)?.into()))
}

fn id_of(identity: &Value) -> String {
    format!("{:.ID_DIGITS$}", Digest::of(identity.to_string().as_bytes()))
}

fn id_of_contents(fields: &Map<String, Value>) -> String {
    id_of(&json!(Vec::from_iter(
        fields.iter().filter(|(name, _)| !["exported_at", "case", ENTRY].contains(&name.as_str()))
    )))
}

/// The checksum is the first field.
pub(crate) struct Json;

impl Format for Json {
    fn find_digits(&self, file: &[u8]) -> Option<usize> {
        let start = format!("{{\n  \"{ENTRY}\": \"{ALGORITHM}");
        file.starts_with(start.as_bytes()).then_some(start.len())
    }

    fn has_entry(&self, file: &Bytes) -> Result<bool> {
        let fields: Map<String, Value> = serde_json::from_slice(file)?;
        let is_text = |name: &str| ["note", "exported_by"].contains(&name);
        let is_digest = |value: &Value| value.as_str().is_some_and(|text| text.starts_with(ALGORITHM));
        Ok(fields.iter().any(|(name, value)| name == ENTRY || (!is_text(name) && is_digest(value))))
    }

    fn add_entry(&self, file: Bytes, value: &str) -> Result<Vec<u8>> {
        let fields = file.trim_ascii_start().strip_prefix(b"{").context("it is no case")?;
        Ok([format!("{{\n  \"{ENTRY}\": \"{value}\",").as_bytes(), fields].concat())
    }

    fn read_whole(&self, file: &SavedFile) -> Result<()> {
        Case::decode(file.clone()).map(drop)
    }

    /// Two sound files with one id are the same case, opened twice. Without a checksum, only an id that is the digest of
    /// the contents vouches for them, and that of a request with an idempotency key never is.
    fn supersedes(&self, file: &SavedFile, other: &SavedFile) -> bool {
        let matches_id = |file: &SavedFile| {
            serde_json::from_slice(&file.bytes())
                .is_ok_and(|fields| CaseId(id_of_contents(&fields)).key() == file.key())
        };
        (file.has_checksum() && other.has_checksum()) || (matches_id(file) && !matches_id(other))
    }
}

impl Case {
    /// Reads a file.
    pub fn decode(file: SavedFile) -> Result<Self> {
        let case: Self = serde_json::from_slice(&file.bytes())?;
        ensure!(CaseId(case.case.clone()).key() == file.key(), "it calls itself case {:?}", case.case);
        Ok(case)
    }

    /// What a list of cases says of it.
    pub fn summary(&self) -> CaseSummary {
        CaseSummary {
            case: self.case.clone(),
            superstep: self.superstep,
            size: self.members.len(),
            note: self.note.clone(),
            opened_at: self.exported_at,
            opened_by: self.exported_by.clone(),
        }
    }

    /// Its members when it was opened, in order.
    pub fn originals(&self) -> Vec<VertexId> {
        self.members.iter().map(|member| member.id).sorted().collect()
    }

    /// False for a case on one number, which need never have been a member of any community.
    pub fn is_of_group(&self) -> bool {
        self.members.len() > 1
    }

    /// Where it stands, given the present label of each original member that is in a community. Nobody has joined until
    /// [`Standing::add_members`] says who.
    pub fn standing(&self, labels: impl IntoIterator<Item = (VertexId, VertexId)>) -> Standing {
        let by_label = labels.into_iter().sorted().map(|(id, label)| (label, id)).into_group_map();
        let (label, kept) = by_label.into_iter().min_by_key(|(label, ids)| (Reverse(ids.len()), *label)).unzip();
        let kept = kept.unwrap_or_default();
        Standing {
            case: self.case.clone(),
            state: if kept.len() >= self.members.len().min(2) && 2 * kept.len() >= self.members.len() {
                "continues"
            } else {
                "dissolved"
            },
            label,
            joined: Vec::new(),
            left: self.originals().into_iter().filter(|id| kept.binary_search(id).is_err()).collect(),
            kept,
            truncated: self.truncated,
        }
    }
}

impl Standing {
    /// Takes in the members of the community with its label, of which there are more if the list `is_truncated`.
    pub fn add_members(&mut self, members: impl Iterator<Item = VertexId>, is_truncated: bool) {
        self.joined = members.filter(|id| self.kept.binary_search(id).is_err()).sorted().collect();
        self.truncated |= is_truncated;
    }
}
