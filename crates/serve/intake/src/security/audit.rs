//! The audit log: lines of JSON that say who read or changed what.
//!
//! It is the only log that names subscribers, so it has a file of its own. What is rare gets a line each time. That is
//! synced before its action, and an action whose line cannot be written is refused; so a line may stand for a request
//! that then failed or was a retry. Later lines say what became of marks. What is frequent is counted, so that the
//! file grows with time and not with traffic.

mod counts;
mod file;
mod marks;
mod outcomes;
mod pending;

use std::convert::Infallible;
use std::fs::File;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tidewater_frontend::Reader;
use tidewater_host::Log;
use tidewater_model::{Position, Source, Superstep, Time, VertexId};

use self::counts::{Activity, Count, Counts, Subject};
use self::file::{AuditFile, Durability};
pub use self::marks::SentMarks;
use self::marks::{MarkLine, PendingMarks};
use self::outcomes::{Queue, search, skipped_among};
use self::pending::{NewNote, PendingNotes};
use super::Caller;
use super::file_error::FileError;
use super::tokens::Role;
use crate::limits::{AUDIT_COUNT_PERIOD, Allowance};
use crate::refusal::Refusal;
use crate::wall_clock::unix_time;

/// How often counts are looked at, to see which are due.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// From its start, a gateway's lines wait so long for a date by another clock than its own.
const CLOCKS_WAIT: Duration = Duration::from_secs(2);
const CLOCKS_POLL: Duration = Duration::from_millis(5);

/// An append that was given up may still reach the log, so its record is looked for so often, with such pauses.
const SEARCHES_MAX: u32 = 60;
const SEARCH_PAUSE: Duration = Duration::from_secs(1);

/// What a request asked for, without anything that names a subscriber.
pub type Route<'a> = (&'a Method, &'a str);

/// Something that must be accounted for.
#[derive(Serialize)]
#[serde(tag = "action", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Action<'a> {
    Flag(MarkLine<'a>),
    Clear(MarkLine<'a>),
    Unflag(MarkLine<'a>),
    Forget(MarkLine<'a>),
    Skipped(MarkLine<'a>),
    Applied { request: &'a str, position: Position, marks: usize },
    Withdrawn { request: &'a str },
    Unknown { request: &'a str, position: Option<Position> },
    Expire { edges: u64 },
    Request { route: &'a str, requests: u64, answer_bytes: u64 },
    Refused { route: &'a str, status: u16, requests: u64 },
    Administer { route: &'a str },
    Export { table: &'a str, superstep: Superstep },
    Query { sql: &'a str, superstep: Superstep },
    Evidence { label: VertexId, members: usize, superstep: Superstep },
    Skip { position: Position, accept_loss: bool },
    ExportLog { cutoff: Position },
    Retire { worker: &'a str, retired: bool },
    HandOver { source: &'a Source, token: &'a str },
    CloseIds { source: &'a Source, below: Option<u64>, runs: usize, span: Option<(u64, u64)> },
    UndoImport { file: &'a str, source: &'a Source, rows: u64, accept_loss: bool },
    SwitchProgram { program: &'a str, on: bool },
    Advance { until: &'a str, forget_leaps: bool },
    CreateRule { rule: &'a str, when: &'a str, until: Option<&'a str> },
    DropRule { rule: &'a str },
    CapMigration { bytes_per_s: Option<u64> },
}

/// How the requests to a route are accounted for.
#[derive(Debug, PartialEq, Eq)]
enum Policy {
    /// Not here: they show nothing of the graph, or their handler records each with its particulars.
    Exempt,
    /// They are counted, and never wait for the file, since calls and scores must flow whatever becomes of it.
    Counted,
    /// They are counted, and a caller's first must be in the file before it is served.
    CountedAfterFirst,
    /// Each must be in the file before it is served.
    Each,
}

impl Policy {
    /// Only exceptions are named, so a new route is audited unless someone decides otherwise.
    fn of(route: &str, needed: Role) -> Self {
        match route {
            "/metrics" | "/v1/status" | "/v1/timeline" | "/v1/pins/{pin}" => Self::Exempt,
            "/v1/export/{table}" | "/v1/log" | "/v1/admin/retire" | "/v1/admin/migration" => Self::Exempt,
            "/v1/subscribers/{id}" | "/v1/updates" | "/v1/sources" | "/v1/sources/reserve" => Self::Counted,
            "/v1/screen/{id}" | "/v1/admin/shadow" | "/v1/region" => Self::Counted,
            "/v1/admin/objects" | "/v1/admin/indexes" => Self::CountedAfterFirst,
            _ if needed == Role::Admin => Self::Each,
            _ if needed == Role::Writer => Self::Counted,
            _ => Self::CountedAfterFirst,
        }
    }
}

#[derive(Serialize)]
struct Line<'a> {
    time: u32,
    who: Option<&'a str>,
    from: IpAddr,
    #[serde(flatten)]
    action: Action<'a>,
}

/// A gateway's record of who has done what.
pub struct AuditLog {
    file: AuditFile,
    counts: Mutex<Counts>,
    notes: Option<PendingNotes>,
    /// The marks whose records are yet to be found in the log,
    sought: Queue,
    /// and those about which the leader is yet to be asked.
    logged: Queue,
    /// Knows the cluster's time, once the gateway has joined.
    reader: OnceLock<Reader>,
    opened: Instant,
}

/// Marks whose lines are in the file. Once this is dropped their outcome follows, however their request has ended.
pub struct AwaitedMarks<'a> {
    audit: &'a AuditLog,
    marks: Option<PendingMarks>,
}

impl AwaitedMarks<'_> {
    /// Spares the search for their record.
    pub fn logged_at(mut self, position: Position) {
        if let Some(marks) = self.marks.take() {
            self.audit.logged.push(PendingMarks { position: Some(position), ..marks });
        }
    }
}

impl Drop for AwaitedMarks<'_> {
    fn drop(&mut self) {
        if let Some(marks) = self.marks.take() {
            self.audit.sought.push(marks);
        }
    }
}

/// One caller's requests to a route whose policy is to count them.
pub struct RequestCounter(Subject);

impl RequestCounter {
    /// Counts one caller's requests to one route.
    pub fn new(caller: &Caller, (method, path): Route<'_>) -> Self {
        assert_eq!(Policy::of(path, Role::Reader), Policy::Counted);
        Self(Subject::new(caller, Activity::Requests(format!("{method} {path}"))))
    }
}

impl AuditLog {
    /// Opens the file, or makes it.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let file = AuditFile::open(path).map_err(|why| FileError::new(path, why))?;
        // The file may be writable in a folder that is not.
        let notes = PendingNotes::open(path, File::sync_data).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot make a folder beside the audit file, so a crash may leave outcomes out of it");
            None
        });
        let sought = Queue::default();
        if let Some(notes) = &notes {
            notes.inherit().map_err(|why| FileError::new(path, why))?.into_iter().for_each(|marks| sought.push(marks));
        }
        Ok(Self {
            file,
            counts: Mutex::default(),
            notes,
            sought,
            logged: Queue::default(),
            reader: OnceLock::new(),
            opened: Instant::now(),
        })
    }

    /// The date of all that is accounted for. Only if no other node's clock can be read is this gateway's believed.
    pub fn now(&self) -> Time {
        self.reader.get().and_then(Reader::likely_time).unwrap_or_else(unix_time)
    }

    /// A gateway that has just started is given a moment to read the other nodes' clocks.
    async fn await_clocks(&self) {
        while self.opened.elapsed() < CLOCKS_WAIT && self.reader.get().and_then(Reader::likely_time).is_none() {
            tokio::time::sleep(CLOCKS_POLL).await;
        }
    }

    /// Whether the last attempt to write to the file failed, or is overdue.
    pub fn is_failing(&self) -> bool {
        self.file.is_failing()
    }

    /// Serves a request, and accounts for it as its route's `Policy` says.
    pub async fn around<Answering: Future<Output = Response>>(
        &self,
        caller: &Caller,
        needed: Role,
        path: &str,
        request: Request,
        next: impl FnOnce(Request) -> Answering,
    ) -> Result<Response, Refusal> {
        let (policy, route) = (Policy::of(path, needed), format!("{} {path}", request.method()));
        match policy {
            Policy::Exempt => return Ok(next(request).await),
            Policy::Each => {
                self.record(caller, vec![Action::Administer { route: &route }]).await?;
                return Ok(next(request).await);
            }
            Policy::Counted | Policy::CountedAfterFirst => {}
        }
        let subject = Subject::new(caller, Activity::Requests(route));
        let one = Count { times: 1, bytes: 0 };
        if policy == Policy::CountedAfterFirst && (self.is_failing() || !self.counts.lock().knows(&subject)) {
            self.write(caller, vec![subject.action(one)], None, Durability::Written).await?;
            self.counts.lock().add(&subject, Count::default(), Instant::now() + AUDIT_COUNT_PERIOD);
        } else {
            self.counts.lock().add(&subject, one, Instant::now());
        }
        let response = next(request).await;
        self.counts.lock().add(
            &subject,
            Count { times: 0, bytes: response.body().size_hint().lower() },
            Instant::now(),
        );
        Ok(response)
    }

    /// Counts a request that has been answered without [`Self::around`].
    pub fn count_request(&self, counter: &RequestCounter, answer_bytes: u64) {
        let now = Instant::now();
        self.counts.lock().add(&counter.0, Count { times: 1, bytes: answer_bytes }, now);
    }

    /// Counts a request that was refused for its token. `who` is nobody if that was missing or unknown.
    pub fn count_refusal(&self, who: Option<Arc<str>>, from: IpAddr, (method, path): Route<'_>, status: StatusCode) {
        if matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            // A stranger may make up any number of methods.
            let method =
                if [Method::GET, Method::POST, Method::DELETE].contains(method) { method.as_str() } else { "*" };
            let subject = Subject::refusal(who, from, format!("{method} {path}"), status.as_u16());
            self.counts.lock().add(&subject, Count { times: 1, bytes: 0 }, Instant::now());
        }
    }

    /// Counts edges that a caller is expiring. A stream may hold any number, and the log says which they were.
    pub fn count_expiries(&self, caller: &Caller, edges: u64) {
        if edges > 0 {
            let subject = Subject::new(caller, Activity::Expiries);
            self.counts.lock().add(&subject, Count { times: edges, bytes: 0 }, Instant::now());
        }
    }

    /// Writes and syncs a line for each action, within the caller's allowance.
    pub async fn record(&self, caller: &Caller, actions: Vec<Action<'_>>) -> Result<(), Refusal> {
        self.write(caller, actions, None, Durability::Synced).await
    }

    /// The same for marks that are about to be logged, in a `record` that comes `after` some position. If the file takes
    /// their lines too late, it says that they were not.
    pub async fn record_marks(
        &self,
        caller: &Caller,
        sent: SentMarks,
        record: &[u8],
        after: Position,
    ) -> Result<AwaitedMarks<'_>, Refusal> {
        let marks = PendingMarks::new(caller.name.as_deref(), caller.address, sent, record, after);
        self.write(caller, marks.sent.actions(), Some(&marks), Durability::Synced).await?;
        Ok(AwaitedMarks { audit: self, marks: Some(marks) })
    }

    async fn write(
        &self,
        caller: &Caller,
        actions: Vec<Action<'_>>,
        marks: Option<&PendingMarks>,
        durability: Durability,
    ) -> Result<(), Refusal> {
        if actions.is_empty() {
            return Ok(());
        }
        self.await_clocks().await;
        let lines = self.encode_for(caller, actions);
        let withdrawal = self.encode_for(caller, marks.map(|marks| marks.sent.withdrawal()));
        let bytes = lines.len();
        caller.account.spend(Allowance::AuditLog, bytes)?;
        let writing = async {
            let noting = self.notes.as_ref().zip(marks).map(|(notes, marks)| notes.add(marks));
            let note = OptionFuture::from(noting).await.transpose()?;
            self.file.append_in_time(lines, withdrawal, durability).await?;
            note.into_iter().for_each(NewNote::keep);
            Ok(())
        };
        writing.await.map_err(|why| {
            caller.account.refund(Allowance::AuditLog, bytes);
            unwritable(why)
        })
    }

    /// Asks the leader what became of marks, and writes that, through any outage of the workers or the file.
    pub async fn keep_writing_outcomes(&self, reader: &Reader) -> Infallible {
        self.reader.get_or_init(|| reader.clone());
        loop {
            let mut logged = self.logged.take().await;
            let [repeats, unmet] = skipped_among(reader, &logged).await;
            let mut lines = Vec::new();
            for marks in &mut logged {
                marks
                    .position
                    .take_if(|position| reader.control().read(|state| state.skipped().contains_key(position)));
                let actions = marks.outcome(&repeats, &unmet).into_iter();
                lines.extend(self.encode(actions.map(|action| (marks.who.as_deref(), marks.from, action))));
            }
            let durability = loop {
                match self.file.append_and_sync(lines.clone()).await {
                    Ok(durability) => break durability,
                    Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
                }
            };
            if let (Some(notes), Durability::Synced) = (&self.notes, durability) {
                notes.remove(&logged).await;
            }
        }
    }

    /// Looks in the log for the marks whose appends nobody saw end.
    pub async fn keep_seeking_marks(&self, log: &dyn Log) -> Infallible {
        loop {
            let mut sought = self.sought.take().await;
            if let Err(error) = search(log, &mut sought).await {
                tracing::debug!(%error, "cannot look for marks in the log");
            }
            for marks in sought {
                let is_settled = marks.position.is_some() || marks.searches >= SEARCHES_MAX;
                if is_settled { &self.logged } else { &self.sought }.push(marks);
            }
            tokio::time::sleep(SEARCH_PAUSE).await;
        }
    }

    /// Writes counts as they fall due. Those that the file refuses are kept until it takes them.
    pub async fn keep_writing_counts(&self) -> Infallible {
        self.await_clocks().await;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let due = self.counts.lock().take_due(Instant::now());
            if !due.is_empty() && self.file.append(self.encode_counts(&due)).await.is_err() {
                let mut counts = self.counts.lock();
                due.iter().for_each(|(subject, count)| counts.add(subject, *count, Instant::now()));
            }
        }
    }

    /// Writes all counts, for a gateway that is stopping. It blocks.
    pub fn write_last_counts(&self) {
        let due = self.counts.lock().take_due(Instant::now() + AUDIT_COUNT_PERIOD);
        if let Err(error) = self.file.append_blocking(self.encode_counts(&due)) {
            tracing::error!(%error, "the last counts are missing from the audit log");
        }
    }

    fn encode_counts(&self, counts: &[(Subject, Count)]) -> Vec<u8> {
        self.encode(
            counts.iter().map(|(subject, count)| (subject.who.as_deref(), subject.from, subject.action(*count))),
        )
    }

    fn encode_for<'a>(&self, caller: &'a Caller, actions: impl IntoIterator<Item = Action<'a>>) -> Vec<u8> {
        self.encode(actions.into_iter().map(|action| (caller.name.as_deref(), caller.address, action)))
    }

    fn encode<'a>(&self, actions: impl Iterator<Item = (Option<&'a str>, IpAddr, Action<'a>)>) -> Vec<u8> {
        let (mut lines, time) = (Vec::new(), self.now());
        for (who, from, action) in actions {
            serde_json::to_writer(&mut lines, &Line { time, who, from, action }).expect("plain data always serialises");
            lines.push(b'\n');
        }
        lines
    }
}

fn unwritable(why: std::io::Error) -> Refusal {
    Refusal::unavailable(format!("this gateway cannot write its audit log: {why}"))
}

#[cfg(test)]
mod tests {
    use tidewater_model::{Batch, Change};

    use super::*;
    use crate::budget::{Budgets, Holder};
    use crate::limits::TOKEN_REQUEST_RATE;

    #[test]
    fn a_route_that_nobody_thought_about_is_audited() {
        assert_eq!(Policy::of("/v1/new", Role::Reader), Policy::CountedAfterFirst);
        assert_eq!(Policy::of("/v1/new", Role::Writer), Policy::Counted);
        assert_eq!(Policy::of("/v1/new", Role::Admin), Policy::Each);
    }

    #[test]
    fn what_an_import_asks_first_does_not_wait_for_the_file() {
        assert_eq!(Policy::of("/v1/region", Role::Reader), Policy::Counted);
    }

    #[tokio::test]
    async fn an_action_waits_for_its_line_to_be_synced_and_a_count_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.log");
        let file = AuditFile::open_with(&path, |_| Err(std::io::Error::other("no sync"))).unwrap();
        let audit = AuditLog { file, ..AuditLog::open(&path).unwrap() };
        let account = Budgets::new(TOKEN_REQUEST_RATE).account(Holder::Everyone);
        let caller = Caller::without_token([127, 0, 0, 1].into(), account);
        assert!(audit.record(&caller, vec![Action::ExportLog { cutoff: 1 }]).await.is_err());
        assert!(audit.file.append(b"count\n".into()).await.is_ok());
    }

    #[tokio::test]
    async fn a_mark_gets_no_line_until_its_note_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.log");
        let mut audit = AuditLog::open(&path).unwrap();
        audit.notes = PendingNotes::open(&path, |_| Err(std::io::Error::other("no sync"))).unwrap();
        let account = Budgets::new(TOKEN_REQUEST_RATE).account(Holder::Everyone);
        let caller = Caller::without_token([127, 0, 0, 1].into(), account);
        let batch = Batch::numbered(Source::new("desk").unwrap(), 0, [Change::Flag(1)]);
        assert!(audit.record_marks(&caller, SentMarks::of(&batch, None).unwrap().unwrap(), b"", 0).await.is_err());
        assert_eq!(std::fs::read_to_string(path).unwrap(), "");
    }

    #[tokio::test]
    async fn an_outcome_whose_sync_fails_counts_as_written_and_not_as_synced() {
        let folder = tempfile::tempdir().unwrap();
        let file = AuditFile::open_with(&folder.path().join("audit.log"), |_| Err(std::io::Error::other("no sync")));
        assert!(file.unwrap().append_and_sync(b"outcome\n".into()).await.unwrap() == Durability::Written);
    }

    #[tokio::test]
    async fn a_file_that_cannot_be_synced_at_all_will_do() {
        let file = AuditFile::open_with(Path::new("/dev/null"), File::sync_data).unwrap();
        let outcome = file.append_in_time(b"line\n".into(), Vec::new(), Durability::Synced).await;
        assert!(outcome.as_ref().err().is_none_or(|error| error.kind() == std::io::ErrorKind::TimedOut), "{outcome:?}");
    }

    #[tokio::test]
    async fn lines_that_are_written_after_their_request_has_ended_are_withdrawn() {
        static DISK: Mutex<()> = Mutex::new(());
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.log");
        let file = AuditFile::open_with(&path, |_| {
            drop(DISK.lock());
            Ok(())
        })
        .unwrap();
        let append = |name: &str| {
            file.append_in_time(format!("{name}\n").into(), format!("not {name}\n").into(), Durability::Synced)
        };
        append("prompt").await.unwrap();
        {
            let _stall = DISK.lock();
            assert!(futures::FutureExt::now_or_never(append("stalled")).is_none());
        }
        // The second of these is queued after the withdrawal.
        for _ in 0..2 {
            file.append(Vec::new()).await.unwrap();
        }
        assert_eq!(std::fs::read_to_string(path).unwrap(), "prompt\nstalled\nnot stalled\n");
    }

    #[tokio::test]
    async fn lines_whose_request_ends_before_it_hears_of_them_or_whose_sync_fails_are_withdrawn() {
        static DISK: Mutex<()> = Mutex::new(());
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.log");
        let file = AuditFile::open_with(&path, |_| {
            drop(DISK.lock());
            Ok(())
        })
        .unwrap();
        let mut unheard = Box::pin(file.append_in_time("unheard\n".into(), "not unheard\n".into(), Durability::Synced));
        {
            let _stall = DISK.lock();
            assert!(futures::FutureExt::now_or_never(&mut unheard).is_none());
        }
        file.append(Vec::new()).await.unwrap();
        drop(unheard);
        file.append(Vec::new()).await.unwrap();

        let file = AuditFile::open_with(&path, |_| Err(std::io::Error::other("no sync"))).unwrap();
        file.append_in_time("unsynced\n".into(), "not unsynced\n".into(), Durability::Synced).await.unwrap_err();
        file.append(Vec::new()).await.unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), "unheard\nnot unheard\nunsynced\nnot unsynced\n");
    }

    #[tokio::test]
    async fn half_a_line_that_another_gateway_has_left_does_not_spoil_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit.log");
        let file = AuditFile::open(&path).unwrap();
        std::fs::write(&path, "whole\nha").unwrap();
        file.append(b"next\n".into()).await.unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), "whole\nha\nnext\n");
    }

    #[tokio::test]
    async fn a_file_that_is_renamed_keeps_its_lines_and_a_new_one_takes_the_rest() {
        let folder = tempfile::tempdir().unwrap();
        let [path, rotated] = ["audit.log", "audit.log.1"].map(|name| folder.path().join(name));
        let audit = AuditLog::open(&path).unwrap();
        assert!(audit.file.append(b"before\n".into()).await.is_ok());
        std::fs::rename(&path, &rotated).unwrap();
        assert!(audit.file.append(b"after\n".into()).await.is_ok());
        assert_eq!([rotated, path].map(|file| std::fs::read_to_string(file).unwrap()), ["before\n", "after\n"]);
    }
}
