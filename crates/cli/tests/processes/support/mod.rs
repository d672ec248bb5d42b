//! What the tests share.

mod firewall;
mod lender;
mod load;
mod relay;
mod rig;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

pub use crate::common::{Ran, command, kvkeep, metric};
pub use anyhow::Result;
pub use firewall::Firewall;
pub use kvkeep::Status;
pub use kvkeep_cluster::{Objects, Spec, eventually};
pub use kvkeep_protocol::admin::NamespaceState::{Dormant, Open, Quarantined};
pub use kvkeep_protocol::limits::LEASE;
pub use load::Load;
pub use relay::{DataRelay, NarrowPath, Switchboard};
pub use rig::{Rig, TENANT, as_shipped, crowded, spec};

pub const KB: usize = 1000;
pub const MB: usize = 1_000_000;
/// For calls that are expected to fail.
pub const BRIEFLY: Duration = Duration::from_millis(300);

pub fn count(answers: &[kvkeep::Answer], status: Status) -> usize {
    answers.iter().filter(|answer| answer.status == status).count()
}

/// Runs `work` while each of these many threads calls `repeat`, with its own number and a count, over and over.
pub fn beside<T>(
    threads: usize,
    repeat: impl Fn(usize, usize) -> Result<()> + Sync,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (done, repeat) = (&AtomicBool::new(false), &repeat);
    thread::scope(|scope| {
        let run = |number| move || (0..).take_while(|_| !done.load(Relaxed)).try_for_each(|turn| repeat(number, turn));
        let threads: Vec<_> = (0..threads).map(|number| scope.spawn(run(number))).collect();
        let result = work();
        done.store(true, Relaxed);
        threads.into_iter().try_for_each(|thread| thread.join().unwrap()).and(result)
    })
}
