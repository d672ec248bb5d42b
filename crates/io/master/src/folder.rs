//! A master's data directory.
//!
//! Invariant: one process at a time uses it, and only its owner can read it.

use std::{
    fs::{self, DirBuilder, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use kvkeep_consensus::{File, Folder, Opened, holds_no_history};

use crate::identity;

struct Directory {
    path: PathBuf,
    /// Holds the lock.
    handle: fs::File,
}

/// Locks the directory, making it if need be, and reads what it holds. The lock lasts as long as the stores.
/// Also says whether it is a copy.
pub fn open(path: &Path) -> anyhow::Result<(Opened, bool)> {
    let open = || {
        let directory = Directory::lock(path)?;
        let is_new = !directory.list()?.iter().any(|name| name.starts_with("log-"));
        if directory.list()?.iter().all(|name| holds_no_history(name)) {
            identity::renew(path)?;
        }
        let opened = kvkeep_consensus::open_with(directory.clone(), crate::background::run_all)?;
        // Releases before 0.4.0 left no identity, so their folders can't be told from copies. An operator must vouch for them.
        if !path.join(identity::FILE).exists() && kvkeep_master::predates_signatures(&opened)? {
            identity::renew(path)?;
        }
        // Only now is it known to be ours. A mounted volume may belong to another user, and its files are private anyway.
        if let Err(error) = directory.handle.set_permissions(Permissions::from_mode(0o700)) {
            tracing::warn!(%error, "cannot make the data directory private");
        }
        // The directory's own name must survive a power loss too. Its parent may not be readable.
        if is_new {
            rustix::fs::syncfs(&directory.handle)?;
        }
        anyhow::Ok((opened, !identity::is_original(path)))
    };
    open().with_context(|| format!("cannot use the data directory {}", path.display()))
}

impl Directory {
    fn lock(path: &Path) -> anyhow::Result<Arc<Self>> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let handle = fs::File::open(path)?;
        ensure!(kvkeep_host::lock_after_predecessor(&handle)?, "another master is running on it");
        Ok(Arc::new(Self { path: path.to_owned(), handle }))
    }
}

impl Folder for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !name.as_ref().is_ok_and(|name| name.starts_with(identity::FILE))).collect()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(true).mode(0o600);
        Ok(Box::new(DiskFile(options.open(self.path.join(name))?)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(DiskFile(fs::File::open(self.path.join(name))?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn room(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.handle)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

struct DiskFile(fs::File);

impl File for DiskFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()?;
        // A deleted file takes writes as before, and no start will find them.
        if self.0.metadata()?.nlink() == 0 {
            return Err(io::Error::new(io::ErrorKind::NotFound, "its file has been deleted"));
        }
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    fn forget_cached(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.0, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_private_and_has_one_user_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("new/master");
        let first = open(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o700);
        assert!(format!("{:#}", open(&path).err().unwrap()).contains("another master is running on it"));
        drop(first);
        open(&path).unwrap();
    }

    #[test]
    fn stray_files_do_not_make_a_new_directory_a_copy() {
        for name in [".keep", "lock", "incoming-snapshot.partial"] {
            let path = tempfile::tempdir().unwrap();
            fs::write(path.path().join(name), "").unwrap();
            assert!(!open(path.path()).unwrap().1, "{name}");
        }
    }

    /// Root may read anything, so the test runs again as another user.
    #[test]
    fn its_parent_need_not_be_readable() {
        if let Some(path) = std::env::var_os("KVKEEP_TEST_FOLDER") {
            return drop(open(path.as_ref()).unwrap());
        }
        let parent = tempfile::tempdir().unwrap();
        let program = parent.path().join("test");
        fs::copy(std::env::current_exe().unwrap(), &program).unwrap();
        fs::set_permissions(&parent, Permissions::from_mode(0o333)).unwrap();
        let mut command = std::process::Command::new(program);
        command.arg("its_parent_need_not_be_readable").env("KVKEEP_TEST_FOLDER", parent.path().join("master"));
        if rustix::process::geteuid().is_root() {
            std::os::unix::process::CommandExt::uid(&mut command, 65534);
        }
        let output = command.output().unwrap();
        fs::set_permissions(&parent, Permissions::from_mode(0o700)).unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }

    #[test]
    fn someone_elses_directory_is_left_as_it_was() {
        let path = tempfile::tempdir().unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
        fs::write(path.path().join("notes.txt"), "mine").unwrap();
        assert!(format!("{:#}", open(path.path()).err().unwrap()).contains("notes.txt"));
        assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o755);
    }
}
