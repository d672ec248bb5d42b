//! The eviction policy, and all that goes with it to the other thread.

use std::mem;

use kvkeep_eviction::{Hint, Policy, Queue, Slot};
use kvkeep_protocol::{KeyDigest, Time};

use super::{
    gossip::Gossip,
    growing::Growing,
    notes::{Note, Notes, Use, Uses},
    ranked,
    ranks::Ranks,
};
use crate::WARMED_KEYS;

pub(super) struct Keeper {
    pub policy: Policy,
    pub growing: Growing,
    pub gossip: Gossip,
    /// Empty, except on the way to [`Self::work`].
    pub notes: Notes,
    /// While a snapshot waits for them.
    pub ranks: Option<Ranks>,
    ahead: Ahead,
}

/// What a group of notes is about to touch.
#[derive(Default)]
struct Ahead {
    changed: Vec<Slot>,
    read: Vec<Slot>,
    keys: Vec<KeyDigest>,
    queues: Vec<Queue>,
}

impl Keeper {
    pub fn new(seed: u64) -> Self {
        Self {
            policy: Policy::new(seed),
            growing: Growing::new(seed),
            gossip: Gossip::default(),
            notes: Notes::default(),
            ranks: None,
            ahead: Ahead::default(),
        }
    }

    pub fn work(&mut self, now: Time) {
        let mut notes = mem::take(&mut self.notes);
        self.gossip.advance(now);
        self.growing.expire(now);
        let mut rest = &notes.list[..];
        while let Some(group) = rest.split_off(..self.warm(rest)).filter(|group| !group.is_empty()) {
            group.iter().for_each(|note| self.see_to(now, note));
        }
        if !notes.wants.is_empty() {
            let wants: Vec<_> = notes.wants.iter().map(|(queues, count)| (&queues[..], *count)).collect();
            self.policy.stock(now, &wants, |slot| self.growing.has(slot));
        }
        notes.clear();
        self.notes = notes;
    }

    /// Reads ahead for the first few, and says for how many.
    fn warm(&mut self, list: &[Note]) -> usize {
        let Ahead { changed, keys, queues, .. } = &mut self.ahead;
        changed.clear();
        keys.clear();
        queues.clear();
        let mut count = 0;
        while let Some(note) = list.get(count).filter(|_| changed.len() < WARMED_KEYS) {
            count += 1;
            match *note {
                Note::Saved { slot, queue, hint, .. } => {
                    changed.push(slot);
                    keys.push(hint.key);
                    queues.push(queue);
                }
                Note::Removed { slot, evicted, .. } => {
                    changed.push(slot);
                    keys.extend(evicted);
                }
                _ => {}
            }
        }
        self.policy.warm_queues(queues);
        self.policy.warm(changed, keys);
        count
    }

    fn see_to_uses(&mut self, now: Time, uses: &Uses) {
        let (policy, read, mut warmed) = (&mut self.policy, &mut self.ahead.read, 0);
        read.clear();
        read.extend(uses.slots.iter().copied().map(ranked));
        for &Use { tenant, ref keys, ref slots, pin } in &uses.list {
            if warmed < slots.end {
                let from = mem::replace(&mut warmed, read.len().min(slots.end + WARMED_KEYS));
                policy.warm_reads(&read[from..warmed]);
            }
            let chain = &read[slots.clone()];
            if pin {
                policy.pin_chain(now, chain)
            } else {
                policy.touch_chain(now, chain)
            }
            if let Some(tenant) = tenant {
                self.gossip.consider(policy, tenant, &uses.keys[keys.clone()], chain, pin);
            }
        }
    }

    fn see_to(&mut self, now: Time, note: &Note) {
        let Self { policy, growing, .. } = self;
        match *note {
            Note::Saved { slot, queue, bytes, ref hint, follows } => {
                policy.insert(now, slot, queue, bytes, hint);
                growing.stored(slot, hint, follows);
            }
            Note::Copied { slot, queue, bytes, key, original } => {
                let rank = original.map(|original| policy.rank(original)).unwrap_or_default();
                policy.insert(now, slot, queue, bytes, &Hint { key, rank, parent: None });
            }
            Note::Adopted { parent, child } => policy.adopt(parent, child),
            Note::Removed { slot, heir, evicted } => {
                if let Some(heir) = heir {
                    policy.hand_over(slot, heir);
                }
                match evicted {
                    Some(key) => policy.evicted(slot, &key),
                    None => policy.remove(slot),
                }
                growing.removed(slot);
            }
            Note::Moved(ref moves) => {
                policy.rename(moves);
                growing.rename(moves);
            }
            Note::Missed => policy.touch_chain(now, &[]),
            Note::Used(ref uses) => self.see_to_uses(now, uses),
            Note::Ranks(lots) => self.ranks.iter_mut().for_each(|ranks| ranks.gather(policy, lots)),
            Note::Declined(ref hint) => policy.decline(now, hint),
            Note::Growing { slot, deadline } => growing.expect_after_slot(slot, deadline),
            Note::Awaited { key, deadline } => growing.expect_after_key(key, deadline),
        }
    }
}
