//! Which records may be of removed objects, because the log has or may have lost history, and who could tell.
//!
//! A node's disk speaks for every tenant. A lent disk speaks only for its own, which could remove those keys anyway.
//! So all this is kept by the disks' owner, which is `None` for the nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Epoch, ExtentGeneration, NamespaceId, TenantId,
    probe::{self, Guard},
};

use crate::{Catalog, Early, Mounted, Name, Panel, Seats, Slot, Unaware, Unwitnessed};

/// Whether a record may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Trusted,
    /// Not until witnesses have answered, which should be soon.
    Doubted,
    /// Not until witnesses have returned. A put may replace it meanwhile.
    Hidden,
    /// Never: it waits for a recovery to forget it.
    Lost,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    pub calls: Vec<Call>,
    /// The owners of disks that have shown a mark which the log lacks, each with the first such disk.
    pub lost: BTreeMap<Option<TenantId>, NamespaceId>,
    pub seats: BTreeMap<Option<TenantId>, Seats>,
    pub unwitnessed: Unwitnessed,
    /// The owners whose witnesses have yet to store a mark from after the last doubt. Any key may have a value in history
    /// that this log lacks, and if that history were put back, they would not know of a later one. So no put is granted.
    pub untold: BTreeSet<Option<TenantId>>,
    pub early: Early,
    pub unaware: Unaware,
    /// The log may go back to before version 4, and has had no primary of version 6 or later that took puts. Masters may
    /// differ in this, since an earlier snapshot does not tell. So no command's effect may depend on it.
    #[borsh(skip)]
    pub awaits_upgrade: bool,
}

/// A roll call that has yet to end.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub owner: Option<TenantId>,
    /// Records granted in this epoch or before were in the log when it came into doubt.
    pub through: Epoch,
    /// The witnesses of that time, whoever has taken their seats since. A log before version 4 names none.
    pub panels: Vec<Panel>,
    pub is_stalled: bool,
    /// It is enough to hear one of the panels.
    pub(crate) is_either_enough: bool,
    /// The bound of the early values, if these lenders witnessed no others.
    early_below: Option<ExtentGeneration>,
    /// The disks that had records then. A log before version 6 does not say.
    holders: Option<BTreeSet<NamespaceId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CallOutcome {
    /// A majority of each panel has shown its marks.
    Heard,
    /// Too few have within a lease. The call goes on.
    Stalled,
    /// What a version 4 log has for [`CallOutcome::Emptied`]. It kills as a purge up to this generation would.
    Abandoned { below: ExtentGeneration },
    /// Too few were left that could, and the records that the call withheld have been dropped.
    Emptied,
    /// An operator has said that no history was lost.
    Waived,
}

impl Call {
    fn new(owner: Option<TenantId>, through: Epoch, panels: Vec<Panel>) -> Self {
        Self { owner, through, panels, is_stalled: false, is_either_enough: false, early_below: None, holders: None }
    }

    /// Whether hearing the disks that count would be enough.
    pub fn has_majorities(&self, counts: impl Fn(NamespaceId) -> bool) -> bool {
        let has_majority = |panel: &Panel| panel.has_majority(&counts);
        if self.is_either_enough { self.panels.iter().any(has_majority) } else { self.panels.iter().all(has_majority) }
    }

    /// Whether a record with this generation is among those that it is about.
    pub fn is_about(&self, generation: ExtentGeneration) -> bool {
        generation <= self.last_generation()
    }

    pub fn last_generation(&self) -> ExtentGeneration {
        let of_epoch =
            u64::from(self.through.0) << ExtentGeneration::COUNTER_BITS | !(!0 << ExtentGeneration::COUNTER_BITS);
        ExtentGeneration(self.early_below.map_or(of_epoch, |bound| bound.0.saturating_sub(1).min(of_epoch)))
    }

    /// Whether it may withhold records on this disk.
    pub fn bears_on(&self, disk: &Mounted) -> bool {
        self.covers(disk.owner) && self.holders.as_ref().is_none_or(|holders| holders.contains(&disk.id))
    }

    pub fn names(&self, disk: NamespaceId) -> bool {
        self.panels.iter().any(|panel| panel.0.contains(&disk))
    }

    /// Whether it withholds restored records on a disk of this owner. What a node holds is for the nodes to vouch for.
    pub fn covers(&self, disk_owner: Option<TenantId>) -> bool {
        self.owner.is_none() || self.owner == disk_owner || self.panels.is_empty() && disk_owner.is_none()
    }
}

/// If just half of the nodes' seats are vacant, whatever the panel did took one of the rest, so it is enough to hear
/// each of those. More vacant seats, or half of the lenders', may have agreed to a new panel by themselves.
fn to_be_heard(owner: Option<TenantId>, panel: &Panel) -> Vec<Panel> {
    let taken = panel.0.iter().filter(|&&seat| !Panel::is_vacant(seat));
    let each = Vec::from_iter(taken.map(|&disk| Panel([disk].into())));
    if owner.is_none() && 2 * each.len() == panel.0.len() { each } else { vec![panel.clone()] }
}

impl Doubts {
    pub(crate) fn read_version_3(input: &mut impl Read) -> io::Result<Self> {
        let (through, awaited, lost): (_, BTreeSet<_>, _) = BorshDeserialize::deserialize_reader(input)?;
        let calls = awaited.into_iter().map(|owner| Call::new(owner, through, Vec::new()));
        Ok(Self { calls: calls.collect(), lost, ..Self::default() })
    }

    pub(crate) fn read_version_5(input: &mut impl Read) -> io::Result<Self> {
        let (calls, lost, seats, unwitnessed): (Vec<_>, _, _, _) = BorshDeserialize::deserialize_reader(input)?;
        let call = |(owner, through, panels, is_stalled)| Call { is_stalled, ..Call::new(owner, through, panels) };
        Ok(Self { calls: calls.into_iter().map(call).collect(), lost, seats, unwitnessed, ..Self::default() })
    }

    pub fn is_lost_for(&self, tenant: TenantId) -> bool {
        self.lost.contains_key(&None) || self.lost.contains_key(&Some(tenant))
    }

    /// Whether a roll call may end at any moment.
    pub fn is_calling(&self) -> bool {
        self.calls.iter().any(|call| !call.is_stalled)
    }

    /// Whether the nodes' disks are being called or have seen lost history, which bears on every tenant.
    pub fn concern_all(&self) -> bool {
        self.calls.iter().any(|call| call.owner.is_none() && !call.is_stalled) || self.lost.contains_key(&None)
    }

    /// Whether the key's value must not be served, since the end of the one before it has yet to be witnessed.
    pub fn withholds(&self, name: Name) -> bool {
        self.unwitnessed.withholds(name) || self.early.ended.withholds(name)
    }

    /// Each of these must witness the tenant's removals, early values apart. They come with their disks' owner.
    pub fn panels_for(&self, tenant: TenantId) -> impl Iterator<Item = (Option<TenantId>, &Panel)> {
        let lenders = self.early.bound(tenant).is_none().then_some(Some(tenant));
        let all = [None].into_iter().chain(lenders).filter_map(|owner| self.seats.get_key_value(&owner));
        all.flat_map(|(&owner, seats)| seats.panels().map(move |panel| (owner, panel)))
    }

    /// Whether the disks that count are enough of this panel to witness a removal.
    pub fn can_witness(&self, owner: Option<TenantId>, panel: &Panel, counts: impl Fn(NamespaceId) -> bool) -> bool {
        if owner.is_some() && self.is_in_doubt(owner) { panel.has_majority(counts) } else { panel.has_half(counts) }
    }

    /// Whether the owner's witnesses have yet to be heard, or told, since a doubt.
    pub fn is_in_doubt(&self, owner: Option<TenantId>) -> bool {
        self.untold.contains(&owner) || self.calls.iter().any(|call| call.owner == owner)
    }

    /// Whether the disks that count are enough for [`WitnessCommand::Told`](crate::WitnessCommand::Told).
    pub fn can_tell(&self, owner: Option<TenantId>, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.seats.get(&owner).into_iter().flat_map(Seats::panels).all(|panel| self.can_witness(owner, panel, &counts))
    }

    /// Whether they are enough to witness the panel's replacement.
    pub fn can_agree(&self, owner: Option<TenantId>, panel: &Panel, counts: impl Fn(NamespaceId) -> bool) -> bool {
        if owner.is_some() { self.can_witness(owner, panel, counts) } else { panel.has_majority(counts) }
    }

    /// Whether they are enough of every panel that witnesses the tenant's removals. With no panel, any are.
    pub fn can_witness_for(&self, tenant: TenantId, counts: impl Fn(NamespaceId) -> bool) -> bool {
        self.panels_for(tenant).all(|(owner, panel)| self.can_witness(owner, panel, &counts))
    }

    /// The latest position that enough of the tenant's witnesses have stored.
    pub fn witnessed(&self, tenant: TenantId, stored: impl Fn(NamespaceId) -> Option<u64>) -> Option<u64> {
        let positions = self.panels_for(tenant).flat_map(|(_, panel)| &panel.0).filter_map(|&disk| stored(disk));
        positions.filter(|&position| self.can_witness_for(tenant, |disk| stored(disk) >= Some(position))).max()
    }

    pub(crate) fn seat(&mut self, owner: Option<TenantId>, sitting: &Panel, position: u64) {
        let leaving = match self.seats.get(&owner) {
            None if !sitting.0.is_empty() => None,
            Some(Seats { sitting, leaving: None }) => Some((sitting.clone(), position)),
            _ => return,
        };
        self.seats.insert(owner, Seats { sitting: sitting.clone(), leaving });
    }

    pub(crate) fn retire(&mut self, owner: Option<TenantId>) {
        match self.seats.get_mut(&owner) {
            Some(seats) if !seats.sitting.0.is_empty() => seats.leaving = None,
            _ => _ = self.seats.remove(&owner),
        }
    }

    pub(crate) fn vacate(&mut self, disk: NamespaceId) {
        for Seats { sitting, leaving } in self.seats.values_mut() {
            leaving.iter_mut().map(|(panel, _)| panel).chain([sitting]).for_each(|panel| panel.vacate(disk));
        }
    }

    /// The key has lost its last copy. A log that names no witness, as none before version 4 does, awaits none.
    pub(crate) fn emptied(&mut self, name: Name, was_early: bool, position: u64) {
        if !self.seats.is_empty() {
            self.unwitnessed.emptied(name, position);
        }
        if was_early {
            self.early.ended.emptied(name, position);
        }
    }

    pub(crate) fn saved(&mut self, name: Name) {
        self.unwitnessed.saved(name);
        self.early.ended.saved(name);
    }
}

impl Catalog {
    /// Every lookup, on any master, must ask this before it names a record.
    #[inline]
    pub fn trust(&self, slot: Slot) -> Trust {
        let doubts = &self.doubts;
        let withholds_none = doubts.unwitnessed.withholds_none() && doubts.early.ended.withholds_none();
        if doubts.calls.is_empty() && doubts.lost.is_empty() && withholds_none {
            return Trust::Trusted;
        }
        let (name, disk_owner) = (self.name_of(slot), self.namespace(self.namespace_of(slot)).mounted.owner);
        let calls = || self.calls_since(slot).filter(|call| call.covers(disk_owner));
        let is_withheld = doubts.unwitnessed.withholds(name);
        let is_in_service = |disk| self.kept_disk(disk).is_some_and(|it| !it.is_dormant());
        if doubts.is_lost_for(name.tenant) {
            Trust::Lost
        } else if calls().any(|call| call.is_stalled)
            || doubts.early.ended.withholds(name)
            || is_withheld && !doubts.can_witness_for(name.tenant, is_in_service)
        {
            Trust::Hidden
        } else if calls().next().is_some() || is_withheld {
            Trust::Doubted
        } else {
            Trust::Trusted
        }
    }

    /// Whether a further copy of this record would be refused, since it would pass for a record from after the doubt,
    /// or from after the nodes sat.
    pub fn is_in_doubt(&self, slot: Slot) -> bool {
        self.trust(slot) != Trust::Trusted || self.calls_since(slot).next().is_some() || self.is_early(slot)
    }

    /// The roll calls for the record's tenant that began after it was granted.
    pub(crate) fn calls_since(&self, slot: Slot) -> impl Iterator<Item = &Call> {
        let record = self.record(slot);
        let (tenant, granted) = (self.tenant(record.tenant).id, record.generation);
        self.doubts.calls.iter().filter(move |call| call.is_about(granted) && call.owner.is_none_or(|it| it == tenant))
    }

    /// The disk, unless it has been forgotten.
    pub fn kept_disk(&self, disk: NamespaceId) -> Option<&Mounted> {
        Some(&self.namespace(self.namespace_number(disk)?).mounted).filter(|mounted| !mounted.forgetting)
    }

    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    /// Whether records could be left with no panel if this owner had none. A log that named none could be restored,
    /// and no disk would have to know what the next panel had witnessed.
    pub fn needs_panel(&self, owner: Option<TenantId>) -> bool {
        let Some(tenant) = owner else {
            return self.namespaces().any(|(_, it)| it.mounted.owner.is_none() && !it.mounted.forgetting);
        };
        !self.doubts.seats.contains_key(&None) && self.has_records(tenant)
    }

    /// Whether these are lenders with nothing to witness: their tenant holds nothing, and they know of all that it has lost.
    pub fn is_idle(&self, owner: Option<TenantId>) -> bool {
        let awaiting = || self.doubts.unwitnessed.tenants().chain(self.doubts.early.ended.tenants());
        let is_witnessed = |tenant| awaiting().all(|(other, _)| other != tenant);
        owner.is_some_and(|tenant| !self.has_records(tenant) && is_witnessed(tenant))
    }

    fn has_records(&self, tenant: TenantId) -> bool {
        self.tenant_number(tenant).is_some_and(|number| self.tenant(number).records > 0)
    }

    /// Records that this leaves with no panel get one of a single vacant seat.
    pub(crate) fn retire(&mut self, owner: Option<TenantId>) {
        let was_blank = self.doubts.is_blank_for(owner);
        self.doubts.retire(owner);
        if was_blank && !self.doubts.is_blank_for(owner) {
            self.await_holders(|disk_owner| owner.is_none() || disk_owner == owner);
        }
        if self.doubts.seats.contains_key(&owner) {
            return;
        }
        self.doubts.review_early(self.position);
        let tenants = self.tenants.iter().filter(|_| owner.is_none()).map(|tenant| Some(tenant.id));
        for heir in Vec::from_iter([owner].into_iter().chain(tenants)) {
            if self.needs_panel(heir) && !self.doubts.seats.contains_key(&heir) {
                let mut sitting = Panel::default();
                sitting.add_vacant_seat();
                self.doubts.seats.insert(heir, Seats { sitting, leaving: None });
            }
        }
    }

    pub(crate) fn doubt(&mut self) {
        let has_no_witness = self.doubts.seats.is_empty();
        self.doubts.awaits_upgrade = (self.doubts.awaits_upgrade || has_no_witness) && self.records > 0;
        self.doubt_records();
        let through = self.epoch();
        for call in self.doubts.calls.iter_mut().filter(|call| call.through == through) {
            let holders = self.namespaces.iter().flatten().filter(|it| it.usage.records > 0).map(|it| &it.mounted);
            call.holders = Some(holders.filter(|it| call.covers(it.owner)).map(|it| it.id).collect());
            call.early_below = call.owner.and_then(|tenant| self.doubts.early.bound(tenant));
        }
        if has_no_witness {
            self.seat_heirs();
        }
        // Any log that follows from one which names nodes hears nodes.
        let nodes_sit = self.doubts.seats.contains_key(&None);
        // Idle lenders that are all dormant were due to leave their seats.
        let is_dormant = |disk| self.kept_disk(disk).is_none_or(Mounted::is_dormant);
        let have_left = |owner, seats: &Seats| self.is_idle(owner) && seats.disks().all(is_dormant);
        let awaited =
            self.doubts.seats.iter().filter(|&(&owner, it)| owner.is_none() || !nodes_sit && !have_left(owner, it));
        let awaited = Vec::from_iter(awaited.map(|(&owner, _)| owner));
        self.doubts.untold.extend(awaited);
    }

    pub(crate) fn doubt_records(&mut self) {
        if self.records == 0 || probe::broken(Guard::RollCall) {
            return;
        }
        probe::reached("catalog: restored records came into doubt");
        let mut owners = BTreeSet::from_iter(self.doubts.seats.keys().copied());
        if !owners.contains(&None) {
            owners.extend(self.namespaces().map(|(_, namespace)| namespace.mounted.owner));
        }
        let through = self.epoch();
        for owner in owners {
            let seats = self.doubts.seats.get(&owner);
            let seated = seats.into_iter().flat_map(|it| it.panels().skip(it.sat_together().into()));
            let panels = Vec::from_iter(seated.flat_map(|panel| to_be_heard(owner, panel)));
            self.doubts.calls.retain(|earlier| (earlier.owner, &earlier.panels) != (owner, &panels));
            self.doubts.calls.push(Call::new(owner, through, panels));
        }
    }

    pub(crate) fn called(&mut self, owner: Option<TenantId>, through: Epoch, outcome: CallOutcome) {
        let calls = &mut self.doubts.calls;
        let Some(at) = calls.iter().position(|call| (call.owner, call.through) == (owner, through)) else { return };
        match outcome {
            CallOutcome::Stalled => calls[at].is_stalled = true,
            CallOutcome::Heard | CallOutcome::Emptied | CallOutcome::Waived => _ = calls.remove(at),
            CallOutcome::Abandoned { below } => {
                calls.remove(at);
                self.last_purge = self.last_purge.max(below);
                for tenant in self.tenants.iter_mut().filter(|tenant| owner.is_none_or(|owner| owner == tenant.id)) {
                    tenant.purged_below = self.last_purge;
                }
            }
        }
    }
}
