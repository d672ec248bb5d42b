//! Where `kvkeep init` keeps the groups' lines.
//!
//! Invariant: a finished line changes its id only if `--succeeds` gives that id, and a change of one line leaves the others as they are.

use std::{
    fmt,
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use kvkeep_net::cluster_file;
use kvkeep_protocol::{ClusterId, GroupList, MasterList};
use serde_json::Value;

use super::config_map;
use crate::output;

pub enum Place {
    /// No line is recorded. These are the other groups', if --masters gives several.
    Nowhere(Option<GroupList>),
    File(PathBuf),
    ConfigMap(String),
}

/// One group's line.
pub struct Record {
    pub place: Place,
    pub group: usize,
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

    /// `None` if there is no line. They are a snapshot, and name no file to follow.
    pub fn read(&self) -> anyhow::Result<Option<GroupList>> {
        Ok(self.read_version()?.0)
    }

    /// Also gives a ConfigMap's version.
    fn read_version(&self) -> anyhow::Result<(Option<GroupList>, Value)> {
        Ok(match self {
            Self::Nowhere(lines) => (lines.clone(), Value::Null),
            Self::File(path) => (cluster_file::read(path)?.map(GroupList::without_file), Value::Null),
            Self::ConfigMap(name) => {
                let (text, version) = config_map::read(name)?;
                (GroupList::from_file(&text).with_context(|| format!("in {self}"))?, version)
            }
        })
    }

    /// Reads the lines again, and writes what `change` makes of them. Another command's change is never overwritten.
    pub fn update(&self, change: impl FnOnce(&GroupList) -> anyhow::Result<GroupList>) -> anyhow::Result<GroupList> {
        let _lock = if let Self::File(path) = self { lock(path) } else { None };
        let (known, version) = self.read_version()?;
        let known = known.unwrap_or_default();
        let lines = change(&known)?;
        match self {
            // A rerun that has nothing to change needs no right to write.
            _ if lines == known => {}
            Self::Nowhere(_) => {}
            Self::File(path) => output::replace_file(path, lines.to_text().as_bytes())?,
            Self::ConfigMap(name) => config_map::write(name, &lines.to_text(), version)?,
        }
        Ok(lines)
    }
}

/// `None` if there is no such file yet, or its file system has no locks. Each change replaces the file, and so ends its lock.
fn lock(path: &Path) -> Option<File> {
    loop {
        let file = fs::metadata(path).ok().filter(fs::Metadata::is_file).and_then(|_| File::open(path).ok())?;
        file.lock().ok()?;
        if file.metadata().ok()?.ino() == fs::metadata(path).ok()?.ino() {
            return Some(file);
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nowhere(_) => f.write_str("--masters"),
            Self::File(path) => path.display().fmt(f),
            Self::ConfigMap(name) => write!(f, "the ConfigMap {name}"),
        }
    }
}

impl Record {
    /// `line` is the group's line as it was found, which may be empty.
    pub fn new(place: Place, group: usize, line: &MasterList, succeeds: Option<ClusterId>) -> Self {
        let (finished, pending) = (line.id.filter(|_| !line.is_pending), line.id.filter(|_| line.is_pending));
        Self { place, group, succeeds, finished, pending }
    }

    /// Fails unless the line that was found may be given another id.
    pub fn check_replaceable(&self) -> anyhow::Result<()> {
        self.finished.map_or(Ok(()), |old| self.check_succeeds(old))
    }

    fn check_succeeds(&self, old: ClusterId) -> anyhow::Result<()> {
        if self.succeeds != Some(old) {
            bail!(
                "{} names cluster {old}, which these masters don't have. Start them on that cluster's folders. If it is \
                 lost for good, give --succeeds {old}. If they are to be a further group, give --add-group",
                self.place
            );
        }
        Ok(())
    }

    /// Gives all of the lines. Another `init` may have finished meanwhile.
    pub fn write(&self, line: &MasterList) -> anyhow::Result<GroupList> {
        let group = self.group;
        self.place.update(|lines| {
            let known = lines.line(group);
            let is_others = |id: ClusterId| self.pending != Some(id) && !line.id.is_some_and(|own| own.is_related_to(id));
            match known.id {
                Some(id) if known.is_pending => {
                    ensure!(group == 0 || !is_others(id), "another `kvkeep init` is adding group {group}: run this one again")
                }
                Some(finished) if Some(finished) != line.id => self.check_succeeds(finished)?,
                Some(id) if known.is_retired => bail!(
                    "group {group} was retired, and can return only empty: empty its masters' folders, and give --succeeds {id}"
                ),
                Some(_) if line.is_pending => return Ok(lines.clone()),
                _ => {}
            }
            lines.with_line(group, line.clone()).with_context(|| format!("cannot change {}", self.place))
        })
    }
}
