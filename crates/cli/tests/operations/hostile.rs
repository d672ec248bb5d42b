//! A tenant with a valid credential sends well-formed nonsense. The servers live, and another tenant loses nothing.

use std::time::Duration;

use kvkeep_fuzz::Draw;
use kvkeep_protocol::{
    control::{FromMaster, ToMaster},
    data::{Begin, ChunkHeader, DataRequest, FromNode, Read, ToNode, TransferId, Write},
    limits::{BLOCK_BYTES, CHUNK_BYTES},
    mount::{CopyId, NodeMessage, NodeOrder},
    objects::{Link, Reply, Request, Reserve, Reserved, Wanted, Written},
    *,
};
use kvkeep_test_peer::Peer;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::support::*;

/// The rival's quota is what keeps it from evicting the other tenant's objects.
fn site(nodes: usize) -> Site {
    let site = Site::secured(spec(1, nodes));
    site.run(&["quota", "rival", "24MB"]).succeeds();
    (0..20).for_each(|key| save(&site.client("acme"), &key.to_string()));
    site
}

fn assert_unharmed(site: &mut Site) {
    site.cluster.check_alive().unwrap();
    let client = site.client("acme");
    assert!((0..20).all(|key| holds(&client, &key.to_string())));
    save(&client, "after");
    assert!(site.cluster.processes().all(|process| !process.log_tail(usize::MAX).contains("panicked")));
    assert_eq!(kvkeep_cluster::overlaps(&site.cluster.dump().unwrap()), []);
}

fn steps(usual: usize) -> usize {
    usual * std::env::var("KVKEEP_FUZZ_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

const STEPS: usize = 30_000;

#[test]
fn nonsense_from_a_tenant_and_its_lent_disks_harms_no_master() {
    // A false mark ends the liar's own puts, so here it gets far before it shows one.
    let (opened, saved) = send_nonsense_to_the_master(steps(STEPS) as u64 * 3 / 4);
    assert!(opened > 0 && saved > 100, "it got only {opened} disks opened and {saved} objects saved");
}

#[test]
fn nonsense_with_false_marks_from_the_start_harms_no_master() {
    let (opened, _) = send_nonsense_to_the_master(0);
    assert!(opened > 0, "it got no disk opened");
}

/// Returns how many disks the liar got opened, and how many objects were saved.
fn send_nonsense_to_the_master(first_step_with_marks: u64) -> (usize, u64) {
    let mut site = site(2);
    let (rival, mut draw) = (RawTenant::new(&site, "rival"), Draw(SmallRng::seed_from_u64(0)));
    let port = kvkeep_cluster::Port::free().unwrap();
    let (tenants, real) = ([rival.id, TenantId::of("acme")], site.cluster.status().unwrap().namespaces);
    let disks: Vec<_> = (0..4).map(NamespaceId::from).chain(real.iter().map(|disk| disk.id)).collect();
    let address_of = |id| real.iter().find(|disk| disk.id == id).map_or(port.address(), |disk| disk.address.clone());
    let (mut mounts, mut next) = (std::collections::HashMap::new(), Vec::new());
    let (mut reserves, mut opened) = (std::collections::HashMap::new(), 0);
    for step in 0..steps(STEPS) as u64 {
        let mut message = next.pop().unwrap_or_else(|| match (draw.0.random(), draw.of(&disks)) {
            (true, disk) => {
                ToMaster::Node(disk, draw.node_message(*mounts.entry(disk).or_default(), &tenants, &port.address()))
            }
            (false, _) => ToMaster::Request(RequestId(step), draw.request(&disks, address_of)),
        });
        if let ToMaster::Node(_, NodeMessage::Mount(mount)) = &mut message {
            mount.seen.take_if(|_| step < first_step_with_marks);
        }
        if let ToMaster::Request(id, Request::Reserve(reserve)) = &message {
            reserves.insert(*id, reserve.objects.clone());
        }
        // It plays along often enough to get disks opened, and objects committed that it never wrote.
        for answer in rival.post(message).into_iter().filter(|_| step % 10 != 0) {
            next.push(match answer {
                FromMaster::Node(disk, NodeOrder::Fence { mark, mount, .. }) => {
                    mounts.insert(disk, mount);
                    ToMaster::Node(disk, NodeMessage::Fenced { epoch: mark.epoch, mount })
                }
                FromMaster::Node(disk, NodeOrder::SendReport { mount, .. }) => ToMaster::Node(disk, draw.report(mount)),
                FromMaster::Node(disk, NodeOrder::Copy { tenant, blocks, grant, .. }) => {
                    let copy = CopyId { generation: grant.generation, object: blocks.object };
                    ToMaster::Node(disk, NodeMessage::Copied { tenant, key: blocks.keys[0], copy, durable: true })
                }
                FromMaster::Node(_, NodeOrder::Open { .. }) => {
                    opened += 1;
                    continue;
                }
                FromMaster::Reply(id, Reply::Reserved(answers)) => {
                    let written =
                        reserves.remove(&id).unwrap().into_iter().zip(answers).filter_map(|pair| match pair {
                            (wanted, Reserved::Granted(grants)) => Some(Written::new(wanted.identity, &grants[0])),
                            _ => None,
                        });
                    ToMaster::Request(id, Request::Commit(written.collect()))
                }
                _ => continue,
            });
        }
        if step % 50 == 0 {
            // Paces the test by the master, and has it describe all that it has been told.
            site.cluster.check_alive().unwrap();
            site.cluster.status().unwrap();
        }
    }
    let saved = site.cluster.status().unwrap().totals.saved;
    assert_unharmed(&mut site);

    drop(rival);
    site.cluster.masters[0].ask_for_snapshot();
    site.cluster.masters[0].restart().unwrap();
    site.cluster.wait_ready().unwrap();
    assert!(holds(&site.client("acme"), "after"));
    (opened, saved)
}

#[test]
fn nonsense_on_the_data_path_harms_no_node() {
    let mut site = site(1);
    let (rival, mut draw) = (RawTenant::new(&site, "rival"), Draw(SmallRng::seed_from_u64(0)));
    let (node, theirs) = (site.cluster.nodes[0].address.clone(), site.client("acme").locate("0").unwrap().unwrap());
    let (namespace, generation) = (theirs.copies[0].namespace, theirs.copies[0].generation);
    let (mut reads, mut durable, mut chunks) =
        (vec![Read { namespace, blocks: theirs.identity().into(), generation }], 0, 0);
    let bytes = vec![7; CHUNK_BYTES];
    for step in 0..steps(1500) {
        let mut peer = Peer::dial(&rival.endpoint, &node, rival.id).unwrap();
        // The chunks' lengths, and a grant that fits them if they compress.
        let size = draw.of(&[1, 4088, 9000, CHUNK_BYTES as u64, SIZE as u64, 3 * CHUNK_BYTES as u64]);
        let shrink = draw.of(&[1, 1, 2, 70, CHUNK_BYTES]);
        let lengths: Vec<_> = (0..chunk_count(size)).map(|index| chunk_length(size, index).div_ceil(shrink)).collect();
        let stored = compressed_footprint(size, lengths.iter().sum::<usize>() as u64).min(footprint(size));
        let identity = Identity { size, ..rival.identity(&step.to_string(), 1) };
        let mut reserve = reservation(identity, Duration::from_secs(1));
        reserve.objects[0].footprint = draw.of(&[stored, stored, stored, BLOCK_BYTES, footprint(size)]);
        let Reply::Reserved(answers) = rival.ask(Request::Reserve(reserve)) else { panic!() };
        let [Reserved::Granted(grants)] = &answers[..] else { continue };

        let mut write = Write { blocks: Identity { size: draw.or(size), ..identity }.into(), grant: grants[0].clone() };
        write.grant.extents[0].length = draw.or(write.grant.extents[0].length);
        reads.push(Read { namespace, blocks: identity.into(), generation: write.grant.generation });
        let begin = |draw: &mut Draw, id, request| {
            let (call, bytes_ahead, time_left_ms) = (draw.number(), draw.number(), draw.or(60_000) as u32);
            ToNode::Begin(Begin {
                id: TransferId(id),
                call,
                bytes_ahead,
                time_left_ms,
                may_refer: false,
                request,
                range: None,
            })
        };
        peer.send(&begin(&mut draw, 0, DataRequest::Write(write)), &[]).unwrap();
        let mut is_whole = peer.verdict().is_ok();
        for (index, length) in (0..).zip(lengths) {
            let (at, chunk) = (draw.or(index) as u32, &bytes[..(draw.or(length as u64) as usize).min(CHUNK_BYTES)]);
            is_whole &= (at, chunk.len()) == (index as u32, length);
            let (length, checksum) = (chunk.len() as u32, identity.checksum(at, chunk));
            peer.send(&ToNode::Chunk(ChunkHeader { transfer: TransferId(0), index: at, length, checksum }), chunk)
                .unwrap();
        }
        durable += usize::from(is_whole && peer.verdict().is_ok());

        let mut read = if draw.0.random_bool(0.8) { reads[reads.len() - 1].clone() } else { draw.of(&reads[..1]) };
        read.blocks.block_size = draw.or(read.blocks.block_size);
        peer.send(&begin(&mut draw, 1, DataRequest::Read(read.clone())), &[]).unwrap();
        let answer = std::iter::repeat_with(|| peer.hear().unwrap().0).find_map(|message| match message {
            FromNode::Chunk(_) => Some(true),
            FromNode::Ended(TransferId(1), _) => Some(false),
            _ => None,
        });
        assert!(answer == Some(false) || read.blocks == identity.into(), "it read another tenant's object");
        chunks += usize::from(answer == Some(true));
        // Ids that are in use, or never were.
        for message in draw.many(|draw| match (draw.of(&[0, 1, 2]), draw.0.random()) {
            (id, true) => ToNode::End(TransferId(id)),
            (id, false) => begin(draw, id, DataRequest::Read(read.clone())),
        }) {
            _ = peer.send(&message, &[]);
        }
    }
    assert!(durable > 100 && chunks > 100, "it got only {durable} writes and {chunks} reads through");
    eventually("its transfers to end", || metric(&node, "kvkeep_node_transfers") == 0);
    assert_unharmed(&mut site);
}

#[test]
fn a_prefix_goes_on_from_a_block_that_is_reserved_on_a_disk_since_forgotten() {
    let mut site = site(3);
    let rival = RawTenant::new(&site, "rival");
    let reserve = |depths: std::ops::Range<u16>| {
        let identity = |depth: u16| rival.identity(&depth.to_string(), 1);
        let block = |depth: u16| {
            let link = Link { parent: depth.checked_sub(1).map(|before| identity(before).key), depth, is_last: false };
            Wanted { keys: Vec::new(), identity: identity(depth), footprint: footprint(SIZE as u64), link: Some(link) }
        };
        let request =
            Reserve { objects: depths.map(block).collect(), ..reservation(identity(0), Duration::from_secs(60)) };
        let Reply::Reserved(answers) = rival.ask(Request::Reserve(request)) else { panic!() };
        answers
    };
    let Reserved::Granted(grants) = reserve(0..1).remove(0) else { panic!() };
    let gone = &grants[0];
    site.cluster.nodes.iter_mut().find(|node| node.address == gone.address).unwrap().kill();
    site.cluster.wait_for("the node to be missed", |status| status.namespaces.iter().any(|disk| disk.silent)).unwrap();
    site.run(&["forget", &gone.namespace.to_string()]).succeeds();

    // Enough blocks to go on to another node.
    for answer in reserve(1..20) {
        assert!(matches!(&answer, Reserved::Granted(grants) if grants[0].namespace != gone.namespace), "{answer:?}");
    }
    site.cluster.check_alive().unwrap();
}

#[test]
fn a_client_that_calls_a_nodes_disk_its_own_evicts_nothing_there() {
    let mut site = site(1);
    site.run(&["quota", "rival", "1GB"]).succeeds();
    let (rival, disk) = (RawTenant::new(&site, "rival"), site.cluster.status().unwrap().namespaces.remove(0));
    let size = disk.capacity - disk.used / 2;
    let request = reservation(Identity { size, ..rival.identity("large", 1) }, Duration::from_secs(1));
    let reply = rival.ask(Request::Reserve(Reserve { own_disk: Some(disk.id), ..request }));
    assert!(
        !matches!(&reply, Reply::Reserved(answers) if matches!(answers[0], Reserved::Granted(_) | Reserved::Later)),
        "{reply:?}"
    );
    assert_unharmed(&mut site);
}
