//! The machine's clocks that nobody can set.

use std::{fs, time::Duration};

use kvkeep_master::Boot;
use rustix::time::{ClockId, clock_gettime};

fn read(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// Since the machine started. The clocks are read in an order in which a pause between them adds nothing.
pub fn time_suspended() -> Duration {
    read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
}

/// Call when the master's clock reads zero. `None` without `/proc`.
pub fn boot() -> Option<Boot> {
    let monotonic = read(ClockId::Monotonic);
    let mut name = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    // A container may have an uptime of its own.
    name.extend(fs::read("/proc/self/timens_offsets").unwrap_or_default());
    Some(Boot { id: u128::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk()?), monotonic })
}
