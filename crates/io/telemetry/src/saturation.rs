//! Which links and drives are full, judged once for the page and `kvkeep status`.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    admin::{NamespaceState, NamespaceStatus, Saturation},
    mount::Gauge,
};

/// From this share of its rate on, a link or drive keeps a queue.
const FULL: f64 = 0.9;

/// The kinds of which some are full.
pub(crate) fn find(disks: &[NamespaceStatus]) -> Vec<Saturation> {
    let drives: Vec<_> = disks.iter().filter(|disk| disk.state == NamespaceState::Open && !disk.silent).collect();
    // Each of a node's disks tells of the same link.
    let links: BTreeMap<_, _> = drives.iter().map(|disk| (&disk.address, *disk)).collect();
    let links: Vec<_> = links.into_values().collect();
    let kinds = [
        judge("links out of nodes", &links, |disk| disk.load.send),
        judge("links into nodes", &links, |disk| disk.load.receive),
        judge("drives", &drives, |disk| disk.load.read),
        judge("drives' writes", &drives, |disk| disk.load.write),
    ];
    kinds.into_iter().flatten().collect()
}

fn judge(what: &str, disks: &[&NamespaceStatus], gauge: fn(&NamespaceStatus) -> Gauge) -> Option<Saturation> {
    let full = disks.iter().filter(|disk| gauge(disk).fullness().is_some_and(|share| share >= FULL));
    let full = full.count() as u64;
    (full > 0).then(|| Saturation { what: what.into(), full, of: disks.len() as u64 })
}
