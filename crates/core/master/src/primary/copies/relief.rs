//! A disk that is saturated by reads sheds its most-read objects to disks that are less busy.
//!
//! Shedding makes an [extra](super::extras) copy, and readers then choose between the copies by how long each would make them wait.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    KeyDigest, TenantId, Time,
    limits::{HEARTBEAT, MAX_BATCH},
    mount::NodeOrder,
};

use super::{Copies, Parts, jobs::Queue};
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
/// single long load so copies nothing, and a lasting imbalance copies whatever is read.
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
        for (number, namespace) in namespaces.iter() {
            let reading = loads.of(number).reading;
            let Some(link) = namespace.link.filter(|_| reading >= SATURATED && reading > self.mean) else { continue };
            let mut least_reads = WORTHWHILE_READS;
            if reading >= 1.0 && is_any_idle {
                let since = overloaded_before.get(&number).copied().unwrap_or(cx.now);
                self.overloaded.insert(number, since);
                least_reads = least_reads.saturating_sub((cx.now - since).div_duration_f64(PATIENCE) as u16);
            }
            if copies.jobs.count(Queue::Relief(number)) == 0 {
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
            if cx.catalog.copies(name).any(|slot| cx.catalog.namespace_of(slot) == source) {
                copies.relieve(cx, parts, name, source, has_time);
            }
        }
    }
}
