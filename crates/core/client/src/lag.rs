//! The longest that each node has lately kept one read waiting, when the fault was plainly its own.
//!
//! Time counts against a read only while the client itself is running on time, and the node sends nothing or is far
//! slower than another. Short waits never add up, and a read that is given up early renews nothing. So a node that is
//! only far away is never shut out, and one that lagged must soon be found to lag again.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{Address, Time};

const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// Prompt reads in a row that end a lag. One proves little: a slow node is quick with a small read when it is idle.
const READS_TO_CLEAR: u32 = 8;

#[derive(Default)]
pub(crate) struct Lags(BTreeMap<Address, Lag>);

#[derive(Default)]
struct Lag {
    length: Duration,
    until: Time,
    prompt_reads: u32,
}

impl Lags {
    /// One read has now waited this long.
    pub fn blame(&mut self, now: Time, node: Address, waited: Duration) {
        self.0.retain(|_, lag| lag.until > now);
        let lag = self.0.entry(node).or_default();
        lag.prompt_reads = 0;
        if waited >= lag.length {
            (lag.length, lag.until) = (waited, now + REMEMBERED_FOR);
        }
    }

    /// A read ended in good time.
    pub fn credit(&mut self, node: &Address) {
        let Some(lag) = self.0.get_mut(node) else { return };
        lag.prompt_reads += 1;
        if lag.prompt_reads == READS_TO_CLEAR {
            self.0.remove(node);
        }
    }

    pub fn of(&self, now: Time, node: &Address) -> Duration {
        self.0.get(node).filter(|lag| lag.until > now).map_or(Duration::ZERO, |lag| lag.length)
    }
}
