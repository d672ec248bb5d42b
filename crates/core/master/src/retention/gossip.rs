//! Chooses the uses that go into the log, for the standbys. However many there are, the most used blocks get through.

use std::time::Duration;

use kvkeep_catalog::Command;
use kvkeep_eviction::{Policy, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, Time};
use rustc_hash::FxHashSet;

const ROUND: Duration = Duration::from_millis(50);
/// Keys told in each round: 50,000 a second, or 1 MB of log.
const KEYS_PER_ROUND: usize = 2500;
/// A popular block is told again after this long. Others are told each time, so that standbys count their uses.
const REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Gossip {
    news: Vec<Command>,
    told: FxHashSet<Slot>,
    spent: usize,
    next_round: Time,
    forget_at: Time,
}

impl Gossip {
    pub fn advance(&mut self, now: Time) {
        if now >= self.next_round {
            (self.spent, self.next_round) = (0, now + ROUND);
        }
        if now >= self.forget_at {
            self.told.clear();
            self.forget_at = now + REMEMBERED;
        }
    }

    pub fn consider(&mut self, policy: &Policy, tenant: TenantId, chain: &[KeyDigest], slots: &[Slot], pin: bool) {
        if pin || self.is_news(policy, slots) {
            self.news.push(Command::Used { tenant, chain: chain.to_vec(), pin });
        }
    }

    fn is_news(&mut self, policy: &Policy, chain: &[Slot]) -> bool {
        if self.spent >= KEYS_PER_ROUND {
            return false;
        }
        let mut news = false;
        for &slot in chain {
            news |= !policy.is_popular(slot) || self.told.insert(slot);
        }
        self.spent += if news { chain.len() } else { 0 };
        news
    }

    pub fn take_news(&mut self, news: &mut Vec<Command>) {
        news.append(&mut self.news);
    }
}
