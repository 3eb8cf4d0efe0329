//! `tidewater shadow`: trying programs, a model or a release on one replica, before anybody is answered from them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use tidewater_client::{
    BUILT_IN_MODEL, Client, ColumnDifference, Comparison, ComparisonWanted, Detection, OUTCOMES_MAX, Serving,
    ShadowOrder, Side, Verdict,
};
use tidewater_command::connection::Connection;
use tidewater_command::fields::Region;
use tidewater_command::output::{Output, table};
use tidewater_settings::read_model_option;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CATCHING_UP_LIMIT: Duration = Duration::from_secs(1800);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Make one replica a shadow, and wait until it has caught up
    ///
    /// With neither --programs nor --model it runs what is served. That is how to try a release: start a shadow, and
    /// then upgrade its workers.
    Start {
        /// Programs to add, or to run with other parameters. The other served programs go on running
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        programs: Option<Vec<String>>,
        /// Served programs to leave out, so that a promotion ends them
        #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
        drop: Vec<String>,
        /// A model from `tidewater train`, or `built-in`, for the one program that takes a model
        #[arg(long, value_name = "FILE")]
        model: Option<PathBuf>,
        /// Which replica [default: the last]
        #[arg(long, value_name = "N")]
        replica: Option<usize>,
        #[command(flatten)]
        common: Common,
    },
    /// Show what is served, and what is on trial
    Status(Common),
    /// Show how the shadow's results differ from the served ones, at one cutoff
    Compare {
        /// The most subscribers to look at [default: 1000000]
        #[arg(long, value_name = "N")]
        subscribers: Option<u64>,
        /// Say which score better finds these: all the numbers that are known to be fraud, with a header and then one a
        /// line. Those that are flagged in the cluster are left out, and so are those that either model has learned from
        #[arg(long, value_name = "FILE")]
        outcomes: Option<PathBuf>,
        /// Vouch that a model which does not say what it has learned from, such as one that an earlier release trained, has
        /// seen none of the outcomes
        #[arg(long, requires = "outcomes")]
        held_out: bool,
        #[command(flatten)]
        region: Region,
        #[command(flatten)]
        common: Common,
    },
    /// Answer readers from the shadow, from one superstep on. With one replica, change to the settings' programs now
    Promote(Common),
    /// Give the trial up, and have the shadow serve the present programs again
    Stop(Common),
}

#[derive(Debug, clap::Args)]
pub struct Common {
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Start { programs, drop, model, replica, common: Common { output, connection } } => {
            let model = model.as_deref().map(model_to_order).transpose()?;
            let client = connection.client()?;
            client.start_shadow(&ShadowOrder { replica, programs, drop, model }).await?;
            let waiting = tokio::time::timeout(CATCHING_UP_LIMIT, caught_up(&client)).await;
            output.print(&waiting.context("the order stands, but the shadow has not caught up yet")??, describe)
        }
        Arguments::Status(Common { output, connection }) => {
            output.print(&connection.client()?.serving().await?, describe)
        }
        Arguments::Compare { subscribers, outcomes, held_out, region, common: Common { output, connection } } => {
            let client = connection.client()?;
            let outcomes = match outcomes {
                Some(path) => Some(region.subscribers(&client, &[], Some(&path)).await?),
                None => None,
            };
            ensure!(
                outcomes.iter().all(|ids| ids.len() <= OUTCOMES_MAX),
                "a comparison takes at most {OUTCOMES_MAX} outcomes"
            );
            output.print(
                &client.compare_shadow_by(&ComparisonWanted { subscribers, outcomes, held_out }).await?,
                describe_comparison,
            )
        }
        Arguments::Promote(Common { output, connection }) => {
            output.print(&connection.client()?.promote_shadow().await?, describe)
        }
        Arguments::Stop(Common { output, connection }) => {
            output.print(&connection.client()?.stop_shadow().await?, describe)
        }
    }
}

fn model_to_order(path: &Path) -> Result<String> {
    Ok(read_model_option(path)?.map(|model| model.text()).transpose()?.unwrap_or_else(|| BUILT_IN_MODEL.into()))
}

async fn caught_up(client: &Client) -> Result<Serving> {
    loop {
        let serving = client.serving().await?;
        let shadow = serving.shadow.as_ref().context("somebody else has ended the trial")?;
        if let Some(reason) = &shadow.halted {
            bail!("the shadow has halted: {reason}. `tidewater shadow stop` makes it serve again");
        }
        if shadow.in_step {
            return Ok(serving);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe(Serving { programs, boundary, shadow, .. }: &Serving) -> String {
    let served = format!("Every superstep after {boundary} is served with {}.", programs.join(", "));
    let Some(shadow) = shadow else { return format!("{served} There is no shadow.") };
    let state = match (&shadow.halted, shadow.in_step, shadow.agrees) {
        (Some(reason), ..) => format!("has halted: {reason}"),
        (_, false, _) => "is not in step yet".into(),
        (_, _, Some(true)) => "is in step, and its results are the served ones".into(),
        (_, _, Some(false)) => "is in step, and its results differ".into(),
        (_, _, None) => "is in step".into(),
    };
    let name = |listed: &String| listed.split([':', ' ']).next().unwrap_or_default().to_owned();
    let dropped = programs.iter().map(name).filter(|served| shadow.programs.iter().all(|it| name(it) != *served));
    let dropped = String::from_iter(dropped.map(|name| format!(" A promotion ends {name}.")));
    format!(
        "{served}\nReplica {} is a shadow with {}. It {state}.{dropped}",
        shadow.replica,
        shadow.programs.join(", ")
    )
}

fn describe_comparison(comparison: &Comparison) -> String {
    let Comparison {
        cutoff,
        same_graph,
        vertices,
        compared,
        columns,
        unconverged,
        verdict,
        learned_outcomes,
        why_no_verdict,
    } = comparison;
    let name = |it: &ColumnDifference| match it.served_program == it.shadow_program {
        true => format!("{} {}", it.served_program, it.column),
        false => format!("{} to {} {}", it.served_program, it.shadow_program, it.column),
    };
    let graphs = if *same_graph { "are the same" } else { "DIFFER, so one of the two is at fault" };
    let (compared, vertices) = (HumanCount(*compared), HumanCount(*vertices));
    let mut parts =
        vec![format!("Compared {compared} of {vertices} subscribers at cutoff {cutoff}. The graphs {graphs}.")];
    parts.extend(unconverged.iter().map(|program| format!("NOT converged within its limit: {program}")));
    let rows = columns.iter().map(|it| {
        let [higher, lower, served, shadow] = it.shift.as_ref().map_or_else(Default::default, |shift| {
            let [higher, lower] =
                [shift.higher, it.different - shift.higher].map(|count| HumanCount(count).to_string());
            [higher, lower, format!("{:.2}", shift.served_mean), format!("{:.2}", shift.shadow_mean)]
        });
        [name(it), HumanCount(it.different).to_string(), higher, lower, served, shadow]
    });
    parts.push(table(["column", "different", "higher", "lower", "served mean", "shadow mean"], rows));
    for column in columns {
        if let Some(shift) = column.shift.as_ref().filter(|shift| !shift.largest.is_empty()) {
            let rows = shift.largest.iter().map(|it| [it.id, it.served, it.shadow].map(|number| number.to_string()));
            parts.push(format!(
                "The largest changes in {}:\n{}",
                name(column),
                table(["id", "served", "shadow"], rows)
            ));
        }
    }
    if *learned_outcomes > 0 {
        let learned = HumanCount(*learned_outcomes);
        parts.push(format!("Outcomes that are left out, since a model has learned from them or may have: {learned}."));
    }
    parts.extend(verdict.clone().map(describe_verdict));
    parts.extend(why_no_verdict.iter().map(|why| format!("There is no verdict: {why}.")));
    parts.join("\n\n")
}

fn describe_verdict(Verdict { fraud, served, shadow, better }: Verdict) -> String {
    let row = |(side, Detection { program, threshold, found, average_precision }): (&str, Detection)| {
        let recall = format!("{:.3}", found as f64 / fraud as f64);
        [
            side.into(),
            program,
            threshold.to_string(),
            HumanCount(found).to_string(),
            recall,
            format!("{average_precision:.3}"),
        ]
    };
    let rows = [("served", served), ("shadow", shadow)].map(row);
    format!(
        "Of {} unflagged outcomes, at one false alarm in a thousand:\n{}\n{}",
        HumanCount(fraud),
        table(["score", "program", "threshold", "found", "recall", "average precision"], rows),
        match better {
            Some(Side::Shadow) => "The shadow's score is better.",
            Some(Side::Served) => "The served score is better.",
            None => "Neither score is better by more than chance could explain.",
        }
    )
}
