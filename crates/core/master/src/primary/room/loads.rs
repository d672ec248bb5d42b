//! How busy each disk and its node's link are, from their heartbeats.
//!
//! Every figure is a part of what that drive or link has been measured to do, so none depends on the hardware's speed.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::mount::{Gauge, Load};

/// The weight of each heartbeat in the averages, which so cover about a second.
const SMOOTHING: f64 = 0.25;
/// Five seconds.
const PEAK_HEARTBEATS: u32 = 25;
/// From here on, a queue holds several transfers on average, and grows steeply.
pub(crate) const SATURATED: f64 = 0.75;

#[derive(Default)]
pub(crate) struct Loads {
    disks: Vec<DiskLoad>,
    peaks: Vec<Peaks>,
}

/// For operators. Even a link that is the bottleneck stands idle for a second now and then.
#[derive(Clone, Copy, Default)]
struct Peaks {
    heartbeats: u32,
    /// The fullest averages in the present period of [`PEAK_HEARTBEATS`], and in the one before.
    periods: [Load; 2],
}

#[derive(Clone, Copy, Default)]
pub(crate) struct DiskLoad {
    /// The used part of the drive or of the link, whichever is busier. Above 1, it is asked for more than it can do.
    pub reading: f64,
    pub writing: f64,
    /// For operators. One heartbeat's figures jump with each transfer that it happens to cover.
    pub average: Load,
}

impl DiskLoad {
    /// From 0 to 1.
    pub fn busy(self) -> f64 {
        self.reading.max(self.writing).min(1.0)
    }
}

impl Loads {
    pub fn heard(&mut self, number: NamespaceNumber, load: &Load) {
        let index = number.0 as usize;
        if self.disks.len() <= index {
            self.disks.resize(index + 1, DiskLoad::default());
            self.peaks.resize(index + 1, Peaks::default());
        }
        let disk = &mut self.disks[index];
        disk.average = combine(disk.average, *load, averaged);
        let Peaks { heartbeats, periods } = &mut self.peaks[index];
        *heartbeats = (*heartbeats + 1) % PEAK_HEARTBEATS;
        if *heartbeats == 0 {
            *periods = [Load::default(), periods[0]];
        }
        periods[0] = combine(periods[0], disk.average, fuller);
        disk.reading = smoothed(disk.reading, demand(load.send).max(demand(load.read)));
        disk.writing = smoothed(disk.writing, demand(load.receive).max(demand(load.write)));
    }

    /// The disk has been mounted again, perhaps on other hardware, or its number is free for another.
    pub fn forget(&mut self, number: NamespaceNumber) {
        if let Some(disk) = self.disks.get_mut(number.0 as usize) {
            (*disk, self.peaks[number.0 as usize]) = Default::default();
        }
    }

    /// Over the nodes' disks that can be written.
    pub fn mean_writing(&self, catalog: &Catalog, namespaces: &Namespaces) -> f64 {
        let (mut sum, mut count) = (0.0, 0);
        for (number, namespace) in namespaces.iter() {
            let mounted = &catalog.namespace(number).mounted;
            if mounted.owner.is_none() && namespace.writable(mounted).is_some() {
                sum += self.of(number).writing;
                count += 1;
            }
        }
        sum / f64::from(count.max(1))
    }

    pub fn is_being_written(&self, number: NamespaceNumber) -> bool {
        self.of(number).average.write.moved > 0
    }

    pub fn being_written(&self) -> BTreeSet<NamespaceNumber> {
        (0..self.disks.len() as u32).map(NamespaceNumber).filter(|&number| self.is_being_written(number)).collect()
    }

    pub fn peak(&self, number: NamespaceNumber) -> Load {
        let [present, before] = self.peaks.get(number.0 as usize).copied().unwrap_or_default().periods;
        combine(present, before, fuller)
    }

    pub fn of(&self, number: NamespaceNumber) -> DiskLoad {
        self.disks.get(number.0 as usize).copied().unwrap_or_default()
    }
}

/// The part of its rate that it needs to keep up, and to clear its queue within a second. A queue counts for no more
/// than the whole rate, so that one burst does not look like saturation.
fn demand(Gauge { rate, moved, queued }: Gauge) -> f64 {
    if rate == 0 { 0.0 } else { (moved.min(rate) as f64 + queued.min(rate) as f64) / rate as f64 }
}

fn combine(first: Load, second: Load, by: fn(Gauge, Gauge) -> Gauge) -> Load {
    Load {
        send: by(first.send, second.send),
        receive: by(first.receive, second.receive),
        read: by(first.read, second.read),
        write: by(first.write, second.write),
        written_a_day: second.written_a_day,
    }
}

fn fuller(first: Gauge, second: Gauge) -> Gauge {
    if first.fullness() > second.fullness() { first } else { second }
}

fn averaged(average: Gauge, sample: Gauge) -> Gauge {
    let step = |average: u64, sample: u64| (average as f64 + (sample as f64 - average as f64) * SMOOTHING) as u64;
    let rate = if average.rate == 0 { sample.rate } else { step(average.rate, sample.rate) };
    Gauge { rate, moved: step(average.moved, sample.moved), queued: sample.queued }
}

fn smoothed(average: f64, sample: f64) -> f64 {
    average + (sample - average) * SMOOTHING
}
