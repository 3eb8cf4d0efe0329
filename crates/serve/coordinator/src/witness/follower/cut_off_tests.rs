//! A witness that for a while reaches only a deposed broker.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Host, MemoryCluster, Watched};

use super::*;

/// During the cut this log seems to be empty, and takes no record.
struct CutOff<T> {
    inner: T,
    is_cut: Arc<Watched<bool>>,
}

impl<T> CutOff<T> {
    async fn await_end_of_cut(is_cut: &Watched<bool>) {
        is_cut.until(|is_cut| (!*is_cut).then_some(())).await;
    }
}

#[async_trait]
impl Log for CutOff<Arc<dyn Log>> {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        Self::await_end_of_cut(&self.is_cut).await;
        self.inner.append(payload).await
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        if self.is_cut.with(|is_cut| *is_cut) { Ok(0) } else { self.inner.end_hint().await }
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        Ok(())
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        Box::new(CutOff { inner: self.inner.read_after(position), is_cut: Arc::clone(&self.is_cut) })
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        Ok(())
    }
}

#[async_trait]
impl LogReader for CutOff<Box<dyn LogReader>> {
    async fn next(&mut self) -> Result<Entry, LogError> {
        Self::await_end_of_cut(&self.is_cut).await;
        self.inner.next().await
    }
}

/// Whether the cluster ever halts, if a gateway names its write during the cut and the log has these records.
fn halts(logged: &[&'static str]) -> bool {
    let (cluster, is_cut) = (MemoryCluster::default(), Arc::new(Watched::new(false)));
    let cut_off = |inner: Arc<dyn Log>| Arc::new(CutOff { inner, is_cut: Arc::clone(&is_cut) });
    let host =
        Host { updates: cut_off(cluster.host().updates), control: cut_off(cluster.host().control), ..cluster.host() };
    cluster.block_on(async {
        let (control, witness) = (Control::connect(&host).await.unwrap(), Witness::new(1, "a".into()));
        for &record in logged {
            host.updates.append(record.into()).await.unwrap();
        }
        is_cut.update(|is_cut| *is_cut = true);
        let write = LogRange::of(RecordId::new(1, b"write"));
        witness.known.update(|known| known.logs.updates.required.push_back((write, "a gateway".into())));
        let following =
            async { Follower { witness: &witness, control: &control, log: LogName::Updates }.run().await.is_err() };
        let long = LOOK_PAUSE * 5 * SHORT_LOOKS_MAX as u32;
        let watching = async {
            host.runtime.sleep(long).await;
            is_cut.update(|is_cut| *is_cut = false);
            host.runtime.sleep(long).await;
            control.read(ControlState::revision) > 0
        };
        race(following, watching).await
    })
}

#[test]
fn a_write_that_only_a_deposed_broker_lacked_halts_nothing_and_one_that_is_lost_does() {
    assert_eq!([halts(&["write"]), halts(&[]), halts(&["another"])], [false, true, true]);
}
