//! Where `kvkeep init` keeps the cluster's line.
//!
//! Invariant: a finished line changes its id only if `--succeeds` gives that id.

use std::{fmt, path::PathBuf};

use anyhow::{Context, bail, ensure};
use kvkeep_net::cluster_file;
use kvkeep_protocol::{ClusterId, MasterList};
use serde_json::Value;

use super::config_map;
use crate::output;

pub enum Place {
    Nowhere,
    File(PathBuf),
    ConfigMap(String),
}

pub struct Record {
    pub place: Place,
    succeeds: Option<ClusterId>,
    /// The line's id, as it was found at the start.
    pub finished: Option<ClusterId>,
    pub pending: Option<ClusterId>,
}

impl Place {
    pub fn file(path: PathBuf) -> anyhow::Result<Self> {
        let path = std::path::absolute(path).context("--cluster-file needs a path")?;
        let folder = path.parent().unwrap_or(&path);
        ensure!(folder.is_dir(), "cannot write a cluster file in {}, which is not a folder", folder.display());
        Ok(Self::File(path))
    }

    /// The line, which is empty if there is none, and a ConfigMap's version.
    fn read(&self) -> anyhow::Result<(MasterList, Value)> {
        let (line, version) = match self {
            Self::Nowhere => (None, Value::Null),
            Self::File(path) => (cluster_file::read(path)?, Value::Null),
            Self::ConfigMap(name) => {
                let (text, version) = config_map::read(name)?;
                (kvkeep_protocol::GroupList::from_file(&text).with_context(|| format!("in {self}"))?, version)
            }
        };
        Ok((MasterList { file: None, ..line.unwrap_or_default().only()?.clone() }, version))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nowhere => f.write_str("no file"),
            Self::File(path) => path.display().fmt(f),
            Self::ConfigMap(name) => write!(f, "the ConfigMap {name}"),
        }
    }
}

impl Record {
    pub fn read(place: Place, succeeds: Option<ClusterId>) -> anyhow::Result<Self> {
        let MasterList { id, is_pending, .. } = place.read()?.0;
        Ok(Self { place, succeeds, finished: id.filter(|_| !is_pending), pending: id.filter(|_| is_pending) })
    }

    /// Fails unless the line that was found may be given another id.
    pub fn check_replaceable(&self) -> anyhow::Result<()> {
        self.finished.map_or(Ok(()), |old| self.check_succeeds(old))
    }

    fn check_succeeds(&self, old: ClusterId) -> anyhow::Result<()> {
        if self.succeeds != Some(old) {
            bail!(
                "{} names cluster {old}, which these masters don't have. Start them on that cluster's folders. If it is \
                 lost for good, give --succeeds {old}",
                self.place
            );
        }
        Ok(())
    }

    /// It reads the line again, since another `init` may have finished meanwhile.
    pub fn write(&self, line: &MasterList) -> anyhow::Result<()> {
        let (known, version) = self.place.read()?;
        match known.id.filter(|_| !known.is_pending) {
            // A rerun that has nothing to change needs no right to write.
            _ if known == *line => return Ok(()),
            Some(finished) if Some(finished) != line.id => self.check_succeeds(finished)?,
            Some(_) if line.is_pending => return Ok(()),
            _ => {}
        }
        match &self.place {
            Place::Nowhere => Ok(()),
            Place::File(path) => output::replace_file(path, format!("{line}\n").as_bytes()),
            Place::ConfigMap(name) => config_map::write(name, &format!("{line}\n"), version),
        }
    }
}
