//! Mutual TLS between nodes.
//!
//! A certificate proves that its holder is *a node of this cluster*, not which one or where. Workers come and go on
//! addresses that nobody knows in advance, and all of them are trusted alike.

use std::io::{self, Read, Write};
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use tokio_rustls::rustls::{
    self, ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::error::Failure;

/// The name in every node's certificate.
pub const NODE_NAME: &str = "node.tidewater.internal";

/// Why certificates cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is not what it should be.
    #[error("the {0} is not valid PEM: {1}")]
    Pem(&'static str, pem::Error),
    /// There is nobody to trust.
    #[error("the authority's certificate cannot be used: {0}")]
    Authority(#[from] VerifierBuilderError),
    /// The key does not fit the certificate, say.
    #[error(transparent)]
    Rustls(#[from] rustls::Error),
}

/// A node's own certificate, and the authority that its peers' must come from.
#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    /// Each argument is the content of a PEM file.
    /// `authority` may hold several certificates, while one replaces another.
    pub fn new(authority: &[u8], certificate: &[u8], key: &[u8]) -> Result<Self, TlsError> {
        let certificates = |name, pem| {
            CertificateDer::pem_slice_iter(pem)
                .collect::<Result<Vec<_>, _>>()
                .map_err(|error| TlsError::Pem(name, error))
        };
        let mut roots = RootCertStore::empty();
        for root in certificates("authority's certificate", authority)? {
            roots.add(root)?;
        }
        let roots = Arc::new(roots);
        let chain = certificates("certificate", certificate)?;
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|error| TlsError::Pem("key", error))?;

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        // Sessions are remembered by name, and all peers have the same one.
        client.resumption = rustls::client::Resumption::disabled();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Shakes hands as a client, on a socket that blocks.
    pub fn connect_blocking(&self, mut socket: std::net::TcpStream) -> io::Result<impl Read + Write + use<>> {
        let name = ServerName::try_from(NODE_NAME).expect("the name is valid");
        let mut session = ClientConnection::new(self.connector.config().clone(), name).map_err(io::Error::other)?;
        session.complete_io(&mut socket)?;
        if session.is_handshaking() {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(StreamOwned::new(session, socket))
        }
    }

    /// Shakes hands as a server, on a socket that blocks.
    pub fn accept_blocking(&self, mut socket: std::net::TcpStream) -> io::Result<impl Read + Write + use<>> {
        let mut session = ServerConnection::new(self.acceptor.config().clone()).map_err(io::Error::other)?;
        session.complete_io(&mut socket)?;
        if session.is_handshaking() {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(StreamOwned::new(session, socket))
        }
    }

    pub(crate) async fn connect(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>, Failure> {
        let name = ServerName::try_from(NODE_NAME).expect("the name is valid");
        Ok(self.connector.connect(name, socket).await.map_err(classify)?.into())
    }

    pub(crate) async fn accept(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>, Failure> {
        Ok(self.acceptor.accept(socket).await.map_err(classify)?.into())
    }
}

/// Tells a peer that TLS refused from one that merely went away.
pub fn classify(error: io::Error) -> Failure {
    if error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>()) { Failure::Tls(error) } else { error.into() }
}
