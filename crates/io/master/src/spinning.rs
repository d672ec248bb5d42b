//! Ends a primary whose core thread spins. The others replace it within seconds, but it would never vote again, and nothing
//! restarts a process that still runs.
//!
//! Only CPU time counts, so a pause or a starved machine ends nobody. A standby is never ended, or one slow entry in the log
//! would end every master, again at each start.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// Thousands of times what a batch of requests takes.
const LONGEST_BATCH: Duration = Duration::from_secs(30);

/// The number of the batch that the core thread last began as the primary, or zero on a standby.
#[derive(Clone, Default)]
pub struct Batch(Arc<AtomicU64>);

impl Batch {
    pub fn begin(&self, is_primary: bool) {
        self.0.store(if is_primary { self.0.load(Relaxed) + 1 } else { 0 }, Relaxed);
    }
}

pub struct Watch {
    batch: Batch,
    seen: u64,
    spent: Duration,
}

impl Watch {
    pub fn new(batch: Batch) -> Self {
        Self { batch, seen: 0, spent: Duration::ZERO }
    }

    /// The core thread has used this much CPU time since the last call.
    pub fn note(&mut self, used: Duration) -> anyhow::Result<()> {
        let batch = self.batch.0.load(Relaxed);
        self.spent = if batch != 0 && batch == self.seen { self.spent + used } else { Duration::ZERO };
        self.seen = batch;
        anyhow::ensure!(
            self.spent < LONGEST_BATCH,
            "one batch of requests has taken {LONGEST_BATCH:?} of CPU time, so this master stops. Start it again, and report this as a bug"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which the master ends, within ten minutes.
    fn ends_at(is_primary: bool, batch_seconds: u64, cpu_ms: u64) -> Option<u64> {
        let batch = Batch::default();
        let mut watch = Watch::new(batch.clone());
        (0..600).find(|second| {
            if second % batch_seconds == 0 {
                batch.begin(is_primary);
            }
            watch.note(Duration::from_millis(cpu_ms)).is_err()
        })
    }

    #[test]
    fn only_a_primary_that_computes_without_end_in_one_batch_is_ended() {
        assert_eq!(ends_at(true, 600, 1000), Some(30));
        assert_eq!(ends_at(true, 600, 100), Some(300));
        assert_eq!(ends_at(true, 29, 1000), None);
        assert_eq!(ends_at(true, 600, 0), None);
        assert_eq!(ends_at(false, 600, 1000), None);
    }
}
