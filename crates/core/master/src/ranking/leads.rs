//! Where the first save that named each [`Lead`](kvkeep_protocol::objects::Lead) went, so that the others can follow it.
//!
//! The primary logs each note ahead of that save, so a standby has it too if a failover comes between the saves.

use std::time::Duration;

use kvkeep_catalog::Name;
use kvkeep_protocol::{KeyedHash, KeyedMap, NamespaceId, Time};

/// An engine's ranks begin their saves in the same step, and give up after 5 s.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// That long at 25,000 prompts a second, in about 20 MB.
const MAX_LEADS: usize = 1 << 17;
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Leads {
    notes: KeyedMap<Name, (NamespaceId, Time)>,
    next_review: Time,
}

impl Leads {
    pub fn new(hash_seed: u64) -> Self {
        Self { notes: KeyedHash::map(hash_seed), next_review: Time::default() }
    }

    pub fn disk_of(&self, now: Time, lead: Name) -> Option<NamespaceId> {
        self.notes.get(&lead).filter(|&&(_, until)| now < until).map(|&(disk, _)| disk)
    }

    /// Old notes go only as new ones come, so a standby keeps the last ones for as long as there is no primary.
    pub fn note(&mut self, now: Time, lead: Name, disk: NamespaceId) {
        if now >= self.next_review {
            self.next_review = now + REVIEW_PERIOD;
            self.notes.retain(|_, &mut (_, until)| now < until);
        }
        if self.notes.len() < MAX_LEADS {
            self.notes.insert(lead, (disk, now + REMEMBERED_FOR));
        }
    }

    /// At a promotion, since the other saves have had to wait for it.
    pub fn renew(&mut self, now: Time) {
        self.notes.values_mut().for_each(|(_, until)| *until = now + REMEMBERED_FOR);
    }
}
