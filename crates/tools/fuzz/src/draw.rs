//! Well-formed nonsense, as a client, lender or node that lies might send it.

use kvkeep_protocol::{
    admin::Problem,
    limits::{BLOCK_BYTES, CHUNK_BYTES, MAX_DISK_BYTES, MAX_OBJECT_BYTES},
    mount::{CopyId, Disk, Gauge, Health, Load, Mark, Mount, NodeMessage},
    objects::{Lead, Link, Lookup, Request, Reserve, Wanted},
    *,
};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

/// Draws from few values, so that messages meet each other's keys and disks, and from the edges of every range.
pub struct Draw(pub SmallRng);

impl Draw {
    pub fn of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    pub fn number(&mut self) -> u64 {
        let edges = [0, 1, 2, BLOCK_BYTES, CHUNK_BYTES as u64, MAX_OBJECT_BYTES, u32::MAX.into(), 1 << 63, u64::MAX];
        self.of(&edges).wrapping_add_signed(self.of(&[0, 0, 0, -1, 1]))
    }

    /// Mostly `usual`.
    pub fn or(&mut self, usual: u64) -> u64 {
        if self.0.random_ratio(1, 8) { self.number() } else { usual }
    }

    pub fn id<T: From<u128>>(&mut self, among: u128) -> T {
        self.0.random_range(0..among).into()
    }

    pub fn many<T>(&mut self, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.of(&[0, 1, 1, 1, 2, 3, 9])).map(|_| one(self)).collect()
    }

    pub fn wanted(&mut self) -> Wanted {
        let size = self.of(&[1, 5000, 300_000, 2 << 20]);
        let identity = Identity { key: self.id(40), object: self.id(4), size: self.or(size) };
        let usual = self.of(&[footprint(size), footprint(size), BLOCK_BYTES]);
        let (parent, depth) = (self.0.random_bool(0.8).then(|| self.id(40)), self.number() as u16);
        let link = self.0.random_bool(0.7).then(|| Link { parent, depth, is_last: self.0.random() });
        Wanted::lone(identity, self.or(usual), link)
    }

    pub fn reserve(&mut self, disks: &[NamespaceId]) -> Reserve {
        Reserve {
            objects: self.many(Self::wanted),
            copies: self.of(&[1, 1, 1, 1, 2, 2, 8, 0, 255]),
            own_disk: self.0.random_bool(0.3).then(|| self.of(disks)),
            avoid: if self.0.random_bool(0.2) { self.many(|draw| draw.of(disks)) } else { Vec::new() },
            given_up: self.many(|draw| (draw.id(40), draw.id(4))),
            hold_ms: self.or(50) as u32,
            ttl_s: self.or(0) as u32,
            pin: self.0.random_bool(0.1),
            leading: Vec::new(),
            beside: self.lead(),
            will_keep: self.0.random_bool(0.1),
            great_depths: Vec::new(),
            names_gaps: false,
            counts_on_parent: false,
            is_renewable: false,
            rack: Default::default(),
        }
    }

    fn lead(&mut self) -> Option<Box<Lead>> {
        let lead = Lead { key: self.id(40), parent: self.0.random_bool(0.5).then(|| self.id(40)) };
        self.0.random_bool(0.2).then(|| lead.into())
    }

    pub fn lookup(&mut self, keys: Vec<KeyDigest>) -> Lookup {
        let (prefix, probe) = self.0.random();
        Lookup { keys, prefix, probe, asked: self.number() as u32, wait_ms: 1000, yields: false }
    }

    pub fn request(&mut self, disks: &[NamespaceId], address_of: impl Fn(NamespaceId) -> Address) -> Request {
        let (key, object) = (self.id(40), self.id(4));
        match self.0.random_range(0..10) {
            0 | 1 => {
                let keys = self.many(|draw| draw.id(40));
                Request::Lookup(self.lookup(keys))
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

    pub fn copy(&mut self) -> CopyId {
        CopyId { generation: ExtentGeneration(self.number()), object: self.id(4) }
    }

    /// `nowhere` is an address that nothing but the test listens on.
    pub fn mount(&mut self, replaces: MountGeneration, nowhere: &Address) -> Mount {
        let length = self.of(&[BLOCK_BYTES, 8 << 20, 8 << 20, MAX_DISK_BYTES]);
        let (data, max_extents) = (Extent { offset: self.or(0), length: self.or(length) }, self.of(&[1, 500, 1 << 24]));
        let disk = Disk {
            address: nowhere.clone(),
            host: self.of(&["", "node-0", "other"]).into(),
            geometry: Geometry { data, max_extents: self.or(max_extents) },
            write_budget: self.0.random_bool(0.3).then(|| self.number()),
        };
        let mark =
            Mark { epoch: Epoch(self.number() as u32), position: self.number(), nonce: self.number(), signature: 0 };
        let (seen, replaces) = (self.0.random_bool(0.1).then_some(mark), self.0.random_bool(0.9).then_some(replaces));
        let problems = self.many(|_| Problem::new("lie", "", String::new()));
        Mount {
            instance: self.id(3),
            replaces,
            disk,
            cluster: None,
            seen,
            newest: Default::default(),
            erased_below: Default::default(),
            path: self.of(&["", "/disk"]).into(),
            problems,
            rack: None,
            release: kvkeep_protocol::Release::current(),
        }
    }

    pub fn node_message(&mut self, mount: MountGeneration, tenants: &[TenantId], nowhere: &Address) -> NodeMessage {
        let (tenant, key, copy) = (self.of(tenants), self.id(40), self.copy());
        match self.0.random_range(0..16) {
            0 => NodeMessage::Mount(self.mount(mount, nowhere)),
            1 => NodeMessage::Fenced { epoch: Epoch(self.or(1) as u32), mount },
            2 => self.report(mount),
            3 => NodeMessage::Lost { mount, tenant, key, copy, is_corrupt: copy.generation.0 % 2 == 0 },
            4 if self.0.random_ratio(1, 3) => NodeMessage::CopyNotBegun { tenant, key, copy },
            4 => NodeMessage::Copied { tenant, key, copy, durable: self.0.random() },
            5 => NodeMessage::Pong(self.number()),
            6 => NodeMessage::Erased(copy.generation),
            7 => NodeMessage::Heartbeat(self.of(&[Health::ReadOnly, Health::Stalled]), Default::default()),
            8 => NodeMessage::MostRead(vec![(tenant, key, self.0.random())]),
            9 => NodeMessage::Unread(vec![(tenant, key)]),
            10 => {
                let send = Gauge { rate: self.number(), moved: self.number(), queued: self.number() };
                NodeMessage::Heartbeat(Health::Good, Load { send, write: send, ..Load::default() })
            }
            _ => NodeMessage::Heartbeat(Health::Good, Default::default()),
        }
    }

    pub fn report(&mut self, mount: MountGeneration) -> NodeMessage {
        let copies = kvkeep_protocol::Generations(self.many(|draw| draw.copy().generation));
        NodeMessage::Report { mount, from: self.or(0), copies, next: self.0.random_bool(0.2).then(|| self.number()) }
    }
}
