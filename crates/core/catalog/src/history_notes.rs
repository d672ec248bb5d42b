//! Reading the notes that 0.5.0 logged after a recovery, or an election on copied folders.
//!
//! A note is an epoch in which nothing happens, just before the one that it is about. No mark names it, so its nonce is free
//! to hold the note.
//!
//! From level 2 on, a note may be a seam: whatever history was lost there has ended, and each record says on which side of it
//! its object was saved. If a disk shows that history later, only the earlier objects need go. The seam is then cut.

use kvkeep_protocol::Epoch;

use crate::{Catalog, history::Start};

const NONCE: u64 = u64::from_be_bytes(*b"unproven");
const NONCE_OF_COPIES: u64 = u64::from_be_bytes(*b"a copy..");
/// Each of these is flipped in a note's nonce.
const SEAM: u64 = 1;
const CUT: u64 = 2;

impl Start {
    fn is_note(&self, flipped: u64) -> bool {
        [NONCE, NONCE_OF_COPIES].contains(&(self.nonce ^ flipped))
    }

    pub fn is_cut(&self) -> bool {
        self.is_note(SEAM | CUT)
    }

    pub fn cut(&mut self) {
        self.nonce ^= CUT;
    }
}

impl Catalog {
    /// The last seam's epoch, unless it has been cut.
    pub fn last_seam(&self) -> Option<Epoch> {
        let last = self.history.starts().iter().rfind(|start| start.is_note(SEAM) || start.is_cut())?;
        (!last.is_cut()).then_some(last.epoch)
    }
}
