//! When the primary looks over every tenant and disk. It does so before it serves anything, and then each round, or less often
//! where that would take more than about a hundredth of its time.

use std::time::Duration;

use kvkeep_catalog::Catalog;
use kvkeep_protocol::Time;

/// For each tenant and each disk.
const REST: Duration = Duration::from_micros(50);
/// Keeps end by the second.
const LONGEST_REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Census {
    next: Time,
}

impl Census {
    pub fn begin_if_due(&mut self, now: Time, catalog: &Catalog) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + LONGEST_REST.min(REST * (catalog.tenants().len() + catalog.namespaces().len()) as u32);
        }
        is_due
    }
}
