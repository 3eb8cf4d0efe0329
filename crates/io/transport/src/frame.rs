//! All that a connection carries is frames: a length, the number of the call that they belong to, and a payload.

use std::io::ErrorKind;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::error::Failure;
use crate::limits::{TURN_BYTES, UNPROVEN_BYTES};

pub const HEADER_BYTES: usize = 12;
/// The bit that makes of a call's number the word that its caller has given up.
const CANCELLED: u64 = 1 << 63;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Pairs an answer with its request.
    pub call: u64,
    pub payload: Bytes,
}

impl Frame {
    /// A frame that belongs to no call.
    pub fn message(payload: Bytes) -> Self {
        Self { call: 0, payload }
    }

    /// Says that nobody waits for a call's answer any more.
    pub fn cancellation(call: u64) -> Self {
        Self { call: call | CANCELLED, payload: Bytes::new() }
    }

    /// The call that this cancels, if it is a cancellation.
    pub fn cancels(&self) -> Option<u64> {
        (self.call & CANCELLED != 0).then_some(self.call & !CANCELLED)
    }

    /// What precedes the payload on the wire.
    pub fn header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut rest = &mut header[..];
        rest.put_u32_le(self.payload.len().try_into().expect("lengths are checked before frames are queued"));
        rest.put_u64_le(self.call);
        header
    }

    /// The length of the payload, which may be up to `limit`, and the number of the call.
    pub fn parse_header(mut header: &[u8], limit: usize) -> Result<(usize, u64), Failure> {
        let length = header.get_u32_le() as usize;
        if length > limit { Err(Failure::Oversized { length, limit }) } else { Ok((length, header.get_u64_le())) }
    }

    /// Reads one frame, whose payload may be up to `limit` bytes long.
    pub async fn read(reader: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Self, Failure> {
        let mut header = [0; HEADER_BYTES];
        match reader.read_exact(&mut header).await {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Err(Failure::Closed),
            result => result?,
        };
        let (length, call) = Self::parse_header(&header, limit)?;

        // Growing in one step, rather than by doubling, spares this thread from ever copying hundreds of megabytes.
        let mut payload = Vec::new();
        read_up_to(reader, &mut payload, length.min(UNPROVEN_BYTES)).await?;
        read_up_to(reader, &mut payload, length).await?;
        Ok(Self { call, payload: payload.into() })
    }
}

async fn read_up_to(reader: &mut (impl AsyncRead + Unpin), bytes: &mut Vec<u8>, length: usize) -> Result<(), Failure> {
    bytes.try_reserve_exact(length - bytes.len()).map_err(std::io::Error::from)?;
    while bytes.len() < length {
        let wanted = (length - bytes.len()).min(TURN_BYTES);
        match reader.read_buf(&mut bytes.limit(wanted)).await? {
            0 => return Err(Failure::Closed),
            TURN_BYTES => tokio::task::yield_now().await,
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::limits::FRAME_BYTES;

    proptest! {
        #[test]
        fn a_frame_is_read_whole_or_not_at_all(call: u64, payload in vec(any::<u8>(), 0..300), cut in 0..400_usize) {
            let frame = Frame { call, payload: payload.into() };
            let wire = [&frame.header()[..], &frame.payload].concat();
            let read = block_on(Frame::read(&mut &wire[..cut.min(wire.len())], FRAME_BYTES));
            prop_assert_eq!(read.ok(), (cut >= wire.len()).then_some(frame));
        }

        #[test]
        fn garbage_never_yields_more_than_it_holds(garbage in vec(prop_oneof![Just(0), any::<u8>()], 0..200)) {
            let mut rest = &garbage[..];
            let mut yielded = 0;
            while let Ok(frame) = block_on(Frame::read(&mut rest, FRAME_BYTES)) {
                yielded += HEADER_BYTES + frame.payload.len();
            }
            prop_assert!(yielded <= garbage.len());
        }
    }

    #[test]
    fn a_length_over_the_limit_is_refused_unread() {
        let header = Frame::message(vec![0; 101].into()).header();
        let read = block_on(Frame::read(&mut &header[..], 100));
        assert!(matches!(read, Err(Failure::Oversized { length: 101, limit: 100 })));
    }
}
