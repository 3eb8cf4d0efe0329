//! The figures of one activity, from which both its features and its reasons are made.

use tidewater_model::{Activity, Bucket, Window};
use tidewater_programs::Prefixes;

pub(super) const HOURS: usize = 24;
/// A *shift* is so many hours of the day in a row. Comparing a caller's shifts needs no time zone.
pub(super) const SHIFT_HOURS: usize = 8;

/// How a subscriber has called over the window. A *record* is a voice call or a text, and a *day* is a bucket.
#[derive(Clone, Debug, Default)]
pub(crate) struct Calling {
    pub records_by_hour: [u64; HOURS],
    pub texts: u64,
    pub unanswered: u64,
    pub short_calls: u64,
    pub seconds: u64,
    pub handsets: u64,
    pub cells: u64,
    pub days: u64,
    /// From the first day with a record to the last, both included.
    pub span_days: u64,
    pub busiest_day: u64,
    /// The most records of one day that began in the same hour.
    pub busiest_hour: u64,
    /// The hours that have a record, added up over the days.
    pub active_hours: u64,
    pub abroad_calls: u64,
    pub abroad_seconds: u64,
    pub abroad_longest: u64,
    pub abroad_days: u64,
    /// The most seconds abroad in one day.
    pub abroad_busiest_day: u64,
    /// How many different numbers took a day's longest call abroad.
    pub abroad_callees: u64,
    /// The days on which that call went to a costly range. An activity names no other callee for as long as the window.
    pub costly_days: u64,
    /// The seconds abroad on those days.
    pub costly_seconds: u64,
    pub is_costly_number: bool,
}

impl Calling {
    /// `None` if the activity is empty.
    #[inline]
    pub fn of(activity: Activity<'_>, costly: &Prefixes) -> Option<Self> {
        if activity.is_empty() {
            return None;
        }
        let lasting = activity.lasting();
        let mut calling = Self {
            handsets: lasting.handsets().count() as u64,
            cells: lasting.cells().count() as u64,
            is_costly_number: costly.cover(activity.caller()),
            ..Self::default()
        };
        let mut callees = [None; Window::TICKS];
        for day in 0..Window::TICKS {
            let (mut records, mut last_hour, mut run) = (0, HOURS, 0);
            let add_record = |hour: usize| {
                calling.records_by_hour[hour] += 1;
                calling.active_hours += u64::from(hour != last_hour);
                run = 1 + run * u64::from(hour == last_hour);
                calling.busiest_hour = calling.busiest_hour.max(run);
                (records, last_hour) = (records + 1, hour);
            };
            let Some((bucket, is_visited)) = lasting.visit_bucket(day, add_record) else { continue };
            calling.span_days = day as u64 + 1;
            calling.busiest_day = calling.busiest_day.max(records);
            calling.add_sums(&bucket);
            if !is_visited {
                calling.add_hours(&bucket);
            }
            if bucket.international_calls > 0 {
                let (_, callee) = bucket.longest_international;
                calling.add_abroad(&bucket, costly.cover(callee));
                calling.abroad_callees += u64::from(!callees.contains(&Some(callee)));
                callees[day] = Some(callee);
            }
        }
        Some(calling)
    }

    /// Someone who makes five calls and sends two texts on most days, in waking hours. Reasons compare others with it.
    pub fn ordinary() -> Self {
        Self {
            records_by_hour: std::array::from_fn(|hour| if (8..22).contains(&hour) { 3 } else { 0 }),
            texts: 12,
            unanswered: 6,
            short_calls: 2,
            seconds: 2_880,
            handsets: 1,
            cells: 4,
            days: 6,
            span_days: 7,
            busiest_day: 11,
            busiest_hour: 3,
            active_hours: 30,
            ..Self::default()
        }
    }

    #[inline]
    pub fn records(&self) -> u64 {
        self.records_by_hour.iter().sum()
    }

    #[inline]
    pub fn voice_calls(&self) -> u64 {
        self.records() - self.texts
    }

    #[inline]
    pub fn answered(&self) -> u64 {
        self.voice_calls() - self.unanswered
    }

    /// How many hours of the day have a record.
    #[inline]
    pub fn hours_of_day(&self) -> usize {
        self.records_by_hour.iter().filter(|&&records| records > 0).count()
    }

    /// The records of the shift that begins at each hour.
    #[inline]
    pub fn shifts(&self) -> [u64; HOURS] {
        let hours = &self.records_by_hour;
        let mut next: u64 = hours[..SHIFT_HOURS].iter().sum();
        std::array::from_fn(|start| {
            let records = next;
            next = records - hours[start] + hours[(start + SHIFT_HOURS) % HOURS];
            records
        })
    }

    #[inline]
    fn add_sums(&mut self, bucket: &Bucket) {
        self.texts += bucket.texts;
        self.unanswered += bucket.unanswered;
        self.short_calls += bucket.short_calls;
        self.seconds += bucket.seconds;
        self.days += 1;
    }

    #[inline]
    fn add_hours(&mut self, bucket: &Bucket) {
        for (sum, records) in self.records_by_hour.iter_mut().zip(bucket.records_by_hour) {
            *sum += u64::from(records);
        }
        self.busiest_day = self.busiest_day.max(bucket.records());
        self.busiest_hour = self.busiest_hour.max(bucket.records_by_hour.into_iter().fold(0, u32::max).into());
        self.active_hours += u64::from(bucket.records_by_hour.iter().map(|&it| u32::from(it > 0)).sum::<u32>());
    }

    #[inline(always)]
    fn add_abroad(&mut self, bucket: &Bucket, is_costly: bool) {
        self.abroad_calls += bucket.international_calls;
        self.abroad_seconds += bucket.international_seconds;
        self.abroad_longest = self.abroad_longest.max(bucket.longest_international.0.into());
        self.abroad_days += 1;
        self.abroad_busiest_day = self.abroad_busiest_day.max(bucket.international_seconds);
        if is_costly {
            self.costly_days += 1;
            self.costly_seconds += bucket.international_seconds;
        }
    }
}
