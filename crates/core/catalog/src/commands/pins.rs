//! Pins, and news of what is being read.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{KeyDigest, ObjectId, TenantId};

use crate::{Catalog, Change, Name};

/// New tags are from 128 to 143.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PinCommand {
    /// Tells the standbys what is being read, so that a promotion doesn't evict it.
    Used { tenant: TenantId, chain: Vec<KeyDigest> } = 128,
    /// Pins an object, or moves the end of its pin on.
    Pin { name: Name, object: ObjectId, follows: Option<KeyDigest>, end_unix_s: u32 } = 129,
    /// Ends a pin, unless a pinned block follows it.
    Unpin(Name) = 130,
    /// The [old pins](Catalog::old_pins) have been taken over.
    ClearOldPins = 131,
}

impl PinCommand {
    pub(crate) const TAGS: &[u8] = &[128, 129, 130, 131];
}

impl Catalog {
    pub(crate) fn apply_pin(&mut self, command: &PinCommand, changes: &mut Vec<Change>) {
        match *command {
            PinCommand::Used { .. } => {}
            PinCommand::Pin { name, object, follows, end_unix_s } => {
                let name = self.name_of_object(name, object);
                if let Some(&record) = self.holder(name).filter(|record| record.object == object) {
                    self.pin(name, record, follows, end_unix_s);
                    changes.push(Change::Pin(name));
                }
            }
            PinCommand::Unpin(name) => {
                if self.pins.get(name).is_some() && self.pins.followers(name) == 0 {
                    self.set_pin(name, None);
                    changes.push(Change::Pin(name));
                }
            }
            PinCommand::ClearOldPins => self.old_pins = Default::default(),
        }
    }
}
