//! Real masters and a bodiless fleet round them, with the means to load, break and audit both.

use std::{
    ffi::OsString,
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kvkeep_cluster::{Cluster, Spec};
use kvkeep_net::{Admin, Endpoint, Role};
use kvkeep_protocol::{
    Epoch,
    admin::{self, AdminReply, AdminRequest, ClusterStatus},
};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{mpsc::UnboundedSender, oneshot};

use crate::{
    audit::{Audit, Findings},
    disk,
    load::{Load, Stream, Tally},
    member::{Input, Member},
    threads::{self, Thread},
    worker::Worker,
    world::World,
};

/// How long anything may take before the run fails.
const PATIENCE: Duration = Duration::from_secs(300);
/// The blocks of a prefix.
pub const CHAIN: u64 = 32;
/// Enough to keep the primary busy through each round trip to the standbys.
pub const BUSY_WRITERS: usize = 128;

#[derive(Clone, Debug)]
pub struct Shape {
    /// The masters' record limit.
    pub records: u64,
    pub masters: usize,
    pub nodes: usize,
    pub clients: usize,
    pub disk_bytes: u64,
    pub scratch: Option<PathBuf>,
    pub tls: bool,
    pub master_args: Vec<OsString>,
}

/// Members are numbered nodes first, then clients. Each has a disk of the same number, which a client mounts only
/// once it is told to lend it.
pub struct Fleet {
    _threads: Vec<Thread>,
    pub cluster: Cluster,
    pub shape: Shape,
    world: Arc<World>,
    admin: Admin,
    members: Vec<UnboundedSender<Input>>,
    mounted: Vec<bool>,
    /// Each master's count of evictions at the last audit.
    evicted: Vec<u64>,
    /// Objects that went since the last dump, and are not in those counts: with a forgotten disk, or evicted at once.
    excused: u64,
    /// Over all audits so far.
    pub findings: Findings,
}

impl Fleet {
    /// Starts the masters and the clients, but mounts no disk.
    pub fn start(shape: Shape) -> anyhow::Result<Self> {
        let members = shape.nodes + shape.clients;
        let mut master_args = vec!["--max-records".into(), shape.records.to_string().into()];
        master_args.extend(shape.master_args.clone());
        let tenants = Vec::from_iter(shape.tls.then(|| "fleet".into()));
        let spec = Spec {
            masters: shape.masters,
            nodes: 0,
            tenants,
            scratch: shape.scratch.clone(),
            master_args,
            ..Spec::default()
        };
        check_room_for(members * spec.masters)?;
        let cluster = Cluster::start(spec)?;
        let threads = (0..*threads::COUNT).map(|_| Thread::start()).collect::<Result<Vec<_>, _>>()?;
        let world = Arc::new(World::new(shape.clients, shape.records, members, shape.disk_bytes));
        let (security, masters, idle) = (cluster.security(), Arc::from(cluster.addresses()), Arc::new(Load::idle()));
        let spawn = |member: usize| {
            let thread = &threads[member.checked_sub(shape.nodes).unwrap_or(member) % threads.len()];
            let worker = member.checked_sub(shape.nodes).map(|index| Worker::new(index, world.clone(), idle.clone()));
            let role = if worker.is_some() { Role::Tenant("fleet".into()) } else { Role::Node };
            Ok(Member::spawn(thread, world.clone(), Endpoint::new(&security, role)?, Arc::clone(&masters), worker))
        };
        let mut fleet = Self {
            members: (0..members).map(spawn).collect::<anyhow::Result<_>>()?,
            mounted: vec![false; members],
            admin: Admin::connect(&security, &masters)?,
            evicted: vec![0; masters.len()],
            excused: 0,
            findings: Findings::default(),
            _threads: threads,
            cluster,
            shape,
            world,
        };
        fleet.restart_members(fleet.clients(), false);
        Ok(fleet)
    }

    pub fn nodes(&self) -> Range<usize> {
        0..self.shape.nodes
    }

    pub fn clients(&self) -> Range<usize> {
        self.shape.nodes..self.members.len()
    }

    /// Starts or restarts these members at once, each with its disk.
    pub fn mount(&mut self, members: Range<usize>) {
        self.restart_members(members, true);
    }

    pub fn restart_members(&mut self, members: Range<usize>, with_disk: bool) {
        let restart = |member: usize| {
            let (done, restarted) = oneshot::channel();
            self.mounted[member] = with_disk;
            let _ = self.members[member].send(Input::Restart(with_disk.then_some(member), done));
            restarted
        };
        members.map(restart).collect::<Vec<_>>().into_iter().for_each(|restarted| drop(restarted.blocking_recv()));
    }

    pub fn kill_members(&mut self, members: Range<usize>) {
        for member in members {
            self.mounted[member] = false;
            let _ = self.members[member].send(Input::Kill);
        }
    }

    pub fn forget(&mut self, member: usize) -> anyhow::Result<()> {
        let id = disk::namespace(member);
        let held = |status: ClusterStatus| status.namespaces.iter().find(|held| held.id == id).map(|held| held.objects);
        self.excused += held(self.status()?).unwrap_or(0);
        self.admin.request(AdminRequest::Forget(id), PATIENCE)?;
        self.wait_slowly("the disk to be forgotten", |fleet| Ok(held(fleet.status()?).is_none()))
    }

    pub fn hand_over(&mut self, to: usize) -> anyhow::Result<()> {
        let request = AdminRequest::HandOver(Some(self.cluster.masters[to].address.clone()));
        Ok(self.admin.request(request, PATIENCE).map(drop)?)
    }

    pub fn set_load(&self, load: Load) -> Arc<Load> {
        let load = Arc::new(load);
        for member in &self.members[self.clients()] {
            let _ = member.send(Input::SetLoad(load.clone()));
        }
        load
    }

    /// Stops the load, and waits until every put has ended.
    pub fn rest(&mut self) -> anyhow::Result<()> {
        let idle = self.set_load(Load::idle());
        let taken_up = 1 + self.shape.clients;
        self.wait("the last puts to end", |fleet| {
            Ok(Arc::strong_count(&idle) == taken_up && fleet.world.puts_under_way.load(Relaxed) == 0)
        })
    }

    /// Waits until every lookup of a load that has been replaced has ended, and gives its tally.
    pub fn settled(&mut self, load: &Load) -> anyhow::Result<Tally> {
        let clients = self.shape.clients as u64;
        self.wait("the last lookups to end", |_| Ok(load.is_over(clients)))?;
        Ok(load.total())
    }

    /// Has the first `writers` clients save `each` new keys each, as fast as they can.
    pub fn fill(&mut self, writers: usize, each: u64) -> anyhow::Result<Tally> {
        let mut load = Load::new(Stream::default(), Stream::flat_out(writers, CHAIN));
        load.puts_each = each.next_multiple_of(CHAIN);
        let load = self.set_load(load);
        let mut saved = 0;
        while saved < each * writers as u64 {
            self.wait_slowly("a put to be saved", |_| Ok(load.total().saved > saved))?;
            saved = load.total().saved;
        }
        self.rest()?;
        Ok(load.total())
    }

    /// Saves at least this many new keys.
    pub fn save(&mut self, keys: u64) -> anyhow::Result<Tally> {
        let writers = BUSY_WRITERS.min(self.shape.clients);
        self.fill(writers, keys.div_ceil(writers as u64))
    }

    pub fn wait(&mut self, what: &str, done: impl FnMut(&mut Self) -> anyhow::Result<bool>) -> anyhow::Result<()> {
        self.poll(Duration::from_millis(2), what, done)
    }

    /// For a condition that is costly to check.
    pub fn wait_slowly(
        &mut self,
        what: &str,
        done: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        self.poll(Duration::from_millis(100), what, done)
    }

    fn poll(
        &mut self,
        period: Duration,
        what: &str,
        mut done: impl FnMut(&mut Self) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        while !done(self)? {
            self.world.check()?;
            self.cluster.check_alive()?;
            if began.elapsed() > PATIENCE {
                bail!("waited {PATIENCE:?} for {what}");
            }
            thread::sleep(period);
        }
        Ok(())
    }

    /// Waits until every running disk has been told to open, in an epoch after this one.
    pub fn wait_open(&mut self, after: Epoch) -> anyhow::Result<()> {
        self.wait("every namespace to open", |fleet| {
            let mut disks = fleet.world.disks.iter().zip(&fleet.mounted);
            Ok(disks.all(|(disk, &mounted)| !mounted || disk.lock().open_in() > Some(after)))
        })
    }

    /// Waits until every running master votes, and has applied what the primary had when this was called.
    pub fn wait_caught_up(&mut self) -> anyhow::Result<()> {
        let position = self.status()?.position;
        for master in 0..self.cluster.masters.len() {
            self.wait_slowly("a master to catch up", |fleet| {
                if !fleet.cluster.masters[master].is_running() {
                    return Ok(true);
                }
                let view = fleet
                    .status()?
                    .masters
                    .into_iter()
                    .find(|seen| seen.address == fleet.cluster.masters[master].address);
                let votes = view
                    .is_some_and(|seen| seen.voter && matches!(seen.role, admin::Role::Primary | admin::Role::Standby));
                Ok(votes && fleet.status_at(master).is_ok_and(|status| status.position >= position))
            })?;
        }
        Ok(())
    }

    pub fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        Ok(self.admin.status(PATIENCE)?)
    }

    fn status_at(&mut self, master: usize) -> anyhow::Result<ClusterStatus> {
        match self.admin.request_at(&self.cluster.masters[master].address, AdminRequest::Status, PATIENCE)? {
            AdminReply::Status(status) => Ok(*status),
            other => bail!("a master gave {other:?} for its status"),
        }
    }

    /// Which master leads, and in what epoch.
    pub fn primary(&mut self) -> anyhow::Result<(usize, Epoch)> {
        let status = self.status()?;
        let leads = self.cluster.masters.iter().position(|master| Some(&master.address) == status.primary.as_ref());
        Ok((leads.context("there is no primary")?, status.epoch))
    }

    /// Copies on these members' disks.
    pub fn copies(&self, members: Range<usize>) -> u64 {
        self.world.disks[members].iter().map(|disk| disk.lock().copies()).sum()
    }

    /// How often a running disk has had its mount taken away.
    pub fn false_expiries(&self) -> u64 {
        self.world.disks.iter().map(|disk| disk.lock().expiries).sum()
    }

    /// Reads a dump and throws it away.
    pub fn dump(&mut self) -> anyhow::Result<()> {
        Ok(self.admin.stream(AdminRequest::Dump, PATIENCE, drop).map(drop)?)
    }

    /// Stops the load and checks every record. The primary must have run, and kept up, since the last audit.
    pub fn audit(&mut self) -> anyhow::Result<Findings> {
        self.rest()?;
        let world = self.world.clone();
        let (primary, _) = self.primary()?;
        // Eviction runs ahead of need, so it may go on for a moment. A count taken while it does would be out of date.
        let (audit, evicted) = loop {
            let evicted = self.status_at(primary)?.totals.evicted;
            thread::sleep(Duration::from_millis(100));
            if self.status_at(primary)?.totals.evicted != evicted {
                continue;
            }
            let mut audit = Audit::new(&world);
            self.admin.stream(AdminRequest::Dump, PATIENCE, |page| {
                if let AdminReply::Extents(extents) = page {
                    extents.into_iter().for_each(|extent| audit.add(extent));
                }
            })?;
            if self.status_at(primary)?.totals.evicted == evicted {
                break (audit, evicted);
            }
        };
        let findings = audit.finish(evicted.saturating_sub(self.evicted[primary]) + self.excused);
        self.findings += findings;
        self.excused = self.note_evictions()?.saturating_sub(evicted);
        Ok(findings)
    }

    /// Notes every master's count of evictions as of one log position, and gives the primary's. A master counts from
    /// its own start, so call this after one has restarted, with the load stopped and the records audited.
    pub fn note_evictions(&mut self) -> anyhow::Result<u64> {
        loop {
            let evicted = self.status()?.totals.evicted;
            self.wait_caught_up()?;
            for master in 0..self.evicted.len() {
                if self.cluster.masters[master].is_running() {
                    self.evicted[master] = self.status_at(master)?.totals.evicted;
                }
            }
            if self.status()?.totals.evicted == evicted {
                return Ok(evicted);
            }
        }
    }
}

fn check_room_for(sockets: usize) -> anyhow::Result<()> {
    let needed = (sockets + 3 * *threads::COUNT) as u64 + 67;
    ensure!(
        getrlimit(Resource::Nofile).current.is_none_or(|limit| limit >= needed),
        "this needs {needed} open files: raise `ulimit -n`, or pass fewer --clients"
    );
    Ok(())
}
