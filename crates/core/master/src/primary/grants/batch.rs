//! Grants in phases. Requests are placed one by one, their ranges are then taken and sealed in parallel by disk, and last
//! they are reserved and answered in order.

use std::ops::Range;

use kvkeep_namespace::{Namespaces, Take};
use kvkeep_protocol::{
    Few,
    data::Grant,
    objects::{Reply, Reserved},
};

use crate::{
    context::{Caller, Context},
    primary::{
        eviction::Evictions,
        reservations::{Reservation, Reservations},
    },
};

#[derive(Default)]
pub(in crate::primary) struct Batch {
    pub takes: Vec<Take>,
    pub placed: Vec<PlacedBlock>,
    /// Each `Granted` is still empty, and stands for the next of `placed`.
    pub replies: Vec<(Caller, Vec<Reserved>)>,
}

pub(in crate::primary) struct PlacedBlock {
    /// It has no holds yet.
    pub reservation: Reservation,
    pub takes: Range<usize>,
    pub priority: u8,
}

impl Batch {
    pub fn finish(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        reservations: &mut Reservations,
        evictions: &mut Evictions,
    ) {
        let taken = namespaces.take_all(cx.catalog, &self.takes, cx.config.grant_tasks, cx.config.run_all);
        let (mut taken, mut placed) = (taken.into_iter(), self.placed.drain(..));
        for (caller, mut answers) in self.replies.drain(..) {
            for answer in answers.iter_mut().filter(|answer| matches!(answer, Reserved::Granted(_))) {
                let PlacedBlock { mut reservation, takes, priority } = placed.next().expect("each grant was placed");
                let mut grants = Few::new();
                for (hold, grant) in taken.by_ref().take(takes.len()).flatten() {
                    reservation.holds.push(hold);
                    grants.push(Grant { priority, ..grant });
                }
                if let Some(tenant) = reservation.charged {
                    evictions.charge(tenant, self.takes[takes.start].bytes * grants.len() as u64);
                }
                // An earlier request of the batch may have taken the room, or the key.
                if grants.len() < takes.len() || reservations.get(reservation.name()).is_some() {
                    reservation.cancel(namespaces, evictions);
                    *answer = Reserved::Later;
                } else {
                    reservations.insert(reservation);
                    *answer = Reserved::Granted(grants);
                }
            }
            cx.out.reply(caller, Reply::Reserved(answers));
        }
        self.takes.clear();
    }
}
