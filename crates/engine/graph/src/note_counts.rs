//! How much the notes of a partition's marks take, and whose they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_model::MarkNote;

/// Running counts of some notes.
#[derive(Clone, Debug, Default)]
pub struct NoteCounts {
    long: u64,
    /// By [`MarkNote::token_hash`], each with its [weight](MarkNote::weight).
    by_token: Arc<BTreeMap<u64, u64>>,
}

impl NoteCounts {
    /// Takes note that a vertex has another packed note. Either may be empty.
    pub fn replace(&mut self, old: &[u8], new: &[u8]) {
        for (packed, sign) in [(new, 1), (old, -1)] {
            let Some(note) = MarkNote::unpack(packed) else { continue };
            let weight = MarkNote::weight(packed).cast_signed();
            self.long = self.long.saturating_add_signed(sign * (weight - 1));
            if let Some(token) = note.token_hash() {
                let by_token = Arc::make_mut(&mut self.by_token);
                let count = by_token.remove(&token).unwrap_or(0).saturating_add_signed(sign * weight);
                by_token.extend((count > 0).then_some((token, count)));
            }
        }
    }

    /// How many are so long that they take the memory of two marks.
    pub fn long(&self) -> u64 {
        self.long
    }

    /// How many marks each token has set, by its hash. Those with long notes count twice.
    pub fn by_token(&self) -> impl Iterator<Item = (u64, u64)> {
        self.by_token.iter().map(|(&token, &count)| (token, count))
    }
}
