use futures::future::ready;
use parking_lot::Mutex;
use tidewater_host::MemoryCluster;
use tidewater_protocol::control::{ControlState, ReplicaState};

use super::*;

const WANTED: Wanted = Wanted { min_superstep: 0, min_cutoff: 0, wait: Duration::from_secs(5) };

/// A selector over two replicas that exist only as what a test says of them. Each passes a number when asked to.
struct Scene {
    cluster: MemoryCluster,
    selector: Arc<ReplicaSelector>,
}

impl Scene {
    /// Replica 1 has declared this superstep, and replica 0 none.
    fn new(declared: Superstep) -> Self {
        let cluster = MemoryCluster::default();
        let declared = Declaration { superstep: declared, cutoff: declared / 1000, ..Declaration::default() };
        let replicas = vec![ReplicaState::default(), ReplicaState { declared, ..ReplicaState::default() }];
        let control = Control::resume(
            &cluster.host(),
            ControlState::default().assuming_replicas(replicas).assuming_declared(declared),
        );
        let selector = Arc::new(ReplicaSelector::new(&cluster.host().runtime, &control));
        for replica in 0..2 {
            let (timed, roused) = (Arc::clone(&selector), Arc::clone(&selector));
            selector.runtime.spawn(async move { timed.time_lag(replica).await }.boxed());
            selector.runtime.spawn(Box::pin(async move {
                loop {
                    let (_, needed) = roused.view.shortfall(replica).await;
                    roused.view.hear(needed / 10 * 10 + 10 + replica as u64);
                }
            }));
        }
        Self { cluster, selector }
    }

    fn hear(&self, supersteps: &[Superstep]) {
        supersteps.iter().for_each(|&superstep| self.selector.view.hear(superstep));
    }

    fn run<T>(&self, work: impl Future<Output = T>) -> T {
        self.cluster.block_on(work)
    }

    /// The superstep that a read is answered from, if the `silent` replicas never answer.
    fn read(&self, wanted: Wanted, silent: &[usize]) -> Result<Superstep, ReadError> {
        let ask = |replica: &ReplicaView| {
            let answer = Some((replica.stamp(), ()));
            let is_silent = silent.contains(&replica.number());
            let limit = self.selector.runtime.sleep(if is_silent { READ_LIMIT } else { Duration::ZERO });
            Ok(limit.map(move |()| if is_silent { None } else { answer }))
        };
        self.run(self.selector.read(wanted, ask)).map(|answer| answer.stamp.superstep)
    }

    fn now(&self) -> Duration {
        self.selector.runtime.now()
    }

    fn is_left(&self, replica: usize, after: Duration) -> bool {
        self.run(self.selector.runtime.within(after, self.selector.view.replacement_for(replica))).is_some()
    }
}

#[test]
fn a_read_goes_to_the_replica_that_is_ahead() {
    let scene = Scene::new(0);
    scene.hear(&[1000, 2001]);
    assert_eq!(scene.read(WANTED, &[]), Ok(2001));
    scene.hear(&[3000]);
    assert_eq!((scene.read(WANTED, &[]), scene.now()), (Ok(3000), Duration::ZERO));
}

#[test]
fn when_that_is_silent_another_is_roused_past_the_floor_and_answers() {
    let scene = Scene::new(0);
    scene.hear(&[2000, 2001]);
    assert_eq!((scene.read(WANTED, &[1]), scene.now()), (Ok(2010), SWITCH_DELAY));
    assert_eq!(scene.read(WANTED, &[0, 1]), Err(ReadError::Unavailable));
}

#[test]
fn a_replica_that_overtakes_a_silent_one_is_asked_at_once() {
    let scene = Scene::new(0);
    scene.hear(&[2000, 2001]);
    let selector = Arc::clone(&scene.selector);
    let overtaking = scene.selector.runtime.sleep(SWITCH_DELAY / 10).map(move |()| selector.view.hear(3000));
    scene.selector.runtime.spawn(overtaking.boxed());
    assert_eq!((scene.read(WANTED, &[1]), scene.now()), (Ok(3000), SWITCH_DELAY / 10));
}

#[test]
fn the_first_floor_is_the_highest_declaration_of_any_replica() {
    let scene = Scene::new(2001);
    scene.hear(&[2000]);
    assert_eq!(scene.read(WANTED, &[1]), Ok(2010));
}

#[test]
fn nobody_is_roused_for_a_number_that_has_not_been_declared() {
    let scene = Scene::new(2001);
    scene.hear(&[2010, 2001]);
    assert_eq!(scene.read(Wanted { min_superstep: 2011, ..WANTED }, &[]), Err(ReadError::NotYet));
}

#[test]
fn a_pin_below_the_floor_is_not_taken_though_it_comes_first() {
    let scene = Scene::new(0);
    scene.hear(&[1000, 2001]);
    let granted = Mutex::new([1010, 2010].into_iter());
    let ask = |replica: &ReplicaView| {
        let superstep = if replica.number() == 0 { granted.lock().next() } else { None };
        ready(superstep.map(|superstep| (Stamp { superstep, ..Stamp::default() }, superstep)))
    };
    assert_eq!(scene.run(scene.selector.race_among(0..2, WANTED, ask)), Ok(2010));
}

#[test]
fn a_replica_that_may_not_be_shown_answers_nothing_and_raises_no_floor() {
    let scene = Scene::new(0);
    scene.selector.view.set_serving(Serving::example(2, &[1]));
    scene.hear(&[1000, 2001]);
    assert_eq!(scene.read(WANTED, &[]), Ok(1000));
    assert_eq!(scene.read(WANTED, &[0]), Err(ReadError::Unavailable));
    assert_eq!(scene.run(scene.selector.summary(WANTED)).map(|it| it.stamp.superstep), Ok(1000));
    let pin = |replica: &ReplicaView| ready(Some((replica.stamp(), ())));
    assert_eq!(scene.run(scene.selector.race_among(1..2, WANTED, pin)), Err(ReadError::Unavailable));
    assert!(scene.is_left(1, Duration::ZERO) && !scene.is_left(0, LAG_MAX * 2));

    scene.selector.view.set_serving(Serving::example(2, &[]));
    assert_eq!(scene.read(WANTED, &[]), Ok(2001));
}

#[test]
fn work_leaves_a_replica_only_while_that_is_long_behind_another() {
    let scene = Scene::new(0);
    scene.hear(&[1000, 1001]);
    assert!(!scene.is_left(0, LAG_MAX * 2), "both have the same cutoff");
    scene.hear(&[2001]);
    assert!(!scene.is_left(0, LAG_MAX / 2) && scene.is_left(0, LAG_MAX) && !scene.is_left(1, LAG_MAX));
    scene.hear(&[2000]);
    assert!(!scene.is_left(0, LAG_MAX * 2), "it has caught up");
}
