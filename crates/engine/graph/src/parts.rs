//! A long run of bytes, written in parts.
//!
//! One buffer would be copied each time it doubled, and could be freed only once all of it had been used.

#[derive(Debug)]
pub(crate) struct Parts {
    part_bytes: usize,
    full: Vec<Vec<u8>>,
    full_bytes: usize,
    open: Vec<u8>,
}

impl Parts {
    pub(crate) fn new(part_bytes: usize) -> Self {
        Self { part_bytes, full: Vec::new(), full_bytes: 0, open: Vec::with_capacity(part_bytes) }
    }

    #[inline]
    pub(crate) fn bytes(&self) -> usize {
        self.full_bytes + self.open.len()
    }

    /// Adds whole items, which stay in one part.
    pub(crate) fn extend(&mut self, items: &[u8]) {
        if self.open.len() + items.len() > self.open.capacity() {
            self.full_bytes += self.open.len();
            let next = Vec::with_capacity(self.part_bytes.max(items.len()));
            self.open.shrink_to_fit();
            self.full.push(std::mem::replace(&mut self.open, next));
        }
        self.open.extend_from_slice(items);
    }

    /// A copy of what has been added since it had so many bytes.
    pub(crate) fn since(&self, start: usize) -> Vec<u8> {
        let (mut wanted, mut pieces) = (self.bytes() - start, Vec::new());
        for part in self.full.iter().chain([&self.open]).rev() {
            let piece = &part[part.len().saturating_sub(wanted)..];
            pieces.push(piece);
            wanted -= piece.len();
            if wanted == 0 {
                break;
            }
        }
        pieces.reverse();
        pieces.concat()
    }

    pub(crate) fn finish(mut self) -> Vec<Vec<u8>> {
        self.full.push(self.open);
        self.full
    }
}
