//! Mutual TLS 1.3 under a cluster's own authority. A certificate names a role, not a host, and no peer is believed
//! until its chain has been verified and its name matches the role that it claims.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use kvkeep_protocol::ClusterLabel;
use rustls::{
    ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor,
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ClientCertVerifierBuilder, NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
    sign::CertifiedKey,
    version::TLS13,
};

use crate::{
    Error, Holder, Role,
    verified::{DiallerVerifier, Verified, expiry},
};

/// The first line of every credential file, before its version.
pub(crate) const FILE_HEADER: &str = "kvkeep credential version ";
pub(crate) const FILE_VERSION: u16 = 1;
/// Repeats the certificate's expiry in Unix seconds, for the metric alone.
pub(crate) const EXPIRY_LINE: &str = "expires ";
/// How many authorities follow, so that a copy that ends between two of them shows. Files of 0.3.0 and before lack it.
pub(crate) const COUNT_LINE: &str = "authorities ";
/// The cluster's id or name. Files that an earlier release made lack it, and so does all that their authority issues.
pub(crate) const NAME_LINE: &str = "cluster ";
/// How often a file that could not be loaded is tried again, since the failure may pass: no free descriptor, say.
const RETRY_PERIOD: Duration = Duration::from_secs(1);

type Problem = Box<dyn std::error::Error>;

/// Reads a credential file, and refuses one of an unknown version or that every user can read.
pub(crate) fn read_file(path: &Path) -> Result<String, Problem> {
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() || metadata.len() > 1 << 20 {
        return Err("it is not a file made by `kvkeep credentials`".into());
    }
    if metadata.mode() & 0o007 != 0 {
        return Err("it holds a private key, and is open to all users: chmod 600 it".into());
    }
    let text = fs::read_to_string(path)?;
    let version = text.trim_start_matches('\u{feff}').lines().next().and_then(|line| line.strip_prefix(FILE_HEADER));
    // Only a number is ever quoted: in a file that has lost its line breaks, the first line holds the key.
    match version.map(|version| version.trim().parse::<u16>()) {
        Some(Ok(FILE_VERSION)) => Ok(text),
        Some(Ok(version)) => {
            Err(format!("it has format version \"{version}\", and this build reads only {FILE_VERSION}").into())
        }
        Some(Err(_)) => Err("its first line is damaged, as when a copy loses its line breaks".into()),
        None => Err("it is not a file made by `kvkeep credentials`".into()),
    }
}

pub(crate) struct Configs {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// Admits a client without a certificate, who may ask about health.
    pub web: Arc<ServerConfig>,
    pub chain: Arc<ChainVerifier>,
    pub own: CertifiedKey,
    pub cluster: Option<ClusterLabel>,
}

/// Changes whenever a file is rewritten, replaced or has its mode changed.
type Stamp = Option<(u64, u64, i64, i64)>;

fn stamp(path: &Path) -> Stamp {
    fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

/// A role's credential file, followed as it is replaced.
pub(crate) struct Keyring {
    path: PathBuf,
    role: Role,
    loaded: Mutex<Loaded>,
}

struct Loaded {
    stamp: Stamp,
    configs: Arc<Configs>,
    /// The last version of the file that could not be loaded, and when it was last tried.
    failed: Option<(Stamp, Instant)>,
}

impl Keyring {
    pub fn open(path: &Path, role: &Role) -> Result<Self, Error> {
        let path = std::path::absolute(if path.is_dir() {
            path.join(Holder::from(role).file_name())
        } else {
            path.to_owned()
        })?;
        let stamp = stamp(&path);
        match load(&path, role) {
            Ok(configs) => {
                Ok(Self { path, role: role.clone(), loaded: Mutex::new(Loaded { stamp, configs, failed: None }) })
            }
            Err(problem) => Err(match problem.downcast::<io::Error>() {
                Ok(error) if kvkeep_host::is_shortage(&error) => Error::Io(*error),
                Ok(error) => Error::Credentials { path, problem: error.to_string() },
                Err(problem) => Error::Credentials { path, problem: problem.to_string() },
            }),
        }
    }

    /// What the file holds now. A half-copied or broken replacement leaves the last good one in use.
    pub fn current(&self) -> Arc<Configs> {
        let stamp = stamp(&self.path);
        let mut loaded = self.loaded.lock().unwrap();
        let last_try = loaded.failed.filter(|(failed, _)| *failed == stamp).map(|(_, at)| at);
        if loaded.stamp != stamp && last_try.is_none_or(|at| at.elapsed() >= RETRY_PERIOD) {
            match load(&self.path, &self.role) {
                Ok(configs) => {
                    tracing::info!(path = ?self.path, "loaded new credentials");
                    *loaded = Loaded { stamp, configs, failed: None };
                }
                Err(problem) => {
                    metrics::counter!("kvkeep_net_credential_reload_failures_total").increment(1);
                    loaded.failed = Some((stamp, Instant::now()));
                    if last_try.is_none() {
                        tracing::warn!(path = ?self.path, %problem, "keeping the previous credentials");
                    }
                }
            }
        }
        loaded.configs.clone()
    }
}

/// The file holds a key and its certificate, in either order, and then every authority that it trusts.
pub(crate) fn parse(text: &str) -> Result<(PrivateKeyDer<'static>, Vec<CertificateDer<'static>>), Problem> {
    // The parser's own errors may quote the file, which is secret.
    let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| "it holds no intact private key")?;
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let certificates = certificates.map_err(|_| "it holds a damaged certificate")?;
    let (own, authorities) = certificates.split_first().ok_or("it holds no certificate")?;
    let count = text.lines().find_map(|line| line.strip_prefix(COUNT_LINE)?.trim().parse().ok());
    if count.is_some_and(|count: usize| authorities.len() < count) {
        return Err("it has been cut short".into());
    }
    CertifiedKey::from_der(vec![own.clone()], key.clone_key(), &aws_lc_rs::default_provider())?;
    Ok((key, certificates))
}

pub(crate) fn cluster_label(text: &str) -> Result<Option<ClusterLabel>, Problem> {
    // The parser's own error would quote the line, which holds the key if it has lost its line break.
    let name = text.lines().find_map(|line| line.strip_prefix(NAME_LINE)).map(|name| name.trim().parse());
    Ok(name.transpose().map_err(|_| "the cluster's name in it is damaged")?)
}

fn load(path: &Path, role: &Role) -> Result<Arc<Configs>, Problem> {
    let text = read_file(path)?;
    let (key, certificates) = parse(&text)?;
    let (own, authorities) = (&certificates[0], &certificates[1..]);
    if !Holder::from(role).holds(own) {
        return Err(format!("it is not a credential for {role}").into());
    }
    let mut roots = RootCertStore::empty();
    for authority in authorities {
        roots.add(authority.clone())?;
    }
    let roots = Arc::new(roots);
    // The fastest suite where there is AES hardware, as on every server. Both ends are ours, so one is enough.
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
    let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..aws_lc_rs::default_provider() });
    let algorithms = provider.signature_verification_algorithms;
    let chain = Arc::new(ChainVerifier { roots: roots.clone(), algorithms, verified: Verified::default() });
    chain.verify(own, UnixTime::now()).map_err(|error| format!("its own certificate is not valid: {error}"))?;

    // No resumption, so every connection is checked against the authorities trusted now.
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(chain.clone())
        .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
    client.resumption = Resumption::disabled();
    client.enable_sni = false;
    let server = |verifier: ClientCertVerifierBuilder| -> Result<_, Problem> {
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(DiallerVerifier::new(verifier.build()?)))
            .with_single_cert(vec![own.clone()], key.clone_key())?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Arc::new(server))
    };
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
    if let Some(expires) = text.lines().find_map(|line| line.strip_prefix(EXPIRY_LINE)?.parse::<f64>().ok()) {
        metrics::gauge!("kvkeep_net_credential_expiry_timestamp_seconds").set(expires);
    }
    Ok(Arc::new(Configs {
        own: CertifiedKey::from_der(vec![own.clone()], key.clone_key(), &provider)?,
        chain,
        cluster: cluster_label(&text)?,
        client: Arc::new(client),
        web: server(verifier.clone().allow_unauthenticated())?,
        server: server(verifier)?,
    }))
}

/// Verifies a listener's chain. The handshake checks its name, since more than one role may be acceptable.
#[derive(Debug)]
pub(crate) struct ChainVerifier {
    roots: Arc<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
    verified: Verified,
}

impl ChainVerifier {
    pub fn expiry(&self, certificate: &CertificateDer<'_>) -> Option<UnixTime> {
        expiry(|at| self.verify_afresh(certificate, at))
    }

    pub fn verify(&self, certificate: &CertificateDer<'_>, now: UnixTime) -> Result<(), rustls::Error> {
        self.verified.or_else(certificate, now, |at| self.verify_afresh(certificate, at))
    }

    fn verify_afresh(&self, certificate: &CertificateDer<'_>, now: UnixTime) -> Result<(), rustls::Error> {
        let parsed = ParsedCertificate::try_from(certificate)?;
        verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, &[], now, self.algorithms.all)
    }
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify(certificate, now).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
