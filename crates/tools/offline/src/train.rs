//! `tidewater train`: a model for `suspicion`, from a team's calls, flags and outcomes.

mod files;

use std::collections::HashSet;
use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use tidewater_command::call_fields::CallFields;
use tidewater_command::output::table;
use tidewater_import::progress_bar;
use tidewater_model::Window;
use tidewater_programs::Prefixes;
use tidewater_settings as settings;
use tidewater_suspicion::{
    ALERT_SCORE, AlertChanges, Evidence, FOLDS, FlagRecall, Labelled, Lesson, Method, Model, Passes, Quality, Signs,
    Start,
};

use self::files::TrainingFiles;
use crate::activity_file::ActivityFile;
use crate::files::GraphFiles;

/// So many new alerts are about a day's work for an analyst.
const REVIEW_ROWS_MAX: usize = 200;
/// So many dropped alerts are enough to show whether they were true.
const DROPPED_ROWS_MAX: usize = 50;
const METHODS: [(&str, Method); 3] =
    [("tuned", Method::Tuned(None)), ("fresh", Method::Fresh), ("blend", Method::Blend)];
/// A model from nothing knows no fraud that these calls lack, so its recall must be so much higher to be chosen.
const FRESH_GAIN_MIN: f64 = 0.01;

#[derive(Debug, clap::Args)]
#[command(mut_arg("flags", |flags| flags.required(true)))]
pub struct Arguments {
    #[command(flatten)]
    graph: GraphFiles,
    /// All the numbers that turned out to be fraud, in the same form. Without it, the flags alone are learned from
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    /// Learn from the flags in this way, whatever the trial shows: by adding trees to the built-in model, from nothing,
    /// or by a blend of the two
    #[arg(long, value_parser = METHODS.map(|(name, _)| name), conflicts_with_all = ["outcomes", "passes"])]
    method: Option<String>,
    /// The model that is in use, to be judged beside the new one [default: the built-in one]
    #[arg(long, value_name = "MODEL")]
    served: Option<PathBuf>,
    /// Add trees to the built-in model in so many passes over the flags. One is the cautious choice
    #[arg(long, value_name = "1|2", value_parser = 1..=2, conflicts_with = "outcomes")]
    passes: Option<i64>,
    /// For a network that is too large to hold: learn from so many subscribers at random, and from some of the flagged
    /// and cleared. The calls are read four to six times
    #[arg(long, value_name = "SUBSCRIBERS", value_parser = 1_000..)]
    sample: Option<i64>,
    /// The file to write
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
    /// Where to list the new alerts that are least sure, and some dropped ones [default: MODEL with .review.csv for its extension]
    #[arg(long, value_name = "FILE")]
    review: Option<PathBuf>,
    /// The cluster's window, as in 7d. Calls that are older than this by the time of the latest are left out
    #[arg(long, value_name = "DURATION")]
    window: Option<settings::Window>,
    /// The leading digits of the numbers that are costly to call, as in 371209+88216 [default: the built-in model's]
    #[arg(long, value_name = "DIGITS+...")]
    costly: Option<Prefixes>,
    #[command(flatten)]
    activity: ActivityFile,
    #[command(flatten)]
    call_fields: CallFields,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        graph,
        outcomes,
        method,
        served,
        passes,
        sample,
        out,
        review,
        window,
        costly,
        activity,
        call_fields,
    } = arguments;
    let graph = graph.with_window(window, call_fields.into())?;
    let built_in = &costly.into_iter().fold(Model::built_in(), Model::with_costly);
    let served = &served.map_or_else(|| Ok(built_in.clone()), |file| super::model::read(Some(&file)))?;
    ensure!(
        served.costly() == built_in.costly() || !served.reads_fields(),
        "the served model needs --costly {}",
        served.costly()
    );
    let named = METHODS.into_iter().find(|(name, _)| method.as_deref() == Some(name)).map(|(_, method)| method);
    let method = named.or(passes.map(|count| Method::Tuned(Some(Passes::ALL[count as usize]))));
    let review = review.unwrap_or_else(|| out.with_extension("review.csv"));
    // An analyst's verdicts may well be in the last review's file, and nothing could bring them back.
    let inputs = graph.paths()?.into_iter().chain(outcomes.clone()).chain(activity.path().map(PathBuf::from));
    let inputs = Vec::from_iter(inputs.filter_map(|path| path.canonicalize().ok()));
    ensure!(out != review, "--out and --review name the same file");
    for output in [&out, &review] {
        // Training takes minutes, which a mistyped folder must not cost.
        let has_folder = std::path::absolute(output)?.parent().is_some_and(Path::is_dir);
        ensure!(
            has_folder && !output.is_dir(),
            "cannot write {}: it must be a file in a folder that exists",
            output.display()
        );
        let is_input = output.canonicalize().is_ok_and(|path| inputs.contains(&path));
        ensure!(!is_input, "{} would be read and then overwritten; see --out and --review", output.display());
    }
    let fraud: Option<HashSet<_>> = outcomes.map(|path| graph.read_ids(&path)).transpose()?.map(HashSet::from_iter);
    let window = window.map(|window| Window::new(window.0));
    let files = TrainingFiles { graph: &graph, activity: &activity, window, costly: built_in.costly() };
    let (evidence, bad_rows) = sample.map_or_else(|| files.read(), |people| files.sample(people as usize))?;
    let [subscribers, flagged, cleared] = evidence.counts().map(|count| HumanCount(count as u64));
    eprintln!("Learning from {subscribers} subscribers, of whom {flagged} are flagged and {cleared} cleared.");
    if !evidence.has_fields() {
        eprintln!("These calls have no fields, so it learns nothing about callers whose calls have some.");
    }

    if let Some(fraud) = fraud {
        let labelled = Labelled::new(evidence, |id| fraud.contains(&id));
        write(labelled.evidence(), built_in, &from_outcomes(&labelled, built_in, served)?, &out, &review)?;
    } else {
        write(&evidence, built_in, &from_flags(&evidence, built_in, served, method)?, &out, &review)?;
    }
    bad_rows.into_outcome()
}

fn from_outcomes(labelled: &Labelled, built_in: &Model, served: &Model) -> Result<Model> {
    ensure!(labelled.fraud() > 0, "none of the outcomes is among these calls, so there is no fraud to learn from");
    let bar = rounds_bar(built_in, 2 * usize::from(FOLDS) + 1)?;
    let progress = &|| bar.inc(1);
    let tuned = labelled.trial(built_in, Start::Trees, progress)?;
    let fresh = labelled.trial(built_in, Start::Nothing, progress)?;
    let is_fresh = fresh.recall_at_few_false_alarms > tuned.recall_at_few_false_alarms.map(|it| it + FRESH_GAIN_MIN);
    let (start, trained) = if is_fresh { (Start::Nothing, fresh) } else { (Start::Trees, tuned) };
    let is_no_worse = trained.recall_at_few_false_alarms >= labelled.quality(built_in).recall_at_few_false_alarms;
    let start = is_no_worse.then_some(start);
    let model = start.map(|start| labelled.tune(built_in, start, progress)).transpose()?;
    bar.finish_and_clear();
    println!("{}", outcomes_report([labelled.quality(served), tuned, fresh], start, labelled.evidence().is_sample()));
    note_served(served, built_in);
    Ok(model.map_or_else(|| built_in.clone(), |model| model.with_examples(&labelled.fraud_ids())))
}

fn from_flags(evidence: &Evidence, built_in: &Model, served: &Model, wanted: Option<Method>) -> Result<Model> {
    ensure!(evidence.counts()[1] > 0, "no flagged number is among these calls; see --region and --outcomes");
    let progress = rounds_bar(built_in, Lesson::FITS_MAX)?;
    let Lesson { model, method, recalls, is_outdone, signs } =
        evidence.learn(built_in, served, wanted, &|| progress.inc(1))?;
    progress.finish_and_clear();
    println!("{}", recalls_report(&recalls));
    note_served(served, built_in);
    match method {
        _ if is_outdone => println!(
            "No method found clearly more hidden flags than the built-in model, so the model is that one, unchanged. \
             More flags, or a review's verdicts, may help. --method trains one all the same."
        ),
        Method::Tuned(passes) => {
            let passes = passes.unwrap_or_else(|| Signs::choose(&signs));
            println!("{}\n{}", flags_report(&signs, evidence.is_sample()), verdict(&signs, passes));
        }
        Method::Fresh => println!("The model is the fresh one. It knows only the kinds of fraud that have flags here."),
        Method::Blend => println!("The model is the blend."),
    }
    Ok(if model == Model::built_in() { model } else { model.with_examples(&evidence.flagged_ids()) })
}

fn note_served(served: &Model, built_in: &Model) {
    if served != built_in {
        println!("If the served model has learned from some of these numbers, its figures are too high.");
    }
}

fn recalls_report(recalls: &[FlagRecall; 4]) -> String {
    let line = |name: &str, of: fn(&FlagRecall) -> f64| {
        let [served, tuned, fresh, blend] = recalls.each_ref().map(|it| figure(Some(of(it)), 2));
        [name.to_owned(), served, tuned, fresh, blend]
    };
    let lines = [
        line("Among the highest thousandth of scores", |it| it.in_thousandth),
        line("Among the highest hundredth", |it| it.in_hundredth),
        line("Mean, among 1 to 16 times as many as are flagged", |it| it.mean),
    ];
    table(["Recall of hidden flags, in groups that were held out", "Served", "Tuned", "Fresh", "Blend"], lines)
}

fn rounds_bar(base: &Model, fits: usize) -> Result<ProgressBar> {
    progress_bar((fits * base.rounds()) as u64, "Training  {wide_bar} {pos} of {len} rounds, {eta} left")
}

fn write(evidence: &Evidence, built_in: &Model, model: &Model, out: &Path, review: &Path) -> Result<()> {
    let write =
        |path: &Path, text| std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()));
    write(out, model.encode())?;
    println!("Wrote the model {} to {}.", model.digest(), out.display());

    println!("{}", changes_report(evidence.alert_changes(built_in, model), evidence.is_sample()));
    let alerts = evidence.new_alerts(built_in, model);
    let mut text = String::from("subscriber,score,built_in_score,group_size\n");
    for alert in alerts.iter().take(REVIEW_ROWS_MAX) {
        writeln!(text, "{},{},{},{}", alert.subscriber, alert.score, alert.score_before, alert.group_size)?;
    }
    // An alert that was dropped is a new one if the models change places.
    let dropped = evidence.new_alerts(model, built_in);
    for alert in dropped.iter().rev().take(DROPPED_ROWS_MAX) {
        writeln!(text, "{},{},{},{}", alert.subscriber, alert.score_before, alert.score, alert.group_size)?;
    }
    write(review, text)?;
    let (groups, listed) = (HumanCount(alerts.len() as u64), alerts.len().min(REVIEW_ROWS_MAX));
    let among = if evidence.is_sample() { " in the sample" } else { "" };
    match listed {
        0 => println!("It has no new alerts{among}."),
        _ => println!(
            "It has new alerts in {groups} groups{among}. {} names one in each of the {listed} least sure.",
            review.display()
        ),
    }
    if !dropped.is_empty() {
        println!(
            "{} ends with one in each of {} groups that lost alerts.",
            review.display(),
            dropped.len().min(DROPPED_ROWS_MAX)
        );
    }
    if listed + dropped.len() > 0 {
        if evidence.is_sample() {
            println!("Its scores are those within the sample, and those of the whole network may differ.");
        }
        println!("Have an analyst flag or clear those, clear any flags in the honest groups too, and train again.");
    }
    Ok(())
}

fn changes_report(changes: AlertChanges, is_sample: bool) -> String {
    let AlertChanges { kept, dropped, added } = changes;
    let percent = |count: f64| 100.0 * count / (kept + dropped);
    let counts = if !is_sample {
        format!(
            "Of the built-in model's alerts on unflagged numbers, it keeps {kept:.0} and drops {dropped:.0}. It adds \
             {added:.0}."
        )
    } else if kept + dropped > 0.0 {
        format!(
            "By the sample, it drops about {:.0}% of the built-in model's alerts on unflagged numbers, and adds about \
             {:.0}% as many. `tidewater shadow compare` has the whole network's figures.",
            percent(dropped),
            percent(added)
        )
    } else {
        "The built-in model has no alerts on the sample's unflagged numbers, so there are none to compare with.".into()
    };
    if !changes.are_many() {
        return counts;
    }
    format!(
        "{counts}\nWarning: so large a change may be a gain or a loss. Honest groups with mistaken flags add false \
         alerts, and rings unlike the flagged ones lose true alerts. Have some of each reviewed before you use it."
    )
}

fn figure(share: Option<f64>, digits: usize) -> String {
    share.map_or("-".into(), |share| format!("{share:.digits$}"))
}

fn outcomes_report([served, tuned, fresh]: [Quality; 3], start: Option<Start>, is_sample: bool) -> String {
    let line = |name: String, of: fn(&Quality) -> Option<f64>| {
        [name, figure(of(&served), 2), figure(of(&tuned), 2), figure(of(&fresh), 2)]
    };
    let recall = |members: f64, rings| {
        let count = if is_sample { String::new() } else { format!(" of the {members:.0}") };
        format!("Recall at precision 0.9{count} in rings {rings}")
    };
    let lines = [
        line(recall(served.with_flag.members, "with a flag"), |it| it.with_flag.found),
        line(recall(served.without_flag.members, "without"), |it| it.without_flag.found),
        line(format!("Precision at a score of {ALERT_SCORE}"), |it| it.alert_precision),
        line(format!("Recall at a score of {ALERT_SCORE}"), |it| it.alert_recall),
        line("Recall at one false alarm in a thousand".into(), |it| it.recall_at_few_false_alarms),
    ];
    let table = table(["Unflagged subscribers, in groups that were held out", "Served", "Tuned", "Fresh"], lines);
    let (name, trained) = match start {
        Some(Start::Nothing) => ("fresh", fresh),
        Some(Start::Trees) => ("tuned", tuned),
        None => {
            return format!(
                "{table}\nTraining did worse than the built-in model, so the model is that one, unchanged."
            );
        }
    };
    let is_worse =
        trained.with_flag.found < served.with_flag.found || trained.without_flag.found < served.without_flag.found;
    let warning = if is_worse { " Training lowered a recall. The served model may suit you better." } else { "" };
    format!("{table}\nThe model is the {name} one.{warning}")
}

fn flags_report(signs: &[Signs; 3], is_sample: bool) -> String {
    let line = |name: &str, digits, of: &dyn Fn(&Signs) -> Option<f64>| {
        let [built_in, first, both] = signs.each_ref().map(|it| figure(of(it), digits));
        [name.to_owned(), built_in, first, both]
    };
    let alerts = if is_sample {
        line("Alerts for each of the built-in model's", 2, &|it| {
            Some(it.alerts / signs[0].alerts).filter(|it| it.is_finite())
        })
    } else {
        line(&format!("Alerts, at a score of {ALERT_SCORE}"), 0, &|it| Some(it.alerts))
    };
    let lines = [
        line("Average precision in finding hidden flags", 3, &|it| it.finds_flags),
        line("The same by guessing", 3, &|it| it.chance),
        line("The same among contacts of flags", 3, &|it| it.finds_flags_near_flags),
        alerts,
        line("Share of alerts that had a flag", 3, &|it| it.flagged_alerts),
        line("Share of cleared numbers that are alerts", 3, &|it| it.cleared_alerts),
    ];
    table(["Tuning, in groups that were held out", "Built in", "One pass", "Two passes"], lines)
}

fn verdict(signs: &[Signs; 3], made: Passes) -> String {
    let finding = match Signs::choose(signs) {
        Passes::None if !Signs::beat_chance(signs) => {
            "No model finds these flags much better than a guess, so they teach nothing. They may be too few, or mistaken."
        }
        Passes::None => {
            "Training did worse than the built-in model. More flags may help, or clearing the mistaken ones."
        }
        Passes::First => {
            "The second pass did worse than the first. It may have taken honest groups with mistaken flags for rings."
        }
        Passes::Both if Signs::doubt_second_pass(signs) => {
            "Warning: the second pass did a little worse near flags. It may have taken some honest groups for rings, so \
             review its new alerts before you use it, or train with --passes 1."
        }
        Passes::Both => "Neither pass did harm that flags can show, though they cannot show how many alerts are right.",
    };
    let outcome = match made {
        Passes::None => "The model is the built-in one, unchanged.",
        Passes::First => "The model has had one pass.",
        Passes::Both => "The model has had both passes.",
    };
    format!("{finding}\n{outcome}")
}
