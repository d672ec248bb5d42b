//! Disks that readers find much slower than the rest. This only tells the operator, and steers nothing.
//!
//! A slow node keeps its heartbeats up, so only its readers can tell.

use std::{collections::BTreeMap, mem};

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{KeyDigest, NamespaceId, TenantId, Time, admin::Problem};

const WINDOW_SECONDS: u64 = 10;
/// One lost packet or short pause makes every block of some prefixes late at once, so lateness must recur.
const MIN_SECONDS: u32 = 5;
/// Among thousands of busy disks, chance gives some a few times the mean.
const TIMES_THE_MEAN: u64 = 8;

#[derive(Default)]
pub(crate) struct SlowDisks {
    /// This window and the one before.
    windows: [BTreeMap<NamespaceId, Late>; 2],
    second: u64,
}

#[derive(Default)]
struct Late {
    reads: u64,
    /// A bit for each second of the window in which there was one.
    seconds: u16,
}

impl SlowDisks {
    /// A tenant can speak only of its own copies.
    pub fn report(&mut self, catalog: &Catalog, tenant: TenantId, reads: &[(KeyDigest, NamespaceId)]) {
        for &(key, disk) in reads {
            let home = |slot| catalog.namespace(catalog.namespace_of(slot)).mounted.id;
            if catalog.copies(Name { tenant, key }).any(|slot| home(slot) == disk) {
                self.count(disk);
            }
        }
    }

    fn count(&mut self, disk: NamespaceId) {
        let late = self.windows[0].entry(disk).or_default();
        late.reads += 1;
        late.seconds |= 1 << (self.second % WINDOW_SECONDS);
    }

    pub fn tick(&mut self, now: Time) {
        let before = mem::replace(&mut self.second, now.0.as_secs());
        if before / WINDOW_SECONDS != self.second / WINDOW_SECONDS {
            self.windows[1] = mem::take(&mut self.windows[0]);
        }
    }

    pub fn problems(&self, catalog: &Catalog) -> impl Iterator<Item = Problem> {
        let is_slow = self.judge(catalog.namespaces().count());
        catalog.namespaces().filter_map(move |(_, namespace)| {
            let (id, address) = (namespace.mounted.id, &namespace.mounted.disk.address);
            is_slow(id).then(|| {
                let message = format!("Readers find disk {id} at {address} slow. Check its drive, link and load.");
                Problem::new("disk_slow", id, message)
            })
        })
    }

    /// Says whether a disk, among this many, is slow.
    fn judge(&self, disks: usize) -> impl Fn(NamespaceId) -> bool {
        let total: u64 = self.windows.iter().flat_map(BTreeMap::values).map(|late| late.reads).sum();
        move |disk| {
            let own = || self.windows.iter().filter_map(|window| window.get(&disk));
            let reads: u64 = own().map(|late| late.reads).sum();
            let seconds: u32 = own().map(|late| late.seconds.count_ones()).sum();
            seconds >= MIN_SECONDS && reads * (disks as u64 - 1) >= TIMES_THE_MEAN * (total - reads)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_disk_is_slow_while_its_reads_keep_being_late_and_not_after_one_burst() {
        let (mut disks, [steady, burst]) = (SlowDisks::default(), [[1; 16], [2; 16]].map(NamespaceId));
        (0..100).for_each(|_| disks.count(burst));
        for second in 7..12 {
            assert!(!disks.judge(400)(steady));
            disks.tick(Time(Duration::from_secs(second)));
            disks.count(steady);
        }
        assert_eq!([steady, burst].map(disks.judge(400)), [true, false]);
        assert!(!disks.judge(4)(steady), "it has fewer late reads than the others");
        disks.tick(Time(Duration::from_secs(20)));
        assert!(!disks.judge(400)(steady));
    }
}
