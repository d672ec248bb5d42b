//! One disk's objects that were read lately and could use an extra copy.

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use kvkeep_catalog::Name;
use kvkeep_protocol::{KeyDigest, KeyedHash, Time};

/// In each of the two lists. The oldest is forgotten first.
const MOST_LISTED: usize = 1024;
/// After this long an object's worth is asked for again. The policy has heard of its read by then.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// A disk in trouble gives the objects that promise this part of its hits, and any that promise half as many as the least of those.
const COVERED_PART: f32 = 0.75;

#[derive(Clone, Copy)]
pub struct Candidate {
    pub name: Name,
    pub worth: f32,
    judged: Time,
}

pub struct Candidates {
    waiting: VecDeque<Candidate>,
    waiting_keys: HashSet<KeyDigest, KeyedHash>,
    /// Those that found no room, or have only been saved. They wait for their next read, or for their disk to be in trouble.
    passed_over: VecDeque<Name>,
}

impl Candidates {
    pub fn new(secret: u64) -> Self {
        let waiting_keys = HashSet::with_hasher(KeyedHash::new(secret));
        Self { waiting: VecDeque::new(), waiting_keys, passed_over: VecDeque::new() }
    }

    /// Without those that were passed over.
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.passed_over.is_empty()
    }

    pub fn add(&mut self, now: Time, name: Name, worth: impl FnOnce() -> f32) {
        if !self.waiting_keys.contains(&name.key) {
            self.put_back(Candidate { name, worth: worth(), judged: now });
        }
    }

    pub fn put_back(&mut self, candidate: Candidate) {
        if self.waiting.len() == MOST_LISTED {
            self.remove(0);
        }
        self.waiting_keys.insert(candidate.name.key);
        self.waiting.push_back(candidate);
    }

    pub fn pass_over(&mut self, name: Name) {
        if self.passed_over.len() == MOST_LISTED {
            self.passed_over.pop_front();
        }
        self.passed_over.push_back(name);
    }

    /// Their disk is in trouble, so all wait that are worth its time, and the rest are forgotten. Most saves are never read,
    /// and copying them all would take many times as long. `worth` gives `None` for an object that needs no copy.
    pub fn keep_promising(&mut self, now: Time, worth: impl Fn(Name) -> Option<f32>) {
        let names = self.waiting.drain(..).map(|it| it.name).chain(self.passed_over.drain(..));
        let mut all = Vec::from_iter(names.filter_map(|name| Some((name, worth(name)?))));
        all.sort_by(|a, b| b.1.total_cmp(&a.1));
        let mut left = all.iter().map(|it| it.1).sum::<f32>() * COVERED_PART;
        let least = all.iter().find(|it| (left -= it.1, left <= 0.0).1).map_or(0.0, |it| it.1 / 2.0);
        self.waiting_keys.clear();
        for (name, worth) in all.into_iter().take(MOST_LISTED).take_while(|it| it.1 >= least) {
            self.add(now, name, || worth);
        }
    }

    /// The most promising, and among equals the first, which is nearest to its prompt's head.
    pub fn take_best(&mut self, now: Time, with_passed_over: bool, worth: impl Fn(Name) -> f32) -> Option<Candidate> {
        let judge = |name| Candidate { name, worth: worth(name), judged: now };
        let afresh = |it: Candidate| if now < it.judged + FRESH_FOR { it } else { judge(it.name) };
        let Some(mut best) = self.best() else {
            return self.passed_over.pop_back_if(|_| with_passed_over).map(judge);
        };
        // One that has lost half of its worth while it waited lets another go first.
        let before = self.waiting[best].worth;
        self.waiting[best] = afresh(self.waiting[best]);
        if self.waiting[best].worth < before / 2.0 {
            best = self.best()?;
        }
        self.remove(best).map(afresh)
    }

    fn best(&self) -> Option<usize> {
        // The bits of positive floats order as they do.
        self.waiting.iter().enumerate().min_by_key(|(_, it)| !it.worth.to_bits()).map(|(at, _)| at)
    }

    fn remove(&mut self, at: usize) -> Option<Candidate> {
        self.waiting.remove(at).inspect(|it| _ = self.waiting_keys.remove(&it.name.key))
    }
}
