//! A backup that is tried on spare machines has its cluster's id, or a successor's, and may run at an address that
//! processes still list. Its masters are outsiders, which a process neither hears nor counts.
//!
//! A master is kin to others if it lists one of them, or has their history on a folder of its own. A trial's master does
//! neither. Outsiders are those that are no kin to the first of these that there is:
//!
//! 1. The masters whose primary the process has followed, while any of them answers.
//! 2. The masters that have at least half of its addresses.
//! 3. The masters that have been through no restore or recovery that its disks don't know of.
//!
//! A master that was an outsider while the first were serving has not taken their place, so it stays one until it stops.

use std::collections::{BTreeMap, BTreeSet};

use super::{Disks, MAX_MEMBERS};
use crate::{Address, ClusterId, Epoch, control::Announce, mount::Recovery};

#[derive(Default)]
pub(super) struct Outsiders {
    /// By the address that was dialled.
    heard: BTreeMap<Address, Heard>,
    /// The last primary to be followed.
    followed: Option<Heard>,
    shunned: Verdicts,
}

#[derive(Clone)]
struct Heard {
    cluster: ClusterId,
    /// 0.4.0 does not say.
    recovery: Option<Recovery>,
    is_restored: bool,
    sender: Address,
    /// With the sender. A restored master's are those on its list.
    members: BTreeSet<Address>,
    left_behind: BTreeSet<Address>,
    leads: Option<Epoch>,
    serves: bool,
}

pub(super) type Verdicts = BTreeMap<Address, Shunned>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shunned {
    ForNow,
    UntilItStops,
}

impl Heard {
    fn has_history_of(&self, other: &Self) -> bool {
        !self.is_restored && self.recovery.is_some() && (self.cluster, self.recovery) == (other.cluster, other.recovery)
    }

    fn is_kin_to(&self, other: &Self) -> bool {
        // The members of one that is not serving may be long out of date, but 0.4.0 gives nothing else to go by.
        let are_its_members_current = other.serves || other.recovery.is_none();
        self.has_history_of(other)
            || self.members.contains(&other.sender)
            || are_its_members_current && !self.members.is_disjoint(&other.members)
    }

    fn is_news_to(&self, disks: &Disks) -> bool {
        let is_known = |it| it == Recovery::default() || disks.get(&self.cluster) == Some(&it);
        self.is_restored || !self.recovery.is_none_or(is_known)
    }
}

impl Outsiders {
    /// Whether the master there is an outsider to one of these clusters, or to one that other masters answer for.
    pub fn contains(&self, dialled: &Address, clusters: impl Iterator<Item = ClusterId>) -> bool {
        let mut clusters = clusters.chain(self.heeded().map(|it| it.cluster));
        self.doubts(dialled) && clusters.any(|it| it.is_related_to(self.heard[dialled].cluster))
    }

    /// Whether the master there may be a trial's, though perhaps of a cluster that has yet to answer.
    pub fn doubts(&self, dialled: &Address) -> bool {
        self.shunned.contains_key(dialled)
    }

    /// The members of the masters that are in doubt.
    pub fn doubted_members(&self) -> impl Iterator<Item = &Address> {
        self.shunned.keys().flat_map(|at| &self.heard[at].members)
    }

    pub fn announced(&mut self, dialled: &Address, announce: &Announce) {
        let Some(cluster) = announce.cluster else { return };
        let Announce { sender, masters, left_behind, leads, abstains, history, .. } = announce;
        let list = history.as_ref().and_then(|it| it.restored_among.as_ref());
        let heard = Heard {
            cluster,
            recovery: history.as_ref().map(|it| it.recovery),
            is_restored: list.is_some(),
            sender: sender.clone(),
            members: list.unwrap_or(masters).iter().take(MAX_MEMBERS).chain([sender]).cloned().collect(),
            left_behind: left_behind.iter().take(MAX_MEMBERS).cloned().collect(),
            leads: *leads,
            serves: leads.is_some() || !abstains,
        };
        self.heard.insert(dialled.clone(), heard);
    }

    /// The address now leads to a master of this cluster, or to none.
    pub fn leads_to(&mut self, dialled: &Address, cluster: Option<ClusterId>) {
        self.retain(|at, its| at != dialled || Some(its) == cluster);
    }

    pub fn retain(&mut self, stays: impl Fn(&Address, ClusterId) -> bool) {
        self.heard.retain(|at, it| stays(at, it.cluster));
        self.shunned.retain(|at, _| self.heard.contains_key(at));
    }

    /// `are_half` says whether some addresses make up at least half of the process's. Pass the result to [`Self::shun`].
    pub fn judge(&self, disks: &Disks, are_half: impl Fn(&BTreeSet<&Address>) -> bool) -> Verdicts {
        let with_half = Vec::from_iter(self.heard.values().filter(|it| are_half(&self.addresses_of(it))));
        let verdict = |at: &Address, it: &Heard| {
            let is_related = |other: &&Heard| other.cluster.is_related_to(it.cluster);
            let ours = || self.ours().filter(is_related);
            let mut listed = with_half.iter().copied().filter(is_related).peekable();
            if self.followed.iter().filter(is_related).chain(ours()).any(|own| it.is_kin_to(own)) {
                return None;
            }
            if ours().any(|own| own.serves) || self.shunned.get(at) == Some(&Shunned::UntilItStops) {
                return Some(Shunned::UntilItStops);
            }
            let is_outsider = match (ours().next(), listed.peek()) {
                (Some(_), _) => true,
                (None, Some(_)) => !listed.any(|other| it.is_kin_to(other)),
                (None, None) => it.is_news_to(disks),
            };
            is_outsider.then_some(Shunned::ForNow)
        };
        self.heard.iter().filter_map(|(at, it)| Some((at.clone(), verdict(at, it)?))).collect()
    }

    pub fn shun(&mut self, verdicts: Verdicts) {
        self.shunned = verdicts;
    }

    /// With a tie both groups are heard and neither is followed. A node then tells the masters that a recovery has replaced
    /// to stand down.
    pub fn follow(&mut self, cluster: ClusterId) {
        let heeded = || self.heeded().filter(|it| it.cluster == cluster);
        if let Some(primary) = heeded().filter(|it| it.leads.is_some()).max_by_key(|it| it.leads)
            && heeded().all(|it| it.is_kin_to(primary) || primary.is_kin_to(it))
        {
            self.followed = Some(primary.clone());
        }
    }

    fn heeded(&self) -> impl Iterator<Item = &Heard> {
        self.heard.iter().filter(|(at, _)| !self.doubts(at)).map(|(_, it)| it)
    }

    /// The members of the followed primary that answer.
    fn ours(&self) -> impl Iterator<Item = &Heard> {
        let followed = self.followed.as_ref();
        let is_ours = move |it: &&Heard| {
            followed.is_some_and(|own| own.cluster == it.cluster && own.members.contains(&it.sender))
        };
        self.heard.values().filter(is_ours)
    }

    /// Those that this master and the others of its history list, and those that have led to them.
    fn addresses_of<'a>(&'a self, master: &'a Heard) -> BTreeSet<&'a Address> {
        let group = self.heard.values().filter(|it| master.has_history_of(it)).chain([master]);
        let listed = BTreeSet::from_iter(group.flat_map(|it| it.members.iter().chain(&it.left_behind)));
        let ways = self.heard.iter().filter(|(_, it)| listed.contains(&it.sender)).map(|(at, _)| at);
        ways.chain(listed.iter().copied()).collect()
    }
}
