//! A disk that holds no bodies, and obeys the primary as a node does.

use std::collections::BTreeSet;

use kvkeep_protocol::{
    ConnectionId, Extent, ExtentGeneration, Generations, Geometry, InstanceId, NamespaceId, Principal,
    limits::BLOCK_BYTES,
    mount::{self, CopyId, Described, Health, Load, Mount, MountRefusal, NodeMessage, NodeOrder},
};

pub struct Disk {
    pub id: NamespaceId,
    pub principal: Principal,
    /// `None` while its process is down.
    pub link: Option<ConnectionId>,
    /// `None` while it sends no heartbeats.
    pub health: Option<Health>,
    pub load: Load,
    pub mount: Mount,
    pub copies: BTreeSet<ExtentGeneration>,
}

impl Disk {
    pub fn new(number: u128, principal: Principal, bytes: u64, max_extents: u64) -> Self {
        let geometry = Geometry { data: Extent { offset: BLOCK_BYTES, length: bytes }, max_extents };
        let host = format!("node-{number}");
        let disk = mount::Disk { address: format!("{host}:1").as_str().into(), host, geometry, write_budget: None };
        let instance = InstanceId::new(1 + number as u64, 0);
        let mount = Mount {
            instance,
            replaces: None,
            disk,
            cluster: None,
            seen: None,
            newest: Default::default(),
            erased_below: Default::default(),
            path: "/disk".into(),
            problems: Vec::new(),
            rack: None,
            release: kvkeep_protocol::Release::current(),
        };
        Self {
            id: number.into(),
            principal,
            link: None,
            health: Some(Health::Good),
            load: Load::default(),
            mount,
            copies: BTreeSet::new(),
        }
    }

    pub fn obey(&mut self, order: NodeOrder) -> Option<NodeMessage> {
        match order {
            NodeOrder::Fence { mark, mount, .. } => {
                self.mount.replaces = Some(mount);
                self.mount.seen = Some(mark);
                Some(NodeMessage::Fenced { epoch: mark.epoch, mount })
            }
            NodeOrder::SendReport { mount, from, page } => {
                // With no bodies, a copy's generation stands in for its offset.
                let mut rest = self.copies.range(ExtentGeneration(from)..).copied();
                let copies = Generations(rest.by_ref().take(page as usize).collect());
                Some(NodeMessage::Report { mount, from, copies, next: rest.next().map(|next| next.0) })
            }
            NodeOrder::Release(released) => {
                released.0.iter().for_each(|copy| _ = self.copies.remove(copy));
                None
            }
            NodeOrder::Copy { tenant, blocks, grant, .. } => {
                self.copies.insert(grant.generation);
                let copy = CopyId { generation: grant.generation, object: blocks.object };
                Some(NodeMessage::Copied { tenant, key: blocks.keys[0], copy, durable: true })
            }
            NodeOrder::Refused(MountRefusal::Held { current }) => {
                self.mount.replaces = Some(current);
                Some(NodeMessage::Mount(self.mount.clone()))
            }
            NodeOrder::Remount => Some(NodeMessage::Mount(self.mount.clone())),
            NodeOrder::Describe { token, .. } => {
                Some(NodeMessage::Described(Described { token, ..Described::default() }))
            }
            NodeOrder::Ping(ping) => Some(NodeMessage::Pong(ping)),
            NodeOrder::Erase { below, .. } => Some(NodeMessage::Erased(below)),
            NodeOrder::Witness(mark) => Some(NodeMessage::Witnessed(mark)),
            _ => None,
        }
    }
}
