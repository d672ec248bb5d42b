//! The order in which connections hear of a change in a master's role.
//!
//! Telling thousands at once would hold up the fences that end a promotion's quarantine. So nodes hear at once. When their disks
//! are open, so do the clients that have said they are waiting, and the idle ones at leisure. No call's wait then grows with the idle clients.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{ConnectionId, Principal, Time, objects::WAITING_PERIOD};

/// About a millisecond of system calls.
const BATCH: usize = 128;
/// Between two batches of waiting clients. Idle ones get a batch in each tick.
const WAITING_GAP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Announcer {
    /// The clients that have yet to hear the last change, by whether they are waiting.
    untold_waiting: VecDeque<ConnectionId>,
    untold_idle: BTreeSet<ConnectionId>,
    waiting_until: BTreeMap<ConnectionId, Time>,
    next_batch: Time,
}

impl Announcer {
    /// There is a change to tell. Gives those that hear it at once.
    pub fn begin(&mut self, now: Time, connections: &BTreeMap<ConnectionId, Principal>) -> Vec<ConnectionId> {
        self.waiting_until.retain(|_, until| *until > now);
        self.untold_waiting.clear();
        let (mut at_once, mut idle) = (Vec::new(), Vec::new());
        for (&connection, principal) in connections {
            match principal {
                Principal::Tenant(_) if self.waiting_until.contains_key(&connection) => {
                    self.untold_waiting.push_back(connection);
                }
                Principal::Tenant(_) => idle.push(connection),
                _ => at_once.push(connection),
            }
        }
        self.untold_idle = BTreeSet::from_iter(idle);
        at_once
    }

    pub fn note_waiting(&mut self, now: Time, connection: ConnectionId) {
        self.waiting_until.insert(connection, now + WAITING_PERIOD * 3 / 2);
        if self.untold_idle.remove(&connection) {
            self.untold_waiting.push_back(connection);
        }
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.waiting_until.remove(&connection);
        self.untold_idle.remove(&connection);
    }

    /// The clients to tell now.
    pub fn take_due(&mut self, now: Time, is_tick: bool) -> Vec<ConnectionId> {
        let mut due = Vec::new();
        if now >= self.next_batch && !self.untold_waiting.is_empty() {
            self.next_batch = now + WAITING_GAP;
            due.extend(self.untold_waiting.drain(..BATCH.min(self.untold_waiting.len())));
        }
        if is_tick {
            due.extend(std::iter::from_fn(|| self.untold_idle.pop_first()).take(BATCH));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::TenantId;

    use super::*;

    #[test]
    fn nodes_hear_first_then_waiting_clients_and_every_client_once() {
        let at = |ms| Time(Duration::from_millis(ms));
        let principal = |id| if id % 100 == 0 { Principal::Node } else { Principal::Tenant(TenantId::of("acme")) };
        let connections = BTreeMap::from_iter((0..30_000).map(|id| (ConnectionId(id), principal(id))));
        let [long_ago, before, after] = [29_001, 29_002, 29_003].map(ConnectionId);
        let mut announcer = Announcer::default();
        announcer.note_waiting(at(0), long_ago);
        announcer.note_waiting(at(9_000), before);

        let mut told = announcer.begin(at(10_000), &connections);
        assert_eq!(told, Vec::from_iter((0..300).map(|node| ConnectionId(100 * node))));
        assert_eq!(announcer.take_due(at(10_000), false), [before]);
        announcer.note_waiting(at(10_000), after);
        announcer.note_waiting(at(10_000), before);
        assert_eq!(announcer.take_due(at(10_000), false), []);
        assert_eq!(announcer.take_due(at(10_001), false), [after]);

        told.extend([before, after]);
        for tick in 1..=30_000 / BATCH as u64 {
            let due = announcer.take_due(at(10_000 + 10 * tick), true);
            assert!(due.len() <= BATCH);
            told.extend(due);
        }
        told.sort();
        assert!(told.iter().eq(connections.keys()));
    }
}
