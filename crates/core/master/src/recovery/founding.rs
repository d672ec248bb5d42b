//! What the nodes' disks add to [the rule for making a cluster](kvkeep_consensus::Consensus::init).
//!
//! A used disk shows that empty masters once had a cluster. An order must then name that one as lost, so a script that
//! repeats `kvkeep init` after a boot without the volumes makes no second cluster.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_consensus::Refused;
use kvkeep_protocol::{ClusterId, ConnectionId, NamespaceId};

use crate::Master;

/// The cluster of each node's disk that knows no primary. A lender's word does not count, or one tenant could keep a cluster
/// from being made.
pub(crate) type UsedDisks = BTreeMap<(ConnectionId, NamespaceId), ClusterId>;

impl Master {
    pub(crate) fn init(&mut self, succeeds: Option<ClusterId>) -> Result<(), Refused> {
        let is_named = |old: ClusterId| self.earlier_clusters().iter().any(|&it| it == old || old.succeeds(it));
        match self.advice_on_used_disks() {
            Some(why) if !succeeds.is_some_and(is_named) => Err(Refused::Invalid(why)),
            _ => self.consensus.init(succeeds),
        }
    }

    /// What to tell an operator, if the masters have no cluster and some disks have.
    pub(crate) fn advice_on_used_disks(&self) -> Option<String> {
        self.consensus.needs_an_order().then_some(())?;
        let clusters = self.earlier_clusters();
        let old = clusters.iter().find(|&&old| !clusters.iter().any(|later| later.succeeds(old)))?;
        Some(format!(
            "nodes' disks belong to cluster {old}, so start the masters on that cluster's folders. If those are lost for \
             good, run `kvkeep init --succeeds {old}`, set the quotas again and hand out the new id"
        ))
    }

    fn earlier_clusters(&self) -> BTreeSet<ClusterId> {
        let has_our_name = |it: &ClusterId| self.config.consensus.name.is_none_or(|name| name == it.name());
        self.used_disks.values().copied().filter(has_our_name).collect()
    }
}
