//! A real node on real files and sockets, with the test as its primary and its clients.

use std::{
    path::Path,
    sync::mpsc::{self, Receiver},
    thread,
    time::{Duration, Instant},
};

use kvkeep_net::{Endpoint, FrameSender, Role, Security};
use kvkeep_node_server::{Config, DiskConfig, DiskState, Node};
use kvkeep_protocol::{
    control::{Announce, FromMaster, ToMaster},
    data::{DataRequest, Grant, GrantKey, Read, Refusal, TransferId, Write},
    limits::CHUNK_BYTES,
    mount::{Mark, NodeMessage, NodeOrder},
    *,
};
pub use kvkeep_test_peer::Peer;
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(60);
pub const CHUNK: u64 = CHUNK_BYTES as u64;
const KEY: GrantKey = GrantKey([3; 16]);

pub fn endpoint(role: Role) -> Endpoint {
    Endpoint::new(&Security::default(), role).unwrap()
}

pub fn tenant() -> TenantId {
    TenantId::of("acme")
}

/// One directory in RAM and one on a disk, since the node reaches the two differently.
pub fn both_kinds() -> [TempDir; 2] {
    ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(|parent| TempDir::new_in(parent).unwrap())
}

pub fn config(path: &Path, masters: Vec<Address>) -> Config {
    Config::new(endpoint(Role::Node), masters, vec![DiskConfig { path: path.into(), size: Some(24 << 20) }])
}

pub fn wait_until(mut met: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !met() {
        assert!(Instant::now() < deadline, "waited too long");
        thread::sleep(Duration::from_millis(2));
    }
}

pub fn body(write: &Write) -> Vec<u8> {
    let seed = write.grant.generation.0;
    (0..write.blocks.bytes()).map(|at| ((at + seed * 7919).wrapping_mul(0x9E37_79B9) >> 13) as u8).collect()
}

pub fn sealed(blocks: &Blocks, grant: Grant) -> Grant {
    Grant { seal: KEY.seal(tenant(), blocks, &grant), ..grant }
}

pub fn read_of(Write { blocks, grant }: &Write) -> Read {
    Read { namespace: grant.namespace, blocks: blocks.clone(), generation: grant.generation }
}

pub fn ask_for(peer: &mut Peer, write: &Write) -> TransferId {
    peer.begin(DataRequest::Read(read_of(write)))
}

/// Checks no checksum, and panics on a wrong byte.
pub fn receive(peer: &mut Peer, id: TransferId, write: &Write) -> Result<(), Refusal> {
    let body = body(write);
    let mut expected = body.chunks(CHUNK_BYTES);
    peer.receive(id, write.blocks.chunks(), |_, chunk| assert!(Some(&chunk[..]) == expected.next(), "wrong bytes"))
}

pub fn read(peer: &mut Peer, write: &Write) -> Result<(), Refusal> {
    let id = ask_for(peer, write);
    receive(peer, id, write)
}

pub struct Rig {
    pub node: Node,
    pub mark: Mark,
    /// The one that orders and grants are for.
    disk: usize,
    orders: FrameSender,
    messages: Receiver<NodeMessage>,
    data_offset: u64,
    counter: u64,
}

impl Rig {
    pub fn open(path: &Path) -> Self {
        Self::open_with(path, |_| {})
    }

    /// The node's other disk is never mounted.
    pub fn open_beside(path: &Path, other: Option<&Path>) -> Self {
        let other = other.map(|path| DiskConfig { path: path.into(), size: Some(1 << 20) });
        Self::open_with(path, |config| config.disks.extend(other))
    }

    pub fn open_with(path: &Path, configure: impl FnOnce(&mut Config)) -> Self {
        let primary = endpoint(Role::Master("127.0.0.1:1".into()));
        let listener = primary.bind("127.0.0.1:0").unwrap();
        let address = Address::from(listener.local_addr().unwrap().to_string().as_str());
        let mut config = config(path, vec![address.clone()]);
        configure(&mut config);
        let node = Node::start(config).unwrap();
        let own = node.namespaces()[0];
        let ((to_test, messages), (give_sender, sender)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async {
                let socket = listener.accept().unwrap().0;
                socket.set_nonblocking(true).unwrap();
                let mut link = primary.accept_link(socket.try_into().unwrap()).await.unwrap();
                give_sender.send(link.sender.clone()).unwrap();
                while let Ok(ToMaster::Node(namespace, message)) = link.reader.next().await {
                    if namespace == own {
                        _ = to_test.send(message);
                    }
                }
            });
        });
        let orders: FrameSender = sender.recv_timeout(PATIENCE).unwrap();
        let announce = Announce {
            cluster: Some(1.into()),
            leads: Some(Epoch(1)),
            sender: address,
            masters: vec![],
            left_behind: Vec::new(),
            ticket: None,
            voters: Vec::new(),
            abstains: false,
            purged: None,
            history: None,
        };
        orders.send(&FromMaster::Announce(announce));

        let mark = Mark { epoch: Epoch(1), position: 1, nonce: 1, signature: 0 };
        let mut rig = Self { node, mark, disk: 0, orders, messages, data_offset: 0, counter: 0 };
        let NodeMessage::Mount(mount) = rig.next_message() else { panic!("a node mounts first") };
        rig.data_offset = mount.disk.geometry.data.offset;
        rig.fence_and_open();
        wait_until(|| rig.node.disks()[0].state == DiskState::Open);
        rig
    }

    pub fn fence_and_open(&self) {
        self.order(NodeOrder::Fence {
            mark: self.mark,
            mount: MountGeneration(1),
            key: KEY,
            level: Default::default(),
        });
        assert!(matches!(self.next_message(), NodeMessage::Fenced { .. }));
        self.order(NodeOrder::Open { epoch: self.mark.epoch, mount: MountGeneration(1) });
        self.order(NodeOrder::Ping(0));
        assert_eq!(self.next_message(), NodeMessage::Pong(0));
    }

    /// It must be of the first one's size. What it says is not heard.
    pub fn go_on_with_second_disk(&mut self) {
        self.disk = 1;
        self.order(NodeOrder::Fence {
            mark: self.mark,
            mount: MountGeneration(1),
            key: KEY,
            level: Default::default(),
        });
        wait_until(|| {
            self.order(NodeOrder::Open { epoch: self.mark.epoch, mount: MountGeneration(1) });
            self.node.disks()[1].state == DiskState::Open
        });
    }

    pub fn order(&self, order: NodeOrder) {
        assert!(self.orders.send(&FromMaster::Node(self.node.namespaces()[self.disk], order)));
    }

    /// The next that is not one of those which a node sends from time to time.
    pub fn next_message(&self) -> NodeMessage {
        let deadline = Instant::now() + PATIENCE;
        let next = || self.messages.recv_timeout(deadline - Instant::now()).unwrap();
        std::iter::repeat_with(next)
            .find(|message| !matches!(message, NodeMessage::Heartbeat(..) | NodeMessage::WallClock(_)))
            .unwrap()
    }

    pub fn connect(&self) -> Peer {
        Peer::dial(&endpoint(Role::Tenant("acme".into())), self.node.address().unwrap(), tenant()).unwrap()
    }

    pub fn join(&self, session: u128, lane: u8) -> Peer {
        Peer::join(&endpoint(Role::Tenant("acme".into())), self.node.address().unwrap(), tenant(), (session, lane))
            .unwrap()
    }

    /// A grant of two extents that meet inside a chunk and lie in the wrong order, from this offset of the data area.
    pub fn grant(&mut self, offset: u64, size: u64) -> Write {
        self.grant_run(offset, Shape::lone(size))
    }

    pub fn grant_run(&mut self, offset: u64, shape: Shape) -> Write {
        self.counter += 1;
        let (start, whole) = (self.data_offset + offset, shape.footprint());
        let second = Extent { offset: start, length: whole / 3 / 4096 * 4096 };
        let first = Extent { offset: second.end(), length: whole - second.length };
        let keys = (1..=u128::from(shape.blocks)).map(KeyDigest::from).collect();
        let blocks = Blocks { object: u128::from(self.counter).into(), block_size: shape.block_size, first: 0, keys };
        let grant = Grant {
            namespace: self.node.namespaces()[self.disk],
            address: self.node.address().unwrap().clone(),
            mount: MountGeneration(1),
            generation: ExtentGeneration::new(self.mark.epoch, self.counter),
            extents: [first, second].into_iter().filter(|extent| extent.length > 0).collect(),
            committed: 0,
            mark_signature: 0,
            seal: [0; 16],
            priority: 0,
        };
        Write { grant: sealed(&blocks, grant), blocks }
    }

    pub fn put(&mut self, offset: u64, size: u64) -> Write {
        let write = self.grant(offset, size);
        assert_eq!(self.connect().write(&write, &body(&write)), Ok(()));
        write
    }

    pub fn get(&self, write: &Write) -> Result<(), Refusal> {
        read(&mut self.connect(), write)
    }
}
