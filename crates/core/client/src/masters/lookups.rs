//! Linearizable lookups in one round trip.
//!
//! Lookups leave in rounds. The primary gets the keys, and enough standbys for a majority get one empty lookup for the
//! whole round, which only asks for their term. If that settles nothing soon, every master gets the keys. [`View`] says
//! which replies settle a lookup.
//!
//! Invariant: a reply counts only for lookups that began before its request was sent.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{
    ConnectionId, RequestId, Time,
    control::{PrimaryFinder, ToMaster},
    objects::{Found, Lookup, RaftStatus, Reply, Request, View},
    probe,
};

use super::Answered;
use crate::{CallId, Effect};

/// A round asks every master after this long, or after four of the primary's usual round trips if that is longer.
/// Otherwise an overload would triple itself. The wait then doubles, four times at most.
const LEAST_PATIENCE: Duration = Duration::from_millis(20);
/// The most keys that a master may owe answers for. At 100 bytes a key, that is well under what a link may queue, so a
/// call of any size is paced by the master.
const MAX_SENT_KEYS: usize = 1 << 16;
/// With this many rounds under way, new lookups gather for the next. So the slower the masters, the larger the batches.
const MAX_ROUNDS: usize = 4;

#[derive(Default)]
pub(super) struct Lookups {
    waiting: BTreeMap<RequestId, Pending>,
    /// By the id of the round's empty lookup, which follows that of its last lookup.
    rounds: BTreeMap<RequestId, Round>,
    /// The standbys that last made a majority with the primary.
    witnesses: Vec<ConnectionId>,
    /// The standbys had to answer for this primary, and it has said nothing since.
    silent: Option<ConnectionId>,
    round_trip: Duration,
    /// The lookup that is being timed, with where and when it was sent. It may be answered after its round has ended.
    timed: Option<(ConnectionId, RequestId, Time)>,
}

struct Round {
    first: RequestId,
    lookups: BTreeMap<RequestId, Pending>,
    /// Where each master that has replied stood.
    statuses: Vec<(ConnectionId, RaftStatus)>,
    keys: usize,
    ask_all_at: Time,
    times_asked_all: u32,
}

struct Pending {
    call: CallId,
    lookup: Lookup,
    /// The masters that asking again would only burden: they have yet to reply, or replied as the primary.
    asked: Vec<ConnectionId>,
    answers: Vec<(RaftStatus, Vec<Found>)>,
}

impl Lookups {
    /// `id` and the one after it must be new.
    pub fn begin(&mut self, id: RequestId, call: CallId, lookup: Lookup) {
        self.waiting.insert(id, Pending { call, lookup, asked: Vec::new(), answers: Vec::new() });
    }

    pub fn forget(&mut self, id: RequestId) -> Option<CallId> {
        let Some((&name, round)) = self.rounds.range_mut(id..).next() else {
            return self.waiting.remove(&id).map(|pending| pending.call);
        };
        let pending = round.lookups.remove(&id)?;
        if round.lookups.is_empty() {
            self.rounds.remove(&name);
        }
        Some(pending.call)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.rounds.values().map(|round| round.ask_all_at).min()
    }

    /// That master has appeared, gone or changed its role.
    pub fn reconsider(&mut self, now: Time, master: ConnectionId) {
        self.witnesses.clear();
        self.timed = None;
        for round in self.rounds.values_mut() {
            round.ask_all_at = now;
            round.lookups.values_mut().for_each(|pending| pending.asked.retain(|&asked| asked != master));
        }
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(4 * self.round_trip)
    }

    pub fn flush(&mut self, now: Time, masters: &PrimaryFinder, out: &mut Vec<Effect>) {
        let patience = self.patience();
        while let Some(&first) = self.waiting.keys().next()
            && self.rounds.values().filter(|round| round.times_asked_all == 0).count() < MAX_ROUNDS
            && self.rounds.values().map(|round| round.keys).sum::<usize>() < MAX_SENT_KEYS
        {
            let (mut lookups, mut keys) = (BTreeMap::new(), 0);
            while keys < MAX_SENT_KEYS / MAX_ROUNDS
                && let Some((id, pending)) = self.waiting.pop_first()
            {
                keys += pending.lookup.keys.len();
                lookups.insert(id, pending);
            }
            let name = RequestId(lookups.keys().last().expect("one was waiting").0 + 1);
            let mut round = Round { first, lookups, keys, statuses: Vec::new(), ask_all_at: now, times_asked_all: 0 };
            if let Some((primary, _)) = masters.primary().filter(|&(primary, _)| self.silent != Some(primary)) {
                round.ask(primary, out);
                round.ask_all_at = now + patience;
                self.timed.get_or_insert((primary, first, now));
                for (standby, announce) in masters.masters().filter(|&(master, _)| master != primary) {
                    if announce.masters.len() > 1 && (self.witnesses.is_empty() || self.witnesses.contains(&standby)) {
                        let empty = Lookup { keys: Vec::new(), prefix: false, probe: true, asked: 0 };
                        out.push(Effect::Send(standby, ToMaster::Request(name, Request::Lookup(empty))));
                    }
                }
            }
            self.rounds.insert(name, round);
        }
        for round in self.rounds.values_mut().filter(|round| round.ask_all_at <= now) {
            masters.masters().for_each(|(master, _)| round.ask(master, out));
            round.ask_all_at = now + patience * (1 << round.times_asked_all.min(4));
            round.times_asked_all += 1;
        }
    }

    /// Gives the lookups that this reply settles. `primary` is whom the client takes for the primary.
    pub fn replied(
        &mut self,
        now: Time,
        from: ConnectionId,
        primary: Option<ConnectionId>,
        id: RequestId,
        reply: Reply,
    ) -> Vec<Answered> {
        self.silent.take_if(|silent| *silent == from);
        if let Some((.., sent)) = self.timed.take_if(|&mut (to, timed, _)| (to, timed) == (from, id)) {
            // One long stall says little about the next reply.
            self.round_trip = (3 * self.round_trip + self.patience().min(now - sent)) / 4;
        }
        let Some((_, round)) = self.rounds.range_mut(id..).next().filter(|(_, round)| round.first <= id) else {
            return Vec::new();
        };
        let settled = match reply {
            Reply::View(view) => round.add(from, id, view),
            reply => vec![(id, reply, None)],
        };
        let mut answered = Vec::new();
        for (id, reply, witnesses) in settled {
            match witnesses {
                Some(witnesses) if witnesses.is_empty() => self.silent = primary,
                Some(witnesses) => self.witnesses = witnesses,
                None => {}
            }
            answered.extend(self.forget(id).map(|call| Answered { call, id, reply, resent: false }));
        }
        answered
    }
}

/// A lookup and its answer. If that took a majority, also those that bore out the primary: none if it had no part.
type Settled = (RequestId, Reply, Option<Vec<ConnectionId>>);

impl Round {
    fn ask(&mut self, master: ConnectionId, out: &mut Vec<Effect>) {
        for (&id, pending) in self.lookups.iter_mut().filter(|(_, pending)| !pending.asked.contains(&master)) {
            pending.asked.push(master);
            out.push(Effect::Send(master, ToMaster::Request(id, Request::Lookup(pending.lookup.clone()))));
        }
    }

    fn add(&mut self, from: ConnectionId, id: RequestId, View { status, found }: View) -> Vec<Settled> {
        if let Some(pending) = self.lookups.get_mut(&id) {
            pending.asked.retain(|&asked| asked != from || status.leads);
            if let Some(found) = found {
                pending.answers.retain(|(earlier, _)| earlier.master != status.master);
                pending.answers.push((status.clone(), found));
            }
        }
        // A new witness may bear out every answer that the primary has given.
        let is_news =
            !self.statuses.iter().any(|(_, known)| (known.master, known.term) == (status.master, status.term));
        if is_news {
            self.statuses.push((from, status));
        }
        let affected = self.lookups.range_mut(if is_news { self.first..=RequestId(u64::MAX) } else { id..=id });
        affected.filter_map(|(&id, pending)| pending.settle(id, &self.statuses)).collect()
    }
}

impl Pending {
    fn settle(&mut self, id: RequestId, statuses: &[(ConnectionId, RaftStatus)]) -> Option<Settled> {
        let in_term_of = |primary: &RaftStatus| {
            let term = primary.term;
            statuses.iter().filter(move |(_, status)| status.term == term)
        };
        let is_borne_out = |(primary, _): &(RaftStatus, _)| {
            primary.leads && primary.is_majority(|voter| in_term_of(primary).any(|(_, status)| status.master == voter))
        };
        if let Some(at) = self.answers.iter().position(is_borne_out) {
            let (primary, found) = self.answers.swap_remove(at);
            return Some((id, Reply::Found(found), Some(in_term_of(&primary).map(|&(link, _)| link).collect())));
        }
        let standbys = || self.answers.iter().enumerate().filter(|(_, (status, _))| !status.leads);
        let (at, (newest, _)) = standbys().max_by_key(|(_, (status, _))| status.applied)?;
        let has_answered =
            |voter| standbys().any(|(_, (status, _))| (status.master, status.membership) == (voter, newest.membership));
        newest.is_majority(has_answered).then(|| {
            probe::reached("client: a majority answered a lookup");
            metrics::counter!("kvkeep_client_majority_lookups_total").increment(1);
            (id, Reply::Found(self.answers.swap_remove(at).1), Some(Vec::new()))
        })
    }
}
