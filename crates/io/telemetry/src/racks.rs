//! What is wrong with whole racks.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::admin::{ClusterStatus, NamespaceStatus, Problem, Role};

/// Replaces the problems of each lost rack's disks and masters with one for the rack.
pub(crate) fn add_problems(status: &mut ClusterStatus) {
    let mut racks = BTreeMap::<&str, Vec<&NamespaceStatus>>::new();
    for disk in status.namespaces.iter().chain(&status.witnesses) {
        disk.rack.iter().for_each(|rack| racks.entry(rack).or_default().push(disk));
    }
    let serving = BTreeSet::from_iter(status.namespaces.iter().filter(|it| !it.silent).map(|it| &it.host));
    let mut found = Vec::from_iter(holds_most_masters(status));
    for (rack, disks) in racks {
        // Lenders come and go. But nodes that hide objects are missed for as long as nothing stands in their place.
        let is_missed = |it: &&NamespaceStatus| {
            it.owner.is_none() && !it.ahead && (it.is_expected() || it.objects > 0 && !serving.contains(&it.host))
        };
        let nodes = || disks.iter().filter(|it| it.owner.is_none());
        if !disks.iter().any(is_missed) || nodes().any(|it| !it.silent) {
            continue;
        }
        let silent = || disks.iter().filter(|it| it.silent);
        let masters =
            status.masters.iter().filter(|it| it.rack.as_deref() == Some(rack) && it.role == Role::Unreachable);
        let masters = Vec::from_iter(masters.map(|it| it.address.to_string()));
        let subjects = BTreeSet::from_iter(silent().map(|it| it.id.to_string()).chain(masters.iter().cloned()));
        let symptoms = ["disk_silent", "disk_dormant", "disk_unreachable", "witness_silent", "master_unreachable"];
        status.problems.retain(|it| !(symptoms.contains(&it.kind.as_str()) && subjects.contains(&it.subject)));

        let (count, bytes, objects) =
            silent().fold((0, 0, 0), |(count, bytes, objects), it| (count + 1, bytes + it.used, objects + it.objects));
        let nor_masters = String::from_iter(masters.iter().map(|master| format!(", nor master {master}")));
        let message = format!(
            "Rack {rack} is lost: none of its nodes answers{nor_masters}. That hides {bytes} bytes ({:.0}% of those stored) in {objects} copies, on {count} of the disks. If it is gone for good, `kvkeep forget` them.",
            100.0 * bytes as f64 / status.used.max(1) as f64
        );
        found.push(Problem::new("rack_lost", rack, message));
    }
    status.problems.append(&mut found);
}

/// That matters only where something would outlast the rack.
fn holds_most_masters(status: &ClusterStatus) -> Option<Problem> {
    let (racks, all) = (Vec::from_iter(status.masters.iter().filter_map(|it| it.rack.as_ref())), status.masters.len());
    let (held, rack) = racks.iter().map(|&rack| (racks.iter().filter(|&&other| other == rack).count(), rack)).max()?;
    let disks = status.namespaces.iter().filter(|it| !it.departed).filter_map(|it| it.rack.as_ref());
    (all > 1 && 2 * held > all && disks.chain(racks.iter().copied()).any(|other| other != rack)).then(|| {
        let message = format!(
            "Rack {rack} holds a majority of the masters, {held} of {all}, so the whole cache stops while it is away. Spread the masters over three racks."
        );
        Problem::new("rack_holds_masters", rack, message)
    })
}
