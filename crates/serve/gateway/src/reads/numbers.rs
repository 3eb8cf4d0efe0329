//! From a number in a request to a subscriber, by the rule for files and with the help of the graph.
//!
//! Tidewater prints an id as plain digits, which in a region may also be somebody's national number. So plain digits that
//! are the id of a subscriber in the graph always name that subscriber.

use std::sync::Arc;

use axum::extract::{FromRef, FromRequestParts};
use axum::http::request::Parts;
use tidewater_api::Wanted;
use tidewater_model::VertexId;
use tidewater_records::{NumberFlaw, Numbering, Reading};

use super::floors::Floored;
use super::pins::{Moment, Pins, SharedPin};
use crate::budget::Account;
use crate::cluster::Cluster;
use crate::http::Segment;
use crate::limits::WRITTEN_NUMBER_BYTES_MAX;
use crate::parse::Doubt;
use crate::refusal::Refusal;
use crate::writes::LEADER_LIMIT;

const ESCAPED_PLUS: &str = "%2B";

/// The subscriber in the path of a route that takes no pin.
pub struct Id(pub VertexId);

/// The subscriber in the path of a route that answers from a pin, which also says who that is.
#[derive(Clone, Copy)]
pub struct Named {
    id: VertexId,
    /// Whom the same digits name if the pin has no such id.
    national: Option<VertexId>,
}

/// A number in a route's path that comes from a switch. The graph has no say in what was dialled.
pub struct Dialled(pub VertexId);

/// The label of a ring in a route's path. Nobody dials one, so plain digits always stand as they are.
pub struct Label(pub VertexId);

impl<S: Send + Sync> FromRequestParts<S> for Id
where
    Arc<Cluster>: FromRef<S>,
    Arc<Numbering>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        Self::resolve(read_segment(parts, state).await?, parts, state).await
    }
}

impl Id {
    /// The subscriber that a request means by a number which was read in this way.
    pub async fn resolve<S: Send + Sync>(reading: Reading, parts: &mut Parts, state: &S) -> Result<Self, Refusal>
    where
        Arc<Cluster>: FromRef<S>,
    {
        match reading {
            Reading { by_rule: Ok(national), as_printed: Some(id) } => {
                let looking = async {
                    let Floored(wanted) = Floored::from_request_parts(parts, state).await?;
                    is_in_graph(&Arc::<Cluster>::from_ref(state), id, wanted).await
                };
                Ok(Self(if Box::pin(looking).await? { id } else { national }))
            }
            reading => as_it_stands(reading).map(Self),
        }
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Named
where
    Arc<Numbering>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let reading = read_segment(parts, state).await?;
        Ok(Self { id: as_it_stands(reading)?, national: reading.by_rule.ok().filter(|_| reading.is_national()) })
    }
}

impl Named {
    pub async fn within(self, shared: &SharedPin) -> Result<VertexId, Refusal> {
        Ok(match self.national {
            Some(national) if !shared.pin().unknown_among(&[self.id]).await?.is_empty() => national,
            _ => self.id,
        })
    }
}

impl Dialled {
    pub fn of(reading: Reading) -> Result<Self, Refusal> {
        reading.by_rule.or_else(|_| as_it_stands(reading)).map(Self)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Dialled
where
    Arc<Numbering>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        Self::of(read_segment(parts, state).await?)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Label
where
    Arc<Numbering>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        as_it_stands(read_segment(parts, state).await?).map(Self)
    }
}

async fn read_segment<S: Send + Sync>(parts: &mut Parts, state: &S) -> Result<Reading, Refusal>
where
    Arc<Numbering>: FromRef<S>,
{
    let Segment(text) = Segment::from_request_parts(parts, state).await?;
    read(*Arc::<Numbering>::from_ref(state), &text)
}

fn as_it_stands(reading: Reading) -> Result<VertexId, Refusal> {
    let not_an_id = |flaw: NumberFlaw| Refusal::malformed(format!("the id in the path is not {}", flaw.cause()));
    reading.as_printed.map_or(reading.by_rule, Ok).map_err(not_an_id)
}

pub fn read(numbering: Numbering, text: &str) -> Result<Reading, Refusal> {
    if text.len() > WRITTEN_NUMBER_BYTES_MAX {
        return Err(Refusal::malformed(format!("a number is written in at most {WRITTEN_NUMBER_BYTES_MAX} bytes")));
    }
    let reading = numbering.read(text.trim().as_bytes(), None);
    let by_rule = reading.by_rule.or_else(|flaw| as_signalled(numbering, text.trim()).ok_or(flaw));
    Ok(Reading { by_rule, ..reading })
}

/// A switch that is refused lets the call through, and a caller chooses how its number is written. So this reads what
/// a file may not have: the user of a SIP address with its parameters, and `00` for a plus where there is no region.
fn as_signalled(numbering: Numbering, text: &str) -> Option<VertexId> {
    let address = match (text.strip_prefix("00"), numbering) {
        (Some(international), Numbering::Ids) => format!("tel:+{international}"),
        _ if text.contains(';') => format!("tel:{text}"),
        _ => return None,
    };
    numbering.parse(address.as_bytes(), None).ok()
}

/// Whether a segment of a path is a number that needs no decoding, but for a leading plus.
pub fn is_plain(segment: &str) -> bool {
    let digits = segment.strip_prefix("id:").or_else(|| segment.strip_prefix(ESCAPED_PLUS)).unwrap_or(segment);
    !segment.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'+')
}

/// Reads a segment of a path, if it [is plain](is_plain).
pub fn read_plain(numbering: Numbering, segment: &str) -> Option<Result<Reading, Refusal>> {
    is_plain(segment).then(|| match segment.strip_prefix(ESCAPED_PLUS) {
        Some(digits) => read(numbering, &format!("+{digits}")),
        None => read(numbering, segment),
    })
}

pub async fn is_in_graph(cluster: &Cluster, id: VertexId, wanted: Wanted) -> Result<bool, Refusal> {
    Ok(cluster.read(wanted, |reader, wanted| reader.vertex(id, wanted)).await?.value.is_some())
}

/// Refuses a batch that would add a subscriber under digits which a file reads otherwise. An update that has been applied
/// adds nobody, though its subscriber may have left the graph since, so its retry is not refused.
pub async fn ensure_in_graph(
    cluster: &Cluster,
    pins: &Pins,
    account: &Account,
    doubts: &[Doubt],
) -> Result<(), Refusal> {
    if doubts.is_empty() {
        return Ok(());
    }
    let ids = Vec::from_iter(doubts.iter().map(|doubt| doubt.id));
    let unknown = async |shared: Arc<SharedPin>| Ok(shared.pin().unknown_among(&ids).await?);
    let unknown = pins.inquire(account, Moment::LATEST, unknown).await?;
    let missing = Vec::from_iter(doubts.iter().filter(|doubt| unknown.contains(&doubt.id)));
    if missing.is_empty() {
        return Ok(());
    }
    let updates = missing.iter().map(|doubt| doubt.update.clone()).collect();
    let are_seen = cluster.reader(LEADER_LIMIT).await?.has_seen(updates, LEADER_LIMIT).await?;
    missing.iter().zip(are_seen).find(|(_, is_seen)| !is_seen).map_or(Ok(()), |(doubt, _)| Err(doubt.refusal()))
}
