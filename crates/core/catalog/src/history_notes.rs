//! The log notes each roll call that follows a recovery, or an election on copied folders.
//!
//! A note is an epoch in which nothing happens, just before the one that it is about. No mark names it, so its nonce is free
//! to hold the note. Every release stores that as it is, so notes need no level, and outlast a restore and a rollback.

use kvkeep_protocol::Epoch;

use crate::{Catalog, TermCommand};

const NONCE: u64 = u64::from_be_bytes(*b"unproven");
const NONCE_OF_COPIES: u64 = u64::from_be_bytes(*b"a copy..");

impl TermCommand {
    pub const NOTE: Self = Self::Promote { nonce: NONCE, at_least: Epoch(0) };
    /// It also says that a folder was a copy.
    pub const NOTE_OF_COPIES: Self = Self::Promote { nonce: NONCE_OF_COPIES, at_least: Epoch(0) };
}

impl Catalog {
    /// Whether this epoch began with a note. The masters' folders then say nothing of whether history was lost.
    pub fn follows_a_note(&self) -> bool {
        self.follows(NONCE) || self.follows_a_note_of_copies()
    }

    pub fn follows_a_note_of_copies(&self) -> bool {
        self.follows(NONCE_OF_COPIES)
    }

    fn follows(&self, nonce: u64) -> bool {
        self.history.starts().iter().nth_back(1).is_some_and(|start| start.nonce == nonce)
    }
}
