//! What only the primary knows. It is built empty at each promotion, with every namespace quarantined, and nothing in
//! it outlives its epoch.
//!
//! [`Primary`] only passes each event to its parts, in [`events`]. A part owns its state, and takes the parts that it
//! needs as arguments.

#![expect(clippy::result_large_err, reason = "the error is the client's answer, whose type has room for a grant")]

mod admin;
mod barriers;
mod census;
mod copies;
mod disks;
mod events;
mod handover;
mod history;
mod pin_lifetime;
mod pinning;
mod purges;
mod quotas;
mod reads;
mod renewals;
mod room;
mod sweeps;

use std::{collections::BTreeSet, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_consensus::Attendance;
use kvkeep_namespace::{Namespace, Namespaces};
use kvkeep_protocol::{
    ConnectionId, NamespaceId, Time,
    admin::{AdminReply, NamespaceState},
};

use self::{
    admin::Admin,
    census::Census,
    copies::{Copies, relief::Relief},
    disks::{leases::Leases, mounts::Mounts, opening::Openings},
    handover::Handover,
    history::{removals::Removals, roll_call::RollCall, seating::Seating, witnesses::Witnesses},
    pinning::Pins,
    purges::Purges,
    reads::Reads,
    renewals::Renewals,
    room::{
        eviction::Evictions,
        grants::{Admission, Declined},
        placement::Placement,
        reservations::Reservations,
    },
    sweeps::Sweeps,
};
pub(crate) use self::{pinning::keep_limits, room::placement::room_by_copies};
use crate::{
    context::Context,
    secrets::derive_word,
    serve::briefing::{Briefer, Briefing},
    serve::lookups::{Hits, Source},
};

/// How often leases, reservations and placement weights are looked over.
const ROUND: Duration = Duration::from_millis(50);
/// After a promotion, a node that is up has mounted by then. A dead one holds up no announcement for longer.
const MOUNTS_ARRIVE_WITHIN: Duration = Duration::from_millis(20);
/// Nor does a slow one beyond this, which leaves a load that waits for the announcement some of its 100 ms.
const LONGEST_OPENING: Duration = Duration::from_millis(80);

pub(crate) struct Primary {
    pub reads: Reads,
    namespaces: Namespaces,
    mounts: Mounts,
    openings: Openings,
    leases: Leases,
    placement: Placement,
    declined: Declined,
    admission: Admission,
    reservations: Reservations,
    evictions: Evictions,
    pins: Pins,
    copies: Copies,
    relief: Relief,
    sweeps: Sweeps,
    renewals: Renewals,
    pub handover: Handover,
    purges: Purges,
    admin: Admin,
    briefer: Briefer,
    removals: Removals,
    witnesses: Witnesses,
    roll_call: RollCall,
    /// The version of `namespaces` that copies last heard of.
    seen_version: Option<u64>,
    /// And the one that was last searched for namesakes.
    namesakes_version: u64,
    /// Connections that closed since the last flush.
    closed: BTreeSet<ConnectionId>,
    promoted: Time,
    last_round: Time,
    census: Census,
}

impl Primary {
    pub fn new(cx: &mut Context, secret: [u8; 32]) -> Self {
        let (now, catalog, hash_seed) = (cx.now, cx.catalog, derive_word(&secret, "maps"));
        let mut primary = Self {
            reads: Reads::default(),
            namespaces: Namespaces::quarantine_all(now, catalog),
            mounts: Mounts::new(secret),
            openings: Openings::default(),
            leases: Leases::default(),
            placement: Placement::new(hash_seed),
            declined: Declined::new(hash_seed),
            admission: Admission::default(),
            reservations: Reservations::new(hash_seed),
            evictions: Evictions::new(hash_seed),
            pins: Pins::new(hash_seed),
            copies: Copies::new(now),
            relief: Relief::default(),
            sweeps: Sweeps::new(catalog),
            renewals: Renewals::new(hash_seed),
            handover: Handover::default(),
            purges: Purges::default(),
            admin: Admin::default(),
            briefer: Briefer::default(),
            removals: Removals::default(),
            witnesses: Witnesses::default(),
            roll_call: RollCall::new(catalog),
            seen_version: None,
            namesakes_version: 0,
            closed: BTreeSet::new(),
            promoted: now,
            last_round: now,
            census: Census::default(),
        };
        primary.take_census(cx);
        primary
    }

    /// Clients need no answer: they ask again when the next primary announces itself.
    pub fn resign(&mut self, cx: &mut Context) {
        self.evictions.restore_victims(cx);
        self.pins.resign(cx);
        let waiting = self.admin.callers().chain(self.handover.caller()).chain(self.reads.operators());
        for caller in waiting.chain(self.witnesses.operators()) {
            cx.out.answer(caller, AdminReply::NotPrimary);
        }
    }

    pub fn hear_members(&mut self, cx: &Context, members: Attendance, deputies: Vec<NamespaceId>) {
        self.witnesses.tenure.deputies = deputies;
        self.witnesses.hear_members(cx.now, members, &Seating { catalog: cx.catalog, namespaces: &self.namespaces });
    }

    /// Returns whether the witnesses have stored the change at this index of the log. If not, it asks them to.
    pub fn witness_change_of_masters(&mut self, cx: &mut Context, index: u64) -> bool {
        self.witnesses.store_on_majority(cx, &self.namespaces, index)
    }

    /// Whether this primary is new, and a node that has mounted has yet to open, or others may be about to mount.
    pub fn is_opening(&self, now: Time) -> bool {
        let is_awaited = |disk: &Namespace| disk.link.is_some() || now < self.promoted + MOUNTS_ARRIVE_WITHIN;
        now < self.promoted + LONGEST_OPENING
            && self
                .namespaces
                .iter()
                .any(|(_, it)| !it.is_lent && it.state() == NamespaceState::Quarantined && is_awaited(it))
    }

    pub fn source(&mut self) -> Source {
        let directory = self.witnesses.tenure.veil(self.namespaces.directory());
        Source::Primary { directory, saving: self.reservations.saving.hints.clone() }
    }

    pub fn briefing(&mut self, now: Time, catalog: &Catalog, is_tick: bool) -> Option<Briefing> {
        let directory = self.witnesses.tenure.veil(self.namespaces.directory());
        if !is_tick && !self.briefer.has_news(&directory) {
            return None;
        }
        self.briefer.next(now, catalog, directory, self.reservations.saving.take_changes())
    }

    /// Tells the eviction policy what lookups have hit.
    pub fn used(&mut self, cx: &mut Context, hits: &Hits) {
        for (tenant, chain) in hits.chains() {
            cx.ranking.used(tenant, chain);
            self.pins.read(cx, &mut self.reservations, tenant, chain);
            self.copies.extras.read(cx, tenant, chain);
        }
        cx.ranking.misses.hit(hits.blocks);
        hits.missed.iter().for_each(|missed| cx.ranking.misses.missed(cx.catalog, missed));
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.closed.insert(connection);
    }
}
