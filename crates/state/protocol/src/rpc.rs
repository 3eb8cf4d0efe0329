//! Asking another node and answering one, whatever the question.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Host};
use tidewater_model::format::Format;

const REQUEST: Format = Format { name: "request", tag: *b"TWrq", version: 17 };
const RESPONSE: Format = Format { name: "response", tag: *b"TWrs", version: 17 };

/// A question for another node, and the type of its answer. The macro `requests!` declares them.
pub trait Request: Clone + Send + Sync {
    /// The enum of everything that its receiver can be asked.
    type Envelope: Serialize;
    /// The type of the answer.
    type Response: DeserializeOwned + Send;

    /// Wraps the request for sending.
    fn into_envelope(self) -> Self::Envelope;
}

/// The means of answering a request, which takes only that request's type of response.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Reply<Response>(PhantomData<fn(Response)>);

impl<Response> Clone for Reply<Response> {
    fn clone(&self) -> Self {
        Self(PhantomData)
    }
}

impl<Response: Serialize> Reply<Response> {
    pub(crate) fn new() -> Self {
        Self(PhantomData)
    }

    /// Encodes the answer.
    pub fn with(self, response: Response) -> Bytes {
        RESPONSE.encode(&Ok::<_, String>(response))
    }
}

/// Declares what one kind of receiver can be asked, as `Name { fields } -> Response;`.
///
/// Callers use a struct for each request, in the named module. The receiver matches on the named enum, whose variants
/// have the same fields and a [`Reply`]. So neither end can mistake the type of a response. Where a type has the same
/// name as a request, write its path.
macro_rules! requests {
    (
        $(#[$about:meta])*
        enum $envelope:ident in $module:ident {
            $( $(#[$doc:meta])* $name:ident $({ $($field:ident: $type:ty),* })? -> $response:ty; )*
        }
    ) => {
        $(#[$about])*
        #[derive(Clone, serde::Serialize, serde::Deserialize)]
        #[allow(missing_docs)]
        pub enum $envelope {
            $( $name { $($($field: $type,)*)? reply: $crate::rpc::Reply<$response> }, )*
        }

        $(#[$about])*
        #[allow(missing_docs)]
        pub mod $module {
            #[allow(unused_imports)]
            use super::*;

            $(
                $(#[$doc])*
                #[derive(Clone)]
                pub struct $name { $($(pub $field: $type,)*)? }

                impl $crate::rpc::Request for $name {
                    type Envelope = $envelope;
                    type Response = $response;

                    fn into_envelope(self) -> $envelope {
                        $envelope::$name { $($($field: self.$field,)*)? reply: $crate::rpc::Reply::new() }
                    }
                }
            )*
        }
    };
}
pub(crate) use requests;

/// Makes a call. `None` stands for every way of getting no usable answer, since callers treat them all alike.
pub async fn ask<R: Request>(host: &Host, to: &Address, request: &R, limit: Duration) -> Option<R::Response> {
    let request = REQUEST.encode(&request.clone().into_envelope());
    let response = host.runtime.within(limit, host.network.call(to, request)).await?.ok()?;
    match RESPONSE.decode::<Result<R::Response, String>>(&response) {
        Ok(Ok(response)) => return Some(response),
        Ok(Err(refusal)) => tracing::warn!(%to, "a request was refused: {refusal}"),
        Err(error) => tracing::warn!(%to, "{error}"),
    }
    None
}

/// Makes the same call to several nodes at once. The answers are in the order of the addresses.
pub async fn ask_all<R: Request>(
    host: &Host,
    addresses: &[Address],
    request: &R,
    limit: Duration,
) -> Vec<Option<R::Response>> {
    join_all(addresses.iter().map(|to| ask(host, to, request, limit))).await
}

/// Decodes a request and has it answered, or tells the caller what was wrong with it.
pub async fn serve<Envelope: DeserializeOwned, Answer: Future<Output = Bytes>>(
    request: Bytes,
    answer: impl FnOnce(Envelope) -> Answer,
) -> Bytes {
    let pending = REQUEST.decode(&request).map(answer);
    match pending {
        Ok(response) => response.await,
        Err(error) => RESPONSE.encode(&Err::<(), _>(error.to_string())),
    }
}
