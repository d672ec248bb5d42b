//! Fetching what a disk lacks from a file that it has displaced.
//!
//! Nothing tells a restore from a clone whose original is away, so the older copy takes over. If the original then returns, it
//! lingers while the disk copies from it. Each of its messages drives that on, so a new primary needs to know nothing of it.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Absence, Catalog, CopyName, NamespaceNumber, Slot};
use kvkeep_protocol::{Address, ConnectionId, ExtentGeneration, Time, mount::Health, probe};

use super::{Copies, Parts, moves::writable_link};
use crate::context::Context;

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
struct Rescue {
    unordered: Vec<CopyName>,
    ordered: Vec<CopyName>,
    needs_pass: bool,
    /// When the disk could last copy, and on which connection it was told to.
    last_able: (Time, Option<ConnectionId>),
}

impl Rescues {
    pub fn review(&mut self, now: Time) {
        self.0.retain(|_, rescue| now - rescue.last_able.0 < 2 * PATIENCE);
    }
}

impl Copies {
    /// Says whether the file is still needed.
    pub fn rescue(&mut self, cx: &mut Context, parts: &mut Parts, file: &Displaced, may_order: bool) -> bool {
        let (catalog, home) = (cx.catalog, file.home);
        let new = Rescue { unordered: Vec::new(), ordered: Vec::new(), needs_pass: true, last_able: (cx.now, None) };
        let mut rescue = self.rescues.0.remove(&(home, file.link)).unwrap_or(new);
        let link = writable_link(catalog, parts, home).filter(|_| may_order);
        let is_needed = if link.is_some() {
            // A failure says nothing of the file if the disk was away meanwhile.
            rescue.needs_pass |= mem::replace(&mut rescue.last_able, (cx.now, link)).1 != link;
            self.advance_rescue(cx, parts, file, &mut rescue)
        } else {
            rescue.needs_pass = true;
            let mounted = &catalog.namespace(home).mounted;
            let may_become_able =
                !mounted.is_dormant() && !mounted.draining && parts.namespaces[home].health != Health::ReadOnly;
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
        if rescue.unordered.is_empty() && rescue.ordered.is_empty() && mem::take(&mut rescue.needs_pass) {
            let frozen = catalog.freeze(file.home);
            let held = frozen.records().filter(|&(slot, it)| it.generation <= file.newest && is_wanted(catalog, slot));
            rescue.unordered.extend(held.map(|(_, record)| frozen.name_of(record)));
        }
        while rescue.ordered.len() < CONCURRENT_RESCUES
            && !cx.out.is_backed_up()
            && let Some(copy) = rescue.unordered.pop()
        {
            let Some(slot) = wanted(copy).filter(|_| !self.is_being_copied(copy.name)) else { continue };
            if self.order_move(cx, parts, slot, Some(&file.address)) {
                probe::reached("master: fetched a copy from a displaced file");
                rescue.ordered.push(copy);
            } else if !rescue.ordered.is_empty() {
                // Each of those frees as much as it has taken.
                rescue.unordered.push(copy);
                break;
            }
        }
        !rescue.ordered.is_empty() || !rescue.unordered.is_empty() || rescue.needs_pass
    }
}

/// Whether the disk lacks this copy, and no disk in service has another.
fn is_wanted(catalog: &Catalog, slot: Slot) -> bool {
    let record = catalog.record(slot);
    let is_served = |other| {
        catalog.absence(other).is_none() && !catalog.namespace(catalog.namespace_of(other)).mounted.is_dormant()
    };
    catalog.absence(slot) == Some(Absence::Lacking)
        && !record.has_no_room()
        && catalog.is_live(slot)
        && !catalog.is_in_doubt(slot)
        && !catalog.copies_in(record.tenant, record.key).any(is_served)
}
