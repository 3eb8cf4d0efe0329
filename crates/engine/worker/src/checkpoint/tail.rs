//! How to come by one worker's graph without that worker: its saved objects, and its journal since the last of them.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The barriers of a worker's own saved base and deltas. It need not be a checkpoint: other workers may not be so far,
/// and the numbers jump at each repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub base: u64,
    pub deltas: Vec<u64>,
}

impl Chain {
    pub(super) fn head(&self) -> u64 {
        self.deltas.last().copied().unwrap_or(self.base)
    }
}

/// A graph as of one superstep.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub chain: Chain,
    /// The journal since the chain's head, in parts that are each compressed.
    pub entries: Vec<Bytes>,
}

/// What one superstep adds to a [`Tail`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Step {
    /// Compressed, unless there are none. `None` if they were too many to be kept.
    pub entries: Option<Bytes>,
    /// The number of the barrier at its end, if it has one.
    pub barrier: Option<u64>,
    /// Set if more has been saved.
    pub chain: Option<Chain>,
}

/// A worker's recent journal. The worker and its holder each have one, and give it the same steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tail {
    chain: Option<Chain>,
    /// It has every entry after this barrier. `None` from a gap until the next barrier.
    since: Option<u64>,
    last_barrier: u64,
    /// Each superstep's entries, after the number of the last barrier before them.
    chunks: VecDeque<(u64, Bytes)>,
    bytes: usize,
}

impl Tail {
    /// That of a worker which has just loaded this share.
    pub(super) fn of(Share { chain, entries }: Share) -> Self {
        let (head, bytes) = (chain.head(), entries.iter().map(Bytes::len).sum());
        let chunks = entries.into_iter().map(|chunk| (head, chunk)).collect();
        Self { chain: Some(chain), since: Some(head), last_barrier: head, chunks, bytes }
    }

    /// The newest.
    pub(super) fn chain(&self) -> Option<&Chain> {
        self.chain.as_ref()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it has all that has happened since a chain's head.
    pub(super) fn follows(&self, chain: &Chain) -> bool {
        self.since.is_some_and(|since| since <= chain.head())
    }

    /// The graph by way of a chain, if it [follows](Tail::follows) that.
    pub(super) fn share(&self, chain: &Chain) -> Option<Share> {
        let later = self.chunks.iter().filter(|(after, _)| *after >= chain.head());
        self.follows(chain).then(|| Share { chain: chain.clone(), entries: later.map(|it| it.1.clone()).collect() })
    }

    /// If it outgrows `bytes_max`, it gives up its oldest entries, and is of no use until those have been saved.
    pub(super) fn push(&mut self, Step { entries, barrier, chain }: Step, bytes_max: usize) {
        match entries.filter(|_| self.since.is_some()) {
            Some(entries) if entries.is_empty() => {}
            Some(entries) => {
                self.bytes += entries.len();
                self.chunks.push_back((self.last_barrier, entries));
            }
            None => (self.since, self.chunks, self.bytes) = Default::default(),
        }
        if let Some(barrier) = barrier {
            self.last_barrier = barrier;
            self.since.get_or_insert(barrier);
        }
        self.chain = chain.or(self.chain.take());
        while let Some(&(oldest, _)) = self.chunks.front().filter(|_| self.bytes > bytes_max) {
            self.forget_before(oldest + 1);
            self.since = self.since.filter(|_| oldest < self.last_barrier);
        }
    }

    /// Gives up the entries before a barrier.
    pub(super) fn forget_before(&mut self, barrier: u64) {
        while let Some((_, chunk)) = self.chunks.pop_front_if(|(after, _)| *after < barrier) {
            self.bytes -= chunk.len();
        }
        self.since = self.since.map(|since| since.max(barrier));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(base: u64, deltas: &[u64]) -> Chain {
        Chain { base, deltas: deltas.to_vec() }
    }

    fn push(tail: &mut Tail, entries: Option<&'static str>, barrier: Option<u64>) {
        tail.push(Step { entries: entries.map(Bytes::from), barrier, chain: None }, 6);
    }

    fn entries(tail: &Tail, chain: &Chain) -> Option<String> {
        tail.share(chain).map(|share| String::from_utf8(share.entries.concat()).unwrap())
    }

    #[test]
    fn a_chain_is_followed_by_just_the_entries_after_its_head_and_never_across_a_gap() {
        let tail = &mut Tail::default();
        for (chunk, barrier) in [(None, Some(1)), (Some("a"), None), (Some("b"), Some(2)), (Some("c"), None)] {
            push(tail, chunk, barrier);
        }
        assert_eq!([chain(1, &[]), chain(1, &[2])].map(|it| entries(tail, &it).unwrap()), ["abc", "c"]);
        tail.forget_before(2);
        assert_eq!((entries(tail, &chain(1, &[])), tail.bytes()), (None, 1));

        for (chunk, barrier) in [(None, None), (Some("d"), Some(3)), (Some("e"), None)] {
            push(tail, chunk, barrier);
            assert_eq!(entries(tail, &chain(1, &[2])), None);
        }
        assert_eq!(entries(tail, &chain(3, &[])).unwrap(), "e");
    }

    #[test]
    fn a_tail_that_outgrows_its_bound_is_of_use_again_once_its_deltas_are_saved() {
        let tail = &mut Tail::of(Share { chain: chain(1, &[]), entries: vec!["aaa".into()] });
        push(tail, Some("bb"), Some(2));
        push(tail, Some("cc"), None);
        assert_eq!((entries(tail, &chain(1, &[])), entries(tail, &chain(1, &[2]))), (None, Some("cc".into())));

        push(tail, Some("ddddd"), None);
        push(tail, Some("e"), Some(3));
        push(tail, Some("f"), None);
        assert_eq!((entries(tail, &chain(1, &[2])), entries(tail, &chain(1, &[2, 3]))), (None, Some("f".into())));
    }
}
