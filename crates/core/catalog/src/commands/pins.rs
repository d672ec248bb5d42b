//! Pins, and the standbys' news of what is being read and placed.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{KeyDigest, NamespaceId, ObjectId, TenantId};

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
    /// Ends a pin, unless it is kept or a pinned block follows it.
    Unpin(Name) = 130,
    /// The [old pins](Catalog::old_pins) have been taken over.
    ClearOldPins = 131,
    /// Pins an object until this second of [the keeps' clock](crate::Pins::keep_time), at least.
    Keep { name: Name, object: ObjectId, until_s: u32 } = 132,
    /// Void unless the keep is over.
    EndKeep(Name) = 133,
    /// The primary has seen a second pass, which moves the keeps' clock on.
    KeepSecond = 134,
    /// Tells the standbys where the saves go that name this [`Lead`](kvkeep_protocol::objects::Lead). Since
    /// [`Level::ONE_HISTORY`](kvkeep_protocol::Level::ONE_HISTORY).
    Led { lead: Name, disk: NamespaceId } = 135,
}

impl PinCommand {
    pub(crate) const TAGS: &[u8] = &[128, 129, 130, 131, 132, 133, 134, 135];
}

impl Catalog {
    pub(crate) fn apply_pin(&mut self, command: &PinCommand, changes: &mut Vec<Change>) {
        match *command {
            PinCommand::Used { tenant, ref chain } => self.learn_parents(tenant, chain, changes),
            PinCommand::Pin { name, object, follows, end_unix_s } => {
                let name = self.name_of_object(name, object);
                if let Some(&record) = self.holder(name).filter(|record| record.object == object) {
                    self.pin(name, record, follows, end_unix_s);
                    changes.push(Change::Pin(name));
                }
            }
            PinCommand::Unpin(name) => {
                if self.pins.get(name).is_some_and(|pin| pin.kept_until_s == 0) && self.pins.followers(name) == 0 {
                    self.set_pin(name, None);
                    changes.push(Change::Pin(name));
                }
            }
            PinCommand::Keep { name, object, until_s } => {
                let name = self.name_of_object(name, object);
                if let Some(&record) = self.holder(name).filter(|record| record.object == object) {
                    self.keep(name, record, until_s);
                    changes.push(Change::Pin(name));
                }
            }
            PinCommand::EndKeep(name) => {
                changes.extend(self.end_keep(name).then_some(Change::Pin(name)));
            }
            PinCommand::Led { .. } => {}
            PinCommand::KeepSecond => self.pins.count_second(),
            PinCommand::ClearOldPins => self.old_pins = Default::default(),
        }
    }
}
