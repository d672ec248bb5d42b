//! Disks whose records some log would serve without hearing any of today's witnesses.
//!
//! That is a log from before version 4, which may have gone on with other disks altogether, or one with
//! a [blank](crate::Panel::blank) panel. It serves a record only once the record's own disk has mounted, and so has
//! shown its mark. So that disk is the one witness that it is sure to hear.
//!
//! Invariant: while a disk has stored no mark that every such log lacks, no key that it has held is given another value,
//! or said to have none.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{NamespaceId, TenantId};

use crate::{Catalog, Doubts, Mounted, Name, Panel};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Unaware {
    /// Each with the position that it must store.
    disks: BTreeMap<NamespaceId, u64>,
    /// The copies that have gone from those disks. Each takes the place of a record, and is smaller. Under a blank panel more
    /// can be saved and go, but only until too many are [unwitnessed](crate::Unwitnessed).
    ended: BTreeSet<(Name, NamespaceId)>,
}

impl Unaware {
    /// Each with the position that it must store.
    pub fn disks(&self) -> impl Iterator<Item = (NamespaceId, u64)> {
        self.disks.iter().map(|(&disk, &position)| (disk, position))
    }

    pub fn contains(&self, disk: NamespaceId) -> bool {
        self.disks.contains_key(&disk)
    }

    pub(crate) fn remove(&mut self, disks: &[NamespaceId]) {
        let before = self.disks.len();
        disks.iter().for_each(|disk| _ = self.disks.remove(disk));
        if self.disks.len() < before {
            self.ended.retain(|(_, disk)| self.disks.contains_key(disk));
        }
    }

    fn ended_on(&self, name: Name) -> impl Iterator<Item = NamespaceId> {
        self.ended.range((name, 0.into())..=(name, u128::MAX.into())).map(|&(_, disk)| disk)
    }
}

impl Doubts {
    /// Whether the nodes' panel is blank, or this owner's. If so, each of its disks is unaware, and none can cease to be.
    pub fn is_blank_for(&self, owner: Option<TenantId>) -> bool {
        let is_blank = |owner| self.seats.get(&owner).is_some_and(|seats| seats.panels().any(Panel::is_blank));
        is_blank(None) || owner.is_some() && is_blank(owner)
    }

    /// A copy of this key has gone from a disk that is not being forgotten.
    pub(crate) fn copy_ended(&mut self, name: Name, &Mounted { id: disk, owner, .. }: &Mounted) {
        if self.unaware.contains(disk) || self.is_blank_for(owner) {
            let Unaware { disks, ended } = &mut self.unaware;
            disks.entry(disk).or_insert(u64::MAX);
            ended.insert((name, disk));
        }
    }
}

impl Catalog {
    /// Call in the first command that no such log has. It takes in those of the owners' disks that hold anything, or have.
    pub(crate) fn await_holders(&mut self, is_covered: impl Fn(Option<TenantId>) -> bool) {
        let unaware = &mut self.doubts.unaware;
        for namespace in self.namespaces.iter().flatten().filter(|it| is_covered(it.mounted.owner)) {
            if !namespace.mounted.forgetting && (namespace.usage.records > 0 || unaware.contains(namespace.mounted.id))
            {
                unaware.disks.insert(namespace.mounted.id, self.position);
            }
        }
    }

    /// The unaware disks that hold this key, or have held it.
    pub fn unaware_holders(&self, name: Name) -> Vec<NamespaceId> {
        let doubts @ Doubts { unaware, .. } = &self.doubts;
        if unaware.disks.is_empty() && !doubts.is_blank_for(Some(name.tenant)) {
            return Vec::new();
        }
        let holding = self.copies(name).map(|slot| &self.namespace(self.namespace_of(slot)).mounted);
        let holding = holding.filter(|disk| unaware.contains(disk.id) || doubts.is_blank_for(disk.owner));
        holding.map(|disk| disk.id).chain(unaware.ended_on(name)).collect()
    }

    /// The unaware disks that a mark would make aware, each with the position that it must store.
    pub fn awaited_disks(&self) -> impl Iterator<Item = (NamespaceId, u64)> {
        let is_awaited = |disk| self.kept_disk(disk).is_some_and(|it| !self.doubts.is_blank_for(it.owner));
        self.doubts.unaware.disks().filter(move |&(disk, _)| is_awaited(disk))
    }

    /// The unaware disks that may hold any of this tenant's keys.
    pub fn unaware_of(&self, tenant: TenantId) -> Vec<NamespaceId> {
        let may_hold = |&disk: &_| self.kept_disk(disk).is_some_and(|it| it.owner.is_none_or(|owner| owner == tenant));
        self.doubts.unaware.disks.keys().copied().filter(may_hold).collect()
    }
}
