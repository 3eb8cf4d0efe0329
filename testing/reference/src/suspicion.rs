//! The learned score, straight from `docs/reference/scoring.md` and a model's file.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tidewater_model::hash::mix;
use tidewater_model::{ActivityContents, Time, VertexId};

use crate::common::is_small;
use crate::field_features::{self, Caller, HANDSET_USERS_MAX, OtherUser};
use crate::{Snapshot, common_neighbours};

/// The trees of each round, as a model's file has them. Nothing here checks that the file is within bounds.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "File")]
pub struct Trees {
    version: u32,
    costly: String,
    rounds: Vec<Vec<Tree>>,
    /// The features of a subscriber's own activity that any tree asks about, in order.
    of_activity: Vec<String>,
}

#[derive(Deserialize)]
struct File {
    version: u32,
    #[serde(default)]
    costly: String,
    rounds: Vec<Vec<Tree>>,
}

impl From<File> for Trees {
    fn from(File { version, costly, rounds }: File) -> Self {
        let trees = Self { version, costly, rounds, of_activity: Vec::new() };
        let of_activity = trees.names().into_iter().filter(|name| field_features::is_of_activity(name));
        Self { of_activity: of_activity.cloned().collect(), ..trees }
    }
}

#[derive(Clone, Debug, Deserialize)]
struct Tree {
    fields: Option<bool>,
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
        Self::parse(include_str!("../../../crates/scoring/suspicion/default-model.json"))
            .expect("the built-in model is well formed")
    }

    /// How many rounds there are.
    pub fn rounds(&self) -> usize {
        self.rounds.len()
    }

    /// Whether subscribers with over 1,024 contacts have a score.
    pub fn scores_hubs(&self) -> bool {
        self.version >= 4
    }

    /// A subscriber with more contacts is large, however few have called it.
    pub(crate) fn small_contacts_max(&self) -> usize {
        if self.version >= 4 { 255 } else { 64 }
    }

    /// Whether any score depends on the fields of calls.
    pub fn reads_fields(&self) -> bool {
        let has_audience = self.rounds.iter().flatten().any(|tree| tree.fields.is_some());
        has_audience || !self.of_activity.is_empty() || self.reads_shared_handsets()
    }

    pub(crate) fn reads_shared_handsets(&self) -> bool {
        self.names().iter().any(|name| field_features::of_handsets(name, &[]).is_some())
    }

    /// What the trees see of an activity that is not empty, for [`SeenFields::own`].
    pub(crate) fn see_activity(&self, id: VertexId, activity: &ActivityContents, window: Time) -> Vec<u8> {
        let caller = Caller { id, activity, window, costly: &self.costly };
        self.of_activity.iter().filter_map(|name| caller.feature(name)).map(|value| value as u8).collect()
    }

    pub(crate) fn each_round(&self) -> impl Iterator<Item = Round<'_>> {
        self.rounds.iter().enumerate().map(|(index, trees)| Round {
            version: self.version,
            is_first: index == 0,
            forests: [false, true].map(|has_fields| Forest::new(trees, has_fields, &self.of_activity)),
        })
    }

    fn names(&self) -> BTreeSet<&String> {
        self.rounds.iter().flatten().flat_map(|tree| &tree.splits).map(|(name, _)| name).collect()
    }
}

/// What a round sees of one subscriber's fields.
#[derive(Default)]
pub(crate) struct SeenFields<'a> {
    /// `None` without an activity.
    pub own: Option<&'a [u8]>,
    /// The other users of each handset that it shares.
    pub handsets: Vec<Vec<OtherUser>>,
}

/// What the score says of one subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Suspect {
    pub community: VertexId,
    pub score: u64,
    /// Its level before the round that gave this score.
    pub earlier_level: u64,
    /// The label that it passes on, if it is a bridge.
    pub passed: Option<VertexId>,
}

impl Suspect {
    pub(crate) fn unscored(id: VertexId, earlier_level: u64) -> Self {
        Self { community: id, score: 0, earlier_level, passed: None }
    }

    pub(crate) fn level(self) -> u64 {
        if self.score < 192 { 0 } else { self.score / 64 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Size {
    Small,
    Busy,
    Hub,
}

impl Size {
    pub(crate) fn new(degree: usize, is_small: bool) -> Self {
        match degree {
            _ if is_small => Self::Small,
            ..=1024 => Self::Busy,
            _ => Self::Hub,
        }
    }
}

/// What a subscriber sees of one contact.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    made: bool,
    received: bool,
    calls: u64,
    common: u64,
    size: Size,
    flagged: bool,
    level: u64,
    community: VertexId,
    passed: Option<VertexId>,
}

impl Seen {
    pub(crate) fn new([made, received]: [u64; 2], common: u64, size: Size, flagged: bool, last: Suspect) -> Self {
        Self {
            made: made > 0,
            received: received > 0,
            calls: made + received,
            common: common.min(31),
            size,
            flagged,
            level: if size == Size::Hub { 0 } else { last.level() },
            community: last.community,
            passed: last.passed,
        }
    }

    /// Inlined, a kind that is written out costs no comparison of names.
    #[inline(always)]
    fn is(&self, kind: &str) -> bool {
        let is_warm = (self.made && self.received) || self.calls >= 3;
        match kind {
            "all" => true,
            "mutual" => self.made && self.received,
            "closed" => self.common > 0,
            "suspect" => self.is_suspect(),
            "warm" => is_warm,
            "knit" => self.common >= 2,
            "tight" => self.common >= 4,
            "heavy" => self.calls >= 8,
            "open" => is_warm && self.common == 0,
            "cold_out" => !is_warm && self.made,
            "cold_in" => !is_warm && self.received,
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

/// Where a feature comes from.
#[derive(Clone, Copy)]
enum Source {
    Contacts,
    /// With its place in [`SeenFields::own`].
    Activity(usize),
    Handsets,
}

/// The trees of one round that one subscriber is put through, with each feature that they ask about named once.
struct Forest<'a> {
    trees: Vec<&'a Tree>,
    names: Vec<(&'a String, Source)>,
    /// For each split of each tree, where its feature is among the names.
    places: Vec<Vec<usize>>,
}

impl<'a> Forest<'a> {
    fn new(trees: &'a [Tree], has_fields: bool, of_activity: &[String]) -> Self {
        let trees = Vec::from_iter(trees.iter().filter(|tree| tree.fields.is_none_or(|needed| needed == has_fields)));
        let mut names: Vec<_> = trees.iter().flat_map(|tree| &tree.splits).map(|(name, _)| name).collect();
        names.sort_unstable();
        names.dedup();
        let place = |(name, _): &(String, u64)| names.partition_point(|other| *other < name);
        let places = trees.iter().map(|tree| tree.splits.iter().map(place).collect()).collect();
        let source = |name: &String| match of_activity.binary_search(name) {
            Ok(place) => Source::Activity(place),
            Err(_) if field_features::of_handsets(name, &[]).is_some() => Source::Handsets,
            Err(_) => Source::Contacts,
        };
        Self { trees, names: names.into_iter().map(|name| (name, source(name))).collect(), places }
    }

    fn points(&self, value: impl Fn(&str, Source) -> u64) -> i64 {
        let values: Vec<_> = self.names.iter().map(|&(name, source)| value(name, source)).collect();
        let points = self.trees.iter().zip(&self.places).map(|(tree, places)| {
            let answers = tree.splits.iter().zip(places).map(|((_, limit), &place)| values[place] > *limit);
            tree.leaves[answers.fold(0, |leaf, answer| 2 * leaf + usize::from(answer))]
        });
        points.sum()
    }
}

pub(crate) struct Round<'a> {
    version: u32,
    is_first: bool,
    /// For subscribers without an activity, and for those with one.
    forests: [Forest<'a>; 2],
}

impl Round<'_> {
    /// The result of a subscriber that is not cleared, given its own result in the round before and all its contacts.
    pub(crate) fn step(
        &self,
        id: VertexId,
        (flagged, is_small): (bool, bool),
        last: Suspect,
        mut seen: Vec<Seen>,
        fields: &SeenFields,
    ) -> Suspect {
        let is_hub = seen.len() > 1024;
        if is_hub {
            seen = stand_in(last.level(), &seen);
        }
        if seen.iter().filter(|it| it.size != Size::Small).count() > 128 {
            for contact in seen.iter_mut().filter(|it| it.size != Size::Small) {
                *contact = Seen { size: Size::Busy, flagged: false, level: 0, ..*contact };
            }
        }
        let mut next = Suspect::unscored(id, last.level());
        let is_due = self.is_first || last.level() > 0 || seen.iter().any(|it| it.level >= 5 && it.calls >= 2);
        if is_due || fields.handsets.iter().flatten().any(|user| user.suspect) {
            let points = self.forests[usize::from(fields.own.is_some())].points(|name, source| match source {
                Source::Contacts => byte(feature(name, flagged, last.level(), &seen)).min(limit(self.version, name)),
                Source::Activity(place) => fields.own.map_or(0, |own| own[place].into()),
                Source::Handsets => field_features::of_handsets(name, &fields.handsets).unwrap_or(0),
            });
            let sum = 500 + points;
            next.score = if sum > 800 { 800 + (sum - 800) / 4 } else { sum }.clamp(0, 1000) as u64;
        }
        let close = || seen.iter().filter(|it| it.is_suspect() && (it.common > 0 || it.is("warm")));
        if next.level() >= 6 && !is_hub {
            let passed = seen.iter().filter(|it| it.is("warm")).filter_map(|it| it.passed);
            let labels = close().map(|it| it.community).chain(passed).chain([last.community]);
            next.community = labels.min_by_key(|&label| mix(label)).expect("it has a label of its own");
        } else if self.version >= 5 && is_small {
            let warm = close().filter(|it| it.is("warm")).count();
            if warm >= 2 && 2 * warm >= seen.len() {
                next.passed = close().map(|it| it.community).min_by_key(|&label| mix(label));
            }
        }
        next
    }
}

/// The contacts by which a hub at this level is scored.
fn stand_in(level: u64, seen: &[Seen]) -> Vec<Seen> {
    let mut classes = BTreeMap::<_, (Seen, u64)>::new();
    for it in seen {
        let ties = (it.made, it.received, it.is("warm"), it.digits());
        let standing = (it.size, it.flagged, it.level);
        classes.entry((ties, standing)).or_insert((*it, 0)).1 += 1;
    }
    let all = seen.len() as u64;
    let close = seen.iter().filter(|it| it.calls >= 4).count() as u64;
    let mut kept = Vec::new();
    for (contact, count) in classes.into_values() {
        let share = |part: u64, whole: u64| (2 * count * part + whole) / (2 * whole);
        let least = if contact.calls >= 4 { share(close.min(64), close) } else { 0 };
        kept.extend(vec![contact; share(1024, all).max(least) as usize]);
    }
    kept.iter_mut().filter(|it| it.size == Size::Hub && it.calls >= 4).for_each(|it| it.level = level);
    kept
}

/// Each vertex's community and score.
pub fn suspicion(graph: &Snapshot, trees: &Trees) -> Vec<Suspect> {
    let common = common_neighbours(graph, trees.small_contacts_max());
    let size = |v| Size::new(graph.contacts(v).len(), is_small(graph, v, trees.small_contacts_max()));
    let sizes = graph.for_each_vertex(size);
    let mut last = graph.for_each_vertex(|v| Suspect::unscored(graph.vertices()[v], 0));
    let activity = |v: usize| graph.activities().get(&graph.vertices()[v]);
    let own = graph.for_each_vertex(|v| Some(trees.see_activity(graph.vertices()[v], activity(v)?, graph.window()?)));
    let handsets = |v: usize| activity(v).into_iter().flat_map(crate::activity::handsets);
    let mut users = BTreeMap::<u64, Vec<usize>>::new();
    if trees.reads_shared_handsets() {
        (0..own.len()).for_each(|v| handsets(v).for_each(|handset| users.entry(handset).or_default().push(v)));
        users.retain(|_, users| (2..=HANDSET_USERS_MAX).contains(&users.len()));
    }
    for (round, number) in trees.each_round().zip(1..) {
        last = graph.for_each_vertex(|v| {
            if graph.cleared()[v] || graph.contacts(v).len() > 1024 && !trees.scores_hubs() {
                return Suspect::unscored(graph.vertices()[v], 0);
            }
            let see = |(contact, &common): (&crate::snapshot::Contact, &u8)| {
                let (calls, other) = ([contact.weight_out, contact.weight_in].map(u64::from), contact.other());
                Seen::new(calls, common.into(), sizes[other], graph.flagged()[other], last[other])
            };
            let seen = graph.contacts(v).iter().zip(common.of(v)).map(see).collect();
            let see_user = |&user: &usize| OtherUser {
                flagged: graph.flagged()[user],
                suspect: number == trees.rounds() && last[user].level() >= 6,
            };
            let others = |users: &Vec<usize>| users.iter().filter(|&&user| user != v).map(see_user).collect();
            let handsets = handsets(v).filter_map(|handset| users.get(&handset)).map(others).collect();
            let fields = SeenFields { own: own[v].as_deref(), handsets };
            round.step(graph.vertices()[v], (graph.flagged()[v], sizes[v] == Size::Small), last[v], seen, &fields)
        });
    }
    last
}

/// The ring list, as label, score, size and flagged members, given what [`suspicion`] found.
pub(crate) fn rings(graph: &Snapshot, found: &[Suspect]) -> Vec<[u64; 4]> {
    let mut by_label = BTreeMap::<VertexId, Vec<(u64, bool)>>::new();
    for (v, suspect) in found.iter().enumerate().filter(|&(v, it)| it.level() >= 6 && graph.contacts(v).len() <= 1024) {
        by_label.entry(suspect.community).or_default().push((suspect.score, graph.flagged()[v]));
    }
    let mut rings = Vec::new();
    for (label, members) in by_label.into_iter().filter(|(_, members)| members.len() >= 3) {
        let (size, flagged) = (members.len() as u64, members.iter().filter(|(_, flagged)| *flagged).count() as u64);
        rings.push([label, members.iter().map(|(score, _)| score).sum::<u64>() / (size + 1), size, flagged]);
    }
    rings.sort_by_key(|&[label, score, ..]| (Reverse(score), label));
    rings
}

/// The most that a model of this version sees of a feature.
fn limit(version: u32, name: &str) -> u64 {
    let is_capped = match name.strip_suffix(".contacts") {
        Some(kind) => ["all", "warm", "heavy", "open", "cold_out"].contains(&kind),
        None => ["warm_out", "unknit", "unclosed", "unsuspected"].contains(&name),
    };
    if version >= 4 && is_capped { 128 } else { 255 }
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
        (_, "hubs") => count("all", |it| it.size == Size::Hub),
        (_, "busy") => count("all", |it| it.size == Size::Busy),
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
        (_, "flagged_top_common") => top("all", |it| u64::from(it.flagged) * it.common),
        (_, "unknit") => all - size("knit"),
        (_, "unclosed") => all - size("closed"),
        (_, "repeated_share") => ratio(100, count("all", |it| it.calls >= 2), all),
        (_, "unknit_mutual_share") => ratio(100, count("mutual", |it| !it.is("knit")), all - size("knit")),
        (_, "cold_out_to_unclosed") => ratio(100, size("cold_out"), all - size("closed")),
        (_, "busy_and_warm") => count("warm", |it| it.size == Size::Busy),
        (_, "mean_digits") => ratio(10, sum("all", Seen::digits), all),
        (_, "warm_levels") => sum("warm", |it| it.level),
        (_, "second_level") => {
            let mut levels =
                Vec::from_iter(seen.iter().filter(|it| it.is("warm") || it.is("closed")).map(|it| it.level));
            levels.sort_unstable();
            levels.into_iter().nth_back(1).unwrap_or(0)
        }
        (_, "sure_suspects") => count("all", |it| it.level >= 9),
        (_, "unsuspected") => all - size("suspect"),
        (_, "suspect_share") => ratio(100, size("suspect"), all),
        (_, "suspect_out_share") => ratio(100, count("suspect", |it| it.made), size("suspect")),
        (_, "suspect_digits") => ratio(10, sum("suspect", Seen::digits), size("suspect")),
        (_, "suspect_density") => ratio(100, sum("suspect", |it| it.common), pairs("suspect")),
        (_, "other_common") => {
            ratio(8, sum("all", |it| u64::from(!it.is_suspect()) * it.common), all - size("suspect"))
        }
        _ => panic!("there is no feature {name}"),
    }
}
