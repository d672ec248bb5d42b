//! Which racks may take their own workers' saves.
//!
//! Invariant: a rack that does so gets at most [`MOST_LEAD`] ahead of the least written one. So blocks last about as long in each.

use std::{collections::BTreeMap, hash::Hash};

use crate::Turns;

/// In fills of the rack's disks. An empty disk has three times its weight, so it takes three times as much to get there.
const MOST_LEAD: f64 = 0.1;
/// A rack whose drives or links are busier than this, and than the others' by [`BUSIER`], takes only its share.
const CALM: f64 = 0.35;
const BUSIER: f64 = 1.25;
/// The turns keep a lead of up to so many fills, or bytes a disk. Without that they could not even out the chains that they place themselves.
const SLACK: f64 = 0.002;
const SLACK_BYTES: f64 = 256e6;

struct Measured<'a, Rack, Id> {
    rack: Rack,
    disks: &'a [Id],
    /// In fills, as the turns have it, and with its earlier lead.
    written: f64,
    total: f64,
    slack: f64,
    busy: f64,
}

/// How far each rack has been written beyond its share. [`Turns`] must not see that, or a disk that joins or restarts would take
/// all of its rack's writes until it had caught up.
pub struct Leads<Rack>(BTreeMap<Rack, (f64, bool)>);

impl<Rack> Default for Leads<Rack> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Rack: Copy + Ord> Leads<Rack> {
    /// Takes over what each rack has gained since the last call, as far as it may. `busy` gives a disk's load, from 0 to 1.
    pub fn review<'a, Id: Copy + Ord + Hash + 'a>(
        &mut self,
        turns: &mut Turns<Id>,
        racks: impl Iterator<Item = (Rack, &'a [Id])>,
        busy: impl Fn(Id) -> f64,
    ) {
        let measure = |(rack, disks): (Rack, &'a [Id])| {
            let ((written, weight), lead) = (turns.means(disks)?, self.0.get(&rack).map_or(0.0, |it| it.0));
            let busy = disks.iter().map(|&disk| busy(disk)).sum::<f64>() / disks.len() as f64;
            Some(Measured { rack, disks, written, total: written + lead, slack: SLACK.min(SLACK_BYTES / weight), busy })
        };
        let racks = Vec::from_iter(racks.filter_map(measure));
        let least = |of: fn(&Measured<_, _>) -> f64| racks.iter().map(of).fold(f64::INFINITY, f64::min);
        let (least_written, least_total) = (least(|it| it.written), least(|it| it.total));
        // What stays in the turns: the slack, and all that is beyond the limit.
        let staying =
            |it: &Measured<_, _>| (it.written - least_written).min(it.slack).max(it.total - least_total - MOST_LEAD);
        let level = racks.iter().map(|it| it.written - staying(it)).fold(0.0, f64::max);
        let most_busy = CALM.max(BUSIER * racks.iter().map(|it| it.busy).sum::<f64>() / racks.len() as f64);
        self.0.clear();
        for it in &racks {
            let lead = it.total - least_total;
            turns.shift(it.disks, (level + staying(it) - it.written).max(0.0), level);
            self.0.insert(it.rack, (lead - staying(it), lead < MOST_LEAD && it.busy <= most_busy));
        }
    }

    pub fn takes_its_own(&self, rack: Rack) -> bool {
        self.0.get(&rack).is_none_or(|it| it.1)
    }
}
