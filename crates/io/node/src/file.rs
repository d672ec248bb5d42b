//! A locked disk file. Nothing is written to one that is not empty and not ours.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use kvkeep_node::{Audit, Disk, OpenError};
use rustix::fs::{Advice, FallocateFlags};

use crate::{DiskConfig, DiskProblem, Error, fork::ParentOnly, huge_pages, node::random_id};

const PRIVATE: u32 = 0o600;

pub(crate) struct DiskFile {
    /// Holds the lock. The superblock and the index go through it, and so through the page cache.
    file: ParentOnly<File>,
    /// For bodies, unless the file system is in RAM or has no direct I/O.
    direct: Option<File>,
}

/// One descriptor of a disk file.
pub(crate) struct Descriptor<'a>(&'a File);

impl DiskFile {
    /// Formats the file if it is missing or empty.
    pub fn open(DiskConfig { path, size }: &DiskConfig) -> Result<Self, DiskProblem> {
        let existed = path.try_exists()?;
        if !existed && size.is_none() {
            return Err(DiskProblem::NeedsSize);
        }
        let mut disk = Self::lock(path, File::options().read(true).write(true).create(true).mode(PRIVATE))?;
        if kvkeep_node::needs_format(&disk.metadata())? {
            let size = size.ok_or(DiskProblem::NeedsSize)?;
            disk.format(path, size).inspect_err(|_| {
                // Give back whatever was reserved. If even that fails, the next start formats the file again.
                let _ = if existed { disk.file.set_len(0) } else { fs::remove_file(path) };
            })?;
        } else if let Some(asked) = *size
            && asked != disk.metadata().size()?
        {
            tracing::warn!(path = %path.display(), asked, size = disk.metadata().size()?, "a formatted disk keeps its size");
        }
        disk.direct = disk.open_direct(path)?;
        if disk.direct.is_some() {
            // Read-ahead from the index would bring bodies into the page cache, where direct writes must chase them.
            rustix::fs::fadvise(&*disk.file, 0, None, Advice::Random).map_err(io::Error::from)?;
        }
        Ok(disk)
    }

    fn open_direct(&self, path: &Path) -> io::Result<Option<File>> {
        if is_in_ram(&self.file)? {
            return Ok(None);
        }
        let direct = match File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return Ok(None),
            opened => opened?,
        };
        let identity = |file: &File| file.metadata().map(|found| (found.dev(), found.ino()));
        if identity(&direct)? != identity(&self.file)? {
            return Err(io::Error::other("it was replaced while it was being opened"));
        }
        Ok(Some(direct))
    }

    pub fn is_direct(&self) -> bool {
        self.direct.is_some()
    }

    pub fn bodies(&self) -> Descriptor<'_> {
        Descriptor(self.direct.as_ref().unwrap_or(&self.file))
    }

    /// The descriptor for everything but bodies.
    pub fn metadata(&self) -> Descriptor<'_> {
        Descriptor(&self.file)
    }

    fn lock(path: &Path, options: &fs::OpenOptions) -> Result<Self, DiskProblem> {
        if fs::metadata(path).is_ok_and(|found| !found.is_file()) {
            return Err(DiskProblem::NotAFile);
        }
        let file = ParentOnly::new(options.open(path)?)?;
        if kvkeep_host::lock_after_predecessor(&file)? {
            Ok(Self { file, direct: None })
        } else {
            Err(DiskProblem::Locked)
        }
    }

    fn format(&self, path: &Path, size: u64) -> Result<(), DiskProblem> {
        self.file.set_permissions(Permissions::from_mode(PRIVATE))?;
        self.file.set_len(0)?;
        kvkeep_node::format(&self.metadata(), size, random_id()?).map_err(|error| match error {
            OpenError::Io(error) if is_out_of_space(&error) => DiskProblem::NoSpace(size),
            error => error.into(),
        })?;
        let path = path.canonicalize()?;
        Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
    }
}

fn is_in_ram(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC)
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

impl Drop for DiskFile {
    fn drop(&mut self) {
        // Closing is not enough while a child that is about to exec shares the descriptor.
        let _ = self.file.unlock();
    }
}

impl Disk for Descriptor<'_> {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        // Asking first spares the file system's other users a moment with no space at all.
        let space = rustix::fs::fstatvfs(self.0)?;
        if space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < size {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if is_in_ram(self.0)?
            && let Err(error) = huge_pages::allocate(self.0, size)
        {
            tracing::debug!(%error, "part of a disk file in RAM is on small pages");
        }
        Ok(rustix::io::retry_on_intr(|| rustix::fs::fallocate(self.0, FallocateFlags::empty(), 0, size))?)
    }
}

/// Checks the index and every body of a disk file that no node has open, and changes nothing.
pub fn audit(path: &Path) -> Result<Audit, Error> {
    let audit = || Ok(kvkeep_node::audit(&DiskFile::lock(path, File::options().read(true))?.metadata())?);
    audit().map_err(|problem: DiskProblem| problem.at(path))
}
