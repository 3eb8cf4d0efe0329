//! The learned score, straight from `docs/suspicion.md` and a model's file.

use serde::Deserialize;
use tidewater_model::VertexId;
use tidewater_model::hash::mix;

use crate::{Snapshot, common_neighbours};

/// The trees of each round, as a model's file has them. Nothing here checks that the file is within bounds.
#[derive(Clone, Debug, Deserialize)]
pub struct Trees {
    rounds: Vec<Vec<Tree>>,
}

#[derive(Clone, Debug, Deserialize)]
struct Tree {
    splits: Vec<(String, u64)>,
    leaves: Vec<i64>,
}

impl Trees {
    /// Reads a model's file.
    pub fn parse(file: &str) -> Result<Self, serde_json::Error> {
        serde_json::from_str(file)
    }

    /// Those of the model that ships.
    pub fn built_in() -> Self {
        Self::parse(include_str!("../../suspicion/default-model.json")).expect("the built-in model is well formed")
    }
}

/// What the score says of one subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Suspect {
    pub community: VertexId,
    pub score: u64,
}

impl Suspect {
    fn level(self) -> u64 {
        if self.score < 128 { 0 } else { self.score / 64 }
    }
}

/// What a subscriber sees of one contact.
struct Seen {
    made: bool,
    received: bool,
    calls: u64,
    common: u64,
    degree: usize,
    flagged: bool,
    level: u64,
    community: VertexId,
}

impl Seen {
    fn is(&self, kind: &str) -> bool {
        match kind {
            "all" => true,
            "mutual" => self.made && self.received,
            "warm" => self.is("mutual") || self.calls >= 3,
            "knit" => self.common >= 2,
            "tight" => self.common >= 4,
            "heavy" => self.calls >= 8,
            "open" => self.is("warm") && self.common == 0,
            "cold_out" => !self.is("warm") && self.made,
            "cold_in" => !self.is("warm") && self.received,
            _ => panic!("there is no kind of contact {kind}"),
        }
    }

    fn is_suspect(&self) -> bool {
        self.level >= 6
    }

    fn digits(&self) -> u64 {
        u64::from(self.calls.ilog2() + 1).min(8)
    }
}

/// Each vertex's community and score.
pub fn suspicion(graph: &Snapshot, trees: &Trees) -> Vec<Suspect> {
    let common = common_neighbours(graph);
    let mut last = graph.for_each_vertex(|v| Suspect { community: graph.vertices()[v], score: 0 });
    for (round, trees) in trees.rounds.iter().enumerate() {
        let mut names: Vec<_> = trees.iter().flat_map(|tree| &tree.splits).map(|(name, _)| name).collect();
        names.sort_unstable();
        names.dedup();
        let place = |(name, _): &(String, u64)| names.partition_point(|other| *other < name);
        let places: Vec<Vec<_>> = trees.iter().map(|tree| tree.splits.iter().map(place).collect()).collect();
        last = graph.for_each_vertex(|v| {
            let see = |(contact, &common): (&crate::snapshot::Contact, &u8)| Seen {
                made: contact.weight_out > 0,
                received: contact.weight_in > 0,
                calls: u64::from(contact.weight_out) + u64::from(contact.weight_in),
                common: common.min(31).into(),
                degree: graph.contacts(contact.other()).len(),
                flagged: graph.flagged()[contact.other()],
                level: last[contact.other()].level(),
                community: last[contact.other()].community,
            };
            let seen: Vec<_> = graph.contacts(v).iter().zip(common.of(v)).map(see).collect();
            let mut next = Suspect { community: graph.vertices()[v], score: 0 };
            let is_due = round == 0 || last[v].level() > 0 || seen.iter().any(|it| it.level >= 4 && it.calls >= 2);
            if is_due && seen.len() <= 1024 && !graph.cleared()[v] {
                let value = |name: &&String| byte(feature(name, graph.flagged()[v], last[v].level(), &seen));
                let values: Vec<_> = names.iter().map(value).collect();
                let points = trees.iter().zip(&places).map(|(tree, places)| {
                    let answers = tree.splits.iter().zip(places).map(|((_, limit), &place)| values[place] > *limit);
                    tree.leaves[answers.fold(0, |leaf, answer| 2 * leaf + usize::from(answer))]
                });
                let sum = 500 + points.sum::<i64>();
                next.score = if sum > 800 { 800 + (sum - 800) / 4 } else { sum }.clamp(0, 1000) as u64;
            }
            if next.level() >= 6 {
                let close = seen.iter().filter(|it| it.is_suspect() && (it.common > 0 || it.is("warm")));
                let labels = close.map(|it| it.community).chain([last[v].community]);
                next.community = labels.min_by_key(|&label| mix(label)).expect("it has a label of its own");
            }
            next
        });
    }
    last
}

fn byte(value: u64) -> u64 {
    if value <= 128 { value } else { (128 + (value - 128) / 8).min(255) }
}

fn feature(name: &str, flagged: bool, level: u64, seen: &[Seen]) -> u64 {
    let of = |kind| seen.iter().filter(move |it| it.is(kind));
    let sum = |kind, value: fn(&Seen) -> u64| of(kind).map(value).sum::<u64>();
    let top = |kind, value: fn(&Seen) -> u64| of(kind).map(value).max().unwrap_or(0);
    let count = |kind, test: fn(&Seen) -> bool| of(kind).filter(|it| test(it)).count() as u64;
    let size = |kind| of(kind).count() as u64;
    let pairs = |kind| size(kind) * size(kind).saturating_sub(1);
    let ratio = |scale: u64, part: u64, whole: u64| scale * part / whole.max(1);
    let all = seen.len() as u64;
    match name.split_once('.').unwrap_or(("", name)) {
        ("", "flagged") => flagged.into(),
        (kind, "contacts") => size(kind),
        (kind, "flagged") => count(kind, |it| it.flagged),
        (kind, "suspects") => count(kind, Seen::is_suspect),
        (kind, "mean_level") => ratio(8, sum(kind, |it| it.level), size(kind)),
        (kind, "top_level") => top(kind, |it| it.level),
        (_, "level") => level,
        (_, "out_share") => ratio(100, count("all", |it| it.made), all),
        (_, "mutual_share") => ratio(100, size("mutual"), all),
        (_, "cold_out_share") => ratio(100, size("cold_out"), all),
        (_, "knit_share") => ratio(100, size("knit"), all),
        (_, "closed_share") => ratio(100, count("all", |it| it.common > 0), all),
        (_, "knit_mutual_share") => ratio(100, count("knit", |it| it.is("mutual")), size("knit")),
        (_, "warm_out") => count("warm", |it| !it.received),
        (_, "warm_in") => count("warm", |it| !it.made),
        (_, "hubs") => count("all", |it| it.degree > 1024),
        (_, "busy") => count("all", |it| (65..=1024).contains(&it.degree)),
        (_, "top_common") => top("all", |it| it.common),
        (_, "triangles") => sum("all", |it| it.common) / 2,
        (_, "clustering") => ratio(100, sum("all", |it| it.common), pairs("all")),
        (_, "knit_density") => ratio(100, sum("knit", |it| it.common), pairs("knit")),
        (_, "top_digits") => top("all", Seen::digits),
        (_, "knit_digits") => ratio(10, sum("knit", Seen::digits), size("knit")),
        (_, "other_digits") => ratio(10, sum("all", Seen::digits) - sum("knit", Seen::digits), all - size("knit")),
        (_, "level_by_common") => ratio(8, sum("all", |it| it.level * it.common), sum("all", |it| it.common)),
        (_, "level_by_calls") => ratio(8, sum("all", |it| it.level * it.digits()), sum("all", Seen::digits)),
        (_, "suspect_common") => {
            ratio(4, sum("all", |it| u64::from(it.is_suspect()) * it.common), count("all", Seen::is_suspect))
        }
        (_, "flagged_common") => sum("all", |it| u64::from(it.flagged) * it.common),
        (_, "unknit") => all - size("knit"),
        _ => panic!("there is no feature {name}"),
    }
}
