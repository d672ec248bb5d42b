//! A backup that is tried on spare machines has its cluster's id, and may run at an address that processes still list.
//! Its masters share no member with the real ones, and that makes them outsiders, on whom a process hangs up.
//!
//! - A process keeps to the masters whose primary it has followed, for as long as any of them answers.
//! - Until it has followed one, it keeps to the masters that have more of its addresses.
//! - A master that was an outsider while those were serving has not taken their place, so it stays one until it stops.

use std::collections::{BTreeMap, BTreeSet};

use super::MAX_MEMBERS;
use crate::{Address, ClusterId, Epoch, control::Announce};

#[derive(Default)]
pub(super) struct Outsiders {
    /// By the address that was dialled.
    heard: BTreeMap<Address, Heard>,
    /// The members, as the last primary to be followed named them.
    followed: BTreeSet<Address>,
    followed_in: Option<ClusterId>,
    shunned: BTreeMap<Address, Shunned>,
}

struct Heard {
    cluster: ClusterId,
    sender: Address,
    /// With the sender.
    members: BTreeSet<Address>,
    leads: Option<Epoch>,
    serves: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shunned {
    WhileOursAnswer,
    UntilItStops,
}

impl Outsiders {
    pub fn contains(&self, dialled: &Address) -> bool {
        self.shunned.contains_key(dialled)
    }

    pub fn announced(&mut self, dialled: &Address, announce: &Announce) {
        let Some(cluster) = announce.cluster else { return };
        let Announce { sender, masters, leads, abstains, .. } = announce;
        let members = masters.iter().take(MAX_MEMBERS).chain([sender]).cloned().collect();
        let serves = leads.is_some() || !abstains;
        self.heard.insert(dialled.clone(), Heard { cluster, sender: sender.clone(), members, leads: *leads, serves });
    }

    /// The address now leads to a master of this cluster, or to none.
    pub fn leads_to(&mut self, dialled: &Address, cluster: Option<ClusterId>) {
        self.heard.retain(|at, it| at != dialled || Some(it.cluster) == cluster);
        self.shunned.retain(|at, _| self.heard.contains_key(at));
    }

    pub fn review(&mut self, cluster: ClusterId, seeds: &[&Address]) {
        if self.followed_in.replace(cluster) != Some(cluster) {
            self.followed.clear();
        }
        let heard = Vec::from_iter(self.heard.iter().filter(|(_, it)| it.cluster == cluster));
        let all = || heard.iter().map(|&(_, it)| it);
        // The members of one that is not serving may be long out of date, so only those that answer count.
        let seeds_of = |master: &Heard| {
            let counts = |seed: &Address| match self.heard.get(seed) {
                Some(there) => master.members.contains(&there.sender),
                None => master.serves && master.members.contains(seed),
            };
            seeds.iter().filter(|seed| counts(seed)).count()
        };
        let most = all().map(seeds_of).max();
        let ours = Vec::from_iter(all().filter(|it| match self.followed.is_empty() {
            true => Some(seeds_of(it)) == most,
            false => self.followed.contains(&it.sender),
        }));
        let is_kin = |it: &Heard| {
            !it.members.is_disjoint(&self.followed) || ours.iter().any(|own| !own.members.is_disjoint(&it.members))
        };
        let term = ours.iter().map(|it| if it.serves { Shunned::UntilItStops } else { Shunned::WhileOursAnswer }).max();
        let earlier = |at| self.shunned.get(at).copied().filter(|&it| it == Shunned::UntilItStops);
        let others = heard.iter().filter(|(_, it)| !is_kin(it));
        let shunned = BTreeMap::from_iter(others.filter_map(|&(at, _)| Some((at.clone(), term.max(earlier(at))?))));

        // With a tie both are heard, and a node then tells the masters that a recovery has replaced to stand down.
        let heeded = || heard.iter().filter(|(at, _)| !shunned.contains_key(at)).map(|&(_, it)| it);
        if let Some(primary) = heeded().filter(|it| it.leads.is_some()).max_by_key(|it| it.leads)
            && heeded().all(|it| !it.members.is_disjoint(&primary.members))
        {
            self.followed.clone_from(&primary.members);
        }
        self.shunned = shunned;
    }
}
