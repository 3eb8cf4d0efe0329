//! All of `tidewater`, posing as one release or another. Building a second release for real would double the time of
//! a build, and this costs only a link.
//!
//! Under `up`, each node chooses its release when it starts, from a file beside the settings: `release-of-gateway`,
//! `release-of-coordinator`, or `release-of-replica-N` for a worker. The file holds one word:
//!
//! | Word | That release |
//! |---|---|
//! | `present`, or no file | Is this one, unchanged. |
//! | `reading` | Has new frames. It reads a new version of every format that replicas share, and writes the old one. |
//! | `writing` | Has new frames, and writes all those new versions. |
//!
//! The binary also has a program `degree`, which a replica gets wrong for as long as a file `fault-in-replica-N` exists.
//! If that holds `panic`, `hang` or `overflow`, the program does so. With `drop` it panics, and again when it is dropped.
//! With `engine` it makes the engine's own code panic. And `cdlp` has a scorer that always panics.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs};

use tidewater::builtin;
use tidewater::inquiry::{Inquiry, InquiryError, Json, ScoreSchema, Scorer};
use tidewater::model::format::OtherVersion;
use tidewater::programs::{Column, Meaning, Program, Row, Schema, Vertex, VertexContext, row};

/// Control records, update records, checkpoints, requests and responses.
const SHARED_FORMATS: [[u8; 4]; 5] = [*b"TWct", *b"TWup", *b"TWck", *b"TWrq", *b"TWrs"];
const FRAMES: [u8; 4] = *b"TWfr";
const NEW_VERSION: u8 = 200;

/// Counts a vertex's neighbours.
struct Degree {
    fault: Option<PathBuf>,
    is_spoilt: AtomicBool,
}

impl Drop for Degree {
    fn drop(&mut self) {
        assert!(!*self.is_spoilt.get_mut(), "spoilt");
    }
}

/// Its columns have names that the product also uses. Its score is the most recent calls that any neighbour has made.
struct Namesake;

impl Program for Namesake {
    type Value = u8;
    type Outcome = u8;

    const READS_ACTIVITY: bool = true;

    fn schema(&self) -> Schema {
        let columns = ["score", "matches"].map(|name| Column::new(name, Meaning::Number, 1)).into();
        Schema { name: "namesake".into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn start(&self, vertex: &impl Vertex) -> u8 {
        vertex.activity().recent().count() as u8
    }

    fn step(&self, _round: usize, vertex: &impl VertexContext<u8>) -> u8 {
        vertex.value()
    }

    fn finish(&self, vertex: &impl VertexContext<u8>) -> u8 {
        vertex.neighbours().map(|(_, calls)| calls).max().unwrap_or(0)
    }

    fn row(&self, calls: u8, _summary: &Row) -> Row {
        row([calls.into(), 7])
    }
}

fn descend(depth: u32) -> u32 {
    let frame = std::hint::black_box([depth; 64]);
    if depth == u32::MAX { 0 } else { descend(depth + 1) ^ std::hint::black_box(frame)[1] }
}

impl Program for Degree {
    type Value = u8;
    type Outcome = u32;

    fn schema(&self) -> Schema {
        let columns = vec![Column::new("degree", Meaning::Number, 4)];
        Schema { name: "degree".into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn start(&self, _vertex: &impl Vertex) -> u8 {
        0
    }

    fn step(&self, _round: usize, _vertex: &impl VertexContext<u8>) -> u8 {
        0
    }

    fn finish(&self, vertex: &impl VertexContext<u8>) -> u32 {
        let degree = vertex.neighbours().count() as u32;
        match self.fault.as_ref().and_then(|file| fs::read_to_string(file).ok()).as_deref() {
            None => degree,
            Some("panic") => panic!("too popular"),
            Some("drop") => {
                self.is_spoilt.store(true, Ordering::Relaxed);
                panic!("too popular")
            }
            Some("overflow") => descend(degree),
            Some("hang") => loop {
                std::thread::park();
            },
            Some("engine") => tidewater_exchange::SendBuffers::default().to(usize::MAX).len() as u32,
            Some(_) => degree + 1,
        }
    }

    fn row(&self, degree: u32, _summary: &Row) -> Row {
        row([degree.into()])
    }
}

struct Speechless;

#[async_trait::async_trait]
impl Scorer for Speechless {
    fn schema(&self) -> ScoreSchema {
        ScoreSchema {
            program: "cdlp",
            community: "label",
            score: "label",
            score_max: u64::MAX,
            mark: "label",
            plain_columns: 1,
            plain_ring_columns: 0,
            member_degree_max: 1,
        }
    }

    fn describe_ring(&self, _summary: &Row) -> Json {
        panic!("there are no rings")
    }

    async fn explain(&self, inquiry: &Inquiry, id: u64, _limit: usize) -> Result<Json, InquiryError> {
        inquiry.find(id).await?;
        panic!("lost for words")
    }
}

/// The new layout is the old one backwards, so nothing can read either as the other by luck.
fn new_version(tag: [u8; 4], is_written: bool) -> OtherVersion {
    fn reversed(payload: &[u8]) -> Vec<u8> {
        payload.iter().rev().copied().collect()
    }
    let write = if is_written { Some(reversed as fn(&[u8]) -> Vec<u8>) } else { None };
    OtherVersion { tag, version: NEW_VERSION, read: |payload| Ok(reversed(payload)), write }
}

/// This node's file with that prefix. Commands, and `up` itself, have none.
fn own_file(prefix: &str) -> Option<PathBuf> {
    let arguments = Vec::from_iter(env::args());
    let [_, role, flag, settings, rest @ ..] = &arguments[..] else { return None };
    let replica = rest.iter().find_map(|argument| argument.strip_prefix("--replica="));
    let owner = replica.map_or(role.clone(), |number| format!("replica-{number}"));
    (flag == "--config").then(|| PathBuf::from(settings).with_file_name(format!("{prefix}-{owner}")))
}

fn main() -> std::process::ExitCode {
    let release = own_file("release-of").map_or("reading".into(), |file| fs::read_to_string(file).unwrap_or_default());
    if matches!(&*release, "reading" | "writing") {
        let shared = SHARED_FORMATS.map(|tag| new_version(tag, release == "writing"));
        OtherVersion::accept(shared.into_iter().chain([new_version(FRAMES, true)]).collect());
    }
    let fault = own_file("fault-in");
    let catalog =
        builtin::catalog().with("degree", move |_| Ok(Degree { fault: fault.clone(), is_spoilt: false.into() }));
    let catalog = catalog.with("namesake", |_| Ok(Namesake));
    tidewater::main(catalog, builtin::scorers().with(Speechless))
}
