//! What a node takes its link's rate to be.

use kvkeep_node::LinkMeter;
use kvkeep_protocol::{Time, limits::HEARTBEAT};

const RATE: u64 = 1_000_000;

#[derive(Default)]
struct Link {
    meter: LinkMeter,
    now: Time,
}

impl Link {
    /// Runs at a percentage of [`RATE`] for so many heartbeats, and gives the rate that is then reported, as one too.
    fn run(&mut self, heartbeats: u32, percent: u64, has_backlog: bool) -> u64 {
        let bytes = RATE * percent / 100 * HEARTBEAT.as_millis() as u64 / 1000;
        let mut rate = 0;
        for _ in 0..heartbeats {
            self.now = self.now + HEARTBEAT;
            rate = self.meter.read(self.now, bytes, has_backlog.into()).rate;
        }
        (rate * 100 + RATE / 2) / RATE
    }
}

#[test]
fn the_rate_is_unknown_until_transfers_have_waited() {
    let mut link = Link::default();
    assert_eq!(link.run(50, 70, false), 0);
    assert_eq!(link.run(2, 100, true), 100);
}

#[test]
fn transfers_that_wait_briefly_for_their_workers_do_not_lower_the_rate() {
    let mut link = Link::default();
    link.run(2, 100, true);
    for _ in 0..20 {
        link.run(1, 0, false);
        assert_eq!(link.run(3, 25, true), 100);
        link.run(1, 0, false);
        assert_eq!(link.run(8, 60, true), 100);
    }
}

#[test]
fn a_link_that_stays_full_at_a_lower_rate_has_that_rate() {
    for (percent, heartbeats) in [(10, 4), (80, 11)] {
        let mut link = Link::default();
        link.run(2, 100, true);
        link.run(1, 0, false);
        assert_eq!(link.run(heartbeats, percent, true), percent);
        assert_eq!(link.run(1, 100, false), 100);
    }
}
