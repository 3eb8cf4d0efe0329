//! `tidewater review`: the numbers whose verdicts would teach most, and those verdicts as marks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidewater_client::{Acknowledgement, Client, REVIEW_ITEMS_USUAL, Review, ReviewItem, Stamped, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table};
use tidewater_model::{Change, VertexId};

use super::flag;

const COLUMNS: [&str; 6] = ["subscriber", "score", "part", "contacts", "callers", "mass_caller"];

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many numbers the queue has
    #[arg(long, default_value_t = REVIEW_ITEMS_USUAL)]
    limit: usize,
    /// Write the queue to this new CSV file, with an empty column `verdict`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Flag the numbers in such a file whose verdict is `fraud`, and clear those whose verdict is `honest`. A number
    /// that has been marked since keeps its mark
    #[arg(long, value_name = "FILE", conflicts_with_all = ["out", "limit"])]
    verdicts: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { limit, out, verdicts, output, connection }: Arguments) -> Result<()> {
    let client = connection.client()?;
    if let Some(file) = verdicts {
        return save_verdicts(&client, &file, output).await;
    }
    let answer = client.review(limit, Wanted::LATEST).await?;
    let rows = || answer.value.queue.iter().map(cells);
    if let Some(out) = &out {
        // An earlier queue may hold verdicts that have not been saved.
        let mut file = File::create_new(out).with_context(|| format!("cannot make {}", out.display()))?;
        // A spreadsheet would round a bare number of many digits, and the verdict would go to somebody else.
        let lines = String::from_iter(rows().map(|cells| format!("id:{},\n", cells.join(","))));
        write!(file, "{},verdict\n{lines}", COLUMNS.join(","))?;
    }
    output.print(&answer, |Stamped { superstep, value: Review { queue }, .. }| match &out {
        Some(out) => format!(
            "Wrote {} numbers to {}. Fill in `fraud` or `honest`, and give it to `tidewater review --verdicts`.",
            queue.len(),
            out.display()
        ),
        None if queue.is_empty() => format!("No unmarked number has a score in superstep {superstep}."),
        None => format!("To review in superstep {superstep}\n{}", table(COLUMNS, rows())),
    })
}

fn cells(ReviewItem { profile, part, contacts, callers, mass_caller }: &ReviewItem) -> [String; 6] {
    let [id, score, contacts, callers] = [profile.id, profile.score, *contacts, *callers].map(|it| it.to_string());
    [id, score, part.name().into(), contacts, callers, if *mass_caller { "yes" } else { "no" }.into()]
}

async fn save_verdicts(client: &Client, file: &Path, output: Output) -> Result<()> {
    let read = || parse_verdicts(&fs::read_to_string(file)?);
    let verdicts = read().with_context(|| format!("nothing was saved from {}", file.display()))?;
    let change = |(&id, &is_fraud)| if is_fraud { Change::Flag(id) } else { Change::Clear(id) }.only_if(None);
    let position = flag::send(client, &Vec::from_iter(verdicts.iter().map(change)), "Reviewed").await?;
    // Waiting lets the next queue leave them out. The marks are durable whether or not a superstep comes in time.
    client.status(Wanted::including(position)).await.ok();
    let fraud = verdicts.values().filter(|&&is_fraud| is_fraud).count();
    output.print(&Acknowledgement { position }, |_| {
        format!("Saved {fraud} flags and {} clearances, for the numbers that had no mark.", verdicts.len() - fraud)
    })
}

/// Whether each number that has a verdict is fraud.
fn parse_verdicts(text: &str) -> Result<BTreeMap<VertexId, bool>> {
    let cells = |line| Vec::from_iter(str::split(line, [',', ';', '\t']).map(|cell| cell.trim().trim_matches('"')));
    let mut rows = text.trim_start_matches('\u{feff}').lines().map(cells);
    let header = rows.next().unwrap_or_default();
    let column = |name| header.iter().position(|&it| it == name).with_context(|| format!("it has no column `{name}`"));
    let (subscriber, verdict) = (column("subscriber")?, column("verdict")?);
    let mut verdicts = BTreeMap::new();
    for (row, line) in rows.zip(2..).filter(|(row, _)| row.iter().any(|cell| !cell.is_empty())) {
        ensure!(row.len() == header.len(), "line {line} has {} cells, and the header {}", row.len(), header.len());
        let is_fraud = match row[verdict].to_lowercase().as_str() {
            "" => continue,
            "fraud" => true,
            "honest" => false,
            other => bail!("line {line}: a verdict is `fraud`, `honest` or empty, and not {other:?}"),
        };
        let id = row[subscriber].strip_prefix("id:").and_then(|digits| digits.parse().ok());
        let id =
            id.with_context(|| format!("line {line}: a subscriber is written as `review --out` does, as in id:7"))?;
        ensure!(verdicts.insert(id, is_fraud) != Some(!is_fraud), "line {line}: {id} has the other verdict above");
    }
    ensure!(!verdicts.is_empty(), "it has no verdicts");
    Ok(verdicts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdicts_survive_a_spreadsheet_and_doubtful_ones_are_refused() {
        let saved = "\u{feff}subscriber;score;verdict\r\n\"id:7\";900;Fraud\r\nid:8;600;\r\nid:9;500; honest\r\n;;\r\n";
        assert_eq!(parse_verdicts(saved).unwrap(), [(7, true), (9, false)].into());
        for (rows, reason) in [
            ("id:7,yes", "line 2: a verdict is"),
            ("4.47E+11,fraud", "line 2: a subscriber is"),
            ("id:7,fraud\nid:7,honest", "line 3: 7 has the other verdict"),
            ("id:7,not,fraud", "line 2 has 3 cells"),
            ("id:7,", "no verdicts"),
        ] {
            let refusal = parse_verdicts(&format!("subscriber,verdict\n{rows}")).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }
}
