//! Past a limit comes a refusal, and no peer that is slow, idle or one of too many takes a server down.

use std::{
    ffi::OsString,
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use kvkeep::Status;
use kvkeep_cluster::{Cluster, PATIENCE, Value, usage::Resources};
use kvkeep_net::{Error, Rejection};
use kvkeep_protocol::{
    Address, Identity, KeyDigest,
    data::{self, DataRequest},
    limits::{MAX_BATCH, MAX_KEY_BYTES, MAX_OBJECT_BYTES, MAX_PREFIX_BATCH},
    objects::{Lookup, Reply, Request},
};
use kvkeep_test_peer::Peer;

use crate::support::*;

/// Tenant `a`'s handshake with a master.
const GREETING: &[u8] = b"KVKEEP\x08\0\0\x08\0\0\0\x94\0\x92\0\xa1a\xc0\xc0";
/// The same with a node.
const NODE_GREETING: &[u8] = b"KVKEEP\x08\0\0\x08\0\0\0\x94\x01\x92\0\xa1a\xc0\xc0";

/// One master and one node, each under this `ulimit`.
fn limited(ulimit: &str) -> Site {
    let mut cluster = Cluster::plan(spec(1, 1)).unwrap();
    for process in cluster.processes() {
        let shell = ["sh", "-c", &format!("ulimit {ulimit} && exec \"$@\""), "sh"].map(OsString::from);
        process.argv.splice(..0, shell);
    }
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    Site { cluster }
}

fn raw_peer(address: &Address, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address.as_str()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

/// Waits for the other end to close, and gives what it said.
fn last_words(mut socket: TcpStream) -> Vec<u8> {
    let mut said = Vec::new();
    let ended = socket.read_to_end(&mut said).map_err(|error| error.kind());
    assert!(matches!(ended, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{ended:?}");
    said
}

fn dial_node(site: &Site, tenant: &RawTenant) -> Result<Peer, Error> {
    Peer::dial(&tenant.endpoint, &site.cluster.nodes[0].address, tenant.id)
}

#[test]
fn what_is_past_a_limit_is_refused_and_harms_no_one_else() {
    let site = Site::open(spec(1, 1));
    let (client, raw) = (site.client("acme"), RawTenant::new(&site, "acme"));
    let longest = "k".repeat(MAX_KEY_BYTES);
    save(&client, &longest);
    assert!(client.get(longest.clone() + "k").unwrap_err().to_string().contains("1 to 1024 bytes"));

    let lookup = |keys, prefix| {
        Request::Lookup(Lookup {
            keys: vec![KeyDigest::default(); keys],
            prefix,
            probe: true,
            asked: 0,
            wait_ms: 1000,
            yields: false,
        })
    };
    for (most, prefix) in [(MAX_BATCH, false), (MAX_PREFIX_BATCH, true)] {
        assert!(matches!(raw.ask(lookup(most, prefix)), Reply::Found(_)));
        assert!(matches!(raw.ask(lookup(most + 1, prefix)), Reply::Invalid(_)));
    }
    for size in [0, MAX_OBJECT_BYTES + 1, u64::MAX] {
        let request = reservation(Identity { size, ..raw.identity("huge", 1) }, PATIENCE);
        assert!(matches!(raw.ask(Request::Reserve(request)), Reply::Invalid(_)), "{size}");
    }

    let (master, node) = (&site.cluster.masters[0].address, &site.cluster.nodes[0].address);
    for frame in [&u32::MAX.to_le_bytes()[..], b"\x02\0\0\0\x77\x77"] {
        last_words(raw_peer(master, &[GREETING, frame].concat()));
        let record = [&(frame.len() as u32).to_le_bytes(), frame].concat();
        last_words(raw_peer(node, &[NODE_GREETING, &record].concat()));
    }
    for server in [master, node] {
        // A newer peer is told this build's version, and nothing more.
        assert_eq!(last_words(raw_peer(server, b"KVKEEP\x01\0\0")), b"KVKEEP\x08\0\0");
    }
    assert!(holds(&client, &longest));
}

#[test]
fn a_writer_that_stalls_gives_up_its_key_and_extent() {
    let site = Site::open(spec(1, 1));
    let (client, stalled) = (site.client("acme"), RawTenant::new(&site, "acme"));
    let identity = stalled.identity("key", 1);
    let grant = stalled.reserve(identity, Duration::from_millis(300));
    let mut stream = dial_node(&site, &stalled).unwrap();
    stream.open_write(&data::Write { blocks: identity.into(), grant }).unwrap();
    eventually("the reservation to lapse", || client.put("key", body("key")).unwrap().status == Status::Saved);
    assert!(holds(&client, "key"));
    assert_eq!(site.cluster.status().unwrap().namespaces[0].used, kvkeep_protocol::footprint(SIZE as u64));
}

#[test]
fn under_a_memory_cap_slow_peers_leave_room_for_work() {
    const CAP: u64 = 384 << 20;
    let mut site = limited(&format!("-d {}", CAP >> 10));
    let (client, raw) = (site.client("acme"), RawTenant::new(&site, "acme"));
    save(&client, "before");
    let location = client.locate("before").unwrap().unwrap();
    let copy = &location.copies[0];

    // Each begins a frame of 1 MiB and stops short of its end: more than the cap in all.
    let almost = [&(1u32 << 20).to_le_bytes()[..], &vec![0; (1 << 20) - 1]].concat();
    let slow_senders: Vec<_> = (0..420).map(|_| raw_peer(&site.cluster.masters[0].address, GREETING)).collect();
    for mut socket in &slow_senders {
        socket.set_nonblocking(true).unwrap();
        assert!(socket.write(&almost).unwrap() > 0);
    }
    // Each asks for 30 MB and reads none of it.
    let (namespace, identity, generation) = (copy.namespace, location.identity(), copy.generation);
    let read = DataRequest::Read(data::Read { namespace, blocks: identity.into(), generation });
    let mut slow_readers: Vec<_> = (0..100).map(|_| dial_node(&site, &raw).unwrap()).collect();
    for stream in &mut slow_readers {
        (0..100).for_each(|_| _ = stream.begin(read.clone()));
    }

    let large = Value::new(b"large", 0).to_vec(40 << 20);
    assert_eq!(client.put("large", &large).unwrap().status, Status::Saved);
    assert!(client.get("large").unwrap() == Some(large) && holds(&client, "before"));
    site.cluster.check_alive().unwrap();
    site.cluster
        .processes()
        .for_each(|process| assert!(Resources::of(process).unwrap().peak_bytes < CAP / 3, "{}", process.name));
}

#[test]
fn with_few_descriptors_a_crowd_is_turned_away_and_silent_peers_are_dropped() {
    let mut site = limited("-n 160");
    let (client, raw) = (site.client("acme"), RawTenant::new(&site, "acme"));
    save(&client, "before");

    let mut crowd = Vec::new();
    let refusal = loop {
        match dial_node(&site, &raw) {
            Ok(stream) => crowd.push(stream),
            Err(error) => break error,
        }
    };
    assert!(matches!(refusal, Error::Rejected(Rejection::Full)), "{refusal}");
    let master = site.cluster.masters[0].address.clone();
    let workers: Vec<_> = (0..200).map(|_| raw_peer(&master, GREETING)).collect();
    // The last frame is a refusal, and its reason is that the master is full.
    assert!(last_words(raw_peer(&master, GREETING)).ends_with(b"\x03\0\0\0\x92\x01\x05"));
    // A full master still hears its operator, its nodes and the workers that it has.
    site.run(&["status"]).succeeds();
    assert!(!holds(&client, "absent"));
    drop((crowd, workers));

    for server in [&master, &site.cluster.nodes[0].address].map(|server| raw_peer(server, b"")) {
        last_words(server);
    }
    site.cluster.check_alive().unwrap();
    let fresh = site.client("acme");
    save(&fresh, "after");
    assert!(holds(&fresh, "before"));
}

#[test]
fn a_full_node_answers_probes_of_its_health() {
    let site = limited("-n 128");
    let (tenant, node) = (RawTenant::new(&site, "acme"), &site.cluster.nodes[0].address);
    let _peers = Vec::from_iter(std::iter::from_fn(|| dial_node(&site, &tenant).ok()));
    for path in ["/healthz", "/readyz", "/metrics"] {
        assert_eq!(crate::common::get(node, path).0, 200, "{path}");
    }
    assert!(matches!(dial_node(&site, &tenant), Err(Error::Rejected(Rejection::Full))));
}
