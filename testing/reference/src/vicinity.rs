//! One subscriber's `suspicion`, from no more of the graph than it depends on.

use tidewater_model::hash::Map;
use tidewater_model::{Activity, VertexId};

use crate::common::CALLERS_MAX;
use crate::field_features::OtherUser;
use crate::suspicion::{Round, Seen, SeenFields, Size};
use crate::{Suspect, Trees};

const HUB_CONTACTS: usize = 1024;

/// The calls between a subscriber and one contact.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Calls {
    pub other: VertexId,
    pub made: u64,
    pub received: u64,
}

/// What must be learned before a result can be worked out any further. Each list is in order, with no repeats.
#[derive(Clone, Debug, Default)]
pub struct Unknowns {
    /// Subscribers whose number of contacts is needed.
    pub degrees: Vec<VertexId>,
    /// Subscribers whose contacts are needed. The only hubs among them are those whose own scores were asked for.
    pub contacts: Vec<VertexId>,
    /// Subscribers whose activities are needed. There are none unless [`Vicinity::with_fields`] was called.
    pub activities: Vec<VertexId>,
}

/// What has been learned of one subscriber's fields.
#[derive(Clone, Default)]
struct Fields {
    own: Option<Vec<u8>>,
    other_users: Vec<Vec<VertexId>>,
}

/// The part of a graph that has been learned so far, and the results that follow from it. Nobody in it is cleared.
///
/// A subscriber that a round does not score depends only on repeated contacts, which keeps the part small.
///
/// ```
/// use tidewater_reference::{Calls, Trees, Vicinity};
///
/// // Subscribers 0 and 1 call each other, and nobody else.
/// let trees = Trees::built_in();
/// let mut vicinity = Vicinity::new(&trees, |_| false);
/// while let Err(unknowns) = vicinity.results(&[0], trees.rounds()) {
///     unknowns.degrees.iter().for_each(|&id| vicinity.learn_degree(id, 1));
///     for id in unknowns.contacts {
///         vicinity.learn_contacts(id, vec![Calls { other: 1 - id, made: 1, received: 1 }]);
///     }
/// }
/// assert_eq!(vicinity.contacts_learned(), 2);
/// ```
pub struct Vicinity<'a, Flags> {
    trees: &'a Trees,
    rounds: Vec<Round<'a>>,
    reads_shared_handsets: bool,
    /// Whether calls have fields, and the trees read those.
    needs_fields: bool,
    fields: Map<VertexId, Fields>,
    is_flagged: Flags,
    degrees: Map<VertexId, usize>,
    /// Each list is in order of id.
    contacts: Map<VertexId, Vec<Calls>>,
    contacts_learned: usize,
    /// By round, from 1. `None` while a result waits for something in `unknowns`.
    results: Map<(usize, VertexId), Option<Suspect>>,
    unknowns: Unknowns,
}

impl<'a, Flags: Fn(VertexId) -> bool> Vicinity<'a, Flags> {
    /// One that knows no contacts yet.
    pub fn new(trees: &'a Trees, is_flagged: Flags) -> Self {
        Self {
            rounds: trees.each_round().collect(),
            trees,
            reads_shared_handsets: trees.reads_shared_handsets(),
            needs_fields: false,
            fields: Map::default(),
            is_flagged,
            degrees: Map::default(),
            contacts: Map::default(),
            contacts_learned: 0,
            results: Map::default(),
            unknowns: Unknowns::default(),
        }
    }

    /// The same for a graph whose calls may have fields.
    pub fn with_fields(self) -> Self {
        Self { needs_fields: self.trees.reads_fields(), ..self }
    }

    /// This is a subscriber's activity if it has one, and these are the other users of each handset that it shares.
    pub fn learn_activity(&mut self, id: VertexId, activity: Option<Activity<'_>>, other_users: Vec<Vec<VertexId>>) {
        let own = activity.map(|it| self.trees.see_activity(id, &it.into(), it.window().length()));
        let other_users = if self.reads_shared_handsets { other_users } else { Vec::new() };
        self.fields.insert(id, Fields { own, other_users });
    }

    /// A subscriber has so many contacts.
    pub fn learn_degree(&mut self, id: VertexId, degree: usize) {
        self.degrees.insert(id, degree);
    }

    /// These are all of a subscriber's contacts.
    pub fn learn_contacts(&mut self, id: VertexId, mut contacts: Vec<Calls>) {
        contacts.sort_unstable_by_key(|contact| contact.other);
        self.contacts_learned += contacts.len();
        self.degrees.insert(id, contacts.len());
        self.contacts.insert(id, contacts);
    }

    /// The length of all the lists that have been learned.
    pub fn contacts_learned(&self) -> usize {
        self.contacts_learned
    }

    /// Takes a subscriber's level after a round on trust. Later rounds' scores follow from that, but not their labels.
    pub fn assume_level(&mut self, id: VertexId, round: usize, level: u64) {
        self.results.insert((round, id), Some(Suspect { score: 64 * level, ..Suspect::unscored(id, 0) }));
    }

    /// Everyone whose level after a round has been worked out, with that level.
    pub fn levels(&self, round: usize) -> impl Iterator<Item = (VertexId, u64)> {
        let of_round = self.results.iter().filter(move |&(&(it, _), _)| it == round);
        of_round.filter_map(|(&(_, id), result)| Some((id, result.as_ref()?.level())))
    }

    /// Some subscribers' results after a round, or what to learn before asking again.
    pub fn results(&mut self, ids: &[VertexId], round: usize) -> Result<Vec<Suspect>, Unknowns> {
        let results = all(ids.iter().map(|&id| self.result(id, round)));
        self.results.retain(|_, result| result.is_some());
        results.ok_or_else(|| {
            let mut unknowns = std::mem::take(&mut self.unknowns);
            for list in [&mut unknowns.degrees, &mut unknowns.contacts, &mut unknowns.activities] {
                list.sort_unstable();
                list.dedup();
            }
            unknowns
        })
    }

    fn result(&mut self, id: VertexId, round: usize) -> Option<Suspect> {
        if round == 0 {
            return Some(Suspect::unscored(id, 0));
        }
        if let Some(&result) = self.results.get(&(round, id)) {
            return result;
        }
        let result = self.work_out(id, round);
        self.results.insert((round, id), result);
        result
    }

    /// A hub shows its contacts nothing, so their results do not depend on its own.
    fn shown(&mut self, id: VertexId, round: usize) -> Option<Suspect> {
        if round > 0 && self.degree(id)? > HUB_CONTACTS {
            Some(Suspect::unscored(id, 0))
        } else {
            self.result(id, round)
        }
    }

    fn work_out(&mut self, id: VertexId, round: usize) -> Option<Suspect> {
        let degree = self.degree(id)?;
        if degree > HUB_CONTACTS && !self.trees.scores_hubs() {
            return Some(Suspect::unscored(id, 0));
        }
        let fields = self.fields_of(id);
        let (contacts, own) = (self.contacts_of(id)?.to_vec(), self.result(id, round - 1));
        let fields = fields?;
        let see_users = |users: &Vec<VertexId>| all(users.iter().map(|&user| self.see_user(user, round)));
        let handsets = all(fields.other_users.iter().map(see_users));
        let repeated = contacts.iter().filter(|it| it.made + it.received >= 2);
        let repeated = all(repeated.map(|it| self.shown(it.other, round - 1)))?;
        let own = own?;
        let fields = SeenFields { own: fields.own.as_deref(), handsets: handsets? };
        let is_near =
            repeated.iter().any(|it| it.level() >= 5) || fields.handsets.iter().flatten().any(|it| it.suspect);
        if round > 1 && own.level() == 0 && !is_near {
            return Some(Suspect::unscored(id, 0));
        }
        let sharable = self.is_small(id)?.then_some(&contacts[..]);
        let seen = all(contacts.iter().map(|contact| self.see(contact, sharable, round - 1)))?;
        Some(self.rounds[round - 1].step(id, ((self.is_flagged)(id), sharable.is_some()), own, seen, &fields))
    }

    /// What a round sees of another user of a handset.
    fn see_user(&mut self, id: VertexId, round: usize) -> Option<OtherUser> {
        let suspect = round == self.rounds.len() && self.result(id, round - 1)?.level() >= 6;
        Some(OtherUser { flagged: (self.is_flagged)(id), suspect })
    }

    fn fields_of(&mut self, id: VertexId) -> Option<Fields> {
        let fields = if self.needs_fields { self.fields.get(&id).cloned() } else { Some(Fields::default()) };
        if fields.is_none() {
            self.unknowns.activities.push(id);
        }
        fields
    }

    /// What a subscriber sees of one contact, after a round. `contacts` are all of its own, unless it is large.
    fn see(&mut self, contact: &Calls, contacts: Option<&[Calls]>, round: usize) -> Option<Seen> {
        let (result, degree) = (self.shown(contact.other, round), self.degree(contact.other)?);
        let mut common = 0;
        let size = Size::new(degree, self.is_small(contact.other)?);
        if let Some(contacts) = contacts.filter(|_| size == Size::Small) {
            let is_shared = |id: &VertexId| contacts.binary_search_by_key(id, |it| it.other).is_ok();
            let shared = Vec::from_iter(self.contacts_of(contact.other)?.iter().map(|it| it.other).filter(is_shared));
            common = all(shared.into_iter().map(|third| self.is_small(third)))?.into_iter().map(u64::from).sum();
        }
        Some(Seen::new([contact.made, contact.received], common, size, (self.is_flagged)(contact.other), result?))
    }

    fn is_small(&mut self, id: VertexId) -> Option<bool> {
        let degree = self.degree(id)?;
        if degree <= CALLERS_MAX || degree > self.trees.small_contacts_max() {
            return Some(degree <= CALLERS_MAX);
        }
        Some(self.contacts_of(id)?.iter().filter(|it| it.received > 0).count() <= CALLERS_MAX)
    }

    fn degree(&mut self, id: VertexId) -> Option<usize> {
        let degree = self.degrees.get(&id).copied();
        if degree.is_none() {
            self.unknowns.degrees.push(id);
        }
        degree
    }

    fn contacts_of(&mut self, id: VertexId) -> Option<&[Calls]> {
        let contacts = self.contacts.get(&id);
        if contacts.is_none() {
            self.unknowns.contacts.push(id);
        }
        contacts.map(Vec::as_slice)
    }
}

/// Goes on past an item that is missing, so that one pass finds out as many unknowns as it can.
fn all<T>(items: impl Iterator<Item = Option<T>>) -> Option<Vec<T>> {
    Vec::from_iter(items).into_iter().collect()
}
