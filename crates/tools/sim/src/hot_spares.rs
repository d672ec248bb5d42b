//! A disk whose objects have spares is killed. While its lease lasts, a lowered quota asks for the spares' room.

use std::time::Duration;

use kvkeep_protocol::probe::{self, Guard};

use crate::{
    Plan, Violation,
    world::{HostId, World},
};

const STEP: Duration = Duration::from_millis(100);

/// `None` if no disk of that kind came to shed an object to a node.
pub fn run_hot_spares(seed: u64, is_lent: bool, broken: &[Guard]) -> Option<Option<Violation>> {
    probe::set_broken(broken);
    let mut world = World::new(Plan {
        nodes: 4,
        disks_per_node: 1,
        clients: 4,
        lender: is_lent,
        roomy: false,
        removes: false,
        keys: 16,
        disk_bytes: 1 << 20,
        max_object_bytes: 20_000,
        call_gap: Duration::from_millis(10),
        lease: 100 * STEP,
        writes_for: 20 * STEP,
        faults: Vec::new(),
        ..Plan::from_seed(seed)
    });
    world.boot();
    world.run_for(world.plan.writes_for);
    let relieved = (0..60).find_map(|_| {
        world.run_for(STEP);
        world.relieved_host(is_lent)
    });
    if let Some(host) = relieved {
        world.oracle.upset(world.plan.lease);
        world.kill(host, false);
        world.run_for(15 * STEP);
        world.client_hosts().take(2).for_each(|client| world.set_quota(client, 4096));
        world.run_for(10 * STEP);
    }
    probe::set_broken(&[]);
    probe::take_reached();
    (relieved.is_some() || world.oracle.violation.is_some()).then_some(world.oracle.violation)
}

impl World {
    fn relieved_host(&self, is_lent: bool) -> Option<HostId> {
        let catalog = &self.oracle.catalog;
        let copies = catalog.extras().flat_map(|(name, _)| catalog.copies(name));
        let originals = copies.filter(|&slot| !catalog.is_extra(slot) && catalog.record(slot).copies_asked() == 1);
        let mut disks = originals.map(|slot| &catalog.namespace(catalog.namespace_of(slot)).mounted);
        let disk = disks.find(|disk| disk.owner.is_some() == is_lent)?;
        self.live_disks().into_iter().find(|it| it.1 == disk.id).map(|it| it.0)
    }
}
