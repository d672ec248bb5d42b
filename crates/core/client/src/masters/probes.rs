//! Gets each probe answered by one of a group's masters, and knows whether the group is worth waiting for.
//!
//! Lateness is counted from another group's answer to the same prompt. So a client that was paused, or is far from all the
//! groups, blames none. A group that is late is still sent probes, but no choice waits for it until one is answered in time.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{ConnectionId, RequestId, Time};

use crate::CallId;

/// Half of what a load has to spare. A client waits this long once, when a group stops answering.
pub(crate) const PATIENCE: Duration = Duration::from_millis(50);
/// For one master. This bounds what a client remembers while no group answers.
const MAX_OWED: usize = 1024;

#[derive(Default)]
pub(super) struct Probes {
    /// A master answers every probe, so each stays until it has, even if its call has ended.
    owed: BTreeMap<ConnectionId, BTreeMap<RequestId, Sent>>,
    /// When the group is late, unless it answers first.
    late_at: Option<Time>,
    has_answered: bool,
}

struct Sent {
    call: CallId,
    late_at: Option<Time>,
}

impl Probes {
    /// Takes the first of these masters that is not late with a probe, and returns it.
    pub fn send(&mut self, now: Time, id: RequestId, call: CallId, masters: &[ConnectionId]) -> Option<ConnectionId> {
        let is_behind = |owed: &BTreeMap<_, Sent>| {
            owed.len() >= MAX_OWED || owed.values().find_map(|sent| sent.late_at).is_some_and(|at| at <= now)
        };
        let Some(&master) = masters.iter().find(|master| !self.owed.get(master).is_some_and(is_behind)) else {
            // A group that has yet to answer may only be a handshake behind the others.
            if self.has_answered {
                self.late_at = Some(now);
            }
            return None;
        };
        self.owed.entry(master).or_default().insert(id, Sent { call, late_at: None });
        Some(master)
    }

    pub fn owes(&self, id: RequestId) -> bool {
        self.owed.values().any(|owed| owed.contains_key(&id))
    }

    /// Another group has answered for the same prompt. Without `id`, this one could not be asked.
    pub fn overtaken(&mut self, now: Time, id: Option<RequestId>) {
        let sent = id.and_then(|id| self.owed.values_mut().find_map(|owed| owed.get_mut(&id)));
        for late_at in sent.map(|sent| &mut sent.late_at).into_iter().chain([&mut self.late_at]) {
            late_at.get_or_insert(now + PATIENCE);
        }
    }

    pub fn late_at(&self) -> Option<Time> {
        self.late_at
    }

    /// Gives the call, if `id` is a probe's.
    pub fn replied(&mut self, now: Time, from: ConnectionId, id: RequestId) -> Option<CallId> {
        let sent = self.owed.get_mut(&from)?.remove(&id)?;
        self.has_answered = true;
        self.late_at.take_if(|_| sent.late_at.is_none_or(|at| now < at));
        Some(sent.call)
    }

    pub fn closed(&mut self, master: ConnectionId) {
        self.owed.remove(&master);
    }
}
