//! The records whose copies their disks can't produce.
//!
//! No read error proves that a copy is gone, since the drive may recover. Nor does damage, since the drive may be a clone
//! whose original is intact. So the record stays and keeps its range, no lookup names it, and a put replaces it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{ExtentGeneration, NamespaceId};

use crate::{Catalog, Change, CopyName, NamespaceNumber, Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Absence {
    /// The drive fails to read it, or its index entry. Its key is unavailable.
    Unreadable,
    /// Only in the data of 6b3d1a5, until the next mount: another file of the disk may hold it.
    Lacking,
    /// It was its object's last copy in service when its node found it corrupt or missing. Its key is a miss, until a report
    /// lists the copy again. Since [`Level::ONE_HISTORY`](kvkeep_protocol::Level::ONE_HISTORY).
    Damaged,
}

impl Absence {
    const ALL: [Self; 3] = [Self::Unreadable, Self::Lacking, Self::Damaged];
}

/// Snapshots share it until it changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Absences(pub Arc<BTreeMap<NamespaceId, AbsentCopies>>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AbsentCopies {
    unreadable: BTreeSet<ExtentGeneration>,
    lacking: BTreeSet<ExtentGeneration>,
    /// A snapshot has these apart, since earlier versions lack them.
    #[borsh(skip)]
    damaged: BTreeSet<ExtentGeneration>,
    /// Their live blocks.
    #[borsh(skip)]
    damaged_blocks: u64,
}

impl AbsentCopies {
    fn of(&self, absence: Absence) -> &BTreeSet<ExtentGeneration> {
        [&self.unreadable, &self.lacking, &self.damaged][absence as usize]
    }

    fn all_mut(&mut self) -> [&mut BTreeSet<ExtentGeneration>; 3] {
        [&mut self.unreadable, &mut self.lacking, &mut self.damaged]
    }
}

impl Absences {
    /// The first version of a snapshot that lists damaged copies.
    pub const DAMAGE_VERSION: u8 = 12;

    pub fn write_damaged(&self, out: &mut impl io::Write) -> io::Result<()> {
        self.0.values().try_for_each(|copies| (&copies.damaged, copies.damaged_blocks).serialize(out))
    }

    pub fn read_damaged(&mut self, input: &mut impl io::Read) -> io::Result<()> {
        for copies in Arc::make_mut(&mut self.0).values_mut() {
            (copies.damaged, copies.damaged_blocks) = BorshDeserialize::deserialize_reader(input)?;
        }
        Ok(())
    }

    fn get(&self, disk: NamespaceId, copy: ExtentGeneration) -> Option<Absence> {
        let copies = self.0.get(&disk)?;
        Absence::ALL.into_iter().find(|&absence| copies.of(absence).contains(&copy))
    }

    pub fn set(&mut self, disk: NamespaceId, copy: ExtentGeneration, live_blocks: u64, absence: Option<Absence>) {
        if self.get(disk, copy) == absence {
            return;
        }
        let copies = Arc::make_mut(&mut self.0).entry(disk).or_default();
        if absence == Some(Absence::Damaged) {
            copies.damaged_blocks += live_blocks;
        } else if copies.damaged.contains(&copy) {
            copies.damaged_blocks -= live_blocks;
        }
        let mut sets = copies.all_mut();
        sets.iter_mut().for_each(|set| _ = set.remove(&copy));
        if let Some(absence) = absence {
            sets[absence as usize].insert(copy);
        } else if sets.iter().all(|set| set.is_empty()) {
            Arc::make_mut(&mut self.0).remove(&disk);
        }
    }

    /// A new mount tries each copy again, but for the damaged ones. Its report decides on those.
    pub fn mounted(&mut self, disk: NamespaceId) {
        if self.0.contains_key(&disk) {
            let disks = Arc::make_mut(&mut self.0);
            let rest = disks.remove(&disk).filter(|copies| !copies.damaged.is_empty());
            let (unreadable, lacking) = Default::default();
            disks.extend(rest.map(|rest| (disk, AbsentCopies { unreadable, lacking, ..rest })));
        }
    }
}

impl Catalog {
    /// Every lookup, on any master, must ask this before it names a record.
    #[inline]
    pub fn absence(&self, slot: Slot) -> Option<Absence> {
        if self.absences.0.is_empty() {
            return None;
        }
        self.absences.get(self.namespace(self.namespace_of(slot)).mounted.id, self.record(slot).generation)
    }

    pub fn count_absent(&self, disk: NamespaceId, absence: Absence) -> u64 {
        self.absences.0.get(&disk).map_or(0, |copies| copies.of(absence).len() as u64)
    }

    /// The live blocks of a disk's damaged copies, or of every disk's.
    pub fn damaged_blocks(&self, disk: Option<NamespaceId>) -> u64 {
        match disk {
            Some(disk) => self.absences.0.get(&disk).map_or(0, |copies| copies.damaged_blocks),
            None => self.absences.0.values().map(|copies| copies.damaged_blocks).sum(),
        }
    }

    /// One block of the run that this record holds has ended.
    pub(crate) fn count_ended_block(&mut self, slot: Slot) {
        if self.absence(slot) == Some(Absence::Damaged) {
            let disk = self.namespace(self.namespace_of(slot)).mounted.id;
            Arc::make_mut(&mut self.absences.0).entry(disk).or_default().damaged_blocks -= 1;
        }
    }

    /// The disk's copies that are absent in this way.
    pub fn absent(&self, disk: NamespaceId, absence: Absence) -> impl Iterator<Item = ExtentGeneration> {
        self.absences.0.get(&disk).into_iter().flat_map(move |copies| copies.of(absence)).copied()
    }

    /// The record of this copy, if the disk still has one.
    pub fn find_copy(&self, home: NamespaceNumber, named: CopyName) -> Option<Slot> {
        let is_named = |&slot: &Slot| self.namespace_of(slot) == home && self.record(slot).copy_id() == named.copy;
        self.copies(named.name).find(is_named)
    }

    pub(crate) fn set_absence(
        &mut self,
        home: NamespaceNumber,
        named: CopyName,
        absence: Option<Absence>,
        changes: &mut Vec<Change>,
    ) {
        let Some(slot) = self.find_copy(home, named) else { return };
        let absence = if self.record(slot).has_no_room() { Some(Absence::Lacking) } else { absence };
        if self.absence(slot) != absence {
            let live_blocks = self.record(slot).blocks() - self.dead_blocks(self.record(slot));
            self.absences.set(self.namespace(home).mounted.id, named.copy.generation, live_blocks, absence);
            changes.push(Change::AbsenceSet(named.name));
        }
    }
}
