//! Who may do what, and the record of who did.

pub mod audit;
pub mod browsers;
pub mod tls;
pub mod tokens;

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::SetOnce;

use self::tokens::{Grant, Role, TokenFile};
use crate::refusal::Refusal;
use crate::seats::Seat;
use crate::server::Peer;
use crate::state::Shared;

/// Who made a request.
#[derive(Clone)]
pub struct Caller {
    /// The name of its token, where the gateway uses tokens.
    pub name: Option<Arc<str>>,
    pub address: IpAddr,
    role: Role,
    revoked: Option<Arc<SetOnce<()>>>,
}

impl Caller {
    /// Where a gateway has no tokens, whoever can connect may do anything.
    fn without_token(address: IpAddr) -> Self {
        Self { name: None, address, role: Role::Admin, revoked: None }
    }

    fn with_token(address: IpAddr, Grant { name, role, revoked }: Grant) -> Self {
        Self { name: Some(name), address, role, revoked: Some(revoked) }
    }

    pub fn ensure_role(&self, needed: Role) -> Result<(), Refusal> {
        if self.role < needed {
            let detail = format!("this needs the role {needed}, and the token has the role {}", self.role);
            return Err(Refusal::new(StatusCode::FORBIDDEN, detail));
        }
        Ok(())
    }

    /// Whether its token has been revoked since, so that whatever is held for it should go.
    pub fn is_revoked(&self) -> bool {
        self.revoked.as_ref().is_some_and(|revoked| revoked.initialized())
    }
}

/// Lets a request through, before any of its body is read, if its token has at least the role `needed`.
/// The request is audited, and it and its answer last only as long as the token.
pub async fn require(
    State((shared, needed)): State<(Arc<Shared>, Role)>,
    Extension(Peer(address)): Extension<Peer>,
    Extension(seat): Extension<Arc<Seat>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let header = request.headers().get(AUTHORIZATION).cloned();
    let authorise = || {
        let caller = match &shared.tokens {
            Some(tokens) => Caller::with_token(address, find(tokens, header.as_ref().and_then(|it| it.to_str().ok()))?),
            None => Caller::without_token(address),
        };
        caller.ensure_role(needed).map(|()| caller)
    };
    let caller = authorise()?;
    request.extensions_mut().insert(caller.clone());
    let answer = shared.audit.around(&caller, needed, request, next);
    let Some(revoked) = &caller.revoked else { return answer.await };
    // Until an answer has begun, a revocation can be put in words. After that it breaks the connection.
    seat.close_on(None);
    let changed = || Refusal::unavailable("this token has just been changed; try again");
    let response = tokio::select! {
        biased;
        _ = revoked.wait() => return authorise().and(Err(changed())),
        response = answer => response,
    };
    seat.close_on(Some(revoked.clone()));
    response
}

/// The grant of the token in an `Authorization` header.
pub fn find(tokens: &TokenFile, header: Option<&str>) -> Result<Grant, Refusal> {
    let unauthorised = |detail| Refusal::new(StatusCode::UNAUTHORIZED, detail);
    let (_, token) = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| unauthorised("send a token, as `Authorization: Bearer TOKEN` or with --token"))?;
    let grant = tokens.find(token.trim()).map_err(Refusal::unavailable)?;
    grant.ok_or_else(|| unauthorised("this token is unknown, or has been revoked"))
}
