//! A locked disk file or block device. Nothing is written to one that is not empty and not ours.

use std::{
    fs::{self, File, Metadata, Permissions},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
    os::{
        fd::AsFd,
        unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use kvkeep_host::{OwnTable, ParentOnly};
use kvkeep_node::{Audit, Disk, Formatted, OpenError};
use kvkeep_protocol::Extent;
use kvkeep_protocol::{
    ClusterId, MountGeneration,
    limits::{BLOCK_BYTES, MAX_DISK_BYTES},
};
use rustix::{
    fs::{Advice, AtFlags, FallocateFlags, OFlags, SeekFrom, StatxFlags},
    io::retry_on_intr,
};

use crate::{
    DiskConfig, DiskProblem, Error,
    direct_index::DirectIndex,
    high_water::{REACHED, UPGRADED_FROM},
    system::random_id,
};

const PRIVATE: u32 = 0o600;
/// Partition tables, file systems and volume managers all leave a signature this near the start of a device.
const SIGNATURES_BYTES: u64 = 1 << 20;
/// All other I/O of the file waits while this much is copied.
const UNSHARED_AT_ONCE: u64 = 8 << 20;
/// By `statfs` type. These write each changed block to a new place, whatever `fallocate` has reserved.
const COPY_ON_WRITE: [(u32, &str); 3] = [(0x9123_683E, "Btrfs"), (0x2FC1_2FC1, "ZFS"), (0xCA45_1A4E, "bcachefs")];

pub(crate) struct DiskFile {
    /// Holds the lock. A start reads and formats through it, and so through the page cache.
    file: ParentOnly<File>,
    /// For all I/O after that, unless the file system has no direct I/O.
    direct: Option<File>,
    /// As it was opened. `None` for a device.
    length: Option<u64>,
    /// A file on tmpfs, which is read as quickly as memory is copied.
    pub is_in_memory: bool,
    /// Where its I/O runs, unless it is in memory, which does not hang.
    threads: Option<OwnTable>,
}

/// One descriptor of a disk file.
pub(crate) struct Descriptor<'a> {
    file: &'a File,
    threads: Option<&'a OwnTable>,
    /// Whether it is of a file that has got its size.
    keeps_its_end: bool,
}

impl Descriptor<'_> {
    /// For each call that waits for the drive.
    fn call<T: Send>(&self, call: impl FnOnce(&File) -> T + Send) -> T {
        match self.threads {
            Some(threads) => threads.run(|| call(self.file)),
            None => call(self.file),
        }
    }

    fn fallocate(&self, flags: FallocateFlags, offset: u64, length: u64) -> rustix::io::Result<()> {
        self.call(|file| retry_on_intr(|| rustix::fs::fallocate(file, flags, offset, length)))
    }

    /// Begins to zero a range, and gives the parts that zeros must still be written over.
    ///
    /// A device does it all by itself. A file system that is asked to would only mark its blocks as unwritten, and leave
    /// their bytes on the drive.
    pub fn left_to_zero(&self, extent @ Extent { offset, length }: Extent) -> io::Result<Vec<Extent>> {
        use rustix::io::Errno;
        if !is_device(self.file)? {
            let written = self.call(|file| kvkeep_host::written_ranges(file, offset..extent.end()))?;
            return Ok(written
                .iter()
                .map(|part| Extent { offset: part.start, length: part.end - part.start })
                .collect());
        }
        match self.fallocate(FallocateFlags::ZERO_RANGE | FallocateFlags::KEEP_SIZE, offset, length) {
            // It refuses parts of its sectors.
            Err(Errno::OPNOTSUPP | Errno::INVAL) => Ok(vec![extent]),
            outcome => Ok(outcome.map(|()| Vec::new())?),
        }
    }
}

impl DiskFile {
    /// Formats the disk if it is missing or empty, and grows it if it is smaller than asked.
    /// `masters_cluster` is called only before a growth, since another cluster's disk must be left as it is.
    pub fn open(
        DiskConfig { path, size }: &DiskConfig,
        masters_cluster: impl FnOnce() -> Option<ClusterId>,
    ) -> Result<Self, DiskProblem> {
        let existed = path.try_exists()?;
        if !existed && size.is_none() {
            return Err(DiskProblem::NeedsSize);
        }
        // A drive that has not appeared must not become a file in the RAM behind /dev.
        if !existed && path.starts_with("/dev") && !path.starts_with("/dev/shm") {
            return Err(DiskProblem::NoDevice);
        }
        let mut disk = Self::lock(path, File::options().read(true).write(true).create(true).mode(PRIVATE))?;
        // After a failed sync, the page cache can hold what the drive never got.
        rustix::fs::fadvise(&*disk.file, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        disk.direct = disk.open_direct(path)?;
        if disk.direct.is_some() {
            // Read-ahead from the index would bring bodies into the page cache, where direct writes must chase them. It would
            // also let one bad sector fail the reads around it.
            rustix::fs::fadvise(&*disk.file, 0, None, Advice::Random).map_err(io::Error::from)?;
        }
        disk.is_in_memory = kvkeep_host::is_in_memory(&disk.file) && !is_device(&disk.file)?;
        disk.threads = disk.start_threads(path)?;
        let (formatted, asked) = if is_device(&disk.file)? {
            let asked = size.unwrap_or(disk.metadata().size()?.min(MAX_DISK_BYTES));
            (disk.prepare_device(asked)?, Some(asked))
        } else {
            (disk.prepare_file(path, *size, existed)?, *size)
        };
        if let (Some(Formatted { size, cluster, .. }), Some(asked)) = (formatted, asked) {
            if asked < size {
                tracing::warn!(path = %path.display(), asked, size, "a disk keeps its size, since it can't shrink");
            } else if asked > size && cluster.is_none_or(|own| masters_cluster().is_none_or(|theirs| theirs == own)) {
                disk.grow(path, size, asked)?;
            }
        }
        disk.length = Some(disk.file.metadata()?).filter(Metadata::is_file).map(|found| found.len());
        Ok(disk)
    }

    fn start_threads(&self, path: &Path) -> io::Result<Option<OwnTable>> {
        if self.is_in_memory {
            return Ok(None);
        }
        let files = Vec::from_iter([&*self.file].into_iter().chain(&self.direct).map(File::as_fd));
        match OwnTable::new(&files) {
            Err(error) if !kvkeep_host::is_shortage(&error) => {
                tracing::debug!(path = %path.display(), %error, "the disk's I/O shares the process's descriptors");
                Ok(None)
            }
            started => started.map(Some),
        }
    }

    /// Fails if the next start would not find what is written now. Writes and syncs would go on succeeding.
    pub fn check_still_there(&self) -> Result<(), DiskProblem> {
        let Some(length) = self.length else { return Ok(()) };
        let found = self.metadata().call(File::metadata)?;
        if found.nlink() == 0 || found.len() < length { Err(DiskProblem::Deleted) } else { Ok(()) }
    }

    /// Gives what the file held, or formats it.
    fn prepare_file(&self, path: &Path, size: Option<u64>, existed: bool) -> Result<Option<Formatted>, DiskProblem> {
        let formatted = kvkeep_node::inspect(&self.metadata())?;
        if formatted.is_none() {
            self.format_file(size.ok_or(DiskProblem::NeedsSize)?).inspect_err(|_| {
                // Give back whatever was reserved. If even that fails, the next start formats the file again.
                let _ = if existed { self.file.set_len(0) } else { fs::remove_file(path) };
            })?;
        }
        // At every start, since an earlier one may have been killed before it came to this.
        match File::open(path.canonicalize()?.parent().unwrap_or(path)) {
            Err(error) if existed && error.kind() == io::ErrorKind::PermissionDenied => {}
            folder => folder?.sync_all()?,
        }
        let kind = rustix::fs::fstatfs(&*self.file).map_err(io::Error::from)?.f_type as u32;
        if let Some((_, file_system)) = COPY_ON_WRITE.iter().find(|(magic, _)| *magic == kind) {
            tracing::warn!(
                path = %path.display(),
                file_system,
                "the disk's space is not really reserved on a copy-on-write file system, and puts fail if that fills"
            );
        }
        Ok(formatted)
    }

    /// A file that was copied or restored may have holes, or share its blocks. This gives it space of its own, while it is `in_use`.
    pub fn reserve_again(&self, in_use: impl Fn() -> bool) -> io::Result<()> {
        let Some(length) = self.length else { return Ok(()) };
        let holes = length.saturating_sub(self.file.metadata()?.blocks() * 512);
        if holes > 0 {
            check_room(&self.file, holes)?;
            // It may have been cut short since, which must not be hidden.
            self.metadata().fallocate(FallocateFlags::KEEP_SIZE, 0, length)?;
        }
        let shared = self.metadata().call(kvkeep_host::shared_ranges)?;
        check_room(&self.file, shared.iter().map(|range| range.end - range.start).sum())?;
        for range in shared {
            for start in range.clone().step_by(UNSHARED_AT_ONCE as usize).take_while(|_| in_use()) {
                let (flags, length) = (
                    FallocateFlags::UNSHARE_RANGE | FallocateFlags::KEEP_SIZE,
                    UNSHARED_AT_ONCE.min(range.end - start),
                );
                self.metadata().fallocate(flags, start, length)?;
            }
        }
        Ok(())
    }

    /// Gives what the device held, or formats it.
    fn prepare_device(&self, asked: u64) -> Result<Option<Formatted>, DiskProblem> {
        let disk = self.metadata();
        let actual = disk.size()?;
        match kvkeep_node::inspect(&disk) {
            Ok(Some(formatted)) => return Ok(Some(formatted)),
            Ok(None) => {}
            Err(OpenError::NotOurs) => {
                let mut front = vec![0; actual.min(SIGNATURES_BYTES) as usize];
                disk.read_at(0, &mut front)?;
                if front.iter().any(|byte| *byte != 0) {
                    return Err(DiskProblem::DeviceNotBlank);
                }
            }
            Err(error) => return Err(error.into()),
        }
        if asked > actual {
            return Err(DiskProblem::DeviceTooSmall { asked, actual });
        }
        // A device zeroes only whole sectors, which may be larger than a block.
        let metadata = kvkeep_node::metadata_bytes(asked).next_multiple_of(SIGNATURES_BYTES).min(actual);
        disk.fallocate(FallocateFlags::ZERO_RANGE, 0, metadata).map_err(io::Error::from)?;
        disk.sync()?;
        kvkeep_node::format(&disk, asked, random_id()?)?;
        Ok(None)
    }

    /// A disk that can't have the size asked for is as good as it was, so the node starts all the same.
    fn grow(&self, path: &Path, size: u64, asked: u64) -> Result<(), DiskProblem> {
        let path = path.display();
        match kvkeep_node::grow(&self.metadata(), asked).map_err(|error| name_cause(error, asked)) {
            Ok(()) => tracing::info!(%path, from = size, to = asked, "grew a disk"),
            Err(error @ DiskProblem::Format(OpenError::Io(_))) => return Err(error),
            Err(error) => tracing::warn!(%path, asked, size, %error, "a disk keeps its size, since it can't grow"),
        }
        Ok(())
    }

    fn open_direct(&self, path: &Path) -> io::Result<Option<File>> {
        let direct = match File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return Ok(None),
            opened => opened?,
        };
        let identity = |file: &File| file.metadata().map(|found| (found.dev(), found.ino()));
        if identity(&direct)? != identity(&self.file)? {
            return Err(io::Error::other("it was replaced while it was being opened"));
        }
        // A kernel that can't say has no sectors larger than a block.
        let needs = rustix::fs::statx(&direct, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        if needs.is_ok_and(|needs| u64::from(needs.stx_dio_offset_align.max(needs.stx_dio_mem_align)) > BLOCK_BYTES) {
            return Ok(None);
        }
        // Otherwise a read after each write updates the access time, and waits for the file system's journal. Only the
        // file's owner may ask for this.
        _ = rustix::fs::fcntl_setfl(&direct, OFlags::DIRECT | OFlags::NOATIME);
        Ok(Some(direct))
    }

    /// Tells this file's lock from every other, on any machine.
    pub fn lock_id(&self) -> io::Result<u64> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .or_else(|_| random_id::<u128>().map(|id| id.to_string()))?;
        let inode = self.file.metadata()?;
        Ok(BuildHasherDefault::<DefaultHasher>::new().hash_one((boot, inode.dev(), inode.ino())))
    }

    /// The file's birth time, which its file system stores and no program can set. Numbers of devices, and on some file
    /// systems those of inodes, change from one mount to the next. So does the birth time of a device's entry in `/dev`.
    pub fn stamp(&self) -> io::Result<u64> {
        let born = Some(self.file.metadata()?).filter(Metadata::is_file).and_then(|found| found.created().ok());
        Ok(born.and_then(|born| born.duration_since(UNIX_EPOCH).ok()).map_or(0, |born| born.as_nanos() as u64))
    }

    /// A sequence number that the file's superblocks have once reached.
    pub fn high_water(&self) -> u64 {
        self.metadata().call(|file| REACHED.read(file)).unwrap_or(0)
    }

    /// The latest mount that the file has had without a stamp, when it was given one.
    pub fn upgraded_from(&self) -> Option<MountGeneration> {
        self.metadata().call(|file| UPGRADED_FROM.read(file)).map(MountGeneration)
    }

    pub fn note_upgrade_from(&self, mount: MountGeneration) {
        if self.upgraded_from() < Some(mount) {
            _ = self.metadata().call(|file| UPGRADED_FROM.write(file, mount.0));
        }
    }

    pub fn set_high_water(&self, sequence: u64) {
        // Devices and some file systems have no attributes.
        _ = self.metadata().call(|file| REACHED.write(file, sequence));
    }

    /// For the flushes of a disk that is being served.
    pub fn index(&self) -> DirectIndex<'_> {
        DirectIndex { direct: self.bodies(), buffered: self.metadata() }
    }

    pub fn bodies(&self) -> Descriptor<'_> {
        Descriptor { file: self.direct.as_ref().unwrap_or(&self.file), ..self.metadata() }
    }

    /// The descriptor for opening, formatting and checking.
    pub fn metadata(&self) -> Descriptor<'_> {
        Descriptor { file: &self.file, threads: self.threads.as_ref(), keeps_its_end: self.length.is_some() }
    }

    fn lock(path: &Path, options: &mut fs::OpenOptions) -> Result<Self, DiskProblem> {
        match fs::metadata(path).map(|found| found.file_type()) {
            // This excludes mounts too, and other containers, whose own files for the device share no `flock`.
            Ok(kind) if kind.is_block_device() => options.create(false).custom_flags(libc::O_EXCL),
            Ok(kind) if !kind.is_file() => return Err(DiskProblem::NotAFile),
            _ => options,
        };
        let open = || ParentOnly::open(|| options.open(path));
        let file = match kvkeep_host::after_predecessor(io::ErrorKind::ResourceBusy, open) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Err(DiskProblem::DeviceInUse),
            opened => opened?,
        };
        if kvkeep_host::lock_after_predecessor(&file)? {
            Ok(Self { file, direct: None, length: None, is_in_memory: false, threads: None })
        } else {
            Err(DiskProblem::Locked)
        }
    }

    fn format_file(&self, size: u64) -> Result<(), DiskProblem> {
        self.metadata()
            .call(|file| file.set_permissions(Permissions::from_mode(PRIVATE)).and_then(|()| file.set_len(0)))?;
        self.metadata().call(|file| REACHED.clear(file).and(UPGRADED_FROM.clear(file)))?;
        kvkeep_node::format(&self.metadata(), size, random_id()?).map_err(|error| name_cause(error, size))
    }
}

/// The absolute path, with a second slash after its file system's mount point. A node whose drive is not mounted may make a
/// new file at the usual path, and the status should go on asking for the drive.
pub(crate) fn path_with_mount_point(path: &Path) -> io::Result<String> {
    let path = std::path::absolute(path)?;
    let mount_point = crate::mount_points::mount_point(&path)?;
    Ok(format!("{}//{}", mount_point.display(), path.strip_prefix(mount_point).expect("it is an ancestor").display()))
}

fn is_device(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.file_type().is_block_device())
}

/// Asking first spares the file system's other users a moment with no space at all.
fn check_room(file: &File, bytes: u64) -> io::Result<()> {
    let space = rustix::fs::fstatvfs(file)?;
    let is_short = space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < bytes;
    if is_short { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
}

/// Says why a disk could not be given this size.
fn name_cause(error: OpenError, size: u64) -> DiskProblem {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull, Unsupported};
    match error {
        OpenError::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge) => {
            DiskProblem::NoSpace(size)
        }
        OpenError::Io(error) if error.kind() == Unsupported => DiskProblem::NoFallocate,
        error => error.into(),
    }
}

impl Drop for DiskFile {
    fn drop(&mut self) {
        // Closing is not enough while a child that is about to exec shares the descriptor.
        let _ = self.file.unlock();
    }
}

impl Disk for Descriptor<'_> {
    fn size(&self) -> io::Result<u64> {
        // A device's metadata gives no length.
        Ok(rustix::fs::seek(self.file, SeekFrom::End(0))?)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.call(|file| file.read_exact_at(buffer, offset))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.call(|file| {
            // It has been cut short. A write would leave a hole, whose zeros would pass for readable copies.
            if self.keeps_its_end && offset + bytes.len() as u64 > self.size()? {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            file.write_all_at(bytes, offset)
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.call(File::sync_data)
    }

    fn pause(&self) {
        thread::sleep(Duration::from_millis(100));
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let before = self.size()?;
        if is_device(self.file)? {
            return if size <= before { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) };
        }
        check_room(self.file, size.saturating_sub(before))?;
        let mut huge_pages = 0..size / kvkeep_host::HUGE_PAGE_BYTES as u64;
        if kvkeep_host::is_in_memory(self.file)
            && let Err(error) = huge_pages.try_for_each(|page| kvkeep_host::make_huge_page(self.file, page))
        {
            tracing::debug!(%error, "part of a disk file in RAM is on small pages");
        }
        // A failure can leave part of the space taken.
        Ok(self.fallocate(FallocateFlags::empty(), 0, size).inspect_err(|_| drop(self.file.set_len(before)))?)
    }
}

/// Checks the index and every body of a disk file that no node has open, and changes nothing.
pub fn audit(path: &Path) -> Result<Audit, Error> {
    let audit = || Ok(kvkeep_node::audit(&DiskFile::lock(path, File::options().read(true))?.metadata())?);
    audit().map_err(|problem: DiskProblem| problem.at(path))
}
