//! What the tests share.

mod firewall;
mod lender;
mod load;
mod relay;
mod rig;

use std::time::Duration;

pub use crate::common::{Ran, command, kvkeep, metric};
pub use anyhow::Result;
pub use firewall::Firewall;
pub use kvkeep::Status;
pub use kvkeep_cluster::{Objects, Spec, eventually};
pub use kvkeep_protocol::admin::NamespaceState::{Dormant, Open, Quarantined};
pub use load::Load;
pub use relay::{DataRelay, NarrowPath, Switchboard};
pub use rig::{LEASE, Rig, TENANT, as_shipped, crowded, spec};

pub const KB: usize = 1000;
pub const MB: usize = 1_000_000;
/// For calls that are expected to fail.
pub const BRIEFLY: Duration = Duration::from_millis(300);

pub fn count(answers: &[kvkeep::Answer], status: Status) -> usize {
    answers.iter().filter(|answer| answer.status == status).count()
}
