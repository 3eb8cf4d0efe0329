//! The [survey](crate::survey) of a topic. A file is judged at its end, but a topic has none, and its calls must be judged
//! before they apply. So the latest few thousand are surveyed, and while they are too few the verdict may be a doubt.

use tidewater_model::CallKind;

use crate::decoder::Contents;
use crate::survey::{HOURS_LONG, Signs, Survey};
use crate::{Decoder, FieldMapping, Flaw};

/// A verdict is on the last one or two stretches of so many calls, so that a long past does not outweigh a change.
const STRETCH_CALLS: u64 = 1_000;
/// So many calls settle any doubt.
const ENOUGH_CALLS: u64 = 100;
/// Most calls last for fewer seconds than this, and for more milliseconds.
const LONG_DURATION: u16 = 1_000;
/// Whether each field matters to a text, whose duration and answer are the same whatever its record says.
const MATTERS_TO_A_TEXT: [bool; FieldMapping::COUNT] = [false, true, false, true, true];

/// What is to be made of the calls so far. Each text says what is wrong or may be, and what to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// They may apply.
    Sound,
    /// A file of them would be taken, but they are few, and their durations fit another unit better.
    Odd(String),
    /// The same, but half of them would last for hours, or one be cut to the longest duration that is kept.
    Unlikely(String),
    /// A file of them would be refused, but other records of the topic may clear them. If those do not, more are worth
    /// waiting for, unless this `is_final`.
    #[allow(missing_docs)]
    Unproven { why: String, is_final: bool },
    /// A file of them would be refused, whatever else came.
    Wrong(String),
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
    /// The first record that seems to have its time under another name, and how many do.
    unread_times: Option<(Flaw, u64)>,
    short_durations: u64,
    long_durations: u64,
    hours_long_durations: u64,
    has_longest_duration: bool,
    wrong: Option<String>,
}

impl TopicSurvey {
    /// Of no record yet.
    pub fn new(decoder: &Decoder) -> Self {
        Self {
            fields: decoder.mapping().fields.clone(),
            stretches: Default::default(),
            calls: 0,
            lacking: [Some(0); FieldMapping::COUNT],
            has_dated_call: false,
            unread_times: None,
            short_durations: 0,
            long_durations: 0,
            hours_long_durations: 0,
            has_longest_duration: false,
            wrong: None,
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
        for call in record.calls.iter().filter(|_| !self.fields.is_empty()) {
            self.calls += 1;
            let is_text = call.fields.is_some_and(|fields| fields.kind == CallKind::Sms);
            for ((count, lacks), matters) in self.lacking.iter_mut().zip(call.signs.lacks).zip(MATTERS_TO_A_TEXT) {
                *count = count.filter(|_| lacks).map(|count| count + u64::from(matters || !is_text));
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

    /// Settles what doubts it can by a survey of other records of the topic, which may include these.
    pub fn consult(&mut self, other: &Self) {
        self.has_dated_call |= other.has_dated_call;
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
        let mut members = Survey::default();
        members.add(Signs { lacks: self.lacking.map(|count| count > Some(0)), ..Signs::default() });
        if let Err(error) = members.check(&self.fields) {
            return Verdict::Unproven {
                why: error.to_string(),
                is_final: self.lacking.iter().any(|&count| count >= Some(ENOUGH_CALLS)),
            };
        }
        if !self.are_durations_odd() {
            return Verdict::Sound;
        }
        let why = format!(
            "most durations in `{}` so far are {LONG_DURATION} or more, so they may not be seconds. Say what they count \
             with --duration-unit",
            self.fields.duration.as_deref().unwrap_or_default()
        );
        let are_half_hours_long = 2 * self.hours_long_durations >= self.short_durations + self.long_durations;
        if self.has_longest_duration || are_half_hours_long { Verdict::Unlikely(why) } else { Verdict::Odd(why) }
    }

    fn are_durations_odd(&self) -> bool {
        let (short, long) = (self.short_durations, self.long_durations);
        self.fields.duration_unit.is_none() && long > short && short + long < ENOUGH_CALLS
    }

    fn why_wrong(&self) -> Option<String> {
        self.wrong.clone().or_else(|| self.stretches[0].check(&self.fields).err().map(|error| error.to_string()))
    }
}
