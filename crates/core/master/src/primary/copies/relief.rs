//! A disk that is saturated by reads sheds its most-read objects to disks that are less busy.
//!
//! Shedding makes a **spare** copy, and readers then choose between the copies by how long each would make them wait.
//! A spare goes again when nobody reads it. If the first disk is still saturated by then, its copy goes instead, and so the
//! object has moved.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Slot};
use kvkeep_namespace::{Namespaces, Visibility};
use kvkeep_protocol::{
    KeyDigest, TenantId, Time,
    limits::{HEARTBEAT, MAX_BATCH},
    mount::NodeOrder,
};

use super::{
    Copies, Parts,
    found::{count_racks, disk_of},
};
use crate::{
    context::Context,
    primary::room::loads::{DiskLoad, Loads, SATURATED},
};

/// A copy costs the source one read and the target one write, and then takes half of the reads. With this many in the
/// last five seconds it should soon have paid for itself.
const WORTHWHILE_READS: u16 = 4;
/// A disk with less load than this has time for copies that may never pay.
const IDLE: f64 = 1.0 / 3.0;
/// While one disk can't keep up and another is idle, an object needs one read fewer for each such period. A burst or a
/// single long load so moves nothing, and a lasting imbalance moves whatever is read.
const PATIENCE: Duration = Duration::from_millis(600);
/// A disk copies twice the part of its reads by which it exceeds the mean, since a copy takes only half of an object's.
const PERCENT_PER_EXCESS: f64 = 200.0;
/// Copying takes at most this part of a saturated disk's time.
const MOST_PERCENT: f64 = 50.0;

#[derive(Default)]
pub(crate) struct Relief {
    next_review: Time,
    /// The load of reads, over the disks that can be written.
    mean: f64,
    /// The disks that can't keep up while another is idle, and since when.
    overloaded: BTreeMap<NamespaceNumber, Time>,
}

impl Relief {
    /// Asks the disks that should shed some reads what they serve most.
    pub fn review(&mut self, cx: &mut Context, namespaces: &Namespaces, loads: &Loads, copies: &Copies) {
        if cx.now < self.next_review {
            return;
        }
        self.next_review = cx.now + HEARTBEAT;
        let catalog = cx.catalog;
        let is_open =
            |number: NamespaceNumber| namespaces[number].writable(&catalog.namespace(number).mounted).is_some();
        let targets = namespaces.iter().filter(|&(number, _)| is_open(number));
        let readings: Vec<_> = targets.map(|(number, _)| loads.of(number).reading).collect();
        self.mean = readings.iter().sum::<f64>() / readings.len().max(1) as f64;
        let is_any_idle = readings.iter().any(|&reading| reading < IDLE);

        let overloaded_before = std::mem::take(&mut self.overloaded);
        let still_copying = copies.disks_being_relieved();
        for (number, namespace) in namespaces.iter() {
            let reading = loads.of(number).reading;
            let Some(link) = namespace.link.filter(|_| reading >= SATURATED && reading > self.mean) else { continue };
            let mut least_reads = WORTHWHILE_READS;
            if reading >= 1.0 && is_any_idle {
                let since = overloaded_before.get(&number).copied().unwrap_or(cx.now);
                self.overloaded.insert(number, since);
                least_reads = least_reads.saturating_sub((cx.now - since).div_duration_f64(PATIENCE) as u16);
            }
            if !still_copying.contains(&number) {
                let percent = (PERCENT_PER_EXCESS * (reading - self.mean)).min(MOST_PERCENT) as u8;
                cx.out.order(link, namespace.id, NodeOrder::NameMostRead { percent, least_reads });
            }
        }
    }

    /// A disk has named the objects that it serves most, each with its recent reads.
    pub fn shed(
        &self,
        cx: &mut Context,
        parts: &mut Parts,
        copies: &mut Copies,
        source: NamespaceNumber,
        most_read: &[(TenantId, KeyDigest, u16)],
    ) {
        if parts.placement.loads.of(source).reading < SATURATED {
            return;
        }
        for &(tenant, key, reads) in most_read.iter().take(MAX_BATCH) {
            let name = cx.catalog.object_name(Name { tenant, key });
            let most_reading = if reads >= WORTHWHILE_READS { self.mean.min(1.0) } else { IDLE };
            let has_time = |load: DiskLoad| load.reading < most_reading && load.writing < SATURATED;
            if holders(cx.catalog, name).any(|disk| disk == source) {
                copies.add_spare(cx, parts, name, source, has_time);
            }
        }
    }
}

/// Nobody reads the copy that was made on `disk`. Drops it, or the one that it was meant to relieve.
pub(crate) fn drop_unread(
    cx: &mut Context,
    Parts { namespaces, evictions, placement }: &mut Parts,
    disk: NamespaceNumber,
    name: Name,
) {
    evictions.unwatch(name, disk);
    let catalog = cx.catalog;
    let home = |slot| catalog.namespace_of(slot);
    let is_readable = |disk: NamespaceNumber| matches!(namespaces[disk].visibility(), Visibility::Visible(_));
    let readable: Vec<_> =
        catalog.copies(name).filter(|&slot| is_readable(home(slot)) && catalog.absence(slot).is_none()).collect();
    let Some(&unread) = readable.iter().find(|&&slot| home(slot) == disk) else { return };
    let required = usize::from(catalog.record(unread).terms().copies);
    if readable.len() <= required {
        return;
    }
    placement.refresh(cx, namespaces, evictions);
    let racks_without = |gone: Option<Slot>| {
        let lasting = readable.iter().filter(|&&slot| Some(slot) != gone && !evictions.is_spare(name, home(slot)));
        count_racks(lasting.map(|&slot| disk_of(catalog, slot))).min(required.max(2))
    };
    if placement.has_racks() && racks_without(Some(unread)) < racks_without(None) {
        return;
    }
    let reading = |disk| placement.loads.of(disk).reading;
    // A lent disk leaves with its worker, and one that clients can't reach is idle for that very reason.
    let can_take_over = readable.len() == required + 1
        && reading(disk) < SATURATED
        && catalog.namespace(disk).mounted.owner.is_none()
        && !placement.health.reachability.is_in_doubt(cx.now, disk);
    // An object that moved to another rack would leave its prefix, or join its other copy.
    let is_near = |slot| disk_of(catalog, slot).rack() == disk_of(catalog, unread).rack();
    let saturated = readable.iter().copied().find(|&slot| reading(home(slot)) >= 1.0 && is_near(slot));
    evictions.drop_surplus(cx, saturated.filter(|_| can_take_over).unwrap_or(unread), |it| readable.contains(&it));
}

fn holders(catalog: &Catalog, name: Name) -> impl Iterator<Item = NamespaceNumber> {
    catalog.copies(name).map(|slot| catalog.namespace_of(slot))
}
