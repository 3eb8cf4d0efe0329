//! Every route, under the role that it needs. The OpenAPI document is collected from the same list.

mod admin;
mod alerts;
mod console;
mod exports;
mod health;
mod inquiries;
pub mod log;
mod metrics;
mod reads;
mod status;
mod writes;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use axum::{Json, Router};
use tidewater_api::Problem;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::refusal::Refusal;
use crate::security::require;
use crate::security::tokens::{Role, TokenFile};
use crate::state::Shared;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Tidewater", description = "Exact, fresh communities and fraud scores on a changing call graph."),
    components(schemas(Problem)),
    security(("token" = [])),
)]
struct Preamble;

pub fn router(shared: &Arc<Shared>, tokens: &Option<Arc<TokenFile>>) -> Router {
    let needs = |role| from_fn_with_state((tokens.clone(), role), require);
    let readers = OpenApiRouter::new()
        .routes(routes!(reads::subscriber))
        .routes(routes!(reads::rings))
        .routes(routes!(inquiries::lookup))
        .routes(routes!(inquiries::neighbourhoods))
        .routes(routes!(inquiries::suspects))
        .routes(routes!(inquiries::contacts))
        .routes(routes!(inquiries::explanation))
        .routes(routes!(inquiries::ring_of))
        .routes(routes!(inquiries::ring))
        .routes(routes!(alerts::alerts))
        .routes(routes!(status::status))
        .routes(routes!(status::timeline))
        .routes(routes!(exports::export))
        .routes(routes!(exports::pin))
        .routes(routes!(exports::release))
        .route_layer(needs(Role::Reader));
    let writers = OpenApiRouter::new()
        .routes(routes!(writes::updates))
        .routes(routes!(writes::store_chunk))
        .routes(routes!(writes::log_chunk))
        .route_layer(needs(Role::Writer));
    let admins = OpenApiRouter::new()
        .routes(routes!(log::log))
        .routes(routes!(admin::retire))
        .routes(routes!(admin::migration))
        .routes(routes!(admin::recompute))
        .route_layer(needs(Role::Admin));
    let anyone = OpenApiRouter::new()
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(metrics::metrics));

    let all = OpenApiRouter::with_openapi(<Preamble as utoipa::OpenApi>::openapi());
    let (router, document) = all.merge(readers).merge(writers).merge(admins).merge(anyone).split_for_parts();
    let document = Arc::new(completed(document));
    router
        .merge(console::files())
        .route("/openapi.json", get(async move || Json(document)))
        .fallback(async || Refusal::new(StatusCode::NOT_FOUND, "there is no such path; /openapi.json lists them"))
        .method_not_allowed_fallback(async || Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "see /openapi.json"))
        .layer(from_fn_with_state(shared.clone(), metrics::measure))
        .with_state(shared.clone())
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
