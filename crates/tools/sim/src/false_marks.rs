//! Nodes and lenders that claim history which never was. No history is lost in these runs, so the oracle allows no alarm.

use kvkeep_protocol::{
    ConnectionId, Epoch, NamespaceId,
    control::ToMaster,
    mount::{Mark, Mount, NodeMessage},
};
use rand::Rng;

use crate::{Fault, Plan, world::World};

impl Plan {
    /// The same, with a false mark before each true one.
    pub fn with_false_marks(mut self) -> Self {
        self.faults.retain(|fault| ![Fault::LoseHistory, Fault::TurnBack].contains(fault));
        Self { has_false_marks: true, ..self }
    }
}

impl World {
    /// Mounts a disk that no one has heard of, with a true mark's signature and one other part changed.
    pub fn send_false_mark(&mut self, link: ConnectionId, mount: &Mount) {
        let Some(seen) = mount.seen.filter(|_| self.plan.has_false_marks) else { return };
        let seen = match self.rng.random_range(0..2) {
            0 => Mark { epoch: Epoch(seen.epoch.0 + 1000), ..seen },
            _ => Mark { nonce: !seen.nonce, ..seen },
        };
        let mount = Mount { seen: Some(seen), ..mount.clone() };
        let disk = NamespaceId(self.rng.random());
        self.send_up(link, ToMaster::Node(disk, NodeMessage::Mount(mount)));
    }
}
