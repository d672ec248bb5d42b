//! What the tests share.

mod firewall;
mod gatekeeper;
mod lender;
mod load;
mod relay;
mod rig;

use std::{mem, time::Duration};

use kvkeep_cluster::Driver;

pub use crate::common::{Ran, command, kvkeep, metric};
pub use anyhow::Result;
pub use firewall::Firewall;
pub use gatekeeper::Gatekeeper;
pub use kvkeep::Status;
pub use kvkeep_cluster::{Objects, Spec, eventually};
pub use kvkeep_protocol::admin::NamespaceState::{Dormant, Open, Quarantined};
pub use kvkeep_protocol::limits::LEASE;
pub use load::Load;
pub use relay::{DataRelay, NarrowPath, Switchboard};
pub use rig::{Rig, TENANT, as_shipped, crowded, spec, without_extras};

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
    let driver = Driver::default();
    let callers = (0..threads).map(|number| (number, 0));
    let step = |(number, turn): &mut (usize, usize)| repeat(*number, mem::replace(turn, *turn + 1));
    driver.during(|| driver.repeat(callers, step), work)
}

/// A copy of a disk file then passes for the original, as one on a clone of the whole drive does.
pub fn forge_stamp(path: &std::path::Path) -> Result<()> {
    let disk = kvkeep_node::MemoryDisk::from_image(std::fs::read(path)?);
    let born = std::fs::metadata(path)?.created().unwrap_or(std::time::UNIX_EPOCH);
    kvkeep_node::forge_stamp(&disk, born.duration_since(std::time::UNIX_EPOCH)?.as_nanos() as u64)?;
    Ok(std::fs::write(path, disk.image())?)
}

/// Makes the copied data of a stopped master or node look as a snapshot of its drive would.
pub fn pass_for_original(process: &kvkeep_cluster::Process) -> Result<()> {
    if process.data.is_dir() {
        return Ok(kvkeep_master_server::identity::renew(&process.data)?);
    }
    forge_stamp(&process.data)
}
