//! Time as an argument. It decides only when to give up on someone, never what is safe.

use std::{ops, time::Duration};

/// A reading of one process's monotonic clock: how long since a start of the driver's choosing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub Duration);

/// How much longer a load may take for these bytes, and still be worth more than computing them: 1 ms a megabyte.
pub fn time_for(bytes: u64) -> Duration {
    Duration::from_nanos(bytes)
}

impl ops::Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span))
    }
}

impl ops::Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
