//! The catalog's clock.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Catalog, ClockLeads};

/// New tags are from 112 to 127.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum ClockCommand {
    /// Moves the catalog's clock on to this second. Objects expire by that clock alone, so all masters agree on it.
    Clock(u32) = 14,
    ClockLeads(ClockLeads) = 26,
}

impl ClockCommand {
    pub(crate) const TAGS: &[u8] = &[14, 26];
}

impl Catalog {
    pub(crate) fn apply_clock(&mut self, command: &ClockCommand) {
        match *command {
            ClockCommand::Clock(unix_s) => self.clock_unix_s = self.clock_unix_s.max(unix_s),
            ClockCommand::ClockLeads(leads) => self.clock_leads = leads,
        }
    }
}
