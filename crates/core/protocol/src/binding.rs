//! Which cluster a client, command or node belongs to, and which masters it dials.
//!
//! An address may come to lead to another cluster, so neither the first master to answer nor the highest epoch decides.
//! Invariant: once bound, only that cluster's masters add or take away an address.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use crate::{
    Address, ClusterId, Epoch,
    control::Announce,
    probe::{self, Guard},
};

const MAX_MEMBERS: usize = 32;

/// What has last come of dialling an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Awaited,
    /// Still awaited, after longer than a healthy master takes.
    Late,
    /// The dial failed, or the master there has no cluster yet.
    Nothing,
    Names(ClusterId),
}

/// Why there is no cluster to listen to, though some have answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dispute {
    /// Names the addresses.
    pub text: String,
    /// They name different clusters. Otherwise the silent ones may only be starting.
    pub is_conflict: bool,
}

#[derive(Default)]
pub struct Binding {
    /// The addresses given, each with the one that its master advertises.
    seeds: BTreeMap<Address, Option<Address>>,
    words: BTreeMap<Address, Word>,
    cluster: Option<ClusterId>,
    /// Most of the seeds, or a disk, have named `cluster`. Otherwise it was only the sole one to answer.
    is_firm: bool,
    members: BTreeSet<Address>,
    voters: BTreeSet<Address>,
    members_epoch: Epoch,
    /// The masters, present or left behind, that the one at each address has listed, before there was a cluster to believe.
    hearsay: BTreeMap<Address, BTreeSet<Address>>,
    /// The addresses of masters that wait to be added to a cluster. An empty one that counts itself a voter has its own.
    newcomers: BTreeSet<Address>,
    /// The caller is adding a master, so any empty one waits for that.
    is_growing: bool,
    /// What names have resolved to, since a seed may be another name for a member.
    places: BTreeMap<Address, Vec<SocketAddr>>,
}

impl Binding {
    pub fn new(seeds: &[Address]) -> Self {
        Self { seeds: seeds.iter().map(|seed| (seed.clone(), None)).collect(), ..Self::default() }
    }

    /// For an operator who adds a master, and so knows why some are empty.
    pub fn for_growth(seeds: &[Address]) -> Self {
        Self { is_growing: true, ..Self::new(seeds) }
    }

    /// The one cluster to listen to. There is none while most of the seeds contradict a choice that was made without them.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.filter(|&ours| self.is_firm || self.most_of(self.seeds.keys()).is_none_or(|most| most == ours))
    }

    /// The seeds, for ever, and the members that no seed reaches.
    pub fn to_dial(&self) -> BTreeSet<&Address> {
        let leads_elsewhere = |seed| self.named_at(seed).is_some_and(|named| Some(named) != self.cluster);
        let is_reached = |member| self.aliases(member).any(|seed| !leads_elsewhere(seed));
        self.seeds.keys().chain(self.members.iter().filter(|member| !is_reached(member))).collect()
    }

    /// Call [`Self::review`] next.
    pub fn heard(&mut self, dialled: &Address, word: Word) {
        self.words.insert(dialled.clone(), word);
        self.newcomers.remove(dialled);
    }

    /// As [`Self::heard`].
    pub fn announced(&mut self, dialled: &Address, announce: &Announce) {
        self.heard(dialled, announce.cluster.map_or(Word::Nothing, Word::Names));
        if probe::broken(Guard::OneCluster) && announce.cluster.is_some() {
            (self.cluster, self.is_firm) = (announce.cluster, true);
        }
        if self.cluster.is_none() {
            self.hearsay.remove(dialled);
            if announce.cluster.is_none() && (announce.voters.is_empty() || self.is_growing) {
                self.newcomers.insert(dialled.clone());
            }
            // A master that waits to join knows where the others are.
            let listed = match announce.cluster {
                None => &mut self.members,
                Some(_) => self.hearsay.entry(dialled.clone()).or_default(),
            };
            add(listed, &announce.masters);
            add(listed, &announce.left_behind);
        }
    }

    /// The names that may show a silent seed to be a member. Answer each with [`Self::resolved`].
    pub fn to_resolve(&self) -> BTreeSet<&Address> {
        let mut names = BTreeSet::from_iter(self.strangers().filter(|seed| self.word(seed) != Word::Awaited));
        if self.cluster.is_some() || names.is_empty() || self.listed().next().is_none() {
            return BTreeSet::new();
        }
        names.extend(self.listed());
        names.retain(|name| !self.places.contains_key(name));
        names
    }

    /// As [`Self::heard`]. A name that does not resolve has no places.
    pub fn resolved(&mut self, name: Address, places: Vec<SocketAddr>) {
        self.places.insert(name, places);
    }

    /// The name by which the other masters know the one at this address.
    pub fn advertised<'a>(&'a self, dialled: &'a Address) -> &'a Address {
        self.seeds.get(dialled).and_then(Option::as_ref).unwrap_or(dialled)
    }

    pub fn word(&self, dialled: &Address) -> Word {
        self.words.get(dialled).copied().unwrap_or(Word::Awaited)
    }

    /// Takes the members from a master of [`Self::cluster`]. Any can add to them, but only the latest primary takes one away.
    pub fn learn(&mut self, dialled: &Address, announce: &Announce) {
        // One that is not in its own list may run on a copy of another cluster's folder, and would lead there.
        let is_member = announce.masters.contains(&announce.sender);
        if announce.cluster.is_none() || announce.cluster != self.cluster() || !is_member {
            return;
        }
        if let Some(advertised) = self.seeds.get_mut(dialled) {
            *advertised = Some(announce.sender.clone());
        }
        if let Some(epoch) = announce.leads.filter(|&epoch| epoch >= self.members_epoch) {
            self.members_epoch = epoch;
            self.members.clear();
            self.voters.clear();
        }
        add(&mut self.members, &announce.masters);
        if self.voters.is_empty() {
            add(&mut self.voters, &announce.voters);
        }
    }

    /// `own` are the clusters that this process's disks belong to.
    pub fn review(&mut self, own: &BTreeSet<ClusterId>) {
        let dialled: BTreeSet<_> = self.to_dial().into_iter().cloned().collect();
        self.words.retain(|address, _| dialled.contains(address));
        self.hearsay.retain(|address, _| dialled.contains(address));
        let only_own = own.first().copied().filter(|own_id| own.len() == 1 && self.named().contains(own_id));
        let chosen = only_own.or_else(|| match self.cluster {
            None => self.first_choice(own),
            Some(ours) => self.successor(ours).or(Some(ours)),
        });
        if chosen != self.cluster {
            self.cluster = chosen;
            self.members_epoch = Epoch::default();
        }
        self.is_firm |= chosen.is_some() && [only_own, self.most_of(self.seeds.keys())].contains(&chosen);
    }

    pub fn dispute(&self) -> Option<Dispute> {
        let name = |(address, _)| Some(format!("{address} is of cluster {}", self.named_at(address)?));
        let mut names: Vec<_> = self.words.iter().filter_map(name).collect();
        if self.cluster().is_some() || names.is_empty() || !self.has_heard_all() || !self.to_resolve().is_empty() {
            return None;
        }
        let is_conflict = self.cluster.is_some() || self.named().len() > 1;
        if !is_conflict {
            names.extend(
                self.strangers().map(|seed| format!("{seed} is silent or empty, and no master of that cluster")),
            );
        }
        Some(Dispute { text: names.join(", "), is_conflict })
    }

    fn first_choice(&self, own: &BTreeSet<ClusterId>) -> Option<ClusterId> {
        let may_be_ours = |cluster: &ClusterId| own.is_empty() || own.contains(cluster);
        let named = self.named();
        let is_few = |count| 2 * count < self.seeds.len();
        // Beside a silent seed, a newcomer may be waiting for that one's cluster.
        let unexplained = self.strangers().filter(|seed| !self.newcomers.contains(seed)).count();
        let knows_the_seeds =
            unexplained == 0 || is_few(if self.is_growing { unexplained } else { self.strangers().count() });
        let is_unopposed = named.len() == 1 && self.has_heard_all() && knows_the_seeds;
        let sole = named.first().copied().filter(|sole| is_unopposed && may_be_ours(sole));
        // A majority against a disk stops it, so every address first has its chance to speak for that disk.
        self.most_of(self.seeds.keys()).filter(|most| may_be_ours(most) || self.has_heard_all()).or(sole)
    }

    /// The cluster that has been made anew where this one was.
    fn successor(&self, ours: ClusterId) -> Option<ClusterId> {
        let may_answer = |address: &Address| match self.word(address) {
            Word::Awaited | Word::Late => true,
            word => word == Word::Names(ours),
        };
        let dialled = self.to_dial();
        let mut ways = self.members.iter().flat_map(|member| self.aliases(member).chain([member]));
        if ways.any(|way| dialled.contains(way) && may_answer(way)) {
            return None;
        }
        let by_seeds = self.most_of(self.seeds.keys()).filter(|_| !self.is_firm || self.voters.is_empty());
        self.most_of(self.voters.iter()).or(by_seeds)
    }

    /// A frozen master costs no long wait if those that have answered count it as theirs.
    fn has_heard_all(&self) -> bool {
        self.to_dial().into_iter().all(|address| match self.word(address) {
            Word::Awaited => false,
            Word::Late => self.is_listed(address),
            Word::Nothing | Word::Names(_) => true,
        })
    }

    /// The members of the clusters that are answering.
    fn listed(&self) -> impl Iterator<Item = &Address> {
        self.hearsay.iter().filter(|(teller, _)| self.named_at(teller).is_some()).flat_map(|(_, members)| members)
    }

    fn is_listed(&self, address: &Address) -> bool {
        let places = |name| self.places.get(name).into_iter().flatten();
        self.listed().any(|member| member == address || places(member).any(|at| places(address).any(|it| it == at)))
    }

    /// The seeds that name no cluster, and that no cluster counts as its own. They speak against the one that answers.
    fn strangers(&self) -> impl Iterator<Item = &Address> {
        self.seeds.keys().filter(|seed| self.named_at(seed).is_none() && !self.is_listed(seed))
    }

    fn most_of<'a>(&'a self, addresses: impl Iterator<Item = &'a Address>) -> Option<ClusterId> {
        let vote = |address| [address].into_iter().chain(self.aliases(address)).find_map(|way| self.named_at(way));
        let votes: Vec<_> = addresses.map(vote).collect();
        let has_most = |cluster: &ClusterId| 2 * votes.iter().filter(|&&it| it == Some(*cluster)).count() > votes.len();
        self.named().into_iter().find(has_most)
    }

    /// The seeds that have led to this member.
    fn aliases<'a>(&'a self, member: &'a Address) -> impl Iterator<Item = &'a Address> {
        self.seeds.iter().filter(move |(_, advertised)| advertised.as_ref() == Some(member)).map(|(seed, _)| seed)
    }

    fn named(&self) -> BTreeSet<ClusterId> {
        self.words.keys().filter_map(|address| self.named_at(address)).collect()
    }

    fn named_at(&self, address: &Address) -> Option<ClusterId> {
        if let Word::Names(cluster) = self.word(address) { Some(cluster) } else { None }
    }
}

fn add(known: &mut BTreeSet<Address>, listed: &[Address]) {
    known.extend(listed.iter().take(MAX_MEMBERS - known.len()).cloned());
}
