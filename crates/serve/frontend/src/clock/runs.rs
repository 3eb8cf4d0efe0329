//! Telling machines apart by when they booted. Names cannot, since containers on one host have many names and one clock.

use std::time::Duration;

/// An answer may be a second late, so boots that are closer than this may be one.
const APART: Duration = Duration::from_secs(3);

/// One machine's life, from its boot until it was last heard.
#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    /// How long it had been up,
    pub uptime: Duration,
    /// when this node's machine had been up for so long.
    pub heard_at: Duration,
}

impl Run {
    /// Whether these are surely two machines: both were up at some moment, and they booted at different ones.
    pub(super) fn is_apart_from(self, other: Self) -> bool {
        let was_up_with = |one: Self, other: Self| one.heard_at <= other.heard_at + one.uptime;
        (self.uptime + other.heard_at).abs_diff(other.uptime + self.heard_at) >= APART
            && was_up_with(self, other)
            && was_up_with(other, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_not_apart_from_itself_even_after_a_boot() {
        let run = |uptime, at| Run { uptime: Duration::from_secs(uptime), heard_at: Duration::from_secs(at) };
        for (other, is_apart) in
            [(run(500, 100), false), (run(561, 160), false), (run(20, 160), false), (run(90, 160), true)]
        {
            assert_eq!([run(500, 100).is_apart_from(other), other.is_apart_from(run(500, 100))], [is_apart; 2]);
        }
    }
}
