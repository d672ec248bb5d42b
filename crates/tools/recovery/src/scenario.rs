//! The recoveries, and how each is brought about.
//!
//! Invariant: the clock starts before the fault or the restart, and the calls that are timed begin after it.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::ensure;
use kvkeep::{Client, Config, Disk, PutOptions};
use kvkeep_cluster::{Cluster, Objects, PATIENCE, Port, Spec};
use kvkeep_protocol::admin::{AdminRequest, ClusterStatus, NamespaceState};

const OBJECT_BYTES: usize = 4000;
/// An object's block, its share of the index, and room to spare so that nothing is evicted.
const DISK_BYTES_PER_OBJECT: u64 = 8 << 10;
/// The copies that a repair makes again: about 2/3 of a GiB on the disk that is lost.
const REPAIRED: (usize, usize) = (512, 2 << 20);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// From SIGKILL. Recovered: the disk is open under a new primary
    KillPrimary,
    /// From SIGSTOP. Recovered: the same
    FreezePrimary,
    /// From the request. Recovered: the same
    Handover,
    /// From the start of a node that was killed within its lease. Recovered: its disk is open
    RestartNode,
    /// From the start of a node whose disk had become dormant. Recovered: the same
    DormantNode,
    /// From making a client that lends a disk which another has just closed. Recovered: the same
    RestartLender,
    /// From the start of a standby that was killed. Recovered: it votes
    RestartStandby,
    /// From the start of a standby whose disk was wiped. Recovered: it votes
    EmptyStandby,
    /// From starting every process after all were killed at once. Recovered: all vote and the disk is open
    EverythingOff,
    /// From killing one of three nodes, under 512 objects of 2 MiB in two copies. Recovered: all have two again
    Repair,
}

pub struct Timing {
    pub first_get: Duration,
    pub first_put: Duration,
    pub recovered: Duration,
}

pub struct Bench {
    scenario: Scenario,
    client: Client,
    config: Config,
    objects: Objects,
    cluster: Cluster,
}

impl Bench {
    pub fn prepare(scenario: Scenario, count: usize, scratch: Option<PathBuf>) -> anyhow::Result<Self> {
        let disk_size = count as u64 * DISK_BYTES_PER_OBJECT + (16 << 20);
        let (nodes, disk_size, (count, size), copies) = match scenario {
            Scenario::Repair => (3, 1536 << 20, REPAIRED, 2),
            Scenario::RestartLender => (0, disk_size, (count, OBJECT_BYTES), 1),
            _ => (1, disk_size, (count, OBJECT_BYTES), 1),
        };
        let mut spec = Spec { nodes, disk_size, scratch, ..Spec::default() };
        if scenario == Scenario::DormantNode {
            spec.master_args = vec!["--lease".into(), "2s".into()];
        }
        let mut cluster = Cluster::plan(spec)?;
        if nodes == 0 {
            cluster.plan_witness(Port::free()?);
        }
        cluster.start_all()?;
        cluster.wait_ready()?;
        let mut config = cluster.client_config("recovery");
        config.disk = (nodes == 0).then(|| Disk::new(cluster.dir().join("lent.disk"), disk_size));
        let client = Client::new(config.clone())?.with_options(PutOptions { copies, ..PutOptions::default() });
        let objects = Objects::new("object", count, &[size]);
        objects.put(&client)?;
        Ok(Self { scenario, client, config, objects, cluster })
    }

    /// How many objects still hit, and how many were put.
    pub fn count(&self) -> anyhow::Result<(usize, usize)> {
        Ok((self.objects.hits(&self.client)?.len(), self.objects.len()))
    }

    pub fn run(&mut self, run: u16) -> anyhow::Result<Timing> {
        let before = self.cluster.wait_for("the disks", all_open)?;
        let began = self.disturb()?;
        // Gets and puts are timed apart, since either may work first. The gets touch every disk.
        let (old, new) = (
            self.objects.numbered(0..self.objects.len().min(8)),
            Objects::new(&format!("run-{run}"), 1, &[OBJECT_BYTES]),
        );
        let (client, scenario, cluster) = (&self.client, self.scenario, &mut self.cluster);
        let timing = thread::scope(|scope| -> anyhow::Result<Timing> {
            let get = scope.spawn(|| {
                ensure!(old.hits(client)? == old, "an object was lost");
                Ok(began.elapsed())
            });
            let put = scope.spawn(|| new.put(client).map(|()| began.elapsed()));
            wait_recovered(scenario, cluster, &before)?;
            let recovered = began.elapsed();
            let [first_get, first_put] = [get, put].map(|probe| probe.join().expect("a probe panicked"));
            Ok(Timing { first_get: first_get?, first_put: first_put?, recovered })
        })?;
        new.remove(&self.client)?;
        self.mend()?;
        Ok(timing)
    }

    /// Brings the scenario about, and says when its clock starts.
    fn disturb(&mut self) -> anyhow::Result<Instant> {
        let cluster = &mut self.cluster;
        let primary = cluster.primary()?;
        let standby = (primary + 1) % cluster.masters.len();
        let mut admin = cluster.admin()?;
        admin.status(PATIENCE)?;
        match self.scenario {
            Scenario::RestartNode => cluster.nodes[0].kill(),
            Scenario::DormantNode => {
                cluster.nodes[0].kill();
                cluster.wait_for("the lease to end", |status| status.namespaces[0].state == NamespaceState::Dormant)?;
            }
            Scenario::RestartLender => self.client.close(),
            Scenario::RestartStandby => cluster.masters[standby].kill(),
            Scenario::EmptyStandby => {
                cluster.masters[standby].kill();
                cluster.masters[standby].wipe()?;
            }
            Scenario::EverythingOff => cluster.kill_all(),
            Scenario::KillPrimary | Scenario::FreezePrimary | Scenario::Handover | Scenario::Repair => {}
        }
        let began = Instant::now();
        match self.scenario {
            Scenario::KillPrimary => cluster.masters[primary].kill(),
            Scenario::FreezePrimary => cluster.masters[primary].freeze(),
            Scenario::Handover => drop(admin.request(AdminRequest::HandOver(None), PATIENCE)?),
            Scenario::RestartLender => self.client = Client::new(self.config.clone())?,
            Scenario::Repair => cluster.nodes[0].kill(),
            _ => cluster.start_all()?,
        }
        Ok(began)
    }

    fn mend(&mut self) -> anyhow::Result<()> {
        if self.scenario == Scenario::Repair {
            // Each run loses a full disk: the emptied node is filled by putting everything again.
            let lost = self.cluster.wait_for("a dormant disk", |status| !all_open(status))?;
            for disk in lost.namespaces.iter().filter(|disk| disk.state == NamespaceState::Dormant) {
                self.cluster.admin()?.request(AdminRequest::Forget(disk.id), PATIENCE)?;
            }
            ensure!(self.objects.hits(&self.client)? == self.objects, "an object was lost");
            self.cluster.nodes[0].wipe()?;
        }
        self.cluster.processes().for_each(|process| process.wake());
        self.cluster.start_all()?;
        self.cluster.wait_ready()?;
        if self.scenario == Scenario::Repair {
            self.objects.remove(&self.client)?;
            self.objects.put(&self.client)?;
        }
        Ok(())
    }
}

fn all_open(status: &ClusterStatus) -> bool {
    status.namespaces.iter().all(|disk| disk.state == NamespaceState::Open && !disk.silent)
}

fn wait_recovered(scenario: Scenario, cluster: &mut Cluster, before: &ClusterStatus) -> anyhow::Result<()> {
    let failed_over = |now: &ClusterStatus| now.epoch > before.epoch && all_open(now);
    let remounted =
        |now: &ClusterStatus| now.namespaces[0].generation > before.namespaces[0].generation && all_open(now);
    let repaired = |now: &ClusterStatus| {
        let others = now.namespaces.iter().filter(|disk| disk.address != cluster.nodes[0].address);
        others.map(|disk| disk.objects).sum::<u64>() >= 2 * now.objects
    };
    match scenario {
        Scenario::KillPrimary | Scenario::FreezePrimary | Scenario::Handover => {
            cluster.wait_for("a failover", failed_over).map(drop)
        }
        Scenario::RestartNode | Scenario::DormantNode | Scenario::RestartLender => {
            cluster.wait_for("a remount", remounted).map(drop)
        }
        Scenario::RestartStandby | Scenario::EmptyStandby | Scenario::EverythingOff => cluster.wait_ready(),
        Scenario::Repair => cluster.wait_for("the repair", repaired).map(drop),
    }
}
