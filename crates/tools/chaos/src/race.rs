//! `kvkeep chaos race`: readers hold lookups from before an eviction, while puts reuse the same slots.
//!
//! The disks are full before the clock starts and every object is the same size, so each saved put reuses a slot.
//!
//! The node turns nearly every stale read away by its extent generation, so this passes even with checksums off. The
//! simulator covers those.

use std::{
    collections::VecDeque,
    fmt,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kvkeep::{Cause, Client, Location, Operation, Status};
use kvkeep_cluster::{Cluster, Driver, MARKER, Spec, catch_interrupts, interrupted, overlaps, side_by_side};
use kvkeep_protocol::{admin::ClusterStatus, footprint};
use kvkeep_units::parse_duration;
use serde::Serialize;

use crate::{body, history::Contents};

const OBJECT_BYTES: usize = 8000;
const DISK_BYTES: u64 = 8 << 20;
/// Several times the slots, so a key has usually been evicted before it is put again with other bytes.
const KEYS: u64 = 1 << 15;
const BATCH: u64 = 64;
/// Locations that each reader holds, reading them in turn up to and through their eviction.
const HELD: usize = 256;
const READS_PER_LOOKUP: usize = 8;
/// A location is read until it has missed this often, by when its slot has had a new owner.
const STALE_READS: u32 = 4;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The primary is killed halfway.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    #[arg(long, value_name = "COUNT", default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..))]
    writers: u8,
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    readers: u8,
    /// Where the cluster's files go while it runs [default: under TMPDIR]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

#[derive(Debug, Default, Serialize)]
struct Counts {
    hits: AtomicU64,
    /// Reads of a location whose object had been evicted.
    stale_reads: AtomicU64,
    unavailable: AtomicU64,
    /// Buffers left with a byte of another object, or incomplete after a hit.
    wrong_buffers: AtomicU64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    seconds: u64,
    slots: u64,
    reuses: u64,
    reuses_per_s: u64,
    /// The failover's second counts too.
    slowest_second: u64,
    #[serde(flatten)]
    counts: Counts,
    overlaps: usize,
}

#[derive(Default)]
struct Race {
    /// Put number `n` is version `n` of key `n % KEYS`.
    issued: AtomicU64,
    saved: AtomicU64,
    /// The number of a put that was saved lately.
    recent: AtomicU64,
    counts: Counts,
}

struct Held {
    key: String,
    location: Location,
    /// Any later put's bytes are another object's.
    issued: u64,
    version: Option<u64>,
    misses: u32,
}

struct Reader<'a> {
    client: &'a Client,
    held: VecDeque<Held>,
    turn: u64,
}

impl<'a> Reader<'a> {
    fn new(client: &'a Client) -> Self {
        Self { client, held: VecDeque::new(), turn: 0 }
    }
}

fn key(put: u64) -> String {
    format!("race-{}", put % KEYS)
}

impl Race {
    fn write(&self, client: &Client) -> Result<()> {
        let first = self.issued.fetch_add(BATCH, SeqCst);
        let keys: Vec<_> = (first..first + BATCH).map(key).collect();
        let bodies: Vec<_> =
            keys.iter().zip(first..).map(|(key, put)| body::make(key, put, OBJECT_BYTES, body::PAGE)).collect();
        let answers = client.put_many(&keys, &bodies)?;
        self.saved.fetch_add(answers.iter().filter(|answer| answer.status == Status::Saved).count() as u64, SeqCst);
        self.recent.store(first, SeqCst);
        Ok(())
    }

    fn read(&self, Reader { client, held, turn }: &mut Reader) -> Result<()> {
        *turn += 1;
        // It looks a key up even with no room to hold it. If the held objects were the only ones ever used, the policy
        // could keep them for good.
        let key = key(self.recent.load(SeqCst) + *turn % BATCH);
        if let Some(location) = client.locate(&key)?.filter(|_| held.len() < HELD) {
            let issued = self.issued.load(SeqCst);
            held.push_back(Held { key, location, issued, version: None, misses: 0 });
        }
        for _ in 0..READS_PER_LOOKUP {
            let Some(mut next) = held.pop_front() else { break };
            self.read_held(client, &mut next)?;
            held.extend((next.misses < STALE_READS).then_some(next));
        }
        Ok(())
    }

    fn read_held(&self, client: &Client, held: &mut Held) -> Result<()> {
        let mut buffer = [MARKER; OBJECT_BYTES + 64];
        // `read_into` would ask a master first, and the race is at the node.
        let answer = client.run(Operation::finish_get(&held.location, &mut buffer))?.answers?[0];
        let status = if answer.cause == Some(Cause::Replaced) { Status::Miss } else { answer.status };
        let is_right = match body::inspect(&held.key, OBJECT_BYTES, body::PAGE, &buffer) {
            Contents::Whole(version) => version < held.issued && *held.version.get_or_insert(version) == version,
            Contents::Untouched => status != Status::Hit,
            Contents::Part(_) | Contents::Foreign => false,
        };
        self.counts.wrong_buffers.fetch_add((!is_right).into(), SeqCst);
        held.misses += u32::from(status == Status::Miss);
        let count = match status {
            Status::Hit => &self.counts.hits,
            Status::Miss => &self.counts.stale_reads,
            _ => &self.counts.unavailable,
        };
        count.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Kills the primary halfway. Returns the puts saved in each second.
    fn conduct(&self, cluster: &mut Cluster, seconds: u64) -> Result<Vec<u64>> {
        cluster.wait_for("every disk to fill", |status| {
            status.namespaces.iter().all(|disk| disk.used > disk.capacity / 10 * 9)
        })?;
        let (began, mut before, mut rates) = (Instant::now(), self.saved.load(SeqCst), Vec::new());
        let mut stale_before = 0;
        for second in 0..seconds {
            if second == seconds / 2 {
                let primary = cluster.primary()?;
                cluster.masters[primary].kill();
                stale_before = self.counts.stale_reads.load(SeqCst);
            }
            thread::sleep(Duration::from_secs(second + 1).saturating_sub(began.elapsed()));
            ensure!(!interrupted(), "interrupted");
            let saved = self.saved.load(SeqCst);
            rates.push(saved - std::mem::replace(&mut before, saved));
        }
        // However slow the machine, the race must also have been run under the new primary.
        let raced = |status: &ClusterStatus| {
            status.totals.saved > status.objects && self.counts.stale_reads.load(SeqCst) > stale_before
        };
        cluster.wait_for("stale reads under the new primary", raced)?;
        Ok(rates)
    }
}

pub fn run(args: &Args) -> Result<Report> {
    let seconds = args.duration.as_secs();
    ensure!(seconds >= 2, "--duration must be at least 2s");
    catch_interrupts()?;
    let mut cluster = Cluster::start(Spec { disk_size: DISK_BYTES, scratch: args.dir.clone(), ..Spec::default() })?;
    let connect = |_| Client::new(cluster.client_config("race"));
    let clients: Vec<_> =
        (0..u16::from(args.writers) + u16::from(args.readers)).map(connect).collect::<Result<_, _>>()?;
    let ((writers, readers), race) = (clients.split_at(args.writers.into()), Race::default());
    let driver = Driver::default();
    let write = || driver.repeat(writers, |client| race.write(client));
    let read = || driver.repeat(readers.iter().map(Reader::new), |reader| race.read(reader));
    let rates = driver.during(|| side_by_side(write, read).map(drop), || race.conduct(&mut cluster, seconds))?;
    cluster.check_alive()?;
    let disks = cluster.wait_for("a primary", |_| true)?.namespaces;
    let reuses = rates.iter().sum();
    Ok(Report {
        seconds,
        slots: disks.iter().map(|disk| disk.capacity / footprint(OBJECT_BYTES as u64)).sum(),
        reuses,
        reuses_per_s: reuses / seconds,
        slowest_second: rates.into_iter().min().unwrap_or(0),
        counts: race.counts,
        overlaps: overlaps(&cluster.dump()?).len(),
    })
}

impl Report {
    pub fn judge(&self) -> Result<()> {
        let Counts { hits, stale_reads, wrong_buffers, .. } = &self.counts;
        ensure!(wrong_buffers.load(SeqCst) == 0, "a buffer received bytes that were not asked for");
        ensure!(self.overlaps == 0, "two records share a range of a disk");
        ensure!(hits.load(SeqCst) > 0 && stale_reads.load(SeqCst) > 0, "no reader held a location across an eviction");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, slots, reuses, reuses_per_s, slowest_second, counts, overlaps } = self;
        let Counts { hits, stale_reads, unavailable, wrong_buffers } = counts;
        writeln!(f, "{slots} slots reused {reuses} times in {seconds} s, across a failover")?;
        writeln!(f, "{reuses_per_s} reuses a second, and {slowest_second} in the slowest second")?;
        writeln!(
            f,
            "Held locations: {hits:?} hits, {stale_reads:?} reads after eviction, {unavailable:?} unavailable"
        )?;
        writeln!(f, "{wrong_buffers:?} wrong buffers, {overlaps} overlaps")
    }
}
