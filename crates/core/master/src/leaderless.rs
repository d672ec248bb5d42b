//! Whether the masters that are out of reach may still be running. A lone master can't tell dead from cut off, so it
//! goes by the nodes.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{ConnectionId, NamespaceId, Time};

/// A node says so with each heartbeat.
const BELIEVED_FOR: Duration = Duration::from_secs(2);

/// The nodes' disks that have said that they know no primary, with where and when.
#[derive(Default)]
pub(crate) struct Leaderless(BTreeMap<NamespaceId, (ConnectionId, Time)>);

impl Leaderless {
    pub fn heard(&mut self, now: Time, connection: ConnectionId, disk: NamespaceId) {
        self.0.insert(disk, (connection, now));
    }

    pub fn tick(&mut self, now: Time) {
        self.0.retain(|_, &mut (_, said)| now - said < BELIEVED_FOR);
    }

    /// `nodes` are the connections of all nodes. Gives the reason to think that a second cluster may be running.
    pub fn rule_out_rival(&self, catalog: &Catalog, nodes: impl Iterator<Item = ConnectionId>) -> Result<(), String> {
        let led = nodes.filter(|&node| !self.0.values().any(|&(said_on, _)| said_on == node)).count();
        if led > 0 {
            return Err(format!("{led} nodes within reach may still have a primary"));
        }
        let disks = catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
        let (heard, unheard): (Vec<_>, Vec<_>) = disks
            .filter(|disk| disk.owner.is_none() && !disk.is_dormant())
            .partition(|disk| self.0.contains_key(&disk.id));
        if !unheard.is_empty() && heard.len() <= unheard.len() {
            return Err(format!(
                "only {} of the nodes' {} disks are within reach",
                heard.len(),
                heard.len() + unheard.len()
            ));
        }
        Ok(())
    }
}
