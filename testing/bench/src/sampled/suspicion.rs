//! The sample for `suspicion`, in two parts.
//!
//! A few subscribers are worked out through every round, from contacts and flags alone. That also gives the level with
//! which many of their contacts went into the last round, which the cluster publishes. Many more have only the last round
//! worked out again, from their contacts' published levels.

use tidewater_model::{Activity, VertexId};
use tidewater_reference::{Calls, Suspect, Trees, Vicinity};

use super::{Answers, BUSY_CONTACTS, Checked, HUB_CONTACTS, Neighbourhood, Row, Sampler, SubscriberActivity};
use crate::Error;

pub(super) const NAME: &str = "suspicion";

/// A subscriber is given up once this many contacts have been read for it, which take about a gigabyte.
const CONTACTS_MAX: usize = 24_000_000;
/// For each subscriber that is worked out in full, this many have their last round checked.
const LAST_ROUNDS_EACH: u32 = 16;
/// A hub's score depends on all its contacts, so only hubs with at most so many are checked,
const HUB_CONTACTS_MAX: u64 = 16_384;
/// and at most so many of those.
const HUBS_MAX: usize = 64;

pub(super) async fn check(
    sampler: &Sampler,
    cluster: &impl Answers,
    trees: &Trees,
    count: u32,
    checked: &mut Checked,
) -> Result<(), Error> {
    check_all_rounds(sampler, cluster, trees, (count, CONTACTS_MAX), checked).await?;
    check_last_round(sampler, cluster, trees, count * LAST_ROUNDS_EACH, checked).await?;
    checked.unverified.push("The ring list of `suspicion`, since a ring depends on all its members.".into());
    if sampler.world.model().fields.is_some() && trees.reads_fields() {
        let trusted = "The activities and the users of each handset, which the sample reads from the cluster.";
        checked.unverified.push(trusted.into());
    }
    Ok(())
}

fn vicinity<'a>(sampler: &Sampler, trees: &'a Trees) -> Vicinity<'a, impl Fn(VertexId) -> bool> {
    let vicinity = Vicinity::new(trees, |id| sampler.is_flagged(id));
    if sampler.world.model().fields.is_some() { vicinity.with_fields() } else { vicinity }
}

async fn check_all_rounds(
    sampler: &Sampler,
    cluster: &impl Answers,
    trees: &Trees,
    (count, contacts_max): (u32, usize),
    checked: &mut Checked,
) -> Result<(), Error> {
    let chosen = cluster.neighbourhoods(&sampler.choose(count), 0).await?;
    let (mut scores, mut levels, mut contacts) = (Vec::new(), Vec::new(), 0);
    for &Neighbourhood { id, .. } in chosen.iter().filter(|it| it.degree <= HUB_CONTACTS_MAX) {
        let mut vicinity = vicinity(sampler, trees);
        if let Some(results) = work_out(&mut vicinity, cluster, &[id], trees.rounds(), contacts_max).await? {
            let (row, expected) = (cluster.rows(NAME, &[id]).await?[0], results[0]);
            let found = Suspect { community: row.community, score: row.score, earlier_level: row.level, ..expected };
            ensure(found == expected && row.flagged == sampler.is_flagged(id), &row, &expected)?;
            scores.push(expected.score);
        }
        let (ids, expected): (Vec<_>, Vec<_>) = vicinity.levels(trees.rounds() - 1).unzip();
        for (row, level) in cluster.rows(NAME, &ids).await?.iter().zip(expected) {
            ensure(row.level == level, row, &format_args!("level {level}"))?;
            levels.push(level);
        }
        contacts += vicinity.contacts_learned();
    }
    if !scores.is_empty() {
        checked.verified.push(format!(
            "The scores and communities of {} and the levels of {} are the reference's, through all {} rounds of \
             `suspicion` on the {contacts} contacts around them.",
            tell(&scores),
            tell(&levels),
            trees.rounds()
        ));
    }
    if scores.len() < chosen.len() || chosen.is_empty() {
        checked.unverified.push(format!(
            "The earlier rounds of `suspicion` for {} of {} subscribers, who depend on over {contacts_max} contacts each, \
             or have over {HUB_CONTACTS_MAX} of their own.",
            chosen.len() - scores.len(),
            chosen.len()
        ));
    }
    Ok(())
}

async fn check_last_round(
    sampler: &Sampler,
    cluster: &impl Answers,
    trees: &Trees,
    count: u32,
    checked: &mut Checked,
) -> Result<(), Error> {
    // A fraudster's contacts include the rest of the ring, which gives many more scores above 0.
    let mut met =
        cluster.neighbourhoods(&with_contacts(cluster, &sampler.choose(count), HUB_CONTACTS).await?, 0).await?;
    met.sort_unstable_by_key(|it| it.id);
    let hubs = Vec::from_iter(met.extract_if(.., |it| it.degree > HUB_CONTACTS));
    let checked_hubs = Vec::from_iter(hubs.iter().filter(|it| it.degree <= HUB_CONTACTS_MAX).take(HUBS_MAX));
    let ids = Vec::from_iter(met.iter().chain(checked_hubs.iter().copied()).map(|it| it.id));
    let mut vicinity = vicinity(sampler, trees);
    for row in cluster.rows(NAME, &with_contacts(cluster, &ids, HUB_CONTACTS_MAX).await?).await? {
        vicinity.assume_level(row.id, trees.rounds() - 1, row.level);
    }
    let results = work_out(&mut vicinity, cluster, &ids, trees.rounds(), usize::MAX).await?.unwrap_or_default();
    let scores = Vec::from_iter(results.iter().map(|result| result.score));
    for (row, &score) in cluster.rows(NAME, &ids).await?.iter().zip(&scores) {
        ensure(row.score == score && row.flagged == sampler.is_flagged(row.id), row, &format_args!("score {score}"))?;
    }
    checked.verified.push(format!(
        "The scores of {}, {} of them hubs, are what the reference makes of their contacts' published levels.",
        tell(&scores),
        checked_hubs.len()
    ));
    if checked_hubs.len() < hubs.len() {
        checked.unverified.push(format!(
            "The scores of {} more hubs, since a sample takes {HUBS_MAX} with up to {HUB_CONTACTS_MAX} contacts.",
            hubs.len() - checked_hubs.len()
        ));
    }
    Ok(())
}

/// Those of some subscribers that are in the graph, and the contacts of those that have at most so many.
async fn with_contacts(cluster: &impl Answers, ids: &[VertexId], degree_max: u64) -> Result<Vec<VertexId>, Error> {
    let degrees = cluster.neighbourhoods(ids, 0).await?;
    let scored = Vec::from_iter(degrees.iter().filter(|it| it.degree <= degree_max).map(|it| it.id));
    let contacts = whole_lists(cluster, &scored).await?.into_iter().flat_map(|list| list.contacts);
    let mut ids = Vec::from_iter(degrees.iter().map(|it| it.id).chain(contacts));
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}

/// Reads what some subscribers' results depend on, unless that is more than so many contacts.
async fn work_out(
    vicinity: &mut Vicinity<'_, impl Fn(VertexId) -> bool>,
    cluster: &impl Answers,
    ids: &[VertexId],
    round: usize,
    contacts_max: usize,
) -> Result<Option<Vec<Suspect>>, Error> {
    loop {
        let unknowns = match vicinity.results(ids, round) {
            Ok(results) => return Ok(Some(results)),
            Err(unknowns) => unknowns,
        };
        let degrees = cluster.neighbourhoods(&unknowns.degrees, 0).await?;
        ensure_all(&degrees, &unknowns.degrees)?;
        degrees.iter().for_each(|it| vicinity.learn_degree(it.id, it.degree as usize));
        learn_activities(vicinity, cluster, &unknowns.activities).await?;
        // One step of the walk can multiply the contacts tenfold, so the limit is watched as they come.
        for ids in unknowns.contacts.chunks(100_000) {
            let lists = whole_lists(cluster, ids).await?;
            ensure_all(&lists, ids)?;
            for Neighbourhood { id, contacts, calls, calls_made, .. } in lists {
                let calls = calls.into_iter().zip(calls_made.into_iter().map(u64::from));
                let contact = |(other, (calls, made))| Calls { other, made, received: calls - made };
                vicinity.learn_contacts(id, contacts.into_iter().zip(calls).map(contact).collect());
            }
            if vicinity.contacts_learned() > contacts_max {
                return Ok(None);
            }
        }
    }
}

async fn learn_activities(
    vicinity: &mut Vicinity<'_, impl Fn(VertexId) -> bool>,
    cluster: &impl Answers,
    ids: &[VertexId],
) -> Result<(), Error> {
    for ids in ids.chunks(100_000) {
        let callers = cluster.activities(ids).await?;
        ensure_all(&callers, ids)?;
        for SubscriberActivity { id, packed, shared_handsets } in callers {
            let unreadable = || Error::Wrong(format!("the activity of {id} cannot be read"));
            let bytes = packed.map(hex::decode).transpose().map_err(|_| unreadable())?;
            let activity = bytes.as_deref().map(|bytes| Activity::from_exported(id, bytes).ok_or_else(unreadable));
            vicinity.learn_activity(id, activity.transpose()?, shared_handsets);
        }
    }
    Ok(())
}

/// All the contacts of some subscribers with at most [`HUB_CONTACTS_MAX`]. A request for short lists can name ten times as many.
async fn whole_lists(cluster: &impl Answers, ids: &[VertexId]) -> Result<Vec<Neighbourhood>, Error> {
    let mut lists = cluster.neighbourhoods(ids, BUSY_CONTACTS).await?;
    for limit in [HUB_CONTACTS, HUB_CONTACTS_MAX] {
        let cut_short = lists.extract_if(.., |list| list.degree > list.contacts.len() as u64);
        let ids = Vec::from_iter(cut_short.map(|list| list.id));
        lists.extend(cluster.neighbourhoods(&ids, limit).await?);
    }
    Ok(lists)
}

fn ensure_all<T>(found: &[T], contacts: &[VertexId]) -> Result<(), Error> {
    match contacts.len() - found.len() {
        0 => Ok(()),
        missing => Err(Error::Wrong(format!("it lists {missing} contacts who are not in its graph"))),
    }
}

fn ensure(is_right: bool, row: &Row, expected: &impl std::fmt::Debug) -> Result<(), Error> {
    if is_right { Ok(()) } else { Err(Error::Wrong(format!("it has {row:?} where the reference has {expected:?}"))) }
}

fn tell(values: &[u64]) -> String {
    format!("{} subscribers ({} above 0)", values.len(), values.iter().filter(|&&value| value > 0).count())
}

#[cfg(test)]
mod tests {
    use tidewater_reference::suspicion;
    use tidewater_workload::Model;

    use super::super::tests::Held;
    use super::*;

    /// A graph whose results are right.
    fn scored(model: Model, trees: &Trees) -> (Held, Sampler) {
        let (mut held, sampler) = Held::after_a_stream(model);
        let results = held.graph.vertices().iter().zip(suspicion(&held.graph, trees)).map(|(&id, it)| {
            let Suspect { community, score, earlier_level: level, .. } = it;
            Row { id, community, score, flagged: sampler.is_flagged(id), level, risk: 0 }
        });
        held.rows = results.collect();
        (held, sampler)
    }

    #[tokio::test]
    async fn a_hubs_right_score_passes_and_a_wrong_one_does_not() {
        let (trees, mut checked) = (Trees::built_in(), Checked::default());
        let (mut held, sampler) = scored(Model::new(40_000, 5), &trees);
        check_last_round(&sampler, &held, &trees, 16, &mut checked).await.unwrap();
        assert!(!checked.verified[0].contains(", 0 of them hubs"), "{checked:?}");

        let degrees = held.neighbourhoods(held.graph.vertices(), 0).await.unwrap();
        held.rows
            .iter_mut()
            .zip(degrees)
            .filter(|(_, it)| it.degree > HUB_CONTACTS)
            .for_each(|(row, _)| row.score += 1);
        assert!(matches!(check_last_round(&sampler, &held, &trees, 16, &mut checked).await, Err(Error::Wrong(_))));
    }

    #[tokio::test]
    async fn the_whole_graphs_results_pass_and_a_wrong_column_does_not() {
        let (trees, mut checked) = (Trees::built_in(), Checked::default());
        let (mut held, sampler) = scored(Model { varied: true, ..Model::new(10_000, 5) }, &trees);
        let right = held.rows.clone();
        check(&sampler, &held, &trees, 4, &mut checked).await.unwrap();
        assert!(checked.verified[0].contains("communities of 4 subscribers"), "{checked:?}");
        assert_eq!((checked.verified.len(), checked.unverified.len()), (2, 1));

        // Only suspects are wrong, so the sample has to reach one.
        let faults: [fn(&mut Row); 3] = [|row| row.score -= 1, |row| row.community += 1, |row| row.level ^= 1];
        for (number, fault) in faults.into_iter().enumerate() {
            held.rows = right.clone();
            held.rows.iter_mut().filter(|row| row.score >= 384).for_each(fault);
            let in_full = check_all_rounds(&sampler, &held, &trees, (4, CONTACTS_MAX), &mut checked).await;
            assert!(matches!(in_full, Err(Error::Wrong(_))), "fault {number} was missed");
            if number == 0 {
                assert!(check_last_round(&sampler, &held, &trees, 4, &mut checked).await.is_err());
            }
        }

        let mut checked = Checked::default();
        check_all_rounds(&sampler, &held, &trees, (4, 0), &mut checked).await.unwrap();
        assert!(checked.verified.is_empty() && checked.unverified[0].contains("4 of 4"), "{checked:?}");
    }
}
