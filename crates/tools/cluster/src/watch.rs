//! Asking a local cluster how it is, and waiting until it is as wanted.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kvkeep_net::{Admin, AdminError};
use kvkeep_protocol::admin::{AdminReply, AdminRequest, ClusterStatus, NamespaceState, NotedGroup, Role, StoredExtent};

use crate::{Cluster, Process, interrupted};

/// The limit of every wait here. It is generous, for loaded machines: speed is judged elsewhere.
pub const PATIENCE: Duration = Duration::from_secs(60);
const ONE_TRY: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(5);
/// How many witnesses `kvkeep init` waits for.
const SEATS: usize = 3;

pub fn eventually(what: &str, mut met: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !met()? {
        ensure!(Instant::now() < deadline, "gave up waiting for {what}");
        thread::sleep(POLL);
    }
    Ok(())
}

/// Every stored extent, as of one log position.
pub fn dump(admin: &mut Admin, timeout: Duration) -> Result<Vec<StoredExtent>, AdminError> {
    let mut extents = Vec::new();
    admin.stream(AdminRequest::Dump, timeout, |page| {
        if let AdminReply::Extents(page) = page {
            extents.extend(page);
        }
    })?;
    Ok(extents)
}

impl Cluster {
    /// A new operator's connection.
    pub fn admin(&self) -> anyhow::Result<Admin> {
        self.admin_of(0)
    }

    pub fn admin_of(&self, group: usize) -> anyhow::Result<Admin> {
        let _visit = self.network.as_ref().map(|network| network.core.visit()).transpose()?;
        let line = self.line(group);
        Ok(Admin::connect(&self.security().with_masters(&line), &line.addresses)?)
    }

    /// The primary's view, or if there is none just now, another master's.
    pub fn status(&self) -> anyhow::Result<ClusterStatus> {
        let (mut admin, deadline) = (self.admin()?, Instant::now() + PATIENCE);
        loop {
            match admin.status(ONE_TRY) {
                // On a busy machine, one try may end before any master's greeting.
                Err(AdminError::Unreachable) if Instant::now() < deadline && !interrupted() => {}
                status => return Ok(status?),
            }
        }
    }

    /// Waits for a primary whose view meets the condition.
    pub fn wait_for(&self, what: &str, met: impl FnMut(&ClusterStatus) -> bool) -> anyhow::Result<ClusterStatus> {
        self.wait_in(0, what, met)
    }

    /// Waits for that group's primary, and gives its view.
    pub fn status_of(&self, group: usize) -> anyhow::Result<ClusterStatus> {
        self.wait_in(group, "a primary", |_| true)
    }

    /// The same for every group.
    pub fn statuses(&self) -> anyhow::Result<Vec<ClusterStatus>> {
        (0..self.spec.groups).map(|group| self.status_of(group)).collect()
    }

    /// Has several groups log each other, as `kvkeep init --add-group` would.
    pub fn introduce_groups(&self) -> anyhow::Result<()> {
        let ids = Vec::from_iter(self.statuses()?.iter().filter_map(|status| status.cluster));
        for group in (0..ids.len()).filter(|_| ids.len() > 1) {
            let mut admin = self.admin_of(group)?;
            for &id in &ids {
                admin.request(AdminRequest::NoteGroup(NotedGroup { id, is_retired: false }), PATIENCE)?;
            }
        }
        Ok(())
    }

    fn wait_in(
        &self,
        group: usize,
        what: &str,
        mut met: impl FnMut(&ClusterStatus) -> bool,
    ) -> anyhow::Result<ClusterStatus> {
        let (mut admin, deadline) = (self.admin_of(group)?, Instant::now() + PATIENCE);
        loop {
            match admin.status(ONE_TRY) {
                Ok(status) if status.primary.is_some() && met(&status) => return Ok(status),
                last if Instant::now() > deadline => bail!("gave up waiting for {what}: {}", summary(last)),
                _ => ensure!(!interrupted(), "interrupted"),
            }
            thread::sleep(POLL);
        }
    }

    /// Waits for a primary, and gives its index in `masters`.
    pub fn primary(&self) -> anyhow::Result<usize> {
        self.primary_of(0)
    }

    pub fn primary_of(&self, group: usize) -> anyhow::Result<usize> {
        let status = self.status_of(group)?;
        let leads = |master: &Process| status.primary.as_ref() == Some(&master.address);
        self.masters.iter().position(leads).context("the primary is not one of this cluster's processes")
    }

    /// Of every group. It waits for each primary, and tries again if that fails meanwhile.
    pub fn dump(&self) -> anyhow::Result<Vec<StoredExtent>> {
        Ok((0..self.spec.groups).map(|group| self.dump_of(group)).collect::<Result<Vec<_>, _>>()?.concat())
    }

    pub fn dump_of(&self, group: usize) -> anyhow::Result<Vec<StoredExtent>> {
        let (mut admin, deadline) = (self.admin_of(group)?, Instant::now() + PATIENCE);
        loop {
            match dump(&mut admin, PATIENCE / 6) {
                Err(AdminError::Interrupted | AdminError::NoPrimary | AdminError::Unreachable)
                    if Instant::now() < deadline && !interrupted() => {}
                extents => return Ok(extents?),
            }
        }
    }

    /// Waits until nothing is [awaited](Self::awaited). Fails at once if a process has exited by itself.
    /// Several groups then have a [cluster file](Self::cluster_file).
    pub fn wait_ready(&mut self) -> anyhow::Result<()> {
        (0..self.spec.groups).try_for_each(|group| self.wait_until_ready(group))?;
        if self.spec.groups > 1 && !self.cluster_file().exists() {
            std::fs::write(self.cluster_file(), self.groups()?.to_text())?;
        }
        Ok(())
    }

    fn wait_until_ready(&mut self, group: usize) -> anyhow::Result<()> {
        let (mut admin, deadline) = (self.admin_of(group)?, Instant::now() + PATIENCE);
        while let Some(awaited) = self.awaited_in(group, &mut admin) {
            self.check_alive()?;
            ensure!(!interrupted(), "interrupted");
            ensure!(Instant::now() < deadline, "gave up waiting for {awaited}: {}", summary(admin.status(ONE_TRY)));
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// What keeps the cluster from being ready. It is ready when, of the processes started and not frozen, each master
    /// in the group votes and each node's disks are open.
    pub fn awaited(&mut self, admin: &mut Admin) -> Option<String> {
        self.awaited_in(0, admin)
    }

    fn awaited_in(&mut self, group: usize, admin: &mut Admin) -> Option<String> {
        let (is_new, id, awaits_seats) = match group.checked_sub(1).map(|later| &mut self.later_groups[later]) {
            Some((is_new, id, awaits_seats)) => (is_new, id, awaits_seats),
            None => (&mut self.is_new, &mut self.id, &mut self.awaits_seats),
        };
        let wait = if *is_new { POLL } else { ONE_TRY };
        let Ok(status) = admin.status(wait) else { return Some("the masters to answer".into()) };
        *is_new &= status.cluster.is_none();
        if *is_new {
            // It is refused until every master is up.
            drop(admin.init(None));
            *awaits_seats = true;
        }
        if status.primary.is_none() {
            let missing: String = status.waiting_for.iter().map(|master| format!(", which needs {master}")).collect();
            return Some(format!("a primary{missing}"));
        }
        *id = id.or(status.cluster);
        let expected = |process: &&Process| process.group == group && process.pid().is_some() && !process.is_frozen();
        if let Some(master) = self.masters.iter().filter(expected).find(|master| !has_joined(master, &status, admin)) {
            return Some(format!("{} to join", master.name));
        }
        let nodes = self.nodes.iter().map(|node| (node, self.spec.disks_per_node));
        for (node, disks) in nodes.chain(self.witnesses.iter().map(|it| (it, 1))).filter(|(node, _)| expected(node)) {
            let mut open = 0;
            for disk in status.namespaces.iter().chain(&status.witnesses).filter(|disk| disk.address == node.address) {
                // Just after a restart, the primary still shows the mount that the earlier process made.
                let mounter = *self.mounters.entry((status.epoch, disk.id, disk.generation)).or_insert(node.pid());
                open += usize::from(disk.state == NamespaceState::Open && !disk.silent && mounter == node.pid());
            }
            if open < disks {
                return Some(format!("{}'s disk to open", node.name));
            }
        }
        let seats = self.nodes.iter().chain(&self.witnesses).filter(expected).take(SEATS).count();
        *awaits_seats &= (status.settled_seats as usize) < seats;
        awaits_seats.then(|| "the witnesses to be seated".into())
    }
}

fn has_joined(master: &Process, status: &ClusterStatus, admin: &mut Admin) -> bool {
    let votes = |view: &ClusterStatus| {
        let entry = view.masters.iter().find(|entry| entry.address == master.address);
        entry.map(|entry| entry.voter && matches!(entry.role, Role::Primary | Role::Standby))
    };
    // Just after a restart, only the master itself knows that it is recovering.
    votes(status).is_none_or(|listed| {
        let own = admin.request_at(&master.address, AdminRequest::Status, ONE_TRY);
        listed && matches!(own, Ok(AdminReply::Status(own)) if votes(&own) == Some(true))
    })
}

fn summary(status: Result<ClusterStatus, AdminError>) -> String {
    match status {
        Ok(mut status) => {
            status.namespaces.iter_mut().for_each(|namespace| namespace.occupancy.clear());
            status.namespaces.truncate(16);
            format!("{status:?}")
        }
        Err(error) => error.to_string(),
    }
}
