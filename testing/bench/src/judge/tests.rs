//! Each test spoils one thing in the record of a drill that meets every target.

use std::time::Duration;

use super::*;

const BEGAN_S: f64 = 1_800_000_000.0;

struct Drill {
    records: Vec<Record>,
    faults: Vec<LoggedFault>,
}

impl Drill {
    /// The full size, from two senders. A fault begins every 250 s, and two more come in the overtime.
    fn good() -> Self {
        let roles = ["broker+controller", "coordinator", "gateway", "store", "worker", "broker"];
        let roles = roles.into_iter().cycle().take(12).chain(["zone"]);
        let drawn = roles.zip(Loss::ALL.into_iter().cycle()).zip(1..);
        let mut faults = Vec::from_iter(drawn.map(|((role, loss), turn)| fault(250 * turn, loss, role)));
        faults.extend([fault(3_610, Loss::Destroyed, "worker"), fault(3_630, Loss::Frozen, "worker")]);
        let mut records = vec![record(0), Record { passed: Vec::new(), ..record(1) }];
        records[0].timeline[3_612..3_660].iter_mut().for_each(|second| second.out_of_step = Some(vec![0]));
        Self { records, faults }
    }

    fn verdict(self) -> Result<Verdict, Mismatch> {
        Verdict::of(self.records, self.faults, &[])
    }

    /// Gives the second sender more updates, which took so long to show.
    fn add_updates(&mut self, period: fn(&mut Periods) -> &mut Latencies, ms: u64, count: u64) {
        period(&mut self.records[1].periods).record(Duration::from_millis(ms), count);
        self.records[1].acknowledgement.count += count;
    }
}

fn fault(second: u32, loss: Loss, role: &str) -> LoggedFault {
    let began_s = BEGAN_S + f64::from(second) + 0.25;
    LoggedFault { began_s, ended_s: Some(began_s + 30.0), loss, role: role.into(), machine: format!("m{second}") }
}

fn record(sender: u32) -> Record {
    let mut periods = Periods::default();
    periods.steady.freshness.record(Duration::from_millis(100), 300_000_000);
    periods.surge.freshness.record(Duration::from_millis(400), 300_000_000);
    periods.steady.reads.record(Duration::from_millis(2), 300_000_000);
    periods.surge.reads.record(Duration::from_millis(3), 60_000_000);
    let second = |second| Second {
        second,
        updates: 100_000,
        freshness_max_ms: Some(100.0),
        out_of_step: Some(Vec::new()),
        dispensable_zones: Some(3),
        gateways: [0, 1].into(),
        ..Second::default()
    };
    Record {
        subscribers: 400_000_000,
        seed: 1,
        replicas: 2,
        began_s: BEGAN_S,
        duration_s: 3_900.0,
        sender,
        setup: Setup {
            senders: 2,
            writers: 8,
            rate: 200e3,
            reads: 200e3,
            surge_factor: 5.0,
            surge_s: 1_200.0..1_800.0,
            overtime_from_s: Some(3_600.0),
            fields: true,
            window_s: Some(604_800),
            zones: 3,
            gateways: 2,
        },
        shipped_score: true,
        notes: vec!["The store has two copies.".into()],
        acknowledgement: periods.freshness().summary(),
        refused_writes: 0,
        periods,
        timeline: (0..3_901).map(second).collect(),
        passed: vec![Check::Checksum, Check::Results, Check::Digests],
        failure: None,
        unverified: Vec::new(),
    }
}

fn judged(spoil: impl FnOnce(&mut Drill)) -> Result<Verdict, Mismatch> {
    let mut drill = Drill::good();
    spoil(&mut drill);
    drill.verdict()
}

fn missed(spoil: impl FnOnce(&mut Drill)) -> Vec<&'static str> {
    judged(spoil).unwrap().missed()
}

#[test]
fn a_good_drill_meets_every_target_at_the_full_size() {
    let verdict = Drill::good().verdict().unwrap();
    assert!(verdict.missed().is_empty() && verdict.smaller.is_empty(), "{verdict}");
    assert!(verdict.to_string().contains("NOTE: The store has two copies."));
}

#[test]
fn late_updates_of_any_sender_miss_the_target_of_their_period() {
    assert_eq!(missed(|it| it.add_updates(|it| &mut it.steady.freshness, 251, 6_100_000)), ["freshness p99, steady"]);
    assert!(missed(|it| it.add_updates(|it| &mut it.steady.freshness, 251, 6_000_000)).is_empty());
    assert_eq!(missed(|it| it.add_updates(|it| &mut it.surge.freshness, 1_001, 1_210_000)), ["freshness p99.9"]);
    assert_eq!(missed(|it| it.add_updates(|it| &mut it.surge.freshness, 2_001, 1)), ["latest update"]);
    assert_eq!(missed(|it| it.add_updates(|it| &mut it.steady.freshness, 2_001, 1)), ["latest update"]);
    assert!(missed(|it| it.add_updates(|it| &mut it.overtime.freshness, 60_000, 50_000_000)).is_empty());
}

#[test]
fn reads_that_are_slow_refused_or_never_sent_miss() {
    let slow = |it: &mut Drill| it.records[1].periods.surge.reads.record(Duration::from_millis(11), 8_000_000);
    assert_eq!(missed(slow), ["read p99"]);
    assert_eq!(missed(|it| it.records[1].periods.steady.reads.miss(72_100)), ["reads answered"]);
    assert!(missed(|it| it.records[1].periods.steady.reads.miss(72_000)).is_empty());
    assert_eq!(missed(|it| it.records[1].periods.surge.reads = Latencies::default()), ["read p99", "reads answered"]);
}

#[test]
fn writes_that_were_never_taken_never_shown_or_not_checked_miss() {
    assert_eq!(missed(|it| it.records[1].acknowledgement.misses = 1), ["writes"]);
    assert_eq!(missed(|it| it.records[1].acknowledgement.count += 1), ["writes"]);
    assert_eq!(missed(|it| it.records[0].passed.retain(|&it| it != Check::Checksum)), ["writes", "answers"]);
    let unseen = |it: &mut Drill| {
        it.records[1].acknowledgement.count += 1;
        it.records[1].periods.steady.freshness.miss(1);
    };
    assert_eq!(missed(unseen), ["latest update", "writes"]);
}

#[test]
fn answers_that_are_wrong_or_unchecked_miss() {
    assert_eq!(missed(|it| it.records[1].failure = Some("the cluster is wrong".into())), ["answers"]);
    for check in [Check::Results, Check::Digests] {
        assert_eq!(missed(|it| it.records[0].passed.retain(|&it| it != check)), ["answers"]);
    }
}

#[test]
fn an_easier_run_is_no_drill() {
    let easier_setups: [fn(&mut Setup); 5] = [
        |it| it.zones = 2,
        |it| it.fields = false,
        |it| it.window_s = None,
        |it| it.surge_factor = 4.0,
        |it| it.surge_s = 3_600.0..3_700.0,
    ];
    for ease in easier_setups {
        assert_eq!(missed(|it| it.records.iter_mut().for_each(|record| ease(&mut record.setup))), ["conditions"]);
    }
    let easier_drills: [fn(&mut Drill); 7] = [
        |it| it.records[0].shipped_score = false,
        |it| it.records[0].replicas = 3,
        |it| it.faults.retain(|fault| fault.role != "zone"),
        |it| it.faults.retain(|fault| fault.role != "worker" || fault.began_s > BEGAN_S + 3_600.0),
        |it| it.faults.retain(|fault| fault.loss != Loss::CutOff),
        |it| it.faults.truncate(14),
        |it| it.faults[14] = fault(3_700, Loss::Frozen, "worker"),
    ];
    for ease in easier_drills {
        assert_eq!(missed(ease), ["conditions"]);
    }
}

#[test]
fn a_small_drill_passes_and_says_that_it_is_small() {
    let verdict = judged(|it| it.records.iter_mut().for_each(|record| record.subscribers = 1_000)).unwrap();
    assert!(verdict.missed().is_empty());
    assert!(verdict.to_string().contains("SMALLER than the full drill: 1000 of 400000000 subscribers."));
}

#[test]
fn files_that_are_not_of_one_whole_run_are_refused() {
    let refusal = |spoil: fn(&mut Drill)| judged(spoil).unwrap_err();
    assert_eq!(refusal(|it| it.records.truncate(1)), Mismatch::Senders);
    assert_eq!(refusal(|it| it.records[1].sender = 0), Mismatch::Senders);
    assert_eq!(refusal(|it| it.records[1].seed = 2), Mismatch::Runs);
    assert_eq!(refusal(|it| it.records[1].began_s += 5.0), Mismatch::Runs);
    assert_eq!(refusal(|it| it.faults[0].began_s = 250.0), Mismatch::FaultOutsideRun("m250".into()));
    assert_eq!(refusal(|it| it.faults[0].ended_s = Some(30.0)), Mismatch::FaultBackwards("m250".into()));
}

#[test]
fn a_stall_is_laid_to_its_fault_from_just_before_it_until_after_the_machine_returns() {
    let verdict = judged(|it| {
        for (second, ms) in
            [(249, Some(700.0)), (400, Some(999.0)), (535, Some(800.0)), (751, None), (3_631, Some(9e3))]
        {
            it.records[1].timeline[second].freshness_max_ms = ms;
        }
    });
    let verdict = verdict.unwrap();
    let stalls = [0, 1, 2, 3, 13, 14].map(|index| verdict.faults[index].stall_ms);
    assert_eq!(stalls, [Some(700.0), Some(800.0), None, Some(100.0), Some(100.0), Some(9e3)]);
    let text = Vec::from_iter(verdict.to_string().split_whitespace()).join(" ");
    for worst in ["broker+controller 2 700 ms", "coordinator 2 800 ms", "gateway 2 endless", "worker 2 100 ms"] {
        assert!(text.contains(worst), "{verdict}");
    }
}

#[test]
fn redundancy_returns_with_the_last_of_replicas_zones_and_gateways() {
    let verdict = judged(|it| {
        let timeline = &mut it.records[0].timeline;
        timeline[253..290].iter_mut().for_each(|second| second.dispensable_zones = Some(2));
        timeline[295].out_of_step = Some(vec![1]);
        timeline[400].out_of_step = Some(vec![1]);
        timeline[501..751].iter_mut().for_each(|second| second.out_of_step = None);
        timeline[751..782].iter_mut().for_each(|second| second.gateways = [1].into());
    });
    let found = Vec::from_iter(verdict.unwrap().faults.iter().take(4).map(|it| it.redundancy.to_string()));
    assert_eq!(found, ["after 46 s", "not back", "after 32 s", "no loss seen"]);
}

#[test]
fn cost_adds_up_each_machine_over_the_seconds_that_it_noted_during_the_run() {
    let sample = |(machine, role, second, load): (&str, &str, f64, f64)| UsageSample {
        time: BEGAN_S + second,
        machine: machine.into(),
        role: role.into(),
        cores: 8.0,
        busy_ms: 1e3 * load,
        resident_mib: load,
        stored_mib: 2.0 * load,
        sent_kib: load,
    };
    let usage = [
        ("ash", "worker", -5.0, 8.0),
        ("ash", "worker", 1.0, 1.0),
        ("ash", "worker", 2.0, 3.0),
        ("elm", "worker", 1.0, 4.0),
        ("fir", "broker", 1.0, 1.0),
    ];
    let Drill { records, faults } = Drill::good();
    let cost = Verdict::of(records, faults, &usage.map(sample)).unwrap().cost;
    let workers = Cost {
        role: "worker".into(),
        machines: 2,
        cores: 16.0,
        busy_cores_mean: 6.0,
        busy_cores_peak: 7.0,
        resident_bytes_peak: 7 << 20,
        stored_bytes_peak: 14 << 20,
        sent_bytes_per_s: 6 << 10,
    };
    assert_eq!(cost[1], workers);
    assert_eq!((&*cost[2].role, cost[2].machines, cost[2].busy_cores_mean), ("all", 3, 7.0));
}
