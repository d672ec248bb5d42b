//! Disks that nodes fail to fetch from, such as a lender's behind a firewall.
//!
//! Each such order holds its place until the node gives up. So copies from a lent disk are trials until one has worked. After a
//! slow failure, any disk gets only a trial now and then.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Mounted};
use kvkeep_protocol::{NamespaceId, Time};

use super::{RETRY_GAP, found::Found, gate::NotAdmitted, jobs::PLACES_FOR_TRIALS};

/// A failure that comes sooner has held up little. A node gives up a dial after 900 ms.
pub(super) const SLOW_FAILURE: Duration = Duration::from_millis(500);
/// Unless the disk is tried again meanwhile.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Sources {
    /// Each with when it last failed or was tried.
    failing: BTreeMap<NamespaceId, Time>,
    /// Those that have been fetched from in a trial.
    proven: BTreeSet<NamespaceId>,
}

fn mounted(catalog: &Catalog, disk: NamespaceId) -> Option<&Mounted> {
    Some(&catalog.namespace(catalog.namespace_number(disk)?).mounted)
}

pub(super) fn cannot_fetch(source: Option<NamespaceId>) -> String {
    match source {
        Some(disk) => format!("the nodes fail to copy the object from disk {disk}, so check that they can reach it"),
        None => "the nodes fail to copy the object between them".into(),
    }
}

impl Sources {
    pub fn is_doubted(&self, catalog: &Catalog, disk: NamespaceId) -> bool {
        self.is_failing(disk)
            || !self.proven.contains(&disk) && mounted(catalog, disk).is_some_and(|it| it.owner.is_some())
    }

    pub fn is_failing(&self, disk: NamespaceId) -> bool {
        self.failing.contains_key(&disk)
    }

    /// A disk rests for so long that all the others get their turn.
    fn is_due(&self, now: Time, disk: NamespaceId) -> bool {
        let rest = RETRY_GAP * (self.failing.len() / PLACES_FOR_TRIALS) as u32 + SLOW_FAILURE;
        self.failing.get(&disk).is_none_or(|&last| now >= last + rest)
    }

    pub fn are_failing(&self, found: &Found) -> bool {
        found.sources.iter().all(|it| self.is_failing(it.namespace))
    }

    /// Whether a copy from these sources would be a trial. It is an error if that is not due.
    pub fn is_trial(&self, now: Time, catalog: &Catalog, found: &Found) -> Result<bool, NotAdmitted> {
        let mut disks = found.sources.iter().map(|it| it.namespace);
        if !disks.clone().any(|it| self.is_due(now, it)) {
            return Err(NotAdmitted::Stuck(cannot_fetch(disks.next())));
        }
        Ok(disks.all(|disk| self.is_doubted(catalog, disk)))
    }

    /// A fetch from it has failed slowly, or it is being tried again.
    pub fn doubt(&mut self, now: Time, disk: NamespaceId) {
        self.proven.remove(&disk);
        self.failing.insert(disk, now);
    }

    /// A fetch from it has worked. Says whether it had failed.
    pub fn clear(&mut self, disk: NamespaceId) -> bool {
        self.proven.insert(disk);
        self.failing.remove(&disk).is_some()
    }

    pub fn take_census(&mut self, now: Time, catalog: &Catalog) {
        let is_here = |disk| mounted(catalog, disk).is_some_and(|it| !it.is_dormant());
        self.failing.retain(|&disk, &mut last| now < last + REMEMBERED_FOR && is_here(disk));
        self.proven.retain(|&disk| is_here(disk));
    }
}
