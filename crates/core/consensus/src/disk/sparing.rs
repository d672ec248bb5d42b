//! Files that leave the log its room. A master can do without a snapshot for a while, and stops if it can't log.

use std::{io, sync::Arc};

use super::{File, Folder};

/// Five seconds of the fastest log. A file that reaches its limit is deleted in far less.
const MOST_SPARED_BYTES: u64 = 256 << 20;

/// It leaves free a quarter of the room that there was when it began, or [`MOST_SPARED_BYTES`].
pub(super) struct SparingFile {
    folder: Arc<dyn Folder>,
    file: Box<dyn File>,
    spared: u64,
}

impl SparingFile {
    pub fn create(folder: &Arc<dyn Folder>, name: &str) -> io::Result<Self> {
        let spared = (folder.room()? / 4).min(MOST_SPARED_BYTES);
        Ok(Self { folder: folder.clone(), file: folder.create(name)?, spared })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.folder.room()? < self.spared + bytes.len() as u64 {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk's last room is kept for the log"));
        }
        self.file.append(bytes)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }
}
