//! A change of masters is witnessed before the voters can outgrow those from before it.
//!
//! Old drives of some earlier voters pass for current ones, and those masters can elect one of themselves. That is harmless
//! while the present voters can't commit without them. Otherwise only the witnesses can stop them, by a mark from after the
//! change. Without one, both groups would serve under one id.
//!
//! Three masters that demote and promote one another never outgrow any pair, so they never wait for a witness.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::{
    Address,
    probe::{self, Guard},
};

use super::Consensus;
use crate::{LogIndex, membership::Membership};

#[derive(Default)]
pub(super) struct Growth {
    /// Earlier sets of voters, each with the index of the entry that ended it, until the witnesses have stored that.
    earlier: BTreeMap<BTreeSet<Address>, LogIndex>,
    witnessed: LogIndex,
}

impl Consensus {
    /// The index of the last change of voters, unless the witnesses are known to have stored a mark from after it.
    pub fn unwitnessed_change(&self) -> Option<LogIndex> {
        self.growth.earlier.values().copied().max()
    }

    /// Most witnesses have stored a mark of this index, or no witness has ever sat.
    pub fn witnessed(&mut self, index: LogIndex) {
        self.growth.witnessed = index;
        self.growth.earlier.retain(|_, ended| *ended > index);
    }

    /// Call whenever the log's memberships may have changed. A snapshot takes the earlier ones out of the log.
    pub(super) fn note_earlier_voters(&mut self) {
        let joint = self.raft.store().memberships().filter(|(_, it)| it.is_joint());
        for (index, membership) in
            joint.filter(|(index, _)| self.config.has_witnesses && *index > self.growth.witnessed)
        {
            self.growth.earlier.insert(membership.outgoing.clone(), index);
        }
    }

    /// Whether this change would first let the voters commit without some earlier ones, of which no witness could tell.
    pub(super) fn outgrows_unwitnessed(&self, next: &Membership) -> bool {
        let is_outgrown =
            |earlier: &BTreeSet<Address>, by: &BTreeSet<Address>| by.difference(earlier).count() > by.len() / 2;
        let mut earlier = self.growth.earlier.keys().chain([&self.members.voters]);
        self.config.has_witnesses
            && earlier.any(|it| is_outgrown(it, &next.voters) && !is_outgrown(it, &self.members.voters))
            && !probe::broken(Guard::GrowthWitnessed)
    }
}
