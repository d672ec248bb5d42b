//! Who may read and write which range.
//!
//! A write is admitted only under the current fence, and above every generation that its range has seen. Admitting it
//! drops the copies that it overlaps, so their readers and writers get no more pins, and it gets none itself until
//! their I/O in flight has ended.

use std::io;

use kvkeep_protocol::{
    Blocks, ExtentGeneration, Identity, MountGeneration, Principal, TenantId, Time,
    data::{GrantKey, Read, Refusal, Write},
    mount::{CopyId, Mark, NodeMessage},
    probe::{self, Guard},
};

use crate::{
    Access, Effect, Node, Pin, Reader, WriteId, Writer,
    copies::{Held, Stage},
    flush::erase::Purges,
    index::Entry,
    ranges::Ranges,
};

/// One primary's hold on this disk. What it remembers dies with it, as do the grants that it admitted.
pub(crate) struct Fence {
    pub mark: Mark,
    pub mount: MountGeneration,
    pub key: GrantKey,
    pub open: bool,
    /// No grant below this can commit.
    floor: ExtentGeneration,
    /// Nor can a purged one.
    pub purges: Purges,
    /// The last generation admitted on each range, which outlives that copy.
    admitted: Ranges,
    /// The size of `admitted` when it was last pruned.
    pruned_to: usize,
}

impl Fence {
    pub fn new(mark: Mark, mount: MountGeneration, key: GrantKey) -> Self {
        Self {
            mark,
            mount,
            key,
            open: false,
            floor: ExtentGeneration(0),
            purges: Purges::default(),
            admitted: Ranges::default(),
            pruned_to: 0,
        }
    }

    pub fn raise_floor(&mut self, floor: ExtentGeneration) {
        self.floor = self.floor.max(floor);
        if self.admitted.len() > 2 * self.pruned_to {
            self.admitted.forget_below(self.floor);
            self.pruned_to = self.admitted.len();
        }
    }

    /// Names the check that a write fails.
    fn check(&self, tenant: TenantId, Write { blocks, grant }: &Write) -> Result<(), &'static str> {
        let (other_epoch, other_mount) = (grant.generation.epoch() != self.mark.epoch, grant.mount != self.mount);
        if other_epoch && !probe::broken(Guard::EpochFence) {
            Err("epoch")
        } else if other_mount && !probe::broken(Guard::MountFence) {
            Err("mount")
        } else if other_epoch || other_mount {
            // Only a test gets here. The checks below would hide the guard that it broke.
            Ok(())
        } else if !self.key.accepts(tenant, blocks, grant) {
            Err("seal")
        } else if grant.generation < self.floor && !probe::broken(Guard::ExtentFence) {
            Err("expired")
        } else if self.purges.cover(tenant, blocks.object, grant.generation) {
            Err("purged")
        } else {
            Ok(())
        }
    }
}

fn fenced(by: &'static str) -> Refusal {
    probe::reached("node: a write was fenced");
    metrics::counter!("kvkeep_node_fenced_writes_total", "by" => by).increment(1);
    Refusal::Fenced
}

fn access_to(held: &Held, writes: bool) -> Access {
    Access { generation: held.entry.generation, serial: held.serial, extents: held.entry.extents[..].into(), writes }
}

/// As far as the index can tell. A longer run's digests are compared as its table is read.
fn may_hold(entry: &Entry, blocks: &Blocks) -> bool {
    (blocks.object, blocks.block_size) == (entry.identity.object, entry.identity.size)
        && blocks.places().end <= entry.blocks
        && (blocks.first > 0 || blocks.keys[0] == entry.identity.key)
}

impl Node {
    pub fn begin_write(&mut self, now: Time, principal: &Principal, write: &Write) -> Result<Writer, Refusal> {
        let Write { blocks, grant } = write;
        if grant.namespace != self.namespace() {
            return Err(Refusal::UnknownNamespace);
        }
        let tenant = match principal {
            Principal::Tenant(tenant) if self.config.only_tenant.is_none_or(|only| only == *tenant) => *tenant,
            _ => return Err(fenced("tenant")),
        };
        let fence = self.fence.as_mut().ok_or(Refusal::NotOpen)?;
        fence.check(tenant, write).map_err(fenced)?;
        if !fence.open {
            return Err(Refusal::NotOpen);
        }
        if !blocks.is_valid_run() {
            return Err(Refusal::Malformed);
        }
        let (identity, generation) = (blocks.identity(0), grant.generation);
        let entry = Entry {
            tenant,
            identity,
            blocks: blocks.shape().blocks,
            generation,
            extents: grant.extents.as_slice().into(),
        };
        if !entry.is_valid(self.superblock.geometry().data) {
            return Err(Refusal::Malformed);
        }
        if self.monitor.is_resting(now) {
            return Err(Refusal::DiskFailed);
        }

        let mut overtaken = self.copies.overlapping(&entry.extents);
        overtaken.extend(self.copies.get(generation).map(|_| generation));
        let highest = overtaken.iter().copied().chain(fence.admitted.overlapping(&entry.extents)).max();
        if highest >= Some(generation) && !probe::broken(Guard::ExtentFence) {
            return Err(fenced("extent"));
        }
        entry.extents.iter().for_each(|extent| fence.admitted.set(*extent, generation));
        let mark = Mark {
            epoch: generation.epoch(),
            position: grant.committed,
            nonce: fence.mark.nonce,
            signature: grant.mark_signature,
        };
        self.raise_mark(mark);
        for older in overtaken {
            self.drop_copy(older, Refusal::Fenced);
        }

        let serial = self.next_serial();
        if !self.copies.begin(entry, serial) {
            probe::reached("node: the index is full");
            self.owe_report();
            return Err(Refusal::Fenced);
        }
        let access = access_to(&self.copies.get(generation).expect("just added"), true);
        Ok(Writer::new(access, blocks.clone()))
    }

    /// Queues a write whose every chunk has been written for the next flush.
    pub fn finish_write(&mut self, writer: Writer) -> Result<WriteId, Refusal> {
        let Access { generation, serial, .. } = writer.access;
        assert!(self.pins.values().all(|pin| pin.serial != serial), "finished a write with I/O in flight");
        if !writer.is_complete() {
            self.abort_write(writer);
            return Err(Refusal::Malformed);
        }
        self.held(&writer.access).ok_or_else(|| self.why_stopped())?;
        self.copies.mark_written(generation);
        self.flusher.waiting.push(writer.access);
        Ok(WriteId(serial))
    }

    /// A whole write but for its body, for a benchmark that fills a sparse file. A read would find the copy corrupt.
    #[doc(hidden)]
    pub fn write_no_body(&mut self, now: Time, tenant: TenantId, write: &Write) -> Result<(), Refusal> {
        let Writer { access, .. } = self.begin_write(now, &Principal::Tenant(tenant), write)?;
        self.copies.mark_written(access.generation);
        self.flusher.waiting.push(access);
        Ok(())
    }

    /// Gives up a write. Its generation stays used.
    pub fn abort_write(&mut self, writer: Writer) {
        if self.held(&writer.access).is_some() {
            self.drop_copy(writer.access.generation, Refusal::Fenced);
        }
    }

    pub fn begin_read(&mut self, principal: &Principal, read: &Read) -> Result<Reader, Refusal> {
        self.begin_read_of(principal, read, read.blocks.bytes())
    }

    /// As [`Self::begin_read`], for a reader that wants only so many of the blocks' bytes.
    pub fn begin_read_of(&mut self, principal: &Principal, read: &Read, bytes: u64) -> Result<Reader, Refusal> {
        let Read { ref blocks, generation, .. } = *read;
        if !blocks.is_valid() {
            return Err(Refusal::Malformed);
        }
        if read.namespace != self.namespace() {
            return Err(Refusal::UnknownNamespace);
        }
        if !self.is_open() && !probe::broken(Guard::Quarantine) {
            return Err(Refusal::NotOpen);
        }
        let Some(held) = self.copies.get(generation) else {
            if let Principal::Tenant(tenant) = *principal {
                self.report_lost(tenant, blocks.keys[0], CopyId { generation, object: blocks.object }, false);
            }
            // A reader takes `Absent` for proof of a miss.
            let may_be_unlisted = self.copies.unread_blocks().next().is_some();
            return Err(if may_be_unlisted { Refusal::DiskFailed } else { Refusal::Absent });
        };
        let allowed = *principal == Principal::Node || *principal == Principal::Tenant(held.entry.tenant);
        let same = may_hold(&held.entry, blocks) || probe::broken(Guard::NodeVerifies);
        if !allowed || !same || held.stage != Stage::Durable {
            return Err(Refusal::Absent);
        }
        if *principal != Principal::Node {
            self.popularity.count_read(generation, bytes, held.entry.shape().bytes());
        }
        // These are the entry's own, unless a test has broken the guard.
        let first_block = Identity { size: blocks.block_size, ..held.entry.identity };
        let count = held.entry.blocks.max(blocks.places().end);
        Ok(Reader::new(access_to(&held, false), first_block, count, Some(blocks.clone())))
    }

    /// Permission for one disk I/O. A writer gets `None` while older I/O on its range is in flight, and must ask again
    /// after the next [`Self::unpin`]. A reader never does.
    pub fn pin(&mut self, now: Time, access: &Access) -> Result<Option<Pin>, Refusal> {
        let guard = if access.writes { Guard::StopOldWriters } else { Guard::NodeVerifies };
        if self.held(access).is_none() && !probe::broken(guard) {
            probe::reached(if access.writes { "node: stopped a writer" } else { "node: stopped a reader" });
            return Err(if access.writes { self.why_stopped() } else { Refusal::Absent });
        }
        let in_the_way = |other: &Access| {
            other.serial != access.serial
                && other.extents.iter().any(|theirs| access.extents.iter().any(|ours| ours.overlaps(*theirs)))
        };
        if access.writes && !probe::broken(guard) && self.pins.values().any(in_the_way) {
            probe::reached("node: a writer waited for older I/O");
            return Ok(None);
        }
        let number = self.next_serial();
        self.pins.insert(number, access.clone());
        self.monitor.io_began(now, access.direction());
        Ok(Some(Pin::new(number, access.extents.clone())))
    }

    /// Ends a disk I/O. A failed write can never be finished.
    pub fn unpin(&mut self, now: Time, pin: Pin, succeeded: bool) -> Result<(), Refusal> {
        let access = self.pins.remove(&pin.number).expect("a pin is given back once, to its own node");
        self.monitor.io_ended(now, access.direction());
        match (access.writes, succeeded) {
            (_, true) => {}
            (true, false) => {
                self.write_failed(now);
                if self.held(&access).is_some() {
                    self.drop_copy(access.generation, Refusal::DiskFailed);
                }
            }
            (false, false) => self.read_failed(access.generation, pin.failed.into_inner()),
        }
        self.answer_fence();
        if succeeded {
            return Ok(());
        }
        metrics::counter!("kvkeep_node_disk_errors_total", "on" => if access.writes { "write" } else { "read" })
            .increment(1);
        Err(Refusal::DiskFailed)
    }

    pub(crate) fn write_failed(&mut self, now: Time) {
        self.monitor.write_failed(now);
        self.trials.is_drive_in_doubt = true;
    }

    /// Ends a [`Reader::read`].
    pub fn finish_read<T>(
        &mut self,
        now: Time,
        pin: Pin,
        outcome: io::Result<Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let access = self.pins[&pin.number].clone();
        self.unpin(now, pin, outcome.is_ok())?;
        match outcome.unwrap_or(Err(Refusal::DiskFailed)) {
            Err(Refusal::Corrupt) => Err(self.failed_checksum(&access)),
            outcome => outcome,
        }
    }

    /// A reader has found its copy damaged. Gives what to tell its peer.
    pub fn failed_checksum(&mut self, access: &Access) -> Refusal {
        metrics::counter!("kvkeep_node_checksum_failures_total", "on" => "read").increment(1);
        if self.held(access).is_some() {
            self.found_corrupt(access.generation);
        }
        Refusal::Corrupt
    }

    /// Drops a copy that failed its checksum, and tells the primary, so that the next put heals its key.
    fn found_corrupt(&mut self, generation: ExtentGeneration) {
        let Some(Held { entry, .. }) = self.copies.get(generation) else { return };
        let (tenant, key, copy) =
            (entry.tenant, entry.identity.key, CopyId { generation: entry.generation, object: entry.identity.object });
        probe::reached("node: a corrupt copy");
        tracing::warn!(namespace = %self.namespace(), object = %copy.object, "dropped a corrupt copy");
        self.superblock.recent.lost_to_damage(generation);
        self.trials.found_corrupt(tenant, key, copy);
        self.drop_copy(copy.generation, Refusal::Corrupt);
        self.report_lost(tenant, key, copy, true);
    }

    pub(crate) fn report_lost(
        &mut self,
        tenant: TenantId,
        key: kvkeep_protocol::KeyDigest,
        copy: CopyId,
        is_corrupt: bool,
    ) {
        if let Some(Fence { mount, open: true, .. }) = self.fence {
            self.send(NodeMessage::Lost { mount, tenant, key, copy, is_corrupt });
        }
    }

    pub(crate) fn release(&mut self, generation: ExtentGeneration) {
        self.drop_copy(generation, Refusal::Fenced);
    }

    /// Ends every write that is not yet durable. Their I/O in flight still has to drain.
    pub(crate) fn stop_writers(&mut self, why: Refusal) {
        for generation in self.copies.not_durable() {
            self.drop_copy(generation, why);
        }
    }

    pub(crate) fn held(&self, access: &Access) -> Option<Held> {
        self.copies.get(access.generation).filter(|held| held.serial == access.serial)
    }

    fn why_stopped(&self) -> Refusal {
        if self.monitor.is_failing() { Refusal::DiskFailed } else { Refusal::Fenced }
    }

    fn drop_copy(&mut self, generation: ExtentGeneration, why: Refusal) {
        self.trials.forget(generation);
        if let Some(Held { stage: Stage::Written, serial, .. }) = self.copies.remove(generation) {
            self.effects.push(Effect::WriteDone(WriteId(serial), Err(why)));
        }
    }
}
