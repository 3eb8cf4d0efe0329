//! Scenarios in which nodes are lost, cut off or taken out.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{Either, join, select};
use tidewater_frontend::Wanted;
use tidewater_placement::Strategy;
use tidewater_protocol::epoch::Epoch;

use super::turns::until;
use super::{A_WHILE, holds_still, stays_in_epoch, undisturbed, warm_up};
use crate::checks::{PATIENCE, Verdict, Violation, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, Node, Role, address, name};
use crate::faults::{Disk, Fault, any};
use crate::history::Seen;
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Stream;
use crate::world::{Condition, Effect, Parties};

/// A machine dies, freezes or is cut off, and comes back. No point read or ranking fails, and supersteps resume
/// without it.
pub(crate) async fn lost_machine(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let machine = cluster.node(any(&cluster.workers(), &mut rng)).machine;
    let nodes = cluster.nodes_where(|node| node.machine == machine);
    let (side, gateway) = (Parties::nodes(nodes.clone()), GATEWAYS[usize::from(nodes.contains(&GATEWAYS[0]))]);
    let fault = match rng.u8(..3) {
        0 => Fault::Crash(nodes, Disk::Lost),
        1 => Fault::Freeze(nodes),
        _ => Fault::between(side, !side, Effect::Hold),
    };
    let resuming = load.during(async {
        let is_survivor = |node: &Node| node.machine != machine && matches!(node.role, Role::Worker | Role::Spare);
        let due = cluster.nodes_where(is_survivor).len().min(cluster.workers().len());
        let mut members = progress(load, gateway).await?.layout.epoch.members.len();
        if cluster.control().repairs().completed > 0 {
            // Spares join once the survivors have caught up.
            until(cluster, "spares", "the spares joined", |it| it.members().count() >= due).await?;
            members = cluster.control().members().count();
            progress(load, gateway).await?;
        }
        require!("spares", members == due, "{members} workers went on, not {due}");
        Ok(())
    });
    let there_and_back = async {
        match rng.u8(..3) {
            0 => fault.during(cluster, load.during(cluster.world.sleep(A_WHILE.mul_f64(rng.f64() / 3.0)))).await,
            _ => fault.during(cluster, resuming).await?,
        }
        load.during(cluster.world.sleep(A_WHILE / 2)).await;
        Ok(())
    };
    // A slow store draws out each recovery, during which the answers must come from the epoch before.
    let slow_store = Fault::between(Parties::STORE, !Parties::STORE, Effect::Delay(1 << cluster.world.rng().u32(..9)));
    let reading = answered(cluster, gateway).map_ok(|never| match never {});
    slow_store.during(cluster, select(pin!(there_and_back), pin!(reading))).await.factor_first().0?;
    recovery(load).await
}

/// Reads for ever, with a floor and without, allowing no wait beyond the reader's own retries.
pub(super) async fn answered(cluster: &Cluster, gateway: usize) -> Result<Infallible, Violation> {
    let (mut rng, setup) = (cluster.world.rng(), cluster.setup.lock().clone());
    loop {
        let is_ranking = rng.u8(..4) == 0 && setup.settings.programs.iter().any(|program| program.name == "fraud");
        let question =
            if is_ranking { Question::Ranking(5) } else { Question::Vertex(Stream::subscriber(setup.shape, &mut rng)) };
        let outcome = client::read(cluster, gateway, question, Wanted::default()).await;
        require!("answered", outcome.is_ok(), "{question:?} at {:?}: {outcome:?}", cluster.world.now());
        let outcome = client::read_without_floor(cluster, gateway, question, Duration::ZERO).await;
        require!("answered", outcome.is_ok(), "{question:?} with no floor at {:?}: {outcome:?}", cluster.world.now());
        cluster.world.sleep(Duration::from_millis(rng.u64(..40))).await;
    }
}

/// A worker can reach the coordinators but not its peers, or not in one direction. The others go on without it.
pub(crate) async fn unreachable_worker(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    cluster.boot(cluster.add(Role::Worker));
    warm_up(load).await?;
    let (workers, worker) = (cluster.workers(), any(&cluster.workers(), &mut rng));
    let peers = cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare));
    let (one, others, effect) =
        (Parties::node(worker), Parties::nodes(peers), pick(&mut rng, [Effect::Hold, Effect::Lose(100)]));
    let mut conditions = vec![Condition { from: one, to: others, effect }, Condition { from: others, to: one, effect }];
    rng.shuffle(&mut conditions);
    conditions.truncate(rng.usize(1..=2));
    let answer = Fault::Network(conditions).during(cluster, load.during(progress(load, GATEWAYS[0]))).await?;
    let members: Vec<&String> = answer.layout.epoch.members.iter().map(|member| &member.name).collect();
    let is_fair = workers.iter().all(|&node| members.contains(&&name(node)) != (node == worker));
    require!("blame", is_fair, "node {worker} was cut off, and {members:?} went on");
    recovery(load).await
}

/// The logs are lost to everyone, which costs no epoch, and then to the leader's machine, which is left out meanwhile.
pub(crate) async fn stranded_leader(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let epoch = warm_up(load).await?.layout.epoch.clone();
    let logs = pick(&mut rng, [Parties::UPDATES, Parties::CONTROL, Parties::UPDATES | Parties::CONTROL]);
    let effect = pick(&mut rng, [Effect::Hold, Effect::Lose(100)]);
    Fault::between(logs, !logs, effect).during(cluster, load.during(cluster.world.sleep(A_WHILE * 4))).await;
    undisturbed(load, epoch.number).await?;

    let beside_leader = epoch.members.iter().filter(|member| member.machine == epoch.members[Epoch::LEADER].machine);
    let names: Vec<&String> = beside_leader.take(epoch.members.len() - 1).map(|member| &member.name).collect();
    let stranded = cluster.nodes_where(|_| true).into_iter().filter(|&node| names.contains(&&name(node)));
    let going_on = async {
        let epoch = progress(load, GATEWAYS[0]).await?.layout.epoch.clone();
        load.during(cluster.world.sleep(A_WHILE * 4)).await;
        super::keeps_workers_since(load, epoch.number, epoch.term.members_since).await
    };
    Fault::between(Parties::nodes(stranded), logs, effect).during(cluster, going_on).await?;
    recovery(load).await
}

/// A machine is cut off from the others, but everyone reaches the logs. The two sides do not take turns for ever.
pub(crate) async fn split_cluster(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let before = warm_up(load).await?.layout.epoch.number;
    let [side, rest] = [true, false].map(|is_cut_off| {
        Parties::nodes(cluster.nodes_where(|node| node.role != Role::Spare && (node.machine == 0) == is_cut_off))
    });
    cluster.nodes_where(|node| node.role == Role::Spare).into_iter().for_each(|spare| cluster.crash(spare));
    Fault::between(side, rest, Effect::Hold).during(cluster, load.during(world.sleep(A_WHILE * 6))).await;
    let after = cluster.control().epoch_number();
    require!("steady", after <= before + 1, "one partition led from epoch {before} to epoch {after}");
    recovery(load).await
}

/// The coordinators lose all the workers, which carry on, and give the cluster to new ones. Nothing of the old epoch
/// may be shown after that, nor when its workers come back with their old results just as the gateways restart.
pub(crate) async fn zombie_epoch(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let zombies = Parties::nodes(cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare)));
    let successors: Vec<usize> = cluster.workers().iter().map(|_| cluster.add(Role::Worker)).collect();
    let deposing = async {
        world.sleep(A_WHILE / 2).await;
        successors.iter().for_each(|&node| cluster.boot(node));
        world.sleep(A_WHILE / 2).await;
        progress(load, GATEWAYS[1]).await
    };
    // One gateway hears of the new epoch late, and so goes on asking the old.
    let unaware = Fault::between(Parties::node(GATEWAYS[0]), Parties::CONTROL, Effect::Hold);
    let unheard = Fault::between(zombies, Parties::nodes(COORDINATORS), Effect::Lose(100));
    load.during(unheard.during(cluster, unaware.during(cluster, deposing))).await?;
    let restarting = async {
        world.within(PATIENCE, cluster.next_epoch()).await;
        Fault::Crash(GATEWAYS.into(), Disk::Lost).during(cluster, async {}).await;
        world.sleep(A_WHILE / 2).await;
    };
    load.during(Fault::between(Parties::STORE, zombies, Effect::Delay(1000)).during(cluster, restarting)).await;
    recovery(load).await
}

/// A worker freezes as a recovery begins, and thaws when the checkpoint that it is to read has long been collected.
pub(crate) async fn sleeper(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let worker = any(&cluster.workers(), &mut world.rng());
    Fault::Crash(vec![worker], Disk::Lost).during(cluster, async {}).await;
    cluster.next_epoch().await;
    // Left to chance, a worker has nearly always asked for all of so small a checkpoint by the time that it freezes.
    // One that has not needs time to find the rest missing, since no coordinator confirms that.
    let (store, awake) = if world.rng().bool() { (Parties::STORE, A_WHILE * 2) } else { (Parties::NONE, A_WHILE / 4) };
    let holding = Fault::between(Parties::node(worker), store, Effect::Hold).during(cluster, world.sleep(A_WHILE * 3));
    let sleeping = async {
        Fault::Freeze(vec![worker]).during(cluster, load.during(world.sleep(A_WHILE * 3))).await;
        world.sleep(awake).await;
    };
    let unheard = async {
        world.sleep(Duration::from_millis(world.rng().u64(3..8))).await;
        Fault::between(Parties::node(worker), Parties::nodes(COORDINATORS), Effect::Lose(100))
            .during(cluster, sleeping)
            .await;
    };
    join(holding, unheard).await;
    require!("quiet", !world.observer.has_warned("falling back"), "a collected checkpoint was taken for a damaged one");
    recovery(load).await
}

/// The frames with which a worker began one epoch arrive while the others begin the next without it, and do no harm.
pub(crate) async fn late_frames(load: &Load) -> Verdict {
    const MOMENT: Duration = Duration::from_millis(150);
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    cluster.boot(cluster.add(Role::Worker));
    warm_up(load).await?;
    let workers = cluster.workers();
    let [restarted, slow, .., late] = workers[..] else { unreachable!("there are three workers or more") };
    let peers = Parties::nodes(cluster.nodes_where(|node| matches!(node.role, Role::Worker | Role::Spare)));
    let left_out = async || while cluster.next_epoch().await.members.iter().any(|member| member.name == name(late)) {};
    let holding = Fault::between(Parties::node(late), peers, Effect::Hold).during(cluster, async {
        Fault::Crash(vec![restarted], Disk::Intact).during(cluster, async {}).await;
        left_out().await;
        world.sleep(MOMENT).await;
    });
    // This keeps the others in their first exchange until the old frames have come.
    let dawdling = async {
        left_out().await;
        Fault::Freeze(vec![slow]).during(cluster, world.sleep(MOMENT * 2)).await;
    };
    require!(
        "progress",
        world.within(PATIENCE, join(holding, dawdling)).await.is_some(),
        "node {late} was never left out"
    );
    recovery(load).await
}

/// A worker dies whenever it is given work, and restarts at once. The others go on without it.
pub(crate) async fn crash_loop(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let worker = any(&cluster.workers(), &mut world.rng());
    let crashing = async {
        loop {
            Fault::Crash(vec![worker], Disk::Intact).during(cluster, world.sleep(A_WHILE / 100)).await;
            while cluster.next_epoch().await.members.iter().all(|member| member.name != name(worker)) {}
        }
    };
    let (Either::Left((outcome, _)) | Either::Right((outcome, _))) =
        select(Box::pin(crashing), Box::pin(load.during(progress(load, GATEWAYS[0])))).await;
    outcome?;
    cluster.boot(worker);
    recovery(load).await
}

/// The active coordinator dies or freezes. That costs no epoch, and the standby handles the next failure.
pub(crate) async fn lost_coordinator(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let first = warm_up(load).await?.layout.epoch.number;
    let active = vec![COORDINATORS[usize::from(cluster.control().coordinator() != Some(&address(COORDINATORS[0], 0)))]];
    let fault = if rng.bool() { Fault::Crash(active, Disk::Lost) } else { Fault::Freeze(active) };
    let worker = any(&cluster.workers(), &mut rng);
    let epoch = fault.during(cluster, async {
        undisturbed(load, first).await?;
        Fault::Crash(vec![worker], Disk::Intact).during(cluster, async {}).await;
        Ok(progress(load, GATEWAYS[0]).await?.layout.epoch.number)
    });
    let epoch = epoch.await?;
    if !cluster.setup.lock().repairs || epoch > first {
        return undisturbed(load, epoch).await;
    }
    // After a repair the worker has yet to join again, which under hash placement takes an epoch.
    until(cluster, "rejoins", "the worker was back", |it| it.members().count() == cluster.workers().len()).await?;
    let is_hashed = cluster.setup.lock().settings.placement == Strategy::Hash;
    stays_in_epoch(load, first + u64::from(is_hashed)).await?;
    holds_still(load).await
}

/// Unlike frozen nodes, they cannot tell on waking that any time has passed, so no timeout warns them.
pub(crate) async fn suspended_machine(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    warm_up(load).await?;
    let machine = cluster.node(any(&cluster.nodes_where(|_| true), &mut rng)).machine;
    // A simulated gateway reads on its client's thread, which would see the clock go back.
    let nodes = cluster.nodes_where(|node| node.machine == machine && node.role != Role::Gateway);
    let processes = Vec::from_iter(nodes.into_iter().filter_map(|node| cluster.node(node).process));
    let duration = A_WHILE * rng.u32(1..=10);
    let sleeping = async {
        futures::future::join_all(processes.iter().map(|process| process.suspend(duration))).await;
        cluster.world.sleep(A_WHILE).await;
    };
    load.during(sleeping).await;
    recovery(load).await
}

/// Full memory is reported while it lasts, a pause stops all moves, and a retired worker is left out.
pub(crate) async fn operations(load: &Load) -> Verdict {
    let (cluster, worker) = (&load.cluster, any(&load.cluster.workers(), &mut load.cluster.world.rng()));
    let summary = async || {
        progress(load, GATEWAYS[0]).await?;
        progress(load, GATEWAYS[0]).await?;
        match &cluster.history.reads.lock().last().expect("one was just made").answer.value {
            Seen::Export(export) => Ok(export.summary.clone()),
            _ => unreachable!("nobody else is reading"),
        }
    };
    warm_up(load).await?;
    let full = Fault::FullMemory(worker).during(cluster, summary()).await?;
    let is_told = full.is_memory_full == (full.edges() > 0);
    require!("memory", is_told && !summary().await?.is_memory_full, "the summary does not follow it");
    let (before, after) = Fault::MigrationCap(0).during(cluster, async { (summary().await, summary().await) }).await;
    require!("pause", before?.moves == after?.moves, "vertices moved during a pause");
    let retiring = async {
        cluster.world.sleep(A_WHILE).await;
        progress(load, GATEWAYS[0]).await
    };
    let members = Fault::Retirement(worker).during(cluster, load.during(retiring)).await?.layout.epoch.members.clone();
    require!("retired", members.iter().all(|member| member.name != name(worker)), "node {worker} is still at work");
    recovery(load).await
}
