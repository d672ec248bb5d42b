//! The cluster file, and the other settings that say which cluster a process is to use.
//!
//! The id comes from the file or the list of masters, or else from the credential. Both files are read again as they change.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use kvkeep_protocol::{ClusterLabel, GroupList, MasterList};

use crate::{Error, tls::Keyring};

const MAX_BYTES: u64 = 1 << 16;

/// The file's lines. `None` if the file is missing or has no line yet.
pub fn read(path: &Path) -> Result<Option<GroupList>, Error> {
    read_after(path, None)
}

/// As [`read`], and fails unless the file can be a later version of the `known` one.
pub fn read_after(path: &Path, known: Option<&GroupList>) -> Result<Option<GroupList>, Error> {
    let fail = |problem: String| Error::ClusterFile { path: path.to_owned(), problem };
    let text = match read_text(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) if kvkeep_host::is_shortage(&error) => return Err(error.into()),
        text => text.map_err(|error| fail(error.to_string()))?,
    };
    let Some(groups) = GroupList::from_file(&text).map_err(|problem| fail(problem.to_string()))? else {
        return Ok(None);
    };
    if let Some(known) = known {
        groups.check_follows(known).map_err(|problem| fail(problem.to_string()))?;
        // A line that is cut short among its addresses still parses.
        let (now, before) = (groups.to_text(), known.to_text());
        if !text.ends_with('\n') && now != before && before.starts_with(now.trim_end()) {
            return Err(fail("its last line is cut short".into()));
        }
    }
    Ok(Some(groups.in_file(path)))
}

fn read_text(path: &Path) -> io::Result<String> {
    // Opening a pipe would wait for a writer.
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() || metadata.len() > MAX_BYTES {
        return Err(io::Error::other("it is not a file made by `kvkeep init`"));
    }
    let mut text = String::new();
    File::open(path)?.take(MAX_BYTES).read_to_string(&mut text).map(|_| text)
}

/// Joins the values of a `--masters` flag, and reads the file if they name one.
pub fn resolve(parts: &[GroupList]) -> Result<GroupList, Error> {
    let list = GroupList::join(parts)?;
    match list.file() {
        Some(path) => read(path)?.ok_or_else(|| unwritten(path)),
        None => Ok(list),
    }
}

fn unwritten(path: &Path) -> Error {
    let problem = "it is missing or empty, and `kvkeep init --cluster-file` writes it".into();
    Error::ClusterFile { path: path.to_owned(), problem }
}

/// What a process's settings say of its cluster, as of their last good reading.
pub(crate) struct Settings {
    source: Source,
    current: Mutex<GroupList>,
    /// Why the last reading failed, so that a lasting fault is logged once.
    problem: Mutex<Option<String>>,
}

enum Source {
    Fixed,
    File(PathBuf),
    Credential(Arc<Keyring>),
}

impl Settings {
    /// A process that `may_wait` can start before its file is written. The id in `credential` counts if `given` has none.
    pub fn new(given: GroupList, credential: Option<Arc<Keyring>>, may_wait: bool) -> Result<Self, Error> {
        let (source, current) = match (given.file().map(Path::to_owned), credential) {
            (Some(path), _) => {
                let lines = read(&path)?.or(may_wait.then_some(given)).ok_or_else(|| unwritten(&path))?;
                (Source::File(path), lines)
            }
            (None, Some(keyring)) if given.first().id.is_none() => {
                let current = with_label(given, keyring.current().cluster);
                (Source::Credential(keyring), current)
            }
            _ => (Source::Fixed, given),
        };
        Ok(Self { source, current: current.into(), problem: Mutex::default() })
    }

    pub fn current(&self) -> GroupList {
        self.current.lock().expect("no holder can panic").clone()
    }

    pub fn can_change(&self) -> bool {
        !matches!(self.source, Source::Fixed)
    }

    /// A file that is missing, damaged, half written or out of order changes nothing. This may block, as a network's file system does.
    pub fn reread(&self) -> GroupList {
        let reading = match &self.source {
            Source::Fixed => Ok(self.current()),
            Source::File(path) => {
                read_after(path, Some(&self.current())).and_then(|it| it.ok_or_else(|| unwritten(path)))
            }
            Source::Credential(keyring) => Ok(with_label(self.current(), keyring.current().cluster)),
        };
        let problem = reading.as_ref().err().map(Error::to_string);
        let earlier = std::mem::replace(&mut *self.problem.lock().expect("no holder can panic"), problem.clone());
        if let Some(problem) = problem {
            metrics::counter!("kvkeep_net_cluster_file_reload_failures_total").increment(1);
            if earlier.as_ref() != Some(&problem) {
                tracing::warn!("{problem}. Nothing changes until it can be read");
            }
        }
        let mut current = self.current.lock().expect("no holder can panic");
        if let Ok(reading) = reading {
            *current = reading;
        }
        current.clone()
    }
}

/// A list's name comes before the credential's, so that two clusters can share credentials.
fn with_label(only_group: GroupList, label: Option<ClusterLabel>) -> GroupList {
    let list = only_group.line(0);
    match label.filter(|label| list.name.is_none_or(|name| name == label.name())) {
        Some(label) => MasterList { name: Some(label.name()), id: label.id().or(list.id), ..list }.into(),
        None => only_group,
    }
}
