//! Moving stream time while inserts are refused, so that a full cluster's window goes on freeing memory.

use std::time::Duration;

use tidewater_model::Time;

/// One gateway's count of the real time that stream time has stood still for.
///
/// What is logged is a time and not a step, and the count starts again whenever anyone else has moved stream time. So
/// any number of gateways move it no faster than one.
#[derive(Debug, Default)]
pub(crate) struct Advance {
    /// Where stream time was last seen or sent, and when.
    last: Option<(Time, Duration)>,
}

impl Advance {
    /// The time to log, if one is due. It is at most `limit`.
    pub(crate) fn due(&mut self, stream_time: Time, limit: Time, now: Duration) -> Option<Time> {
        let Some((time, since)) = self.last.filter(|&(time, _)| time >= stream_time) else {
            self.last = Some((stream_time, now));
            return None;
        };
        let seconds = Time::try_from((now - since).as_secs()).ok().filter(|&seconds| seconds > 0)?;
        let target = time.saturating_add(seconds).min(limit);
        self.last = Some((target.max(time), since + Duration::from_secs(seconds.into())));
        (target > stream_time).then_some(target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stream time after 100 s, from 1000, if gateways refuse a write in rotation, every 70 ms.
    fn reached(gateways: usize, limit: Time) -> Time {
        let (mut advances, mut time) = (Vec::from_iter((0..gateways).map(|_| Advance::default())), 1000);
        for write in 0..=100_000 / 70 {
            let due = advances[write % gateways].due(time, limit, Duration::from_millis(70 * write as u64));
            time = due.unwrap_or(time);
        }
        time
    }

    #[test]
    fn stream_time_keeps_up_with_real_time_and_no_more_however_many_gateways_move_it() {
        for gateways in [1, 2, 7, 40] {
            assert!((1095..=1100).contains(&reached(gateways, Time::MAX)), "{gateways}");
        }
    }

    #[test]
    fn it_stops_at_the_limit_and_saves_up_nothing_there() {
        assert_eq!(reached(2, 1010), 1010);
        let mut advance = Advance::default();
        let mut due = |time, limit, now| advance.due(time, limit, Duration::from_secs(now));
        assert_eq!([due(5, 6, 0), due(5, 6, 50), due(6, 99, 51)], [None, Some(6), Some(7)]);
    }
}
