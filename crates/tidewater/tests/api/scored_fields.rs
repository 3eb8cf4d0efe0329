//! A score that reads the fields of calls: its reasons can be counted in those calls, and one machine gives it too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use itertools::Itertools;
use tidewater_client::Reason;
use tidewater_model::hash::{mix, mix_all};
use tidewater_reference::model_of_every_field;

use super::call_fields::exported;
use super::*;

const START: u64 = 1_700_000_000;
const DAY: u64 = 86_400;
const PEOPLE: u64 = 240;
const JUNK_HANDSET: u64 = 111_111_111_111_119;
const FIELD_OPTIONS: [&str; 4] = ["--duration=seconds", "--kind=kind", "--imei=imei", "--cell=cell"];

#[derive(Clone, Copy)]
struct Call {
    src: u64,
    dst: u64,
    time: u64,
    /// `None` for a text.
    seconds: Option<u64>,
    imei: u64,
    cell: u64,
}

/// The model takes the last range for costly.
fn number(person: u64) -> u64 {
    [447_700_000_000, 447_700_000_000, 447_700_000_000, 33_600_000_000, 882_160_000_000][person as usize % 5] + person
}

fn is_costly(number: u64) -> bool {
    number.to_string().starts_with("88216")
}

/// Callers of very different habits, of whom the first is a hub. Some of them and 1,100 others report one handset.
fn calls() -> Vec<Call> {
    let of_person = |person: u64| {
        let habit = move |what: u64, count: u64| mix_all([person, what]) % count;
        let count = match person {
            0 => 1_200,
            1..PEOPLE => 1 << habit(0, 8),
            _ => 1,
        };
        (0..count).map(move |nth| {
            let draw = |what: u64, count: u64| mix_all([person, what, nth]) % count;
            let imei = habit(5, 1 << habit(6, 14)) + draw(6, 1 << habit(7, 3).pow(2));
            Call {
                src: number(person),
                dst: number(person + 1 + if person == 0 { nth } else { draw(2, 1 + habit(9, 12)) }),
                time: START + habit(1, 200_000) + draw(1, 2_500 << habit(2, 8)),
                seconds: (draw(5, 8) >= habit(4, 4)).then(|| draw(3, 1 << draw(4, 1 + habit(3, 13)))),
                imei: if person >= PEOPLE || person % 7 == 6 { JUNK_HANDSET } else { imei },
                cell: draw(7, 1 + habit(8, 12)),
            }
        })
    };
    (0..PEOPLE + 1_100).flat_map(of_person).collect()
}

async fn loaded(calls: &[Call], model: &str) -> Cluster {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("model.json");
    fs::write(&path, model).unwrap();
    let cluster =
        start(&["--workers=3", "--window=7d", "--programs=suspicion", "--model", path.to_str().unwrap()]).await;
    let line = |&Call { src, dst, time, seconds, imei, cell }: &Call| {
        format!("{src},{dst},{time},{},{imei},{cell}\n", seconds.map_or(",sms".into(), |it| format!("{it},voice")))
    };
    let flagged = Vec::from_iter((2..PEOPLE).step_by(11).map(number));
    for (name, text) in [
        ("model.json", model.into()),
        ("calls.csv", format!("src,dst,time,seconds,kind,imei,cell\n{}", calls.iter().map(line).join(""))),
        ("flags.csv", format!("subscriber\n{}\n", flagged.iter().join("\n"))),
    ] {
        fs::write(cluster.dir().join(name), text).unwrap();
    }
    run(&cluster, &[&["import", "calls.csv"][..], &FIELD_OPTIONS].concat()).unwrap();
    apply(&cluster, "flags", &Vec::from_iter(flagged.into_iter().map(Change::Flag))).await;
    cluster
}

fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// A kind of sentence: words that only it has, how it should read for one subscriber, and the numbers that it is about.
type Due = (&'static str, String, BTreeSet<u64>);

fn sentences_of_own_calls(id: u64, own: &[Call]) -> [Due; 8] {
    let day_start = (mix(id) + 1) % DAY;
    let day = |call: &Call| (call.time - day_start) / DAY;
    let hour = |call: &Call| call.time / 3_600 % 24;
    let seconds = |calls: &[Call]| calls.iter().filter_map(|it| it.seconds).sum::<u64>();
    let voice = Vec::from_iter(own.iter().copied().filter(|it| it.seconds.is_some()));
    let voice_calls = counted(voice.len(), "voice call");
    let times = counted(own.len(), "time");
    let days_note = format!(
        "Its days are counted from {:02}:{:02}:{:02} UTC.",
        day_start / 3_600,
        day_start / 60 % 60,
        day_start % 60
    );

    let traffic = format!(
        "It made {voice_calls}, lasting {} s in all, and sent {}.",
        seconds(own),
        counted(own.len() - voice.len(), "text")
    );
    let lasting = |range: std::ops::Range<u64>| voice.iter().filter(|it| range.contains(&it.seconds.unwrap())).count();
    let answers = match (format!("Of its {voice_calls}, {} went unanswered", lasting(0..1)), seconds(own)) {
        (start, 0) => format!("{start}."),
        (start, all) => {
            format!("{start}, and {} ended under 10 s after an answer. They lasted {all} s in all.", lasting(1..10))
        }
    };
    let links = |value: fn(&Call) -> u64, kept, noun| match own.iter().map(value).filter(|&it| it > 0).unique().count()
    {
        count if count >= kept => format!("at least {kept} {noun}s"),
        count => counted(count, noun),
    };
    let equipment =
        format!("Its records name {} and {}.", links(|it| it.imei, 16, "handset"), links(|it| it.cell, 8, "cell"));
    let bursts = |busiest_hour: String| {
        format!(
            "It called or texted {times} on {}, up to {} in one day and {busiest_hour}. {days_note}",
            counted(own.iter().map(day).unique().count(), "day"),
            own.iter().counts_by(day).into_values().max().unwrap(),
        )
    };
    let of_clock =
        format!("{} in one hour of the clock", own.iter().counts_by(|it| it.time / 3_600).into_values().max().unwrap());
    let by_day_and_hour = own.iter().counts_by(|it| (day_start + day(it) * DAY, hour(it)));
    let ((start, at), most) = by_day_and_hour.into_iter().min_by_key(|&(when, count)| (Reverse(count), when)).unwrap();
    let of_day = format!(
        "{most} in all at times of day from {at:02}:00 to {at:02}:59 UTC, over the day that begins at Unix time {start}"
    );
    let in_shift = |start: &u64| own.iter().filter(|it| (hour(it) + 24 - start) % 24 < 8).count();
    let shift = |start: u64| format!("{} from {start:02}:00 to {:02}:00", in_shift(&start), (start + 8) % 24);
    let hours = format!(
        "It called or texted {times}, in {} of the day's 24 hours: {} UTC, its busiest eight hours, and {}, its quietest.",
        own.iter().map(hour).unique().count(),
        shift((0..24).min_by_key(|start| Reverse(in_shift(start))).unwrap()),
        shift((0..24).min_by_key(in_shift).unwrap()),
    );

    let far = Vec::from_iter(voice.iter().copied().filter(|it| it.dst / 1_000_000 != id / 1_000_000));
    let abroad = match far.iter().filter_map(|it| it.seconds).max() {
        None => "It made no voice call to another country code.".into(),
        Some(longest) => format!(
            "It made {} of its {voice_calls} to other country codes, lasting {} s in all. The longest took {longest} s.",
            far.len(),
            seconds(&far)
        ),
    };
    let longest_callee = |calls: &Vec<Call>| calls.iter().map(|it| (it.seconds, it.dst)).max().unwrap().1;
    let far_days = Vec::from_iter(far.into_iter().into_group_map_by(day).into_values());
    let costly_days = Vec::from_iter(far_days.iter().filter(|calls| is_costly(longest_callee(calls))).cloned());
    let costly_calls = format!(
        "On {} its longest call abroad went to a costly range, and its calls abroad then lasted {} s in all. {days_note}",
        counted(costly_days.len(), "day"),
        seconds(&costly_days.concat())
    );
    let costly = match (is_costly(id), costly_days.len()) {
        (false, _) => costly_calls,
        (true, 0) => "Its own number is in a costly range.".into(),
        (true, _) => format!("{costly_calls} Its own number is in a costly range."),
    };
    [
        (", and sent ", traffic, BTreeSet::new()),
        ("unanswered", answers, BTreeSet::new()),
        ("Its records name", equipment, BTreeSet::new()),
        ("of the clock", bursts(of_clock), BTreeSet::new()),
        ("at times of day", bursts(of_day), BTreeSet::new()),
        ("24 hours", hours, BTreeSet::new()),
        ("country code", abroad, far_days.iter().map(longest_callee).collect()),
        ("costly", costly, costly_days.iter().map(longest_callee).collect()),
    ]
}

/// `standings` has whether each subscriber is flagged, and its published level.
fn sentence_of_handsets(id: u64, calls: &[Call], standings: &BTreeMap<u64, (bool, u64)>) -> Due {
    let users = |imei: u64| BTreeSet::from_iter(calls.iter().filter(|it| it.imei == imei).map(|it| it.src));
    let handsets = calls.iter().filter(|it| it.src == id && it.imei > 0).map(|it| it.imei).unique();
    let shared = Vec::from_iter(handsets.map(users).filter(|users| (2..=1_024).contains(&users.len())));
    let others = BTreeSet::from_iter(shared.iter().flatten().copied().filter(|&user| user != id));
    let text = format!(
        "It shares {} with {}. Analysts have flagged {} of those, and there are strong doubts about {} (level 6 or more).",
        counted(shared.len(), "handset"),
        counted(others.len(), "other number"),
        others.iter().filter(|user| standings[user].0).count(),
        others.iter().filter(|user| standings[user].1 >= 6).count(),
    );
    ("strong doubts", text, others)
}

#[tokio::test]
async fn every_reason_about_fields_states_what_can_be_counted_in_the_calls() {
    let calls = calls();
    let mut kinds = BTreeSet::new();
    for rounds in [2, 4] {
        let cluster = loaded(&calls, &model_of_every_field(rounds, rounds)).await;
        let standing = |line: &String| {
            let cells: Vec<u64> = line.split(',').map(str::parse).try_collect().ok()?;
            Some((cells[0], (cells[3] == 1, cells[5])))
        };
        let standings = exported(&cluster, &["subscribers"]).await.iter().filter_map(standing).collect();
        for id in (0..PEOPLE).map(number) {
            let own = Vec::from_iter(calls.iter().copied().filter(|it| it.src == id));
            let due = [&sentences_of_own_calls(id, &own)[..], &[sentence_of_handsets(id, &calls, &standings)]].concat();
            let answer = cluster.client().reasons(id, None, 1_024, Wanted::LATEST).await.unwrap().value.unwrap();
            assert_eq!(answer.reasons.iter().map(|it| it.points).sum::<i64>(), answer.score as i64);
            for Reason { text, contacts, .. } in answer.reasons {
                match due.iter().find(|(words, ..)| text.contains(words)) {
                    Some((words, expected, about)) => {
                        assert_eq!((&text, &BTreeSet::from_iter(contacts)), (expected, about), "{id}");
                        kinds.insert(*words);
                    }
                    // The other kinds are checked in `reasons.rs`.
                    None => assert!(["contact", "An analyst", "rounds"].iter().any(|it| text.contains(it)), "{text}"),
                }
            }
        }
    }
    assert_eq!(kinds.len(), 9, "only these came up: {kinds:?}");
}

#[tokio::test]
async fn a_cluster_a_file_of_calls_and_the_exports_give_equal_scores() {
    let calls = calls();
    let cluster = loaded(&calls, &model_of_every_field(3, 0)).await;
    let alone = |options: &[&str]| {
        run(&cluster, &[&["run", "--flags=flags.csv", "--model=model.json", "--out=alone.csv"], options].concat())?;
        let scores = fs::read_to_string(cluster.dir().join("alone.csv")).unwrap();
        Ok::<_, String>(Vec::from_iter(scores.lines().map(String::from).sorted()))
    };
    let served = exported(&cluster, &["subscribers"]).await;
    assert!(alone(&[&["--edges=calls.csv", "--window=7d"][..], &FIELD_OPTIONS].concat()).unwrap() == served);

    // The junk handset is left with few enough users to count.
    let leaving = calls.iter().rev().take(200).map(|&Call { src, dst, .. }| Change::Expire { src, dst });
    apply(&cluster, "leaving", &Vec::from_iter(leaving)).await;
    let shared = cluster.client().activities(&[number(6)], Wanted::LATEST).await.unwrap().value.subscribers.remove(0);
    assert!(matches!(&shared.shared_handsets[..], [others] if others.len() > 900));
    run(&cluster, &["verify"]).unwrap();

    for (table, file) in [("edges", "edges.parquet"), ("activity", "activity.parquet"), ("activity", "totals.csv")] {
        run(&cluster, &["export", table, "--out", file]).unwrap();
    }
    let served = exported(&cluster, &["subscribers"]).await;
    assert!(alone(&["--edges=edges.parquet", "--activity=activity.parquet"]).unwrap() == served);
    assert!(alone(&["--edges=edges.parquet"]).unwrap() != served);
    for file in ["totals.csv", "edges.parquet"] {
        let refusal = alone(&["--edges=edges.parquet", "--activity", file]).unwrap_err();
        assert!(refusal.contains("export activity --out activity.parquet"), "{refusal}");
    }
}
