//! From hashes to numbers that the caller gives meaning to. Unlike a `HashMap` it can be [read ahead](crate::prefetch()) for all the
//! blocks of a run, and it takes one cache line a probe.
//!
//! Invariant: a word lies at or after its home with no vacancy in between, and at least half of the words are vacant.

use crate::prefetch;

/// No number is `u32::MAX`.
const VACANT: u64 = u64::MAX;
const LEAST_WORDS: usize = 8;

#[derive(Clone, Debug)]
pub struct HashIndex {
    /// Each has the upper half of a hash, and a number. Their count is a power of two.
    words: Vec<u64>,
    len: usize,
}

fn word(hash: u64, number: u32) -> u64 {
    hash >> 32 << 32 | u64::from(number)
}

impl HashIndex {
    pub fn with_capacity(entries: usize) -> Self {
        Self { words: vec![VACANT; (2 * entries).next_power_of_two().max(LEAST_WORDS)], len: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    fn wrap(&self, at: usize) -> usize {
        at & (self.words.len() - 1)
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        self.wrap((hash >> 32) as usize)
    }

    #[inline]
    pub fn prefetch(&self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| prefetch(&self.words[self.home(hash)]));
    }

    /// The first word from the hash's home on that is vacant or `wanted`.
    #[inline]
    fn seek(&self, hash: u64, wanted: impl Fn(u64) -> bool) -> usize {
        let mut at = self.home(hash);
        while self.words[at] != VACANT && !wanted(self.words[at]) {
            at = self.wrap(at + 1);
        }
        at
    }

    /// Other hashes' numbers may be offered too.
    #[inline]
    pub fn find(&self, hash: u64, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        let found = self.words[self.seek(hash, |word| word >> 32 == hash >> 32 && is_it(word as u32))];
        (found != VACANT).then_some(found as u32)
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, number: u32) {
        if 2 * self.len >= self.words.len() {
            self.rebuild(self.words.len());
        }
        let at = self.seek(hash, |_| false);
        self.words[at] = word(hash, number);
        self.len += 1;
    }

    #[inline]
    pub fn remove(&mut self, hash: u64, number: u32) {
        let mut hole = self.seek(hash, |found| found == word(hash, number));
        assert_ne!(self.words[hole], VACANT, "removed what was not inserted");
        let mut at = self.wrap(hole + 1);
        while self.words[at] != VACANT {
            if self.wrap(at.wrapping_sub(self.home(self.words[at]))) >= self.wrap(at.wrapping_sub(hole)) {
                (self.words[hole], hole) = (self.words[at], at);
            }
            at = self.wrap(at + 1);
        }
        self.words[hole] = VACANT;
        self.len -= 1;
    }

    pub fn clear(&mut self) {
        self.words.fill(VACANT);
        self.len = 0;
    }

    /// Gives back the room of a burst, but keeps enough for this many more entries.
    pub fn shrink(&mut self, spare: usize) {
        if self.words.len() > 16 * (self.len + spare) {
            self.rebuild(2 * (self.len + spare));
        }
    }

    #[cold]
    fn rebuild(&mut self, entries: usize) {
        let old = std::mem::replace(self, Self::with_capacity(entries));
        old.words.into_iter().filter(|&word| word != VACANT).for_each(|word| self.insert(word, word as u32));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_what_is_left_when_hashes_crowd_around_the_end() {
        let hash = |number: u32| (u64::from(number * 7 % 23).wrapping_sub(11)) << 32;
        let (mut index, mut held) = (HashIndex::with_capacity(0), Vec::new());
        for number in 0..500 {
            index.insert(hash(number), number);
            held.push(number);
            if number % 8 > 0 {
                let gone = held.swap_remove(number as usize * 31 % held.len());
                index.remove(hash(gone), gone);
            }
            assert!((0..=number).all(|it| index.find(hash(it), |found| found == it).is_some() == held.contains(&it)));
        }
    }
}
