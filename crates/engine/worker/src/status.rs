//! The newest epoch that a worker has been told of, and how its part in it is going.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_cluster::store::MissingObjects;
use tidewater_host::{Address, Runtime, Watched};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::messages::{Ending, Heartbeat, KeptShare, TermReport, Trouble};
use tidewater_protocol::results::Summary;
use tidewater_protocol::sickness::{CheckResults, FAILED};
use tidewater_publish::Pins;

use crate::limits::status::{ANSWER_MEMORY, WINDING_UP};
use crate::timing::Pace;

pub(crate) struct EpochStatus {
    runtime: Arc<dyn Runtime>,
    member: Member,
    /// The replica that it was started for.
    replica: usize,
    state: Watched<State>,
    /// When a coordinator last answered a heartbeat.
    answered: Mutex<Option<Duration>>,
    /// Whether its control log lacked the last claim that it looked for.
    has_foreign_logs: AtomicBool,
    /// A cluster that a coordinator belongs to and the newest epoch does not, until that has been looked into.
    other_cluster: Watched<Option<ClusterId>>,
}

/// All of it starts again with each epoch.
#[derive(Default)]
struct State {
    epoch: Option<Arc<Epoch>>,
    /// How far the control log had come when it was told of that epoch.
    position: Position,
    /// The control log as of that epoch, until the computing thread has taken it up.
    assignment: Option<ControlState>,
    /// The same, if the newest term is a repair that this worker has survived.
    repair: Option<ControlState>,
    /// Whether a repair that is under way has left this worker out. It keeps its share, in case it is called back.
    is_set_aside: bool,
    term: TermReport,
    /// Why this worker has given it up, if it has.
    trouble: Option<Trouble>,
    has_regained_object: bool,
    /// The store as this worker reads it in that epoch.
    store: Option<Arc<MissingObjects>>,
    pace: Pace,
    /// Whether a coordinator has asked for a trial of the processor since the last one.
    is_trial_wanted: bool,
    /// Whether the present superstep is placing and loading a first import.
    is_importing: bool,
}

impl State {
    fn epoch_number(&self) -> u64 {
        self.epoch.as_ref().map_or(0, |epoch| epoch.number)
    }

    /// Whether the computing thread has yet to take up what a coordinator has said.
    fn has_news(&self) -> bool {
        self.assignment.is_some() || self.repair.is_some()
    }
}

impl EpochStatus {
    pub(crate) fn new(runtime: &Arc<dyn Runtime>, member: &Member, replica: usize) -> Self {
        Self {
            runtime: Arc::clone(runtime),
            member: member.clone(),
            replica,
            state: Watched::default(),
            answered: Mutex::default(),
            has_foreign_logs: AtomicBool::new(false),
            other_cluster: Watched::default(),
        }
    }

    /// The newest epoch, which need not name this worker.
    pub(crate) fn epoch(&self) -> Option<Arc<Epoch>> {
        self.state.with(|state| state.epoch.clone())
    }

    /// The same, unless the computing thread is still in an earlier one.
    pub(crate) fn epoch_taken_up(&self) -> Option<Arc<Epoch>> {
        self.state.with(|state| state.epoch.clone().filter(|_| state.assignment.is_none()))
    }

    /// The newest epoch, once there is one.
    pub(crate) async fn await_epoch(&self) -> Arc<Epoch> {
        self.state.until(|state| state.epoch.clone()).await
    }

    /// Waits until a coordinator has news, and returns the epoch with the control log as of then.
    pub(crate) async fn next_assignment(&self) -> (Arc<Epoch>, ControlState) {
        self.state.until(|state| Some((state.epoch.clone()?, state.assignment.take()?))).await
    }

    /// Waits until a repair ends the term that this worker is at work in, and returns the same of the new term.
    pub(crate) async fn next_repair(&self) -> (Arc<Epoch>, ControlState) {
        self.state.until(|state| Some((state.epoch.clone()?, state.repair.take()?))).await
    }

    /// Waits until a repair has left this worker out, and it should stop where it is.
    pub(crate) async fn await_setting_aside(&self) {
        self.state.until(|state| state.is_set_aside.then_some(())).await;
        self.runtime.sleep(WINDING_UP).await;
    }

    /// Takes in a coordinator's view of the control log, if this replica has a newer epoch in it. A newer term of the same
    /// epoch is news only to a worker that is not at work there, or if a repair has come in between. Returns false
    /// if the view is out of date.
    pub(crate) fn adopt(&self, replica: usize, control: ControlState) -> bool {
        let Some(epoch) = control.replica(replica).epoch.clone().filter(|epoch| epoch.is_coherent()) else {
            return false;
        };
        let (position, is_repairing) = (control.position(), control.replica(replica).is_repairing());
        self.state.update(|state| {
            let is_over = state.is_set_aside && !is_repairing;
            // A replacement may be called to another replica's epoch, which is older than the one that it has been following.
            let is_newer = |known: &Epoch| match known.replica == epoch.replica {
                true => epoch.version() > known.version() || (is_over && epoch.version() == known.version()),
                false => {
                    position >= state.position && (epoch.number > known.number || epoch.members.contains(&self.member))
                }
            };
            // Numbers start again in a rebuilt or restored cluster, so another cluster's say nothing of which is newer.
            if state.epoch.as_ref().is_some_and(|known| known.cluster != epoch.cluster || !is_newer(known)) {
                return false;
            }
            let at_work = state.epoch.as_ref().filter(|known| {
                known.number == epoch.number && (known.members.contains(&self.member) || state.is_set_aside)
            });
            // A replacement begins with nothing, unless it has stopped with that very rank's share. The repair finds out
            // whether that is of any use.
            let rank = epoch.rank_of(&self.member);
            let has_share = state.term.can_refill && state.term.kept.is_some_and(|kept| Some(kept.rank) == rank);
            let has_survived = !control.replica(replica).is_joining(&self.member) && !state.is_set_aside;
            let is_protected = state.term.can_refill && state.term.protected_workers > 0 && state.assignment.is_none();
            let term = TermReport { number: epoch.term.number, is_empty: false, ..state.term };
            if at_work.is_some() && epoch.term.is_repair() && rank.is_some() && (has_survived || has_share) {
                state.trouble = state.trouble.take().filter(|_| !state.term.can_refill);
                (state.epoch, state.term, state.repair, state.is_set_aside) = (Some(epoch), term, Some(control), false);
            } else if at_work.is_some() && is_repairing && rank.is_none() && is_protected {
                state.trouble = None;
                (state.epoch, state.term, state.repair, state.is_set_aside) = (Some(epoch), term, None, true);
            } else if state.is_set_aside || at_work.is_none_or(|known| epoch.term.last_repair > known.term.number) {
                let term = TermReport { number: epoch.term.number, ..TermReport::default() };
                *state = State { epoch: Some(epoch), assignment: Some(control), term, ..State::default() };
            }
            state.position = position;
            true
        })
    }

    /// Notes the next term of the epoch in which this worker is at work, unless there has been other news meanwhile.
    pub(crate) fn begin_term(&self, epoch: &Arc<Epoch>) {
        self.state.with(|state| {
            if !state.has_news() && !state.is_set_aside {
                state.epoch = Some(Arc::clone(epoch));
                state.term = TermReport { number: epoch.term.number, is_empty: false, ..state.term };
            }
        });
    }

    /// Notes how a superstep has left the graph, how many vertices this worker owns, and how long it has been waited for.
    pub(crate) fn note_superstep(&self, summary: &Summary, owned_vertices: u64, late_milliseconds: u64) {
        self.state.with(|state| {
            if state.assignment.is_none() {
                state.term.is_empty = owned_vertices == 0;
                state.term.graph_vertices = summary.stamp.vertices;
                state.term.late_milliseconds = late_milliseconds;
                state.term.is_memory_full = summary.is_memory_full;
                state.term.protected_workers = summary.protected_workers;
            }
        });
    }

    /// Notes why this worker has given up `epoch`, and whom it suspects, unless a newer one has come meanwhile.
    pub(crate) fn give_up(&self, epoch: &Epoch, error: &EpochError) {
        self.state.with(|state| {
            if state.epoch_number() == epoch.number {
                (state.term.can_refill, state.term.kept) = (false, None);
                state.trouble = (!state.is_set_aside).then(|| self.trouble(epoch, error));
            }
        });
    }

    /// The same for a worker that keeps its graph. A repair ends this trouble, and may be on its way already.
    pub(crate) fn ask_for_repair(&self, epoch: &Epoch, error: &EpochError) {
        self.state.with(|state| {
            if state.epoch_number() == epoch.number && !state.has_news() && !state.is_set_aside {
                state.trouble = Some(self.trouble(epoch, error));
            }
        });
    }

    /// Notes the share with which this worker has stopped for a repair, or `None` once it goes on.
    pub(crate) fn note_kept(&self, kept: Option<KeptShare>) {
        self.state.with(|state| state.term.kept = kept.filter(|it| it.settled.is_some() && state.assignment.is_none()));
    }

    fn trouble(&self, epoch: &Epoch, error: &EpochError) -> Trouble {
        let suspect = match *error {
            EpochError::Silent(peer) => Some(epoch.member(peer).name.clone()),
            EpochError::CutOff | EpochError::ForeignLogs => Some(self.member.name.clone()),
            _ => None,
        };
        let ending = error.failure().map(Ending::Failure).or_else(|| error.halt().map(Ending::Halt));
        Trouble { reason: error.describe(epoch), suspect, ending: ending.map(Box::new) }
    }

    /// Notes that this worker has a graph with which to take part in repairs of `epoch`.
    pub(crate) fn note_can_refill(&self, epoch: &Epoch) {
        self.state.with(|state| state.term.can_refill |= state.epoch_number() == epoch.number);
    }

    pub(crate) fn note_store(&self, epoch: &Epoch, store: &Arc<MissingObjects>) {
        self.state.with(|state| {
            if state.epoch_number() == epoch.number {
                state.store = Some(Arc::clone(store));
            }
        });
    }

    pub(crate) fn note_regained_object(&self, epoch: &Epoch) {
        self.state.with(|state| state.has_regained_object |= state.epoch_number() == epoch.number);
    }

    /// Whether this worker takes part in the newest epoch, or else why not.
    pub(crate) fn is_at_work(&self) -> Result<(), String> {
        self.state.with(|state| match (&state.epoch, &state.trouble) {
            (_, Some(trouble)) => Err(format!("has given up ({})", trouble.reason)),
            (Some(epoch), None) if epoch.members.contains(&self.member) => Ok(()),
            _ => Err("has restarted or been left out".into()),
        })
    }

    pub(crate) fn note_importing(&self, is_importing: bool) {
        self.state.with(|state| state.is_importing = is_importing);
    }

    pub(crate) fn is_importing(&self) -> bool {
        self.state.with(|state| state.is_importing)
    }

    pub(crate) fn note_foreign_logs(&self, are_foreign: bool) {
        self.has_foreign_logs.store(are_foreign, Ordering::Relaxed);
    }

    pub(crate) fn has_foreign_logs(&self) -> bool {
        self.has_foreign_logs.load(Ordering::Relaxed)
    }

    pub(crate) fn note_other_cluster(&self, cluster: ClusterId) {
        self.other_cluster.update(|other| *other = Some(cluster));
    }

    pub(crate) async fn next_other_cluster(&self) -> ClusterId {
        self.other_cluster.until(Option::take).await
    }

    pub(crate) fn note_answer(&self) {
        *self.answered.lock() = Some(self.runtime.now());
    }

    /// Whether any coordinator has answered lately.
    pub(crate) fn is_heard(&self) -> bool {
        self.answered.lock().is_some_and(|at| self.runtime.now() < at + ANSWER_MEMORY)
    }

    pub(crate) fn note_pace(&self, note: fn(&mut Pace, Duration)) {
        self.state.with(|state| note(&mut state.pace, self.runtime.now()));
    }

    pub(crate) fn request_trial(&self) {
        self.state.with(|state| state.is_trial_wanted = true);
    }

    pub(crate) fn take_trial_request(&self) -> bool {
        self.state.with(|state| std::mem::take(&mut state.is_trial_wanted))
    }

    pub(crate) fn heartbeat(
        &self,
        build: u64,
        is_spare: bool,
        memory_limit: Option<u64>,
        checks: CheckResults,
        coordinators: Vec<Address>,
        pins: &Pins,
    ) -> Heartbeat {
        // In this order, since a worker takes no more pins once it has left.
        let has_readers = self.is_at_work().is_ok() || pins.count() > 0;
        self.state.with(|state| Heartbeat {
            unix_time: self.runtime.unix_time(),
            coordinators,
            member: self.member.clone(),
            build,
            own_replica: if is_spare { None } else { Some(self.replica) },
            replica: state.epoch.as_ref().map_or(self.replica, |epoch| epoch.replica),
            epoch: state.epoch_number(),
            term: state.term,
            trouble: state.trouble.clone(),
            has_regained_object: state.has_regained_object,
            memory_limit,
            has_readers,
            has_read_store: state.store.as_ref().is_some_and(|store| store.has_been_read()),
            pace: state.pace.at(self.runtime.now()),
            checks: if self.has_foreign_logs() { CheckResults { logs: Some(FAILED), ..checks } } else { checks },
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;

    use super::*;

    #[test]
    fn a_spare_is_called_to_an_older_epoch_of_another_replica_and_no_stale_view_calls_it_back() {
        let spare = Member { name: "spare".into(), ..Epoch::on_machines(["m"]).members.remove(0) };
        let status = EpochStatus::new(&MemoryCluster::default().host().runtime, &spare, 0);
        let mut control = ControlState::default();
        for (number, replica) in [(1, 1), (2, 0)] {
            let epoch = Epoch { number, replica, replicas: 2, ..Epoch::on_machines(["a", "b"]) };
            control.apply(number, tidewater_protocol::control::ControlRecord::Claim(Arc::new(epoch)));
        }
        let mut replicas = control.replicas().to_vec();
        Arc::make_mut(replicas[1].epoch.as_mut().unwrap()).members[1] = spare;
        let mut later = control.clone().assuming_replicas(replicas);
        later.apply(3, tidewater_protocol::control::ControlRecord::Marker);
        for (replica, view, followed) in [(0, &control, 2), (1, &control, 2), (1, &later, 1), (0, &control, 1)] {
            status.adopt(replica, view.clone());
            assert_eq!(status.epoch().unwrap().number, followed);
        }
    }

    #[test]
    fn a_repair_ends_the_wait_of_a_survivor_and_a_worker_that_stands_in_for_itself_begins_again() {
        use futures::FutureExt;
        use tidewater_protocol::control::{ControlRecord, Declaration};

        let mut epoch = Epoch::on_machines("abcd".chars());
        epoch.members.iter_mut().for_each(|member| member.name = member.machine.clone());
        let epoch = Arc::new(epoch);
        let declare = |superstep| ControlRecord::Declare {
            epoch: 1,
            term: 0,
            declaration: Declaration { superstep, ..Default::default() },
        };
        let mut before = ControlState::default();
        for record in [ControlRecord::Claim(Arc::clone(&epoch)), declare(1), declare(2)] {
            before.apply(before.position() + 1, record);
        }
        let repair = tidewater_protocol::term::Amendment::repair(&epoch, vec![2], vec![epoch.member(2).clone()], "");
        let mut after = before.clone();
        after.apply(after.position() + 1, ControlRecord::Amend(Box::new(repair.unwrap())));
        for (rank, has_survived) in [(0, true), (2, false)] {
            let status = EpochStatus::new(&MemoryCluster::default().host().runtime, epoch.member(rank), 0);
            status.adopt(0, before.clone());
            status.next_assignment().now_or_never().unwrap();
            status.note_can_refill(&epoch);
            status.ask_for_repair(&epoch, &EpochError::Silent(1));
            assert!(status.is_at_work().is_err() && status.adopt(0, after.clone()) && status.is_at_work().is_ok());
            let news = [status.next_repair().now_or_never(), status.next_assignment().now_or_never()];
            assert_eq!(news.map(|it| it.is_some()), [has_survived, !has_survived]);
        }
    }

    #[test]
    fn trouble_lasts_for_its_own_epoch_only() {
        let [first, second] = [1, 2].map(|number| Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }));
        let status = EpochStatus::new(&MemoryCluster::default().host().runtime, &first.members[0], 0);
        let adopt = |epoch: &Arc<Epoch>| {
            let mut control = ControlState::default();
            control.apply(1, tidewater_protocol::control::ControlRecord::Claim(Arc::clone(&first)));
            control.apply(2, tidewater_protocol::control::ControlRecord::Claim(Arc::clone(epoch)));
            status.adopt(0, control);
        };
        adopt(&first);
        status.give_up(&first, &EpochError::CutOff);
        adopt(&first);
        assert!(status.is_at_work().is_err(), "hearing of the same epoch again is no new start");
        adopt(&second);
        status.give_up(&first, &EpochError::CutOff);
        assert_eq!(status.is_at_work(), Ok(()));
    }
}
