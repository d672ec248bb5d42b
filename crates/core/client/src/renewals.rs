//! Tells the primary which blocks a client with `renew_ttl` has used. No load waits for that.
//!
//! One request is under way at a time, and the keys that are used meanwhile share the next. It is sent again to each new primary
//! until one has logged it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kvkeep_protocol::{
    KeyDigest, RequestId, Time,
    limits::{MAX_BATCH, MAX_RENEWAL_DELAY},
    objects::{Renew, Reply, Request},
};

use crate::{CallId, Effect, masters::Masters};

/// No call has this id, and requests under it go after those of all calls.
pub(crate) const NO_CALL: CallId = CallId(0);
/// Beyond so many requests, the oldest that waits is given up. Its blocks then expire as if they had not been used.
const MOST_WAITING: usize = 256;
/// Masters that can't renew are left alone for this long.
const REST: Duration = Duration::from_secs(10);

struct Batch {
    /// Each with whether the blocks before it were used too.
    keys: BTreeMap<KeyDigest, bool>,
    give_up_at: Time,
    /// Saves with a keep, which can be promised only within the time to live.
    waiters: Vec<CallId>,
}

impl Batch {
    fn request(&self) -> Request {
        Request::Renew(Renew { keys: Vec::from_iter(self.keys.clone()), is_exact: !self.waiters.is_empty() })
    }
}

#[derive(Default)]
pub(crate) struct Renewals {
    /// Oldest first.
    batches: VecDeque<Batch>,
    /// The request for the first.
    asked: Option<RequestId>,
    rests_until: Time,
    has_warned: bool,
}

impl Renewals {
    /// If the keys are of a chain, the blocks before the first count as used too.
    pub fn note(&mut self, now: Time, keys: impl Iterator<Item = KeyDigest>, is_chain: bool, waiter: Option<CallId>) {
        for (at, key) in keys.enumerate().filter(|_| now >= self.rests_until) {
            let is_sent = self.asked.is_some() && self.batches.len() == 1;
            let is_open = |it: &Batch| it.keys.len() < MAX_BATCH && it.give_up_at - now > MAX_RENEWAL_DELAY / 2;
            if is_sent || !self.batches.back().is_some_and(is_open) {
                let give_up_at = now + MAX_RENEWAL_DELAY;
                self.batches.push_back(Batch { keys: BTreeMap::new(), give_up_at, waiters: Vec::new() });
            }
            let batch = self.batches.back_mut().expect("one is open");
            *batch.keys.entry(key).or_default() |= is_chain && at == 0;
            batch.waiters.extend(waiter.filter(|it| batch.waiters.last() != Some(it)));
        }
    }

    pub fn holds_up(&self, call: CallId) -> bool {
        self.batches.iter().any(|batch| batch.waiters.contains(&call))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.batches.front().map(|batch| batch.give_up_at)
    }

    /// Adds the calls that need wait no longer to `to_wake`.
    pub fn advance(&mut self, now: Time, masters: &mut Masters, out: &mut Vec<Effect>, to_wake: &mut Vec<CallId>) {
        while self.wake_at().is_some_and(|at| at <= now) || self.batches.len() > MOST_WAITING {
            metrics::counter!("kvkeep_client_lost_renewals_total").increment(1);
            self.asked.into_iter().for_each(|id| _ = masters.forget(id));
            self.end_first(to_wake);
        }
        if let Some(batch) = self.batches.front().filter(|_| self.asked.is_none()) {
            self.asked = Some(masters.ask(now, NO_CALL, batch.request(), out));
        }
    }

    fn end_first(&mut self, to_wake: &mut Vec<CallId>) {
        self.asked = None;
        to_wake.extend(self.batches.pop_front().into_iter().flat_map(|batch| batch.waiters));
    }

    pub fn replied(&mut self, now: Time, reply: Reply, to_wake: &mut Vec<CallId>) {
        self.end_first(to_wake);
        if let Reply::Unsupported(why) | Reply::Invalid(why) = reply {
            metrics::counter!("kvkeep_client_lost_renewals_total").increment(1);
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!("each ttl is a hard limit, in spite of renew_ttl, until the cluster is upgraded: {why}");
            }
            to_wake.extend(self.batches.drain(..).flat_map(|batch| batch.waiters));
            self.rests_until = now + REST;
        }
    }

    /// The client is closing, so what is left is sent at once.
    pub fn close(&mut self, masters: &mut Masters, out: &mut Vec<Effect>) {
        self.asked.take().into_iter().for_each(|id| _ = masters.forget(id));
        self.batches.drain(..).for_each(|batch| masters.tell(batch.request(), out));
    }
}
