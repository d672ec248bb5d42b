//! Workers serve each other from their local caches, and a peer that fails costs a reader nothing but time.

use std::{
    fs::{self, OpenOptions},
    net::TcpListener,
    os::unix::fs::FileExt,
    thread,
    time::Instant,
};

use kvkeep::{Address, Cause, Client, Config, Disk, LocalCache, Operation, Origin};
use kvkeep_cluster::{PATIENCE, Port, Value};
use kvkeep_net::{Endpoint, Role, Security};
use kvkeep_protocol::{
    Identity, TenantId,
    data::{ChunkHeader, DataRequest, FromNode, HolderNews, Refusal, ToNode},
    limits::{CHUNK_BYTES, SILENT_AFTER},
};
use kvkeep_test_peer::{Peer, block_on};

use crate::{common::Starvation, support::*};

const BLOCK: usize = 300 * KB;
const CACHE_BYTES: u64 = 17 << 20;

/// A client that serves its local cache at a known address.
struct Worker {
    client: Client,
    address: Address,
    port: Port,
}

impl Worker {
    fn start(rig: &Rig, tenant: &str, folder: &str) -> Result<Self> {
        Self::start_at(rig, tenant, folder, Port::free()?)
    }

    fn start_at(rig: &Rig, tenant: &str, folder: &str, port: Port) -> Result<Self> {
        let address = port.address();
        let cache = LocalCache { listen: Some(address.clone()), ..LocalCache::new(rig.path(folder), CACHE_BYTES) };
        let config = Config { local_cache: Some(cache), timeout: PATIENCE, ..Config::new(rig.addresses(), tenant) };
        Ok(Self { client: Client::new(config)?, address, port })
    }

    /// Brings an object into its local cache.
    fn hold(&self, key: &str) -> Result<Identity> {
        eventually("the local cache to hold it", || Ok(self.client.prefetch(&[key])? == 1))?;
        let mut location = None;
        eventually("it to be found", || {
            location = self.client.locate(key)?;
            Ok(location.is_some())
        })?;
        Ok(location.expect("it was just found").identity())
    }

    fn put_and_hold(&self, name: &str, size: usize) -> Result<Identity> {
        let objects = Objects::new(name, 1, &[size]);
        objects.put(&self.client)?;
        self.hold(&objects.keys()[0])
    }
}

fn endpoint(role: Role) -> Result<Endpoint> {
    Ok(Endpoint::new(&Security::default(), role)?)
}

fn dial(address: &Address, tenant: &str) -> Result<Peer> {
    Ok(Peer::dial(&endpoint(Role::Tenant(tenant.into()))?, address, TenantId::of(tenant))?)
}

fn ask(peer: &mut Peer, identity: Identity) -> Result<(), Refusal> {
    let id = peer.begin(DataRequest::Cached(identity.into()));
    peer.receive(id, kvkeep_protocol::chunk_count(identity.size), |_, _| {})
}

/// One node, whose link is slow enough for a small machine to fill.
fn narrow() -> Result<Rig> {
    Rig::with(Spec { node_args: vec!["--bandwidth=8MB".into()], ..spec(1) })
}

fn while_busy(rig: &Rig, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let filler = rig.put("filler", 2, &[BLOCK])?;
    let clients = (0..4).map(|_| Ok(rig.new_client()?.with_timeout(PATIENCE))).collect::<Result<Vec<_>>>()?;
    beside(clients.len(), |reader, _| filler.hits(&clients[reader]).map(drop), work)
}

/// Reads once with a new client, which knows nothing against any peer. It must be a hit, with the right bytes, unless the
/// node was starved.
fn origin_of(rig: &Rig, key: &str, starvation: &Starvation) -> Result<Option<Origin>> {
    let (mut buffer, client, began) = (vec![0; BLOCK], rig.new_client()?.with_timeout(PATIENCE), Instant::now());
    let read = client.run(Operation::get_many_into(&[key], [&mut buffer]))?;
    let answers = read.answers?;
    // A peer that is dead or frozen is given up long before a silent node, and its failure is no excuse.
    assert!(answers[0].cause != Some(Cause::Unreachable) || began.elapsed() >= SILENT_AFTER, "{key}: {answers:?}");
    if starvation.spoiled(&answers) {
        return Ok(None);
    }
    assert_eq!(Value::new(key.as_bytes(), 0).wrong_bytes(&buffer), 0);
    Ok(Some(read.origins[0]))
}

/// Has the busy node refer a reader to this address, and gives where the bytes came from in the end.
fn origin_when_referred(rig: &Rig, key: &str, peer: &Address) -> Result<Origin> {
    let node = &rig.nodes[0].address;
    let referrals = || metric(node, "kvkeep_node_referrals_total");
    let news = HolderNews {
        object: rig.locate(key)?.object,
        first: 0,
        count: 1,
        holding: vec![peer.clone().into()],
        gone: Vec::new(),
    };
    let mut teller = dial(node, TENANT)?;
    let (mut origin, starvation) = (None, Starvation::watch(rig));
    eventually("a referred read", || {
        teller.send(&ToNode::Holders(news.clone()), &[])?;
        let before = referrals();
        origin = origin_of(rig, key, &starvation)?;
        Ok(origin.is_some() && referrals() > before)
    })?;
    Ok(origin.expect("it was a hit"))
}

#[test]
fn a_busy_node_refers_readers_to_the_workers_that_saved_or_loaded_an_object() -> Result<()> {
    let rig = narrow()?;
    let (worker, starvation) = (Worker::start(&rig, TENANT, "cache")?, Starvation::watch(&rig));
    while_busy(&rig, || {
        // A new object each time, since a reader that finds the worker slow has the node forget it.
        let mut names = (0..).map(|number| format!("block{number}"));
        eventually("a saved object to come from the worker", || {
            let name = names.next().unwrap();
            worker.put_and_hold(&name, BLOCK)?;
            Ok(origin_of(&rig, &format!("{name}-0"), &starvation)? == Some(Origin::Peer))
        })?;
        eventually("a loaded object to come from the worker", || {
            let key = rig.put(&names.next().unwrap(), 1, &[BLOCK])?.keys().remove(0);
            worker.hold(&key)?;
            Ok(origin_of(&rig, &key, &starvation)? == Some(Origin::Peer))
        })?;
        eventually("operators to see a worker's bytes", || {
            let name = names.next().unwrap();
            worker.put_and_hold(&name, BLOCK)?;
            origin_of(&rig, &format!("{name}-0"), &starvation)?;
            let from_peers = r#"kvkeep_cluster_loaded_bytes_total{source="peer"}"#;
            Ok(rig.masters.iter().any(|master| metric(&master.address, from_peers) > Default::default()))
        })
    })?;
    rig.finish()
}

#[test]
fn a_peer_that_is_stale_damaged_foreign_dead_or_frozen_leads_back_to_the_node() -> Result<()> {
    let (rig, other_cluster) = (narrow()?, Rig::new(1)?);
    let stale = Worker::start(&rig, TENANT, "stale")?;
    // These two hold other bytes under the same key.
    let rival = Worker::start(&rig, "rival", "rival")?;
    let foreign = Worker::start(&other_cluster, TENANT, "foreign")?;
    for (name, worker) in [("rival", &rival), ("foreign", &foreign)] {
        let objects = Objects::new(name, 1, &[BLOCK]).version(1);
        objects.put(&worker.client)?;
        worker.hold(&objects.keys()[0])?;
    }
    // It holds the key's earlier value.
    let earlier = Objects::new("stale", 1, &[BLOCK]).version(1);
    earlier.put(&stale.client)?;
    stale.hold("stale-0")?;
    earlier.remove(&stale.client)?;
    for name in ["stale", "rival", "foreign", "dead", "frozen"] {
        rig.put(name, 1, &[BLOCK])?;
    }
    let damaged = Worker::start(&rig, TENANT, "damaged")?;
    damaged.put_and_hold("damaged", BLOCK)?;
    damage_second_chunk(&rig, "damaged", "damaged-0")?;
    let dead = Port::free()?;
    // Its kernel takes the connection, and nothing more happens.
    let frozen = TcpListener::bind("127.0.0.1:0")?;

    let peers = [
        ("stale-0", stale.address.clone()),
        ("rival-0", rival.address.clone()),
        ("foreign-0", foreign.address.clone()),
        ("damaged-0", damaged.address.clone()),
        ("dead-0", dead.address()),
        ("frozen-0", frozen.local_addr()?.to_string().parse()?),
    ];
    while_busy(&rig, || {
        for (key, peer) in &peers {
            assert_eq!(origin_when_referred(&rig, key, peer)?, Origin::Node, "{key}");
            assert_eq!(rig.locate(key)?.copies.len(), 1, "{key}");
        }
        Ok(())
    })?;
    other_cluster.finish()?;
    rig.finish()
}

/// So that the reader must go back to the node in mid-object. It is found by its bytes, since a put that was tried again
/// may lie anywhere in the cache.
fn damage_second_chunk(rig: &Rig, folder: &str, key: &str) -> Result<()> {
    let (path, value) = (rig.path(folder).join("data-v1"), Value::new(key.as_bytes(), 0).to_vec(BLOCK));
    let (stored, wanted) = (fs::read(&path)?, &value[CHUNK_BYTES + 8192..][..64]);
    let places = Vec::from_iter((0..stored.len()).step_by(64).filter(|&at| stored[at..].starts_with(wanted)));
    assert!(!places.is_empty(), "the cache does not hold {key}");
    let data = OpenOptions::new().write(true).open(path)?;
    Ok(places.into_iter().try_for_each(|at| data.write_all_at(&[0xAA; 64], at as u64))?)
}

#[test]
fn a_peer_that_sends_another_objects_chunks_or_stops_halfway_leads_back_to_the_node() -> Result<()> {
    let rig = narrow()?;
    while_busy(&rig, || {
        for (name, is_honest) in [("mistaken", false), ("halting", true)] {
            let key = rig.put(name, 1, &[BLOCK])?.keys().remove(0);
            let identity = rig.locate(&key)?.identity();
            let sent_as = if is_honest { identity } else { Identity { object: 7.into(), ..identity } };
            let body = Value::new(key.as_bytes(), u64::from(!is_honest)).to_vec(BLOCK);
            let listener = TcpListener::bind("127.0.0.1:0")?;
            let address = listener.local_addr()?.to_string().parse()?;
            let peer = thread::spawn(move || send_first_chunk(&listener, sent_as, &body));
            eventually("the peer to be asked", || {
                assert_eq!(origin_when_referred(&rig, &key, &address)?, Origin::Node, "{key}");
                Ok(peer.is_finished())
            })?;
            peer.join().unwrap()?;
        }
        Ok(())
    })?;
    rig.finish()
}

/// Answers one read with its first chunk, and then only says that it is alive, until the reader has left.
fn send_first_chunk(listener: &TcpListener, identity: Identity, body: &[u8]) -> Result<()> {
    let endpoint = endpoint(Role::Tenant(TENANT.into()))?;
    loop {
        // On a slow machine, a reader may give up before it has asked.
        let Ok(mut lane) = kvkeep_test_peer::accept(&endpoint, listener.accept()?.0) else { continue };
        let asked = block_on(async {
            // Join and Here come first.
            lane.receiver.next::<ToNode>().await?;
            lane.receiver.next::<ToNode>().await?;
            lane.receiver.next().await
        });
        let Ok(ToNode::Begin(begin)) = asked else { continue };
        let mut message = FromNode::Chunk(ChunkHeader::new(begin.id, &identity.into(), 0, &body[..CHUNK_BYTES]));
        let mut bytes = &body[..CHUNK_BYTES];
        while block_on(async { lane.sender.send_with(&message, bytes).await.and(lane.sender.flush().await) }).is_ok() {
            (message, bytes) = (FromNode::Alive { has_heard: true }, &[]);
            thread::sleep(BRIEFLY / 30);
        }
        return Ok(());
    }
}

#[test]
fn a_worker_serves_only_its_own_tenant_even_from_a_shared_folder() -> Result<()> {
    let rig = Rig::new(1)?;
    let (worker, rival) = (Worker::start(&rig, TENANT, "shared")?, Worker::start(&rig, "rival", "shared")?);
    let (own, rivals) = (worker.put_and_hold("block", BLOCK)?, rival.put_and_hold("block", BLOCK)?);

    let mut colleague = dial(&worker.address, TENANT)?;
    assert_eq!(ask(&mut colleague, own), Ok(()));
    assert_eq!(ask(&mut colleague, rivals), Err(Refusal::Absent));
    assert_eq!(ask(&mut colleague, Identity { size: 1 << 40, ..own }), Err(Refusal::Malformed));
    assert!(dial(&worker.address, "rival").is_err());
    let mut node = Peer::dial(&endpoint(Role::Node)?, &worker.address, TenantId::of(TENANT))?;
    assert_eq!(ask(&mut node, own), Err(Refusal::Absent));
    // A node has no local cache, and gives nothing without the copy's generation.
    assert_eq!(ask(&mut dial(&rig.nodes[0].address, TENANT)?, own), Err(Refusal::Absent));
    rig.finish()
}

#[test]
fn a_restarted_worker_serves_what_its_folder_still_holds() -> Result<()> {
    let rig = Rig::new(1)?;
    let mut worker = Worker::start(&rig, TENANT, "kept")?;
    let identity = worker.put_and_hold("block", BLOCK)?;
    for (folder, answer) in [("kept", Ok(())), ("new", Err(Refusal::Absent))] {
        worker.client.close();
        worker = Worker::start_at(&rig, TENANT, folder, worker.port)?;
        assert_eq!(ask(&mut dial(&worker.address, TENANT)?, identity), answer);
    }
    rig.finish()
}

#[test]
fn a_worker_that_evicts_an_object_while_it_sends_it_sends_no_other_bytes() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 256 << 20, ..spec(1) })?;
    // A worker drops a reader that stalls for 10 s, which a slow machine may need for the eviction. It then all starts over.
    let mut tries = 0..;
    while !evict_in_mid_send(&rig, tries.next().unwrap())? {
        assert!(tries.start < 5, "the worker keeps closing the session");
    }
    rig.finish()
}

/// Whether the worker ended the read, and not the session.
fn evict_in_mid_send(rig: &Rig, number: usize) -> Result<bool> {
    const SIZE: usize = 16 << 20;
    let worker = Worker::start(rig, TENANT, &format!("cache{number}"))?;
    let next = rig.put(&format!("next{number}"), 1, &[SIZE])?;
    let identity = worker.put_and_hold(&format!("first{number}"), SIZE)?;

    // The sockets hold far less than the object, so its end stays unread for as long as the reader waits.
    let mut reader = dial(&worker.address, TENANT)?;
    reader.begin(DataRequest::Cached(identity.into()));
    assert!(matches!(reader.hear()?.0, FromNode::Chunk(_)));
    eventually("the next object to take its pages", || {
        next.hits(&worker.client)?;
        Ok(worker.client.exists_locally(&next.keys())?[0])
    })?;
    while let Ok(heard) = reader.hear() {
        match heard {
            (FromNode::Chunk(header), stored) => assert_eq!(identity.checksum(header.index, &stored), header.checksum),
            (FromNode::Ended(_, Err(Refusal::Absent)), _) => return Ok(true),
            (other, _) => panic!("unexpected {other:?}"),
        }
    }
    Ok(false)
}

#[test]
fn a_lender_serves_its_cache_on_its_disksport_unless_it_is_told_not_to() -> Result<()> {
    let rig = Rig::new(1)?;
    for (name, serve_peers, answer) in [("serving", true, Ok(())), ("private", false, Err(Refusal::Absent))] {
        let port = Port::free()?;
        let disk = Disk { listen: Some(port.address()), ..Disk::new(rig.path(&format!("{name}.disk")), 16 << 20) };
        let cache = LocalCache { serve_peers, ..LocalCache::new(rig.path(name), CACHE_BYTES) };
        let config = Config { disk: Some(disk), local_cache: Some(cache), ..Config::new(rig.addresses(), TENANT) };
        let client = Client::new(config)?.with_timeout(PATIENCE);
        let worker = Worker { client, address: port.address(), port };
        let identity = worker.put_and_hold(name, BLOCK)?;
        assert_eq!(ask(&mut dial(&worker.address, TENANT)?, identity), answer);
    }
    rig.finish()
}

#[test]
fn without_credentials_a_worker_listens_only_on_loopback() -> Result<()> {
    let (folder, master) = (tempfile::tempdir()?, Port::free()?);
    let start = |serve_peers| {
        let listen = Some("0.0.0.0:0".into());
        let cache = LocalCache { serve_peers, listen, ..LocalCache::new(folder.path(), CACHE_BYTES) };
        Client::new(Config { local_cache: Some(cache), ..Config::new([master.address()], TENANT) })
    };
    assert!(start(true).is_err_and(|error| error.to_string().contains("credentials")));
    assert!(start(false).is_ok());
    Ok(())
}

#[test]
fn a_peer_serves_any_range_that_it_holds_all_of_and_no_byte_more() -> Result<()> {
    let rig = Rig::new(1)?;
    let worker = Worker::start(&rig, TENANT, "cache")?;
    let folder = kvkeep_local_cache::LocalCache::open(&rig.path("cache"), CACHE_BYTES, TenantId::of(TENANT))?;
    let peer = &mut dial(&worker.address, TENANT)?;
    for block_size in [6450, 112 << 10, BLOCK as u64] {
        let keys = (0..16).map(|key: u128| key.into()).collect();
        let run = kvkeep_protocol::Blocks { object: u128::from(block_size).into(), block_size, first: 0, keys };
        let chunk = |index: u32| vec![index as u8; run.shape().chunk(index).bytes.len()];
        for fill in [0..1, 1..6, 6..12, 13..16].into_iter().flat_map(|range| folder.fill(&run.slice(range))) {
            for index in 0..fill.blocks().chunks() {
                let stored = chunk(fill.blocks().first_chunk() + index);
                fill.write(index, &stored, fill.blocks().checksum(index, &stored));
            }
        }
        // A chunk too many would be taken for the next read's, and fail it.
        let mut ask = |blocks: kvkeep_protocol::Blocks| {
            let id = peer.begin(DataRequest::Cached(blocks.clone()));
            peer.receive(id, blocks.chunks(), |index, got| assert!(got == chunk(blocks.first_chunk() + index)))
        };
        let mut swapped = run.slice(2..5);
        swapped.keys.swap(1, 2);
        assert_eq!([swapped, run.slice(10..14), run.clone()].map(&mut ask), [Err(Refusal::Absent); 3]);
        assert_eq!([0..12, 0..1, 3..8, 5..6, 14..16, 2..5].map(|range| ask(run.slice(range))), [Ok(()); 6]);
    }
    rig.finish()
}
