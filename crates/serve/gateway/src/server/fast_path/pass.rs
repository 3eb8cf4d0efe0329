//! Which requests the fast path may answer: screenings that have the headers of one that has passed every check.

use axum::http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING, UPGRADE};
use axum::http::{HeaderName, Method, Request, Version};
use axum::response::Response;
use httparse::Status;
use serde::Deserialize;
use tidewater_api::{CLUSTER_HEADER, WRITE_HEADER, Wanted};
use tidewater_model::{ClusterId, VertexId};
use tidewater_records::Numbering;

use crate::limits::{FAST_HEAD_BYTES_MAX, FAST_HEADERS_MAX, STREAK_MIN};
use crate::reads::numbers::{Dialled, read_plain};
use crate::security::Caller;
use crate::server::SCREENING_PREFIX;

/// Their names and values, in their order.
type Headers = Vec<(HeaderName, Box<[u8]>)>;

/// The screenings with the same headers that a connection has brought in a row.
#[derive(Default)]
pub struct Streak {
    headers: Headers,
    length: u32,
    /// Who made the last request, once it has been answered with a score.
    caller: Option<Caller>,
}

/// The middleware's verdict on some headers.
pub struct Pass {
    headers: Headers,
    pub caller: Caller,
    /// The cluster that they name, if they do.
    named: Option<ClusterId>,
}

/// A request that a pass covers.
pub struct Question {
    /// The bytes that it took.
    pub length: usize,
    pub id: VertexId,
    pub program: Option<String>,
    pub wanted: Wanted,
    pub has_floor: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    min_superstep: Option<u64>,
    min_cutoff: Option<u64>,
    wait_ms: Option<u64>,
    program: Option<String>,
}

impl Streak {
    pub fn note_request<Body>(&mut self, request: &Request<Body>) {
        self.caller = None;
        let headers = || request.headers().iter().filter(|(name, _)| !is_for_tracing(name.as_str()));
        if !is_plain_screening(request) {
            self.length = 0;
        } else if are_same(&self.headers, headers().map(|(name, value)| (name.as_str(), value.as_bytes()))) {
            self.length = self.length.saturating_add(1);
        } else {
            self.headers = headers().map(|(name, value)| (name.clone(), value.as_bytes().into())).collect();
            self.length = 1;
        }
    }

    /// The answer to a screening has its [`Caller`] among its extensions.
    pub fn note_answer(&mut self, response: &mut Response) {
        self.caller = response.extensions_mut().remove();
    }

    /// A pass, if the streak is long enough and no request is being answered.
    pub fn take_pass(&mut self) -> Option<Pass> {
        let caller = self.caller.take().filter(|_| self.length >= STREAK_MIN)?;
        let named = self.headers.iter().find(|(name, _)| name == CLUSTER_HEADER);
        let named = match named {
            Some((_, value)) => Some(str::from_utf8(value).ok()?.parse().ok()?),
            None => None,
        };
        Some(Pass { headers: std::mem::take(&mut self.headers), caller, named })
    }
}

impl Pass {
    /// Whether the middleware would still let its headers through.
    pub fn holds_in(&self, cluster: Option<ClusterId>) -> bool {
        !self.caller.is_revoked() && (self.named.is_none() || self.named == cluster)
    }

    /// The request that these bytes begin with, unless it is unsound or not covered.
    pub fn read(&self, bytes: &[u8], numbering: Numbering) -> Option<Status<Question>> {
        if bytes.is_empty() {
            return Some(Status::Partial);
        }
        let mut headers = [httparse::EMPTY_HEADER; FAST_HEADERS_MAX];
        let mut head = httparse::Request::new(&mut headers);
        let Status::Complete(length) = head.parse(bytes).ok()? else { return Some(Status::Partial) };
        let headers = head.headers.iter().map(|it| (it.name, it.value)).filter(|(name, _)| !is_for_tracing(name));
        if head.method != Some("GET") || head.version != Some(1) || !are_same(&self.headers, headers) {
            return None;
        }
        let target = head.path?.strip_prefix(SCREENING_PREFIX)?;
        let (number, query) = target.split_once('?').unwrap_or((target, ""));
        let Dialled(id) = Dialled::of(read_plain(numbering, number)?.ok()?).ok()?;
        let Parameters { min_superstep, min_cutoff, wait_ms, program } = serde_urlencoded::from_str(query).ok()?;
        let wanted = Wanted {
            min_superstep: min_superstep.unwrap_or_default(),
            min_cutoff: min_cutoff.unwrap_or_default(),
            wait_ms: wait_ms.unwrap_or(Wanted::default().wait_ms),
        };
        Some(Status::Complete(Question { length, id, program, wanted, has_floor: min_superstep.is_some() }))
    }
}

/// Whether it is short, ends with its head, leaves its connection as it was, and asks for nothing by a header.
fn is_plain_screening<Body>(request: &Request<Body>) -> bool {
    let headers = request.headers();
    let bytes = || headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>();
    request.uri().path().starts_with(SCREENING_PREFIX)
        && (request.method(), request.version()) == (&Method::GET, Version::HTTP_11)
        && headers.len() <= FAST_HEADERS_MAX
        && bytes() <= FAST_HEAD_BYTES_MAX / 2
        && headers.get_all(CONTENT_LENGTH).iter().all(|value| value == "0")
        && headers.get_all(CONNECTION).iter().all(|value| value.as_bytes().eq_ignore_ascii_case(b"keep-alive"))
        && ![TRANSFER_ENCODING, EXPECT, UPGRADE].iter().any(|name| headers.contains_key(name))
        && !headers.contains_key(WRITE_HEADER)
}

/// Proxies add these, with another value for each request. A gateway reads none of them.
fn is_for_tracing(name: &str) -> bool {
    ["x-", "trace"].iter().any(|prefix| name.get(..prefix.len()).is_some_and(|it| it.eq_ignore_ascii_case(prefix)))
}

fn are_same<'a>(known: &Headers, mut headers: impl Iterator<Item = (&'a str, &'a [u8])>) -> bool {
    let comes_next = |(name, value): &(HeaderName, Box<[u8]>)| {
        headers.next().is_some_and(|it| it.0.eq_ignore_ascii_case(name.as_str()) && *it.1 == **value)
    };
    known.iter().all(comes_next) && headers.next().is_none()
}
