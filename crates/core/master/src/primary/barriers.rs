//! Waiting for the log.

use std::collections::VecDeque;

use kvkeep_catalog::{Command, TermCommand};
use rand::Rng;

use crate::context::Context;

/// Values that each wait until all that was proposed before them has been applied.
pub(super) struct Barriers<T>(VecDeque<(u64, T)>);

impl<T> Default for Barriers<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Barriers<T> {
    pub fn push(&mut self, cx: &mut Context, value: T) {
        let token = cx.out.rng.random();
        cx.out.propose(&Command::Term(TermCommand::Barrier(token)));
        self.0.push_back((token, value));
    }

    /// The value, if this barrier is one of these. Nothing has been applied since the commands before it.
    pub fn passed(&mut self, token: u64) -> Option<T> {
        self.0.pop_front_if(|(ours, _)| *ours == token).map(|(_, value)| value)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, value)| value)
    }
}
