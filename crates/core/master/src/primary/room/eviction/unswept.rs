//! Where purged or expired records may still take room. Nothing live is evicted there until a sweep has removed them.
//!
//! The catalog does not count dead bytes, so this goes by which disks have been scanned since the last purge and the last
//! second of the clock. A disk that wants to evict is scanned next.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Namespace};
use kvkeep_protocol::{ExtentGeneration, NamespaceId};

use crate::ranking::Scope;

/// Sweeps follow each second after a short rest, so they are not late until this many have passed.
const LONGEST_GAP_S: u32 = 2;

/// A purge, and a second of the logged clock.
#[derive(Clone, Copy, Default)]
struct Deaths {
    purge: ExtentGeneration,
    unix_s: u32,
}

#[derive(Default)]
pub(in crate::primary) struct Unswept {
    /// What the sweeps that have been listed cover.
    listed: Deaths,
    /// The last purge whose sweeps have all ended.
    swept_purge: ExtentGeneration,
    /// The second of the latest scan of any disk.
    scanned_unix_s: u32,
    /// The clock has run on to here with no scans, as while the masters were off, and not every disk has been swept since.
    gap_until_unix_s: Option<u32>,
    disks: BTreeSet<NamespaceId>,
    /// The second through which each disk counts as swept.
    swept_unix_s: BTreeMap<NamespaceId, u32>,
    /// Those of `disks` that an eviction waits for.
    awaited: BTreeSet<NamespaceId>,
}

impl Unswept {
    /// Lists the disks that a new purge concerns, and if `with_expired`, those that a new second does.
    pub fn list(&mut self, catalog: &Catalog, with_expired: bool) -> Vec<NamespaceId> {
        if self.is_late(catalog) {
            self.gap_until_unix_s = Some(catalog.clock_unix_s());
        }
        let is_new_purge = catalog.last_purge_of_any() > self.listed.purge;
        let is_new_second = with_expired && catalog.clock_unix_s() != self.listed.unix_s;
        if !is_new_purge && !is_new_second {
            return Vec::new();
        }
        let is_due = |disk: &&Namespace| self.has_new_purge(catalog, disk) || is_new_second && disk.usage.expiring > 0;
        let due = Vec::from_iter(catalog.namespaces().map(|(_, it)| it).filter(is_due).map(|it| it.mounted.id));
        self.listed.purge = catalog.last_purge_of_any();
        if is_new_second {
            self.listed.unix_s = catalog.clock_unix_s();
            self.swept_unix_s.clear();
        }
        self.disks.extend(&due);
        self.end_if_done();
        due
    }

    fn is_late(&self, catalog: &Catalog) -> bool {
        catalog.clock_unix_s() > self.scanned_unix_s.saturating_add(LONGEST_GAP_S)
    }

    fn has_new_purge(&self, catalog: &Catalog, disk: &Namespace) -> bool {
        catalog.last_purge(&disk.mounted) > self.listed.purge.max(disk.mounted.erased_below) && !disk.mounted.forgetting
    }

    /// The disk's records that were dead at this second have left the catalog.
    pub fn swept(&mut self, catalog: &Catalog, disk: NamespaceId, scanned_unix_s: u32) {
        self.disks.remove(&disk);
        self.awaited.remove(&disk);
        // A sweep that ends in the next second counts for that too, or a large disk might never evict.
        self.swept_unix_s.insert(disk, catalog.clock_unix_s().min(scanned_unix_s.saturating_add(1)));
        self.scanned_unix_s = scanned_unix_s;
        self.end_if_done();
    }

    fn end_if_done(&mut self) {
        if self.disks.is_empty() {
            self.swept_purge = self.listed.purge;
            self.scanned_unix_s = self.scanned_unix_s.max(self.listed.unix_s);
            self.gap_until_unix_s.take_if(|&mut until| until <= self.listed.unix_s);
        }
    }

    pub fn take_awaited(&mut self) -> Option<NamespaceId> {
        self.awaited.pop_first()
    }

    /// Whether eviction from the scope should wait for a sweep.
    pub fn holds_up(&mut self, catalog: &Catalog, scope: Scope) -> bool {
        let purge = match scope {
            Scope::Namespace(number) | Scope::TenantOn(number, _) => {
                return self.holds_up_disk(catalog, catalog.namespace(number));
            }
            Scope::Tenant(number) => catalog.last_purge_of(catalog.tenant(number).id),
            Scope::Cluster => catalog.last_purge_of_any(),
        };
        // Some disk of a large cluster is always a second behind, so these scopes wait only after a longer gap.
        purge > self.swept_purge || self.gap_until_unix_s.is_some() || self.is_late(catalog)
    }

    fn holds_up_disk(&mut self, catalog: &Catalog, disk: &Namespace) -> bool {
        let id = disk.mounted.id;
        if self.disks.contains(&id) {
            self.awaited.insert(id);
            return true;
        }
        let swept_unix_s = || self.swept_unix_s.get(&id).copied().unwrap_or(self.listed.unix_s);
        self.has_new_purge(catalog, disk) || disk.usage.expiring > 0 && swept_unix_s() < catalog.clock_unix_s()
    }
}
