//! When the record of a [damaged](Absence::Damaged) copy is shown again, or given up.

use std::collections::BTreeSet;

use kvkeep_catalog::{
    Absence, Catalog, Cause, Command, CopyName, DiskCommand, Mounted, NamespaceNumber, ObjectCommand,
};

use crate::primary::sweeps::Sweeps;

/// Shows the damaged copies that a report lists, since the file that has mounted is then another one. Gives those of the
/// `missing` records that are not hidden as damaged already.
pub(super) fn reported(
    catalog: &Catalog,
    sweeps: &mut Sweeps,
    disk: NamespaceNumber,
    mut missing: Vec<CopyName>,
) -> Vec<CopyName> {
    let &Mounted { id: namespace, mount, .. } = &catalog.namespace(disk).mounted;
    let mut listed = BTreeSet::from_iter(catalog.absent(namespace, Absence::Damaged));
    missing.retain(|record| !listed.remove(&record.copy.generation));
    if !listed.is_empty() {
        let mut intact = damaged(catalog, disk);
        intact.retain(|record| listed.contains(&record.copy.generation));
        sweeps.log_batches(&intact, |copies| {
            Command::Disk(DiskCommand::SetAbsence { namespace, mount, absence: None, copies })
        });
    }
    missing
}

/// A drain can't move a damaged copy, and must not wait for one. Call once a round.
pub(crate) fn drop_from_draining_disks(catalog: &Catalog, sweeps: &mut Sweeps) {
    for (disk, logged) in catalog.namespaces().filter(|(_, it)| it.mounted.draining && it.mounted.is_confirmed()) {
        let namespace = logged.mounted.id;
        if catalog.count_absent(namespace, Absence::Damaged) > 0 && sweeps.is_idle() {
            sweeps.log_batches(&damaged(catalog, disk), |copies| {
                Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Damaged, copies })
            });
        }
    }
}

fn damaged(catalog: &Catalog, disk: NamespaceNumber) -> Vec<CopyName> {
    let frozen = catalog.freeze(disk);
    let damaged = frozen.records().filter(|&(slot, _)| catalog.absence(slot) == Some(Absence::Damaged));
    damaged.map(|(_, record)| frozen.name_of(record)).collect()
}
