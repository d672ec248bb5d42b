//! A node's memory stays close to what it was told, so that a container's limit can be set.

use std::thread;

use kvkeep::Status;
use kvkeep_cluster::{Objects, Spec, Value, usage::Resources};
use kvkeep_protocol::data::Read;
use kvkeep_test_peer::Peer;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::*;

fn resident(site: &Site) -> u64 {
    Resources::of(&site.cluster.nodes[0]).unwrap().resident_bytes
}

#[track_caller]
fn falls_to(site: &Site, bytes: u64) {
    let fell = kvkeep_cluster::eventually("memory to fall", || Ok(resident(site) <= bytes));
    assert!(fell.is_ok(), "{} bytes stay, of {bytes} allowed", resident(site));
}

#[test]
fn after_bursts_of_reads_a_node_holds_little_more_than_its_ram_cache() {
    const RAM_CACHE: u64 = 32 << 20;
    let node_args = vec![format!("--ram-cache={RAM_CACHE}").into()];
    let site = Site::secured(Spec { disk_size: 160 << 20, node_args, ..spec(1, 1) });
    let (empty, objects) = (resident(&site), Objects::new("block", 32, &[4 << 20]));
    objects.put(&site.client("acme")).unwrap();
    let clients = [(); 8].map(|()| site.client("acme"));
    for _ in 0..3 {
        thread::scope(|scope| {
            for (at, client) in clients.iter().enumerate() {
                let some = objects.numbered((0..8).map(|number| (4 * at + number) % 32));
                scope.spawn(move || assert_eq!(some.hits(client).unwrap().len(), 8));
            }
        });
    }
    falls_to(&site, empty + RAM_CACHE + (64 << 20));
}

#[test]
fn an_idle_connection_that_has_moved_chunks_costs_a_node_under_64_kib() {
    const CONNECTIONS: u64 = 2000;
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let site = Site::secured(spec(1, 1));
    let (client, tenant) = (site.client("acme"), RawTenant::new(&site, "acme"));
    assert_eq!(client.put("key", Value::new(b"key", 0).to_vec(SIZE)).unwrap().status, Status::Saved);
    let location = client.locate("key").unwrap().unwrap();
    let (copy, identity) = (&location.copies[0], location.identity());
    let read = Read { namespace: copy.namespace, blocks: identity.into(), generation: copy.generation };
    let used = |_| {
        let mut peer = Peer::dial(&tenant.endpoint, &copy.address, tenant.id).unwrap();
        assert!(peer.read(read.clone()).is_ok());
        peer
    };
    // Enough to reach each of the node's threads, whose own buffers are no connection's cost.
    let mut peers: Vec<_> = (0..CONNECTIONS / 4).map(used).collect();
    let before = resident(&site);
    peers.extend((0..CONNECTIONS).map(used));
    falls_to(&site, before + CONNECTIONS * (64 << 10));
    assert!(peers.iter_mut().step_by(50).all(|peer| peer.read(read.clone()).is_ok()));
}

#[test]
fn thousands_of_small_writes_at_once_take_little_memory() {
    let site = Site::open(Spec { disk_size: 160 << 20, ..spec(1, 1) });
    let empty = resident(&site);
    thread::scope(|scope| {
        for worker in 0..8 {
            let client = site.client("acme");
            scope.spawn(move || Objects::new(&format!("worker{worker}"), 2000, &[1000]).put(&client).unwrap());
        }
    });
    let peak = Resources::of(&site.cluster.nodes[0]).unwrap().peak_bytes;
    assert!(peak < empty + (200 << 20), "{peak} bytes, from {empty}");
}
