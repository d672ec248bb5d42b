//! Blocks that were lately offered and not stored, each until its save's deadline.

use kvkeep_catalog::Name;
use kvkeep_eviction::Rank;
use kvkeep_protocol::{Few, KeyDigest, KeyedHash, KeyedMap, TenantId, Time};

use super::MAX_RESERVATIONS;
use crate::{context::Context, primary::room::reservations::Reservation};

pub(in crate::primary) struct Declined {
    /// Declined by the primary. Nobody could reach a block that follows one.
    cut: KeyedMap<Name, Time>,
    /// Granted and then given up, as when a node has no time for the write. Unless the client starts over, the policy
    /// counts them as declined too, so that a conversation which returns stands better.
    abandoned: KeyedMap<Name, (Few<KeyDigest>, Rank, Time)>,
}

impl Declined {
    pub fn new(hash_seed: u64) -> Self {
        Self { cut: KeyedHash::map(hash_seed), abandoned: KeyedHash::map(hash_seed) }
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
            let Reservation { save, deadline, .. } = reservation;
            self.abandoned.insert(reservation.name(), (save.keys().into(), Rank(save.hint.rank), *deadline));
        }
    }

    pub(super) fn granted(&mut self, tenant: TenantId, keys: &[KeyDigest]) {
        if self.cut.len() + self.abandoned.len() == 0 {
            return;
        }
        for name in keys.iter().map(|&key| Name { tenant, key }) {
            self.cut.remove(&name);
            self.abandoned.remove(&name);
        }
    }

    pub fn review(&mut self, cx: &mut Context) {
        self.cut.retain(|_, &mut deadline| cx.now < deadline);
        for (_, (keys, rank, _)) in self.abandoned.extract_if(|_, &mut (.., deadline)| deadline <= cx.now) {
            cx.ranking.declined(&keys, rank);
        }
    }
}
