//! Nodes' disks that are up together under one host label and path, as in containers with one host name. The log notes them, so that
//! neither is [taken for the other's replacement](crate::recovery::departures) when it dies.

use std::collections::BTreeMap;

use kvkeep_catalog::{Command, DiskCommand};
use kvkeep_namespace::Namespaces;

use crate::{context::Context, recovery::departures::location};

pub(in crate::primary) fn note(cx: &mut Context, namespaces: &Namespaces) {
    let mut by_location = BTreeMap::<_, Vec<_>>::new();
    for (number, _) in namespaces.iter().filter(|(_, it)| !it.silent && it.link.is_some()) {
        let mounted = &cx.catalog.namespace(number).mounted;
        if mounted.owner.is_none() && !mounted.path.is_empty() {
            by_location.entry(location(mounted)).or_default().push(mounted);
        }
    }
    let shared = by_location.values().filter(|disks| disks.iter().any(|it| it.disk.address != disks[0].disk.address));
    for mounted in shared.flatten().filter(|it| !it.labels.has_namesake) {
        cx.out.propose(&Command::Disk(DiskCommand::HasNamesake(mounted.id)));
    }
}
