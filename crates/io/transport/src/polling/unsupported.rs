//! What stands in for this module on systems other than Linux, where the I/O thread reads every message from its socket.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tidewater_host::Service;

use crate::connection::{Ends, Offer, PolledStream};
use crate::server::Lease;

pub enum Consumer {}
pub enum Outlet {}
pub enum PendingOffer {}

/// Only Linux has receivers.
pub enum Receiver {}

impl PendingOffer {
    pub fn new(_: Ends) -> io::Result<(Self, Offer)> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Outlet {
    pub fn open(offer: PendingOffer) -> io::Result<Self> {
        match offer {}
    }

    pub fn send(&mut self, _: &[u8], _: u64) -> bool {
        match *self {}
    }

    pub fn wake_if_due(&self) {
        match *self {}
    }
}

#[allow(missing_docs)]
impl Receiver {
    pub fn new(_: Arc<dyn Service>, _: bool) -> io::Result<Arc<Self>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn block_on<T>(self: &Arc<Self>, _: impl Future<Output = T>) -> T {
        match **self {}
    }

    pub(crate) fn take_up(&self, _: &Offer) -> Option<Consumer> {
        match *self {}
    }

    pub(crate) fn adopt(&self, _: SocketAddr, _: PolledStream, _: Option<Consumer>, _: Lease) -> io::Result<()> {
        match *self {}
    }

    pub(crate) async fn read_while_busy(&self) -> std::convert::Infallible {
        match *self {}
    }
}
