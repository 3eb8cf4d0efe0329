//! What is done for every request, whatever its route.
//!
//! It is one layer, and not one for each step, because each layer boxes its future and clones all those within it.

use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::identity;
use super::meter::meter;
use crate::security::browsers::{Hosts, refuse_other_sites};
use crate::state::GatewayState;

/// Times a request, charges it to its caller, checks where it comes from and is for, and names the cluster in its answer.
pub async fn handle(State((state, hosts)): State<(GatewayState, Hosts)>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    around(&state, hosts, route.as_ref().map_or("unknown", MatchedPath::as_str), request, |it| next.run(it)).await
}

/// The same around any way of answering a request to this route.
pub async fn around<Answering: Future<Output = Response>>(
    state: &GatewayState,
    hosts: Hosts,
    route: &str,
    request: Request,
    next: impl FnOnce(Request) -> Answering,
) -> Response {
    let began = Instant::now();
    let (cluster, security) = (state.cluster(), state.security());
    let answer = async |request: Request| {
        if !security.has_tokens()
            && let Err(refusal) = refuse_other_sites(hosts, &request)
        {
            return refusal.into_response();
        }
        let mut response = match identity::ensure_same(&request, cluster) {
            Ok(()) => next(request).await,
            Err(refusal) => refusal.into_response(),
        };
        identity::name_cluster(&mut response, cluster);
        response
    };
    let response = meter(cluster, security, route, request, answer).await;
    state.metrics().note_request(route.to_owned(), response.status().as_u16(), began.elapsed());
    response
}
