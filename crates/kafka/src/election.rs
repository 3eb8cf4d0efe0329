//! Decides which replicas may lead a partition that has no leader, when any one disk may be old or damaged.
//!
//! The longest log is the wrong choice, and so is the newest: a deposed leader can hold many records, or late ones,
//! that nobody else ever had. Two things are certain of an acknowledged record. It was synced on three replicas, and on
//! each of those that Kafka still calls eligible. A replica is safe if it has every record of which both may be true,
//! whichever disk is the bad one.

use crate::history::History;

/// What is known of one replica.
pub(crate) struct Replica {
    pub id: i32,
    pub evidence: Evidence,
    /// Whether it was in sync when the last record was acknowledged.
    pub is_eligible: bool,
}

pub(crate) enum Evidence {
    /// It has not said what it has, and may yet.
    Awaited,
    /// Its disk is new, or it has been replaced.
    Lost,
    Log(History),
}

/// How fit a replica is to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fitness {
    Unproven,
    Safe,
    /// Safe, and no safe one reaches further. That matters only if several disks are bad, but costs little.
    Best,
}

/// Judges the replica `id`, of a partition whose records are acknowledged when they have this many `copies`.
///
/// Some logs allow two readings: that a disk is old, or that the one replica which is still awaited is gone for good.
/// Once the caller `has_waited` for that replica, it is the second.
pub(crate) fn fitness(id: i32, replicas: &[Replica], copies: usize, has_waited: bool) -> Fitness {
    let logs: Vec<(&Replica, &History)> = replicas
        .iter()
        .filter_map(|replica| if let Evidence::Log(log) = &replica.evidence { Some((replica, log)) } else { None })
        .collect();
    let is_safe_without = |leader: &History, bad: Option<i32>| {
        let sound: Vec<_> = logs.iter().copied().filter(|(replica, _)| Some(replica.id) != bad).collect();
        has_all(leader, &sound, copies.saturating_sub(replicas.len() - sound.len()))
    };
    let mut safe = logs.clone();
    safe.retain(|(_, log)| is_safe_without(log, None));
    let mut sure = safe.clone();
    sure.retain(|(_, log)| logs.iter().all(|(bad, _)| is_safe_without(log, Some(bad.id))));

    let awaited = replicas.iter().filter(|replica| matches!(replica.evidence, Evidence::Awaited)).count();
    let is_last_resort = sure.is_empty() && has_waited && awaited <= 1;
    // Of five replicas, two laggards and an old disk can outnumber the two that still have a later, acknowledged record.
    safe.retain(|(_, log)| logs.iter().filter(|(_, other)| other.reach() > log.reach()).count() < 2);
    let candidates = if is_last_resort { safe } else { sure };
    let furthest = candidates.iter().map(|(_, log)| log.reach()).max();
    match candidates.iter().find(|(replica, _)| replica.id == id) {
        _ if replicas.len() == 1 => Fitness::Best,
        Some((_, log)) if Some(log.reach()) == furthest => Fitness::Best,
        Some(_) if !is_last_resort => Fitness::Safe,
        _ => Fitness::Unproven,
    }
}

/// Whether `leader` has every acknowledged record, given that each is in at least `copies` of these `sound` logs.
fn has_all(leader: &History, sound: &[(&Replica, &History)], copies: usize) -> bool {
    let eligible = || sound.iter().filter(|(replica, _)| replica.is_eligible);
    let trimmed = sound.iter().map(|(_, log)| log.start).max().unwrap_or(0);
    let erases_nothing_of = |other: &History| {
        // Of the records that the leader would erase from the other, the first has the most copies.
        let erased_from = leader.shared_with(other).max(trimmed);
        let has_it = |(_, third): &(&Replica, &History)| third.shared_with(other) > erased_from;
        sound.iter().filter(|third| has_it(third)).count() < copies.max(1) || !eligible().all(has_it)
    };
    (copies > 0 || eligible().next().is_some())
        && (leader.start..=leader.end()).contains(&trimmed)
        && sound.iter().all(|(_, other)| erases_nothing_of(other))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each digit is a record, and names the epoch in which it was written. A dot is one that was trimmed.
    /// `?` is awaited, `-` is lost, and a star marks the eligible.
    fn replicas(logs: &[&str]) -> Vec<Replica> {
        let replica = |(id, text): (i32, &&str)| {
            let evidence = match text.trim_end_matches('*') {
                "?" => Evidence::Awaited,
                "-" => Evidence::Lost,
                log => Evidence::Log(History {
                    epoch_ends: log.bytes().map(i32::from).zip(1..).filter(|&(epoch, _)| epoch != 46).collect(),
                    start: log.matches('.').count() as i64,
                }),
            };
            Replica { id, evidence, is_eligible: text.ends_with('*') }
        };
        (0..).zip(logs).map(replica).collect()
    }

    /// A letter for each replica: `B`est, `s`afe or `.`.
    fn verdict(logs: &[&str], has_waited: bool) -> String {
        let letter = |id| ['.', 's', 'B'][fitness(id, &replicas(logs), 3, has_waited) as usize];
        (0..logs.len() as i32).map(letter).collect()
    }

    #[test]
    fn an_old_or_empty_disk_never_leads_even_if_kafka_trusts_it() {
        for has_waited in [false, true] {
            assert_eq!(verdict(&["1*", "1122*", "112*", "11"], has_waited), ".Bs.");
            assert_eq!(verdict(&["-*", "1122*", "112*", "11"], has_waited), ".B..");
            assert_eq!(verdict(&["1*", "1122*", "?*", "1"], has_waited), ".B..");
        }
    }

    #[test]
    fn an_old_disk_and_a_laggard_wait_for_the_others_for_ever() {
        assert_eq!(verdict(&["1*", "?*", "?*", "1"], true), "....");
        assert_eq!(verdict(&["1*", "?*", "?*", "?"], true), "....");
    }

    #[test]
    fn the_longest_of_logs_that_agree_does_not_wait_for_a_lost_one() {
        assert_eq!(verdict(&["?*", "11", "1122", "112"], false), "..B.");
        assert_eq!(verdict(&["-", "-", "11", "1"], true), "..B.");
    }

    #[test]
    fn passes_over_records_that_nobody_followed() {
        assert_eq!(verdict(&["111111", "1122", "112", "?"], true), ".B..");
        assert_eq!(verdict(&["1111", "111", "112", "?"], true), "B...");
    }

    #[test]
    fn the_eligible_decide_between_two_pairs() {
        assert_eq!(verdict(&["111", "111*", "112*", "112*"], false), "..BB");
        assert_eq!(verdict(&["111*", "111*", "112*", "112"], false), "BB..");
    }

    #[test]
    fn logs_that_allow_two_readings_wait_for_the_last_replica() {
        let logs = ["111*", "1122*", "?*", "111"];
        assert_eq!([verdict(&logs, false), verdict(&logs, true)], ["....", ".B.."]);
    }

    #[test]
    fn refuses_when_the_survivors_prove_nothing() {
        assert_eq!(verdict(&["111", "112", "-", "-"], true), "....");
        assert_eq!(verdict(&["111", "-", "-", "-"], true), "....");
    }

    #[test]
    fn a_log_must_neither_end_before_the_others_begin_nor_begin_after() {
        assert_eq!(verdict(&["...2", "11", "...2", "11"], false), "B.B.");
        assert_eq!(verdict(&["...22", "1122", "1122", "1122"], false), ".BBB");
    }

    /// Three replicas have the acknowledged `12`, with any tails, and the fourth has anything. Then any one of them
    /// goes back to any earlier state, or is gone.
    #[test]
    fn with_any_one_fault_somebody_leads_and_has_everything() {
        let (whole, any) = (["12", "122", "123", "1233"], ["", "1", "11", "111", "12", "122", "123"]);
        for case in 0..4 * 4 * 4 * 7 * 2 {
            let star = if case / 448 == 0 { "*" } else { "" };
            let sound = [whole[case % 4], whole[case / 4 % 4], whole[case / 16 % 4], any[case / 64 % 7]];
            for (bad, harm) in (0..4).flat_map(|bad| ["?", "-", "", "1", "11", "111"].map(|harm| (bad, harm))) {
                let text =
                    |id| format!("{}{}", if id == bad { harm } else { sound[id] }, if id < 3 { star } else { "" });
                let logs = [0, 1, 2, 3].map(text);
                let verdict = verdict(&logs.each_ref().map(String::as_str), true);
                assert!(verdict.contains('B'), "{logs:?}");
                let mut fit = verdict.chars().zip(&logs).filter(|&(letter, _)| letter != '.');
                assert!(fit.all(|(_, log)| log.starts_with("12")), "{logs:?}: {verdict}");
            }
        }
    }

    /// The same with five replicas, of which two have anything. Besides the one fault, any two may be away with their zone.
    #[test]
    fn of_five_replicas_none_leads_without_everything_and_one_fault_leaves_a_leader() {
        let whole = ["12", "122", "123"];
        let any = ["", "1", "111", "12", "123"];
        let pairs = (0..5).flat_map(|first| (first..5).map(move |second| vec![first, second]));
        let absences = Vec::from_iter(pairs.chain([Vec::new()]));
        for (case, star) in (0..3 * 3 * 3 * 5 * 5).flat_map(|case| [(case, "*"), (case, "")]) {
            let sound =
                [whole[case % 3], whole[case / 3 % 3], whole[case / 9 % 3], any[case / 27 % 5], any[case / 135]];
            // The rule takes no notice of the order of the replicas.
            if !sound[..3].is_sorted() || !sound[3..].is_sorted() {
                continue;
            }
            let harms = (0..5).flat_map(|bad| ["?", "-", "", "1", "111"].map(|harm| (bad, harm)));
            for ((bad, harm), away) in harms.flat_map(|harm| absences.iter().map(move |away| (harm, away))) {
                let present = |id| if id == bad { harm } else { sound[id] };
                let log = |id| if away.contains(&id) { "?" } else { present(id) };
                let logs = [0, 1, 2, 3, 4].map(|id| format!("{}{}", log(id), if id < 3 { star } else { "" }));
                // The last resort takes a lone absent replica to be the one fault, so it cannot allow for a bad disk too.
                let has_waited = away.is_empty() || logs.iter().filter(|log| log.starts_with('?')).count() > 1;
                let verdict = verdict(&logs.each_ref().map(String::as_str), has_waited);
                // Only the eligible can decide between two pairs.
                let is_paired = |start: &&str| logs.iter().filter(|log| log.starts_with(start)).count() >= 2;
                let may_tie =
                    star.is_empty() && [["11", "12"], ["122", "123"]].iter().any(|it| it.iter().all(is_paired));
                assert!(verdict.contains('B') || !away.is_empty() || may_tie, "{logs:?}");
                let mut fit = verdict.chars().zip(&logs).filter(|&(letter, _)| letter != '.');
                assert!(fit.all(|(_, log)| log.starts_with("12")), "{logs:?}: {verdict}");
            }
        }
    }

    #[test]
    fn three_replicas_of_five_elect_without_a_zone_unless_one_old_disk_could_hide_a_record() {
        assert_eq!(verdict(&["?", "?", "122*", "12*", "12*"], false), "..Bss");
        assert_eq!(verdict(&["?*", "?", "122*", "12*", "1"], false), "..B..");
        assert_eq!(verdict(&["?*", "?*", "1*", "1", "1"], true), ".....");
    }
}
