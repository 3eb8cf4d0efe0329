//! Why no worker is swamped: a destination grants only what fits in its free room, with no credit for what is leaving.

use crate::Request;

/// Grants the requests that are worth most for their load, until `room` is used up.
pub(crate) fn grant_within(requests: &[Request], mut room: u64) -> Vec<bool> {
    let worth = |index: usize| requests[index].score / requests[index].load.max(1) as f32;
    let mut order: Vec<usize> = (0..requests.len()).collect();
    order.sort_by(|&left, &right| worth(right).total_cmp(&worth(left)));
    let mut granted = vec![false; requests.len()];
    for index in order {
        if let Some(left) = room.checked_sub(requests[index].load) {
            room = left;
            granted[index] = true;
        }
    }
    granted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_requests_that_fit_are_granted() {
        let requests = [(6, 6.0), (6, 12.0), (4, 1.0), (1, 0.1)].map(|(load, score)| Request { load, score });
        assert_eq!(grant_within(&requests, 10), [false, true, true, false]);
    }
}
