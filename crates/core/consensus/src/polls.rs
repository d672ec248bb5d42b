//! Linearizable reads at any master, with no leader and no clock.
//!
//! A master asks other voters where their logs end. Every committed entry is in the log of some member of each majority.
//! So once its own log is as up to date as those of a majority, it holds every entry that had committed when it asked:
//! that is the test by which it could win an election. One round of asking serves all the reads that came before it.
//!
//! Invariant: a master publishes its [`LogEnd`] before it acknowledges the entries in it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{
    Address, ClusterId, Time,
    probe::{self, Guard},
    wire::Wire,
};

use crate::{entry::Position, membership::Membership};

/// A round that has taken this long is followed by one that asks every voter.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);
/// Every voter is also asked this often, so that one whose question was lost is used again.
const ASK_ALL_EVERY: Duration = Duration::from_millis(100);
/// Of one voter's replies that this master's log has yet to catch up with. Later ones are dropped.
const MAX_AHEAD: usize = 16;

/// Where a master's log ends, and who its voters are. A master that is recovering has none.
#[derive(Clone, Debug)]
pub struct LogEnd {
    pub(crate) me: Address,
    pub(crate) primary: Option<Address>,
    pub(crate) last: Position,
    pub(crate) members: Membership,
}

/// Reads wait for the first round that begins after they came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Round(u64);

#[derive(Clone, Debug, Wire)]
pub struct PollReply {
    round: Round,
    cluster: ClusterId,
    last: Position,
}

impl LogEnd {
    pub fn reply(&self, round: Round) -> PollReply {
        PollReply { round, cluster: self.members.cluster, last: self.last }
    }

    pub fn index(&self) -> crate::LogIndex {
        self.last.index
    }

    pub fn primary(&self) -> Option<&Address> {
        self.primary.as_ref()
    }

    /// Whether it need ask no one.
    pub fn is_sole_voter(&self) -> bool {
        self.members.has_quorum(|who| *who == self.me)
    }
}

/// One master's rounds of asking.
pub struct Polls {
    /// Before the first round of this boot.
    start: Round,
    latest: Round,
    confirmed: Round,
    asked_at: Time,
    asked_all_at: Time,
    voters: BTreeMap<Address, Voter>,
}

#[derive(Default)]
struct Voter {
    asked: Round,
    replied: Round,
    /// The last round in which its log was no further on than this master's now is.
    matched: Round,
    ahead: VecDeque<PollReply>,
}

impl Polls {
    /// `random` must be new at each start, so that a reply to an earlier boot names no round of this one.
    pub fn new(random: u64) -> Self {
        let start = Round(random >> 1);
        let never = Time::default();
        Self { start, latest: start, confirmed: start, asked_at: never, asked_all_at: never, voters: BTreeMap::new() }
    }

    /// The round that a read must wait for if it comes now.
    pub fn next_round(&self) -> Round {
        Round(self.latest.0 + 1)
    }

    /// Begins a round, unless it is too soon after one that is under way. Gives the voters to ask.
    pub fn begin(&mut self, now: Time, log: &LogEnd) -> Vec<(Address, Round)> {
        let is_under_way = self.confirmed < self.latest;
        if is_under_way && now - self.asked_at < ASK_AGAIN_AFTER {
            return Vec::new();
        }
        let mut chosen = Vec::from_iter(log.members.all_voters().filter(|who| **who != log.me));
        if is_under_way || now - self.asked_all_at >= ASK_ALL_EVERY {
            self.asked_all_at = now;
        } else {
            self.keep_a_majority(&mut chosen, log);
        }
        self.latest = self.next_round();
        self.asked_at = now;
        for &who in &chosen {
            self.voters.entry(who.clone()).or_default().asked = self.latest;
        }
        chosen.into_iter().map(|who| (who.clone(), self.latest)).collect()
    }

    /// Prefers voters that owe no reply, and then standbys, which spares the primary.
    fn keep_a_majority(&self, voters: &mut Vec<&Address>, log: &LogEnd) {
        let owes_reply = |who: &Address| self.voters.get(who).is_some_and(|voter| voter.replied < voter.asked);
        voters.sort_by_key(|who| (owes_reply(who), log.primary.as_ref() == Some(who)));
        let are_enough =
            |&count: &usize| log.members.has_quorum(|who| *who == log.me || voters[..count].contains(&who));
        let needed = (0..voters.len()).find(are_enough).unwrap_or(voters.len());
        voters.truncate(needed);
    }

    pub fn replied(&mut self, from: &Address, reply: PollReply) {
        let Some(voter) = self.voters.get_mut(from) else { return };
        if reply.round > self.start.max(voter.replied) && reply.round <= voter.asked {
            voter.replied = reply.round;
            if voter.ahead.len() < MAX_AHEAD {
                voter.ahead.push_back(reply);
            }
        }
    }

    /// Whether some voter's log was further on than this master's, when that was last looked at.
    pub fn awaits_log(&self) -> bool {
        self.confirmed < self.latest && self.voters.values().any(|voter| !voter.ahead.is_empty())
    }

    /// The last round for which this log holds every entry that had committed when the round began.
    pub fn confirmed(&mut self, log: &LogEnd) -> Round {
        for voter in self.voters.values_mut() {
            voter.ahead.retain(|reply| reply.cluster == log.members.cluster);
            while let Some(reply) = voter.ahead.pop_front_if(|reply| reply.last <= log.last) {
                voter.matched = reply.round;
            }
        }
        let has_majority = |round: &Round| {
            let agrees = |who: &Address| self.voters.get(who).is_some_and(|voter| voter.matched >= *round);
            log.members.has_quorum(|who| *who == log.me || agrees(who)) || probe::broken(Guard::ReadBarrier)
        };
        let rounds = self.voters.values().map(|voter| voter.matched).chain([self.latest]);
        self.confirmed = rounds.filter(has_majority).fold(self.confirmed, Round::max);
        self.confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Master "a" is the primary.
    fn log(me: &str, (term, index): (u64, u64)) -> LogEnd {
        let members = Membership { voters: ["a", "b", "c"].map(Into::into).into(), ..Membership::default() };
        LogEnd { me: me.into(), primary: Some("a".into()), last: Position { term, index }, members }
    }

    fn begin(polls: &mut Polls, ms: u64, log: &LogEnd) -> (Round, String) {
        let round = polls.next_round();
        let asked = polls.begin(Time(Duration::from_millis(ms)), log);
        (round, asked.iter().map(|(who, _)| who.as_str()).collect())
    }

    #[test]
    fn standbys_ask_each_other_and_turn_to_the_primary_only_while_one_is_silent() {
        let (mut polls, own) = (Polls::new(7), log("b", (1, 9)));
        let (round, asked) = begin(&mut polls, 0, &own);
        assert_eq!(asked, "c");
        polls.replied(&"c".into(), log("c", (1, 8)).reply(round));
        assert_eq!(polls.confirmed(&own), round);

        assert_eq!(begin(&mut polls, 1, &own).1, "c");
        assert_eq!(begin(&mut polls, 2, &own).1, "");
        let (round, asked) = begin(&mut polls, 6, &own);
        assert_eq!(asked, "ac");
        polls.replied(&"a".into(), log("a", (1, 9)).reply(round));
        assert_eq!(polls.confirmed(&own), round);
        assert_eq!(begin(&mut polls, 7, &own).1, "a");
    }

    #[test]
    fn a_log_that_is_behind_confirms_nothing_until_it_has_caught_up() {
        for theirs in [(1, 10), (2, 5)] {
            let (mut polls, own) = (Polls::new(7), log("b", (1, 9)));
            let (round, _) = begin(&mut polls, 0, &own);
            polls.replied(&"c".into(), log("c", theirs).reply(round));
            assert!(polls.confirmed(&own) < round);
            assert_eq!(polls.confirmed(&log("b", theirs)), round);
        }
    }

    #[test]
    fn only_a_voters_reply_to_this_round_counts() {
        let (mut polls, own) = (Polls::new(1000), log("b", (1, 9)));
        let (earlier, _) = begin(&mut polls, 0, &own);
        let (round, _) = begin(&mut polls, 10, &own);
        let mut foreign = log("a", (1, 9));
        foreign.members.cluster = 5.into();

        polls.replied(&"a".into(), foreign.reply(round));
        polls.replied(&"d".into(), log("d", (1, 9)).reply(round));
        for other in [earlier, Round(3), Round(u64::MAX)] {
            polls.replied(&"c".into(), log("c", (1, 9)).reply(other));
        }
        assert_eq!(polls.confirmed(&own), earlier);
    }

    #[test]
    fn a_change_of_voters_needs_a_majority_of_both_sets() {
        let (mut polls, mut own) = (Polls::new(7), log("b", (1, 9)));
        own.members.outgoing = ["a", "b"].map(Into::into).into();
        let (round, _) = begin(&mut polls, 0, &own);
        polls.replied(&"c".into(), log("c", (1, 9)).reply(round));
        assert!(polls.confirmed(&own) < round);
        polls.replied(&"a".into(), log("a", (1, 9)).reply(round));
        assert_eq!(polls.confirmed(&own), round);
    }
}
