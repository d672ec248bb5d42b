//! The room that the nodes keep free, so that the kept and pinned copies of any one host can be made again with no eviction.
//!
//! A stand-in can't go to the host or the rack of its object's other copies. So the disks that are left without the lost host, and
//! without the largest places that those could be in, must together have room for all that the host holds. Stand-ins can then be placed
//! in any order. Each disk reserves the same part of itself for that. See journal/reserve.md.
//!
//! Invariant: only those stand-ins take a disk's reserve. They count as part of it, so nothing is evicted to win that room back
//! until their host has been forgotten, or away for longer than any reboot takes.

use std::{cmp::Reverse, collections::BTreeMap};

use kvkeep_catalog::{Amount, Catalog, FailureDomain, Mounted, Namespace, NamespaceNumber};
use kvkeep_namespace::{Namespaces, Visibility};
use kvkeep_protocol::{
    TenantId,
    limits::MAX_COPIES,
    probe::{self, Guard},
};
use kvkeep_space::{allowance, room_for_copies};

use crate::{
    context::Context,
    primary::room::eviction::{Effort, Evictions},
    ranking::Scope,
    recovery::departures::is_long_gone,
};

const VICTIMS_PER_FLUSH: usize = 64;
const COPIES_SHOWN: usize = 3;

/// What each disk must leave free, as of one position in the log.
#[derive(Default)]
pub(in crate::primary) struct Reserve {
    by_disk: BTreeMap<NamespaceNumber, Amount>,
    /// Whether the room that is free now would do, though it may lie on other disks.
    is_room_enough: bool,
}

#[derive(Default)]
struct Host<'a> {
    /// Of its disks that could take a stand-in.
    size: Amount,
    /// The part of that which is free beyond the headroom, or holds stand-ins.
    free: Amount,
    place: Option<FailureDomain<'a>>,
    /// Its kept and pinned copies, by how many other copies their objects asked for.
    held: [Amount; MAX_COPIES],
}

fn size_of(disk: &Mounted) -> Amount {
    Amount { bytes: disk.disk.geometry.data.length, extents: disk.disk.geometry.max_extents }
}

fn used_of(disk: &Namespace) -> Amount {
    Amount { bytes: disk.usage.bytes, extents: disk.usage.extents }
}

/// A node that may return counts, so that its reboot changes no reserve.
fn can_hold_reserve(disk: &Mounted, unix_s: u32) -> bool {
    disk.owner.is_none() && !disk.is_witness_only() && !disk.draining && !is_long_gone(disk, unix_s)
}

fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(Amount::NONE, Amount::plus)
}

/// Some measure of the hosts' room, from the largest place down.
struct Places<'a> {
    by_rack: Vec<(FailureDomain<'a>, Amount)>,
    by_host: Vec<(FailureDomain<'a>, Amount)>,
    all: Amount,
    room: fn(&Host) -> Amount,
}

impl<'a> Places<'a> {
    fn of(hosts: &BTreeMap<&'a str, Host<'a>>, room: fn(&Host) -> Amount) -> Self {
        let by_rack = largest_first(hosts.values().filter_map(|it| Some((it.place?, room(it)))));
        let by_host = largest_first(hosts.iter().map(|(name, it)| (FailureDomain::Host(name), room(it))));
        Self { by_rack, by_host, all: sum(hosts.values().map(room)), room }
    }

    /// What is left without this host and the largest racks that so many `others` could be in, and the same without the largest hosts.
    fn left_without(&self, name: &str, host: &Host, others: usize) -> [Amount; 2] {
        let lost = (self.room)(host);
        [(&self.by_rack, host.place), (&self.by_host, Some(FailureDomain::Host(name)))].map(|(places, own)| {
            let without_lost = |&(place, room): &(_, Amount)| if Some(place) == own { room.less(lost) } else { room };
            let mut largest = Vec::from_iter(places.iter().take(others + 1).map(without_lost));
            largest.sort_by_key(|it| Reverse(it.bytes));
            self.all.less(lost).less(sum(largest.into_iter().take(others)))
        })
    }
}

fn largest_first<'a>(sizes: impl Iterator<Item = (FailureDomain<'a>, Amount)>) -> Vec<(FailureDomain<'a>, Amount)> {
    let mut places = BTreeMap::<_, Amount>::new();
    sizes.for_each(|(place, size)| _ = places.entry(place).and_modify(|it| *it = it.plus(size)).or_insert(size));
    let mut places = Vec::from_iter(places);
    places.sort_by_key(|it| Reverse(it.1.bytes));
    places
}

impl Reserve {
    /// It looks at every disk.
    pub fn of(catalog: &Catalog, unix_s: u32) -> Self {
        let is_needed = catalog.namespaces().any(|(_, it)| it.usage.pinned.bytes > 0 && it.usage.replicated > 0);
        if !is_needed || probe::broken(Guard::ReserveForKeeps) {
            return Self::default();
        }
        let holders = || catalog.namespaces().filter(|(_, it)| can_hold_reserve(&it.mounted, unix_s));
        let extra_on = |disk| Amount::from(catalog.pinned_stand_ins_on(disk));
        let gone = catalog.namespaces().filter(|(_, it)| is_long_gone(&it.mounted, unix_s));
        let held_on_gone = sum(gone.flat_map(|(_, it)| it.usage.pinned_by_copies.into_iter().skip(1))).bytes;
        // No record says whose stand-in it is, so each disk is taken to have its part of those that are there to stay.
        let lasting = held_on_gone as f64 / sum(holders().map(|it| extra_on(it.0))).bytes.max(1) as f64;
        let stand_ins_on = |disk| scale(extra_on(disk), [(1.0 - lasting).max(0.0); 2]);

        let mut hosts = BTreeMap::<&str, Host>::new();
        let matters = |it: &Namespace| it.mounted.owner.is_none() || it.usage.replicated > 0;
        for (number, it) in catalog.namespaces().filter(|(_, it)| matters(it) && !is_long_gone(&it.mounted, unix_s)) {
            let (host, mut stand_ins) = (hosts.entry(&it.mounted.disk.host).or_default(), stand_ins_on(number));
            if can_hold_reserve(&it.mounted, unix_s) {
                let size = size_of(&it.mounted);
                let headroom = Amount { bytes: allowance(size.bytes), extents: allowance(size.extents) };
                (host.size, host.place) = (host.size.plus(size), Some(it.mounted.failure_domain()));
                host.free = host.free.plus(size.plus(stand_ins).less(used_of(it).plus(headroom)));
            }
            for (held, more) in host.held.iter_mut().zip(it.usage.pinned_by_copies).skip(1) {
                (*held, stand_ins) = (held.plus(more.less(stand_ins)), stand_ins.less(more));
            }
        }
        let (sizes, free) = (Places::of(&hosts, |it| it.size), Places::of(&hosts, |it| it.free));

        let (mut part, mut most, mut is_room_enough) = ([0.0f64; 2], Amount::NONE, true);
        for (name, host) in &hosts {
            let (mut held, mut room, mut free_room) = (Amount::NONE, sizes.all, free.all);
            for others in (1..MAX_COPIES).filter(|&it| host.held[it] != Amount::NONE) {
                // Copies share a rack only if there is no other. With no host left either, there is nothing to reserve.
                let mut left =
                    sizes.left_without(name, host, others).into_iter().zip(free.left_without(name, host, others));
                if let Some((size, free)) = left.find(|it| it.0.bytes > 0) {
                    (held, room, free_room) = (held.plus(host.held[others]), least(room, size), least(free_room, free));
                }
            }
            is_room_enough &= held.less(free_room) == Amount::NONE;
            part[0] = part[0].max(held.bytes as f64 / room.bytes.max(1) as f64);
            part[1] = part[1].max(held.extents as f64 / room.extents.max(1) as f64);
            most = most.plus(held.less(most));
        }

        let of_disk = |(number, it): (_, &Namespace)| {
            let (size, host) = (size_of(&it.mounted), hosts[&*it.mounted.disk.host].size);
            // No host needs room for more than any other holds, and puts keep half of what pins leave them.
            let ratio = |most: u64, of: u64| most as f64 / of.max(1) as f64;
            let part = [part[0].min(ratio(most.bytes, host.bytes)), part[1].min(ratio(most.extents, host.extents))];
            let unpinned = size.less(Amount::from(it.usage.pinned).less(stand_ins_on(number)));
            (number, least(scale(size, part), scale(unpinned, [0.5; 2])).less(stand_ins_on(number)))
        };
        Self { by_disk: holders().map(of_disk).filter(|it| it.1 != Amount::NONE).collect(), is_room_enough }
    }

    pub fn on(&self, disk: NamespaceNumber) -> Amount {
        self.by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// The disks that can be written, and hold objects in their reserve. Each comes with how much. None counts while others have the room.
    fn shortfalls(&self, catalog: &Catalog, namespaces: &Namespaces) -> Vec<(NamespaceNumber, Amount)> {
        let of_disk = |(&disk, &reserve): (&_, &Amount)| {
            let logged = catalog.namespace(disk);
            let short = used_of(logged).plus(reserve).less(size_of(&logged.mounted));
            (short != Amount::NONE && namespaces[disk].writable(&logged.mounted).is_some()).then_some((disk, short))
        };
        self.by_disk.iter().filter(|_| !self.is_room_enough).filter_map(of_disk).collect()
    }

    pub fn is_free(&self, catalog: &Catalog, namespaces: &Namespaces) -> bool {
        self.shortfalls(catalog, namespaces).is_empty()
    }
}

/// The bytes of objects that the nodes in service can hold beside the reserve, with one copy each and with each further number.
/// No two copies share a host, nor a rack if there are enough, so a small one can fill long before the others.
pub(crate) fn room_by_copies(catalog: &Catalog, unix_s: u32) -> Vec<u64> {
    let reserve = Reserve::of(catalog, unix_s);
    let disks = || {
        let nodes = catalog.namespaces().filter(|(_, it)| can_hold_reserve(&it.mounted, unix_s));
        let awake = nodes.filter(|(_, it)| !it.mounted.is_dormant());
        awake.map(|(number, it)| (&it.mounted, size_of(&it.mounted).less(reserve.on(number))))
    };
    let by_rack = largest_first(disks().map(|(disk, room)| (disk.failure_domain(), room)));
    let by_host = largest_first(disks().map(|(disk, room)| (FailureDomain::Host(&disk.disk.host), room)));
    let room = |places: &[(_, Amount)], copies| room_for_copies(places.iter().map(|it| it.1.bytes).collect(), copies);
    (1..=COPIES_SHOWN).map_while(|copies| room(&by_rack, copies).or_else(|| room(&by_host, copies))).collect()
}

fn scale(amount: Amount, [of_bytes, of_extents]: [f64; 2]) -> Amount {
    // Less a rounding error, so that a whole number stays one.
    let part = |whole: u64, part: f64| (whole as f64 * part - 1e-6).ceil() as u64;
    Amount { bytes: part(amount.bytes, of_bytes), extents: part(amount.extents, of_extents) }
}

fn least(a: Amount, b: Amount) -> Amount {
    a.less(a.less(b))
}

/// Evicts for a reserve that has grown, when no put may come to do that: for a keep or a pin, or once the cluster has lost disks for good.
#[derive(Default)]
pub(in crate::primary) struct Refill {
    is_due: bool,
    /// The tenant whose keep waits. It pays as it would for a put.
    keeper: Option<TenantId>,
    /// The last tenant to gain a pin since the census. Nobody waits for it, so it costs no look at the disks until the next.
    pinner: Option<TenantId>,
    /// The bytes of the disks that could hold a reserve at the last census.
    node_bytes: Option<u64>,
}

impl Refill {
    pub fn for_keep_of(&mut self, tenant: TenantId) {
        (self.is_due, self.keeper) = (true, Some(tenant));
    }

    pub fn for_pin_of(&mut self, tenant: TenantId) {
        self.pinner = Some(tenant);
    }

    pub fn take_census(&mut self, cx: &Context) {
        if let Some(tenant) = self.pinner.take() {
            self.for_keep_of(self.keeper.unwrap_or(tenant));
        }
        let bytes = |unix_s| {
            let disks = cx.catalog.namespaces().filter(|(_, it)| can_hold_reserve(&it.mounted, unix_s));
            sum(disks.map(|(_, it)| size_of(&it.mounted))).bytes
        };
        // A new primary takes no disk to have been gone for long before.
        let (before, now) = (self.node_bytes.unwrap_or_else(|| bytes(0)), bytes(cx.unix_s));
        (self.is_due, self.node_bytes) = (self.is_due || now < before, Some(now));
    }

    /// Chooses some victims, one at a time, so that each comes from the tenant that is then furthest over its share.
    pub fn evict(&mut self, cx: &mut Context, namespaces: &Namespaces, evictions: &mut Evictions) {
        if !self.is_due || !cx.ranking.is_at_hand() {
            return;
        }
        let (catalog, mut victims) = (cx.catalog, 0..VICTIMS_PER_FLUSH);
        let mut is_done = namespaces.iter().all(|(_, it)| !matches!(it.visibility(), Visibility::Soon));
        for (disk, short) in Reserve::of(catalog, cx.unix_s).shortfalls(catalog, namespaces) {
            let scope = Scope::Namespace(disk);
            while let missing = short.less(evictions.freeing(scope))
                && missing != Amount::NONE
            {
                if victims.next().is_none() || evictions.unswept.holds_up(catalog, scope) {
                    is_done = false;
                    break;
                }
                let one = least(missing, Amount { bytes: 1, extents: 1 });
                let over = evictions.over_share(catalog, disk, one, self.keeper);
                let usual = over.scopes.iter().chain(&over.rest).map(|&it| (it, Effort::Usual));
                let mut tries = usual.chain(over.rest.iter().map(|&it| (it, Effort::LastResort)));
                if !tries.any(|(scope, effort)| evictions.evict_all_of(cx, scope, one, effort)) {
                    break;
                }
                probe::reached("master: evicted for the reserve");
            }
        }
        if is_done {
            (self.is_due, self.keeper) = (false, None);
        }
    }
}
