//! Why a score is what it is.
//!
//! A subscriber's risk comes from what its contacts held *before* the last round, and that is not published: it would
//! cost every superstep something, for the sake of a rare question. So those rounds are worked out again here, from the
//! subscriber's neighbourhood in the pinned graph. Risk never falls from one round to the next, so whoever ends at 0
//! was at 0 throughout, and the flagged never change. The walk stops at both, which keeps it small.

use std::collections::{BTreeSet, HashMap};

use tidewater_api::{Contributor, Explanation, Profile};
use tidewater_inquiry::{EXPLAINED_CONTACTS_MAX, Inquiry, InquiryError, time_resolution};
use tidewater_model::VertexId;
use tidewater_protocol::results::{Contact, VertexResult};

use crate::reasons::reasons;
use crate::rows::{RingRow, SubscriberRow};
use crate::scoring::{self, FLAGGED_RISK, HUB_DEGREE, RISK_ROUNDS, RISK_SCALE, SCORE_MAX, TOTAL_FLOOR};

/// The part of the graph that bears on one score.
#[derive(Default)]
struct Subgraph(HashMap<VertexId, Seen>);

struct Seen {
    result: VertexResult,
    profile: Profile,
    degree: usize,
    /// Empty unless the walk went on from here.
    contacts: Vec<Contact>,
}

/// Each subscriber's value after some round, where it is not 0.
type Values = HashMap<VertexId, u64>;

pub async fn explain(inquiry: &Inquiry, id: VertexId, limit: usize) -> Result<Explanation, InquiryError> {
    let subgraph = walk(inquiry, id).await?;
    let Seen { profile, degree, .. } = subgraph.0[&id];
    let ring = inquiry.ring(profile.community).await?.map(|summary| RingRow::from_row(summary).parts());
    let ring_score = ring.map_or(0, |ring| ring.score);
    let values = if profile.flagged { Values::new() } else { subgraph.values_after(RISK_ROUNDS - 1) };

    let total: u64 = subgraph.live_contacts(id).map(|(_, strength)| strength).sum();
    let (mut contributors, mut exposure, mut inside) = (Vec::new(), 0, 0);
    let live =
        Vec::from_iter(subgraph.live_contacts(id).map(|(contact, _)| (contact, &subgraph.0[&contact.id].result)));
    let described = inquiry.describe_contacts(id, &live, |result| profile_of(inquiry, result)).await?;
    for ((_, strength), contact) in subgraph.live_contacts(id).zip(described) {
        let its_exposure = strength * values.get(&contact.profile.id).unwrap_or(&0);
        let its_inside = if contact.profile.community == profile.community { strength } else { 0 };
        let points = points(its_exposure, ring_score * its_inside, total);
        contributors.push(Contributor { contact, strength, exposure: its_exposure, points });
        exposure += its_exposure;
        inside += its_inside;
    }

    let value = if profile.flagged { FLAGGED_RISK.into() } else { exposure / total.max(TOTAL_FLOOR) };
    let (risk, ring_share) = (RISK_SCALE * value, scoring::share_of_ring(ring_score, inside, total));
    if (risk, SCORE_MAX.min(risk + ring_share)) != (profile.risk, profile.score) {
        return Err(InquiryError::Inconsistent("the parts of a score do not add up to it"));
    }
    let (degree, live_ties) = (degree as u64, contributors.len() as u64);
    // The sort is stable, and contacts come in the order of their numbers.
    contributors.sort_by(|first, second| second.points.total_cmp(&first.points));
    let mut explanation = Explanation {
        profile,
        exposure,
        ring_share,
        ring,
        inside,
        total,
        degree,
        live_ties,
        contributors,
        reasons: Vec::new(),
        time_resolution_s: time_resolution(inquiry.pin()),
    };
    explanation.reasons = reasons(&explanation, limit);
    explanation.contributors.truncate(limit);
    add_clearances(inquiry, &mut explanation).await?;
    Ok(explanation)
}

/// The program takes no notice of clearances, so its rows do not have them.
async fn add_clearances(inquiry: &Inquiry, explanation: &mut Explanation) -> Result<(), InquiryError> {
    let contacts = explanation.contributors.iter_mut().map(|it| &mut it.contact.profile);
    let profiles = Vec::from_iter(contacts.chain([&mut explanation.profile]));
    let cleared = inquiry.pin().cleared_among(&Vec::from_iter(profiles.iter().map(|profile| profile.id))).await?;
    profiles.into_iter().for_each(|profile| profile.cleared = cleared.contains(&profile.id));
    Ok(())
}

/// Fetches the contacts of `origin`, and of everyone near enough to have passed it risk that they had not started with.
async fn walk(inquiry: &Inquiry, origin: VertexId) -> Result<Subgraph, InquiryError> {
    let mut subgraph = Subgraph::default();
    add_with_degrees(inquiry, &mut subgraph, vec![inquiry.find(origin).await?]).await?;
    let rounds = if subgraph.0[&origin].profile.flagged { 1 } else { RISK_ROUNDS };
    let mut frontier = if subgraph.0[&origin].degree > HUB_DEGREE { Vec::new() } else { vec![origin] };
    let mut contacts_read = 0;
    for _ in 0..rounds {
        contacts_read += frontier.iter().map(|id| subgraph.0[id].degree).sum::<usize>();
        if contacts_read > EXPLAINED_CONTACTS_MAX {
            let why =
                format!("this score rests on over {EXPLAINED_CONTACTS_MAX} contacts; ask for its ring or contacts");
            return Err(InquiryError::TooLarge(why));
        }
        let results = Vec::from_iter(frontier.iter().map(|id| &subgraph.0[id].result));
        let pages = inquiry.pin().contacts(&results, 0, HUB_DEGREE).await?;
        let met = pages.iter().flat_map(|page| &page.contacts).map(|contact| contact.id);
        let unseen: BTreeSet<_> = met.filter(|id| !subgraph.0.contains_key(id)).collect();
        for (&id, page) in frontier.iter().zip(pages) {
            subgraph.0.entry(id).and_modify(|seen| seen.contacts = page.contacts);
        }
        add_with_degrees(inquiry, &mut subgraph, inquiry.results_of(unseen.iter().copied().collect()).await?).await?;
        let has_gained_risk = |Profile { risk, flagged, .. }| risk > 0 && !flagged;
        frontier = unseen.into_iter().filter(|id| has_gained_risk(subgraph.0[id].profile)).collect();
    }
    Ok(subgraph)
}

/// Adds subscribers with their degrees, which decide whether they are live contacts.
async fn add_with_degrees(
    inquiry: &Inquiry,
    subgraph: &mut Subgraph,
    results: Vec<VertexResult>,
) -> Result<(), InquiryError> {
    let pages = inquiry.pin().contacts(&Vec::from_iter(&results), 0, 0).await?;
    for (result, page) in results.into_iter().zip(pages) {
        let profile = profile_of(inquiry, &result);
        subgraph.0.insert(result.id, Seen { result, profile, degree: page.degree, contacts: Vec::new() });
    }
    Ok(())
}

fn profile_of(inquiry: &Inquiry, result: &VertexResult) -> Profile {
    SubscriberRow::from_row(inquiry.row(result)).profile(result.id)
}

/// A contact's part of the risk plus its part of the ring's score. They are added as whole numbers and divided once:
/// two quotients would each be rounded, and contacts that are worth the same would not come out equal.
fn points(exposure: u64, ring_score_inside: u64, total: u64) -> f64 {
    let floored = total.max(TOTAL_FLOOR);
    (RISK_SCALE * exposure * total + ring_score_inside * floored) as f64 / (floored * total) as f64
}

impl Subgraph {
    /// Each with its strength.
    fn live_contacts(&self, id: VertexId) -> impl Iterator<Item = (&Contact, u64)> {
        let seen = &self.0[&id];
        seen.contacts.iter().filter_map(|contact| {
            let (calls, degree) = (contact.calls.total(), seen.degree.max(self.0[&contact.id].degree));
            scoring::is_live(calls, degree).then_some((contact, calls.min(2)))
        })
    }

    /// They are right for everyone within `RISK_ROUNDS - rounds` steps of the walk's origin.
    fn values_after(&self, rounds: usize) -> Values {
        let flagged = self.0.values().filter(|seen| seen.profile.flagged);
        let start: Values = flagged.map(|seen| (seen.profile.id, FLAGGED_RISK.into())).collect();
        (0..rounds).fold(start.clone(), |before, _| {
            let walked = self.0.iter().filter(|(_, seen)| !seen.contacts.is_empty());
            walked.map(|(&id, _)| (id, self.spread(id, &before))).chain(start.clone()).collect()
        })
    }

    fn spread(&self, id: VertexId, before: &Values) -> u64 {
        let (exposure, total) = self.live_contacts(id).fold((0, 0), |(exposure, total), (contact, strength)| {
            (exposure + strength * before.get(&contact.id).unwrap_or(&0), total + strength)
        });
        exposure / total.max(TOTAL_FLOOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contacts_that_are_worth_the_same_have_equal_points() {
        for total in TOTAL_FLOOR..=2 * HUB_DEGREE as u64 {
            assert_eq!(points(2, 16 * RISK_SCALE, total), points(18, 0, total), "of {total}");
        }
        assert_eq!(points(8, 30, 3), 11.0, "risk is diluted by the floor, and the ring's score is not");
    }
}
