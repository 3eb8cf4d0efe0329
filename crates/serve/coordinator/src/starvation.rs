//! What a coordinator's own late ticks say of others' silence. A host that keeps it waiting for a processor may be
//! keeping them waiting too, at other moments and for longer. The log's voters reason in the same way.

use std::time::Duration;

use crate::limits::prober::CALM;

/// Others may be held up so many times as long as this coordinator has been.
const SLACK_FACTOR: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    /// When the next tick should come. `None` before the first.
    due: Option<Duration>,
    /// The lateness that counts for most, and when it ended. It fades over [`CALM`].
    worst: (Duration, Duration),
}

impl Starvation {
    /// Notes a tick, and when the next is `due`. No lateness counts for more than `most`.
    pub(crate) fn tick(&mut self, now: Duration, due: Duration, most: Duration) {
        let late = self.overdue(now).min(most);
        if late >= self.remembered(now) {
            self.worst = (late, now);
        }
        self.due = Some(due);
    }

    /// How much longer than usual any silence may last. After a stall this may be asked before the late tick has come.
    pub(crate) fn slack(&self, now: Duration, most: Duration) -> Duration {
        self.overdue(now).min(most).max(self.remembered(now)) * SLACK_FACTOR
    }

    fn overdue(&self, now: Duration) -> Duration {
        self.due.map_or(Duration::ZERO, |due| now.saturating_sub(due))
    }

    fn remembered(&self, now: Duration) -> Duration {
        let (late, at) = self.worst;
        late.mul_f64((at + CALM).saturating_sub(now).div_duration_f64(CALM))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slack_follows_the_worst_recent_lateness_and_is_nothing_without_any() {
        let (ms, mut starvation) = (Duration::from_millis, Starvation::default());
        let most = ms(500);
        starvation.tick(ms(1000), ms(1050), most);
        starvation.tick(ms(1050), ms(1100), most);
        assert_eq!([1100, 1300, 9000].map(|now| starvation.slack(ms(now), most)), [0, 600, 1500].map(ms));
        starvation.tick(ms(1300), ms(1350), most);
        starvation.tick(ms(1360), CALM * 3, most);
        let later = [CALM / 2, CALM, CALM * 2].map(|time| starvation.slack(ms(1300) + time, most));
        assert_eq!(later, [300, 0, 0].map(ms));
    }
}
