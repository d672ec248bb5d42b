//! The witnesses of earlier releases, in which each tenant's lenders could have a panel too.
//!
//! Only the nodes' panel carries over. Any other roll call that was still open is left to the operator.
//!
//! A [replay](super::replay) keeps the same state as a snapshot holds. The first primary logs what it makes of that, for all to adopt.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, ExtentGeneration, NamespaceId, TenantId};

use super::OldDoubts;
use crate::{Call, CallState, Catalog, Doubts, Name, Panel, Seats, Unwitnessed, WitnessCommand};

/// The tenant whose lenders a panel or a call is of, or `None` for the nodes.
pub(super) type Owner = Option<TenantId>;

const BLANK: NamespaceId = NamespaceId(*b"the blank seat..");
const VACANT: &[u8; 15] = b"a vacant seat: ";

/// Ids stood for a vacant seat, and for the third seat of a unanimous pair or the only one of a panel with no disk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PanelV7(pub BTreeSet<NamespaceId>);

impl PanelV7 {
    fn convert(&self) -> Panel {
        let mut disks = self.0.clone();
        let is_unanimous = disks.remove(&BLANK) && !disks.is_empty();
        disks.retain(|seat| !seat.0.starts_with(VACANT));
        let vacant = self.0.len().max(1) - disks.len() - usize::from(is_unanimous);
        Panel { disks, vacant: vacant as u8, is_unanimous }
    }

    fn disks(&self) -> impl Iterator<Item = NamespaceId> {
        self.0.iter().copied().filter(|&seat| seat != BLANK && !seat.0.starts_with(VACANT))
    }

    pub(super) fn is_blank(&self) -> bool {
        self.0.iter().eq([&BLANK])
    }

    pub(super) fn vacate(&mut self, disk: NamespaceId) {
        if self.0.remove(&disk) {
            self.add_vacant_seat();
        }
    }

    pub(super) fn add_vacant_seat(&mut self) {
        let mut seat = [(self.0.len() - self.disks().count()) as u8; 16];
        seat[..VACANT.len()].copy_from_slice(VACANT);
        self.0.insert(NamespaceId(seat));
    }

    pub(super) fn to_be_heard(&self, owner: Owner) -> Vec<Self> {
        let each = Vec::from_iter(self.disks().map(|disk| Self([disk].into())));
        if owner.is_none() && 2 * each.len() == self.0.len() { each } else { vec![self.clone()] }
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SeatsV7 {
    /// Empty while the last panel leaves.
    pub sitting: PanelV7,
    pub leaving: Option<(PanelV7, u64)>,
}

impl SeatsV7 {
    pub fn panels(&self) -> impl Iterator<Item = &PanelV7> {
        self.leaving.iter().map(|(panel, _)| panel).chain([&self.sitting]).filter(|panel| !panel.0.is_empty())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum OutcomeV7 {
    Heard = 0,
    Stalled = 1,
    Emptied = 3,
    Waived = 4,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CallV7 {
    pub owner: Owner,
    pub through: Epoch,
    pub panels: Vec<PanelV7>,
    pub is_stalled: bool,
    pub is_either_enough: bool,
    pub early_below: Option<ExtentGeneration>,
    pub holders: Option<BTreeSet<NamespaceId>>,
}

impl CallV7 {
    pub fn is_about(&self, granted: ExtentGeneration) -> bool {
        granted.epoch() <= self.through && self.early_below.is_none_or(|bound| granted.0 < bound.0.max(1))
    }

    /// Whether it withheld records on a disk of this owner.
    pub fn covers(&self, disk_owner: Owner) -> bool {
        self.owner.is_none() || self.owner == disk_owner || self.panels.is_empty() && disk_owner.is_none()
    }

    /// `None` if no panel of nodes could end it.
    fn convert(&self) -> Option<Call> {
        let is_of_nodes = self.owner.is_none() && !self.panels.is_empty() && !self.is_either_enough;
        Some(Call {
            through: self.through,
            panels: self.panels.iter().map(PanelV7::convert).collect(),
            state: if self.is_stalled { CallState::Stalled } else { CallState::Listening },
            holders: self.holders.clone().filter(|_| is_of_nodes)?,
        })
    }
}

/// Version 6 has the same.
#[derive(BorshDeserialize)]
struct DoubtsV7 {
    calls: Vec<CallV7>,
    lost: BTreeMap<Owner, NamespaceId>,
    seats: BTreeMap<Owner, SeatsV7>,
    unwitnessed: Unwitnessed,
    _untold: BTreeSet<Owner>,
    early: (BTreeMap<TenantId, ExtentGeneration>, Unwitnessed),
    unaware: (BTreeMap<NamespaceId, u64>, BTreeSet<(Name, NamespaceId)>),
}

pub(super) fn read_doubts(input: &mut impl Read, version: u8) -> io::Result<Doubts> {
    let (mut doubts, mut old) = (Doubts::default(), OldDoubts::default());
    if version == 3 {
        let (through, owners): (Epoch, BTreeSet<Owner>) = BorshDeserialize::deserialize_reader(input)?;
        old.calls.extend(owners.into_iter().map(|owner| CallV7 { owner, through, ..CallV7::default() }));
        doubts.lost = BorshDeserialize::deserialize_reader(input)?;
    } else if version > 3 {
        let DoubtsV7 { calls, lost, seats, unwitnessed, early, unaware, .. } = DoubtsV7::deserialize_reader(input)?;
        let ((early_bounds, early_ended), (unaware, unaware_ended)) = (early, unaware);
        old = OldDoubts {
            calls,
            seats,
            early_bounds,
            early_ended,
            unaware: unaware.into_keys().collect(),
            unaware_ended,
        };
        (doubts.lost, doubts.unwitnessed) = (lost, unwitnessed);
    }
    doubts.carry_over(old);
    Ok(doubts)
}

impl Doubts {
    fn carry_over(&mut self, old: OldDoubts) {
        self.calls = old.calls.iter().filter_map(CallV7::convert).collect();
        self.seats = old.seats.get(&None).map(|SeatsV7 { sitting, leaving }| Seats {
            sitting: sitting.convert(),
            leaving: leaving.as_ref().map(|(panel, since)| (panel.convert(), *since)),
        });
        self.old = Some(old);
    }
}

impl Catalog {
    /// What a new primary must propose before anything else, if the log has been an earlier release's until now.
    pub fn upgrade(&self) -> Option<WitnessCommand> {
        let Doubts { seats, calls, awaits_operator, old, .. } = &self.doubts;
        let mut calls = calls.clone();
        let for_operator = old.as_ref()?.calls.iter().filter(|call| call.convert().is_none());
        if let Some(through) = for_operator.map(|call| call.through).max().filter(|_| self.records > 0) {
            calls.retain(|call| call.through != through);
            calls.insert(0, self.new_call(through, Vec::new()));
        }
        Some(WitnessCommand::Upgrade { seats: seats.clone(), calls, awaits_operator: *awaits_operator })
    }

    /// Applies one of an earlier release's commands about its witnesses.
    pub(super) fn replay(&mut self, command: impl FnOnce(&mut Self, &mut OldDoubts)) {
        let mut old = self.doubts.old.take().unwrap_or_default();
        command(self, &mut old);
        self.doubts.carry_over(old);
    }
}
