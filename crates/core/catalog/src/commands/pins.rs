//! Pins, and news of what is being read.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{KeyDigest, TenantId};

use crate::{Catalog, Change, Name, Record};

/// New tags are from 128 to 143.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PinCommand {
    /// Tells the standbys what is being read, so that a promotion doesn't evict it.
    Used {
        tenant: TenantId,
        chain: Vec<KeyDigest>,
        /// What logs before version 4 have for [`PinCommand::Pin`].
        pin: bool,
    } = 12,
    /// Pins every copy of whatever these keys hold.
    Pin { tenant: TenantId, keys: Vec<KeyDigest> } = 27,
}

impl PinCommand {
    pub(crate) const TAGS: &[u8] = &[12, 27];
}

impl Catalog {
    pub(crate) fn apply_pin(&mut self, command: &PinCommand, changes: &mut Vec<Change>) {
        match *command {
            PinCommand::Pin { tenant, ref keys } | PinCommand::Used { tenant, chain: ref keys, pin: true } => {
                let slots = Vec::from_iter(keys.iter().flat_map(|&key| self.copies(Name { tenant, key })));
                slots.iter().for_each(|&slot| self.pages.flag(slot, Record::pinned));
                changes.extend(slots.into_iter().map(Change::Pinned));
            }
            PinCommand::Used { .. } => {}
        }
    }
}
