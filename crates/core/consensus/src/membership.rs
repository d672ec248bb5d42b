//! Who the masters are, and which sets of them may decide.
//!
//! A membership takes effect when it is appended, not when it commits. So whoever witnessed a change holds it, and an
//! election that hears every voter of an old membership hears of the next.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Address, ClusterId};

use crate::{MAX_MASTERS, lineage::Lineage};

/// Enough for the largest group to be replaced whole.
const MAX_FORMER: usize = MAX_MASTERS;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Membership {
    pub cluster: ClusterId,
    pub forced: Lineage,
    pub voters: BTreeSet<Address>,
    /// The previous voters during a joint change, and otherwise empty.
    pub outgoing: BTreeSet<Address>,
    /// Members outside `voters`. Each is promoted once it has rejoined and caught up.
    pub learners: BTreeSet<Address>,
    /// The last masters to have been removed, oldest first. Clients may still list them.
    pub former: Vec<Address>,
}

/// Earlier versions stored no former masters. There is always a voter, so an empty set in that place says that they follow.
impl BorshSerialize for Membership {
    fn serialize<W: Write>(&self, output: &mut W) -> io::Result<()> {
        (self.cluster, self.forced, BTreeSet::<Address>::new(), &self.former).serialize(output)?;
        (&self.voters, &self.outgoing, &self.learners).serialize(output)
    }
}

impl BorshDeserialize for Membership {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let (cluster, forced, voters): (_, _, BTreeSet<_>) = BorshDeserialize::deserialize_reader(input)?;
        let (former, voters) =
            if voters.is_empty() { BorshDeserialize::deserialize_reader(input)? } else { (Vec::new(), voters) };
        let (outgoing, learners) = BorshDeserialize::deserialize_reader(input)?;
        Ok(Self { cluster, forced, voters, outgoing, learners, former })
    }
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

    /// With two voters every commit is on both, so either one knows the whole history.
    pub fn is_pair(&self) -> bool {
        self.voters.len() == 2 && !self.is_joint()
    }

    /// The joint step towards other voters. Members that are left out become learners.
    pub fn towards(&self, voters: BTreeSet<Address>) -> Self {
        let learners = self.members().into_iter().filter(|who| !voters.contains(who)).cloned().collect();
        Self { voters, outgoing: self.voters.clone(), learners, ..self.clone() }
    }

    /// Call once it is no longer among the voters.
    pub fn let_go(&mut self, who: &Address) {
        self.learners.remove(who);
        self.former.retain(|earlier| earlier != who);
        self.former.push(who.clone());
        self.former.drain(..self.former.len().saturating_sub(MAX_FORMER));
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && self.members().len() <= MAX_MASTERS
            && self.former.len() <= MAX_FORMER
    }
}

/// The Raft library's name for a master: never zero, and with the top bit clear.
pub(crate) fn raft_id(who: &Address) -> u64 {
    (twox_hash::XxHash3_64::oneshot(who.as_str().as_bytes()) >> 1).max(1)
}
