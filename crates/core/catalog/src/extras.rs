//! Which copies are extras: those that the primary made by itself, and may drop when their room is needed. No command depends on that.
//!
//! Invariant: an extra has a record, and its object has as many other copies as were asked for.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Bound,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Few, Level, NamespaceId, ObjectId};

use crate::{Amount, Catalog, Name, NamespaceNumber, Record, Slot, TenantNumber, holdings::Holdings};

/// The objects that have one on each disk. A snapshot shares these lists, so a change meanwhile copies only one disk's.
#[derive(Clone, Debug, Default)]
pub(crate) struct Extras(BTreeMap<NamespaceId, Arc<BTreeSet<Name>>>);

/// Their sums, in which each counts as one extent. They follow from the records.
#[derive(Debug, Default)]
pub(crate) struct ExtraSums {
    by_tenant: Holdings,
    by_disk: BTreeMap<NamespaceNumber, Amount>,
    all: Amount,
}

impl Extras {
    /// The first version of snapshots that has them.
    pub const VERSION: u8 = 11;

    fn iter(&self) -> impl Iterator<Item = (Name, NamespaceId)> {
        self.0.iter().flat_map(|(&disk, names)| names.iter().map(move |&name| (name, disk)))
    }

    fn has(&self, name: Name, disk: NamespaceId) -> bool {
        self.0.get(&disk).is_some_and(|names| names.contains(&name))
    }

    /// Says whether that is a change.
    fn set(&mut self, name: Name, disk: NamespaceId, on: bool) -> bool {
        let names = Arc::make_mut(self.0.entry(disk).or_default());
        let has_changed = if on { names.insert(name) } else { names.remove(&name) };
        if names.is_empty() {
            self.0.remove(&disk);
        }
        has_changed
    }
}

/// They are stored as one list, in any order.
impl BorshSerialize for Extras {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0.values().map(|names| names.len()).sum::<usize>() as u32).serialize(out)?;
        self.iter().try_for_each(|extra| extra.serialize(out))
    }
}

impl BorshDeserialize for Extras {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let mut by_disk = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..u32::deserialize_reader(input)? {
            let (name, disk): (Name, NamespaceId) = BorshDeserialize::deserialize_reader(input)?;
            by_disk.entry(disk).or_default().push(name);
        }
        Ok(Self(by_disk.into_iter().map(|(disk, names)| (disk, Arc::new(names.into_iter().collect()))).collect()))
    }
}

impl ExtraSums {
    fn count(&mut self, disk: NamespaceNumber, record: &Record, step: fn(Amount, Amount) -> Amount) {
        let amount = Amount { bytes: record.footprint(), extents: 1 };
        self.by_tenant.count(disk, record.tenant, amount, step);
        self.all = step(self.all, amount);
        let on_disk = step(self.by_disk.remove(&disk).unwrap_or_default(), amount);
        self.by_disk.extend((on_disk != Amount::NONE).then_some((disk, on_disk)));
    }
}

impl Catalog {
    /// Each one's object and disk.
    pub fn extras(&self) -> impl Iterator<Item = (Name, NamespaceId)> {
        self.extras.iter()
    }

    /// The objects that have one on this disk, in the order of their names.
    pub fn extras_within(
        &self,
        disk: NamespaceNumber,
        names: (Bound<Name>, Bound<Name>),
    ) -> impl Iterator<Item = Name> {
        self.extras.0.get(&self.namespace(disk).mounted.id).into_iter().flat_map(move |it| it.range(names)).copied()
    }

    pub fn is_extra(&self, slot: Slot) -> bool {
        self.extras.has(self.name_of(slot), self.namespace(self.namespace_of(slot)).mounted.id)
    }

    pub fn all_extras(&self) -> Amount {
        self.extra_sums.all
    }

    /// It leaves out the disks that have none.
    pub fn extras_by_disk(&self) -> &BTreeMap<NamespaceNumber, Amount> {
        &self.extra_sums.by_disk
    }

    pub fn extras_on(&self, disk: NamespaceNumber) -> Amount {
        self.extra_sums.by_disk.get(&disk).copied().unwrap_or_default()
    }

    pub fn extras_of(&self, tenant: TenantNumber) -> Amount {
        self.extra_sums.by_tenant.of(tenant)
    }

    pub fn extras_of_on(&self, tenant: TenantNumber, disk: NamespaceNumber) -> Amount {
        self.extra_sums.by_tenant.of_on(tenant, disk)
    }

    fn mark_extra(&mut self, disk: NamespaceNumber, name: Name, record: &Record, on: bool) -> bool {
        let has_changed = self.extras.set(name, self.namespace(disk).mounted.id, on);
        if has_changed {
            self.extra_sums.count(disk, record, if on { Amount::plus } else { Amount::less });
        }
        has_changed
    }

    pub(crate) fn set_extra(&mut self, name: Name, object: ObjectId, disk: NamespaceId, on: bool) -> Option<()> {
        let record = *self.holder(name).filter(|it| (it.key, it.object) == (name.key, object))?;
        let disk = self.namespace_number(disk).filter(|_| self.level() >= Level::SPARES)?;
        self.copies(name).find(|&slot| self.namespace_of(slot) == disk)?;
        self.mark_extra(disk, name, &record, on);
        self.review_extras(name, &record);
        Some(())
    }

    /// Call when an object that had more copies than it asked for has lost this one. Says whether that was an extra.
    /// One that has moved within its disk is still one.
    pub(crate) fn unmark_removed(&mut self, disk: NamespaceNumber, name: Name, gone: &Record) -> bool {
        let has_moved = self.copies(name).any(|slot| self.namespace_of(slot) == disk);
        let was_extra = !has_moved && self.mark_extra(disk, name, gone, false);
        self.review_extras(name, gone);
        was_extra
    }

    /// An extra takes the place of a copy that is gone. A node's does so first, since a lent disk leaves with its worker.
    fn review_extras(&mut self, name: Name, record: &Record) {
        let mounted = |disk| &self.namespace(disk).mounted;
        let mut disks =
            Few::from_iter(self.copies(name).filter(|&it| self.is_extra(it)).map(|it| self.namespace_of(it)));
        disks.sort_by_key(|&disk| (mounted(disk).owner.is_some(), mounted(disk).id));
        let missing = record.copies_asked().saturating_sub(self.copies(name).count() - disks.len());
        disks.iter().take(missing).for_each(|&disk| _ = self.mark_extra(disk, name, record, false));
        self.count_unasked(record);
    }

    /// For a catalog that has just been read from a snapshot.
    pub(crate) fn count_all_extras(&mut self) {
        for (name, id) in self.extras.clone().iter() {
            let slot = self.copies(name).find(|&slot| self.namespace(self.namespace_of(slot)).mounted.id == id);
            match slot {
                Some(slot) => self.extra_sums.count(self.namespace_of(slot), &{ *self.record(slot) }, Amount::plus),
                None => _ = self.extras.set(name, id, false),
            }
        }
    }
}
