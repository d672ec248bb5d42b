//! Small pins can fill an index while they hold few of its disk's bytes. So they leave a part of the slots to puts, as they do of the
//! record limit: of a lent disk, of the nodes' disks together, and of a tenant's [share](super::shares).

use kvkeep_catalog::{Namespace, NamespaceNumber};

use super::{Shares, is_out_of_service, most_pinned_records};
use crate::{context::Context, ranking::Scope};

/// How many records may stay pinned on a disk whose index is short of slots. `None` if all may.
pub(super) fn bound(cx: &Context, scope: Scope) -> Option<u64> {
    let (Scope::Namespace(home) | Scope::TenantOn(home, _)) = scope else { return None };
    let (catalog, pinned) = (cx.catalog, |scope| cx.ranking.pinned.within(scope).records);
    let (disk, here) = (catalog.namespace(home), pinned(scope));
    let excess = match scope {
        _ if here == 0 => 0,
        _ if disk.mounted.owner.is_some() => here.saturating_sub(most_on(disk)),
        Scope::TenantOn(_, number) => {
            let (shares, tenant) = (Shares::of(cx), catalog.tenant(number));
            let most_here = shares.slots_on(tenant, disk.mounted.disk.geometry);
            let past = |pinned: u64, share| pinned.saturating_sub(most_pinned_records(share));
            past(here, most_here).min(past(pinned(Scope::Tenant(number)), shares.slots(tenant)))
        }
        _ if here <= most_on(disk) => 0,
        _ => (here - most_on(disk)).min(excess_on_nodes(cx)),
    };
    (excess > 0).then(|| here - excess)
}

/// A record takes a slot for each of its extents.
fn most_on(disk: &Namespace) -> u64 {
    let slots = most_pinned_records(disk.mounted.disk.geometry.max_extents);
    slots.saturating_mul(disk.usage.records).checked_div(disk.usage.extents).unwrap_or(slots)
}

fn excess_on_nodes(cx: &Context) -> u64 {
    let counts =
        |(_, disk): &(NamespaceNumber, &Namespace)| disk.mounted.owner.is_none() && !is_out_of_service(&disk.mounted);
    let disks = || cx.catalog.namespaces().filter(counts);
    let pinned: u64 = disks().map(|(number, _)| cx.ranking.pinned.within(Scope::Namespace(number)).records).sum();
    pinned.saturating_sub(disks().map(|(_, disk)| most_on(disk)).sum())
}
