//! A tenant with a valid credential sends well-formed nonsense. The servers live, and another tenant loses nothing.

use std::time::Duration;

use kvkeep_protocol::{
    admin::Problem,
    control::{FromMaster, ToMaster},
    data::{Begin, ChunkHeader, DataRequest, FromNode, Read, ToNode, TransferId, Write},
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_DISK_BYTES, MAX_OBJECT_BYTES},
    mount::{CopyId, Disk, Health, Mark, Mount, NodeMessage, NodeOrder},
    objects::{Link, Lookup, Reply, Request, Reserve, Reserved, Wanted, Written},
    *,
};
use kvkeep_test_peer::Peer;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::support::*;

/// Draws from few values, so that messages meet each other's keys and disks, and from the edges of every range.
struct Draw(SmallRng);

impl Draw {
    fn of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    fn number(&mut self) -> u64 {
        let edges = [0, 1, 2, BLOCK_BYTES, CHUNK_BYTES as u64, MAX_OBJECT_BYTES, u32::MAX.into(), 1 << 63, u64::MAX];
        self.of(&edges).wrapping_add_signed(self.of(&[0, 0, 0, -1, 1]))
    }

    /// Mostly `usual`.
    fn or(&mut self, usual: u64) -> u64 {
        if self.0.random_ratio(1, 8) { self.number() } else { usual }
    }

    fn id<T: From<u128>>(&mut self, among: u128) -> T {
        self.0.random_range(0..among).into()
    }

    fn many<T>(&mut self, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.of(&[0, 1, 1, 1, 2, 3, 9])).map(|_| one(self)).collect()
    }

    fn wanted(&mut self) -> Wanted {
        let size = self.of(&[1, 5000, SIZE as u64, 2 << 20]);
        let identity = Identity { key: self.id(40), object: self.id(4), size: self.or(size) };
        let usual = self.of(&[footprint(size), footprint(size), BLOCK_BYTES]);
        let (parent, depth) = (self.0.random_bool(0.8).then(|| self.id(40)), self.number() as u16);
        let link = self.0.random_bool(0.7).then(|| Link { parent, depth, is_last: self.0.random() });
        Wanted { identity, footprint: self.or(usual), link }
    }

    fn reserve(&mut self, disks: &[NamespaceId]) -> Reserve {
        Reserve {
            objects: self.many(Self::wanted),
            copies: self.of(&[1, 1, 1, 1, 2, 2, 8, 0, 255]),
            own_disk: self.0.random_bool(0.3).then(|| self.of(disks)),
            avoid: if self.0.random_bool(0.2) { self.many(|draw| draw.of(disks)) } else { Vec::new() },
            hold_ms: self.or(50) as u32,
            ttl_s: self.or(0) as u32,
            pin: self.0.random_bool(0.1),
        }
    }

    fn request(&mut self, disks: &[NamespaceId], address_of: impl Fn(NamespaceId) -> Address) -> Request {
        let (key, object) = (self.id(40), self.id(4));
        match self.0.random_range(0..10) {
            0 | 1 => {
                let (keys, (prefix, probe)) = (self.many(|draw| draw.id(40)), self.0.random());
                Request::Lookup(Lookup { keys, prefix, probe, asked: self.number() as u32 })
            }
            2 => Request::Abort(self.many(|draw| (draw.id(40), draw.id(4)))),
            3 => Request::Remove { key, object: self.0.random_bool(0.7).then_some(object) },
            4 => Request::Slow(self.many(|draw| (draw.id(40), draw.of(disks)))),
            5 => Request::Unreachable(
                self.many(|draw| draw.of(disks)).into_iter().map(|id| (id, address_of(id))).collect(),
            ),
            6 => Request::Unsaved(self.many(Self::wanted)),
            _ => Request::Reserve(self.reserve(disks)),
        }
    }

    fn copy(&mut self) -> CopyId {
        CopyId { generation: ExtentGeneration(self.number()), object: self.id(4) }
    }

    /// `nowhere` is an address that nothing but the test listens on.
    fn mount(&mut self, replaces: MountGeneration, nowhere: &Address) -> Mount {
        let length = self.of(&[BLOCK_BYTES, 8 << 20, 8 << 20, MAX_DISK_BYTES]);
        let (data, max_extents) = (Extent { offset: self.or(0), length: self.or(length) }, self.of(&[1, 500, 1 << 24]));
        let disk = Disk {
            address: nowhere.clone(),
            host: self.of(&["", "node-0", "other"]).into(),
            geometry: Geometry { data, max_extents: self.or(max_extents) },
            write_budget: self.0.random_bool(0.3).then(|| self.number()),
        };
        let mark = Mark { epoch: Epoch(self.number() as u32), position: self.number(), nonce: self.number() };
        let (seen, replaces) = (self.0.random_bool(0.1).then_some(mark), self.0.random_bool(0.9).then_some(replaces));
        let problems = self.many(|_| Problem::new("lie", "", String::new()));
        Mount { instance: self.id(3), replaces, disk, seen, path: self.of(&["", "/disk"]).into(), problems }
    }

    fn node_message(&mut self, mount: MountGeneration, tenants: &[TenantId], nowhere: &Address) -> NodeMessage {
        let (tenant, key, copy) = (self.of(tenants), self.id(40), self.copy());
        match self.0.random_range(0..16) {
            0 => NodeMessage::Mount(self.mount(mount, nowhere)),
            1 => NodeMessage::Fenced { epoch: Epoch(self.or(1) as u32), mount },
            2 => self.report(mount),
            3 => NodeMessage::Lost { mount, tenant, key, copy },
            4 => NodeMessage::Copied { tenant, key, copy, durable: self.0.random() },
            5 => NodeMessage::Pong(self.number()),
            6 => NodeMessage::Erased(copy.generation),
            7 => NodeMessage::Heartbeat(self.of(&[Health::ReadOnly, Health::Stalled]), Default::default()),
            _ => NodeMessage::Heartbeat(Health::Good, Default::default()),
        }
    }

    fn report(&mut self, mount: MountGeneration) -> NodeMessage {
        let copies = kvkeep_protocol::Generations(self.many(|draw| draw.copy().generation));
        NodeMessage::Report { mount, from: self.or(0), copies, next: self.0.random_bool(0.2).then(|| self.number()) }
    }
}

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

#[test]
fn nonsense_from_a_tenant_and_its_lent_disks_harms_no_master() {
    let mut site = site(2);
    let (rival, mut draw) = (RawTenant::new(&site, "rival"), Draw(SmallRng::seed_from_u64(0)));
    let port = kvkeep_cluster::Port::free().unwrap();
    let (tenants, real) = ([rival.id, TenantId::of("acme")], site.cluster.status().unwrap().namespaces);
    let disks: Vec<_> = (0..4).map(NamespaceId::from).chain(real.iter().map(|disk| disk.id)).collect();
    let address_of = |id| real.iter().find(|disk| disk.id == id).map_or(port.address(), |disk| disk.address.clone());
    let (mut mounts, mut next) = (std::collections::HashMap::new(), Vec::new());
    let (mut reserves, mut opened) = (std::collections::HashMap::new(), 0);
    for step in 0..steps(30_000) as u64 {
        let mut message = next.pop().unwrap_or_else(|| match (draw.0.random(), draw.of(&disks)) {
            (true, disk) => {
                ToMaster::Node(disk, draw.node_message(*mounts.entry(disk).or_default(), &tenants, &port.address()))
            }
            (false, _) => ToMaster::Request(RequestId(step), draw.request(&disks, address_of)),
        });
        // A false mark ends the liar's own puts, so those are kept for the last quarter.
        if let ToMaster::Node(_, NodeMessage::Mount(mount)) = &mut message {
            mount.seen.take_if(|_| step < steps(30_000) as u64 * 3 / 4);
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
                FromMaster::Node(disk, NodeOrder::Copy { tenant, identity, grant, .. }) => {
                    let copy = CopyId { generation: grant.generation, object: identity.object };
                    ToMaster::Node(disk, NodeMessage::Copied { tenant, key: identity.key, copy, durable: true })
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
    assert!(opened > 0 && saved > 100, "it got only {opened} disks opened and {saved} objects saved");
    assert_unharmed(&mut site);

    drop(rival);
    site.cluster.masters[0].ask_for_snapshot();
    site.cluster.masters[0].restart().unwrap();
    site.cluster.wait_ready().unwrap();
    assert!(holds(&site.client("acme"), "after"));
}

#[test]
fn nonsense_on_the_data_path_harms_no_node() {
    let mut site = site(1);
    let (rival, mut draw) = (RawTenant::new(&site, "rival"), Draw(SmallRng::seed_from_u64(0)));
    let (node, theirs) = (site.cluster.nodes[0].address.clone(), site.client("acme").locate("0").unwrap().unwrap());
    let (namespace, generation) = (theirs.copies[0].namespace, theirs.copies[0].generation);
    let (mut reads, mut durable, mut chunks) =
        (vec![Read { namespace, identity: theirs.identity(), generation }], 0, 0);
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

        let mut write = Write { identity: Identity { size: draw.or(size), ..identity }, grant: grants[0].clone() };
        write.grant.extents[0].length = draw.or(write.grant.extents[0].length);
        reads.push(Read { namespace, identity, generation: write.grant.generation });
        let begin = |draw: &mut Draw, id, request| {
            let (call, bytes_ahead, time_left_ms) = (draw.number(), draw.number(), draw.or(60_000) as u32);
            ToNode::Begin(Begin { id: TransferId(id), call, bytes_ahead, time_left_ms, request })
        };
        peer.send(&begin(&mut draw, 0, DataRequest::Write(write)), &[]).unwrap();
        let mut is_whole = peer.verdict().is_ok();
        for (index, length) in (0..).zip(lengths) {
            let (at, chunk) = (draw.or(index) as u32, &bytes[..(draw.or(length as u64) as usize).min(CHUNK_BYTES)]);
            is_whole &= (at, chunk.len()) == (index as u32, length);
            peer.send(&ToNode::Chunk(ChunkHeader::new(TransferId(0), &identity, at, chunk)), chunk).unwrap();
        }
        durable += usize::from(is_whole && peer.verdict().is_ok());

        let mut read = if draw.0.random_bool(0.8) { reads[reads.len() - 1] } else { draw.of(&reads[..1]) };
        read.identity.size = draw.or(read.identity.size);
        peer.send(&begin(&mut draw, 1, DataRequest::Read(read)), &[]).unwrap();
        let answer = std::iter::repeat_with(|| peer.hear().unwrap().0).find_map(|message| match message {
            FromNode::Chunk(_) => Some(true),
            FromNode::Ended(TransferId(1), _) => Some(false),
            _ => None,
        });
        assert!(answer == Some(false) || read.identity == identity, "it read another tenant's object");
        chunks += usize::from(answer == Some(true));
        // Ids that are in use, or never were.
        for message in draw.many(|draw| match (draw.of(&[0, 1, 2]), draw.0.random()) {
            (id, true) => ToNode::End(TransferId(id)),
            (id, false) => begin(draw, id, DataRequest::Read(read)),
        }) {
            _ = peer.send(&message, &[]);
        }
    }
    assert!(durable > 100 && chunks > 100, "it got only {durable} writes and {chunks} reads through");
    eventually("its transfers to end", || metric(&node, "kvkeep_node_transfers") == 0);
    assert_unharmed(&mut site);
}
