//! Which links, drives and masters are full, judged once for the page and `kvkeep status`.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    admin::{Busy, ClusterStatus, NamespaceStatus, SATURATED, Saturation},
    mount::Gauge,
};

/// The kinds of which some are full.
pub(crate) fn find(status: &ClusterStatus) -> Vec<Saturation> {
    let drives: Vec<_> = status.namespaces.iter().filter(|disk| disk.is_serving()).collect();
    // Each of a node's disks tells of the same link.
    let links: BTreeMap<_, _> = drives.iter().map(|disk| (&disk.address, *disk)).collect();
    let links: Vec<_> = links.into_values().collect();
    let masters = status.masters.iter().map(|master| master.busy.as_ref().is_some_and(Busy::is_saturated));
    let kinds = [
        count("masters", masters),
        judge("links out of nodes", &links, |disk| disk.peak_load.send),
        judge("links into nodes", &links, |disk| disk.peak_load.receive),
        judge("drives", &drives, |disk| disk.peak_load.read),
        judge("drives' writes", &drives, |disk| disk.peak_load.write),
    ];
    kinds.into_iter().flatten().collect()
}

fn judge(what: &str, disks: &[&NamespaceStatus], gauge: fn(&NamespaceStatus) -> Gauge) -> Option<Saturation> {
    count(what, disks.iter().map(|disk| gauge(disk).fullness().is_some_and(|share| share >= SATURATED)))
}

fn count(what: &str, are_full: impl ExactSizeIterator<Item = bool>) -> Option<Saturation> {
    let of = are_full.len() as u64;
    let full = are_full.filter(|&is_full| is_full).count() as u64;
    (full > 0).then(|| Saturation { what: what.into(), full, of })
}

#[test]
fn a_master_is_full_from_nine_tenths() {
    use kvkeep_protocol::admin::{MasterStatus, Role};

    let master = |percent: Option<u8>| MasterStatus {
        rack: None,
        address: "master:1".into(),
        role: Role::Standby,
        voter: true,
        version: None,
        busy: percent.map(|percent| Busy { part: "io thread".into(), percent }),
    };
    let status = ClusterStatus { masters: [Some(89), Some(90), None].map(master).into(), ..Default::default() };
    assert_eq!(find(&status), [Saturation { what: "masters".into(), full: 1, of: 3 }]);
}
