//! Keeps a client from trusting one broker for ever.
//!
//! A leader that is cut off from the rest of Kafka never hears that it has been replaced. It answers fetches with
//! nothing, and says that it leads to anyone who asks. The library does ask who leads, but only the broker that it
//! spoke to last, which is that same leader.
//! It believes the answer with the highest epoch, so it is enough to make it ask elsewhere.

use std::time::Duration;

use rdkafka::ClientContext;
use rdkafka::client::Client;

/// How long a client may get nothing from its leader before it turns to the others.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(1);

/// Speaks to every broker, so that for a second any of them may be asked who leads. It does not wait.
///
/// Listing groups is the one call that the library sends to all brokers.
/// The answers do not matter, and may be refusals.
pub fn contact_all_brokers(client: &Client<impl ClientContext>) {
    drop(client.fetch_group_list(Some("tidewater"), Duration::ZERO));
}
