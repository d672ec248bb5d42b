//! Whether a missing disk file's drive has failed to mount. A file that was made then would fill the file system beneath.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use crate::{DiskConfig, DiskProblem};

/// A drive that takes longer to say where it is mounted has no say.
const PATIENCE: Duration = Duration::from_millis(500);

/// Of the file system that holds this file or folder, whose path is absolute.
pub(crate) fn mount_point(path: &Path) -> io::Result<&Path> {
    let device = fs::metadata(path)?.dev();
    let is_on_device = |folder: &&Path| fs::metadata(folder).is_ok_and(|found| found.dev() == device);
    Ok(path.ancestors().take_while(is_on_device).last().unwrap_or(path))
}

/// Those of the files that exist already, if there are several disks.
pub(crate) fn of_existing(disks: &[DiskConfig]) -> io::Result<Vec<PathBuf>> {
    let ((sender, found), deadline) = (mpsc::channel(), Instant::now() + PATIENCE);
    for DiskConfig { path, .. } in disks.iter().filter(|_| disks.len() > 1) {
        let (path, sender) = (path.clone(), sender.clone());
        thread::Builder::new().name("kvkeep-open".into()).spawn(move || {
            let file = path.canonicalize().ok().filter(|it| it.is_file())?;
            sender.send(mount_point(&file).ok()?.to_owned()).ok()
        })?;
    }
    drop(sender);
    Ok(Vec::from_iter(std::iter::from_fn(|| found.recv_timeout(deadline - Instant::now()).ok())))
}

/// Fails if the file is missing, and would be made on a file system that `/etc/fstab` covers with another, or on the one that
/// the node's `other` drives are mounted on.
pub(crate) fn check(path: &Path, others: &[PathBuf]) -> Result<(), DiskProblem> {
    let folder = std::path::absolute(path)?.parent().and_then(|folder| folder.canonicalize().ok());
    let Some(folder) = folder.filter(|_| !path.exists()) else { return Ok(()) };
    let (found, table) = (mount_point(&folder)?, fs::read_to_string("/etc/fstab").unwrap_or_default());
    let listed = listed_mount_points(&table).filter(|listed| folder.starts_with(listed));
    let is_below = |other: &PathBuf| other.starts_with(found) && other != found;
    // A bind mount within one file system has the device of what is beneath, so only the kernel's list can show it.
    let mounts = fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    let is_missing = |listed: PathBuf| is_below(&listed) && listed_mount_points(&mounts).all(|it| it != listed);
    if { listed }.any(is_missing) || others.iter().any(is_below) && others.iter().all(|other| other != found) {
        return Err(DiskProblem::NotMounted(found.to_owned()));
    }
    Ok(())
}

fn listed_mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()))
}

#[test]
fn a_table_of_file_systems_gives_its_mount_points() {
    let table = "# /dev/sda1 /old ext4\r\n\nUUID=1\t/mnt/nvme\\0400  xfs nofail 0 2\r\n/dev/sdb /data/ ext4\n";
    assert_eq!(Vec::from_iter(listed_mount_points(table)), ["/mnt/nvme 0", "/data"].map(PathBuf::from));
}
