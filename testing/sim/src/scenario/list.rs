//! The scenarios' names. `setups.rs` draws the cluster of each, and `scripts.rs` says what happens to it.

/// What happens to the cluster. The five promises are checked in all of them.
// A seed is mixed with its scenario's number, so a new one goes at the end, and the others keep theirs.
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
    /// A coordinator that was replaced runs once more, and the list stays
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
    /// A cluster that starts without its store takes no write until that is back
    RememberingStart,
    /// No write is taken into an update log that has lost records
    ShortUpdateLog,
    /// A gateway on a copy of the logs acknowledges nothing
    GatewayOnACopy,
    /// A leader with other logs is left out, and halts nobody
    LeaderOnOtherLogs,
    /// The loss of a write that no superstep had taken is noticed
    LostWaitingWrite = 93,
    /// A feed that is resumed while its replica is being dropped tells nothing twice
    OrphanedFeed,
    /// A feed misses nothing on a gateway that has not read how the number of replicas changed
    CutOffFeed,
    /// The loss of a waiting write is noticed though another record has taken its place
    FilledPlace,
    /// A gateway on a copy of the logs gives no read a floor from them
    ReadOnACopy,
    /// A seat on an old disk makes no majority with two that missed the last write and superstep
    OldSeat,
    /// A halt on a changed update log ends though the log was put back while it was out of reach
    MendedUnseen = 100,
    /// A halt on the loss of a write that came during the epoch ends when the log is put back
    MendedBeyondCutoff,
    /// The store gets about one anchor a second, and keeps only the last
    FewAnchors = 105,
    /// Nothing is acknowledged or shown while most seats are away
    NoQuorum,
    /// Nor does one on an empty disk
    EmptySeat,
    /// Once most seats have lost their disks, nothing is acknowledged until an operator accepts that
    EmptiedSeats,
    /// Coordinators that start without the store confirm nothing, since it may say that their logs were replaced
    UnseenRebuild,
    /// Coordinators can be added or moved, and a loss at that moment is noticed
    ChangedCoordinators,
    /// The loss of a write is noticed by coordinators that never stopped
    LossWithoutStart,
    /// Nothing is served in the place of a write that the log has lost
    StoppedGateway,
    /// Two old disks lose nothing while the third seat that had a write is up
    TwoOldSeats,
    /// A worker that can read neither a chunk nor the log's copy of it is left out
    CopyOutOfReach = 115,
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
    /// An earlier release replays history with a few calls that are far ahead, while workers crash.
    WrongDates,
    /// An operator moves the window's end back and on, while calls of any date are on their way into the log.
    MovedWindow,
    /// A loss that only the store knows of halts the cluster however late the store returns
    LateStore,
    /// Workers join and leave with no new epoch, and every read is answered
    LiveResize = 128,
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
    /// Workers that stall along with their coordinators are not given up
    StarvedCluster,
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
    /// Seats' small disks fill while the store is down, full or forgetful, and writes resume once it is mended
    FullSeats,
    /// Seats' small disks do not fill for a lost replica, a full seat, or a coordinator that lacks the store
    SparedSeats,
    /// A leader that reaches only a deposed leader of the log halts nothing
    DeposedLeader = 159,
    /// The store loses the bases of a running epoch, which saves new ones
    LostBases,
    /// A store that fills costs no epoch, and checkpoints resume once it has room
    FullStore,
    /// Logs that fill lose nothing, and writes resume once they have room
    FullLogs,
    /// Workers' disks that fill stop nothing
    FullWorkers,
    /// A machine sleeps, and wakes with steady clocks that have not counted the time
    SuspendedMachine,
    /// A storm in which files take spans, and every writer is told what has become of its record
    StormSpans,
    /// Storms, repairs, resizes and promotions, while switches screen calls from the gateways' memory
    Screenings,
    /// On lanes, workers that are lost during full runs are refilled, whatever the programs
    LossesDuringFullRuns,
    /// On lanes, one worker after another is lost and refilled while the store is down
    LossesInAnOutage,
    /// A worker that wakes before its replacement is ready goes on, and one that is called back at any moment does no harm
    ReturnDuringRefill,
    /// A replica that is at work and gets nowhere does not keep the log until the coordinators' disks are full
    StuckReplica,
    /// A storm in which files are imported, undone and imported again
    StormUndos = 200,
    /// Files are undone after the log has been trimmed past them, and every worker is lost during the replay
    TrimmedUndos,
    /// `calm` or one of its kinds, in which numbers are forgotten
    CalmForgets,
    /// The same for `import-storm`
    StormForgets,
}
