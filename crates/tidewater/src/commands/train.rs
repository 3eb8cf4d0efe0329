//! `tidewater train`: a model for `suspicion`, from a team's calls, flags and outcomes.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidewater_suspicion::{ALERT_SCORE, Labelled, Model, Network, Quality, Size, train};

use super::import::progress_bar;
use crate::files::{GraphFiles, MarkedGraph, read_ids};
use crate::output::table;

/// How many trees training adds to each round of the built-in model.
const TREES_ADDED: usize = 16;

#[derive(Debug, clap::Args)]
#[command(mut_arg("flags", |flags| flags.required(true)))]
pub struct Arguments {
    #[command(flatten)]
    graph: GraphFiles,
    /// All the numbers that turned out to be fraud: a header, and then one a line. Without it, the rings that the
    /// built-in model finds around flags are taken for fraud
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
}

pub fn run(Arguments { graph, outcomes, out }: Arguments) -> Result<()> {
    let built_in = Model::built_in();
    let outcomes: Option<HashSet<_>> = outcomes.as_deref().map(read_ids).transpose()?.map(HashSet::from_iter);
    let MarkedGraph { edges, flagged, cleared } = graph.read()?;
    let network = Network::new(edges, &flagged, &cleared);
    let subscribers = HumanCount(network.ids().len() as u64);
    let networks = [match &outcomes {
        Some(fraud) => Labelled::new(network, |id| fraud.contains(&id)),
        None => Labelled::guessed(network, &built_in),
    }];
    ensure!(networks[0].fraud() > 0, "there is no fraud among these calls to learn from; see --outcomes");
    eprintln!("Learning from {subscribers} subscribers, of whom {} are fraud.", HumanCount(networks[0].fraud() as u64));

    let trees: Vec<_> = built_in.trees_by_round().map(|trees| trees + TREES_ADDED).collect();
    let fit = |holds_out, what| {
        eprintln!("Training {what}.");
        let progress = progress_bar((TREES_ADDED * trees.len()) as u64, "{wide_bar} {pos} of {len} trees, {eta} left")?;
        anyhow::Ok(train(&networks, Size { trees: &trees, base: Some(&built_in), holds_out }, || progress.inc(1))?)
    };
    let trial = fit(true, "with a quarter of the rings held out")?;
    println!("{}", report([&built_in, &trial].map(|model| networks[0].held_out_quality(model))));
    if outcomes.is_none() {
        println!("These figures count the built-in model's own guesses as the truth. Have analysts review a sample.");
    }
    let model = fit(false, "on all of them")?;
    std::fs::write(&out, model.encode()).with_context(|| format!("cannot write {}", out.display()))?;
    println!("Wrote the model {} to {}.", model.digest(), out.display());
    Ok(())
}

fn report(qualities: [Quality; 2]) -> String {
    let line = |name: String, figure: fn(&Quality) -> Option<f64>| {
        let [built_in, trained] =
            qualities.each_ref().map(|it| figure(it).map_or("-".into(), |share| format!("{share:.2}")));
        [name, built_in, trained]
    };
    let [built_in, trained] = &qualities;
    let lines = [
        line(format!("Recall at precision 0.9 of the {} in rings with a flag", built_in.with_flag.members), |it| {
            it.with_flag.found
        }),
        line(format!("Recall at precision 0.9 of the {} in rings without", built_in.without_flag.members), |it| {
            it.without_flag.found
        }),
        line(format!("Precision at a score of {ALERT_SCORE}"), |it| it.alert_precision),
        line(format!("Recall at a score of {ALERT_SCORE}"), |it| it.alert_recall),
    ];
    let is_worse =
        trained.with_flag.found < built_in.with_flag.found || trained.without_flag.found < built_in.without_flag.found;
    let warning = if is_worse { "\nTraining lowered a recall. The built-in model may serve you better." } else { "" };
    table(["Unflagged subscribers that were held out", "Built in", "Trained"], lines) + warning
}
