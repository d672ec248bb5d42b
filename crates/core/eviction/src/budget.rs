//! A limit on how fast one disk is written.
//!
//! Invariant: over any span, the bytes admitted are at most the rate times the span, plus the burst and one object.

use kvkeep_protocol::Time;

/// A bucket fuller than this admits every save.
const CHOOSY_BELOW: f64 = 0.75;
/// Unspent budget is kept for this long, up to this share of the disk.
const BURST_SECONDS: f64 = 120.0;
const BURST_SHARE: f64 = 0.25;
/// Background writes can count on this much of the rate, and leave the rest to any save that wants it.
const BACKGROUND_SHARE: f64 = 0.5;

/// How much one disk may be written: a token bucket that grows choosier as it drains.
#[derive(Clone, Debug)]
pub struct WriteBudget {
    bytes_per_second: f64,
    burst_bytes: f64,
    credit_bytes: f64,
    updated: Time,
    /// When the last background write began, and its bytes.
    last_background: (Time, u64),
}

impl WriteBudget {
    /// The standing of a write that nobody waits for. A save's is 1 at worst. Past its share, this one needs the bucket 94% full.
    pub const BACKGROUND: f64 = 1.25;

    pub fn new(now: Time, capacity_bytes: u64, drive_writes_per_day: f64) -> Self {
        let bytes_per_second = capacity_bytes as f64 * drive_writes_per_day / 86_400.0;
        let burst_bytes = (bytes_per_second * BURST_SECONDS).min(capacity_bytes as f64 * BURST_SHARE);
        Self { bytes_per_second, burst_bytes, credit_bytes: burst_bytes, updated: now, last_background: (now, 0) }
    }

    fn credit_at(&self, now: Time) -> f64 {
        (self.credit_bytes + (now - self.updated).as_secs_f64() * self.bytes_per_second).min(self.burst_bytes)
    }

    /// Whether the bucket is full enough for a save of this standing. It therefore settles at the level where the saves
    /// that stand better cost just what the budget earns.
    pub fn admits(&self, now: Time, standing: f64) -> bool {
        let standing = if standing == Self::BACKGROUND && self.is_background_due(now) { 0.0 } else { standing };
        self.credit_at(now) > self.burst_bytes * standing * CHOOSY_BELOW
    }

    fn is_background_due(&self, now: Time) -> bool {
        let (began, bytes) = self.last_background;
        (now - began).as_secs_f64() * self.bytes_per_second * BACKGROUND_SHARE >= bytes as f64
    }

    /// What has just been charged was for a background write.
    pub fn count_as_background(&mut self, now: Time, bytes: u64) {
        self.last_background = (now, bytes);
    }

    pub fn charge(&mut self, now: Time, bytes: u64) {
        self.credit_bytes = self.credit_at(now) - bytes as f64;
        self.updated = self.updated.max(now);
    }

    /// Takes back a charge for bytes that were never written.
    pub fn refund(&mut self, now: Time, bytes: u64) {
        self.credit_bytes = self.credit_at(now) + bytes as f64;
        self.updated = self.updated.max(now);
    }

    /// Charges `bytes` if it admits them.
    pub fn spend(&mut self, now: Time, standing: f64, bytes: u64) -> bool {
        let admitted = self.admits(now, standing);
        if admitted {
            self.charge(now, bytes);
        }
        admitted
    }
}
