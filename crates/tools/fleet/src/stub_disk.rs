//! A disk that exists only as a mount. It answers the primary's orders as a node would.

use std::collections::BTreeSet;

use anyhow::Result;
use kvkeep_protocol::{
    Extent, ExtentGeneration, Geometry, NamespaceId, Release,
    control::ToMaster,
    limits::BLOCK_BYTES,
    mount::{self, Described, Mount, NodeMessage, NodeOrder},
};

pub struct Disk {
    pub id: NamespaceId,
    /// If it names a cluster, the disk keeps its marks, as a witness must.
    pub mount: Mount,
    /// What it reports. Its owner adds those that are granted.
    pub copies: BTreeSet<ExtentGeneration>,
}

impl Disk {
    /// `host` must be a name that leads nowhere.
    pub fn new(host: &str, number: usize, bytes: u64, max_extents: u64) -> Result<Self> {
        let data = Extent { offset: BLOCK_BYTES, length: bytes.next_multiple_of(BLOCK_BYTES) };
        let (address, geometry) = (format!("{host}:1").parse()?, Geometry { data, max_extents });
        let mount = Mount {
            instance: rand::random::<u128>().into(),
            replaces: None,
            disk: mount::Disk { address, host: host.into(), geometry, write_budget: None },
            cluster: None,
            seen: None,
            newest: Default::default(),
            erased_below: Default::default(),
            path: number.to_string(),
            problems: Vec::new(),
            rack: None,
            release: Release::current(),
        };
        Ok(Self { id: rand::random::<u128>().into(), mount, copies: BTreeSet::new() })
    }

    pub fn says(&self, message: NodeMessage) -> ToMaster {
        ToMaster::Node(self.id, message)
    }

    pub fn obey(&mut self, order: NodeOrder) -> Option<NodeMessage> {
        if let NodeOrder::Fence { mark, .. } | NodeOrder::Witness(mark) = order {
            self.mount.seen = self.mount.cluster.and(Some(mark));
        }
        match order {
            NodeOrder::Fence { mark, mount, .. } => {
                self.mount.replaces = Some(mount);
                Some(NodeMessage::Fenced { epoch: mark.epoch, mount })
            }
            NodeOrder::SendReport { mount, from, page } => {
                Some(mount::report::page(mount, from, page, self.copies.range(ExtentGeneration(from)..).copied()))
            }
            NodeOrder::ListRanges { token, ranges } => {
                mount::report::listing(token, &ranges, |first| self.copies.range(first..).copied())
            }
            NodeOrder::Release(copies) => {
                copies.0.iter().for_each(|copy| _ = self.copies.remove(copy));
                None
            }
            NodeOrder::Describe { token, .. } => {
                Some(NodeMessage::Described(Described { token, ..Described::default() }))
            }
            NodeOrder::Ping(ping) => Some(NodeMessage::Pong(ping)),
            NodeOrder::Witness(mark) => Some(NodeMessage::Witnessed(mark)),
            NodeOrder::Remount => Some(NodeMessage::Mount(self.mount.clone())),
            _ => None,
        }
    }
}
