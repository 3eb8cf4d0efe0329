//! Moving vertices between supersteps, in four exchanges: offer, grant, announce, transfer.
//!
//! No message is in flight when a migration step starts, and no superstep starts until it has ended, so nothing is ever
//! sent to a vertex's old owner. Everyone learns every new place before anything is transferred, which is what lets
//! both ends of an edge move at once.

mod evacuation;
mod rebuild;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Outbox, Peers, SendBuffers};
use tidewater_lanes::{Place, Slot, Store, VertexRef};
use tidewater_model::Rank;
use tidewater_placement::{LocalGraph, MigrationStep, Offer, Policy, Request, Signal};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Summary;

use self::evacuation::Evacuation;
pub use self::evacuation::LeavingOrder;
pub use self::rebuild::LastPlan;
use self::rebuild::Rebuilder;
use crate::apply::Shard;
use crate::moves::Cargo;

/// Carries out what a placement policy decides.
///
/// ```
/// use tidewater_shard::migrate::Migrator;
/// use tidewater_shard::Shard;
/// use tidewater_exchange as peers;
/// use tidewater_protocol::settings::Settings;
/// use tidewater_lanes::Store;
/// use tidewater_model::Change;
/// use tidewater_placement::{LoadReport, MigrationStep, Offer, Policy, Request};
///
/// struct AllToWorkerZero;
///
/// impl Policy<Store> for AllToWorkerZero {
///     fn wants_step(&mut self, _: &[LoadReport]) -> bool {
///         true
///     }
///
///     fn offer(&mut self, graph: &Store, step: MigrationStep) -> Vec<Offer> {
///         let vertices = graph.owned().filter(|_| step.rank != 0).collect();
///         vec![Offer { to: 0, vertices, request: Request { load: 1, score: 1.0 } }]
///     }
///
///     fn grant(&mut self, requests: &[Request], _: MigrationStep) -> Vec<bool> {
///         vec![true; requests.len()]
///     }
/// }
///
/// let owned = peers::in_memory(3, Settings::default(), async |mut peers| {
///     let mut shard = Shard::empty(&peers);
///     shard.apply_changes(&mut peers, (0..12).map(Change::Flag)).await?;
///     shard.commit();
///
///     let mut migrator = Migrator::new(Box::new(AllToWorkerZero));
///     let step = MigrationStep { rank: peers.rank(), loads: &[], load_allowance: 100, effort: 1.0 };
///     migrator.step(&mut peers, &mut shard, &mut (), step).await?;
///     Ok(shard.counts().vertices)
/// })?;
/// assert_eq!(owned, [12, 0, 0]);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Migrator {
    policy: Box<dyn Policy<Store>>,
    rebuilder: Rebuilder,
    /// Set on every worker while any is draining. The policy rests meanwhile.
    evacuation: Option<Evacuation>,
    state: State,
    /// What the next step is to do, if that has been decided ahead of it.
    next: Option<Next>,
    /// How many vertices have left this worker in this epoch.
    departures: u64,
    settled_departures: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The policy wanted no step when it was last asked.
    Settled,
    /// It wanted one.
    Migrating,
    /// It had settled, or had never been asked, but has not seen the graph since a full run.
    Undecided,
}

#[derive(Clone, Copy)]
enum Next {
    Evacuate,
    Rebuild,
    Negotiate,
    Rest { was_settled: bool },
}

/// What one migration step did. The next superstep publishes it.
#[derive(Debug, Default)]
pub struct Migration {
    /// Whether readers should be told more. It takes one more superstep to tell them that placement has settled.
    pub is_at_work: bool,
    /// Whether any vertex moved, on any worker.
    pub has_moved: bool,
    /// The vertices that came to this worker.
    pub arrived: Vec<Slot>,
    /// The vertices whose neighbours moved, unless the policy does not care. Some may have left since.
    pub neighbours_of_moved: Vec<Slot>,
}

/// How many vertices have migrated in this epoch.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Moves(u64);

impl Aggregate for Moves {
    const TAG: [u8; 4] = *b"move";
}

impl From<Moves> for u64 {
    fn from(moves: Moves) -> Self {
        moves.0
    }
}

/// How many offers were granted in one step.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Grants(u64);

impl Aggregate for Grants {
    const TAG: [u8; 4] = *b"grnt";
}

impl Migrator {
    /// Every worker must have the same kind of policy.
    pub fn new(policy: Box<dyn Policy<Store>>) -> Self {
        Self {
            policy,
            rebuilder: Rebuilder::default(),
            evacuation: None,
            state: State::Undecided,
            next: None,
            departures: 0,
            settled_departures: 0,
        }
    }

    /// The same, knowing what a plan in an earlier epoch came to.
    pub fn remembering(self, last_plan: &LastPlan) -> Self {
        Self { rebuilder: Rebuilder::new(last_plan), ..self }
    }

    /// Follows a change of term, with a new policy if workers have joined or left. A plan is dropped, since each home
    /// has a part of it.
    pub fn begin_term(&mut self, epoch: &Epoch, make_policy: impl FnOnce() -> Box<dyn Policy<Store>>) {
        self.next = None;
        self.rebuilder.abandon();
        if epoch.term.has_new_members() {
            self.policy = make_policy();
            self.policy.follow_resize();
            self.rebuilder.restart();
            self.state = State::Undecided;
        }
        let is_draining = !epoch.term.draining.is_empty();
        self.evacuation = is_draining.then(|| self.evacuation.take().unwrap_or_default().in_term(epoch));
    }

    /// Notes that the moves so far will not be undone.
    pub fn settle(&mut self) {
        self.settled_departures = self.departures;
    }

    /// Forgets the moves since then, and starts again with a new policy and no plan. Workers may have stopped at different
    /// points of a step, so every one must do it.
    pub fn undo(&mut self, policy: Box<dyn Policy<Store>>) {
        (self.departures, self.next) = (self.settled_departures, None);
        self.policy = policy;
        self.rebuilder.restart();
        self.state = State::Undecided;
        self.evacuation.iter_mut().for_each(Evacuation::restart);
    }

    /// Counts the moves of workers that leave as this one's, so that the total does not fall.
    pub fn adopt(&mut self, moves: Moves) {
        self.departures += moves.0;
    }

    /// Takes in how much memory every worker has left, which decides whether there may be a plan.
    pub fn note_memory(&mut self, summary: &Summary) {
        self.rebuilder.note_memory(summary);
    }

    /// Whether a plan for the whole graph is being made or carried out.
    fn is_rebuilding(&self) -> bool {
        self.rebuilder.is_at_work()
    }

    /// Notes that there is no migration step for now. A plan would go stale, and hold memory.
    pub fn put_off(&mut self) {
        self.rebuilder.abandon();
    }

    /// Whether the policy has seen the graph, and wants no step.
    pub fn is_settled(&self) -> bool {
        self.state == State::Settled
    }

    /// Notes that the graph may have changed wholesale, so that the policy's last answer is out of date.
    pub fn reconsider(&mut self) {
        if self.is_settled() {
            self.state = State::Undecided;
        }
    }

    /// Tells the policy where to look: at the vertices that updates have `changed`, and around the last step's moves.
    pub fn notice(&mut self, shard: &Shard, mut changed: Vec<Slot>, last: Migration) {
        if !self.is_policy_in_charge() {
            return;
        }
        let partition = shard.store();
        changed.extend(last.neighbours_of_moved.into_iter().chain(last.arrived).filter(|&slot| partition.owns(slot)));
        self.policy.notice(partition, &changed);
    }

    /// What the policy has to tell the other workers' policies.
    pub fn signal(&self) -> Signal {
        self.policy.signal()
    }

    /// Adds this worker's share of the [`Moves`].
    pub fn report(&self, outbox: &mut Outbox) {
        outbox.add(Moves(self.departures));
    }

    /// Asks the policy ahead of [`Migrator::step`], which must follow. Returns whether that will make any exchange.
    pub fn prepare(&mut self, peers: &Peers, step: MigrationStep<'_>) -> bool {
        self.next = Some(self.decide(peers, step));
        !self.is_settled()
    }

    fn decide(&mut self, peers: &Peers, step: MigrationStep<'_>) -> Next {
        let was_settled = self.is_settled();
        self.state = State::Migrating;
        if self.evacuation.is_some() {
            Next::Evacuate
        } else if self.rebuilder.wants_step(peers, step) {
            Next::Rebuild
        } else if self.policy.wants_step(step.loads) {
            Next::Negotiate
        } else {
            self.state = State::Settled;
            Next::Rest { was_settled }
        }
    }

    /// Asks the policy, and makes the moves that it offers and others grant. The shard must have been committed.
    pub async fn step(
        &mut self,
        peers: &mut Peers,
        shard: &mut Shard,
        cargo: &mut dyn Cargo,
        step: MigrationStep<'_>,
    ) -> Result<Migration, EpochError> {
        let moves = match self.next.take().unwrap_or_else(|| self.decide(peers, step)) {
            Next::Evacuate => {
                let evacuation = self.evacuation.as_mut().expect("it was there when that was decided");
                let Some(moves) = evacuate(evacuation, peers, shard.store(), step).await? else {
                    return Ok(Migration::default());
                };
                Some(moves)
            }
            Next::Rebuild => {
                self.policy.forget_slots();
                self.rebuilder.step(peers, shard, step).await?
            }
            Next::Negotiate => self.negotiate(peers, shard.store(), step).await?,
            Next::Rest { was_settled } => return Ok(Migration { is_at_work: !was_settled, ..Migration::default() }),
        };
        let Some(moves) = moves else {
            return Ok(Migration { is_at_work: true, ..Migration::default() });
        };
        let departing: Vec<Slot> = moves.iter().map(|&(slot, _)| slot).collect();

        let mut neighbours_of_moved = Vec::new();
        let moved = announce(peers, shard, &departing, &moves).await?;
        if self.policy.is_noticing() && self.is_policy_in_charge() {
            for slot in moved {
                neighbours_of_moved.extend(shard.store().owned_neighbours(slot));
            }
        }
        let arrived = shard.transfer(peers, cargo, &departing).await?;
        self.departures += departing.len() as u64;
        Ok(Migration { is_at_work: true, has_moved: true, arrived, neighbours_of_moved })
    }

    fn is_policy_in_charge(&self) -> bool {
        !self.is_rebuilding() && self.evacuation.is_none()
    }

    /// Returns this worker's granted moves, or `None` if no worker was granted any.
    async fn negotiate(
        &mut self,
        peers: &mut Peers,
        partition: &Store,
        step: MigrationStep<'_>,
    ) -> Result<Option<Vec<(Slot, Rank)>>, EpochError> {
        let mut offers = self.policy.offer(partition, step);
        offers.retain(|offer| !peers.epoch().is_vacant(offer.to));
        let mut requests = SendBuffers::default();
        offers.iter().enumerate().for_each(|(number, offer)| requests.write(offer.to, &(number, offer.request)));
        let inbox = peers.exchange(Outbox::of(Channel::Offers, requests)).await?;

        let asked = inbox.items::<(usize, Request)>(Channel::Offers).collect::<Result<Vec<_>, _>>()?;
        let verdicts = self.policy.grant(&asked.iter().map(|(_, (_, request))| *request).collect::<Vec<_>>(), step);
        let (mut grants, mut count) = (SendBuffers::default(), 0);
        for ((from, (number, _)), _) in asked.iter().zip(verdicts).filter(|(_, is_granted)| *is_granted) {
            grants.write(*from, number);
            count += 1;
        }
        let mut outbox = Outbox::of(Channel::Grants, grants);
        outbox.add(Grants(count));
        let inbox = peers.exchange(outbox).await?;

        let mut moves = Vec::new();
        for item in inbox.items::<usize>(Channel::Grants) {
            let offer = offers.get(item?.1).ok_or(EpochError::Inconsistent("a grant for no offer"))?;
            let Offer { to, vertices, .. } = offer;
            moves.extend(vertices.iter().map(|&slot| (slot, *to)));
        }
        moves.sort_unstable();
        if moves.array_windows().any(|[(first, _), (second, _)]| first == second) {
            return Err(EpochError::Inconsistent("a vertex was granted two moves"));
        }
        Ok((inbox.sum::<Grants>().0 > 0).then_some(moves))
    }
}

/// Returns this worker's moves, or `None` if every draining worker is empty.
async fn evacuate(
    evacuation: &mut Evacuation,
    peers: &mut Peers,
    partition: &Store,
    step: MigrationStep<'_>,
) -> Result<Option<Vec<(Slot, Rank)>>, EpochError> {
    let epoch = peers.epoch();
    let moves = if epoch.is_draining(step.rank) { evacuation.step(partition, epoch, step) } else { Vec::new() };
    let mut outbox = Outbox::default();
    outbox.add(Grants(moves.len() as u64));
    Ok((peers.exchange_by_leader(outbox).await?.sum::<Grants>().0 > 0).then_some(moves))
}

/// Tells each moving vertex's home, its owner, and every worker that mirrors it. Returns the slots of the vertices and
/// mirrors here whose places have changed.
async fn announce(
    peers: &mut Peers,
    shard: &mut Shard,
    departing: &[Slot],
    moves: &[(Slot, Rank)],
) -> Result<Vec<Slot>, EpochError> {
    let (partition, mut buffers, mut audience) = (shard.store(), SendBuffers::default(), Vec::new());
    for (slot, &(_, to)) in LocalGraph::prefetching(partition, departing).zip(moves) {
        assert!(partition.owns(slot) && to != partition.rank(), "a policy offers its own vertices to others");
        let vertex = VertexRef { id: partition.id(slot), place: Place::new(to, partition.is_hub(slot)) };
        audience.extend([partition.rank(), peers.homes().of(vertex.id)]);
        partition.for_each_neighbour(slot, |other, _| audience.extend(partition.owner_of_neighbour(other)));
        audience.sort_unstable();
        audience.dedup();
        audience.drain(..).for_each(|rank| buffers.write(rank, &vertex));
    }
    let inbox = peers.exchange(Outbox::of(Channel::Moves, buffers)).await?;
    let moved = shard.absorb_places(Channel::Moves, &inbox)?;
    if moves.iter().any(|&(slot, to)| shard.store().owner(slot) != Some(to)) {
        return Err(EpochError::Inconsistent("a vertex was announced to go where it was not sent"));
    }
    Ok(moved)
}

#[cfg(test)]
mod tests {
    use tidewater_exchange::in_memory;
    use tidewater_placement::LoadReport;
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::apply::fixtures::{cycle, reports};
    use crate::directory::Checksums;

    /// Makes so many offers of all its vertices to the next worker, if it wants a step at all.
    struct Rotate(usize);

    impl Policy<Store> for Rotate {
        fn wants_step(&mut self, _: &[LoadReport]) -> bool {
            self.0 > 0
        }

        fn offer(&mut self, graph: &Store, step: MigrationStep) -> Vec<Offer> {
            let (to, request) = ((step.rank + 1) % step.loads.len(), Request { load: 1, score: 1.0 });
            vec![Offer { to, vertices: graph.owned().collect(), request }; std::mem::take(&mut self.0)]
        }

        fn grant(&mut self, requests: &[Request], _: MigrationStep) -> Vec<bool> {
            vec![true; requests.len()]
        }
    }

    async fn step(migrator: &mut Migrator, peers: &mut Peers, shard: &mut Shard) -> Result<Migration, EpochError> {
        shard.commit();
        let loads = &vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads, load_allowance: 1, effort: 1.0 };
        migrator.step(peers, shard, &mut (), step).await
    }

    #[test]
    fn both_ends_of_every_edge_can_move_at_once() {
        let arrivals = in_memory(3, Settings::default(), async |mut peers| {
            let (mut shard, mut migrator) = (cycle(&mut peers, 40).await?, Migrator::new(Box::new(Rotate(1))));
            let migration = step(&mut migrator, &mut peers, &mut shard).await?;
            reports(&mut peers, &mut shard).await?.sum::<Checksums>().verify()?;
            // Every vertex began at its home, and every mirror must know that it has moved on by one.
            let partition = shard.store();
            for (other, _) in partition.owned().flat_map(|slot| partition.neighbours(slot)) {
                assert_eq!(partition.head(other).place().owner(), (peers.homes().of(partition.id(other)) + 1) % 3);
            }
            Ok(migration.arrived.len())
        });
        assert_eq!(arrivals.unwrap().iter().sum::<usize>(), 40);
    }

    #[test]
    fn a_vertex_that_is_granted_two_moves_ends_the_epoch() {
        let outcome = in_memory(2, Settings::default(), async |mut peers| {
            let mut shard = cycle(&mut peers, 10).await?;
            step(&mut Migrator::new(Box::new(Rotate(2))), &mut peers, &mut shard).await
        });
        assert!(matches!(outcome, Err(EpochError::Inconsistent("a vertex was granted two moves"))));
    }

    #[test]
    fn placement_is_at_work_for_one_step_after_the_last_move_and_after_a_full_run() {
        let histories = in_memory(2, Settings::default(), async |mut peers| {
            let (mut shard, mut migrator) = (cycle(&mut peers, 10).await?, Migrator::new(Box::new(Rotate(1))));
            let mut history = Vec::new();
            for number in 0..5 {
                if number == 3 {
                    migrator.reconsider();
                }
                history.push(step(&mut migrator, &mut peers, &mut shard).await?.is_at_work);
            }
            Ok(history)
        });
        assert_eq!(histories.unwrap(), [[true, true, false, true, false]; 2]);
    }
}
