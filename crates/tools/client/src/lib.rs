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
//! if let Some(subscriber) = answer.value {
//!     println!("With the flag, its score is {}.", subscriber.score);
//! }
//! # Ok(())
//! # }
//! ```

mod alerts;
mod client;
mod download;
mod error;
mod gateways;
mod importer;
mod log;
mod pin;
mod session;
mod warnings;

pub use alerts::Alerts;
pub use client::Client;
pub use client::writes::{WriteOptions, Written};
pub use download::Download;
pub use error::Error;
pub use importer::Importer;
pub use log::Log;
pub use pin::Pin;
pub use tidewater_api::*;
pub use tidewater_model::{ClusterId, Imported};

/// What a cluster may ask of a client.
#[derive(Clone, Default)]
pub struct Credentials {
    /// A bearer token.
    pub token: Option<String>,
    /// The certificate authorities to trust, as PEM, in place of the system's.
    pub authorities: Option<Vec<u8>>,
}
