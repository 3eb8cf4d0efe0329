//! Who may do what, and the record of who did.

pub mod audit;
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

use self::tokens::{Role, TokenFile};
use crate::refusal::Refusal;
use crate::server::Peer;

/// Who made a request.
#[derive(Clone)]
pub struct Caller {
    /// The name of its token, where the gateway uses tokens.
    pub name: Option<Arc<str>>,
    pub address: IpAddr,
}

/// Lets a request through, before any of its body is read, if its token has at least the role `needed`.
pub async fn require(
    State((tokens, needed)): State<(Option<Arc<TokenFile>>, Role)>,
    Extension(Peer(address)): Extension<Peer>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let name = tokens.map(|tokens| authorise(&tokens, needed, &request)).transpose()?;
    request.extensions_mut().insert(Caller { name, address });
    Ok(next.run(request).await)
}

fn authorise(tokens: &TokenFile, needed: Role, request: &Request) -> Result<Arc<str>, Refusal> {
    let unauthorised = |detail| Refusal::new(StatusCode::UNAUTHORIZED, detail);
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let (_, token) = header
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| unauthorised("send a token, as `Authorization: Bearer TOKEN` or with --token"))?;
    let grant = tokens.find(token.trim()).ok_or_else(|| unauthorised("this token is unknown, or has been revoked"))?;
    if grant.role < needed {
        let detail = format!("this needs the role {needed}, and the token has the role {}", grant.role);
        return Err(Refusal::new(StatusCode::FORBIDDEN, detail));
    }
    Ok(grant.name)
}
