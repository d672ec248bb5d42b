//! Commands that only earlier releases wrote.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, ExtentGeneration, KeyDigest, MountGeneration, NamespaceId, TenantId};

use super::witnesses::{OutcomeV7, Owner, PanelV7};
use crate::{Catalog, Change, ClockLeads, CopyName, Name};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LegacyCommand {
    /// What a log before version 6 has for [`DiskCommand::Forget`].
    ForgetV4 {
        namespace: NamespaceId,
        mount: MountGeneration,
    } = 4,
    /// What a log before version 8 has for [`PinCommand::Used`]. In version 2 it may `pin` too.
    UsedV7 {
        tenant: TenantId,
        chain: Vec<KeyDigest>,
        pin: bool,
    } = 12,
    /// Changes nothing. Version 2 logs hold it.
    NotReplaced(NamespaceId) = 20,
    /// What a version 3 log has for [`WitnessCommand::Doubt`].
    DoubtV3 = 21,
    /// Ends a roll call in a version 3 log.
    MarksShown {
        owner: Option<TenantId>,
    } = 22,
    /// What a version 3 log has for [`ClockCommand::ClockLeads`], in whole seconds.
    WallClockLead(i64) = 25,
    /// What a log before version 8 has for [`PinCommand::Pin`].
    PinV7 {
        tenant: TenantId,
        keys: Vec<KeyDigest>,
    } = 27,
    // The witnesses of version 7.
    SeatV7 {
        owner: Owner,
        panel: PanelV7,
    } = 28,
    WitnessedV7(Vec<(TenantId, u64)>) = 30,
    CalledV7 {
        owner: Owner,
        through: Epoch,
        outcome: OutcomeV7,
    } = 31,
    RetireV7 {
        owner: Owner,
    } = 36,
    DoubtV7 = 37,
    ToldV7 {
        owner: Owner,
    } = 38,
    NarrowV7 {
        tenant: TenantId,
        below: ExtentGeneration,
    } = 39,
    AwareV7(Vec<NamespaceId>) = 42,
    UpgradedV7 = 43,
    /// A copy that this mount lacks gives up its range.
    YieldRoom {
        namespace: NamespaceId,
        mount: MountGeneration,
        copy: CopyName,
    } = 40,
}

impl LegacyCommand {
    pub(crate) const TAGS: &[u8] = &[4, 12, 20, 21, 22, 25, 27, 28, 30, 31, 36, 37, 38, 39, 40, 42, 43];
}

impl Catalog {
    pub(crate) fn apply_legacy(&mut self, command: &LegacyCommand, previous: u64, changes: &mut Vec<Change>) {
        match *command {
            LegacyCommand::ForgetV4 { namespace, mount } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.begin_forgetting(number, changes);
                    self.doubts.old.iter_mut().for_each(|old| old.make_aware(&[namespace]));
                }
            }
            LegacyCommand::YieldRoom { namespace, mount, copy } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.yield_room(number, copy, changes);
                }
            }
            LegacyCommand::WallClockLead(seconds) => self.clock_leads = ClockLeads::from_whole_seconds(seconds),
            LegacyCommand::PinV7 { tenant, ref keys }
            | LegacyCommand::UsedV7 { tenant, chain: ref keys, pin: true } => {
                keys.iter().for_each(|&key| self.note_old_pin(Name { tenant, key }, true));
            }
            LegacyCommand::NotReplaced(_) | LegacyCommand::UsedV7 { .. } | LegacyCommand::ToldV7 { .. } => {}
            LegacyCommand::DoubtV3 => {
                self.position = previous;
                self.replay(|it, old| it.old_call_witnesses(old));
            }
            LegacyCommand::DoubtV7 => {
                self.position = previous;
                self.replay(|it, old| it.old_doubt(old));
            }
            LegacyCommand::MarksShown { owner } => self.replay(|_, old| old.calls.retain(|call| call.owner != owner)),
            LegacyCommand::CalledV7 { owner, through, outcome } => {
                self.replay(|_, old| old.called(owner, through, outcome))
            }
            LegacyCommand::SeatV7 { owner, ref panel } => self.replay(|it, old| old.seat(owner, panel, it.position)),
            LegacyCommand::WitnessedV7(ref positions) => {
                positions.iter().for_each(|&(tenant, at)| self.doubts.unwitnessed.witnessed_for(tenant, at));
            }
            LegacyCommand::NarrowV7 { tenant, below } => {
                self.replay(|it, old| old.narrow(tenant, below, &it.doubts.unwitnessed, it.position, it.hash_seed));
            }
            LegacyCommand::AwareV7(ref disks) => self.replay(|_, old| old.make_aware(disks)),
            LegacyCommand::UpgradedV7 => self.replay(|it, old| it.old_await_holders(old, |_| true)),
            LegacyCommand::RetireV7 { owner } => self.replay(|it, old| it.old_retire(old, owner)),
        }
    }
}
