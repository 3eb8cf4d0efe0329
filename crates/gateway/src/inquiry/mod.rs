//! Questions that take several reads of one superstep, and so need it pinned.
//!
//! The workers answer from the pin on their blocking threads, so supersteps go on meanwhile.

mod community;
mod explanation;

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use tidewater_api::{Contact, Contacts, Found, MAIN_PROGRAM, Neighbourhood, Neighbourhoods, Profile, Suspects, Wanted};
use tidewater_engine::{self as engine, Layout, Pin, ReadError, Selection, Stamp, VertexResult};
use tidewater_model::VertexId;
use tidewater_programs::Row;
use tokio::time::timeout;

use crate::budget::{Account, Lease};
use crate::limits::{INQUIRY_ITEMS_MAX, INQUIRY_LIMIT, PIN_COST, QUEUEING_LIMIT, Resource};
use crate::refusal::Refusal;
use crate::shared_pins::Lent;
use crate::state::Shared;

/// The columns of the fraud program's rows.
const COMMUNITY: usize = 0;
const RISK: usize = 1;
pub const SCORE: usize = 2;
const FLAGGED: usize = 3;

/// The fraud program's number.
pub fn fraud_program(layout: &Layout) -> Result<usize, ReadError> {
    layout.program(MAIN_PROGRAM).ok_or_else(|| ReadError::UnknownProgram(MAIN_PROGRAM.into()))
}

pub fn profile(id: VertexId, row: &Row) -> Profile {
    Profile { id, community: row[COMMUNITY], risk: row[RISK], score: row[SCORE], flagged: row[FLAGGED] == 1 }
}

impl Shared {
    /// Works out an answer from one superstep.
    pub async fn inquire<T>(
        &self,
        account: &Account,
        wanted: Wanted,
        work: impl AsyncFnOnce(Inquiry) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let (_turn, recent) = self.turn_to_scan(account, Resource::Inquiries, wanted).await?;
        let wanted = Wanted { min_superstep: recent.superstep, ..wanted };
        let lent = self.shared_pins.lend(wanted, self.new_pin(account, wanted)).await?;
        let (late, _timer) =
            (|_| format!("this inquiry took over {INQUIRY_LIMIT:?}; ask for less"), account.scans.timer());
        timeout(INQUIRY_LIMIT, work(Inquiry::new(lent)?)).await.map_err(late).map_err(Refusal::unavailable)?
    }

    /// Waits for the wanted superstep, and only then for the account's turn, so that requests for the far future cannot
    /// use turns up.
    pub async fn turn_to_scan(
        &self,
        account: &Account,
        resource: Resource,
        wanted: Wanted,
    ) -> Result<(Lease, Stamp), Refusal> {
        let recent = self.read(wanted, |reader, wanted| reader.summary(wanted)).await?.stamp;
        let turn = async {
            // Inquiries are soon over, so they are worth queueing for. Exports and pins are not.
            let lease = match resource {
                Resource::Inquiries => account.queue_for(resource).await,
                _ => account.take(resource, 1)?,
            };
            account.scans.admit(Duration::ZERO).await;
            Ok((lease, recent))
        };
        timeout(QUEUEING_LIMIT, turn)
            .await
            .map_err(|_| Refusal::busy("earlier inquiries and exports have used up the budget"))?
    }

    pub async fn new_pin(&self, account: &Account, wanted: Wanted) -> Result<Pin, Refusal> {
        account.scans.charge(PIN_COST);
        self.read(wanted, |reader, wanted| reader.pin(wanted)).await
    }
}

/// One request's view of the fraud program's results, and of the graph that they come from.
pub struct Inquiry {
    lent: Arc<Lent>,
    program: usize,
}

impl Inquiry {
    fn new(lent: Arc<Lent>) -> Result<Self, Refusal> {
        Ok(Self { program: fraud_program(lent.pin.layout())?, lent })
    }

    pub fn stamp(&self) -> Stamp {
        self.pin().stamp()
    }

    pub async fn lookup(&self, ids: &[VertexId]) -> Result<Found, Refusal> {
        let results = self.pin().lookup(ids).await?;
        Ok(Found {
            subscribers: results.iter().flatten().map(|result| self.profile(result)).collect(),
            missing: ids.iter().zip(&results).filter(|(_, result)| result.is_none()).map(|(&id, _)| id).collect(),
        })
    }

    pub async fn suspects(&self, limit: usize) -> Result<Suspects, Refusal> {
        let unflagged =
            self.lent.suspects.get_or_try_init(|| self.highest_scores((FLAGGED, 0), INQUIRY_ITEMS_MAX)).await?;
        let profiles = unflagged.iter().take(limit).map(|result| self.profile(result));
        Ok(Suspects { suspects: profiles.filter(|profile| profile.score > 0).collect() })
    }

    pub async fn contacts(&self, id: VertexId, from: VertexId, limit: usize) -> Result<Contacts, Refusal> {
        let subscriber = self.find(id).await?;
        let mut page = self.pin().contacts(&[&subscriber], from, limit + 1).await?.remove(0);
        let next = page.contacts.get(limit).map(|contact| contact.id);
        page.contacts.truncate(limit);
        let results = self.results_of(page.contacts.iter().map(|contact| contact.id).collect()).await?;
        let contacts = self.describe_contacts(id, &Vec::from_iter(page.contacts.iter().zip(&results))).await?;
        Ok(Contacts { degree: page.degree as u64, contacts, next })
    }

    pub async fn neighbourhoods(&self, ids: &[VertexId], limit: usize) -> Result<Neighbourhoods, Refusal> {
        let results = self.pin().lookup(ids).await?;
        let found = Vec::from_iter(results.iter().flatten());
        let subscribers =
            found.iter().zip(self.pin().contacts(&found, 0, limit).await?).map(|(result, page)| Neighbourhood {
                id: result.id,
                degree: page.degree as u64,
                contacts: page.contacts.iter().map(|contact| contact.id).collect(),
                calls: page.contacts.iter().map(|contact| contact.calls.total()).collect(),
            });
        Ok(Neighbourhoods { subscribers: subscribers.collect() })
    }

    fn pin(&self) -> &Pin {
        &self.lent.pin
    }

    async fn find(&self, id: VertexId) -> Result<VertexResult, Refusal> {
        self.pin().lookup(&[id]).await?.pop().flatten().ok_or_else(|| Refusal::unknown_subscriber(self.stamp()))
    }

    /// The results of vertices that the graph is known to have.
    async fn results_of(&self, ids: Vec<VertexId>) -> Result<Vec<VertexResult>, Refusal> {
        let results: Option<_> = self.pin().lookup(&ids).await?.into_iter().collect();
        results.ok_or_else(|| contradiction("a contact has no results"))
    }

    async fn highest_scores(&self, matching: (usize, u64), limit: usize) -> Result<Vec<VertexResult>, ReadError> {
        self.pin().select(Selection { program: self.program, matching: Some(matching), order_by: SCORE, limit }).await
    }

    fn profile(&self, result: &VertexResult) -> Profile {
        profile(result.id, &result.rows[self.program])
    }

    /// Some contacts of `id`, given their results. Only a caller's owner knows when it last called, so those are asked.
    async fn describe_contacts(
        &self,
        id: VertexId,
        contacts: &[(&engine::Contact, &VertexResult)],
    ) -> Result<Vec<Contact>, Refusal> {
        let callers = contacts.iter().filter(|(contact, _)| contact.calls.received > 0).map(|&(_, result)| result);
        let mut times = self.pin().last_calls(&Vec::from_iter(callers), id).await?.into_iter();
        let describe = |&(engine::Contact { calls, last_called, .. }, result): &(&engine::Contact, _)| Contact {
            profile: self.profile(result),
            calls_made: calls.made,
            calls_received: calls.received,
            last_call: (*last_called).max(if calls.received > 0 { times.next() } else { None }).unwrap_or(0),
        };
        Ok(contacts.iter().map(describe).collect())
    }
}

/// A superstep's results do not follow from its graph. That would be a bug, and no answer is better than a wrong one.
fn contradiction(what: &str) -> Refusal {
    tracing::error!("a pinned superstep contradicts itself: {what}");
    Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{what}; please report this, and run `tidewater verify`"))
}
