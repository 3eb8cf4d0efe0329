//! Deciding what becomes of the new rows in each group of equal keys.

use super::{
    Comparison, Contents, Entry, FileIndex, Files, Holder, Occurrence, Omission, Repeats, Result, Source, Tallies,
    Tally,
};
use crate::row::Sketch;

impl Files<'_> {
    /// The occurrences in known files, and those in targets.
    fn split<'a>(&self, group: &'a [Occurrence]) -> (&'a [Occurrence], &'a [Occurrence]) {
        group.split_at(group.partition_point(|occurrence| (occurrence.file as usize) < self.holders.len()))
    }

    fn holder(&self, occurrence: &Occurrence) -> (&Source, &Entry) {
        self.holders[occurrence.file as usize]
    }

    fn source(&self, occurrence: &Occurrence) -> Source {
        self.holder(occurrence).0.clone()
    }

    fn target_number(&self, occurrence: &Occurrence) -> usize {
        occurrence.file as usize - self.holders.len()
    }

    fn is_applied(&self, occurrence: &Occurrence) -> bool {
        occurrence.row < self.holder(occurrence).1.applied
    }

    /// Whether its row may have been left out, though the index does not say so.
    fn may_be_surplus(&self, occurrence: &Occurrence) -> bool {
        self.holder(occurrence).1.has_surplus()
    }

    /// Of the records with one id, only the first is ever sent.
    pub(super) fn judge_ids(&self, group: &[Occurrence], repeats: &mut Repeats, found: &mut Comparison) -> Result<()> {
        let (old, new) = self.split(group);
        let applied = old.iter().find(|occurrence| self.is_applied(occurrence));
        if let Some(claimed) = old.first().filter(|_| applied.is_none() && !new.is_empty()) {
            found.rival = Some(self.source(claimed));
        }
        for repeat in new.iter().skip(usize::from(applied.is_none())) {
            let number = self.target_number(repeat);
            let holder = match applied {
                Some(first) => Holder::Known(self.source(first)),
                None => Holder::Target(self.target_number(&new[0])),
            };
            // A row may have two ids, since earlier releases made other keys of some.
            if Sketch(repeat.detail) != Sketch::EXPIRED && !found.shared[number].by_id.contains(repeat.row as usize) {
                tally(&mut found.same_ids, number, holder.clone(), repeat.row);
            }
            found.shared[number].by_id.grow_and_insert(repeat.row as usize);
            let Some(first) = applied else {
                self.judge_repeat(&new[0], holder, repeat, found);
                continue;
            };
            repeats.add(first, repeat)?;
            let (source, holder) = self.holder(first);
            // A target's own old rows are counted with its calls.
            let is_of_target = || self.targets.iter().any(|target| target.source == *source);
            if *repeat == new[0] && holder.may_have_left_out_from(first.row) && !is_of_target() {
                found.shared[number].unmarked_matches.grow_and_insert(repeat.row as usize);
            }
        }
        Ok(())
    }

    /// Judges the call of a known record, if its index has that, and the new rows with its id.
    pub(super) fn judge_repeats(&self, group: &[Occurrence], found: &mut Comparison) {
        let ([first, ..], new) = self.split(group) else { return };
        for repeat in new {
            let unmarked = &mut found.shared[self.target_number(repeat)].unmarked_matches;
            if unmarked.contains(repeat.row as usize) {
                unmarked.remove(repeat.row as usize);
            }
            self.judge_repeat(first, Holder::Known(self.source(first)), repeat, found);
        }
    }

    /// A record that differs in its time or its ends may correct the first, or be another call. Nothing shows which.
    fn judge_repeat(&self, first: &Occurrence, holder: Holder, repeat: &Occurrence, found: &mut Comparison) {
        let number = self.target_number(repeat);
        if ![Sketch::EXPIRED, Sketch(first.detail)].contains(&Sketch(repeat.detail)) {
            found.shared[number].reused_ids.grow_and_insert(repeat.row as usize);
            tally(&mut found.reused_ids, number, holder, repeat.row);
        } else if Sketch(repeat.detail) != Sketch::EXPIRED {
            self.judge_contents([first], holder, repeat, found);
        }
    }

    /// Notes a row that is left out, if none of the calls that it may stand for has its weight or its fields.
    fn judge_contents<'a>(
        &self,
        twins: impl IntoIterator<Item = &'a Occurrence> + Clone,
        holder: Holder,
        row: &Occurrence,
        found: &mut Comparison,
    ) {
        let any = |is_alike: &dyn Fn(Contents) -> bool| twins.clone().into_iter().any(|twin| is_alike(twin.contents));
        if !any(&|twin| twin.without_fields().may_equal(row.contents.without_fields())) {
            tally(&mut found.other_weights, self.target_number(row), holder, row.row);
        } else if row.contents.has_fields() && !any(&|twin| twin.may_equal(row.contents)) {
            tally(&mut found.other_fields, self.target_number(row), holder, row.row);
        }
    }

    pub(super) fn judge_calls(&self, group: &[Occurrence], found: &mut Comparison) {
        let (old, new) = self.split(group);
        let (mut brought, mut matched) = (Vec::new(), 0);
        for own in new.chunk_by(|one, next| one.file == next.file) {
            let target = &self.targets[self.target_number(&own[0])];
            let old = old.iter().filter(|it| *self.holder(it).0 != target.source || self.counts_old_rows(target));
            let old = Vec::from_iter(old.map(|it| (it, Omission::marked_by(it.detail ^ own[0].detail))));
            if target.entry.has_ids() {
                self.judge_records(&old, own, &mut matched, found);
            } else {
                self.judge_copies(&old, own, &mut brought, found);
            }
        }
    }

    /// A file's first occurrence of a call is the first that was applied, its second the second, and so on. So a file
    /// that has a call three times, of which the cluster has two, brings one more. `brought` has the rows of targets
    /// that bring the call.
    fn judge_copies(
        &self,
        old: &[Marked<'_>],
        own: &[Occurrence],
        brought: &mut Vec<Occurrence>,
        found: &mut Comparison,
    ) {
        let number = self.target_number(&own[0]);
        let target = &self.targets[number];
        let sent = old.iter().filter(|(_, omission)| omission.is_none()).map(|&(occurrence, _)| occurrence);
        let (mut applied, claimed): (Vec<_>, Vec<_>) = sent.partition(|occurrence| self.is_applied(occurrence));
        let earlier = brought.len();
        let certain = self.surely_applied(&applied, 0) + earlier;
        // Its own applied rows answer to its old ones, which come first.
        applied.sort_by_key(|occurrence| *self.holder(occurrence).0 != target.source);
        for (copy, occurrence) in own.iter().enumerate().filter(|(_, it)| it.row >= target.entry.claimed()) {
            let holder = if let Some(twin) = applied.get(copy) {
                Holder::Known(self.source(twin))
            } else if let Some(earlier) = brought[..earlier].get(copy - applied.len()) {
                Holder::Target(self.target_number(earlier))
            } else {
                found.rival = claimed.first().map(|it| self.source(it)).or(found.rival.take());
                brought.push(*occurrence);
                continue;
            };
            let twins = applied.iter().copied().chain(&brought[..earlier]);
            self.judge_contents(twins, holder.clone(), occurrence, found);
            self.leave_out(occurrence, holder, (copy >= certain).then_some(old), found);
        }
    }

    /// A record with a new id is a call that came without one, if there is such a call that no other id has been matched
    /// with. `matched` counts the matches that no index has marked.
    fn judge_records(&self, old: &[Marked<'_>], own: &[Occurrence], matched: &mut usize, found: &mut Comparison) {
        let number = self.target_number(&own[0]);
        let target = &self.targets[number];
        let entries = |has_ids: bool, omission| -> (Vec<&Occurrence>, Vec<_>) {
            let alike = old.iter().filter(|it| self.holder(it.0).1.has_ids() == has_ids && it.1 == omission);
            alike.map(|it| it.0).partition(|occurrence| self.is_applied(occurrence))
        };
        let (unnamed, claimed) = entries(false, None);
        let (named, _) = entries(true, None);
        let (marked, claimed_marks) = entries(true, Some(Omission::SameCall));
        let maybe_matched = named.iter().filter(|it| self.may_be_surplus(it)).count();
        let certain = self.surely_applied(&unnamed, named.len()).saturating_sub(maybe_matched);

        // An index from before marks has no entry for a row that was left out.
        let (own_old, own_new) = own.split_at(own.partition_point(|it| it.row < target.entry.claimed()));
        let indexed = old.iter().filter(|it| *self.holder(it.0).0 == target.source).count();
        let shared = &found.shared[number];
        *matched += own_old.len().saturating_sub(indexed);
        *matched += own_new.iter().filter(|it| shared.unmarked_matches.contains(it.row as usize)).count();

        for occurrence in Vec::from_iter(own_new.iter().filter(|it| !shared.by_id.contains(it.row as usize))) {
            let copy = marked.len() + *matched;
            let undecided = if copy < unnamed.len() { &claimed_marks } else { &claimed };
            found.rival = undecided.first().map(|it| self.source(it)).or(found.rival.take());
            if let Some(twin) = unnamed.get(copy) {
                *matched += 1;
                let holder = Holder::Known(self.source(twin));
                self.judge_contents(unnamed.iter().copied(), holder.clone(), occurrence, found);
                self.leave_out(occurrence, holder, (copy >= certain).then_some(old), found);
            }
        }
    }

    /// How many of these entries stand for a call of their own, at the least. The cluster has a call as often as any
    /// one file without ids does, but up to `elsewhere` of those may be other entries' calls.
    fn surely_applied(&self, applied: &[&Occurrence], elsewhere: usize) -> usize {
        let exact = applied.iter().filter(|it| !self.may_be_surplus(it)).count();
        let in_file = |rows: &[&Occurrence]| if self.holder(rows[0]).1.has_ids() { 1 } else { rows.len() };
        let most = applied.chunk_by(|one, next| one.file == next.file).map(in_file).max().unwrap_or(0);
        exact.max(most.saturating_sub(elsewhere))
    }

    /// `doubts` has the group's entries, if the row might be a call that the cluster lacks.
    fn leave_out(&self, row: &Occurrence, holder: Holder, doubts: Option<&[Marked<'_>]>, found: &mut Comparison) {
        let number = self.target_number(row);
        found.shared[number].by_call.grow_and_insert(row.row as usize);
        tally(&mut found.same_calls, number, holder, row.row);
        if let Some((surplus, _)) = doubts.into_iter().flatten().find(|it| self.may_be_surplus(it.0)) {
            found.uncertain = Some(self.source(surplus));
        }
    }

    pub(super) fn judge_released(&self, group: &[Occurrence], found: &mut Comparison) {
        let (old, new) = self.split(group);
        let holders = Vec::from_iter(old.chunk_by(|one, next| one.file == next.file).map(|run| self.holder(&run[0])));
        for occurrence in new {
            let number = self.target_number(occurrence);
            let has_time = |index: FileIndex| (index.earliest..=index.latest).contains(&occurrence.detail);
            if let Some((source, _)) = holders.iter().find(|(_, holder)| holder.file.index.is_some_and(has_time))
                && !found.shared[number].by_id.contains(occurrence.row as usize)
            {
                tally(&mut found.maybe_released, number, Holder::Known((*source).clone()), occurrence.row);
            }
        }
    }
}

/// An entry of a known file's index, and why its row was left out, if it was.
type Marked<'a> = (&'a Occurrence, Option<Omission>);

fn tally(tallies: &mut Tallies, target: usize, holder: Holder, row: u64) {
    let tally = tallies.entry((target, holder)).or_insert(Tally { rows: 0, first: row });
    *tally = Tally { rows: tally.rows + 1, first: tally.first.min(row) };
}
