//! A rolling restart: every node stops in turn, and the next stops once the one before serves again.
//!
//! How long that takes is known only afterwards. So there is traffic for the slowest roll, and the replay ends with the roll.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kvkeep_cluster::{Cluster, Driver};

use crate::{Args, fault::Fault};

const AWAY: Duration = Duration::from_secs(3);
/// The traffic allows each node this long to stop and to open its disks.
const STOP_AND_START: Duration = Duration::from_secs(30);
/// As in the systemd unit and the chart.
pub const ANNOUNCE_STOP: (&str, &str) = ("KVKEEP_ANNOUNCE_STOP", "20s");

pub fn longest(args: &Args) -> Duration {
    away(args).saturating_add(STOP_AND_START).saturating_mul(args.nodes.into())
}

fn away(args: &Args) -> Duration {
    args.return_after.unwrap_or(AWAY)
}

/// Returns once the last node serves again.
pub fn run(fault: Fault, cluster: &mut Cluster, args: &Args, driver: &Driver) -> Result<()> {
    for node in 0..cluster.nodes.len() {
        if fault == Fault::RollUnannounced {
            cluster.nodes[node].kill();
        } else {
            cluster.nodes[node].ask_to_stop();
            cluster.nodes[node].finish(Instant::now() + STOP_AND_START);
        }
        ensure!(driver.sleep_until(driver.now() + away(args)), "interrupted");
        cluster.nodes[node].start()?;
        cluster.wait_ready()?;
    }
    Ok(())
}
