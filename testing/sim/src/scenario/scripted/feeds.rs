//! A feed of alerts whose replica fails it at an awkward moment.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use tidewater_frontend::{Subscription, Wanted};
use tidewater_model::hash::mix_all;
use tidewater_model::{Change, Position, Superstep, VertexId};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::results::{Crossings, Layout, Threshold};

use super::replicas::{FEED_LATENESS_MAX, keep_writing};
use super::turns::{are_all_in_step, until};
use super::{A_WHILE, warm_up};
use crate::checks::feed::told_of_every_replica;
use crate::checks::{Verdict, Violation, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS};
use crate::echo::Flaw;
use crate::faults::{Disk, Fault};
use crate::follower::{self, GAPS};
use crate::history::Followed;
use crate::load::Load;
use crate::operator::{self, change_replicas};
use crate::stream::Write;
use crate::world::{Effect, Parties};

const GATEWAY: usize = GATEWAYS[0];
const PAUSE: Duration = Duration::from_millis(50);
/// A number that no stream has.
const BRIEF: VertexId = 1 << 40;

/// A feed's replica gets no updates, but goes on completing supersteps for pins. A full run has started the other's
/// history anew, so the feed can leave only with a gap. It does leave.
pub(crate) async fn trailing_feed(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (mut feed, own) = open_at_the_present(load).await?;
    let trailing = async {
        let min_cutoff = progress(load, GATEWAY).await?.stamp.cutoff;
        let wanted = Wanted { min_cutoff, wait: A_WHILE, ..Wanted::default() };
        let full_run = client::read(cluster, GATEWAY, Question::ExportFullRun, wanted).await;
        require!("masked", full_run.is_ok(), "the sound replica made no full run: {full_run:?}");
        let (reader, deadline) = (cluster.reader(GATEWAY).await, world.now() + FEED_LATENESS_MAX);
        while feed.replica() == Some(own) {
            require!("masked", world.now() < deadline, "a feed is at {}, short of cutoff {min_cutoff}", feed.told());
            drop(reader.pin(wanted).await);
            _ = follower::advance(cluster, &mut feed).await;
            // A replica has only so many superstep numbers for one cutoff, and must not use them up.
            world.sleep(PAUSE * 5).await;
        }
        Ok(())
    };
    Fault::between(Parties::nodes(cluster.workers_of(own)), Parties::UPDATES, Effect::Hold)
        .during(cluster, trailing)
        .await?;
    recovery(load).await
}

/// A client hangs up amid so many writes that the replicas seldom share a cutoff, and its replica is lost before it is
/// back. The gateway that it had takes it on to the other replica with no gap.
pub(crate) async fn resumed_feed(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (mut feed, own) = open_at_the_present(load).await?;
    let gaps = world.observer.times(GAPS);
    let resuming = async {
        let until = world.now() + A_WHILE / 8;
        while world.now() < until {
            _ = follower::advance(cluster, &mut feed).await;
        }
        // What the gateway has sent last may never have reached the client.
        _ = feed.next(A_WHILE).await;
        drop(feed);
        let moving = async {
            let mut feed = follower::open(cluster, GATEWAY).await.expect("it was open before");
            while feed.replica() == Some(own) {
                _ = follower::advance(cluster, &mut feed).await;
                world.sleep(PAUSE).await;
            }
        };
        let workers = cluster.workers_of(own);
        let fault = if world.rng().bool() { Fault::Freeze(workers) } else { Fault::Crash(workers, Disk::Lost) };
        let has_moved = fault.during(cluster, world.within(FEED_LATENESS_MAX, moving)).await.is_some();
        require!("masked", has_moved, "a resumed feed stayed with replica {own}");
        require!("masked", world.observer.times(GAPS) == gaps, "a resumed feed had a gap");
        Ok(())
    };
    let workers = Parties::nodes(cluster.workers());
    let writes = keep_writing(load, Duration::from_millis(10)).map(|never| match never {});
    let run = async { select(pin!(resuming), pin!(writes)).await.factor_first().0 };
    Fault::between(workers, workers, Effect::Delay(2)).during(cluster, run).await?;
    recovery(load).await
}

/// Amid many writes, each replica in turn gets no updates for too short a time to be left, and then
/// catches up. The feed tells what the others have shown meanwhile.
pub(crate) async fn brief_crossing(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (mut feed, _) = open_at_the_present(load).await?;
    let (since, replicas) = (feed.told(), cluster.setup.lock().replicas);
    let pausing = async {
        for replica in (0..replicas).cycle().take(6) {
            let pause = Fault::between(Parties::nodes(cluster.workers_of(replica)), Parties::UPDATES, Effect::Hold);
            pause.during(cluster, world.sleep(PAUSE * 4)).await;
            world.sleep(PAUSE * 6).await;
        }
    };
    let following = async {
        loop {
            _ = follower::advance(cluster, &mut feed).await;
            world.sleep(PAUSE).await;
        }
    };
    let busy =
        async { select(pin!(following), pin!(keep_writing(load, Duration::from_millis(10)))).await.factor_first().0 };
    select(pin!(pausing), pin!(busy)).await;
    world.observer.count("brief crossings told", told_of_every_replica(cluster, since)? > 0);
    recovery(load).await
}

/// A number is flagged and unflagged while a feed's replica is paused, and a read shows the flag from the other replica.
/// That one is frozen before the feed asks. In some runs the pause has so many other writes that its replica skips.
pub(crate) async fn lost_crossing(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let own = watch_flags(load).await?;
    let others = if world.rng().bool() { 0 } else { 200 };
    let gaps = world.observer.times(GAPS);
    let pause = Fault::between(Parties::nodes(cluster.workers_of(own)), Parties::UPDATES, Effect::Hold);
    let last = pause.during(cluster, flag_briefly(cluster, others)).await?;
    let caught_up = cluster
        .reader(GATEWAY)
        .await
        .pin_of(own, Wanted { min_cutoff: last, wait: A_WHILE, ..Wanted::default() })
        .await;
    require!("progress", caught_up.is_ok(), "replica {own} did not catch up");
    drop(caught_up);
    Fault::Freeze(cluster.workers_of(1 - own)).during(cluster, expect_word_of_flag(cluster, last)).await?;
    require!("masked", others > 0 || world.observer.times(GAPS) == gaps, "a pause of three supersteps made a gap");
    recovery(load).await
}

/// The same, but the replica that shows the flag has just recovered, so that its history begins with the flag.
pub(crate) async fn recovered_crossing(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let own = watch_flags(load).await?;
    let recovering = async {
        let flagging = client::write(cluster, &GATEWAYS, &Write::of("early", Change::Flag(BRIEF))).await;
        Fault::Crash(cluster.workers_of(1 - own), Disk::Lost).during(cluster, async {}).await;
        let epoch = cluster.control().epoch_number();
        let is_back = |it: &ControlState| {
            it.replica(1 - own).epoch_number() > epoch && it.replica(1 - own).declared.cutoff >= flagging
        };
        until(cluster, "progress", "the other replica was back", is_back).await?;
        flag_briefly(cluster, 0).await
    };
    let pause = Fault::between(Parties::nodes(cluster.workers_of(own)), Parties::UPDATES, Effect::Hold);
    let last = pause.during(cluster, recovering).await?;
    expect_word_of_flag(cluster, last).await?;
    recovery(load).await
}

/// Puts a feed of flagged numbers' scores on record, at the present. Returns the replica of its place.
async fn watch_flags(load: &Load) -> Result<usize, Violation> {
    let cluster = &load.cluster;
    load.stream.lock().has_imports = false;
    recovery(load).await?;
    until(cluster, "progress", "all were in step", are_all_in_step).await?;
    let present = progress(load, GATEWAY).await?;
    let schema = &present.layout.schemas[0];
    *cluster.history.feed.lock() = Some(Followed {
        program: "fraud".into(),
        column: schema.columns.iter().position(|column| column.name == "score").expect("`fraud` has a score"),
        value: 1000,
        vacant: schema.vacant_row(),
        start: present.stamp.superstep,
        runs: Vec::new(),
    });
    Ok(present.layout.epoch.replica)
}

/// Flags [`BRIEF`], reads that, unflags it, and flags so many `others` one at a time. Returns the last position.
async fn flag_briefly(cluster: &Cluster, others: u64) -> Result<Position, Violation> {
    let mut last = 0;
    for (change, number) in [Change::Flag(BRIEF), Change::Unflag(BRIEF)]
        .into_iter()
        .chain((0..=others).map(|it| Change::Flag(BRIEF + 1 + it)))
        .zip(0..)
    {
        last = client::write(cluster, &GATEWAYS, &Write::of(&format!("analyst-{number}"), change)).await;
        let wanted = Wanted { min_cutoff: last, wait: A_WHILE, ..Wanted::default() };
        let read = client::read(cluster, GATEWAY, Question::Vertex(BRIEF), wanted).await;
        require!("masked", read.is_ok(), "the replica that was not paused did not show {change:?}");
    }
    Ok(last)
}

/// Follows the feed up to a cutoff. It must have a gap by then, or tell of both of [`BRIEF`]'s crossings.
async fn expect_word_of_flag(cluster: &Cluster, cutoff: Position) -> Verdict {
    let world = &cluster.world;
    let deadline = world.now() + A_WHILE;
    let mut feed = follower::open(cluster, GATEWAY).await.expect("it is on record");
    let gaps = world.observer.times(GAPS);
    let control = cluster.control();
    let turns = control.cutoffs().from(cutoff).next().and_then(|listed| control.turns_of(listed));
    let first = turns.and_then(|turns| turns.next(0, 0)).expect("a read has just shown that cutoff");
    while feed.told() < first {
        require!("progress", world.now() < deadline, "a feed stays at {}, short of cutoff {cutoff}", feed.told());
        _ = follower::advance(cluster, &mut feed).await;
        world.sleep(PAUSE).await;
    }
    let runs = cluster.history.feed.lock().as_ref().map(|followed| followed.runs.clone()).unwrap_or_default();
    let told = runs.iter().flat_map(|run| &run.crossings).filter(|crossing| crossing.id == BRIEF).count();
    let has_gap = world.observer.times(GAPS) > gaps;
    world.observer.count("brief crossings told", told == 2);
    world.observer.count("brief crossings in gaps", has_gap && told < 2);
    require!("told", told == 2 || has_gap, "a read showed a flag, and the feed had {told} crossings of it and no gap");
    Ok(())
}

/// One replica of three has a value cross and come back that never did, while the others get no updates, and a feed
/// passes that on. Once the replica is found out the feed has a gap, and so has one that is resumed from there.
pub(crate) async fn false_crossing(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    recovery(load).await?;
    until(cluster, "progress", "all were in step", are_all_in_step).await?;
    // The flaw turns a result's last bit, so it alone lifts this flagged loner to the threshold.
    let echo = |id| mix_all([id, 1, 0]);
    let id = (1 << 40..).find(|&id| echo(id) % 2 == 0).expect("half of them are even");
    let threshold = move |_: &Layout| Ok(Threshold { program: 0, column: 0, value: echo(id) + 1 });
    let start = progress(load, GATEWAY).await?.stamp.superstep;
    let mut feed = Subscription::new(&cluster.reader(GATEWAY).await, start, threshold);
    world.sleep(A_WHILE / 4).await;

    // Nobody reads until the next consistency check, since nothing is promised of this replica's answers before it.
    let faulty = feed.replica().expect("there are three replicas");
    let epoch = cluster.control().replica(faulty).epoch_number();
    cluster.workers_of(faulty).into_iter().for_each(|it| *cluster.node(it).flaw.lock() = Some(Flaw::UntilFullRun));
    let sound = (0..3).filter(|&it| it != faulty).flat_map(|it| cluster.workers_of(it));
    let writing = async {
        // A read of the log that is already under way brings the first record by itself.
        let changes = [Change::Flag(id + 1), Change::Flag(id), Change::Unflag(id), Change::Flag(id + 2)];
        for (source, change) in ["first", "up", "down", "last"].into_iter().zip(changes) {
            client::write(cluster, &GATEWAYS, &Write::of(source, change)).await;
            world.sleep(PAUSE * 2).await;
        }
    };
    Fault::between(Parties::nodes(sound), Parties::UPDATES, Effect::Hold).during(cluster, writing).await;
    let runs = runs_within(cluster, &mut feed, PAUSE * 10).await;
    let is_misled = runs.iter().flat_map(|(_, run)| &run.crossings).any(|crossing| crossing.id == id);
    let has_gap = |runs: &[(Superstep, Crossings)]| runs.iter().any(|(told, run)| run.after > *told);
    let is_owed = is_misled && !has_gap(&runs);
    world.observer.count("false crossings told", is_owed);

    // The feed goes on while its gateway cannot learn of the difference.
    let unaware = async {
        until(cluster, "compared", "the difference was found", |it| it.refused_epochs().contains(&epoch)).await?;
        world.sleep(PAUSE * 4).await;
        progress(load, GATEWAYS[1]).await?;
        Ok(runs_within(cluster, &mut feed, A_WHILE / 4).await)
    };
    let cut = Fault::between(Parties::nodes([GATEWAY]), Parties::CONTROL, Effect::Hold);
    let is_owed = !has_gap(&cut.during(cluster, unaware).await?) && is_owed;
    world.observer.take_warnings("results differ");
    let resumed = Subscription::new(&cluster.reader(GATEWAYS[1]).await, feed.told(), threshold);
    progress(load, GATEWAYS[1]).await?;
    for (mut feed, kind) in [(feed, "open"), (resumed, "resumed")] {
        let runs = runs_within(cluster, &mut feed, A_WHILE / 2).await;
        require!("told", !is_owed || has_gap(&runs), "a false crossing was followed by no gap in the {kind} feed");
    }
    load.during(until(cluster, "compared", "they agreed again", are_all_in_step)).await?;
    recovery(load).await
}

/// A client comes back with a place in a replica that has been dropped. The one that is left still answers from its old
/// epoch, whose history goes back to the empty graph, though numbers no longer tell cutoffs. The feed goes on there.
pub(crate) async fn orphaned_feed(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    load.stream.lock().has_imports = false;
    world.sleep(A_WHILE / 4).await;
    recovery(load).await?;
    drop(follower::open(cluster, GATEWAY).await.expect("there has been an export"));
    let pin = cluster.reader(GATEWAY).await.pin_of(1, Wanted { wait: A_WHILE, ..Wanted::default() }).await;
    require!("answered", pin.is_ok(), "replica 1 gave no pin");
    let place = pin.map_or(0, |pin| pin.stamp().superstep);
    cluster.history.feed.lock().iter_mut().for_each(|followed| followed.skip_to(place));
    recovery(load).await?;

    let left = Parties::nodes(cluster.workers_of(0));
    let resuming = async {
        change_replicas(cluster, 1);
        cluster.next_epoch().await;
        world.sleep(PAUSE).await;
        let mut feed = follower::open(cluster, GATEWAY).await.expect("it was open before");
        while follower::advance(cluster, &mut feed).await.is_err() {
            world.sleep(PAUSE).await;
        }
    };
    // Without the log, the new epoch cannot replace the old one's results.
    Fault::between(left, Parties::UPDATES, Effect::Hold).during(cluster, world.within(A_WHILE, resuming)).await;
    recovery(load).await
}

/// A gateway is cut off from the control log while the cluster goes down to one replica and up again, after which numbers
/// tell cutoffs from another origin. A client comes to it with a place in a replica that it has not heard from.
pub(crate) async fn cut_off_feed(load: &Load) -> Verdict {
    let (cluster, world, other) = (&load.cluster, &load.cluster.world, GATEWAYS[1]);
    load.stream.lock().has_imports = false;
    world.sleep(A_WHILE / 4).await;
    recovery(load).await?;
    drop(follower::open(cluster, GATEWAY).await.expect("there has been an export"));
    let resuming = async {
        for count in [1, 2] {
            change_replicas(cluster, count);
            let is_changed = |control: ControlState| {
                control.replicas().len() == count && (0..count).all(|replica| control.is_in_step(replica))
            };
            while !is_changed(cluster.control()) {
                progress(load, other).await?;
                world.sleep(A_WHILE / 4).await;
            }
        }
        let pin = cluster.reader(other).await.pin_of(1, Wanted { wait: A_WHILE, ..Wanted::default() }).await;
        require!("answered", pin.is_ok(), "replica 1 gave no pin");
        let place = pin.map(|pin| pin.stamp()).unwrap_or_default();
        cluster.history.feed.lock().iter_mut().for_each(|followed| followed.skip_to(place.superstep));
        // By the old origin, the client's cutoff seems to be at most twice what it is.
        while progress(load, other).await?.stamp.cutoff <= 2 * place.cutoff {}
        let mut feed = follower::open(cluster, GATEWAY).await.expect("it was open before");
        let until = world.now() + FEED_LATENESS_MAX;
        while world.now() < until {
            _ = follower::advance(cluster, &mut feed).await;
            world.sleep(PAUSE).await;
        }
        Ok(feed)
    };
    let cut = Fault::between(Parties::nodes([GATEWAY]), Parties::CONTROL, Effect::Hold);
    let mut feed = cut.during(cluster, resuming).await?;
    progress(load, GATEWAY).await?;
    let deadline = world.now() + A_WHILE;
    while follower::advance(cluster, &mut feed).await.is_err() {
        require!("progress", world.now() < deadline, "a feed stays at {}, though the log is back", feed.told());
        world.sleep(PAUSE).await;
    }
    recovery(load).await
}

/// Other programs are promoted in a lull, so a replica starts again with them at the very cutoff of a feed's place. The
/// feed's gateway is cut off from the control log meanwhile. It must not pass the change without a gap.
pub(crate) async fn unread_promotion(load: &Load) -> Verdict {
    let (cluster, world, other) = (&load.cluster, &load.cluster.world, GATEWAYS[1]);
    load.stream.lock().has_imports = false;
    recovery(load).await?;
    operator::start_shadow(cluster, vec!["pagerank:rounds=3".into()]).await.expect("there are two replicas");
    until(cluster, "progress", "the shadow caught up", |it| it.shadow_in_step().is_ok()).await?;
    progress(load, GATEWAY).await?;
    world.sleep(A_WHILE).await;
    let reader = cluster.reader(GATEWAY).await;
    let start = reader.latest().expect("it has just answered").stamp.superstep;
    let mut feed = Subscription::new(&reader, start, |_: &Layout| Ok(Threshold { program: 0, column: 0, value: 1 }));
    let unaware = async {
        let promotion = operator::promote(cluster).await;
        require!("progress", promotion.is_ok(), "the promotion came to {promotion:?}");
        Ok(runs_within(cluster, &mut feed, A_WHILE).await)
    };
    let cut = Fault::between(Parties::nodes([GATEWAY]), Parties::CONTROL, Effect::Hold);
    let mut runs = cut.during(cluster, unaware).await?;
    progress(load, other).await?;
    runs.extend(runs_within(cluster, &mut feed, A_WHILE).await);
    let boundary = cluster.control().served().boundary;
    let first = runs.iter().find(|(_, run)| run.through > boundary);
    require!("told", first.is_some_and(|(told, run)| run.after > *told), "a feed passed {boundary} with {first:?}");
    recovery(load).await
}

/// What a feed that is not on record tells in so long, each run with the place that it followed.
async fn runs_within(cluster: &Cluster, feed: &mut Subscription, time: Duration) -> Vec<(Superstep, Crossings)> {
    let (end, mut runs) = (cluster.world.now() + time, Vec::new());
    while cluster.world.now() < end {
        let told = feed.told();
        runs.extend(feed.next(PAUSE).await.map(|run| (told, run)));
        cluster.world.sleep(PAUSE).await;
    }
    runs
}

/// A feed that has caught up with a cluster at rest, and its replica.
async fn open_at_the_present(load: &Load) -> Result<(Subscription, usize), Violation> {
    let cluster = &load.cluster;
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    recovery(load).await?;
    let start = progress(load, GATEWAY).await?.stamp.superstep;
    cluster.history.feed.lock().iter_mut().for_each(|followed| followed.skip_to(start));
    let mut feed = follower::open(cluster, GATEWAY).await.expect("there has been an export");
    progress(load, GATEWAY).await?;
    _ = follower::advance(cluster, &mut feed).await;
    let own = feed.replica().expect("there are two replicas");
    Ok((feed, own))
}
