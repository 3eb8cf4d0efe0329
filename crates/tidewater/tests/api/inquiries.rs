//! The analysts' reads, against the reference.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::future::join_all;
use serde_json::json;
use tidewater_client::{Evidence, Neighbourhood, Profile, Stamped};
use tidewater_model::Record;
use tidewater_model::hash::{below, mix};
use tidewater_reference::{Fraud, Graph, fraud};

use super::*;

const HUB: u64 = u64::MAX;
const BUSY: u64 = u64::MAX - 1;
const PEOPLE: u64 = 1200;

/// Circles of twelve with stray calls between them, a busy subscriber, a hub, and flags close enough to overlap.
pub fn town() -> Vec<Change> {
    let draw = |seed: u64, bound: u64| below(mix(seed), bound as usize) as u64;
    let mut changes = Vec::new();
    for id in 0..PEOPLE {
        for call in 0..5 {
            let seed = id << 8 | call;
            let other = if call == 0 { draw(seed, PEOPLE) } else { id / 12 * 12 + draw(seed, 12) };
            changes.push(insert(id, other, 1 + draw(!seed, 4) as u32, 50 + call as u32));
        }
        changes.push(insert(HUB, id, 5, 60));
        changes.extend((id < 100).then(|| insert(id, BUSY, 1 + id as u32 % 4, 70)));
        changes.extend((id < 600 && draw(id, 12) == 0).then_some(Change::Flag(id)));
    }
    changes
}

/// The reference's results, and the same as profiles: highest score first, and then by number.
pub fn expected(changes: &[Change]) -> (Fraud, Vec<Profile>) {
    let mut graph = Graph::new(None);
    graph.apply(&Record::Batch(Batch::numbered(Source::new("a").unwrap(), 0, changes.to_vec())), &[]);
    let snapshot = graph.snapshot();
    let results = fraud(&snapshot);
    let profiles = snapshot.vertices().iter().zip(&results.subscribers).map(|(&id, found)| Profile {
        id,
        community: found.community,
        risk: found.risk,
        score: found.score,
        flagged: found.flagged,
        cleared: false,
        scored: true,
    });
    let mut profiles = Vec::from_iter(profiles);
    profiles.sort_by_key(|profile| (Reverse(profile.score), profile.id));
    (results, profiles)
}

#[tokio::test]
async fn every_explanation_adds_up_to_the_score_of_the_reference() {
    let cluster = start(&["--workers", "3"]).await;
    apply(&cluster, "a", &town()).await;
    let (client, (_, profiles)) = (cluster.client(), expected(&town()));
    let mut supersteps = BTreeSet::new();
    for profiles in profiles.chunks(32) {
        let answers = join_all(profiles.iter().map(|profile| client.explain(profile.id, 1024, Wanted::LATEST))).await;
        for (profile, answer) in profiles.iter().zip(answers) {
            let answer = answer.unwrap();
            supersteps.insert(answer.superstep);
            let parts = answer.value.unwrap();
            let contributors = || parts.contributors.iter();
            let fellows = contributors().filter(|it| it.contact.profile.community == profile.community);
            assert_eq!(parts.profile, *profile);
            assert_eq!(parts.exposure, contributors().map(|it| it.exposure).sum::<u64>());
            assert_eq!(parts.total, contributors().map(|it| it.strength).sum::<u64>());
            assert_eq!(parts.inside, fellows.map(|it| it.strength).sum::<u64>());
            assert_eq!(profile.risk, if profile.flagged { 1000 } else { 4 * (parts.exposure / parts.total.max(32)) });
            assert_eq!(parts.ring_share, parts.ring.map_or(0, |ring| ring.score) * parts.inside / parts.total.max(1));
            assert_eq!(profile.score, (profile.risk + parts.ring_share).min(1000));
            let rounded_away = contributors().map(|it| it.points).sum::<f64>() - profile.score as f64;
            assert!(profile.flagged || (-1e-6..5.0).contains(&rounded_away), "{parts:?}");
            assert!(parts.contributors.is_sorted_by(|first, second| first.points >= second.points));
        }
    }
    assert!(supersteps.len() < profiles.len() / 2, "requests that come together share a pin");
}

#[tokio::test]
async fn rings_suspects_and_lookups_match_the_reference() {
    let cluster = start(&["--workers", "3", "--programs", "cdlp:1,fraud"]).await;
    apply(&cluster, "a", &town()).await;
    let (client, (results, profiles), edges) = (cluster.client(), expected(&town()), edges(&cluster).await);
    assert!(results.rings.len() > 10);
    for ring in &results.rings {
        let found = client.ring(ring.label, 100, Wanted::LATEST).await.unwrap().value.unwrap();
        let members = Vec::from_iter(profiles.iter().copied().filter(|profile| profile.community == ring.label));
        let among = edges.iter().filter(|edge| edge[..2].iter().all(|&id| members.iter().any(|it| it.id == id)));
        let listed = found.edges.iter().map(|edge| vec![edge.src, edge.dst, edge.weight.into(), edge.time.into()]);
        assert_eq!(Vec::from_iter(listed), Vec::from_iter(among.cloned()));
        assert_eq!((&found.members, found.truncated), (&members, false));
        let parts = found.ring.unwrap();
        assert_eq!([parts.score, parts.size, parts.inside], [ring.score, ring.size, ring.inside]);
        assert_eq!(parts.score, parts.evidence * parts.cohesion / 1000);
        let head = client.ring_of(members[0].id, 1, Wanted::LATEST).await.unwrap().value.unwrap();
        assert_eq!((head.label, &head.members[..], head.truncated), (ring.label, &members[..1], ring.size > 1));
    }
    assert_eq!(client.ring_of(HUB, 9, Wanted::LATEST).await.unwrap().value.unwrap().ring, None);
    assert_eq!(client.ring(PEOPLE, 9, Wanted::LATEST).await.unwrap().value, None);

    let suspects = Vec::from_iter(profiles.iter().copied().filter(|profile| !profile.flagged && profile.score > 0));
    assert_eq!(client.suspects(40, Wanted::LATEST).await.unwrap().value, suspects[..40]);
    let ids = Vec::from_iter(profiles.iter().map(|profile| profile.id).chain([PEOPLE]));
    let found = client.lookup(&ids, Wanted::LATEST).await.unwrap().value;
    assert_eq!((found.subscribers, found.missing), (profiles, vec![PEOPLE]));

    // A pin that is at hand must not be used once a later superstep has been shown.
    apply(&cluster, "b", &[Change::Flag(suspects[0].id)]).await;
    assert_ne!(get(&cluster, "/v1/suspects?limit=1").await.json()["suspects"][0]["id"], suspects[0].id);

    get(&cluster, "/v1/suspects?limit=0").await.assert_refused(400, "from 1 to 1024");
    get(&cluster, "/v1/rings/x").await.assert_refused(400, "whole number");
    get(&cluster, "/v1/subscribers/1200/explanation").await.assert_refused(404, "no calls");
    let too_many = json!({"ids": vec![u64::MAX; 10_001]}).to_string();
    post(&cluster, "/v1/lookup", "application/json", too_many).await.assert_refused(413, "at most 10000");
}

#[tokio::test]
async fn paging_through_a_hub_that_changes_meanwhile_skips_and_repeats_nobody() {
    let cluster = start(&["--workers", "3"]).await;
    apply(&cluster, "a", &town()).await;
    let heads = cluster.client().neighbourhoods(&[PEOPLE, HUB], 2, Wanted::LATEST).await.unwrap().value.subscribers;
    assert_eq!(
        heads,
        [Neighbourhood { id: HUB, degree: PEOPLE, contacts: vec![0, 1], calls: vec![5, 5], calls_made: vec![5, 5] }]
    );
    let too_many = json!({"ids": vec![HUB; 1025]}).to_string();
    post(&cluster, "/v1/neighbourhoods?limit=1024", "application/json", too_many)
        .await
        .assert_refused(413, "at most 1024");

    let (client, mut listed, mut next) = (cluster.client(), Vec::new(), Some(0));
    while let Some(from) = next {
        let page = client.contacts(HUB, from, 400, Wanted::LATEST).await.unwrap().value.unwrap();
        assert_eq!(page.degree, PEOPLE - from / 400);
        assert!(page.contacts.iter().all(|it| (it.calls_made, it.calls_received, it.last_call) == (5, 0, 60)));
        listed.extend(page.contacts.iter().map(|contact| contact.profile.id));
        apply(&cluster, &format!("after-{from}"), &[Change::Expire { src: HUB, dst: from }]).await;
        next = page.next;
    }
    assert_eq!(listed, Vec::from_iter(0..PEOPLE));
}

#[tokio::test]
async fn evidence_is_all_of_one_superstep_while_its_ring_changes() {
    let cluster = start(&["--workers", "3", "--programs", "fraud"]).await;
    let calls = (0..40).flat_map(|src| (0..src).map(move |dst| insert(src, dst, 2, 60)));
    let mut history = vec![(0, Vec::from_iter(calls.chain([Change::Flag(0)])))];
    history[0].0 = apply(&cluster, "a", &history[0].1).await;
    let client = cluster.client();
    let is_done = Cell::new(false);
    let changing = async {
        for seq in (0..).step_by(2).take_while(|_| !is_done.get()) {
            let mark = if seq / 60 % 2 == 0 { Change::Flag } else { Change::Unflag };
            let changes = vec![mark(1 + seq / 2 % 30), insert(39, 0, 1, 60)];
            let batch = Batch::numbered(Source::new("b").unwrap(), seq, changes.clone());
            history.push((client.write(&batch).await.unwrap(), changes));
        }
    };
    let exporting = async {
        let mut exports: Vec<Stamped<Option<Evidence>>> = Vec::new();
        while exports.len() < 5 {
            let later = Wanted::including(exports.last().map_or(0, |last| last.cutoff + 1));
            exports.push(client.evidence_of(39, None, later).await.unwrap());
        }
        is_done.set(true);
        exports
    };
    let ((), exports) = tokio::join!(changing, exporting);

    for Stamped { cutoff, value, .. } in exports {
        let applied = history.iter().filter(|(position, _)| *position <= cutoff);
        let changes = Vec::from_iter(applied.clone().flat_map(|(_, changes)| changes.iter().copied()));
        let Evidence { members, edges, program, .. } = value.unwrap();
        assert_eq!(Vec::from_iter(members.iter().map(|member| member.profile)), expected(&changes).1);
        for member in &members {
            let explanation = member.explanation.as_ref().unwrap();
            assert!(explanation.score == member.profile.score && !explanation.reasons.is_empty());
        }
        let growing = edges.iter().find(|edge| (edge.src, edge.dst) == (39, 0)).unwrap();
        assert_eq!((edges.len(), growing.weight as usize, &*program), (780, 1 + applied.count(), "fraud"));
    }
    let label = client.subscriber(39, Wanted::LATEST).await.unwrap().value.unwrap().community.to_string();
    let printed: Value = run(&cluster, &["evidence", "--label", &label]).unwrap().parse().unwrap();
    assert!(printed["superstep"].is_u64() && printed["members"][39]["explanation"]["ring_share"].is_u64());
}

#[tokio::test]
async fn a_gateway_reads_numbers_as_an_import_does() {
    let cluster = start(&["--workers", "1", "--region", "gb"]).await;
    let client = cluster.client();
    for text in ["07400 123456", " +44 (0)7400-123456", "447400123456", "0044 7400 123456"] {
        assert_eq!(client.number(text).await.unwrap(), 447_400_123_456, "{text}");
    }
    assert_eq!(client.status(Wanted::LATEST).await.unwrap().value.region.as_deref(), Some("GB"));
    assert_eq!(get(&cluster, "/v1/numbers?text=(202)+555-0143&region=US").await.json()["id"], 12_025_550_143_u64);
    get(&cluster, "/v1/numbers?text=0740").await.assert_refused(422, "whole phone number");
    get(&cluster, "/v1/numbers?text=1&region=Mars").await.assert_refused(400, "two-letter");
}

/// Checks that a value has every field that a schema of the document requires.
fn assert_fits(document: &Value, schema: &Value, value: &Value) {
    let schema = schema["$ref"].as_str().map_or(schema, |path| document.pointer(&path[1..]).unwrap());
    let each = |list: &Value| list.as_array().cloned().unwrap_or_default();
    each(&schema["allOf"]).iter().for_each(|part| assert_fits(document, part, value));
    each(value).iter().for_each(|item| assert_fits(document, &schema["items"], item));
    let Some(fields) = value.as_object() else { return };
    for name in each(&schema["required"]) {
        assert!(fields.contains_key(name.as_str().unwrap()), "{value} lacks {name}");
    }
    fields.iter().for_each(|(name, field)| assert_fits(document, &schema["properties"][name], field));
}

#[tokio::test]
async fn every_programs_explanations_and_lookups_have_what_the_description_requires() {
    let cluster = start(&["--workers=1", "--programs=suspicion,degrees"]).await;
    apply(&cluster, "a", &[insert(1, 2, 1, 0)]).await;
    let document = get(&cluster, "/openapi.json").await.json();
    let lookup = post(&cluster, "/v1/lookup?program=degrees", "application/json", r#"{"ids": [1]}"#).await;
    for (name, reply) in [("Explanation", get(&cluster, "/v1/subscribers/1/explanation").await), ("Found", lookup)] {
        assert_fits(
            &document,
            document.pointer(&format!("/components/schemas/Stamped_{name}")).unwrap(),
            &reply.json(),
        );
    }
}
