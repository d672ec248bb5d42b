//! The state that 6b3d1a5 kept about its witnesses, and how its commands changed that.
//!
//! Invariant: a replay refuses exactly the puts and copies that 6b3d1a5 refused. One master may replay an entry whose outcome
//! another has from a snapshot, so none of these rules may change.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, ExtentGeneration, NamespaceId, TenantId};

use super::witnesses::{CallV7, OutcomeV7, Owner, PanelV7, SeatsV7};
use crate::{Catalog, Mounted, Name, Slot, Unwitnessed};

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OldDoubts {
    pub(super) calls: Vec<CallV7>,
    pub(super) seats: BTreeMap<Owner, SeatsV7>,
    /// A lender's copy that was granted below its tenant's bound is early: only lenders witnessed it.
    pub(super) early_bounds: BTreeMap<TenantId, ExtentGeneration>,
    pub(super) early_ended: Unwitnessed,
    /// The disks that had to store a mark before a key that they held, or had held, could be put again.
    pub(super) unaware: BTreeSet<NamespaceId>,
    pub(super) unaware_ended: BTreeSet<(Name, NamespaceId)>,
}

impl OldDoubts {
    pub(crate) fn has_seats(&self) -> bool {
        !self.seats.is_empty()
    }

    pub(crate) fn saved(&mut self, name: Name) {
        self.early_ended.saved(name, &[name.key]);
    }

    pub(crate) fn removed(&mut self, name: Name, disk: &Mounted, granted: ExtentGeneration, is_last: bool, at: u64) {
        if !disk.forgetting && self.is_unaware(disk) {
            self.unaware.insert(disk.id);
            self.unaware_ended.insert((name, disk.id));
        }
        if is_last && self.is_early(disk.owner, granted) {
            self.early_ended.emptied(name.tenant, &[name.key], at, at);
        }
    }

    pub(crate) fn vacate(&mut self, disk: NamespaceId) {
        self.make_aware(&[disk]);
        for SeatsV7 { sitting, leaving } in self.seats.values_mut() {
            leaving.iter_mut().map(|(panel, _)| panel).chain([sitting]).for_each(|panel| panel.vacate(disk));
        }
    }

    pub(super) fn make_aware(&mut self, disks: &[NamespaceId]) {
        self.unaware.retain(|disk| !disks.contains(disk));
        self.unaware_ended.retain(|(_, disk)| !disks.contains(disk));
    }

    pub(super) fn seat(&mut self, owner: Owner, sitting: &PanelV7, position: u64) {
        let leaving = match self.seats.get(&owner) {
            None if !sitting.0.is_empty() => None,
            Some(SeatsV7 { sitting, leaving: None }) => Some((sitting.clone(), position)),
            _ => return,
        };
        self.seats.insert(owner, SeatsV7 { sitting: sitting.clone(), leaving });
    }

    pub(super) fn called(&mut self, owner: Owner, through: Epoch, outcome: OutcomeV7) {
        let Some(at) = self.calls.iter().position(|call| (call.owner, call.through) == (owner, through)) else {
            return;
        };
        match outcome {
            OutcomeV7::Stalled => self.calls[at].is_stalled = true,
            _ => _ = self.calls.remove(at),
        }
    }

    pub(super) fn narrow(
        &mut self,
        tenant: TenantId,
        below: ExtentGeneration,
        unwitnessed: &Unwitnessed,
        at: u64,
        hash_seed: u64,
    ) {
        if self.both_sit(tenant) && !self.early_bounds.contains_key(&tenant) {
            self.early_bounds.insert(tenant, below);
            self.early_ended.copy_from(unwitnessed, tenant, at, hash_seed);
        }
    }

    fn both_sit(&self, tenant: TenantId) -> bool {
        self.seats.contains_key(&None) && self.seats.contains_key(&Some(tenant))
    }

    fn is_early(&self, lender: Owner, granted: ExtentGeneration) -> bool {
        lender.and_then(|it| self.early_bounds.get(&it)).is_some_and(|&bound| granted < bound)
    }

    fn is_blank_for(&self, owner: Owner) -> bool {
        let is_blank = |owner| self.seats.get(&owner).is_some_and(|seats| seats.panels().any(PanelV7::is_blank));
        is_blank(None) || is_blank(owner)
    }

    fn is_unaware(&self, disk: &Mounted) -> bool {
        self.unaware.contains(&disk.id) || self.is_blank_for(disk.owner)
    }

    fn calls_about(&self, tenant: TenantId, granted: ExtentGeneration) -> impl Iterator<Item = &CallV7> {
        self.calls.iter().filter(move |call| call.is_about(granted) && call.owner.is_none_or(|it| it == tenant))
    }
}

impl Catalog {
    pub(crate) fn old_release_refused_put(&self, name: Name) -> bool {
        self.doubts.old.as_ref().is_some_and(|old| {
            self.copies(name).any(|slot| old.is_unaware(self.disk_of(slot)))
                || old.unaware_ended.range((name, 0.into())..=(name, u128::MAX.into())).next().is_some()
        })
    }

    pub(crate) fn old_release_refused_copy(&self, slot: Slot) -> bool {
        self.doubts.old.as_ref().is_some_and(|old| {
            let (name, granted) = (self.name_of(slot), self.record(slot).generation);
            old.early_ended.withholds(name)
                || old.calls_about(name.tenant, granted).next().is_some()
                || old.is_early(self.disk_of(slot).owner, granted)
        })
    }

    /// Some doubt that bore on the record would have borne less on a copy of this generation, on this owner's disk.
    pub(crate) fn old_release_refused_adoption(&self, slot: Slot, generation: ExtentGeneration, owner: Owner) -> bool {
        self.doubts.old.as_ref().is_some_and(|old| {
            let (own, granted) = (self.disk_of(slot).owner, self.record(slot).generation);
            let escapes = |call: &CallV7| !call.is_about(generation) || call.covers(own) && !call.covers(owner);
            old.calls_about(self.name_of(slot).tenant, granted).any(escapes)
                || old.is_early(own, granted) && !(owner == own && old.is_early(own, generation))
        })
    }

    fn disk_of(&self, slot: Slot) -> &Mounted {
        &self.namespace(self.namespace_of(slot)).mounted
    }

    pub(super) fn old_await_holders(&self, old: &mut OldDoubts, is_covered: impl Fn(Owner) -> bool) {
        let holders = self.namespaces().filter(|(_, it)| it.usage.records > 0).map(|(_, it)| &it.mounted);
        old.unaware.extend(holders.filter(|disk| !disk.forgetting && is_covered(disk.owner)).map(|disk| disk.id));
    }

    fn old_needs_panel(&self, old: &OldDoubts, owner: Owner) -> bool {
        let Some(tenant) = owner else {
            return self.namespaces().any(|(_, it)| it.mounted.owner.is_none() && !it.mounted.forgetting);
        };
        !old.seats.contains_key(&None) && self.tenant_number(tenant).is_some_and(|it| self.tenant(it).records > 0)
    }

    pub(super) fn old_retire(&mut self, old: &mut OldDoubts, owner: Owner) {
        let was_blank = old.is_blank_for(owner);
        match old.seats.get_mut(&owner) {
            Some(seats) if !seats.sitting.0.is_empty() => seats.leaving = None,
            _ => _ = old.seats.remove(&owner),
        }
        if was_blank && !old.is_blank_for(owner) {
            self.old_await_holders(old, |disk_owner| owner.is_none() || disk_owner == owner);
        }
        if old.seats.contains_key(&owner) {
            return;
        }
        for tenant in Vec::from_iter(old.early_bounds.keys().copied().filter(|&tenant| !old.both_sit(tenant))) {
            if old.seats.contains_key(&Some(tenant)) {
                self.doubts.unwitnessed.copy_from(&old.early_ended, tenant, self.position, self.hash_seed);
            }
            old.early_bounds.remove(&tenant);
            old.early_ended.witnessed_for(tenant, u64::MAX);
        }
        let tenants = self.tenants.iter().filter(|_| owner.is_none()).map(|tenant| Some(tenant.id));
        for next in [owner].into_iter().chain(tenants) {
            if self.old_needs_panel(old, next) && !old.seats.contains_key(&next) {
                let mut sitting = PanelV7(BTreeSet::new());
                sitting.add_vacant_seat();
                old.seats.insert(next, SeatsV7 { sitting, leaving: None });
            }
        }
    }

    pub(super) fn old_doubt(&self, old: &mut OldDoubts) {
        self.old_call_witnesses(old);
        for call in old.calls.iter_mut().filter(|call| call.through == self.epoch()) {
            let holders = self.namespaces().filter(|(_, it)| it.usage.records > 0).map(|(_, it)| &it.mounted);
            call.holders = Some(holders.filter(|it| call.covers(it.owner)).map(|it| it.id).collect());
            call.early_below = call.owner.and_then(|tenant| old.early_bounds.get(&tenant).copied());
        }
        if !old.has_seats() {
            self.old_owners().into_iter().for_each(|owner| self.old_seat_own_disks(old, owner));
            if !old.seats.contains_key(&None) {
                self.old_await_holders(old, |owner| owner.is_some());
            }
        }
    }

    fn old_owners(&self) -> BTreeSet<Owner> {
        self.namespaces().map(|(_, it)| it.mounted.owner).collect()
    }

    pub(super) fn old_call_witnesses(&self, old: &mut OldDoubts) {
        let mut owners = BTreeSet::from_iter(old.seats.keys().copied());
        if !owners.contains(&None) {
            owners.extend(self.old_owners());
        }
        for owner in owners.into_iter().filter(|_| self.records > 0) {
            let sat_together = |seats: &SeatsV7| matches!(seats.leaving, Some((_, 0)));
            let seated = old.seats.get(&owner).into_iter().flat_map(|it| it.panels().skip(sat_together(it).into()));
            let panels = Vec::from_iter(seated.flat_map(|panel| panel.to_be_heard(owner)));
            old.calls.retain(|earlier| (earlier.owner, &earlier.panels) != (owner, &panels));
            old.calls.push(CallV7 { owner, through: self.epoch(), panels, ..CallV7::default() });
        }
    }

    /// A log that named no witnesses got its own disks as such: those in service as one panel, and all as another.
    fn old_seat_own_disks(&self, old: &mut OldDoubts, owner: Owner) {
        let expected = self.old_expected(owner);
        let in_service = || expected.iter().filter(|disk| !disk.is_dormant());
        let hosts = BTreeSet::from_iter(in_service().map(|it| &it.disk.host)).len();
        let all = PanelV7(expected.iter().map(|disk| disk.id).collect());
        let is_enough = hosts >= if owner.is_none() { 3 } else { 1 };
        let sitting = if is_enough { PanelV7(in_service().map(|disk| disk.id).collect()) } else { all.clone() };
        if sitting.0.is_empty() || !self.old_needs_panel(old, owner) {
            return;
        }
        let wider = (all != sitting).then_some(all);
        for call in old.calls.iter_mut().filter(|call| call.owner == owner && call.panels.is_empty()) {
            call.panels.extend(wider.iter().chain([&sitting]).cloned());
            call.is_either_enough = wider.is_some();
        }
        old.seats.insert(owner, SeatsV7 { sitting, leaving: wider.filter(|_| owner.is_none()).map(|all| (all, 0)) });
    }

    /// The owner's disks, but for dormant ones that were drained or replaced, and lenders that left a minute before the last.
    fn old_expected(&self, owner: Owner) -> Vec<&Mounted> {
        let owned = self.namespaces().map(|(_, it)| it).filter(|it| it.mounted.owner == owner);
        let kept = Vec::from_iter(owned.filter(|it| !it.mounted.forgetting));
        let mut latest = BTreeMap::new();
        for Mounted { disk, path, mount, .. } in kept.iter().map(|it| &it.mounted) {
            latest.entry((&disk.host, path)).and_modify(|it| *it = *mount.max(it)).or_insert(*mount);
        }
        let is_replaced = |it: &Mounted| latest[&(&it.disk.host, &it.path)] > it.mount;
        let has_left = |it: &Mounted, records| it.is_dormant() && (is_replaced(it) || it.draining && records == 0);
        let stay = kept.iter().filter(|it| !has_left(&it.mounted, it.usage.records));
        let mut disks = Vec::from_iter(stay.map(|it| &it.mounted));
        let last = disks.iter().filter_map(|disk| disk.dormant_since_unix_s).max().unwrap_or_default();
        disks.retain(|disk| owner.is_none() || disk.dormant_since_unix_s.is_none_or(|left_at| last - left_at <= 60));
        disks
    }
}
