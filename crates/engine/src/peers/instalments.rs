//! An outbox on its way out, an instalment at a time.

use std::collections::VecDeque;

use bytemuck::{Pod, Zeroable};
use tidewater_model::Rank;
use tidewater_model::hash::mix;

use super::aggregate::{Aggregate, Aggregates};
use super::frame::Frame;
use super::messages::{Outbox, Posted};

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
    sums: Aggregates,
}

impl Instalments {
    pub(super) fn new(mut outbox: Outbox, from: Rank) -> Self {
        // Adding nothing has the outbox check that no other aggregate has taken this tag.
        outbox.add(Remaining::default());
        let messages = VecDeque::from(outbox.messages);
        Self { from, bytes: messages.iter().map(|message| message.body.len()).sum(), messages, sums: outbox.sums }
    }

    /// Takes whole messages until there are `bytes_max`. The sums say whether any are left.
    pub(super) fn take(&mut self, bytes_max: usize) -> Frame {
        if self.bytes > bytes_max {
            // Each worker has its own order of addressees, so that nobody gets everybody's first instalment. Messages to
            // one addressee keep their order.
            let order = |message: &Posted| message.to.map(|to| mix((self.from << 16 | to) as u64));
            self.messages.make_contiguous().sort_by_key(order);
        }
        let (mut frame, left) = (Frame::default(), self.bytes.saturating_sub(bytes_max));
        while let Some(message) = self.messages.pop_front_if(|_| self.bytes > left) {
            self.bytes -= message.body.len();
            frame.messages.push(message.into_message(self.from));
        }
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

#[cfg(test)]
mod tests {
    use super::super::{Channel, Message, SendBuffers};
    use super::*;

    #[test]
    fn instalments_are_bounded_and_keep_each_addressees_messages_in_order() {
        let mut outbox = Outbox::default();
        outbox.add([7_u64; 3]);
        for number in 0..3_u8 {
            let mut buffers = SendBuffers::default();
            (0..10).for_each(|to| buffers.write_plain(to, &[number; 10]));
            outbox.post(Channel::Updates, buffers);
        }
        let mut instalments = Instalments::new(outbox, 4);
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
