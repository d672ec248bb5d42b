//! How much a disk is written in a day.

use std::time::Duration;

const DAY_S: f64 = 86_400.0;
/// A node that has run for less counts as idle for the rest, or its first burst would pass for a whole day's pace.
const LEAST_SECONDS: f64 = 600.0;

/// A mean over about the last day, or since the disk opened.
#[derive(Default)]
pub(crate) struct Wear {
    /// Both fade with age.
    bytes: f64,
    seconds: f64,
    measured: Duration,
}

impl Wear {
    /// Takes the bytes that have been written since the last call.
    pub fn bytes_a_day(&mut self, now: Duration, written: u64) -> u64 {
        let passed = now.saturating_sub(std::mem::replace(&mut self.measured, now)).as_secs_f64();
        let remembered = (-passed / DAY_S).exp();
        (self.bytes, self.seconds) = (self.bytes * remembered + written as f64, self.seconds * remembered + passed);
        (self.bytes / self.seconds.max(LEAST_SECONDS) * DAY_S) as u64
    }
}

#[test]
fn wear_is_the_mean_pace_and_fades_over_days() {
    let mut wear = Wear::default();
    let mut after = |minutes: std::ops::Range<u64>, written| {
        minutes.map(|minute| wear.bytes_a_day(Duration::from_secs(60 * (minute + 1)), written)).last().unwrap()
    };
    assert_eq!(after(0..1, 1000), 144_000);
    assert!(after(1..60, 1000).abs_diff(1_440_000) <= 1);
    assert!(after(60..120, 0).abs_diff(720_000) < 20_000);
    assert!(after(120..5000, 0) < 3000);
}
