//! Fetching what a disk lacks from a file that it has displaced.
//!
//! Nothing tells a restore from a clone whose original is away, so the older copy takes over. If the original then returns, it
//! lingers while the disk copies from it. Each of its messages drives that on, so a new primary needs to know nothing of it.
//!
//! Nothing is evicted for it. A copy that fits in no holes takes its own record's range, or else has holes joined as a repair does.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Absence, Catalog, Command, CopyName, DiskCommand, Mounted, NamespaceNumber, Slot};
use kvkeep_protocol::{
    Address, ConnectionId, ExtentGeneration, Generations, Time,
    mount::{COPIES_PER_DESCRIBE, Health, HeldCopy, NodeOrder},
    probe,
};

use super::{Copies, Parts, found::is_served, moves::Fetch};
use crate::{
    context::Context,
    primary::room::{
        eviction::Charge,
        placement::{Need, Prefer},
    },
};

/// Half of what a node queues.
const CONCURRENT_RESCUES: usize = 128;
/// How long a file is kept waiting for a disk that can't copy, and how long one that is silent is remembered.
const PATIENCE: Duration = Duration::from_secs(60);

pub(in crate::primary) struct Displaced {
    pub home: NamespaceNumber,
    pub link: ConnectionId,
    pub address: Address,
    /// The highest generation that it has held.
    pub newest: ExtentGeneration,
}

#[derive(Default)]
pub(super) struct Rescues(BTreeMap<(NamespaceNumber, ConnectionId), Rescue>);

/// It goes over the lacking copies until a pass gains none.
#[derive(Default)]
struct Rescue {
    undescribed: Vec<CopyName>,
    /// Those that the file has been asked about, since a record with no room does not say how much it takes.
    asked: BTreeMap<ExtentGeneration, CopyName>,
    /// With their footprints.
    unordered: Vec<(CopyName, u64)>,
    ordered: Vec<CopyName>,
    needs_pass: bool,
    /// When the disk could last copy, and on which connection it was told to.
    last_able: (Time, Option<ConnectionId>),
}

impl Rescue {
    fn is_between_passes(&self) -> bool {
        self.undescribed.is_empty() && self.asked.is_empty() && self.unordered.is_empty() && self.ordered.is_empty()
    }
}

impl Rescues {
    /// Whether a file lingers for this disk, or has just done so.
    pub fn is_under_way(&self, home: NamespaceNumber) -> bool {
        self.0.keys().any(|&(disk, _)| disk == home)
    }

    pub fn review(&mut self, now: Time) {
        self.0.retain(|_, rescue| now - rescue.last_able.0 < 2 * PATIENCE);
    }
}

impl Copies {
    /// A displaced file has said which of the copies that it was asked about it holds.
    pub fn described(&mut self, catalog: &Catalog, home: NamespaceNumber, link: ConnectionId, held: &[HeldCopy]) {
        let Some(rescue) = self.rescues.0.get_mut(&(home, link)) else { return };
        let mut asked = mem::take(&mut rescue.asked);
        for copy in held.iter().filter(|copy| catalog.is_worth_reinstating(home, copy)) {
            let named = asked
                .remove(&copy.generation)
                .filter(|named| named.copy.object == copy.identity.object && named.name.key == copy.identity.key);
            rescue.unordered.extend(named.map(|named| (named, copy.extents.iter().map(|extent| extent.length).sum())));
        }
    }

    /// Says whether the file is still needed.
    pub fn rescue(&mut self, cx: &mut Context, parts: &mut Parts, file: &Displaced, may_order: bool) -> bool {
        let (catalog, home) = (cx.catalog, file.home);
        let new = Rescue { needs_pass: true, last_able: (cx.now, None), ..Rescue::default() };
        let mut rescue = self.rescues.0.remove(&(home, file.link)).unwrap_or(new);
        // A disk that is draining fetches too, and then passes each copy on.
        let disk = &parts.namespaces[home];
        let link = disk.writable_or_draining().and(disk.link).filter(|_| may_order);
        let is_needed = if link.is_some() {
            // A failure says nothing of the file if the disk was away meanwhile.
            rescue.needs_pass |= mem::replace(&mut rescue.last_able, (cx.now, link)).1 != link;
            self.advance_rescue(cx, parts, file, &mut rescue)
        } else {
            rescue.needs_pass = true;
            let mounted = &catalog.namespace(home).mounted;
            let may_become_able = !mounted.is_dormant() && parts.namespaces[home].health != Health::ReadOnly;
            may_become_able && cx.now - rescue.last_able.0 < PATIENCE
        };
        if is_needed {
            self.rescues.0.insert((home, file.link), rescue);
        }
        is_needed
    }

    fn advance_rescue(&mut self, cx: &mut Context, parts: &mut Parts, file: &Displaced, rescue: &mut Rescue) -> bool {
        let catalog = cx.catalog;
        parts.placement.refresh(cx, parts.namespaces, parts.evictions);
        let wanted = |copy| catalog.find_copy(file.home, copy).filter(|&slot| is_wanted(catalog, slot));
        for ended in rescue.ordered.extract_if(.., |copy| !self.is_being_copied(copy.name)) {
            rescue.needs_pass |= wanted(ended).is_none();
        }
        if rescue.is_between_passes() && mem::take(&mut rescue.needs_pass) {
            let frozen = catalog.freeze(file.home);
            let held = frozen.records().filter(|&(slot, it)| it.generation <= file.newest && is_wanted(catalog, slot));
            rescue.undescribed.extend(held.map(|(_, record)| frozen.name_of(record)));
        }
        while rescue.ordered.len() < CONCURRENT_RESCUES
            && !cx.out.is_backed_up()
            && parts.placement.has_write_budget(cx.now, file.home)
            && let Some((copy, bytes)) = rescue.unordered.pop()
        {
            let Some(slot) = wanted(copy).filter(|_| !self.is_being_copied(copy.name)) else { continue };
            let has_no_room = catalog.record(slot).has_no_room();
            let charge = if has_no_room { Charge::of(catalog, copy.name.tenant, bytes, 1) } else { Charge::NONE };
            let is_within_limits = !has_no_room || parts.evictions.is_within_limits(cx, copy.name, charge);
            if is_within_limits && self.order_move(cx, parts, slot, Some(Fetch { from: &file.address, bytes, charge }))
            {
                probe::reached("master: fetched a copy from a displaced file");
                parts.placement.release_claim(copy.name, 0);
                rescue.ordered.push(copy);
            } else if !rescue.ordered.is_empty() || is_within_limits && make_room(cx, parts, slot, bytes) {
                // Those under way may free as much as they have taken.
                rescue.unordered.push((copy, bytes));
                break;
            }
        }
        if rescue.asked.is_empty() && rescue.unordered.len() < CONCURRENT_RESCUES && !rescue.undescribed.is_empty() {
            let page = rescue.undescribed.drain(rescue.undescribed.len().saturating_sub(COPIES_PER_DESCRIBE)..);
            rescue.asked.extend(page.map(|named| (named.copy.generation, named)));
            let describe = NodeOrder::Describe(Generations(rescue.asked.keys().copied().collect()));
            cx.out.order(file.link, catalog.namespace(file.home).mounted.id, describe);
        }
        !rescue.is_between_passes() || rescue.needs_pass
    }
}

/// Says whether room is coming for a lacking copy that fits in no holes.
fn make_room(cx: &mut Context, parts: &mut Parts, slot: Slot, bytes: u64) -> bool {
    let (catalog, record) = (cx.catalog, cx.catalog.record(slot));
    let (name, home) = (catalog.name_of(slot), catalog.namespace_of(slot));
    // Only an object's last record outlives its range.
    if !record.has_no_room() && catalog.copies(name).count() == 1 {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        cx.out.propose(&Command::Disk(DiskCommand::YieldRoom {
            namespace,
            mount,
            copy: CopyName { name, copy: record.copy_id() },
        }));
        return true;
    }
    let need = Need {
        name,
        bytes,
        writer: None,
        beside: &[],
        avoid: &[],
        prefer: Prefer::OwnDisk(home),
        standing: 0.0,
        nodes_only: false,
        needs_reach: false,
    };
    parts.placement.place_in_joined_holes(cx, parts.namespaces, &need).is_err()
}

/// Whether the disk lacks this copy, and no disk in service has another.
fn is_wanted(catalog: &Catalog, slot: Slot) -> bool {
    catalog.absence(slot) == Some(Absence::Lacking)
        && catalog.is_live(slot)
        && !catalog.is_in_doubt(slot)
        && !is_served(catalog, catalog.record(slot))
}
