//! Disks that readers find much slower than the rest. This only tells the operator, and steers nothing.
//!
//! A slow node keeps its heartbeats up, so only its readers can tell.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{KeyDigest, NamespaceId, TenantId, Time, admin::Problem};

const WINDOW: Duration = Duration::from_secs(10);
/// Among thousands of busy disks, chance gives some a few late reads in each window, and a few times the mean.
const MIN_REPORTS: u64 = 10;
const TIMES_THE_MEAN: u64 = 8;

#[derive(Default)]
pub(crate) struct SlowDisks {
    /// Late reads in this window and in the one before.
    reports: [BTreeMap<NamespaceId, u64>; 2],
    window_ends: Time,
}

impl SlowDisks {
    /// A tenant can speak only of its own copies.
    pub fn report(&mut self, catalog: &Catalog, tenant: TenantId, reads: &[(KeyDigest, NamespaceId)]) {
        for &(key, disk) in reads {
            let home = |slot| catalog.namespace(catalog.namespace_of(slot)).mounted.id;
            if catalog.copies(Name { tenant, key }).any(|slot| home(slot) == disk) {
                *self.reports[0].entry(disk).or_default() += 1;
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        if now >= self.window_ends {
            self.reports[1] = mem::take(&mut self.reports[0]);
            self.window_ends = now + WINDOW;
        }
    }

    pub fn problems(&self, catalog: &Catalog) -> impl Iterator<Item = Problem> {
        let total: u64 = self.reports.iter().flat_map(BTreeMap::values).sum();
        let others = catalog.namespaces().count().saturating_sub(1) as u64;
        catalog.namespaces().filter_map(move |(_, namespace)| {
            let (id, address) = (namespace.mounted.id, &namespace.mounted.disk.address);
            let late: u64 = self.reports.iter().filter_map(|window| window.get(&id)).sum();
            (late >= MIN_REPORTS && late * others >= TIMES_THE_MEAN * (total - late)).then(|| {
                let message = format!("Readers find disk {id} at {address} slow. Check its drive, link and load.");
                Problem::new("disk_slow", id, message)
            })
        })
    }
}
