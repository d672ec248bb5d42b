//! A disk's part in a recovery, which only a master of 0.5.0 can make. It stores the latest recovery, and names that to every master that leads before it
//! mounts there. A master whose log lacks it stands down, so it never has this disk as a witness again.

use kvkeep_protocol::{
    ConnectionId,
    control::ToMaster,
    mount::{NodeMessage, Recovery},
};

use crate::{Effect, Node};

impl Node {
    pub fn recovery(&self) -> Recovery {
        self.superblock.recovery
    }

    pub(crate) fn say_if_leaderless(&mut self) {
        if self.session.primary.is_none() && self.stopped.is_none() {
            let (latest, seen) = (self.superblock.recovery, self.superblock.mark);
            let (is_copy, is_unstamped) = (self.is_copy(), self.is_unstamped());
            let word = NodeMessage::Leaderless { latest, seen, is_copy, cluster: self.cluster(), is_unstamped };
            self.tell_every_master(word);
        }
    }

    pub(crate) fn tell_every_master(&mut self, word: NodeMessage) {
        let message = ToMaster::Node(self.namespace(), word);
        self.effects.extend(self.session.finder.masters().map(|(master, _)| Effect::Send(master, message.clone())));
    }

    /// Whether this master may recover the disk. No other may while it has a primary, which could still be asking it to witness.
    pub(crate) fn heeds(&self, connection: ConnectionId) -> bool {
        let announce = self.session.finder.masters().find(|(from, _)| *from == connection);
        self.cluster().is_some()
            && announce.is_some_and(|(_, announce)| announce.cluster == self.cluster())
            && self.session.primary.is_none_or(|(primary, _)| primary == connection)
    }

    /// A disk takes each number once, so no two recoveries have a majority for the same one. The master asks until it is durable.
    pub(crate) fn store_recovery(&mut self, from: ConnectionId, recovery: Recovery) {
        if recovery.number > self.superblock.recovery.number {
            tracing::info!(namespace = %self.namespace(), number = recovery.number, "storing a recovery");
            self.superblock.recovery = recovery;
            if self.session.primary.is_none() {
                self.close();
            }
            let leaders = self.session.finder.masters().filter(|(master, it)| it.leads.is_some() && *master != from);
            for leader in Vec::from_iter(leaders.map(|(master, _)| master)) {
                self.tell_of_recovery(leader);
            }
        }
        self.tell_of_recovery(from);
    }

    pub(crate) fn tell_of_recovery(&mut self, master: ConnectionId) {
        let latest = self.superblock.recovery;
        if latest != Recovery::default() {
            let is_durable = latest == self.flusher.older_recovery;
            let message = NodeMessage::Recovered { latest, is_durable, seen: self.superblock.mark };
            self.effects.push(Effect::Send(master, ToMaster::Node(self.namespace(), message)));
        }
    }

    /// Whether the superblock must be written for a recovery or a move, even if the disk has no fence.
    pub(crate) fn owes_recovery(&self) -> bool {
        let (now, durable) = (&self.superblock, &self.flusher.durable);
        (now.recovery, now.cluster) != (self.flusher.older_recovery, durable.cluster)
            && self.stopped.is_none()
            && !self.is_deleted()
    }
}
