//! The files in the folder: their names, and how each is opened and made.
//!
//! | File | Contents |
//! |---|---|
//! | `data-v1` | The pages that hold the objects |
//! | `log-v2.N` | Generation N of the log, in events of 64 bytes |
//! | `snapshot-v2.N` | The ledger at the start of generation N. Once it is written, generation N - 1 is removed |
//! | `size-v1` | The size that the folder was last opened with |
//! | `purged-v2.TENANT.CLUSTER` | The last purge of that tenant for which the folder was emptied |
//!
//! Each file's version is in its name. Files of an unknown version are ignored, and don't count toward the size.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use kvkeep_protocol::TenantId;
use rustix::fs::{Mode, OFlags};
use tempfile::NamedTempFile;

use crate::{Purge, huge_pages::HugePages};

const DATA_FILE: &str = "data-v1";
const LOG_PREFIX: &str = "log-v2.";
/// Such a log is one of version 2 that begins with a snapshot.
const OLD_LOG_PREFIX: &str = "log-v1.";
const SNAPSHOT_PREFIX: &str = "snapshot-v2.";
const PURGE_PREFIX: &str = "purged-v2.";
const SIZE_FILE: &str = "size-v1";

/// A file that says that the cache has been erased for a purge.
#[derive(PartialEq)]
pub struct PurgeNote {
    name: String,
    number: u64,
}

impl PurgeNote {
    pub fn new(tenant: TenantId, Purge { cluster, below }: Purge) -> Self {
        let cluster = cluster.map(|cluster| cluster.to_string()).unwrap_or_default();
        Self { name: format!("{PURGE_PREFIX}{tenant}.{cluster}"), number: below.0 }
    }
}

/// The file of pages.
pub struct Data {
    pub file: File,
    pub huge_pages: HugePages,
}

impl Data {
    /// Writes zeros over every page, since cutting a file leaves its bytes on the drive. Whoever reads such a page misses.
    pub fn overwrite(&self) -> io::Result<()> {
        const PIECE_BYTES: u64 = 1 << 20;
        if kvkeep_host::is_in_memory(&self.file) {
            return Ok(());
        }
        let zeros = vec![0; PIECE_BYTES as usize];
        let mut piece = zeros.clone();
        for start in (0..self.file.metadata()?.len()).step_by(PIECE_BYTES as usize) {
            // Other sharers do the same at the same time, and the first to finish cuts the file.
            let read = self.file.read_at(&mut piece, start)?;
            if piece[..read] != zeros[..read] {
                for part in kvkeep_host::written_ranges(&self.file, start..start + read as u64)? {
                    self.file.write_all_at(&zeros[..(part.end - part.start) as usize], part.start)?;
                }
            }
        }
        self.file.sync_data()
    }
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

    pub fn make(&self) -> io::Result<()> {
        let make = || DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        // It fails if the folder is there and is deleted just then.
        make().or_else(|_| make())
    }

    /// Makes the folder and the file if they are missing.
    pub fn open_data(&self) -> io::Result<Arc<Data>> {
        self.make()?;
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

    /// For each cluster, the last purge of this tenant that the cache was erased for.
    pub fn last_purges(&self, tenant: TenantId) -> io::Result<Vec<PurgeNote>> {
        let mut notes = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(&format!("{PURGE_PREFIX}{tenant}.")) {
                notes.extend(self.read_number(&name)?.map(|number| PurgeNote { name, number }));
            }
        }
        Ok(notes)
    }

    pub fn note_purge(&self, note: &PurgeNote) -> io::Result<()> {
        self.write_number(&note.name, note.number)
    }

    /// The size that the last sharer to open the cache gave it.
    pub fn wanted_pages(&self) -> io::Result<Option<u32>> {
        Ok(self.read_number(SIZE_FILE)?.and_then(|pages| pages.try_into().ok()))
    }

    pub fn set_wanted_pages(&self, pages: u32) -> io::Result<()> {
        self.write_number(SIZE_FILE, pages.into())
    }

    /// `None` if the file is missing or damaged. The number is followed by its complement.
    fn read_number(&self, name: &str) -> io::Result<Option<u64>> {
        let mut bytes = [[0; 8]; 2];
        let file = open_own(&self.0.join(name), OFlags::empty());
        match file.and_then(|mut file| file.read_exact(bytes.as_flattened_mut())) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => return Ok(None),
            read => read?,
        }
        let [number, complement] = bytes.map(u64::from_le_bytes);
        Ok((number == !complement).then_some(number))
    }

    fn write_number(&self, name: &str, number: u64) -> io::Result<()> {
        open_own(&self.0.join(name), OFlags::CREATE)?.write_all([number, !number].map(u64::to_le_bytes).as_flattened())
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
