//! Sending the policy to the other thread with a batch of notes, and getting it back.
//!
//! Invariant: notes are seen to in order, one batch at a time, and only a bounded number wait.

use std::{mem, sync::mpsc::sync_channel};

use kvkeep_eviction::Policy;
use kvkeep_protocol::Time;

use super::{Ranks, Retention, keeper::Keeper};
use crate::Aside;

/// With this many batches' worth of notes waiting, the master waits for the other thread.
const BATCHES_BEHIND: usize = 32;
/// While notes come fast the other thread stays awake, so a batch this many times smaller is worth passing on.
const SMALLER_WHEN_FAST: usize = 8;

impl Retention {
    /// Whether there are enough notes, or they come fast enough, to be worth another thread.
    pub fn is_busy(&self) -> bool {
        self.pace.is_fast || self.notes.weight() >= self.aside.least_notes
    }

    /// Whether the policy can be asked without waiting for it.
    pub fn is_at_hand(&mut self) -> bool {
        if self.keeper.is_none() && (self.aside.is_done)() {
            self.recall();
        }
        self.keeper.is_some()
    }

    /// Keeps the policy here for the next flush, if it comes back in this one. Otherwise a stream of lookups could have
    /// it away at every look.
    pub fn await_policy(&mut self) {
        self.is_awaited = true;
    }

    /// Gets the notes seen to, here if they are few. While earlier ones are being seen to, it lets some gather.
    pub fn pass_on(&mut self, now: Time) {
        let Aside { least_notes, .. } = self.aside;
        self.pace.review(now, least_notes);
        let is_awaited = mem::take(&mut self.is_awaited);
        if !self.is_at_hand() && self.notes.weight() < BATCHES_BEHIND * least_notes {
            return;
        }
        if is_awaited {
            self.recall();
        } else if !self.is_busy() {
            self.settled(now);
        } else if self.notes.weight() >= least_notes.div_ceil(SMALLER_WHEN_FAST) {
            self.send_aside(now);
        }
    }

    fn send_aside(&mut self, now: Time) {
        self.give_notes();
        let (mut keeper, (back, returning)) = (self.keeper.take().expect("it was just recalled"), sync_channel(1));
        self.returning = Some(returning);
        (self.aside.run)(Box::new(move || {
            keeper.work(now);
            // A master that has replaced its state no longer waits.
            let _ = back.send(keeper);
        }));
    }

    pub(super) fn recall(&mut self) -> &mut Keeper {
        let returning = &mut self.returning;
        let keeper = self.keeper.get_or_insert_with(|| {
            returning.take().and_then(|returning| returning.recv().ok()).expect("the policy's thread has failed")
        });
        keeper.gossip.take_news(&mut self.news);
        if keeper.ranks.as_ref().is_some_and(Ranks::is_whole) {
            self.whole_ranks = keeper.ranks.take();
        }
        keeper
    }

    fn give_notes(&mut self) {
        self.recall();
        self.unnoticed.clear();
        self.pace.count(self.notes.weight());
        mem::swap(&mut self.notes, &mut self.keeper.as_mut().expect("it was just recalled").notes);
    }

    /// The policy, with every note seen to.
    pub fn settled(&mut self, now: Time) -> &mut Policy {
        if self.notes.weight() > 0 {
            self.give_notes();
            self.recall().work(now);
        }
        &mut self.recall().policy
    }

    /// The policy. Under load it is a batch of notes behind, which costs at most a misjudged block.
    pub fn policy(&mut self, now: Time) -> &mut Policy {
        if self.is_busy() && !self.notes.has_moves { &mut self.recall().policy } else { self.settled(now) }
    }
}
