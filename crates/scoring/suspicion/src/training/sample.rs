//! Taking a sample of a network that is too large to hold, in three readings of its calls.
//!
//! Calls that are drawn at random would lose the triangles, and a region would cut its rings. So the sample is of
//! *subjects*, each with all its calls and all its contacts' calls, which makes its first round exact and its later
//! ones nearly so. The subjects are some marked numbers, their contacts, and people at random. Each has a weight, so
//! that together they stand for the whole network. Everyone else in the sample is only someone's contact. A hub is a
//! subject with all its own calls, but not with its contacts'. With shared handsets, a fourth reading finds the
//! other users of the subjects' handsets, who then count as contacts do.

use std::collections::BTreeSet;

use tidewater_model::hash::{Map, mix};
use tidewater_model::{Edge, VertexId};
use tidewater_programs::{HANDSET_USERS_MAX, Prefixes};

use super::{ActivitiesBuilder, Evidence, Input};
use crate::standing::HUB_DEGREE;

/// One marked number is drawn for so many people at random. With its contacts, it makes about a dozen subjects.
const PEOPLE_PER_MARK: usize = 25;
/// A hub with more contacts is no subject. Some of its calls would not do, since a file's order may favour one kind.
const SUBJECT_DEGREE_MAX: usize = 8 * HUB_DEGREE;

impl Evidence {
    /// A sample with about `people` subjects at random, and half as many again around marks. `read` shows all the input
    /// to the function that it is given, and is called three or four times. The memory needed depends only on `people`.
    /// Fields count only if `fields` gives a builder of activities, and the model's costly ranges.
    pub fn sample<Error>(
        people: usize,
        [flagged, cleared]: [&[VertexId]; 2],
        mut fields: Option<(ActivitiesBuilder, &Prefixes)>,
        mut read: impl FnMut(&mut dyn FnMut(Input)) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let marks = BTreeSet::from_iter(flagged.iter().chain(cleared).copied());
        let (mut draw, mut random) = (MarkDraw::new(people.div_ceil(PEOPLE_PER_MARK)), LowestHashes::new(people));
        read(&mut |input| {
            let Input::Call(edge, _) = input else { return };
            [edge.src, edge.dst].into_iter().filter(|id| marks.contains(id)).for_each(|id| draw.enter(id));
            draw.contacts.add(edge);
            [edge.src, edge.dst].into_iter().for_each(|id| random.add(id));
        })?;
        let random_weight = (draw.share() / random.share()).max(1.0) as f32;
        let around_marks = draw.contacts;
        let mut weights = Map::from_iter(random.hashes.into_iter().map(|(_, id)| (id, random_weight)));
        weights.extend(around_marks.with_contacts().into_iter().map(|id| (id, 1.0)));
        // A mark has had its chance to be drawn, and must not have a second as a contact or at random.
        weights.retain(|id, _| !marks.contains(id) || around_marks.0.contains_key(id));

        let mut around_subjects = Contacts::of(weights.keys().copied());
        let mut users = HandsetUsers::default();
        read(&mut |input| {
            input.edge().into_iter().for_each(|edge| around_subjects.add(edge));
            if weights.contains_key(&input.caller()) {
                users.watch(input);
            }
        })?;
        if !users.0.is_empty() {
            read(&mut |input| users.add(input))?;
        }
        weights.retain(|id, _| around_subjects.0[id].len() <= SUBJECT_DEGREE_MAX);
        let near = around_subjects.with_contacts().into_iter().chain(users.0.into_values().flatten());
        let mut calls = Calls::of(near, weights.keys().copied());
        drop(around_subjects);
        read(&mut |input| {
            input.edge().into_iter().for_each(|edge| calls.add(edge));
            if let Some((activities, _)) = fields.as_mut().filter(|_| calls.room.contains_key(&input.caller())) {
                activities.add(input);
            }
        })?;

        let edges = calls.weights.into_iter().map(|((src, dst), weight)| Edge { src, dst, weight, time: 0 });
        let Self { network, sites, .. } = Self::new(edges.collect(), flagged, cleared).with_fields(fields);
        let weights = network.ids().iter().map(|id| weights.get(id).copied().unwrap_or(0.0)).collect();
        Ok(Self { network, weights: Some(weights), sites })
    }
}

/// A draw among the marked numbers that have calls, made while those are read. Marks outlast calls, so most may have none.
struct MarkDraw {
    size: usize,
    entered: BTreeSet<VertexId>,
    /// Those with the lowest hashes so far. One that stays has been here since its first call.
    drawn: BTreeSet<(u64, VertexId)>,
    contacts: Contacts,
}

impl MarkDraw {
    fn new(size: usize) -> Self {
        Self { size, entered: BTreeSet::new(), drawn: BTreeSet::new(), contacts: Contacts::of([]) }
    }

    fn enter(&mut self, id: VertexId) {
        if !self.entered.insert(id) {
            return;
        }
        self.drawn.insert((mix(!id), id));
        self.contacts.0.insert(id, BTreeSet::new());
        if self.drawn.len() > self.size
            && let Some((_, dropped)) = self.drawn.pop_last()
        {
            self.contacts.0.remove(&dropped);
        }
    }

    fn share(&self) -> f64 {
        if self.entered.is_empty() { 1.0 } else { self.drawn.len() as f64 / self.entered.len() as f64 }
    }
}

/// The contacts of some numbers, until one turns out to have too many to be a subject.
struct Contacts(Map<VertexId, BTreeSet<VertexId>>);

impl Contacts {
    fn of(ids: impl IntoIterator<Item = VertexId>) -> Self {
        Self(ids.into_iter().map(|id| (id, BTreeSet::new())).collect())
    }

    fn add(&mut self, Edge { src, dst, .. }: Edge) {
        for (own, other) in [(src, dst), (dst, src)] {
            if let Some(contacts) = self.0.get_mut(&own).filter(|contacts| contacts.len() <= SUBJECT_DEGREE_MAX) {
                contacts.insert(other);
            }
        }
    }

    /// Without the contacts of hubs. Some come more than once.
    fn with_contacts(&self) -> Vec<VertexId> {
        self.0.values().filter(|it| it.len() <= HUB_DEGREE).flatten().chain(self.0.keys()).copied().collect()
    }
}

/// The users of some handsets, until one turns out to have so many that it is junk.
#[derive(Default)]
struct HandsetUsers(Map<u64, BTreeSet<VertexId>>);

impl HandsetUsers {
    fn watch(&mut self, input: Input) {
        input.for_each_handset(|handset| _ = self.0.entry(handset).or_default());
    }

    fn add(&mut self, input: Input) {
        input.for_each_handset(|handset| {
            if let Some(users) = self.0.get_mut(&handset).filter(|users| users.len() <= HANDSET_USERS_MAX) {
                users.insert(input.caller());
            }
        });
    }
}

/// The calls of some numbers. Of a hub that is no subject, only enough are kept to show that it is one.
struct Calls {
    /// How many more contacts each number takes.
    room: Map<VertexId, usize>,
    weights: Map<(VertexId, VertexId), u32>,
}

impl Calls {
    fn of(ids: impl Iterator<Item = VertexId>, subjects: impl Iterator<Item = VertexId>) -> Self {
        let room = ids.map(|id| (id, HUB_DEGREE + 1)).chain(subjects.map(|id| (id, usize::MAX)));
        Self { room: room.collect(), weights: Map::default() }
    }

    fn add(&mut self, Edge { src, dst, weight, .. }: Edge) {
        let room = [src, dst].map(|id| self.room.get(&id).copied());
        if src == dst || room == [None, None] {
            return;
        }
        if !self.weights.contains_key(&(src, dst)) && !self.weights.contains_key(&(dst, src)) {
            if room.into_iter().flatten().all(|room| room == 0) {
                return;
            }
            for id in [src, dst] {
                self.room.entry(id).and_modify(|room| *room = room.saturating_sub(1));
            }
        }
        let calls = self.weights.entry((src, dst)).or_default();
        *calls = calls.saturating_add(weight);
    }
}

/// The numbers with the lowest hashes, which are a sample at random whatever their calls.
struct LowestHashes {
    hashes: BTreeSet<(u64, VertexId)>,
    count: usize,
    /// Every number whose hash is lower is in the sample.
    limit: u64,
}

impl LowestHashes {
    fn new(count: usize) -> Self {
        Self { hashes: BTreeSet::new(), count, limit: u64::MAX }
    }

    fn add(&mut self, id: VertexId) {
        if mix(id) < self.limit && self.hashes.insert((mix(id), id)) && self.hashes.len() > self.count {
            self.limit = self.hashes.pop_last().expect("one was just added").0;
        }
    }

    /// The share of all numbers that is in the sample.
    fn share(&self) -> f64 {
        self.limit as f64 / u64::MAX as f64
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Window;
    use tidewater_workload::{CallFields, Model, Share, World};

    use super::*;
    use crate::Network;
    use crate::features::CONTACT_FEATURES;
    use crate::model::Version;
    use crate::network::Rule;

    #[test]
    fn a_hub_is_a_subject_with_all_its_calls_or_not_at_all() {
        // As in a sorted file, the calls that a hub made come before those that it received.
        let call = |src, dst| Edge { src, dst, weight: 1, time: 0 };
        let of_hub = |hub: u64, each_way: u64| {
            let others = move |way: u64| (0..each_way).map(move |other| hub << 32 | way << 31 | other);
            others(0).map(move |dst| call(hub, dst)).chain(others(1).map(move |src| call(src, hub)))
        };
        let read = |visit: &mut dyn FnMut(Input)| {
            of_hub(1, 2_000).chain(of_hub(2, 5_000)).map(Input::from).for_each(visit);
            Ok::<_, ()>(())
        };
        let sample = Evidence::sample(2 * PEOPLE_PER_MARK, [&[1, 2], &[]], None, read).unwrap();
        assert_eq!(sample.network.ids()[..2], [1, 2]);
        assert_eq!((sample.weight(0), sample.network.links(0).len(), sample.weight(1)), (Some(1.0), 4_000, None));
    }

    #[test]
    fn marks_of_numbers_without_calls_change_nothing_about_the_subjects() {
        let read = |visit: &mut dyn FnMut(Input)| {
            (0..5_000).for_each(|src| visit(Edge { src, dst: (src + 1) % 5_000, weight: 1, time: 0 }.into()));
            Ok::<_, ()>(())
        };
        let flagged = Vec::from_iter((0..5_000).step_by(50));
        let subjects = |cleared: &[VertexId]| {
            let sample = Evidence::sample(10 * PEOPLE_PER_MARK, [&flagged, cleared], None, read).unwrap();
            let ids = sample.network.ids().iter().enumerate();
            Vec::from_iter(ids.filter_map(|(number, &id)| Some((id, sample.weight(number)?))))
        };
        let with_old_clearances = subjects(&Vec::from_iter(10_000..20_000));
        assert_eq!(with_old_clearances.iter().filter(|(id, _)| flagged.contains(id)).count(), 10);
        assert_eq!(with_old_clearances, subjects(&[]));
    }

    #[test]
    fn subjects_have_the_fields_and_the_shared_handsets_that_they_have_in_the_whole_network() {
        let fields = Some(CallFields { camouflage: None, time_zones: 1 });
        let world = World::new(Model { window: Some(7 * 86_400), fields, ..Model::new(40_000, 1) }).unwrap();
        let calls = Vec::from_iter(world.base_inserts(Share::WHOLE));
        let flags = world.flags(Share::WHOLE);
        let costly = "882".parse().unwrap();
        let builder = || ActivitiesBuilder::new(Window::new(7 * 86_400), world.base_end().unwrap());
        let read = |visit: &mut dyn FnMut(Input)| {
            calls.iter().for_each(|&(edge, fields)| visit(Input::Call(edge, fields)));
            Ok::<_, ()>(())
        };
        let sample = Evidence::sample(1_000, [&flags, &[]], Some((builder(), &costly)), read).unwrap();
        let mut all = builder();
        read(&mut |input| all.add(input)).unwrap();
        let whole = Evidence::new(calls.iter().map(|it| it.0).collect(), &flags, &[]).with_fields(Some((all, &costly)));

        let rule = Rule { notable: 0, version: Version::Four, suspects_round: None };
        let networks = [&sample.network, &whole.network].map(|network| (network, network.standings(|_| false)));
        let mut sharing = 0;
        for subject in (0..sample.network.ids().len()).filter(|&it| sample.weight(it).is_some()) {
            let [found, expected] = networks.each_ref().map(|(network, standings)| {
                let subscriber = network.ids().binary_search(&sample.network.ids()[subject]).unwrap();
                network.features(1, rule, subscriber, standings).unwrap()
            });
            assert_eq!(found[CONTACT_FEATURES..], expected[CONTACT_FEATURES..]);
            sharing += usize::from(sample.network.handset_mates(subject).next().is_some());
        }
        assert!(sharing > 30 && 2 * sample.network.activities() < whole.network.activities(), "{sharing}");
    }

    #[test]
    fn subjects_have_the_features_that_they_have_in_the_whole_network_and_stand_for_it() {
        let world = World::new(Model::new(100_000, 1)).unwrap();
        let (edges, flags) = (Vec::from_iter(world.base(Share::WHOLE)), world.flags(Share::WHOLE));
        let read = |visit: &mut dyn FnMut(Input)| {
            edges.iter().copied().map(Input::from).for_each(visit);
            Ok::<_, ()>(())
        };
        let sample = Evidence::sample(flags.len() * PEOPLE_PER_MARK / 2, [&flags, &[]], None, read).unwrap();
        let (part, whole) = (&sample.network, Network::new(edges, &flags, &[]));
        let standings = [part, &whole].map(|network| network.standings(|_| false));

        let subjects = Vec::from_iter((0..part.ids().len()).filter(|&it| sample.weight(it).is_some()));
        let rule = Rule { notable: 0, version: Version::Three, suspects_round: None };
        for &subject in &subjects {
            let in_whole = whole.ids().binary_search(&part.ids()[subject]).unwrap();
            assert_eq!(
                part.features(1, rule, subject, &standings[0]),
                whole.features(1, rule, in_whole, &standings[1])
            );
        }
        assert!(subjects.len() < 4_000 && sample.counts()[1] == flags.len().div_ceil(2));
        let weight: f32 = subjects.iter().filter_map(|&it| sample.weight(it)).sum();
        let share = weight / whole.ids().len() as f32;
        assert!((0.45..0.55).contains(&share), "half of the flags stand for {share} of the network");
    }
}
