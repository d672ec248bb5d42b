//! What the nodes' disks add to [the rule for making a cluster](kvkeep_consensus::Consensus::init).
//!
//! A used disk shows that empty masters once had a cluster. An order must then name that one as lost, so a script that
//! repeats `kvkeep init` after a boot without the volumes makes no second cluster.

use std::collections::BTreeSet;

use kvkeep_consensus::Refused;
use kvkeep_protocol::ClusterId;

use crate::Master;

impl Master {
    pub(crate) fn init(&mut self, succeeds: Option<ClusterId>) -> Result<(), Refused> {
        match self.word_of_used_disks() {
            Some(why) if succeeds.is_none_or(|old| !self.earlier_clusters().contains(&old)) => {
                Err(Refused::Invalid(why))
            }
            _ => self.consensus.init(succeeds),
        }
    }

    pub(crate) fn note_used_disks(&mut self) {
        if self.consensus.cluster().is_none() && !self.earlier_clusters().is_empty() {
            self.consensus.saw_used_disk();
        }
    }

    /// What to tell an operator, if the masters have no cluster and some disks have.
    pub(crate) fn word_of_used_disks(&self) -> Option<String> {
        self.consensus.needs_an_order().then_some(())?;
        let old = self.earlier_clusters().pop_first()?;
        Some(format!(
            "nodes' disks belong to cluster {old}, so start the masters on that cluster's folders. If those are lost for \
             good, run `kvkeep init --succeeds {old}`, and then delete the nodes' disk files"
        ))
    }

    /// A lender's word does not count, or one tenant could keep a cluster from being made.
    fn earlier_clusters(&self) -> BTreeSet<ClusterId> {
        let connected = self.near_disks.of_nodes().filter(|(_, near)| self.connections.contains_key(&near.link));
        connected
            .filter_map(|(_, near)| near.cluster)
            .filter(|it| self.config.consensus.name.is_none_or(|name| name == it.name()))
            .collect()
    }
}
