//! Disks whose node heartbeats, but which some clients can't connect to, or can't move large packets to and from.
//!
//! A report keeps the reporter's own puts away. It also puts the disk in doubt for the rest of that tenant: one client at
//! a time tries it, and a put that commits there opens it to all. So a client that is cut off, or lies, can't close a
//! good disk to others. Reads are never affected.
//!
//! A drain moves nothing to such a disk until some client has reached it, so the primary asks others to try.
//!
//! One tenant's word costs no other its objects: until a second tenant agrees, the disk's free space still counts, and a
//! put that can't use it evicts only its own tenant's objects. A client whose credential is refused speaks only for itself.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use kvkeep_catalog::{Catalog, NamespaceNumber};
use kvkeep_protocol::{
    Address, ConnectionId, NamespaceId, Principal, TenantId, Time, admin::Problem, control::FromMaster,
};

use crate::context::Context;

/// A client repeats its report while it holds.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
/// How long one client's try lasts, and how long a commit proves the disk reachable.
const TRIAL: Duration = Duration::from_secs(2);
/// So many clients are asked to try a disk at a time, and then the next.
const CLIENTS_ASKED: usize = 8;

#[derive(Default)]
pub(in crate::primary) struct Reachability {
    /// Each client's disks, sorted, and when its report lapses.
    reports: BTreeMap<ConnectionId, (Vec<NamespaceNumber>, Time)>,
    reported: BTreeMap<NamespaceNumber, Reported>,
    /// The clients whose credentials some node refuses, and when that word lapses.
    shut_out: BTreeMap<ConnectionId, Time>,
    last_asked: Option<ConnectionId>,
    next_asking: Time,
}

#[derive(Default)]
struct Reported {
    tenants: BTreeMap<TenantId, Doubt>,
    proven_until: Time,
    /// Whether a put has committed there, or a ping has been answered, since a client last began to report it.
    is_reached_by_some: bool,
}

#[derive(Default)]
struct Doubt {
    until: Time,
    /// The client that is trying the disk, and until when.
    trial: Option<(ConnectionId, Time)>,
}

impl Reachability {
    /// Replaces the client's last report. A disk that has moved is not to blame for its old address.
    pub fn report(
        &mut self,
        now: Time,
        catalog: &Catalog,
        client: ConnectionId,
        tenant: TenantId,
        tried: &[(NamespaceId, Address)],
    ) {
        let mut disks: Vec<_> = tried.iter().filter_map(|(id, at)| usable_at(catalog, tenant, *id, at)).collect();
        disks.sort_unstable();
        let earlier = self.reports.remove(&client).unwrap_or_default().0;
        let speaks_for_others = self.shut_out.remove(&client).is_none();
        for &disk in disks.iter().filter(|_| speaks_for_others) {
            let reported = self.reported.entry(disk).or_default();
            reported.tenants.entry(tenant).or_default().until = now + REPORT_LIFETIME;
            reported.is_reached_by_some &= earlier.binary_search(&disk).is_ok();
        }
        self.reports.insert(client, (disks, now + REPORT_LIFETIME));
    }

    pub fn shut_out(&mut self, now: Time, client: ConnectionId) {
        self.shut_out.insert(client, now + REPORT_LIFETIME);
    }

    pub fn excludes(&self, now: Time, client: ConnectionId, tenant: TenantId, disk: NamespaceNumber) -> bool {
        let Some(reported) = self.reported.get(&disk) else { return self.is_reported_by(client, disk) };
        let trial =
            reported.tenants.get(&tenant).and_then(|doubt| doubt.trial).filter(|_| now >= reported.proven_until);
        self.is_reported_by(client, disk) || trial.is_some_and(|(trier, until)| trier != client && now < until)
    }

    pub fn is_reported_by(&self, client: ConnectionId, disk: NamespaceNumber) -> bool {
        self.reports.get(&client).is_some_and(|(disks, _)| disks.binary_search(&disk).is_ok())
    }

    /// Whether the disk's free space may be of use to nobody.
    pub fn is_in_doubt(&self, now: Time, disk: NamespaceNumber) -> bool {
        self.reported.get(&disk).is_some_and(|reported| now >= reported.proven_until)
    }

    /// Whether some client still says that it can't reach the disk.
    fn is_reported(&self, disk: NamespaceNumber) -> bool {
        self.reports.values().any(|(disks, _)| disks.binary_search(&disk).is_ok())
    }

    /// Whether an object that is moved to the disk may be out of every client's reach.
    pub fn may_be_cut_off(&self, disk: NamespaceNumber) -> bool {
        self.reported.get(&disk).is_some_and(|reported| !reported.is_reached_by_some) && self.is_reported(disk)
    }

    /// Whether the other disks may evict as if this one had no room.
    pub fn is_written_off(&self, now: Time, catalog: &Catalog, disk: NamespaceNumber) -> bool {
        if !self.is_in_doubt(now, disk) || !self.is_reported(disk) {
            return false;
        }
        let reporters = &self.reported[&disk].tenants;
        let mut with_objects = catalog.tenants().iter().filter(|tenant| tenant.used > 0);
        reporters.len() > 1 || with_objects.all(|tenant| reporters.contains_key(&tenant.id))
    }

    pub fn granted(&mut self, now: Time, client: ConnectionId, tenant: TenantId, disk: NamespaceNumber) {
        if let Some(doubt) = self.reported.get_mut(&disk).and_then(|reported| reported.tenants.get_mut(&tenant)) {
            doubt.trial = doubt.trial.filter(|&(_, until)| now < until).or(Some((client, now + TRIAL)));
        }
    }

    pub fn committed(&mut self, now: Time, disk: NamespaceNumber) {
        if let Some(reported) = self.reported.get_mut(&disk) {
            reported.proven_until = now + TRIAL;
            reported.is_reached_by_some = true;
        }
    }

    /// While a disk drains, has some clients try the disks that it can't move objects to for want of a second opinion.
    pub fn ask_others(&mut self, cx: &mut Context, connections: &BTreeMap<ConnectionId, Principal>) {
        if self.reported.is_empty() || cx.now < self.next_asking {
            return;
        }
        self.next_asking = cx.now + TRIAL;
        let catalog = cx.catalog;
        if !catalog.namespaces().any(|(_, it)| it.mounted.draining && it.usage.records > 0) {
            return;
        }
        let after = self.last_asked.map_or(Bound::Unbounded, Bound::Excluded);
        let clients = connections.range((after, Bound::Unbounded)).filter_map(|(&client, peer)| match *peer {
            Principal::Tenant(tenant) => Some((client, tenant)),
            _ => None,
        });
        let clients = Vec::from_iter(clients.take(CLIENTS_ASKED));
        self.last_asked = clients.get(CLIENTS_ASKED - 1).map(|&(client, _)| client);
        for &disk in self.reported.keys().filter(|&&disk| self.may_be_cut_off(disk)) {
            let mounted = &catalog.namespace(disk).mounted;
            for &(client, _) in clients.iter().filter(|(_, tenant)| mounted.owner.is_none_or(|owner| owner == *tenant))
            {
                cx.out.send(client, FromMaster::TryToReach(mounted.id, mounted.disk.address.clone()));
            }
        }
    }

    pub fn reached(&mut self, catalog: &Catalog, tenant: TenantId, id: NamespaceId, address: &Address) {
        if let Some(reported) = usable_at(catalog, tenant, id, address).and_then(|disk| self.reported.get_mut(&disk)) {
            reported.is_reached_by_some = true;
        }
    }

    /// The disk has been mounted again, perhaps at another address, or forgotten.
    pub fn forget(&mut self, disk: NamespaceNumber) {
        self.reported.remove(&disk);
        self.reports.values_mut().for_each(|(disks, _)| disks.retain(|&other| other != disk));
    }

    pub(super) fn review(&mut self, now: Time) {
        self.reports.retain(|_, &mut (_, until)| now < until);
        self.shut_out.retain(|_, &mut until| now < until);
        self.reported.retain(|_, reported| {
            reported.tenants.retain(|_, doubt| now < doubt.until);
            !reported.tenants.is_empty()
        });
    }

    pub fn problems(&self, catalog: &Catalog) -> impl Iterator<Item = Problem> {
        self.reported.keys().filter(|&&disk| self.is_reported(disk)).map(|&disk| {
            let mounted = &catalog.namespace(disk).mounted;
            let message = format!(
                "Disk {} is unreachable for some clients at {}, so their saves avoid it. Check the node's --advertise \
                 address, and that the network in between passes packets as large as its MTU.",
                mounted.id, mounted.disk.address
            );
            Problem::new("disk_unreachable", mounted.id, message)
        })
    }
}

/// The disk, if it is still at this address and the tenant may use it.
fn usable_at(catalog: &Catalog, tenant: TenantId, id: NamespaceId, address: &Address) -> Option<NamespaceNumber> {
    catalog.namespace_number(id).filter(|&number| {
        let mounted = &catalog.namespace(number).mounted;
        mounted.disk.address == *address && mounted.owner.is_none_or(|owner| owner == tenant)
    })
}
