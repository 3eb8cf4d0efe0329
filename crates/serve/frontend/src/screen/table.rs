//! One replica's scores in a gateway's memory.

use std::sync::Arc;

use tidewater_model::VertexId;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::homes::{BUCKETS, Bucket};
use tidewater_protocol::results::{BucketSet, Layout, PackedScore, Stamp, Tally};

/// What a score takes: eleven bytes, and the room that its bucket keeps for more.
pub(super) const SCORE_BYTES: u64 = 12;

/// The scores other than 0 of the first so many buckets. A lookup is a binary search within one bucket, which holds about
/// 700 for 400 million subscribers. A hash table would take twice the memory.
pub(super) struct ScoreTable {
    layout: Arc<Layout>,
    homes: Homes,
    buckets: Vec<SortedScores>,
    count: u64,
    /// The completed superstep whose scores these are known to be. Any change takes it away.
    shown: Option<Stamp>,
}

#[derive(Clone, Default)]
struct SortedScores {
    ids: Vec<VertexId>,
    scores: Vec<Checked>,
    tally: Tally,
}

/// A score, and the parity of it and its id. Either may lie in memory for months, and no tally is ever counted again.
#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Checked {
    score: PackedScore,
    parity: u8,
}

impl Checked {
    fn new(id: VertexId, score: PackedScore) -> Self {
        let value = score.unpack().map_or(u64::MAX, |it| it.value | u64::from(!it.is_scored) << 16);
        Self { score, parity: (id ^ value).to_le_bytes().into_iter().fold(0, |parity, byte| parity ^ byte) }
    }
}

impl ScoreTable {
    pub(super) fn new(layout: &Arc<Layout>) -> Self {
        let buckets = vec![SortedScores::default(); BUCKETS];
        Self { layout: Arc::clone(layout), homes: layout.epoch.homes(), buckets, count: 0, shown: None }
    }

    pub(super) fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// The scores stay, since most will be the same in a later term, or after a recovery.
    pub(super) fn begin_term(&mut self, layout: &Arc<Layout>) {
        if layout.epoch.home_key != self.layout.epoch.home_key {
            *self = Self::new(layout);
        }
        (self.layout, self.shown) = (Arc::clone(layout), None);
    }

    pub(super) fn shown(&self) -> Option<Stamp> {
        self.shown
    }

    pub(super) fn show(&mut self, stamp: Stamp) {
        self.shown = Some(stamp);
    }

    pub(super) fn count(&self) -> u64 {
        self.count
    }

    /// How many buckets it holds.
    pub(super) fn held(&self) -> usize {
        self.buckets.len()
    }

    /// Drops the last buckets, or adds empty ones.
    pub(super) fn hold(&mut self, buckets: usize) {
        self.buckets.resize(buckets, SortedScores::default());
        self.count = self.buckets.iter().map(|bucket| bucket.tally.count).sum();
        self.shown = None;
    }

    /// `None` if its bucket is not held, or is damaged just there.
    pub(super) fn get(&self, id: VertexId) -> Option<PackedScore> {
        let bucket = self.buckets.get(self.homes.bucket(id))?;
        Some(bucket.find(id)?.map(|place| bucket.scores[place].score).unwrap_or_default())
    }

    pub(super) fn tally(&self, buckets: &BucketSet) -> Tally {
        let mut tally = Tally::default();
        buckets.iter().filter_map(|bucket| self.buckets.get(bucket)).for_each(|bucket| tally += bucket.tally);
        tally
    }

    pub(super) fn set(&mut self, id: VertexId, score: PackedScore) {
        self.shown = None;
        let Some(bucket) = self.buckets.get_mut(self.homes.bucket(id)) else { return };
        let Some(before) = bucket.set(id, score) else {
            // Its tally is then wrong, and so it is fetched again.
            self.count -= std::mem::take(bucket).tally.count;
            return;
        };
        bucket.tally.replace(self.layout.epoch.home_key, id, before, score);
        self.count = self.count + u64::from(!score.is_zero()) - u64::from(!before.is_zero());
    }

    /// Replaces a whole bucket. Whatever is out of order, or belongs elsewhere, is left out, and so spoils the tally.
    pub(super) fn replace(&mut self, number: Bucket, scores: &[(VertexId, PackedScore)]) {
        let mut new = SortedScores::default();
        new.make_room(scores.len());
        for &(id, score) in scores {
            if !score.is_zero() && new.ids.last() < Some(&id) && self.homes.bucket(id) == number {
                new.ids.push(id);
                new.scores.push(Checked::new(id, score));
                new.tally += Tally::of(self.layout.epoch.home_key, id, score);
            }
        }
        self.count = self.count + new.tally.count - self.buckets[number].tally.count;
        (self.buckets[number], self.shown) = (new, None);
    }
}

impl SortedScores {
    /// Where an id is or would be, unless it may have been misled. A search that a damaged id misleads ends beside that.
    fn find(&self, id: VertexId) -> Option<Result<usize, usize>> {
        let found = self.ids.binary_search(&id);
        let mut met = match found {
            Ok(place) => place..place + 1,
            Err(place) => place.saturating_sub(1)..self.ids.len().min(place + 1),
        };
        let is_sound = |at: usize| Checked::new(self.ids[at], self.scores[at].score).parity == self.scores[at].parity;
        met.all(is_sound).then_some(found)
    }

    /// Returns the score that it had, or `None` if it has met damage.
    fn set(&mut self, id: VertexId, score: PackedScore) -> Option<PackedScore> {
        let slack = self.ids.len() / 32 + 2;
        Some(match (self.find(id)?, score.is_zero()) {
            (Ok(place), false) => std::mem::replace(&mut self.scores[place], Checked::new(id, score)).score,
            (Ok(place), true) => {
                self.ids.remove(place);
                let before = self.scores.remove(place).score;
                if self.ids.is_empty() || self.ids.capacity() >= self.ids.len() + 2 * slack {
                    self.ids.shrink_to_fit();
                    self.scores.shrink_to_fit();
                }
                before
            }
            (Err(place), false) => {
                if self.ids.len() == self.ids.capacity() {
                    self.make_room(slack);
                }
                self.ids.insert(place, id);
                self.scores.insert(place, Checked::new(id, score));
                PackedScore::default()
            }
            (Err(_), true) => PackedScore::default(),
        })
    }

    fn make_room(&mut self, more: usize) {
        self.ids.reserve_exact(more);
        self.scores.reserve_exact(more);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_model::hash::mix;
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::results::Score;

    use super::*;

    fn table() -> ScoreTable {
        ScoreTable::new(&Arc::new(Layout { epoch: Arc::new(Epoch::on_machines(["m"])), schemas: Vec::new() }))
    }

    fn score(value: u64) -> PackedScore {
        PackedScore::new(Score { value, is_scored: true })
    }

    #[test]
    fn it_holds_what_a_map_would_in_the_memory_that_it_is_charged() {
        let (mut table, mut map) = (table(), BTreeMap::new());
        table.hold(2);
        let ids = Vec::from_iter((0..).filter(|&id| table.get(id).is_some()).take(600));
        for (turn, zeros) in (0..9000).map(|turn| (turn, if turn < 6000 { 1 } else { 4 })) {
            let (id, value) = (ids[mix(turn) as usize % ids.len()], (mix(!turn) % 6).saturating_sub(zeros));
            table.set(id, score(value));
            map.insert(id, score(value));
            let room = table.buckets.iter().map(|bucket| 8 * bucket.ids.capacity() + 3 * bucket.scores.capacity());
            assert!(room.sum::<usize>() as u64 <= SCORE_BYTES * table.count() + 120);
        }
        assert!(ids.iter().all(|id| table.get(*id) == Some(map.get(id).copied().unwrap_or_default())));

        let mut loaded = self::table();
        for bucket in 0..2 {
            let scores = map.iter().map(|(&id, &score)| (id, score)).filter(|it| table.homes.bucket(it.0) == bucket);
            loaded.replace(bucket, &Vec::from_iter(scores));
        }
        let all = BucketSet::from_iter(0..BUCKETS);
        assert_eq!((loaded.tally(&all), loaded.count()), (table.tally(&all), table.count()));
        assert_eq!(table.count(), map.values().filter(|score| !score.is_zero()).count() as u64);
    }

    #[test]
    fn a_changed_bit_never_gives_a_wrong_score() {
        let mut table = table();
        table.hold(1);
        let ids = Vec::from_iter((0..).filter(|&id| table.get(id).is_some()).take(43));
        let scores = Vec::from_iter(ids.iter().zip(0..).map(|(&id, number)| (id, score(number % 2 * number))));
        for (place, bit) in itertools::iproduct!(0..21, 0..74) {
            table.replace(0, &scores);
            let bucket = &mut table.buckets[0];
            match bit {
                ..64 => bucket.ids[place] ^= 1 << bit,
                _ => bucket.scores[place].score = score((2 * place as u64 + 1) ^ 1 << (bit - 64)),
            }
            assert!(scores.iter().all(|&(id, score)| table.get(id).is_none_or(|found| found == score)));
            ids.iter().for_each(|&id| table.set(id, score(5)));
            assert!(table.count() < 43, "a table that has met damage must not have its home's tally");
        }
    }

    #[test]
    fn no_superstep_is_shown_after_any_change() {
        let changes: [fn(&mut ScoreTable); 4] = [
            |table| table.set(1, score(1)),
            |table| table.replace(0, &[]),
            |table| table.hold(BUCKETS),
            |table| table.begin_term(&Arc::clone(table.layout())),
        ];
        for change in changes {
            let mut table = table();
            table.show(Stamp::default());
            change(&mut table);
            assert_eq!(table.shown(), None);
        }
    }
}
