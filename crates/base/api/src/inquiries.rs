//! What analysts ask, to get from a number that looks odd to its ring and the reasons for its score.
//!
//! The terms are those of `docs/reference/scoring.md`. Where a shape depends on the program it is a parameter, and the
//! default is `fraud`'s.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most ids in one lookup.
pub const LOOKUP_IDS_MAX: usize = 10_000;
/// The most subscribers whose activities one request may ask for.
pub const ACTIVITY_IDS_MAX: usize = 256;

/// The most that the ids of one request for [`Neighbourhoods`] may come to, when multiplied by its limit.
pub const NEIGHBOURS_MAX: usize = 1 << 20;

/// A number that a person wrote, as the graph knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Number {
    /// The subscriber's id, whether or not it has any calls.
    pub id: u64,
}

/// Where a gateway reads national numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Region {
    /// A country's two-letter code, or `none` for padded ids. Without one, digits are ids as they stand.
    pub region: Option<String>,
}

/// The subscribers to look up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lookup {
    /// Up to 10,000 numbers.
    pub ids: Vec<u64>,
}

/// What a score says of one subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The subscriber's number.
    pub id: u64,
    /// The label of its community.
    #[schema(required = false)]
    pub community: u64,
    /// How close it is to known fraud, from 0 to 1000. Only `fraud` gives it.
    #[serde(default)]
    pub risk: u64,
    /// Its risk plus its share of its ring's score, from 0 to 1000.
    #[schema(required = false)]
    pub score: u64,
    /// Whether it is marked as known fraud.
    #[schema(required = false)]
    pub flagged: bool,
    /// Whether it is marked as known to be honest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cleared: bool,
    /// False for a hub under a model that does not score hubs. Its `score` is then 0, and says nothing.
    #[serde(default = "crate::yes", skip_serializing_if = "Clone::clone")]
    pub scored: bool,
}

/// The answer to a lookup. The lists keep the order of the ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Found<P = Profile> {
    /// Those that are in the graph.
    pub subscribers: Vec<P>,
    /// Those with no calls in the graph, and no flag.
    pub missing: Vec<u64>,
    /// Those of the missing that are cleared.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cleared: Vec<u64>,
}

/// The unflagged subscribers with the highest scores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Suspects<P = Profile> {
    /// Highest first, and then by number. Nobody who scores 0 is listed.
    pub suspects: Vec<P>,
}

/// Someone whom a subscriber has called, or been called by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contact<P = Profile> {
    /// Who.
    #[serde(flatten)]
    pub profile: P,
    /// The weight of the edge to this contact.
    pub calls_made: u32,
    /// The weight of the edge from this contact.
    pub calls_received: u32,
    /// The later time of the two edges, rounded down by less than `time_resolution_s`.
    pub last_call: u32,
}

/// A page of a subscriber's contacts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contacts<P = Profile> {
    /// How many contacts there are in all.
    pub degree: u64,
    /// In the order of their numbers.
    pub contacts: Vec<Contact<P>>,
    /// Pass this as `from` for the next page. It is null on the last.
    pub next: Option<u64>,
    /// How exact the times are. The latest call was at the time that is given, or less than so many seconds later.
    pub time_resolution_s: u32,
}

/// The contacts of many subscribers, without their results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Neighbourhoods {
    /// In the order of the ids, less those that are not in the graph.
    pub subscribers: Vec<Neighbourhood>,
}

/// One subscriber's contacts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Neighbourhood {
    /// The subscriber's number.
    pub id: u64,
    /// How many contacts it has in all.
    pub degree: u64,
    /// The lowest of their numbers, in order.
    pub contacts: Vec<u64>,
    /// For each of those, the calls both ways.
    pub calls: Vec<u64>,
    /// How many of those calls the subscriber made.
    pub calls_made: Vec<u32>,
}

/// What is kept of the fields of some subscribers' calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activities {
    /// In the order of the ids, less those that are not in the graph.
    pub subscribers: Vec<SubscriberActivity>,
}

/// One subscriber's activity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubscriberActivity {
    /// The subscriber's number.
    pub id: u64,
    /// The column `packed` of `export activity`, in hexadecimal. It is null if no call of the subscriber's has fields.
    pub packed: Option<String>,
    /// The other users of each handset that it shares. There are none unless a program reads shared handsets.
    pub shared_handsets: Vec<Vec<u64>>,
}

/// A ring's score, and what it is made of. `suspicion` gives only `score`, `size` and `flagged`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RingParts {
    /// `evidence × cohesion / 1000`.
    pub score: u64,
    /// `16000 × flagged / (16 × flagged + size + 32)`.
    #[serde(default)]
    pub evidence: u64,
    /// `1000 × inside / max(total, 32)`.
    #[serde(default)]
    pub cohesion: u64,
    /// How many members it has.
    pub size: u64,
    /// How many of them are flagged.
    pub flagged: u64,
    /// The strength of the members' live contacts with each other, counted at both ends.
    #[serde(default)]
    pub inside: u64,
    /// The strength of all their live contacts.
    #[serde(default)]
    pub total: u64,
}

/// A community's members, and the calls among them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Community<P = Profile, R = RingParts> {
    /// Its label, which can change while it lives on.
    pub label: u64,
    /// Null if it scores 0, and so is not on the ring list.
    pub ring: Option<R>,
    /// Highest score first, and then by number.
    pub members: Vec<P>,
    /// Whether there are more members than were asked for.
    pub truncated: bool,
    /// Every edge between two of the listed members, in order.
    pub edges: Vec<Edge>,
    /// How exact the times are. The latest call was at the time that is given, or less than so many seconds later.
    pub time_resolution_s: u32,
}

/// The calls from one subscriber to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Edge {
    /// The caller.
    pub src: u64,
    /// The callee.
    pub dst: u64,
    /// How many calls.
    pub weight: u32,
    /// The latest one's time, rounded down by less than `time_resolution_s`.
    pub time: u32,
}

/// What every score's explanation has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reasons {
    /// The subscriber's score.
    pub score: u64,
    /// False for a hub under a model that does not score hubs. Its `score` is then 0, and says nothing.
    #[serde(default = "crate::yes", skip_serializing_if = "Clone::clone")]
    pub scored: bool,
    /// What counted most, for or against, comes first. The points add up to the score.
    pub reasons: Vec<Reason>,
}

/// One thing that bears on a score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reason {
    /// The facts, in a plain sentence.
    pub text: String,
    /// How much they raised the score, or lowered it.
    pub points: i64,
    /// The contacts that they are about, the most telling first.
    pub contacts: Vec<u64>,
}

/// Why a score is what it is: `score = min(1000, risk + ring_share)`. Other programs than `fraud` give [`Reasons`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// Whose. Its `risk` is 1000 if it is flagged, and otherwise `4 × (exposure / max(total, 32))`.
    #[serde(flatten)]
    pub profile: Profile,
    /// The sum of its live contacts' `exposure`. A flagged subscriber has none, since contacts add nothing to its risk.
    #[schema(required = false)]
    pub exposure: u64,
    /// `ring.score × inside / max(total, 1)`.
    #[schema(required = false)]
    pub ring_share: u64,
    /// Its community, if that is on the ring list.
    pub ring: Option<RingParts>,
    /// The strength of its live contacts within its community.
    #[schema(required = false)]
    pub inside: u64,
    /// The strength of all its live contacts.
    #[schema(required = false)]
    pub total: u64,
    /// How many contacts it has.
    #[schema(required = false)]
    pub degree: u64,
    /// How many of those are live.
    #[schema(required = false)]
    pub live_ties: u64,
    /// The live contacts that contribute most: by `points`, and then by number.
    #[schema(required = false)]
    pub contributors: Vec<Contributor>,
    /// The same in sentences, whose points add up to the score.
    pub reasons: Vec<Reason>,
    /// How exact the times are. The latest call was at the time that is given, or less than so many seconds later.
    #[schema(required = false)]
    pub time_resolution_s: u32,
}

/// What one contact adds to a score.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Contributor {
    /// Who.
    #[serde(flatten)]
    pub contact: Contact,
    /// The contact's strength: 1 for a single call, and 2 for more.
    pub strength: u64,
    /// That strength times the contact's value, from 0 to 250, going into the last round of risk.
    pub exposure: u64,
    /// Its part of `risk` and `ring_share` together, before they are rounded down.
    pub points: f64,
}
