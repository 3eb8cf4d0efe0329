//! `tidewater rule`: the rules that a cluster keeps for its feeds of alerts.

use anyhow::{Context, Result};
use serde::Serialize;
use tidewater_client::{Client, Conditions, Rule, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, listing};
use tidewater_model::VertexId;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Store a rule, for `tidewater feed alerts --rule NAME` to follow
    Create {
        /// Letters, digits, -, _ and .
        name: String,
        /// What opens an alert: a condition in SQL on any programs' columns, such as "hour_unanswered >= 50 AND NOT flagged"
        #[arg(long, value_name = "SQL")]
        when: String,
        /// What closes one. It also closes once its number is marked, or no longer matches and has made no call for a day
        #[arg(long, value_name = "SQL")]
        until: Option<String>,
        /// Take the place of another rule of this name
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        common: Common,
    },
    /// Show who matches a rule now. Nothing is changed
    Test {
        /// A stored rule
        #[arg(required_unless_present = "when", conflicts_with_all = ["when", "until"])]
        name: Option<String>,
        /// Try a rule that is not stored
        #[arg(long, value_name = "SQL")]
        when: Option<String>,
        /// With this, as for `create`
        #[arg(long, value_name = "SQL")]
        until: Option<String>,
        /// How many numbers to list
        #[arg(long, default_value_t = 20)]
        limit: u32,
        #[command(flatten)]
        common: Common,
    },
    /// Show the stored rules
    List(Common),
    /// Drop a rule. Its feeds stop
    Drop {
        /// Its name
        name: String,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Debug, clap::Args)]
pub struct Common {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

/// Who matches a rule in one superstep.
#[derive(Serialize)]
struct Matches {
    superstep: u64,
    cutoff: u64,
    matches: u64,
    complete: bool,
    ids: Vec<VertexId>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Create { name, when, until, replace, common } => {
            let rule = common.connection.client()?.create_rule(&name, Conditions { when, until }, replace).await?;
            common.output.print(&rule, |_| format!("Stored {name}. `tidewater rule test {name}` shows who matches it."))
        }
        Arguments::Test { name, when, until, limit, common } => {
            let client = common.connection.client()?;
            let conditions = match when {
                Some(when) => Conditions { when, until },
                None => find(&client, &name.unwrap_or_default()).await?.conditions,
            };
            common.output.print(&test(&client, &conditions, limit).await?, describe_matches)
        }
        Arguments::List(common) => {
            common.output.print(&common.connection.client()?.rules().await?, |rules| match &rules[..] {
                [] => "There are no rules. `tidewater rule create` stores one.".into(),
                rules => Vec::from_iter(rules.iter().map(describe)).join("\n\n"),
            })
        }
        Arguments::Drop { name, common } => {
            let client = common.connection.client()?;
            let rule = find(&client, &name).await?;
            client.drop_rule(&name).await?;
            common.output.print(&rule, |rule| format!("Dropped this rule:\n{}", describe(rule)))
        }
    }
}

async fn find(client: &Client, name: &str) -> Result<Rule> {
    let rule = client.rules().await?.into_iter().find(|rule| rule.name == name);
    rule.with_context(|| format!("there is no rule {name}; `tidewater rule list` shows those that there are"))
}

async fn test(client: &Client, conditions: &Conditions, limit: u32) -> Result<Matches> {
    // A query would also answer conditions that no feed can follow.
    client.check_rule::<serde_json::Value>(conditions, &[], Wanted::LATEST).await?;
    let (pin, matching) =
        (client.pin(Wanted::LATEST).await?, format!("FROM subscribers WHERE {}", conditions.opening()));
    let count = pin.query::<(u64,)>(&format!("SELECT count(*) {matching}")).await;
    let first = pin.query::<(VertexId,)>(&format!("SELECT id {matching} ORDER BY id LIMIT {limit}")).await;
    pin.release().await;
    let (count, ids) = (count?, first?.value.rows.into_iter().map(|(id,)| id).collect());
    let (matches, complete) = (count.value.rows.first().map_or(0, |row| row.0), count.value.complete);
    Ok(Matches { superstep: count.superstep, cutoff: count.cutoff, matches, complete, ids })
}

fn describe_matches(Matches { superstep, matches, complete, ids, .. }: &Matches) -> String {
    let doubt = if *complete { "" } else { " A cap leaves it open whether others do." };
    let more = (*matches > ids.len() as u64).then(|| format!("and {} more", matches - ids.len() as u64));
    let heading =
        format!("{matches} {} in superstep {superstep}.{doubt}", if *matches == 1 { "matches" } else { "match" });
    Vec::from_iter([heading].into_iter().chain(ids.iter().map(VertexId::to_string)).chain(more)).join("\n")
}

fn describe(Rule { name, conditions: Conditions { when, until }, fault }: &Rule) -> String {
    let rows = [("rule", Some(name)), ("when", Some(when)), ("until", until.as_ref()), ("fault", fault.as_ref())];
    listing(rows.into_iter().filter_map(|(label, text)| Some((label, text?.clone()))))
}
