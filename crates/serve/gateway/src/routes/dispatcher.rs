//! Where each request goes: a screening or a single read straight to its handler, and any other through the router.
//!
//! Each of the router's layers clones those within it and boxes their future.
//! The shortcut calls the same middleware and the same handler, in the same order.

use std::sync::Arc;

use axum::extract::{FromRef, FromRequestParts, Request, State};
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_records::Reading;
use tower_service::Service;
use utoipa::openapi::OpenApi;

use super::{reads, screen};
use crate::http::{Query, parameters};
use crate::reads::floors::{Asked, Floored};
use crate::reads::numbers::{self, Dialled, Id};
use crate::refusal::Refusal;
use crate::security::browsers::Hosts;
use crate::security::tokens::Role;
use crate::security::with_role;
use crate::server::{Answerer, SCREENING, SINGLE_READ, front};
use crate::state::GatewayState;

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
        let id = Id::resolve(self.number(&parts.uri)?, &mut parts, state).await?;
        let choice = Query::from_request_parts(&mut parts, state).await?;
        let asked = Asked::from_request_parts(&mut parts, state).await?;
        // The head points into the connection's buffer, and hyper would allocate another while the read waits.
        drop(parts);
        let floored = Floored(asked.floored_unless(false).await?);
        reads::subscriber(State(Arc::from_ref(state)), State(Arc::from_ref(state)), id, choice, floored).await
    }

    async fn screen(&self, request: Request) -> Result<Response, Refusal> {
        let state = &self.state;
        let (mut parts, _) = request.into_parts();
        let id = Dialled::of(self.number(&parts.uri)?)?;
        let caller = Extension(parts.extensions.remove().expect("it has been let through"));
        let connection = Extension(parts.extensions.remove().expect("the server says on which connection it came"));
        let choice = Query::from_request_parts(&mut parts, state).await?;
        let asked = Asked::from_request_parts(&mut parts, state).await?;
        drop(parts);
        screen::screen(State(Arc::from_ref(state)), caller, connection, id, choice, asked).await
    }

    fn number(&self, uri: &Uri) -> Result<Reading, Refusal> {
        let (_, number) = shortcut(uri).unwrap_or_default();
        numbers::read_plain(self.state.numbering(), number).expect("only such a number takes the shortcut")
    }

    /// Passes a request through the middleware of a reader's route.
    async fn as_reader<Answering: Future<Output = Result<Response, Refusal>>>(
        &self,
        route: &str,
        request: Request,
        handle: impl FnOnce(Request) -> Answering,
    ) -> Response {
        let if_allowed = |request| async move {
            parameters::ensure_known(&self.document, route, &request)?;
            let handle = |request| handle(request).map(IntoResponse::into_response);
            with_role(self.state.security(), Role::Reader, route, request, handle).await
        };
        front::around(&self.state, self.hosts, route, request, |it| if_allowed(it).map(IntoResponse::into_response))
            .await
    }
}

impl Answerer for Dispatcher {
    fn answer(&self, request: Request) -> BoxFuture<'_, Response> {
        match shortcut(request.uri()).filter(|_| request.method() == Method::GET) {
            Some((SCREENING, _)) => self.as_reader(SCREENING, request, |request| self.screen(request)).boxed(),
            Some(_) => self.as_reader(SINGLE_READ, request, |request| self.read(request)).boxed(),
            None => self.router.clone().call(request).map(IntoResponse::into_response).boxed(),
        }
    }
}

/// The route of a screening or a single read, and the number in its path, unless the router would have to decode that.
fn shortcut(uri: &Uri) -> Option<(&'static str, &str)> {
    let of_route = |route: &'static str| Some((route, uri.path().strip_prefix(route.strip_suffix("{id}")?)?));
    let (route, number) = of_route(SCREENING).or_else(|| of_route(SINGLE_READ))?;
    numbers::is_plain(number).then_some((route, number))
}
