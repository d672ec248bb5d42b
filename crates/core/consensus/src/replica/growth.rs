//! A change of masters is witnessed before the voters can outgrow those from before it.
//!
//! Old drives of some earlier voters pass for current ones, and those masters can elect one of themselves. That is harmless
//! while the present voters can't commit without them. Otherwise only the witnesses can stop them, by a mark from after the
//! change. Without one, both groups would serve under one id.
//!
//! Three masters that demote and promote one another never outgrow any pair, so they wait for no witness. The exception is a
//! primary that knows the last demotion only from a snapshot, and so can't rule out that the pair grew from one master.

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
    /// The last membership that this process has seen.
    seen: LogIndex,
}

/// The smallest subsets without which these voters can't commit.
fn halves(voters: &BTreeSet<Address>) -> impl Iterator<Item = BTreeSet<Address>> {
    let masks = (0..1u32 << voters.len()).filter(|mask| mask.count_ones() as usize == voters.len().div_ceil(2));
    masks.map(|mask| {
        voters.iter().enumerate().filter(|(at, _)| mask >> at & 1 == 1).map(|(_, who)| who.clone()).collect()
    })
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

    /// Call whenever the log's memberships may have changed.
    pub(super) fn note_earlier_voters(&mut self) {
        let (log, growth) = (self.raft.store(), &mut self.growth);
        for (index, membership) in log.memberships().filter(|_| self.config.has_witnesses) {
            if index <= growth.witnessed {
                continue;
            }
            let before = if membership.is_joint() { &membership.outgoing } else { &membership.voters };
            growth.earlier.extend(membership.is_joint().then(|| (before.clone(), index)));
            // A snapshot does not say which voters came earlier. Any that these have outgrown were witnessed first.
            if index <= log.base().index && index > growth.seen && before.len() > 1 {
                halves(before).for_each(|half| _ = growth.earlier.entry(half).or_insert(index));
            }
        }
        growth.seen = log.membership().map_or(0, |(index, _)| index);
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
