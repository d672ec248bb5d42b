//! The phases of `kvkeep bench fleet`. Each leaves every master and node running, and ends with an audit.

use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kvkeep_cluster::{Process, usage::Resources};
use kvkeep_protocol::{
    Epoch, TenantId,
    admin::{ClusterStatus, NamespaceState},
    limits::LEASE,
};

use crate::{
    Args, Findings, Fleet,
    Kind::{Get, Lookup, Put},
    Stream, Tally, Traffic, disk_bytes,
    fleet::TENANT,
    idle,
    report::Report,
};

pub const PEAK_PUTS: f64 = 80_000.0;
pub const PEAK_GETS: f64 = 300_000.0;
/// Faults and chores run under this share of the peak. At a machine's limit a queue would hide the pauses that they cause.
const FAULT_SHARE: f64 = 0.5;
const LOOKUPS_BESIDE_PUTS: f64 = 900_000.0;
/// Lone lookups a second that time the masters beside other traffic.
const TIMED_LOOKUPS: f64 = 5000.0;
const LOOKUPS_IN_FLIGHT: usize = 1024;
const KEYS_PER_LENDER: u64 = 100_000;
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Phase {
    /// Peak traffic in prefixes, through a snapshot
    Steady,
    /// Lookups and puts of one key a request, through a snapshot, at as much of the peak as is kept up with
    Lone,
    /// As many puts as are taken beside 900,000 keys looked up a second, and then 2 and 4 times as many
    Puts,
    /// Puts of ballast, which show the masters' own limit: as many prefixes as are taken, and then the peak in lone keys
    Ballast,
    /// As many lookups as are taken
    Lookups,
    /// The primary is killed and later frozen, and each time half of the nodes restart
    Failover,
    /// Clients lend disks, fill them, and all restart
    Rereport,
    /// A dump, a standby's catch-up, the expiry of a tenth of the nodes, and the forgetting of four disks
    Chores,
    /// Every master is killed and started
    Cold,
}

pub struct Run<'a> {
    args: &'a Args,
    fleet: Fleet,
    report: Report,
    failovers: u32,
    first_epoch: Epoch,
    bytes_per_record: f64,
    pause_ms: f64,
}

impl<'a> Run<'a> {
    pub fn start(args: &'a Args, mut fleet: Fleet, mut report: Report) -> Result<Self> {
        report.say("fill")?;
        fleet.start_nodes(0..args.nodes)?;
        fleet.wait_open(Epoch(0))?;
        fleet.worker.wait_connected()?;
        fleet.worker.working_set = args.records / 2;
        let first_epoch = fleet.primary()?.1;
        if args.ballast > 0 {
            let began = Instant::now();
            fleet.ballast.save(args.ballast);
            // Each wait is for progress, so that no size of ballast runs out of patience.
            while !fleet.ballast.is_idle() {
                let saved = fleet.ballast.saved();
                fleet.wait("the ballast", |fleet| Ok(fleet.ballast.saved() > saved || fleet.ballast.is_idle()))?;
            }
            report.measured("ballast_fill_keys_per_s", args.ballast as f64 / began.elapsed().as_secs_f64())?;
        }
        report.measured("fill_keys_per_s", fleet.worker.fill(args.records)?.rate(Put))?;
        report.set("records", fleet.status()?.objects)?;
        let mut run = Self { args, fleet, report, failovers: 0, first_epoch, bytes_per_record: 0.0, pause_ms: 0.0 };
        run.audit(false)?;
        Ok(run)
    }

    pub fn phase(&mut self, phase: Phase) -> Result<()> {
        self.report.say(&format!("{phase:?}").to_lowercase())?;
        match phase {
            Phase::Steady => self.through_snapshot("steady_", &self.traffic(1.0)),
            Phase::Lone => self.lone(),
            Phase::Puts => self.puts(),
            Phase::Ballast if self.args.ballast == 0 => Ok(self.report.say("  skipped: there is no ballast")?),
            Phase::Ballast => {
                self.ballast_puts()?;
                self.ballast_lookups()?;
                self.lone_ballast(false)?;
                self.lone_ballast(true)
            }
            Phase::Lookups => self.timed("flat_out_", &[Stream::flat_out(Lookup, LOOKUPS_IN_FLIGHT)]).map(drop),
            Phase::Failover if self.args.masters == 1 => Ok(self.report.say("  skipped: there is no standby")?),
            Phase::Failover => {
                let killed = self.failover("killed_", false)?;
                self.audit(false)?;
                let frozen = self.failover("frozen_", true)?;
                Ok(self.report.measured("all_open_ms", killed.max(frozen))?)
            }
            Phase::Rereport => self.rereport(),
            Phase::Chores => self.chores(),
            Phase::Cold => self.cold(),
        }?;
        self.audit(false)
    }

    pub fn connect_idle(&mut self) -> Result<impl Sized + use<>> {
        let (primary, count) = (self.fleet.primary()?.0, self.args.idle_connections);
        let master = &self.fleet.cluster.masters[primary];
        let before = Resources::of(master)?.resident_bytes;
        let connections = idle::connect(&self.fleet.cluster, &master.address, count)?;
        let grown = Resources::of(master)?.resident_bytes.saturating_sub(before);
        self.report.measured("bytes_per_idle_connection", grown as f64 / count as f64)?;
        Ok(connections)
    }

    /// Lets other programs load the cluster.
    pub fn run_command(&mut self, command: &str) -> Result<()> {
        let client = self.fleet.cluster.client_config(TENANT);
        let mut shell = Command::new("sh");
        shell.args(["-c", command]).env("KVKEEP_MASTERS", self.fleet.cluster.masters_flag());
        let status = shell.envs(client.credentials.map(|path| ("KVKEEP_CREDENTIALS", path))).status()?;
        anyhow::ensure!(status.success(), "the command of --then ended with {status}");
        self.audit(false)
    }

    /// Fails if any promise was broken, but only after printing every figure.
    pub fn finish(mut self) -> Result<()> {
        self.report.say("whole run")?;
        self.audit(true)?;
        let (findings, epochs) = (self.fleet.findings, self.fleet.primary()?.1.0 - self.first_epoch.0);
        self.report.set("records_at_end", self.fleet.status()?.objects)?;
        self.report.measured("share_of_peak_during_faults", FAULT_SHARE * self.args.load)?;
        self.report.measured("bytes_per_record", self.bytes_per_record)?;
        self.report.measured("longest_pause_ms", self.pause_ms)?;
        self.report.set("false_failovers", epochs.saturating_sub(self.failovers))?;
        self.report.set("false_expiries", findings.false_expiries)?;
        self.report.set("lost", findings.lost)?;
        self.report.set("overlaps", findings.overlaps)?;
        self.report.set("wrong_bytes", findings.wrong_bytes)?;
        self.report.finish()?;
        let is_sound = Findings { false_expiries: 0, ..findings } == Findings::default();
        anyhow::ensure!(is_sound, "objects were lost, overlapping or wrong");
        Ok(())
    }

    /// Also takes the memory of the largest master, before the dump adds to it.
    fn audit(&mut self, read: bool) -> Result<()> {
        self.fleet.cluster.check_alive()?;
        let (objects, mut resident) = (self.fleet.status()?.objects, 0);
        for master in &self.fleet.cluster.masters {
            resident = resident.max(Resources::of(master)?.resident_bytes);
        }
        let bytes = resident as f64 * self.args.groups as f64 / objects.max(1) as f64;
        self.bytes_per_record = self.bytes_per_record.max(bytes);
        let findings = self.fleet.audit(read)?;
        Ok(self.report.say(&format!("  audited {objects} objects at {bytes:.0} bytes each: {findings:?}"))?)
    }

    /// This share of peak traffic.
    fn traffic(&self, share: f64) -> [Stream; 3] {
        let share = share * self.args.load;
        let timed = Stream::lone(Lookup, (TIMED_LOOKUPS * share).max(100.0));
        [Stream::prefixes(Get, PEAK_GETS * share), Stream::prefixes(Put, PEAK_PUTS * share), timed]
    }

    fn end(&mut self, traffic: Traffic) -> Result<Tally> {
        let tally = traffic.end()?;
        self.fleet.findings.wrong_bytes += tally.wrong_bytes;
        Ok(tally)
    }

    /// Warms up, and then offers these streams for `duration`, or until `meanwhile` is over if that is later.
    fn offer(
        &mut self,
        streams: &[Stream],
        duration: Duration,
        meanwhile: impl FnOnce(&mut Fleet) -> Result<()>,
    ) -> Result<Tally> {
        self.fleet.findings.wrong_bytes +=
            self.fleet.worker.offer_for(streams, WARM_UP.min(self.args.duration))?.wrong_bytes;
        let (traffic, began) = (self.fleet.worker.offer(streams), Instant::now());
        meanwhile(&mut self.fleet)?;
        sleep(duration.saturating_sub(began.elapsed()));
        self.end(traffic)
    }

    fn timed(&mut self, name: &str, streams: &[Stream]) -> Result<Tally> {
        self.timed_while(name, streams, |_| Ok(()))
    }

    fn timed_while(
        &mut self,
        name: &str,
        streams: &[Stream],
        meanwhile: impl FnOnce(&mut Fleet) -> Result<()>,
    ) -> Result<Tally> {
        let (primary, _) = self.fleet.primary()?;
        let pid = self.fleet.cluster.masters[primary].pid().context("the primary has ended")?;
        let (duration, mut before, mut after) = (self.args.duration, BTreeMap::new(), BTreeMap::new());
        let tally = self.offer(streams, duration, |fleet| {
            let began = Instant::now();
            before = thread_seconds(pid)?;
            meanwhile(fleet)?;
            sleep(duration.saturating_sub(began.elapsed()));
            after = thread_seconds(pid)?;
            Ok(())
        })?;
        self.report.traffic(name, &tally)?;
        let busy = |(id, (name, seconds))| (name, (seconds - before.get(&id).map_or(0.0, |it| it.1)) / tally.elapsed_s);
        // Writing a snapshot keeps a thread busy at any load, and no request waits for it.
        let serves = |(name, _): &(String, f64)| name != "snapshot";
        let threads: Vec<_> = after.into_iter().map(busy).collect();
        let busiest = threads.iter().filter(|thread| serves(thread)).max_by(|a, b| a.1.total_cmp(&b.1));
        let (thread, share) = busiest.context("a process has threads")?;
        self.report.set(&format!("{name}busiest_thread"), thread.as_str())?;
        self.report.measured(&format!("{name}busiest_thread_share"), *share)?;
        self.report.measured(&format!("{name}primary_cores"), threads.iter().map(|thread| thread.1).sum())?;
        Ok(tally)
    }

    fn through_snapshot(&mut self, name: &str, streams: &[Stream]) -> Result<()> {
        let (primary, _) = self.fleet.primary()?;
        let snapshots = |fleet: &Fleet| fleet.cluster.masters[primary].snapshots();
        self.fleet.wait("the last snapshot", |fleet| Ok(!snapshots(fleet)?.is_writing))?;
        let mut took = Duration::ZERO;
        let tally = self.timed_while(name, streams, |fleet| {
            let (began, before) = (Instant::now(), snapshots(fleet)?.finished);
            fleet.cluster.masters.iter_mut().for_each(Process::ask_for_snapshot);
            fleet.wait("a snapshot", |fleet| Ok(!snapshots(fleet)?.finished.is_subset(&before)))?;
            took = began.elapsed();
            Ok(())
        })?;
        self.report.measured(&format!("{name}snapshot_s"), took.as_secs_f64())?;
        self.paused(&format!("{name}snapshot"), &tally)
    }

    /// Reports the slowest lookup.
    fn paused(&mut self, name: &str, tally: &Tally) -> Result<()> {
        let pause_ms = tally.of(Lookup).took_ms(1.0);
        self.pause_ms = self.pause_ms.max(pause_ms);
        Ok(self.report.measured(&format!("{name}_pause_ms"), pause_ms)?)
    }

    /// Does something under traffic, and gives how long it took.
    fn chore(&mut self, name: &str, chore: impl FnOnce(&mut Fleet) -> Result<()>) -> Result<Duration> {
        let mut took = Duration::ZERO;
        let tally = self.offer(&self.traffic(FAULT_SHARE), Duration::ZERO, |fleet| {
            let began = Instant::now();
            chore(fleet)?;
            took = began.elapsed();
            sleep(WARM_UP / 2);
            Ok(())
        })?;
        self.paused(name, &tally).map(|()| took)
    }

    /// The clients' system calls can fill the machine, and a queue in them would say nothing of the masters. So this
    /// halves the rates until they are kept up with, and says what share of the peak that was.
    fn lone(&mut self) -> Result<()> {
        let streams = |share| [Stream::lone(Lookup, PEAK_GETS * share), Stream::lone(Put, PEAK_PUTS * share)];
        let (mut share, trial) = (self.args.load, self.args.duration.min(2 * WARM_UP));
        while share > self.args.load / 8.0 {
            let tally = self.offer(&streams(share), trial, |_| Ok(()))?;
            if tally.rate(Lookup) >= 0.95 * PEAK_GETS * share && tally.rate(Put) >= 0.95 * PEAK_PUTS * share {
                break;
            }
            share /= 2.0;
        }
        self.report.measured("lone_share_of_peak", share)?;
        self.through_snapshot("lone_", &streams(share))
    }

    fn puts(&mut self) -> Result<()> {
        let lookups = Stream::prefixes(Lookup, LOOKUPS_BESIDE_PUTS * self.args.load);
        let best = self.timed("busy_", &[lookups, Stream::flat_out(Put, self.fleet.worker.in_flight)])?.rate(Put);
        for times in [2, 4] {
            let tally =
                self.timed(&format!("overload_{times}x_"), &[lookups, Stream::prefixes(Put, best * f64::from(times))])?;
            self.report.measured(&format!("overload_{times}x_share_of_best"), tally.rate(Put) / best)?;
        }
        Ok(())
    }

    fn ballast_puts(&mut self) -> Result<()> {
        let (duration, mut rates) = (self.args.duration, (0.0, 0.0));
        self.fleet.ballast.save(u64::MAX);
        self.timed_while("ballast_", &[Stream::prefixes(Lookup, PEAK_GETS * self.args.load)], |fleet| {
            let counts =
                |fleet: &mut Fleet| Ok::<_, anyhow::Error>((fleet.status()?.totals.evicted, fleet.ballast.saved()));
            let (before, began) = (counts(fleet)?, Instant::now());
            sleep(duration);
            let (after, took_s) = (counts(fleet)?, began.elapsed().as_secs_f64());
            rates = ((after.0 - before.0) as f64 / took_s, (after.1 - before.1) as f64 / took_s);
            Ok(())
        })?;
        self.fleet.ballast.save(0);
        self.fleet.wait("the last puts", |fleet| Ok(fleet.ballast.is_idle()))?;
        self.report.measured("ballast_evicted_keys_per_s", rates.0)?;
        Ok(self.report.measured("ballast_put_keys_per_s", rates.1 * f64::from(self.args.ballast_run))?)
    }

    fn ballast_lookups(&mut self) -> Result<()> {
        let (began, hits) = (Instant::now(), self.fleet.ballast.hits());
        self.fleet.ballast.look_up(true);
        self.timed("ballast_lookups_", &[self.traffic(1.0)[2]])?;
        self.fleet.ballast.look_up(false);
        let rate = (self.fleet.ballast.hits() - hits) as f64 / began.elapsed().as_secs_f64();
        Ok(self.report.measured("ballast_hit_keys_per_s", rate)?)
    }

    /// The peak's puts at one key a request, which real clients can't offer from one machine. Those look up the peak's
    /// keys in prefixes. With `lone_lookups` the ballast does that too, and they only time the masters.
    fn lone_ballast(&mut self, lone_lookups: bool) -> Result<()> {
        let (puts, gets) = (PEAK_PUTS * self.args.load, PEAK_GETS * self.args.load);
        let (name, lookups, ballast_gets) = match lone_lookups {
            true => ("lone_ballast_", self.traffic(1.0)[2], gets),
            false => ("lone_puts_ballast_", Stream::prefixes(Lookup, gets), 0.0),
        };
        let offering = self.fleet.ballast.offer_lone([puts, ballast_gets]);
        let (began, saved, hits) = (Instant::now(), self.fleet.ballast.saved(), self.fleet.ballast.hits());
        self.through_snapshot(name, &[lookups])?;
        let rate = |count: u64| count as f64 / began.elapsed().as_secs_f64();
        self.report.measured(&format!("{name}put_keys_per_s"), rate(self.fleet.ballast.saved() - saved))?;
        if lone_lookups {
            self.report.measured("lone_ballast_hit_keys_per_s", rate(self.fleet.ballast.hits() - hits))?;
        }
        drop(offering);
        self.fleet.wait("the last puts", |fleet| Ok(fleet.ballast.is_idle()))
    }

    /// Gives the milliseconds from the fault until every disk is open.
    fn failover(&mut self, name: &str, freeze: bool) -> Result<f64> {
        let ((primary, epoch), mut all_open_ms) = (self.fleet.primary()?, 0.0);
        let tally = self.offer(&self.traffic(FAULT_SHARE), 3 * self.args.duration, |fleet| {
            sleep(WARM_UP);
            let (began, master) = (Instant::now(), &mut fleet.cluster.masters[primary]);
            if freeze {
                master.freeze()
            } else {
                master.signal(rustix::process::Signal::KILL)
            }
            fleet.ballast.restart_half();
            fleet.start_nodes(0..fleet.shape.nodes / 2)?;
            if !freeze {
                fleet.cluster.masters[primary].kill();
            }
            fleet.wait_open(epoch)?;
            all_open_ms = began.elapsed().as_secs_f64() * 1e3;
            Ok(())
        })?;
        self.failovers += 1;
        self.report.measured(&format!("{name}all_open_ms"), all_open_ms)?;
        self.report.traffic(name, &tally)?;
        self.chore(&format!("{name}return"), |fleet| {
            let master = &mut fleet.cluster.masters[primary];
            if freeze {
                master.wake()
            } else {
                master.start()?
            }
            fleet.wait_caught_up()
        })?;
        Ok(all_open_ms)
    }

    fn rereport(&mut self) -> Result<()> {
        let count = self.args.restarts;
        // As 500 disks of 100,000 keys are to 60 million records.
        let each = KEYS_PER_LENDER.min(self.args.records * 5 / 6 / count as u64);
        self.chore("join", |fleet| {
            fleet.start_lenders(count, disk_bytes(each))?;
            fleet.wait_open(Epoch(0))
        })?;
        self.fleet.lenders.as_ref().expect("they were started").fill(each * count as u64)?;
        self.audit(false)?;
        let before = self.fleet.status()?.namespaces;
        let last_mount = before.iter().map(|disk| disk.generation).max();
        let lent = before.iter().filter(|disk| disk.owner == Some(TenantId::of(TENANT)));
        self.report.set("rereported_keys", lent.map(|disk| disk.objects).sum::<u64>())?;
        let mut took = Duration::ZERO;
        self.chore("rereport", |fleet| {
            let began = Instant::now();
            fleet.lenders.as_mut().expect("they were started").restart()?;
            fleet.wait_for("the lenders to mount again", |status| {
                let lent = status.namespaces.iter().filter(|disk| disk.owner == Some(TenantId::of(TENANT)));
                lent.into_iter().all(|disk| Some(disk.generation) > last_mount && disk.state == NamespaceState::Open)
            })?;
            took = began.elapsed();
            sleep((LEASE + 2 * WARM_UP).saturating_sub(took));
            Ok(())
        })?;
        Ok(self.report.measured("rereport_s", took.as_secs_f64())?)
    }

    fn chores(&mut self) -> Result<()> {
        self.chore("dump", Fleet::dump)?;
        if self.args.masters > 1 {
            let standby = (self.fleet.primary()?.0 + 1) % self.args.masters;
            let took = self.chore("catch_up", |fleet| {
                let master = &mut fleet.cluster.masters[standby];
                master.kill();
                master.wipe()?;
                master.start()?;
                fleet.wait_caught_up()
            })?;
            self.report.measured("catch_up_from_nothing_s", took.as_secs_f64())?;
        }
        let killed = 0..self.args.nodes.div_ceil(10);
        let dormant = |status: &ClusterStatus| {
            Vec::from_iter(
                status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Dormant).map(|disk| disk.id),
            )
        };
        self.chore("expiry", |fleet| {
            fleet.kill_nodes(killed.clone());
            let disks = killed.len() * fleet.shape.disks_per_node;
            fleet.wait_for("the dead nodes' leases to end", |status| dormant(status).len() >= disks).map(drop)
        })?;
        self.chore("forget", |fleet| {
            dormant(&fleet.status()?).into_iter().take(4).try_for_each(|id| fleet.forget(id).map(drop))
        })?;
        self.fleet.start_nodes(killed)
    }

    /// Offers lone puts, the slowest to replay, until the primary begins a snapshot.
    fn lengthen_log(&mut self, primary: usize) -> Result<()> {
        let is_writing = |fleet: &Fleet| fleet.cluster.masters[primary].snapshots().map(|it| it.is_writing);
        self.fleet.wait("the last snapshot", |fleet| Ok(!is_writing(fleet)?))?;
        let finished = self.fleet.cluster.masters[primary].snapshots()?.finished;
        // A small snapshot may begin and end between two looks.
        let has_begun = |fleet: &Fleet| {
            let snapshots = fleet.cluster.masters[primary].snapshots()?;
            anyhow::Ok(snapshots.is_writing || !snapshots.finished.is_subset(&finished))
        };
        let _offering = self.fleet.ballast.offer_lone([3.0 * PEAK_PUTS, 0.0]);
        while !has_begun(&self.fleet)? {
            let saved = self.fleet.ballast.saved();
            self.fleet.wait("more puts", |fleet| Ok(fleet.ballast.saved() > saved))?;
        }
        Ok(())
    }

    fn cold(&mut self) -> Result<()> {
        let (primary, epoch) = self.fleet.primary()?;
        if self.args.longest_log {
            self.lengthen_log(primary)?;
        }
        let masters = &mut self.fleet.cluster.masters;
        let before = Resources::of(&masters[primary])?;
        self.report.measured(
            "peak_bytes_per_record",
            before.peak_bytes as f64 / (self.args.records + self.args.ballast) as f64,
        )?;
        self.report.set("master_threads", before.threads)?;
        self.report.set("master_disk_bytes", masters[primary].folder_bytes()?)?;
        // A large process takes a second to end, in which the others would elect a primary.
        masters.iter_mut().for_each(|master| master.signal(rustix::process::Signal::KILL));
        masters.iter_mut().for_each(Process::kill);
        self.failovers += 1;
        let began = Instant::now();
        masters.iter_mut().try_for_each(Process::start)?;
        self.fleet.wait_open(epoch)?;
        self.report.measured("cold_start_s", began.elapsed().as_secs_f64())?;
        Ok(())
    }
}

/// The name of each of a process's threads, and how long it has run for.
pub fn thread_seconds(pid: u32) -> Result<BTreeMap<std::ffi::OsString, (String, f64)>> {
    let read = |task: fs::DirEntry| {
        let [name, stat] = ["comm", "schedstat"].map(|file| fs::read_to_string(task.path().join(file)).ok());
        let nanoseconds: f64 = stat?.split(' ').next()?.parse().ok()?;
        Some((task.file_name(), (name?.trim().to_owned(), nanoseconds / 1e9)))
    };
    Ok(fs::read_dir(format!("/proc/{pid}/task"))?.flatten().filter_map(read).collect())
}
