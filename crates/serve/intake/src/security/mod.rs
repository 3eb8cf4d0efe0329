//! Who may do what, and the record of who did.

pub mod audit;
pub mod browsers;
pub mod config;
pub mod file_error;
mod private_file;
pub mod tls;
pub mod tokens;

use std::convert::Infallible;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use tidewater_api::FEED_HEADER;
use tokio::sync::SetOnce;

use self::audit::AuditLog;
use self::config::GatewayConfig;
use self::file_error::FileError;
use self::tokens::{Grant, Role, TokenFault, TokenFile};
use crate::budget::connections::{Connection, Peer};
use crate::budget::{Account, Budgets, Handshakes, Holder};
use crate::limits::TOKEN_REQUEST_RATE;
use crate::refusal::Refusal;

/// A gateway's tokens, their budgets, and the audit log.
pub struct Security {
    tokens: Option<TokenFile>,
    budgets: Budgets,
    handshakes: Handshakes,
    audit: AuditLog,
}

impl Security {
    /// Reads the tokens, and opens the audit log.
    pub fn open(config: &GatewayConfig) -> Result<Self, FileError> {
        Ok(Self {
            tokens: config.tokens_file.as_deref().map(TokenFile::open).transpose()?,
            budgets: Budgets::new(config.token_request_rate.unwrap_or(TOKEN_REQUEST_RATE)),
            handshakes: Handshakes::new(std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN)),
            audit: AuditLog::open(&config.audit_file)?,
        })
    }

    /// Whether callers need tokens.
    pub fn has_tokens(&self) -> bool {
        self.tokens.is_some()
    }

    /// What is wrong with the file of tokens, if anything is.
    pub fn token_fault(&self) -> Option<TokenFault> {
        self.tokens.as_ref()?.fault()
    }

    /// The audit log.
    pub fn audit(&self) -> &AuditLog {
        &self.audit
    }

    /// The account to which a request with this `Authorization` header is charged, whether or not it is let through.
    pub fn account(&self, header: Option<&str>, address: IpAddr) -> Arc<Account> {
        self.budgets.account(match &self.tokens {
            Some(tokens) => find(tokens, header).map_or(Holder::Anonymous(address), |grant| Holder::Token(grant.name)),
            None => Holder::Everyone,
        })
    }

    /// Waits until a connection may have its TLS handshake. A gateway without tokens slows nobody down.
    pub async fn admit_handshake(&self, address: IpAddr, connection: &Connection) {
        if self.has_tokens() {
            let account = self.budgets.account(Holder::Anonymous(address));
            self.handshakes.admit(&account, || connection.shares_address_with_a_token()).await;
        }
    }

    /// Drops the accounts that nobody is using.
    pub fn forget_idle_accounts(&self) {
        self.budgets.forget_idle();
    }

    /// Follows changes to the file of tokens, and writes the audit log's counts.
    pub async fn run(&self) -> Infallible {
        let Some(tokens) = &self.tokens else { return self.audit.keep_writing_counts().await };
        tokio::select! {
            never = tokens.follow() => never,
            never = self.audit.keep_writing_counts() => never,
        }
    }
}

/// Who made a request.
#[derive(Clone)]
pub struct Caller {
    /// The name of its token, where the gateway uses tokens.
    pub name: Option<Arc<str>>,
    /// Where the request came from.
    pub address: IpAddr,
    /// What it is charged to.
    pub account: Arc<Account>,
    /// Whether it says that it is a feed of calls. That keeps out mistakes, and only a token keeps out malice.
    pub is_feed: bool,
    role: Role,
    revoked: Option<Arc<SetOnce<()>>>,
}

impl Caller {
    /// Where a gateway has no tokens, whoever can connect may do anything.
    fn without_token(address: IpAddr, account: Arc<Account>) -> Self {
        Self { name: None, address, account, is_feed: false, role: Role::Admin, revoked: None }
    }

    fn with_token(address: IpAddr, account: Arc<Account>, Grant { name, role, revoked }: Grant) -> Self {
        Self { name: Some(name), address, account, is_feed: false, role, revoked: Some(revoked) }
    }

    /// What its token allows.
    pub fn role(&self) -> Role {
        self.role
    }

    /// Whether it may do all that an analyst may, and no more.
    pub fn is_analyst(&self) -> bool {
        self.role == Role::Analyst
    }

    /// Refuses a caller who lacks this role.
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
    State((security, needed)): State<(Arc<Security>, Role)>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    with_role(&security, needed, route.as_str(), request, |request| next.run(request)).await
}

/// The same around any way of answering a request to this route.
pub async fn with_role<Answering: Future<Output = Response>>(
    security: &Security,
    needed: Role,
    route: &str,
    mut request: Request,
    next: impl FnOnce(Request) -> Answering,
) -> Result<Response, Refusal> {
    let &Peer(address) = request.extensions().get().expect("the server says where a request is from");
    let connection = request.extensions().get::<Arc<Connection>>().expect("and on which connection").clone();
    let header = request.headers().get(AUTHORIZATION).cloned();
    let account = request.extensions().get::<Arc<Account>>().expect("every request is metered").clone();
    let method = request.method().clone();
    let count = |who, status| security.audit.count_refusal(who, address, (&method, route), status);
    let authorise = || {
        let caller = match &security.tokens {
            Some(tokens) => {
                let grant = find(tokens, header.as_ref().and_then(|it| it.to_str().ok()));
                Caller::with_token(address, account.clone(), grant.inspect_err(|why| count(None, why.status))?)
            }
            None => Caller::without_token(address, account.clone()),
        };
        caller.ensure_role(needed).inspect_err(|why| count(caller.name.clone(), why.status))?;
        Ok::<_, Refusal>(caller)
    };
    let caller = Caller { is_feed: request.headers().contains_key(FEED_HEADER), ..authorise()? };
    request.extensions_mut().insert(caller.clone());
    let answer = async {
        let response = security.audit.around(&caller, needed, route, request, next).await?;
        // What a body asks for may need a higher role than its route does, or be another token's.
        count(caller.name.clone(), response.status());
        Ok(response)
    };
    let Some(revoked) = &caller.revoked else { return answer.await };
    // Until an answer has begun, a revocation can be put in words. After that it breaks the connection.
    connection.close_on(None);
    let changed = || Refusal::unavailable("this token has just been changed; try again");
    let response = tokio::select! {
        biased;
        _ = revoked.wait() => {
            let refusal = authorise().err().unwrap_or_else(changed);
            // A write or an order may be on its way to a log.
            let may_change = needed >= Role::Analyst && !method.is_safe();
            return Err(if may_change { refusal.in_doubt() } else { refusal });
        }
        response = answer => response,
    };
    connection.close_on(Some(revoked.clone()));
    response
}

/// The grant of the token in an `Authorization` header.
fn find(tokens: &TokenFile, header: Option<&str>) -> Result<Grant, Refusal> {
    let unauthorised = |detail| Refusal::new(StatusCode::UNAUTHORIZED, detail);
    let (_, token) = header
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| unauthorised("send a token, as `Authorization: Bearer TOKEN` or with --token"))?;
    let grant = tokens.find(token.trim()).map_err(Refusal::unavailable)?;
    grant.ok_or_else(|| unauthorised("this token is unknown, or has been revoked"))
}
