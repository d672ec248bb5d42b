//! A purge overwrites a tenant's bytes on the drive itself, and not only in the files that the drive holds.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use kvkeep::{Client, Config, LocalCache, Status};
use kvkeep_cluster::{Cluster, Value};

use crate::support::*;

/// A file system on an image, which stands for a drive.
struct Drive {
    image: PathBuf,
    folder: PathBuf,
}

impl Drive {
    fn mount(within: &Path, mkfs: &str) -> Self {
        let (image, folder) = (within.join("image"), within.join("mounted"));
        File::create(&image).unwrap().set_len(320 << 20).unwrap();
        fs::create_dir(&folder).unwrap();
        assert!(Command::new(mkfs).arg("-q").arg(&image).status().unwrap().success());
        assert!(Command::new("mount").arg("-oloop").args([&image, &folder]).status().unwrap().success());
        Self { image, folder }
    }

    /// How many of these values have their first or their last bytes on it.
    fn holds(&self, keys: &[String]) -> usize {
        assert!(Command::new("sync").arg("-f").arg(&self.folder).status().unwrap().success());
        let image = fs::read(&self.image).unwrap();
        let written = Vec::from_iter(image.chunks(4096).filter(|block| **block != [0; 4096])).concat();
        let has = |sample: &[u8]| written.windows(sample.len()).any(|window| window == sample);
        keys.iter().map(|key| noise(key)).filter(|it| has(&it[1000..1032]) || has(&it[it.len() - 32..])).count()
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.folder).status();
    }
}

fn noise(key: &str) -> Vec<u8> {
    Value::new(key.as_bytes(), 0).to_vec(1_500_000)
}

fn put_four(client: &Client, name: &str) -> Vec<String> {
    let keys = Vec::from_iter((0..4).map(|number| format!("{name} {number}")));
    keys.iter().for_each(|key| assert_eq!(client.put(key, noise(key)).unwrap().status, Status::Saved));
    keys
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_purge_leaves_none_of_the_tenants_bytes_on_a_nodes_drive() {
    for mkfs in ["mkfs.ext4", "mkfs.xfs"] {
        let scratch = tempfile::tempdir().unwrap();
        let drive = Drive::mount(scratch.path(), mkfs);
        let mut site = Site { cluster: Cluster::plan(spec(1, 1)).unwrap() };
        File::create(drive.folder.join("disk")).unwrap();
        symlink(drive.folder.join("disk"), &site.cluster.nodes[0].data).unwrap();
        site.cluster.start_all().unwrap();
        site.cluster.wait_ready().unwrap();

        let (leaver, other) = (site.client("leaver"), site.client("other"));
        let (stored, kept, removed) =
            (put_four(&leaver, "stored"), put_four(&other, "kept"), put_four(&leaver, "removed"));
        removed.iter().for_each(|key| assert_eq!(leaver.remove(key).unwrap().status, Status::Removed));
        assert_eq!([&stored, &removed, &kept].map(|keys| drive.holds(keys)), [4, 4, 4]);
        site.run(&["purge", "leaver"]).succeeds();
        assert_eq!([&stored, &removed, &kept].map(|keys| drive.holds(keys)), [0, 0, 4], "{mkfs}");
        kept.iter().for_each(|key| assert!(other.get(key).unwrap() == Some(noise(key))));
    }
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_purge_leaves_none_of_the_tenants_bytes_on_a_local_caches_drive() {
    let site = Site::open(spec(1, 1));
    for mkfs in ["mkfs.ext4", "mkfs.xfs"] {
        let scratch = tempfile::tempdir().unwrap();
        let drive = Drive::mount(scratch.path(), mkfs);
        let local_cache = Some(LocalCache::new(drive.folder.join("near"), 32 << 20));
        let leaver = Client::new(Config { local_cache, ..site.config(mkfs) }).unwrap();
        let stored = put_four(&leaver, "stored");
        eventually("the local copies", || drive.holds(&stored) == 4);
        site.run(&["purge", mkfs]).succeeds();
        eventually("the local copies to be overwritten", || drive.holds(&stored) == 0);
    }
}
