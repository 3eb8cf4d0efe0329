//! The real network and clock: [`Network`](tidewater_host::Network) over TCP, and
//! [`Runtime`](tidewater_host::Runtime) over tokio, with a [`Pool`] of threads for lanes.
//!
//! A node opens at most two connections to a peer, one for messages and one for calls, so that a heartbeat or a read
//! never waits behind a superstep's data. Connections are made on first use and forgotten when they fail. Nothing is
//! ever sent twice: noticing a loss, and deciding what it means, is the engine's job. Payloads are opaque here.
//!
//! A server with a [`Receiver`] delivers messages on the thread that waits for them, and those from its own machine
//! come through shared memory.
//!
//! ```
//! use std::sync::Arc;
//!
//! use bytes::Bytes;
//! use tidewater_host::{Network, Service};
//! use tidewater_transport::{Identity, Server, TcpNetwork};
//!
//! struct Echo;
//!
//! #[async_trait::async_trait]
//! impl Service for Echo {
//!     fn receive(&self, _message: Bytes) {}
//!     async fn answer(&self, request: Bytes) -> Bytes {
//!         request
//!     }
//! }
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let identity = Identity { cluster: "kestrel".into(), tls: None };
//! let server = Server::bind("127.0.0.1:0".parse()?, identity.clone())?;
//! let address = server.address().to_string().into();
//! tokio::spawn(server.serve(Arc::new(Echo)));
//!
//! let network = TcpNetwork::new(identity);
//! assert_eq!(network.call(&address, "hello".into()).await?, "hello");
//! # Ok(()) }
//! ```

mod certificates;
mod connection;
mod error;
mod frame;
mod limits;
mod link;
mod network;
mod outbox;
#[cfg_attr(not(target_os = "linux"), path = "polling/unsupported.rs")]
mod polling;
mod pool;
mod runtime;
mod server;
mod tls;

pub use certificates::{Authority, Credentials};
pub use connection::Identity;
pub use network::TcpNetwork;
pub use polling::Receiver;
pub use pool::Pool;
pub use runtime::TokioRuntime;
pub use server::Server;
pub use tls::{Tls, TlsError};
