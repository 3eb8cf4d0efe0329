//! The receiving end of one connection for messages. It never blocks.

use std::io::{BufReader, ErrorKind, Read};
use std::net::SocketAddr;

use bytes::Bytes;
use tidewater_host::Service;

use super::ring::Consumer;
use crate::connection::PolledStream;
use crate::error::Failure;
use crate::frame::{Frame, HEADER_BYTES};
use crate::limits::{FRAME_BYTES, READ_BUFFER_BYTES, UNPROVEN_BYTES};
use crate::server::Lease;

pub struct Inlet {
    pub peer: SocketAddr,
    socket: BufReader<PolledStream>,
    /// What the socket has given so far of its next frame.
    header: Vec<u8>,
    payload: Vec<u8>,
    ring: Option<Consumer>,
    lease: Lease,
    /// Whether a long frame has begun since this was last taken.
    pub has_bulk: bool,
}

impl Inlet {
    pub fn new(peer: SocketAddr, stream: PolledStream, ring: Option<Consumer>, lease: Lease) -> Self {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        Self { peer, socket, header: Vec::new(), payload: Vec::new(), ring, lease, has_bulk: false }
    }

    #[cfg(test)]
    pub fn ring(&self) -> Option<&Consumer> {
        self.ring.as_ref()
    }

    pub fn drain_ring(&mut self, service: &dyn Service) -> Result<(), Failure> {
        let Some(ring) = &mut self.ring else { return Ok(()) };
        while let Some(message) = ring.pop()? {
            self.lease.deliver(service, message)?;
        }
        Ok(())
    }

    pub fn drain_socket(&mut self, service: &dyn Service) -> Result<(), Failure> {
        loop {
            let message = match self.read_message() {
                Err(Failure::Io(error)) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome,
            };
            // What is in the ring was sent before this message, or before the connection ended.
            self.drain_ring(service)?;
            self.lease.deliver(service, message?)?;
            if let Some(ring) = &mut self.ring {
                ring.count_bypassed();
            }
        }
    }

    /// Goes on from where the socket last ran dry.
    fn read_message(&mut self) -> Result<Bytes, Failure> {
        read_up_to(&mut self.socket, &mut self.header, HEADER_BYTES)?;
        let (length, _) = Frame::parse_header(&self.header, FRAME_BYTES)?;
        self.has_bulk |= length > UNPROVEN_BYTES;
        read_up_to(&mut self.socket, &mut self.payload, length.min(UNPROVEN_BYTES))?;
        read_up_to(&mut self.socket, &mut self.payload, length)?;
        self.header.clear();
        Ok(std::mem::take(&mut self.payload).into())
    }
}

fn read_up_to(socket: &mut impl Read, bytes: &mut Vec<u8>, length: usize) -> Result<(), Failure> {
    let missing = length.saturating_sub(bytes.len());
    bytes.try_reserve_exact(missing).map_err(std::io::Error::from)?;
    if socket.take(missing as u64).read_to_end(bytes)? < missing { Err(Failure::Closed) } else { Ok(()) }
}
