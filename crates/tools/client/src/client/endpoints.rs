//! How a client reaches its cluster, for programs that make some connections of their own.

use crate::{Client, Credentials};

impl Client {
    /// The URLs of the gateways that this client uses.
    pub fn urls(&self) -> impl Iterator<Item = &str> {
        self.session.gateways().iter().map(|gateway| gateway.url())
    }

    /// The token that it shows them, and the authorities that it trusts.
    pub fn credentials(&self) -> &Credentials {
        self.session.gateways()[0].credentials()
    }
}
