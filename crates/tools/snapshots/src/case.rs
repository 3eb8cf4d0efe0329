//! `tidewater case`: a ring's evidence, saved under an id that outlasts its label.

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tidewater_client::{Client, Community, Pin, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::{Output, listing, table};
use tidewater_model::{Superstep, VertexId};
use tidewater_past::case::{self, Case, CaseId, CaseSummary, Member, Standing};
use tidewater_settings::Written;
use tidewater_storage::StoreSpec;

use super::Place;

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

#[derive(Deserialize)]
struct Labelled {
    id: VertexId,
    community: VertexId,
}

#[derive(Serialize)]
struct Shown {
    superstep: Superstep,
    #[serde(flatten)]
    standing: Standing,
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
            let key = id.parse::<CaseId>()?.key();
            let case = Place::open(cases.place)?.read(&key, Case::decode).await?;
            let pin = connection.client()?.pin(Wanted::LATEST).await?;
            let standing = follow(case, &pin).await;
            pin.release().await;
            output.print(&standing?, describe)
        }
        Arguments::List { cases, output } => list(&Place::open(cases.place)?, output).await,
    }
}

async fn open(client: &Client, member: VertexId, note: Option<String>, place: &Place) -> Result<CaseId> {
    let answer = client.evidence_of::<Map<String, Value>>(member, None, Wanted::LATEST).await?;
    ensure!(answer.value.is_some(), "superstep {} has no such subscriber", answer.superstep);
    let (id, file) = case::encode(json!(answer), note.as_deref(), None)?;
    place.put(&id.key(), file).await?;
    Ok(id)
}

async fn follow(case: Case, pin: &Pin) -> Result<Shown> {
    let members: Vec<Labelled> = pin.lookup(&case.originals(), &case.program, case.is_of_group()).await?;
    let mut standing = case.standing(members.iter().map(|member| (member.id, member.community)));
    if let Some(label) = standing.label {
        let ring: Community<Member, Value> = pin.ring(label, &case.program).await?;
        standing.add_members(ring.members.iter().map(|member| member.id), ring.truncated);
    }
    Ok(Shown { superstep: pin.stamp.superstep, standing })
}

fn describe(Shown { superstep, standing }: &Shown) -> String {
    let ids = |ids: &[VertexId]| if ids.is_empty() { "nobody".into() } else { ids.iter().join(" ") };
    let label = standing.label.map_or("none".into(), |label| label.to_string());
    let entries = [
        ("Label", label),
        ("Kept", ids(&standing.kept)),
        ("Joined", ids(&standing.joined)),
        ("Left", ids(&standing.left)),
    ];
    let warning = standing.truncated.then(|| ("Note", "only the 1,024 members with the highest scores count".into()));
    let Standing { case, state, .. } = standing;
    format!("Case {case} in superstep {superstep}: {state}\n{}", listing(entries.into_iter().chain(warning)))
}

async fn list(place: &Place, output: Output) -> Result<()> {
    let (mut cases, mut unreadable) = (Vec::new(), Vec::new());
    for id in CaseId::among(&place.list(case::FOLDER).await?) {
        match place.read(&id.key(), Case::decode).await {
            Ok(case) => cases.push(case.summary()),
            Err(error) => unreadable.push(format!("{error:#}")),
        }
    }
    cases.sort_by_key(|case| (case.superstep, case.case.clone()));
    let line = |it: &CaseSummary| {
        [it.case.clone(), it.superstep.to_string(), it.size.to_string(), it.note.clone().unwrap_or_default()]
    };
    let entry =
        |it: &CaseSummary| json!({ "case": it.case, "superstep": it.superstep, "size": it.size, "note": it.note });
    output.print(&Vec::from_iter(cases.iter().map(entry)), |_| {
        table(["Case", "Superstep", "Size", "Note"], cases.iter().map(line))
    })?;
    ensure!(unreadable.is_empty(), "{}", unreadable.join("\n"));
    Ok(())
}
