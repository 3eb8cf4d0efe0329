//! The gateway's certificate.

use std::path::PathBuf;
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::file_error::FileError;

/// What a gateway needs to serve HTTPS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// Its certificate and any intermediates, as PEM.
    pub certificate: PathBuf,
    /// Its private key, as PEM.
    pub key: PathBuf,
}

impl TlsFiles {
    /// Reads the files, for a server.
    pub fn acceptor(&self) -> Result<TlsAcceptor, FileError> {
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Iterator::collect);
        let chain = chain.map_err(|why| FileError::new(&self.certificate, why))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(|why| FileError::new(&self.key, why))?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|why| FileError::new(&self.certificate, why))?;
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        Ok(Arc::new(config).into())
    }
}
