//! Questions that take several reads of one superstep, and so need it pinned.
//!
//! The workers answer from the pin on their blocking threads, so supersteps go on meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_api::{
    Community, Contact, Contacts, Edge, Found, MarkDetails, Member, Neighbourhood, Neighbourhoods, Review, ReviewItem,
    Suspects,
};
use tidewater_frontend::{Pin, ReadError, ensure_on};
use tidewater_model::{VertexId, Window};
use tidewater_programs::{ProgramSpec, Row, Schema};
use tidewater_protocol::containment;
use tidewater_protocol::results::{Selection, Stamp, VertexResult};

use crate::{InquiryError, Json, Profile, ScoreSchema, Scorer, Scorers, review};

/// How many members are explained at once. Each explanation is several round trips to the workers.
const EXPLANATIONS_AT_ONCE: usize = 4;
/// The contacts that each reason of a member names.
const CONTACTS_NAMED: usize = 5;

/// One score's results in one superstep, and the graph that they come from. [`Scorer`] has an example.
pub struct Inquiry {
    pin: Pin,
    scorer: Arc<dyn Scorer>,
    names: ScoreSchema,
    program: usize,
    schema: Arc<Schema>,
    community_column: usize,
    score_column: usize,
    mark_column: usize,
}

impl Inquiry {
    /// Into the named program, or else the first that has a scorer.
    pub fn new(pin: Pin, scorers: &Scorers, name: Option<&str>) -> Result<Self, InquiryError> {
        let program = scorers.choose(pin.layout(), name)?;
        ensure_on(pin.control(), pin.layout(), program)?;
        let schema = Arc::new(pin.layout().schemas[program].clone());
        let (names, scorer) =
            scorers.get(&schema.name).ok_or_else(|| InquiryError::NoScorer(schema.name.clone()))?.clone();
        let missing = |column: &str| InquiryError::NoColumn { program: schema.name.clone(), column: column.into() };
        let column = |name| schema.column(name).ok_or_else(|| missing(name));
        let (community_column, score_column, mark_column) =
            (column(names.community)?, column(names.score)?, column(names.mark)?);
        Ok(Self { pin, scorer, names, program, schema, community_column, score_column, mark_column })
    }

    /// The superstep.
    pub fn stamp(&self) -> Stamp {
        self.pin.stamp()
    }

    /// The graph and every program's results.
    pub fn pin(&self) -> &Pin {
        &self.pin
    }

    /// The program's number.
    pub fn program(&self) -> usize {
        self.program
    }

    /// The parameters and the model with which it computed this superstep.
    pub fn spec(&self) -> &ProgramSpec {
        &self.pin.layout().epoch.settings.programs[self.program]
    }

    /// The unmarked subscribers with the highest scores.
    pub async fn suspects(&self, limit: usize) -> Result<Suspects<Profile>, InquiryError> {
        let unmarked = self.highest_scores((self.mark_column, 0), limit).await?;
        let scoring = Vec::from_iter(unmarked.into_iter().filter(|result| self.row(result)[self.score_column] > 0));
        Ok(Suspects { suspects: scoring.iter().map(self.profiler(&scoring).await?).collect() })
    }

    /// The unmarked subscribers whose verdicts would teach most.
    pub async fn review(&self, limit: usize) -> Result<Review<Profile>, InquiryError> {
        let score = |result: &VertexResult| self.row(result)[self.score_column];
        let mut pool = self.highest_scores((self.mark_column, 0), review::POOL_SIZE).await?;
        let lowest = pool.get(review::POOL_SIZE - 1).map_or(0, score);
        for probe in review::probes(lowest, self.names.score_max).into_iter().rev() {
            pool.extend(self.highest_scores((self.score_column, probe), limit).await?);
        }
        pool.retain(|result| score(result) > 0 && self.row(result)[self.mark_column] == 0);
        // Not every program gives a cleared number 0.
        let cleared = self.pin.cleared_among(&Vec::from_iter(pool.iter().map(|result| result.id))).await?;
        pool.retain(|result| !cleared.contains(&result.id));

        let scores = Vec::from_iter(pool.iter().map(|result| (result.id, score(result))));
        let chosen = review::choose(&scores, self.names.score_max, limit);
        let pages = self.pin.contacts(&Vec::from_iter(chosen.iter().map(|&(at, _)| &pool[at])), 0, 0).await?;
        let profile = self.profiler(&[]).await?;
        let queue = chosen.into_iter().zip(pages).map(|((at, part), page)| {
            let (contacts, callers) = (page.degree as u64, page.in_degree.into());
            let mass_caller = review::is_mass_caller(contacts, callers);
            ReviewItem { profile: profile(&pool[at]), part, contacts, callers, mass_caller }
        });
        Ok(Review { queue: queue.collect() })
    }

    /// A page of a subscriber's contacts.
    pub async fn contacts(
        &self,
        id: VertexId,
        from: VertexId,
        limit: usize,
    ) -> Result<Contacts<Profile>, InquiryError> {
        let subscriber = self.find(id).await?;
        let mut page = self.pin.contacts(&[&subscriber], from, limit + 1).await?.remove(0);
        let next = page.contacts.get(limit).map(|contact| contact.id);
        page.contacts.truncate(limit);
        let results = self.results_of(page.contacts.iter().map(|contact| contact.id).collect()).await?;
        let contacts = Vec::from_iter(page.contacts.iter().zip(&results));
        let contacts = self.describe_contacts(id, &contacts, self.profiler(&results).await?).await?;
        Ok(Contacts { degree: page.degree as u64, contacts, next, time_resolution_s: time_resolution(&self.pin) })
    }

    /// Why a subscriber's score is what it is, in the scorer's own terms.
    pub async fn explain(&self, id: VertexId, limit: usize) -> Result<Json, InquiryError> {
        let explaining = async { self.scorer.explain(self, id, limit).await.map(tried) };
        containment::call_async(self.names.program, explaining).await?
    }

    /// The label of each of some subscribers' communities. With `members_only`, those that only have its label are left out.
    pub async fn labels(
        &self,
        ids: &[VertexId],
        members_only: bool,
    ) -> Result<Vec<(VertexId, VertexId)>, InquiryError> {
        let mut labels = Vec::new();
        for result in self.pin.lookup(ids).await?.iter().flatten() {
            if !members_only || self.is_member(result)? {
                labels.push((result.id, self.row(result)[self.community_column]));
            }
        }
        Ok(labels)
    }

    /// The community that a subscriber is in.
    pub async fn community_of(&self, id: VertexId, limit: usize) -> Result<Community<Profile, Json>, InquiryError> {
        let subscriber = self.find(id).await?;
        let label = self.row(&subscriber)[self.community_column];
        if self.is_member(&subscriber)? {
            return self.community(label, limit).await;
        }
        self.describe_community(label, None, vec![subscriber], limit).await
    }

    /// Members with the reasons for their scores. One that is too costly to explain does not spoil the rest.
    pub async fn explain_all(&self, members: Vec<Profile>) -> Result<Vec<Member<Profile, Json>>, InquiryError> {
        let marks = &marks(&self.pin, &Vec::from_iter(members.iter().map(Profile::id))).await?;
        let explained = stream::iter(members).map(|profile| async move {
            let mark = marks.get(&profile.id()).cloned();
            match self.explain(profile.id(), CONTACTS_NAMED).await {
                Ok(explanation) => Ok(Member { profile, explanation: Some(explanation), mark }),
                Err(InquiryError::TooLarge(_)) => Ok(Member { profile, explanation: None, mark }),
                Err(error) => Err(error),
            }
        });
        explained.buffered(EXPLANATIONS_AT_ONCE).try_collect().await
    }

    /// A community's members, and the calls among them.
    pub async fn community(&self, label: VertexId, limit: usize) -> Result<Community<Profile, Json>, InquiryError> {
        let scanning = self.highest_scores((self.community_column, label), limit + 1);
        let (labelled, summary) = futures::try_join!(scanning, self.ring(label))?;
        if labelled.is_empty() {
            return Err(InquiryError::UnknownCommunity(self.stamp()));
        }
        let mut members = Vec::new();
        for result in &labelled {
            if self.is_member(result)? {
                members.push(result.clone());
            }
        }
        self.describe_community(label, summary, if members.is_empty() { labelled } else { members }, limit).await
    }

    fn is_member(&self, result: &VertexResult) -> Result<bool, InquiryError> {
        Ok(containment::call(self.names.program, || self.scorer.is_member(&self.row(result)))?)
    }

    async fn describe_community(
        &self,
        label: VertexId,
        summary: Option<Row>,
        mut members: Vec<VertexResult>,
        limit: usize,
    ) -> Result<Community<Profile, Json>, InquiryError> {
        let truncated = members.len() > limit;
        members.truncate(limit);

        let contacts = self.pin.contacts(&Vec::from_iter(&members), 0, self.names.member_degree_max).await?;
        let listed: HashSet<_> = members.iter().map(|member| member.id).collect();
        let mut edges = Vec::new();
        for (member, page) in members.iter().zip(contacts) {
            let among = page.contacts.into_iter().filter(|contact| listed.contains(&contact.id));
            edges.extend(among.filter_map(
                |tidewater_protocol::results::Contact { id, calls, last_called, .. }| {
                    Some(Edge { src: member.id, dst: id, weight: calls.made, time: last_called? })
                },
            ));
        }
        edges.sort_unstable();
        let describe = || summary.map(|summary| tried(self.scorer.describe_ring(&summary)));
        let ring = containment::call(self.names.program, describe)?;
        let members = members.iter().map(self.profiler(&members).await?).collect();
        Ok(Community { label, ring, members, truncated, edges, time_resolution_s: time_resolution(&self.pin) })
    }

    /// The summary of a community, if it is on the ring list.
    pub async fn ring(&self, label: VertexId) -> Result<Option<Row>, ReadError> {
        self.pin.ranked_group(self.program, label).await
    }

    /// The results of a subscriber that the graph may not have.
    pub async fn find(&self, id: VertexId) -> Result<VertexResult, InquiryError> {
        match self.pin.lookup(&[id]).await?.pop().flatten() {
            Some(result) => Ok(result),
            None if self.pin.cleared_among(&[id]).await?.is_empty() => {
                Err(InquiryError::UnknownSubscriber(self.stamp()))
            }
            None => Err(InquiryError::ClearedWithoutCalls(self.stamp())),
        }
    }

    /// The results of subscribers that the graph is known to have.
    pub async fn results_of(&self, ids: Vec<VertexId>) -> Result<Vec<VertexResult>, InquiryError> {
        let results: Option<_> = self.pin.lookup(&ids).await?.into_iter().collect();
        results.ok_or(InquiryError::Inconsistent("a contact has no results"))
    }

    /// This program's part of a subscriber's results.
    pub fn row(&self, result: &VertexResult) -> Row {
        result.rows[self.program]
    }

    /// Some contacts of `id`, given their results. Only a caller's owner knows when it last called, so those are asked.
    pub async fn describe_contacts<P>(
        &self,
        id: VertexId,
        contacts: &[(&tidewater_protocol::results::Contact, &VertexResult)],
        profile: impl Fn(&VertexResult) -> P,
    ) -> Result<Vec<Contact<P>>, ReadError> {
        let callers = contacts.iter().filter(|(contact, _)| contact.calls.received > 0).map(|&(_, result)| result);
        let mut times = self.pin.last_calls(&Vec::from_iter(callers), id).await?.into_iter();
        let describe = |&(tidewater_protocol::results::Contact { calls, last_called, .. }, result): &(
            &tidewater_protocol::results::Contact,
            _,
        )| Contact {
            profile: profile(result),
            calls_made: calls.made,
            calls_received: calls.received,
            last_call: (*last_called).max(if calls.received > 0 { times.next() } else { None }).unwrap_or(0),
        };
        Ok(contacts.iter().map(describe).collect())
    }

    async fn highest_scores(&self, matching: (usize, u64), limit: usize) -> Result<Vec<VertexResult>, ReadError> {
        let (program, order_by) = (self.program, self.score_column);
        self.pin.select(Selection { program, matching: Some(matching), order_by, limit }).await
    }

    /// What makes the profiles of these subscribers. Each says if it is cleared, even if the program does not.
    async fn profiler(
        &self,
        results: &[VertexResult],
    ) -> Result<impl Fn(&VertexResult) -> Profile + use<'_>, ReadError> {
        let cleared = match self.schema.column("cleared") {
            Some(_) => BTreeSet::new(),
            None => self.pin.cleared_among(&Vec::from_iter(results.iter().map(|result| result.id))).await?,
        };
        let has_converged = self.stamp().has_converged(self.program);
        Ok(move |result: &VertexResult| {
            let profile = Profile::new(&self.schema, result.id, self.row(result), has_converged);
            profile.with_clearance(cleared.contains(&result.id))
        })
    }
}

/// The seconds by which the time of an edge is rounded down: to the minute, or with a window to a step of that.
pub fn time_resolution(pin: &Pin) -> u32 {
    pin.layout().epoch.settings.window.map_or(60, |length| Window::new(length).step())
}

/// Serialising is the scorer's code too, so it is tried while a panic can still be contained.
fn tried(json: Json) -> Json {
    serde_json::to_writer(std::io::sink(), &json).expect("a scorer's answer can be written as JSON");
    json
}

/// The marks of those of some numbers that have one. It needs no program.
pub async fn marks(pin: &Pin, ids: &[VertexId]) -> Result<BTreeMap<VertexId, MarkDetails>, ReadError> {
    Ok(pin.marks(ids).await?.into_iter().map(|(id, mark, note)| (id, MarkDetails::new(mark, note))).collect())
}

/// One program's results for many subscribers at once. It needs no scorer.
pub async fn lookup(pin: &Pin, program: usize, ids: &[VertexId]) -> Result<Found<Profile>, ReadError> {
    ensure_on(pin.control(), pin.layout(), program)?;
    let schema = Arc::new(pin.layout().schemas[program].clone());
    let has_converged = pin.stamp().has_converged(program);
    let profile = |result: &VertexResult| Profile::new(&schema, result.id, result.rows[program], has_converged);
    let results = pin.lookup(ids).await?;
    let missing = Vec::from_iter(ids.iter().zip(&results).filter(|(_, result)| result.is_none()).map(|(&id, _)| id));
    let cleared = pin.cleared_among(&missing).await?;
    Ok(Found {
        subscribers: results.iter().flatten().map(profile).collect(),
        cleared: missing.iter().copied().filter(|id| cleared.contains(id)).collect(),
        missing,
    })
}

/// The degrees of many subscribers, and the first `limit` contacts of each. It needs no program.
pub async fn neighbourhoods(pin: &Pin, ids: &[VertexId], limit: usize) -> Result<Neighbourhoods, ReadError> {
    let results = pin.lookup(ids).await?;
    let found = Vec::from_iter(results.iter().flatten());
    let subscribers = found.iter().zip(pin.contacts(&found, 0, limit).await?).map(|(result, page)| Neighbourhood {
        id: result.id,
        degree: page.degree as u64,
        contacts: page.contacts.iter().map(|contact| contact.id).collect(),
        calls: page.contacts.iter().map(|contact| contact.calls.total()).collect(),
        calls_made: page.contacts.iter().map(|contact| contact.calls.made).collect(),
    });
    Ok(Neighbourhoods { subscribers: subscribers.collect() })
}
