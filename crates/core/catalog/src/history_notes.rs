//! The log notes each roll call that follows a recovery, or an election on copied folders.
//!
//! A note is an epoch in which nothing happens, just before the one that it is about. No mark names it, so its nonce is free
//! to hold the note. Every release stores that as it is, so notes need no level, and outlast a restore and a rollback.
//!
//! From level 2 on, a note may be a seam: whatever history was lost there has ended, and each record says on which side of it
//! its object was saved. If a disk shows that history later, only the earlier objects need go. The seam is then cut.

use kvkeep_protocol::Epoch;

use crate::{Catalog, TermCommand, history::Start};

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

impl TermCommand {
    pub const NOTE: Self = Self::Promote { nonce: NONCE, at_least: Epoch(0) };
    /// It also says that a folder was a copy.
    pub const NOTE_OF_COPIES: Self = Self::Promote { nonce: NONCE_OF_COPIES, at_least: Epoch(0) };

    /// The same note as a seam.
    pub fn into_seam(mut self) -> Self {
        if let Self::Promote { nonce, .. } = &mut self {
            *nonce ^= SEAM;
        }
        self
    }
}

impl Catalog {
    /// Whether this epoch began with a note. The masters' folders then say nothing of whether history was lost.
    pub fn follows_a_note(&self) -> bool {
        self.follows(NONCE) || self.follows_a_note_of_copies()
    }

    pub fn follows_a_note_of_copies(&self) -> bool {
        self.follows(NONCE_OF_COPIES)
    }

    /// Its epoch, unless it has been cut.
    pub fn last_seam(&self) -> Option<Epoch> {
        let last = self.history.starts().iter().rfind(|start| start.is_note(SEAM) || start.is_cut())?;
        (!last.is_cut()).then_some(last.epoch)
    }

    fn follows(&self, nonce: u64) -> bool {
        self.history.starts().iter().nth_back(1).is_some_and(|start| [nonce, nonce ^ SEAM].contains(&start.nonce))
    }
}
