//! A learned score on a cluster, with a model of the user's own.

use std::fs;

use tidewater_model::hash::Digest;
use tidewater_suspicion::Model;

use super::*;

/// The built-in model of 0.1.0, which is of version 3.
pub const RELEASED_MODEL: &str = include_str!("../../../scoring/suspicion/tests/model-0.1.0.json");

/// Twelve numbers that call each other all day, and that each call two hundred strangers once.
pub fn ring_and_victims() -> Vec<Change> {
    let inside = (0..12).flat_map(|src| (0..src).map(move |dst| insert(src, dst, 9, 70)));
    inside.chain((100..2_500).map(|stranger| insert(stranger % 12, stranger, 1, 70))).collect()
}

/// The built-in model, without its last round.
pub fn shortened_model() -> String {
    let mut model: Value = Model::built_in().encode().parse().unwrap();
    model["rounds"].as_array_mut().unwrap().pop();
    format!("{model:#}")
}

#[tokio::test]
async fn every_worker_runs_the_model_that_was_given_and_the_status_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("model.json");
    fs::write(&path, shortened_model()).unwrap();
    let cluster = start(&["--workers", "3", "--model", path.to_str().unwrap()]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;

    let program = cluster.client().status(Wanted::LATEST).await.unwrap().value.programs.remove(0);
    let (digest, model) = (program.model.unwrap(), shortened_model().parse::<Model>().unwrap());
    assert_eq!((program.name.as_str(), program.rounds, &digest), ("suspicion", model.rounds(), &model.digest()));
    assert_eq!(Digest::of(&get(&cluster, &format!("/v1/models/{digest}")).await.body).to_string(), digest);
    get(&cluster, &format!("/v1/models/{}", Model::built_in().digest())).await.assert_refused(404, "no replica runs");
    assert!(run(&cluster, &["verify"]).unwrap().contains("suspicion"));
}

#[tokio::test]
async fn a_ring_without_a_flag_is_listed_and_every_score_has_its_reasons() {
    let cluster = start(&["--workers", "3", "--programs", "suspicion"]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    let client = cluster.client();
    let rings = client.rings(9, Wanted::LATEST).await.unwrap().value;
    assert_eq!(Vec::from_iter(rings.iter().map(|ring| (ring.size, ring.flagged))), [(12, 0)]);
    let members = get(&cluster, &format!("/v1/rings/{}", rings[0].label)).await.json();
    assert_eq!((members["members"].as_array().unwrap().len(), &members["ring"]["size"]), (12, &12.into()));

    // An explanation fails unless it arrives at the published score again.
    let hub = (100..1_200).map(|caller| insert(caller, 50, 1, 70));
    apply(&cluster, "marks", &Vec::from_iter(hub.chain([Change::Flag(1), Change::Flag(2), Change::Clear(3)]))).await;
    let reasons = async |id| client.reasons(id, None, 3, Wanted::LATEST).await.unwrap().value.unwrap().reasons;
    for id in (0..12).chain(100..130) {
        assert!(!reasons(id).await.is_empty());
    }
    assert!(reasons(3).await[0].text.contains("cleared") && reasons(50).await[0].text.contains("1100 contacts"));
    assert!(reasons(0).await.iter().any(|reason| reason.points > 0 && reason.contacts.len() == 3));
    assert!(run(&cluster, &["explain", "0"]).unwrap().contains("Above all: "));
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn scores_stay_exact_while_the_members_of_a_dense_ring_cross_every_limit() {
    let cluster = start(&["--workers", "3", "--programs", "suspicion"]).await;
    let members = |ids: std::ops::Range<u64>| ids.flat_map(|src| (0..src).map(move |dst| insert(src, dst, 9, 70)));
    let strangers = || (1_000..1_900).map(|stranger| (5, stranger));
    let steps = [
        // Each member has as many contacts as still count for triangles, and then one more.
        Vec::from_iter(members(0..65).chain([Change::Flag(1)])),
        Vec::from_iter(members(65..66)),
        // Then as many as do not make it crowded, and one more. A flag is seen only before that.
        Vec::from_iter(members(66..129).chain([Change::Flag(2)])),
        Vec::from_iter(members(129..130)),
        vec![Change::Flag(3)],
        Vec::from_iter(strangers().map(|(src, dst)| insert(src, dst, 1, 70))),
        // One member keeps its contacts, but so few that it no longer adds to their crowds.
        Vec::from_iter((40..129).map(|dst| Change::Expire { src: 129, dst })),
        Vec::from_iter(strangers().map(|(src, dst)| Change::Expire { src, dst })),
    ];
    for (number, changes) in steps.iter().enumerate() {
        apply(&cluster, &format!("step{number}"), changes).await;
        run(&cluster, &["verify"]).unwrap();
        cluster.client().reasons(7, None, 3, Wanted::LATEST).await.unwrap();
    }
}

#[tokio::test]
async fn a_model_is_trained_on_a_sample_of_a_running_cluster_and_takes_over() {
    let cluster = start(&["--workers", "2", "--replicas", "2", "--programs", "fraud"]).await;
    let run = |arguments: &str| run(&cluster, &Vec::from_iter(arguments.split(' '))).unwrap();
    run("simulate --society towns --subscribers 8000 --seed 2 --out week");
    run("import week/base.csv");
    let numbers = |name: &str| {
        let text = fs::read_to_string(cluster.dir().join(name)).unwrap();
        std::collections::BTreeSet::from_iter(text.lines().skip(1).map(|line| line.parse::<u64>().unwrap()))
    };
    let mut flagged = numbers("week/flags.csv");
    let cleared = flagged.intersection(&numbers("week/outcomes.csv")).copied().next().unwrap();
    let marks = flagged.iter().copied().map(Change::Flag).chain([Change::Clear(cleared)]);
    apply(&cluster, "marks", &Vec::from_iter(marks)).await;

    for table in ["edges", "flags", "cleared"] {
        run(&format!("export {table} --out {table}.csv"));
    }
    flagged.remove(&cleared);
    assert_eq!([numbers("flags.csv"), numbers("cleared.csv")], [flagged, [cleared].into()]);
    let report =
        run("train --edges edges.csv --flags flags.csv --cleared cleared.csv --sample 4000 --passes 2 --out m.json");
    assert!(report.contains("finding hidden flags") && cluster.dir().join("m.review.csv").exists(), "{report}");
    assert!(
        report.contains("By the sample") && !report.contains("Alerts, at"),
        "weights were told as counts: {report}"
    );

    run("shadow start --programs suspicion --model m.json");
    super::shadows::status_once(&cluster, |status| status.replicas.iter().all(|replica| replica.in_step)).await;
    run("shadow compare");
    let boundary = cluster.client().promote_shadow().await.unwrap().boundary;
    let served =
        cluster.client().status(Wanted::after(boundary)).await.unwrap().value.programs.remove(0).model.unwrap();
    assert!(report.contains(&served) && served != Model::built_in().digest(), "{served} and {report}");
}

#[tokio::test]
async fn call_records_and_a_clusters_exports_teach_the_same_model() {
    let cluster = start(&["--workers", "2", "--window", "3d"]).await;
    let run = |arguments: &str| run(&cluster, &Vec::from_iter(arguments.split(' ')));
    let fields = "--duration duration --kind kind --answered answered --imei imei --cell cell";
    run("simulate --society towns --fields --subscribers 3000 --seed 2 --out week").unwrap();
    run(&format!("import week/base.csv {fields}")).unwrap();
    for table in ["edges", "activity"] {
        run(&format!("export {table} --out {table}.parquet")).unwrap();
    }
    let train = |calls: &str| {
        run(&format!("train --edges {calls} --flags week/flags.csv --outcomes week/outcomes.csv --out m.json"))?;
        Ok::<_, String>(fs::read_to_string(cluster.dir().join("m.json")).unwrap())
    };
    let from_records = train(&format!("week/base.csv {fields} --window 3d")).unwrap();
    assert!(from_records == train("edges.parquet --activity activity.parquet").unwrap());
    assert!(from_records == train("edges.parquet --activity activity.parquet --sample 1000000").unwrap());
    assert!(from_records == train(&format!("week/base.csv {fields} --window 3d --sample 1000000")).unwrap());
    assert!(from_records != train("edges.parquet").unwrap());
    assert!(train(&format!("week/base.csv {fields}")).unwrap_err().contains("give --window"));
}

#[test]
fn a_model_or_a_parameter_that_cannot_be_used_is_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("sound.json"), shortened_model()).unwrap();
    fs::write(folder.path().join("cut.json"), &shortened_model()[..99]).unwrap();
    for (options, reason) in [
        ("--model cut.json", "it is not a model"),
        ("--model /dev/zero", "larger than a model may be"),
        ("--model sound.json --programs fraud", "0 of the programs take one"),
        ("--programs cdlp:round=3", "it has no parameter `round`; it takes rounds"),
    ] {
        let output = Command::new(BINARY).arg("up").args(options.split(' ')).current_dir(&folder).output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && errors.contains(reason), "{options}: {errors}");
        assert!(!folder.path().join("tidewater-data").exists());
    }
}
