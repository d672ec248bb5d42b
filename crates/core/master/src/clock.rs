//! The time by which objects expire.
//!
//! It is the wall clock, unless the log's clock is ahead of that because some primary's ran fast. Then it runs on from
//! the log's, so that a time to live lasts as long as ever. Only what the primary logs of it takes effect.

use kvkeep_protocol::Time;

#[derive(Default)]
pub(crate) struct Clock {
    /// A reading of the log's clock, and when it was taken.
    anchor: (u32, Time),
}

impl Clock {
    pub fn read(&mut self, now: Time, wall_unix_s: u32, logged_unix_s: u32) -> u32 {
        let run_on = self.anchor.0.saturating_add((now - self.anchor.1).as_secs() as u32);
        if logged_unix_s > run_on {
            self.anchor = (logged_unix_s, now);
        }
        wall_unix_s.max(run_on).max(logged_unix_s)
    }
}
