//! Which of a node's listeners admit anyone, read from the very settings that Kafka will be given.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

/// The addresses on which a node with these `KEY=VALUE` lines would listen without both TLS and a login.
/// A listener that cannot be understood counts as open on every interface.
pub fn unguarded(properties: &str) -> Vec<SocketAddr> {
    let pairs = properties.lines().filter_map(|line| line.split_once('='));
    let settings: HashMap<_, _> = pairs.map(|(key, value)| (key.trim(), value.trim())).collect();
    let list = |key| settings.get(key).copied().unwrap_or_default().split(',').map(str::trim);
    let is_guarded = |name: &str| {
        let mut protocols = list("listener.security.protocol.map").filter_map(|entry| entry.split_once(':'));
        let protocol = protocols.rfind(|(listener, _)| listener.eq_ignore_ascii_case(name)).map(|(_, it)| it);
        let own_key = format!("listener.name.{}.ssl.client.auth", name.to_lowercase());
        let client_auth = settings.get(&*own_key).or(settings.get("ssl.client.auth"));
        protocol == Some("SASL_SSL") || (protocol == Some("SSL") && client_auth == Some(&"required"))
    };
    let listeners = list("listeners").map(|listener| listener.split_once("://").unwrap_or_default());
    listeners.filter(|(name, _)| !is_guarded(name)).flat_map(|(_, address)| resolve(address)).collect()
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
