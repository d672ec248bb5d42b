//! What a command would evict. It says so first, and needs `--force` if that is much, since nothing brings the objects back.

use anyhow::ensure;
use kvkeep_protocol::{
    NamespaceId,
    admin::{ClusterStatus, NamespaceStatus},
};

use crate::output::{self, size};

/// More than one part in this many is much.
const PARTS: u64 = 10;

#[derive(Debug, PartialEq)]
pub struct Eviction {
    bytes: u64,
    /// The bytes that they are part of.
    stored: u64,
}

impl Eviction {
    /// `parts` has what the tenant uses in each group, and its share there.
    pub fn by_quota(parts: impl Iterator<Item = (u64, u64)>) -> Self {
        let add = |(bytes, stored), (used, share): (u64, u64)| (bytes + used.saturating_sub(share), stored + used);
        let (bytes, stored) = parts.fold((0, 0), add);
        Self { bytes, stored }
    }

    /// What these disks hold beyond the room that the others have left. A drain with nowhere to go waits, and evicts nothing.
    pub fn by_drain(status: &ClusterStatus, chosen: &[NamespaceId]) -> Self {
        let disks = || status.namespaces.iter().filter(|disk| !disk.departed);
        let begins = |disk: &&NamespaceStatus| chosen.contains(&disk.id) && !disk.draining;
        // A node's objects never go to a lent disk.
        let is_usable =
            |disk: &&NamespaceStatus| disk.owner.is_none() || disks().filter(begins).all(|it| it.owner == disk.owner);
        let (leaving, staying): (Vec<_>, Vec<_>) =
            disks().filter(|disk| begins(disk) || is_usable(disk)).partition(|disk| disk.draining || begins(disk));
        let used = |disks: &[&NamespaceStatus]| disks.iter().map(|disk| disk.used).sum::<u64>();
        // Extra copies give way.
        let stored = (used(&leaving) + used(&staying)).saturating_sub(status.extra_bytes);
        let room = staying.iter().map(|disk| disk.capacity).sum();
        let most = if staying.is_empty() { 0 } else { disks().filter(begins).map(|disk| disk.used).sum() };
        Self { bytes: stored.saturating_sub(room).min(most), stored }
    }

    /// `cause` is the subject of a sentence, and `holder` has the objects.
    pub fn confirm(&self, cause: &str, holder: &str, is_forced: bool) -> anyhow::Result<()> {
        let what = format!("about {} of the {} that {holder} holds", size(self.bytes), size(self.stored));
        ensure!(
            is_forced || self.bytes <= self.stored / PARTS,
            "{cause} would evict {what}, so nothing was changed. To go on, add --force"
        );
        if self.bytes > 0 {
            output::note(format_args!("{cause} evicts {what}"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::{Extent, Geometry, TenantId, mount::Disk};

    use super::*;

    /// Disks of 1,000 bytes, numbered from 0.
    fn status(used: &[u64]) -> ClusterStatus {
        let geometry = Geometry { data: Extent { offset: 0, length: 1000 }, max_extents: 100 };
        let disk = Disk { address: "node:1".into(), host: "host".into(), geometry, write_budget: None };
        let disk = |(id, &used): (u128, _)| NamespaceStatus { used, ..NamespaceStatus::unmounted(id.into(), &disk) };
        ClusterStatus { namespaces: (0..).zip(used).map(disk).collect(), ..Default::default() }
    }

    fn first(status: &ClusterStatus) -> Eviction {
        Eviction::by_drain(status, &[0.into()])
    }

    #[test]
    fn a_drain_evicts_what_the_disks_that_stay_have_no_room_for() {
        assert_eq!(first(&status(&[600; 3])).bytes, 0);
        assert_eq!(first(&status(&[900])).bytes, 0);
        let mut full = status(&[900, 900, 900, 0]);
        assert_eq!(first(&full).bytes, 0);
        full.namespaces[3].owner = Some(TenantId::of("lender"));
        assert_eq!(first(&full), Eviction { bytes: 700, stored: 2700 });
        full.namespaces[1].draining = true;
        assert_eq!(first(&full).bytes, 900);
        // The command is run again to wait for a drain.
        full.namespaces[0].draining = true;
        assert_eq!(first(&full).bytes, 0);
    }

    #[test]
    fn one_full_disk_of_many_needs_no_flag() {
        let is_allowed = |disks, is_forced| first(&status(&vec![950; disks])).confirm("it", "it", is_forced).is_ok();
        assert_eq!([is_allowed(20, false), is_allowed(3, false), is_allowed(3, true)], [true, false, true]);
    }
}
