//! What has changed in the catalog since some position, to be stored beside a snapshot of that position.
//!
//! Replaying a put takes a microsecond of one thread, and millions lie between two snapshots. An increment holds their
//! outcome instead, which a start merges into the snapshot disk by disk, on all threads.
//!
//! Its contents are all that a [snapshot](crate::image) has before its first namespace, with only the pins that changed, a list of every [`Mounted`], how
//! far the policy's clock has moved, and a count of disks. Each disk then has its id, the generations of the records
//! that left it, from version 4 to 7 those of the records that were pinned, since version 5 those that came to
//! [have lost a copy](Record::has_lost_copy), since version 6 those that ceased to, and [sections](crate::section) of the records that came, ended by a count of zero.
//! Since version 9 the names of the runs that ended follow, and the [tables](crate::tables) of those that came or changed.
//!
//! Invariant: a disk never has two records of one generation, so a generation says which record has left. It may come back
//! if it is adopted or renewed, so an increment's removals bear only on the records from before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Extent, ExtentGeneration, Few, NamespaceId};
use rustc_hash::FxHashMap;

use crate::{
    Catalog, Change, Image, Mounted, Name, NamespaceNumber, Paged, Record, Slot,
    load::Preamble,
    pins::StoredPin,
    rows::PAGE_RECORDS,
    runs::{RunChanges, StoredRuns},
    section::{self, SECTION_PAGES, Section},
};

/// Follows a catalog's changes.
pub struct Recorder {
    /// By namespace number. A disk's last record may leave with the disk itself, and its id would then be gone.
    ids: Vec<NamespaceId>,
    added: Paged<Added>,
    /// Each with how many had been added before it left.
    removed: Paged<(NamespaceId, ExtentGeneration, usize)>,
    /// The keys whose pins have changed, as often as they did. The thread that writes them sorts them.
    pins: Paged<Name>,
    /// Whether each has lost a copy now, of those for which that may have changed.
    lost_copy: BTreeMap<NamespaceId, BTreeMap<ExtentGeneration, bool>>,
    runs: RunChanges,
}

struct Added {
    home: NamespaceId,
    slot: Slot,
    record: Record,
    extents: Few<Extent>,
}

/// To be written on any thread.
pub struct Increment {
    changes: Recorder,
    /// All but the records, as it was after those changes.
    rest: Image,
}

impl Recorder {
    /// It must see every change to this catalog from now on.
    pub fn new(catalog: &Catalog) -> Self {
        let ids = catalog.namespaces.iter().map(|it| it.as_ref().map(|it| it.mounted.id).unwrap_or_default());
        Self {
            ids: ids.collect(),
            added: Paged::default(),
            removed: Paged::default(),
            pins: Paged::default(),
            lost_copy: BTreeMap::new(),
            runs: RunChanges::default(),
        }
    }

    /// Call before the next command is applied.
    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, change: &Change) {
        self.runs.observe(catalog, change);
        let id = |number: NamespaceNumber| self.ids[number.0 as usize];
        match *change {
            Change::Inserted { slot, .. } | Change::Renewed(slot) => {
                let (home, record) = (id(catalog.namespace_of(slot)), *catalog.record(slot));
                // A renewed record takes the place of its earlier self.
                if matches!(change, Change::Renewed(_)) {
                    self.removed.push((home, record.generation, self.added.len()));
                }
                self.added.push(Added { home, slot, record, extents: catalog.extents(slot).collect() });
            }
            Change::Removed(ref removal) => {
                // A record that takes the place of its own generation is added just before that leaves.
                let mut others = catalog.copies_in(removal.record.tenant, removal.record.key);
                let is_replaced = removal.survivor.is_some()
                    && others.any(|other| {
                        catalog.namespace_of(other) == removal.namespace
                            && catalog.record(other).generation == removal.record.generation
                    });
                let added_before = self.added.len() - usize::from(is_replaced);
                self.removed.push((id(removal.namespace), removal.record.generation, added_before));
                if removal.may_flag_others() {
                    for slot in catalog.copies_in(removal.record.tenant, removal.record.key) {
                        self.lost_copy
                            .entry(id(catalog.namespace_of(slot)))
                            .or_default()
                            .insert(catalog.record(slot).generation, catalog.record(slot).has_lost_copy());
                    }
                }
            }
            Change::Pin(name) => self.pins.push(name),
            Change::Mounted(number) => {
                self.ids.resize(catalog.namespaces.len(), NamespaceId::default());
                self.ids[number.0 as usize] = catalog.namespace(number).mounted.id;
            }
            _ => {}
        }
    }

    pub fn finish(self, catalog: &Catalog) -> Increment {
        Increment { changes: self, rest: catalog.image_without_records() }
    }
}

impl Increment {
    /// `rank` is what the eviction policy knows of a record, and `ticks` is how far its clock moved during the changes.
    pub fn write(self, out: &mut impl Write, ticks: u32, rank: impl Fn(Slot) -> u32) -> io::Result<()> {
        let mut disks = BTreeMap::<NamespaceId, (FxHashMap<ExtentGeneration, usize>, Vec<&Added>)>::new();
        disks.extend(self.changes.lost_copy.keys().map(|&home| (home, Default::default())));
        for &(home, generation, added_before) in self.changes.removed.iter() {
            disks.entry(home).or_default().0.insert(generation, added_before);
        }
        for (at, added) in self.changes.added.iter().enumerate() {
            let (removed, staying) = disks.entry(added.home).or_default();
            if removed.get(&added.record.generation).is_none_or(|&added_before| added_before <= at) {
                staying.push(added);
            }
        }

        self.rest.write_preamble(out)?;
        let pinned = BTreeSet::from_iter(self.changes.pins.iter());
        Vec::from_iter(pinned.into_iter().map(|&name| (name, StoredPin(self.rest.pins.get(name).copied()))))
            .serialize(out)?;
        let mounts = Vec::from_iter(self.rest.namespaces.iter().map(|frozen| &frozen.mounted));
        (mounts, ticks, disks.len() as u32).serialize(out)?;
        for (id, (removed, added)) in disks {
            let flags = || self.changes.lost_copy.get(&id).into_iter().flatten();
            let [lost_copy, without_lost_copy] =
                [true, false].map(|flag| Vec::from_iter(flags().filter(|it| *it.1 == flag).map(|it| it.0)));
            (id, Vec::from_iter(removed.into_keys()), lost_copy, without_lost_copy).serialize(out)?;
            for rows in added.chunks(SECTION_PAGES * PAGE_RECORDS) {
                let records = rows.iter().map(|row| (&row.record, row.extents.iter().copied(), rank(row.slot)));
                out.write_all(&section::encode(self.rest.version(), rows.len(), records))?;
            }
            0u32.serialize(out)?;
        }
        self.changes.runs.write(out)
    }
}

/// An increment that has been read back. Its records are not checked yet.
pub struct StoredIncrement {
    pub(crate) preamble: Preamble,
    pub(crate) mounts: Vec<Mounted>,
    pub(crate) ticks: u32,
    pub(crate) disks: Vec<DiskChanges>,
    pub(crate) runs: StoredRuns,
}

pub(crate) struct DiskChanges {
    pub id: NamespaceId,
    pub removed: Vec<ExtentGeneration>,
    pub pinned: Vec<ExtentGeneration>,
    pub lost_copy: Vec<ExtentGeneration>,
    pub without_lost_copy: Vec<ExtentGeneration>,
    pub added: Vec<Section>,
}

impl StoredIncrement {
    pub fn read(input: &mut impl Read) -> io::Result<Self> {
        let preamble = Preamble::read(input)?;
        let (mounts, ticks, count): (_, _, u32) = BorshDeserialize::deserialize_reader(input)?;
        let mut disks = Vec::new();
        for _ in 0..count {
            let (id, removed) = BorshDeserialize::deserialize_reader(input)?;
            let pinned = crate::legacy::read_if((6..8).contains(&preamble.version), input)?;
            let lost_copy = crate::legacy::read_if(preamble.version >= 6, input)?;
            let without_lost_copy = crate::legacy::read_if(preamble.version >= 6, input)?;
            let mut added = Vec::new();
            while let Some(section) = Section::read(input, preamble.version)? {
                added.push(section);
            }
            disks.push(DiskChanges { id, removed, pinned, lost_copy, without_lost_copy, added });
        }
        let runs = crate::legacy::read_if(preamble.version >= 9, input)?;
        Ok(Self { preamble, mounts, ticks, disks, runs })
    }
}
