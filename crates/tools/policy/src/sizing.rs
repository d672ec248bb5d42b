//! From what a cache hit and saved to the bandwidth and the nodes that it takes.

use std::time::Duration;

use kvkeep_traffic::Request;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::positive_size;

const PEAK_WINDOW: Duration = Duration::from_secs(10);
/// Loads come in bursts and some prefixes are hot, so they turn late well before every node is fully busy.
const BUSY_AT_PEAK: f64 = 0.5;

#[derive(clap::Args)]
pub struct Node {
    /// The disk space of one node
    #[arg(long, value_name = "SIZE", default_value = "8TB", value_parser = positive_size)]
    pub node_disk: u64,
    /// The bytes that one node can move in a second: its link's or its drives', whichever is less
    #[arg(long, value_name = "SIZE", default_value = "6GB", value_parser = positive_rate)]
    pub node_speed: u64,
}

fn positive_rate(text: &str) -> Result<u64, String> {
    Some(kvkeep_units::parse_rate(text)?).filter(|&rate| rate > 0).ok_or_else(|| "expected a size above 0".into())
}

/// Bytes a second over the busiest ten seconds, if every hit is read from a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Peak {
    pub peak_read_bytes_per_second: f64,
    pub peak_written_bytes_per_second: f64,
}

/// What one request read and wrote, in bytes.
pub struct Moved {
    pub at: Duration,
    pub read: f64,
    pub written: f64,
}

impl Node {
    /// Enough for both the space and the traffic.
    pub fn count(&self, disk_bytes: u64, peak: Option<Peak>) -> u64 {
        let traffic = peak.map_or(0.0, |peak| peak.peak_read_bytes_per_second + peak.peak_written_bytes_per_second);
        disk_bytes.div_ceil(self.node_disk).max((traffic / BUSY_AT_PEAK / self.node_speed as f64).ceil() as u64)
    }
}

/// `None` if no time passes.
pub fn peak(requests: &[Moved]) -> Option<Peak> {
    let window = Some(PEAK_WINDOW.min(requests.last()?.at - requests[0].at)).filter(|window| !window.is_zero())?;
    let (mut first, mut read, mut written, mut most) = (0, 0.0, 0.0, (0.0, 0.0));
    for request in requests {
        (read, written) = (read + request.read, written + request.written);
        while request.at - requests[first].at >= window {
            (read, written) = (read - requests[first].read, written - requests[first].written);
            first += 1;
        }
        if read + written >= most.0 + most.1 {
            most = (read, written);
        }
    }
    let seconds = window.as_secs_f64();
    Some(Peak { peak_read_bytes_per_second: most.0 / seconds, peak_written_bytes_per_second: most.1 / seconds })
}

/// Over the distinct blocks, if every request gives the size of its own.
pub fn mean_block_bytes(requests: &[Request]) -> Option<u64> {
    let mut sizes = FxHashMap::default();
    for request in requests {
        let bytes = u64::from(request.block_bytes?);
        sizes.extend(request.blocks.iter().map(|&block| (block, bytes)));
    }
    sizes.values().sum::<u64>().checked_div(sizes.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_are_counted_for_the_busiest_ten_seconds_or_for_the_space() {
        let second = |at| Moved {
            at: Duration::from_secs(at),
            read: if (30..40).contains(&at) { 90.0 } else { 5.0 },
            written: 10.0,
        };
        let busiest = peak(&Vec::from_iter((0..100).map(second)));
        assert_eq!(busiest, Some(Peak { peak_read_bytes_per_second: 90.0, peak_written_bytes_per_second: 10.0 }));
        let node = Node { node_disk: 1000, node_speed: 40 };
        assert_eq!([node.count(1001, busiest), node.count(7001, busiest), node.count(1001, None)], [5, 8, 2]);
        assert_eq!(peak(&[second(3), second(3)]), None);
    }
}
