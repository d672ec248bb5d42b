//! A cluster's certificate authority: a private folder with its key, and one file for each holder.
//!
//! Through a rotation, the files of any two consecutive steps accept each other, so they can be copied out in any order.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use kvkeep_protocol::{ClusterLabel, ClusterName};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::{
    Error, Holder,
    tls::{COUNT_LINE, EXPIRY_LINE, FILE_HEADER, FILE_VERSION, NAME_LINE, cluster_label, parse, read_file},
};

const CURRENT: &str = "authority.pem";
/// Trusted, and about to sign.
const NEXT: &str = "authority-next.pem";
/// Still trusted, and no longer signing.
const PREVIOUS: &str = "authority-previous.pem";
/// Names the step of a rotation that has begun, until every holder's file has been written.
const UNFINISHED: &str = "authority-unfinished-step";
/// Every HTTPS client takes it.
const KEY_KIND: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const CERTIFICATE_BEGINS: &str = "-----BEGIN CERTIFICATE-----";
/// So that a machine whose clock is behind accepts a new certificate.
const BACKDATED_BY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME: Duration = Duration::from_secs(50 * 365 * 24 * 3600);

/// Copy the files out after each step, before taking the next.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum RotationStep {
    /// Make a new authority, and have everyone trust it as well as the old
    Trust,
    /// Have the new authority sign everyone's certificate
    Switch,
    /// Stop trusting the old authority, which revokes all that it signed
    Retire,
}

impl RotationStep {
    fn name(self) -> &'static str {
        match self {
            Self::Trust => "trust",
            Self::Switch => "switch",
            Self::Retire => "retire",
        }
    }
}

#[derive(Debug)]
pub struct Authority {
    dir: PathBuf,
    valid_for: Duration,
}

impl Authority {
    /// Makes an authority in `dir`, and files for the fixed roles and `tenants`, whose paths it returns. It replaces nothing.
    /// They are for a new cluster, with a random name.
    pub fn create(dir: &Path, valid_for: Duration, tenants: &[Holder]) -> Result<Vec<PathBuf>, Error> {
        Self::create_for(ClusterLabel::Name(ClusterName(rand::random())), dir, valid_for, tenants)
    }

    /// As [`Self::create`], for the cluster of this name or id.
    pub fn create_for(
        cluster: ClusterLabel,
        dir: &Path,
        valid_for: Duration,
        tenants: &[Holder],
    ) -> Result<Vec<PathBuf>, Error> {
        let authority = Self::at(dir, valid_for)?;
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(|error| authority.fail(error))?;
        let holders = [&Holder::FIXED, tenants].concat();
        let mut names = holders.iter().map(Holder::file_name).chain([CURRENT.into()]);
        if let Some(name) = names.find(|name| authority.has(name)) {
            return Err(authority.fail(format!("{name} is already there, and is left as it is")));
        }
        authority.make_key(CURRENT, Some(cluster))?;
        // The folder's own name must last too. Its parent need not be readable.
        fs::File::open(dir.join(".."))
            .map_or(Ok(()), |parent| parent.sync_all())
            .map_err(|error| authority.fail(error))?;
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
        let other = [NEXT, PREVIOUS].into_iter().find(|name| self.has(name));
        let trusted = Vec::from_iter([CURRENT].into_iter().chain(other));
        let mut text = name_line(self.cluster_label()?);
        text += &format!("{EXPIRY_LINE}{expires}\n{COUNT_LINE}{}\n{certificate}{key}", trusted.len());
        for name in trusted {
            let secret = self.read(name)?;
            // The key comes first, and stays here.
            let public = secret.find(CERTIFICATE_BEGINS).ok_or_else(|| self.fail(format!("{name} is damaged")))?;
            text += &secret[public..];
        }
        self.write(&holder.file_name(), &text)
    }

    /// Names the cluster in all that is issued from now on.
    pub fn set_cluster(&self, cluster: ClusterLabel) -> Result<(), Error> {
        for file in [NEXT, CURRENT].into_iter().filter(|file| self.has(file)) {
            let text = self.read(file)?;
            let keys = text.find("-----BEGIN").ok_or_else(|| self.fail(format!("{file} is damaged")))?;
            self.write(file, &(name_line(Some(cluster)) + &text[keys..]))?;
        }
        Ok(())
    }

    fn cluster_label(&self) -> Result<Option<ClusterLabel>, Error> {
        cluster_label(&self.read(CURRENT)?).map_err(|problem| self.fail(problem))
    }

    /// Issues the files of the fixed roles, and of every tenant in the folder, afresh. It returns their paths.
    pub fn renew(&self) -> Result<Vec<PathBuf>, Error> {
        let names = fs::read_dir(&self.dir).and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
        let mut names: BTreeSet<_> = names.map_err(|error| self.fail(error))?;
        names.extend(Holder::FIXED.map(|holder| holder.file_name().into()));
        let holders = names.iter().filter_map(|name| Holder::of_file(name.to_str()?));
        let written = holders.map(|holder| self.issue(&holder)).collect::<Result<_, _>>()?;
        if self.has(UNFINISHED) {
            fs::remove_file(self.dir.join(UNFINISHED)).map_err(|error| self.fail(error))?;
        }
        Ok(written)
    }

    /// Takes one step and renews. A step that was cut short has to be taken again before the next.
    pub fn rotate(&self, step: RotationStep) -> Result<Vec<PathBuf>, Error> {
        use RotationStep::{Retire, Switch, Trust};
        let (last, next, advice) = match (self.has(NEXT), self.has(PREVIOUS)) {
            (true, _) => (Trust, Switch, "the next step of the rotation is `switch`"),
            (false, true) => (Switch, Retire, "the next step of the rotation is `retire`"),
            (false, false) => (Retire, Trust, "a rotation begins with `trust`"),
        };
        if self.has(UNFINISHED) && self.read(UNFINISHED)?.trim_end().ends_with(last.name()) {
            let advice =
                format!("the step `{}` was cut short: take it again, and then copy the files out", last.name());
            return if step == last { self.renew() } else { Err(self.fail(advice)) };
        } else if step != next {
            return Err(self.fail(advice));
        }
        self.write(UNFINISHED, step.name())?;
        let path = |name| self.dir.join(name);
        match step {
            Trust => self.make_key(NEXT, self.cluster_label()?)?,
            Switch => {
                self.write(PREVIOUS, self.read(CURRENT)?.split_once('\n').unwrap_or_default().1)?;
                fs::rename(path(NEXT), path(CURRENT)).map_err(|error| self.fail(error))?;
            }
            Retire => fs::remove_file(path(PREVIOUS)).map_err(|error| self.fail(error))?,
        }
        self.renew()
    }

    fn make_key(&self, name: &str, cluster: Option<ClusterLabel>) -> Result<(), Error> {
        let key = KeyPair::generate_for(KEY_KIND).map_err(|error| self.fail(error))?;
        let certificate = authority_params(&key).self_signed(&key).map_err(|error| self.fail(error))?;
        self.write(name, &(name_line(cluster) + &key.serialize_pem() + &certificate.pem())).map(drop)
    }

    fn has(&self, name: &str) -> bool {
        self.dir.join(name).exists()
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.dir.join(name);
        read_file(&path).map_err(|problem| Error::Credentials { path, problem: problem.to_string() })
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

/// Tells a holder's file from every other, and from its own earlier and later versions. It covers only what is public,
/// and fails for a file that is damaged or cut short.
pub fn fingerprint(path: &Path) -> Result<String, Error> {
    let parsed = read_file(path).and_then(|text| parse(&text));
    let (_, certificates) =
        parsed.map_err(|problem| Error::Credentials { path: path.to_owned(), problem: problem.to_string() })?;
    let mut hasher = blake3::Hasher::new();
    certificates.iter().for_each(|certificate| _ = hasher.update(certificate));
    Ok(hasher.finalize().to_hex()[..32].to_owned())
}

fn name_line(cluster: Option<ClusterLabel>) -> String {
    cluster.map(|name| format!("{NAME_LINE}{name}\n")).unwrap_or_default()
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
