//! Promotion and stepping down. A master leads only from when its own `Promote` is applied, and tells every connection.

use std::time::Duration;

use kvkeep_catalog::{Catalog, Command, MarkKey, TermCommand};
use kvkeep_consensus::{Config, Consensus};
use kvkeep_protocol::{
    ConnectionId, Epoch, Time,
    control::{Announce, FromMaster, History},
};
use rand::Rng;

use crate::{Master, context::Context, primary::Primary, secrets::derive, serve::lookups::Source};

/// Longer than an election or a change of voters takes, since each change of mind is a message to every client.
const ABSTAIN_AFTER: Duration = Duration::from_millis(500);

pub(crate) enum Role {
    Standby,
    /// Elected, and waiting for its first entry to commit.
    Promoting {
        nonce: u64,
    },
    Primary(Box<Primary>),
}

impl Role {
    /// What lookups may know of the primary, if this is one.
    pub fn source(&mut self) -> Option<Source> {
        if let Self::Primary(primary) = self { Some(primary.source()) } else { None }
    }
}

/// What a master announces before it can serve. The cluster and its members both come from the folder, if that has any.
pub(crate) fn introduction(config: &Config, consensus: &Consensus) -> Announce {
    let status = consensus.status();
    let is_member = |who: &_| status.masters.iter().any(|master| master.address == *who);
    // Workers of 0.5.0 read `left_behind` and `history`.
    let was_recovered = consensus.last_recovery().number > 0 && is_member(&config.me);
    Announce {
        cluster: status.cluster,
        leads: None,
        sender: config.me.clone(),
        left_behind: config.masters.iter().filter(|who| was_recovered && !is_member(who)).cloned().collect(),
        voters: status.masters.iter().filter(|master| master.voter).map(|master| master.address.clone()).collect(),
        masters: status.masters.into_iter().map(|master| master.address).collect(),
        ticket: None,
        abstains: true,
        purged: None,
        history: Some(History { recovery: consensus.last_recovery(), restored_among: None }),
    }
}

impl Master {
    pub(crate) fn as_primary<T>(&mut self, now: Time, act: impl FnOnce(&mut Primary, &mut Context) -> T) -> Option<T> {
        let Role::Primary(primary) = &mut self.role else { return None };
        let (catalog, ranking) = (&*self.lookups.read(), &mut self.ranking);
        let (unix_s, time) = (self.time.unix_s.max(catalog.clock_unix_s()), self.time);
        Some(act(
            primary,
            &mut Context { now, unix_s, time, config: &self.config, catalog, ranking, out: &mut self.out },
        ))
    }

    pub(crate) fn promote(&mut self, now: Time, at_least: Epoch) {
        self.resign(now);
        let nonce = self.out.rng.random();
        self.out.propose(&Command::Term(self.count_of_recoveries()));
        self.out.propose(&Command::Term(TermCommand::Sign(MarkKey(derive(&self.seed, "marks")))));
        self.out.propose(&Command::Term(TermCommand::Promote { nonce, at_least }));
        self.founding_level().into_iter().for_each(|raise| self.out.propose(&Command::Term(raise)));
        self.role = Role::Promoting { nonce };
    }

    /// A new primary's first step, before it gives any object a time to live.
    pub(crate) fn take_over_clock(&mut self, now: Time, catalog: &Catalog) {
        self.clock.take_over(now, catalog);
        self.check_clock(now, catalog);
    }

    pub(crate) fn heard_node_clock(&mut self, now: Time, link: ConnectionId, unix_ms: i64) {
        if let Role::Primary(_) = self.role {
            self.clock.heard_node(now, link, unix_ms);
            self.check_clock(now, &self.lookups.clone().read());
        }
    }

    fn check_clock(&mut self, now: Time, catalog: &Catalog) {
        if let Some(command) = self.clock.check(now, catalog, &self.consensus) {
            self.out.propose(&command);
        }
        self.time = self.clock.read(now, self.wall);
    }

    pub(crate) fn resign(&mut self, now: Time) {
        self.as_primary(now, Primary::resign);
        self.role = Role::Standby;
        self.lookups.update_primary(Source::Abstaining);
        self.news = true;
    }

    pub(crate) fn announce(&mut self, now: Time, has_news: bool) {
        let at_once = if has_news && self.update_announcement(now) {
            self.announcer.begin(now, &self.connections)
        } else {
            Vec::new()
        };
        // A crowd's requests would queue on the link that the fences need, only to be told to wait.
        let is_opening = matches!(&self.role, Role::Primary(primary) if self.is_crowded && primary.is_opening(now));
        let due = if is_opening { Vec::new() } else { self.announcer.take_due(now, has_news) };
        for connection in at_once.into_iter().chain(due) {
            self.out.send(connection, self.announcement_for(connection));
        }
    }

    /// Returns whether it has changed.
    fn update_announcement(&mut self, now: Time) -> bool {
        let is_primary = matches!(self.role, Role::Primary(_));
        let is_slow_standby = !is_primary && self.health.is_slow(now, &self.config.consensus.me);
        let can_serve = self.lookups.can_answer() && self.consensus.is_in_touch() && !is_slow_standby;
        if can_serve {
            self.could_serve_at = now;
        }
        let announce = Announce {
            leads: is_primary.then(|| self.catalog().epoch()),
            abstains: !can_serve && (self.announced.abstains || now - self.could_serve_at >= ABSTAIN_AFTER),
            ..introduction(&self.config.consensus, &self.consensus)
        };
        // It stays so, since each change is a message to every client.
        let is_crowded = is_primary && (self.is_crowded || self.connections.len() > self.config.direct_connections);
        let has_changed = announce != self.announced || is_crowded != self.is_crowded;
        (self.announced, self.is_crowded) = (announce, is_crowded);
        has_changed
    }

    pub(crate) fn announcement_for(&self, connection: ConnectionId) -> FromMaster {
        let (ticket, purged) = (self.is_crowded.then_some(connection), self.last_purge_for(connection));
        FromMaster::Announce(Announce { ticket, purged, ..self.announced.clone() })
    }
}
