//! Disks whose node heartbeats, but which some clients can't connect to, or can't move large packets to and from.
//!
//! A report keeps the reporter's own puts away, and has the primary ask other clients to ping the node. It also puts the disk in doubt
//! for the rest of that tenant: one client at a time tries it, and a put that commits there opens it to all. So a client that is cut
//! off, or lies, can't close a good disk to others.
//!
//! Once two clients have singled a node out and no other has reached it, their tenant stops trying. If tenants agree too, the disk is
//! cut off: lookups hide its records as they do a silent disk's, so a worker that recomputes a block can save it elsewhere.
//! A drain moves nothing to a reported disk until some client has reached it.
//!
//! One tenant's word costs no other its objects: until a second tenant agrees, the disk's free space still counts, and a
//! put that can't use it evicts only its own tenant's objects. A client whose credential is refused speaks only for itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use kvkeep_catalog::{Catalog, NamespaceNumber};
use kvkeep_protocol::{
    Address, ConnectionId, NamespaceId, Principal, TenantId, Time,
    admin::Problem,
    control::FromMaster,
    probe::{self, Guard},
};

use crate::nodes::{Nodes, tenants_agree};

/// A client repeats its report while it holds.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
/// How long one client's try lasts, and how long a commit proves the disk reachable.
const TRIAL: Duration = Duration::from_secs(2);
/// So many clients are asked to try a disk at a time, and then the next.
const CLIENTS_ASKED: usize = 8;
const ASKING_PERIOD: Duration = Duration::from_millis(400);
/// How long the other clients have to show that a reported disk can be reached.
const TIME_TO_REFUTE: Duration = Duration::from_millis(1500);
/// After a node's restart, clients go on reporting it until they have tried it again. That is no problem if others reach it.
const STALE_REPORTS_LAST: Duration = Duration::from_secs(10);
/// A client that can't reach more than one in this many nodes is itself the likelier fault.
const SINGLED_OUT_OF: usize = 3;

#[derive(Default)]
pub struct Reachability {
    pub(crate) nodes: Nodes,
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
    since: Time,
    proven_until: Time,
    /// When a client began to report it, unless a put has committed there or a ping has been answered since.
    unrefuted_since: Option<Time>,
}

impl Reported {
    /// The tenants of the clients that single it out, one for each, if the others have had their time to refute that.
    fn accusers(&self, now: Time) -> impl Iterator<Item = TenantId> + Clone {
        let stands = self.unrefuted_since.is_some_and(|since| now - since >= TIME_TO_REFUTE);
        let tenants = self.tenants.iter().filter(move |_| stands);
        tenants.flat_map(|(&tenant, doubt)| doubt.clients.iter().map(move |_| tenant))
    }
}

#[derive(Default)]
struct Doubt {
    until: Time,
    /// The connected clients that report this disk and few others.
    clients: BTreeSet<ConnectionId>,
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
        let named =
            BTreeMap::from_iter(tried.iter().filter_map(|(id, at)| Some((at, usable_at(catalog, tenant, *id, at)?))));
        let singles_out = named.len() <= 1.max(self.nodes.count_for(tenant) / SINGLED_OUT_OF);
        let own = tried.iter().filter_map(|(id, at)| usable_at(catalog, tenant, *id, at));
        let mut disks =
            Vec::from_iter(named.into_values().flat_map(|disk| self.nodes.beside(catalog, disk)).chain(own));
        disks.sort_unstable();
        disks.dedup();
        self.closed(client);
        let earlier = self.reports.remove(&client).unwrap_or_default().0;
        let speaks_for_others = self.shut_out.remove(&client).is_none();
        for &disk in disks.iter().filter(|_| speaks_for_others) {
            let is_new = earlier.binary_search(&disk).is_err() || !self.reported.contains_key(&disk);
            let reported = self.reported.entry(disk).or_insert_with(|| Reported { since: now, ..Reported::default() });
            // What nobody repeats has been withdrawn, so the time to refute starts again.
            let is_standing = reported.tenants.values().any(|doubt| !doubt.clients.is_empty());
            if is_new {
                reported.unrefuted_since = reported.unrefuted_since.filter(|_| is_standing).or(Some(now));
            }
            let doubt = reported.tenants.entry(tenant).or_default();
            doubt.until = now + REPORT_LIFETIME;
            doubt.clients.extend(singles_out.then_some(client));
        }
        self.reports.insert(client, (disks, now + REPORT_LIFETIME));
    }

    /// A client that connects again must not count as a second.
    pub fn closed(&mut self, client: ConnectionId) {
        for disk in self.reports.get(&client).into_iter().flat_map(|(disks, _)| disks) {
            for doubt in self.reported.get_mut(disk).into_iter().flat_map(|it| it.tenants.values_mut()) {
                doubt.clients.remove(&client);
            }
        }
    }

    pub fn shut_out(&mut self, now: Time, client: ConnectionId) {
        self.shut_out.insert(client, now + REPORT_LIFETIME);
    }

    pub fn excludes(&self, now: Time, client: ConnectionId, tenant: TenantId, disk: NamespaceNumber) -> bool {
        let Some(reported) = self.reported.get(&disk) else { return self.is_reported_by(client, disk) };
        let trial =
            reported.tenants.get(&tenant).and_then(|doubt| doubt.trial).filter(|_| now >= reported.proven_until);
        self.is_reported_by(client, disk)
            || trial.is_some_and(|(trier, until)| trier != client && now < until)
            || reported.accusers(now).filter(|&it| it == tenant).nth(1).is_some()
    }

    /// The disks that some client can't reach, though it reaches most.
    pub(crate) fn singled_out(&self) -> impl Iterator<Item = NamespaceNumber> {
        self.reported
            .iter()
            .filter(|(_, it)| it.tenants.values().any(|doubt| !doubt.clients.is_empty()))
            .map(|it| *it.0)
    }

    /// The disks whose records lookups should hide.
    pub fn cut_off(&self, now: Time, catalog: &Catalog) -> impl Iterator<Item = NamespaceNumber> {
        let others_needed = usize::from(!probe::broken(Guard::OneClientHidesNothing));
        let is_agreed = move |it: &Reported| {
            it.accusers(now).nth(others_needed).is_some() && tenants_agree(catalog, it.accusers(now))
        };
        self.reported
            .iter()
            .filter(move |(_, it)| is_agreed(it) && !probe::broken(Guard::CutOffDisksAreHidden))
            .map(|it| *it.0)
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
        self.reported.get(&disk).is_some_and(|reported| reported.unrefuted_since.is_some()) && self.is_reported(disk)
    }

    /// Whether the other disks may evict as if this one had no room.
    pub fn is_written_off(&self, now: Time, catalog: &Catalog, disk: NamespaceNumber) -> bool {
        self.is_in_doubt(now, disk)
            && self.is_reported(disk)
            && tenants_agree(catalog, self.reported[&disk].tenants.keys().copied())
    }

    pub fn granted(&mut self, now: Time, client: ConnectionId, tenant: TenantId, disk: NamespaceNumber) {
        if let Some(doubt) = self.reported.get_mut(&disk).and_then(|reported| reported.tenants.get_mut(&tenant)) {
            doubt.trial = doubt.trial.filter(|&(_, until)| now < until).or(Some((client, now + TRIAL)));
        }
    }

    pub fn committed(&mut self, now: Time, disk: NamespaceNumber) {
        if let Some(reported) = self.reported.get_mut(&disk) {
            reported.proven_until = now + TRIAL;
            reported.unrefuted_since = None;
        }
    }

    /// Has some clients ping the nodes that nobody has reached since they were reported.
    pub fn ask_others(
        &mut self,
        now: Time,
        catalog: &Catalog,
        connections: &BTreeMap<ConnectionId, Principal>,
        mut send: impl FnMut(ConnectionId, FromMaster),
    ) {
        if self.reported.is_empty() || now < self.next_asking {
            return;
        }
        self.next_asking = now + ASKING_PERIOD;
        let after = self.last_asked.map_or(Bound::Unbounded, Bound::Excluded);
        let clients = connections.range((after, Bound::Unbounded)).filter_map(|(&client, peer)| match *peer {
            Principal::Tenant(tenant) => Some((client, tenant)),
            _ => None,
        });
        let clients = Vec::from_iter(clients.take(CLIENTS_ASKED));
        self.last_asked = clients.get(CLIENTS_ASKED - 1).map(|&(client, _)| client);
        let doubted = self.reported.keys().filter(|&&disk| self.may_be_cut_off(disk));
        let doubted = doubted.map(|&disk| &catalog.namespace(disk).mounted);
        for ((owner, address), disk) in BTreeMap::from_iter(doubted.map(|it| ((it.owner, &it.disk.address), it.id))) {
            for &(client, _) in clients.iter().filter(|(_, tenant)| owner.is_none_or(|owner| owner == *tenant)) {
                send(client, FromMaster::TryToReach(disk, address.clone()));
            }
        }
    }

    pub fn reached(&mut self, catalog: &Catalog, tenant: TenantId, id: NamespaceId, address: &Address) {
        for disk in usable_at(catalog, tenant, id, address).into_iter().flat_map(|it| self.nodes.beside(catalog, it)) {
            self.reported.get_mut(&disk).into_iter().for_each(|reported| reported.unrefuted_since = None);
        }
    }

    pub(crate) fn forget(&mut self, disk: NamespaceNumber) {
        self.reported.remove(&disk);
        self.reports.values_mut().for_each(|(disks, _)| disks.retain(|&other| other != disk));
    }

    pub(crate) fn review(&mut self, now: Time) {
        for client in Vec::from_iter(self.reports.iter().filter(|(_, it)| now >= it.1).map(|it| *it.0)) {
            self.closed(client);
            self.reports.remove(&client);
        }
        self.shut_out.retain(|_, &mut until| now < until);
        self.reported.retain(|_, reported| {
            reported.tenants.retain(|_, doubt| now < doubt.until);
            !reported.tenants.is_empty()
        });
    }

    pub(crate) fn problems(&self, now: Time, catalog: &Catalog) -> impl Iterator<Item = Problem> {
        let stands = move |it: &Reported| it.unrefuted_since.is_some() || now - it.since >= STALE_REPORTS_LAST;
        self.reported.iter().filter(move |&(&disk, it)| stands(it) && self.is_reported(disk)).map(|(&disk, _)| {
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
