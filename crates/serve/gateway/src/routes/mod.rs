//! Every route, under the role that it needs. The OpenAPI document is collected from the same list.

#![allow(clippy::too_many_arguments, reason = "a handler takes one for each thing that it extracts")]

mod admin;
mod advance;
mod alerts;
mod backups;
mod chunks;
mod console;
mod dispatcher;
mod evidence;
mod exports;
mod health;
mod imports;
mod indexes;
mod inquiries;
pub mod log;
mod metrics;
mod numbers;
mod past;
mod query;
mod reads;
mod rules;
mod screen;
mod shadows;
mod sources;
mod status;
mod undo;
mod whoami;
mod writes;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state, map_request_with_state};
use axum::routing::get;
use axum::{Json, Router};
use tidewater_api::{Alert, Member, Problem, Reasons};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::dispatcher::Dispatcher;
use crate::cluster::{arrivals, orders};
use crate::http::background;
use crate::http::parameters;
use crate::refusal::Refusal;
use crate::security::browsers::Hosts;
use crate::security::require;
use crate::security::tokens::Role;
use crate::server::front;
use crate::state::GatewayState;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Tidewater", description = "Exact, fresh communities and scores on a changing call graph."),
    components(schemas(Alert, Member, Problem, Reasons)),
    security(("token" = [])),
)]
struct Preamble;

fn router(state: &GatewayState, hosts: Hosts, are_metrics_open: bool) -> (Router, Arc<OpenApi>) {
    let needs = |role| from_fn_with_state((state.security().clone(), role), require);
    let monitors = OpenApiRouter::new().routes(routes!(metrics::metrics));
    let monitors = if are_metrics_open { monitors } else { monitors.route_layer(needs(Role::Monitor)) };
    let bearers = OpenApiRouter::new().routes(routes!(whoami::whoami)).route_layer(needs(Role::Monitor));
    let scans = OpenApiRouter::new()
        .routes(routes!(inquiries::lookup))
        .routes(routes!(inquiries::neighbourhoods))
        .routes(routes!(inquiries::activities))
        .routes(routes!(inquiries::suspects))
        .routes(routes!(inquiries::review))
        .routes(routes!(inquiries::contacts))
        .routes(routes!(inquiries::explanation))
        .routes(routes!(inquiries::mark))
        .routes(routes!(inquiries::ring_of))
        .routes(routes!(inquiries::ring))
        .routes(routes!(evidence::of_subscriber))
        .routes(routes!(evidence::of_ring))
        .routes(routes!(past::history))
        .routes(routes!(past::cases))
        .routes(routes!(past::case))
        .routes(routes!(past::case_members))
        .routes(routes!(exports::export))
        .routes(routes!(query::query))
        .routes(routes!(rules::list))
        .routes(routes!(rules::check))
        .routes(routes!(rules::matches))
        .route_layer(from_fn(background::route));
    let readers = OpenApiRouter::new()
        .routes(routes!(screen::screen))
        .routes(routes!(reads::subscriber))
        .routes(routes!(reads::rings))
        .routes(routes!(numbers::number))
        .routes(routes!(numbers::region))
        .merge(scans)
        .routes(routes!(alerts::alerts))
        .routes(routes!(status::status))
        .routes(routes!(status::timeline))
        .routes(routes!(status::model))
        .routes(routes!(exports::pin))
        .routes(routes!(exports::release))
        .route_layer(needs(Role::Reader));
    let rules = OpenApiRouter::new()
        .routes(routes!(rules::create))
        .routes(routes!(rules::remove))
        .route_layer(from_fn_with_state(state.clone(), orders::await_order))
        .route_layer(needs(Role::Analyst))
        .route_layer(map_request_with_state(state.clone(), arrivals::note));
    // A batch with calls in it needs a writer, which only its handler can tell.
    let analysts = OpenApiRouter::new()
        .routes(routes!(writes::updates))
        .routes(routes!(sources::reserve))
        .routes(routes!(sources::list))
        .merge(OpenApiRouter::new().routes(routes!(past::open_case)).route_layer(from_fn(background::route)))
        .route_layer(needs(Role::Analyst));
    let writers = OpenApiRouter::new()
        .routes(routes!(chunks::store_chunk))
        .routes(routes!(chunks::log_chunk))
        .routes(routes!(imports::begin))
        .routes(routes!(imports::end))
        .routes(routes!(imports::saved))
        .routes(routes!(imports::spans))
        .routes(routes!(undo::list))
        .routes(routes!(imports::files))
        .routes(routes!(indexes::store, indexes::segment))
        .routes(routes!(sources::close))
        .route_layer(needs(Role::Writer));
    let orders = OpenApiRouter::new()
        .routes(routes!(admin::skip))
        .routes(routes!(admin::retire))
        .routes(routes!(admin::migration))
        .routes(routes!(advance::advance))
        .routes(routes!(admin::program))
        .routes(routes!(shadows::start))
        .routes(routes!(shadows::stop))
        .routes(routes!(shadows::promote))
        .routes(routes!(shadows::trust))
        .route_layer(from_fn_with_state(state.clone(), orders::await_order));
    let admins = OpenApiRouter::new()
        .merge(orders)
        .routes(routes!(log::log))
        .routes(routes!(log::end))
        .routes(routes!(backups::hold))
        .routes(routes!(backups::end_hold))
        .routes(routes!(backups::object))
        .routes(routes!(indexes::list))
        .routes(routes!(sources::hand_over))
        .routes(routes!(undo::undo))
        .routes(routes!(admin::recompute))
        .routes(routes!(shadows::show))
        .merge(OpenApiRouter::new().routes(routes!(shadows::compare)).route_layer(from_fn(background::route)))
        .route_layer(needs(Role::Admin))
        .route_layer(map_request_with_state(state.clone(), arrivals::note));
    let anyone = OpenApiRouter::new().routes(routes!(health::alive)).routes(routes!(health::ready));

    let all = OpenApiRouter::with_openapi(<Preamble as utoipa::OpenApi>::openapi());
    let groups = [anyone, monitors, bearers, readers, rules, analysts, writers, admins];
    let (router, document) = groups.into_iter().fold(all, OpenApiRouter::merge).split_for_parts();
    let document = Arc::new(completed(document));
    let known_parameters = from_fn_with_state(document.clone(), parameters::refuse_unknown);
    let published = document.clone();
    let router = router
        .merge(console::files())
        .route("/openapi.json", get(async move || Json(published)))
        .route_layer(known_parameters)
        .route("/v1/admin/confirm-time", axum::routing::post(advance::confirm_time))
        .fallback(async || Refusal::new(StatusCode::NOT_FOUND, "there is no such path; /openapi.json lists them"))
        .method_not_allowed_fallback(async || Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "see /openapi.json"));
    (router.layer(from_fn_with_state((state.clone(), hosts), front::handle)).with_state(state.clone()), document)
}

/// Adds what all operations have in common.
fn completed(mut document: OpenApi) -> OpenApi {
    let refusal = ResponseBuilder::new()
        .description("A refusal. After 429 or 503 it is safe, and worthwhile, to try again")
        .content("application/problem+json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), refusal.clone().into());
        }
    }
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}
