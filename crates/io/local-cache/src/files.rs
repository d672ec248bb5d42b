//! The files in the folder: their names, and how each is opened and made.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use kvkeep_protocol::{ExtentGeneration, TenantId};
use rustix::fs::{Mode, OFlags};
use tempfile::NamedTempFile;

use crate::huge_pages::HugePages;

const DATA_FILE: &str = "data-v1";
const LOG_PREFIX: &str = "log-v2.";
/// Such a log is one of version 2 that begins with a snapshot.
const OLD_LOG_PREFIX: &str = "log-v1.";
const SNAPSHOT_PREFIX: &str = "snapshot-v2.";
const PURGE_PREFIX: &str = "purged.";

/// The file of pages.
pub struct Data {
    pub file: File,
    pub huge_pages: HugePages,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Log,
    Snapshot,
    /// Not yet whole.
    Draft,
}

/// A file that belongs to a generation.
struct Numbered {
    path: PathBuf,
    number: u64,
    kind: Kind,
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: &Path) -> io::Result<Self> {
        std::path::absolute(path).map(Self)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Makes the folder and the file if they are missing.
    pub fn open_data(&self) -> io::Result<Arc<Data>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        let file = open_own(&self.0.join(DATA_FILE), OFlags::CREATE)?;
        Ok(Arc::new(Data { huge_pages: HugePages::new(&file), file }))
    }

    pub fn newest_log(&self) -> io::Result<Option<u64>> {
        let logs = self.list()?.into_iter().filter(|file| file.kind == Kind::Log);
        Ok(logs.map(|file| file.number).max())
    }

    pub fn open_log(&self, number: u64) -> io::Result<Option<File>> {
        match self.open_numbered(LOG_PREFIX, number)? {
            None => self.open_numbered(OLD_LOG_PREFIX, number),
            file => Ok(file),
        }
    }

    pub fn open_snapshot(&self, number: u64) -> io::Result<Option<File>> {
        self.open_numbered(SNAPSHOT_PREFIX, number)
    }

    /// False if another sharer was quicker.
    pub fn create_log(&self, number: u64, bytes: &[u8]) -> io::Result<bool> {
        let name = format!("{LOG_PREFIX}{number}");
        match self.draft(&name, bytes)?.persist_noclobber(self.0.join(name)) {
            Ok(_) => Ok(true),
            // The quicker one may have removed this draft too.
            Err(failed) if matches!(failed.error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => Ok(false),
            Err(failed) => Err(failed.error),
        }
    }

    pub fn write_snapshot(&self, number: u64, bytes: &[u8]) -> io::Result<()> {
        let name = format!("{SNAPSHOT_PREFIX}{number}");
        self.draft(&name, bytes)?.persist(self.0.join(name))?;
        Ok(())
    }

    /// The last purge of this tenant that the cache was erased for.
    pub fn last_purge(&self, tenant: TenantId) -> io::Result<Option<ExtentGeneration>> {
        let mut bytes = [0; 8];
        let file = open_own(&self.0.join(format!("{PURGE_PREFIX}{tenant}")), OFlags::empty());
        match file.and_then(|mut file| file.read_exact(&mut bytes)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
            read => read.map(|()| Some(ExtentGeneration(u64::from_le_bytes(bytes)))),
        }
    }

    pub fn set_last_purge(&self, tenant: TenantId, purge: ExtentGeneration) -> io::Result<()> {
        open_own(&self.0.join(format!("{PURGE_PREFIX}{tenant}")), OFlags::CREATE)?.write_all(&purge.0.to_le_bytes())
    }

    /// Removes the files of earlier generations, and this one's drafts.
    pub fn remove_before(&self, number: u64) -> io::Result<()> {
        for file in self.list()? {
            if file.number < number || file.number == number && file.kind == Kind::Draft {
                // Another sharer may have been quicker.
                drop(fs::remove_file(file.path));
            }
        }
        Ok(())
    }

    fn draft(&self, name: &str, bytes: &[u8]) -> io::Result<NamedTempFile> {
        let mut draft = tempfile::Builder::new().prefix(&format!("{name}.")).tempfile_in(&self.0)?;
        draft.write_all(bytes)?;
        Ok(draft)
    }

    fn open_numbered(&self, prefix: &str, number: u64) -> io::Result<Option<File>> {
        match open_own(&self.0.join(format!("{prefix}{number}")), OFlags::APPEND) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    fn list(&self) -> io::Result<Vec<Numbered>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            files.extend(Numbered::parse(entry?.path()));
        }
        Ok(files)
    }
}

impl Numbered {
    fn parse(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let prefixes = [(LOG_PREFIX, Kind::Log), (OLD_LOG_PREFIX, Kind::Log), (SNAPSHOT_PREFIX, Kind::Snapshot)];
        let (rest, kind) = prefixes.into_iter().find_map(|(prefix, kind)| Some((name.strip_prefix(prefix)?, kind)))?;
        let (number, kind) = match rest.split_once('.') {
            Some((number, _random)) => (number, Kind::Draft),
            None => (rest, kind),
        };
        Some(Self { number: number.parse().ok()?, kind, path })
    }
}

/// Checksums stop accidents, not forgery. So a file that another user has planted, as anyone can in `/dev/shm`, is refused.
fn open_own(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, format!("{} is not this user's file", path.display())));
    }
    Ok(file)
}
