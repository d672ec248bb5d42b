//! Commands that only earlier releases wrote.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{MountGeneration, NamespaceId, TenantId};

use crate::{Catalog, Change, ClockLeads};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LegacyCommand {
    /// What a version 4 log has for [`DiskCommand::Forget`]. The disk keeps its seats.
    ForgetV4 { namespace: NamespaceId, mount: MountGeneration } = 4,
    /// Changes nothing. Version 2 logs hold it.
    NotReplaced(NamespaceId) = 20,
    /// What a log before version 6 has for [`WitnessCommand::Doubt`]. It holds up no put, and seats nobody.
    DoubtV5 = 21,
    /// Ends a roll call in a version 3 log.
    MarksShown { owner: Option<TenantId> } = 22,
    /// What a version 3 log has for [`ClockCommand::ClockLeads`], in whole seconds.
    WallClockLead(i64) = 25,
    /// What a version 4 log has for [`WitnessCommand::Retire`]. It may leave records with no panel.
    RetireV4 { owner: Option<TenantId> } = 29,
}

impl LegacyCommand {
    pub(crate) const TAGS: &[u8] = &[4, 20, 21, 22, 25, 29];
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
            LegacyCommand::NotReplaced(_) => {}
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
