//! A cluster's certificate authority: a private folder with its key, and one file for each holder.
//!
//! Through a rotation, the files of any two consecutive steps accept each other, so they can be copied out in any order.

use std::{
    fs::{self, DirBuilder},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::{
    Error, Holder,
    tls::{EXPIRY_LINE, FILE_HEADER, FILE_VERSION, read_file},
};

const CURRENT: &str = "authority.pem";
/// Trusted, and about to sign.
const NEXT: &str = "authority-next.pem";
/// Still trusted, and no longer signing.
const PREVIOUS: &str = "authority-previous.pem";
/// Every HTTPS client takes it.
const KEY_KIND: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const CERTIFICATE_BEGINS: &str = "-----BEGIN CERTIFICATE-----";
/// So that a machine whose clock is behind accepts a new certificate.
const BACKDATED_BY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(50 * 365 * 24 * 3600);

/// Copy the files out after each step, before taking the next.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum RotationStep {
    /// Make a new authority, and have everyone trust it as well as the old
    Trust,
    /// Have the new authority sign everyone's certificate
    Switch,
    /// Stop trusting the old authority, which revokes all that it signed
    Retire,
}

#[derive(Debug)]
pub struct Authority {
    dir: PathBuf,
    valid_for: Duration,
}

impl Authority {
    /// Makes an authority in `dir`, and files for the fixed roles and `tenants`, whose paths it returns. It replaces nothing.
    pub fn create(dir: &Path, valid_for: Duration, tenants: &[Holder]) -> Result<Vec<PathBuf>, Error> {
        let authority = Self::at(dir, valid_for)?;
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(|error| authority.fail(error))?;
        let holders = [&Holder::FIXED, tenants].concat();
        let mut names = holders.iter().map(Holder::file_name).chain([CURRENT.into()]);
        if let Some(name) = names.find(|name| authority.has(name)) {
            return Err(authority.fail(format!("{name} is already there, and is left as it is")));
        }
        authority.make_key(CURRENT)?;
        holders.iter().map(|holder| authority.issue(holder)).collect()
    }

    /// What it issues will be valid for `valid_for`.
    pub fn open(dir: &Path, valid_for: Duration) -> Result<Self, Error> {
        let authority = Self::at(dir, valid_for)?;
        authority.read(CURRENT).map(|_| authority)
    }

    fn at(dir: &Path, valid_for: Duration) -> Result<Self, Error> {
        let authority = Self { dir: dir.to_owned(), valid_for };
        if valid_for.is_zero() || valid_for > AUTHORITY_LIFETIME {
            return Err(authority.fail("a certificate must be valid for some time, and at most 49 years"));
        }
        Ok(authority)
    }

    /// Writes a holder's file, with a new key, and returns its path.
    pub fn issue(&self, holder: &Holder) -> Result<PathBuf, Error> {
        let signer =
            KeyPair::from_pem(&self.read(CURRENT)?).map_err(|_| self.fail("the authority's key is damaged"))?;
        let expires = SystemTime::now() + self.valid_for;
        let (key, certificate) = certify(holder, signer, expires).map_err(|error| self.fail(error))?;
        let expires = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        // The Prometheus Operator takes a file as a list of authorities only if its first block is a certificate.
        let mut text = format!("{EXPIRY_LINE}{expires}\n{certificate}{key}");
        for name in [CURRENT, NEXT, PREVIOUS].into_iter().filter(|name| self.has(name)) {
            let secret = self.read(name)?;
            // The key comes first, and stays here.
            let public = secret.find(CERTIFICATE_BEGINS).ok_or_else(|| self.fail(format!("{name} is damaged")))?;
            text += &secret[public..];
        }
        self.write(&holder.file_name(), &text)
    }

    /// Issues every holder's file in the folder afresh, and returns their paths.
    pub fn renew(&self) -> Result<Vec<PathBuf>, Error> {
        let names = fs::read_dir(&self.dir).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
        let mut names: Vec<_> = names.map_err(|error| self.fail(error))?;
        names.sort();
        names.iter().filter_map(|name| Holder::of_file(name.to_str()?)).map(|holder| self.issue(&holder)).collect()
    }

    /// Takes one step and renews. If that is cut short, [`Self::renew`] finishes it.
    pub fn rotate(&self, step: RotationStep) -> Result<Vec<PathBuf>, Error> {
        let path = |name| self.dir.join(name);
        match (step, self.has(NEXT), self.has(PREVIOUS)) {
            (RotationStep::Trust, false, false) => self.make_key(NEXT)?,
            (RotationStep::Switch, true, _) => fs::copy(path(CURRENT), path(PREVIOUS))
                .and_then(|_| fs::rename(path(NEXT), path(CURRENT)))
                .map_err(|error| self.fail(error))?,
            (RotationStep::Retire, false, true) => fs::remove_file(path(PREVIOUS)).map_err(|error| self.fail(error))?,
            (_, true, _) => return Err(self.fail("the next step of the rotation is `switch`")),
            (_, false, true) => return Err(self.fail("the next step of the rotation is `retire`")),
            (_, false, false) => return Err(self.fail("a rotation begins with `trust`")),
        }
        self.renew()
    }

    fn make_key(&self, name: &str) -> Result<(), Error> {
        let key = KeyPair::generate_for(KEY_KIND).map_err(|error| self.fail(error))?;
        let certificate = authority_params(&key).self_signed(&key).map_err(|error| self.fail(error))?;
        self.write(name, &(key.serialize_pem() + &certificate.pem())).map(drop)
    }

    fn has(&self, name: &str) -> bool {
        self.dir.join(name).exists()
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.dir.join(name);
        read_file(&path).map_err(|problem| Error::Credentials { path, problem })
    }

    /// The file appears whole, and is private from its first byte.
    fn write(&self, name: &str, text: &str) -> Result<PathBuf, Error> {
        let path = self.dir.join(name);
        let replace = || -> io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            write!(file, "{FILE_HEADER}{FILE_VERSION}\n{text}")?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            fs::File::open(&self.dir)?.sync_all()
        };
        replace().map_err(|error| self.fail(error)).map(|()| path)
    }

    fn fail(&self, problem: impl ToString) -> Error {
        Error::Credentials { path: self.dir.clone(), problem: problem.to_string() }
    }
}

/// Tells a holder's file from every other, and from its own earlier and later versions. It covers only what is public.
pub fn fingerprint(path: &Path) -> Result<String, Error> {
    let fail = |problem| Error::Credentials { path: path.to_owned(), problem };
    let text = read_file(path).map_err(fail)?;
    let own = CertificateDer::from_pem_slice(text.as_bytes()).map_err(|_| fail("it holds no certificate".into()))?;
    Ok(blake3::hash(&own).to_hex()[..32].to_owned())
}

fn params(name: String, expires: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - BACKDATED_BY).into();
    params.not_after = expires.into();
    params
}

/// The name follows from the key, so two authorities never share one.
fn authority_params(key: &KeyPair) -> CertificateParams {
    let name = format!("kvkeep authority {}", &blake3::hash(key.public_key_raw()).to_hex()[..16]);
    let mut params = params(name, SystemTime::now() + AUTHORITY_LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// A new key and its certificate, in PEM.
fn certify(holder: &Holder, signer: KeyPair, expires: SystemTime) -> Result<(String, String), rcgen::Error> {
    let mut params = params(holder.certified_name(), expires);
    params.subject_alt_names = vec![rcgen::SanType::DnsName(holder.certified_name().try_into()?)];
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    // A tenant listens too, when it lends a disk.
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    let key = KeyPair::generate_for(KEY_KIND)?;
    let certificate = params.signed_by(&key, &Issuer::new(authority_params(&signer), signer))?;
    Ok((key.serialize_pem(), certificate.pem()))
}
