use tidewater_model::format::{append, take};

use super::*;

const BUDGETS: SourceBudgets = SourceBudgets { gaps_per_source: SourceBudgets::GAPS_MIN, sources_per_token: 2 };

fn source(name: &str) -> Source {
    Source::new(name).unwrap()
}

fn saved(sources: &Sources) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(&mut bytes, sources);
    bytes
}

fn claim(sources: &mut Sources, token: &str, names: &[&str]) -> Verdict {
    let names = Vec::from_iter(names.iter().copied().map(source));
    sources.apply(1, SourceChange::Claim { token: Some(token.into()), sources: names.clone(), sources_max: 2 });
    *sources = take(&mut &*saved(sources)).unwrap();
    sources.judge(&Intent::new(Some(token), names.iter().map(|name| (name, 0..=0))), BUDGETS)
}

#[test]
fn the_first_claim_wins_whole_or_not_at_all_until_a_handover() {
    let mut sources = Sources::default();
    assert_eq!(claim(&mut sources, "feed", &["a"]), Verdict::Granted);
    assert_eq!(claim(&mut sources, "other", &["b", "a"]), Verdict::Foreign(source("a")));
    assert_eq!(claim(&mut sources, "feed", &["b", "c"]), Verdict::TooManySources { held: 1, new: 2 });
    assert_eq!(claim(&mut sources, "feed", &["a", "b", "b"]), Verdict::Granted);
    sources.apply(1, SourceChange::HandOver { source: source("a"), token: "other".into() });
    assert_eq!(claim(&mut sources, "feed", &["a"]), Verdict::Foreign(source("a")));
    assert_eq!(claim(&mut sources, "other", &["a"]), Verdict::Granted);
    assert_eq!(claim(&mut sources, "feed", &["c"]), Verdict::Granted);
}

#[test]
fn a_source_over_its_budget_may_only_repeat_fill_or_close() {
    let (mut sources, name) = (Sources::default(), source("a"));
    (0..=BUDGETS.gaps_per_source).for_each(|number| _ = sources.admit(&name, 4 * number + 2..=4 * number + 2));
    let is_granted = |sources: &Sources, seqs: &[u64]| {
        let intent = Intent::new(None, seqs.iter().map(|&seq| (&name, seq..=seq)));
        matches!(sources.judge(&intent, BUDGETS), Verdict::Granted)
    };
    assert_eq!(sources.figures(BUDGETS).over_budget, [source("a")]);
    assert!(!is_granted(&sources, &[4]) && !is_granted(&sources, &[2, 6, 8]));
    assert!(is_granted(&sources, &[2, 6]) && is_granted(&sources, &[5, 3, 4, 8]));

    sources.apply(1, SourceChange::Close { source: source("a"), below: 9 });
    assert!(is_granted(&sources, &[12]) && sources.figures(BUDGETS).over_budget.is_empty());
    assert_eq!(sources.admit(&name, 7..=11), [7..=8, 10..=10]);
    assert_eq!(sources.figures(BUDGETS).repeats, 3);
}

#[test]
fn a_tokens_gaps_count_together_and_go_with_a_source_that_is_handed_over() {
    let (mut sources, budgets) = (Sources::default(), SourceBudgets::default());
    let names = Vec::from_iter((0..11).map(|number| source(&format!("s{number}"))));
    sources.apply(1, SourceChange::Claim { token: Some("feed".into()), sources: names.clone(), sources_max: 20 });
    for name in &names {
        (0..budgets.gaps_per_source).for_each(|number| _ = sources.admit(name, 4 * number + 2..=4 * number + 2));
    }
    let judge = |sources: &Sources, token, name, seq| {
        sources.judge(&Intent::new(Some(token), [(&source(name), seq..=seq)]), budgets)
    };
    assert_eq!(sources.figures(budgets).tokens_over_budget, [Some("feed".into())]);
    for name in ["s0", "new"] {
        assert_eq!(judge(&sources, "feed", name, 4), Verdict::TooManyGapsInAll { gaps: 1_100_000 });
    }
    assert_eq!(judge(&sources, "feed", "s0", 3), Verdict::Granted);
    assert_eq!(judge(&sources, "other", "new", 4), Verdict::Unclaimed(vec![source("new")]));

    sources.apply(2, SourceChange::HandOver { source: source("s9"), token: "other".into() });
    assert_eq!(judge(&sources, "feed", "s0", 4), Verdict::Granted);
}

#[test]
fn closing_runs_leaves_the_ids_between_them_open() {
    let (mut sources, name) = (Sources::default(), source("a"));
    sources.admit(&name, 1..=1);
    let runs = vec![4..=6, 0..=0, RangeInclusive::new(9, 8)];
    sources.apply(1, SourceChange::CloseRuns { source: name.clone(), runs });
    assert_eq!(sources.figures(BUDGETS).gaps, 1);
    assert_eq!(sources.admit(&name, 0..=9), [0..=1, 4..=6]);
}

#[test]
fn reservations_leave_no_gap_once_used_in_whatever_order() {
    let (mut sources, name) = (Sources::default(), source("a"));
    (1..=100).for_each(|number| sources.apply(3 * number, SourceChange::Reserve { source: name.clone(), count: 5 }));
    assert_eq!(sources.figures(BUDGETS).gaps, 100);
    for ids in (1..=100).rev().map(|number| reserved_ids(3 * number, 5)) {
        assert!(sources.admit(&name, ids.start..=ids.end - 1).is_empty());
    }
    assert_eq!(sources.figures(BUDGETS).gaps, 0);
}

#[test]
fn a_source_that_has_gone_is_saved_in_a_few_dozen_bytes() {
    let mut sources = Sources::default();
    for name in (0..1_000).map(|number| source(&format!("switch-{number}"))) {
        (0..100).for_each(|number| _ = sources.admit(&name, number << 40..=number << 40));
        sources.apply(1, SourceChange::Close { source: name, below: 100 << 40 });
    }
    assert!(saved(&sources).len() < 1_000 * 30);
    assert!(sources.entries.values().all(|entry| matches!(entry.seen, Seen::Run(..))) && size_of::<Entry>() <= 48);
}

#[test]
fn the_list_comes_in_pages() {
    let mut sources = Sources::default();
    ["a", "b", "b1", "b2", "c"].into_iter().for_each(|name| _ = sources.admit(&source(name), 0..=0));
    let names = |prefix: Option<&str>, after: Option<&str>| {
        let page = SourcePage { prefix: prefix.map(source), after: after.map(source), owner: None, limit: 2 };
        Vec::from_iter(sources.list(&page).iter().map(|report| report.source.as_str())).join(" ")
    };
    assert_eq!([names(None, None), names(None, Some("b2"))], ["a b", "c"]);
    assert_eq!([None, Some("a"), Some("b1")].map(|after| names(Some("b"), after)), ["b b1", "b b1", "b2"]);
}

#[test]
fn a_token_that_declares_many_imports_pushes_out_only_its_own() {
    let mut sources = Sources::default();
    for position in 1..1_000 {
        let name = source(&position.to_string());
        let token = if position == 1 { "honest" } else { "greedy" }.into();
        sources.apply(position, SourceChange::HandOver { source: name.clone(), token });
        let import = tidewater_model::Import { sources: vec![name], rows: 1, latest: None };
        sources.apply(position, SourceChange::BeginImport(import));
    }
    assert_eq!([1, 2, 999].map(|began| sources.imports().is_open(began)), [true, false, true]);
}

#[test]
fn a_feed_that_has_announced_itself_is_saved() {
    let mut sources = Sources::default();
    let closing = |name| SourceChange::Close { source: source(name), below: 0 };
    ["kafka:a:0:lost", "kafka:b:1:read"].into_iter().for_each(|name| sources.apply(1, closing(name)));
    let sources: Sources = take(&mut &*saved(&sources)).unwrap();
    let meets = |name| sources.meets_a_feed(&Record::Source(closing(name)));
    assert_eq!(["kafka:a", "kafka:a:7", "kafka:a:7:void"].map(meets), [true; 3]);
    assert_eq!(["kafka:ab:7", "kafka:a:b", "kafka:b:1"].map(meets), [false; 3]);
}

#[test]
fn no_token_makes_a_feeds_sign_over_another_tokens_source() {
    for owned in ["kafka:calls", "kafka:calls:3", "kafka:calls:3:read"] {
        let mut sources = Sources::default();
        claim(&mut sources, "owner", &[owned, "kafka:more:x"]);
        for sign in ["kafka:calls:0:read", "kafka:calls:0:lost"] {
            assert_eq!(claim(&mut sources, "other", &[sign]), Verdict::Foreign(source(owned)));
        }
        let mut write = Intent::without_ids(Some("owner"), [source(owned)]);
        write.keep_off_feeds();
        assert_eq!(sources.judge(&write, BUDGETS), Verdict::Granted);
        assert_eq!(claim(&mut sources, "other", &["kafka:more:0:read"]), Verdict::Granted);

        sources.apply(2, SourceChange::HandOver { source: source(owned), token: "feed".into() });
        assert_eq!(claim(&mut sources, "feed", &["kafka:calls:0:lost"]), Verdict::Granted);
    }
}

#[test]
fn a_handover_that_is_logged_after_one_that_it_did_not_know_of_does_nothing() {
    let mut sources = Sources::default();
    for (position, token, as_of) in [(1, "first", 0), (2, "second", 1), (3, "thawed", 1)] {
        sources.apply(position, SourceChange::HandOverAsOf { source: source("a"), token: token.into(), as_of });
        sources.apply(position, SourceChange::ShutOut { source: source("a"), handed_over: position });
    }
    assert_eq!(Vec::from_iter(sources.handovers()), [(&source("a"), 2, "second", true)]);
}
