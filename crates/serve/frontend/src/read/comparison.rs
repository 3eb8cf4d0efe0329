//! Holding a shadow and a serving replica at one cutoff, which under a stream only a consistency check can be.

use std::sync::Arc;

use futures::future::join;
use tidewater_host::race;
use tidewater_model::Record;
use tidewater_protocol::results::PinMoment;

use super::pin::Pin;
use super::{ReadError, ReaderState};
use crate::limits::read_comparison::{ATTEMPT_LIMIT, ATTEMPTS_MAX, CALL_PAUSE};

/// Pins of the serving replica that is ahead and of the shadow, in that order.
pub(super) async fn pin_both(reader: &ReaderState, shadow: usize) -> Result<[Pin; 2], ReadError> {
    let ReaderState { host, control, selector, .. } = reader;
    for _ in 0..ATTEMPTS_MAX {
        let served = selector.view().latest().filter(|it| it.number() != shadow).ok_or(ReadError::Unavailable)?;
        let shadow = selector.view().of(shadow).ok_or(ReadError::Unavailable)?;
        let pin = |layout| Pin::request(host, control, selector, Arc::clone(layout), PinMoment::ConsistencyCheck);
        let calling = async {
            loop {
                host.runtime.sleep(CALL_PAUSE).await;
                // A failure costs only this turn.
                drop(host.updates.append(Record::ConsistencyCheck.encode()).await);
            }
        };
        let pinning = race(join(pin(served.layout()), pin(shadow.layout())), calling);
        if let Some((Some(served), Some(shadow))) = host.runtime.within(ATTEMPT_LIMIT, pinning).await
            && served.stamp().cutoff == shadow.stamp().cutoff
        {
            return Ok([served, shadow.of_shadow()]);
        }
    }
    Err(ReadError::Unavailable)
}
