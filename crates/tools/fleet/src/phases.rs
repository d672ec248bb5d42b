//! The phases of `kvkeep bench fleet`. Each leaves every master running and every live disk open.

use std::{
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use kvkeep_cluster::{Process, usage::Resources};
use kvkeep_protocol::{Epoch, admin::NamespaceState, limits::LEASE};

use crate::{
    Args,
    fleet::{BUSY_WRITERS, CHAIN, Fleet},
    load::{Load, Stream, Tally},
    report::Report,
};

const PEAK_PUTS: f64 = 80_000.0;
const PEAK_GETS: f64 = 300_000.0;
/// Faults and chores run under this share of the peak. At a master's limit a queue would hide the pauses that they cause.
const FAULT_SHARE: f64 = 0.5;
const LOOKUPS_BESIDE_PUTS: f64 = 900_000.0;
/// With half as many, the primary waited an eighth of the time for their next requests.
const BUSY_READERS: usize = 1024;
const KEYS_PER_LENDER: u64 = 100_000;
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Phase {
    /// Peak traffic, one key a request, through a snapshot
    Steady,
    /// As many puts as the masters take, beside 900,000 lookups a second
    Puts,
    /// As many lookups as the masters take
    Lookups,
    /// The primary is killed and later frozen, and each time half of the nodes restart
    Failover,
    /// Clients lend disks, fill them, and all restart
    Rereport,
    /// A dump, a standby's catch-up, and the expiry and forgetting of a tenth of the nodes
    Chores,
    /// Every master is killed and started
    Cold,
}

pub struct Run<'a> {
    args: &'a Args,
    fleet: Fleet,
    report: Report,
    /// Every load so far, for the count of wrong answers.
    loads: Vec<Arc<Load>>,
    failovers: u32,
    first_epoch: Epoch,
    bytes_per_record: f64,
    pause_ms: f64,
}

impl<'a> Run<'a> {
    pub fn start(args: &'a Args, mut fleet: Fleet, mut report: Report) -> Result<Self> {
        report.say("fill")?;
        fleet.mount(fleet.nodes());
        if args.lending {
            fleet.mount(fleet.clients());
        }
        fleet.wait_open(Epoch(0))?;
        let (began, first_epoch) = (Instant::now(), fleet.primary()?.1);
        let clients = fleet.shape.clients;
        let filled = if args.lending {
            fleet.fill(clients, args.records.div_ceil(clients as u64))
        } else {
            fleet.save(args.records)
        }?;
        report.measured("fill_puts_per_s", filled.saved as f64 / began.elapsed().as_secs_f64())?;
        report.set("records", args.records)?;
        let loads = Vec::new();
        let mut run =
            Self { args, fleet, report, loads, failovers: 0, first_epoch, bytes_per_record: 0.0, pause_ms: 0.0 };
        run.audit()?;
        Ok(run)
    }

    pub fn phase(&mut self, phase: Phase) -> Result<()> {
        self.report.say(&format!("{phase:?}").to_lowercase())?;
        match phase {
            Phase::Steady => self.steady(),
            Phase::Puts => self.puts(),
            Phase::Lookups => self.lookups(),
            Phase::Failover if self.args.masters == 1 => Ok(self.report.say("  skipped: there is no standby")?),
            Phase::Failover => self.failovers(),
            Phase::Rereport => self.rereport(),
            Phase::Chores => self.chores(),
            Phase::Cold => self.cold(),
        }
    }

    /// Fails if any promise was broken, but only after printing every figure.
    pub fn finish(mut self) -> Result<()> {
        let (findings, wrong) = (self.fleet.findings, self.loads.iter().map(|load| load.total().wrong).sum::<u64>());
        let epochs = self.fleet.primary()?.1.0 - self.first_epoch.0;
        self.report.say("whole run")?;
        self.report.measured("share_of_peak_during_faults", FAULT_SHARE * self.args.load)?;
        self.report.measured("bytes_per_record", self.bytes_per_record)?;
        self.report.measured("longest_pause_ms", self.pause_ms)?;
        self.report.set("false_failovers", epochs.saturating_sub(self.failovers))?;
        self.report.set("false_expiries", self.fleet.false_expiries())?;
        self.report.set("lost", findings.lost)?;
        self.report.set("overlaps", findings.overlaps)?;
        self.report.set("wrong", wrong + findings.unbacked)?;
        self.report.finish()?;
        anyhow::ensure!(findings == Default::default() && wrong == 0, "records were lost, overlapping or wrong");
        Ok(())
    }

    /// Also takes the memory of the largest master, before the dump adds to it.
    fn audit(&mut self) -> Result<()> {
        let objects = self.fleet.status()?.objects;
        let mut resident = 0;
        for master in self.fleet.cluster.masters.iter().filter(|master| master.pid().is_some()) {
            resident = resident.max(Resources::of(master)?.resident_bytes);
        }
        let bytes_per_record = resident as f64 / objects.max(1) as f64;
        self.bytes_per_record = self.bytes_per_record.max(bytes_per_record);
        let findings = self.fleet.audit()?;
        Ok(self
            .report
            .say(&format!("  audited {objects} objects at {bytes_per_record:.0} bytes each: {findings:?}"))?)
    }

    fn load(&mut self, lookups: Stream, puts: Stream) -> Arc<Load> {
        let load = self.fleet.set_load(Load::new(lookups, puts));
        self.loads.push(load.clone());
        load
    }

    /// This share of peak traffic.
    fn traffic(&mut self, share: f64) -> Arc<Load> {
        let share = share * self.args.load;
        self.load(Stream::per_second(PEAK_GETS * share, 1), Stream::per_second(PEAK_PUTS * share, 1))
    }

    /// Runs a load for the timed span, and gives what ended within it and the seconds that it took.
    fn timed(&mut self, lookups: Stream, puts: Stream) -> (Tally, f64) {
        self.load(lookups, puts);
        sleep(WARM_UP);
        let load = self.load(lookups, puts);
        sleep(self.args.duration);
        (load.total(), load.began.elapsed().as_secs_f64())
    }

    /// Does something under traffic, and reports the slowest lookup meanwhile.
    fn pause_of(&mut self, key: &str, chore: impl FnOnce(&mut Fleet) -> Result<()>) -> Result<()> {
        let load = self.traffic(FAULT_SHARE);
        chore(&mut self.fleet)?;
        sleep(WARM_UP / 2);
        self.paused(key, &load)
    }

    /// The slowest lookups are those still unanswered, so this waits for them, under the same traffic.
    fn paused(&mut self, key: &str, load: &Load) -> Result<()> {
        self.load(load.lookups, load.puts);
        let pause_ms = self.fleet.settled(load)?.pause_ms();
        self.pause_ms = self.pause_ms.max(pause_ms);
        Ok(self.report.measured(key, pause_ms)?)
    }

    fn steady(&mut self) -> Result<()> {
        let (primary, _) = self.fleet.primary()?;
        let snapshots = |fleet: &Fleet| fleet.cluster.masters[primary].snapshots();
        self.traffic(1.0);
        sleep(WARM_UP);
        self.fleet.wait("the fill's last snapshot", |fleet| Ok(!snapshots(fleet)?.is_writing))?;
        let (load, before) = (self.traffic(1.0), snapshots(&self.fleet)?.finished);
        self.fleet.cluster.masters.iter_mut().for_each(Process::ask_for_snapshot);
        self.fleet.wait_slowly("a snapshot", |fleet| Ok(!snapshots(fleet)?.finished.is_subset(&before)))?;
        self.report.measured("snapshot_s", load.began.elapsed().as_secs_f64())?;
        sleep(self.args.duration.saturating_sub(load.began.elapsed()));
        let (in_time, seconds) = (load.total(), load.began.elapsed().as_secs_f64());
        self.paused("snapshot_pause_ms", &load)?;
        self.fleet.rest()?;
        let all = load.total();
        self.report.measured("steady_puts_per_s", in_time.saved as f64 / seconds)?;
        self.report.measured("steady_gets_per_s", (in_time.hits + in_time.misses) as f64 / seconds)?;
        self.report.set("steady_failed", all.unavailable + all.unsaved)?;
        self.report.measured("steady_hit_share", all.hits as f64 / (all.hits + all.misses).max(1) as f64)?;
        self.report.measured("lookup_p50_ms", all.lookup_ms(0.5))?;
        self.report.measured("lookup_p99_ms", all.lookup_ms(0.99))?;
        self.report.measured("put_p99_ms", all.put_ms(0.99))?;
        self.audit()
    }

    fn puts(&mut self) -> Result<()> {
        let lookups = Stream::per_second(LOOKUPS_BESIDE_PUTS * self.args.load, CHAIN);
        let (tally, seconds) = self.timed(lookups, Stream::flat_out(BUSY_WRITERS, CHAIN));
        self.report.measured("puts_per_s", tally.saved as f64 / seconds)?;
        self.report.measured("lookups_beside_puts_per_s", (tally.hits + tally.misses) as f64 / seconds)?;
        self.report.measured("lookup_beside_puts_p99_ms", tally.lookup_ms(0.99))?;
        self.audit()
    }

    fn lookups(&mut self) -> Result<()> {
        let (tally, seconds) = self.timed(Stream::flat_out(BUSY_READERS, CHAIN), Stream::default());
        self.report.measured("lookups_per_s", (tally.hits + tally.misses) as f64 / seconds)?;
        self.report.measured("lookups_p99_ms", tally.lookup_ms(0.99))?;
        self.report.measured("lookups_hit_share", tally.hits as f64 / (tally.hits + tally.misses).max(1) as f64)?;
        self.audit()
    }

    fn failovers(&mut self) -> Result<()> {
        let (killed, frozen) = (self.failover("killed", false)?, self.failover("frozen", true)?);
        self.report.measured("first_hit_ms", killed.0.max(frozen.0))?;
        Ok(self.report.measured("all_open_ms", killed.1.max(frozen.1))?)
    }

    /// Milliseconds from the fault to the first hit, and until every namespace is open.
    fn failover(&mut self, name: &str, freeze: bool) -> Result<(f64, f64)> {
        let (primary, epoch) = self.fleet.primary()?;
        let load = self.traffic(FAULT_SHARE);
        sleep(WARM_UP);
        let began = Instant::now();
        let master = &mut self.fleet.cluster.masters[primary];
        if freeze {
            master.freeze()
        } else {
            master.kill()
        }
        self.failovers += 1;
        self.fleet.mount(0..self.fleet.shape.nodes / 2);
        self.fleet.wait_open(epoch)?;
        let all_open_ms = began.elapsed().as_secs_f64() * 1e3;
        let first_hit_ms = (self.first_hit(&load, epoch)? - began).as_secs_f64() * 1e3;
        self.report.measured(&format!("{name}_first_hit_ms"), first_hit_ms)?;
        self.report.measured(&format!("{name}_all_open_ms"), all_open_ms)?;
        sleep(WARM_UP);
        let master = &mut self.fleet.cluster.masters[primary];
        if freeze {
            master.wake()
        } else {
            master.restart()?
        }
        self.pause_of(&format!("{name}_return_pause_ms"), Fleet::wait_caught_up)?;
        self.audit()?;
        Ok((first_hit_ms, all_open_ms))
    }

    fn first_hit(&mut self, load: &Load, after: Epoch) -> Result<Instant> {
        let first = || load.total().first_hit.into_iter().filter(|hit| hit.0 > after).map(|hit| hit.1).min();
        self.fleet.wait_slowly("a hit", |_| Ok(first().is_some()))?;
        Ok(first().expect("it was waited for"))
    }

    fn rereport(&mut self) -> Result<()> {
        let count = self.args.restarts.min(self.fleet.shape.clients);
        let lenders = self.fleet.shape.nodes..self.fleet.shape.nodes + count;
        self.traffic(FAULT_SHARE);
        sleep(WARM_UP);
        self.pause_of("join_pause_ms", |fleet| {
            fleet.mount(lenders.clone());
            fleet.wait_open(Epoch(0))
        })?;
        // As 500 disks of 100,000 keys are to 60 million records.
        self.fleet.fill(count, KEYS_PER_LENDER.min(self.args.records * 5 / 6 / count as u64))?;
        self.audit()?;
        let load = self.traffic(FAULT_SHARE);
        sleep(WARM_UP);
        self.report.set("rereported_keys", self.fleet.copies(lenders.clone()))?;
        let began = Instant::now();
        self.fleet.mount(lenders);
        self.fleet.wait_open(Epoch(0))?;
        self.report.measured("rereport_s", began.elapsed().as_secs_f64())?;
        sleep((LEASE + 2 * WARM_UP).saturating_sub(began.elapsed()));
        self.paused("rereport_pause_ms", &load)?;
        self.audit()
    }

    fn chores(&mut self) -> Result<()> {
        self.traffic(FAULT_SHARE);
        sleep(WARM_UP);
        self.pause_of("dump_pause_ms", Fleet::dump)?;
        if self.args.masters > 1 {
            self.catch_up()?;
        }
        let doomed = 0..self.fleet.shape.nodes / 10;
        self.pause_of("expiry_pause_ms", |fleet| {
            fleet.kill_members(doomed.clone());
            fleet.wait_slowly("the dead nodes' leases to end", |fleet| {
                let namespaces = fleet.status()?.namespaces;
                Ok(namespaces.iter().filter(|held| held.state == NamespaceState::Dormant).count() >= doomed.len())
            })
        })?;
        self.pause_of("forget_pause_ms", |fleet| doomed.take(4).try_for_each(|node| fleet.forget(node)))?;
        self.audit()
    }

    fn catch_up(&mut self) -> Result<()> {
        let standby = (self.fleet.primary()?.0 + 1) % self.fleet.cluster.masters.len();
        let began = Instant::now();
        self.pause_of("catch_up_pause_ms", |fleet| {
            let master = &mut fleet.cluster.masters[standby];
            master.kill();
            master.wipe()?;
            master.start()?;
            fleet.wait_caught_up()
        })?;
        Ok(self.report.measured("catch_up_from_nothing_s", began.elapsed().as_secs_f64())?)
    }

    fn cold(&mut self) -> Result<()> {
        let (primary, epoch) = self.fleet.primary()?;
        let before = Resources::of(&self.fleet.cluster.masters[primary])?;
        self.report.measured("peak_bytes_per_record", before.peak_bytes as f64 / self.args.records as f64)?;
        self.report.set("master_threads", before.threads)?;
        self.report.set("master_disk_bytes", self.fleet.cluster.masters[primary].folder_bytes()?)?;
        self.fleet.cluster.kill_all();
        self.failovers += 1;
        // Without puts nothing is evicted, so the audit can excuse no loss at all.
        let load = self.load(Stream::per_second(1000.0, 1), Stream::default());
        let began = Instant::now();
        self.fleet.cluster.start_all()?;
        self.fleet.wait_open(epoch)?;
        self.first_hit(&load, epoch)?;
        self.report.measured("cold_start_s", began.elapsed().as_secs_f64())?;
        self.fleet.note_evictions()?;
        self.audit()
    }
}
