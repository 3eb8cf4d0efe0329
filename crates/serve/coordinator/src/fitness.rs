//! Whether a coordinator could collect garbage, so that one which cannot makes way for one which can.

/// One look may fail by chance. And in a trouble that all share, each coordinator sees it come and go at another moment.
const LOOKS: u32 = 2;

/// How its last looks at the store went.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fitness {
    is_fit: bool,
    looks_in_a_row: u32,
}

impl Fitness {
    pub(crate) fn note(&mut self, is_fit: bool) {
        let earlier = if is_fit == self.is_fit { self.looks_in_a_row } else { 0 };
        *self = Self { is_fit, looks_in_a_row: earlier.saturating_add(1) };
    }

    /// What it takes to make way.
    pub(crate) fn is_surely_unfit(self) -> bool {
        !self.is_fit && self.looks_in_a_row >= LOOKS
    }

    /// What it takes to take over.
    pub(crate) fn is_surely_fit(self) -> bool {
        self.is_fit && self.looks_in_a_row >= LOOKS
    }
}
