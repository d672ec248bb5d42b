//! A fork ends any connection that a node of the same process is accepting. So this test shares no process with others.

use std::{
    fs,
    io::{Read, Write},
    os::unix::{fs::MetadataExt, net::UnixStream},
};

use kvkeep_net::{Endpoint, Role, Security};
use kvkeep_node_server::{Config, DiskConfig, Node};
use tempfile::tempdir;

#[test]
#[allow(unsafe_code)]
fn a_forked_child_keeps_no_descriptor_that_holds_the_lock() {
    let dir = tempdir().unwrap();
    let path = dir.path().join("disk");
    let endpoint = Endpoint::new(&Security::default(), Role::Node).unwrap();
    let disks = vec![DiskConfig { path: path.clone(), size: Some(24 << 20) }];
    let _node = Node::start(Config::new(endpoint, Vec::new(), disks)).unwrap();
    let locks_held_by = |process: u32| {
        let inode = format!(":{} ", path.metadata().unwrap().ino());
        let descriptors = fs::read_dir(format!("/proc/{process}/fdinfo")).unwrap();
        let details = descriptors.filter_map(|entry| fs::read_to_string(entry.ok()?.path()).ok());
        details.filter(|text| text.contains("FLOCK") && text.contains(&inode)).count()
    };
    let (mut parents_end, mut childs_end) = UnixStream::pair().unwrap();
    // SAFETY: the child only reads and writes a socket, and exits.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let _ = childs_end.write(&[1]).and_then(|_| childs_end.read(&mut [0]));
        // SAFETY: as above.
        unsafe { libc::_exit(0) };
    }
    parents_end.read_exact(&mut [0]).unwrap();
    let held = [std::process::id(), child as u32].map(locks_held_by);
    parents_end.write_all(&[1]).unwrap();
    // SAFETY: it is our own child, and the status is not asked for.
    unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) };
    assert_eq!(held, [1, 0]);
}
