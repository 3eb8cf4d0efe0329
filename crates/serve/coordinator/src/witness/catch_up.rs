//! Learning the other witnesses' anchors before voting, since a witness's own disk may be old or empty.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::{join, try_join};
use tidewater_cluster::control::Control;
use tidewater_host::{Address, RETRY_PAUSE, Watched, race};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask_all;

use super::{Trust, Witness};
use crate::limits::witness_catch_up::{CALL_LIMIT, COORDINATOR_PATIENCE, STORE_RETRY_PAUSE};
pub(super) use crate::limits::witness_catch_up::{STORE_PATIENCE, WARN_EVERY};
use crate::witness::release_0_1;

/// The id and the anchors that the witness at each address has given.
pub(super) type Heard = BTreeMap<Address, (u64, Anchors)>;

/// Who has answered a starting witness.
#[derive(Clone, Copy)]
struct Answers {
    /// How many coordinators are listed, and how many are known to have served as witnesses.
    listed: usize,
    enrolled: usize,
    is_enrolled: bool,
    /// Whether this witness has a disk that it has used before.
    has_memory: bool,
    /// How many other coordinators have answered, and how many of those had such a disk.
    others: usize,
    others_with_memory: usize,
    store: StoreAnswer,
}

/// What the store has told a starting witness.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StoreAnswer {
    Silent,
    /// It has no anchors of this cluster, as when a share is not mounted.
    Blank,
    Anchored,
}

impl Answers {
    /// Whether some of them must have been in every majority so far.
    fn suffice(self) -> bool {
        let has_store = self.store != StoreAnswer::Silent;
        // One that has voted and lost its disk cannot speak for itself. One that has never voted has forgotten nothing.
        let own = usize::from(self.has_memory || !self.is_enrolled);
        let store = usize::from(has_store && (self.listed.is_multiple_of(2) || self.listed == 1));
        let is_majority = own + self.others + store > self.listed / 2;
        // After a move, or the loss of most disks, only the store may know how far the logs went.
        let is_remembered = self.has_memory || has_store || self.others_with_memory > self.enrolled / 2;
        let is_none_missing = self.others + 1 >= self.listed || self.enrolled == usize::from(self.is_enrolled);
        is_majority && is_remembered && (is_none_missing || self.cover_the_missing())
    }

    /// Whether they know all that the silent coordinators do. An empty disk or a blank store cannot stand in for those.
    fn cover_the_missing(self) -> bool {
        let is_anchored = self.store == StoreAnswer::Anchored;
        let is_majority = |count: usize, of: usize| count + usize::from(is_anchored && of.is_multiple_of(2)) > of / 2;
        if self.has_memory {
            is_majority(1 + self.others, self.listed)
        } else if self.is_enrolled {
            is_majority(self.others_with_memory, self.listed)
        } else {
            // A standby must be able to take over at its first start, and then has only the store to go by.
            is_majority(self.others_with_memory, self.enrolled) || (self.listed == 2 && is_anchored)
        }
    }
}

impl Witness {
    /// Returns once enough witnesses have answered. The logs must then contain the anchors of all that did.
    pub(super) async fn catch_up(&self, control: &Control, has_memory: bool) -> Result<(), ControlError> {
        // `None` until the store has been tried.
        let store = Watched::<Option<StoreAnswer>>::default();
        let reading_store = async {
            self.read_store(control, &store).await;
            std::future::pending().await
        };
        let asking = async {
            self.ask_coordinators(control, has_memory, &store).await?;
            self.hear_former_witnesses(control).await;
            if !has_memory {
                self.await_memory(control, || store.with(|answer| *answer == Some(StoreAnswer::Anchored))).await;
            }
            Ok::<_, ControlError>(())
        };
        race(reading_store, asking).await?;
        if self.has_lost_control_log() { std::future::pending().await } else { Ok(()) }
    }

    async fn ask_coordinators(
        &self,
        control: &Control,
        has_memory: bool,
        store: &Watched<Option<StoreAnswer>>,
    ) -> Result<(), ControlError> {
        let host = control.host();
        let began = host.runtime.now();
        let mut next_warning = began + WARN_EVERY / 3;
        let mut heard = Heard::new();
        host.runtime.within(STORE_PATIENCE, store.until(|answer| *answer)).await;
        loop {
            let listed = control.read(ControlState::witnesses);
            let have_all_answered = self.recall_others(control, &listed, &mut heard).await;
            let others = BTreeMap::from_iter(heard.values().copied().filter(|(id, _)| *id != self.id));
            let answers = control.read(|state| Answers {
                listed: listed.len(),
                enrolled: state.enrolled_witnesses().len(),
                is_enrolled: state.enrolled_witnesses().contains(&self.address),
                has_memory,
                others: others.len(),
                others_with_memory: others.values().filter(|anchors| anchors.binds(state)).count(),
                store: store.with(|answer| answer.unwrap_or(StoreAnswer::Silent)),
            });
            if answers.suffice() && (have_all_answered || host.runtime.now() >= began + COORDINATOR_PATIENCE) {
                return Ok(());
            }
            if host.runtime.now() >= next_warning {
                let disk = if has_memory { "" } else { " Its `dir` is empty, so it needs the others and the store." };
                tracing::warn!(
                    "this coordinator waits for more witnesses to answer: start [{}].{disk}",
                    listed.join(", ")
                );
                next_warning = host.runtime.now() + WARN_EVERY;
            }
            host.runtime.sleep(RETRY_PAUSE).await;
        }
    }

    /// Asks these witnesses for their anchors, which the logs must then contain. Returns whether all have answered.
    pub(super) async fn recall_others(&self, control: &Control, asked: &[Address], heard: &mut Heard) -> bool {
        let answers = ask_all(control.host(), asked, &to_coordinator::Recall {}, CALL_LIMIT).await;
        let have_all_answered = answers.iter().all(|answer| matches!(answer, Some(Some(_))));
        for (address, answer) in asked.iter().zip(answers) {
            let own = || self.recall().filter(|_| *address == self.address);
            let Some((id, anchors)) = answer.flatten().or_else(own) else { continue };
            if id != self.id && control.read(|state| anchors.binds(state)) {
                self.known.update(|known| known.require(anchors.ranges, &format!("the coordinator {address}")));
            }
            heard.insert(address.clone(), (id, anchors));
        }
        have_all_answered
    }

    /// Returns once the store has given anchors of this cluster. A blank one is asked again, as it may yet be mounted.
    async fn read_store(&self, control: &Control, store: &Watched<Option<StoreAnswer>>) {
        let host = control.host();
        let (mut stored, notes) = loop {
            let listing = try_join(Anchors::list(&*host.store), release_0_1::Notes::list(control));
            match join(listing, self.look_for_replacement(control)).await.0 {
                Ok(found) => break found,
                Err(error) if store.update(|answer| answer.replace(StoreAnswer::Silent)).is_none() => {
                    tracing::warn!("the logs have yet to be compared with the store: {error}");
                }
                Err(_) => {}
            }
            host.runtime.sleep(STORE_RETRY_PAUSE).await;
        };
        match control.read(|state| notes.compare(state)) {
            Ok(writes) => self.known.update(|known| {
                known.logs.updates.required.extend(writes.into_iter().map(|write| (write, "a receipt".into())));
            }),
            Err(reason) => {
                tracing::error!("{reason}");
                self.known.update(|known| known.logs.control.trust = Trust::Lost(reason));
            }
        }
        loop {
            self.require_stored(control, &stored);
            if control.read(|state| stored.iter().any(|anchors| anchors.is_of_cluster(state))) {
                return store.update(|answer| *answer = Some(StoreAnswer::Anchored));
            }
            store.update(|answer| *answer = Some(StoreAnswer::Blank));
            host.runtime.sleep(STORE_RETRY_PAUSE).await;
            stored = Anchors::list(&*host.store).await.unwrap_or_default();
        }
    }

    /// Logs that this coordinator has anchors, so that it knows what an empty disk means at a later start.
    pub(super) async fn enrol(&self, control: &Control) -> Result<Infallible, ControlError> {
        self.known.until(|known| known.on_disk.filter(|it| it.is_significant() && known.is_sound())).await;
        if !control.read(|state| state.enrolled_witnesses().contains(&self.address)) {
            control.propose(&ControlRecord::Enrol(self.address.clone())).await?;
        }
        release_0_1::delete_notes(control).await;
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use bytes::Bytes;
    use itertools::Itertools;
    use tidewater_host::{MemoryCluster, Service};
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::messages::ToCoordinator;
    use tidewater_protocol::rpc::serve;
    use tidewater_protocol::site::Site;

    use super::*;

    /// An enrolled witness with its disk, which has heard from nobody.
    fn one_of(listed: usize) -> Answers {
        let (is_enrolled, has_memory, store) = (true, true, StoreAnswer::Silent);
        Answers { listed, enrolled: listed, is_enrolled, has_memory, others: 0, others_with_memory: 0, store }
    }

    fn hearing(answers: Answers, others: usize) -> Answers {
        Answers { others, others_with_memory: others, ..answers }
    }

    fn with_store(answers: Answers) -> Answers {
        Answers { store: StoreAnswer::Anchored, ..answers }
    }

    #[test]
    fn a_witness_with_its_disk_needs_a_majority_that_includes_itself() {
        let enough = [one_of(1), hearing(one_of(2), 1), with_store(one_of(2)), hearing(one_of(3), 1)];
        assert_eq!(enough.map(Answers::suffice), [true; 4]);
        assert_eq!([one_of(2), with_store(one_of(3)), hearing(one_of(5), 1)].map(Answers::suffice), [false; 3]);
    }

    #[test]
    fn a_witness_that_has_lost_its_disk_needs_a_majority_of_others() {
        let emptied = |listed| Answers { has_memory: false, ..one_of(listed) };
        let enough = [with_store(emptied(1)), with_store(hearing(emptied(2), 1)), hearing(emptied(3), 2)];
        assert_eq!(enough.map(Answers::suffice), [true; 3]);
        let too_few = [emptied(1), with_store(emptied(2)), hearing(emptied(2), 1), with_store(hearing(emptied(3), 1))];
        assert_eq!(too_few.map(Answers::suffice), [false; 4]);
        let all_emptied = Answers { others: 2, ..emptied(3) };
        assert_eq!([all_emptied, with_store(all_emptied)].map(Answers::suffice), [false, true]);
    }

    #[test]
    fn a_newcomer_needs_most_of_the_old_witnesses_or_the_store() {
        let newcomer = |listed| Answers { enrolled: 2, is_enrolled: false, has_memory: false, ..one_of(listed) };
        let enough = [hearing(newcomer(3), 2), with_store(hearing(newcomer(3), 1)), with_store(newcomer(2))];
        assert_eq!(enough.map(Answers::suffice), [true; 3]);
        assert_eq!([hearing(newcomer(3), 1), with_store(newcomer(3))].map(Answers::suffice), [false; 2]);
    }

    /// Whether witness `a` catches up, given the lists so far and who is enrolled, which others answer and whether they
    /// have their disks, and whether the store that it reaches has the cluster's anchors.
    fn catches_up(listed: &str, enrolled: &str, has_memory: bool, others: &[(char, bool)], is_own_store: bool) -> bool {
        let (cluster, epoch) = (MemoryCluster::default(), Epoch { number: 1, ..Epoch::on_machines(["m"]) });
        let (host, anchors) = (cluster.host(), Anchors { cluster: Some(epoch.cluster), ..Anchors::default() });
        for &(name, has_disk) in others {
            let other = Recaller(name.into(), if has_disk { anchors } else { Anchors::default() });
            cluster.serve(name.to_string().into(), Arc::new(other));
        }
        cluster.block_on(async {
            let control = Control::connect(&host).await.unwrap();
            let site =
                |list: &str| Site { coordinators: list.chars().map(String::from).collect(), store: String::new() };
            let moves = listed.split(' ').map(site).map(ControlRecord::Move);
            let enrolments = enrolled.chars().map(|name| ControlRecord::Enrol(name.to_string().into()));
            for record in enrolments.chain(moves).chain([ControlRecord::Claim(Arc::new(epoch))]) {
                control.propose(&record).await.unwrap();
            }
            if is_own_store {
                host.store.put(&anchors.key(), Bytes::new()).await.unwrap();
            }
            let witness = Witness::new(1, "a".into());
            witness.known.update(|known| known.on_disk = Some(if has_memory { anchors } else { Anchors::default() }));
            host.runtime.within(WARN_EVERY, witness.catch_up(&control, has_memory)).await.is_some()
        })
    }

    /// A witness with this id, whose disk holds these anchors.
    struct Recaller(u64, Anchors);

    #[async_trait]
    impl Service for Recaller {
        fn receive(&self, _message: Bytes) {}

        async fn answer(&self, request: Bytes) -> Bytes {
            serve(request, async |request| match request {
                ToCoordinator::Recall { reply } => reply.with(Some((self.0, self.1))),
                _ => std::future::pending().await,
            })
            .await
        }
    }

    #[test]
    fn a_store_without_the_clusters_anchors_does_not_stand_in_for_an_absent_witness() {
        assert!(!catches_up("ab", "ab", true, &[], false));
        assert!(catches_up("ab", "ab", true, &[], true));
        assert!(catches_up("ab", "a", true, &[], false), "the other has never voted");
    }

    #[test]
    fn a_witness_without_its_disk_catches_up_only_if_every_majority_had_one_that_remembers() {
        for (count, has_store) in (2..=5).cartesian_product([false, true]) {
            let listed = &"abcde"[..count];
            for kept in listed[1..].chars().powerset() {
                let others = Vec::from_iter(listed[1..].chars().map(|name| (name, kept.contains(&name))));
                // The store is a witness if their number is even.
                let (witnesses, remembering) = (count | 1, kept.len() + usize::from(has_store && count % 2 == 0));
                let may_forget_a_write = witnesses - remembering > witnesses / 2;
                let outcome = catches_up(listed, listed, false, &others, has_store);
                assert_eq!(outcome, !may_forget_a_write, "{others:?}, and the store: {has_store}");
            }
        }
        assert!(catches_up("a", "a", false, &[], true), "one lost machine needs no operator");
    }

    #[test]
    fn other_addresses_do_not_make_up_for_lost_disks() {
        assert!(!catches_up("cxy abc", "cxy", false, &[('b', false), ('c', true)], true));
        assert!(!catches_up("xyz abc", "xyz", false, &[('b', false), ('c', false)], true));
        assert!(catches_up("bcx abc", "bcx", false, &[('b', true), ('c', true)], true), "one was replaced");
        assert!(catches_up("xyz abc", "xyz", false, &[('b', true), ('c', true)], true), "their disks have moved");
        let still_running = [('b', false), ('c', false), ('x', true), ('y', true)];
        assert!(catches_up("xyz abc", "xyz", false, &still_running, true));
    }

    #[test]
    fn a_newcomer_does_not_make_up_for_lost_disks() {
        assert!(!catches_up("abc", "bc", false, &[('b', false), ('c', false)], true));
        assert!(catches_up("abc", "bc", false, &[('b', false), ('c', true)], true));
        assert!(!catches_up("abcde", "cde", false, &[('b', false), ('c', false), ('d', false), ('e', true)], true));
    }

    #[test]
    fn witnesses_that_have_lost_their_disks_do_not_speak_for_each_other() {
        assert!(!catches_up("abcde", "abcde", false, &[('b', false), ('c', true), ('d', true)], true));
        assert!(catches_up("abcde", "abcde", false, &[('b', true), ('c', true), ('d', true)], true));
    }

    #[test]
    fn newcomers_wait_for_a_lone_witness_that_is_still_listed() {
        assert!(!catches_up("abc", "c", false, &[('b', false)], true));
        assert!(catches_up("abc", "c", false, &[('c', true)], true));
        assert!(catches_up("abc", "bc", false, &[('b', true)], true), "one of two and the store are a majority");
        assert!(catches_up("abc", "xyz", false, &[('b', false), ('c', false)], true), "all have moved");
    }

    #[test]
    fn after_a_change_of_the_list_a_witness_waits_for_most_of_the_old_one_if_they_are_still_listed() {
        assert!(!catches_up("b ab", "b", false, &[], true));
        assert!(catches_up("b ab", "b", false, &[('b', true)], true));
        assert!(catches_up("ab", "b", false, &[], true), "the store has been the second vote all along");
        assert!(catches_up("bc ab", "b", false, &[], true), "so it has if the other never voted");
        assert!(!catches_up("bc ab", "bc", false, &[], true));
        assert!(!catches_up("bc ab", "bx", false, &[], true), "that may be the other, by another name");
        assert!(!catches_up("abc ab", "abc", true, &[], true));
        assert!(catches_up("abc ab", "abc", true, &[('c', true)], true), "one that is no longer listed is asked too");
        assert!(!catches_up("abcde abc", "abcde", true, &[('b', true)], true));
        assert!(!catches_up("abc abd ab", "abc", true, &[('d', true)], true));
        assert!(catches_up("abc a", "abc", true, &[], true), "the others are gone for good");
    }
}
