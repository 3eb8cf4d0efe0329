//! `tidewater review`: the numbers whose verdicts would teach most, and those verdicts as marks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use tidewater_client::{Acknowledgement, Client, REVIEW_ITEMS_USUAL, Review, ReviewItem, Stamped, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::output::{Output, table};
use tidewater_model::{Change, Position, VertexId};

use super::flag;

const COLUMNS: [&str; 6] = ["subscriber", "score", "part", "contacts", "callers", "mass_caller"];
/// Each with whether it means fraud.
const VERDICTS: [(&str, bool); 2] = [("fraud", true), ("honest", false)];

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
    let read = || parse_verdicts(&fs::read(file)?);
    let verdicts = read().with_context(|| format!("nothing was saved from {}", file.display()))?;
    let change = |(&id, &is_fraud)| if is_fraud { Change::Flag(id) } else { Change::Clear(id) }.only_if(None);
    let position = flag::send(client, &Vec::from_iter(verdicts.iter().map(change)), "Reviewed").await?;
    // Waiting lets the next queue leave them out. The marks are durable whether or not a superstep comes in time.
    let outcome = describe_outcome(client, &verdicts, position).await.unwrap_or_else(|error| {
        format!("The verdicts are durable, and apply to the numbers that had no mark. Which did is not known: {error}")
    });
    output.print(&Acknowledgement { position }, |_| outcome)
}

/// A verdict never undoes a colleague's, so only the results tell which are in effect.
async fn describe_outcome(client: &Client, verdicts: &BTreeMap<VertexId, bool>, position: Position) -> Result<String> {
    let (mut flags, mut clearances, mut overruled) = (0, 0, Vec::new());
    for (&id, &is_fraud) in verdicts {
        let mark = client.mark_of(id, Wanted::including(position)).await?.value.mark;
        match (is_fraud, mark.as_ref().map_or("unmarked", |mark| &mark.state)) {
            (true, "flagged") => flags += 1,
            (false, "cleared") => clearances += 1,
            (_, state) => overruled.push(format!("\n  {id} is {state}")),
        }
    }
    let in_effect = format!("{flags} flags and {clearances} clearances are in effect.");
    Ok(match overruled.len() {
        0 => in_effect,
        count => {
            format!("{in_effect} {count} verdicts were not saved, since somebody disagrees:{}", overruled.concat())
        }
    })
}

/// Whether each number that has a verdict is fraud. Analysts' own columns may have any text, in any character set.
fn parse_verdicts(file: &[u8]) -> Result<BTreeMap<VertexId, bool>> {
    let (text, ..) = encoding_rs::UTF_8.decode(file);
    let (header, rows) = rows(&text).context("it has no column `subscriber`")??;
    let verdict = column(&header, "verdict").context("it has no column `verdict`")?;
    let (subscriber, header) = (column(&header, "subscriber").unwrap_or_default(), header.len());
    let word = |cell: &str| VERDICTS.into_iter().find(|(word, _)| cell.eq_ignore_ascii_case(word)).map(|it| it.1);
    let mut verdicts = BTreeMap::new();
    for row in rows {
        let (line, given) = (row.position().map_or(0, csv::Position::line), row.get(verdict).unwrap_or_default());
        // A spreadsheet may leave out the empty cells at the end of a row.
        let is_short_and_empty = given.is_empty() && !row.iter().any(|cell| word(cell).is_some());
        let fits = row.len() == header || row.len() < header && (is_short_and_empty || !given.is_empty());
        ensure!(fits, "line {line} has {} cells, and the header {header}", row.len());
        let holds_rows = |cell: &str| cell.lines().skip(1).any(|it| it.contains("id:"));
        ensure!(!row.iter().any(holds_rows), "line {line} has a quotation mark that is not closed");
        if given.is_empty() {
            continue;
        }
        let is_fraud = word(given)
            .with_context(|| format!("line {line}: a verdict is `fraud`, `honest` or empty, and not {given:?}"))?;
        let id = row.get(subscriber).and_then(|cell| cell.strip_prefix("id:")?.parse().ok());
        let id =
            id.with_context(|| format!("line {line}: a subscriber is written as `review --out` does, as in id:7"))?;
        ensure!(verdicts.insert(id, is_fraud) != Some(!is_fraud), "line {line}: {id} has the other verdict above");
    }
    ensure!(!verdicts.is_empty(), "it has no verdicts");
    Ok(verdicts)
}

/// The first row that names the subscribers' column under some separator, and the rows below it.
fn rows(text: &str) -> Option<csv::Result<(StringRecord, Vec<StringRecord>)>> {
    // The reader would count its lines wrongly at other endings.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    b",;\t".iter().find_map(|&separator| {
        let mut reader = csv::ReaderBuilder::new();
        reader.has_headers(false).flexible(true).trim(csv::Trim::All).delimiter(separator);
        let mut rows = reader.from_reader(text.as_bytes()).into_records();
        let header = rows.by_ref().flatten().find(|row| column(row, "subscriber").is_some())?;
        Some(rows.collect::<Result<_, _>>().map(|rows| (header, rows)))
    })
}

fn column(header: &StringRecord, name: &str) -> Option<usize> {
    header.iter().position(|it| it.eq_ignore_ascii_case(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdicts_survive_a_spreadsheet_and_doubtful_ones_are_refused() {
        let saved = "\u{feff}subscriber;score;verdict\r\n\"id:7\";900;Fraud\r\nid:8;600;\r\nid:9;500; honest\r\n;;\r\n";
        assert_eq!(parse_verdicts(saved.as_bytes()).unwrap(), [(7, true), (9, false)].into());
        for (rows, reason) in [
            ("id:7,yes", "line 2: a verdict is"),
            ("4.47E+11,fraud", "line 2: a subscriber is"),
            ("id:7,fraud\nid:7,honest", "line 3: 7 has the other verdict"),
            ("id:7,not,fraud", "line 2 has 3 cells"),
            ("id:7,", "no verdicts"),
        ] {
            let refusal = parse_verdicts(format!("subscriber,verdict\n{rows}").as_bytes()).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }

    #[test]
    fn analysts_notes_and_the_ways_in_which_spreadsheets_save_change_no_verdict() {
        let noted =
            "Subscriber,Verdict,Note\r\nid:7,fraud,\"rang back, twice;\nsaid \"\"no\"\"\"\r\nid:8\r\nid:9,honest\r\n";
        let unicode = "\u{feff}subscriber\tverdict\r\nid:7\tfraud\r\nid:9\thonest\r\n".encode_utf16();
        for saved in [
            noted.as_bytes(),
            &Vec::from_iter(unicode.flat_map(u16::to_le_bytes)),
            b"sep=;\nsubscriber;share;verdict;note\nid:7;0,5;fraud;M\xfcller\nid:9;1,5;honest;\n",
            b"subscriber,verdict\rid:7,fraud\rid:9,honest\r",
        ] {
            assert_eq!(parse_verdicts(saved).unwrap(), [(7, true), (9, false)].into());
        }
        for (rows, reason) in [
            ("id:7,1,fraud,\"said no\nid:9,1,honest,", "line 2 has a quotation mark"),
            ("id:7,1,fraud,\nid:9,honest", "line 3 has 2 cells"),
        ] {
            let refusal = parse_verdicts(format!("subscriber,score,verdict,note\n{rows}").as_bytes()).unwrap_err();
            assert!(refusal.to_string().contains(reason), "{refusal}");
        }
    }
}
