//! Whether a cluster is healthy, judged once for the page, the metrics and `kvkeep status`.

use kvkeep_protocol::admin::{ClusterStatus, MasterStatus, NamespaceState, NamespaceStatus, Problem, Role};

use crate::{advice, racks, saturation};

/// Adds the problems that show in the primary's lists of masters and disks to those that it named itself, and says what is
/// saturated.
pub fn add_evident_problems(status: &mut ClusterStatus) {
    let mut evident: Vec<_> = status.masters.iter().filter_map(of_master).collect();
    evident.extend(status.namespaces.iter().filter_map(of_disk));
    evident.extend(status.witnesses.iter().filter_map(of_witness));
    evident.extend(of_all_disks(&status.namespaces));
    status.problems.append(&mut evident);
    racks::add_problems(status);
    status.saturated = saturation::find(status);
    status.is_down |= !status.namespaces.iter().any(NamespaceStatus::is_serving);
    status.advice = advice::of(&status.last_minute);
}

/// A lent disk takes only its own tenant's puts, which is enough only where there are no nodes.
fn of_all_disks(disks: &[NamespaceStatus]) -> Option<Problem> {
    let is_out = |disk: &NamespaceStatus| disk.draining || disk.departed;
    let mut of_nodes = disks.iter().filter(|disk| disk.owner.is_none()).peekable();
    let message = if disks.iter().all(is_out) {
        "No disk takes puts, so nothing can be saved. If nodes are running, read their logs."
    } else if of_nodes.peek().is_some() && of_nodes.all(is_out) {
        "No node's disk takes puts, so only tenants that lend a disk can save. If that is meant, forget the nodes' disks."
    } else {
        return None;
    };
    Some(Problem::new("no_disks", "", message))
}

fn of_master(MasterStatus { address, role, .. }: &MasterStatus) -> Option<Problem> {
    let (kind, what) = match role {
        Role::Primary | Role::Standby => return None,
        Role::Recovering => ("master_recovering", "is catching up"),
        Role::Unreachable => ("master_unreachable", "does not answer the primary"),
    };
    Some(Problem::new(kind, address, format!("Master {address} {what}.")))
}

fn of_witness(disk: &NamespaceStatus) -> Option<Problem> {
    let NamespaceStatus { id, host, address, .. } = disk;
    let message = format!("Witness {id} on {host} at {address} does not answer.");
    let is_missed = disk.silent && (disk.seated || disk.is_expected()) && !disk.ahead;
    is_missed.then(|| Problem::new("witness_silent", id, message))
}

fn of_disk(disk: &NamespaceStatus) -> Option<Problem> {
    let (kind, what) = match disk.state {
        // The primary names this one itself.
        _ if disk.ahead => return None,
        NamespaceState::Dormant if !disk.is_expected() => return None,
        NamespaceState::Dormant if disk.draining && disk.is_empty() => {
            ("disk_dormant", "was drained and has stopped. `kvkeep forget` it")
        }
        NamespaceState::Dormant if disk.overdue => {
            ("disk_dormant", "has been away for over an hour. If it is gone for good, `kvkeep forget` it")
        }
        NamespaceState::Dormant => ("disk_dormant", "has lost its lease, and its objects are hidden"),
        _ if disk.silent => ("disk_silent", "is silent or stalled, and its objects are hidden"),
        NamespaceState::Quarantined => ("disk_quarantined", "serves nothing until it is fenced and rebuilt"),
        NamespaceState::Open if disk.writable || disk.draining => return None,
        NamespaceState::Open => ("disk_read_only", "fails or delays writes, so it takes no puts"),
    };
    let NamespaceStatus { id, host, address, .. } = disk;
    let rack = disk.rack.as_ref().map(|rack| format!(" in rack {rack}")).unwrap_or_default();
    Some(Problem::new(kind, id, format!("Disk {id} on {host} at {address}{rack} {what}.")))
}

#[test]
fn a_dead_witness_is_a_problem_for_as_long_as_it_has_a_seat() {
    use kvkeep_protocol::{Extent, Geometry, mount::Disk};

    let geometry = Geometry { data: Extent { offset: 0, length: 4096 }, max_extents: 1 };
    let disk = Disk { address: "witness:1".into(), host: "witness".into(), geometry, write_budget: Some(0) };
    let kind = |silent, departed, seated| {
        let witness = NamespaceStatus { silent, departed, seated, ..NamespaceStatus::unmounted(1.into(), &disk) };
        of_witness(&witness).map(|problem| problem.kind)
    };
    assert_eq!([kind(true, false, false), kind(true, true, true)], [0; 2].map(|_| Some("witness_silent".into())));
    assert_eq!([kind(false, false, true), kind(true, true, false)], [None, None]);
}

/// B1676.
#[test]
fn a_lent_disk_does_not_make_up_for_drained_nodes() {
    use kvkeep_protocol::{Extent, Geometry, mount::Disk};

    let geometry = Geometry { data: Extent { offset: 0, length: 4096 }, max_extents: 1 };
    let disk = Disk { address: "host:1".into(), host: "host".into(), geometry, write_budget: None };
    let node = NamespaceStatus::unmounted(1.into(), &disk);
    let (lent, drained) =
        (NamespaceStatus { owner: Some(1.into()), ..node.clone() }, NamespaceStatus { draining: true, ..node.clone() });
    let disks = [lent, drained, node];
    assert_eq!([1, 2, 3].map(|count| of_all_disks(&disks[..count]).is_some()), [false, true, false]);
}
