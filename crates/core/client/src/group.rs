//! What a client keeps for one group: a whole cluster, with its own masters and nodes.

use std::collections::BTreeMap;

use kvkeep_protocol::{ClusterId, ConnectionId, ExtentGeneration, NamespaceId, Time, objects::Request};

use crate::{
    CallError, Effect, chain_ends::ChainEnds, choice::Preference, masters::Masters, matches::Matches,
    renewals::Renewals, tally::Tally, timing::earliest,
};

#[derive(Default)]
pub(crate) struct Group {
    /// The settings list it, and it is neither pending nor retired. The first group always counts as live.
    pub is_live: bool,
    /// The last that a master has named.
    pub cluster: Option<ClusterId>,
    pub masters: Masters,
    pub matches: Matches,
    pub chain_ends: ChainEnds,
    pub tally: Tally,
    pub renewals: Renewals,
    pub own_disk: Option<NamespaceId>,
    pub former_disk: Option<NamespaceId>,
    /// No master has let the client in.
    pub refusal: Option<CallError>,
    /// Masters that may yet join another cluster, each with the purge that it has told of before naming its own.
    pub empty_masters: BTreeMap<ConnectionId, Option<ExtentGeneration>>,
    pub is_disputed: bool,
    /// Its primary was last told of some disk that the client can't reach.
    pub has_unreachable: bool,
}

impl Group {
    pub fn new(salt: [u8; 32]) -> Self {
        Self { is_live: true, masters: Masters::new(salt), ..Self::default() }
    }

    pub fn preference(&self, now: Time) -> Preference {
        match (self.tally.is_failing_saves(now), self.own_disk) {
            (true, _) => Preference::Failing,
            (_, Some(_)) => Preference::Lent,
            _ => Preference::Plain,
        }
    }

    /// A report waits for a primary, so that what a failover cost is not lost with it.
    pub fn wake_at(&self) -> Option<Time> {
        let tell_at = earliest([self.tally.report_at(), self.tally.key_space_at()]);
        earliest([self.masters.wake_at(), self.renewals.wake_at(), tell_at.filter(|_| self.masters.has_primary())])
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<Effect>) {
        if !self.masters.has_primary() {
            return;
        }
        if self.tally.report_at().is_some_and(|at| at <= now) {
            self.report(out);
        }
        if let Some(request) = self.tally.take_key_space(now) {
            self.masters.tell(request, out);
        }
    }

    pub fn report(&mut self, out: &mut Vec<Effect>) {
        if let Some(outcomes) = self.tally.take_report() {
            self.masters.tell(Request::Report(Box::new(outcomes)), out);
        }
    }
}
