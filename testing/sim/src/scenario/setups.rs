//! The cluster that each scenario draws.

use std::time::Duration;

use fastrand::Rng;
use tidewater_protocol::settings::Limits;

use super::Scenario;
use super::scripted::*;
use crate::brittle::Brittle;
use crate::echo::Echo;
use crate::fields;
use crate::poll::Poll;
use crate::setup::{Setup, add_converging, add_suspicion, pick};
use crate::stream::Shape;

impl Scenario {
    pub(super) fn draw_setup(self, rng: &mut Rng) -> Setup {
        let setup = self.setup(rng);
        if self.needs_new_epochs() { setup } else { setup.with_repairs_drawn(rng) }
    }

    /// Runs with faults last a minute or more, so they keep to smaller clusters and graphs.
    fn setup(self, rng: &mut Rng) -> Setup {
        match self {
            Self::CalmFields => return fields::setup(Self::Calm.setup(rng), rng),
            Self::StormSpans => return Setup { has_spans: true, ..Self::StormFields.setup(rng) },
            Self::StormUndos => return undos::setup(pick(rng, [Self::StormFields, Self::ImportStorm]).setup(rng), rng),
            Self::TrimmedUndos => {
                let mut setup = Self::StormUndos.setup(rng);
                (setup.settings.trim_after, setup.settings.limits.deltas_max) = (Some(Duration::ZERO), 4);
                return setup;
            }
            Self::CalmForgets | Self::StormForgets => {
                let calm = [Self::Calm, Self::CalmSuspicion, Self::CalmFields, Self::CalmScoredFields];
                let storms = [Self::ImportStorm, Self::StormRepairs, Self::StormFields, Self::StormScoredFields];
                let kind = pick(rng, if self == Self::CalmForgets { calm } else { storms });
                return Setup { has_forgets: true, ..kind.setup(rng) };
            }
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
            Self::FullSeats | Self::SparedSeats | Self::LostBases => {
                return full_disks::setup(rng);
            }
            Self::StuckReplica => return Setup { replicas: 2, ..full_disks::setup(rng) },
            Self::FullStore | Self::FullLogs | Self::FullWorkers => return small_disks::setup(rng),
            Self::LossesDuringFullRuns => return refills::setup_for_full_runs(rng),
            Self::LossesInAnOutage => return refills::setup_for_an_outage(rng),
            Self::ReturnDuringRefill => return refills::setup_with_a_spare(rng),
            Self::DeposedLeader => return deposed_leader::setup(rng),
            Self::StormRepairs => return repairs::setup(Self::ImportStorm.setup(rng), rng),
            Self::RepairedLosses
            | Self::CheckedRepair
            | Self::LossDuringRepair
            | Self::NeedlessRepairs
            | Self::StarvedCluster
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
            Self::MovedWindow => settings.window = Some(pick(rng, [700, 604_800])),
            Self::WrongDates => settings.window = Some(pick(rng, [20, 700, 604_800])),
            Self::EmptyGraph => settings.window = Some(pick(rng, [5, 30])),
            // A simulated log cannot go back to before a trim.
            Self::RolledBackLogs | Self::ShortUpdateLog | Self::RememberingStart | Self::ForgottenSupersteps => {
                (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000);
                setup.replicas = pick(rng, [1, 1, 2]);
            }
            Self::LostWaitingWrite | Self::FilledPlace => {
                (settings.trim_after, settings.limits.control_records_kept) = (None, 1_000_000)
            }
            Self::MendedUnseen | Self::MendedBeyondCutoff => settings.trim_after = None,
            Self::ChangedCoordinators | Self::LossWithoutStart => settings.trim_after = None,
            Self::StoppedGateway | Self::LateStore | Self::LaterWrite | Self::RememberingGateway => {
                (settings.trim_after, setup.replicas) = (None, pick(rng, [1, 2]))
            }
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
            Self::SuspendedMachine => (setup.coordinators, setup.machines) = (3, setup.machines.max(3)),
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
        if self.has_any_number_of_coordinators() {
            setup.coordinators = pick(rng, [2, 3]);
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
        storms.contains(&self)
            || [RolledBackLogs, FilledPlace, UnseenRebuild, FewAnchors, LateStore, RememberingGateway].contains(&self)
    }

    /// Whether it is about the real log, and so never runs on the model.
    pub fn needs_seats(self) -> bool {
        use Scenario::*;
        [OldSeat, EmptySeat, TwoOldSeats, EmptiedSeats, NoQuorum, FullSeats, SparedSeats, StuckReplica].contains(&self)
    }
}
