//! Finishing purges.
//!
//! A purge takes effect with its one log entry, which kills the records of a tenant or a key space. What is left is to sweep those records
//! away, and then to have each disk erase its free space. The catalog says which disks have, so any primary carries on.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Absence, Catalog, Command, Mounted, NamespaceNumber, TenantCommand};
use kvkeep_namespace::{Namespace, Namespaces, Visibility};
use kvkeep_protocol::{
    Extent, ExtentGeneration, MountGeneration, Time,
    admin::Problem,
    limits::MAX_EXTENTS,
    mount::{Health, NodeOrder},
};

use super::sweeps::Sweeps;
use crate::context::Context;

/// How often a disk that has not finished is told again.
const REPEAT_EVERY: Duration = Duration::from_millis(250);
/// 256 KB of an order. A disk with more that can't be read is in an outage, and erases when that ends.
const MAX_SPARED: usize = 16_384;

#[derive(Default)]
pub(super) struct Purges {
    /// The latest purge that this primary has seen. The next flush begins to sweep for it.
    begun: ExtentGeneration,
    /// The latest whose records are all gone.
    swept: ExtentGeneration,
    next_orders: Time,
    /// For each erasure under way.
    spared: BTreeMap<(MountGeneration, ExtentGeneration), Option<Spared>>,
    /// Those of them that have only such ranges left.
    in_part: BTreeSet<(MountGeneration, ExtentGeneration)>,
}

/// A disk's unreadable copies, as they were when its records were last searched for their ranges.
struct Spared {
    copies: Vec<ExtentGeneration>,
    ranges: Vec<Extent>,
}

/// The namespaces that have yet to erase some purged tenant's bytes.
fn unerased(catalog: &Catalog) -> impl Iterator<Item = (NamespaceNumber, &Mounted)> {
    let all = catalog.namespaces().map(|(number, namespace)| (number, &namespace.mounted));
    all.filter(|(_, mounted)| mounted.erased_below < catalog.last_purge(mounted) && !mounted.forgetting)
}

/// If their index entries can't be read, the disk would take these for free space. `None` if there are too many.
fn unreadable_ranges(catalog: &Catalog, number: NamespaceNumber) -> Option<Spared> {
    let (id, mut ranges) = (catalog.namespace(number).mounted.id, Vec::new());
    if catalog.count_absent(id, Absence::Unreadable) > 0 {
        let frozen = catalog.freeze(number);
        let unreadable = frozen.extents().filter(|&(slot, _)| catalog.absence(slot) == Some(Absence::Unreadable));
        ranges.extend(unreadable.map(|(_, range)| range).take(MAX_SPARED + 1));
        ranges.sort_unstable();
    }
    (ranges.len() <= MAX_SPARED).then(|| Spared { copies: catalog.absent(id, Absence::Unreadable).collect(), ranges })
}

fn cannot_erase(disk: &Namespace) -> bool {
    matches!(disk.visibility(), Visibility::Hidden) || disk.health == Health::ReadOnly
}

impl Purges {
    pub fn review(&mut self, cx: &mut Context, namespaces: &Namespaces, sweeps: &Sweeps) {
        let catalog = cx.catalog;
        let Some(latest) = unerased(catalog).map(|(_, mounted)| catalog.last_purge(mounted)).max() else { return };
        if latest > self.begun {
            self.begun = latest;
        } else if sweeps.is_idle() {
            self.swept = self.begun;
        }
        if self.swept < latest || cx.now < self.next_orders {
            return;
        }
        self.next_orders = cx.now + REPEAT_EVERY;
        let mut earlier = mem::take(&mut self.spared);
        for (number, mounted) in unerased(catalog) {
            let (namespace, below) = (&namespaces[number], catalog.last_purge(mounted));
            if let Some(link) = namespace.link.filter(|_| namespace.serving().is_some()) {
                let erasure = (mounted.mount, below);
                let unreadable = catalog.count_absent(mounted.id, Absence::Unreadable);
                let is_few = unreadable <= (MAX_SPARED / MAX_EXTENTS) as u64;
                // Once only those ranges are left, one that no record needs any more must not hold the erasure up.
                let holds = |spared: &Spared| {
                    !self.in_part.contains(&erasure)
                        || catalog.absent(mounted.id, Absence::Unreadable).eq(spared.copies.iter().copied())
                };
                let known = earlier.remove(&erasure).filter(|it| unreadable > 0 && it.as_ref().map_or(!is_few, holds));
                let spared =
                    self.spared.entry(erasure).or_insert(known.unwrap_or_else(|| unreadable_ranges(catalog, number)));
                let Some(spared) = spared.as_ref().map(|it| it.ranges.clone()) else { continue };
                let is_due =
                    |tenant, below| below > mounted.erased_below && mounted.owner.is_none_or(|it| it == tenant);
                let purges = catalog.tenants().iter().map(|tenant| (tenant.id, tenant.purged_below));
                let purges = purges.filter(|&(tenant, below)| is_due(tenant, below)).collect();
                let key_spaces =
                    catalog.key_space_purges().filter(|&(tenant, _, below)| is_due(tenant, below)).collect();
                cx.out.order(link, mounted.id, NodeOrder::Erase { below, purges, spared, key_spaces });
            }
        }
        self.in_part.retain(|erasure| self.spared.contains_key(erasure));
    }

    pub fn erased(&self, cx: &mut Context, number: NamespaceNumber, below: ExtentGeneration) {
        let mounted = &cx.catalog.namespace(number).mounted;
        if mounted.erased_below < below && below <= self.swept {
            cx.out.propose(&Command::Tenant(TenantCommand::Erased { namespace: mounted.id, below }));
        }
    }

    pub fn erased_in_part(&mut self, catalog: &Catalog, number: NamespaceNumber, below: ExtentGeneration) {
        let erasure = (catalog.namespace(number).mounted.mount, below);
        self.in_part.extend(self.spared.contains_key(&erasure).then_some(erasure));
    }

    /// Whether the purge with this bound is complete, but for disks that are out of service, take no writes, or have
    /// done what they can.
    pub fn is_done(&self, catalog: &Catalog, namespaces: &Namespaces, below: ExtentGeneration) -> bool {
        let mut behind = unerased(catalog).filter(|(_, it)| it.erased_below < below && catalog.last_purge(it) >= below);
        let is_in_part = |disk: &Mounted| self.in_part.contains(&(disk.mount, catalog.last_purge(disk)));
        behind.all(|(number, disk)| self.swept >= below && (cannot_erase(&namespaces[number]) || is_in_part(disk)))
    }
}

pub(super) fn problems(catalog: &Catalog, problems: &mut Vec<Problem>) {
    for (_, Mounted { id, disk, .. }) in unerased(catalog) {
        let message = format!("Disk {id} at {} has not yet erased the bytes that were purged.", disk.address);
        problems.push(Problem::new("purge_unfinished", id, message));
    }
}
