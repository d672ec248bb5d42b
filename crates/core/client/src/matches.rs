//! Keeps a prompt from counting twice in the hit rate, when it is matched and then loaded whole.

use std::collections::VecDeque;

use kvkeep_protocol::KeyDigest;

/// A load that comes later than this many other matches counts its prompt's misses again.
const REMEMBERED: usize = 64;

/// Recent matches that ended short: each prompt's last key, and how many blocks were found.
#[derive(Default)]
pub(crate) struct Matches(VecDeque<(KeyDigest, usize)>);

impl Matches {
    pub fn note(&mut self, last: KeyDigest, found: usize) {
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front((last, found));
    }

    /// How many of this prompt's blocks its match has left for a load to count.
    pub fn take(&mut self, last: KeyDigest) -> Option<usize> {
        let at = self.0.iter().position(|(matched, _)| *matched == last)?;
        self.0.remove(at).map(|(_, found)| found)
    }
}
