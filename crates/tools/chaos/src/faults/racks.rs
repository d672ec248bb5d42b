//! A whole rack is killed, frozen or cut off, with its masters, nodes and workers.

use std::{thread, time::Instant};

use anyhow::{Result, ensure};
use kvkeep::{Client, Config, Status};
use kvkeep_cluster::PATIENCE;
use rand::{Rng, seq::SliceRandom};

use super::Faults;
use crate::{
    history::{Event, now},
    stage::LEASE,
};

impl Faults<'_> {
    /// With three racks or more, the others must go on saving and removing meanwhile.
    pub(super) fn lose_a_rack(&mut self) -> Result<()> {
        let racks = self.stage.cluster.spec.racks;
        let rack = self.rng.random_range(0..racks);
        let (mut inside, outside): (Vec<_>, Vec<_>) =
            self.stage.everyone().partition(|&index| self.stage.nth_of_its_kind(index) % racks == rack);
        let how = self.rng.random_range(0..3);
        let what = format!("{} rack-{rack}", ["kill", "freeze", "cut off"][how]);
        self.recorder.record(&Event::Fault { at: now(), what })?;
        self.stage.check_alive()?;
        let both_ways = |own| outside.iter().flat_map(move |&other| [(own, other), (other, own)]);
        let uplink = Vec::from_iter(inside.iter().copied().flat_map(both_ways));
        if how == 2 {
            self.stage.network.cut(&uplink);
        } else {
            // So that none sees another die.
            inside.iter().for_each(|&index| self.stage.process(index).freeze());
            inside.iter().filter(|_| how == 0).for_each(|&index| self.stage.process(index).kill());
        }
        self.pause(2 * LEASE);
        let masters = self.stage.masters();
        if racks >= 3 && 2 * inside.iter().filter(|index| masters.contains(index)).count() < masters.len() {
            self.save_and_remove()?;
        }
        self.stage.network.heal(&uplink);
        inside.shuffle(&mut self.rng);
        inside.into_iter().try_for_each(|index| self.stage.revive(index))
    }

    /// Of a key that no history has.
    fn save_and_remove(&mut self) -> Result<()> {
        let cluster = &self.stage.cluster;
        let config = Config::from_list(cluster.masters_flag().parse()?, &cluster.spec.tenants[0]);
        let client = Client::new(Config { credentials: cluster.credentials(), ..config })?;
        let (began, key) = (Instant::now(), "while a rack is away");
        while client.put(key, b"value")?.status == Status::Unavailable || client.remove(key)?.status != Status::Removed
        {
            ensure!(began.elapsed() < PATIENCE, "nothing can be saved and removed while one rack is away");
            thread::sleep(LEASE / 20);
        }
        Ok(())
    }
}
