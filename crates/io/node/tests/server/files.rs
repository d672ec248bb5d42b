//! A disk file is made private, reserved and locked, or is named and left alone.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use kvkeep_node_server::{Config, DiskConfig, DiskState, Node};
use kvkeep_protocol::{
    Generations, TenantId,
    data::Refusal,
    footprint,
    mount::{Mark, NodeMessage, NodeOrder},
};
use tempfile::tempdir;

use crate::rig::*;

fn start(path: &Path) -> Result<Node, String> {
    Node::start(config(path, vec![])).map_err(|error| error.to_string())
}

#[track_caller]
fn refused(path: &Path, words: &str) {
    let before = fs::read(path).ok();
    let error = start(path).err().expect("it started");
    assert!(error.contains(words) && error.contains(path.to_str().unwrap()), "{error}");
    assert!(fs::read(path).ok() == before, "the file was changed");
}

#[test]
fn a_missing_or_empty_file_is_made_private_and_reserved() {
    for dir in both_kinds() {
        let (missing, empty) = (dir.path().join("missing"), dir.path().join("empty"));
        File::create(&empty).unwrap();
        for path in [missing, empty] {
            let namespace = start(&path).unwrap().namespaces()[0];
            let found = path.metadata().unwrap();
            assert_eq!((found.mode() & 0o777, found.len()), (0o600, 24 << 20));
            assert!(found.blocks() * 512 >= found.len());
            assert_eq!(start(&path).unwrap().namespaces(), [namespace]);
        }
    }
}

#[test]
fn a_file_that_cannot_be_used_is_named_and_left_alone() {
    let dir = tempdir().unwrap();
    let (notes, disk) = (dir.path().join("notes"), dir.path().join("disk"));
    fs::write(&notes, "not a disk").unwrap();
    refused(&notes, "not a kvkeep disk file");
    refused(dir.path(), "not a regular file");

    let running = start(&disk).unwrap();
    refused(&disk, "locked");
    // Neither that attempt nor reading the file has let go of the lock.
    assert!(kvkeep_node_server::audit(&disk).unwrap_err().to_string().contains("locked"));
    drop(running);
    File::options().write(true).open(&disk).unwrap().set_len(1 << 20).unwrap();
    refused(&disk, "truncated");
}

#[test]
fn a_size_that_does_not_fit_leaves_nothing_behind() {
    let [dir, _] = both_kinds();
    let path = dir.path().join("disk");
    for (size, words) in
        [(Some(15 << 40), "file system is full"), (Some(10), "outside the limits"), (None, "no disk size")]
    {
        let mut config = config(&path, vec![]);
        config.disks[0].size = size;
        let error = Node::start(config).err().unwrap().to_string();
        assert!(error.contains(words) && !path.exists(), "{error}");
    }
}

#[test]
fn a_file_grows_if_there_is_room_and_never_shrinks() {
    for dir in both_kinds() {
        let path = dir.path().join("disk");
        let namespaces = start(&path).unwrap().namespaces().to_vec();
        for (asked, size) in [(40 << 20, 40 << 20), (30 << 20, 40 << 20), (15 << 40, 40 << 20)] {
            let mut config = config(&path, vec![]);
            config.disks[0].size = Some(asked);
            assert_eq!(Node::start(config).unwrap().namespaces(), namespaces);
            let found = path.metadata().unwrap();
            assert!(found.len() == size && found.blocks() * 512 >= size);
            assert!(kvkeep_node_server::audit(&path).unwrap().geometry.data.length > size * 9 / 10);
        }
    }
}

fn run(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Runs this program on this path when the test ends.
struct Undo(&'static [&'static str], PathBuf);

impl Drop for Undo {
    fn drop(&mut self) {
        let _ = Command::new(self.0[0]).args(&self.0[1..]).arg(&self.1).status();
    }
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_block_device_is_used_whole_and_only_if_it_is_blank() {
    let dir = tempdir().unwrap();
    let backing = dir.path().join("backing");
    fs::write(&backing, vec![0x5A; 64 << 20]).unwrap();
    let device = PathBuf::from(run(Command::new("losetup").args(["--find", "--show"]).arg(&backing)));
    let _detach = Undo(&["losetup", "--detach"], device.clone());
    let start_whole = || {
        let mut config = config(&device, vec![]);
        config.disks[0].size = None;
        Node::start(config).unwrap()
    };
    let capacity = || {
        let found = kvkeep_node_server::audit(&device).unwrap();
        assert!(found.is_clean());
        found.geometry.data.length >> 20
    };
    refused(&device, "holds other data");
    refused(&device.with_file_name("kvkeep-test-missing"), "no such device");

    run(Command::new("blkdiscard").args(["-f", "-z", "-l", "1MiB"]).arg(&device));
    let running = start_whole();
    let namespaces = running.namespaces().to_vec();
    refused(&device, "in use");
    drop(running);
    assert_eq!(capacity(), 62);

    File::options().write(true).open(&backing).unwrap().set_len(128 << 20).unwrap();
    run(Command::new("losetup").arg("--set-capacity").arg(&device));
    assert_eq!(start_whole().namespaces(), namespaces);
    assert_eq!(capacity(), 122);
}

#[test]
#[ignore = "needs root"]
fn as_root_a_file_system_without_fallocate_is_refused_for_that() {
    let dir = tempdir().unwrap();
    run(Command::new("mount").args(["--types", "ramfs", "none"]).arg(dir.path()));
    let _unmount = Undo(&["umount"], dir.path().to_owned());
    refused(&dir.path().join("disk"), "no fallocate");
}

#[test]
fn of_a_disk_and_its_older_copy_a_node_serves_the_disk_and_its_others_too() {
    let dir = tempdir().unwrap();
    let [copy, disk, other] = ["copy", "disk", "other"].map(|name| dir.path().join(name));
    start(&disk).unwrap();
    fs::copy(&disk, &copy).unwrap();
    Rig::open(&disk).put(0, 100);
    let mut config = config(&copy, vec![]);
    config.disks.extend([&disk, &other].map(|path| DiskConfig { path: path.clone(), size: Some(24 << 20) }));
    let served = Node::start(config).unwrap().disks();
    assert_eq!(Vec::from_iter(served.into_iter().map(|disk| (disk.path, disk.objects))), [(disk, 1), (other, 0)]);
}

/// The rig repeats its fence, so this gives the disk something else to store, as a real primary's new fence would.
fn reopen(path: &Path) -> Rig {
    let rig = Rig::open(path);
    rig.order(NodeOrder::Witness(Mark { position: 2, ..rig.mark }));
    rig
}

#[test]
fn a_file_that_was_restored_with_holes_is_reserved_again() {
    for dir in both_kinds() {
        let (disk, restored) = (dir.path().join("disk"), dir.path().join("restored"));
        Rig::open(&disk).put(0, 100);
        run(Command::new("cp").arg("--sparse=always").args([&disk, &restored]));
        assert!(restored.metadata().unwrap().blocks() * 512 < 1 << 20);
        let before = restored.metadata().unwrap();
        // No primary has accepted it yet, so it may be another cluster's.
        assert_eq!(start(&restored).unwrap().disks()[0].objects, 1);
        let after = restored.metadata().unwrap();
        assert_eq!((after.blocks(), after.modified().unwrap()), (before.blocks(), before.modified().unwrap()));
        let _rig = reopen(&restored);
        wait_until(|| restored.metadata().unwrap().blocks() * 512 >= 24 << 20);
    }
}

#[test]
#[ignore = "needs root, loop devices and mkfs.xfs"]
fn as_root_a_file_that_shares_its_blocks_gets_space_of_its_own() {
    let (dir, scratch) = (tempdir().unwrap(), tempdir().unwrap());
    let image = scratch.path().join("image");
    File::create(&image).unwrap().set_len(320 << 20).unwrap();
    run(Command::new("mkfs.xfs").args(["-q", "-m", "reflink=1"]).arg(&image));
    run(Command::new("mount").arg("-oloop").args([&image, dir.path()]));
    let _unmount = Undo(&["umount", "--lazy"], dir.path().to_owned());
    let (disk, backup) = (dir.path().join("disk"), dir.path().join("backup"));
    let saved = Rig::open(&disk).put(0, 20_000_000);
    run(Command::new("cp").arg("--reflink=always").args([&disk, &backup]));
    let shared = || kvkeep_host::shared_ranges(&File::open(&disk).unwrap()).unwrap();
    assert!(shared().iter().map(|range| range.end - range.start).sum::<u64>() > 20_000_000);
    let rig = reopen(&disk);
    wait_until(|| shared().is_empty());
    assert_eq!(rig.get(&saved), Ok(()));
}

#[test]
fn a_disk_that_is_locked_at_the_start_joins_once_it_is_free_and_displaces_its_older_copy() {
    let dir = tempdir().unwrap();
    let [copy, disk] = ["copy", "disk"].map(|name| dir.path().join(name));
    start(&disk).unwrap();
    fs::copy(&disk, &copy).unwrap();
    let mut predecessor = Rig::open(&disk);
    predecessor.put(0, 100);
    let mut config = config(&copy, vec![]);
    config.disks.push(DiskConfig { path: disk.clone(), size: None });
    let node = Node::start(config).unwrap();
    let running = || {
        let disks = node.disks().into_iter().filter(|disk| !matches!(disk.state, DiskState::Stopped(_)));
        Vec::from_iter(disks.map(|disk| (disk.path, disk.objects)))
    };
    assert_eq!(running(), [(copy, 0)]);
    drop(predecessor);
    wait_until(|| running() == [(disk.clone(), 1)]);
}

#[test]
fn no_write_is_confirmed_into_a_file_that_was_deleted_or_cut_short() {
    let cut_short = |path: &Path| File::options().write(true).open(path)?.set_len(12 << 20);
    for harm in [|path: &Path| fs::remove_file(path), cut_short] {
        let dir = tempdir().unwrap();
        let mut rig = Rig::open(&dir.path().join("disk"));
        let (earlier, later) = (rig.put(0, 100), rig.grant(1 << 20, 100));
        harm(&dir.path().join("disk")).unwrap();
        assert_eq!(rig.connect().write(&later, &body(&later)), Err(Refusal::DiskFailed));
        assert_eq!(rig.get(&earlier), Ok(()));
    }
}

#[test]
fn no_write_lengthens_a_file_that_was_cut_short() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("disk");
    let mut rig = Rig::open(&path);
    let beyond = rig.grant(2 << 20, 100);
    let cut = beyond.grant.extents[0].offset - (1 << 20);
    File::options().write(true).open(&path).unwrap().set_len(cut).unwrap();
    assert_eq!(rig.connect().write(&beyond, &body(&beyond)), Err(Refusal::DiskFailed));
    assert_eq!(fs::metadata(&path).unwrap().len(), cut);
}

/// Orders an erasure of all that has been granted so far.
fn purge(rig: &mut Rig, purged: TenantId) -> NodeMessage {
    let below = rig.grant(0, 100).grant.generation;
    rig.order(NodeOrder::Erase { below, purges: vec![(purged, below)], spared: Vec::new(), key_spaces: Vec::new() });
    NodeMessage::Erased(below)
}

/// Has a new primary fence and open the disk.
fn fail_over(rig: &mut Rig) {
    rig.mark.epoch.0 += 1;
    rig.fence_and_open();
}

#[test]
fn a_file_that_was_cut_short_stays_so_through_a_purge_and_serves_under_the_next_primary() {
    for (dir, has_grown) in [false, true].into_iter().flat_map(|it| both_kinds().map(|dir| (dir, it))) {
        let path = dir.path().join("disk");
        if has_grown {
            // Its index then lies at the end, beyond the cut.
            Node::start(Config {
                disks: vec![DiskConfig { path: path.clone(), size: Some(16 << 20) }],
                ..config(&path, vec![])
            })
            .unwrap();
        }
        let mut rig = Rig::open(&path);
        let (intact, later) = (rig.put(0, 100), rig.grant(1 << 20, 100));
        File::options().write(true).open(&path).unwrap().set_len(12 << 20).unwrap();
        purge(&mut rig, TenantId::of("other"));
        assert_eq!(rig.connect().write(&later, &body(&later)), Err(Refusal::DiskFailed));
        fail_over(&mut rig);
        assert_eq!((rig.get(&intact), fs::metadata(&path).unwrap().len()), (Ok(()), 12 << 20));
    }
}

#[test]
#[ignore = "needs root, loop devices and mkfs.xfs"]
fn as_root_a_purge_erases_on_a_file_system_that_has_filled() {
    for mkfs in ["mkfs.ext4", "mkfs.xfs"] {
        let (dir, scratch) = (tempdir().unwrap(), tempdir().unwrap());
        let image = scratch.path().join("image");
        File::create(&image).unwrap().set_len(320 << 20).unwrap();
        run(Command::new(mkfs).arg("-q").arg(&image));
        run(Command::new("mount").arg("-oloop").args([&image, dir.path()]));
        let _unmount = Undo(&["umount", "--lazy"], dir.path().to_owned());
        let path = dir.path().join("disk");
        let mut rig = Rig::open(&path);
        let saved = Vec::from_iter((0..500).map(|at| rig.put(at * footprint(40_000), 40_000)));
        let (kept, released): (Vec<_>, Vec<_>) = saved.into_iter().partition(|it| it.grant.generation.0 % 2 == 0);
        rig.order(NodeOrder::Release(Generations(released.iter().map(|it| it.grant.generation).collect())));
        for filler in ["a", "b", "c"].into_iter().filter_map(|name| File::create(dir.path().join(name)).ok()) {
            [1 << 20, 4096].into_iter().for_each(|piece| while (&filler).write_all(&vec![0; piece]).is_ok() {});
            run(Command::new("sync").arg("-f").arg(dir.path()));
        }

        let erased = purge(&mut rig, TenantId::of("other"));
        assert_eq!(rig.next_message(), erased);
        let file = fs::read(&path).unwrap();
        for extent in released.iter().flat_map(|it| &it.grant.extents) {
            assert!(file[extent.offset as usize..extent.end() as usize].iter().all(|&byte| byte == 0));
        }
        fail_over(&mut rig);
        kept.iter().for_each(|write| assert_eq!(rig.get(write), Ok(())));
        rig.put(0, 40_000);
    }
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_device_whose_sectors_are_larger_than_a_block_works() {
    let dir = tempdir().unwrap();
    let backing = dir.path().join("backing");
    File::create(&backing).unwrap().set_len(24 << 20).unwrap();
    let attached =
        Command::new("losetup").args(["--find", "--show", "--sector-size=16384"]).arg(&backing).output().unwrap();
    if !attached.status.success() {
        return eprintln!("this kernel has no sectors larger than a page");
    }
    let device = PathBuf::from(String::from_utf8(attached.stdout).unwrap().trim());
    let _detach = Undo(&["losetup", "--detach"], device.clone());
    let mut rig = Rig::open(&device);
    let write = rig.put(0, 100_000);
    assert_eq!(rig.get(&write), Ok(()));
}
