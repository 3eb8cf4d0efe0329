//! Closes a local cluster to whoever lacks its key.
//!
//! A password would not do. Any account can take the port of a node that is down, and would be told it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_transport::{Credentials, Tls, TlsError};

use crate::wire::{connect, read_frame, write_frame};

/// What Kafka's nodes allow each other.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(1);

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

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// Keeps a connection to each address, since a handshake costs Kafka far more than a question.
pub(crate) struct Connections {
    pub tls: Tls,
    idle: Mutex<BTreeMap<String, Connection>>,
}

struct Connection {
    /// For setting its time limits.
    socket: TcpStream,
    stream: Box<dyn Stream>,
}

impl Connections {
    pub fn new(tls: Tls) -> Self {
        Self { tls, idle: Mutex::default() }
    }

    /// The request may arrive twice.
    pub fn exchange(&self, address: &str, request: &[u8], limit: Duration) -> io::Result<Vec<u8>> {
        let ask = |mut connection: Connection| {
            connection.socket.set_read_timeout(Some(limit))?;
            write_frame(&mut connection.stream, request)?;
            connection.stream.flush()?;
            let answer = read_frame(&mut connection.stream, u32::MAX)?;
            self.idle.lock().insert(address.into(), connection);
            io::Result::Ok(answer)
        };
        let idle = self.idle.lock().remove(address);
        match idle.map(ask) {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(error)) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => Err(error),
            // Whoever was at the other end has gone, and another may have the port by now.
            Some(Err(_)) | None => {
                let socket = connect(address, HANDSHAKE_LIMIT.max(limit))?;
                socket.set_nodelay(true)?;
                let stream = Box::new(self.tls.connect_blocking(socket.try_clone()?)?);
                ask(Connection { socket, stream })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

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
