//! A master that wakes from a pause finds lookups in its sockets whose callers have gone, and have reported them as unanswered.
//! It can't tell those from new ones, so it answers all, and counts only those that would have outlasted the pause.

use std::time::Duration;

use kvkeep_protocol::{Time, objects::Lookup};

/// A shorter gap is only a busy machine's.
const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// The sockets have been read by this long after a pause.
const READING_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pauses {
    last_awake: Option<Time>,
    /// When the last one ended, and how long it was.
    last: Option<(Time, Duration)>,
}

impl Pauses {
    pub fn awake(&mut self, now: Time) {
        let gap = now - self.last_awake.replace(now).unwrap_or(now);
        if gap >= LEAST_PAUSE {
            self.last = Some((now, gap));
        }
    }

    /// Has a lookup that has just been read count toward no total, if its caller may have gone.
    pub fn discount(&mut self, now: Time, lookup: &mut Lookup) {
        if self.last_awake.is_some() {
            self.awake(now);
        }
        let wait = Duration::from_millis(lookup.wait_ms.into());
        if self.last.is_some_and(|(ended, length)| now - ended < READING_TIME && wait <= length) {
            lookup.asked = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lookup_that_a_pause_may_have_outlasted_goes_uncounted() {
        let mut pauses = Pauses::default();
        pauses.awake(Time(Duration::from_secs(5)));
        let asked = [(5000, 10), (5100, 10), (7100, 1000), (7100, 5000), (7400, 1000)].map(|(at_ms, wait_ms)| {
            let mut lookup = Lookup { wait_ms, asked: 1, ..Lookup::of(vec![1.into()]) };
            pauses.discount(Time(Duration::from_millis(at_ms)), &mut lookup);
            lookup.asked
        });
        assert_eq!(asked, [1, 1, 0, 1, 1]);
    }
}
