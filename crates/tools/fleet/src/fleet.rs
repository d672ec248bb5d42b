//! Real masters, nodes and clients on this machine, with the means to break and audit them.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    ops::Range,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kvkeep::{Config, Disk};
use kvkeep_cluster::{Cluster, Process, Spec, interrupted, overlaps};
use kvkeep_net::Admin;
use kvkeep_protocol::{
    Epoch, MountGeneration, NamespaceId,
    admin::{self, AdminReply, AdminRequest, ClusterStatus, NamespaceState},
};
use kvkeep_telemetry::{GroupView, Overview};
use tempfile::TempDir;

use crate::{
    Worker,
    ballast::{self, Ballast},
    ledger::{Ledger, Names},
};

pub const TENANT: &str = "fleet";
/// How long anything may take before the run fails.
const PATIENCE: Duration = Duration::from_secs(300);
/// Each status costs the primary a little, and this is the precision of each time until open.
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Shape {
    /// The masters' record limit, unless there is ballast.
    pub records: u64,
    pub ballast: u64,
    /// The blocks of each of those records.
    pub ballast_run: u16,
    /// The fewest that it lies on.
    pub ballast_disks: u16,
    /// They share the records, the ballast and the nodes. A failover strikes the first.
    pub groups: usize,
    /// In each group.
    pub masters: usize,
    pub nodes: usize,
    pub disks_per_node: usize,
    pub disk_bytes: u64,
    pub clients: usize,
    pub tls: bool,
    /// Where the masters' folders and the disk files go. By default, under `TMPDIR`.
    pub masters_dir: Option<PathBuf>,
    pub disks_dir: Option<PathBuf>,
    pub master_args: Vec<OsString>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Findings {
    /// Acknowledged objects that are gone, beyond the number that the masters evicted.
    pub lost: u64,
    pub overlaps: u64,
    pub wrong_bytes: u64,
    /// Mounts that were taken from a running node.
    pub false_expiries: u64,
}

pub struct Fleet {
    pub worker: Worker,
    /// Clients that each lend a disk.
    pub lenders: Option<Worker>,
    pub(crate) ballast: Ballast,
    pub cluster: Cluster,
    pub shape: Shape,
    /// Over all audits so far.
    pub findings: Findings,
    /// One for each group.
    admins: Vec<Admin>,
    /// The count of evictions at the last audit.
    evicted: u64,
    /// Objects that went with a forgotten disk since then.
    forgotten: u64,
    /// Each node's disk as last seen open, with the process that had mounted it.
    mounts: BTreeMap<NamespaceId, (MountGeneration, Option<u32>)>,
    _masters_dir: TempDir,
}

/// A disk that holds this many objects, with room for placement to be uneven and for eviction to run ahead.
pub fn disk_bytes(objects: u64) -> u64 {
    (objects * 5500).max(1 << 20)
}

impl Fleet {
    /// Starts the masters and the clients, but no node.
    pub fn start(shape: Shape) -> Result<Self> {
        Self::start_with(shape, |_| {})
    }

    /// `prepare` may change each master before its first start. Masters can't all restart until a node has joined.
    pub fn start_with(shape: Shape, mut prepare: impl FnMut(&mut kvkeep_cluster::Process)) -> Result<Self> {
        Worker::check_room(shape.clients, shape.groups * shape.masters + shape.nodes)?;
        let parent = shape.masters_dir.clone().unwrap_or_else(std::env::temp_dir);
        let masters_dir = fs::create_dir_all(&parent).and_then(|()| TempDir::with_prefix_in("kvkeep-", &parent));
        let masters_dir = masters_dir.with_context(|| format!("cannot make a directory in {}", parent.display()))?;
        let limit = if shape.ballast > 0 {
            (2 * (shape.records + shape.ballast * u64::from(shape.ballast_run))).min(2_000_000_000)
        } else {
            shape.records
        } / shape.groups as u64;
        let mut cluster = Cluster::plan(Spec {
            groups: shape.groups,
            masters: shape.masters,
            nodes: shape.nodes,
            disks_per_node: shape.disks_per_node,
            disk_size: shape.disk_bytes,
            tenants: if shape.tls { vec![TENANT.into(), ballast::TENANT.into()] } else { Vec::new() },
            scratch: shape.disks_dir.clone(),
            master_args: [vec!["--max-records".into(), limit.to_string().into()], shape.master_args.clone()].concat(),
            ..Spec::default()
        })?;
        for master in &mut cluster.masters {
            let planned = std::mem::replace(&mut master.data, masters_dir.path().join(&master.name));
            master.argv.iter_mut().filter(|word| **word == planned).for_each(|word| *word = master.data.clone().into());
            prepare(master);
            master.start()?;
        }
        cluster.wait_ready()?;
        Ok(Self {
            worker: Worker::new(vec![cluster.client_config(TENANT); shape.clients], Ledger::default())?,
            lenders: None,
            ballast: Ballast::mount(&cluster, shape.ballast, shape.ballast_run.into(), shape.ballast_disks.into())?,
            findings: Findings::default(),
            admins: (0..shape.groups).map(|group| cluster.admin_of(group)).collect::<Result<_>>()?,
            evicted: 0,
            forgotten: 0,
            mounts: BTreeMap::new(),
            _masters_dir: masters_dir,
            cluster,
            shape,
        })
    }

    /// Kills those that run, and then starts them all.
    pub fn start_nodes(&mut self, nodes: Range<usize>) -> Result<()> {
        self.kill_nodes(nodes.clone());
        self.cluster.nodes[nodes].iter_mut().try_for_each(Process::start)
    }

    pub fn kill_nodes(&mut self, nodes: Range<usize>) {
        // They all die at once, and then each is waited for.
        self.cluster.nodes[nodes.clone()].iter_mut().for_each(|node| node.signal(rustix::process::Signal::KILL));
        self.cluster.nodes[nodes].iter_mut().for_each(Process::kill);
    }

    pub fn start_lenders(&mut self, count: usize, disk_bytes: u64) -> Result<()> {
        let config = |number| Config {
            disk: Some(Disk::new(self.cluster.dir().join(format!("lender-{number}.disk")), disk_bytes)),
            ..self.cluster.client_config(TENANT)
        };
        let ledger = Ledger::new(Names { worker: 1, turns: None });
        self.lenders = Some(Worker::new((0..count).map(config).collect(), ledger)?);
        Ok(())
    }

    /// Returns how many objects went with it.
    pub fn forget(&mut self, id: NamespaceId) -> Result<u64> {
        let held =
            |status: &ClusterStatus| status.namespaces.iter().find(|held| held.id == id).map(|held| held.objects);
        let objects = held(&self.status()?).unwrap_or(0);
        self.forgotten += objects;
        let group = self.cluster.statuses()?.iter().position(|status| held(status).is_some()).unwrap_or(0);
        self.admins[group].request(AdminRequest::Forget(id), PATIENCE)?;
        self.wait_for("the disk to be forgotten", |status| held(status).is_none())?;
        Ok(objects)
    }

    pub fn hand_over(&mut self, to: usize) -> Result<()> {
        let request = AdminRequest::HandOver(Some(self.cluster.masters[to].address.clone()));
        Ok(self.admins[0].request(request, PATIENCE).map(drop)?)
    }

    pub fn wait(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        while !done(self)? {
            self.cluster.check_alive()?;
            ensure!(!interrupted(), "interrupted");
            ensure!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// Waits for a primary whose status meets the condition, and gives that status.
    pub fn wait_for(&mut self, what: &str, met: impl Fn(&ClusterStatus) -> bool) -> Result<ClusterStatus> {
        let mut found = None;
        self.wait(what, |fleet| {
            // Briefly, since the primary that it asks may be frozen.
            let ask = |admin: &mut Admin| match admin.request(AdminRequest::Status, 10 * POLL) {
                Ok(AdminReply::Status(status)) if status.primary.is_some() => Some(*status),
                _ => None,
            };
            if let Some(statuses) = fleet.admins.iter_mut().map(ask).collect() {
                found = Some(fleet.sum(statuses)?).filter(&met);
            }
            Ok(found.is_some())
        })?;
        Ok(found.expect("it was waited for"))
    }

    /// Waits for an epoch after this one, in which every running node and lender has its disks open.
    pub fn wait_open(&mut self, after: Epoch) -> Result<()> {
        let pids: BTreeMap<_, _> = self.cluster.nodes.iter().map(|node| (node.address.clone(), node.pid())).collect();
        let lent = self.lenders.as_ref().map_or(0, |lenders| lenders.clients.len()) + self.ballast.disks;
        let (expected, known) =
            (pids.values().flatten().count() * self.shape.disks_per_node + lent, self.mounts.clone());
        let is_open = |disk: &&admin::NamespaceStatus| {
            let pid = pids.get(&disk.address).copied().flatten();
            let is_stale = known.get(&disk.id).is_some_and(|&(mount, by)| mount == disk.generation && by != pid);
            disk.state == NamespaceState::Open && !disk.silent && !is_stale
        };
        let all_open = |status: &ClusterStatus| {
            status.epoch > after && status.namespaces.iter().filter(is_open).count() >= expected
        };
        for disk in self.wait_for("every disk to open", all_open)?.namespaces.iter().filter(is_open) {
            let Some(&pid) = pids.get(&disk.address) else { continue };
            let earlier = self.mounts.insert(disk.id, (disk.generation, pid));
            self.findings.false_expiries += u64::from(earlier.is_some_and(|it| it.0 != disk.generation && it.1 == pid));
        }
        Ok(())
    }

    /// Waits until every running master votes, and has applied what the primary had when this was called.
    pub fn wait_caught_up(&mut self) -> Result<()> {
        let positions = Vec::from_iter(self.statuses()?.iter().map(|status| status.position));
        for master in 0..self.cluster.masters.len() {
            let position = positions[self.cluster.masters[master].group];
            let address = self.cluster.masters[master].address.clone();
            let votes = |status: &ClusterStatus| {
                let seen = status.masters.iter().find(|seen| seen.address == address);
                seen.is_some_and(|seen| seen.voter && matches!(seen.role, admin::Role::Primary | admin::Role::Standby))
            };
            if self.cluster.masters[master].is_running() {
                self.wait("a master to catch up", |fleet| {
                    Ok(fleet.status_at(master).is_ok_and(|status| status.position >= position && votes(&status)))
                })?;
                self.wait_for("a master to vote", votes)?;
            }
        }
        Ok(())
    }

    /// Of all groups together. Its primary and epoch are the first's.
    pub fn status(&mut self) -> Result<ClusterStatus> {
        self.statuses().and_then(|statuses| self.sum(statuses))
    }

    fn statuses(&mut self) -> Result<Vec<ClusterStatus>> {
        self.admins.iter_mut().map(|admin| Ok(admin.status(PATIENCE)?)).collect()
    }

    fn sum(&self, mut statuses: Vec<ClusterStatus>) -> Result<ClusterStatus> {
        if statuses.len() == 1 {
            return Ok(statuses.remove(0));
        }
        let list = self.cluster.groups()?;
        let view = |(number, status)| GroupView { number, line: list.line(number), status, trouble: None };
        Ok(Overview::new(&list, statuses.into_iter().enumerate().map(view).collect()).whole)
    }

    fn status_at(&mut self, master: usize) -> Result<ClusterStatus> {
        let Process { address, group, .. } = &self.cluster.masters[master];
        match self.admins[*group].request_at(address, AdminRequest::Status, PATIENCE)? {
            AdminReply::Status(status) => Ok(*status),
            other => bail!("a master gave {other:?} for its status"),
        }
    }

    /// Which master leads, and in what epoch.
    pub fn primary(&mut self) -> Result<(usize, Epoch)> {
        let status = self.status()?;
        let leads = self.cluster.masters.iter().position(|master| Some(&master.address) == status.primary.as_ref());
        Ok((leads.context("there is no primary")?, status.epoch))
    }

    /// Reads a dump and throws it away.
    pub fn dump(&mut self) -> Result<()> {
        self.admins.iter_mut().try_for_each(|admin| Ok(admin.stream(AdminRequest::Dump, PATIENCE, drop).map(drop)?))
    }

    /// Checks every acknowledged key, and with `read` its bytes. No traffic may be under way, and every disk with
    /// records must be running.
    pub fn audit(&mut self, read: bool) -> Result<Findings> {
        self.wait_open(Epoch(0))?;
        self.wait_caught_up()?;
        let mut missing = 0;
        // Eviction runs ahead of need, so it may go on for a moment.
        loop {
            let evicted = self.status()?.totals.evicted;
            for worker in [&self.worker].into_iter().chain(&self.lenders) {
                let checked = worker.check(read)?;
                missing += checked.missing;
                self.findings.wrong_bytes += checked.wrong_bytes;
            }
            if self.status()?.totals.evicted == evicted {
                let evicted_before = std::mem::replace(&mut self.evicted, evicted);
                let excused = evicted.saturating_sub(evicted_before) + std::mem::take(&mut self.forgotten);
                self.findings.lost += missing.saturating_sub(excused);
                break;
            }
        }
        // A dump of the ballast takes too long to check after each phase.
        if read || self.shape.ballast == 0 {
            self.findings.overlaps += overlaps(&self.cluster.dump()?).len() as u64;
        }
        Ok(self.findings)
    }
}
