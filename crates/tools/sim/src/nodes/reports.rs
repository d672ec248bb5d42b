//! Holds every report, however few copies it lists, to the outcome of one that lists them all.
//!
//! The oracle is given the whole list, and sees to it that no record which is not there stays in sight. This checks the rest
//! when the disk opens: it has dropped each copy that had no record, and no other.

use std::collections::BTreeSet;

use kvkeep_protocol::{ExtentGeneration, Generations, MountGeneration, NamespaceId, probe};

use crate::{
    oracle::Promise,
    world::{HostId, World},
};

pub struct WholeReport {
    of: (NamespaceId, MountGeneration),
    copies: BTreeSet<ExtentGeneration>,
    /// As the first page was sent.
    records: BTreeSet<ExtentGeneration>,
}

impl World {
    fn records_on(&self, namespace: NamespaceId) -> BTreeSet<ExtentGeneration> {
        let (catalog, first) = (&self.oracle.catalog, ExtentGeneration(0));
        let slots = catalog.namespace_number(namespace).into_iter().flat_map(|disk| catalog.slots_from(disk, first));
        slots.map(|slot| catalog.record(slot).generation).collect()
    }

    /// The node sends a page.
    pub(super) fn reporting(&mut self, host: HostId, namespace: NamespaceId, mount: MountGeneration) {
        let (records, state) = (self.records_on(namespace), self.nodes.entry(host).or_default());
        let copies = Generations(state.node.iter().flat_map(|node| node.durable_copies()).collect());
        self.oracle.reported(namespace, mount, &copies);
        // An open node that answers a deposed primary begins no report.
        let is_open = state.node.as_ref().is_some_and(|node| node.is_open());
        if !is_open && state.report.as_ref().is_none_or(|report| report.of != (namespace, mount)) {
            state.report =
                Some(WholeReport { of: (namespace, mount), copies: copies.0.into_iter().collect(), records });
        }
    }

    pub(super) fn check_report_once_open(&mut self, host: HostId) {
        let state = self.nodes.entry(host).or_default();
        let Some(node) = state.node.as_ref().filter(|node| node.is_open()) else { return };
        let Some(report) = state.report.take().filter(|it| it.of == (node.namespace(), state.fenced.1)) else { return };
        let (held, (namespace, mount)) = (BTreeSet::from_iter(node.durable_copies()), report.of);
        let catalog = &self.oracle.catalog;
        let logged = catalog.namespace_number(namespace).map(|disk| &catalog.namespace(disk).mounted);
        if logged.is_none_or(|logged| logged.mount != mount) || self.oracle.is_blind() {
            return;
        }
        probe::reached("oracle: a report was compared with a whole one");
        let records = self.records_on(namespace);
        for copy in &report.copies {
            // An adopted copy may have lost its record again, and is then released only as any other is.
            let was_adopted = self.oracle.was_adopted(namespace, mount, *copy);
            if held.contains(copy) && !records.contains(copy) && !report.records.contains(copy) && !was_adopted {
                self.oracle
                    .violate(Promise::ReportReplaces, format!("{namespace} opened with {copy:?}, which has no record"));
            } else if !held.contains(copy) && records.contains(copy) {
                self.oracle.violate(Promise::NoLoss, format!("{namespace} released {copy:?}, which has a record"));
            }
        }
    }
}
