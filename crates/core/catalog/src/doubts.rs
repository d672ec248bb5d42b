//! Which records may be of removed objects, because the log has or may have lost history, and who could tell.
//!
//! The rule: one panel of nodes' disks vouches for the log. Until it has, the records from before a doubt are withheld.
//! No put is granted while no panel sits.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Epoch, ExtentGeneration, KeyDigest, Level, MountGeneration, NamespaceId, TenantId,
    probe::{self, Guard},
};

use crate::{Catalog, Mounted, Name, Panel, Seats, Slot, Unwitnessed, legacy::OldDoubts};

/// Whether a record may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Trusted,
    /// Not until witnesses have answered, which should be soon.
    Doubted,
    /// Not until witnesses have returned. A put may replace it meanwhile.
    Hidden,
    /// Never: the masters have lost history.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// `None` until the first node has mounted.
    pub seats: Option<Seats>,
    pub calls: Vec<Call>,
    /// The owners of disks that have shown a mark which the log lacks, each with the first such disk. A node's disk, whose
    /// owner is `None`, speaks for every tenant. A lent disk speaks only for its own, which could remove those keys anyway.
    pub lost: BTreeMap<Option<TenantId>, NamespaceId>,
    pub unwitnessed: Unwitnessed,
    /// The position of the last doubt, until the witnesses have stored a later mark. Any key may have a value in history
    /// that this log lacks, and if that history were put back, they would not know of a later one. So no put is granted.
    pub unwitnessed_doubt: Option<u64>,
    /// An earlier release found that the log came from a copied folder and [names no witnesses](Self::names_witnesses). A panel that sat now would
    /// share no disk with the one that the original may have, so none does.
    pub awaits_operator: bool,
    /// `Some` from the first sign of an earlier release until [`WitnessCommand::Upgrade`](crate::WitnessCommand::Upgrade).
    pub(crate) old: Option<OldDoubts>,
}

/// A roll call that has yet to end.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// Records granted in this epoch or before were in the log when it came into doubt.
    pub through: Epoch,
    /// The witnesses of that time, whoever has taken their seats since. With none, only an operator can end the call.
    pub panels: Vec<Panel>,
    pub state: CallState,
    /// The disks that have had such records.
    pub holders: BTreeSet<NamespaceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum CallState {
    Listening,
    /// Too few have shown their marks within a lease. The call goes on.
    Stalled,
    /// An operator has given its records up, and they are being dropped.
    Abandoned,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CallOutcome {
    /// Enough of each panel have shown their marks.
    Heard,
    Stalled,
    Abandoned,
    /// No record that the call withheld is left.
    Emptied,
    /// An operator has said that no history was lost.
    Vouched,
}

impl Mounted {
    /// Whether its node was started with `--witness`, which gives it no budget for objects. Such a disk is always
    /// draining, so nothing is placed on it.
    pub fn is_witness_only(&self) -> bool {
        self.disk.write_budget == Some(0)
    }
}

impl Call {
    /// Whether hearing the disks that count would be enough.
    pub fn is_heard(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        !self.panels.is_empty() && self.panels.iter().all(|panel| panel.is_heard(&counts))
    }

    /// Whether a record with this generation is among those that it is about.
    pub fn is_about(&self, generation: ExtentGeneration) -> bool {
        generation <= self.last_generation()
    }

    pub fn last_generation(&self) -> ExtentGeneration {
        let counter_bits = ExtentGeneration::COUNTER_BITS;
        ExtentGeneration(u64::from(self.through.0) << counter_bits | !(!0 << counter_bits))
    }

    pub fn witnesses(&self) -> impl Iterator<Item = NamespaceId> {
        self.panels.iter().flat_map(|panel| &panel.disks).copied()
    }

    pub fn names(&self, disk: NamespaceId) -> bool {
        self.witnesses().any(|witness| witness == disk)
    }
}

impl Doubts {
    pub fn panels(&self) -> impl Iterator<Item = &Panel> {
        self.seats.iter().flat_map(Seats::panels)
    }

    /// Whether some disk that the log names would know of any history that followed it.
    pub fn names_witnesses(&self) -> bool {
        self.seats.as_ref().is_some_and(|seats| !seats.sitting.can_agree(|_| false))
    }

    /// Whether this disk has a seat, and half of the witnesses have yet to store the masters' last restart.
    pub fn awaits_witness(&self, disk: NamespaceId) -> bool {
        self.unwitnessed_doubt.is_some() && self.panels().any(|panel| panel.disks.contains(&disk))
    }

    pub fn is_lost_for(&self, tenant: TenantId) -> bool {
        self.lost.contains_key(&None) || self.lost.contains_key(&Some(tenant))
    }

    /// Whether a roll call may end at any moment.
    pub fn is_calling(&self) -> bool {
        self.calls.iter().any(|call| call.state == CallState::Listening)
    }

    /// Whether the witnesses are being called or a node has seen lost history, which bears on every tenant.
    pub fn concern_all(&self) -> bool {
        self.is_calling() || self.lost.contains_key(&None)
    }

    /// Whether the key's value must not be served, since the end of the one before it has yet to be witnessed.
    pub fn withholds(&self, name: Name) -> bool {
        self.unwitnessed.withholds(name)
    }

    /// Whether the disks that count are enough to witness a removal.
    pub fn can_witness(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.seats.is_some() && self.panels().all(|panel| panel.can_witness(&counts))
    }

    /// The latest position that enough of the witnesses have stored.
    pub fn witnessed(&self, stored: impl Fn(NamespaceId) -> Option<u64>) -> Option<u64> {
        let positions = self.panels().flat_map(|panel| &panel.disks).filter_map(|&disk| stored(disk));
        positions.filter(|&position| self.can_witness(|disk| stored(disk) >= Some(position))).max()
    }

    pub(crate) fn seat(&mut self, sitting: &Panel, position: u64) {
        let leaving = match &self.seats {
            _ if sitting.size() == 0 || self.awaits_operator => return,
            None => None,
            Some(Seats { sitting, leaving: None }) => Some((sitting.clone(), position)),
            Some(_) => return,
        };
        self.seats = Some(Seats { sitting: sitting.clone(), leaving });
    }

    pub(crate) fn vacate(&mut self, disk: NamespaceId) {
        self.seats.iter_mut().for_each(|seats| seats.vacate(disk));
        self.old.iter_mut().for_each(|old| old.vacate(disk));
    }

    /// The keys have lost their values. Any earlier log names no witnesses if this one has none, and so serves nothing unasked.
    pub(crate) fn emptied(&mut self, tenant: TenantId, keys: &[KeyDigest], position: u64, hash_seed: u64) {
        if self.seats.is_some() || self.old.as_ref().is_some_and(OldDoubts::has_seats) {
            self.unwitnessed.emptied(tenant, keys, position, hash_seed);
        }
    }

    /// A copy that was granted before a doubt may be put on record after it.
    pub(crate) fn stored(&mut self, disk: NamespaceId, granted: ExtentGeneration) {
        self.calls.iter_mut().filter(|call| call.is_about(granted)).for_each(|call| _ = call.holders.insert(disk));
    }

    /// The object of this name has these blocks.
    pub(crate) fn saved(&mut self, name: Name, keys: &[KeyDigest]) {
        self.unwitnessed.saved(name, keys);
        self.old.iter_mut().for_each(|old| old.saved(name));
    }

    pub(crate) fn called(&mut self, through: Epoch, outcome: CallOutcome) {
        let Some(at) = self.calls.iter().position(|call| call.through == through) else { return };
        match outcome {
            CallOutcome::Stalled => self.calls[at].state = self.calls[at].state.max(CallState::Stalled),
            CallOutcome::Abandoned => self.calls[at].state = CallState::Abandoned,
            CallOutcome::Heard | CallOutcome::Emptied | CallOutcome::Vouched => _ = self.calls.remove(at),
        }
    }
}

impl Catalog {
    /// Every lookup, on any master, must ask this before it names a record.
    #[inline]
    pub fn trust(&self, slot: Slot) -> Trust {
        let doubts = &self.doubts;
        if doubts.calls.is_empty() && doubts.lost.is_empty() && doubts.unwitnessed.withholds_none() {
            return Trust::Trusted;
        }
        let (name, call) = (self.name_of(slot), self.calls_since(slot).map(|call| call.state).max());
        let is_withheld = doubts.withholds(name);
        let is_in_service = |disk| self.kept_disk(disk).is_some_and(|it| !it.is_dormant());
        if doubts.is_lost_for(name.tenant) {
            Trust::Lost
        } else if call > Some(CallState::Listening) || is_withheld && !doubts.can_witness(is_in_service) {
            Trust::Hidden
        } else if call.is_some() || is_withheld {
            Trust::Doubted
        } else {
            Trust::Trusted
        }
    }

    /// Whether a further copy of this record would be refused, since it would pass for a record from after the doubt.
    /// A copy is a put as far as [`Doubts::unwitnessed_doubt`] goes.
    pub fn is_in_doubt(&self, slot: Slot) -> bool {
        self.trust(slot) != Trust::Trusted || self.doubts.unwitnessed_doubt.is_some()
    }

    /// The roll calls that began after the record was granted.
    pub(crate) fn calls_since(&self, slot: Slot) -> impl Iterator<Item = &Call> {
        let record = self.record(slot);
        self.doubts.calls.iter().filter(move |call| record.dates_from(call.through))
    }

    /// The disk, unless it has been forgotten.
    pub fn kept_disk(&self, disk: NamespaceId) -> Option<&Mounted> {
        Some(&self.namespace(self.namespace_number(disk)?).mounted).filter(|mounted| !mounted.forgetting)
    }

    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    /// Whether the log is from 0.3.0 or earlier, and holds disks or records for which no witness can vouch. Only then does
    /// an operator's word count.
    pub fn predates_witnesses(&self) -> bool {
        let Doubts { calls, awaits_operator, .. } = &self.doubts;
        self.level() == Level::default()
            && self.history.signing.is_some_and(|it| it.since > MountGeneration(0))
            && (*awaits_operator || !self.doubts.names_witnesses() || calls.iter().any(|it| !it.is_heard(|_| true)))
    }

    /// The disks on which the call may still withhold records. The log may have added some since the caller copied it.
    pub fn holders_in<'a>(&'a self, call: &'a Call) -> impl Iterator<Item = &'a Mounted> {
        let logged = self.doubts.calls.iter().filter(|it| it.through == call.through);
        let holders = BTreeSet::from_iter(logged.chain([call]).flat_map(|it| &it.holders));
        let known = holders.into_iter().filter_map(|&disk| Some(self.namespace(self.namespace_number(disk)?)));
        known.filter(|it| it.usage.records > 0 && !it.mounted.forgetting).map(|it| &it.mounted)
    }

    pub(crate) fn doubt(&mut self, is_copied: bool) {
        self.doubts.unwitnessed_doubt = Some(self.position);
        self.doubts.awaits_operator |= is_copied && !self.doubts.names_witnesses();
        self.call_witnesses();
    }

    pub(crate) fn call_witnesses(&mut self) {
        if self.records == 0 || probe::broken(Guard::RollCall) {
            return;
        }
        probe::reached("catalog: restored records came into doubt");
        let call = self.new_call(self.epoch(), self.doubts.panels().flat_map(Panel::to_be_heard).collect());
        // What an operator has given up stays so.
        self.doubts.calls.retain(|earlier| earlier.panels != call.panels || earlier.state == CallState::Abandoned);
        self.doubts.calls.push(call);
    }

    pub(crate) fn give_up(&mut self, seam: Epoch) {
        if self.last_seam() == Some(seam) && self.doubts.calls.is_empty() {
            probe::reached("catalog: gave up the objects from before a seam");
            let call = self.new_call(seam, self.doubts.panels().cloned().collect());
            self.doubts.calls.push(Call { state: CallState::Abandoned, ..call });
            self.doubts.lost.remove(&None);
            self.history.cut_at(seam);
        }
    }

    pub(crate) fn new_call(&self, through: Epoch, panels: Vec<Panel>) -> Call {
        let holders = self.namespaces().filter(|(_, it)| it.usage.records > 0).map(|(_, it)| it.mounted.id);
        Call { through, panels, state: CallState::Listening, holders: holders.collect() }
    }
}
