//! Learning the other witnesses' anchors before voting, since a witness's own disk may be old or empty.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join;
use tidewater_cluster::control::Control;
use tidewater_host::{RETRY_PAUSE, Watched, race};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::messages::to_coordinator;
use tidewater_protocol::rpc::ask_all;

use super::{Trust, Witness};
use crate::witness::release_0_1;

const CALL_LIMIT: Duration = Duration::from_secs(1);
/// How long the last coordinators are waited for, if enough others answer. One that is just starting may know more.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(1);
/// How long the store is waited for, if enough coordinators answer.
const STORE_PATIENCE: Duration = Duration::from_secs(2);
const STORE_RETRY_PAUSE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(30);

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
    has_store: bool,
}

impl Answers {
    /// Whether some of them must have been in every majority so far.
    fn suffice(self) -> bool {
        // One that has voted and lost its disk cannot speak for itself. One that has never voted has forgotten nothing.
        let own = usize::from(self.has_memory || !self.is_enrolled);
        let store = usize::from(self.has_store && (self.listed.is_multiple_of(2) || self.listed == 1));
        let is_majority = own + self.others + store > self.listed / 2;
        // After a move, or the loss of most disks, only the store may know how far the logs went.
        let is_remembered = self.has_memory || self.has_store || self.others_with_memory > self.enrolled / 2;
        is_majority && is_remembered
    }
}

impl Witness {
    /// Returns once enough witnesses have answered. The logs must then contain the anchors of all that did.
    pub(super) async fn catch_up(&self, control: &Control, has_memory: bool) -> Result<(), ControlError> {
        // Whether the store has answered, once it has been tried.
        let has_store = Watched::<Option<bool>>::default();
        let reading_store = async {
            self.read_store(control, &has_store).await?;
            std::future::pending().await
        };
        race(reading_store, self.ask_coordinators(control, has_memory, &has_store)).await?;
        if self.has_lost_control_log() { std::future::pending().await } else { Ok(()) }
    }

    async fn ask_coordinators(
        &self,
        control: &Control,
        has_memory: bool,
        has_store: &Watched<Option<bool>>,
    ) -> Result<(), ControlError> {
        let host = control.host();
        let began = host.runtime.now();
        let mut next_warning = began + WARN_EVERY / 3;
        let mut heard: BTreeMap<_, (u64, Anchors)> = BTreeMap::new();
        host.runtime.within(STORE_PATIENCE, has_store.until(|has_store| *has_store)).await;
        loop {
            let listed = control.read(ControlState::witnesses);
            let answers = ask_all(host, &listed, &to_coordinator::Recall {}, CALL_LIMIT).await;
            let have_all_answered = answers.iter().all(|answer| matches!(answer, Some(Some(_))));
            for (address, answer) in listed.iter().zip(answers) {
                let Some((id, anchors)) = answer.flatten().filter(|(id, _)| *id != self.id) else { continue };
                if control.read(|state| anchors.binds(state)) {
                    self.known.update(|known| known.require(anchors.ranges, &format!("the coordinator {address}")));
                }
                heard.insert(address.clone(), (id, anchors));
            }
            let others = BTreeMap::from_iter(heard.values().copied());
            let answers = control.read(|state| Answers {
                listed: listed.len(),
                enrolled: state.enrolled_witnesses().len(),
                is_enrolled: state.enrolled_witnesses().contains(&self.address),
                has_memory,
                others: others.len(),
                others_with_memory: others.values().filter(|anchors| anchors.binds(state)).count(),
                has_store: has_store.with(|has_store| *has_store == Some(true)),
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

    async fn read_store(&self, control: &Control, has_store: &Watched<Option<bool>>) -> Result<(), ControlError> {
        let host = control.host();
        let (stored, notes) = loop {
            match try_join(Anchors::list(&*host.store), release_0_1::Notes::list(control)).await {
                Ok(found) => break found,
                Err(error) if has_store.update(|has_store| has_store.replace(false)).is_none() => {
                    tracing::warn!("the logs have yet to be compared with the store: {error}");
                }
                Err(_) => {}
            }
            host.runtime.sleep(STORE_RETRY_PAUSE).await;
        };
        self.require_stored(control, &stored);
        match control.read(|state| notes.compare(state)) {
            Ok(writes) => self.known.update(|known| {
                known.logs.updates.required.extend(writes.into_iter().map(|write| (write, "a receipt".into())));
            }),
            Err(reason) => {
                tracing::error!("{reason}");
                self.known.update(|known| known.logs.control.trust = Trust::Lost(reason));
            }
        }
        has_store.update(|has_store| *has_store = Some(true));
        Ok(())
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
    use super::*;

    /// An enrolled witness with its disk, which has heard from nobody.
    fn one_of(listed: usize) -> Answers {
        let (is_enrolled, has_memory, has_store) = (true, true, false);
        Answers { listed, enrolled: listed, is_enrolled, has_memory, others: 0, others_with_memory: 0, has_store }
    }

    fn hearing(answers: Answers, others: usize) -> Answers {
        Answers { others, others_with_memory: others, ..answers }
    }

    fn with_store(answers: Answers) -> Answers {
        Answers { has_store: true, ..answers }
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
}
