//! Which of a node's listeners admit anyone, read from the very settings that Kafka will be given.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

/// Lines of `KEY=VALUE`, of which the last counts.
struct Settings<'a>(HashMap<&'a str, &'a str>);

impl<'a> Settings<'a> {
    fn parse(properties: &'a str) -> Self {
        let pairs = properties.lines().filter_map(|line| line.split_once('='));
        Self(pairs.map(|(key, value)| (key.trim(), value.trim())).collect())
    }

    fn list(&self, key: &str) -> impl DoubleEndedIterator<Item = &'a str> {
        self.0.get(key).copied().unwrap_or_default().split(',').map(str::trim)
    }

    fn protocol(&self, name: &str) -> Option<&'a str> {
        let mut protocols = self.list("listener.security.protocol.map").filter_map(|entry| entry.split_once(':'));
        protocols.rfind(|(listener, _)| listener.eq_ignore_ascii_case(name)).map(|(_, it)| it)
    }

    /// Each one's name and address.
    fn listeners(&self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.list("listeners").map(|listener| listener.split_once("://").unwrap_or_default())
    }
}

/// The addresses on which a node with these `KEY=VALUE` lines would listen without both TLS and a login.
/// A listener that cannot be understood counts as open on every interface.
pub fn unguarded(properties: &str) -> Vec<SocketAddr> {
    let settings = Settings::parse(properties);
    let is_guarded = |name: &str| {
        let protocol = settings.protocol(name);
        let own_key = format!("listener.name.{}.ssl.client.auth", name.to_lowercase());
        let client_auth = settings.0.get(&*own_key).or(settings.0.get("ssl.client.auth"));
        protocol == Some("SASL_SSL") || (protocol == Some("SSL") && client_auth == Some(&"required"))
    };
    settings.listeners().filter(|(name, _)| !is_guarded(name)).flat_map(|(_, address)| resolve(address)).collect()
}

fn resolve(address: &str) -> Vec<SocketAddr> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok()).unwrap_or(0);
    address.to_socket_addrs().map_or_else(|_| vec![(Ipv4Addr::UNSPECIFIED, port).into()], Iterator::collect)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tls_with_a_login_guards_a_listener() {
        let listeners = "listeners=OLD://10.0.0.9:1\nlisteners=A://127.0.0.1:1, B://:2";
        for (protocol, more, is_guarded) in [
            ("PLAINTEXT", "", false),
            ("SASL_PLAINTEXT", "", false),
            ("SSL", "", false),
            ("SSL", "ssl.client.auth=required\nlistener.name.b.ssl.client.auth=requested", false),
            ("SSL", "ssl.client.auth=required", true),
            ("SASL_SSL", "", true),
        ] {
            let open =
                unguarded(&format!("{listeners}\nlistener.security.protocol.map=A:PLAINTEXT,B:{protocol}\n{more}"));
            let expected = if is_guarded { &["127.0.0.1:1"][..] } else { &["127.0.0.1:1", "0.0.0.0:2"] };
            assert_eq!(Vec::from_iter(open.iter().map(ToString::to_string)), expected, "{protocol} {more}");
        }
    }
}
