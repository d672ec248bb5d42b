//! The ranges of one grant, from their allocation until they are a record or free again.
//!
//! A hold can't be copied, and each way to end it consumes it. Its [`Allocation`], which a command needs, is given out only
//! in exchange for the right to cancel it. So a range that is recorded, or may yet be, can't be freed through its hold.

use kvkeep_catalog::{Allocation, Catalog, NamespaceNumber};
use kvkeep_protocol::{ExtentGeneration, NamespaceId, ObjectId, mount::CopyId};

/// Ranges that no command names yet. End it with [`Namespaces::cancel`](crate::Namespaces::cancel), or propose it.
#[must_use]
pub struct Hold {
    pub(crate) home: NamespaceNumber,
    pub(crate) place: Allocation,
    pub(crate) object: ObjectId,
}

/// Ranges that a command in the log names. Only [`Namespaces::settle`](crate::Namespaces::settle) ends it.
#[must_use]
pub struct Proposed(pub(crate) Hold);

impl Hold {
    /// Its disk, unless that has since been mounted again or forgotten. The number may then be another disk's.
    pub fn home(&self, catalog: &Catalog) -> Option<NamespaceNumber> {
        let logged = catalog.get_namespace(self.home)?;
        (logged.mounted.mount == self.place.mount).then_some(self.home)
    }

    pub fn namespace(&self) -> NamespaceId {
        self.place.namespace
    }

    pub fn generation(&self) -> ExtentGeneration {
        self.place.generation
    }

    pub fn copy_id(&self) -> CopyId {
        CopyId { generation: self.place.generation, object: self.object }
    }

    pub fn footprint(&self) -> u64 {
        self.place.footprint()
    }

    /// Gives the place to put in a command.
    pub fn propose(self) -> (Proposed, Allocation) {
        let place = self.place.clone();
        (Proposed(self), place)
    }
}

impl Proposed {
    pub fn hold(&self) -> &Hold {
        &self.0
    }
}
