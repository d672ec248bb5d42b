//! Remembers the certificates whose chains have been verified. All nodes share one, as do all of a tenant's workers, so
//! a wave of dials would otherwise check the same signature thousands of times.
//!
//! Invariant: a certificate is remembered byte for byte, only for the time in which it is valid, and only under one version
//! of the credential file. Each handshake still proves afresh that the peer holds its key.

use std::{
    collections::HashMap,
    ops::RangeInclusive,
    sync::{Arc, Mutex},
    time::Duration,
};

use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::HandshakeSignatureValid,
    pki_types::{CertificateDer, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
};

/// Each takes about 500 bytes. Past this, all are forgotten.
const MAX_CERTIFICATES: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Verified(Mutex<HashMap<Vec<u8>, RangeInclusive<UnixTime>>>);

impl Verified {
    /// `verify` checks this certificate as of a given time, and must be the same check at every call.
    pub fn or_else(
        &self,
        certificate: &[u8],
        now: UnixTime,
        verify: impl Fn(UnixTime) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.0.lock().unwrap().get(certificate).is_some_and(|valid| valid.contains(&now)) {
            return Ok(());
        }
        verify(now)?;
        if let Some(expiry) = expiry(verify) {
            let mut known = self.0.lock().unwrap();
            if known.len() >= MAX_CERTIFICATES {
                known.clear();
            }
            known.insert(certificate.to_vec(), now..=expiry);
        }
        Ok(())
    }
}

/// A certificate's last valid moment, which only the error of a later one tells. `None` if it is never valid.
pub(crate) fn expiry(verify: impl Fn(UnixTime) -> Result<(), Error>) -> Option<UnixTime> {
    match verify(UnixTime::since_unix_epoch(Duration::MAX)) {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => Some(not_after),
        _ => None,
    }
}

/// A listener's verifier, with such a memory.
#[derive(Debug)]
pub(crate) struct DiallerVerifier {
    afresh: Arc<dyn ClientCertVerifier>,
    verified: Verified,
}

impl DiallerVerifier {
    pub fn new(afresh: Arc<dyn ClientCertVerifier>) -> Self {
        Self { afresh, verified: Verified::default() }
    }
}

impl ClientCertVerifier for DiallerVerifier {
    /// An authority signs its holders' certificates itself, so there are no intermediates to consider.
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verify = |at| self.afresh.verify_client_cert(certificate, &[], at).map(drop);
        self.verified.or_else(certificate, now, verify).map(|()| ClientCertVerified::assertion())
    }

    fn client_auth_mandatory(&self) -> bool {
        self.afresh.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.afresh.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.afresh.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.afresh.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.afresh.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_the_same_bytes_are_spared_the_check_and_only_from_then_until_their_expiry() {
        let at = |seconds| UnixTime::since_unix_epoch(Duration::from_secs(seconds));
        let verified = Verified::default();
        // Whether it is accepted, and whether it was checked.
        let present = |certificate: &[u8], seconds| {
            let was_checked = Cell::new(false);
            let verdict = verified.or_else(certificate, at(seconds), |time| {
                was_checked.set(true);
                match time.as_secs() {
                    ..100 => Err(CertificateError::NotValidYet.into()),
                    201.. => Err(CertificateError::ExpiredContext { time, not_after: at(200) }.into()),
                    _ if certificate == b"ours" => Ok(()),
                    _ => Err(CertificateError::UnknownIssuer.into()),
                }
            });
            (verdict.is_ok(), was_checked.get())
        };
        assert_eq!(present(b"ours", 150), (true, true));
        assert_eq!(present(b"ours", 200), (true, false));
        for (certificate, seconds) in [(b"ours", 201), (b"ours", 99), (b"else", 150), (b"else", 150)] {
            assert_eq!(present(certificate, seconds), (false, true));
        }
    }
}
