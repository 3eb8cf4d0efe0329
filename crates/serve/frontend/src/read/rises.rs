//! Adding up the homes' counts of how often scores have risen to each threshold.

use futures::future::join_all;
use tidewater_model::hash::mix_all;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::ask_all;

use super::{READ_LIMIT, Reader};

impl Reader {
    /// For each serving replica whose homes all answer: a series, and by threshold, how often an unflagged vertex's score
    /// has risen to it. Only counts of one series can be compared. A new one begins whenever the workers change.
    pub async fn rises(&self, program: &str) -> Vec<(u64, Vec<u64>)> {
        let view = self.0.selector.view();
        let of_replica = async |number| {
            let replica = view.shown(number)?;
            let (epoch, request) = (
                &replica.layout().epoch,
                to_worker::Rises { proof: replica.proof(), program: replica.layout().program(program)? },
            );
            let (mut series, mut totals) = (mix_all([epoch.nonce, epoch.number, epoch.term.members_since]), Vec::new());
            for answer in ask_all(&self.0.host, &epoch.addresses(epoch.ranks()), &request, READ_LIMIT).await {
                let (since, counts) = answer??;
                series = mix_all([series, since]);
                totals.resize(totals.len().max(counts.len()), 0_u64);
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total = total.saturating_add(count));
            }
            Some((series, totals))
        };
        join_all(view.replicas().map(of_replica)).await.into_iter().flatten().collect()
    }
}
