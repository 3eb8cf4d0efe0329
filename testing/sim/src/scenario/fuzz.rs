//! A cluster under load, some of whose bytes are garbled.

use std::sync::Arc;
use std::time::Duration;

use crate::checks::{Verdict, judge, progress, recovery};
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::world::World;
use crate::{Channel, Fuzz, Scenario};

/// Nothing may panic. If the checksums are left to do their work, every promise must hold too.
pub(crate) async fn run(world: &Arc<World>, fuzz: Fuzz) -> Verdict {
    let rng = &mut world.rng();
    let mut setup = Scenario::Storm.draw_setup(rng);
    // Any number of objects may be garbled, so the log must be able to stand in for all of them.
    (setup.settings.trim_after, setup.settings.checkpoint_interval) = (None, Duration::from_millis(100));
    let cluster = Cluster::start(world, setup);
    let (load, channel, is_resealed) = (Load::new(&cluster), fuzz.channel, fuzz.is_resealed);
    progress(&load, GATEWAYS[0]).await?;
    world.mutator.set(Some(fuzz));
    for _ in 0..8 {
        load.during(world.sleep(Duration::from_millis(1500))).await;
        if channel == Channel::Checkpoints {
            Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact).during(&cluster, async {}).await;
        }
    }
    world.mutator.set(None);
    if is_resealed { Ok(()) } else { recovery(&load).await.and_then(|()| judge(&cluster)) }
}
