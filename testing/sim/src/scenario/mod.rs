//! What can happen to a cluster, from nothing to everything at once.

pub(crate) mod ageing;
mod calm;
pub(crate) mod fuzz;
mod scripted;
mod storm;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewater_model::hash::mix_all;
use tidewater_protocol::settings::Limits;

use self::scripted::{
    authority, feeds, floors, full_disks, healing, health, late_losses, leaps, logs, lost_replicas, mended_logs,
    misleading_stores, nodes, programs, readers, reloads, repairs, replicas, sickness, stops, storage, terms, time,
    turns, witnesses,
};
use crate::brittle::Brittle;
use crate::checks::{Verdict, consistent, judge};
use crate::cluster::Cluster;
use crate::echo::Echo;
use crate::history::Seen;
use crate::load::Load;
use crate::poll::Poll;
use crate::setup::{Setup, add_converging, add_suspicion, pick};
use crate::stream::{Shape, Stream};
use crate::world::World;
use crate::{Campaign, Report, fields};

/// What happens to the cluster. The five promises are checked in all of them.
// A seed is mixed with its scenario's place here, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// No faults; every superstep is compared with the reference
    Calm,
    /// The same, with hubs that come and go under a program that shows any wrong margin around them
    Hubs,
    /// Overlapping faults of every kind on one to three replicas, and then recovery
    Storm,
    /// Reads go on through the loss of one machine, and supersteps resume without it
    LostMachine,
    /// A worker that its peers cannot reach is left out, and nobody else is
    UnreachableWorker,
    /// A leader that cannot reach the logs is left out, unless nobody can
    StrandedLeader,
    /// A worker or a machine that is slow, or cut off from the store, is replaced once, and is back when it is well
    SickWorker,
    /// A new worker that cannot be reached, or cannot reach the store, is never let in
    SickNewcomer,
    /// Nobody is left out for being busy, for what everyone shares, or for one bad link
    NobodySick,
    /// A slow worker does not make a first import begin again
    SlowImporter,
    /// Two sides that cannot reach each other do not take turns
    SplitCluster,
    /// Workers that were given up for dead carry on, and show nothing
    ZombieEpoch,
    /// A worker that sleeps through a recovery raises no false alarm
    Sleeper,
    /// Frames of an earlier epoch do no harm to the next
    LateFrames,
    /// A worker that keeps crashing is left out
    CrashLoop,
    /// Losing the active coordinator costs no epoch
    LostCoordinator,
    /// Gateways say what is wrong, with the cluster or with their way to it
    HonestGateways,
    /// A dead store does not stop supersteps
    DeadStore,
    /// A node with a store of its own says so, and checkpoints go on without it
    PrivateStore,
    /// A recovery replays a long log only if the store does not come back
    StoreOutage,
    /// Full memory is reported, migration pauses, and a worker retires
    Operations,
    /// What a reader abandons is dropped, and its pins give way when memory is short
    GreedyReader,
    /// A changed or truncated update log halts the cluster
    ChangedLog,
    /// A missing import halts the cluster
    LostImport,
    /// A record that cannot be read halts the cluster until it is skipped
    SkippedRecord,
    /// A program that panics, or gives a value too large for its column, is switched off, and the others go on
    FailingProgram,
    /// With the log trimmed, a dead store and a damaged checkpoint lose nothing
    OnlyCopy,
    /// A wiped control log is refused
    WipedControlLog,
    /// It is refused even if the store is slow to list
    SlowListing,
    /// A long recovery does not give up its checkpoint for a brief outage
    LongRecovery,
    /// No one wrong clock costs a punctual call, and a node with one is named
    WrongClock,
    /// While memory is full the window moves with real time, up to the present
    FullWindow,
    /// The log is trimmed on time, however often coordinators restart
    TrimClock,
    /// A storm on two or three replicas, whose number, settings and programs change meanwhile
    ReplicatedStorm,
    /// Faults in one replica delay no read, pin or update
    LostReplica,
    /// Like `calm`, with the learned score
    CalmSuspicion,
    /// Like `storm`, with the learned score
    StormSuspicion,
    /// No change of workers ends the epoch of the last replica in step
    LastReplica,
    /// A worker whose writes the store refuses is replaced, unless it refuses everyone's
    ReadOnlyStore,
    /// A storm in which even the smallest import is read twice, and placed before it is loaded
    ImportStorm,
    /// No pin and no restart of a gateway goes back to a replica that lags
    LaggingReplica,
    /// A machine whose nodes all have a copy of the store does not outvote the others
    PrivateMachine,
    /// A feed of alerts goes on with no gap while each replica is harmed in turn
    SwitchingFeed,
    /// A harm to a machine costs one recovery, and its workers' return one by one at most one more
    ReturningMachine,
    /// Nobody is left out because the store fails some of its readers
    PatchyStore,
    /// A replica that could not hold the graph waits for its workers
    ShortReplica,
    /// The loss of most workers is noticed as soon as the loss of one
    LostMajority,
    /// Replicas change their settings or their number one at a time, and no client notices
    TakingTurns,
    /// Coordinators with old settings restart and take over, and nothing changes
    StaleSettings,
    /// A coordinator that was replaced runs once more, and the witnesses stay
    ReturningCoordinator,
    /// A replica borrows checkpoints that cannot be read, and falls back on its own
    BadLoan,
    /// A full run that is asked for during a repair finds no difference
    CheckedRepair,
    /// A shadow's programs take over at one superstep number
    Promotion,
    /// A replica with wrong results is found out, refused, and made to recompute or halt
    DifferingReplica,
    /// A replica that stays down stops holding the log back, and returns from another's checkpoints
    AbandonedReplica,
    /// Once the log is trimmed, an empty store does not take the place of the real one
    ReplacedStore,
    /// Coordinators delete nothing from a copy of the store
    CoordinatorsOnACopy,
    /// A feed leaves a replica that falls behind, though that goes on completing supersteps
    TrailingFeed,
    /// A feed whose replica is lost while its client is away has no gap on the same gateway
    ResumedFeed,
    /// Supersteps go on, and nothing counts as saved, while one of only two machines has a copy of the store
    TwoMachines,
    /// A worker that has missed its epoch's end does not report a collected import as lost
    CollectedImport,
    /// Reads go on while every replica has lost a worker
    FaultInEach,
    /// A replica stops moving vertices as soon as the other is too slow to hide that
    ExposedPlacement,
    /// A program that fails on a shadow stays on in the serving replicas
    FailingShadow,
    /// Like `calm`, with the programs that converge or count triangles
    CalmConverging,
    /// Like `storm`, with those programs
    StormConverging,
    /// Nothing counts as saved in an empty store that every node finds at once
    UnmountedStore,
    /// An empty store takes the place of a lost one when an operator says so
    AdoptedStore,
    /// The coordinators' word for a chunk is not taken while the workers on other machines are away
    CopyBesideCoordinators,
    /// A trimmed cluster comes back by itself after its store has denied having what it holds
    DenyingStore,
    /// One download with a wrong byte halts nothing
    BadDownload,
    /// A halt ends by itself when the missing import is back, even if every worker has been replaced
    ReturningImport,
    /// A trimmed cluster recovers from an older checkpoint if one object of the newest gives errors
    UnreadableObject,
    /// While the store is down, a worker that has its part of the checkpoint is taken back
    ReturningCache,
    /// With the other replica down, one saves checkpoints and chunks, and outlives a lost object
    LoneSurvivor,
    /// While the store is down, a worker is taken back by an epoch that has itself done without the store
    SilenceInAnOutage,
    /// A read with no floor is answered wherever the leader is lost, and never by a gateway that may be behind
    CommonFloor,
    /// An idle replica passes the number of one that is lost, without waiting for a new cutoff
    PassedNumber,
    /// The epoch after a restart does not count on a worker that was lost just before it
    UnheardWorker,
    /// A leader that can read the logs but not append to them is left out, unless nobody can append
    MuteLeader,
    /// A coordinator that cannot append makes way for the standby
    MuteCoordinator,
    /// Gateways say that the update log refuses appends, for as long as it does
    MuteGateway,
    /// A worker that reaches no log does not hold up a recovery that another leads
    StrandedFollower,
    /// A coordinator that wakes to find the control log trimmed past it is of use again
    SleepingCoordinator,
    /// Coordinators that cannot reach each other still replace an epoch that has lost most of its workers
    CoordinatorsApart,
    /// Of several workers with one name, one is kept
    Namesakes,
    /// A cluster whose window has emptied its graph takes inserts, however much memory its workers keep
    EmptyGraph,
    /// Logs that went back while all was down are refused, on the word of the store or of the coordinators' disks
    RolledBackLogs,
    /// A cluster whose coordinators remember how far it had got starts without its store
    RememberingStart,
    /// No write is taken into an update log that has lost records
    ShortUpdateLog,
    /// A gateway on a copy of the logs acknowledges nothing
    GatewayOnACopy,
    /// A leader with other logs is left out, and halts nobody
    LeaderOnOtherLogs,
    /// A coordinator that remembers what never happened in a running cluster says so, and stops nobody
    ForeignDisk,
    /// The loss of a write that no superstep had taken is noticed
    LostWaitingWrite,
    /// A feed that is resumed while its replica is being dropped tells nothing twice
    OrphanedFeed,
    /// A feed misses nothing on a gateway that has not read how the number of replicas changed
    CutOffFeed,
    /// The loss of a waiting write is noticed though another record has taken its place
    FilledPlace,
    /// A gateway on a copy of the logs gives no read a floor from them
    ReadOnACopy,
    /// The loss of a write is noticed though every node stopped as it was acknowledged
    LostYoungWrite,
    /// The loss of the last superstep is noticed though every disk but one is lost with it
    ShortRollback,
    /// A halt on a changed update log ends though the log was put back while it was out of reach
    MendedUnseen,
    /// A halt on the loss of a write that came during the epoch ends when the log is put back
    MendedBeyondCutoff,
    /// The loss of a write is noticed though the store was out, and a witness has forgotten it
    LostWriteWithoutStore,
    /// The loss of the last superstep is noticed though the store was out, and the leader's disk is lost
    ShortRollbackWithoutStore,
    /// A start with only the witness that missed a lost write waits, and halts when another returns
    AbsentWitnesses,
    /// The store gets about one anchor a second, and keeps only the last
    FewAnchors,
    /// Nothing is acknowledged or shown while most witnesses are away
    NoWitness,
    /// A witness that has lost its disk makes no majority with one that missed a lost write
    EmptyWitness,
    /// Coordinators can be added or moved, and a loss at that moment is noticed
    ChangedWitnesses,
    /// The loss of a write is noticed by coordinators that never stopped
    LossWithoutStart,
    /// Nothing is served in the place of a write that the log has lost under running coordinators
    StoppedGateway,
    /// A loss halts the cluster however long after it the only witness returns
    LateWitness,
    /// The same when both logs have gone back
    LateWitnessOfBoth,
    /// A worker that can read neither a chunk nor the log's copy of it is left out
    CopyOutOfReach,
    /// A gateway's later write does not hide the loss of an earlier one while the workers are away
    LaterWrite,
    /// Numbers and cutoffs go on upwards though the control log has lost supersteps that nobody remembers
    ForgottenSupersteps,
    /// A record is skipped though a replica is down, which follows the skip when it returns
    SkipWithoutAReplica,
    /// A feed tells what crosses and comes back between two supersteps of its replica, if another has shown it
    BriefCrossing,
    /// A feed that has passed on a wrong replica's crossings has a gap once that is found out
    FalseCrossing,
    /// A feed has a gap at a promotion, though its gateway has not read of that
    UnreadPromotion,
    /// A crossing that only a lost replica has shown is told, or is in a gap
    LostCrossing,
    /// So is one that a replica has shown in its first superstep
    RecoveredCrossing,
    /// History is replayed with a few calls that are far ahead, while workers crash.
    WrongDates,
    /// A loss that only the store knows of halts the cluster however late the store returns
    LateStore,
    /// A list of coordinators that shrinks while one is down does not hide the loss of a write
    FewerWitnesses,
    /// Workers join and leave with no new epoch, and every read is answered
    LiveResize,
    /// A node is lost just as a term begins
    BrokenHandover,
    /// A feed has no gap though the worker with its changes has left
    DrainedHistory,
    /// A spare joins and stands down with no new epoch
    ReleasedSpare,
    /// A loss that only the write's gateway knows of halts the cluster
    RememberingGateway,
    /// `calm`, with calls that have fields, and the programs that count them.
    CalmFields,
    /// `import-storm` with the same, often on several replicas.
    StormFields,
    /// `wrong-dates` with the same, so that calls wait with their fields.
    WaitingFields,
    /// `calm-fields` with a score that reads the fields and shared handsets.
    CalmScoredFields,
    /// `storm-fields` with the same.
    StormScoredFields,
    /// `live-resize` with the same, so that handsets change their homes.
    ResizedScoredFields,
    /// A fault comes while each superstep begins before the last is complete
    OverlappingSupersteps,
    /// One end of a slow link is left out
    SlowLink,
    /// Workers that the store fails for minutes reach it through their peers
    LongPatchyStore,
    /// A read with no floor does not go back on a gateway that is behind together with other nodes
    HiddenFloor,
    /// Workers and machines are lost one after another, with no new epoch and no failed read
    RepairedLosses,
    /// The same when a machine's next worker is lost during the repair of its last
    LossDuringRepair,
    /// The same when terms end at random with nobody lost, so that every worker undoes
    NeedlessRepairs,
    /// A loss that cannot be repaired takes a new epoch, which says why
    FailedRepair,
    /// `import-storm` on a lone replica that repairs what it can
    StormRepairs,
    /// A program fails, is switched on, and gives way to others, and no worker loads a checkpoint
    KeptGraph,
    /// A change of the coordinators that is given up does not stay in force
    AbandonedCoordinator,
    /// A long recovery is not begun again for a worker that returns, is added or is retired
    ChangeDuringRecovery,
    /// While the store is down, a worker whose loss was repaired joins again
    ReturnInAnOutage,
    /// A retirement that waits for room does not make a restart an outage
    WaitingRetirement,
    /// A program is switched on though replicas are lost
    SwitchWithoutAReplica,
    /// A gateway that is cut off together with a replica is not ready
    CutOffZone,
    /// A repair takes back the results that some homes had staged
    UndoneResults,
    /// Small witnesses' disks fill while the store is down, full or forgetful, and writes resume once it is mended
    FullWitnesses,
    /// Small witnesses' disks do not fill for a lost replica, a full coordinator, or one that lacks the store
    SparedWitnesses,
    /// Each witness's disk is damaged in turn while no checkpoint can be saved, and the logs can still be rebuilt
    DamagedWitnesses,
    /// A leader that reaches only a deposed broker halts nothing
    DeposedBroker,
    /// The store loses the bases of a running epoch, which saves new ones
    LostBases,
}

impl Scenario {
    /// Runs one seed. If `is_traced`, it prints every fault and every line that a node logs.
    pub fn run(self, seed: u64, is_traced: bool) -> Report {
        let world = World::new(mix_all([seed, self as u64]), is_traced);
        Report::of(&world, self.play(&world))
    }

    /// Runs many seeds, on so many threads.
    pub fn campaign(self, seeds: Range<u64>, threads: usize) -> Campaign {
        Campaign::run(self, seeds, threads)
    }

    async fn play(self, world: &Arc<World>) -> Verdict {
        let rng = &mut world.rng();
        let setup = self.setup(rng);
        let cluster =
            Cluster::start(world, if self.needs_new_epochs() { setup } else { setup.with_repairs_drawn(rng) });
        let load = &Load::new(&cluster);
        let outcome = match self {
            Self::Calm | Self::CalmSuspicion | Self::CalmConverging => calm::run(load, Vec::new()).await,
            Self::CalmFields | Self::CalmScoredFields => calm::run(load, Vec::new()).await,
            Self::StormFields | Self::StormScoredFields => storm::with_imports(load).await,
            Self::WaitingFields => leaps::wrong_dates(load).await,
            Self::Hubs => calm::run(load, Stream::life_of_a_hub()).await,
            Self::Storm | Self::ReplicatedStorm | Self::StormSuspicion | Self::StormConverging => {
                storm::run(load).await
            }
            Self::LostReplica => replicas::lost_replica(load).await,
            Self::LaggingReplica => replicas::lagging_replica(load).await,
            Self::SwitchingFeed => replicas::switching_feed(load).await,
            Self::OrphanedFeed => feeds::orphaned_feed(load).await,
            Self::CutOffFeed => feeds::cut_off_feed(load).await,
            Self::TrailingFeed => feeds::trailing_feed(load).await,
            Self::BriefCrossing => feeds::brief_crossing(load).await,
            Self::LostCrossing => feeds::lost_crossing(load).await,
            Self::RecoveredCrossing => feeds::recovered_crossing(load).await,
            Self::UnreadPromotion => feeds::unread_promotion(load).await,
            Self::FalseCrossing => feeds::false_crossing(load).await,
            Self::ResumedFeed => feeds::resumed_feed(load).await,
            Self::FaultInEach => replicas::fault_in_each(load).await,
            Self::ExposedPlacement => replicas::exposed_placement(load).await,
            Self::LastReplica => replicas::last_replica(load).await,
            Self::TakingTurns => turns::taking_turns(load).await,
            Self::StaleSettings => authority::stale_settings(load).await,
            Self::ReturningCoordinator => authority::returning_coordinator(load).await,
            Self::BadLoan => turns::bad_loan(load).await,
            Self::CheckedRepair => repairs::checked_repair(load).await,
            Self::Promotion => turns::promotion(load).await,
            Self::DifferingReplica => turns::differing_replica(load).await,
            Self::AbandonedReplica => turns::abandoned_replica(load).await,
            Self::ImportStorm | Self::StormRepairs => storm::with_imports(load).await,
            Self::ReturningMachine => healing::returning_machine(load).await,
            Self::PatchyStore => healing::patchy_store(load).await,
            Self::ShortReplica => healing::short_replica(load).await,
            Self::LostMajority => healing::lost_majority(load).await,
            Self::LostMachine => nodes::lost_machine(load).await,
            Self::UnreachableWorker => nodes::unreachable_worker(load).await,
            Self::StrandedLeader => nodes::stranded_leader(load).await,
            Self::MuteLeader => stops::mute_leader(load).await,
            Self::MuteCoordinator => stops::mute_coordinator(load).await,
            Self::MuteGateway => stops::mute_gateway(load).await,
            Self::StrandedFollower => stops::stranded_follower(load).await,
            Self::SleepingCoordinator => stops::sleeping_coordinator(load).await,
            Self::CoordinatorsApart => stops::coordinators_apart(load).await,
            Self::Namesakes => stops::namesakes(load).await,
            Self::SickWorker => sickness::sick_worker(load).await,
            Self::SickNewcomer => sickness::sick_newcomer(load).await,
            Self::SlowLink => sickness::slow_link(load).await,
            Self::LongPatchyStore => sickness::long_patchy_store(load).await,
            Self::NobodySick => sickness::nobody_sick(load).await,
            Self::SlowImporter => sickness::slow_importer(load).await,
            Self::SplitCluster => nodes::split_cluster(load).await,
            Self::ZombieEpoch => nodes::zombie_epoch(load).await,
            Self::Sleeper => nodes::sleeper(load).await,
            Self::LateFrames => nodes::late_frames(load).await,
            Self::CrashLoop => nodes::crash_loop(load).await,
            Self::LostCoordinator => nodes::lost_coordinator(load).await,
            Self::HonestGateways => health::honest_gateways(load).await,
            Self::DeadStore => storage::dead_store(load).await,
            Self::PrivateStore => storage::private_store(load).await,
            Self::TwoMachines => storage::two_machines(load).await,
            Self::CollectedImport => storage::collected_import(load).await,
            Self::PrivateMachine => storage::private_machine(load).await,
            Self::ReplacedStore => storage::replaced_store(load).await,
            Self::CoordinatorsOnACopy => storage::coordinators_on_a_copy(load).await,
            Self::UnmountedStore => misleading_stores::unmounted_store(load).await,
            Self::AdoptedStore => misleading_stores::adopted_store(load).await,
            Self::CopyBesideCoordinators => misleading_stores::copy_beside_coordinators(load).await,
            Self::DenyingStore => misleading_stores::denying_store(load).await,
            Self::BadDownload => misleading_stores::bad_download(load).await,
            Self::ReturningImport => misleading_stores::returning_import(load).await,
            Self::UnreadableObject => misleading_stores::unreadable_object(load).await,
            Self::ReturningCache => misleading_stores::returning_cache(load).await,
            Self::SilenceInAnOutage => misleading_stores::silence_in_an_outage(load).await,
            Self::LoneSurvivor => misleading_stores::lone_survivor(load).await,
            Self::StoreOutage => storage::store_outage(load).await,
            Self::Operations => nodes::operations(load).await,
            Self::GreedyReader => readers::greedy_reader(load).await,
            Self::CommonFloor => floors::common_floor(load).await,
            Self::HiddenFloor => scripted::hidden_floors::hidden_floor(load).await,
            Self::PassedNumber => floors::passed_number(load).await,
            Self::UnheardWorker => healing::unheard_worker(load).await,
            Self::ChangedLog => storage::changed_log(load).await,
            Self::LostImport => storage::lost_import(load).await,
            Self::SkippedRecord => storage::skipped_record(load).await,
            Self::SkipWithoutAReplica => storage::skip_without_a_replica(load).await,
            Self::FailingProgram => programs::failing_program(load).await,
            Self::FailingShadow => programs::failing_shadow(load).await,
            Self::OnlyCopy => storage::only_copy(load).await,
            Self::WipedControlLog => storage::wiped_control_log(load).await,
            Self::RolledBackLogs => logs::rolled_back_logs(load).await,
            Self::RememberingStart => logs::remembering_start(load).await,
            Self::ShortUpdateLog => logs::short_update_log(load).await,
            Self::GatewayOnACopy => logs::gateway_on_a_copy(load).await,
            Self::LeaderOnOtherLogs => logs::leader_on_other_logs(load).await,
            Self::LostWaitingWrite => logs::lost_waiting_write(load).await,
            Self::FilledPlace => logs::filled_place(load).await,
            Self::ReadOnACopy => logs::read_on_a_copy(load).await,
            Self::LostYoungWrite => logs::lost_young_write(load).await,
            Self::ShortRollback => logs::short_rollback(load).await,
            Self::ForgottenSupersteps => witnesses::forgotten_supersteps(load).await,
            Self::MendedUnseen => mended_logs::unseen(load).await,
            Self::MendedBeyondCutoff => mended_logs::beyond_cutoff(load).await,
            Self::LostWriteWithoutStore => witnesses::lost_write_without_store(load).await,
            Self::ShortRollbackWithoutStore => witnesses::short_rollback_without_store(load).await,
            Self::AbsentWitnesses => witnesses::absent_witnesses(load).await,
            Self::FullWitnesses => Box::pin(full_disks::full_witnesses(load)).await,
            Self::SparedWitnesses => Box::pin(full_disks::spared_witnesses(load)).await,
            Self::DamagedWitnesses => Box::pin(full_disks::damaged_witnesses(load)).await,
            Self::LostBases => Box::pin(full_disks::lost_bases(load)).await,
            Self::DeposedBroker => Box::pin(scripted::deposed_broker::run(load)).await,
            Self::FewAnchors => witnesses::few_anchors(load).await,
            Self::NoWitness => witnesses::no_witness(load).await,
            Self::EmptyWitness => witnesses::empty_witness(load).await,
            Self::FewerWitnesses => witnesses::fewer_witnesses(load).await,
            Self::ChangedWitnesses => witnesses::changed_witnesses(load).await,
            Self::LossWithoutStart => witnesses::loss_without_start(load).await,
            Self::StoppedGateway => late_losses::stopped_gateway(load).await,
            Self::LaterWrite => late_losses::later_write(load).await,
            Self::LateWitness => late_losses::late_witness(load, false).await,
            Self::LateWitnessOfBoth => late_losses::late_witness(load, true).await,
            Self::LateStore => late_losses::late_store(load).await,
            Self::RememberingGateway => late_losses::remembering_gateway(load).await,
            Self::OverlappingSupersteps => floors::overlapping_supersteps(load).await,
            Self::CopyOutOfReach => logs::copy_out_of_reach(load).await,
            Self::ForeignDisk => logs::foreign_disk(load).await,
            Self::SlowListing => storage::slow_listing(load).await,
            Self::LongRecovery => storage::long_recovery(load).await,
            Self::WrongClock => time::wrong_clock(load).await,
            Self::FullWindow => time::full_window(load).await,
            Self::WrongDates => leaps::wrong_dates(load).await,
            Self::EmptyGraph => time::empty_graph(load).await,
            Self::TrimClock => time::trim_clock(load).await,
            Self::ReadOnlyStore => sickness::read_only_store(load).await,
            Self::LiveResize | Self::ResizedScoredFields => terms::live_resize(load).await,
            Self::BrokenHandover => terms::broken_handover(load).await,
            Self::DrainedHistory => terms::drained_history(load).await,
            Self::ReleasedSpare => terms::released_spare(load).await,
            Self::RepairedLosses => repairs::repaired_losses(load).await,
            Self::LossDuringRepair => repairs::loss_during_repair(load).await,
            Self::NeedlessRepairs => repairs::needless_repairs(load).await,
            Self::FailedRepair => repairs::failed_repair(load).await,
            Self::KeptGraph => Box::pin(programs::kept_graph(load)).await,
            Self::AbandonedCoordinator => Box::pin(authority::abandoned_coordinator(load)).await,
            Self::ChangeDuringRecovery => Box::pin(reloads::change_during_recovery(load)).await,
            Self::ReturnInAnOutage => Box::pin(reloads::return_in_an_outage(load)).await,
            Self::WaitingRetirement => Box::pin(reloads::waiting_retirement(load)).await,
            Self::SwitchWithoutAReplica => Box::pin(lost_replicas::switch_without_a_replica(load)).await,
            Self::CutOffZone => Box::pin(lost_replicas::cut_off_zone(load)).await,
            Self::UndoneResults => Box::pin(repairs::undone_results(load)).await,
        };
        count_work(&cluster);
        // A broken promise says more than the complaint or the stall that came with it.
        judge(&cluster).and(consistent(&cluster)).and(outcome)
    }

    /// Runs with faults last a minute or more, so they keep to smaller clusters and graphs.
    fn setup(self, rng: &mut Rng) -> Setup {
        match self {
            Self::CalmFields => return fields::setup(Self::Calm.setup(rng), rng),
            Self::StormFields => return fields::setup(Self::ImportStorm.setup(rng), rng),
            Self::CalmScoredFields => return fields::scored_setup(Self::Calm.setup(rng), rng),
            Self::StormScoredFields => return fields::scored_setup(Self::ImportStorm.setup(rng), rng),
            Self::ResizedScoredFields => return fields::scored_setup(Self::LiveResize.setup(rng), rng),
            Self::KeptGraph => {
                let mut setup = repairs::setup_without_fallbacks(rng);
                setup.settings.programs.truncate(3);
                setup.settings.programs.push(Brittle::NAME.into());
                return setup;
            }
            Self::FullWitnesses | Self::SparedWitnesses | Self::DamagedWitnesses | Self::LostBases => {
                return full_disks::setup(rng);
            }
            Self::DeposedBroker => return scripted::deposed_broker::setup(rng),
            Self::StormRepairs => return repairs::setup(Self::ImportStorm.setup(rng), rng),
            Self::RepairedLosses
            | Self::CheckedRepair
            | Self::LossDuringRepair
            | Self::NeedlessRepairs
            | Self::FailedRepair => {
                return repairs::setup_without_fallbacks(rng);
            }
            Self::ChangeDuringRecovery => return reloads::setup(rng.usize(1..=2), rng),
            Self::WaitingRetirement => return Setup { workers: 2, ..reloads::setup(rng.usize(1..=2), rng) },
            Self::ReturnInAnOutage => return Setup { repairs: true, ..reloads::setup(1, rng) },
            Self::UndoneResults => {
                let mut setup = repairs::setup_without_fallbacks(rng);
                (setup.settings.programs, setup.settings.window) = (vec!["fraud".into()], None);
                return Setup { has_fields: false, ..setup };
            }
            Self::WaitingFields => return fields::setup(Self::WrongDates.setup(rng), rng),
            _ => {}
        }
        let workers = match self {
            Self::Calm if rng.u8(..8) == 0 => rng.usize(9..=30),
            Self::Calm | Self::CalmConverging => rng.usize(1..=8),
            Self::Storm => pick(rng, [1, 2, 2, 3, 3, 3, 4, 4, 5, 7]),
            Self::ReplicatedStorm | Self::LostReplica | Self::LastReplica | Self::LaggingReplica => rng.usize(1..=3),
            Self::SwitchingFeed | Self::TrailingFeed | Self::ResumedFeed | Self::FaultInEach => rng.usize(2..=3),
            Self::LostCrossing | Self::RecoveredCrossing => rng.usize(1..=3),
            Self::BriefCrossing | Self::FalseCrossing | Self::UnreadPromotion => rng.usize(1..=3),
            Self::TakingTurns | Self::Promotion | Self::DifferingReplica | Self::AbandonedReplica => rng.usize(1..=3),
            Self::FailingProgram | Self::FailingShadow | Self::OrphanedFeed | Self::CutOffFeed => rng.usize(1..=3),
            Self::StaleSettings | Self::ReturningCoordinator | Self::BadLoan => rng.usize(1..=2),
            Self::WrongClock | Self::FullWindow => pick(rng, [1, 1, 2, 3, 12]),
            Self::ReturningMachine | Self::ShortReplica => 6,
            Self::PatchyStore | Self::LongPatchyStore => 10,
            Self::MuteLeader => rng.usize(1..=4),
            Self::CoordinatorsApart => rng.usize(3..=6),
            Self::TwoMachines => 2,
            Self::SickWorker | Self::NobodySick | Self::SlowImporter | Self::SlowLink => rng.usize(4..=7),
            _ => rng.usize(2..=6),
        };
        if self == Self::Hubs {
            let mut setup = Setup::draw(rng, workers, Shape::Hubs);
            (setup.settings.programs, setup.settings.window) = (vec![Poll::NAME.into()], None);
            return setup;
        }
        let shape = match rng.u8(..if matches!(self, Self::Calm | Self::CalmSuspicion | Self::CalmConverging) {
            6
        } else {
            60
        }) {
            0 => Shape::Hubs,
            1 | 2 => Shape::Busy,
            _ => Shape::Circles(pick(rng, [4, 24, 24, 100])),
        };
        let mut setup = Setup::draw(rng, workers, shape);
        let settings = &mut setup.settings;
        if matches!(self, Self::TrailingFeed | Self::ResumedFeed | Self::OrphanedFeed | Self::CutOffFeed) {
            // Some programs have no column that a feed could watch.
            settings.programs = vec!["pagerank:rounds=2".into()];
        }
        if matches!(self, Self::LostCrossing | Self::RecoveredCrossing) {
            settings.programs = vec!["fraud".into()];
        }
        if self == Self::BriefCrossing {
            // The rows of the second have ids, which must be those of their own superstep.
            settings.programs = vec![pick(rng, ["pagerank:rounds=2", "fraud"]).into()];
        }
        match self {
            Self::WrongClock | Self::FullWindow => settings.window = Some(pick(rng, [5, 30, 200])),
            Self::TrimClock => (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::from_secs(60)), 1),
            Self::ReplicatedStorm | Self::LostReplica | Self::LastReplica | Self::LaggingReplica => {
                (setup.replicas, setup.is_replicated) = (pick(rng, [2, 2, 3]), true)
            }
            Self::SkipWithoutAReplica => (setup.replicas, setup.workers, setup.spares) = (2, rng.usize(1..=3), 0),
            Self::MuteLeader => setup.spares = setup.spares.max(usize::from(workers == 1)),
            Self::MuteCoordinator => setup.replicas = pick(rng, [1, 2]),
            Self::StrandedFollower => settings.trim_after = None,
            Self::SleepingCoordinator => {
                (settings.limits.snapshot_records, settings.limits.control_records_kept) = (10, 20)
            }
            Self::CoordinatorsApart => setup.spares = 0,
            Self::WrongDates => settings.window = Some(pick(rng, [20, 700, 604_800])),
            Self::EmptyGraph => settings.window = Some(pick(rng, [5, 30])),
            // A simulated log cannot go back to before a trim.
            Self::RolledBackLogs
            | Self::ShortRollback
            | Self::ShortUpdateLog
            | Self::RememberingStart
            | Self::ForgottenSupersteps => {
                (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000);
                setup.replicas = pick(rng, [1, 1, 2]);
            }
            Self::LostWaitingWrite | Self::LostYoungWrite | Self::FilledPlace => {
                (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000)
            }
            Self::MendedUnseen | Self::MendedBeyondCutoff => settings.trim_after = None,
            Self::EmptyWitness | Self::ChangedWitnesses | Self::LossWithoutStart => settings.trim_after = None,
            Self::LostWriteWithoutStore
            | Self::ShortRollbackWithoutStore
            | Self::AbsentWitnesses
            | Self::LateWitnessOfBoth => {
                (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000)
            }
            Self::StoppedGateway
            | Self::LateWitness
            | Self::LateStore
            | Self::LaterWrite
            | Self::RememberingGateway => (settings.trim_after, setup.replicas) = (None, pick(rng, [1, 2])),
            Self::ForeignDisk => (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000),
            Self::CopyOutOfReach => (setup.workers, settings.trim_after) = (setup.workers.max(3), None),
            Self::LeaderOnOtherLogs => setup.replicas = pick(rng, [1, 2]),
            Self::LostCrossing | Self::RecoveredCrossing => (settings.limits, setup.replicas) = (Limits::default(), 2),
            Self::TrailingFeed | Self::PassedNumber | Self::OrphanedFeed | Self::CutOffFeed => setup.replicas = 2,
            Self::ExposedPlacement => {
                (settings.limits, setup.replicas, setup.is_shuffled) = (Limits::default(), 2, true)
            }
            Self::FailingProgram | Self::FailingShadow => {
                settings.programs.insert(rng.usize(..=settings.programs.len()), Brittle::NAME.into());
                (settings.limits.control_records_kept, settings.window) = (pick(rng, [20, 1_000_000]), None);
                setup.replicas = if self == Self::FailingShadow { pick(rng, [2, 3]) } else { pick(rng, [1, 2, 2, 3]) };
            }
            Self::SwitchingFeed | Self::ResumedFeed | Self::BriefCrossing => {
                // With the least waves a replica could not keep up with these writes, and a full run leaves a gap.
                settings.limits = Limits { page_items_max: settings.limits.page_items_max, ..Limits::default() };
                (setup.replicas, setup.is_replicated) = (pick(rng, [2, 2, 3]), true)
            }
            Self::CalmSuspicion | Self::StormSuspicion => add_suspicion(&mut settings.programs),
            Self::CalmConverging | Self::StormConverging => add_converging(rng, &mut settings.programs),
            Self::ImportStorm => {
                settings.limits.previewed_rows_min = pick(rng, [1, 30, 50]);
                settings.limits.placed_rows_min = pick(rng, [0, 1, 50]);
            }
            Self::SlowImporter => {
                (settings.limits, settings.placement, setup.is_shuffled) =
                    (Limits::default(), Default::default(), false)
            }
            Self::CoordinatorsOnACopy | Self::Sleeper => settings.limits.deltas_max = 1,
            Self::TwoMachines => (setup.machines, setup.spares) = (2, 0),
            Self::ReplacedStore | Self::CollectedImport => {
                (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::ZERO), 1)
            }
            Self::UnmountedStore | Self::AdoptedStore => {
                (settings.trim_after, settings.limits.deltas_max) = (pick(rng, [None, Some(Duration::ZERO)]), 1)
            }
            Self::DenyingStore | Self::UnreadableObject | Self::BadDownload => {
                (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::ZERO), 1)
            }
            Self::LoneSurvivor => {
                (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::ZERO), 1);
                (setup.replicas, setup.workers, setup.spares) = (2, rng.usize(2..=4), 0);
            }
            Self::SilenceInAnOutage => {
                (setup.workers, setup.spares, settings.trim_after) = (setup.workers.max(3), 0, None)
            }
            Self::CopyBesideCoordinators => setup.machines = setup.machines.max(2),
            Self::ReturningCache => {
                (setup.spares, settings.trim_after, settings.limits.deltas_max) = (0, Some(Duration::ZERO), 1)
            }
            Self::PrivateMachine => setup.workers = setup.workers.max(2),
            // Every machine then has two workers.
            Self::ReturningMachine => (setup.replicas, setup.machines, setup.spares) = (pick(rng, [1, 2, 2]), 3, 0),
            Self::ShortReplica => (setup.replicas, setup.machines, setup.spares) = (2, 3, 0),
            Self::PatchyStore | Self::LongPatchyStore => (setup.machines, setup.spares) = (5, 0),
            Self::TakingTurns | Self::Promotion | Self::FaultInEach => setup.replicas = pick(rng, [2, 2, 3]),
            Self::DifferingReplica => {
                settings.programs = vec![Echo::NAME.into()];
                setup.replicas = pick(rng, [2, 3]);
            }
            Self::UnreadPromotion => (settings.programs, setup.replicas) = (vec!["pagerank:rounds=2".into()], 2),
            Self::FalseCrossing => {
                (settings.programs, settings.limits, setup.replicas) = (vec![Echo::NAME.into()], Limits::default(), 3)
            }
            Self::StaleSettings => setup.replicas = 2,
            Self::ReturningCoordinator | Self::AbandonedCoordinator => setup.coordinators = 3,
            Self::SwitchWithoutAReplica | Self::CutOffZone => {
                settings.programs = vec!["fraud".into(), "pagerank:rounds=2".into()];
                (setup.replicas, setup.workers) = (pick(rng, [2, 2, 3]), rng.usize(1..=2));
                (setup.spares, setup.coordinators) = (0, 3);
            }
            Self::BadLoan => {
                (settings.trim_after, settings.limits.deltas_max) = (Some(Duration::from_secs(60)), 1);
                (setup.replicas, setup.spares) = (2, 0);
            }
            Self::AbandonedReplica => {
                settings.trim_after = Some(Duration::from_secs(pick(rng, [0, 4, 40])));
                settings.limits.deltas_max = 1;
                setup.replicas = pick(rng, [2, 2, 3]);
            }
            Self::LiveResize | Self::BrokenHandover => terms::set_up(&mut setup, rng),
            Self::DrainedHistory => terms::set_up_for_feed(&mut setup),
            Self::ReleasedSpare => (settings.placement, setup.spares) = (Default::default(), 0),
            // Of two machines, nothing could tell which is the slow one.
            Self::SickWorker | Self::SlowLink => setup.machines = setup.machines.max(4),
            _ => {}
        }
        if matches!(self, Self::Storm | Self::StormSuspicion | Self::StormConverging | Self::ImportStorm)
            && rng.u8(..4) == 0
        {
            setup.is_replicated = true;
            setup.replicas = pick(rng, [1, 2, 2, 3]);
            setup.workers = setup.workers.min(8 / setup.replicas);
        }
        if self == Self::FewerWitnesses {
            (setup.coordinators, setup.settings.trim_after) = (3, None);
        }
        if self.has_any_number_of_coordinators() {
            setup.coordinators = pick(rng, [2, 3]);
        }
        if matches!(self, Self::NoWitness | Self::AbsentWitnesses) {
            setup.are_coordinators_told = rng.bool();
        }
        setup
    }

    /// Whether repairs stay off. These lose a worker in order to test how the next epoch is chosen or loaded, which a
    /// repair would spare them.
    fn needs_new_epochs(self) -> bool {
        use Scenario::*;
        let choosing = [UnheardWorker, ReturningMachine, CrashLoop, LeaderOnOtherLogs];
        let loading = [Sleeper, LateFrames, StrandedFollower, DenyingStore, ReturningCache, SilenceInAnOutage];
        choosing.contains(&self) || loading.contains(&self)
    }

    fn has_any_number_of_coordinators(self) -> bool {
        use Scenario::*;
        let storms = [Storm, ReplicatedStorm, StormSuspicion, StormConverging, ImportStorm];
        let losses = [RolledBackLogs, LostYoungWrite, FilledPlace, LostWriteWithoutStore, ShortRollbackWithoutStore];
        let witnesses = [AbsentWitnesses, EmptyWitness, NoWitness, FewAnchors];
        let late_losses = [LateWitness, LateWitnessOfBoth, LateStore, RememberingGateway];
        storms.iter().chain(&losses).chain(&witnesses).chain(&late_losses).any(|&scenario| scenario == self)
    }
}

fn count_work(cluster: &Cluster) {
    let (observer, control, mut moves) = (&cluster.world.observer, cluster.control(), BTreeMap::new());
    observer.count("epochs", control.epoch_number());
    observer.count("repairs", control.repairs().completed);
    observer.count("repairs that fell back", control.repairs().fallbacks);
    observer.count("supersteps", control.replicas().iter().map(|replica| replica.declarations).sum::<u64>());
    observer.count("records acknowledged", cluster.history.acknowledgements.lock().len() as u64);
    for read in cluster.history.reads.lock().iter() {
        observer.count("reads checked", 1_u64);
        observer.count("reads from a later term", read.answer.layout.epoch.term.number > 0);
        if read.answer.layout.epoch.replica > 0 {
            observer.count("reads from a further replica", 1_u64);
        }
        if read.answer.stamp.unconverged != Default::default() {
            observer.count("reads that had not converged", 1_u64);
        }
        if let Seen::Export(export) = &read.answer.value {
            observer.count("exports checked", 1_u64);
            observer.count("activities checked", export.activities.len() as u64);
            let most = moves.entry(read.answer.layout.epoch.number).or_default();
            *most = export.summary.moves.max(*most);
        }
    }
    observer.count("moves", moves.values().sum::<u64>());
}
