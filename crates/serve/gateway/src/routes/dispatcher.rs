//! Where each request goes: a single read straight to its handler, and any other through the router.
//!
//! Each of the router's layers clones those within it and boxes their future.
//! The shortcut calls the same middleware and the same handler, in the same order.

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRef, FromRequestParts, Request, State};
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use tower_service::Service;
use utoipa::openapi::OpenApi;

use super::reads;
use crate::http::{Query, parameters};
use crate::reads::floors::{Asked, Floored};
use crate::reads::numbers::{self, Id};
use crate::refusal::Refusal;
use crate::security::browsers::Hosts;
use crate::security::tokens::Role;
use crate::security::with_role;
use crate::server::{Answerer, front};
use crate::state::GatewayState;

const SINGLE_READ: &str = "/v1/subscribers/{id}";

/// All of a gateway's routes.
pub struct Dispatcher {
    state: GatewayState,
    hosts: Hosts,
    router: Router,
    document: Arc<OpenApi>,
}

impl Dispatcher {
    pub fn new(state: &GatewayState, hosts: Hosts, are_metrics_open: bool) -> Self {
        let (router, document) = super::router(state, hosts, are_metrics_open);
        Self { state: state.clone(), hosts, router, document }
    }

    async fn read(&self, request: Request) -> Result<Response, Refusal> {
        let state = &self.state;
        let (mut parts, _) = request.into_parts();
        let reading = numbers::read(state.numbering(), plain_number(&parts.uri).unwrap_or_default())?;
        let id = Id::resolve(reading, &mut parts, state).await?;
        let choice = Query::from_request_parts(&mut parts, state).await?;
        let asked = Asked::from_request_parts(&mut parts, state).await?;
        // The head points into the connection's buffer, and hyper would allocate another while the read waits.
        drop(parts);
        let floored = Floored(asked.floored_unless(false).await?);
        reads::subscriber(State(Arc::from_ref(state)), State(Arc::from_ref(state)), id, choice, floored).await
    }

    async fn read_if_allowed(&self, request: Request) -> Result<Response, Refusal> {
        parameters::ensure_known(&self.document, SINGLE_READ, &request)?;
        let read = |request| self.read(request).map(IntoResponse::into_response);
        with_role(self.state.security(), Role::Reader, SINGLE_READ, request, read).await
    }
}

impl Answerer for Dispatcher {
    async fn answer(&self, request: Request) -> Response {
        if request.method() != Method::GET || plain_number(request.uri()).is_none() {
            return self.router.clone().call(request).await.into_response();
        }
        let read = |request| self.read_if_allowed(request).map(IntoResponse::into_response);
        front::around(&self.state, self.hosts, SINGLE_READ, request, read).await
    }
}

/// The number in a single read's path, unless the router would have to decode it.
fn plain_number(uri: &Uri) -> Option<&str> {
    let number = uri.path().strip_prefix("/v1/subscribers/").filter(|number| !number.is_empty())?;
    number
        .strip_prefix("id:")
        .unwrap_or(number)
        .bytes()
        .all(|byte| byte.is_ascii_digit() || byte == b'+')
        .then_some(number)
}
