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

use crate::{Catalog, Name, Panel, Seats, Slot, Unwitnessed};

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
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CallOutcome {
    /// A majority of each panel has shown its marks.
    Heard,
    /// Too few have within a lease. The call goes on.
    Stalled,
    /// Too few are left that could. Kills what the call withheld, as a purge up to this generation would.
    Abandoned { below: ExtentGeneration },
}

impl Doubts {
    pub(crate) fn read_version_3(input: &mut impl Read) -> io::Result<Self> {
        let (through, awaited, lost): (_, BTreeSet<_>, _) = BorshDeserialize::deserialize_reader(input)?;
        let calls = awaited.into_iter().map(|owner| Call { owner, through, panels: Vec::new(), is_stalled: false });
        Ok(Self { calls: calls.collect(), lost, ..Self::default() })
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

    /// Each of these must witness the tenant's removals.
    pub fn panels_for(&self, tenant: TenantId) -> impl Iterator<Item = &Panel> {
        [None, Some(tenant)].into_iter().filter_map(|owner| self.seats.get(&owner)).flat_map(Seats::panels)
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

    /// The key has lost its last copy. A log that names no witness, as none before version 4 does, awaits none.
    pub(crate) fn emptied(&mut self, name: Name, position: u64) {
        if !self.seats.is_empty() {
            self.unwitnessed.emptied(name, position);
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
        let (name, granted) = (self.name_of(slot), self.record(slot).generation.epoch());
        let calls = || {
            let restored = doubts.calls.iter().filter(|call| granted <= call.through);
            restored.filter(|call| call.owner.is_none_or(|owner| owner == name.tenant))
        };
        if doubts.is_lost_for(name.tenant) {
            Trust::Lost
        } else if calls().any(|call| call.is_stalled) {
            Trust::Hidden
        } else if calls().next().is_some() || doubts.unwitnessed.withholds(name) {
            Trust::Doubted
        } else {
            Trust::Trusted
        }
    }

    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    pub(crate) fn doubt_all(&mut self) {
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
            let panels = Vec::from_iter(self.doubts.seats.get(&owner).into_iter().flat_map(Seats::panels).cloned());
            self.doubts.calls.retain(|earlier| (earlier.owner, &earlier.panels) != (owner, &panels));
            self.doubts.calls.push(Call { owner, through, panels, is_stalled: false });
        }
    }

    pub(crate) fn called(&mut self, owner: Option<TenantId>, through: Epoch, outcome: CallOutcome) {
        let calls = &mut self.doubts.calls;
        let Some(at) = calls.iter().position(|call| (call.owner, call.through) == (owner, through)) else { return };
        match outcome {
            CallOutcome::Stalled => calls[at].is_stalled = true,
            CallOutcome::Heard => _ = calls.remove(at),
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
