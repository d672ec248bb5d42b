//! Rounds of overlapping faults.
//!
//! Invariant: a round of overlapping faults spoils at most one master's disk, which must cost nothing, and the next
//! begins only when every master has recovered. The rounds that spoil more may cost any object, and may bring none back.

mod lost_history;
mod operator;
mod racks;

use std::{collections::HashMap, fs, os::unix::fs::FileExt, path::PathBuf, thread, time::Duration};

use anyhow::Result;
use kvkeep_cluster::damage;
use kvkeep_protocol::admin::{AdminRequest, ClusterStatus, NamespaceState, StoredExtent};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    history::{Event, Micros, Recorder, now},
    stage::{LEASE, LOCAL_CACHE, Stage, clock_file},
};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(1);

enum Undo {
    Revive(usize),
    Heal(Vec<(usize, usize)>),
    Hasten(usize),
}

pub struct Faults<'a> {
    stage: &'a mut Stage,
    recorder: &'a Recorder,
    rng: SmallRng,
    /// When each process's data was last copied aside.
    copied: HashMap<usize, Micros>,
    /// The master whose clock has been set.
    wrong_clock: Option<usize>,
}

impl<'a> Faults<'a> {
    pub fn new(stage: &'a mut Stage, recorder: &'a Recorder, seed: u64) -> Self {
        Self { stage, recorder, rng: SmallRng::seed_from_u64(seed), copied: HashMap::new(), wrong_clock: None }
    }

    /// Starts from a settled cluster, and undoes every fault before it returns. An operator may be at work meanwhile.
    pub fn round(&mut self) -> Result<()> {
        let status = self.stage.settle()?;
        if self.stage.cluster.spec.racks > 0 && self.rng.random() {
            return self.lose_a_rack();
        }
        match self.rng.random_range(0..16) {
            0..2 => self.retire_a_disk(&status),
            2 => self.purge(&status),
            3 => self.lose_history(&status),
            4 => self.turn_back(&status),
            5 => self.take_a_disk_away(&status),
            6 => self.restart_wave(),
            _ => self.overlap(&status),
        }
    }

    /// Kills the primary, and restarts every second node and lender during the promotion.
    fn restart_wave(&mut self) -> Result<()> {
        let (primary, wave) = (self.stage.cluster.primary()?, self.stage.disk_holders().step_by(2));
        [primary].into_iter().chain(wave.clone()).try_for_each(|index| self.kill(index).map(drop))?;
        wave.into_iter().try_for_each(|index| self.stage.revive(index))?;
        self.pause(LEASE / 3);
        self.stage.revive(primary)
    }

    /// A round of the one kind.
    pub fn round_of_turning_back(&mut self) -> Result<()> {
        let status = self.stage.settle()?;
        self.turn_back(&status)
    }

    fn overlap(&mut self, status: &ClusterStatus) -> Result<()> {
        let (primary, mut may_spoil_master, mut undos) = (self.stage.cluster.primary()?, true, Vec::new());
        self.pause(Duration::from_millis(500));
        let extents = self.stage.cluster.dump()?;
        for _ in 0..2 {
            let index = self.rng.random_range(0..self.stage.disk_holders().end);
            self.copy_aside(index)?;
        }
        self.move_a_clock()?;
        let mut victims: Vec<_> = self.stage.everyone().filter(|&index| index != primary).collect();
        victims.shuffle(&mut self.rng);
        victims.insert(self.rng.random_range(0..4), primary);
        for &index in &victims[..self.rng.random_range(1..=4)] {
            let is_master = self.stage.masters().contains(&index);
            let may_spoil = is_master && may_spoil_master || self.stage.disk_holders().contains(&index);
            match self.rng.random_range(0..24) {
                0..5 => undos.push(self.freeze(index)?),
                5..8 => undos.push(self.partition(index)?),
                8..10 => undos.push(self.split(primary, index)?),
                10..14 if may_spoil => {
                    may_spoil_master &= !is_master;
                    undos.push(self.spoil(index, status)?);
                }
                14 => undos.extend(self.kill_everything()?),
                15 => self.hand_over()?,
                16..18 if self.stage.disk_holders().contains(&index) => self.rot(index, status, &extents)?,
                18..20 => {
                    self.note("slow the links to", index)?;
                    self.stage.network.set_slow(index, true);
                    undos.push(Undo::Hasten(index));
                }
                _ => undos.push(self.kill(index)?),
            }
            self.pause(Duration::from_millis(300));
        }
        if self.rng.random() {
            self.spoil_local_cache()?;
        }
        let longest = if self.rng.random_ratio(1, 4) { 2 * LEASE } else { LEASE / 3 };
        self.pause(longest);
        undos.shuffle(&mut self.rng);
        let gap = Duration::from_millis(600) / undos.len().max(1) as u32;
        for undo in undos {
            match undo {
                Undo::Revive(index) => self.stage.revive(index)?,
                Undo::Heal(pairs) => self.stage.network.heal(&pairs),
                Undo::Hasten(index) => self.stage.network.set_slow(index, false),
            }
            self.pause(gap);
        }
        Ok(())
    }

    fn pause(&mut self, longest: Duration) {
        thread::sleep(longest.mul_f64(self.rng.random()));
    }

    fn note(&mut self, verb: &str, index: usize) -> Result<()> {
        self.recorder.record(&Event::Fault { at: now(), what: format!("{verb} {}", self.stage.process(index).name) })
    }

    fn kill(&mut self, index: usize) -> Result<Undo> {
        self.note("kill", index)?;
        self.stage.check_alive()?;
        self.stage.process(index).kill();
        Ok(Undo::Revive(index))
    }

    fn freeze(&mut self, index: usize) -> Result<Undo> {
        self.note("freeze", index)?;
        self.stage.process(index).freeze();
        Ok(Undo::Revive(index))
    }

    fn kill_everything(&mut self) -> Result<Vec<Undo>> {
        self.recorder.record(&Event::Fault { at: now(), what: "kill every master and node".into() })?;
        self.stage.check_alive()?;
        self.stage.cluster.kill_all();
        Ok((0..self.stage.cluster.processes().count()).map(Undo::Revive).collect())
    }

    /// Cuts a process off from all the others or from some, in one direction or both.
    fn partition(&mut self, index: usize) -> Result<Undo> {
        let (direction, from_all) = (self.rng.random_range(0..3), self.rng.random());
        let others = self.stage.everyone().filter(|&other| other != index && (from_all || self.rng.random()));
        let others: Vec<_> = others.collect();
        let outbound = others.iter().map(|&other| (index, other)).filter(|_| direction != 0);
        let inbound = others.iter().map(|&other| (other, index)).filter(|_| direction != 1);
        let pairs: Vec<_> = outbound.chain(inbound).collect();
        let names: Vec<_> = others.iter().map(|&other| self.stage.process(other).name.clone()).collect();
        self.note(&format!("cut {} {}", names.join(","), ["to", "from", "to and from"][direction]), index)?;
        self.stage.network.cut(&pairs);
        Ok(Undo::Heal(pairs))
    }

    /// Leaves the primary with a worker and one more process, so that a client goes on asking it as it is deposed.
    fn split(&mut self, primary: usize, index: usize) -> Result<Undo> {
        let worker = self.stage.everyone().end - 1;
        let side = [primary, worker, if self.stage.masters().contains(&index) { primary } else { index }];
        let others = self.stage.everyone().filter(|other| !side.contains(other));
        let pairs: Vec<_> = others.flat_map(|other| side.map(|own| [(own, other), (other, own)])).flatten().collect();
        let names = side.map(|own| self.stage.process(own).name.clone());
        self.note(&format!("split off {} and {} with", names[1], names[2]), primary)?;
        self.stage.network.cut(&pairs);
        // Long enough for the others to elect a primary and change some keys.
        thread::sleep(LEASE / 2);
        Ok(Undo::Heal(pairs))
    }

    /// Inverts a byte in every fourth extent of a disk that is in use.
    fn rot(&mut self, index: usize, status: &ClusterStatus, extents: &[StoredExtent]) -> Result<()> {
        let Some(namespace) = self.stage.namespace(index, status) else { return Ok(()) };
        self.note("rot", index)?;
        let process = self.stage.process(index);
        // Frozen, so that the loss happens at one instant.
        process.freeze();
        for extent in extents.iter().filter(|extent| extent.namespace == namespace).step_by(4) {
            damage(&process.data, extent.offset, 1)?;
        }
        self.recorder.record(&Event::DiskLost { at: now(), namespace, since: 0 })?;
        process.wake();
        Ok(())
    }

    /// Deletes, cuts short or damages each file of the workers' local cache, while they use it.
    fn spoil_local_cache(&mut self) -> Result<()> {
        self.recorder.record(&Event::Fault { at: now(), what: "spoil the local cache".into() })?;
        for entry in fs::read_dir(self.stage.cluster.dir().join(LOCAL_CACHE)).into_iter().flatten() {
            let path = entry?.path();
            // The workers replace its files as they go.
            let Ok(file) = fs::OpenOptions::new().write(true).open(&path) else { continue };
            let at = self.rng.random_range(0..=file.metadata()?.len());
            match self.rng.random_range(0..3) {
                0 => drop(fs::remove_file(path)),
                1 => file.set_len(at)?,
                _ => (at % 9973..at).step_by(9973).try_for_each(|at| file.write_all_at(&[self.rng.random()], at))?,
            }
        }
        Ok(())
    }

    /// A node runs on a new file until its real disk is dormant, and then has that back. Only the new file is lost.
    fn take_a_disk_away(&mut self, status: &ClusterStatus) -> Result<()> {
        let index = self.stage.masters().end + self.rng.random_range(0..self.stage.cluster.nodes.len());
        let Some(real) = self.stage.namespace(index, status) else { return Ok(()) };
        self.note("take away the disk of", index)?;
        let path = self.stage.process(index).data.clone();
        let away = path.with_extension("away");
        self.stage.process(index).kill();
        fs::rename(&path, &away)?;
        self.stage.revive(index)?;
        let is_in_service = |status: &ClusterStatus| {
            status.namespaces.iter().any(|it| it.id == real && it.state != NamespaceState::Dormant)
        };
        self.stage.cluster.wait_for("its lease to end", |status| !is_in_service(status))?;
        let status = self.stage.settle()?;
        self.pause(LEASE / 2);

        self.stage.process(index).kill();
        if let Some(namespace) = self.stage.namespace(index, &status) {
            self.recorder.record(&Event::DiskLost { at: now(), namespace, since: 0 })?;
            self.stage.wiped.insert(namespace);
        }
        fs::rename(&away, &path)?;
        self.stage.revive(index)
    }

    /// Only one master's, since two wrong clocks may expire objects early. It is never set behind the true time, at which
    /// the certificates begin.
    fn move_a_clock(&mut self) -> Result<()> {
        let (index, ahead) = (self.rng.random_range(self.stage.masters()), self.rng.random_range(0..600));
        let index = *self.wrong_clock.get_or_insert(index);
        let file = clock_file(self.stage.process(index));
        if file.exists() && self.stage.masters().len() > 1 {
            self.note(&format!("set {ahead} s ahead the clock of"), index)?;
            let new = file.with_extension("new");
            fs::write(&new, format!("+{ahead}"))?;
            fs::rename(new, file)?;
        }
        Ok(())
    }

    fn copy_path(&mut self, index: usize) -> PathBuf {
        self.stage.process(index).data.with_extension("old")
    }

    fn copy_aside(&mut self, index: usize) -> Result<()> {
        let path = self.copy_path(index);
        self.copied.insert(index, now());
        let process = self.stage.process(index);
        process.freeze();
        process.save_copy(&path)?;
        process.wake();
        Ok(())
    }

    /// Kills a process, and replaces its data with an older copy or with nothing.
    fn spoil(&mut self, index: usize, status: &ClusterStatus) -> Result<Undo> {
        let since = self.copied.get(&index).copied().filter(|_| self.rng.random_ratio(2, 3));
        self.note(if since.is_some() { "roll back" } else { "wipe" }, index)?;
        self.stage.check_alive()?;
        self.stage.process(index).kill();
        if let Some(namespace) = self.stage.namespace(index, status) {
            self.recorder.record(&Event::DiskLost { at: now(), namespace, since: since.unwrap_or(0) })?;
            if since.is_none() {
                self.stage.wiped.insert(namespace);
                self.copied.remove(&index);
            }
        }
        let path = self.copy_path(index);
        let process = self.stage.process(index);
        if since.is_some() { process.restore_copy(&path) } else { process.wipe() }?;
        Ok(Undo::Revive(index))
    }

    /// Without a primary it fails, which is no violation.
    fn hand_over(&mut self) -> Result<()> {
        self.recorder.record(&Event::Fault { at: now(), what: "hand over".into() })?;
        let _ = self.stage.cluster.admin()?.request(AdminRequest::HandOver(None), ADMIN_TIMEOUT);
        Ok(())
    }
}
