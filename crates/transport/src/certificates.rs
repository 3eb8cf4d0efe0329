//! A cluster's own certificate authority, for those who have no other.

use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, Error, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::tls::NODE_NAME;

/// Certificates are dated back by this much, for machines whose clocks are behind.
const CLOCK_SLACK: Duration = Duration::from_secs(24 * 60 * 60);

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
    parameters.not_before = (SystemTime::now() - CLOCK_SLACK).into();
    parameters.not_after = (SystemTime::now() + lifetime).into();
    Ok(parameters)
}
