//! A connection lasts only while its peer's certificate is trusted, so its expiry or its authority's retirement ends it.
//!
//! A link outlives a rotation all the same: each end sends its new certificate, with a signature over a secret of this
//! very TLS session to show that it holds the key.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_protocol::wire::Wire;
use rustls::{
    SignatureScheme,
    pki_types::{CertificateDer, UnixTime},
};
use tokio_rustls::TlsStream;

use crate::{
    Holder,
    tls::{Configs, Keyring},
};

/// How often a connection in use looks whether the credential file has changed.
const RECHECK_EVERY: Duration = Duration::from_secs(2);
/// A link's peer may be about to notice the same change, and gets this many more looks to prove it.
const LOOKS_OF_GRACE: u32 = 3;

#[derive(Wire)]
pub(crate) struct Renewal {
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

pub(crate) struct Trust {
    keyring: Arc<Keyring>,
    /// The file as of the last look.
    configs: Arc<Configs>,
    looked_at: Instant,
    holder: Holder,
    certificate: CertificateDer<'static>,
    /// The certificate's. Checking a signature at every look would cost too much.
    expiry: Option<UnixTime>,
    looks_untrusted: u32,
    /// What this end signs in a renewal, and what the peer does. They differ, so that neither can be echoed.
    challenges: [[u8; 32]; 2],
    /// Checked at the next look, so that a peer can't spend this process's time at will.
    pub offered: Option<Renewal>,
}

impl Trust {
    pub fn new<S>(keyring: Arc<Keyring>, configs: Arc<Configs>, tls: &TlsStream<S>, holder: Holder) -> Option<Self> {
        const LABEL: &[u8] = b"EXPERIMENTAL kvkeep renewal";
        let challenge = |own: bool| match tls {
            TlsStream::Client(tls) => tls.get_ref().1.export_keying_material([0; 32], LABEL, Some(&[own.into()])),
            TlsStream::Server(tls) => tls.get_ref().1.export_keying_material([0; 32], LABEL, Some(&[(!own).into()])),
        };
        let challenges = [challenge(true).ok()?, challenge(false).ok()?];
        let certificate = tls.get_ref().1.peer_certificates()?.first().filter(|given| holder.holds(given))?.clone();
        let (looked_at, expiry) = (Instant::now(), configs.chain.expiry(&certificate));
        Some(Self {
            keyring,
            configs,
            looked_at,
            holder,
            certificate,
            expiry,
            looks_untrusted: 0,
            challenges,
            offered: None,
        })
    }

    /// For a lane, which is cheap to replace.
    pub fn check(&mut self) -> io::Result<()> {
        self.look();
        self.verdict(0)
    }

    /// For a link. Gives this end's renewal when there is one to send.
    pub fn check_and_renew(&mut self) -> io::Result<Option<Renewal>> {
        let changed = self.look();
        self.verdict(LOOKS_OF_GRACE)?;
        Ok(if changed { self.renewal() } else { None })
    }

    /// Whether the file has changed.
    fn look(&mut self) -> bool {
        if self.looked_at.elapsed() < RECHECK_EVERY {
            return false;
        }
        let before = std::mem::replace(&mut self.configs, self.keyring.current());
        let changed = !Arc::ptr_eq(&before, &self.configs);
        if let Some(renewal) = self.offered.take()
            && self.is_genuine(&renewal)
        {
            self.certificate = renewal.certificate.into();
            self.expiry = self.configs.chain.expiry(&self.certificate);
        }
        if changed || self.looks_untrusted > 0 || self.expiry.is_none_or(|expiry| UnixTime::now() > expiry) {
            self.looks_untrusted = if self.vouches_for(&self.certificate) { 0 } else { self.looks_untrusted + 1 };
        }
        self.looked_at = Instant::now();
        changed
    }

    fn verdict(&self, grace: u32) -> io::Result<()> {
        if self.looks_untrusted > grace {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the peer is no longer trusted"));
        }
        Ok(())
    }

    fn vouches_for(&self, certificate: &CertificateDer<'_>) -> bool {
        self.configs.chain.verify(certificate, UnixTime::now()).is_ok()
    }

    fn renewal(&self) -> Option<Renewal> {
        let signer = self.configs.own.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?;
        let signature = signer.sign(&self.challenges[0]).ok()?;
        Some(Renewal { certificate: self.configs.own.cert[0].to_vec(), signature })
    }

    fn is_genuine(&self, Renewal { certificate, signature }: &Renewal) -> bool {
        let certificate = CertificateDer::from(&certificate[..]);
        let signed = webpki::EndEntityCert::try_from(&certificate).and_then(|parsed| {
            parsed.verify_signature(webpki::aws_lc_rs::ECDSA_P256_SHA256, &self.challenges[1], signature)
        });
        signed.is_ok() && self.holder.holds(&certificate) && self.vouches_for(&certificate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Authority, Endpoint, Role, Security,
        handshake::{Service, Target, accept, dial},
    };

    #[tokio::test]
    async fn a_renewal_counts_only_from_the_same_role_on_the_same_session() {
        let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for dir in [&ours, &theirs] {
            Authority::create(dir.path(), Duration::from_secs(3600), &[]).unwrap();
        }
        let master = Role::Master("127.0.0.1:1".into());
        let endpoint = Endpoint::new(&Security::new(Some(ours.path())), master.clone()).unwrap();
        let session = async || {
            let (near, far) = tokio::io::duplex(1 << 16);
            let ends = tokio::join!(
                dial(&endpoint, near, Target::Master),
                accept(&endpoint, far, Service::Master, |_, _| true)
            );
            (ends.0.unwrap().trust.unwrap(), ends.1.unwrap().trust.unwrap())
        };
        let ((mut dialler, listener), (elsewhere, _)) = (session().await, session().await);
        let accepted = |from: &Trust| listener.is_genuine(&from.renewal().unwrap());
        assert_eq!([&dialler, &listener, &elsewhere].map(accepted), [true, false, false]);
        for (dir, role) in [(&ours, Role::Node), (&theirs, master)] {
            dialler.configs = Keyring::open(dir.path(), &role).unwrap().current();
            assert!(!accepted(&dialler));
        }
    }
}
