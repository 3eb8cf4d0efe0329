//! What nodes can ask of each other. Every type here is part of the formats in `calls.rs`.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Host};
use tidewater_model::{ClusterId, Position, Rank, Superstep, VertexId};
use tidewater_programs::Row;

use crate::anchor::{Anchors, Doubt};
use crate::control::{EpochAssignment, Halt, SwitchOff};
use crate::epoch::Member;
use crate::log_fault::LogFault;
use crate::record_id::RecordId;
use crate::results::{
    BucketScores, BucketSet, News, PinId, PinMoment, PinnedQuery, Proof, Stamp, Stamped, Trigger, VertexResult,
};
use crate::rpc::{Request, ask, requests};
use crate::sickness::CheckResults;
use crate::sources::{SkippedMarks, SourcePage, SourceReport};
use crate::store::Finding;

/// A step of an epoch's exchanges. Every worker takes the same steps, so this one number says which superstep and which
/// round a frame belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Hop {
    pub epoch: u64,
    pub term: u64,
    /// Counted from 1 in each term.
    pub number: u64,
}

impl Hop {
    /// Whether both hops are counted from the same start.
    pub fn is_in_term_of(self, other: Self) -> bool {
        (self.epoch, self.term) == (other.epoch, other.term)
    }
}

requests! {
    /// What can be asked of a coordinator.
    enum ToCoordinator in to_coordinator {
        /// Answered as soon as there is a newer epoch than the worker knows, or else after a short wait. `cluster` is
        /// that of the epoch which it knows.
        Heartbeat { heartbeat: Box<crate::messages::Heartbeat>, cluster: Option<ClusterId> } -> HeartbeatReply;
        /// A standby asks this of the active one, and says how many workers it hears itself.
        Standing { heard_by_asker: Option<usize> } -> crate::messages::Standing;
        /// Whether the logs work for it just now, in the way in which they have failed the asker.
        IsFreeOf { fault: LogFault } -> bool;
        /// What its clocks say.
        Clock -> CoordinatorClock;
        /// Whom to ask about the store, as of its view of the control log. `None` if it has no view yet.
        Voters -> Option<crate::store::Voters>;
        /// What is in its store. `None` if the store does not answer.
        Search { search: crate::store::Search } -> crate::store::Vote;
        /// The worker of this name sends no heartbeats, because its store is not the cluster's.
        ForeignStore { name: String } -> ();
        /// Its zone, if it has been given one.
        Zone -> Option<String>;
        /// Whether the logs have all that the store knows of, and what the asker does: a control record that it has read,
        /// and the last write that it has acknowledged. The loss of that write halts the cluster.
        Compare { read: Option<RecordId>, last_write: Option<Anchors> } -> Result<(), Doubt>;
        /// The coordinators that its own settings list.
        Listed -> std::collections::BTreeSet<tidewater_host::Address>;
    }
}

/// What a coordinator's clocks say, and whose they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct CoordinatorClock {
    pub machine: String,
    /// Since 1970.
    pub unix_time: Duration,
    /// How long its machine had then been up.
    pub uptime: Duration,
}

/// How much a coordinator could do for the cluster. A standby takes over from one whose standing is lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    /// None count while it could claim no epoch for them.
    pub workers_heard: usize,
    /// Only consistency checks and the collection of chunks need the update log, so this comes second.
    pub appends_updates: bool,
    /// Whether it reaches the store, without which it collects nothing.
    pub can_collect: bool,
}

/// A worker's word that it is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Heartbeat {
    pub member: Member,
    /// See `WorkerConfig::build`.
    pub build: u64,
    /// The replica that it was started for. A spare has none.
    pub own_replica: Option<usize>,
    /// The replica whose epochs it follows, which is another's while it stands in there.
    pub replica: usize,
    /// The newest epoch that it knows.
    pub epoch: u64,
    /// How it stands in that epoch.
    pub term: TermReport,
    /// Why it has given up that epoch, if it has.
    pub trouble: Option<Trouble>,
    /// Whether the store now has an object that it could not read in that epoch, or the log that it halted on has changed.
    pub has_regained_object: bool,
    /// Whether it has read anything from the store in that epoch.
    pub has_read_store: bool,
    /// Whether readers may still need it: it is at work, or holds a pin, which outlasts its epoch.
    pub has_readers: bool,
    /// Its `memory_limit` in bytes, if it has one.
    pub memory_limit: Option<u64>,
    /// How long its supersteps are taking just now.
    pub pace: Duration,
    /// What its clock says, since 1970.
    pub unix_time: Duration,
    /// The coordinators in its settings.
    pub coordinators: Vec<Address>,
    pub checks: CheckResults,
}

/// What a coordinator needs to know of a worker in order to resize or repair its epoch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TermReport {
    /// The newest term that it knows.
    pub number: u64,
    /// Whether it owned no vertex after its last superstep of that term.
    pub is_empty: bool,
    /// How many vertices the whole graph had in its last superstep.
    pub graph_vertices: u64,
    /// Whether any worker's memory was full then.
    pub is_memory_full: bool,
    /// How many workers could have been refilled then.
    pub protected_workers: u64,
    /// Whether it has a graph with which to take part in a repair. It stays set after the worker has given up only if
    /// that has kept its graph, and is waiting for one.
    pub can_refill: bool,
    /// How long the others have waited for it at exchanges, in this epoch.
    pub late_milliseconds: u64,
    /// Set from when it stops for a repair until that is carried out, even by a worker that the repair has left out.
    pub kept: Option<KeptShare>,
}

/// The share of the graph that a worker has in memory, while no superstep is under way there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptShare {
    /// Whose it is.
    pub rank: Rank,
    /// The superstep that it is at, unless that has been settled, or another has been begun.
    pub staged: Option<Proof>,
    /// The one to which it can be undone.
    pub settled: Option<Proof>,
}

impl KeptShare {
    /// The superstep from which a repair goes on: the last that all `survivors` have staged.
    pub fn stable(survivors: impl IntoIterator<Item = Self>) -> Option<Proof> {
        survivors.into_iter().filter_map(|share| share.staged.or(share.settled)).min()
    }

    /// Whether it can go on from that superstep.
    pub fn has(&self, superstep: Proof) -> bool {
        [self.staged, self.settled].contains(&Some(superstep))
    }
}

impl Heartbeat {
    /// Whether the worker is a spare, or one of this replica's own.
    pub fn is_meant_for(&self, replica: usize) -> bool {
        self.own_replica.is_none_or(|own| own == replica)
    }
}

/// A coordinator's answer to a [`Heartbeat`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The coordinator's cluster, if that is not the worker's. One of the two has missed a rebuild or a restore.
    pub other_cluster: Option<ClusterId>,
    /// A replica, and a state in which that has a newer epoch than the worker knows, or other members.
    pub assignment: Option<(usize, EpochAssignment)>,
    /// Whether members should try their processors. All do or none, or their results could not be compared.
    pub is_trial_wanted: bool,
}

/// Why a worker has given up an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Trouble {
    pub reason: String,
    /// The name of a worker that it could not reach, or its own if it could reach none.
    pub suspect: Option<String>,
    /// Set if another epoch would only meet the same.
    pub ending: Option<Box<Ending>>,
}

/// What must be logged so that the next epoch does not meet the same trouble.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Ending {
    Halt(Halt),
    /// A program is at fault.
    Failure(SwitchOff),
}

/// What a worker says of itself to whoever probes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Pulse {
    pub incarnation: u64,
    /// What its clock says, since 1970.
    pub unix_time: Duration,
    /// How long its machine had then been up.
    pub uptime: Duration,
    /// Whether it takes part in the newest epoch that it knows, or else why not.
    pub at_work: Result<(), String>,
}

requests! {
    /// What can be asked of a worker.
    enum ToWorker in to_worker {
        /// The last hop that it has sent. It also repeats that to `asker`, behind any frames still on their way there.
        Progress { asker: Address, rank: usize } -> Hop;
        /// Answered once it has sent `asker` that frame again.
        Resend { asker: Address, asker_rank: usize, hop: Hop } -> ();
        /// News of a superstep after this one, or `None` after a while.
        Watch { after: Superstep, proof: Option<Proof> } -> Option<News>;
        /// Each vertex's results. `None` if it has nothing from that epoch which is recent enough.
        Vertices { proof: Proof, ids: Vec<VertexId> } -> Option<Stamped<Vec<Option<VertexResult>>>>;
        /// The head of a program's ranking, or likewise `None`.
        Ranking { proof: Proof, program: usize, limit: usize } -> Option<Stamped<Vec<Row>>>;
        /// The crossings up to the proof's superstep, or likewise `None`. With `searched`, only the rest of the next
        /// superstep's. It also says how long it has worked, unless one turn was enough.
        Crossings { proof: Proof, trigger: Trigger, after: Superstep, searched: Option<usize> }
            -> Option<(crate::results::CrossingSearch, Duration)>;
        /// Has the leader of the `known` epoch run a superstep that every worker pins. `None` if it refuses.
        Pin { known: Proof, moment: PinMoment } -> Option<(PinId, News)>;
        /// Keeps a pin for a while longer.
        RenewPin { pin: PinId } -> ();
        ReleasePin { pin: PinId } -> ();
        /// `None` if the pin is gone. Otherwise the query has a response of its own, so callers ask with [`AboutPin`].
        QueryPin { pin: PinId, query: PinnedQuery } -> Option<()>;
        /// Whether the logs work for it just now, in the way in which they have failed the asker.
        IsFreeOf { fault: LogFault } -> bool;
        /// A page of the leader's list of sources, as of this position or a later one. `None` after a while.
        Sources { position: Position, page: SourcePage } -> Option<(Position, Vec<SourceReport>)>;
        /// Likewise the marks that it skipped in these records.
        SkippedIn { positions: RangeInclusive<Position> } -> Option<(Position, SkippedMarks)>;
        /// Likewise those whose conditions failed. Only a record's conditional marks with new ids are numbered here.
        UnmetIn { positions: RangeInclusive<Position> } -> Option<(Position, SkippedMarks)>;
        /// Which run of the worker this is, its clock, and whether it is at work.
        Probe -> Pulse;
        /// What is in its store. `None` if the store does not answer.
        Search { search: crate::store::Search } -> Option<Finding>;
        /// Whether that run of a worker answers it at that address.
        CallBack { asker: Address, incarnation: u64 } -> bool;
        /// Asks the leader for a superstep numbered above this one, even with no updates.
        Pass { superstep: Superstep } -> ();
        /// News of a superstep that the control log has as complete, or of a later one of its epoch, with the layout.
        Completed { proof: Proof } -> Option<News>;
        /// Its latest checks, and the peer to which it has found its link slow. An asker that has found this link slow
        /// names itself, or to the other workers of its machine, the far end.
        Checks { slow_asker: Option<Member> } -> (CheckResults, Option<Member>);
        /// Whether its store has an object. The four `Store` requests are for a peer that cannot reach the store, and
        /// are answered with `None` if this worker cannot either.
        StoreContains { key: String } -> Option<bool>;
        /// The object, if its store has one.
        StoreGet { key: String, attempt: usize } -> Option<Option<bytes::Bytes>>;
        /// The names under a folder of its store.
        StoreList { folder: String } -> Option<Vec<String>>;
        /// Saves an object in its store.
        StorePut { key: String, object: bytes::Bytes } -> Option<()>;
        /// Answered after this long. The call fails at once if the worker dies meanwhile.
        Hold { time: Duration } -> ();
        /// Whether that run of a worker answers it within the limit.
        Reach { member: Member, limit: Duration } -> bool;
        /// Whether the leader has seen each of these updates' ids, and as of which position. `None` after a while.
        HasSeen { ids: Vec<(tidewater_model::Source, u64)> } -> Option<(Position, Vec<bool>)>;
        /// All that the leader knows of the sources, and as of which position. `None` after a while.
        CopySources -> Option<(Position, crate::sources::SourcesCopy)>;
        /// Since which superstep it has counted, and by threshold, how often an unflagged vertex's score has risen to it.
        Rises { proof: Proof, program: usize } -> Option<(Superstep, Vec<u64>)>;
        /// The scores that have changed `after` a superstep, unless they are more than `limit`. They go up to a completed
        /// superstep of that term if it can still tell, and otherwise to the next that it has staged. `None` after a while.
        ScoreChanges { buckets: BucketSet, after: Proof, through: Option<Stamp>, limit: usize }
            -> Option<crate::results::ScoreChanges>;
        /// The scores of those buckets, or of the first that have `limit` between them, and their completed superstep.
        /// `None` as for `Vertices`.
        Scores { proof: Proof, buckets: BucketSet, limit: u64 } -> Option<(Superstep, BucketScores)>;
        /// An object of a checkpoint, if it is in its cache. Replacements and the holders of tails ask for those.
        Cached { key: String } -> Option<bytes::Bytes>;
    }
}

impl Member {
    /// Whether this run of a worker answers a probe within the limit.
    pub async fn answers(&self, host: &Host, limit: Duration) -> bool {
        let pulse = ask(host, &self.address, &to_worker::Probe {}, limit).await;
        pulse.is_some_and(|pulse| pulse.incarnation == self.incarnation)
    }
}

/// One of the [`PinnedQuery`]s, addressed to a pin.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct AboutPin<Query> {
    pub pin: PinId,
    pub query: Query,
}

impl<T: DeserializeOwned + Send, Query> Request for AboutPin<Query>
where
    Query: Request<Envelope = PinnedQuery, Response = Option<T>>,
{
    type Envelope = ToWorker;
    type Response = Option<T>;

    fn into_envelope(self) -> ToWorker {
        to_worker::QueryPin { pin: self.pin, query: self.query.into_envelope() }.into_envelope()
    }
}
