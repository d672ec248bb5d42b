//! Blocks that were lately offered and not stored, each until its save's deadline.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use kvkeep_catalog::Name;
use kvkeep_eviction::Rank;
use kvkeep_protocol::Time;

use super::MAX_RESERVATIONS;
use crate::{context::Context, primary::reservations::Reservation};

pub(in crate::primary) struct Declined {
    /// Declined by the primary. Nobody could reach a block that follows one.
    cut: HashMap<Name, Time, FixedState>,
    /// Granted and then given up, as when a node has no time for the write. Unless the client starts over, the policy
    /// counts them as declined too, so that a conversation which returns stands better.
    abandoned: HashMap<Name, (Rank, Time), FixedState>,
}

impl Declined {
    pub fn new(hash_seed: u64) -> Self {
        let hasher = FixedState::with_seed(hash_seed);
        Self { cut: HashMap::with_hasher(hasher.clone()), abandoned: HashMap::with_hasher(hasher) }
    }

    pub(super) fn has(&self, name: Name) -> bool {
        self.cut.contains_key(&name)
    }

    pub(super) fn insert(&mut self, name: Name, deadline: Time) {
        if self.cut.len() < MAX_RESERVATIONS {
            self.cut.insert(name, deadline);
        }
    }

    pub fn abandoned(&mut self, reservation: &Reservation) {
        if self.abandoned.len() < MAX_RESERVATIONS {
            self.abandoned.insert(reservation.name(), (Rank(reservation.save.hint.rank), reservation.deadline));
        }
    }

    pub(super) fn granted(&mut self, name: Name) {
        if self.cut.len() + self.abandoned.len() > 0 {
            self.cut.remove(&name);
            self.abandoned.remove(&name);
        }
    }

    pub fn review(&mut self, cx: &mut Context) {
        self.cut.retain(|_, &mut deadline| cx.now < deadline);
        for (name, (rank, _)) in self.abandoned.extract_if(|_, &mut (_, deadline)| deadline <= cx.now) {
            cx.ranking.declined(name.key, rank);
        }
    }
}
