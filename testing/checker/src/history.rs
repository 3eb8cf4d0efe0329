//! All that the clients sent and got, in the order in which it happened.
//!
//! A batch enters the history before it is first sent, and an answer after it has arrived. So whatever stands before
//! a batch in the history really was over before that batch began. On disk, a history is gzipped lines of JSON.
#![allow(missing_docs)]

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use tidewater_model::{Batch, Edge, Time, VertexId};

use crate::Scoring;

/// Microseconds since the recorder started, by its own steady clock.
pub type Micros = u64;

/// A batch flags a subscriber of its own, its *receipt*, and its writer unflags that this many batches later.
pub const RECEIPT_BATCHES: usize = 40;

/// The score whose crossings the feed of alerts is asked for.
pub const ALERT_THRESHOLD: u64 = 100;

/// With several replicas, a superstep's last digit says whose it is.
pub fn replica_of(superstep: u64) -> u64 {
    superstep % 10
}

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// What the cluster held before the first batch. This alone is taken on the cluster's word.
    Start {
        gateways: Vec<String>,
        #[serde(default)]
        scoring: Scoring,
        window: Option<u32>,
        /// How many there are must not change during a history.
        replicas: usize,
        /// By the recorder's clock.
        unix_time: Time,
        cutoff: u64,
        edges: Vec<Edge>,
        flagged: Vec<VertexId>,
        #[serde(default)]
        cleared: Vec<VertexId>,
    },
    /// A batch is about to be sent for the first time.
    Sending {
        name: BatchName,
        at: Micros,
        batch: Batch,
    },
    /// It was refused for want of memory. This is told at once, since its writer may not be done for a long time.
    MemoryFull {
        name: BatchName,
    },
    /// Its writer is done with it: it was acknowledged, or the recording ended.
    Sent {
        name: BatchName,
        at: Micros,
        attempts: Vec<Attempt>,
    },
    Read(Read),
    Notice(Notice),
    End {
        at: Micros,
    },
}

/// A writer's `index`th batch. A writer has one batch under way at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchName {
    pub writer: usize,
    pub index: usize,
}

/// One `POST /v1/updates`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub gateway: usize,
    /// This was a copy with a bad row, which has to be refused whole.
    pub spoiled: bool,
    pub position: Result<u64, Failure>,
}

/// How a request can end without its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The connection was refused, so nothing was sent.
    Unreachable,
    /// It timed out or the connection broke.
    Silence(String),
    Refused {
        status: u16,
        retry_after: bool,
        body: String,
    },
    /// An answer came whole, but not in the documented shape.
    Garbled(String),
}

/// One read, or several exports from one pin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub gateway: usize,
    pub asked: Micros,
    pub answered: Micros,
    /// `min_superstep` and `min_cutoff`.
    pub at_least: Tag,
    /// Whether it brought a `min_superstep` at all, if only 0.
    pub has_floor: bool,
    pub question: Question,
    pub answer: Result<(Tag, Answer), Failure>,
}

/// The superstep that an answer names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub superstep: u64,
    pub cutoff: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Subscriber(VertexId),
    Receipt(BatchName, VertexId),
    Rings {
        limit: usize,
    },
    Status,
    /// One subscriber, by way of `POST /v1/lookup`.
    Lookup(VertexId),
    Suspects {
        limit: usize,
    },
    /// Every table, from one pin.
    Tables,
    /// The subscribers alone, with no pin.
    Subscribers,
    Screening(VertexId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing, for a 404.
    Subscriber(Option<Scores>),
    Rings(Vec<Ring>),
    Suspects(Vec<Scores>),
    Status {
        vertices: usize,
        edges: usize,
        moves: u64,
    },
    Tables(Tables),
    Subscribers(Vec<Held>),
    Screening {
        id: VertexId,
        score: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tables {
    pub subscribers: Vec<Held>,
    pub edges: Vec<Edge>,
    pub owners: Vec<(VertexId, u32)>,
    pub rings: Vec<Ring>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scores {
    pub id: VertexId,
    pub community: VertexId,
    /// Only `fraud` has this.
    #[serde(default)]
    pub risk: u64,
    /// Only `suspicion` has this.
    #[serde(default)]
    pub level: u64,
    pub score: u64,
}

/// A subscriber's scores, and the worker that says it holds the vertex.
pub type Held = (Scores, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ring {
    pub label: VertexId,
    pub score: u64,
    pub size: u64,
    pub flagged: u64,
}

/// One event of the feed of alerts, as the API writes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Notice {
    Alerts {
        superstep: u64,
        cutoff: u64,
        alerts: Vec<Crossing>,
    },
    /// A feed that is delayed says just as much of the supersteps that it has passed.
    #[serde(alias = "delayed")]
    Progress {
        superstep: u64,
    },
    Gap {
        after: u64,
        superstep: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Crossing {
    pub id: VertexId,
    pub score: u64,
    pub previous_score: u64,
}

impl Attempt {
    /// Whether it was refused for want of memory.
    pub fn found_memory_full(&self) -> bool {
        matches!(&self.position, Err(Failure::Refused { status: 429, body, .. }) if body.contains("memory"))
    }
}

impl Notice {
    /// How far the feed has come with this.
    pub fn superstep(&self) -> u64 {
        let (Self::Alerts { superstep, .. } | Self::Progress { superstep } | Self::Gap { superstep, .. }) = self;
        *superstep
    }
}

impl Question {
    /// Whether it is promised an answer even while a worker is lost.
    pub fn outlasts_a_loss(self) -> bool {
        matches!(self, Self::Subscriber(_) | Self::Receipt(..) | Self::Rings { .. } | Self::Status)
    }

    /// Exports are few and large. The other reads are many and small.
    pub fn is_export(self) -> bool {
        matches!(self, Self::Tables | Self::Subscribers)
    }
}

impl Read {
    /// The superstep that answered, if one did.
    pub fn tag(&self) -> Option<Tag> {
        self.answer.as_ref().ok().map(|(tag, _)| *tag)
    }
}

/// The events of a file of history.
pub fn load(path: &Path) -> io::Result<impl Iterator<Item = io::Result<Event>> + use<>> {
    let lines = BufReader::new(GzDecoder::new(File::open(path)?)).lines();
    Ok(lines.map(|line| Ok(serde_json::from_str(&line?)?)))
}

/// A file of history that is being written.
pub(crate) struct Transcript(BufWriter<GzEncoder<File>>);

impl Transcript {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self(BufWriter::new(GzEncoder::new(File::create(path)?, Compression::fast()))))
    }

    pub fn add(&mut self, event: &Event) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, event)?;
        self.0.write_all(b"\n")
    }

    pub fn close(self) -> io::Result<()> {
        self.0.into_inner()?.finish().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recorder passes over events that it cannot read, so these would go unjudged.
    #[test]
    fn a_delayed_feed_is_held_to_its_word() {
        let event = r#"{"type": "delayed", "superstep": 7, "health": {"state": "recovering"}}"#;
        assert!(matches!(serde_json::from_str(event), Ok(Notice::Progress { superstep: 7 })));
    }
}
