//! What a feed keeps beside its place, as one word: `DIGEST`, perhaps `@TIME`, and perhaps `+behind` and a superstep.

use std::fmt;

use tidewater_model::{Superstep, Time};

const BEHIND: &str = "+behind";

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Note {
    /// Stands for what the feed watches.
    pub digest: String,
    /// The stream time up to which it has heard of every crossing, or 0.
    pub time: Time,
    /// While it has yet to send all who match, the superstep since which it has. So a restart needs no gap.
    pub behind_since: Option<Superstep>,
}

impl Note {
    pub fn read(text: &str) -> Self {
        let (text, behind_since) = match text.split_once(BEHIND) {
            Some((text, since)) => (text, Some(since.parse().unwrap_or(0))),
            None => (text, None),
        };
        let (digest, time) = text.split_once('@').unwrap_or((text, ""));
        Self { digest: digest.into(), time: time.parse().unwrap_or(0), behind_since }
    }
}

impl fmt::Display for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.digest, self.time)?;
        self.behind_since.map_or(Ok(()), |since| write!(formatter, "{BEHIND}{since}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_reads_back_and_so_does_one_without_numbers() {
        let note = |time, behind_since| Note { digest: "00ff".into(), time, behind_since };
        for note in [note(70, None), note(0, Some(9))] {
            assert_eq!(Note::read(&note.to_string()), note);
        }
        assert_eq!(["00ff", "00ff+behind"].map(Note::read), [note(0, None), note(0, Some(0))]);
    }
}
