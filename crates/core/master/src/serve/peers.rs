//! What a master says to the others, apart from the polls that lookups make on their own threads.

use kvkeep_consensus::PeerMessage;
use kvkeep_health::GiveUp;
use kvkeep_protocol::{
    Address, NamespaceId, Time,
    admin::Busy,
    mount::{Mark, Recovery},
    wire::Wire,
};

use crate::{Effect, Master, role::Role, serve::briefing::Briefing, serve::lookups::Uses};

#[derive(Clone, Debug, Wire)]
#[wire(ignore_unknown)]
pub enum ToPeer {
    Consensus(PeerMessage),
    /// From the primary.
    Briefing(Briefing),
    /// To the primary. A driver may pass it straight to [`Lookups::add_uses`](crate::Lookups::add_uses).
    Uses(Uses),
    /// To the primary.
    Busy(Busy),
    /// Where the sender stands.
    Rack(Option<String>),
    /// Only 0.5.0 sends it, ahead of an order to recover. It is ignored.
    Shown(Recovery, Vec<Mark>),
    /// How many records fit in the sender's memory.
    DefaultRecordLimit(u64),
    /// From the primary: the deputies that every member knows of.
    Deputies(Vec<NamespaceId>),
    /// For what percentage of the last half second the sender was stalled.
    Stalled(u8),
}

impl Master {
    pub fn peer_message(&mut self, now: Time, from: &Address, message: ToPeer) {
        match message {
            ToPeer::Consensus(message) => self.consensus.receive(now, from, message),
            ToPeer::Briefing(briefing) if self.consensus.primary() == Some(from) => briefing.add_to(&mut self.briefed),
            ToPeer::Deputies(agreed) if self.consensus.primary() == Some(from) => self.deputies.agreed = agreed,
            ToPeer::Briefing(_) | ToPeer::Deputies(_) | ToPeer::Shown(..) => {}
            ToPeer::Uses(uses) => self.lookups.add_uses(uses),
            ToPeer::Rack(rack) => self.master_racks.heard(from, rack),
            ToPeer::DefaultRecordLimit(records) => self.record_limit.heard(from, records),
            ToPeer::Stalled(percent) => self.health.heard(now, from, self.consensus.primary() == Some(from), percent),
            ToPeer::Busy(busy) => self.slack.heard(now, from, busy),
        }
        self.drop_stale_briefings();
    }

    /// The primary has the witnesses store each change of voters, which the next change may have to wait for.
    pub(crate) fn review_changes_of_masters(&mut self, now: Time) {
        let Some(index) = self.consensus.unwitnessed_change() else { return };
        if self.as_primary(now, |primary, cx| primary.witness_change_of_masters(cx, index)) == Some(true) {
            self.consensus.witnessed(index);
        }
    }

    /// Tells the others of this master's stalls. A primary that is slow hands over.
    pub(crate) fn review_health(&mut self, now: Time) {
        let me = &self.config.consensus.me;
        let Some(percent) = self.health.tick(now, self.slack.percent(me)) else { return };
        self.health.heard(now, me, self.consensus.primary() == Some(me), percent);
        for to in self.consensus.peers() {
            self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Stalled(percent) });
        }
        let Role::Primary(_) = self.role else { return };
        let could_elect = self.consensus.could_elect_another();
        let Some(way) = self.health.review_role(now, me, could_elect, |who| self.consensus.can_take_over(who)) else {
            return;
        };
        tracing::warn!(?way, "this master keeps stalling, so it gives up the primary's role");
        match way {
            GiveUp::HandOver(to) => {
                _ = self.as_primary(now, |primary, cx| primary.handover.prepare(cx, None, Some(to)))
            }
            GiveUp::StepDown => self.consensus.abdicate(),
        }
    }

    pub fn peer_closed(&mut self, now: Time, peer: &Address) {
        self.consensus.peer_closed(now, peer);
    }

    /// On the primary. Only a change in some disk's state can't wait for a tick.
    pub(crate) fn brief_standbys(&mut self, now: Time, is_tick: bool) {
        let Role::Primary(primary) = &mut self.role else { return };
        let Some(briefing) = primary.briefing(now, &self.lookups.read(), is_tick) else { return };
        // Briefings grow with the puts and wait for no window, so they alone could fill a slow link.
        for to in self.consensus.peers().into_iter().filter(|to| !self.consensus.lags(to)) {
            self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Briefing(briefing.clone()) });
        }
    }

    /// A master that lags gets no briefings, so what it knows of the disks may be as old as its lag.
    fn drop_stale_briefings(&mut self) {
        if self.consensus.is_lagging() {
            self.briefed = None;
        }
    }

    /// On a standby.
    pub(crate) fn pass_on_uses(&mut self) {
        let (Role::Standby, Some(primary)) = (&self.role, self.consensus.primary()) else { return };
        if let Some(uses) = self.lookups.take_uses() {
            self.out.effects.push(Effect::SendToPeer { to: primary.clone(), message: ToPeer::Uses(uses) });
        }
    }
}
