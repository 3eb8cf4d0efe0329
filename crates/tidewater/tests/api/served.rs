//! What is served changes only when somebody asks for that, and the past keeps its own model.

use std::fs;

use tidewater_suspicion::Model;

use super::models::{ring_and_victims, shortened_model};
use super::shadows::status_once;
use super::*;

/// The programs and models of the superstep that shows a new write, and that superstep's cutoff.
async fn served(cluster: &Cluster, source: &str) -> (Vec<(String, Option<String>)>, u64) {
    let position = apply(cluster, source, &[Change::Unflag(1)]).await;
    let status = cluster.client().status(Wanted::including(position)).await.unwrap();
    (status.value.programs.into_iter().map(|program| (program.name, program.model)).collect(), status.cutoff)
}

fn both_with(model: &str) -> Vec<(String, Option<String>)> {
    vec![("suspicion".into(), Some(model.into())), ("fraud".into(), None)]
}

/// Writes a model that is not the built-in one, and returns its path and its digest.
fn write_model(cluster: &Cluster) -> (String, String) {
    let path = cluster.dir().join("trained.json");
    fs::write(&path, shortened_model()).unwrap();
    (path.display().to_string(), shortened_model().parse::<Model>().unwrap().digest())
}

fn past(cluster: &Cluster, cutoff: u64, options: &[&str]) -> Result<String, String> {
    run(cluster, &[&["verify", "--cutoff", &cutoff.to_string(), "--out", "past.csv"], options].concat())?;
    Ok(fs::read_to_string(cluster.dir().join("past.csv")).unwrap())
}

#[tokio::test]
async fn a_promotion_drops_no_program_unasked_outlasts_a_bare_restart_and_leaves_the_past_as_it_was() {
    let options = ["--workers", "1", "--replicas", "2", "--programs", "suspicion,fraud"];
    let mut cluster = start(&options).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    let (_, cutoff) = served(&cluster, "a").await;
    let before = past(&cluster, cutoff, &[]).unwrap();
    served(&cluster, "b").await;

    let (path, trained) = write_model(&cluster);
    run(&cluster, &["shadow", "start", "--programs", "suspicion", "--model", &path]).unwrap();
    run(&cluster, &["shadow", "promote"]).unwrap();
    assert_eq!(served(&cluster, "c").await.0, both_with(&trained));
    cluster.supervisor().stop();
    cluster.resume(&options[..4]);
    assert_eq!(served(&cluster, "d").await.0, both_with(&trained));

    assert!(past(&cluster, cutoff, &[]).unwrap() == before, "the past has changed");
    assert!(past(&cluster, cutoff, &["--rescore"]).unwrap() != before, "the two models score alike");
    assert!(past(&cluster, cutoff, &["--rescore", "--model", "built-in"]).unwrap() == before);
    let built_in = Model::built_in().digest();
    cluster.client().model_text(&built_in).await.expect("a model that was served can still be fetched");

    status_once(&cluster, |status| status.replicas.iter().all(|replica| replica.in_step)).await;
    assert!(run(&cluster, &["shadow", "start", "--drop", "fruad"]).unwrap_err().contains("\"fruad\" is not one"));
    let started = run(&cluster, &["shadow", "start", "--model", "built-in", "--drop", "fraud"]).unwrap();
    assert!(started.contains("A promotion ends fraud."), "{started}");
    run(&cluster, &["shadow", "promote"]).unwrap();
    assert_eq!(served(&cluster, "e").await.0, both_with(&built_in)[..1]);
}

#[tokio::test]
async fn a_promotion_outlasts_a_rebuild_of_the_logs() {
    let options = ["--workers", "1", "--replicas", "2", "--programs", "fraud"];
    let mut cluster = start(&options).await;
    let (path, trained) = write_model(&cluster);
    run(&cluster, &["shadow", "start", "--programs", "suspicion", "--model", &path]).unwrap();
    run(&cluster, &["shadow", "promote"]).unwrap();
    served(&cluster, "a").await;
    cluster.supervisor().stop();
    run(&cluster, &["rebuild", "--dir", "."]).unwrap();
    let mut attempt = cluster.attempt(&options);
    assert!(!attempt.wait().success() && attempt.output().contains("to serve suspicion,fraud"), "{}", attempt.output());
    // Otherwise the harness would name `fraud` again.
    fs::write(cluster.dir().join("tidewater.toml"), "").unwrap();
    cluster.resume(&options[..4]);
    assert_eq!(served(&cluster, "b").await.0, both_with(&trained));
}

#[tokio::test]
async fn one_replica_changes_only_what_an_option_names_and_a_cutoff_with_two_models_needs_its_superstep() {
    let mut cluster = start(&["--workers", "1", "--programs", "suspicion,fraud"]).await;
    apply(&cluster, "calls", &ring_and_victims()).await;
    let (_, cutoff) = served(&cluster, "a").await;
    let superstep = cluster.client().status(Wanted::LATEST).await.unwrap().superstep.to_string();
    let before = past(&cluster, cutoff, &[]).unwrap();

    let (path, trained) = write_model(&cluster);
    let built_in = Model::built_in().digest();
    for (source, options, model) in
        [("b", &["--model", &path][..], &trained), ("c", &[], &trained), ("d", &["--model", "built-in"], &built_in)]
    {
        cluster.supervisor().stop();
        cluster.resume(&[&["--workers", "1"], options].concat());
        assert_eq!(served(&cluster, source).await.0, both_with(model), "{options:?}");
    }
    assert!(past(&cluster, cutoff, &[]).unwrap_err().contains("Pass --superstep"));
    assert!(past(&cluster, cutoff, &["--superstep", &superstep]).unwrap() == before, "the past has changed");
}

/// A coordinator that got a file in its place would take the next release's model for a new request.
#[tokio::test]
async fn up_tells_its_nodes_that_the_model_is_the_built_in_one() {
    let cluster = start(&["--workers", "1", "--model", "built-in"]).await;
    let settings: toml::Table = std::fs::read_to_string(cluster.dir().join("tidewater.toml")).unwrap().parse().unwrap();
    assert_eq!(settings["engine"]["model"].as_str(), Some("built-in"));
}

#[tokio::test]
async fn a_restored_cluster_does_not_go_back_to_its_backups_model_and_does_not_guess_at_its_past() {
    let first = start(&["--workers", "1", "--programs", "suspicion,fraud"]).await;
    let (_, cutoff) = served(&first, "a").await;
    served(&first, "b").await;
    let backup = first.dir().join("backup").display().to_string();
    run(&first, &["backup", "--out", &backup]).unwrap();

    let (path, trained) = write_model(&first);
    let mut cluster = start(&["--workers", "1", "--restore", &backup, "--model", &path]).await;
    assert_eq!(served(&cluster, "c").await.0, both_with(&trained));
    cluster.supervisor().stop();
    cluster.resume(&["--workers", "1"]);
    assert_eq!(served(&cluster, "d").await.0, both_with(&trained));
    assert!(past(&cluster, cutoff, &[]).unwrap_err().contains("no record of what was served"));
}

#[tokio::test]
async fn up_refuses_an_option_that_a_promotion_has_overruled_and_its_way_back_works() {
    let size = ["--workers", "1", "--replicas", "2"];
    let options = [&size[..], &["--programs", "suspicion,fraud", "--model", "built-in"]].concat();
    let mut cluster = start(&options).await;
    let (path, trained) = write_model(&cluster);
    run(&cluster, &["shadow", "start", "--model", &path, "--drop", "fraud"]).unwrap();
    run(&cluster, &["shadow", "promote"]).unwrap();
    served(&cluster, "a").await;
    cluster.supervisor().stop();
    for (given, named) in [(&options[..], "--model"), (&options[..6], "--programs")] {
        let mut attempt = cluster.attempt(given);
        let has_ended = tidewater_harness::wait_for("a refusal or a start", || {
            (attempt.ended().is_some() || attempt.output().contains("are up")).then(|| attempt.ended().is_some())
        });
        assert!(has_ended && attempt.output().contains(&format!("once without {named}")), "{}", attempt.output());
    }

    cluster.resume(&size);
    assert_eq!(served(&cluster, "b").await.0, both_with(&trained)[..1]);
    cluster.supervisor().stop();
    cluster.resume(&options);
    let is_back = async || served(&cluster, "c").await.0 == both_with(&Model::built_in().digest());
    eventually("the earlier programs and model", is_back).await;
}
