//! Chooses the reads that go into the log, so that a standby's promotion does not evict the hot set. However many reads
//! there are, those of the most used blocks get through, and those of every pinned block, whose pin would else lapse there.

use std::time::Duration;

use kvkeep_catalog::{Command, PinCommand};
use kvkeep_eviction::{Policy, Slot, Used};
use kvkeep_protocol::{TenantId, Time};
use rustc_hash::FxHashSet;

const ROUND: Duration = Duration::from_millis(50);
/// 50,000 a second, or 1 MB of log. Only pinned blocks pass it, each once in a [`POPULAR_PERIOD`].
const KEYS_PER_ROUND: usize = 2500;
/// A popular block is logged once in this time. Others are logged at each read, so that standbys can count their uses.
const POPULAR_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReadLog {
    pub unlogged: Vec<Command>,
    /// The popular and pinned blocks that have been logged in this period.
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
        let has_room = self.keys_this_round < KEYS_PER_ROUND;
        let is_news = |&&Used { slot, .. }: &&Used| {
            let is_popular = policy.is_popular(slot);
            let is_first = (policy.has_pin(slot) || has_room && is_popular) && self.logged.insert(slot);
            is_first || has_room && !is_popular
        };
        if read.iter().filter(is_news).count() > 0 {
            let chain: Vec<_> = read.chunk_by(|a, b| a.key == b.key).map(|copies| copies[0].key).collect();
            self.keys_this_round += chain.len();
            self.unlogged.push(Command::Pin(PinCommand::Used { tenant, chain, pin: false }));
        }
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_eviction::{Queue, Rank};

    use super::*;

    #[test]
    fn a_pin_that_is_read_behind_a_crowd_does_not_lapse_on_a_standby() {
        const CROWD: u32 = 3 * KEYS_PER_ROUND as u32;
        let (in_use, unread) = (CROWD, CROWD + 1);
        let used = |slot| Used { key: u128::from(slot).into(), slot: Slot(slot), size: 1, is_pinned: slot >= CROWD };
        let blocks = Vec::from_iter((0..=unread).map(used));
        let [mut primary, mut standby] = [0, 1].map(Policy::new);
        for policy in [&mut primary, &mut standby] {
            blocks.iter().for_each(|it| policy.load(it.slot, Queue(0), 4096, Rank::default().with_pin(it.is_pinned)));
        }
        let mut log = ReadLog::default();
        for minute in 0..40 {
            let now = Time(Duration::from_secs(60 * minute));
            for block in (0..=in_use).chain([in_use; 100]).map(used) {
                primary.touch_chain(now, &[block]);
                log.consider(now, &primary, TenantId::of("acme"), &[block]);
            }
            assert!(log.unlogged.len() <= KEYS_PER_ROUND + 1);
            for command in log.unlogged.drain(..) {
                let Command::Pin(PinCommand::Used { chain, .. }) = command else { panic!() };
                standby.touch_chain(now, &[*blocks.iter().find(|it| it.key == chain[0]).unwrap()]);
            }
        }
        assert_eq!([in_use, unread].map(|slot| standby.has_pin(Slot(slot))), [true, false]);
    }
}
