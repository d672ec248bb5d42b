//! Taking back the room of [extra copies](crate::primary::copies::extras).
//!
//! A put that lacks room drops extras before it evicts. Eviction ahead of need leaves them most of a disk's headroom, and in a roomy
//! cache a [further share](kvkeep_eviction::ExtraShare). Quotas that divide the disks promise that space to objects, so there is none then.
//!
//! Invariants: past the headroom, an extra outlasts only its own tenant's objects. It stays while any copy that was asked for can't be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Included, Unbounded},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Slot};
use kvkeep_protocol::{
    KeyDigest, TenantId, Time,
    probe::{self, Guard},
};
use kvkeep_space::extras_headroom;
use rustc_hash::FxHashMap;

use super::{Amount, Evictions};
use crate::{context::Context, ranking::Scope};

/// The least promising of this many goes.
const SAMPLE: usize = 8;
/// An extra goes with that of the block before it, unless it promises this many times the hits, as when engines hold the head themselves.
const BETTER_BEHIND: f32 = 4.0;
/// Bounds the work of one drop.
const MOST_BEHIND: usize = 256;
/// How long a disk is not searched again, if its objects needed all of its extras.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ExtraRoom {
    /// The part of a full disk that they may keep beside its headroom.
    share: f64,
    /// The bytes on each disk whose drops are in the log.
    leaving: FxHashMap<NamespaceNumber, u64>,
    /// Where the search of each disk goes on, and that of the disks.
    hands: FxHashMap<NamespaceNumber, Name>,
    last_disk: Option<NamespaceNumber>,
    pub(super) resting: BTreeMap<NamespaceNumber, Time>,
    /// The nodes' disks that had more than they may keep, at the last census.
    overfull: Vec<NamespaceNumber>,
    /// The disks in trouble. Their objects' extras go last.
    shielded: BTreeSet<NamespaceNumber>,
}

#[derive(Clone, Copy)]
enum Whose {
    Anyones,
    Only(TenantId),
    AllBut(TenantId),
}

fn capacity(catalog: &Catalog, disk: NamespaceNumber) -> u64 {
    catalog.namespace(disk).mounted.disk.geometry.data.length
}

impl ExtraRoom {
    /// The drop of so many bytes has been decided.
    pub(super) fn left(&mut self, disk: NamespaceNumber, bytes: u64) {
        self.leaving.entry(disk).and_modify(|sum| *sum -= bytes);
    }

    fn staying(&self, catalog: &Catalog, disk: NamespaceNumber) -> u64 {
        let held = if self.resting.contains_key(&disk) { 0 } else { catalog.extras_on(disk).bytes };
        held.saturating_sub(self.leaving.get(&disk).copied().unwrap_or(0))
    }

    fn past_share(&self, catalog: &Catalog, disk: NamespaceNumber) -> u64 {
        let share = if catalog.namespace(disk).mounted.owner.is_none() { self.share } else { 0.0 };
        self.staying(catalog, disk).saturating_sub((capacity(catalog, disk) as f64 * share) as u64)
    }

    fn excess(&self, catalog: &Catalog, disk: NamespaceNumber) -> u64 {
        self.past_share(catalog, disk).saturating_sub(extras_headroom(capacity(catalog, disk)))
    }
}

impl Evictions {
    pub(super) fn review_extras(&mut self, cx: &Context) {
        let (catalog, room) = (cx.catalog, &mut self.extras);
        room.share = if self.shares.quotas_divide() { 0.0 } else { cx.ranking.misses.extra_share() };
        room.resting.retain(|_, &mut until| cx.now < until);
        let is_overfull = |&disk: &_| catalog.namespace(disk).mounted.owner.is_none() && room.excess(catalog, disk) > 0;
        room.overfull = catalog.extras_by_disk().keys().copied().filter(is_overfull).collect();
    }

    /// What the nodes keep of them when they are full.
    pub fn extra_room(&self, catalog: &Catalog) -> u64 {
        let nodes = catalog.namespaces().filter(|(_, it)| it.mounted.owner.is_none() && it.mounted.is_in_service());
        let bytes = nodes.map(|(disk, _)| capacity(catalog, disk)).sum();
        extras_headroom(bytes) + (bytes as f64 * self.extras.share) as u64
    }

    pub fn made_extra(&mut self, disk: NamespaceNumber) {
        self.extras.resting.remove(&disk);
    }

    pub fn shield_extras_of(&mut self, disks: BTreeSet<NamespaceNumber>) {
        self.extras.shielded = disks;
    }

    /// Whether some node gives up copies that no object needs, so that no other need evict.
    pub fn has_unneeded_copies(&self) -> bool {
        self.has_twins_on_nodes() || !self.extras.overfull.is_empty()
    }

    /// The bytes of the disk's extras that count as free. So they outlast eviction ahead of need, and nothing is evicted for them.
    pub fn borrowed_headroom(&self, catalog: &Catalog, disk: NamespaceNumber) -> u64 {
        self.extras.past_share(catalog, disk).min(extras_headroom(capacity(catalog, disk)))
    }

    /// Gives what the disk is still short of, beside the extras that it may keep.
    pub(super) fn drop_excess_extras(&mut self, cx: &mut Context, disk: NamespaceNumber, short: Amount) -> Amount {
        let short = short.less(Amount { bytes: self.borrowed_headroom(cx.catalog, disk), extents: 0 });
        let wanted = Amount { bytes: short.bytes.min(self.extras.excess(cx.catalog, disk)), ..short };
        short.less(wanted).plus(self.drop_extras(cx, Scope::Namespace(disk), wanted))
    }

    /// Drops one from any node that has more than it may keep. Gives what that frees.
    pub(super) fn drop_any_excess_extra(&mut self, cx: &mut Context) -> Option<Amount> {
        while let Some(disk) = self.extras.overfull.pop() {
            if cx.catalog.get_namespace(disk).is_some()
                && self.extras.excess(cx.catalog, disk) > 0
                && let Some(freed) = self.drop_extra_on(cx, disk, Whose::Anyones, f32::INFINITY)
            {
                self.extras.overfull.insert(0, disk);
                return Some(freed);
            }
        }
        None
    }

    /// Drops an extra in place of this victim of a disk, if other tenants' take more than its headroom. Says whether it did.
    pub(super) fn drop_extra_for(&mut self, cx: &mut Context, scope: Scope, victim: Slot) -> bool {
        let (Scope::Namespace(disk), catalog) = (scope, cx.catalog) else { return false };
        let tenant = catalog.record(victim).tenant;
        let of_others = self.extras.staying(catalog, disk).saturating_sub(catalog.extras_of_on(tenant, disk).bytes);
        of_others > 0
            && of_others > extras_headroom(capacity(catalog, disk))
            && !probe::broken(Guard::ExtrasSpareOtherTenants)
            && self.drop_extra_on(cx, disk, Whose::AllBut(catalog.tenant(tenant).id), f32::INFINITY).is_some()
    }

    /// Drops the scope's extras until they free this much. Gives what is still missing.
    pub fn drop_extras(&mut self, cx: &mut Context, scope: Scope, missing: Amount) -> Amount {
        self.drop_extras_below(cx, scope, missing, f32::INFINITY)
    }

    /// The same, until a sample has none that promises at most so many hits.
    pub fn drop_extras_below(&mut self, cx: &mut Context, scope: Scope, mut missing: Amount, worth: f32) -> Amount {
        while missing != Amount::NONE
            && let Some(freed) = self.drop_extra(cx, scope, worth)
        {
            missing = missing.less(freed);
        }
        missing
    }

    pub(super) fn drop_extra(&mut self, cx: &mut Context, scope: Scope, worth: f32) -> Option<Amount> {
        let catalog = cx.catalog;
        let tenant = match scope {
            Scope::Namespace(disk) | Scope::TenantOn(disk, _) => {
                return self.drop_extra_on(cx, disk, Whose::Anyones, worth);
            }
            Scope::Tenant(tenant) if catalog.extras_of(tenant) == Amount::NONE => return None,
            Scope::Tenant(tenant) => Some(tenant),
            Scope::Cluster => None,
        };
        let (all, after) = (catalog.extras_by_disk(), NamespaceNumber(self.extras.last_disk.map_or(0, |it| it.0 + 1)));
        let disks = all.range(after..).chain(all.range(..after)).map(|(&disk, _)| disk);
        let disks = disks.filter(|&disk| tenant.is_none_or(|it| catalog.extras_of_on(it, disk) != Amount::NONE));
        let whose = tenant.map_or(Whose::Anyones, |it| Whose::Only(catalog.tenant(it).id));
        disks.take(if worth.is_finite() { 1 } else { usize::MAX }).find_map(|disk| {
            self.extras.last_disk = Some(disk);
            self.drop_extra_on(cx, disk, whose, worth)
        })
    }

    /// Drops the least promising of the disk's next few, unless that is over `most_worth`. Gives what that frees.
    fn drop_extra_on(
        &mut self,
        cx: &mut Context,
        disk: NamespaceNumber,
        whose: Whose,
        most_worth: f32,
    ) -> Option<Amount> {
        let catalog = cx.catalog;
        if catalog.extras_on(disk) == Amount::NONE || self.extras.resting.contains_key(&disk) {
            return None;
        }
        let (first, last) = match whose {
            Whose::Only(tenant) => [0, 255].map(|byte| Included(Name { tenant, key: KeyDigest([byte; 16]) })).into(),
            Whose::Anyones | Whose::AllBut(_) => (Unbounded, Unbounded),
        };
        let hand = self.extras.hands.get(&disk).copied();
        let hand = hand.filter(|hand| !matches!(whose, Whose::Only(tenant) if tenant != hand.tenant));
        let names = catalog.extras_within(disk, (hand.map_or(first, Excluded), last));
        let names = names.chain(hand.into_iter().flat_map(|hand| catalog.extras_within(disk, (first, Included(hand)))));
        let slots = names
            .filter(|name| !matches!(whose, Whose::AllBut(tenant) if tenant == name.tenant))
            .filter_map(|name| catalog.copies(name).find(|&slot| catalog.namespace_of(slot) == disk));
        let mut is_any_needed = false;
        let may_go = |&slot: &Slot| {
            let is_needed =
                !self.is_victim(slot) && self.why_surplus(catalog, slot, self.outlasts_extras(catalog)).is_none();
            is_any_needed |= is_needed;
            !self.is_victim(slot) && !is_needed
        };
        let sample = Vec::from_iter(slots.filter(may_go).take(SAMPLE));
        let Some(&last) = sample.last() else {
            let rests = is_any_needed && matches!(whose, Whose::Anyones);
            self.extras.resting.extend(rests.then_some((disk, cx.now + REST)));
            return None;
        };
        self.extras.hands.insert(disk, catalog.name_of(last));
        let ranked = sample.into_iter().map(|slot| (slot, self.worth_of_extra(cx, slot)));
        let (slot, worth) = ranked.min_by(|a, b| a.1.total_cmp(&b.1)).filter(|&(_, worth)| worth <= most_worth)?;
        let freed = self.drop_one_extra(cx, slot)?;
        if catalog.copies(catalog.name_of(slot)).filter(|&it| !self.is_victim(it)).count() == 1 {
            self.drop_extras_behind(cx, slot, worth * BETTER_BEHIND);
        }
        Some(freed)
    }

    /// A prefix ends at its first gap, so the extras behind a block that has none would hide little.
    fn drop_extras_behind(&mut self, cx: &mut Context, slot: Slot, most_worth: f32) {
        let (catalog, mut behind) = (cx.catalog, vec![slot]);
        for next in 0..MOST_BEHIND {
            let Some(&block) = behind.get(next) else { return };
            for child in Vec::from_iter(cx.ranking.view.children(block).take(SAMPLE)) {
                let copies = catalog.is_occupied(child).then(|| catalog.copies(catalog.name_of(child)));
                if let Some(extra) = copies.into_iter().flatten().find(|&it| catalog.is_extra(it))
                    && !self.is_victim(extra)
                    && self.worth_of_extra(cx, extra) <= most_worth
                    && self.drop_one_extra(cx, extra).is_some()
                {
                    behind.push(child);
                }
            }
        }
    }

    fn drop_one_extra(&mut self, cx: &mut Context, slot: Slot) -> Option<Amount> {
        let (catalog, disk) = (cx.catalog, cx.catalog.namespace_of(slot));
        let (record, cause) = (catalog.record(slot), self.why_surplus(catalog, slot, self.outlasts_extras(catalog))?);
        probe::reached("master: dropped an extra copy");
        self.propose_surplus(cx, slot, cause, record.footprint());
        *self.extras.leaving.entry(disk).or_default() += record.footprint();
        Some(Amount::of(record))
    }

    /// Whether a copy is one that was asked for, and can be read now.
    fn outlasts_extras(&self, catalog: &Catalog) -> impl Fn(Slot) -> bool {
        move |slot| {
            !catalog.is_extra(slot) && self.surplus.is_open(catalog.namespace_of(slot))
                || probe::broken(Guard::SurvivorsAreHeard)
        }
    }

    fn worth_of_extra(&self, cx: &Context, slot: Slot) -> f32 {
        let (catalog, record) = (cx.catalog, cx.catalog.record(slot));
        let others = || catalog.copies_in(record.tenant, record.key).filter(|&other| other != slot);
        match others().any(|other| self.extras.shielded.contains(&catalog.namespace_of(other))) {
            true => f32::MAX,
            false => cx.ranking.view.worth(slot) / others().count() as f32,
        }
    }
}
