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

#[test]
fn a_census_of_many_tenants_rests_in_proportion() {
    use kvkeep_catalog::{Command, TenantCommand};
    for (tenants, in_ten_seconds) in [(100, 200), (8000, 25), (60_000, 10)] {
        let (mut catalog, mut census) = (Catalog::new(0), Census::default());
        for tenant in (1..=tenants).map(u128::into) {
            catalog.apply(1, &Command::Tenant(TenantCommand::SetQuota { tenant, bytes: Some(1) }), &mut Vec::new());
        }
        assert_eq!(
            (0..200).filter(|&round| census.begin_if_due(Time(super::ROUND * round), &catalog)).count(),
            in_ten_seconds
        );
    }
}
