//! Clients that keep a cluster busy, whatever happens to it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select, select_all};
use parking_lot::Mutex;
use tidewater_frontend::Wanted;

use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS};
use crate::follower::keep_following;
use crate::setup::{Setup, pick};
use crate::stream::Stream;

/// Most pauses are short, so clients come in bursts. The long ones let the cluster fall idle, and keep a run cheap.
const WRITE_PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(4));
const READ_PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_secs(1));
const READ_LIMIT: Duration = Duration::from_secs(3);

pub(crate) struct Load {
    pub cluster: Arc<Cluster>,
    pub stream: Mutex<Stream>,
    /// Whether readers ask for full runs now and then. A loss during one cannot be repaired.
    pub asks_for_full_runs: AtomicBool,
}

impl Load {
    pub(crate) fn new(cluster: &Arc<Cluster>) -> Self {
        let setup = cluster.setup.lock();
        let mut stream = Stream::new(cluster.world.rng(), setup.shape, setup.settings.window);
        (stream.has_fields, stream.has_spans) = (setup.has_fields, setup.has_spans);
        stream.has_forgets = setup.has_forgets;
        Self { cluster: Arc::clone(cluster), stream: Mutex::new(stream), asks_for_full_runs: true.into() }
    }

    /// Writes and reads while `meanwhile` runs. Where there can be several replicas, or repairs, it follows a feed too.
    pub(crate) async fn during<T>(&self, meanwhile: impl Future<Output = T>) -> T {
        let writers = [(); 2].map(|()| self.keep_writing().boxed());
        let readers = GATEWAYS.map(|gateway| self.keep_reading(gateway).boxed());
        let Setup { is_replicated, repairs, .. } = *self.cluster.setup.lock();
        let feed = (is_replicated || repairs).then(|| keep_following(&self.cluster, || true).boxed());
        let clients = writers.into_iter().chain(readers).chain([self.keep_wandering().boxed()]).chain(feed);
        match select(pin!(meanwhile), select_all(clients)).await {
            Either::Left((output, _)) => output,
            Either::Right(((never, ..), _)) => match never {},
        }
    }

    async fn keep_writing(&self) -> Infallible {
        loop {
            self.cluster.world.sleep_between(WRITE_PAUSES.0, WRITE_PAUSES.1).await;
            let write = self.stream.lock().next();
            client::write(&self.cluster, &GATEWAYS, &write).await;
        }
    }

    /// Goes from gateway to gateway with no floor. It asks the second as soon as the first has answered.
    async fn keep_wandering(&self) -> Infallible {
        let (cluster, mut rng) = (&self.cluster, self.cluster.world.rng());
        loop {
            cluster.world.sleep_between(READ_PAUSES.0 * 10, READ_PAUSES.1).await;
            let mut gateways = GATEWAYS;
            rng.shuffle(&mut gateways);
            for gateway in gateways {
                let subscriber = Question::Vertex(Stream::subscriber(cluster.setup.lock().shape, &mut rng));
                let question = pick(&mut rng, [subscriber, Question::Summary, Question::Ranking(2)]);
                let reading = client::read_without_floor(cluster, gateway, question, Duration::ZERO);
                cluster.world.within(READ_LIMIT, reading).await;
            }
        }
    }

    /// Asks one gateway: mostly for whatever it has, and at times for what was last seen or written through any.
    async fn keep_reading(&self, gateway: usize) -> Infallible {
        let (cluster, mut rng) = (&self.cluster, self.cluster.world.rng());
        loop {
            cluster.world.sleep_between(READ_PAUSES.0, READ_PAUSES.1).await;
            let seen = cluster.history.reads.lock().last().map_or(0, |read| read.answer.stamp.superstep);
            let written = cluster.history.acknowledgements.lock().last().map_or(0, |last| last.position);
            let (min_superstep, min_cutoff) = pick(&mut rng, [(0, 0), (0, 0), (seen, 0), (0, written)]);
            let wanted = Wanted { min_superstep, min_cutoff, wait: Duration::from_millis(pick(&mut rng, [0, 500])) };
            let question = match rng.u8(..60) {
                0 if self.asks_for_full_runs.load(Ordering::Relaxed) => Question::ExportFullRun,
                0..5 => Question::Export,
                5..15 => Question::Summary,
                15..25 => Question::Ranking(pick(&mut rng, [2, usize::MAX])),
                _ => Question::Vertex(Stream::subscriber(cluster.setup.lock().shape, &mut rng)),
            };
            let is_answered = matches!(
                cluster.world.within(READ_LIMIT, client::read(cluster, gateway, question, wanted)).await,
                Some(Ok(_))
            );
            cluster.world.observer.count("reads refused", !is_answered);
        }
    }
}
