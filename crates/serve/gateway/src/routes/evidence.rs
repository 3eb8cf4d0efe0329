//! A ring as evidence: everything that the console shows of it, in one answer from one superstep.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use tidewater_api::{Community, Evidence, Member, Stamped, Wanted};
use tidewater_inquiry::{Inquiry, InquiryError, Json, Profile, Scorers};

use super::inquiries::Score;
use crate::http::Query;
use crate::limits::{INQUIRY_ITEMS_MAX, Resource};
use crate::reads::numbers::{Label, Named};
use crate::reads::pins::{Moment, PinName, Pins, SharedPin};
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::stamps::stamped;

/// A subscriber's community, as evidence
///
/// Its members, up to 1,024 of them, the calls among them and the reasons for every score. The audit log records it.
#[utoipa::path(get, path = "/v1/subscribers/{id}/evidence", tag = "Reads", params(("id" = u64, Path), Score, PinName, Wanted),
    responses((status = OK, description = "The evidence", body = Stamped<Evidence>)),
)]
pub async fn of_subscriber(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    number: Named,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let answer = async |shared: Arc<SharedPin>| {
        let id = number.within(&shared).await?;
        let inquiry = score.open(&scorers, &shared)?;
        let evidence = gather(&inquiry, inquiry.community_of(id, INQUIRY_ITEMS_MAX), &security, &caller).await?;
        Ok(stamped(inquiry.stamp(), evidence))
    };
    pins.inquire(&caller.account, moment, answer).await
}

/// The community with a label, as evidence
#[utoipa::path(get, path = "/v1/rings/{label}/evidence", tag = "Reads", params(("label" = u64, Path), Score, PinName, Wanted),
    responses((status = OK, description = "The evidence", body = Stamped<Evidence>)),
)]
pub async fn of_ring(
    State(pins): State<Arc<Pins>>,
    State(scorers): State<Arc<Scorers>>,
    State(security): State<Arc<Security>>,
    Extension(caller): Extension<Caller>,
    Label(label): Label,
    Query(score): Query<Score>,
    moment: Moment,
) -> Result<Response, Refusal> {
    let answer = async |shared: Arc<SharedPin>| {
        let inquiry = score.open(&scorers, &shared)?;
        let evidence = gather(&inquiry, inquiry.community(label, INQUIRY_ITEMS_MAX), &security, &caller).await?;
        Ok(stamped(inquiry.stamp(), evidence))
    };
    pins.inquire(&caller.account, moment, answer).await
}

pub(super) async fn gather(
    inquiry: &Inquiry,
    community: impl Future<Output = Result<Community<Profile, Json>, InquiryError>>,
    security: &Security,
    caller: &Caller,
) -> Result<Evidence<Member<Profile, Json>, Json>, Refusal> {
    let _turn = caller.account.queue_for(Resource::Evidence).await;
    let Community { label, ring, members, truncated, edges, time_resolution_s } = community.await?;
    let members = inquiry.explain_all(members).await?;
    let superstep = inquiry.stamp().superstep;
    security.audit().record(caller, vec![Action::Evidence { label, members: members.len(), superstep }]).await?;
    let layout = inquiry.pin().layout();
    Ok(Evidence {
        cluster: layout.epoch.cluster,
        program: layout.schemas[inquiry.program()].name.clone(),
        model: inquiry.spec().model.as_ref().map(|model| model.digest().to_string()),
        window_s: layout.epoch.settings.window,
        exported_at: security.audit().now(),
        exported_by: caller.name.as_deref().map(String::from),
        label,
        ring,
        members,
        truncated,
        edges,
        time_resolution_s,
        time_note: time_note(time_resolution_s, layout.epoch.settings.window),
    })
}

/// A case file is read by people who have not seen the manual.
fn time_note(resolution_s: u32, window_s: Option<u32>) -> String {
    let counted = match window_s {
        Some(window_s) => format!(
            "Every call of the last {window_s} s before the cluster's stream time is counted, and so may be calls that \
             are less than {resolution_s} s older."
        ),
        None => "Calls are counted however old they are.".into(),
    };
    format!(
        "Exact times are not kept. Each time of a call is in Unix seconds and rounded down: the latest call was then, \
         or less than {resolution_s} s later. {counted}"
    )
}
