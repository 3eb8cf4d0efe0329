//! A cluster's own certificate authority, for those who have no other.

use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, Error, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::tls::NODE_NAME;

/// A certificate and its private key, as PEM.
#[allow(missing_docs)]
pub struct Credentials {
    pub certificate: String,
    pub key: String,
}

/// Signs certificates. Its own key is never written down, so nobody can sign more of them later.
///
/// ```
/// use std::time::Duration;
///
/// use tidewater_transport::{Authority, Credentials, Tls};
///
/// let (ours, theirs) = (Authority::new(Duration::from_secs(3600))?, Authority::new(Duration::from_secs(3600))?);
/// let Credentials { certificate, key } = ours.node()?;
/// assert!(Tls::new(ours.certificate().as_bytes(), certificate.as_bytes(), key.as_bytes()).is_ok());
/// // A key must be its certificate's own.
/// assert!(Tls::new(ours.certificate().as_bytes(), certificate.as_bytes(), theirs.node()?.key.as_bytes()).is_err());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
    lifetime: Duration,
}

impl Authority {
    /// A new authority. It and everything that it signs are valid for `lifetime`.
    pub fn new(lifetime: Duration) -> Result<Self, Error> {
        let mut parameters = parameters("Tidewater authority", Vec::new(), lifetime)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate()?;
        let certificate = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate, lifetime })
    }

    /// What nodes and clients must trust, as PEM.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    /// What nodes show each other.
    pub fn node(&self) -> Result<Credentials, Error> {
        self.sign("Tidewater node", vec![NODE_NAME.into()], vec![ServerAuth, ClientAuth])
    }

    /// What a gateway shows its clients, who know it by one of `hosts`. It cannot pass for a node.
    pub fn gateway(&self, hosts: Vec<String>) -> Result<Credentials, Error> {
        self.sign("Tidewater gateway", hosts, vec![ServerAuth])
    }

    fn sign(&self, name: &str, hosts: Vec<String>, uses: Vec<ExtendedKeyUsagePurpose>) -> Result<Credentials, Error> {
        let mut parameters = parameters(name, hosts, self.lifetime)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = uses;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        Ok(Credentials { certificate: parameters.signed_by(&key, &self.issuer)?.pem(), key: key.serialize_pem() })
    }
}

fn parameters(name: &str, hosts: Vec<String>, lifetime: Duration) -> Result<CertificateParams, Error> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    // A later beginning would keep out no stranger, but only a node whose clock is behind that of this machine.
    parameters.not_before = SystemTime::UNIX_EPOCH.into();
    parameters.not_after = (SystemTime::now() + lifetime).into();
    Ok(parameters)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio_rustls::rustls::RootCertStore;
    use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
    use tokio_rustls::rustls::pki_types::pem::PemObject;
    use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
    use tokio_rustls::rustls::server::WebPkiClientVerifier;

    use super::*;

    #[test]
    fn a_certificate_is_good_by_a_clock_that_is_far_behind_and_not_once_it_has_run_out() {
        let year = Duration::from_hours(24 * 365);
        let authority = Authority::new(year).unwrap();
        let parse = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(parse(authority.certificate())).unwrap();
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), Arc::new(default_provider()));
        let (verifier, node) = (verifier.build().unwrap(), parse(&authority.node().unwrap().certificate));
        let is_good = |time| verifier.verify_client_cert(&node, &[], UnixTime::since_unix_epoch(time)).is_ok();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        assert_eq!([now - 10 * year, now, now + 2 * year].map(is_good), [true, true, false]);
    }
}
