//! What voters and clients send. Raft's messages are copied field by field into types of our own, so its protobuf
//! library never parses anything.

use bytes::Bytes;
use raft::prelude::{ConfState, Message, MessageType, Snapshot};
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, LogName, Quota};
use tidewater_model::Position;
use tidewater_model::format::{self, Format};
use tidewater_model::hash::checksum;

use crate::frame::{Frame, Marker, RecordId};
use crate::rules::{Anchoring, Point, Standing};
use crate::status::{Room, Status};

pub const ENVELOPE: Format = Format { name: "message between voters", tag: *b"TWqm", version: 2 };
pub const CALL: Format = Format { name: "request to a voter", tag: *b"TWqc", version: 3 };
pub const ANSWER: Format = Format { name: "voter's answer", tag: *b"TWqa", version: 2 };

/// Whether a message or a request is for a [`Voter`](crate::Voter), which may share its address with other services.
pub fn is_for_voter(bytes: &[u8]) -> bool {
    bytes.starts_with(&ENVELOPE.tag) || bytes.starts_with(&CALL.tag)
}

/// A cluster's name, as messages carry it.
pub fn cluster_tag(name: &str) -> u64 {
    checksum(0, name.as_bytes())
}

/// Like [`Format::encode`], in one allocation.
fn encode(format: Format, value: &impl Serialize, bulk_bytes: usize) -> Bytes {
    format.seal(256 + bulk_bytes, |bytes| format::append(bytes, value))
}

fn bulk_bytes(frames: &[Frame]) -> usize {
    frames.iter().map(|frame| frame.bytes().len() + 4).sum()
}

/// What a voter says of itself in every message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub seat: usize,
    pub address: Address,
    pub zone: Option<String>,
    /// A random number that no other start of any voter has.
    pub start: u64,
    /// Its ticks since then.
    pub clock: u64,
    pub origin: u64,
    pub term: u64,
    pub leads: bool,
    pub standing: Standing,
    pub end: Point,
    pub anchoring: Anchoring,
    /// The last committed entry that a client has allowed to be deleted.
    pub trim: Point,
    pub room: Room,
}

/// A message is from one start of a voter, and for one start of another. One without a body is a greeting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub cluster: u64,
    pub log: LogName,
    pub seats: usize,
    pub from: Profile,
    pub to_seat: usize,
    pub to_start: u64,
    /// The latest clock that the sender has heard from that start. It shows that the sender still hears it.
    pub echo: u64,
    /// It answers a stranger, and is not to be answered in turn.
    pub is_reply: bool,
    /// In a greeting, where the sender reaches each seat. So two replacements find each other.
    pub reached: Vec<Option<Address>>,
    pub body: Option<Body>,
}

impl Envelope {
    pub fn encode(&self) -> Bytes {
        encode(ENVELOPE, self, self.body.as_ref().map_or(0, |body| bulk_bytes(&body.frames)))
    }
}

/// The kinds of Raft's messages that voters exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    PreVote,
    PreVoteAnswer,
    Vote,
    VoteAnswer,
    Append,
    AppendAnswer,
    Heartbeat,
    HeartbeatAnswer,
    Snapshot,
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteAnswer, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteAnswer, MessageType::MsgRequestVoteResponse),
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendAnswer, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatAnswer, MessageType::MsgHeartbeatResponse),
    (Kind::Snapshot, MessageType::MsgSnapshot),
];

/// One of Raft's messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body {
    pub kind: Kind,
    pub term: u64,
    /// The entry before `frames`, a candidate's last, a snapshot's last, or the one that is acknowledged.
    pub at: Point,
    pub commit: Point,
    /// Present in a refusal. For an append, it is where the leader should try next.
    pub refusal: Option<u64>,
    pub frames: Vec<Frame>,
    /// All that a snapshot holds, since checkpoints have the state that the trimmed records made.
    pub markers: Vec<Marker>,
}

impl Body {
    pub fn new(kind: Kind, term: u64, at: Point) -> Self {
        Self { kind, term, at, commit: Point::default(), refusal: None, frames: Vec::new(), markers: Vec::new() }
    }

    pub fn of_message(message: &Message, markers: &[Marker]) -> Self {
        let (kind, _) = *KINDS.iter().find(|it| it.1 == message.msg_type).expect("Raft is asked to send no others");
        let mut body = Self::new(kind, message.term, Point { term: message.log_term, index: message.index });
        body.commit = Point { term: message.commit_term, index: message.commit };
        body.refusal = message.reject.then_some(message.reject_hint);
        body.frames.extend(message.entries.iter().map(Frame::of_entry));
        if kind == Kind::Snapshot {
            let snapshot = message.get_snapshot().get_metadata();
            (body.at, body.markers) = (Point { term: snapshot.term, index: snapshot.index }, markers.to_vec());
        }
        body
    }

    pub fn to_message(&self, from_seat: usize, to_seat: usize, seats: usize) -> Message {
        let mut message = Message {
            msg_type: KINDS[self.kind as usize].1,
            from: raft_id(from_seat),
            to: raft_id(to_seat),
            term: self.term,
            log_term: self.at.term,
            index: self.at.index,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.refusal.is_some(),
            reject_hint: self.refusal.unwrap_or(0),
            entries: self.frames.iter().map(Frame::to_entry).collect(),
            ..Message::default()
        };
        if self.kind == Kind::Snapshot {
            message.set_snapshot(snapshot(self.at, seats));
        }
        message
    }

    /// Whether a voter could have sent it. Raft panics on some that none could.
    pub fn is_well_formed(&self, seats: usize) -> bool {
        let mut before = self.at;
        let follows = |frame: &Frame| {
            let (before, at) = (std::mem::replace(&mut before, frame.at()), frame.at());
            before.index.checked_add(1) == Some(at.index) && (before.term.max(1)..=self.term).contains(&at.term)
        };
        self.term != 0
            && self.frames.iter().all(follows)
            && (self.kind != Kind::Snapshot || self.markers.len() == seats)
    }
}

pub fn raft_id(seat: usize) -> u64 {
    seat as u64 + 1
}

pub fn conf_state(seats: usize) -> ConfState {
    ConfState { voters: (0..seats).map(raft_id).collect(), ..ConfState::default() }
}

pub fn snapshot(at: Point, seats: usize) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (at.term, at.index);
    metadata.set_conf_state(conf_state(seats));
    snapshot
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub cluster: u64,
    pub log: LogName,
    /// That of the log which the caller has used so far, or 0.
    pub origin: u64,
    /// The seat to pass it on to, which the caller cannot reach itself.
    pub relay_to: Option<usize>,
    pub request: Request,
}

impl Call {
    pub fn encode(&self) -> Bytes {
        encode(CALL, self, if let Request::Append(append) = &self.request { append.payload.len() } else { 0 })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Status,
    Append(Append),
    /// Waits a while if there is nothing to read.
    Read {
        after: Position,
    },
    /// A read by a voter that is mending. Committed records will do from a voter in any standing.
    Fetch {
        after: Position,
    },
    Trim {
        before: Position,
    },
    Vouch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub id: RecordId,
    /// This was committed before the record was first sent, so any copy of it lies later.
    pub after: Position,
    /// With the term of the one leader that may judge it, so that the client knows whose refusal is the last word.
    pub quota: Option<(u64, Quota)>,
    pub payload: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<Status>),
    Appended(Position),
    Records {
        origin: u64,
        frames: Vec<Frame>,
        committed: Position,
    },
    Done,
    /// Another voter should be asked.
    Elsewhere,
    /// Too much is on its way to the disks.
    Busy,
    /// The leader does not remember far enough back to tell whether the record is a repeat.
    Forgotten,
    Refused(String),
    Trimmed,
    /// This voter's copy of the record is damaged.
    Damaged,
    /// This voter has another log than the caller's.
    Foreign,
    /// The record is not within its quota.
    OverQuota,
}

impl Answer {
    pub fn encode(&self) -> Bytes {
        encode(ANSWER, self, if let Self::Records { frames, .. } = self { bulk_bytes(frames) } else { 0 })
    }
}
