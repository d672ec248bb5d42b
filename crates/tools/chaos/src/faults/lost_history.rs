//! Rounds in which most masters' disks are lost or go back in time, and an operator makes a new cluster.

use std::thread;

use anyhow::Result;
use kvkeep_master_server::identity;
use kvkeep_protocol::admin::ClusterStatus;
use rand::Rng;

use super::Faults;
use crate::{
    history::{Event, Micros, now},
    stage::LEASE,
};

impl Faults<'_> {
    /// A standby and a node miss some changes, and then every other master loses its disk.
    pub(super) fn lose_history(&mut self, status: &ClusterStatus) -> Result<()> {
        let masters = self.stage.masters();
        let survivor = (self.stage.cluster.primary()? + 1) % masters.end;
        [survivor, masters.end].into_iter().try_for_each(|index| self.kill(index).map(drop))?;
        self.pause(LEASE / 2);
        let begin = now();
        for index in masters.clone().filter(|&index| index != survivor) {
            self.kill(index)?;
            self.stage.process(index).wipe()?;
        }
        // The operator first tries empty masters in place of the lost ones.
        (0..=masters.end).try_for_each(|index| self.stage.revive(index))?;
        self.pause(LEASE);
        self.make_new_cluster(begin, status)
    }

    /// A standby and a node miss some changes, and then every other master returns with an old disk, or one not at all.
    pub(super) fn turn_back(&mut self, status: &ClusterStatus) -> Result<()> {
        let masters = self.stage.masters();
        let nodes = masters.end..masters.end + self.stage.cluster.nodes.len();
        let stale = (self.stage.cluster.primary()? + 1) % masters.end;
        let others: Vec<_> = masters.clone().filter(|&index| index != stale).collect();
        self.pause(LEASE / 2);
        others.iter().try_for_each(|&index| self.copy_aside(index))?;
        [stale, nodes.start].into_iter().try_for_each(|index| self.kill(index).map(drop))?;
        thread::sleep(LEASE / 8);
        self.pause(LEASE / 2);

        let begin = now();
        if self.rng.random() {
            self.kill_everything()?;
        }
        // Copies keep the masters from electing. Snapshots pass for the originals, so only the witnesses can tell.
        let are_snapshots = self.rng.random_ratio(3, 4);
        for &index in &others {
            self.kill(index)?;
            self.note("roll back", index)?;
            let copy = self.copy_path(index);
            self.stage.process(index).restore_copy(&copy)?;
            if are_snapshots {
                identity::renew(&self.stage.process(index).data)?;
            }
        }
        nodes.clone().try_for_each(|index| self.stage.revive(index))?;
        let absent = self.rng.random_ratio(1, 3).then_some(others[0]);
        masters.clone().filter(|&index| Some(index) != absent).try_for_each(|index| self.stage.revive(index))?;
        match absent {
            None if are_snapshots => self.try_to_lose_the_alarm()?,
            _ => self.pause(2 * LEASE),
        }
        self.make_new_cluster(begin, status)
    }

    /// Once the nodes have spoken, they fall silent and the standbys have to answer.
    fn try_to_lose_the_alarm(&mut self) -> Result<()> {
        let is_alarmed = |status: &ClusterStatus| status.problems.iter().any(|problem| problem.kind == "history_lost");
        self.stage.cluster.wait_for("the nodes' marks", |status| is_alarmed(status) || !status.withholding)?;
        let first_node = self.stage.masters().end;
        let mut frozen = Vec::from_iter(first_node..first_node + self.stage.cluster.nodes.len());
        frozen.push(self.stage.cluster.primary()?);
        frozen.iter().try_for_each(|&index| self.freeze(index).map(drop))?;
        self.pause(2 * LEASE);
        frozen.into_iter().try_for_each(|index| self.stage.revive(index))?;
        self.stage.cluster.wait_for("a primary", |_| true).map(drop)
    }

    /// Every object that was saved up to here may be lost from `begin` on, and no removed value may return.
    fn make_new_cluster(&mut self, begin: Micros, status: &ClusterStatus) -> Result<()> {
        // The copies are the old cluster's.
        self.copied.clear();
        self.recorder.record(&Event::Fault { at: now(), what: "make a new cluster".into() })?;
        self.stage.check_alive()?;
        self.stage.cluster.make_successor()?;
        let namespaces = status.namespaces.iter().map(|disk| disk.id).collect();
        self.recorder.record(&Event::HistoryLost { begin, end: now(), namespaces })?;
        self.stage.everyone().try_for_each(|index| self.stage.revive(index))
    }
}
