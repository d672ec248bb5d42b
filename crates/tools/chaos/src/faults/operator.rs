//! Rounds in which an operator drains a disk or purges a tenant.

use std::thread;

use anyhow::Result;
use kvkeep_cluster::PATIENCE;
use kvkeep_protocol::{
    TenantId,
    admin::{AdminRequest, ClusterStatus},
};
use rand::Rng;

use super::Faults;
use crate::history::{Event, now};

/// The second of the load's default tenants.
const PURGED: &str = "globex";

impl Faults<'_> {
    /// Drains a node through other faults, and then deletes its disk. No loss is recorded, since none may follow.
    pub(super) fn retire_a_disk(&mut self, status: &ClusterStatus) -> Result<()> {
        let index = self.stage.masters().end + self.rng.random_range(0..self.stage.cluster.nodes.len());
        let Some(namespace) = self.stage.namespace(index, status) else { return Ok(()) };
        self.note("drain", index)?;
        self.stage.cluster.admin()?.request(AdminRequest::Drain { namespace, on: true }, PATIENCE)?;
        self.overlap(status)?;
        let status = self.stage.settle()?;
        if self.stage.namespace(index, &status) == Some(namespace) {
            let is_empty =
                |status: &ClusterStatus| status.namespaces.iter().any(|it| it.id == namespace && it.is_empty());
            self.stage.cluster.wait_for("the drain", is_empty)?;
            self.stage.process(index).kill();
            self.stage.process(index).wipe()?;
            self.stage.wiped.insert(namespace);
            self.copied.remove(&index);
            self.stage.revive(index)?;
        }
        self.recorder.record(&Event::Drained { at: now(), namespace })
    }

    pub(super) fn purge(&mut self, status: &ClusterStatus) -> Result<()> {
        let (begin, mut admin) = (now(), self.stage.cluster.admin()?);
        self.recorder.record(&Event::Fault { at: begin, what: format!("purge {PURGED}") })?;
        let purge =
            thread::spawn(move || admin.request(AdminRequest::Purge(TenantId::of(PURGED)), PATIENCE).map(|_| now()));
        self.overlap(status)?;
        let end = purge.join().expect("a request does not panic")?;
        self.recorder.record(&Event::Purged { begin, end, tenant: PURGED.into() })
    }
}
