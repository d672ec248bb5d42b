//! Which promotions have fenced each disk, and that their grants only rise.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::{Epoch, ExtentGeneration, NamespaceId, data::Grant};

use super::{Oracle, Promise};

#[derive(Default)]
pub(super) struct Fences {
    last_grants: BTreeMap<(NamespaceId, Epoch), ExtentGeneration>,
    /// With the nonce of the promotion, which tells two histories' epochs apart.
    fenced: BTreeSet<(NamespaceId, u64)>,
}

impl Fences {
    pub fn forget_grants(&mut self) {
        self.last_grants.clear();
    }
}

impl Oracle {
    pub fn fencing(&mut self, disk: NamespaceId, nonce: u64) {
        self.fences.fenced.insert((disk, nonce));
    }

    /// Whether the present primary has accepted a mount of the disk, and so has seen its mark.
    pub(super) fn has_been_fenced(&self, disk: NamespaceId) -> bool {
        self.fences.fenced.contains(&(disk, self.catalog.mark().nonce))
    }

    /// Grants on a namespace must rise, across remounts too.
    pub(super) fn check_generation(&mut self, grant: &Grant) {
        let last = self.fences.last_grants.insert((grant.namespace, grant.generation.epoch()), grant.generation);
        self.require(last < Some(grant.generation), Promise::Fenced, || format!("{grant:?} came after {last:?}"));
    }
}
