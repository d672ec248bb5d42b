//! Dropping copies that their objects can do without. Spares go this way before anything is evicted.
//!
//! The state machine checks each drop again, and may void it. Until it has decided, the copy is a victim like any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use kvkeep_catalog::{Catalog, Cause, Command, CopyName, Name, NamespaceNumber, ObjectCommand, Removal, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, probe};
use kvkeep_space::spare_share;

use super::{Amount, Evictions};
use crate::{context::Context, primary::barriers::Barriers, ranking::Scope};

const LEAST_KEY: KeyDigest = KeyDigest([0; 16]);

#[derive(Default)]
pub(super) struct Surplus {
    /// The spares that this primary has made, in two orders.
    spares_by_name: BTreeSet<(Name, NamespaceNumber)>,
    /// With their footprints.
    spares_by_disk: BTreeMap<(NamespaceNumber, Name), u64>,
    spare_bytes: BTreeMap<NamespaceNumber, u64>,
    unbarred: Vec<(NamespaceNumber, CopyName)>,
    in_log: Barriers<Vec<(NamespaceNumber, CopyName)>>,
}

impl Surplus {
    /// Those from this name on.
    fn spares_from(&self, name: Name) -> impl Iterator<Item = (Name, NamespaceNumber)> {
        self.spares_by_name.range((name, NamespaceNumber(0))..).copied()
    }

    fn spare_of(&self, name: Name) -> Option<(Name, NamespaceNumber)> {
        self.spares_from(name).next().filter(|&(found, _)| found == name)
    }

    fn spare_in(&self, catalog: &Catalog, scope: Scope) -> Option<(Name, NamespaceNumber)> {
        match scope {
            Scope::Cluster => self.spares_by_name.first().copied(),
            Scope::Tenant(number) => {
                let tenant = catalog.tenant(number).id;
                self.spares_from(Name { tenant, key: LEAST_KEY }).next().filter(|(name, _)| name.tenant == tenant)
            }
            Scope::Namespace(disk) | Scope::TenantOn(disk, _) => {
                let least = Name { tenant: TenantId([0; 16]), key: LEAST_KEY };
                let (&(home, name), _) = self.spares_by_disk.range((disk, least)..).next()?;
                (home == disk).then_some((name, home))
            }
        }
    }

    fn unlist(&mut self, (name, home): (Name, NamespaceNumber)) {
        self.spares_by_name.remove(&(name, home));
        if let Some(bytes) = self.spares_by_disk.remove(&(home, name)) {
            self.spare_bytes.entry(home).and_modify(|sum| *sum -= bytes);
        }
    }

    pub(super) fn removed(&mut self, catalog: &Catalog, removal: &Removal) {
        if !self.spares_by_name.is_empty() {
            let name = Name { tenant: catalog.tenant(removal.record.tenant).id, key: removal.record.key };
            self.unlist((name, removal.namespace));
            while let Some(spare) = self.spare_of(name).filter(|_| !catalog.has_extra_copies(&removal.record)) {
                self.unlist(spare);
            }
        }
    }

    pub(super) fn end_batch(&mut self, cx: &mut Context) {
        if !self.unbarred.is_empty() {
            self.in_log.push(cx, mem::take(&mut self.unbarred));
        }
    }
}

impl Evictions {
    pub fn made_spare(&mut self, name: Name, home: NamespaceNumber, bytes: u64) {
        self.surplus.unlist((name, home));
        self.surplus.spares_by_name.insert((name, home));
        self.surplus.spares_by_disk.insert((home, name), bytes);
        *self.surplus.spare_bytes.entry(home).or_default() += bytes;
    }

    /// The bytes of the disk's spares that count as free. So they outlast eviction ahead of need, and nothing is evicted for them.
    pub fn borrowed_headroom(&self, catalog: &Catalog, disk: NamespaceNumber) -> u64 {
        let share = || spare_share(catalog.namespace(disk).mounted.disk.geometry.data.length);
        self.surplus.spare_bytes.get(&disk).map_or(0, |&bytes| bytes.min(share()))
    }

    pub fn has_spare(&self, name: Name) -> bool {
        self.surplus.spare_of(name).is_some()
    }

    pub fn is_spare(&self, name: Name, home: NamespaceNumber) -> bool {
        self.surplus.spares_by_name.contains(&(name, home))
    }

    /// The copy is to stay when nobody reads it.
    pub fn keep_spare(&mut self, name: Name, home: NamespaceNumber) {
        self.surplus.unlist((name, home));
    }

    /// Drops the copy if the others that `stay` are enough, and says whether it did.
    pub fn drop_surplus(&mut self, cx: &mut Context, slot: Slot, stays: impl Fn(Slot) -> bool) -> bool {
        let catalog = cx.catalog;
        let is_surplus = catalog.is_surplus(slot, |other| stays(other) && !self.victims.contains(&other));
        let Some((home, copy)) = is_surplus.then(|| self.mark_victim(catalog, slot)).flatten() else { return false };
        probe::reached("master: dropped a surplus copy");
        let namespace = catalog.namespace(home).mounted.id;
        cx.out.propose(&Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Surplus, copies: vec![copy] }));
        self.surplus.unbarred.push((home, copy));
        true
    }

    /// Drops the scope's spares until they free this much. Gives what is still missing.
    pub(super) fn drop_spares(&mut self, cx: &mut Context, scope: Scope, mut missing: Amount) -> Amount {
        while missing != Amount::NONE
            && let Some(spare) = self.surplus.spare_in(cx.catalog, scope)
        {
            missing = missing.less(self.drop_spare(cx, spare));
        }
        missing
    }

    /// Gives what the disk is still short of, beside the spares that stay in its headroom.
    pub(super) fn drop_spares_past_share(&mut self, cx: &mut Context, disk: NamespaceNumber, short: Amount) -> Amount {
        let borrowed = Amount { bytes: self.borrowed_headroom(cx.catalog, disk), extents: 0 };
        let (short, all) = (short.less(borrowed), self.surplus.spare_bytes.get(&disk).copied().unwrap_or(0));
        let wanted = Amount { bytes: short.bytes.min(all - borrowed.bytes), ..short };
        short.less(wanted).plus(self.drop_spares(cx, Scope::Namespace(disk), wanted))
    }

    /// Drops any one spare, if there is one.
    pub(super) fn drop_any_spare(&mut self, cx: &mut Context) -> bool {
        self.surplus.spare_in(cx.catalog, Scope::Cluster).map(|spare| self.drop_spare(cx, spare)).is_some()
    }

    /// Gives what that frees. A spare that its object has come to need stays, and is a spare no longer.
    fn drop_spare(&mut self, cx: &mut Context, (name, home): (Name, NamespaceNumber)) -> Amount {
        self.surplus.unlist((name, home));
        let catalog = cx.catalog;
        let slot = catalog.copies(name).find(|&slot| catalog.namespace_of(slot) == home);
        let dropped = slot.filter(|&slot| self.drop_surplus(cx, slot, |_| true));
        dropped.map_or(Amount::NONE, |slot| Amount::of(catalog.record(slot)))
    }

    /// Takes back the copies whose drop was void, if this barrier follows some. Gives their keys.
    pub fn passed(&mut self, cx: &mut Context, token: u64) -> Vec<Name> {
        let (catalog, mut kept) = (cx.catalog, Vec::new());
        for (home, CopyName { name, copy }) in self.surplus.in_log.passed(token).into_iter().flatten() {
            let is_it = |&slot: &Slot| catalog.namespace_of(slot) == home && catalog.record(slot).copy_id() == copy;
            if let Some(slot) = catalog.copies(name).find(is_it) {
                self.unmark_victim(slot, home, catalog.record(slot));
                cx.ranking.restore(slot);
                kept.push(name);
            }
        }
        kept
    }
}
