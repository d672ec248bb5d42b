//! Who the masters are, and which sets of them may decide.
//!
//! A membership takes effect when it is appended, not when it commits. So whoever witnessed a change holds it, and an
//! election that hears every voter of an old membership hears of the next.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Address, ClusterId, mount::Recovery, wire::Wire};

use crate::{MAX_MASTERS, disk::recovery};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Wire)]
pub(crate) struct Membership {
    pub cluster: ClusterId,
    /// The latest recovery that this history has been through.
    #[borsh(serialize_with = "recovery::write", deserialize_with = "recovery::read")]
    pub forced: Recovery,
    pub voters: BTreeSet<Address>,
    /// The previous voters during a joint change, and otherwise empty.
    pub outgoing: BTreeSet<Address>,
    /// Members outside `voters`. Each is promoted once it has rejoined and caught up.
    pub learners: BTreeSet<Address>,
}

impl Membership {
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn all_voters(&self) -> impl Iterator<Item = &Address> {
        self.voters.union(&self.outgoing)
    }

    pub fn is_voter(&self, who: &Address) -> bool {
        self.voters.contains(who) || self.outgoing.contains(who)
    }

    pub fn members(&self) -> BTreeSet<&Address> {
        self.all_voters().chain(&self.learners).collect()
    }

    pub fn is_member(&self, who: &Address) -> bool {
        self.is_voter(who) || self.learners.contains(who)
    }

    /// Whether those who pass the test are a majority of the voters, and of the outgoing voters too.
    pub fn has_quorum(&self, test: impl Fn(&Address) -> bool) -> bool {
        let majority = |set: &BTreeSet<Address>| set.iter().filter(|who| test(who)).count() > set.len() / 2;
        majority(&self.voters) && (!self.is_joint() || majority(&self.outgoing))
    }

    /// The joint step towards other voters. Members that are left out become learners.
    pub fn towards(&self, voters: BTreeSet<Address>) -> Self {
        let learners = self.members().into_iter().filter(|who| !voters.contains(who)).cloned().collect();
        Self { voters, outgoing: self.voters.clone(), learners, ..self.clone() }
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && self.members().len() <= MAX_MASTERS
            && recovery::can_store(self.forced)
    }
}

/// The Raft library's name for a master: never zero, and with the top bit clear.
pub(crate) fn raft_id(who: &Address) -> u64 {
    (twox_hash::XxHash3_64::oneshot(who.as_str().as_bytes()) >> 1).max(1)
}
