//! Which loads needed the node that a fault strikes.
//!
//! Asking where a block is counts as a use of it. So that eviction is hardly changed, a block is asked about only
//! once, and only after a load has used it anyway.

use std::{collections::HashMap, sync::Mutex};

use kvkeep::Client;
use kvkeep_protocol::Address;

use crate::Key;

pub struct Victim {
    address: Address,
    holds: Mutex<HashMap<Key, bool>>,
}

impl Victim {
    pub fn new(address: Address) -> Self {
        Self { address, holds: Mutex::default() }
    }

    /// Asked before a load, since another request may save a block anew while this one waits for it.
    pub fn is_known_to_hold(&self, keys: &[Key]) -> Vec<bool> {
        let holds = self.holds.lock().unwrap();
        keys.iter().map(|key| holds.get(key) == Some(&true)).collect()
    }

    /// Whether the node had a copy of any of the first `hits` blocks, when that block was first loaded.
    pub fn served(&self, client: &Client, keys: &[Key], hits: usize) -> anyhow::Result<bool> {
        // These are about to be saved anew, perhaps elsewhere.
        keys[hits..].iter().for_each(|key| _ = self.holds.lock().unwrap().remove(key));
        let mut served = false;
        for key in &keys[..hits] {
            let known = self.holds.lock().unwrap().get(key).copied();
            let holds = match known {
                Some(holds) => holds,
                None => client.locate(key)?.is_none_or(|at| at.copies.iter().any(|copy| copy.address == self.address)),
            };
            self.holds.lock().unwrap().insert(*key, holds);
            served |= holds;
        }
        Ok(served)
    }
}
