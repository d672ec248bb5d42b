//! A client's requests. A put is reserved, and then committed, aborted or left to lapse.

use std::collections::BTreeMap;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Pin};
use kvkeep_protocol::{
    Address, ConnectionId, Few, KeyDigest, NamespaceId, ObjectId, Principal, TenantId,
    mount::Health,
    objects::{NoRoom, Reply, Request, Reserve, Reserved, Written},
    probe::{self, Guard},
};

use crate::{
    context::Context,
    primary::{
        Primary,
        history::seating::Seating,
        reads::Read,
        room::{
            grants::{self, Granting, Sizing},
            parked::{Reserving, Wait},
            queue::Ticket,
            reservations::Reservation,
        },
    },
    ranking::Advice,
    serve::requests::Asked,
};

impl Primary {
    /// Serves the requests in order, and leaves none.
    pub fn serve_requests(&mut self, cx: &mut Context, requests: &mut Vec<Asked>) {
        self.prefetch_requests(cx, requests);
        requests.drain(..).for_each(|asked| self.request(cx, asked));
        self.reservations.end_commits(cx);
    }

    fn request(&mut self, cx: &mut Context, Asked { caller, tenant, request }: Asked) {
        match request {
            Request::Lookup(_)
            | Request::Probe(_)
            | Request::Report(_)
            | Request::KeySpace(..)
            | Request::Waiting
            | Request::Unknown(_) => {
                unreachable!("any master takes these")
            }
            Request::Reserve(request) => match grants::mistake(cx, tenant, &request) {
                Some(mistake) => cx.out.reply(caller, Reply::Invalid(mistake)),
                None => self.reserve(cx, Reserving::new(cx.now, caller, tenant, request)),
            },
            Request::Commit(objects) => {
                self.end_puts_behind_gaps(cx, tenant, &objects);
                self.reservations.commit(cx, &mut self.witnesses, caller, tenant, objects);
            }
            Request::Keep(keep) => {
                self.pins.keep(cx, &self.namespaces.directory(), &self.reservations, (caller, tenant), keep);
            }
            Request::Renew(renew) => self.renewals.request(cx, &mut self.sweeps, caller, tenant, &renew),
            Request::Abort(objects) => {
                // Its call has ended, or has a block to start over, which it can't ask for until it has its answer.
                self.placement
                    .parked
                    .end(cx, |asked| asked.caller.connection == caller.connection && asked.is_about(&objects));
                self.abort(tenant, &objects);
                self.reads.push(cx, Read::Abort(tenant, objects));
            }
            Request::Slow(reads) => self.placement.health.late_reads(cx.catalog, (tenant, caller.connection), &reads),
            Request::ShutOut => self.placement.health.reachability.shut_out(cx.now, caller.connection),
            Request::Reached(disk, at) => self.placement.health.reachability.reached(cx.catalog, tenant, disk, &at),
            Request::Unsaved(blocks) => {
                self.admission.fell_short(tenant);
                grants::unsaved(cx, tenant, &blocks);
            }
            Request::Unreachable(disks) => {
                self.placement.health.reachability.report(cx.now, cx.catalog, caller.connection, tenant, &disks);
                // A client tries only a few addresses at a time, and these would keep a node that is back waiting.
                let is_there = |(id, address): &(NamespaceId, Address)| {
                    cx.catalog.namespace_number(*id).is_some_and(|number| {
                        let mounted = &cx.catalog.namespace(number).mounted;
                        let may_use = mounted.owner.is_none_or(|owner| owner == tenant);
                        may_use && mounted.disk.address == *address && !self.namespaces[number].silent
                    })
                };
                let away: Vec<_> = disks.into_iter().filter(|disk| !is_there(disk)).collect();
                if !away.is_empty() {
                    cx.out.reply(caller, Reply::Away(away));
                }
            }
            Request::Remove { key, object: None } => self.reads.push(cx, Read::Holder(caller, Name { tenant, key })),
            Request::Remove { .. } if cx.out.is_backed_up() => cx.out.reply(caller, Reply::Overloaded),
            Request::Remove { key, object: Some(object) } => {
                // A commit that came first must not be told that its object is gone.
                self.reservations.end_commits(cx);
                self.removals.propose(cx, caller, Name { tenant, key }, object);
            }
        }
    }

    pub fn ask_clients(&mut self, cx: &mut Context, connections: &BTreeMap<ConnectionId, Principal>) {
        self.placement
            .health
            .reachability
            .ask_others(cx.now, cx.catalog, connections, |client, ask| cx.out.send(client, ask));
    }

    pub(super) fn reserve(&mut self, cx: &mut Context, mut asked: Reserving) {
        let ticket = self.ticket(&asked);
        let Reserving { caller, tenant, ref request, .. } = asked;
        self.abort(tenant, &request.given_up);
        let held = cx.catalog.find_new(tenant, request.objects.iter().map(|run| run.keys()));
        // A deposed primary's grants are harmless, but its "exists" could be of a key that has since been removed.
        if !held.all().is_empty() && !asked.is_confirmed {
            return self.reads.push(cx, Read::Reserve(Box::new(asked)));
        }
        self.placement.note_rack(request.rack);
        if request.ttl_s > 0 {
            self.sweeps.log_clock(cx);
        }
        if request.pin && self.reservations.may_replace_any() {
            self.end_needless_puts(cx.catalog, tenant, request);
        }
        let prospects =
            request.will_keep.then(|| self.pins.prospects(cx, &self.namespaces, &self.placement, caller.connection));
        let seating = Seating { catalog: cx.catalog, namespaces: &self.namespaces };
        let own_disk = if cx.catalog.doubts().is_lost_for(tenant) {
            Err(Reserved::Refused(NoRoom::HistoryLost))
        } else if let Some(answer) = seating.holds_up_puts().or_else(|| self.witnesses.tenure.holds_up_puts(cx.now)) {
            Err(answer)
        } else if cx.now < self.handover.no_grants_until {
            Err(Reserved::Later)
        } else if prospects.as_ref().is_some_and(|prospects| self.pins.sends_to_nodes(prospects, request, &held)) {
            Ok(None)
        } else {
            self.own_disk(cx.catalog, tenant, request)
        };
        let Self { namespaces, reservations, evictions, placement, pins, declined, admission, .. } = self;
        let writer = caller.connection;
        let granting = Granting {
            writer,
            tenant,
            request,
            own_disk,
            namespaces,
            reservations,
            evictions,
            placement,
            pins,
            prospects,
            declined,
            admission,
            sizing: Sizing::default(),
            ticket,
            wait: None,
            is_held_up: false,
        };
        let Some((mut answers, wait)) = granting.answer(cx, &held) else { return asked.turn_away(cx) };
        self.pins.answer(cx, &mut self.reservations, tenant, request, &mut answers);
        asked.record(answers);
        self.placement.parked.park(cx, asked, ticket, wait);
    }

    /// A save is about to pin these blocks. Any that can be read must not then be replaced by a put that began while it was hidden,
    /// and has inherited no pin. That put starts over, and finds that the block exists.
    fn end_needless_puts(&mut self, catalog: &Catalog, tenant: TenantId, request: &Reserve) {
        let directory = self.namespaces.directory();
        for name in request.leading.iter().copied().chain(request.keys()).map(|key| Name { tenant, key }) {
            let has_pin = || catalog.pins().get(catalog.object_name(name)).is_some_and(Pin::is_renewed_by_use);
            if let Some(put) = self.reservations.get(name).filter(|put| !(put.is_heir && has_pin()))
                && directory.find(catalog, &Few::from_iter(catalog.copies(name)), &mut Vec::new()).is_ok()
            {
                self.abort(tenant, &[(put.name().key, put.save.identity.object)]);
            }
        }
    }

    /// Their chains were evicted while they were being written. They start over, and are then declined.
    fn end_puts_behind_gaps(&mut self, cx: &mut Context, tenant: TenantId, objects: &[Written]) {
        let mut previous = None;
        for &Written { key, object, .. } in objects.iter().filter(|_| !probe::broken(Guard::NoSaveBehindGap)) {
            let Some(put) = self.reservations.get(Name { tenant, key }).map(Reservation::in_chain) else { continue };
            if let Some(parent) = put.parent.map(|key| Name { tenant, key }).filter(|&it| Some(it) != previous)
                && self.evictions.is_gap(cx, &self.reservations, parent)
                && let Some(reservation) = self.reservations.take_aborted(Name { tenant, key }, object)
            {
                self.abandon(*reservation);
                self.evictions.widen_gap(cx, parent, put.name);
            } else {
                previous = Some(put.name);
            }
        }
    }

    /// A request keeps the place of any of its keys that waits already.
    fn ticket(&mut self, asked: &Reserving) -> Ticket {
        let (queue, objects) = (&mut self.placement.queue, &asked.request.objects);
        let waiters = objects.iter().filter_map(|it| queue.get(Name { tenant: asked.tenant, key: it.identity.key }));
        let Some(ticket) = waiters.map(|waiter| waiter.ticket).min() else {
            return self.placement.parked.in_fair_place(queue.new_ticket(false), asked.tenant);
        };
        if asked.is_new() {
            self.placement.parked.withdraw(ticket, |object| objects.iter().any(|it| it.identity.object == object));
        }
        ticket
    }

    /// A put waits for the disk that its client lends, unless that has failed.
    fn own_disk(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        request: &Reserve,
    ) -> Result<Option<NamespaceNumber>, Reserved> {
        let usable = |id: &NamespaceId| !request.avoid.contains(id) && !self.mounts.is_ahead(*id);
        let Some(id) = request.own_disk.filter(|id| usable(id) && !self.placement.keeps_to_nodes(request.copies))
        else {
            return Ok(None);
        };
        let number = catalog.namespace_number(id).ok_or(Reserved::Later)?;
        // It evicts for its lender whatever room the others have, so it must hold only that tenant's objects.
        if catalog.namespace(number).mounted.owner != Some(tenant) {
            return Err(Reserved::Refused(NoRoom::AnothersDisk));
        }
        let namespace = &self.namespaces[number];
        let is_mounting = (namespace.silent || namespace.serving().is_none()) && namespace.health == Health::Good;
        if is_mounting { Err(Reserved::Later) } else { Ok(Some(number)) }
    }

    /// The policy has ended a turn on another thread.
    pub fn advised(&mut self, cx: &mut Context, advice: Advice) {
        self.evictions.take_advice(cx, advice);
        self.try_parked(cx, |wait| matches!(wait, Wait::Policy(_)));
    }

    /// Tries the parked reserves whose wait may be `over`, oldest first.
    pub(super) fn try_parked(&mut self, cx: &mut Context, over: impl Fn(Wait) -> bool) {
        for place in self.placement.parked.places(|_, wait| over(wait)) {
            if let Some(asked) = self.placement.parked.take_to_try(place, cx.ranking.is_at_hand()) {
                self.reserve(cx, asked);
            }
        }
    }

    pub(super) fn abort(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
        for &(key, object) in objects {
            if let Some(reservation) = self.reservations.take_aborted(Name { tenant, key }, object) {
                self.abandon(*reservation);
            }
        }
    }

    pub(super) fn cancel_reservations(&mut self, over: impl Fn(&Reservation) -> bool) {
        self.reservations.take_lapsed(over).into_iter().for_each(|reservation| self.abandon(reservation));
    }

    fn abandon(&mut self, reservation: Reservation) {
        self.declined.abandoned(&reservation);
        let run = reservation.in_chain();
        self.evictions.growing.abandoned(&run);
        self.evictions.may_return(run.name, run.deadline);
        self.placement.parked.is_due = true;
        reservation.cancel(&mut self.namespaces, &mut self.evictions, &mut self.pins);
    }
}
