//! Alerts to a webhook, with the feed's state in a file: lines of JSON, of which the last about anything counts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::header::{CONTENT_TYPE, HeaderMap, RETRY_AFTER};
use reqwest::{StatusCode, Url};
use serde::{Deserialize, Serialize};
use tidewater_client::AlertPlace;
use tidewater_model::VertexId;
use tokio::task::block_in_place;

use super::open::Entry;
use super::{Kept, Outlet, Record, json};
use crate::{Error, Reminder, http};

const POSTS_AT_ONCE: usize = 8;
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(10)];
/// A webhook that asks for a longer wait is more likely to have a wrong clock.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);
/// The file is written anew once it has twice the lines that it needs, and so many more.
const SPARE_LINES: usize = 1024;

pub(super) struct WebhookOutlet {
    http: reqwest::Client,
    url: Url,
    state: RefCell<StateFile>,
}

impl WebhookOutlet {
    pub fn open(url: &str, authorization: Option<&str>, state: &Path) -> Result<Self, Error> {
        let (http, url) = http::client("the webhook", url, authorization)?;
        let state = StateFile::open(state).map_err(|error| unusable(state, &error))?;
        Ok(Self { http, url, state: state.into() })
    }

    async fn post(&self, record: &Record) -> Result<(), Error> {
        let ([mut pause, pause_max], mut reminder) = (RETRY_PAUSES, Reminder::default());
        loop {
            let request = self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json");
            let answer = request.body(record.text.clone()).send().await;
            let asked = answer.as_ref().ok().and_then(|it| retry_after(it.headers(), Timestamp::now()));
            let why = match answer.map(|it| it.status()) {
                // A conflict is how many a system says that it has had this one before.
                Ok(status) if status.is_success() || status == StatusCode::CONFLICT => return Ok(()),
                Ok(status) if http::is_passing(status) => status.to_string(),
                Ok(status) => {
                    return Err(Error::Stuck(format!(
                        "the webhook has answered {status}. Nothing is lost: mend it, and start the feed again"
                    )));
                }
                Err(error) => format!("{:?}", error.without_url()),
            };
            if reminder.is_due() {
                tracing::warn!("waiting for the webhook: {why}");
            }
            tokio::time::sleep(pause.max(asked.unwrap_or_default())).await;
            pause = pause_max.min(2 * pause);
        }
    }

    fn keep(&self, lines: Vec<Line>) -> Result<(), Error> {
        let mut state = self.state.borrow_mut();
        block_in_place(|| state.append(lines)).map_err(|error| unusable(&state.path, &error))
    }
}

impl Outlet for WebhookOutlet {
    async fn kept(&self) -> Result<Kept, Error> {
        let state = self.state.borrow();
        let place = state.place.clone().and_then(|(place, digest)| Some((place.parse().ok()?, Some(digest))));
        Ok(Kept { place, is_first: state.is_new, entries: state.entries.clone() })
    }

    async fn send(&self, records: &[Record]) -> Result<(), Error> {
        stream::iter(records).map(|record| self.post(record)).buffer_unordered(POSTS_AT_ONCE).try_collect().await
    }

    async fn keep_entries(&self, entries: &[(VertexId, Option<&Entry>)]) -> Result<(), Error> {
        self.keep(entries.iter().map(|&(id, entry)| Line::Alert(id, entry.cloned().map(Box::new))).collect())
    }

    async fn keep_place(&self, place: Option<(AlertPlace, &str)>) -> Result<(), Error> {
        self.keep(vec![Line::Place(place.map(|(place, digest)| (place.to_string(), digest.into())))])
    }
}

/// How long an answer says to wait, in seconds or up to a date.
fn retry_after(headers: &HeaderMap, now: Timestamp) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let up_to_date = || DateTimeParser::new().parse_timestamp(text).ok()?.duration_since(now).try_into().ok();
    Some(RETRY_AFTER_MAX.min(text.parse().ok().map(Duration::from_secs).or_else(up_to_date)?))
}

/// Gives a feed that has no state the one among some others that is not in use, so that its open alerts still close.
/// That is left empty, so a feed that comes back for it begins with a gap.
pub(super) fn take_over(state: &Path, others: &[PathBuf]) -> Result<(), Error> {
    let has_state = |path: &Path| fs::metadata(path).is_ok_and(|it| it.len() > 0);
    if has_state(state) {
        return Ok(());
    }
    let left = others.iter().filter(|path| has_state(path)).filter_map(|path| Some((path, lock(path).ok()?)));
    match &Vec::from_iter(left)[..] {
        [] => Ok(()),
        [(path, _lock)] => {
            tracing::info!("the feed takes over the open alerts of another threshold, in {}", path.display());
            fs::rename(path, state).and_then(|()| private_file(path)).map(drop).map_err(|error| unusable(state, &error))
        }
        several => Err(Error::Stuck(format!(
            "this webhook has had feeds of several other thresholds. Give --state with the file of the one that this \
             replaces, or with a new file: {}",
            Vec::from_iter(several.iter().map(|(path, _)| path.display().to_string())).join(", ")
        ))),
    }
}

/// The lock is on a file of its own, since the state's is replaced from time to time.
fn lock(state: &Path) -> io::Result<File> {
    let lock = File::create(state.with_added_extension("lock"))?;
    lock.try_lock().map_err(|_| io::Error::other("another feed is using it"))?;
    Ok(lock)
}

fn private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn unusable(path: &Path, error: &io::Error) -> Error {
    Error::Stuck(format!("cannot keep the feed's state in {}: {error}", path.display()))
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Place(Option<(String, String)>),
    Alert(VertexId, Option<Box<Entry>>),
}

struct StateFile {
    path: PathBuf,
    _lock: File,
    lines: usize,
    is_new: bool,
    place: Option<(String, String)>,
    entries: BTreeMap<VertexId, Entry>,
}

impl StateFile {
    fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let lock = lock(&path)?;
        let is_new = !path.try_exists()?;
        let text = if is_new { Vec::new() } else { fs::read(&path)? };
        let mut state = Self { path, _lock: lock, lines: 0, is_new, place: None, entries: BTreeMap::new() };
        // A crash may cut the last line short, but never the first, which is written whole.
        let whole = text.split_inclusive(|&byte| byte == b'\n').enumerate();
        for (number, line) in whole.filter(|(number, line)| *number == 0 || line.ends_with(b"\n")) {
            let foreign = |_| io::Error::other(format!("line {} is damaged, or is not a feed's", number + 1));
            state.apply(serde_json::from_slice(line).map_err(foreign)?);
        }
        state.rewrite()?;
        Ok(state)
    }

    fn apply(&mut self, line: Line) {
        match line {
            Line::Place(place) => self.place = place,
            Line::Alert(id, Some(entry)) => drop(self.entries.insert(id, *entry)),
            Line::Alert(id, None) => drop(self.entries.remove(&id)),
        }
    }

    fn append(&mut self, lines: Vec<Line>) -> io::Result<()> {
        write_synced(File::options().append(true).open(&self.path)?, &lines)?;
        self.lines += lines.len();
        lines.into_iter().for_each(|line| self.apply(line));
        if self.lines > 2 * self.entries.len() + SPARE_LINES { self.rewrite() } else { Ok(()) }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let alerts = self.entries.iter().map(|(&id, entry)| Line::Alert(id, Some(Box::new(entry.clone()))));
        let lines = Vec::from_iter([Line::Place(self.place.clone())].into_iter().chain(alerts));
        let draft = self.path.with_added_extension("new");
        write_synced(private_file(&draft)?, &lines)?;
        fs::rename(draft, &self.path)?;
        self.lines = lines.len();
        self.path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }
}

fn write_synced(mut file: File, lines: &[Line]) -> io::Result<()> {
    file.write_all(String::from_iter(lines.iter().map(|line| json(line) + "\n")).as_bytes())?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(number: usize) -> Option<(String, String)> {
        Some((number.to_string(), "digest".into()))
    }

    #[test]
    fn the_file_stays_small_outlasts_a_torn_line_and_has_one_user() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("feeds/state");
        let mut state = StateFile::open(&path).unwrap();
        assert!(StateFile::open(&path).is_err_and(|error| error.to_string().contains("another feed")));
        state.append((0..3 * SPARE_LINES).map(|number| Line::Place(place(number))).collect()).unwrap();
        state.append(vec![Line::Place(place(7))]).unwrap();
        drop(state);
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(text.lines().count(), 2);
        fs::write(&path, text + r#"{"place":["8","#).unwrap();
        let state = StateFile::open(&path).unwrap();
        assert_eq!((state.is_new, state.place), (false, place(7)));
    }

    #[test]
    fn a_wait_is_read_as_seconds_or_as_a_date() {
        let now = "2024-03-01T00:00:00Z".parse().unwrap();
        let wait = |text: &str| retry_after(&HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())]), now);
        let texts = ["12", "Fri, 01 Mar 2024 00:01:00 GMT", "999999", "Thu, 29 Feb 2024 00:00:00 GMT", "soon"];
        assert_eq!(texts.map(|text| wait(text).map(|it| it.as_secs())), [Some(12), Some(60), Some(3_600), None, None]);
    }

    #[test]
    fn a_file_that_is_no_feeds_is_refused_and_left_as_it_is() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "my notes").unwrap();
        assert!(StateFile::open(file.path()).is_err_and(|error| error.to_string().contains("line 1")));
        assert_eq!(fs::read_to_string(&file).unwrap(), "my notes");
    }
}
