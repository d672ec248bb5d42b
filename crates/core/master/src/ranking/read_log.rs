//! Chooses the reads that go into the log, so that a standby's promotion does not evict the hot set. However many reads
//! there are, those of the most used blocks get through.

use std::time::Duration;

use kvkeep_catalog::{Command, PinCommand};
use kvkeep_eviction::{Policy, Slot, Used};
use kvkeep_protocol::{TenantId, Time};
use rustc_hash::FxHashSet;

const ROUND: Duration = Duration::from_millis(50);
/// 50,000 a second, or 1 MB of log.
const KEYS_PER_ROUND: usize = 2500;
/// A popular block is logged once in this time. Others are logged at each read, so that standbys can count their uses.
const POPULAR_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReadLog {
    pub unlogged: Vec<Command>,
    /// The popular blocks that have been logged in this period.
    logged: FxHashSet<Slot>,
    keys_this_round: usize,
    next_round: Time,
    next_period: Time,
}

impl ReadLog {
    pub fn consider(&mut self, now: Time, policy: &Policy, tenant: TenantId, read: &[Used]) {
        if now >= self.next_round {
            (self.keys_this_round, self.next_round) = (0, now + ROUND);
        }
        if now >= self.next_period {
            self.logged.clear();
            self.next_period = now + POPULAR_PERIOD;
        }
        let is_news = |&&Used { slot, .. }: &&Used| !policy.is_popular(slot) || self.logged.insert(slot);
        if self.keys_this_round < KEYS_PER_ROUND && read.iter().filter(is_news).count() > 0 {
            let chain: Vec<_> = read.chunk_by(|a, b| a.key == b.key).map(|copies| copies[0].key).collect();
            self.keys_this_round += chain.len();
            self.unlogged.push(Command::Pin(PinCommand::Used { tenant, chain }));
        }
    }
}
