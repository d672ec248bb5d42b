//! Tells a master's folder from a copy of it, such as a backup that was put back.
//!
//! A small file holds its own inode number and birth time, which no copy has. It is made anew when the master has caught up,
//! and when its log comes to name witnesses, so an earlier backup's differs even if that is written over it in place. A snapshot of
//! the block device or of the whole file system passes for the original.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::mpsc::{Sender, channel},
    time::UNIX_EPOCH,
};

use crate::threads::Threads;

/// Each file here begins with this.
pub const FILE: &str = "identity";

fn describe(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    // Not every file system keeps it.
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("kvkeep master folder 1, inode {}, born {}\n", metadata.ino(), born.as_nanos()))
}

pub fn is_original(folder: &Path) -> bool {
    let matches = |file| Ok::<_, io::Error>(describe(&file)? == io::read_to_string(file)?);
    File::open(folder.join(FILE)).and_then(matches).unwrap_or(false)
}

pub fn renew(folder: &Path) -> io::Result<()> {
    let next = folder.join(format!("{FILE}.partial"));
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
    file.write_all(describe(&file)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(next, folder.join(FILE))?;
    File::open(folder)?.sync_all()
}

/// Renews the file on a thread of its own.
pub struct Renewer {
    requests: Sender<()>,
    names_witnesses: Option<bool>,
    /// The folder, while it is a copy.
    copy: Option<PathBuf>,
}

impl Renewer {
    pub fn start(threads: &Threads, folder: PathBuf, is_copied: bool) -> io::Result<Self> {
        let ((requests, requested), copy) = (channel(), is_copied.then(|| folder.clone()));
        threads.spawn("identity", move || {
            // The file that stays is whole, so the master need not stop for a full disk.
            for error in requested.iter().filter_map(|()| renew(&folder).err()) {
                tracing::warn!(%error, "cannot renew the data directory's identity");
            }
            Ok(())
        })?;
        Ok(Self { requests, names_witnesses: None, copy })
    }

    /// Makes a copy that has caught up the original, on the caller's thread. An operator moves the next folder as soon
    /// as this master says that it has caught up, and two copies at once would end the cluster.
    pub fn adopt_copy(&mut self) -> io::Result<()> {
        self.copy.take().map_or(Ok(()), |folder| renew(&folder))
    }

    pub fn caught_up(&mut self, names_witnesses: bool) {
        if self.names_witnesses.replace(names_witnesses) != Some(names_witnesses) {
            _ = self.requests.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_may_be_moved_but_neither_copied_nor_written_over() {
        let parent = tempfile::tempdir().unwrap();
        let [first, moved, backup] = ["first", "moved", "backup"].map(|name| parent.path().join(name));
        [&first, &backup].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        assert!(!is_original(&first));
        renew(&first).unwrap();
        fs::rename(first, &moved).unwrap();
        fs::copy(moved.join(FILE), backup.join(FILE)).unwrap();
        assert!(is_original(&moved) && !is_original(&backup));
        renew(&moved).unwrap();
        fs::copy(backup.join(FILE), moved.join(FILE)).unwrap();
        assert!(!is_original(&moved));
    }
}
