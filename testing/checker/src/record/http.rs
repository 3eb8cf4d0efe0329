//! The HTTP API as its documents describe it, with no retries, no failing over and no memory.

use std::fmt::Write;
use std::io::{BufRead, BufReader, ErrorKind};
use std::time::Duration;

use serde::Deserialize;
use tidewater_model::{Batch, Change, Edge, Source, VertexId};
use ureq::http::Response;
use ureq::{Agent, Body};

use super::reply::Reply;
use crate::Scoring;
use crate::history::{ALERT_THRESHOLD, Answer, Failure, Notice, Question, Ring, Scores, Tables, Tag};

/// Short, so that writers often give up on a batch that the cluster goes on to take.
const WRITE_PATIENCE: Duration = Duration::from_secs(5);
const READ_PATIENCE: Duration = Duration::from_secs(5);
const EXPORT_PATIENCE: Duration = Duration::from_secs(60);
/// A feed is dropped this soon, so that resuming it is tried all the time.
const FEED_PATIENCE: Duration = Duration::from_secs(2);
const WAIT_MS: u64 = 2000;

type Contents = (Vec<Edge>, Vec<VertexId>, Vec<VertexId>);

/// One gateway.
pub struct Gateway {
    url: String,
    token: Option<String>,
    agent: Agent,
}

impl Gateway {
    pub fn new(url: &str, token: Option<String>) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        let config = config.max_idle_connections(16).max_idle_connections_per_host(16);
        let agent = config.timeout_connect(Some(Duration::from_secs(2))).build().into();
        Self { url: url.trim_end_matches('/').into(), token, agent }
    }

    /// Sends updates as CSV, and gives their position.
    pub fn write(&self, csv: &str) -> Result<u64, Failure> {
        // Some calls are late on purpose, and a batch may be retried for longer than a short window.
        self.log("/v1/updates?take_old_calls=true", csv)
    }

    /// Closes a source's ids below a number, and gives the position of that.
    pub fn close(&self, source: &Source, below: u64) -> Result<u64, Failure> {
        self.log("/v1/sources/close", &format!(r#"{{"source": "{source}", "below": {below}}}"#))
    }

    fn log(&self, path: &str, body: &str) -> Result<u64, Failure> {
        #[derive(Deserialize)]
        struct Acknowledgement {
            position: u64,
        }
        Ok(self.request("POST", path, body, WRITE_PATIENCE)?.accepted()?.json::<Acknowledgement>()?.position)
    }

    pub fn read(&self, question: Question, at_least: Option<Tag>) -> Result<(Tag, Answer), Failure> {
        #[derive(Deserialize)]
        struct Rings {
            rings: Vec<Ring>,
        }
        #[derive(Deserialize)]
        struct Status {
            vertices: usize,
            edges: usize,
            moves: u64,
        }
        #[derive(Deserialize)]
        struct Found {
            #[serde(alias = "suspects")]
            subscribers: Vec<Scores>,
        }
        #[derive(Deserialize)]
        struct Screening {
            id: u64,
            score: u64,
        }
        let query = query(at_least);
        let get = |path: String| self.request("GET", &path, "", READ_PATIENCE);
        match question {
            Question::Subscriber(id) | Question::Receipt(_, id) => {
                let reply = get(format!("/v1/subscribers/{id}?{query}"))?;
                if reply.status == 404 {
                    return Ok((reply.tag_twice()?, Answer::Subscriber(None)));
                }
                let reply = reply.accepted()?;
                Ok((reply.tag_twice()?, Answer::Subscriber(Some(reply.json()?))))
            }
            Question::Screening(id) => {
                let reply = get(format!("/v1/screen/{id}?{query}"))?.accepted()?;
                let Screening { id, score } = reply.json()?;
                Ok((reply.tag_twice()?, Answer::Screening { id, score }))
            }
            Question::Rings { limit } => {
                let reply = get(format!("/v1/rings?limit={limit}&{query}"))?.accepted()?;
                Ok((reply.tag_twice()?, Answer::Rings(reply.json::<Rings>()?.rings)))
            }
            Question::Status => {
                let reply = get(format!("/v1/status?{query}"))?.accepted()?;
                let Status { vertices, edges, moves } = reply.json()?;
                Ok((reply.tag_twice()?, Answer::Status { vertices, edges, moves }))
            }
            Question::Lookup(id) => {
                let (path, ids) = (format!("/v1/lookup?{query}"), format!(r#"{{"ids": [{id}]}}"#));
                let reply = self.request("POST", &path, &ids, READ_PATIENCE)?.accepted()?;
                Ok((reply.tag_twice()?, Answer::Subscriber(reply.json::<Found>()?.subscribers.pop())))
            }
            Question::Suspects { limit } => {
                let reply = get(format!("/v1/suspects?limit={limit}&{query}"))?.accepted()?;
                Ok((reply.tag_twice()?, Answer::Suspects(reply.json::<Found>()?.subscribers)))
            }
            Question::Subscribers => {
                let reply = self.export("subscribers", &query)?;
                Ok((reply.tag()?, Answer::Subscribers(reply.subscribers()?)))
            }
            Question::Tables => self.pinned(at_least, |pin| {
                Ok(Answer::Tables(Tables {
                    subscribers: pin("subscribers")?.subscribers()?,
                    edges: pin("edges")?.rows()?,
                    owners: pin("owners")?.rows()?,
                    rings: pin("rings")?.rows()?,
                }))
            }),
        }
    }

    /// The feed of alerts, for a moment or until it breaks.
    pub fn alerts(&self, after: Option<u64>) -> impl Iterator<Item = Notice> + use<> {
        let after = after.map_or(String::new(), |superstep| format!("&after={superstep}"));
        let response = self.open("GET", &format!("/v1/alerts?threshold={ALERT_THRESHOLD}{after}"), "", FEED_PATIENCE);
        let lines =
            response.into_iter().flat_map(|response| BufReader::new(response.into_body().into_reader()).lines());
        let (mut told, mut place) = (0, 0);
        lines.map_while(Result::ok).filter_map(move |line| {
            if let Some(id) = line.strip_prefix("id:") {
                told = std::mem::replace(&mut place, id.rsplit_once(':')?.1.parse().ok()?);
            }
            // Only its id has the number of the replica that tells an alert. Its own number must follow the last id, and be
            // no higher than its id, of the same cutoff. Otherwise it is recorded as 0, which is out of order.
            Some(match serde_json::from_str(line.strip_prefix("data:")?).ok()? {
                Notice::Alerts { superstep, cutoff, alerts } => {
                    let fits = (told + 1..=place).contains(&superstep) && superstep / 1000 == place / 1000;
                    Notice::Alerts { superstep: if fits { place } else { 0 }, cutoff, alerts }
                }
                other => other,
            })
        })
    }

    /// The cluster's score, its window in seconds, and how many replicas it has.
    pub fn settings(&self) -> Result<(Scoring, Option<u32>, usize), Failure> {
        #[derive(Deserialize)]
        struct Status {
            window_s: Option<u32>,
            replicas: Vec<serde::de::IgnoredAny>,
            programs: Vec<serde_json::Value>,
        }
        let status: Status = self.request("GET", "/v1/status", "", READ_PATIENCE)?.accepted()?.json()?;
        let first = status.programs.first().and_then(|program| Scoring::deserialize(&program["name"]).ok());
        let scoring = first.ok_or(Failure::Garbled("the first program is neither suspicion nor fraud".into()))?;
        Ok((scoring, status.window_s, status.replicas.len()))
    }

    /// The edges, the flagged subscribers and the cleared ones.
    pub fn graph(&self, at_least: Tag) -> Result<(Tag, Contents), Failure> {
        #[derive(Deserialize)]
        struct Row {
            id: VertexId,
        }
        let ids = |reply: Reply| Ok(reply.rows()?.into_iter().map(|Row { id }| id).collect());
        self.pinned(Some(at_least), |pin| Ok((pin("edges")?.rows()?, ids(pin("flags")?)?, ids(pin("cleared")?)?)))
    }

    /// Pins a superstep, and lends `take` a way to export its tables.
    fn pinned<T>(
        &self,
        at_least: Option<Tag>,
        take: impl FnOnce(&dyn Fn(&str) -> Result<Reply, Failure>) -> Result<T, Failure>,
    ) -> Result<(Tag, T), Failure> {
        #[derive(Deserialize)]
        struct Pin {
            pin: String,
        }
        let reply = self.request("POST", &format!("/v1/pins?{}", query(at_least)), "", READ_PATIENCE)?.accepted()?;
        let (tag, Pin { pin }) = (reply.tag_twice()?, reply.json()?);
        let taken = take(&|table| match self.export(table, &format!("pin={pin}")) {
            Ok(reply) if reply.tag != Some(tag) => {
                Err(Failure::Garbled(format!("a pin of {tag:?} gave {table} of {:?}", reply.tag)))
            }
            Err(Failure::Refused { status: 404 | 410, .. }) => Err(Failure::Silence("the pin was lost".into())),
            other => other,
        });
        // A pin that cannot be released lapses by itself.
        drop(self.request("DELETE", &format!("/v1/pins/{pin}"), "", READ_PATIENCE));
        Ok((tag, taken?))
    }

    fn export(&self, table: &str, query: &str) -> Result<Reply, Failure> {
        self.request("GET", &format!("/v1/export/{table}?{query}"), "", EXPORT_PATIENCE)?.accepted()
    }

    fn request(&self, method: &str, path: &str, body: &str, patience: Duration) -> Result<Reply, Failure> {
        self.open(method, path, body, patience).and_then(Reply::receive).map_err(|error| match error {
            ureq::Error::Io(error) if error.kind() == ErrorKind::ConnectionRefused => Failure::Unreachable,
            other => Failure::Silence(other.to_string()),
        })
    }

    fn open(&self, method: &str, path: &str, body: &str, patience: Duration) -> Result<Response<Body>, ureq::Error> {
        let mut request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let kind = if body.starts_with('{') { "application/json" } else { "text/csv" };
        let request = self.agent.configure_request(request.header("Content-Type", kind).body(body)?);
        self.agent.run(request.timeout_global(Some(patience)).build())
    }
}

fn query(at_least: Option<Tag>) -> String {
    let floor = |Tag { superstep, cutoff }| format!("&min_superstep={superstep}&min_cutoff={cutoff}");
    format!("wait_ms={WAIT_MS}{}", at_least.map(floor).unwrap_or_default())
}

/// The body of a write.
pub fn csv(batch: &Batch) -> String {
    let mut text = String::from("source,seq,op,src,dst,weight,time\n");
    for update in &batch.updates {
        _ = write!(text, "{},{},", batch.sources[usize::from(update.source)], update.seq);
        _ = match update.change {
            Change::Insert(Edge { src, dst, weight, time }) => writeln!(text, "insert,{src},{dst},{weight},{time}"),
            Change::Expire { src, dst } => writeln!(text, "expire,{src},{dst},,"),
            Change::Flag(id) => writeln!(text, "flag,{id},,,"),
            Change::Clear(id) => writeln!(text, "clear,{id},,,"),
            Change::Unflag(id) => writeln!(text, "unflag,{id},,,"),
            Change::MarkIf { .. } | Change::Forget(_) => unreachable!("the load has no conditional marks or forgets"),
        };
    }
    text
}
