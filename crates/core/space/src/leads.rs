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
            let (written, lead) = (turns.mean_written(disks)?, self.0.get(&rack).map_or(0.0, |it| it.0));
            Some((rack, disks, written, lead, disks.iter().map(|&disk| busy(disk)).sum::<f64>() / disks.len() as f64))
        };
        let racks = Vec::from_iter(racks.filter_map(measure));
        let least = racks.iter().map(|&(_, _, written, lead, _)| written + lead).fold(f64::INFINITY, f64::min);
        let level = racks.iter().map(|&(_, _, written, ..)| written).fold(0.0, f64::max);
        let most_busy = CALM.max(BUSIER * racks.iter().map(|it| it.4).sum::<f64>() / racks.len() as f64);
        self.0.clear();
        for (rack, disks, written, lead, busy) in racks {
            let lead = written + lead - least;
            turns.shift(disks, level + (lead - MOST_LEAD).max(0.0) - written, level);
            self.0.insert(rack, (lead.min(MOST_LEAD), lead < MOST_LEAD && busy <= most_busy));
        }
    }

    pub fn takes_its_own(&self, rack: Rack) -> bool {
        self.0.get(&rack).is_none_or(|it| it.1)
    }
}
