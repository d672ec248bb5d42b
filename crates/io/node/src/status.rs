//! How one disk is.

use std::path::PathBuf;

use kvkeep_node::Stopped;
use kvkeep_protocol::{NamespaceId, mount::Health};

use crate::volume::Volume;

#[derive(Clone, Debug)]
pub struct DiskStatus {
    pub path: PathBuf,
    pub namespace: NamespaceId,
    /// The id that a restored disk had, until it has opened under its new one.
    pub former: Option<NamespaceId>,
    pub state: DiskState,
    pub objects: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// Waiting for a primary to open it, or unanswered by one for a lease.
    Mounting,
    Open,
    /// Its I/O fails, or it does not answer. It recovers unaided.
    Failing,
    /// The masters' addresses now lead to another cluster, and it waits for its own.
    Displaced,
    Stopped(Stopped),
}

pub(crate) fn status(volume: &Volume) -> DiskStatus {
    let status = |state, objects| DiskStatus {
        path: volume.path.clone(),
        namespace: volume.namespace(),
        former: None,
        state,
        objects,
    };
    // A lender's own thread asks this, and must outlive a bug in the node.
    if volume.is_broken() {
        return status(DiskState::Failing, 0);
    }
    volume.step(|node, now| {
        let state = match node.stopped() {
            Some(why) => DiskState::Stopped(why),
            None if node.is_displaced() => DiskState::Displaced,
            None if !matches!(node.health(now), Health::Good | Health::Behind) => DiskState::Failing,
            None if node.is_open() && node.has_lease(now) => DiskState::Open,
            None => DiskState::Mounting,
        };
        DiskStatus { former: node.former_id(), ..status(state, node.objects()) }
    })
}
