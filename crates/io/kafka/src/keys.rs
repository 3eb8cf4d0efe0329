//! Closes a local cluster to whoever lacks its key.
//!
//! A password would not do. Any account can take the port of a node that is down, and would be told it.

use tidewater_transport::{Credentials, Tls, TlsError};

/// What every node and client of a cluster shows, and demands of the others.
#[derive(Clone)]
pub struct Keys {
    pub(crate) tls: Tls,
    /// Kafka's words for the same.
    pub(crate) settings: Vec<String>,
}

impl Keys {
    /// From an authority's certificate and the credentials that it made for a node, all as PEM.
    pub fn new(authority: &str, Credentials { certificate, key }: &Credentials) -> Result<Self, TlsError> {
        let on_one_line = |name: &str, pem: &str| format!("{name}={}", pem.replace(['\r', '\n'], " "));
        let settings = vec![
            // The listeners keep their names, by which the controllers of an existing cluster know each other.
            "listener.security.protocol.map=CONTROLLER:SSL,PLAINTEXT:SSL".into(),
            "inter.broker.listener.name=PLAINTEXT".into(),
            "ssl.client.auth=required".into(),
            // The certificate says that its holder is a node, and not where.
            "ssl.endpoint.identification.algorithm=".into(),
            "ssl.keystore.type=PEM".into(),
            "ssl.truststore.type=PEM".into(),
            on_one_line("ssl.keystore.key", key),
            on_one_line("ssl.keystore.certificate.chain", certificate),
            on_one_line("ssl.truststore.certificates", authority),
        ];
        Ok(Self { tls: Tls::new(authority.as_bytes(), certificate.as_bytes(), key.as_bytes())?, settings })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use tidewater_transport::Authority;

    use super::*;
    use crate::admin::{Answer, Controllers, stand_in_answer};
    use crate::wire::Wire;
    use crate::{Node, Voter};

    fn keys(trusted: &Authority, issuer: &Authority) -> Keys {
        Keys::new(trusted.certificate(), &issuer.node().unwrap()).unwrap()
    }

    #[test]
    fn a_controller_s_port_is_closed_to_strangers_before_kafka_starts_and_after() {
        let [ours, theirs] = [(); 2].map(|()| Authority::new(Duration::from_hours(24)).unwrap());
        let own = keys(&ours, &ours);
        let wire = Wire::secured(Some(&own));
        let node = |port| Node {
            cluster: "test".into(),
            controllers: vec![Voter { id: 1, address: format!("127.0.0.1:{port}") }],
            id: 1,
            host: "127.0.0.1".into(),
            port,
            folder: "unused".into(),
            settings: own.settings.clone(),
        };
        // Somebody else may take the port first.
        let listen = |_| {
            let node = node(TcpListener::bind("127.0.0.1:0").ok()?.local_addr().ok()?.port());
            Some((wire.stand_in(&node, stand_in_answer("a secret".into())).ok()?, node))
        };
        let (stand_in, node) = (0..1000).find_map(listen).unwrap();
        assert_eq!(node.unguarded_addresses(), []);
        assert_eq!(Node { id: 11, ..node.clone() }.unguarded_addresses(), []);

        let is_told = |mut wire: Wire, name: &str| {
            wire.name = name.into();
            let answer = Controllers::new(wire, Vec::new()).ask(&node.controllers[0]);
            matches!(answer, Ok(Answer::Waits(words)) if words == "a secret")
        };
        assert!(!is_told(Wire::default(), "no key"));
        assert!(!is_told(Wire::secured(Some(&keys(&ours, &theirs))), "a forged key"));
        // The second question finds its connection closed. On a busy machine, any may time out.
        for _ in 0..2 {
            assert!((0..300).any(|_| is_told(wire.clone(), "a member")));
        }
        let callers = stand_in.callers().unwrap();
        assert!(callers.iter().all(|name| name == "a member"), "{callers:?}");
    }
}
