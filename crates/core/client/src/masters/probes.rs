//! Gets each probe answered by one of a group's masters, and knows whether the group is worth waiting for.
//!
//! Lateness is counted from another group's answer to the same prompt. So a client that was paused, or is far from all the
//! groups, blames none. A group that is late is still sent probes, but is hardly awaited until one is answered in time.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{ConnectionId, RequestId, Time};

use crate::CallId;

/// Half of what a load has to spare. A client waits this long once, when a group stops answering.
pub(crate) const PATIENCE: Duration = Duration::from_millis(50);
/// A wait that no load notices. A late group gets this much if it is asked through a master that owes nothing.
pub(crate) const LEAST_PATIENCE: Duration = Duration::from_millis(3);
/// After this long another master is asked too, so that one frozen master does not leave its group out.
const MASTER_PATIENCE: Duration = Duration::from_millis(20);
/// For one master. This bounds what a client remembers while no group answers.
const MAX_OWED: usize = 1024;

#[derive(Default)]
pub(super) struct Probes {
    /// A master answers every probe, so each stays until it has, even if its call has ended.
    owed: BTreeMap<ConnectionId, BTreeMap<RequestId, Sent>>,
    /// When the group is late, unless it answers first.
    late_at: Option<Time>,
    /// It was late, and has yet to answer in time.
    is_on_trial: bool,
    has_answered: bool,
}

struct Sent {
    call: CallId,
    /// When another group answered.
    overtaken: Option<Time>,
}

impl Probes {
    /// Picks one of these masters, the earlier the better, and returns it. A second probe for a call needs one that is not slow.
    pub fn send(
        &mut self,
        now: Time,
        (id, call): (RequestId, CallId),
        masters: &[ConnectionId],
        is_second: bool,
    ) -> Option<ConnectionId> {
        let within = |patience| masters.iter().copied().find(|&master| !self.is_behind(master, now, patience));
        let Some(master) = within(MASTER_PATIENCE).or_else(|| within(PATIENCE).filter(|_| !is_second)) else {
            // A group that has yet to answer may only be a handshake behind the others.
            if self.has_answered && !is_second {
                self.late_at = Some(now);
            }
            return None;
        };
        let owed = self.owed.entry(master).or_default();
        self.is_on_trial |= self.late_at.take_if(|at| *at <= now && owed.is_empty()).is_some();
        owed.insert(id, Sent { call, overtaken: None });
        Some(master)
    }

    fn is_behind(&self, master: ConnectionId, now: Time, patience: Duration) -> bool {
        let Some(owed) = self.owed.get(&master) else { return false };
        owed.len() >= MAX_OWED || owed.values().find_map(|sent| sent.overtaken).is_some_and(|at| at + patience <= now)
    }

    /// `None` once it is answered, or its connection has closed. Otherwise, when to ask a second master, if that is known.
    pub fn owed(&self, id: RequestId) -> Option<Option<Time>> {
        let sent = self.owed.values().find_map(|owed| owed.get(&id))?;
        Some(sent.overtaken.map(|at| at + MASTER_PATIENCE))
    }

    /// Another group has answered for the same prompt. Without `id`, this one could not be asked.
    pub fn overtaken(&mut self, now: Time, id: Option<RequestId>) {
        if let Some(sent) = id.and_then(|id| self.owed.values_mut().find_map(|owed| owed.get_mut(&id))) {
            sent.overtaken.get_or_insert(now);
        }
        self.late_at.get_or_insert(now + if self.is_on_trial { LEAST_PATIENCE } else { PATIENCE });
    }

    pub fn late_at(&self) -> Option<Time> {
        self.late_at
    }

    /// Gives the call, if `id` is a probe's.
    pub fn replied(&mut self, now: Time, from: ConnectionId, id: RequestId) -> Option<CallId> {
        let sent = self.owed.get_mut(&from)?.remove(&id)?;
        self.has_answered = true;
        if sent.overtaken.is_none_or(|at| now < at + PATIENCE) {
            (self.late_at, self.is_on_trial) = (None, false);
        }
        Some(sent.call)
    }

    pub fn closed(&mut self, master: ConnectionId) {
        self.owed.remove(&master);
    }
}
