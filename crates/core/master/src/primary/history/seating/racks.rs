//! Which hosts get the seats, so that the panel outlasts any one rack.
//!
//! With three racks or more, none holds half of the seats, even if that makes the panel smaller. Two racks hold half each, so
//! that either can witness a removal.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, FailureDomain, Mounted, Panel};
use kvkeep_protocol::{
    admin::Problem,
    probe::{self, Guard},
};

use super::{LEAST_HOSTS, MAX_SEATS};

/// `disks` come best first, each with whether it is up.
pub(super) fn hosts_to_seat<'a>(disks: impl Iterator<Item = (&'a Mounted, bool)>) -> Vec<&'a str> {
    let (mut seen, mut racks, mut hosts) = (BTreeSet::new(), BTreeMap::<FailureDomain, usize>::new(), Vec::new());
    for (mounted, is_up) in disks.filter(|(it, _)| seen.insert(&it.disk.host)) {
        let nth_in_rack = racks.entry(mounted.failure_domain()).and_modify(|count| *count += 1).or_insert(1);
        hosts.push((*nth_in_rack, mounted.disk.host.as_str(), is_up));
        if racks.len() == MAX_SEATS {
            break;
        }
    }
    // The racks take turns, so the last host's number is the most seats that any rack has.
    hosts.sort_by_key(|&(nth_in_rack, ..)| nth_in_rack);
    hosts.truncate(MAX_SEATS);
    let is_even = |&seats: &usize| {
        let (most, up) = (hosts[seats - 1].0, hosts[..seats].iter().filter(|(.., is_up)| *is_up).count());
        (2 * most < seats || racks.len() == 2 && 2 * most == seats) && (2 * up > seats || seats == hosts.len())
    };
    let seats = (LEAST_HOSTS..=hosts.len())
        .rev()
        .find(is_even)
        .filter(|_| !probe::broken(Guard::SeatsOverRacks))
        .unwrap_or(hosts.len());
    hosts[..seats].iter().map(|&(_, host, _)| host).collect()
}

/// If one rack holds most of the seats, though some of the `nodes` would outlast it.
pub(super) fn problem<'a>(
    catalog: &Catalog,
    panel: &Panel,
    mut nodes: impl Iterator<Item = &'a Mounted>,
) -> Option<Problem> {
    let racks = Vec::from_iter(panel.disks.iter().filter_map(|&disk| catalog.kept_disk(disk)?.rack()));
    let (held, rack) = racks.iter().map(|&rack| (racks.iter().filter(|&&other| other == rack).count(), rack)).max()?;
    let seats = panel.size();
    (2 * held > seats && nodes.any(|node| node.rack() != Some(rack))).then(|| {
        let message = format!(
            "Rack {rack} holds a majority of the witnesses, {held} of {seats}. While it is away, nothing can be removed and its blocks can't be saved again. Run nodes or `kvkeep node --witness` in three racks."
        );
        Problem::new("rack_holds_witnesses", rack, message)
    })
}
