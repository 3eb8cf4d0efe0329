//! What can be said of a subscriber's own calls and its handsets, in sentences whose every figure an analyst can count.

use std::cmp::Reverse;

use tidewater_inquiry::counted;
use tidewater_model::{Activity, VertexId};
use tidewater_programs::{Prefixes, UserCounts};

use super::FieldFeatures;
use super::busiest_hour::BusiestHour;
use super::calling::{Calling, HOURS, SHIFT_HOURS};
use crate::standing::{SUSPECT_LEVEL, Standing};

const DAY_SECONDS: u32 = 86_400;

/// What a group of the fields' features is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FieldTheme {
    Traffic,
    Answers,
    Equipment,
    Bursts,
    Hours,
    Abroad,
    Costly,
    SharedHandsets,
}

/// Another user of a handset, as it stood before the last round.
pub(crate) type OtherUser = (VertexId, Standing);

/// What is known of a subscriber that has an activity.
pub(crate) struct FieldFacts {
    calling: Calling,
    busiest_hour: BusiestHour,
    /// The noun for a bucket, and a sentence that says where buckets begin.
    day: (&'static str, String),
    /// Those who took a day's longest call abroad, the longest first, and whether each is in a costly range.
    callees_abroad: Vec<(VertexId, bool)>,
    /// The other users of each handset that it shares.
    shared: Vec<Vec<OtherUser>>,
}

impl FieldFacts {
    /// `None` if the activity is empty.
    pub fn new(activity: Activity<'_>, costly: &Prefixes, shared: Vec<Vec<OtherUser>>) -> Option<Self> {
        let calling = Calling::of(activity, costly)?;
        let abroad = activity.buckets().filter(|(_, bucket)| bucket.international_calls > 0);
        let mut longest = Vec::from_iter(abroad.map(|(_, bucket)| bucket.longest_international));
        longest.sort_unstable_by_key(|&(seconds, callee)| (callee, Reverse(seconds)));
        longest.dedup_by_key(|&mut (_, callee)| callee);
        longest.sort_by_key(|&(seconds, _)| Reverse(seconds));
        let callees_abroad = longest.into_iter().map(|(_, callee)| (callee, costly.cover(callee))).collect();
        let (start, _) = activity.buckets().last()?;
        let day = match activity.window().step() {
            DAY_SECONDS => {
                let clock = format!("{:02}:{:02}:{:02}", start / 3600 % 24, start / 60 % 60, start % 60);
                ("day", format!("Its days are counted from {clock} UTC."))
            }
            step => ("period", format!("Its periods last {step} s, and one begins at Unix time {start}.")),
        };
        Some(Self { calling, busiest_hour: BusiestHour::of(activity)?, day, callees_abroad, shared })
    }

    /// What a round sees. Only the last sees which other users are suspects.
    pub fn features(&self, is_last_round: bool) -> FieldFeatures {
        let counts = |&(_, it): &OtherUser| UserCounts::one(it.is_flagged(), is_last_round && it.is_suspect());
        let seen = |others: &Vec<OtherUser>| others.iter().map(counts).sum::<UserCounts>().seen_by(Default::default());
        FieldFeatures::of(&self.calling).sharing(self.shared.iter().map(seen))
    }

    /// The facts of a theme, and the numbers that they are about, the most telling first.
    pub fn describe(&self, theme: FieldTheme) -> (String, Vec<VertexId>) {
        let callees = self.callees_abroad.iter();
        let ids = match theme {
            FieldTheme::Abroad => callees.map(|&(id, _)| id).collect(),
            FieldTheme::Costly => callees.filter(|(_, is_costly)| *is_costly).map(|&(id, _)| id).collect(),
            FieldTheme::SharedHandsets => self.other_users().into_iter().map(|(id, _)| id).collect(),
            _ => Vec::new(),
        };
        (self.text(theme), ids)
    }

    fn text(&self, theme: FieldTheme) -> String {
        let calling = &self.calling;
        let (day, days_note) = &self.day;
        let voice_calls = counted(calling.voice_calls(), "voice call");
        let or_more = |count: u64, kept: usize, noun| {
            format!("{}{}", if count == kept as u64 { "at least " } else { "" }, counted(count, noun))
        };
        match theme {
            FieldTheme::Traffic => format!(
                "It made {voice_calls}, lasting {} s in all, and sent {}.",
                calling.seconds,
                counted(calling.texts, "text")
            ),
            FieldTheme::Answers if calling.seconds == 0 => {
                format!("Of its {voice_calls}, {} went unanswered.", calling.unanswered)
            }
            FieldTheme::Answers => format!(
                "Of its {voice_calls}, {} went unanswered, and {} ended under 10 s after an answer. They lasted {} s \
                 in all.",
                calling.unanswered, calling.short_calls, calling.seconds
            ),
            FieldTheme::Equipment => format!(
                "Its records name {} and {}.",
                or_more(calling.handsets, Activity::HANDSETS_MAX, "handset"),
                or_more(calling.cells, Activity::CELLS_MAX, "cell")
            ),
            FieldTheme::Bursts => format!(
                "It called or texted {} on {}, up to {} in one {day} and {}. {days_note}",
                counted(calling.records(), "time"),
                counted(calling.days, day),
                calling.busiest_day,
                self.text_of_busiest_hour()
            ),
            FieldTheme::Hours => self.text_of_hours(),
            FieldTheme::Abroad if calling.abroad_calls == 0 => "It made no voice call to another country code.".into(),
            FieldTheme::Abroad => format!(
                "It made {} of its {voice_calls} to other country codes, lasting {} s in all. The longest took {} s.",
                calling.abroad_calls, calling.abroad_seconds, calling.abroad_longest
            ),
            FieldTheme::Costly if calling.costly_days == 0 && calling.is_costly_number => COSTLY_NUMBER.into(),
            FieldTheme::Costly => format!(
                "On {} its longest call abroad went to a costly range, and its calls abroad then lasted {} s in all. \
                 {days_note}{}",
                counted(calling.costly_days, day),
                calling.costly_seconds,
                if calling.is_costly_number { format!(" {COSTLY_NUMBER}") } else { String::new() }
            ),
            FieldTheme::SharedHandsets => {
                let others = self.other_users();
                format!(
                    "It shares {} with {}. Analysts have flagged {} of those, and there are strong doubts about {} \
                     (level {SUSPECT_LEVEL} or more).",
                    counted(self.shared.len(), "handset"),
                    counted(others.len(), "other number"),
                    others.iter().filter(|(_, it)| it.is_flagged()).count(),
                    others.iter().filter(|(_, it)| it.is_suspect()).count()
                )
            }
        }
    }

    fn text_of_busiest_hour(&self) -> String {
        match self.busiest_hour {
            BusiestHour::OfClock(records) => format!("{records} in one hour of the clock"),
            BusiestHour::OfBucket { records, hour, start } => format!(
                "{records} in all at times of day from {hour:02}:00 to {hour:02}:59 UTC, over the {} that begins at Unix time \
                 {start}",
                self.day.0
            ),
        }
    }

    fn text_of_hours(&self) -> String {
        let shifts = self.calling.shifts();
        let busiest = (0..HOURS).min_by_key(|&start| Reverse(shifts[start])).unwrap_or(0);
        let quietest = (0..HOURS).min_by_key(|&start| shifts[start]).unwrap_or(0);
        let shift =
            |start: usize| format!("{} from {start:02}:00 to {:02}:00", shifts[start], (start + SHIFT_HOURS) % HOURS);
        format!(
            "It called or texted {}, in {} of the day's {HOURS} hours: {} UTC, its busiest eight hours, and {}, its \
             quietest.",
            counted(self.calling.records(), "time"),
            self.calling.hours_of_day(),
            shift(busiest),
            shift(quietest)
        )
    }

    /// Each once: the flagged first, and then by falling level.
    fn other_users(&self) -> Vec<OtherUser> {
        let mut others = self.shared.concat();
        others.sort_unstable_by_key(|&(id, it)| (Reverse((it.is_flagged(), it.level())), id));
        others.dedup();
        others
    }
}

const COSTLY_NUMBER: &str = "Its own number is in a costly range.";
