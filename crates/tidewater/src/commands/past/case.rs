//! `tidewater case`: a ring's evidence, saved under an id that outlasts its label.
//!
//! A case is matched to today's communities whenever it is shown, and always from its original members, so it cannot drift.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tidewater_client::{Client, Community, Pin, Wanted};
use tidewater_model::hash::Digest;
use tidewater_model::{Superstep, VertexId};
use tidewater_storage::StoreSpec;

use super::Place;
use crate::connection::Connection;
use crate::fields::Region;
use crate::output::{Output, listing, table};
use crate::settings::Written;

const FOLDER: &str = "cases";
const ID_DIGITS: usize = 12;
/// So many of the longest ids fit in a query.
const IDS_PER_QUERY: usize = 512;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Save the evidence of a number's ring, and print the case's id
    Open {
        /// The number of any member
        number: String,
        /// What the case is about
        #[arg(long, value_name = "TEXT")]
        note: Option<String>,
        #[command(flatten)]
        cases: Cases,
        #[command(flatten)]
        region: Region,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show what has become of a case's ring
    Show {
        /// The case's id
        id: String,
        #[command(flatten)]
        cases: Cases,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the cases, oldest first
    List {
        #[command(flatten)]
        cases: Cases,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(Debug, clap::Args)]
pub struct Cases {
    /// Where the cases are: a folder, or s3://BUCKET/PREFIX
    #[arg(long = "in", value_name = "PLACE")]
    place: Written<StoreSpec>,
}

/// What is read back of a case's file, which is the ring's evidence with `case` and `note`.
#[derive(Deserialize)]
struct Case {
    case: String,
    note: Option<String>,
    superstep: Superstep,
    program: String,
    members: Vec<Member>,
    truncated: bool,
}

#[derive(Deserialize)]
struct Member {
    id: VertexId,
}

/// A case, as of one superstep.
#[derive(Serialize)]
struct Standing {
    case: String,
    superstep: Superstep,
    state: &'static str,
    /// The community with most of the original members, unless none of them is in the graph.
    label: Option<VertexId>,
    kept: Vec<VertexId>,
    joined: Vec<VertexId>,
    left: Vec<VertexId>,
    /// Whether the ring had, or has, more members than evidence lists.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    truncated: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Open { number, note, cases, region, connection } => {
            let client = connection.client()?;
            let member = region.subscriber(&client, number).await?;
            println!("{}", open(&client, member, note, &Place::create(cases.place)?).await?);
            Ok(())
        }
        Arguments::Show { id, cases, output, connection } => {
            let is_id = id.len() == ID_DIGITS && id.bytes().all(|byte| byte.is_ascii_hexdigit());
            ensure!(is_id, "a case's id has {ID_DIGITS} hex digits; `tidewater case list` shows them");
            let case = read(&Place::open(cases.place)?, &key(&id.to_ascii_lowercase())).await?;
            let pin = connection.client()?.pin(Wanted::LATEST).await?;
            let standing = follow(case, &pin).await;
            pin.release().await;
            output.print(&standing?, describe)
        }
        Arguments::List { cases, output } => list(&Place::open(cases.place)?, output).await,
    }
}

fn key(id: &str) -> String {
    format!("{FOLDER}/{id}.json")
}

async fn read(place: &Place, key: &str) -> Result<Case> {
    place.read(key, |file| Ok(serde_json::from_slice(&file)?)).await
}

async fn open(client: &Client, member: VertexId, note: Option<String>, place: &Place) -> Result<String> {
    let mut answer = client.evidence_of::<Map<String, Value>>(member, None, Wanted::LATEST).await?;
    let superstep = answer.superstep;
    let evidence = answer.value.as_mut().with_context(|| format!("superstep {superstep} has no such subscriber"))?;
    let identity = json!([evidence.get("cluster"), superstep, evidence.get("label")]);
    let id = format!("{:.ID_DIGITS$}", Digest::of(identity.to_string().as_bytes()));
    evidence.extend([("case".into(), json!(id)), ("note".into(), json!(note))]);
    place.put(&key(&id), serde_json::to_vec_pretty(&answer)?.into()).await?;
    Ok(id)
}

async fn follow(case: Case, pin: &Pin) -> Result<Standing> {
    let originals = BTreeSet::from_iter(case.members.iter().map(|member| member.id));
    let mut by_label = BTreeMap::<VertexId, Vec<VertexId>>::new();
    for ids in Vec::from_iter(&originals).chunks(IDS_PER_QUERY) {
        let column = format!("{}_community", case.program.replace('"', "\"\""));
        let sql = format!("SELECT id, \"{column}\" FROM subscribers WHERE id IN ({})", ids.iter().join(","));
        for (id, label) in pin.query(&sql).await?.value.rows {
            by_label.entry(label).or_default().push(id);
        }
    }
    let (label, kept) = by_label.into_iter().min_by_key(|(label, ids)| (Reverse(ids.len()), *label)).unzip();
    let kept = kept.unwrap_or_default();
    let ring: Option<Community<Member, Value>> = match label {
        Some(label) => Some(pin.ring(label, &case.program).await?),
        None => None,
    };
    let present = ring.iter().flat_map(|ring| &ring.members).map(|member| member.id);
    Ok(Standing {
        case: case.case,
        superstep: pin.stamp.superstep,
        state: if kept.len() >= 2 && 2 * kept.len() >= originals.len() { "continues" } else { "dissolved" },
        label,
        joined: present.filter(|id| !originals.contains(id)).sorted().collect(),
        left: originals.iter().copied().filter(|id| kept.binary_search(id).is_err()).collect(),
        kept,
        truncated: case.truncated || ring.is_some_and(|ring| ring.truncated),
    })
}

fn describe(standing: &Standing) -> String {
    let ids = |ids: &[VertexId]| if ids.is_empty() { "nobody".into() } else { ids.iter().join(" ") };
    let label = standing.label.map_or("none".into(), |label| label.to_string());
    let entries = [
        ("Label", label),
        ("Kept", ids(&standing.kept)),
        ("Joined", ids(&standing.joined)),
        ("Left", ids(&standing.left)),
    ];
    let warning = standing.truncated.then(|| ("Note", "only the 1,024 members with the highest scores count".into()));
    let Standing { case, superstep, state, .. } = standing;
    format!("Case {case} in superstep {superstep}: {state}\n{}", listing(entries.into_iter().chain(warning)))
}

async fn list(place: &Place, output: Output) -> Result<()> {
    let mut cases = Vec::new();
    for key in place.list(FOLDER).await?.iter().filter(|key| key.ends_with(".json")) {
        cases.push(read(place, key).await?);
    }
    cases.sort_by_key(|case| (case.superstep, case.case.clone()));
    let entry =
        |it: &Case| json!({ "case": it.case, "superstep": it.superstep, "size": it.members.len(), "note": it.note });
    let line = |it: &Case| {
        [it.case.clone(), it.superstep.to_string(), it.members.len().to_string(), it.note.clone().unwrap_or_default()]
    };
    let entries = Vec::from_iter(cases.iter().map(entry));
    output.print(&entries, |_| table(["Case", "Superstep", "Size", "Note"], cases.iter().map(line)))
}
