//! A disk's health, and its three remedies.
//!
//! | What is observed | Its hot objects are copied | Its share of the puts | Its records |
//! |---|---|---|---|
//! | A client can't [reach](crate::Reachability) it | Yes | None of that client's | |
//! | No client can, and two have tried | Yes | None of theirs | Hidden |
//! | Its reads are late far more often than others' | Yes | Lower, if two clients agree | |
//! | Its heartbeats are late, as when it is starved of CPU | Yes | Lower | |
//! | Its drive or link has a backlog, and under half of the usual rate | Yes | In proportion to that rate | |
//! | Its node is about to stop | Yes | None | |
//!
//! So one client's word may add a copy, and does nothing else to another client.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Absence, Catalog, Name, NamespaceNumber};
use kvkeep_protocol::{
    Address, ConnectionId, KeyDigest, NamespaceId, TenantId, Time,
    admin::Problem,
    limits::{HEARTBEAT, LEASE, SILENT_AFTER},
    mount::{Health, Load},
    probe::{self, Guard},
};

use crate::{
    Reachability,
    nodes::{Nodes, tenants_agree},
    symptom::Symptom,
};

const PERIOD: Duration = Duration::from_secs(1);
/// Among thousands of busy disks, chance gives some a few times the others' mean.
const TIMES_THE_MEAN: f64 = 8.0;
/// A drive or link has a backlog while what waits for it would take half of a load's time.
const BACKLOG: Duration = Duration::from_millis(50);
/// Above this part of the usual rate, a drive or link is only busy. Placement weighs that by itself.
const SLOW_BELOW: f64 = 1.0 / 2.0;
/// Under this part, it is worth an operator's time.
const NAMED_BELOW: f64 = 1.0 / 4.0;
/// What is left of a disk's share for each symptom that does not say how slow it is.
const SHARE_WHEN_LATE: f64 = 1.0 / 16.0;
/// So that it goes on being measured.
const LEAST_SHARE: f64 = 1.0 / 256.0;
/// In the order of [`Disk::parts`].
const PARTS: [(&str, &str, &str); 4] = [
    ("drive_slow", "drive", "reads"),
    ("drive_slow", "drive", "writes"),
    ("disk_slow", "link", "sends"),
    ("disk_slow", "link", "receives"),
];

#[derive(Default)]
pub struct DiskHealth {
    pub reachability: Reachability,
    disks: BTreeMap<NamespaceNumber, Disk>,
    /// The share of each disk that is ill, as of the last review.
    ill: BTreeMap<NamespaceNumber, f64>,
    /// When each node that is about to stop last said so.
    stopping: BTreeMap<NamespaceNumber, Time>,
    next_review: Time,
}

#[derive(Default)]
struct Disk {
    heard: Option<Time>,
    has_failed: bool,
    late_reads: Tally,
    /// The first client that has found it late in this episode, and one that has agreed, if possible of another tenant.
    reporters: [Option<(TenantId, ConnectionId)>; 2],
    late_heartbeats: Tally,
    parts: [Part; 4],
}

/// Events that are a symptom when a disk has far more of them than the other nodes' disks.
#[derive(Default)]
struct Tally {
    this_period: u32,
    /// Halves each period.
    recent: f64,
    symptom: Symptom,
}

/// One direction of a drive or a link.
#[derive(Default)]
struct Part {
    /// Bytes a second. A link that has never been full can move at least the most that it has.
    rate: u64,
    usual_rate: u64,
    had_backlog: bool,
    symptom: Symptom,
}

impl Part {
    fn ratio(&self) -> f64 {
        self.rate as f64 / self.usual_rate.max(1) as f64
    }

    /// A part that has since shown a good rate is well at once.
    fn is_slow(&self) -> bool {
        self.symptom.recurs() && self.ratio() < SLOW_BELOW
    }
}

impl Disk {
    /// `None` if it is well.
    fn share(&self, catalog: &Catalog) -> Option<f64> {
        let by_rate = self.parts.iter().filter(|part| part.is_slow()).map(Part::ratio).reduce(f64::min);
        let is_agreed =
            || self.reporters[1].is_some() && tenants_agree(catalog, self.reporters.iter().flatten().map(|it| it.0));
        let by_reads = self.late_reads.symptom.recurs().then(|| if is_agreed() { SHARE_WHEN_LATE } else { 1.0 });
        let by_heartbeats = self.late_heartbeats.symptom.recurs().then_some(SHARE_WHEN_LATE);
        [by_rate, by_reads, by_heartbeats].into_iter().flatten().reduce(|a, b| a * b).map(|it| it.max(LEAST_SHARE))
    }
}

impl DiskHealth {
    pub fn heartbeat(&mut self, now: Time, number: NamespaceNumber, drive: Health, load: &Load) {
        let disk = self.disks.entry(number).or_default();
        disk.late_heartbeats.this_period +=
            u32::from(disk.heard.replace(now).is_some_and(|at| now - at >= 2 * HEARTBEAT));
        disk.has_failed = drive == Health::Failed;
        for (part, gauge) in disk.parts.iter_mut().zip([load.read, load.write, load.send, load.receive]) {
            part.rate = if gauge.rate > 0 { gauge.rate } else { part.rate.max(gauge.moved) };
            part.had_backlog |= gauge.rate > 0 && gauge.queued as f64 > gauge.rate as f64 * BACKLOG.as_secs_f64();
        }
    }

    /// A client's reads of these copies were late. A tenant can speak only of its own.
    pub fn late_reads(
        &mut self,
        catalog: &Catalog,
        reader: (TenantId, ConnectionId),
        reads: &[(KeyDigest, NamespaceId)],
    ) {
        for &(key, id) in reads {
            let mut homes = catalog.copies(Name { tenant: reader.0, key }).map(|slot| catalog.namespace_of(slot));
            let Some(number) = homes.find(|&home| catalog.namespace(home).mounted.id == id) else { continue };
            let disk = self.disks.entry(number).or_default();
            disk.late_reads.this_period += 1;
            let first = *disk.reporters[0].get_or_insert(reader);
            if reader != first && disk.reporters[1].is_none_or(|second| second.0 == first.0) {
                disk.reporters[1] = Some(reader);
            }
        }
    }

    /// The disk's node is about to stop. That holds while it keeps saying so. Returns whether it had said so before.
    pub fn stopping(&mut self, now: Time, disk: NamespaceNumber) -> bool {
        self.stopping.insert(disk, now).is_some()
    }

    /// The disk has been mounted again, perhaps elsewhere or on other hardware, or forgotten.
    pub fn forget(&mut self, disk: NamespaceNumber) {
        self.reachability.forget(disk);
        self.disks.remove(&disk);
        self.ill.remove(&disk);
        self.stopping.remove(&disk);
    }

    /// The part of its usual share of the puts that the disk should get.
    pub fn share(&self, disk: NamespaceNumber) -> f64 {
        self.ill.get(&disk).copied().filter(|_| !probe::broken(Guard::IllDisksGetLess)).unwrap_or(1.0)
    }

    pub fn is_slow(&self, disk: NamespaceNumber) -> bool {
        self.share(disk) < 1.0
    }

    /// Whether it should get only the puts that no other disk can take.
    pub fn is_stopping(&self, disk: NamespaceNumber) -> bool {
        self.stopping.contains_key(&disk)
    }

    /// The disks whose hot objects should have a copy elsewhere, perhaps with repeats.
    pub fn to_cover(&self) -> impl Iterator<Item = NamespaceNumber> {
        let all = self.ill.keys().chain(self.stopping.keys()).copied().chain(self.reachability.singled_out());
        all.filter(|_| !probe::broken(Guard::IllDisksAreCovered))
    }

    /// Call it several times a second.
    pub fn review(&mut self, now: Time, catalog: &Catalog) {
        self.reachability.review(now);
        self.stopping.retain(|_, &mut said| now - said < SILENT_AFTER);
        if now < self.next_review {
            return;
        }
        self.next_review = now + PERIOD;
        self.disks.retain(|_, disk| disk.heard.is_some_and(|at| now - at < LEASE));
        let nodes = Nodes::of(catalog);
        // A lender could make any rate look usual, so disks are compared only within their pool.
        for pool in nodes.pools.values() {
            self.compare_tallies(now, pool, |disk| &mut disk.late_reads);
            self.compare_tallies(now, pool, |disk| &mut disk.late_heartbeats);
            (0..PARTS.len()).for_each(|part| self.compare_rates(now, pool, part));
        }
        self.reachability.nodes = nodes;
        for disk in self.disks.values_mut().filter(|disk| disk.late_reads.symptom.is_over()) {
            disk.reporters = Default::default();
        }
        self.ill = self.disks.iter().filter_map(|(&number, disk)| Some((number, disk.share(catalog)?))).collect();
        if !self.ill.is_empty() {
            probe::reached("master: a disk was ill");
        }
    }

    fn compare_tallies(
        &mut self,
        now: Time,
        pool: &BTreeMap<Address, Vec<NamespaceNumber>>,
        tally: fn(&mut Disk) -> &mut Tally,
    ) {
        let mut recent_of = |number: &NamespaceNumber| {
            self.disks.get_mut(number).map(tally).map_or(0.0, |it| {
                it.recent = it.recent / 2.0 + f64::from(it.this_period);
                it.recent
            })
        };
        let by_node = Vec::from_iter(pool.values().map(|disks| disks.iter().map(&mut recent_of).sum::<f64>()));
        let (total, count) = (by_node.iter().sum::<f64>(), pool.values().map(Vec::len).sum::<usize>());
        for (disks, of_node) in pool.values().zip(by_node) {
            let others = (count - disks.len()) as f64;
            for number in disks {
                let Some(it) = self.disks.get_mut(number).map(tally) else { continue };
                let stands_out = others > 0.0 && it.recent * others >= TIMES_THE_MEAN * (total - of_node);
                it.symptom.note(now, mem::take(&mut it.this_period) > 0 && stands_out);
            }
        }
    }

    /// The usual rate is the one that a quarter of the disks reach, so that any fewer than three quarters can be slow together.
    fn compare_rates(&mut self, now: Time, pool: &BTreeMap<Address, Vec<NamespaceNumber>>, part: usize) {
        let rates = pool.values().flatten().filter_map(|number| Some(self.disks.get(number)?.parts[part].rate));
        let mut rates = Vec::from_iter(rates.filter(|&rate| rate > 0));
        rates.sort_unstable();
        for number in pool.values().flatten() {
            let Some(it) = self.disks.get_mut(number).map(|disk| &mut disk.parts[part]) else { continue };
            it.usual_rate = rates.get(rates.len() * 3 / 4).copied().unwrap_or_default();
            let shows = mem::take(&mut it.had_backlog) && it.ratio() < SLOW_BELOW;
            it.symptom.note(now, shows);
        }
    }

    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        for (&number, disk) in &self.disks {
            let mounted = &catalog.namespace(number).mounted;
            let mut name = |kind: &str, subject: &str, text: &str| {
                let (id, host, address) = (mounted.id, &mounted.disk.host, &mounted.disk.address);
                problems.push(Problem::new(
                    kind,
                    id,
                    format!("The {subject} of disk {id} on {host} at {address} {text}"),
                ));
            };
            let is_named = |(part, _): &(&Part, _)| part.symptom.lasts() && part.ratio() < NAMED_BELOW;
            if disk.has_failed {
                name("drive_failed", "drive", "fails its reads. Its objects return if it does.");
            } else if let unreadable @ 1.. = catalog.count_absent(mounted.id, Absence::Unreadable) {
                let text = format!("can't read {unreadable} objects. They return if it can, and a put replaces each.");
                name("objects_unreadable", "drive", &text);
            } else if let Some((part, (kind, subject, verb))) = disk.parts.iter().zip(PARTS).find(is_named) {
                let [own, usual] = [part.rate, part.usual_rate].map(|rate| rate / 1_000_000);
                name(kind, subject, &format!("{verb} {own} MB/s and can't keep up. Others reach {usual}."));
            } else if disk.late_heartbeats.symptom.lasts() {
                name("disk_slow", "node", "keeps stalling. Check its CPU limit, its memory and its link.");
            } else if disk.late_reads.symptom.lasts() {
                name("disk_slow", "readers", "find it slow. Check its drive, link and load.");
            }
        }
        problems.extend(self.reachability.problems(self.next_review, catalog));
    }
}
