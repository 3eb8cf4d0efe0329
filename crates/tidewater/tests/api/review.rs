//! A team's way to a better model: the queue, verdicts, exported features and imported trees.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use tidewater_client::{ReviewItem, ReviewPart};

use super::*;

async fn cluster_with_a_week() -> Cluster {
    let cluster = start(&["--workers", "2", "--window", "7d", "--programs", "suspicion"]).await;
    let run = |arguments: &str| run(&cluster, &Vec::from_iter(arguments.split(' '))).unwrap();
    run("simulate --society towns --fields --subscribers 6000 --seed 2 --out week");
    run("import week/base.csv --duration duration --kind kind --answered answered --imei imei --cell cell");
    let flags = Vec::from_iter(numbers(&cluster, "week/flags.csv").into_iter().map(Change::Flag));
    apply(&cluster, "flags", &flags).await;
    cluster
}

fn numbers(cluster: &Cluster, name: &str) -> BTreeSet<u64> {
    fs::read_to_string(cluster.dir().join(name)).unwrap().lines().skip(1).map(|it| it.parse().unwrap()).collect()
}

async fn queue(cluster: &Cluster, limit: usize) -> Vec<ReviewItem> {
    cluster.client().review(limit, Wanted::LATEST).await.unwrap().value.queue
}

#[tokio::test]
async fn verdicts_on_the_queue_become_marks_that_the_next_training_learns_from() {
    let cluster = cluster_with_a_week().await;
    let run = |arguments: &str| run(&cluster, &Vec::from_iter(arguments.split(' ')));
    let first = queue(&cluster, 18).await;
    let part = |part| Vec::from_iter(first.iter().filter(|it| it.part == part).map(|it| it.profile));
    assert_eq!(part(ReviewPart::Top), cluster.client().suspects(6, Wanted::LATEST).await.unwrap().value);
    assert_eq!([ReviewPart::Doubtful, ReviewPart::Alert].map(|it| part(it).len()), [6, 6]);
    assert!(first.iter().any(|it| it.mass_caller && it.contacts >= 16 + it.callers), "{first:?}");
    get(&cluster, "/v1/review?limit=0").await.assert_refused(400, "limit is from 1");

    run("review --limit 18 --out queue.csv").unwrap();
    assert!(run("review --out queue.csv").unwrap_err().contains("cannot make queue.csv"));
    let (fraud, path) = (numbers(&cluster, "week/outcomes.csv"), cluster.dir().join("queue.csv"));
    let mut truth = BTreeMap::from_iter(first.iter().map(|it| (it.profile.id, fraud.contains(&it.profile.id))));
    let verdicts = first.iter().map(|it| if truth[&it.profile.id] { "fraud" } else { "honest" });
    let text = fs::read_to_string(&path).unwrap();
    let lines = text.lines().zip([""].into_iter().chain(verdicts)).map(|(line, verdict)| format!("{line}{verdict}\n"));
    fs::write(&path, String::from_iter(lines)).unwrap();
    // A colleague is quicker, and of the other opinion.
    let mut disputed = truth.first_entry().unwrap();
    let change = if *disputed.get() { Change::Clear } else { Change::Flag };
    apply(&cluster, "colleague", &[change(*disputed.key())]).await;
    *disputed.get_mut() ^= true;
    let (disputed, said) = (*disputed.key(), run("review --verdicts queue.csv").unwrap());
    let flags = truth.values().skip(1).filter(|&&is_fraud| is_fraud).count();
    assert!(said.contains(&format!("{flags} flags and {} clearances", 17 - flags)), "{said}");
    assert!(said.contains("1 verdicts were not saved") && said.contains(&format!("{disputed} is")), "{said}");
    for (&id, &is_fraud) in &truth {
        let mark = cluster.client().mark_of(id, Wanted::LATEST).await.unwrap().value.mark.unwrap();
        assert_eq!(mark.state, if is_fraud { "flagged" } else { "cleared" }, "{id}");
    }
    assert!(queue(&cluster, 1_024).await.iter().all(|it| !truth.contains_key(&it.profile.id)));

    for table in ["edges.parquet", "activity.parquet", "flags.csv", "cleared.csv"] {
        run(&format!("export {} --out {table}", table.split('.').next().unwrap())).unwrap();
    }
    let train = "train --edges edges.parquet --activity activity.parquet --flags flags.csv --method fresh";
    let report = run(&format!("{train} --cleared cleared.csv --out reviewed.json")).unwrap();
    assert!(report.contains("Recall of hidden flags") && report.contains("Served"), "{report}");
}

/// A LightGBM file with one tree, which gives log odds of 2 above a threshold and of -3 otherwise.
fn stump(feature: &str, threshold: u8) -> String {
    format!(
        "tree\nobjective=binary sigmoid:1\nfeature_names={feature}\n\nTree=0\nsplit_feature=0\nthreshold={threshold}.5\n\
         decision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=-3 2\n\nend of trees\n"
    )
}

/// Each exported subscriber's value of one feature.
fn exported(cluster: &Cluster, options: &str, feature: &str) -> BTreeMap<u64, u8> {
    run(cluster, &Vec::from_iter(format!("export features --out f.parquet {options}").split_whitespace())).unwrap();
    let reader = SerializedFileReader::new(File::open(cluster.dir().join("f.parquet")).unwrap()).unwrap();
    let columns = reader.metadata().file_metadata().schema().get_fields();
    let column = columns.iter().position(|it| it.name() == feature).unwrap();
    let rows = reader.get_row_iter(None).unwrap().map(Result::unwrap);
    rows.map(|row| (row.get_ulong(0).unwrap(), row.get_ubyte(column).unwrap())).collect()
}

#[tokio::test]
async fn trees_that_are_fitted_to_exported_features_score_as_those_features_say() {
    let mut cluster = cluster_with_a_week().await;
    let import = |cluster: &Cluster, rounds: &[String]| {
        let names = Vec::from_iter((1..=rounds.len()).map(|round| format!("{round}.txt")));
        names.iter().zip(rounds).for_each(|(name, text)| fs::write(cluster.dir().join(name), text).unwrap());
        run(cluster, &Vec::from_iter(format!("model import --out own.json {}", names.join(" ")).split(' ')))
    };
    let first = exported(&cluster, "", "voice_calls");
    let cleared = *first.iter().max_by_key(|it| it.1).unwrap().0;
    apply(&cluster, "clearance", &[Change::Clear(cleared)]).await;
    let sample = exported(&cluster, "--sample 1000", "voice_calls");
    assert!(sample.len() < first.len() / 2 && sample.iter().all(|(id, value)| first[id] == *value));
    assert!(exported(&cluster, "--hide-flags", "all.flagged").values().all(|&flags| flags == 0));

    let rounds = [stump("voice_calls", 30), stump("all.suspects", 1)];
    assert!(import(&cluster, &rounds[1..]).unwrap_err().contains("always 0 in its round"));
    assert!(import(&cluster, &rounds[..1]).unwrap().contains("rounding error"));
    let second = exported(&cluster, "--round 2 --model own.json", "all.suspects");
    let refusal = run(&cluster, &["export", "features", "--round", "3", "--model", "own.json", "--out", "f.parquet"]);
    assert!(refusal.unwrap_err().contains("the model has 1"));
    import(&cluster, &rounds).unwrap();
    let model = cluster.dir().join("own.json");
    cluster.supervisor().stop();
    cluster.resume(&[
        "--workers",
        "2",
        "--window",
        "7d",
        "--programs",
        "suspicion",
        "--model",
        model.to_str().unwrap(),
    ]);
    apply(&cluster, "later", &[Change::Clear(cleared)]).await;

    let found = cluster.client().lookup(&Vec::from_iter(first.keys().copied()), Wanted::LATEST).await.unwrap().value;
    let scores = BTreeMap::from_iter(found.subscribers.iter().map(|it| (it.id, it.score)));
    let expected = |id| second.get(id).filter(|_| *id != cleared).map_or(0, |&it| if it > 1 { 660 } else { 260 });
    assert!(scores.len() == first.len() && scores.iter().all(|(id, &score)| score == expected(id)));
    assert_eq!(BTreeSet::from_iter(scores.into_values()), [0, 260, 660].into());
}
