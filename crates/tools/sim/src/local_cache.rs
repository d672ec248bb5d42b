//! The cache that the clients share on their machine, at its worst: it keeps removed and replaced values, answers late,
//! and loses objects in mid-read. Its files are tested with real processes instead.

use kvkeep_client_core::{CallId, chunks};
use kvkeep_protocol::{Identity, probe};
use rand::Rng;

use crate::world::{HostId, World};

impl World {
    pub fn try_local_cache(&mut self, host: HostId, (call, buffer): (CallId, usize), identity: Identity) {
        let delay = self.up_to(self.plan.delay) + self.stall();
        self.step(host, delay, move |world| {
            let client = world.clients.get_mut(&host).expect("it is up");
            let Some((name, began)) = client.wanted_locally(call, buffer) else { return };
            // The final audit is of the nodes' copies.
            let body = world.local_cache.get(&identity.object).filter(|_| world.stormy);
            let sound = body
                .map_or(0, |body| if world.rng.random() { body.len() } else { world.rng.random_range(0..body.len()) });
            for (stored, index) in body.iter().flat_map(|body| &body[..sound]).zip(0..) {
                let range = chunks::range(identity.size, index);
                let mut bytes = vec![0; range.len()];
                kvkeep_codec::decode(stored, &mut bytes).expect("it is as it was encoded");
                client.fill(&mut world.oracle, (call, buffer), identity.object, range.start, &bytes);
            }
            let loaded = body.is_some_and(|body| body.len() == sound);
            if loaded {
                probe::reached("sim: loaded from the local cache");
                // Even a held location must not bring back what its key no longer holds.
                world.oracle.check_hit(name, began, Some(identity.object));
            }
            world.drive_client(host, |machine, now| machine.tried_local_cache(now, call, buffer, loaded));
        });
    }
}
