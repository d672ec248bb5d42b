//! Every master boots without its volume, and gets it back a little later. They must make no cluster meanwhile.

use std::{mem, time::Duration};

use kvkeep_protocol::probe;

use crate::world::World;

/// Several times what empty masters need to elect one of themselves.
const ABSENCE: Duration = Duration::from_millis(1500);

impl World {
    pub fn lose_volumes_soon(&mut self) {
        let wait = self.up_to(Duration::from_secs(2));
        self.later(wait, World::boot_without_volumes);
    }

    fn boot_without_volumes(&mut self) {
        if !self.stormy {
            return;
        }
        if !self.masters_have_joined() || self.oracle.catalog.blocks() == 0 {
            return self.lose_volumes_soon();
        }
        probe::reached("sim: the masters booted without their volumes");
        self.oracle.upset(self.plan.lease + ABSENCE);
        self.master_hosts().for_each(|host| self.kill(host, true));
        self.clusters.lacks_volumes = true;
        let volumes = mem::take(&mut self.masters);
        self.master_hosts().for_each(|host| self.start(host));
        self.later(ABSENCE, move |world| {
            world.master_hosts().for_each(|host| world.kill(host, false));
            (world.masters, world.clusters.lacks_volumes) = (volumes, false);
            world.master_hosts().for_each(|host| world.start(host));
        });
    }
}
