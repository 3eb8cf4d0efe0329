//! Reads that bring no floor, on a gateway that is behind the control log together with workers or coordinators.
//! The check `forwards` judges their answers.

use std::time::Duration;

use futures::future::join;
use tidewater_frontend::{ReadError, Wanted};

use super::floors::await_record;
use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS, name};
use crate::faults::{Fault, any};
use crate::load::Load;
use crate::world::{Effect, Parties};

const AHEAD: usize = GATEWAYS[0];
const BEHIND: usize = GATEWAYS[1];

pub(crate) async fn hidden_floor(load: &Load) -> Verdict {
    warm_up(load).await?;
    shown_without_the_leader(load).await?;
    beside_one_coordinator(load).await?;
    beside_coordinators_that_may_have_been_replaced(load).await?;
    on_a_log_that_takes_no_appends(load).await
}

/// It still tells where its log ends, as one that has been deposed does.
async fn on_a_log_that_takes_no_appends(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    Fault::Mute(Parties::node(BEHIND), Parties::CONTROL).during(cluster, ensure_unconfirmed(cluster)).await?;
    recovery(load).await
}

/// Only one gateway reads that a superstep is complete, and it reaches the leader's backup but not the leader.
async fn shown_without_the_leader(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let epoch = progress(load, BEHIND).await?.layout.epoch.clone();
    drop(read_behind(cluster).await);
    let leader = (0..).find(|&node| name(node) == epoch.members[0].name).expect("the leader is a node");
    let unaware = Parties::nodes([leader, BEHIND].into_iter().chain(cluster.coordinators()));
    let showing = async {
        let wanted = Wanted { min_superstep: await_record(cluster, true).await, min_cutoff: 0, wait: A_WHILE / 8 };
        let reading = async {
            let is_shown = client::read(cluster, AHEAD, Question::Summary, wanted).await.is_ok();
            cluster.world.observer.count("supersteps shown without their leader", is_shown);
            drop(read_behind(cluster).await);
        };
        let parted = Fault::between(Parties::node(AHEAD), Parties::node(leader), Effect::Hold);
        Fault::between(unaware, Parties::CONTROL, Effect::Hold).during(cluster, parted.during(cluster, reading)).await;
    };
    let write = load.stream.lock().next();
    join(showing, client::write(cluster, &[AHEAD], &write)).await;
    recovery(load).await
}

/// The gateway and one of two coordinators hear nothing of what the others do.
async fn beside_one_coordinator(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    drop(read_behind(cluster).await);
    let apart = Parties::nodes([BEHIND, any(&COORDINATORS, &mut cluster.world.rng())]);
    let overtaking = async {
        progress(load, AHEAD).await?;
        ensure_unconfirmed(cluster).await
    };
    Fault::between(apart, !apart, Effect::Hold).during(cluster, overtaking).await?;
    recovery(load).await
}

/// The gateway and every coordinator lose the control log. It must refuse reads without a floor at once.
pub(super) async fn beside_coordinators_that_may_have_been_replaced(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    drop(read_behind(cluster).await);
    let apart = Parties::nodes([BEHIND].into_iter().chain(cluster.coordinators()));
    Fault::between(apart, Parties::CONTROL, Effect::Hold).during(cluster, ensure_unconfirmed(cluster)).await?;
    recovery(load).await
}

async fn ensure_unconfirmed(cluster: &Cluster) -> Verdict {
    let outcome = read_behind(cluster).await;
    require!(
        "forwards",
        outcome == Err(ReadError::Unconfirmed),
        "a gateway that cannot know the floor gave {outcome:?}"
    );
    Ok(())
}

async fn read_behind(cluster: &Cluster) -> Result<(), ReadError> {
    client::read_without_floor(cluster, BEHIND, Question::Summary, Duration::ZERO).await.map(drop)
}
