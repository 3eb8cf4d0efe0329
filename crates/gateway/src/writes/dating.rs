//! What a gateway logs of the time with each write, by which the leader decides whether stream time may leap.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_model::leap::stride;
use tidewater_model::{Batch, Change, Dating, Sender, Time, TimeBasis};
use tidewater_protocol::results::Reach;

use crate::cluster::Cluster;
use crate::parse::Clock;

/// For a write whose times were held against `clock`. `None` without a window, where time ends no call.
pub fn dating(cluster: &Cluster, clock: Clock, is_import: bool) -> Option<Dating> {
    let basis = match clock {
        Clock { time_max: Time::MAX, .. } => return None,
        _ if cluster.connected().is_none_or(|reader| reader.is_present_unproven()) => TimeBasis::Unproven,
        Clock { is_in_doubt: true, .. } => TimeBasis::SurelyReached,
        _ => TimeBasis::Present,
    };
    Some(Dating { time_max: clock.time_max, basis, sender: if is_import { Sender::Importer } else { Sender::Writer } })
}

/// How many of a batch's calls may have to wait, by the newest superstep that this gateway has heard of.
pub fn count_early(cluster: &Cluster, batch: &Batch, dating: Option<Dating>) -> u64 {
    let Some((latest, dating)) = cluster.latest().zip(dating) else { return 0 };
    let (stream_time, Some(window)) = (latest.value.stream_time, latest.layout.epoch.settings.window) else { return 0 };
    if !dating.may_wait(stream_time.is_live) || stream_time.time == 0 {
        return 0;
    }
    let uncounted = Reach { time: stream_time.time.saturating_add(stride(window)), calls_per_stride: 0 };
    let times = batch.updates.iter().filter_map(|update| match update.change {
        Change::Insert(call) if call.src != call.dst && call.time > stream_time.time => Some(call.time),
        _ => None,
    });
    count_beyond(stream_time.reach.unwrap_or(uncounted), stride(window), times)
}

/// How many of these times are beyond the reach, which the others extend.
fn count_beyond(mut reach: Reach, stride: Time, times: impl Iterator<Item = Time>) -> u64 {
    let mut latest = BinaryHeap::new();
    let mut beyond = 0;
    for time in times {
        if time > reach.time {
            beyond += 1;
            continue;
        }
        latest.push(Reverse(time));
        if latest.len() as u64 >= reach.calls_per_stride
            && let Some(Reverse(supported)) = latest.pop()
        {
            reach.time = reach.time.max(supported.saturating_add(stride));
        }
    }
    beyond
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_extend_the_reach_only_if_there_are_enough_in_each_stride() {
        let beyond = |calls_per_stride, step| {
            count_beyond(Reach { time: 100, calls_per_stride }, 100, (step..=500).step_by(step as usize))
        };
        assert_eq!([beyond(0, 100), beyond(10, 100), beyond(10, 5), beyond(0, 101)], [0, 4, 0, 4]);
    }
}
