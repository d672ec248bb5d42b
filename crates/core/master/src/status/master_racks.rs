//! Which rack each master says that it stands in. It only informs operators, and steers nothing.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{Address, Time, parse_rack};

use crate::{Effect, Master, ToPeer};

const PERIOD: Duration = Duration::from_millis(500);

/// A master's last word stands while it is dead, which is when an operator needs it.
#[derive(Default)]
pub(crate) struct MasterRacks {
    heard: BTreeMap<Address, Option<String>>,
    next_telling: Time,
}

impl Master {
    /// Tells every peer, since any may be the primary once this one's rack is lost.
    pub(crate) fn tell_rack(&mut self, now: Time) {
        if now >= self.master_racks.next_telling {
            self.master_racks.next_telling = now + PERIOD;
            for to in self.consensus.peers() {
                self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Rack(self.config.rack.clone()) });
            }
        }
    }

    pub(crate) fn rack_of(&self, master: &Address) -> Option<String> {
        let is_me = *master == self.config.consensus.me;
        if is_me { self.config.rack.clone() } else { self.master_racks.heard.get(master)?.clone() }
    }
}

impl MasterRacks {
    pub fn heard(&mut self, master: &Address, rack: Option<String>) {
        self.heard.insert(master.clone(), rack.and_then(|label| parse_rack(&label).ok()?));
    }
}
