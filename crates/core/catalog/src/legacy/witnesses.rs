//! The witnesses of earlier releases, in which each tenant's lenders could have a panel too.
//!
//! Only the nodes' panel carries over. Any other roll call that was still open is left to the operator.
//!
//! Replaying the old entries and loading a later snapshot may give different seats and calls, since a replay does not follow
//! the lenders' panels or the one that 6b3d1a5 made up for a log of 0.3.0. Either is safe, and a replay withholds nothing that
//! the old release served, so it takes every copy that that took. The first primary logs its own version for all to adopt.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, ExtentGeneration, NamespaceId, TenantId};

use crate::{Call, CallOutcome, CallState, Catalog, Doubts, Name, Panel, Seats, Unwitnessed, WitnessCommand};

/// The tenant whose lenders a panel or a call is of, or `None` for the nodes.
pub(super) type Owner = Option<TenantId>;

/// The open roll calls that no panel of nodes could end, each with the last epoch that it is about.
pub(crate) type OldCalls = BTreeMap<Owner, Epoch>;

/// Ids stood for a vacant seat, and for the third seat of a unanimous pair or the only one of a panel with no disk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PanelV7(pub BTreeSet<NamespaceId>);

impl PanelV7 {
    fn convert(&self) -> Panel {
        let mut disks = self.0.clone();
        let is_unanimous = disks.remove(&NamespaceId(*b"the blank seat..")) && !disks.is_empty();
        disks.retain(|seat| !seat.0.starts_with(b"a vacant seat: "));
        let vacant = self.0.len().max(1) - disks.len() - usize::from(is_unanimous);
        Panel { disks, vacant: vacant as u8, is_unanimous }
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

#[derive(BorshDeserialize)]
struct CallV7 {
    owner: Owner,
    through: Epoch,
    panels: Vec<PanelV7>,
    is_stalled: bool,
    is_either_enough: bool,
    _early_below: Option<ExtentGeneration>,
    holders: Option<BTreeSet<NamespaceId>>,
}

/// Version 6 has the same.
#[derive(BorshDeserialize)]
struct DoubtsV7 {
    calls: Vec<CallV7>,
    lost: BTreeMap<Owner, NamespaceId>,
    seats: BTreeMap<Owner, (PanelV7, Option<(PanelV7, u64)>)>,
    unwitnessed: Unwitnessed,
    _untold: BTreeSet<Owner>,
    _early: (BTreeMap<TenantId, ExtentGeneration>, Unwitnessed),
    _unaware: (BTreeMap<NamespaceId, u64>, BTreeSet<(Name, NamespaceId)>),
}

pub(super) fn read_doubts(input: &mut impl Read, version: u8) -> io::Result<Doubts> {
    let mut doubts = Doubts::default();
    let old_calls = doubts.old_calls.insert(OldCalls::new());
    if version == 3 {
        let (through, owners): (Epoch, BTreeSet<Owner>) = BorshDeserialize::deserialize_reader(input)?;
        old_calls.extend(owners.into_iter().map(|owner| (owner, through)));
        doubts.lost = BorshDeserialize::deserialize_reader(input)?;
    } else if version > 3 {
        let old = DoubtsV7::deserialize_reader(input)?;
        for CallV7 { owner, through, panels, is_stalled, is_either_enough, holders, .. } in old.calls {
            let Some(holders) = holders.filter(|_| owner.is_none() && !panels.is_empty() && !is_either_enough) else {
                old_calls.insert(owner, through);
                continue;
            };
            let state = if is_stalled { CallState::Stalled } else { CallState::Listening };
            doubts.calls.push(Call { through, panels: panels.iter().map(PanelV7::convert).collect(), state, holders });
        }
        doubts.seats = old.seats.get(&None).map(|(sitting, leaving)| Seats {
            sitting: sitting.convert(),
            leaving: leaving.as_ref().map(|(panel, since)| (panel.convert(), *since)),
        });
        (doubts.lost, doubts.unwitnessed) = (old.lost, old.unwitnessed);
    }
    Ok(doubts)
}

impl Catalog {
    /// What a new primary must propose before anything else, if the log has been an earlier release's until now.
    pub fn upgrade(&self) -> Option<WitnessCommand> {
        let Doubts { seats, calls, awaits_operator, old_calls, .. } = &self.doubts;
        let mut calls = calls.clone();
        if let Some(&through) = old_calls.as_ref()?.values().max().filter(|_| self.records > 0) {
            calls.retain(|call| call.through != through);
            calls.insert(0, self.new_call(through, Vec::new()));
        }
        Some(WitnessCommand::Upgrade { seats: seats.clone(), calls, awaits_operator: *awaits_operator })
    }

    fn old_calls(&mut self) -> &mut OldCalls {
        self.doubts.old_calls.get_or_insert_default()
    }

    pub(super) fn old_doubt(&mut self) {
        let through = self.epoch();
        let owners = self.namespaces().map(|(_, it)| (it.mounted.owner, through));
        let owners = Vec::from_iter(owners.filter(|_| self.records > 0 && self.doubts.seats.is_none()));
        self.old_calls().extend(owners);
        if self.doubts.seats.is_some() {
            self.call_witnesses();
        }
    }

    pub(super) fn old_call_ended(&mut self, owner: Owner, through: Epoch, outcome: OutcomeV7) {
        let is_over = outcome != OutcomeV7::Stalled;
        self.old_calls().retain(|&other, &mut epoch| !is_over || other != owner || epoch > through);
        if owner.is_none() {
            self.doubts.called(through, if is_over { CallOutcome::Heard } else { CallOutcome::Stalled });
        }
    }

    pub(super) fn old_seat(&mut self, owner: Owner, panel: &PanelV7) {
        self.old_calls();
        if owner.is_none() {
            self.doubts.seat(&panel.convert(), self.position);
        }
    }

    /// The nodes' panel could leave with none to follow it. Then the lenders took over, whose word this replay does not follow.
    pub(super) fn old_retire(&mut self, owner: Owner) {
        let Some(seats) = self.doubts.seats.as_mut().filter(|_| owner.is_none()) else { return };
        seats.leaving = None;
        self.doubts.seats.take_if(|seats| seats.sitting.disks.is_empty() && !seats.sitting.is_unanimous);
    }
}
