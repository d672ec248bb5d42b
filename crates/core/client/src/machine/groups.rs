//! What the machine hears from each group's masters, and tells them of their nodes.

use kvkeep_protocol::{
    Address, ConnectionId, NamespaceId, Time,
    control::{Announce, FromMaster},
    objects::{Probed, Reply, Request},
};

use super::{
    Active, Machine,
    work::{Stop, Work},
};
use crate::{CallError, CallId, Cause, Effect, choice::Offer, group::Group};

impl Machine {
    /// Says of each line of the settings whether its group is live, which means neither pending nor retired.
    pub fn set_groups(&mut self, now: Time, live: impl IntoIterator<Item = bool>) {
        self.process.now = now;
        for (number, is_live) in live.into_iter().enumerate().skip(1) {
            self.group(number).is_live = is_live;
        }
        self.disks.retain(|_, &mut group| self.groups[group].is_live);
        for call in self.all_calls() {
            match self.calls[&call].work {
                Work::InGroup { group, .. } if !self.groups[group].is_live => {
                    self.give_up(call, Some(Cause::NoGroup), None)
                }
                _ => self.advance(call),
            }
        }
    }

    pub fn live_groups(&self) -> impl Iterator<Item = usize> {
        (0..self.groups.len()).filter(|&number| self.groups[number].is_live)
    }

    /// A group that the settings have yet to list is not live.
    pub(super) fn group(&mut self, number: usize) -> &mut Group {
        while self.groups.len() <= number {
            let mut salt = [0; 32];
            (self.process.fill_random)(&mut salt);
            let mut group = Group { is_live: false, ..Group::new(salt) };
            if let Some(key_space) = self.groups[0].tally.key_space() {
                group.tally.set_key_space(self.process.now, key_space.clone());
            }
            self.groups.push(group);
        }
        &mut self.groups[number]
    }

    fn all_calls(&self) -> Vec<CallId> {
        self.calls.keys().copied().collect()
    }

    /// A connection to one of this group's masters has opened. One that is not named so is the first group's.
    pub fn connected(&mut self, connection: ConnectionId, group: usize) {
        self.group(group);
        self.connections.extend((group > 0).then_some((connection, group)));
    }

    /// A connection to a master has closed.
    pub fn closed(&mut self, now: Time, connection: ConnectionId) {
        self.process.now = now;
        let group = &mut self.groups[self.connections.remove(&connection).unwrap_or(0)];
        group.empty_masters.remove(&connection);
        group.masters.closed(now, connection, &mut self.process.effects);
        self.advance_searches();
    }

    /// A search sends its own probes, so it must hear of each master that comes or goes.
    fn advance_searches(&mut self) {
        let searches = self.calls.iter().filter(|(_, active)| matches!(active.work, Work::Search(_)));
        Vec::from_iter(searches.map(|(&call, _)| call)).into_iter().for_each(|call| self.advance(call));
    }

    /// While a group has no cluster that the client may use, that is why a call runs out of time there.
    pub fn set_disputed(&mut self, group: usize, is_disputed: bool) {
        self.group(group).is_disputed = is_disputed;
    }

    /// None of a group's masters has let the client in. Until one does, every call that needs the group fails with this error.
    pub fn turned_away(&mut self, now: Time, group: usize, error: CallError) {
        self.process.now = now;
        if self.group(group).masters.is_connected() {
            return;
        }
        self.groups[group].refusal = Some(error);
        for call in self.all_calls() {
            if let Some(error) = self.calls[&call].work.refusal(&self.groups) {
                self.give_up(call, None, Some(error));
            }
        }
        self.advance_searches();
    }

    /// The nodes of a cluster that has been replaced may still serve what it held.
    pub(super) fn end_if_foreign(&mut self, call: CallId) {
        if let Some(&Active { work: Work::InGroup { group, cluster: Some(its_own), .. }, .. }) = self.calls.get(&call)
            && self.groups[group].cluster.is_some_and(|ours| ours != its_own)
        {
            self.give_up(call, Some(Cause::OtherCluster), None);
        }
    }

    pub fn received(&mut self, now: Time, connection: ConnectionId, message: FromMaster) {
        self.process.now = now;
        let number = self.connections.get(&connection).copied().unwrap_or(0);
        let group = &mut self.groups[number];
        group.refusal = None;
        match message {
            FromMaster::Announce(announce) => self.announced(number, connection, announce),
            FromMaster::Reply(_, Reply::Away(disks)) => self.process.transfers.nodes.stop_trying(&disks),
            FromMaster::Reply(_, Reply::Calm) => group.masters.calmed(),
            FromMaster::Reply(sending, reply) => {
                if let Reply::Probed(Probed { capacity, recent_writes, .. }) = reply {
                    let preference = group.preference(now);
                    self.process
                        .choices
                        .heard(now, Offer { group: number, held: 0, capacity, recent_writes, preference });
                }
                let Some(answered) = group.masters.replied(now, connection, sending, reply) else { return };
                let call = answered.call;
                if call == crate::renewals::NO_CALL {
                    return group.renewals.replied(now, answered.reply, &mut self.process.to_wake);
                }
                let Some(active) = self.calls.get_mut(&call) else { return };
                match active.work.replied(&mut self.process, &mut self.groups, number, answered) {
                    Ok(()) => self.advance(call),
                    Err(Stop::Unsupported) => self.give_up(call, Some(Cause::Unsupported), None),
                    Err(Stop::Error(error)) => self.give_up(call, None, Some(error)),
                }
            }
            FromMaster::Purged(purge) => match group.empty_masters.get_mut(&connection) {
                Some(held_back) => *held_back = Some(purge),
                None => {
                    self.process.removals += 1;
                    self.process.effects.push(Effect::PurgeLocalCache(group.cluster, purge));
                }
            },
            FromMaster::TryToReach(disk, node) => {
                self.disks.extend((number > 0).then_some((disk, number)));
                self.process.transfers.nodes.try_to_reach(disk, &node);
                self.process.effects.push(Effect::Ping(node));
            }
            FromMaster::Node(..) | FromMaster::Admin(..) => {}
        }
    }

    fn announced(&mut self, number: usize, connection: ConnectionId, announce: Announce) {
        if announce.cluster.is_some() && announce.cluster != self.groups[number].cluster {
            self.groups[number].cluster = announce.cluster;
            self.all_calls().into_iter().for_each(|call| self.end_if_foreign(call));
        }
        let (group, effects) = (&mut self.groups[number], &mut self.process.effects);
        let held_back = match announce.cluster {
            Some(_) => group.empty_masters.remove(&connection).flatten(),
            None => group.empty_masters.entry(connection).or_default().and(None),
        };
        let purges = held_back.into_iter().chain(announce.purged).inspect(|_| self.process.removals += 1);
        effects.extend(purges.map(|purge| Effect::PurgeLocalCache(group.cluster, purge)));
        group.masters.announced(self.process.now, connection, announce, effects);
        self.advance_searches();
    }

    /// Call it before the effects are taken.
    pub(super) fn note_groups_of_disks(&mut self) {
        for effect in self.process.effects.iter().filter(|_| self.groups.len() > 1) {
            if let Effect::Start(job) = effect
                && let Some(&Active { work: Work::InGroup { group: group @ 1.., .. }, .. }) = self.calls.get(&job.call)
            {
                self.disks.extend(job.begin.request.namespace().map(|disk| (disk, group)));
            }
        }
    }

    pub(super) fn report_reached(&mut self, disk: NamespaceId, node: &Address) {
        let group = &mut self.groups[self.disks.get(&disk).copied().unwrap_or(0)];
        group.masters.tell(Request::Reached(disk, node.clone()), &mut self.process.effects);
    }

    /// Each primary hears only of its own disks. It would say of another group's that they are gone.
    pub(super) fn report_unreachable(&mut self, disks: &[(NamespaceId, Address)]) {
        for (number, group) in self.groups.iter_mut().enumerate() {
            let is_its_own = |(disk, _): &&(_, _)| self.disks.get(disk).copied().unwrap_or(0) == number;
            let its_own = Vec::from_iter(disks.iter().filter(is_its_own).cloned());
            if !std::mem::replace(&mut group.has_unreachable, !its_own.is_empty()) && its_own.is_empty() {
                continue;
            }
            if self.process.transfers.nodes.is_shut_out() {
                group.masters.tell(Request::ShutOut, &mut self.process.effects);
            }
            group.masters.tell(Request::Unreachable(its_own), &mut self.process.effects);
        }
    }
}
