//! The racks in `kvkeep status`.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::admin::{ClusterStatus, NamespaceStatus};

use crate::output::{self, size};

/// A table of the racks, and notes on what their layout can't do. Empty if no disk has a label.
pub fn render(status: &ClusterStatus) -> Vec<String> {
    let mut racks = BTreeMap::<Option<&str>, Vec<&NamespaceStatus>>::new();
    for disk in status.namespaces.iter().filter(|disk| disk.is_expected()) {
        racks.entry(disk.rack.as_deref()).or_default().push(disk);
    }
    if racks.keys().all(Option::is_none) {
        return Vec::new();
    }
    let mut rows = vec![["RACK", "HOSTS", "DISKS", "USED", "CAPACITY", "HIDDEN"].map(str::to_owned).to_vec()];
    let mut rooms = Vec::new();
    for (&rack, disks) in &racks {
        let sum = |of: fn(&NamespaceStatus) -> u64| disks.iter().map(|disk| of(disk)).sum::<u64>();
        let counts = [BTreeSet::from_iter(disks.iter().map(|disk| &disk.host)).len(), disks.len()];
        let bytes = [sum(|it| it.used), sum(|it| it.capacity), sum(|it| if it.silent { it.used } else { 0 })];
        let figures = counts.map(|count| count.to_string()).into_iter().chain(bytes.map(size));
        rows.push([rack.unwrap_or("-").to_owned()].into_iter().chain(figures).collect());
        let of_nodes = sum(|it| if it.owner.is_none() { it.capacity } else { 0 });
        rooms.extend((of_nodes > 0).then_some((of_nodes, rack)));
    }
    [output::table(&rows)].into_iter().chain(note(&rooms).map(|note| output::table(&[vec![note]]))).collect()
}

/// How many disks do not serve, and where those stand.
pub fn disks_out(status: &ClusterStatus) -> Option<String> {
    let expected = || status.namespaces.iter().filter(|disk| disk.is_expected());
    let out = Vec::from_iter(expected().filter(|disk| !disk.is_serving()));
    let mut by_rack = BTreeMap::<_, u64>::new();
    out.iter().filter_map(|disk| disk.rack.as_ref()).for_each(|rack| *by_rack.entry(rack).or_default() += 1);
    let racks = String::from_iter(by_rack.iter().map(|(rack, disks)| format!(", {disks} in rack {rack}")));
    let line = format!("not serving: {} of {} disks{racks}", out.len(), expected().count());
    (!out.is_empty()).then(|| output::table(&[vec![line]]))
}

/// `rooms` has the capacity of each rack's nodes.
fn note(rooms: &[(u64, Option<&str>)]) -> Option<String> {
    let all: u64 = rooms.iter().map(|(room, _)| room).sum();
    let &(largest, rack) = rooms.iter().max().filter(|_| rooms.len() > 1)?;
    let share = largest as f64 / all as f64;
    if rooms.iter().any(|(_, rack)| rack.is_none()) {
        Some("note: some nodes have no --rack, so their copies and witnesses may share a rack with others.".into())
    } else {
        let (rack, percent) = (rack?, 100.0 * share);
        let copies = if share > 0.5 { ", and objects with two copies can't fill it" } else { "" };
        (share * rooms.len() as f64 > 1.2).then(|| {
            format!("note: the racks are unequal. Rack {rack} has {percent:.0}% of the room, so its loss costs that share{copies}.")
        })
    }
}

/// Adds each row's rack to a table, if any has one.
pub fn add_column(rows: &mut [Vec<String>], racks: &[Option<&str>]) {
    if racks.iter().any(Option::is_some) {
        let cells = ["RACK"].into_iter().chain(racks.iter().map(|rack| rack.unwrap_or("-")));
        rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell.into()));
    }
}
