//! A node on a disk in memory, with the test as its primary and its clients.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_node::{BUFFER_BYTES, Config, Disk, Effect, MemoryDisk, Node, Part, WriteId, Writer};
use kvkeep_protocol::{
    control::{Announce, FromMaster, ToMaster},
    data::{ChunkHeader, Grant, GrantKey, Read, Refusal, TransferId, Write, WriteReply},
    limits::{BLOCK_BYTES, CHUNK_BYTES},
    mount::{CopyId, Mark, NodeMessage, NodeOrder},
    *,
};

pub const NAMESPACE: NamespaceId = NamespaceId([7; 16]);
pub const CLUSTER: ClusterId = ClusterId([9; 16]);
pub const TENANT: TenantId = TenantId([1; 16]);
pub const OWNER: Principal = Principal::Tenant(TENANT);

pub struct Rig {
    pub disk: MemoryDisk,
    pub node: Node,
    pub now: Time,
    pub epoch: Epoch,
    pub mount: MountGeneration,
    pub done: Vec<(WriteId, WriteReply)>,
    sent: Vec<NodeMessage>,
    /// The one part of each write that comes in order.
    wholes: BTreeMap<WriteId, Part>,
    counter: u64,
}

/// A disk of which only a part works. It counts the bytes that are written.
pub struct Partial<'a> {
    pub disk: &'a MemoryDisk,
    pub size: u64,
    /// Beside the superblocks.
    pub working: std::ops::Range<u64>,
    pub written: std::cell::Cell<usize>,
}

impl<'a> Partial<'a> {
    pub fn whole(disk: &'a MemoryDisk) -> Self {
        Self { disk, size: disk.size().unwrap(), working: 0..u64::MAX, written: 0.into() }
    }

    fn check(&self, offset: u64, length: usize) -> std::io::Result<()> {
        let end = offset + length as u64;
        let works = end <= 8192 || self.working.start <= offset && end <= self.working.end.min(self.size);
        works.then_some(()).ok_or(std::io::ErrorKind::Other.into())
    }
}

impl Disk for Partial<'_> {
    fn size(&self) -> std::io::Result<u64> {
        Ok(self.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        self.check(offset, buffer.len()).and_then(|()| self.disk.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.written.set(self.written.get() + bytes.len());
        self.check(offset, bytes.len()).and_then(|()| self.disk.write_at(offset, bytes))
    }

    fn sync(&self) -> std::io::Result<()> {
        self.disk.sync()
    }

    fn allocate(&self, size: u64) -> std::io::Result<()> {
        self.disk.allocate(size)
    }
}

/// Runs the flushes that are due on another view of the disk.
pub fn flush_to(node: &mut Node, now: Time, disk: &impl Disk) {
    while let Some(flush) = node.begin_flush(now) {
        let succeeded = flush.run(disk).is_ok();
        node.finish_flush(now, flush, succeeded);
    }
}

pub fn config() -> Config {
    Config {
        instance: 1.into(),
        address: "node:1".into(),
        host: "host".into(),
        path: "disk".into(),
        write_budget: None,
        stamp: 1,
        only_tenant: None,
        rack: None,
    }
}

pub fn formatted(size: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    kvkeep_node::format(&disk, size, NAMESPACE).unwrap();
    disk
}

pub fn body(write: &Write) -> Vec<u8> {
    let seed = write.grant.generation.0;
    (0..write.blocks.bytes()).map(|at| ((at + seed * 7919).wrapping_mul(0x9E37_79B9) >> 13) as u8).collect()
}

pub fn copy_id(write: &Write) -> CopyId {
    CopyId { generation: write.grant.generation, object: write.blocks.object }
}

pub fn read_of(write: &Write) -> Read {
    Read { namespace: NAMESPACE, blocks: write.blocks.clone(), generation: write.grant.generation }
}

impl Rig {
    pub fn open(size: u64) -> Self {
        let mut rig = Self::unmounted(formatted(size));
        rig.take_over();
        rig
    }

    pub fn unmounted(disk: MemoryDisk) -> Self {
        let node = Node::open(&disk, config()).unwrap();
        let (now, epoch, mount, done, sent) = Default::default();
        Self { disk, node, now, epoch, mount, done, sent, wholes: BTreeMap::new(), counter: 0 }
    }

    pub fn restart(&mut self) {
        self.node = Node::open(&self.disk, config()).unwrap();
        self.mount.0 += 1;
        self.take_over();
    }

    /// A new primary fences and opens the disk.
    pub fn take_over(&mut self) {
        self.epoch.0 += 1;
        self.announce();
        self.fence();
        self.flush();
        self.order(NodeOrder::Open { epoch: self.epoch, mount: self.mount });
        assert!(self.node.is_open());
        self.sent();
    }

    pub fn connection(&self) -> ConnectionId {
        ConnectionId(self.epoch.0.into())
    }

    pub fn announce(&mut self) {
        self.announce_cluster(CLUSTER);
    }

    pub fn announce_cluster(&mut self, cluster: ClusterId) {
        self.hear(self.connection().0, cluster, Some(self.epoch));
    }

    pub fn hear(&mut self, connection: u64, cluster: ClusterId, leads: Option<Epoch>) {
        let announce = Announce {
            cluster: Some(cluster),
            leads,
            sender: "m:1".into(),
            masters: vec![],
            left_behind: Vec::new(),
            ticket: None,
            voters: Vec::new(),
            abstains: false,
            purged: None,
            history: None,
        };
        self.node.on_master(self.now, ConnectionId(connection), FromMaster::Announce(announce));
    }

    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, position: 1, nonce: 5, signature: 0 }
    }

    fn key(&self) -> GrantKey {
        GrantKey([(self.epoch.0 * 16) as u8 + self.mount.0 as u8; 16])
    }

    pub fn fence(&mut self) {
        self.order(NodeOrder::Fence {
            mark: self.mark(),
            mount: self.mount,
            key: self.key(),
            level: Default::default(),
        });
    }

    pub fn order(&mut self, order: NodeOrder) {
        self.node.on_master(self.now, self.connection(), FromMaster::Node(NAMESPACE, order));
    }

    pub fn pass(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
    }

    fn collect(&mut self) {
        for effect in self.node.take_effects() {
            match effect {
                Effect::Send(_, ToMaster::Node(NAMESPACE, message)) => self.sent.push(message),
                Effect::WriteDone(id, reply) => self.done.push((id, reply)),
                other => panic!("unexpected {other:?}"),
            }
        }
    }

    pub fn sent(&mut self) -> Vec<NodeMessage> {
        self.collect();
        std::mem::take(&mut self.sent)
    }

    /// Runs the trial reads and the flushes that are due.
    pub fn flush(&mut self) {
        while let Some(mut trial) = self.node.begin_trial_read(self.now) {
            trial.run(&self.disk);
            self.node.finish_trial_read(self.now, trial);
        }
        while let Some(flush) = self.node.begin_flush(self.now) {
            let succeeded = flush.run(&self.disk).is_ok();
            self.node.finish_flush(self.now, flush, succeeded);
        }
        self.collect();
    }

    pub fn report(&mut self) -> Vec<ExtentGeneration> {
        self.sent();
        let (mut report, mut from) = (Vec::new(), 0);
        loop {
            self.order(NodeOrder::SendReport { mount: self.mount, from, page: 1000 });
            let ([report_page] | [NodeMessage::IndexUnreadable { .. }, report_page]) = &self.sent()[..] else {
                panic!("expected one page")
            };
            let next = match report_page {
                NodeMessage::Report { copies, next: None, .. } => return copies.0.clone(),
                NodeMessage::Digests { ranges, .. } => ranges.iter().try_fold(from, |first, range| {
                    self.order(NodeOrder::ListRanges { token: 1, ranges: vec![(ExtentGeneration(first), range.last)] });
                    let [NodeMessage::Listed { token: 1, copies }] = &self.sent()[..] else {
                        panic!("expected a list")
                    };
                    assert_eq!(mount::report::RangeDigest::of(&copies.0, range.last), *range);
                    report.extend(&copies.0);
                    range.last.0.checked_add(1)
                }),
                _ => panic!("expected one page"),
            };
            let Some(next) = next else { return report };
            from = next;
        }
    }

    /// A grant of one extent, from this block of the data area.
    pub fn grant(&mut self, block: u64, size: u64) -> Write {
        self.grant_in(&[(block, footprint(size) / BLOCK_BYTES)], size)
    }

    pub fn grant_in(&mut self, blocks: &[(u64, u64)], size: u64) -> Write {
        self.grant_run(blocks, Shape::lone(size))
    }

    pub fn grant_run(&mut self, blocks: &[(u64, u64)], shape: Shape) -> Write {
        self.counter += 1;
        let start = self.node.geometry().data.offset;
        let extent = |&(block, count)| Extent { offset: start + block * BLOCK_BYTES, length: count * BLOCK_BYTES };
        let number = u128::from(self.counter);
        let keys = (0..shape.blocks).map(|block| (u128::from(block) << 64 | number).into()).collect();
        let run = Blocks { object: number.into(), block_size: shape.block_size, first: 0, keys };
        let mut grant = Grant {
            namespace: NAMESPACE,
            address: "node:1".into(),
            mount: self.mount,
            generation: ExtentGeneration::new(self.epoch, self.counter),
            extents: blocks.iter().map(extent).collect(),
            committed: 0,
            mark_signature: 0,
            seal: [0; 16],
            priority: 0,
        };
        grant.seal = self.key().seal(TENANT, &run, &grant);
        Write { blocks: run, grant }
    }

    pub fn begin(&mut self, write: &Write) -> Result<Writer, Refusal> {
        self.node.begin_write(self.now, &OWNER, write)
    }

    pub fn write_chunk(&mut self, writer: &mut Writer, write: &Write, index: u32) -> WriteReply {
        let body = body(write);
        let chunk = body.chunks(CHUNK_BYTES).nth(index as usize).unwrap();
        self.write_stored(writer, write, index, chunk)
    }

    pub fn write_stored(&mut self, writer: &mut Writer, write: &Write, index: u32, chunk: &[u8]) -> WriteReply {
        let mut part = if index == 0 { writer.whole()? } else { self.wholes.remove(&writer.id()).unwrap() };
        self.write_in_part(writer, &mut part, write, index, chunk)?;
        if part.is_complete() {
            return self.end_part(writer, part);
        }
        self.wholes.insert(writer.id(), part);
        Ok(())
    }

    pub fn write_in_part(
        &mut self,
        writer: &Writer,
        part: &mut Part,
        write: &Write,
        index: u32,
        chunk: &[u8],
    ) -> WriteReply {
        let mut buffer = vec![0xAA; part.buffer_bytes()];
        let header = ChunkHeader::new(TransferId(0), &write.blocks, index, chunk);
        buffer.get_mut(part.room(&header)).ok_or(Refusal::Malformed)?.copy_from_slice(chunk);
        let (at, bytes) = part.accept(&header, &mut buffer)?;
        self.write_blocks(writer, at, &buffer[bytes])
    }

    pub fn end_part(&mut self, writer: &mut Writer, part: Part) -> WriteReply {
        writer.add(part)?.into_iter().try_for_each(|(at, bytes)| self.write_blocks(writer, at, &bytes))
    }

    fn write_blocks(&mut self, writer: &Writer, at: u64, bytes: &[u8]) -> WriteReply {
        assert!(at.is_multiple_of(BLOCK_BYTES) && (bytes.len() as u64).is_multiple_of(BLOCK_BYTES));
        assert!(bytes.len() <= BUFFER_BYTES && at + bytes.len() as u64 <= writer.access().footprint());
        let pin = self.node.pin(self.now, writer.access())?.expect("nothing is in the way");
        let succeeded = pin.write(&self.disk, at, bytes).is_ok();
        self.node.unpin(self.now, pin, succeeded)
    }

    pub fn write_unsynced(&mut self, write: &Write) -> Result<WriteId, Refusal> {
        let mut writer = self.begin(write)?;
        (0..write.blocks.chunks()).try_for_each(|index| self.write_chunk(&mut writer, write, index))?;
        self.node.finish_write(writer)
    }

    pub fn write(&mut self, write: &Write) -> WriteReply {
        let id = self.write_unsynced(write)?;
        self.flush();
        self.done.iter().rev().find(|(done, _)| *done == id).unwrap().1
    }

    pub fn put(&mut self, block: u64, size: u64) -> Write {
        let write = self.grant(block, size);
        self.write(&write).unwrap();
        write
    }

    pub fn read_as(&mut self, principal: &Principal, read: &Read) -> Result<Vec<u8>, Refusal> {
        let reader = self.node.begin_read(principal, read)?;
        let (mut buffer, mut chunks) = (vec![0; reader.buffer_bytes(1)], Vec::new());
        // Last first, since lanes take them in any order.
        for index in (0..read.blocks.chunks()).rev() {
            let pin = self.node.pin(self.now, reader.access())?.unwrap();
            let outcome = reader.read(&pin, &self.disk, index, &mut buffer);
            chunks.insert(0, buffer[self.node.finish_read(self.now, pin, outcome)?.bytes].to_vec());
        }
        Ok(chunks.concat())
    }

    /// Panics on wrong bytes.
    pub fn get(&mut self, write: &Write) -> Result<(), Refusal> {
        self.read_as(&OWNER, &read_of(write)).map(|bytes| assert!(bytes == body(write), "wrong bytes"))
    }
}
