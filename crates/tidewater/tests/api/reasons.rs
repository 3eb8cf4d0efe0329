//! Whatever reasons and evidence state can be counted in the calls that were written.

use std::collections::{BTreeMap, BTreeSet};

use regex::Regex;
use serde_json::json;
use tidewater_client::{Reason, Reasons};
use tidewater_model::hash::mix_all;
use tidewater_reference::{self as reference, Trees};
use tidewater_workload::Society;

use super::models::ring_and_victims;
use super::*;

/// The calls and marks, and what the references make of them.
struct Data {
    /// For each subscriber and contact, the calls made and received.
    calls: BTreeMap<u64, BTreeMap<u64, [u64; 2]>>,
    contacts: BTreeMap<u64, Vec<Contact>>,
    flagged: BTreeSet<u64>,
    cleared: BTreeSet<u64>,
    levels: BTreeMap<u64, u64>,
    /// Those of `fraud`.
    communities: BTreeMap<u64, u64>,
}

impl Data {
    fn new(changes: &[Change], trees: &Trees) -> Self {
        let mut graph = reference::Graph::new(None);
        changes.iter().for_each(|&change| graph.change(change));
        let graph = graph.snapshot();
        let ids = || graph.vertices().iter().copied();
        let mut calls = BTreeMap::from_iter(ids().map(|id| (id, BTreeMap::<u64, [u64; 2]>::new())));
        for edge in graph.edges() {
            calls.entry(edge.src).or_default().entry(edge.dst).or_default()[0] = edge.weight.into();
            calls.entry(edge.dst).or_default().entry(edge.src).or_default()[1] = edge.weight.into();
        }
        let marked = |marks: &[bool]| ids().zip(marks).filter(|(_, is_marked)| **is_marked).map(|(id, _)| id).collect();
        let is_small = |id: &u64| calls[id].len() <= 255 && calls[id].values().filter(|it| it[1] > 0).count() <= 64;
        let small = BTreeSet::from_iter(ids().filter(is_small));
        let data = Self {
            calls,
            contacts: BTreeMap::new(),
            flagged: marked(graph.flagged()),
            cleared: marked(graph.cleared()),
            levels: ids().zip(reference::suspicion(&graph, trees).iter().map(|it| it.earlier_level)).collect(),
            communities: ids().zip(reference::fraud(&graph).subscribers.iter().map(|it| it.community)).collect(),
        };
        Self { contacts: ids().map(|id| (id, data.count_contacts(id, &small))).collect(), ..data }
    }

    fn degree(&self, id: u64) -> u64 {
        self.calls[&id].len() as u64
    }

    fn contacts(&self, id: u64) -> Vec<Contact> {
        self.contacts[&id].clone()
    }

    fn count_contacts(&self, id: u64, small: &BTreeSet<u64>) -> Vec<Contact> {
        let is_small = |id| small.contains(&id);
        let contact = |(&other, &[made, received]): (&u64, &[u64; 2])| {
            let thirds = (is_small(id) && is_small(other)).then(|| self.calls[&other].keys()).into_iter().flatten();
            let larger = self.degree(id).max(self.degree(other));
            Contact {
                id: other,
                made,
                received,
                degree: self.degree(other),
                is_large: !is_small(other),
                is_flagged: self.flagged.contains(&other),
                level: self.levels[&other],
                shared: thirds.filter(|&&third| is_small(third) && self.calls[&id].contains_key(&third)).count() as u64,
                is_live: larger <= 64 || larger <= 1024 && made + received >= 3,
            }
        };
        self.calls[&id].iter().map(contact).collect()
    }

    /// What a subscriber holds after so many of `fraud`'s rounds of risk.
    fn risk(&self, id: u64, rounds: u32) -> u64 {
        if self.flagged.contains(&id) || rounds == 0 {
            return 250 * u64::from(self.flagged.contains(&id));
        }
        let live = Vec::from_iter(self.contacts(id).into_iter().filter(|it| it.is_live));
        let exposure: u64 = live.iter().map(|it| it.calls().min(2) * self.risk(it.id, rounds - 1)).sum();
        exposure / live.iter().map(|it| it.calls().min(2)).sum::<u64>().max(32)
    }
}

#[derive(Clone, Copy)]
struct Contact {
    id: u64,
    made: u64,
    received: u64,
    degree: u64,
    is_large: bool,
    is_flagged: bool,
    level: u64,
    shared: u64,
    is_live: bool,
}

impl Contact {
    fn calls(&self) -> u64 {
        self.made + self.received
    }

    fn is_mutual(&self) -> bool {
        self.made > 0 && self.received > 0
    }

    fn is_regular(&self) -> bool {
        self.is_mutual() || self.calls() >= 3
    }
}

/// A kind of sentence, as it should read for one subscriber.
struct Due {
    program: &'static str,
    /// With `#` for each figure, and `(s)` after a noun that is counted.
    wording: String,
    /// `None` if the sentence is false whatever its figures.
    figures: Option<Vec<u64>>,
    /// The contacts that it may name.
    about: Vec<u64>,
}

/// Every kind of sentence. That for a model of version 3 is in `hubs.rs`, and [`TOO_MANY`] has a test of its own.
fn sentences(data: &Data, id: u64) -> Vec<Due> {
    type Test<'a> = &'a dyn Fn(&Contact) -> bool;
    let contacts = data.contacts(id);
    let those = |test: Test| Vec::from_iter(contacts.iter().filter(|it| test(it)).map(|it| it.id));
    let count = |test: Test| those(test).len() as u64;
    let all = data.degree(id);
    let mut due = Vec::new();
    let mut add = |program, wording: &str, is_true: bool, figures: &[u64], about: Vec<u64>| {
        due.push(Due { program, wording: wording.into(), figures: is_true.then(|| figures.to_vec()), about });
    };
    let mut suspicion =
        |wording: &str, is_true, figures: &[u64], about| add("suspicion", wording, is_true, figures, about);

    let regular = "It is in regular touch (calls both ways, or at least 3) with # of those.";
    let levels = "(a level above 0), and strong ones about # (level 6 or more).";
    let small = "# contact(s) with at most 64 callers and 255 contacts of their own";
    for (which, has_large) in [("# contact(s)", true), (small, false)] {
        let among = |test: Test| those(&|it| (has_large || !it.is_large) && test(it));
        let [seen, flagged, doubted] = [among(&|_| true), among(&|it| it.is_flagged), among(&|it| it.level > 0)];
        let figures = [&flagged, &seen, &among(&|it| it.is_flagged && it.is_regular())].map(|ids| ids.len() as u64);
        suspicion(&format!("Analysts have flagged # of its {which}. {regular}"), true, &figures, flagged);
        let figures = [&doubted, &seen, &among(&|it| it.level >= 6)].map(|ids| ids.len() as u64);
        suspicion(&format!("There are doubts about # of its {which} {levels}"), true, &figures, doubted);
    }
    let is_peer: Test = &|it| it.degree > 1024 && it.calls() >= 4;
    suspicion(
        &format!(
            "There are doubts about # of its # contact(s) {levels} It has had 4 calls or more with each of # other \
             number(s) with over 1024 contacts, and takes those to be as suspect as itself."
        ),
        all > 1024,
        &[count(&|it| it.level > 0), all, count(&|it| it.level >= 6), count(is_peer)],
        those(&|it| it.level > 0 || is_peer(it)),
    );
    let shared = BTreeSet::from_iter(contacts.iter().map(|it| it.shared).filter(|&shared| shared >= 2));
    let [least, most] = [shared.first(), shared.last()].map(|shared| shared.copied().unwrap_or(0));
    let is_small = all <= 255 && count(&|it| it.received > 0) <= 64;
    let knit = count(&|it| it.shared >= 2);
    for (start, is_true, figures) in [
        ("from # to # contacts with #", least < most, &[least, most, knit, all][..]),
        ("# contacts with #", shared.len() == 1, &[least, knit, all]),
        ("2 or more contacts with none", knit == 0, &[all]),
    ] {
        let end =
            "of its # contact(s). Numbers with over 64 callers or 255 contacts do not count as sharing or as shared.";
        suspicion(&format!("It shares {start} {end}"), is_true && is_small, figures, those(&|it| it.shared >= 2));
    }
    suspicion(
        "It rang # of its # contact(s) without being rung back, and was rung by # that it never rang.",
        true,
        &[count(&|it| it.made > 0 && it.received == 0), all, count(&|it| it.made == 0 && it.received > 0)],
        those(&|it| !it.is_mutual()),
    );
    let figures = [count(&|it| it.made > 0), all, count(&Contact::is_mutual)];
    suspicion(
        "It has called # of its # contact(s), and calls go both ways with #.",
        true,
        &figures,
        those(&Contact::is_mutual),
    );
    let figures = [contacts.iter().map(Contact::calls).sum(), contacts.iter().map(Contact::calls).max().unwrap_or(0)];
    suspicion("It has had # call(s) in all, and at most # with one contact.", true, &figures, those(&|_| true));
    let large = those(&|it| it.is_large);
    suspicion(
        "It has # contact(s), including # with over 64 callers or 255 contacts of their own.",
        true,
        &[all, large.len() as u64],
        large,
    );
    let figures = [all, count(&Contact::is_regular)];
    suspicion(&format!("It has # contact(s). {regular}"), true, &figures, those(&Contact::is_regular));
    suspicion("An analyst has flagged it.", data.flagged.contains(&id), &[], Vec::new());
    suspicion("An analyst has cleared it, so it scores 0.", data.cleared.contains(&id), &[], Vec::new());
    suspicion("It has no calls in the graph, so there is little to score.", all == 0, &[], Vec::new());
    let dropped = "It scores 0, since the earlier rounds left it at level 0, and it has had no repeated calls with anyone \
                   at level 5 or more";
    let is_alone = data.levels[&id] == 0 && count(&|it| it.level >= 5 && it.calls() >= 2) == 0;
    suspicion(&format!("{dropped}."), is_alone, &[], Vec::new());
    let overlooks_some = data.levels[&id] == 0 && (all > 1024 || count(&|it| it.is_large) > 0);
    suspicion(&format!("{dropped} among the contacts that its score looks at."), overlooks_some, &[], Vec::new());
    suspicion(
        "Smaller factors, the rounds in between and the limits of the scale make up the rest.",
        true,
        &[],
        Vec::new(),
    );

    let mut fraud = |wording: &str, is_true, figures: &[u64], about| add("fraud", wording, is_true, figures, about);
    let (live, flagged) = (count(&|it| it.is_live), count(&|it| it.is_live && it.is_flagged));
    let risky = those(&|it| it.is_live && data.risk(it.id, 2) > 0);
    fraud("No risk from a flag comes through its # live contact(s).", risky.is_empty(), &[live], Vec::new());
    let figures = [flagged, live, risky.len() as u64 - flagged];
    fraud("Analysts have flagged # of its # live contact(s), and risk comes through # more.", true, &figures, risky);
    let ring = Vec::from_iter(data.communities.iter().filter(|it| *it.1 == data.communities[&id]).map(|it| *it.0));
    let figures = [ring.len(), ring.iter().filter(|member| data.flagged.contains(member)).count()].map(|it| it as u64);
    fraud("It is in a ring of # number(s), with # flagged.", true, &figures, ring);
    fraud(
        "This score leaves out # of its # contact(s), flagged or not. A contact is not live if either number has over \
         1024 contacts, or if either has over 64 and they have had fewer than 3 calls.",
        true,
        &[all - live, all],
        Vec::new(),
    );
    fraud("An analyst has flagged it.", data.flagged.contains(&id), &[], Vec::new());
    fraud("No score is above 1000.", true, &[], Vec::new());
    due
}

const TOO_MANY: &str = "It has 250001 contacts. They all count towards its score, but over 250000 are too many";

/// A society, and beside it subscribers of the sizes at which the scores change their rules. Returns those too.
fn scene(seed: u64) -> (Vec<Change>, Vec<u64>) {
    let Society { edges, flags, rings, .. } = Society::new(2_000, seed, None).unwrap();
    let people = Vec::from_iter(BTreeSet::from_iter(edges.iter().map(|edge| edge.src)));
    let mut changes = Vec::from_iter(edges.into_iter().map(Change::Insert));
    let mut subjects =
        Vec::from_iter(people.iter().step_by(60).chain(rings.iter().flatten().step_by(4).take(40)).copied());
    subjects.extend(flags.iter().take(10));
    changes.extend(flags.into_iter().map(Change::Flag));

    // Groups whose members all call each other, and each call some strangers or are called by them.
    let shapes = [
        (1, 0),
        (1, 1),
        (1, 40),
        (3, 0),
        (4, 9),
        (12, 20),
        (12, 200),
        (200, 3),
        (1, 1_100),
        (4, 1_100),
        (12, 1_100),
        (135, 3),
    ];
    let groups = shapes.into_iter().flat_map(|shape| [(shape, true), (shape, false)]);
    let mut small_ring = Vec::new();
    for (((size, strangers), is_calling), number) in groups.zip(1_u64..) {
        let members = (number << 40)..(number << 40) + size;
        for member in members.clone() {
            let draw = |nth| mix_all([seed, member, nth]);
            changes.extend((members.start..member).map(|dst| insert(member, dst, 4 + draw(dst) as u32 % 9, 70)));
            for nth in 0..strangers {
                let stranger = member + ((1 + nth) << 20);
                let (src, dst) = if is_calling { (member, stranger) } else { (stranger, member) };
                changes.push(insert(src, dst, if nth == 1 || draw(nth).is_multiple_of(8) { 5 } else { 1 }, 70));
            }
        }
        subjects.extend(members.clone().take(2).filter(|_| size + strangers > 1));
        if strangers > 1 {
            subjects.push(members.start + (2 << 20));
        }
        if size > 100 {
            // A crowded subscriber sees the flags and levels of small contacts only, such as the last ring's.
            changes.extend(
                small_ring.iter().flat_map(|&id| [insert(members.start, id, 9, 70), insert(id, members.start, 9, 70)]),
            );
        } else if size + strangers == 1 || size > 1 && is_calling {
            changes.push(Change::Flag(members.end - 1));
            subjects.push(members.end - 1);
            if size + strangers < 64 {
                small_ring = members.collect();
            }
        }
    }
    changes.push(Change::Clear(subjects[0]));
    (changes, subjects)
}

#[tokio::test]
async fn every_kind_of_reason_states_what_can_be_counted_and_the_points_add_up() {
    let mut patterns = BTreeMap::<_, (Regex, usize)>::new();
    // A reason is given only if it moves the score, and no one model is moved by every kind.
    let built_in = tidewater_suspicion::Model::built_in().encode();
    let other = super::models::RELEASED_MODEL.replacen("\"version\":3", "\"version\":4", 1);
    for (seed, text) in [(0, &built_in), (1, &built_in), (0, &other)] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let model = file.path().to_str().unwrap();
        let (changes, subjects) = scene(seed);
        let cluster = start(&["--workers", "2", "--programs", "suspicion,fraud", "--model", model]).await;
        let data = Data::new(&changes, &Trees::parse(text).unwrap());
        apply(&cluster, "scene", &changes).await;
        let client = cluster.client();
        for id in subjects {
            let sentences = sentences(&data, id);
            for due in &sentences {
                let pattern = || regex::escape(&due.wording).replace("\\#", "([0-9]+)").replace("\\(s\\)", "s?");
                let compile = || (Regex::new(&format!("^{}$", pattern())).unwrap(), 0);
                patterns.entry((due.program, due.wording.clone())).or_insert_with(compile);
            }
            for program in ["suspicion", "fraud"] {
                let answer = client.reasons(id, Some(program), 1_024, Wanted::LATEST).await.unwrap().value.unwrap();
                let Reasons { score, reasons, .. } = &answer;
                assert_eq!(reasons.iter().map(|it| it.points).sum::<i64>(), *score as i64, "{id}: {answer:?}");
                for Reason { text, contacts, .. } in reasons {
                    let mut read = |due: &Due| {
                        let (pattern, uses) = patterns.get_mut(&(program, due.wording.clone()))?;
                        let figures = pattern.captures(text)?;
                        *uses += 1;
                        Some(Vec::from_iter(figures.iter().skip(1).map(|it| it.unwrap().as_str().parse().unwrap())))
                    };
                    let mut kinds = sentences.iter().filter(|due| due.program == program);
                    let (due, stated) = kinds.find_map(|due| Some((due, read(due)?))).expect(text);
                    assert_eq!(Some(stated), due.figures, "seed {seed}, {id}: {text}");
                    assert!(contacts.iter().all(|it| due.about.contains(it)), "seed {seed}, {id}: {text} {contacts:?}");
                }
            }
        }
    }
    let unused = Vec::from_iter(patterns.iter().filter(|(_, (_, uses))| *uses == 0).map(|(kind, _)| kind));
    assert!(unused.is_empty(), "these never came up: {unused:#?}");
}

#[tokio::test]
async fn a_ring_has_the_members_that_it_counts_and_not_a_bystander_whose_number_is_its_label() {
    // A suspect of an early round can pass its number on as a label, and then turn out to be no suspect.
    let with_bystander = |seed| {
        let (changes, _) = scene(seed);
        let mut graph = reference::Graph::new(None);
        changes.iter().for_each(|&change| graph.change(change));
        let results = reference::Program::Suspicion(Trees::built_in()).run(&graph.snapshot());
        let ring = results.ranking().find(|&[label, ..]| results.get(label).unwrap()[1] < 384)?;
        Some((changes, ring))
    };
    let (changes, [label, _, size, ..]) = (0..40).find_map(with_bystander).unwrap();
    let cluster = start(&["--workers", "2", "--programs", "suspicion"]).await;
    apply(&cluster, "scene", &changes).await;

    let members = async |path: String| {
        let answer = get(&cluster, &path).await.json();
        let ids = answer["members"].as_array().unwrap().iter().map(|it| it["id"].as_u64().unwrap());
        (Vec::from_iter(ids), answer["ring"]["size"].as_u64())
    };
    for path in [format!("/v1/rings/{label}?limit=1024"), format!("/v1/rings/{label}/evidence")] {
        let (ids, stated) = members(path).await;
        assert_eq!((ids.len() as u64, stated, ids.contains(&label)), (size, Some(size), false));
    }
    for part in ["ring", "evidence"] {
        assert_eq!(members(format!("/v1/subscribers/{label}/{part}")).await, (vec![label], None));
    }
    assert_eq!(get(&cluster, &format!("/v1/subscribers/{label}/explanation")).await.json()["ring"], Value::Null);
}

#[tokio::test]
async fn the_largest_hubs_are_explained_by_their_size() {
    let cluster = start(&["--workers", "2", "--programs", "suspicion"]).await;
    let reasons = async || cluster.client().reasons(0, None, 1, Wanted::LATEST).await.unwrap().value.unwrap();
    apply(&cluster, "many", &Vec::from_iter((1..=250_000).map(|dst| insert(0, dst, 1, 70)))).await;
    let before = reasons().await;
    assert!(before.reasons.iter().any(|it| it.text.starts_with("It rang 250000 of its 250000")), "{before:?}");
    apply(&cluster, "more", &[insert(0, 250_001, 1, 70)]).await;
    let after = reasons().await;
    assert!(after.reasons[0].text.starts_with(TOO_MANY), "{after:?}");
    assert_eq!((after.score, after.reasons[0].points), (before.score, before.score as i64));
}

#[tokio::test]
async fn every_time_says_how_exact_it_is() {
    const START: u32 = 1_700_000_000;
    let time_of = |src: u64, dst: u64| START + (mix_all([src, dst]) % 400_000) as u32;
    let redated = |change| match change {
        Change::Insert(Edge { src, dst, weight, .. }) => insert(src, dst, weight, time_of(src, dst)),
        other => other,
    };
    for (window, resolution) in [(&["--window", "7d"][..], 86_400), (&[], 60)] {
        let cluster = start(&[&["--workers", "2", "--programs", "suspicion,fraud"], window].concat()).await;
        apply(&cluster, "calls", &Vec::from_iter(ring_and_victims().into_iter().map(redated))).await;
        for path in ["contacts", "ring", "evidence", "explanation?program=fraud"] {
            assert_eq!(
                get(&cluster, &format!("/v1/subscribers/0/{path}")).await.json()["time_resolution_s"],
                resolution
            );
        }
        assert_eq!(get(&cluster, "/v1/export/edges").await.number("tidewater-time-resolution"), resolution);

        let evidence: Value = run(&cluster, &["evidence", "0"]).unwrap().parse().unwrap();
        assert!(evidence["time_note"].as_str().unwrap().contains(&format!("less than {resolution} s later")));
        let early = evidence["edges"].as_array().unwrap().iter().map(|edge| {
            let [src, dst, time] = ["src", "dst", "time"].map(|field| edge[field].as_u64().unwrap());
            u64::from(time_of(src, dst)).checked_sub(time).unwrap()
        });
        assert!((resolution / 2..resolution).contains(&early.max().unwrap()));
    }
}

#[tokio::test]
async fn marks_read_alike_everywhere_and_a_clearance_shows_without_calls() {
    let cluster = start(&["--workers", "3", "--programs", "suspicion,fraud"]).await;
    let marks = [Change::Flag(1), Change::Clear(2), Change::Clear(77_777)];
    apply(&cluster, "calls", &[&ring_and_victims(), &marks[..]].concat()).await;
    let read = async |path: &str| get(&cluster, &format!("/v1/subscribers/{path}")).await.json();
    let (plain, raw) = (read("1").await, read("1?raw=true").await);
    assert_eq!([&plain["flagged"], &plain["cleared"], &raw["flagged"]], [&json!(true), &json!(false), &json!(1)]);

    for program in ["suspicion", "fraud"] {
        let contacts = read(&format!("0/contacts?limit=3&program={program}")).await;
        let is_cleared = contacts["contacts"].as_array().unwrap().iter().map(|it| it["cleared"] == true);
        assert_eq!(Vec::from_iter(is_cleared), [false, true, false], "{contacts}");
        assert_eq!(read(&format!("2/explanation?program={program}")).await["cleared"], true);
        let [cleared, unknown] = [77_777, 77_778].map(|id| format!("{id}/explanation?program={program}"));
        let (cleared, unknown) = (read(&cleared).await, read(&unknown).await);
        assert_eq!(
            (&cleared["status"], &cleared["cleared"], unknown.get("cleared")),
            (&json!(404), &json!(true), None)
        );
    }
    let found = cluster.client().lookup(&[2, 77_777, 77_778], Wanted::LATEST).await.unwrap().value;
    assert_eq!((found.missing, found.cleared), (vec![77_777, 77_778], vec![77_777]));
    for command in ["get", "explain"] {
        assert!(run(&cluster, &[command, "77777"]).unwrap_err().contains("an analyst has cleared it"));
    }

    let evidence = read("0/evidence").await;
    let flagged = evidence["members"].as_array().unwrap().iter().find(|it| it["flagged"] == true).unwrap();
    assert_eq!((&flagged["score"], &flagged["explanation"]["score"]), (&plain["score"], &plain["score"]));
}
