//! Whether the masters that are out of reach may still be running. A lone master can't tell dead from cut off, so it
//! goes by the nodes.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{ConnectionId, NamespaceId, Time};

/// A node says so with each heartbeat.
const BELIEVED_FOR: Duration = Duration::from_secs(2);

/// The disks that have said that they know no primary, with where and when.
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
    pub fn rule_out_led_nodes(&self, nodes: impl Iterator<Item = ConnectionId>) -> Result<(), String> {
        let led = nodes.filter(|&node| !self.0.values().any(|&(said_on, _)| said_on == node)).count();
        if led > 0 {
            return Err(format!("{led} nodes within reach may still have a primary"));
        }
        Ok(())
    }

    pub fn rule_out_absent_disks(&self, catalog: &Catalog) -> Result<(), String> {
        let live = || catalog.namespaces().map(|(_, namespace)| &namespace.mounted).filter(|disk| !disk.is_dormant());
        // Workers come and go, so their disks count only where there are no others.
        let has_nodes = live().any(|disk| disk.owner.is_none());
        let disks = Vec::from_iter(live().filter(|disk| disk.owner.is_none() == has_nodes));
        let heard = disks.iter().filter(|disk| self.0.contains_key(&disk.id)).count();
        if disks.is_empty() {
            return Err("this master's log has no disk in service, and can't tell which are out of reach".into());
        }
        // One disk is all that the other masters would need to confirm puts.
        if heard < disks.len() {
            return Err(format!("only {heard} of the {} disks are within reach and know no primary", disks.len()));
        }
        Ok(())
    }
}
