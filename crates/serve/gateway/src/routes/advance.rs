//! An operator's word on where the window ends.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use tidewater_api::{Advance, Advanced};
use tidewater_cluster::control::Control;
use tidewater_model::Until;
use tidewater_protocol::sources::Sources;

use crate::cluster::Cluster;
use crate::cluster::orders::order_in_time;
use crate::http::Upload;
use crate::limits::ORDER_LIMIT;
use crate::refusal::Refusal;
use crate::security::audit::Action;
use crate::security::{Caller, Security};
use crate::writes::Writes;

/// Move the end of the window
///
/// Calls are then taken up to there, and older ones than the window are refused. Once the cluster has a call that was not
/// undone, the end can only be raised. `now` also says that the clocks are right, which a cluster doubts after a long stop of every
/// machine, or the restore of an old backup. If they are wrong after all, the next call without a time empties the graph.
#[utoipa::path(post, path = "/v1/admin/advance", tag = "Administration", request_body = Advance,
    responses((status = OK, description = "Where the window now ends", body = Advanced)),
)]
pub async fn advance(
    State(cluster): State<Arc<Cluster>>,
    State(writes): State<Arc<Writes>>,
    State(security): State<Arc<Security>>,
    (Extension(control), Extension(caller)): (Extension<Control>, Extension<Caller>),
    headers: HeaderMap,
    body: Upload,
) -> Result<Json<Advanced>, Refusal> {
    let Advance { until, forget_leaps } = body.json(&headers).await?;
    let (until, reader) = (Until::from(until), cluster.reader(ORDER_LIMIT).await?);
    let refuse = |why: &dyn ToString| Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, why.to_string());
    let has_window = cluster.clock().await?.has_window;
    security.audit().record(&caller, vec![Action::Advance { until: &until.to_string(), forget_leaps }]).await?;
    let time = match until {
        Until::Date(_) if !has_window => return Err(refuse(&"this cluster has no window, so it takes every date")),
        Until::Date(date) => date,
        Until::Now | Until::NowOnceReplayed => order_in_time(reader.confirm_time()).await?.ok_or_else(|| {
            refuse(
                &"the machines' clocks differ, or too few can be read, so there is no one time to confirm; mend the \
                     clocks, and start the workers",
            )
        })?,
    };
    let mut position = None;
    if has_window {
        if until != Until::Now {
            free_window_if_empty(&cluster, &control).await?;
        }
        order_in_time(reader.advance(&control, until)).await?.map_err(|why| refuse(&why))?;
        if forget_leaps {
            order_in_time(control.forget_leaps()).await?;
        }
        position = writes.release_waiting_calls(time).await?;
    }
    Ok(Json(Advanced { until: time, is_now: until == Until::Now, position }))
}

/// If all of a cluster's calls have been undone, its window may go anywhere again, as if it had never had them.
async fn free_window_if_empty(cluster: &Cluster, control: &Control) -> Result<(), Refusal> {
    let is_emptied = |sources: &Sources| {
        let files = sources.file_standings();
        sources.timeline().latest().is_none() && !files.is_empty() && files.iter().all(|it| it.file.is_undone())
    };
    let outcomes = cluster.outcomes().await?;
    if outcomes.stream_time() == 0 && outcomes.look(cluster.confirmed_end().await?, is_emptied).await?.1 {
        order_in_time(control.change_window_end(|end| Ok::<_, Infallible>(end.emptied()))).await?.ok();
    }
    Ok(())
}

/// Has the window's end follow an undo: the cluster may have no calls left, or be a replay that was not over after all.
pub(super) async fn follow_undo(cluster: &Cluster, control: &Control) -> Result<(), Refusal> {
    free_window_if_empty(cluster, control).await?;
    let dates = cluster.connected().and_then(|reader| reader.dates());
    let Some(bounds) = dates.filter(|it| it.until == Until::Now && it.bounds.take_old_calls).map(|it| it.bounds) else {
        return Ok(());
    };
    let (_, latest) = cluster.outcomes().await?.look(0, |sources| sources.timeline().latest()).await?;
    if latest.is_some_and(|time| Some(time) <= bounds.window.latest_expired(bounds.until)) {
        order_in_time(control.change_window_end(|end| Ok::<_, Infallible>(end.replaying_again()))).await?.ok();
    }
    Ok(())
}

/// What answers at the path of an order that this one has replaced.
pub async fn confirm_time() -> Refusal {
    Refusal::new(
        StatusCode::GONE,
        r#"POST {"until": "now"} to /v1/admin/advance instead, or run `tidewater advance now`"#,
    )
}
