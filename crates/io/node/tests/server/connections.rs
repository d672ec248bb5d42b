//! No idle, silent or malformed connection costs another anything.

use std::{fs, io::Read, net::TcpStream};

use kvkeep_protocol::{
    data::{self, ChunkHeader, ToNode, TransferId, Write},
    wire::{self, Reader, Shape, Wire, Writer},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::tempdir;

use crate::rig::*;

/// A frame of exactly these bytes.
struct Bytes(Vec<u8>);

impl Wire for Bytes {
    const SHAPE: Shape = Shape::Packed(1);

    fn write_to(&self, out: &mut Writer) {
        *out = [std::mem::take(out).into_bytes(), self.0.clone()].concat().into();
    }

    fn read_from(_: &mut Reader) -> wire::Result<Self> {
        unreachable!("it is only sent")
    }
}

#[test]
fn thousands_of_idle_connections_take_no_threads_and_all_still_work() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let count = (most.unwrap_or(u64::MAX) / 3).min(6000);
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let write = rig.put(0, 100);
    let mut streams: Vec<_> = (0..count).map(|_| rig.connect()).collect();
    for stream in &mut streams {
        assert_eq!(read(stream, &write), Ok(()));
    }
    // The other tests' threads count too, until those end.
    wait_until(|| fs::read_dir("/proc/self/task").unwrap().count() < 200);
}

#[test]
fn a_bad_request_ends_only_its_own_connection() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (write, mut bystander) = (rig.put(0, 100), rig.connect());
    let too_long = ToNode::Chunk(ChunkHeader { transfer: TransferId(1), index: 0, length: u32::MAX, checksum: 0 });
    for garbage in [
        vec![],
        vec![0xc1],
        // An unknown kind: cut short, running on, and with a required field.
        vec![0x92, 100],
        vec![100, 100],
        b"\x92\x64\x81\xa1x\x01".to_vec(),
        vec![0; 5000],
        wire::to_vec(&too_long),
        wire::to_vec(&ToNode::Join { session: 1, lane: 0 }),
    ] {
        let mut peer = rig.connect();
        peer.send(&Bytes(garbage), &[]).unwrap();
        assert!(peer.hear().is_err());
    }
    assert_eq!(read(&mut bystander, &write), Ok(()));
}

#[test]
fn peers_that_never_speak_delay_nobody_and_are_dropped() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let silent: Vec<_> = (0..100).map(|_| TcpStream::connect(rig.node.address().unwrap().as_str()).unwrap()).collect();
    rig.put(0, 100);
    for mut peer in silent {
        peer.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(peer.read_to_end(&mut Vec::new()).unwrap(), 0);
    }
}

#[test]
fn stopping_ends_transfers_and_unlocks_the_disk() {
    let dir = tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (write, mut idle, mut midway) = (rig.grant(0, 2 * CHUNK), rig.connect(), rig.connect());
    let id = midway.open_write(&write).unwrap();
    midway.send_chunk(id, &write.blocks, 0, &body(&write));
    drop(rig);
    assert!(idle.hear().is_err());
    assert!(midway.hear().is_err());
    assert_eq!(kvkeep_node_server::audit(&dir.path().join("disk")).unwrap().objects, 0);
}

#[test]
fn a_read_that_outlasts_a_stop_keeps_only_its_own_disk_locked() {
    let dir = tempdir().unwrap();
    let (disk, other) = (dir.path().join("disk"), dir.path().join("other"));
    let mut rig = Rig::open_beside(&disk, Some(&other));
    let Write { blocks, grant } = rig.put(0, 100);
    let read = data::Read { namespace: grant.namespace, blocks, generation: grant.generation };
    // As a thread does that hangs in the drive.
    let _held = rig.node.local_disks().read(tenant(), &read).unwrap();
    drop(rig);
    assert!(kvkeep_node_server::audit(&other).is_ok());
    assert!(kvkeep_node_server::audit(&disk).unwrap_err().to_string().contains("locked"));
}
