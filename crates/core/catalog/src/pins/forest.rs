//! Whether two blocks are in one tree of pins, in logarithmic time however long its chains are.
//!
//! Each tree is kept as its Euler tour: a block's opening, the tours of the blocks that follow it, and its closing. A tour is a
//! treap, so joining or cutting trees takes a few splits and merges. The secret decides only the treaps' shapes, and no answer.

use std::{hash::BuildHasher, iter};

use kvkeep_protocol::{KeyedHash, KeyedMap};

use crate::Name;

/// Among the tokens. A block's opening is even, and its closing is the next.
type Position = u32;
const NONE: Position = Position::MAX;
const BEFORE: usize = 0;
const AFTER: usize = 1;

#[derive(Clone, Copy, Debug)]
struct Token {
    above: Position,
    below: [Position; 2],
}

#[derive(Debug)]
pub(super) struct Forest {
    /// Of each block that follows another, or is followed.
    openings: KeyedMap<Name, Position>,
    tokens: Vec<Token>,
    /// Tours of one block, which none has.
    vacant: Vec<Position>,
}

impl Forest {
    pub fn new(hash_seed: u64) -> Self {
        Self { openings: KeyedHash::map(hash_seed), tokens: Vec::new(), vacant: Vec::new() }
    }

    /// For two different blocks.
    pub fn are_joined(&self, one: Name, other: Name) -> bool {
        self.openings.get(&one).zip(self.openings.get(&other)).is_some_and(|(&a, &b)| self.top(a) == self.top(b))
    }

    /// Has a block that followed `old` follow `new`.
    pub fn reattach(&mut self, name: Name, [old, new]: [Option<Name>; 2]) {
        if old != new {
            old.into_iter().for_each(|parent| self.cut(name, parent));
            new.into_iter().for_each(|parent| self.link(name, parent));
        }
    }

    fn link(&mut self, name: Name, parent: Name) {
        let (opening, parent) = (self.enter(name), self.enter(parent));
        let tour = self.top(opening);
        // A snapshot is not searched for rings.
        if tour != self.top(parent) {
            let [before, after] = self.split(parent, AFTER);
            let before = self.merge(before, tour);
            self.merge(before, after);
        }
    }

    fn cut(&mut self, name: Name, parent: Name) {
        let Some(&opening) = self.openings.get(&name) else { return };
        let ([before, _], [_, after]) = (self.split(opening, BEFORE), self.split(opening + 1, AFTER));
        self.merge(before, after);
        [name, parent].into_iter().for_each(|name| self.leave_if_alone(name));
    }

    fn enter(&mut self, name: Name) -> Position {
        if let Some(&opening) = self.openings.get(&name) {
            return opening;
        }
        let opening = self.vacant.pop().unwrap_or_else(|| {
            let opening = self.tokens.len() as Position;
            self.tokens.extend([Token { above: NONE, below: [NONE; 2] }; 2]);
            self.merge(opening, opening + 1);
            opening
        });
        self.openings.insert(name, opening);
        opening
    }

    fn leave_if_alone(&mut self, name: Name) {
        let Some(&opening) = self.openings.get(&name) else { return };
        let mut neighbours =
            self.tokens[opening as usize..][..2].iter().flat_map(|it| it.below.iter().chain([&it.above]));
        if neighbours.all(|&other| other == NONE || other / 2 == opening / 2) {
            self.vacant.extend(self.openings.remove(&name));
        }
    }

    fn top(&self, token: Position) -> Position {
        let above = |&token: &Position| Some(self.tokens[token as usize].above).filter(|&it| it != NONE);
        iter::successors(Some(token), above).last().unwrap_or(token)
    }

    /// Either may be [`NONE`].
    fn hang(&mut self, above: Position, side: usize, below: Position) {
        self.tokens.get_mut(above as usize).into_iter().for_each(|it| it.below[side] = below);
        self.tokens.get_mut(below as usize).into_iter().for_each(|it| it.above = above);
    }

    /// Splits a token's tour on this side of it, and gives the top of each part.
    fn split(&mut self, mut token: Position, side: usize) -> [Position; 2] {
        let mut parts = [token; 2];
        parts[side] = std::mem::replace(&mut self.tokens[token as usize].below[side], NONE);
        while let above = self.tokens[token as usize].above
            && above != NONE
        {
            let side = usize::from(self.tokens[above as usize].below[AFTER] == token);
            self.hang(above, side, parts[1 - side]);
            (parts[1 - side], token) = (above, above);
        }
        parts.into_iter().for_each(|top| self.hang(NONE, side, top));
        parts
    }

    /// Takes the tops of two parts, and gives that of the whole.
    fn merge(&mut self, before: Position, after: Position) -> Position {
        if before == NONE || after == NONE {
            return before.min(after);
        }
        let height = |token: Position| self.openings.hasher().hash_one(u128::from(token));
        let (top, side, rest) = match height(before) > height(after) {
            true => (before, AFTER, self.merge(self.tokens[before as usize].below[AFTER], after)),
            false => (after, BEFORE, self.merge(before, self.tokens[after as usize].below[BEFORE])),
        };
        self.hang(top, side, rest);
        top
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn name(key: usize) -> Name {
        Name { tenant: 1.into(), key: (key as u128).into() }
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_walk_and_leaks_nothing(seed: u64, steps in vec((0..12usize, 0..15usize), 0..100)) {
            let (mut forest, mut parents) = (Forest::new(seed), [None; 12]);
            let head = |parents: [Option<usize>; 12], key| iter::successors(Some(key), |&it: &usize| parents[it]).last();
            for (key, parent) in steps.into_iter().chain((0..12).map(|key| (key, 12))) {
                let old = parents[key].take();
                parents[key] = (parent < 12 && head(parents, parent) != Some(key)).then_some(parent);
                forest.reattach(name(key), [old.map(name), parents[key].map(name)]);
                for (one, other) in (0..12).flat_map(|one| (0..one).map(move |other| (one, other))) {
                    prop_assert_eq!(forest.are_joined(name(one), name(other)), head(parents, one) == head(parents, other));
                }
            }
            prop_assert_eq!((forest.openings.len(), 2 * forest.vacant.len()), (0, forest.tokens.len()));
        }
    }

    #[test]
    fn a_long_chain_makes_a_shallow_treap() {
        let mut forest = Forest::new(7);
        (1..100_000).for_each(|key| forest.reattach(name(key), [None, Some(name(key - 1))]));
        let depth = |token| iter::successors(Some(token), |it: &&Token| forest.tokens.get(it.above as usize)).count();
        assert!(forest.tokens.iter().map(depth).max() < Some(64));
    }
}
