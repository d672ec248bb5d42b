//! Commit and abort.
//!
//! A commit is proposed only by consuming a live reservation. From then on nothing but the log's verdict frees the key
//! or the range: no abort, disconnect or deadline does.

use std::mem;

use kvkeep_catalog::Name;
use kvkeep_protocol::{
    KeyDigest, ObjectId, TenantId,
    objects::{Committed, Reply, Written},
    probe,
};

use super::{Primary, Waiter, namespace::State, reservations::Reservation};
use crate::turn::{Caller, Turn};

impl Primary {
    pub(super) fn commit(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, objects: Vec<Written>) {
        self.reservations.warm(objects.iter().map(|written| Name { tenant, key: written.key }));
        let mut in_log = false;
        for written in &objects {
            let Some(reservation) = self.reservations.get_mut(Name { tenant, key: written.key }, written) else {
                probe::reached("master: a commit had no reservation");
                continue;
            };
            in_log = true;
            if !mem::replace(&mut reservation.proposed, true) {
                reservation.save.append_to(turn.out.open_entry());
            }
        }
        if in_log {
            self.once_applied(turn, Waiter::Commit { caller, tenant, objects })
        } else {
            answer_commit(turn, caller, tenant, &objects)
        }
    }

    /// The log's verdict on a put or a further copy.
    pub(super) fn stored(&mut self, turn: &mut Turn, name: Name, object: ObjectId, accepted: bool) {
        let is_ours = |held: &Reservation| held.proposed && held.save.identity.object == object;
        let Some(reservation) = self.reservations.remove_if(name, is_ours) else {
            return self.copy_stored(turn, name, accepted);
        };
        turn.out.totals.saved += u64::from(accepted);
        // Its disk may have begun to drain, and been scanned, since the grant.
        if accepted && reservation.homes.iter().any(|&home| turn.catalog.namespace(home).mounted.draining) {
            self.copies.check(name);
        }
        self.end_reservation(&reservation, accepted);
    }

    pub(super) fn abort(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
        for &(key, object) in objects {
            let is_unproposed = |held: &Reservation| !held.proposed && held.save.identity.object == object;
            if let Some(reservation) = self.reservations.remove_if(Name { tenant, key }, is_unproposed) {
                self.end_reservation(&reservation, false);
            }
        }
    }

    pub(super) fn cancel_reservations(&mut self, over: impl Fn(&Reservation) -> bool) {
        let cancelled = self.reservations.iter().filter(|reservation| !reservation.proposed && over(reservation));
        for name in cancelled.map(Reservation::name).collect::<Vec<_>>() {
            probe::reached("master: a reservation lapsed");
            let reservation = self.reservations.remove_if(name, |_| true).expect("it was just listed");
            self.end_reservation(&reservation, false);
        }
    }

    fn end_reservation(&mut self, reservation: &Reservation, recorded: bool) {
        if let Some(tenant) = reservation.charged {
            self.evictions.refund(tenant, reservation.bytes());
        }
        for (home, place) in reservation.holds() {
            self.namespaces.end_hold(home, place, reservation.save.identity.object, recorded);
        }
    }

    /// Ends those past their deadline, and finds each namespace's oldest live grant.
    pub(super) fn review_reservations(&mut self, turn: &Turn) {
        self.reservations.shrink();
        self.cancel_reservations(|reservation| reservation.deadline <= turn.now);
        for (_, namespace) in self.namespaces.iter_mut() {
            if let State::Serving(serving) = &mut namespace.state {
                serving.oldest_grant = serving.next_generation();
            }
        }
        for (home, place) in self.reservations.iter().flat_map(Reservation::holds).chain(self.copies.holds()) {
            if let Some(serving) = self.namespaces.granter(home, place) {
                serving.oldest_grant = serving.oldest_grant.min(place.generation);
            }
        }
    }
}

/// What is applied is committed, so even a deposed primary's "saved" is true.
pub(super) fn answer_commit(turn: &mut Turn, caller: Caller, tenant: TenantId, objects: &[Written]) {
    let verdict = |&Written { key, object, .. }| match turn.catalog.holder(Name { tenant, key }) {
        Some(record) if record.object == object => Committed::Saved,
        _ => Committed::Gone,
    };
    let verdicts = objects.iter().map(verdict).collect();
    turn.out.reply(caller, Reply::Committed(verdicts));
}
