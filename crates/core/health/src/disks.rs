//! A disk's health, and its remedies.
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
//! Lookups mark the copies on any disk whose share is lower, so readers prefer others. So one client's word may add a copy, and does nothing else to another client.

use std::{
    array,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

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
/// Under this part, it loses most of the loads that reach it. So its first backlog counts, and it is worth an operator's time.
const FAR_SLOWER: f64 = 1.0 / 4.0;
/// A writer spreads its link over several nodes, and a node can't tell that from a full link of its own. So one that receives over
/// this part of the usual rate is slow only if its backlog recurs, and it has not sent at a good rate either.
const WRITERS_PART: f64 = 1.0 / 8.0;
/// What is left of a disk's share for each symptom that does not say how slow it is.
const SHARE_WHEN_LATE: f64 = 1.0 / 16.0;
/// So that it goes on being measured.
const LEAST_SHARE: f64 = 1.0 / 256.0;
/// Light traffic never lets a link show a good rate, so this many heartbeats with writes count as proof too. That is five seconds.
const PROVING_HEARTBEATS: u8 = 25;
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
    /// The rate of each of the [`PARTS`] among the nodes' disks, and among those that each tenant lends.
    usual_rates: BTreeMap<Option<TenantId>, [u64; 4]>,
    /// The share of each disk that is ill.
    ill: BTreeMap<NamespaceNumber, f64>,
    /// When each node that is about to stop last said so.
    stopping: BTreeMap<NamespaceNumber, Time>,
    first_review: Option<Time>,
    next_rates: Time,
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
    heartbeats_with_writes: u8,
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
}

impl Disk {
    /// Each part with its ratio to the usual rate, if it is slow. One that has since shown a good rate is well at once.
    fn slow_parts(&self) -> [Option<(&Part, f64)>; 4] {
        let [read, write, send, receive] = &self.parts;
        let most_received = if send.ratio() < SLOW_BELOW { SLOW_BELOW } else { WRITERS_PART };
        let limits = [
            (read, SLOW_BELOW, FAR_SLOWER),
            (write, SLOW_BELOW, FAR_SLOWER),
            (send, SLOW_BELOW, FAR_SLOWER),
            (receive, most_received, WRITERS_PART),
        ];
        limits.map(|(part, if_it_recurs, at_once)| {
            let has_shown = part.had_backlog && part.usual_rate > 0 || !part.symptom.is_over();
            let is_slow = part.symptom.recurs() && part.ratio() < if_it_recurs || has_shown && part.ratio() < at_once;
            is_slow.then(|| (part, part.ratio()))
        })
    }

    /// `None` if it is well.
    fn share(&self, catalog: &Catalog) -> Option<f64> {
        let by_rate = self.slow_parts().into_iter().flatten().map(|(_, ratio)| ratio).reduce(f64::min);
        let is_agreed =
            || self.reporters[1].is_some() && tenants_agree(catalog, self.reporters.iter().flatten().map(|it| it.0));
        let by_reads = self.late_reads.symptom.recurs().then(|| if is_agreed() { SHARE_WHEN_LATE } else { 1.0 });
        let by_heartbeats = self.late_heartbeats.symptom.recurs().then_some(SHARE_WHEN_LATE);
        [by_rate, by_reads, by_heartbeats].into_iter().flatten().reduce(|a, b| a * b).map(|it| it.max(LEAST_SHARE))
    }
}

impl DiskHealth {
    pub fn heartbeat(&mut self, now: Time, catalog: &Catalog, number: NamespaceNumber, drive: Health, load: &Load) {
        let disk = self.disks.entry(number).or_default();
        disk.late_heartbeats.this_period +=
            u32::from(disk.heard.replace(now).is_some_and(|at| now - at >= 2 * HEARTBEAT));
        disk.has_failed = drive == Health::Failed;
        disk.heartbeats_with_writes = disk.heartbeats_with_writes.saturating_add(u8::from(load.write.moved > 0));
        let usual_rates = self.usual_rates.get(&catalog.namespace(number).mounted.owner).copied().unwrap_or_default();
        let gauges = [load.read, load.write, load.send, load.receive];
        for ((part, gauge), usual_rate) in disk.parts.iter_mut().zip(gauges).zip(usual_rates) {
            part.usual_rate = usual_rate;
            part.rate = if gauge.rate > 0 { gauge.rate } else { part.rate.max(gauge.moved) };
            part.had_backlog |= gauge.rate > 0 && gauge.queued as f64 > gauge.rate as f64 * BACKLOG.as_secs_f64();
        }
        self.ill.extend(disk.share(catalog).map(|share| (number, share)));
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

    /// Whether the disk's link may yet turn out to send far slower than the others of its pool.
    pub fn is_unproven(&self, owner: Option<TenantId>, number: NamespaceNumber) -> bool {
        let [_, _, usual_rate, _] = self.usual_rates.get(&owner).copied().unwrap_or_default();
        let (rate, heartbeats) =
            self.disks.get(&number).map_or((0, 0), |it| (it.parts[2].rate, it.heartbeats_with_writes));
        heartbeats < PROVING_HEARTBEATS && (rate as f64) < usual_rate as f64 * FAR_SLOWER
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

    /// The disks that readers should leave for any other copy, in order.
    pub fn to_avoid(&self) -> Vec<NamespaceNumber> {
        let slow = self.ill.iter().filter(|(_, share)| **share < 1.0).map(|(disk, _)| disk);
        let all = slow.chain(self.stopping.keys()).filter(|_| !probe::broken(Guard::SlowCopiesAreMarked));
        BTreeSet::from_iter(all.copied()).into_iter().collect()
    }

    /// Call it several times a second.
    pub fn review(&mut self, now: Time, catalog: &Catalog) {
        self.reachability.review(now);
        self.stopping.retain(|_, &mut said| now - said < SILENT_AFTER);
        // A new primary's first review comes before the heartbeats, and a disk may be slow already.
        if now < self.next_review {
            if now < *self.first_review.get_or_insert(now) + PERIOD && now >= self.next_rates {
                self.next_rates = now + HEARTBEAT;
                self.find_usual_rates(&Nodes::of(catalog));
            }
            return;
        }
        self.next_review = now + PERIOD;
        self.disks.retain(|_, disk| disk.heard.is_some_and(|at| now - at < LEASE));
        let nodes = Nodes::of(catalog);
        // A lender could make any rate look usual, so disks are compared only within their pool.
        self.find_usual_rates(&nodes);
        for (lender, pool) in &nodes.pools {
            self.compare_tallies(now, pool, |disk| &mut disk.late_reads);
            self.compare_tallies(now, pool, |disk| &mut disk.late_heartbeats);
            self.compare_rates(now, pool, self.usual_rates[lender]);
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
    fn find_usual_rates(&mut self, nodes: &Nodes) {
        let usual = |pool: &BTreeMap<_, Vec<_>>, part: usize| {
            let rates = pool.values().flatten().filter_map(|number| Some(self.disks.get(number)?.parts[part].rate));
            let mut rates = Vec::from_iter(rates.filter(|&rate| rate > 0));
            rates.sort_unstable();
            rates.get(rates.len() * 3 / 4).copied().unwrap_or_default()
        };
        let pools = nodes.pools.iter().map(|(&lender, pool)| (lender, array::from_fn(|part| usual(pool, part))));
        self.usual_rates = pools.collect();
    }

    fn compare_rates(&mut self, now: Time, pool: &BTreeMap<Address, Vec<NamespaceNumber>>, usual_rates: [u64; 4]) {
        for number in pool.values().flatten() {
            let Some(disk) = self.disks.get_mut(number) else { continue };
            for (part, usual_rate) in disk.parts.iter_mut().zip(usual_rates) {
                part.usual_rate = usual_rate;
                let shows = mem::take(&mut part.had_backlog) && part.ratio() < SLOW_BELOW;
                part.symptom.note(now, shows);
            }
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
            let mut slow = disk.slow_parts().into_iter().zip(PARTS).filter_map(|(slow, words)| Some((slow?, words)));
            let named = slow.find(|((part, ratio), _)| part.symptom.lasts() && *ratio < FAR_SLOWER);
            if disk.has_failed {
                name("drive_failed", "drive", "fails its reads. Its objects return if it does.");
            } else if let unreadable @ 1.. = catalog.count_absent(mounted.id, Absence::Unreadable) {
                let text = format!("can't read {unreadable} objects. They return if it can, and a put replaces each.");
                name("objects_unreadable", "drive", &text);
            } else if let Some(((part, _), (kind, subject, verb))) = named {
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
