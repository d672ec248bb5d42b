//! A storage node without bodies: the node's side of the mount protocol, and an index of what was "written".
//!
//! Invariant: like a real node, it admits a write only while open, under its current epoch and mount generation, and
//! reports every copy that it admitted and was not told to release.

use std::iter;

use kvkeep_protocol::{
    Epoch, Extent, ExtentGeneration, Geometry, InstanceId, MountGeneration, NamespaceId,
    data::Grant,
    limits::{BLOCK_BYTES, REPORT_PAGE},
    mount::{self, CopyId, Mark, Mount, MountRefusal, NodeMessage, NodeOrder, Reported},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::ledger;

/// An index is this many hash tables, of unequal shares. Whole ones would all double within the same moment, each
/// stopping a thread that times lookups for milliseconds.
const PARTS: usize = 16;

fn part_of(generation: ExtentGeneration) -> usize {
    // The first part gets half as many as the last.
    let share = (generation.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as f64 / f64::from(1 << 24);
    ((1.0 + share).log2() * PARTS as f64) as usize
}

/// Where a copy begins and which put it came from. Both fit 32 bits, which matters at 200 million copies.
#[derive(Clone, Copy)]
struct Written {
    block: u32,
    number: u32,
}

pub struct Disk {
    description: mount::Disk,
    index: [FxHashMap<ExtentGeneration, Written>; PARTS],
    /// During an audit, the releases that are put off so that the index holds all that the dump does.
    put_off: Option<Vec<CopyId>>,
    seen: Option<Mark>,
    last_mount: Option<MountGeneration>,
    instance: InstanceId,
    /// This instance's fence.
    fence: Option<(Epoch, MountGeneration)>,
    open: bool,
    /// How often a primary has taken this disk's mount away while it was running.
    pub expiries: u64,
    pub unsent_pages: std::collections::VecDeque<NodeMessage>,
}

/// Disks are numbered, so that a grant leads to its disk without a search.
pub fn namespace(index: usize) -> NamespaceId {
    (index as u128 + 1).into()
}

pub fn index_of(namespace: NamespaceId) -> usize {
    (u128::from_be_bytes(namespace.0) as usize).wrapping_sub(1)
}

impl Disk {
    pub fn new(index: usize, size_bytes: u64) -> Self {
        let data = Extent { offset: BLOCK_BYTES, length: size_bytes / BLOCK_BYTES * BLOCK_BYTES };
        let host = format!("disk-{index}.invalid");
        Self {
            description: mount::Disk {
                address: format!("{host}:7110").as_str().into(),
                host,
                geometry: Geometry { data, max_extents: (size_bytes >> 20).max(64) },
                write_budget: None,
            },
            index: Default::default(),
            put_off: None,
            seen: None,
            last_mount: None,
            instance: rand::random::<u128>().into(),
            fence: None,
            open: false,
            expiries: 0,
            unsent_pages: Default::default(),
        }
    }

    /// Forgets all that a real node keeps only in memory.
    pub fn restart(&mut self) {
        self.instance = rand::random::<u128>().into();
        self.fence = None;
        self.open = false;
    }

    pub fn open_in(&self) -> Option<Epoch> {
        self.fence.filter(|_| self.open).map(|(epoch, _)| epoch)
    }

    pub fn copies(&self) -> u64 {
        self.index.iter().map(|part| part.len() as u64).sum()
    }

    pub fn begin_audit(&mut self) {
        self.put_off.get_or_insert_default();
    }

    /// The puts that this disk has held a copy of since the audit began, in order.
    pub fn end_audit(&mut self) -> Vec<u32> {
        let mut numbers: Vec<u32> =
            self.index.iter().flat_map(FxHashMap::values).map(|written| written.number).collect();
        numbers.sort_unstable();
        let put_off = self.put_off.take();
        self.release(put_off.unwrap_or_default());
        numbers
    }

    pub fn mount(&self) -> NodeMessage {
        let disk = self.description.clone();
        NodeMessage::Mount(Mount {
            instance: self.instance,
            replaces: self.last_mount,
            disk,
            seen: self.seen,
            path: "disk".into(),
            problems: Vec::new(),
        })
    }

    /// Whether the write was admitted.
    pub fn write(&mut self, grant: &Grant, number: u64) -> bool {
        let admitted = self.open && self.fence == Some((grant.generation.epoch(), grant.mount));
        if admitted {
            let block = (grant.extents[0].offset / BLOCK_BYTES) as u32;
            self.index[part_of(grant.generation)].insert(grant.generation, Written { block, number: number as u32 });
        }
        admitted
    }

    pub fn obey(&mut self, order: NodeOrder) -> Result<Vec<NodeMessage>, MountRefusal> {
        match order {
            NodeOrder::Fence { mark, mount, .. } if self.seen.is_none_or(|seen| seen.epoch <= mark.epoch) => {
                self.open &= self.fence == Some((mark.epoch, mount));
                self.fence = Some((mark.epoch, mount));
                self.last_mount = Some(mount);
                self.seen = self.seen.max(Some(mark));
                return Ok(vec![NodeMessage::Fenced { epoch: mark.epoch, mount }]);
            }
            // The member answers the second, with `report`.
            NodeOrder::Fence { .. } | NodeOrder::SendReport { .. } => {}
            NodeOrder::Open { epoch, mount } => self.open |= self.fence == Some((epoch, mount)),
            NodeOrder::Alive { mark, .. } => self.seen = self.seen.max(Some(mark)),
            NodeOrder::Release(copies) => self.release(copies),
            NodeOrder::Copy { tenant, identity, grant, .. } => {
                let durable = ledger::number_of(identity.object).is_some_and(|number| self.write(&grant, number));
                let copy = CopyId { generation: grant.generation, object: identity.object };
                return Ok(vec![NodeMessage::Copied { tenant, key: identity.key, copy, durable }]);
            }
            NodeOrder::Ping(ping) => return Ok(vec![NodeMessage::Pong(ping)]),
            NodeOrder::Erase { below, .. } => return Ok(vec![NodeMessage::Erased(below)]),
            NodeOrder::Remount => {
                self.expiries += u64::from(self.fence.is_some());
                return Ok(vec![self.mount()]);
            }
            NodeOrder::Refused(MountRefusal::Held { current }) if self.fence.is_none() => {
                self.last_mount = Some(current);
                return Ok(vec![self.mount()]);
            }
            NodeOrder::Refused(refusal) => return Err(refusal),
        }
        Ok(Vec::new())
    }

    fn release(&mut self, copies: Vec<CopyId>) {
        match &mut self.put_off {
            Some(put_off) => put_off.extend(copies),
            None => copies.iter().for_each(|copy| _ = self.index[part_of(copy.generation)].remove(&copy.generation)),
        }
    }
}

/// The pages of a disk's report. It holds the lock only briefly, since the disk's member takes it for every order.
pub fn report(disk: &Mutex<Disk>, mount: MountGeneration) -> impl Iterator<Item = NodeMessage> {
    let expected = disk.lock().copies() as usize;
    let mut copies = Vec::with_capacity(expected);
    // A disk that is asked to report is fenced and not open, so nothing is added between the parts.
    for part in 0..PARTS {
        copies.extend(disk.lock().index[part].iter().map(|(&generation, &written)| (written, generation)));
    }
    // Where a release went astray, the later write at the same place has replaced the earlier.
    copies.sort_unstable_by_key(|(written, generation)| (written.block, !generation.0));
    copies.dedup_by_key(|(written, _)| written.block);
    let mut copies = copies.into_iter().map(|(written, generation)| Reported {
        offset: u64::from(written.block) * BLOCK_BYTES,
        copy: CopyId { generation, object: ledger::object(written.number.into()) },
    });
    let page = move || Some(Vec::from_iter(copies.by_ref().take(REPORT_PAGE))).filter(|page| !page.is_empty());
    let pages = iter::from_fn(page).map(move |copies| NodeMessage::Report { mount, copies, last: false });
    pages.chain([NodeMessage::Report { mount, copies: Vec::new(), last: true }])
}
