//! Gets each probe answered by one of a group's masters, and knows whether the group is worth waiting for.
//!
//! A master that is slow with a probe is passed over while another is not. A group is silent once each of its masters has long owed
//! an answer, and no choice waits for it then. That time is counted from another group's answer to the same prompt. So a client
//! that was paused, or is far from all the groups, blames none.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{ConnectionId, KeyDigest, RequestId, Time, control::ToMaster, objects::Request};

use crate::{CallId, Effect, timing::earliest};

/// A client waits this long once, when a whole group stops answering. A busy host pauses a master for less, and a group that is
/// left out may cost a prompt's whole recompute.
pub(crate) const PATIENCE: Duration = Duration::from_millis(300);
/// A wait that no load notices.
pub(crate) const LEAST_PATIENCE: Duration = Duration::from_millis(3);
/// After this long, and the time for the distance, another master is asked too.
const MASTER_PATIENCE: Duration = Duration::from_millis(20);
/// For one master. This bounds what a client remembers while no group answers.
const MAX_OWED: usize = 1024;

#[derive(Default)]
pub(crate) struct Probes {
    /// Those that take probes, in order of preference.
    pub(super) masters: Vec<ConnectionId>,
    /// What an answer may take with no queue on its way.
    pub(super) distance: Duration,
    /// A master answers every probe, so each stays until it has, even if its call has ended.
    owed: BTreeMap<ConnectionId, BTreeMap<RequestId, Sent>>,
    /// When the group counts as silent while it has no master. One that has yet to answer may be a handshake behind the others.
    absent_at: Option<Time>,
    /// It was silent, and has yet to answer in time.
    is_on_trial: bool,
}

struct Sent {
    call: CallId,
    slow_at: Time,
    /// When another group answered.
    overtaken: Option<Time>,
}

impl Probes {
    /// Returns whether a master could be asked. The call's `earlier` probes are unanswered, and another needs a master that is not slow.
    pub(super) fn send(
        &mut self,
        now: Time,
        (id, call): (RequestId, CallId),
        (keys, earlier): (impl FnOnce() -> Vec<KeyDigest>, &[RequestId]),
        out: &mut Vec<Effect>,
    ) -> bool {
        let masters = || self.masters.iter().copied().filter(|&master| self.owed_by(master).len() < MAX_OWED);
        let may_answer = |&master: &_| earlier.is_empty() && self.master_silent_at(master).is_none_or(|at| now < at);
        let master = masters().find(|&master| !self.is_master_slow(master, now));
        let Some(master) = master.or_else(|| masters().find(may_answer)) else { return false };
        let slow_at = now + MASTER_PATIENCE + self.distance;
        self.owed.entry(master).or_default().insert(id, Sent { call, slow_at, overtaken: None });
        out.push(Effect::Send(master, ToMaster::Request(id, Request::Probe(keys()))));
        true
    }

    /// Oldest first.
    fn owed_by(&self, master: ConnectionId) -> impl ExactSizeIterator<Item = &Sent> {
        self.owed.get(&master).map(BTreeMap::values).unwrap_or_default()
    }

    fn is_master_slow(&self, master: ConnectionId, now: Time) -> bool {
        self.owed_by(master).next().is_some_and(|oldest| oldest.slow_at <= now)
    }

    fn master_silent_at(&self, master: ConnectionId) -> Option<Time> {
        self.owed_by(master).find_map(|sent| sent.overtaken).map(|at| at + PATIENCE)
    }

    /// Whether it has no master that is likely to answer soon.
    pub fn is_slow(&self, now: Time) -> bool {
        match &self.masters[..] {
            [] => self.absent_at.is_some_and(|at| at <= now),
            masters => masters.iter().all(|&master| self.is_master_slow(master, now)),
        }
    }

    /// When to ask another master. `None` once the probe is answered, or its connection has closed.
    pub fn slow_at(&self, id: RequestId) -> Option<Time> {
        self.owed.values().find_map(|owed| owed.get(&id)).map(|sent| sent.slow_at)
    }

    /// Another group has answered for the prompt that these probes are of.
    pub fn overtaken(&mut self, now: Time, ids: &[RequestId]) {
        self.absent_at.get_or_insert(now + PATIENCE);
        for owed in self.owed.values_mut() {
            for id in ids {
                owed.get_mut(id).map(|sent| sent.overtaken.get_or_insert(now));
            }
        }
    }

    fn silent_at(&self) -> Option<Time> {
        let each = self.masters.iter().map(|&master| self.master_silent_at(master)).collect::<Option<Vec<_>>>()?;
        each.into_iter().max().or(self.absent_at)
    }

    /// From when a choice that has had another group to choose `since` then no longer waits for this one.
    pub fn late_at(&self, since: Time) -> Option<Time> {
        earliest([self.silent_at(), self.is_on_trial.then_some(since + LEAST_PATIENCE)])
    }

    /// Gives the call, if `id` is a probe's.
    pub(super) fn replied(&mut self, now: Time, from: ConnectionId, id: RequestId) -> Option<CallId> {
        let is_late = self.owed.get(&from)?.get(&id)?.overtaken.is_some_and(|at| at + PATIENCE <= now);
        self.is_on_trial = is_late && (self.is_on_trial || self.is_slow(now));
        self.absent_at = Some(Time::default());
        self.owed.get_mut(&from)?.remove(&id).map(|sent| sent.call)
    }

    pub(super) fn closed(&mut self, master: ConnectionId) {
        self.owed.remove(&master);
    }
}
