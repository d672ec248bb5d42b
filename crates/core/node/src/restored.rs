//! What a node does for a file that may be an older copy: it says how new the file is, takes a new id if that is behind,
//! and describes or verifies the copies that the primary has no record of.
//!
//! A file whose stamp is not its superblock's is a copy. Its original may have stored any mark or recovery since, so it
//! counts as behind whatever it holds. A file that 0.4.0 served last has no stamp, and the masters judge it.

use kvkeep_protocol::{
    Extent, ExtentGeneration, Generations, MountGeneration, NamespaceId,
    limits::REPORT_PAGE,
    mount::{Described, Newest, NodeMessage, Restored},
    probe::{self, Guard},
};

use crate::{
    BUFFER_BYTES, Disk, Node,
    audit::{Flaw, read_through},
    copies::Copies,
    index::Entry,
    recent,
    superblock::Superblock,
};

/// Stored by a device, or a file with no birth time, so that only 0.4.0 leaves a zero.
const UNKNOWN_STAMP: u64 = u64::MAX;

/// What a file that has just been opened can prove that it was given of the latest writes. Damage must not pass for age,
/// so the writes that it lists count from then on, with or without their entries. Nothing else does: a needless new id loses
/// nothing, and a backup that kept its id would cost the original its later objects.
pub(crate) fn newest(superblock: &mut Superblock, copies: &Copies) -> Newest {
    let (mut whole_through, recent) = (superblock.whole_through, &mut superblock.recent);
    let entries = Vec::from_iter(copies.generations_from(whole_through).filter(|&entry| entry > whole_through));
    superblock.newest = copies.generations_from(superblock.newest).last().unwrap_or(superblock.newest);
    let flushed = Vec::from_iter(entries.iter().filter(|&&entry| recent.may_include(entry)).map(|&entry| [entry; 2]));
    recent.doubt_last_flush(|slot, [first, last]| {
        copies.write_in(slot).is_some_and(|write| (first..=last).contains(&write))
            || copies.spoilt_at_start.contains(&slot)
    });
    let is_damaged = !copies.spoilt_at_start.is_empty();
    if is_damaged {
        recent.damaged_through = recent.damaged_through.max(recent.newest());
    }
    let mut later = recent::joined(flushed.into_iter().chain(recent.before_damage()));
    let left_out = Vec::from_iter(later.drain(..later.len().saturating_sub(REPORT_PAGE / 2)));
    let mut unlisted = left_out.first().zip(left_out.last()).map(|(&[first, _], &[_, last])| (first, last));
    // Before version 5 there is no watermark, and evictions have left more gaps than a message holds.
    if let (Some((_, last)), ExtentGeneration(0), false) = (unlisted, whole_through, is_damaged) {
        (whole_through, unlisted) = (last, None);
    }
    // This is stored only with a fence, once the file has been judged. Any entry may then be adopted.
    recent.unlisted_through = superblock.newest;
    recent.add(entries);
    Newest { whole_through: Some(whole_through), later: Generations(later.concat()), unlisted, ..Newest::default() }
}

/// A [`Describe`](kvkeep_protocol::mount::NodeOrder::Describe) whose copies must first be read through. That takes no pins, since
/// nothing is written to a disk that is not open.
#[derive(Debug)]
pub(crate) struct Verification {
    token: u64,
    entries: Vec<Entry>,
    /// Those that the drive failed to read, and where.
    unreadable: Vec<(ExtentGeneration, Extent)>,
}

impl Verification {
    pub fn run(&mut self, disk: &impl Disk) {
        let mut buffer = vec![0; BUFFER_BYTES];
        self.entries.retain(|entry| match read_through(disk, entry, &mut buffer) {
            Err(Flaw::Unreadable(range)) => {
                self.unreadable.push((entry.generation, range));
                true
            }
            outcome => outcome.is_ok(),
        });
    }
}

impl Node {
    pub(crate) fn is_copy(&self) -> bool {
        let (stored, own) = (self.superblock.stamp, self.own_stamp());
        ![0, UNKNOWN_STAMP, own].contains(&stored) && own != UNKNOWN_STAMP && !probe::broken(Guard::CopyIsAnotherDisk)
    }

    pub(crate) fn own_stamp(&self) -> u64 {
        if self.config.stamp == 0 { UNKNOWN_STAMP } else { self.config.stamp }
    }

    pub(crate) fn is_unstamped(&self) -> bool {
        self.superblock.stamp == 0 && self.superblock.mount.is_some()
    }

    /// The last durable mount, if that stored no stamp.
    pub fn unstamped_mount(&self) -> Option<MountGeneration> {
        self.flusher.durable.mount.filter(|_| self.flusher.durable.stamp == 0)
    }

    /// Of the later durable superblock. It only rises.
    pub fn sequence(&self) -> u64 {
        self.superblock.sequence
    }

    /// A file that is below a sequence which it once had has been written over. Call it before any master is heard from.
    ///
    /// No backup from before the upgrade has a later mount than the file was `upgraded_from`. With one, 0.4.0 has served it since.
    pub fn has_once_reached(&mut self, sequence: u64, upgraded_from: Option<MountGeneration>) {
        if let behind @ 1.. = sequence.saturating_sub(self.superblock.sequence) {
            if upgraded_from.is_none() || self.unstamped_mount() <= upgraded_from {
                self.superblock.stamp = !self.config.stamp;
            }
            // Past every other backup of the file too. An even step keeps the superblocks' turns.
            self.superblock.sequence += behind.next_multiple_of(2) + (1 << 24);
        }
    }

    pub(crate) fn restored(&self) -> Option<Restored> {
        self.former_id().map(|former| Restored { former, newest: self.superblock.newest })
    }

    /// The id under which the masters may still know its copies, until it has opened under a new one.
    pub fn former_id(&self) -> Option<NamespaceId> {
        self.superblock.is_adopting.then_some(self.superblock.former)
    }

    /// The next fence makes it durable. If a crash comes first, the file is behind again.
    pub(crate) fn take_new_id(&mut self) {
        let (former, id) = (self.namespace(), self.next_id());
        probe::reached("node: took a new id");
        tracing::warn!(%former, namespace = %id, "this file is a copy, so it joins as a new disk");
        self.close();
        self.fence = None;
        let first = self.superblock.first_id();
        let stamp = self.own_stamp();
        self.superblock = Superblock { namespace: id, first, former, stamp, mount: None, ..self.superblock.clone() };
        (self.superblock.is_adopting, self.session.has_taken_new_id) = (true, true);
    }

    /// No grant below this can still commit, and the file has been given all that did.
    pub(crate) fn note_oldest_grant(&mut self, oldest: ExtentGeneration) {
        if self.is_open() {
            let Superblock { whole_through, recent, .. } = &mut self.superblock;
            *whole_through = ExtentGeneration(oldest.0.saturating_sub(1)).max(*whole_through);
            recent.forget_through(*whole_through);
        }
    }

    pub(crate) fn describe(&mut self, token: u64, copies: Generations, verify: bool) {
        if verify {
            let entries = copies.0.into_iter().filter_map(|copy| Some(self.copies.get(copy)?.entry.clone()));
            self.trials.verification = Some(Verification { token, entries: entries.collect(), unreadable: Vec::new() });
        } else {
            self.say_described(token, copies.0.into_iter());
        }
    }

    /// A copy that can't be read is adopted too, and its trials hide it for as long as that lasts.
    pub(crate) fn verified(&mut self, Verification { token, entries, unreadable }: Verification) {
        unreadable.into_iter().for_each(|(copy, range)| self.read_failed(copy, Some(range)));
        self.say_described(token, entries.iter().map(|entry| entry.generation));
    }

    fn say_described(&mut self, token: u64, copies: impl Iterator<Item = ExtentGeneration>) {
        let copies = copies.filter_map(|copy| self.copies.describe(copy)).collect();
        // An earlier process's writes may have torn a copy, so that the records of the former id no longer vouch for it.
        let former = self.former_id().filter(|_| self.session.has_taken_new_id).unwrap_or_default();
        self.send(NodeMessage::Described(Described { token, former, copies }));
    }
}

impl Superblock {
    /// The id that the file was formatted with, which seeds its index's checksums.
    pub fn first_id(&self) -> NamespaceId {
        if self.first == NamespaceId::default() { self.namespace } else { self.first }
    }
}
