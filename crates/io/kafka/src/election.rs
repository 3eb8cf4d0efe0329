//! Decides which replicas may lead a partition that has no leader, when any one disk may be old or damaged.
//!
//! The longest log is the wrong choice, and so is the newest: a deposed leader can hold many records, or late ones,
//! that nobody else ever had. Two things are certain of an acknowledged record. It was synced on three replicas, and on
//! each *holder*: a replica that has been in sync since a record could last be acknowledged. A replica is safe if it
//! has every record of which both may be true, whichever disk is the bad one.

use crate::history::History;

/// What is known of one replica.
pub(crate) struct Replica {
    pub id: i32,
    pub evidence: Evidence,
    /// Whether it is known to have synced every acknowledged record.
    pub is_holder: bool,
}

pub(crate) enum Evidence {
    /// It has not said what it has, and may yet.
    Awaited,
    /// Its disk is new, or it has been replaced.
    Lost,
    Log(History),
}

/// What the controllers know of the last time that a partition could acknowledge records.
#[derive(Clone, Copy, Default)]
pub(crate) struct LastWrites {
    /// That leader's epoch, or 0 if it is unknown. It may have written nothing, and have acknowledged older records.
    pub epoch: i32,
    /// The epoch and the end of the last record that can have been acknowledged, if a leader has posted them since.
    pub reach: Option<(i32, i64)>,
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
/// Where logs differ and a replica is away, each may lack a record that counts if its own disk is the bad one. Once the
/// caller `has_waited` for the absent, the last resort is the newest of those that are safe if no disk is bad.
pub(crate) fn fitness(id: i32, replicas: &[Replica], copies: usize, last: LastWrites, has_waited: bool) -> Fitness {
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
    let has_last_write =
        |log: &History| last.reach.is_some_and(|(epoch, end)| log.epoch_ends.get(&epoch).unwrap_or(&0) >= &end);
    sure.retain(|(_, log)| has_last_write(log) || logs.iter().all(|(bad, _)| is_safe_without(log, Some(bad.id))));

    let awaited = replicas.iter().filter(|replica| matches!(replica.evidence, Evidence::Awaited)).count();
    let is_last_resort = sure.is_empty() && has_waited && awaited <= replicas.len().saturating_sub(copies).max(1);
    // A log has whatever a leader wrote and acknowledged, if it reaches as far as another that has. Despite a bad disk,
    // such another is among any two holders, and among all replicas but one.
    safe.retain(|(_, log)| {
        let matched = || logs.iter().filter(|(_, other)| other.reach() <= log.reach());
        matched().filter(|(replica, _)| replica.is_holder).count() >= 2
            || awaited <= 1 && matched().count() == logs.len()
    });
    // The newest log is no sure choice if a later leader has come and gone: that one may have acknowledged a holder's tail.
    safe.retain(|(_, log)| {
        let erases_from = |(replica, other): &(&Replica, &History)| {
            replica.is_holder && log.shared_with(other).max(log.start) < other.end()
        };
        log.reach().0 >= last.epoch
            || !logs.iter().any(erases_from)
            || logs.iter().filter(|it| it.0.is_holder && !erases_from(it)).count() >= 2
    });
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
    let holders = || sound.iter().filter(|(replica, _)| replica.is_holder);
    let trimmed = sound.iter().map(|(_, log)| log.start).max().unwrap_or(0);
    let erases_nothing_of = |other: &History| {
        // Of the records that the leader would erase from the other, the first has the most copies.
        let erased_from = leader.shared_with(other).max(trimmed);
        let has_it = |(_, third): &(&Replica, &History)| third.shared_with(other) > erased_from;
        sound.iter().filter(|third| has_it(third)).count() < copies.max(1) || !holders().all(has_it)
    };
    (copies > 0 || holders().next().is_some())
        && (leader.start..=leader.end()).contains(&trimmed)
        && sound.iter().all(|(_, other)| erases_nothing_of(other))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each digit is a record, and names the epoch in which it was written. A dot is one that was trimmed.
    /// `?` is awaited, `-` is lost, and a star marks a holder.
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
            Replica { id, evidence, is_holder: text.ends_with('*') }
        };
        (0..).zip(logs).map(replica).collect()
    }

    /// A letter for each replica: `B`est, `s`afe or `.`.
    fn verdict(logs: &[&str], has_waited: bool) -> String {
        verdict_after(LastWrites::default(), logs, has_waited)
    }

    fn verdict_after(last: LastWrites, logs: &[&str], has_waited: bool) -> String {
        let replicas = replicas(logs);
        let letter = |id| ['.', 's', 'B'][fitness(id, &replicas, 3, last, has_waited) as usize];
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
        assert_eq!(verdict(&["1111*", "111*", "112", "?*"], true), "B...");
    }

    #[test]
    fn an_old_disk_and_laggards_do_not_outvote_the_last_copy_of_a_record() {
        assert_eq!(verdict(&["111*", "?*", "12*", "111", "111"], true), "..B..");
        assert_eq!(verdict(&["111", "?", "12", "111", "111"], true), ".....");
        assert_eq!(verdict(&["111", "?", "12", "111"], true), "....");
    }

    #[test]
    fn two_holders_that_differ_elect_without_a_zone() {
        assert_eq!(verdict(&["?*", "?", "111*", "12*", "1"], true), "...B.");
        assert_eq!(verdict(&["?*", "?", "111*", "12*", "?"], true), ".....");
    }

    /// Leader 3 wrote nothing, and acknowledged `111`. Then the third replica's disk went back to before that leader.
    #[test]
    fn an_old_disk_and_an_absence_do_not_hide_what_a_later_leader_acknowledged() {
        let after =
            |epoch: u8, logs: &[&str]| verdict_after(LastWrites { epoch: epoch.into(), reach: None }, logs, true);
        assert_eq!(after(b'3', &["?*", "111*", "12*", "1"]), "....");
        assert_eq!(after(b'3', &["?*", "?", "111*", "12*", "1"]), ".....");
        assert_eq!(after(b'3', &["111*", "111*", "12*", "1"]), "BB..");
        assert_eq!(after(b'3', &["?*", "1113*", "12*", "1"]), ".B..");
        assert_eq!(after(b'2', &["?*", "111*", "12*", "1"]), "..B.");
    }

    #[test]
    fn a_lone_holder_shows_by_the_last_leaders_note_that_its_disk_is_not_old() {
        let last = LastWrites { epoch: b'2'.into(), reach: Some((b'2'.into(), 3)) };
        for (holder, outcome) in [("122*", "..B.."), ("1222*", "..B.."), ("12*", "....."), ("1111*", ".....")] {
            assert_eq!(verdict_after(last, &["?*", "?*", holder, "1", "1"], true), outcome);
        }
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

    /// Every choice of so many of these logs. The rule takes no notice of their order.
    fn choices<'a>(logs: &[&'a str], count: usize) -> Vec<Vec<&'a str>> {
        if count == 0 {
            return vec![Vec::new()];
        }
        let from =
            |at: usize| choices(&logs[at..], count - 1).into_iter().map(move |rest| [&logs[at..=at], &rest].concat());
        (0..logs.len()).flat_map(from).collect()
    }

    /// Three replicas have the acknowledged `12`, with any tails, and the others have anything. Then any one of them goes
    /// back to any earlier state or is gone, and besides that as many are away as writes can do without.
    #[test]
    fn none_leads_without_everything_and_the_loss_of_one_machine_or_zone_leaves_a_leader() {
        let whole = choices(&["12*", "122*", "123*", "1233*"], 3);
        for count in [4, 5] {
            let others = choices(&["", "1", "11", "111", "12", "122", "123", "12*"], count - 3);
            let harms = (0..count).flat_map(|bad| ["?", "-", "", "1", "11", "111"].map(|harm| Some((bad, harm))));
            let absences = (0..1_u32 << count).filter(|away| away.count_ones() as usize <= count - 3);
            let faults =
                Vec::from_iter(harms.chain([None]).flat_map(|harm| absences.clone().map(move |away| (harm, away))));
            for sound in whole.iter().flat_map(|whole| others.iter().map(move |others| [&whole[..], others].concat())) {
                for &(harm, away) in &faults {
                    [true, false].into_iter().for_each(|knows_holders| judge_state(&sound, harm, away, knows_holders));
                }
            }
        }
    }

    /// `away` has a bit for each replica.
    fn judge_state(sound: &[&str], harm: Option<(usize, &str)>, away: u32, knows_holders: bool) {
        let logs = Vec::from_iter(sound.iter().enumerate().map(|(id, log)| {
            let present = harm.filter(|&(bad, _)| bad == id).map_or(log.trim_end_matches('*'), |(_, harm)| harm);
            let star = if knows_holders && log.ends_with('*') { "*" } else { "" };
            format!("{}{star}", if away >> id & 1 == 1 { "?" } else { present })
        }));
        let verdict = verdict(&Vec::from_iter(logs.iter().map(String::as_str)), true);
        let mut fit = verdict.chars().zip(&logs).filter(|&(letter, _)| letter != '.');
        assert!(fit.all(|(_, log)| log.starts_with("12")), "{logs:?}: {verdict}");

        // A lone holder cannot show that its disk is not old.
        let has_two_holders = logs.iter().filter(|log| log.ends_with('*') && !log.starts_with('?')).count() >= 2;
        // Without holders, a pair of logs may be what is left of three, if the third is gone or is one that differs.
        let copies = |start: &str| logs.iter().filter(|log| log.starts_with(start)).count();
        let is_one_gone = copies("?") + copies("-") > 0;
        let is_tied = logs.len() == 5
            && [["11", "12"], ["122", "123"]].iter().any(|it| it.iter().all(|start| copies(start) >= 2));
        let needs_holders = !knows_holders && (is_tied || is_one_gone && copies("122") >= 2 && copies("123") == 1);
        let must_elect = if away == 0 { !needs_holders } else { harm.is_none() && has_two_holders };
        assert!(verdict.contains('B') || !must_elect, "{logs:?}");
    }

    #[test]
    fn three_replicas_of_five_elect_without_a_zone_unless_one_old_disk_could_hide_a_record() {
        assert_eq!(verdict(&["?", "?", "122*", "12*", "12*"], false), "..Bss");
        assert_eq!(verdict(&["?*", "?", "122*", "12*", "1"], false), "..B..");
        assert_eq!(verdict(&["?*", "?*", "1*", "1", "1"], true), ".....");
    }
}
