//! The client's sessions, one to a node, within its share of the process's descriptors.

use std::{collections::HashMap, sync::Arc};

use kvkeep_host::open_file_limit;
use kvkeep_protocol::Address;

use super::Session;
use crate::random;

pub(crate) struct Sessions {
    /// With how many lanes each has dialled beside its first.
    open: HashMap<Address, (Arc<Session>, u8)>,
    lanes: usize,
    descriptors: usize,
    lanes_per_node: usize,
    /// Lanes for the driver to dial, with their numbers.
    pub to_dial: Vec<(Arc<Session>, u8)>,
}

impl Sessions {
    pub fn new(lanes_per_node: usize) -> Self {
        let descriptors = open_file_limit();
        Self { open: HashMap::new(), lanes: 0, descriptors, lanes_per_node, to_dial: Vec::new() }
    }

    /// Opens a session if there is none. Past half of the descriptors, an idle one makes room.
    pub fn to(&mut self, node: &Address) -> Arc<Session> {
        if let Some((session, _)) = self.open.get(node) {
            return session.clone();
        }
        if self.lanes >= self.descriptors / 2 {
            self.close_idle();
        }
        let session = Arc::new(Session::new(node.clone(), u128::from_le_bytes(random::bytes())));
        self.open.insert(node.clone(), (session.clone(), 0));
        self.lanes += 1;
        self.to_dial.push((session.clone(), 0));
        session
    }

    /// Adds the lanes that large objects have earned, up to a quarter of the descriptors. Each of the node's addresses gets as many.
    pub fn widen(&mut self, node: &Address, width: usize) {
        let Some((session, lanes)) = self.open.get_mut(node) else { return };
        let width = width.next_multiple_of(session.address_count()).min(self.lanes_per_node);
        let width = width.try_into().unwrap_or(u8::MAX);
        session.set_width(width);
        while *lanes < width.min(session.earned_lanes()) && self.lanes < self.descriptors / 4 {
            *lanes += 1;
            self.lanes += 1;
            self.to_dial.push((session.clone(), *lanes));
        }
    }

    /// Closes the idle session with the most lanes.
    pub fn close_idle(&mut self) {
        let idle = self.open.values().filter(|(session, _)| session.is_idle()).max_by_key(|(_, lanes)| *lanes);
        if let Some(node) = idle.map(|(session, _)| session.node.clone()) {
            self.close(&node);
        }
    }

    pub fn close(&mut self, node: &Address) {
        if let Some((session, lanes)) = self.open.remove(node) {
            self.lanes -= 1 + usize::from(lanes);
            session.closed.cancel();
        }
    }
}
