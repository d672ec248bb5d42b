//! Rounds in which most masters' disks are lost or go back in time, and an operator runs `recover`.

use std::{
    process::{Command, Stdio},
    thread,
};

use anyhow::{Result, ensure};
use kvkeep_cluster::{program, spawn_tied};
use kvkeep_protocol::admin::ClusterStatus;
use rand::Rng;

use super::Faults;
use crate::{
    history::{Event, now},
    stage::{LEASE, credentials_flag},
};

impl Faults<'_> {
    /// A standby and a node miss some changes, and then every other master loses its disk.
    pub(super) fn lose_history(&mut self, status: &ClusterStatus) -> Result<()> {
        let masters = self.stage.masters();
        let survivor = (self.stage.cluster.primary()? + 1) % masters.end;
        [survivor, masters.end].into_iter().try_for_each(|index| self.kill(index).map(drop))?;
        self.pause(LEASE / 2);
        for index in masters.clone().filter(|&index| index != survivor) {
            self.kill(index)?;
            self.stage.process(index).wipe()?;
        }
        for disk in &status.namespaces {
            self.recorder.record(&Event::DiskLost { at: now(), namespace: disk.id, since: 0 })?;
        }
        [survivor, masters.end].into_iter().try_for_each(|index| self.stage.revive(index))?;
        self.recover()?;
        masters.into_iter().try_for_each(|index| self.stage.revive(index))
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
        for &index in &others {
            self.kill(index)?;
            self.note("roll back", index)?;
            let copy = self.copy_path(index);
            self.stage.process(index).restore_copy(&copy)?;
        }
        nodes.clone().try_for_each(|index| self.stage.revive(index))?;
        let absent = self.rng.random_ratio(1, 3).then_some(others[0]);
        masters.clone().filter(|&index| Some(index) != absent).try_for_each(|index| self.stage.revive(index))?;
        match absent {
            Some(index) => self.stage.process(index).wipe()?,
            None => self.try_to_lose_the_alarm()?,
        }
        self.recover()?;
        let namespaces = status.namespaces.iter().map(|disk| disk.id).collect();
        self.recorder.record(&Event::HistoryLost { begin, end: now(), namespaces })?;
        masters.into_iter().try_for_each(|index| self.stage.revive(index))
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

    fn recover(&mut self) -> Result<()> {
        // A master rolled back to before the recovery would be a second bad disk.
        let masters = self.stage.masters();
        self.copied.retain(|index, _| !masters.contains(index));
        self.recorder.record(&Event::Fault { at: now(), what: "recover".into() })?;
        let mut recover = Command::new(program());
        recover.args(["recover", "--accept-loss", "--timeout", "20s", "--masters", &self.stage.cluster.masters_flag()]);
        recover.args(credentials_flag(&self.stage.cluster)).stdout(Stdio::null());
        ensure!(spawn_tied(recover)?.wait()?.success(), "kvkeep recover failed");
        Ok(())
    }
}
