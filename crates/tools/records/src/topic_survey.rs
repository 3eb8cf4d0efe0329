//! The [survey](crate::survey) of a topic. A file is judged at its end, but a topic has none, and its calls must be judged
//! before they apply. So the latest few thousand are surveyed, and while they are too few the verdict may be a doubt.

use tidewater_model::CallKind;

use crate::changes::{ENOUGH_CALLS, LONG_DURATION, NameWatch, Streak, UnitWatch};
use crate::decoder::Contents;
use crate::mapping::{FIELDS, WEIGHT};
use crate::survey::{HOURS_LONG, Signs, Survey};
use crate::{Decoder, FieldMapping, Flaw};

/// A verdict is on the last one or two stretches of so many calls, so that a long past does not outweigh a change.
const STRETCH_CALLS: u64 = 1_000;
/// Fewer calls of hours in a row wait only for a while, since a quiet topic may really end with them.
const UNLIKELY_CALLS: u64 = 3;
/// Fewer records in a row that are all left out raise no doubt, since a quiet topic may have only heartbeats.
const LEFT_OUT_MIN: u64 = 1_000;
const MOVED: &str = "given, and another member looks like it (give its option both names, as in `secs,length`, or end \
                     it with a comma if such records rightly lack it)";
const FIRST_FIELD: usize = FIELDS - FieldMapping::COUNT;
/// Whether each field matters to a text, whose duration and answer are the same whatever its record says.
const MATTERS_TO_A_TEXT: [bool; FieldMapping::COUNT] = [false, true, false, true, true];

/// What is to be made of the calls so far. Each text says what is wrong or may be, and what to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// They may apply.
    Sound,
    /// A file of them would be taken, but they are few, and their durations fit another unit better.
    Odd(String),
    /// The same, but half of them would last for hours, or one be cut to the longest duration that is kept. Or the
    /// latest records look as if their producer had changed.
    Unlikely(String),
    /// A file of them would be refused, but other records of the topic may clear them. If those do not, more are worth
    /// waiting for, unless this `is_final`.
    #[allow(missing_docs)]
    Unproven { why: String, is_final: bool },
    /// A file of them would be refused, whatever else came.
    Wrong(String),
}

impl Flaw {
    /// Whether a record [seems to have a field under another name](TopicSurvey::refuse_if_moved).
    pub fn is_moved_field(&self) -> bool {
        matches!(self, Self::Invalid { expected, .. } if *expected == MOVED)
    }
}

/// The signs of a topic's records.
pub struct TopicSurvey {
    fields: FieldMapping,
    /// The first holds the second's calls, and those of the stretch before.
    stretches: [Survey; 2],
    calls: u64,
    /// For each member that no call has had, how many calls have needed it.
    lacking: [Option<u64>; FieldMapping::COUNT],
    has_dated_call: bool,
    /// How many rows have not met the condition, and what is wrong with the first that has and is no call.
    left_out: u64,
    first_flaw: Option<Flaw>,
    /// The records of which everything is left out.
    unselected: Streak,
    /// The first record that seems to have its time under another name, and how many do.
    unread_times: Option<(Flaw, u64)>,
    short_durations: u64,
    long_durations: u64,
    hours_long_durations: u64,
    has_longest_duration: bool,
    wrong: Option<String>,
    unit: UnitWatch,
    /// For each field that a record may lack, its name.
    names: Vec<(String, NameWatch)>,
}

impl TopicSurvey {
    /// Of no record yet.
    pub fn new(decoder: &Decoder) -> Self {
        let names = decoder.mapping().names();
        let watch = |index: usize| {
            let name = names[index].filter(|name| !name.ends_with(','))?;
            Some((name.into(), NameWatch::new(index, index.checked_sub(FIRST_FIELD))))
        };
        Self {
            fields: decoder.mapping().fields.clone(),
            stretches: Default::default(),
            calls: 0,
            lacking: [Some(0); FieldMapping::COUNT],
            has_dated_call: false,
            left_out: 0,
            first_flaw: None,
            unselected: Streak::default(),
            unread_times: None,
            short_durations: 0,
            long_durations: 0,
            hours_long_durations: 0,
            has_longest_duration: false,
            wrong: None,
            unit: UnitWatch::default(),
            names: [WEIGHT].into_iter().chain(FIRST_FIELD..FIELDS).filter_map(watch).collect(),
        }
    }

    /// Takes in the next record.
    pub fn add(&mut self, record: &Contents) {
        if let Some(flaw) = record.flaw.as_ref().filter(|flaw| flaw.is_unread_time()) {
            self.unread_times.get_or_insert_with(|| (flaw.clone(), 0)).1 += 1;
        }
        if let Some(flaw) = record.flaw.as_ref().filter(|flaw| flaw.is_of_options()) {
            self.wrong.get_or_insert_with(|| flaw.to_string());
        }
        self.has_dated_call |= !record.calls.is_empty();
        self.left_out += u64::from(record.left_out);
        self.first_flaw = self.first_flaw.take().or_else(|| record.flaw.clone());
        if !record.calls.is_empty() {
            self.unselected.add_ordinary(record.sent);
        } else if record.left_out > 0 {
            self.unselected.add_odd(record.sent);
        }
        self.watch_names(record);
        for call in record.calls.iter().filter(|_| !self.fields.is_empty()) {
            self.calls += 1;
            self.unit.add(call.fields.map_or(0, |fields| fields.duration), record.sent);
            let is_text = call.fields.is_some_and(|fields| fields.kind == CallKind::Sms);
            for (field, count) in self.lacking.iter_mut().enumerate() {
                let is_needed = (MATTERS_TO_A_TEXT[field] || !is_text) && !call.is_within_null[field];
                *count = count.filter(|_| call.signs.lacks[field]).map(|count| count + u64::from(is_needed));
            }
            self.stretches.iter_mut().for_each(|it| it.add(Signs { lacks: Default::default(), ..call.signs }));
            match call.fields.map_or(0, |fields| fields.duration) {
                0 => {}
                1..LONG_DURATION => self.short_durations += 1,
                duration => {
                    self.long_durations += 1;
                    self.hours_long_durations += u64::from(duration >= HOURS_LONG);
                    self.has_longest_duration |= duration == u16::MAX;
                }
            }
            if self.calls.is_multiple_of(STRETCH_CALLS) {
                self.wrong = self.why_wrong();
                self.stretches = [std::mem::take(&mut self.stretches[1]), Survey::default()];
            }
        }
    }

    fn watch_names(&mut self, record: &Contents) {
        for (_, watch) in self.names.iter_mut().filter(|(_, watch)| concerns(watch, record)) {
            watch.add(record);
        }
    }

    /// Whether only the topic's other records can show that these have a field under another name.
    pub fn lacks_a_past(&self) -> bool {
        self.names.iter().any(|(_, watch)| watch.lacks_a_past())
    }

    /// Makes a record a bad one if it seems to have a field under another name. It can then be applied once that is given.
    pub fn refuse_if_moved(&self, record: &mut Contents) {
        if let Some((name, _)) = self.names.iter().find(|(_, it)| concerns(it, record) && it.has_stand_in(record)) {
            record.calls.clear();
            record.flaw = Some(Flaw::Invalid { field: name.clone(), expected: MOVED });
        }
    }

    /// Settles what doubts it can by a survey of other records of the topic, which may include these.
    pub fn consult(&mut self, other: &Self) {
        self.has_dated_call |= other.has_dated_call;
        self.first_flaw = self.first_flaw.take().or_else(|| other.first_flaw.clone());
        self.unselected.consult(&other.unselected);
        self.unit.consult(&other.unit);
        self.names.iter_mut().zip(&other.names).for_each(|(own, theirs)| own.1.consult(&theirs.1));
        for (own, theirs) in self.lacking.iter_mut().zip(other.lacking) {
            *own = own.zip(theirs).map(|(own, theirs)| own.max(theirs));
        }
        if let Some(((_, own), (_, theirs))) = self.unread_times.as_mut().zip(other.unread_times.as_ref()) {
            *own = *theirs.max(own);
        }
        let are_durations_in_doubt =
            self.calls < ENOUGH_CALLS && (self.are_durations_odd() || self.why_wrong().is_some());
        let durations = |survey: &Self| survey.short_durations + survey.long_durations;
        if are_durations_in_doubt && other.calls > self.calls && durations(other) >= durations(self) {
            (self.calls, self.stretches) = (other.calls, other.stretches.clone());
            (self.short_durations, self.long_durations) = (other.short_durations, other.long_durations);
            self.hours_long_durations = other.hours_long_durations;
            self.wrong = self.wrong.take().or_else(|| other.wrong.clone());
        }
    }

    /// On all that has been added.
    pub fn verdict(&self) -> Verdict {
        if let Some(why) = self.why_wrong() {
            let are_few = self.calls < ENOUGH_CALLS && self.wrong.is_none();
            return if are_few { Verdict::Unproven { why, is_final: true } } else { Verdict::Wrong(why) };
        }
        if let Some((flaw, count)) = self.unread_times.as_ref().filter(|_| !self.has_dated_call) {
            return Verdict::Unproven {
                why: format!("no record has `time`, and {flaw}"),
                is_final: *count >= ENOUGH_CALLS,
            };
        }
        // A misspelt value would leave out everything, and the feed would look well. But calls may be rare.
        if self.left_out > 0 && !self.has_dated_call {
            let why = match &self.first_flaw {
                None => "no record so far has a call that --where and --each would keep".into(),
                Some(flaw) => format!("no record so far is a call: some are left out, and of another, {flaw}"),
            };
            return Verdict::Unproven { why, is_final: false };
        }
        let mut members = Survey::default();
        members.add(Signs { lacks: self.lacking.map(|count| count > Some(0)), ..Signs::default() });
        if let Err(error) = members.check(&self.fields) {
            return Verdict::Unproven {
                why: error.to_string(),
                is_final: self.lacking.iter().any(|&count| count >= Some(ENOUGH_CALLS)),
            };
        }
        if let Some(verdict) = self.verdict_on_names() {
            return verdict;
        }
        if !self.are_durations_odd() {
            return self.verdict_on_unit();
        }
        let why = format!(
            "most durations in `{}` so far are {LONG_DURATION} or more, so they may not be seconds. Say what they count \
             with --duration-unit",
            self.fields.duration.as_deref().unwrap_or_default()
        );
        let are_half_hours_long = 2 * self.hours_long_durations >= self.short_durations + self.long_durations;
        if self.has_longest_duration || are_half_hours_long { Verdict::Unlikely(why) } else { Verdict::Odd(why) }
    }

    /// Why no more should be left out until another call has come. It is no reason to hold a call back.
    pub fn doubt_of_selection(&self) -> Option<String> {
        let count = Some(self.unselected.surprise()).filter(|&count| count >= LEFT_OUT_MIN)?;
        Some(format!(
            "{count} records in a row have no call that --where and --each would keep, so their producer may have \
             renamed a field or a value"
        ))
    }

    fn verdict_on_names(&self) -> Option<Verdict> {
        let suspects = self.names.iter().map(|(name, watch)| (watch.suspects(), name));
        let (count, name) = suspects.max().filter(|&(count, _)| count > 0)?;
        let why = format!(
            "{count} records in a row lack `{name}`, and have another member in its place, so it may have been \
             renamed. Give its option both names, as `{name},OTHER`, or `{name},` if they rightly lack it"
        );
        Some(if count < ENOUGH_CALLS { Verdict::Unlikely(why) } else { Verdict::Unproven { why, is_final: true } })
    }

    fn verdict_on_unit(&self) -> Verdict {
        let count = if self.fields.duration_unit.is_none() { self.unit.suspects() } else { 0 };
        let why = || {
            format!(
                "{count} of the latest durations in `{}` would be hours, so they may no longer be seconds. Say what they \
                 count with --duration-unit",
                self.fields.duration.as_deref().unwrap_or_default()
            )
        };
        match count {
            0 => Verdict::Sound,
            1..UNLIKELY_CALLS => Verdict::Odd(why()),
            UNLIKELY_CALLS..ENOUGH_CALLS => Verdict::Unlikely(why()),
            ENOUGH_CALLS.. => Verdict::Unproven { why: why(), is_final: true },
        }
    }

    fn are_durations_odd(&self) -> bool {
        let (short, long) = (self.short_durations, self.long_durations);
        self.fields.duration_unit.is_none() && long > short && short + long < ENOUGH_CALLS
    }

    fn why_wrong(&self) -> Option<String> {
        self.wrong.clone().or_else(|| self.stretches[0].check(&self.fields).err().map(|error| error.to_string()))
    }
}

/// Whether a record's first call is JSON, and of a kind that the watched field matters to.
fn concerns(watch: &NameWatch, record: &Contents) -> bool {
    record.calls.first().filter(|_| !record.members.is_empty()).is_some_and(|call| {
        let is_text = call.fields.is_some_and(|fields| fields.kind == CallKind::Sms);
        !is_text || watch.of_call().is_none_or(|field| MATTERS_TO_A_TEXT[field])
    })
}
