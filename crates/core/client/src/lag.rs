//! How long each node has kept this client's reads waiting, when the fault was plainly its own.
//!
//! Time counts against a node only while the client itself is running on time, and the node sends nothing or is far
//! slower than another. So a busy client, a slow link and a cluster that is slow all over leave every lag at zero.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{Address, Time};

use crate::timing::WATCH_PERIOD;

/// A lag that has not grown for this long is over. Reads go on being tried, so a node that is still slow renews it.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Lags(BTreeMap<Address, Lag>);

#[derive(Default)]
struct Lag {
    length: Duration,
    grew_at: Time,
}

impl Lags {
    /// Counts one watch against a node, however many of its reads are to blame.
    pub fn blame(&mut self, now: Time, node: Address) {
        self.0.retain(|_, lag| now - lag.grew_at < REMEMBERED_FOR);
        let lag = self.0.entry(node).or_default();
        if std::mem::replace(&mut lag.grew_at, now) < now {
            lag.length += WATCH_PERIOD;
        }
    }

    /// A read ended in good time. One proves little, since a slow node is quick with a small read when it is idle.
    pub fn credit(&mut self, node: &Address) {
        if let Some(lag) = self.0.get_mut(node) {
            lag.length -= lag.length / 8;
        }
    }

    pub fn of(&self, now: Time, node: &Address) -> Duration {
        self.0.get(node).filter(|lag| now - lag.grew_at < REMEMBERED_FOR).map_or(Duration::ZERO, |lag| lag.length)
    }
}
