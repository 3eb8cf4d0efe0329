//! Communities and fraud-ring scores, line by line from their definition.

use std::cmp::Reverse;

use tidewater_model::VertexId;
use tidewater_model::hash::Map;

use crate::Snapshot;

/// Everything that the fraud program finds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fraud {
    /// One for each vertex.
    pub subscribers: Vec<Subscriber>,
    /// Every community that scores above 0, best first and then by label.
    pub rings: Vec<Ring>,
}

/// One vertex's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Subscriber {
    pub community: VertexId,
    pub risk: u64,
    pub score: u64,
    pub flagged: bool,
}

/// A community's score, and the sums over its members that the score comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Ring {
    pub label: VertexId,
    pub score: u64,
    pub size: u64,
    pub flagged: u64,
    pub inside: u64,
    pub total: u64,
}

/// A live contact, seen from one end.
struct LiveContact {
    other: usize,
    calls: u64,
}

impl LiveContact {
    fn level(&self) -> u32 {
        u64::BITS - self.calls.leading_zeros()
    }

    fn strength(&self) -> u64 {
        self.calls.min(2)
    }
}

/// Scores every subscriber and every ring.
pub fn fraud(graph: &Snapshot) -> Fraud {
    let contacts = graph.for_each_vertex(|v| live_contacts(graph, v));
    let total: Vec<u64> = graph.for_each_vertex(|v| contacts[v].iter().map(LiveContact::strength).sum());
    let community = communities(graph, &contacts);
    let inside: Vec<u64> = graph.for_each_vertex(|v| {
        contacts[v].iter().filter(|contact| community[contact.other] == community[v]).map(LiveContact::strength).sum()
    });
    let risk = risks(graph, &contacts, &total);

    let mut rings = Map::<VertexId, Ring>::default();
    for (v, &label) in community.iter().enumerate() {
        let ring = rings.entry(label).or_insert(Ring { label, ..Ring::default() });
        ring.size += 1;
        ring.flagged += u64::from(graph.flagged()[v]);
        ring.inside += inside[v];
        ring.total += total[v];
    }
    for ring in rings.values_mut() {
        let evidence = 16_000 * ring.flagged / (16 * ring.flagged + ring.size + 32);
        let cohesion = 1000 * ring.inside / ring.total.max(32);
        ring.score = evidence * cohesion / 1000;
    }

    let subscribers = graph.for_each_vertex(|v| Subscriber {
        community: community[v],
        risk: risk[v],
        score: (risk[v] + rings[&community[v]].score * inside[v] / total[v].max(1)).min(1000),
        flagged: graph.flagged()[v],
    });
    let mut rings: Vec<_> = rings.into_values().filter(|ring| ring.score > 0).collect();
    rings.sort_unstable_by_key(|ring| (Reverse(ring.score), ring.label));
    Fraud { subscribers, rings }
}

fn live_contacts(graph: &Snapshot, v: usize) -> Vec<LiveContact> {
    let degree = |v| graph.contacts(v).len();
    let contacts = graph.contacts(v).iter().map(|contact| LiveContact {
        other: contact.other(),
        calls: u64::from(contact.weight_out) + u64::from(contact.weight_in),
    });
    contacts
        .filter(|contact| {
            let busier = degree(v).max(degree(contact.other));
            busier <= 64 || (busier <= 1024 && contact.calls >= 3)
        })
        .collect()
}

fn communities(graph: &Snapshot, contacts: &[Vec<LiveContact>]) -> Vec<VertexId> {
    let ids = graph.vertices();
    let mut labels = graph.for_each_vertex(|v| {
        let highest = contacts[v].iter().map(LiveContact::level).max();
        let closest =
            contacts[v].iter().filter(|contact| Some(contact.level()) == highest).map(|contact| ids[contact.other]);
        closest.fold(ids[v], |best, id| if hash(id) < hash(best) { id } else { best })
    });
    for round in 2..=5 {
        labels = graph.for_each_vertex(|v| {
            let cast = contacts[v].iter().map(|contact| (labels[contact.other], contact.strength()));
            let winner = most_voted(cast.chain([(labels[v], 1)]).collect());
            if round == 4 && hash(winner) > hash(labels[v]) { labels[v] } else { winner }
        });
    }
    labels
}

fn most_voted(mut votes: Vec<(VertexId, u64)>) -> VertexId {
    votes.sort_unstable();
    let tallies =
        votes.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.iter().map(|vote| vote.1).sum::<u64>()));
    tallies.max_by_key(|&(label, tally)| (tally, Reverse(hash(label)))).expect("a vertex votes for its own label").0
}

fn risks(graph: &Snapshot, contacts: &[Vec<LiveContact>], total: &[u64]) -> Vec<u64> {
    let flagged = graph.flagged();
    let mut risk = graph.for_each_vertex(|v| if flagged[v] { 250 } else { 0 });
    for _ in 1..=3 {
        let around = |v: usize| contacts[v].iter().map(|contact| contact.strength() * risk[contact.other]).sum::<u64>();
        risk = graph.for_each_vertex(|v| if flagged[v] { 250 } else { around(v) / total[v].max(32) });
    }
    risk.into_iter().map(|quarter| 4 * quarter).collect()
}

/// SplitMix64, written out again so that a change to the engine's copy shows.
pub(crate) fn hash(id: VertexId) -> u64 {
    let mut z = id.wrapping_add(0x9E37_79B9_7F4A_7C15);
    z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ (z >> 31)
}
