//! What a node does for a file that may be an older copy: it says how new the file is, takes a new id if that is behind,
//! and describes or verifies the copies that the primary has no record of.

use kvkeep_protocol::{
    ExtentGeneration, Generations, NamespaceId,
    limits::REPORT_PAGE,
    mount::{Described, Newest, NodeMessage},
    probe,
};
use twox_hash::XxHash3_64;

use crate::{
    BUFFER_BYTES, Disk, Node,
    audit::is_intact,
    copies::Copies,
    index::Entry,
    superblock::{BEFORE_ANY_GRANT, Superblock},
};

/// What a file that has just been opened holds of the latest writes. Damage must not pass for age, so whatever it may
/// have hit counts as held, from now on. That ends at the newest write that the file shows: a needless new id loses nothing,
/// and a backup that kept its id would cost the original its later objects.
pub(crate) fn newest(superblock: &mut Superblock, copies: &Copies) -> Newest {
    let is_damaged = copies.damaged_at_start > 0;
    let is_recorded = superblock.newest.max(superblock.whole_through) != ExtentGeneration(0);
    superblock.newest = superblock.newest.max(copies.newest());
    if is_damaged || superblock.whole_through == ExtentGeneration(0) {
        superblock.whole_through = superblock.whole_through.max(superblock.newest).max(BEFORE_ANY_GRANT);
    }
    // Before version 3 only the index knew.
    if is_damaged && !is_recorded {
        return Newest::default();
    }
    let (mut whole_through, mut later) = (superblock.whole_through, copies.above(superblock.whole_through));
    let too_many = later.len().saturating_sub(REPORT_PAGE);
    let unbroken = later.iter().zip(1..).take_while(|(copy, step)| copy.0 == whole_through.0.saturating_add(*step));
    whole_through = later.drain(..unbroken.count().max(too_many)).next_back().unwrap_or(whole_through);
    Newest { whole_through: Some(whole_through), later: Generations(later), mount: None }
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
            self.note_whole_through(ExtentGeneration(oldest.0.saturating_sub(1)));
        }
    }

    pub(crate) fn note_whole_through(&mut self, generation: ExtentGeneration) {
        self.superblock.whole_through = self.superblock.whole_through.max(generation);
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
