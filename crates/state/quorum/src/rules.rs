//! What is added to Raft so that it survives a disk that comes back old, empty or damaged. It is all pure.
//!
//! An old disk looks sound, so a voter starts *in doubt*. A leader gives each start a *marker*, which is an entry of the
//! log. Once the voter has synced that entry and knows it to be committed, it has all that it ever promised, and is
//! *sure*. The numbers here are for five seats.
//!
//! 1. **An election needs three sure votes, or any four.** Any four share two voters with any three, so one forgetful
//!    disk is outvoted. See [`is_quorum`].
//! 2. **A commit needs the same.** Otherwise an old disk helps a deposed leader. See [`agreed`].
//! 3. **Nobody repeats a vote.** Otherwise an old disk leads one term twice. See [`is_repeated_vote`].
//! 4. **Only a seat's last marker counts.** So a new machine can take a seat while the old one runs. See [`weigh`].
//! 5. **A voter stays sure if only its process restarts,** by a note in the machine's memory. See [`Note`].
//! 6. **A disk that is known to be empty or damaged counts in no quorum** until it is sure. Its word only shows that
//!    there is nobody left to wait for.
//! 7. **Four that are not sure wait two seconds for the fifth,** and give way to a longer log. So two old disks are
//!    survived while the third holder of a record is up. See [`has_waited`].
//!
//! Beyond that, most disks may go back together. The log then has two histories, and these rules keep them apart:
//!
//! 8. **No term is used twice,** since part of it is drawn at random. So two logs that have one term at a position have
//!    the same records up to there, as Raft assumes. See [`next_term`].
//! 9. **A voter that is not sure elects and follows only a log that has the store's anchor.** So old disks add nothing
//!    to their logs, and any one newer disk wins whenever it returns. See [`Anchoring`].
//!
//! The rules only drop, delay or understate Raft's messages, as a bad network might.
//!
//! ```
//! use tidewater_quorum::rules::{Weight::*, is_quorum};
//!
//! assert!(is_quorum(5, [Sure, Sure, Sure]));
//! assert!(!is_quorum(5, [Sure, Sure, InDoubt]));
//! assert!(is_quorum(5, [InDoubt, InDoubt, InDoubt, InDoubt]));
//! assert!(!is_quorum(5, [Sure, Sure, InDoubt, Blank]));
//! ```

use serde::{Deserialize, Serialize};
use tidewater_model::hash::mix_all;

/// How long a quorum in doubt waits for the seats that it has not heard from.
pub const PATIENCE_TICKS: u64 = 200;

/// An entry's place. Of two logs, the one whose end is the greater is the longer, as Raft compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Point {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// Its position.
    pub index: u64,
}

/// What a voter knows of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It was empty, and the voter has not been sure since.
    Empty,
    /// It has lost the end of its log, and the voter has not been sure since.
    Damaged,
    /// It looks sound, and may be old.
    InDoubt,
    /// It has all that the voter ever promised.
    Sure {
        /// The committed entry that shows this.
        marker: Point,
    },
    /// An operator has said that it is to count as sure. It still gives way to any longer log that is up, and a blank disk
    /// becomes so only once every seat is up.
    Vouched,
}

impl Standing {
    /// Whether the disk is known to have lost something.
    pub fn is_blank(self) -> bool {
        matches!(self, Self::Empty | Self::Damaged)
    }

    /// Whether the voter has caught up since its disk was last in doubt, or has been vouched for.
    pub fn is_sure(self) -> bool {
        matches!(self, Self::Sure { .. } | Self::Vouched)
    }
}

/// How a voter's log stands to the *anchor*, which is a committed record that the store has been told of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Anchoring {
    /// Its host has yet to ask the store.
    Unknown,
    /// The store does not answer. The voter goes by its peers, so that a restart in an outage of the store stops nothing.
    Unanswered,
    /// There is nothing to hold it against, as in a new cluster.
    Unbound,
    /// It is behind, or has gone back.
    Lacks {
        /// The anchor's.
        position: u64,
    },
    /// It has the anchor, and so has any log with this entry.
    Holds(Point),
}

impl Anchoring {
    /// Whether, for all that this voter knows, the `other` log has the anchor. That one's host may have looked long ago.
    pub fn accepts(self, other: Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) => false,
            (Self::Lacks { position }, other) => matches!(other, Self::Holds(point) if point.index >= position),
            (_, other) => matches!(other, Self::Unbound | Self::Holds(_)),
        }
    }

    /// Whether a longer log of this kind is to be waited for. One that lacks the anchor is longer only in another history.
    pub fn may_outdo(self) -> bool {
        !matches!(self, Self::Lacks { .. })
    }
}

/// Whether a voter may help a `log` to lead: stand with its `own`, or vote for another's and follow it. One that is sure has
/// forgotten nothing, so Raft's own comparison of logs is enough for it.
pub fn may_back(standing: Standing, own: Anchoring, log: Anchoring) -> bool {
    matches!(standing, Standing::Sure { .. }) || own.accepts(log)
}

/// The low bits of a term, which are drawn. The others count the elections.
const DRAWN_BITS: u32 = 32;

/// The term for which a voter stands after `term`. `start` is a random number that no other start of any voter has.
///
/// Disks that have gone back count their elections again, and would otherwise give other records the same terms.
pub fn next_term(term: u64, start: u64) -> u64 {
    let count = elections(term) + 1;
    count << DRAWN_BITS | mix_all([start, count]) >> (u64::BITS - DRAWN_BITS)
}

/// How many elections have led up to a term.
pub fn elections(term: u64) -> u64 {
    term >> DRAWN_BITS
}

/// What a voter's word is worth to whoever counts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Weight {
    /// Nothing, but that this seat need not be waited for.
    Blank,
    /// In doubt, and the other seats have not had time to object.
    Early,
    /// In doubt, and nobody has objected.
    InDoubt,
    /// All that it is worth in Raft.
    Sure,
}

/// How far one seat has agreed. A vote is 1, and silence is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub struct Word {
    pub index: u64,
    pub weight: Weight,
}

/// How many copies a committed record has at least.
pub fn majority(seats: usize) -> usize {
    seats / 2 + 1
}

/// `last_marker` is the last for that seat in the log of whoever counts, whether it is committed or not.
pub fn weigh(standing: Standing, last_marker: Point, has_waited: bool) -> Weight {
    match standing {
        Standing::Empty | Standing::Damaged => Weight::Blank,
        Standing::Vouched if has_waited => Weight::Sure,
        Standing::Sure { marker } if marker == last_marker => Weight::Sure,
        Standing::Sure { .. } | Standing::InDoubt if has_waited => Weight::InDoubt,
        Standing::Sure { .. } | Standing::InDoubt | Standing::Vouched => Weight::Early,
    }
}

/// Whether every seat that is up has had time to show a longer log. Whoever counts has known this start of the voter since
/// `known_at`, and last heard of a log that is longer than its own at `outdone_at`.
pub fn has_waited(now: u64, known_at: u64, outdone_at: u64) -> bool {
    now >= known_at.max(outdone_at) + PATIENCE_TICKS
}

/// Whether these voters, each of another seat, may decide.
pub fn is_quorum(seats: usize, agreeing: impl IntoIterator<Item = Weight>) -> bool {
    let (mut all, mut sound, mut waited, mut sure) = (0, 0, 0, 0);
    for weight in agreeing {
        all += 1;
        sound += usize::from(weight != Weight::Blank);
        waited += usize::from(matches!(weight, Weight::InDoubt | Weight::Sure));
        sure += usize::from(weight == Weight::Sure);
    }
    let majority = majority(seats);
    let outvoting_one = seats - majority + 2;
    sure >= majority || waited >= outvoting_one || (all == seats && sound >= majority)
}

/// The highest index to which a quorum has agreed. There is one word for each seat.
pub fn agreed(words: &[Word]) -> u64 {
    let has_quorum =
        |index: &u64| is_quorum(words.len(), words.iter().filter(|it| it.index >= *index).map(|it| it.weight));
    words.iter().map(|word| word.index).filter(has_quorum).max().unwrap_or(0)
}

/// Whether a leader of that term had all that was committed when these voters were asked, each of another seat. They
/// come with their terms, their standings and their last markers in the leader's log.
///
/// A later leader would have needed the vote of one of those that know no later term. Only sure ones count. The answers
/// come at different moments, so even the word of every seat may be that of two disks which were old one after the other.
pub fn confirms(seats: usize, term: u64, voters: impl IntoIterator<Item = (u64, Standing, Point)>) -> bool {
    let agreeing = voters.into_iter().filter(|(known_term, ..)| *known_term <= term);
    let weights = agreeing.map(|(_, standing, last_marker)| weigh(standing, last_marker, false));
    weights.filter(|weight| *weight == Weight::Sure).count() >= majority(seats)
}

/// Raft gives a vote again to the candidate that has it. But that may be another start, which has forgotten that it led.
pub fn is_repeated_vote(term: u64, has_voted: bool, asked_for_term: u64) -> bool {
    has_voted && asked_for_term == term
}

/// What a voter's word is worth on whether the cluster is new, which a quorum of empty logs decides. A voter that
/// finds it so is merely in doubt from then on.
pub fn weigh_for_founding(standing: Standing, end: Point, has_waited: bool) -> Word {
    let standing = if standing == Standing::Empty { Standing::InDoubt } else { standing };
    Word { index: u64::from(end.index == 0), weight: weigh(standing, Point::default(), has_waited) }
}

/// A blank voter takes no part in the first election. So enough know of the founding that one of them may be lost.
pub fn sits_out(standing: Standing, candidates_end: Point) -> bool {
    standing.is_blank() && candidates_end.index == 0
}

/// How far a disk has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// A random number, drawn anew at each start that no note covers. Copies that have gone their own ways differ in it.
    pub lineage: u64,
    /// Raised with every vote, term and cut of the log.
    pub sequence: u64,
    /// The last position that is synced.
    pub last: u64,
}

/// What a voter leaves in its machine's memory after each sync, and before it tells anyone of that sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    /// Of the disk, at that sync.
    pub progress: Progress,
    /// The marker by which the voter was sure, if it was.
    pub marker: Option<Point>,
}

impl Note {
    /// Whether this disk has forgotten nothing since the note. A restart is then no more than a pause.
    pub fn covers(&self, disk: Progress) -> bool {
        let noted = self.progress;
        disk.lineage == noted.lineage && disk.sequence >= noted.sequence && disk.last >= noted.last
    }
}

#[cfg(test)]
mod tests {
    use super::Weight::*;
    use super::*;

    /// Every way in which some of the seats can agree, with each one's weight.
    fn gatherings(seats: usize) -> impl Iterator<Item = Vec<Option<Weight>>> {
        let choices = [None, Some(Blank), Some(Early), Some(InDoubt), Some(Sure)];
        (0..5_usize.pow(seats as u32))
            .map(move |number| (0..seats as u32).map(|seat| choices[number / 5_usize.pow(seat) % 5]).collect())
    }

    #[test]
    fn every_quorum_meets_every_majority_in_a_disk_that_remembers() {
        for seats in [3, 5] {
            for quorum in gatherings(seats).filter(|it| is_quorum(seats, it.iter().flatten().copied())) {
                for holders in (0..1_u32 << seats).filter(|it| it.count_ones() as usize == majority(seats)) {
                    for forgetful in (0..seats).filter(|seat| quorum[*seat] != Some(Sure)) {
                        let remembers = |seat: usize| seat != forgetful && holders >> seat & 1 == 1;
                        assert!((0..seats).any(|seat| remembers(seat) && quorum[seat].is_some()), "{quorum:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_blank_disk_never_stands_in_for_a_sound_one() {
        for quorum in gatherings(5).filter(|it| is_quorum(5, it.iter().flatten().copied())) {
            let sound = Vec::from_iter(quorum.iter().flatten().copied().filter(|it| *it != Blank));
            assert!(is_quorum(5, sound.clone()) || (sound.len() >= 3 && !quorum.contains(&None)), "{quorum:?}");
        }
    }

    #[test]
    fn the_agreed_index_is_the_best_of_each_kind_of_quorum() {
        let agreed = |words: [(u64, Weight); 5]| agreed(&words.map(|(index, weight)| Word { index, weight }));
        assert_eq!(agreed([(9, Sure), (8, Sure), (7, InDoubt), (6, InDoubt), (5, Sure)]), 6);
        assert_eq!(agreed([(9, Sure), (8, Sure), (7, Early), (6, InDoubt), (5, Sure)]), 5);
        assert_eq!(agreed([(9, Sure), (8, Sure), (7, Sure), (9, Blank), (9, Blank)]), 7);
        assert_eq!(agreed([(9, Sure), (8, Sure), (7, Blank), (9, Blank), (9, Blank)]), 0);
    }
}
