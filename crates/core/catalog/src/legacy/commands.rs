//! Commands that only earlier releases wrote.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{KeyDigest, MountGeneration, NamespaceId, TenantId};

use crate::{Catalog, Change, ClockLeads, Name};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LegacyCommand {
    /// What a version 4 log has for [`DiskCommand::Forget`]. The disk keeps its seats.
    ForgetV4 { namespace: NamespaceId, mount: MountGeneration } = 4,
    /// What a log before version 8 has for [`PinCommand::Used`]. In version 2 it may `pin` too.
    UsedV7 { tenant: TenantId, chain: Vec<KeyDigest>, pin: bool } = 12,
    /// Changes nothing. Version 2 logs hold it.
    NotReplaced(NamespaceId) = 20,
    /// What a log before version 6 has for [`WitnessCommand::Doubt`]. It holds up no put, and seats nobody.
    DoubtV5 = 21,
    /// Ends a roll call in a version 3 log.
    MarksShown { owner: Option<TenantId> } = 22,
    /// What a version 3 log has for [`ClockCommand::ClockLeads`], in whole seconds.
    WallClockLead(i64) = 25,
    /// What a log before version 8 has for [`PinCommand::Pin`].
    PinV7 { tenant: TenantId, keys: Vec<KeyDigest> } = 27,
    /// What a version 4 log has for [`WitnessCommand::Retire`]. It may leave records with no panel.
    RetireV4 { owner: Option<TenantId> } = 29,
}

impl LegacyCommand {
    pub(crate) const TAGS: &[u8] = &[4, 12, 20, 21, 22, 25, 27, 29];
}

impl Catalog {
    pub(crate) fn apply_legacy(&mut self, command: &LegacyCommand, previous: u64, changes: &mut Vec<Change>) {
        match *command {
            LegacyCommand::ForgetV4 { namespace, mount } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.begin_forgetting(number, changes);
                }
            }
            LegacyCommand::WallClockLead(seconds) => self.clock_leads = ClockLeads::from_whole_seconds(seconds),
            LegacyCommand::PinV7 { tenant, ref keys }
            | LegacyCommand::UsedV7 { tenant, chain: ref keys, pin: true } => {
                keys.iter().for_each(|&key| self.note_old_pin(Name { tenant, key }, true));
            }
            LegacyCommand::NotReplaced(_) | LegacyCommand::UsedV7 { .. } => {}
            LegacyCommand::DoubtV5 => {
                self.position = previous;
                self.doubts.awaits_upgrade = true;
                self.doubt_records();
            }
            LegacyCommand::MarksShown { owner } => self.doubts.calls.retain(|call| call.owner != owner),
            LegacyCommand::RetireV4 { owner } => self.doubts.retire(owner),
        }
    }
}
