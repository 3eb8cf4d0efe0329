//! An outbox on its way out, an instalment at a time.

use std::collections::{BTreeMap, VecDeque};

use bytemuck::{Pod, Zeroable};
use tidewater_model::Rank;

use super::aggregate::{Aggregate, Aggregates};
use super::frame::Frame;
use super::messages::{Channel, Outbox, Posted};
use crate::limits::exchange_instalments::{PIECE_BYTES_MAX, RELAYED_BYTES_MAX};

/// What is left for later instalments.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Remaining {
    bytes: u64,
}

impl Aggregate for Remaining {
    const TAG: [u8; 4] = *b"rest";
}

pub(super) struct Instalments {
    from: Rank,
    messages: VecDeque<Posted>,
    bytes: usize,
    /// Whether the first message is the rest of one whose leading pieces have gone.
    is_in_pieces: bool,
    /// Half of what one instalment may have, since its last message can take it over by as much again.
    half_share: usize,
    sums: Aggregates,
}

impl Instalments {
    /// One frame may have the instalments of up to `senders_per_frame` workers.
    pub(super) fn new(mut outbox: Outbox, from: Rank, senders_per_frame: usize) -> Self {
        // Adding nothing has the outbox check that no other aggregate has taken this tag.
        outbox.add(Remaining::default());
        let messages = VecDeque::from(outbox.messages);
        let bytes = messages.iter().map(|message| message.body.len()).sum();
        let half_share = RELAYED_BYTES_MAX / senders_per_frame / 2;
        Self { from, bytes, messages, is_in_pieces: false, half_share, sums: outbox.sums }
    }

    /// Takes whole messages until there are `bytes_max`, or else one piece, which travels alone. The sums say whether any are left.
    pub(super) fn take(&mut self, bytes_max: usize) -> Frame {
        let (bytes_max, piece_bytes_max) = (bytes_max.min(self.half_share), PIECE_BYTES_MAX.min(self.half_share));
        if self.bytes > bytes_max {
            // Each worker begins with the one after itself, so every link is used and nobody gets several instalments at
            // once. Messages to one addressee keep their order.
            let order = |message: &Posted| message.to.map(|to| to.wrapping_sub(self.from));
            self.messages.make_contiguous().sort_by_key(order);
        }
        let (mut frame, left) = (Frame::default(), self.bytes.saturating_sub(bytes_max));
        if let Some(piece) = (self.bytes > left).then(|| self.next_piece(piece_bytes_max)).flatten() {
            self.bytes -= piece.body.len();
            frame.messages.push(piece.into_message(self.from));
            return self.with_sums(frame);
        }
        let is_next = |bytes, message: &Posted| bytes > left && message.body.len() <= piece_bytes_max;
        while let Some(message) = self.messages.pop_front_if(|message| is_next(self.bytes, message)) {
            self.bytes -= message.body.len();
            frame.messages.push(message.into_message(self.from));
        }
        self.with_sums(frame)
    }

    /// The last piece has the message's own channel.
    fn next_piece(&mut self, bytes_max: usize) -> Option<Posted> {
        let first = self.messages.front_mut()?;
        let was_in_pieces = std::mem::replace(&mut self.is_in_pieces, first.body.len() > bytes_max);
        match self.is_in_pieces {
            true => Some(first.split_off_piece(bytes_max)),
            false => self.messages.pop_front_if(|_| was_in_pieces),
        }
    }

    fn with_sums(&mut self, mut frame: Frame) -> Frame {
        frame.sums = std::mem::take(&mut self.sums);
        frame.sums.add(0, Remaining { bytes: self.bytes as u64 });
        frame
    }

    /// Takes every message if they come to no more than `bytes_max`, and otherwise only the sums.
    pub(super) fn take_if_all(&mut self, bytes_max: usize) -> Frame {
        self.take(if self.bytes <= bytes_max { bytes_max } else { 0 })
    }

    /// Whether an instalment that has arrived was every worker's last.
    pub(super) fn is_last(arrived: &Frame) -> bool {
        arrived.sums.sum::<Remaining>(0).bytes == 0
    }
}

/// By sender, the leading pieces of a message whose last has yet to arrive.
#[derive(Default)]
pub(super) struct Pieces(BTreeMap<Rank, Vec<u8>>);

impl Pieces {
    /// Leaves only whole messages in an instalment that has arrived and been unpacked.
    pub(super) fn join(&mut self, arrived: &mut Frame) {
        arrived.messages.retain_mut(|message| {
            if message.channel == Channel::Pieces {
                self.0.entry(message.from).or_default().extend_from_slice(&message.body);
            } else if let Some(mut body) = self.0.remove(&message.from) {
                body.extend_from_slice(&message.body);
                message.body = body.into();
            }
            message.channel != Channel::Pieces
        });
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::settings::Settings;

    use super::*;
    use crate::in_memory::in_memory;
    use crate::messages::{Message, SendBuffers};

    /// A long message between two short ones, all for worker 1.
    fn long_outbox() -> Outbox {
        let mut outbox = Outbox::default();
        for length in [1, PIECE_BYTES_MAX + 1000, 2] {
            let mut buffers = SendBuffers::default();
            *buffers.to(1) = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            outbox.post(Channel::Updates, buffers);
        }
        outbox
    }

    #[test]
    fn a_long_message_goes_in_pieces_and_arrives_whole_and_in_its_place() {
        let mut instalments = Instalments::new(long_outbox(), 0, 1);
        let mut lengths = || Vec::from_iter(instalments.take(1 << 20).messages.iter().map(|it| it.body.len()));
        assert_eq!([(); 4].map(|()| lengths()), [[1], [PIECE_BYTES_MAX], [1000], [2]]);

        let outcome = in_memory(3, Settings::default(), async |mut peers| {
            let outbox = if peers.rank() == 1 { Outbox::default() } else { long_outbox() };
            let inbox = peers.exchange(outbox).await?;
            let sent = if peers.rank() == 1 { long_outbox().messages } else { Vec::new() };
            let due = [0, 2].into_iter().flat_map(|from| sent.iter().map(move |message| (from, &*message.body)));
            Ok(inbox.messages(Channel::Updates).eq(due))
        });
        assert_eq!(outcome.unwrap(), [true; 3]);
    }

    #[test]
    fn the_instalments_of_all_workers_fit_in_one_frame() {
        const WORKERS: usize = 600;
        let mut outbox = Outbox::default();
        for length in [1 << 20; 10].into_iter().chain([5 << 20]) {
            let mut buffers = SendBuffers::default();
            buffers.to(0).resize(length, 7);
            outbox.post(Channel::Updates, buffers);
        }
        let (mut instalments, mut sent) = (Instalments::new(outbox, 0, WORKERS), 0);
        while sent < 15 << 20 {
            let frame = instalments.take(Settings::default().limits.instalment_bytes_max);
            let bytes: usize = frame.messages.iter().map(|message| message.body.len()).sum();
            assert!(bytes > 0 && bytes * WORKERS < 2 << 30, "{bytes} bytes");
            sent += bytes;
        }
    }

    #[test]
    fn instalments_are_bounded_and_keep_each_addressees_messages_in_order() {
        let mut outbox = Outbox::default();
        outbox.add([7_u64; 3]);
        for number in 0..3_u8 {
            let mut buffers = SendBuffers::default();
            (0..10).for_each(|to| buffers.write_plain(to, &[number; 10]));
            outbox.post(Channel::Updates, buffers);
        }
        let mut instalments = Instalments::new(outbox, 4, 1);
        let frames: Vec<Frame> = (0..3).map(|_| instalments.take(100)).collect();

        assert!(frames.iter().map(|frame| frame.sums.sum::<Remaining>(0).bytes).eq([200, 100, 0]));
        assert!(frames.iter().map(|frame| frame.sums.sum::<[u64; 3]>(0)[0]).eq([7, 0, 0]));
        let first_byte = |message: &Message| {
            let mut message = message.clone();
            message.unpack().unwrap();
            message.body[0]
        };
        for to in 0..10 {
            let messages = frames.iter().flat_map(|frame| &frame.messages).filter(|message| message.to == Some(to));
            assert_eq!(messages.map(first_byte).collect::<Vec<_>>(), [0, 1, 2]);
        }
    }
}
