//! What a client remembers from earlier choices, so that it need not ask every group about each prompt.
//!
//! A conversation begins with a prefix that several groups hold, such as a system prompt. The first key after that prefix drew the
//! conversation's group, and any client that knows where the prefix ends can repeat the draw. So a client asks the draw's first
//! two groups. If exactly one has that key, and has at least half of the prompt, the conversation is there. If both have it, the shared
//! prefix is longer than the client knew. It then asks every group, and learns where the prefix ends.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{KeyDigest, Time};

use super::{Chosen, Offer, Prompt, choose, score};

/// A choice digests one key for each length that the prefixes with its first key have.
const MAX_PREFIXES: usize = 256;
/// Half of the time in which a group forgets half of its writes.
const OFFER_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Memory {
    /// The prefixes that several groups hold, by their first key, their length and their last key.
    shared: BTreeMap<(KeyDigest, usize, KeyDigest), Holders>,
    /// Each group's last offer, for its size and its writes.
    offers: BTreeMap<usize, (Time, Offer)>,
}

struct Holders {
    groups: Vec<usize>,
    used: Time,
}

/// Where a prompt probably is.
#[derive(Clone, Debug, Default)]
pub struct Guess {
    /// How many of its leading blocks are known to be in several groups.
    pub shared: usize,
    /// The two groups to ask first. It is empty if all must be asked.
    pub likely: Vec<usize>,
    /// What each group is expected to offer, if it has been heard lately.
    expected: BTreeMap<usize, Offer>,
}

impl Memory {
    pub fn heard(&mut self, now: Time, offer: Offer) {
        self.offers.insert(offer.group, (now, offer));
    }

    pub fn guess(&mut self, now: Time, prompt: &Prompt, groups: &[usize]) -> Guess {
        let shared = self.longest_shared(prompt);
        let holders = self.shared.get_mut(&name(prompt, shared)).map_or(groups, |holders| {
            holders.used = now;
            &holders.groups
        });
        let expect = |&group: &usize| {
            let &(_, offer) = self.offers.get(&group).filter(|(heard, _)| now - *heard < OFFER_LIFE)?;
            Some((group, Offer { held: if holders.contains(&group) { shared } else { 0 }, ..offer }))
        };
        let expected = BTreeMap::from_iter(groups.iter().filter_map(expect));
        let mut likely = Vec::new();
        if expected.len() == groups.len() {
            // The bias against busy groups has changed since the conversation began, and is as often one way as the other.
            let anchor = prompt.anchor(shared);
            let mut ranked = Vec::from_iter(expected.values().map(|it| (it, score(anchor, it.group, it.size()))));
            ranked.sort_by(|(a, a_score), (b, b_score)| b.held.cmp(&a.held).then(b_score.total_cmp(a_score)));
            likely.extend(ranked.iter().take(2).map(|(offer, _)| offer.group));
        }
        Guess { shared, likely, expected }
    }

    fn longest_shared(&self, prompt: &Prompt) -> usize {
        let (first, none) = (prompt.anchor(0), KeyDigest::default());
        let known = self.shared.range((first, 0, none)..(first, prompt.length + 1, none));
        let mut lengths = Vec::from_iter(known.map(|(&(_, length, _), _)| length));
        lengths.dedup();
        let is_shared = |&length: &usize| self.shared.contains_key(&(first, length, (prompt.digest)(length - 1)));
        lengths.into_iter().rfind(is_shared).unwrap_or(0)
    }

    /// Takes the offers of a choice that asked every group. Those that reach the guess's shared prefix must be exact.
    pub fn learn(&mut self, now: Time, prompt: &Prompt, guess: &Guess, offers: &[Offer]) {
        let mut held = Vec::from_iter(offers.iter().map(|offer| offer.held));
        held.sort_unstable();
        let Some(&second_most) = held.iter().nth_back(1) else { return };
        for length in [guess.shared, second_most.max(guess.shared)].into_iter().filter(|&length| length > 0) {
            let groups = Vec::from_iter(offers.iter().filter(|it| it.held >= length).map(|it| it.group));
            if groups.len() > 1 {
                self.shared.insert(name(prompt, length), Holders { groups, used: now });
            } else {
                self.shared.remove(&name(prompt, length));
            }
        }
        if self.shared.len() > MAX_PREFIXES {
            let (&oldest, _) = self.shared.iter().min_by_key(|(_, holders)| holders.used).expect("there are many");
            self.shared.remove(&oldest);
        }
    }
}

fn name(prompt: &Prompt, length: usize) -> (KeyDigest, usize, KeyDigest) {
    (prompt.anchor(0), length, prompt.anchor(length.saturating_sub(1)))
}

impl Guess {
    /// The choice, if the `unheard` groups would hardly change what these offers give.
    pub fn settle(&self, prompt: &Prompt, offers: &[Offer], unheard: &[usize]) -> Option<Chosen> {
        if offers.iter().any(|offer| offer.held == prompt.length) {
            return Some(choose(prompt, offers));
        }
        let [home] = Vec::from_iter(offers.iter().filter(|offer| offer.held > self.shared))[..] else { return None };
        let mut all = unheard.iter().map(|group| self.expected.get(group).copied()).collect::<Option<Vec<_>>>()?;
        all.extend(offers);
        // A move is as likely as if all had been asked, but goes only to a group that has answered.
        Some(choose(prompt, &all)).filter(|it| 2 * home.held >= prompt.length && !unheard.contains(&it.target))
    }
}
