//! A client that retries safely, fails over between gateways and never reads backwards.
//!
//! ```no_run
//! use tidewater_client::{Client, Wanted};
//! use tidewater_model::{Batch, Change, Source};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(["http://127.0.0.1:7400", "http://127.0.0.1:7401"])?;
//! let position = client.write(&Batch::numbered(Source::new("case-17")?, 0, [Change::Flag(4_479_000)])).await?;
//! let answer = client.subscriber(4_479_000, Wanted::including(position)).await?;
//! assert_eq!(answer.value.map(|subscriber| subscriber.score), Some(1000));
//! # Ok(())
//! # }
//! ```

mod alerts;
mod download;
mod error;
mod gateways;
mod inquiries;
mod log;
mod reads;
mod sources;
mod writes;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub use alerts::Alerts;
pub use download::Download;
pub use error::Error;
pub use log::Log;
pub use reads::Pin;
pub use tidewater_api::*;

use crate::gateways::Gateways;

/// A way into one cluster. Clones share their connections, and the latest superstep that any of them has seen.
///
/// ```
/// use std::time::Duration;
///
/// use tidewater_client::{Client, Wanted};
///
/// # tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
/// // Nothing listens there, so the one attempt fails, in a way that is worth retrying.
/// let client = Client::new(["http://127.0.0.1:1"])?.with_patience(Duration::ZERO);
/// assert!(client.status(Wanted::LATEST).await.is_err_and(|error| error.is_temporary()));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// # })?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Client {
    gateways: Arc<Gateways>,
    patience: Duration,
    latest_seen: Arc<AtomicU64>,
}

/// What a cluster may ask of a client.
#[derive(Clone, Default)]
pub struct Credentials {
    /// A bearer token.
    pub token: Option<String>,
    /// The certificate authorities to trust, as PEM, in place of the system's.
    pub authorities: Option<Vec<u8>>,
}

impl Client {
    /// A client for the gateways at these URLs. It connects on first use, and tries each request for up to a minute.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::with_credentials(urls, &Credentials::default())
    }

    /// The same, for a cluster that uses tokens or its own certificates.
    pub fn with_credentials(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
    ) -> Result<Self, Error> {
        let gateways = Arc::new(Gateways::new(urls, credentials)?);
        Ok(Self { gateways, patience: Duration::from_secs(60), latest_seen: Arc::default() })
    }

    /// A clone that goes on retrying for this long. With zero it makes one attempt, so that every refusal shows.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }
}
