//! Both nodes of a pinned block are killed, and it is saved again with no options, as an engine would.

use std::time::Duration;

use kvkeep_catalog::Name;
use kvkeep_client_core::{Call, PutOptions};
use kvkeep_protocol::probe::{self, Guard};

use crate::{Plan, Violation, world::World};

pub fn run_saved_again(seed: u64, broken: &[Guard]) -> Option<Violation> {
    probe::set_broken(broken);
    let mut world =
        World::new(Plan { nodes: 7, disks_per_node: 1, lender: false, faults: Vec::new(), ..Plan::from_seed(seed) });
    world.stormy = false;
    world.start_all();
    world.run_for(Duration::from_secs(10));
    let (client, key) = (world.client_hosts().start, 1.into());
    let sizes = vec![world.size_of(key)];
    let put = |options| Call::Put {
        keys: vec![key],
        skipped: 0,
        beside: None,
        sizes: sizes.clone(),
        prefix: true,
        options,
        keep: None,
    };
    world.call_and_wait(client, put(PutOptions { copies: 2, pin: true, ..PutOptions::default() }));

    let (catalog, name) = (&world.oracle.catalog, Name { tenant: world.tenant_of(client), key });
    let disks =
        Vec::from_iter(catalog.copies(name).map(|slot| catalog.namespace(catalog.namespace_of(slot)).mounted.id));
    world.oracle.upset(world.plan.lease);
    world.live_disks().into_iter().filter(|it| disks.contains(&it.1)).for_each(|(host, _)| world.kill(host, false));
    world.run_for(Duration::from_secs(2));
    world.call_and_wait(client, put(PutOptions::default()));
    probe::set_broken(&[]);
    probe::take_reached();
    world.oracle.violation
}
