//! Refuses query parameters that a route does not know, since a misspelt `min_cutoff` would silently get a stale
//! answer.
//!
//! What a route knows is what the OpenAPI document says of it, so there is no second list to keep.

use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use crate::refusal::Refusal;

/// [`ensure_known`], as middleware.
pub async fn refuse_unknown(
    State(document): State<Arc<OpenApi>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    if let Some(route) = request.extensions().get::<MatchedPath>() {
        ensure_known(&document, route.as_str(), &request)?;
    }
    Ok(next.run(request).await)
}

/// Refuses a query parameter that the API's description does not list for this route.
pub fn ensure_known(document: &OpenApi, route: &str, request: &Request) -> Result<(), Refusal> {
    let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Refusal::malformed)?;
    let known = || {
        let parameters = operation(document, route, request.method()).and_then(|it| it.parameters.as_ref());
        parameters.into_iter().flatten().filter_map(|parameter| match parameter {
            RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(&*parameter.name),
            _ => None,
        })
    };
    if let Some((unknown, _)) = given.iter().find(|(name, _)| !known().any(|known| known == name)) {
        let known = if known().next().is_some() { Vec::from_iter(known()).join(", ") } else { "none".into() };
        return Err(Refusal::malformed(format!("there is no parameter {unknown:?} here; this route takes {known}")));
    }
    Ok(())
}

fn operation<'a>(document: &'a OpenApi, route: &str, method: &Method) -> Option<&'a Operation> {
    let path = document.paths.paths.get(route)?;
    match *method {
        Method::GET | Method::HEAD => path.get.as_ref(),
        Method::POST => path.post.as_ref(),
        Method::PUT => path.put.as_ref(),
        Method::PATCH => path.patch.as_ref(),
        Method::DELETE => path.delete.as_ref(),
        _ => None,
    }
}
