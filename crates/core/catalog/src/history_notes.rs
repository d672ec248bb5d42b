//! The log notes each roll call that follows a recovery, or an election on copied folders.
//!
//! A note is an epoch in which nothing happens, just before the one that it is about. No mark names it, so its nonce is free
//! to hold the note. Every release stores that as it is, so notes need no level, and outlast a restore and a rollback.

use kvkeep_protocol::{TenantId, mount::Mark};

use crate::{Catalog, history::Start, signing::SEATS};

/// In a note's nonce, between the digest of the seats and the number of the recovery.
const TAG: u64 = 0x006e_6f74 << 16;
const NUMBER: u64 = u16::MAX as u64;

fn is_note(start: &Start) -> bool {
    start.nonce & !SEATS & !NUMBER == TAG
}

impl Catalog {
    /// The nonce of a note. It names a recovery only if a majority of the present witnesses are within its reach.
    pub fn nonce_of_note(&self, recovery: Option<u32>) -> u64 {
        self.digest_of_seats() | TAG | recovery.map_or(0, u64::from).min(NUMBER)
    }

    /// Whether this epoch began with a note. The masters' folders then say nothing of whether history was lost.
    pub fn follows_a_note(&self) -> bool {
        self.history.starts().iter().nth_back(1).is_some_and(is_note)
    }

    /// Whether a recovery has gone on without the disk that shows this lost mark, and has the number `stored`.
    ///
    /// Most of the mark's own witnesses then showed none like it, or else the cache was emptied. So that history confirmed no
    /// removal or replacement of anything that the log holds, and the disk may mount as if it had never seen it.
    pub fn was_recovered_without(&self, mark: Mark, owner: Option<TenantId>, stored: u32) -> bool {
        let doubts = &self.doubts;
        let is_undecided = self.follows_a_note() && (!doubts.calls.is_empty() || doubts.unwitnessed_doubt.is_some());
        let covers = |note: &Start| {
            let number = note.nonce & NUMBER;
            // A lent disk stores no numbers.
            let has_missed_it = number > stored.into() && (owner.is_none() || mark.epoch <= note.epoch);
            is_note(note) && has_missed_it && note.nonce & SEATS == mark.signature & SEATS
        };
        !is_undecided
            && !doubts.lost.contains_key(&None)
            && !doubts.lost.contains_key(&owner)
            && self.has_lost(mark, owner)
            && self.sign(mark) == mark
            && self.history.starts().iter().any(covers)
    }
}
