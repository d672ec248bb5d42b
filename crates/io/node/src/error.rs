//! Why a node can't start or go on. Each is for an operator to fix.

use std::{io, path::PathBuf};

use kvkeep_node::{OpenError, Stopped};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("can't use the disk file {}: {problem}", path.display())]
    Disk { path: PathBuf, problem: DiskProblem },
    #[error(transparent)]
    Net(#[from] kvkeep_net::Error),
    #[error("listening on {0} needs an address to advertise, by which clients can reach this machine")]
    NeedsAdvertise(String),
    #[error(
        "nothing was changed, since the list names {new:?} and leaves out {old:?}, which holds objects. If that is no slip, \
         drain the old disk first, or reload once for each of the two changes"
    )]
    LikelySlip { old: PathBuf, new: PathBuf },
    #[error("can't start the node: {0}")]
    Io(#[from] io::Error),
}

impl Error {
    /// The system's error that is behind it, if one is.
    pub fn io(&self) -> Option<&io::Error> {
        match self {
            Self::Io(error)
            | Self::Disk { problem: DiskProblem::Io(error) | DiskProblem::Format(OpenError::Io(error)), .. }
            | Self::Net(kvkeep_net::Error::Io(error) | kvkeep_net::Error::Listen { problem: error, .. }) => Some(error),
            _ => None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DiskProblem {
    #[error("it is locked: another node or client has it open")]
    Locked,
    #[error("it is not a regular file or a block device")]
    NotAFile,
    #[error("it is missing or empty, and no disk size was given to make it with")]
    NeedsSize,
    #[error("the device or file system is full: no space for {0} bytes")]
    NoSpace(u64),
    #[error("its file system can't reserve space, since it has no fallocate; use ext4, XFS or a raw block device")]
    NoFallocate,
    #[error(
        "it is missing, and its drive seems not to be mounted. Mount the drive, or if the file does belong on the file system at \
         {}, make an empty one", .0.display()
    )]
    NotMounted(PathBuf),
    #[error("the node has as many disks as it can take without a restart")]
    NoPlace,
    #[error("there is no such device")]
    NoDevice,
    #[error("the device is in use: it is mounted, or another program or node has it open")]
    DeviceInUse,
    #[error("the device holds other data, and was left untouched; to erase it, run `blkdiscard -f -z -l 1MiB` on it")]
    DeviceNotBlank,
    #[error("the device has {actual} bytes, fewer than the {asked} asked for")]
    DeviceTooSmall { asked: u64, actual: u64 },
    #[error("it has been deleted or cut short, so it takes no puts, and what it holds goes when this process stops")]
    Deleted,
    #[error("it is a copy of another of this node's disks")]
    Duplicate,
    #[error("it is still being opened, and its drive may hang; it is served as soon as it opens")]
    Late,
    #[error(transparent)]
    Format(#[from] OpenError),
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DiskProblem {
    /// Whether another process has the disk.
    pub(crate) fn is_lock(&self) -> bool {
        matches!(self, Self::Locked | Self::DeviceInUse)
    }

    /// Whether its drive is not there yet.
    pub(crate) fn is_absence(&self) -> bool {
        matches!(self, Self::NotMounted(_) | Self::NoDevice)
            || matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn at(self, path: impl Into<PathBuf>) -> Error {
        Error::Disk { path: path.into(), problem: self }
    }
}
