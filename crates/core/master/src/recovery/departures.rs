//! Dormant disks that nobody need wait for.
//!
//! This is a guess, so it decides only whether a disk is waited for. Its records are kept all the same.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_catalog::{Catalog, Mounted};
use kvkeep_protocol::{NamespaceId, TenantId};

/// How long a node's dormant disk is waited for. A pod that has left for good can't be told from one that is late.
const AWAITED_FOR: Duration = Duration::from_secs(3600);

/// A disk has departed if it is dormant and was lent, or has been away for long, or another serves at its host and path.
/// Where two machines have been seen to share those, it must serve at its address too.
pub(crate) fn departed(catalog: &Catalog, unix_s: u32) -> BTreeSet<NamespaceId> {
    let disks = || catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
    let serving = || disks().filter(|disk| !disk.is_dormant());
    let taken: BTreeSet<_> = serving().filter(|disk| !disk.labels.has_namesake).map(location).collect();
    let taken_at: BTreeSet<_> = serving().map(|disk| (location(disk), &disk.disk.address)).collect();
    let has_departed = |disk: &&Mounted| {
        if !disk.is_dormant() {
            return false;
        }
        let is_replaced = !disk.labels.has_namesake && taken.contains(&location(disk))
            || taken_at.contains(&(location(disk), &disk.disk.address));
        disk.owner.is_some() || is_long_gone(disk, unix_s) || is_replaced
    };
    disks().filter(has_departed).map(|disk| disk.id).collect()
}

/// Those that have departed only by being away for long. They stay a problem until they return or are forgotten.
pub(crate) fn overdue(catalog: &Catalog, unix_s: u32) -> BTreeSet<NamespaceId> {
    &departed(catalog, unix_s) - &departed(catalog, 0)
}

/// Whether it has been dormant for longer than any reboot takes.
pub(crate) fn is_long_gone(disk: &Mounted, unix_s: u32) -> bool {
    disk.dormant_since_unix_s
        .is_some_and(|since| Duration::from_secs(unix_s.saturating_sub(since).into()) > AWAITED_FOR)
}

pub(crate) fn location(mounted: &Mounted) -> (Option<TenantId>, &str, &str) {
    (mounted.owner, &mounted.disk.host, &mounted.path)
}
