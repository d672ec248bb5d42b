//! Deriving a free map from a namespace's records, on any thread.

use kvkeep_catalog::{CopyName, NamespaceNumber, Taken};
use kvkeep_protocol::{Extent, MountGeneration, data::GrantKey};
use kvkeep_space::FreeMap;

/// Tells a rebuild from any other, of this primary or an earlier one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Ticket {
    pub nonce: u64,
    pub serial: u64,
    pub number: NamespaceNumber,
}

/// What a quarantined namespace's records occupy.
pub(crate) struct Occupancy {
    pub mount: MountGeneration,
    /// Until a rebuild takes them.
    pub records: Option<Taken>,
    /// The rebuild that has taken them, and the key that its node was fenced with.
    pub rebuild: Option<(Ticket, GrantKey)>,
    /// Of records that have gone since they were frozen.
    pub freed: Vec<Extent>,
}

impl Occupancy {
    pub fn of(records: Taken) -> Self {
        Self { mount: records.mount, records: Some(records), rebuild: None, freed: Vec::new() }
    }
}

#[must_use]
pub struct Rebuild {
    pub(crate) ticket: Ticket,
    pub(crate) records: Taken,
}

#[must_use]
pub struct Rebuilt {
    pub(crate) ticket: Ticket,
    /// The error lists the records that overlap or lie out of bounds.
    pub(crate) free: Result<FreeMap, Vec<CopyName>>,
}

impl Rebuild {
    pub fn run(self) -> Rebuilt {
        Rebuilt { ticket: self.ticket, free: self.records.free_map() }
    }
}
