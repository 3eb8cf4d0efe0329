//! How the workers' partitioners talk, and how their nodes are numbered.
//!
//! The partitioner is written as ordinary `async` functions that exchange messages. A [`Task`] stops at each exchange
//! and hands the messages to its caller. So it does no I/O, and supersteps can run between any two of its exchanges.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytemuck::{Pod, pod_read_unaligned};
use parking_lot::Mutex;
use tidewater_model::Rank;

use crate::Slot;

/// The bytes for each worker, or from each worker, by rank.
pub type Messages = Vec<Vec<u8>>;

/// A vertex or a cluster, by a number that says where it is kept. The first node of each worker has that worker's rank.
pub(super) type Node = u32;

/// A peer has sent what no partitioner would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer's part of the graph does not fit")]
pub struct Malformed;

/// One worker's part in a computation that all of them run together.
pub struct Task<'a, T> {
    future: Pin<Box<dyn Future<Output = Result<T, Malformed>> + Send + 'a>>,
    /// None while it waits for a [meeting](Stop::Meet).
    mail: Arc<Mutex<Option<Mail>>>,
}

/// What passes between a [`Task`] and its caller.
#[derive(Default)]
pub struct Mail {
    /// By rank.
    pub messages: Messages,
    /// The size of the items in them, if those have much in common and are worth packing, or else 0.
    pub item_bytes: usize,
    /// Whether the task is to go on while these travel. It is then given what the exchange before this one brought, if that
    /// was ahead too.
    pub is_ahead: bool,
}

/// Why a [`Task`] has stopped. It is the same reason on every worker.
pub enum Stop<T> {
    /// These are to be exchanged.
    Exchange(Mail),
    /// It is to go on once its worker's other partitioners have come as far.
    Meet,
    /// This is its result.
    Done(T),
}

impl<'a, T> Task<'a, T> {
    pub(super) fn new<F>(numbering: Numbering, work: impl FnOnce(Link) -> F) -> Self
    where
        F: Future<Output = Result<T, Malformed>> + Send + 'a,
    {
        let mail = Arc::default();
        Self { future: Box::pin(work(Link { numbering, mail: Arc::clone(&mail) })), mail }
    }

    /// Goes on with what the last exchange brought, which at first is nothing.
    pub fn resume(&mut self, received: Messages) -> Result<Stop<T>, Malformed> {
        *self.mail.lock() = Some(Mail { messages: received, ..Mail::default() });
        match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => result.map(Stop::Done),
            Poll::Pending => Ok(self.mail.lock().take().map_or(Stop::Meet, Stop::Exchange)),
        }
    }
}

/// Between nodes, and their homes and slots, as one partitioner sees it.
///
/// A real worker may run several, and each of those is a worker of its own here.
#[derive(Clone, Copy)]
pub(super) struct Numbering {
    pub rank: Rank,
    pub workers: usize,
    /// The real workers. Each has a part, and runs the partitioners whose ranks are its own modulo this.
    pub parts: usize,
}

impl Numbering {
    /// The node in a slot of this worker. `None` if the numbers have run out.
    #[inline]
    pub(super) fn node(self, slot: Slot) -> Option<Node> {
        let next = slot.checked_mul(self.workers as u32)?.checked_add(self.rank as u32 + 1)?;
        Some(next - 1)
    }

    /// A node's home, and its slot there.
    #[inline]
    pub(super) fn locate(self, node: Node) -> (Rank, Slot) {
        ((node % self.workers as u32) as Rank, node / self.workers as u32)
    }
}

/// A task's end of the exchanges.
pub(super) struct Link {
    pub numbering: Numbering,
    mail: Arc<Mutex<Option<Mail>>>,
}

impl Link {
    /// An empty message for each worker.
    pub(super) fn blank(&self) -> Messages {
        vec![Vec::new(); self.numbering.workers]
    }

    pub(super) async fn exchange(&self, messages: Messages) -> Messages {
        self.exchange_items(messages, 0).await
    }

    /// The same for items that are worth packing, as phone numbers are.
    pub(super) async fn exchange_items(&self, messages: Messages, item_bytes: usize) -> Messages {
        self.pass(Mail { messages, item_bytes, is_ahead: false }).await
    }

    pub(super) async fn pass(&self, mail: Mail) -> Messages {
        let mut received = self.stop(Some(mail)).await;
        received.resize(self.numbering.workers, Vec::new());
        received
    }

    /// Waits for the partitioners of this worker alone.
    pub(super) async fn meet(&self) {
        self.stop(None).await;
    }

    async fn stop(&self, mail: Option<Mail>) -> Messages {
        *self.mail.lock() = mail;
        let mut has_stopped = false;
        poll_fn(|_| if std::mem::replace(&mut has_stopped, true) { Poll::Ready(()) } else { Poll::Pending }).await;
        self.mail.lock().take().unwrap_or_default().messages
    }

    /// Several exchanges in one. Every worker must give as many.
    pub(super) async fn exchange_together(&self, sections: Vec<Messages>) -> Result<Vec<Messages>, Malformed> {
        let count = sections.len();
        split(self.exchange(join(sections)).await, count)
    }

    /// The same message for every worker.
    pub(super) fn to_all<T: Pod>(&self, own: &[T]) -> Messages {
        vec![bytemuck::cast_slice(own).to_vec(); self.numbering.workers]
    }

    /// Every worker's items.
    pub(super) async fn gather<T: Pod>(&self, own: &[T]) -> Vec<T> {
        let received = self.exchange(self.to_all(own)).await;
        received.iter().flat_map(|message| items(message)).collect()
    }

    /// Adds up one number from each worker.
    pub(super) async fn sum(&self, share: u64) -> u64 {
        self.gather(&[share]).await.into_iter().fold(0, u64::saturating_add)
    }

    /// Takes a question to the home of each of some nodes, and brings back what `answer` makes of its slot and that.
    pub(super) async fn ask<Question: Pod, Reply: Pod>(
        &self,
        questions: impl Iterator<Item = (Node, Question)> + Clone,
        mut answer: impl FnMut(usize, Question) -> Option<Reply>,
    ) -> Result<Vec<Reply>, Malformed> {
        let mut replies = self.blank();
        for (asked, replies) in self.tell(questions.clone()).await.into_iter().zip(&mut replies) {
            let asked = &mut &*asked;
            while !asked.is_empty() {
                let slot: Slot = read(asked)?;
                write(replies, answer(slot as usize, read(asked)?).ok_or(Malformed)?);
            }
        }
        let replies = self.exchange(replies).await;
        let mut replies = Readers::new(&replies);
        questions.map(|(node, _)| replies.next(self.numbering.locate(node).0)).collect()
    }

    /// Takes an item to the home of each of some nodes. What comes here is pairs of a slot and an item.
    pub(super) async fn tell<T: Pod>(&self, news: impl Iterator<Item = (Node, T)>) -> Messages {
        let mut messages = self.blank();
        news.for_each(|(node, item)| write(self.about(node, &mut messages), item));
        self.exchange(messages).await
    }

    /// Writes a node's slot into the message for its home, and returns that message.
    #[inline]
    pub(super) fn about<'a>(&self, node: Node, messages: &'a mut Messages) -> &'a mut Vec<u8> {
        let (home, slot) = self.numbering.locate(node);
        write(&mut messages[home], slot);
        &mut messages[home]
    }
}

/// One message for each worker, from its part of each section. The first is often by far the longest, so it stays where it
/// is. Each other is followed by its length.
pub(super) fn join(sections: Vec<Messages>) -> Messages {
    let mut sections = sections.into_iter();
    let mut messages = sections.next().unwrap_or_default();
    for (rank, message) in messages.iter_mut().enumerate() {
        let others = sections.as_slice().iter().map(|section| &section[rank]);
        message.reserve_exact(others.clone().map(|section| section.len() + 1 + size_of::<u32>()).sum());
        for section in others {
            message.extend_from_slice(section);
            write_length(message, section.len());
        }
    }
    messages
}

/// The inverse of [`join`], for so many sections.
pub(super) fn split(messages: Messages, count: usize) -> Result<Vec<Messages>, Malformed> {
    let mut sections = vec![messages];
    for _ in 1..count {
        let section = sections[0].iter_mut().map(split_last_section).collect::<Result<_, _>>()?;
        sections.insert(1, section);
    }
    Ok(sections)
}

/// It is read from the end. Among many workers most sections are short, and take one byte for this.
fn write_length(message: &mut Vec<u8>, length: usize) {
    let short = u8::try_from(length).unwrap_or(u8::MAX);
    if short == u8::MAX {
        write(message, length as u32);
    }
    message.push(short);
}

fn split_last_section(message: &mut Vec<u8>) -> Result<Vec<u8>, Malformed> {
    let short = message.pop().ok_or(Malformed)?;
    let mut split_off = |length: usize| Ok(message.split_off(message.len().checked_sub(length).ok_or(Malformed)?));
    let length = if short == u8::MAX { read::<u32>(&mut &*split_off(size_of::<u32>())?)? } else { short.into() };
    split_off(length as usize)
}

#[inline]
pub(super) fn write<T: Pod>(message: &mut Vec<u8>, item: T) {
    message.extend_from_slice(bytemuck::bytes_of(&item));
}

pub(super) fn items<T: Pod>(message: &[u8]) -> impl Iterator<Item = T> + Clone {
    message.chunks_exact(size_of::<T>()).map(pod_read_unaligned)
}

#[inline]
pub(super) fn read<T: Pod>(message: &mut &[u8]) -> Result<T, Malformed> {
    message.split_off(..size_of::<T>()).map(pod_read_unaligned).ok_or(Malformed)
}

/// What each worker has replied. Replies are in the order of the questions, so they need not say what they are about.
pub(super) struct Readers<'a>(Vec<&'a [u8]>);

impl<'a> Readers<'a> {
    pub(super) fn new(messages: &'a Messages) -> Self {
        Self(messages.iter().map(Vec::as_slice).collect())
    }

    #[inline]
    pub(super) fn next<T: Pod>(&mut self, from: Rank) -> Result<T, Malformed> {
        read(&mut self.0[from])
    }
}
