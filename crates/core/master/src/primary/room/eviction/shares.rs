//! A quota is a share of the nodes' bytes, and stands for the same share of their index slots and of the record limit.
//!
//! Small objects use those up long before the bytes. So while a tenant holds more than its share of them, it alone
//! gives up objects when they run short.

use kvkeep_catalog::{Tenant, TenantNumber};

use crate::context::Context;

/// The tenants that are furthest over their shares, if any is.
#[derive(Default)]
pub(in crate::primary) struct OverShare {
    pub of_slots: Option<TenantNumber>,
    pub of_records: Option<TenantNumber>,
}

/// What a byte of quota stands for.
struct Shares {
    slots: f64,
    records: f64,
}

impl Shares {
    fn of(cx: &Context) -> Self {
        let disks =
            cx.catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none() && !it.is_dormant());
        let (mut bytes, mut slots) = (0.0, 0.0);
        for geometry in disks.map(|mounted| mounted.disk.geometry) {
            bytes += geometry.data.length as f64;
            slots += geometry.max_extents as f64;
        }
        Self { slots: slots / bytes, records: cx.config.max_records as f64 / bytes }
    }
}

impl OverShare {
    pub(super) fn find(cx: &Context) -> Self {
        let shares = Shares::of(cx);
        let furthest_over = |share: f64| {
            let excess =
                |(number, tenant): (_, &Tenant)| Some((number, tenant.records as f64 - share * tenant.quota? as f64));
            let excesses = (0..=u16::MAX).map(TenantNumber).zip(cx.catalog.tenants()).filter_map(excess);
            excesses.filter(|&(_, excess)| excess > 0.0).max_by(|a, b| a.1.total_cmp(&b.1)).map(|(number, _)| number)
        };
        Self { of_slots: furthest_over(shares.slots), of_records: furthest_over(shares.records) }
    }
}
