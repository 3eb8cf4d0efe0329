//! Making sure that a node's store is the cluster's.
//!
//! A share that failed to mount, a wrong bucket and a stale copy all take writes and give them back, and a copy has any
//! name or marker that the original had. So a node takes its own store's word for neither of the two things on which
//! data depends: that an object is saved, and that one is gone. Other nodes must find the same in theirs.

mod marks;
mod missing_objects;
mod voter_source;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_host::{Address, Host, Store, StoreError};
use tidewater_model::ClusterId;
use tidewater_protocol::epoch::Member;
use tidewater_protocol::messages::{to_coordinator, to_worker};
use tidewater_protocol::rpc::{ask, ask_all};
use tidewater_protocol::store::{Finding, Search, Vote, Voters, decide, is_tied, without_copies};

pub(crate) use self::marks::MARKS;
pub use self::marks::{adoption_key, mark_key};
pub use self::missing_objects::{Loss, MissingObjects, read_again};
use self::voter_source::VoterSource;
use crate::control::Control;
use crate::limits::store::{PROBE_LIMIT, SEARCH_LIMIT};

/// The machine of a coordinator that is sure to have every worker's store, whatever their machines are called.
pub const EVERY_MACHINE: &str = "*";

const FOREIGN: &str = "this node's store is not the cluster's (is the share mounted, and the bucket right?)";
const UNCONFIRMED: &str = "too few other nodes agree on what it holds; do they all reach the same store?";

/// A node's store, which fails as unavailable wherever the cluster's store would have answered differently.
///
/// ```
/// use tidewater_frontend::Frontend;
/// use tidewater_testkit::example_cluster;
/// use tidewater_host::{Host, MemoryCluster, Store};
///
/// let cluster = example_cluster(3);
/// let sound = cluster.block_on(Frontend::connect(cluster.host()))?.writer;
/// cluster.block_on(sound.control().until(|state| state.newest_epoch().cloned()))?;
/// cluster.block_on(sound.store().put("imports/a", "rows".into()))?;
///
/// // This node writes to a store that nobody else reads, and is not told that its object is saved.
/// let host = Host { store: MemoryCluster::default().host().store, ..cluster.host() };
/// let mistaken = cluster.block_on(Frontend::connect(host))?.writer;
/// assert!(cluster.block_on(mistaken.store().put("imports/b", "rows".into())).is_err());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct SharedStore {
    /// With the store as it is, unchecked.
    host: Host,
    voter_source: VoterSource,
    /// Workers whose word is enough, if they all have an object. That spares a large cluster a vote on each.
    verifiers: Mutex<Vec<Address>>,
    /// The verifiers must have this one too. Otherwise all their stores may have been replaced at once. So a node's
    /// first object is put to a vote.
    last_confirmed: Mutex<Option<String>>,
    /// An object that only one of the two stores has, while this node's is known to be foreign.
    mismatch: Mutex<Option<String>>,
}

impl SharedStore {
    /// For a node that follows the control log, and learns the voters from it.
    pub fn following(host: &Host, control: &Control) -> Self {
        Self::new(host, VoterSource::Log(control.clone()))
    }

    /// For a worker, which learns the voters from the coordinators.
    pub fn asking(host: &Host, coordinators: &[Address]) -> Self {
        Self::new(host, VoterSource::Coordinators(coordinators.into(), Default::default()))
    }

    fn new(host: &Host, voter_source: VoterSource) -> Self {
        Self {
            host: host.clone(),
            voter_source,
            verifiers: Mutex::default(),
            last_confirmed: Mutex::default(),
            mismatch: Mutex::default(),
        }
    }

    /// From now on, coordinators of any other cluster have no say in who votes.
    pub fn belong_to(&self, cluster: ClusterId) {
        self.voter_source.belong_to(cluster);
    }

    /// Names the workers that confirm what this node stores from now on.
    pub fn rely_on(&self, verifiers: Vec<Address>) {
        *self.verifiers.lock() = verifiers;
    }

    /// Whether other nodes have shown that this node's store is not the cluster's.
    pub fn is_foreign(&self) -> bool {
        self.mismatch.lock().is_some()
    }

    /// Whether this node's store takes an empty object. Nothing depends on it, so no other node is asked.
    pub async fn takes_write(&self, key: &str) -> bool {
        self.host.store.put(key, Bytes::new()).await.is_ok()
    }

    /// Succeeds if the cluster's store holds an object that this node's does.
    pub async fn confirm(&self, key: &str) -> Result<(), StoreError> {
        self.ask_others(key).await?;
        *self.last_confirmed.lock() = Some(key.into());
        Ok(())
    }

    async fn ask_others(&self, key: &str) -> Result<(), StoreError> {
        let checkpoint_keys = Vec::from_iter(self.last_confirmed.lock().clone());
        let (verifiers, is_first) = (self.verifiers.lock().clone(), checkpoint_keys.is_empty());
        let search = to_worker::Search { search: Search::new(key, checkpoint_keys) };
        let has_object =
            |finding: Option<Option<Finding>>| finding.flatten() == Some(Finding { has_object: true, lag: 0 });
        if !is_first
            && !verifiers.is_empty()
            && ask_all(&self.host, &verifiers, &search, SEARCH_LIMIT).await.into_iter().all(has_object)
        {
            return Ok(());
        }
        let voters = self.voters().await;
        if matches!(self.voter_source, VoterSource::Log(_)) && !self.hears_any(&voters.workers).await {
            return self.confirm_by_coordinator(key, voters).await;
        }
        let finding = self.compare(key, true, &voters).await?;
        marks::ensure_not_replaced(&*self.host.store, finding, &voters).await?;
        if is_first { marks::mark(&*self.host.store, &voters).await } else { Ok(()) }
    }

    async fn confirm_miss(&self, key: &str, outcome: Result<Bytes, StoreError>) -> Result<Bytes, StoreError> {
        if let Err(StoreError::Missing(_)) = outcome {
            self.compare(key, false, &self.voters().await).await?;
        }
        outcome
    }

    async fn hears_any(&self, workers: &[Member]) -> bool {
        let answers = workers.iter().map(|to| ask(&self.host, &to.address, &to_worker::Probe {}, PROBE_LIMIT));
        FuturesUnordered::from_iter(answers).any(async |answer| answer.is_some()).await
    }

    /// Writes are taken while workers are away. The coordinator is then the only voter. A fresh copy of the store has
    /// the newest checkpoint too, so its word counts only if it shares their machine, and with that their mount.
    async fn confirm_by_coordinator(&self, key: &str, voters: Voters) -> Result<(), StoreError> {
        let search = Search::new(key, voters.checkpoint_keys.clone());
        let votes = self.vote(&search, &Voters { workers: Vec::new(), ..voters.clone() }).await;
        let speaks_for_workers = |vote: &Vote| {
            vote.machine == EVERY_MACHINE || voters.workers.iter().all(|worker| worker.machine == vote.machine)
        };
        let is_confirmed =
            votes.iter().all(speaks_for_workers) && decide(&votes) == Some(Finding { has_object: true, lag: 0 });
        if is_confirmed { Ok(()) } else { Err(unavailable(UNCONFIRMED)) }
    }

    /// Succeeds if this store has the newest checkpoint, and no longer differs where it was found to. It writes nothing.
    pub async fn check(&self) -> Result<(), StoreError> {
        let voters = self.voters().await;
        let mismatch = self.mismatch.lock().clone();
        if let Some(key) = &mismatch
            && !self.agrees_with_all_who_answer(key, &voters).await
        {
            self.compare(key, self.host.store.contains(key).await?, &voters).await?;
        }
        if let Some(newest) = voters.checkpoint_keys.first()
            && !self.host.store.contains(newest).await?
        {
            let finding = self.compare(newest, false, &voters).await?;
            // While the log is whole, supersteps go on with any store that the nodes share.
            if voters.is_only_copy {
                marks::ensure_not_replaced(&*self.host.store, finding, &voters).await?;
            }
        }
        if mismatch.is_some() {
            tracing::info!("this node's store is the cluster's again");
            *self.mismatch.lock() = None;
        }
        Ok(())
    }

    /// The voters may be those of a dead epoch, which cannot be replaced while this node stays away. Fewer than a
    /// majority are enough to let it back, since whatever it then saves is still put to a full vote.
    async fn agrees_with_all_who_answer(&self, key: &str, voters: &Voters) -> bool {
        let search = Search::new(key, voters.checkpoint_keys.clone());
        let own = search.run(&*self.host.store).await;
        let findings = Vec::from_iter(self.vote(&search, voters).await.into_iter().map(|vote| vote.finding));
        own.is_some() && findings.contains(&own) && findings.iter().all(|found| found.is_none() || *found == own)
    }

    /// Succeeds if the cluster's store, like this one a moment ago, holds the object or does not.
    async fn compare(&self, key: &str, is_here: bool, voters: &Voters) -> Result<Finding, StoreError> {
        let search = Search::new(key, voters.checkpoint_keys.clone());
        let decided = decide(&self.vote(&search, voters).await);
        if let Some(finding) = decided.filter(|finding| finding.has_object == is_here) {
            return Ok(finding);
        }
        // Looking again, after the others have, tells another store from an object that was just saved or collected.
        let own = search.run(&*self.host.store).await.filter(|own| own.has_object == is_here);
        let own = own.ok_or_else(|| unavailable(UNCONFIRMED))?;
        if decided.is_some() {
            return Err(self.note_foreign(key, is_here));
        }
        // A store with no checkpoint at all is foreign however many use it, if a voter has one even after that.
        if own.lag == voters.checkpoint_keys.len()
            && let votes = self.vote(&search, voters).await
            && let Some(checkpoint_key) = votes.iter().find_map(|vote| voters.checkpoint_keys.get(vote.finding?.lag))
        {
            return Err(self.note_foreign(checkpoint_key, false));
        }
        Err(unavailable(UNCONFIRMED))
    }

    fn note_foreign(&self, key: &str, is_here: bool) -> StoreError {
        if self.mismatch.lock().replace(key.into()).is_none() {
            let difference = if is_here { "the other nodes cannot find" } else { "only other nodes can find" };
            tracing::error!("{FOREIGN}: {difference} {key}. It is not used until that is mended");
        }
        unavailable(FOREIGN)
    }

    async fn voters(&self) -> Voters {
        self.voter_source.voters(&self.host).await
    }

    /// What each voter finds, as far as is needed for a decision. In a tie, those with a copy of the store do not count.
    async fn vote(&self, search: &Search, voters: &Voters) -> Vec<Vote> {
        let votes = self.poll(search, voters, |votes| decide(votes).is_some()).await;
        let Some(cluster) = voters.cluster.filter(|_| is_tied(&votes)) else { return votes };
        let sealed_mark = Search { needs_seal: true, ..Search::new(&mark_key(cluster), Vec::new()) };
        without_copies(&votes, &self.poll(&sealed_mark, voters, |_| false).await).unwrap_or(votes)
    }

    async fn poll(&self, search: &Search, voters: &Voters, is_enough: fn(&[Vote]) -> bool) -> Vec<Vote> {
        let to_worker = to_worker::Search { search: search.clone() };
        let to_coordinator = to_coordinator::Search { search: search.clone() };
        let mut votes = Vec::new();
        let mut answers = FuturesUnordered::new();
        for Member { address, machine, .. } in &voters.workers {
            let voter = votes.len();
            let vote = |finding| Vote { machine: machine.clone(), finding };
            let answer = ask(&self.host, address, &to_worker, SEARCH_LIMIT);
            votes.push(vote(None));
            answers.push(answer.map(move |answer| Some((voter, vote(answer?)))).boxed());
        }
        if let Some(address) = &voters.coordinator {
            // Its answer names its machine. Until then it counts as one of its own, which only raises the majority.
            let voter = votes.len();
            let answer = ask(&self.host, address, &to_coordinator, SEARCH_LIMIT);
            votes.push(Vote { machine: address.to_string(), finding: None });
            answers.push(answer.map(move |answer| Some((voter, answer?))).boxed());
        }
        while !is_enough(&votes)
            && let Some(answer) = answers.next().await
        {
            if let Some((voter, vote)) = answer {
                votes[voter] = vote;
            }
        }
        votes
    }
}

fn unavailable(reason: &str) -> StoreError {
    StoreError::Unavailable(reason.into())
}

#[async_trait]
impl Store for SharedStore {
    async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
        if self.is_foreign() {
            self.check().await?;
        }
        // An object that is put again is in whatever store there is now, so it no longer tells that from the cluster's.
        self.last_confirmed.lock().take_if(|confirmed| confirmed == key);
        self.host.store.put(key, object).await?;
        self.confirm(key).await
    }

    /// Callers check what they are given, so an object is good wherever it comes from.
    async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
        self.confirm_miss(key, self.host.store.get(key).await).await
    }

    async fn get_again(&self, key: &str, attempt: usize) -> Result<Bytes, StoreError> {
        self.confirm_miss(key, self.host.store.get_again(key, attempt).await).await
    }

    async fn spare_bytes(&self) -> Option<u64> {
        self.host.store.spare_bytes().await
    }

    /// This is how other nodes look into this store, so it is not checked.
    async fn contains(&self, key: &str) -> Result<bool, StoreError> {
        self.host.store.contains(key).await
    }

    async fn contains_beside(&self, key: &str, neighbour: &str) -> Result<bool, StoreError> {
        self.host.store.contains_beside(key, neighbour).await
    }

    async fn fingerprint(&self, key: &str) -> Result<Option<u64>, StoreError> {
        self.host.store.fingerprint(key).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.host.store.list(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), StoreError> {
        self.host.store.delete(key).await
    }
}
