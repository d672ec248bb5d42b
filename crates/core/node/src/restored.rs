//! What a node does for a file that may be an older copy: it says how new the file is, takes a new id if that is behind,
//! and describes or verifies the copies that the primary has no record of.

use kvkeep_protocol::{
    ExtentGeneration, Generations, NamespaceId,
    limits::REPORT_PAGE,
    mount::{Described, Newest, NodeMessage},
    probe,
};
use twox_hash::XxHash3_64;

use crate::{BUFFER_BYTES, Disk, Node, audit::is_intact, copies::Copies, index::Entry, recent, superblock::Superblock};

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
    Newest { whole_through: Some(whole_through), later: Generations(later.concat()), mount: None, unlisted }
}

/// A [`Describe`](kvkeep_protocol::mount::NodeOrder::Describe) whose copies must first be read through. That takes no pins, since
/// nothing is written to a disk that is not open.
#[derive(Debug)]
pub(crate) struct Verification {
    token: u64,
    entries: Vec<Entry>,
}

impl Verification {
    pub fn run(&mut self, disk: &impl Disk) {
        let mut buffer = vec![0; BUFFER_BYTES];
        self.entries.retain(|entry| is_intact(disk, entry, &mut buffer));
    }
}

impl Node {
    /// The next fence makes it durable. If a crash comes first, the file is behind again.
    pub(crate) fn take_new_id(&mut self) {
        let former = self.namespace();
        // The instance is random for each start.
        let half = |seed| u128::from(XxHash3_64::oneshot_with_seed(seed, &[former.0, self.config.instance.0].concat()));
        let id = (half(0) << 64 | half(1)).into();
        probe::reached("node: took a new id");
        tracing::warn!(%former, namespace = %id, "this file is an older copy, so it joins as a new disk");
        self.close();
        self.fence = None;
        let first = self.superblock.first_id();
        self.superblock = Superblock { namespace: id, first, former, mount: None, ..self.superblock.clone() };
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
            self.trials.verification = Some(Verification { token, entries: entries.collect() });
        } else {
            self.say_described(token, copies.0.into_iter());
        }
    }

    pub(crate) fn verified(&mut self, Verification { token, entries }: Verification) {
        self.say_described(token, entries.iter().map(|entry| entry.generation));
    }

    fn say_described(&mut self, token: u64, copies: impl Iterator<Item = ExtentGeneration>) {
        let copies = copies.filter_map(|copy| self.copies.describe(copy)).collect();
        self.send(NodeMessage::Described(Described { token, former: self.superblock.former, copies }));
    }
}

impl Superblock {
    /// The id that the file was formatted with, which seeds its index's checksums.
    pub fn first_id(&self) -> NamespaceId {
        if self.first == NamespaceId::default() { self.namespace } else { self.first }
    }
}
