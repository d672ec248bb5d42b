//! One tenant's frozen or trickling peers take all that a node will give them, and others are still served.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use kvkeep::Status;
use kvkeep_cluster::{PATIENCE, Spec, Value, usage::Resources};
use kvkeep_protocol::{
    data::{self, DataRequest, Refusal},
    limits::CHUNK_BYTES,
};
use kvkeep_test_peer::Peer;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::*;

/// More than a node has threads.
const CROWD: usize = 900;

fn site() -> Site {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    Site::open(Spec { disk_size: 256 << 20, ..spec(1, 1) })
}

fn dial(site: &Site, tenant: &RawTenant) -> Peer {
    Peer::dial(&tenant.endpoint, &site.cluster.nodes[0].address, tenant.id).unwrap()
}

/// Stores an object far larger than the sockets' buffers, and gives a read of it.
fn stored(site: &Site, tenant: &str) -> DataRequest {
    let client = site.client(tenant);
    assert_eq!(client.put("large", Value::new(b"large", 0).to_vec(16 * CHUNK_BYTES)).unwrap().status, Status::Saved);
    let location = client.locate("large").unwrap().unwrap();
    let (copy, identity) = (&location.copies[0], location.identity());
    DataRequest::Read(data::Read { namespace: copy.namespace, blocks: identity.into(), generation: copy.generation })
}

/// Asks once, and reads no further than the verdict.
fn begin(peer: &mut Peer, read: &DataRequest) -> Result<(), Refusal> {
    peer.begin(read.clone());
    peer.verdict()
}

/// The requests that the node has begun or queued.
fn transfers(site: &Site) -> usize {
    metric(&site.cluster.nodes[0].address, "kvkeep_node_transfers") as usize
}

#[test]
fn a_tenant_whose_readers_freeze_leaves_room_for_another() {
    let site = site();
    let (rival, acme) = (RawTenant::new(&site, "rival"), RawTenant::new(&site, "acme"));
    let (theirs, ours) = (stored(&site, "rival"), stored(&site, "acme"));
    let (mut frozen, mut bystander): (Vec<_>, _) =
        ((0..CROWD).map(|_| dial(&site, &rival)).collect(), dial(&site, &acme));
    frozen.iter_mut().for_each(|peer| _ = peer.begin(theirs.clone()));
    eventually("the node to fill", || transfers(&site) > CROWD / 2);
    assert_eq!(begin(&mut bystander, &ours), Ok(()));
    assert!(transfers(&site) > CROWD / 2, "the bystander was served only once the crowd had gone");
    let client = site.client("acme");
    save(&client, "key");
    assert!(holds(&client, "key"));
}

#[test]
fn writers_that_trickle_lose_their_places_to_their_own_tenant() {
    let site = site();
    let (raw, done) = (RawTenant::new(&site, "acme"), AtomicBool::new(false));
    // Left alone, each would keep its place for a minute. The client gives up sooner than that.
    let client =
        kvkeep::Client::new(kvkeep::Config { timeout: Duration::from_secs(20), ..site.config("acme") }).unwrap();
    let writes: Vec<_> = (1..=300)
        .map(|object| {
            let identity = raw.identity(&format!("slow-{object}"), object);
            DataRequest::Write(data::Write { blocks: identity.into(), grant: raw.reserve(identity, PATIENCE) })
        })
        .collect();
    let mut slow: Vec<_> = writes.iter().map(|_| dial(&site, &raw)).collect();
    slow.iter_mut().zip(writes).for_each(|(peer, write)| _ = peer.begin(write));
    eventually("the node to fill", || transfers(&site) == slow.len());
    let status = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                // It keeps the connection busy, and moves no byte of the write.
                slow.retain_mut(|peer| peer.send(&data::ToNode::End(data::TransferId(0)), &[]).is_ok());
                thread::sleep(Duration::from_millis(200));
            }
        });
        let answer = client.put("key", body("key"));
        done.store(true, Relaxed);
        answer.unwrap().status
    });
    assert_eq!(status, Status::Saved);
    assert!(holds(&client, "key"));
}

/// Whether the node has not closed it.
fn is_open(mut socket: &TcpStream) -> bool {
    socket.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
fn peers_that_stop_inside_a_request_hold_no_threads_and_are_dropped() {
    let site = site();
    let (acme, read, node) = (RawTenant::new(&site, "acme"), stored(&site, "acme"), &site.cluster.nodes[0]);
    let threads = Resources::of(node).unwrap().threads;
    let frozen: Vec<_> = (0..CROWD)
        .map(|_| {
            let mut socket = TcpStream::connect(node.address.as_str()).unwrap();
            socket.write_all(b"KVKEEP\x08\0\0\x08\0\0\0\x94\x01\x92\0\xa1a\xc0\xc0").unwrap();
            socket.read_exact(&mut [0; 18]).and_then(|()| socket.write_all(&[9])).unwrap();
            socket.set_nonblocking(true).map(|()| socket).unwrap()
        })
        .collect();
    // Before the read, which starts threads of the disk's own.
    assert!(Resources::of(node).unwrap().threads <= threads);
    assert_eq!(begin(&mut dial(&site, &acme), &read), Ok(()));
    assert!(frozen.iter().filter(|socket| is_open(socket)).count() > CROWD / 4, "served only once the crowd had gone");
    eventually("all to be closed", || !frozen.iter().any(is_open));
}

#[test]
fn peers_that_stop_inside_a_handshake_do_not_keep_a_newcomer_waiting_behind_them() {
    let site = site();
    let (acme, read) = (RawTenant::new(&site, "acme"), stored(&site, "acme"));
    let frozen: Vec<_> = (0..CROWD)
        .map(|_| {
            let mut socket = TcpStream::connect(site.cluster.nodes[0].address.as_str()).unwrap();
            socket.write_all(b"K").and_then(|()| socket.set_nonblocking(true)).unwrap();
            socket
        })
        .collect();
    assert_eq!(begin(&mut dial(&site, &acme), &read), Ok(()));
    assert!(frozen.iter().filter(|socket| is_open(socket)).count() > CROWD / 4);
}
