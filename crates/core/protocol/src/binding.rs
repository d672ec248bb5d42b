//! Which cluster a client, command or node belongs to, and which masters it dials.
//!
//! An address may come to lead to another cluster, so neither the first master to answer nor the highest epoch decides.
//! Invariant: once bound, only that cluster's masters add or take away an address.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Address, ClusterId, Epoch, control::Announce};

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
    /// The members that masters have listed before there was a cluster to believe.
    hearsay: BTreeSet<Address>,
}

impl Binding {
    pub fn new(seeds: &[Address]) -> Self {
        Self { seeds: seeds.iter().map(|seed| (seed.clone(), None)).collect(), ..Self::default() }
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
    }

    /// As [`Self::heard`].
    pub fn announced(&mut self, dialled: &Address, announce: &Announce) {
        self.heard(dialled, announce.cluster.map_or(Word::Nothing, Word::Names));
        if self.cluster.is_none() {
            // A master that waits to join knows where the others are.
            let listed = if announce.cluster.is_none() { &mut self.members } else { &mut self.hearsay };
            add(listed, &announce.masters);
        }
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

    /// Names the addresses, if they lead to a cluster and yet there is none to listen to.
    pub fn dispute(&self) -> Option<String> {
        let name = |(address, _)| Some(format!("{address} is of cluster {}", self.named_at(address)?));
        let names: Vec<_> = self.words.iter().filter_map(name).collect();
        (self.cluster().is_none() && !names.is_empty() && self.has_heard_all()).then(|| names.join(", "))
    }

    fn first_choice(&self, own: &BTreeSet<ClusterId>) -> Option<ClusterId> {
        let may_be_ours = |cluster: &ClusterId| own.is_empty() || own.contains(cluster);
        let named = self.named();
        let sole = named.first().copied().filter(|sole| named.len() == 1 && may_be_ours(sole) && self.has_heard_all());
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
            Word::Late => self.hearsay.contains(address),
            Word::Nothing | Word::Names(_) => true,
        })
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
