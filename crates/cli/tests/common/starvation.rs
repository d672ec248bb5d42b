//! The one excuse that a read of a healthy cluster has for being no hit.

use std::{
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use kvkeep::{Answer, Cause};

const LONGEST_SPELL: Duration = Duration::from_secs(3);

/// A node that gets no CPU for a second is offline to the masters, and unreachable for its clients, whatever their deadline.
/// This allows one such spell, so a failure of any other kind, or one that lasts or comes back, still fails its test.
#[derive(Default)]
pub struct Starvation(OnceLock<Instant>);

impl Starvation {
    /// Whether the read must be made again. Fails the test unless each answer is a hit or excused.
    #[track_caller]
    pub fn spoiled(&self, answers: &[Answer]) -> bool {
        let mut failed = answers.iter().filter(|answer| !answer.is_hit()).peekable();
        let Some(first) = failed.peek() else { return false };
        assert!(self.0.get_or_init(Instant::now).elapsed() < LONGEST_SPELL, "reads keep failing: {first:?}");
        for answer in failed {
            assert!(matches!(answer.cause, Some(Cause::Offline | Cause::Unreachable)), "no hit: {answer:?}");
        }
        thread::sleep(Duration::from_millis(10));
        true
    }
}
