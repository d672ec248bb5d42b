//! Linearizable reads without a clock: a quorum confirms the leader's term after the read began.
//!
//! A round is named by the last ticket that it covers, and tickets never repeat in a boot, so a late reply can vouch
//! only for reads that began before its question was sent.

use kvkeep_protocol::{Address, probe, probe::Guard};

use super::{Consensus, leading::Leading};
use crate::{Output, ReadTicket, Refused, message::Body};

/// With only one, a read would wait for the round before its own. With no limit, each read could cost a round.
const ROUNDS_IN_FLIGHT: usize = 3;

impl Consensus {
    /// A read may be answered once `ReadsConfirmed` covers its ticket. All that wait share the next round.
    pub fn read_barrier(&mut self) -> Result<ReadTicket, Refused> {
        let ticket = self.last_ticket + 1;
        self.as_primary()?.reads.waiting = Some(ticket);
        self.last_ticket = ticket;
        Ok(ReadTicket(ticket))
    }

    pub(super) fn on_confirmed(&mut self, from: &Address, round: u64) {
        let asked = round <= self.last_ticket;
        if let Some(follower) = self.follower_mut(from).filter(|follower| follower.counts && asked) {
            follower.confirmed_round = follower.confirmed_round.max(round);
        }
    }

    pub(super) fn confirm_reads(&mut self) {
        let all_applied = self.applied >= self.committed();
        while let Some(Leading { reads, followers, .. }) = &mut self.lead {
            let is_confirmed = |round: &mut u64| {
                let agrees = |who: &Address| followers.get(who).is_none_or(|it| it.confirmed_round >= *round);
                all_applied && (self.members.has_quorum(agrees) || probe::broken(Guard::ReadBarrier))
            };
            if let Some(round) = reads.in_flight.pop_front_if(is_confirmed) {
                self.outputs.push_back(Output::ReadsConfirmed { up_to: ReadTicket(round) });
            } else if let Some(round) = reads.waiting.take_if(|_| reads.in_flight.len() < ROUNDS_IN_FLIGHT) {
                reads.in_flight.push_back(round);
                self.ask_for_confirmation();
            } else {
                return;
            }
        }
    }

    /// Also runs at each heartbeat, in case a message was lost. A reply to the newest round vouches for the older ones.
    pub(super) fn ask_for_confirmation(&mut self) {
        let Some(round) = self.lead.as_ref().and_then(|lead| lead.reads.in_flight.back().copied()) else { return };
        let voters = self.members.all_voters().filter(|who| **who != self.config.me && self.counts(who));
        for who in voters.cloned().collect::<Vec<_>>() {
            self.send(&who, Body::Confirm { round });
        }
    }
}
