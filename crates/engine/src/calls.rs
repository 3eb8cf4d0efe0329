//! Asking another node and answering one, whatever the question.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_host::{Address, Host};
use tidewater_model::format::Format;

const REQUEST: Format = Format { name: "request", tag: *b"TWrq", version: 4 };
const RESPONSE: Format = Format { name: "response", tag: *b"TWrs", version: 4 };

/// Makes a call. `None` stands for every way of getting no usable answer, since callers treat them all alike.
pub(crate) async fn ask<Response: DeserializeOwned>(
    host: &Host,
    to: &Address,
    request: &(impl Serialize + Sync),
    limit: Duration,
) -> Option<Response> {
    let response = host.runtime.within(limit, host.network.call(to, REQUEST.encode(request))).await?.ok()?;
    match RESPONSE.decode::<Result<Response, String>>(&response) {
        Ok(Ok(response)) => return Some(response),
        Ok(Err(refusal)) => tracing::warn!(%to, "a request was refused: {refusal}"),
        Err(error) => tracing::warn!(%to, "{error}"),
    }
    None
}

/// Makes the same call to several nodes at once. The answers are in the order of the addresses.
pub(crate) async fn ask_all<Response: DeserializeOwned>(
    host: &Host,
    addresses: &[Address],
    request: &(impl Serialize + Sync),
    limit: Duration,
) -> Vec<Option<Response>> {
    join_all(addresses.iter().map(|to| ask(host, to, request, limit))).await
}

/// Decodes a request and has it answered, or tells the caller what was wrong with it.
pub(crate) async fn serve<Request: DeserializeOwned, Answer: Future<Output = Bytes>>(
    request: Bytes,
    answer: impl FnOnce(Request) -> Answer,
) -> Bytes {
    let pending = REQUEST.decode(&request).map(answer);
    match pending {
        Ok(response) => response.await,
        Err(error) => RESPONSE.encode(&Err::<(), _>(error.to_string())),
    }
}

pub(crate) fn respond(response: &impl Serialize) -> Bytes {
    RESPONSE.encode(&Ok::<_, String>(response))
}
