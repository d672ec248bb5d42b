//! What only the primary knows. It is built empty at each promotion, with every namespace quarantined, and nothing in
//! it outlives its epoch.
//!
//! [`Primary`] only passes each event to its parts. A part owns its state, and takes the parts that it needs as arguments.

mod admin;
mod barriers;
mod copies;
mod eviction;
mod grants;
mod handover;
mod heat;
mod leases;
mod mounts;
mod opening;
mod placement;
mod purges;
mod reads;
mod reservations;
mod sweeps;

use std::{collections::BTreeSet, mem, time::Duration};

use kvkeep_catalog::{Catalog, Cause, Change, Command, Doomed, Gone, Mounted, Move, Name, NamespaceNumber};
use kvkeep_consensus::ReadTicket;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    Address, ConnectionId, Epoch, Extent, KeyDigest, NamespaceId, ObjectId, TenantId, Time,
    admin::{AdminReply, AdminRequest, NamespaceStatus, Problem},
    mount::{Health, NodeMessage},
    objects::{Removed, Reply, Request, Reserve, Reserved},
    probe::{self, Guard},
};
use kvkeep_space::FreeMap;

use self::{
    admin::Admin,
    barriers::Barriers,
    copies::Copies,
    eviction::Evictions,
    grants::{Declined, Granting, Reserving},
    handover::Handover,
    leases::Leases,
    mounts::{MountRequest, Mounts},
    opening::Openings,
    placement::Placement,
    purges::Purges,
    reads::{Read, Reads},
    reservations::{Reservation, Reservations},
    sweeps::Sweeps,
};
use crate::{
    effect::Effect,
    finder::Finder,
    job::{Finished, Outcome},
    lookups::{self, Role},
    secrets::derive_word,
    turn::{Caller, Turn},
};

/// How often leases, reservations and placement weights are looked over.
const ROUND: Duration = Duration::from_millis(50);

pub(crate) struct Primary {
    pub reads: Reads,
    namespaces: Namespaces,
    mounts: Mounts,
    openings: Openings,
    leases: Leases,
    placement: Placement,
    declined: Declined,
    reservations: Reservations,
    finder: Finder,
    evictions: Evictions,
    copies: Copies,
    sweeps: Sweeps,
    handover: Handover,
    purges: Purges,
    admin: Admin,
    removals: Barriers<Caller>,
    /// The version of `namespaces` that copies last heard of.
    seen_version: u64,
    /// Connections that closed since the last flush.
    closed: BTreeSet<ConnectionId>,
    last_round: Time,
}

impl Primary {
    pub fn new(now: Time, catalog: &Catalog, secret: [u8; 32]) -> Self {
        let hash_seed = derive_word(&secret, "maps");
        Self {
            reads: Reads::default(),
            namespaces: Namespaces::quarantine_all(now, catalog),
            mounts: Mounts::new(secret),
            openings: Openings::default(),
            leases: Leases::default(),
            placement: Placement::new(hash_seed),
            declined: Declined::new(hash_seed),
            reservations: Reservations::new(hash_seed),
            finder: Finder::default(),
            evictions: Evictions::new(hash_seed),
            copies: Copies::new(now),
            sweeps: Sweeps::new(catalog),
            handover: Handover::default(),
            purges: Purges::default(),
            admin: Admin::default(),
            removals: Barriers::default(),
            seen_version: 0,
            closed: BTreeSet::new(),
            last_round: now,
        }
    }

    /// Clients need no answer: they ask again when the next primary announces itself.
    pub fn resign(&mut self, turn: &mut Turn) {
        self.evictions.restore_victims(turn);
        for caller in self.admin.callers().chain(self.handover.caller()).chain(self.reads.operators()) {
            turn.out.answer(caller, AdminReply::NotPrimary);
        }
    }

    pub fn role(&mut self) -> Role {
        Role::Primary { directory: self.namespaces.directory(), saving: self.reservations.saving.clone() }
    }

    /// Tells the eviction policy what lookups have hit.
    pub fn used(&mut self, turn: &mut Turn, reads: &lookups::Reads) {
        reads
            .resolve(turn.catalog, |tenant, copies| turn.retention.used(turn.now, turn.catalog, tenant, copies, false));
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.closed.insert(connection);
    }

    pub fn request(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, request: Request) {
        match request {
            Request::Lookup(_) => unreachable!("any master answers lookups"),
            Request::Reserve(request) => match grants::mistake(turn, tenant, &request) {
                Some(mistake) => turn.out.reply(caller, Reply::Invalid(mistake)),
                None => self.reserve(turn, Reserving { caller, tenant, request }, false),
            },
            Request::Commit(objects) => self.reservations.commit(turn, caller, tenant, objects),
            Request::Abort(objects) => {
                self.abort(tenant, &objects);
                self.confirm_first(turn, Read::Abort(tenant, objects));
            }
            Request::Slow(copies) => self.copies.heat.were_late(turn, tenant, &copies),
            Request::Unreachable(disks) => {
                self.placement.reachability.report(turn.now, turn.catalog, caller.connection, tenant, &disks);
            }
            Request::Remove { key, object: None } => {
                self.confirm_first(turn, Read::Holder(caller, Name { tenant, key }))
            }
            Request::Remove { .. } if turn.out.is_backed_up() => turn.out.reply(caller, Reply::Overloaded),
            Request::Remove { key, object: Some(object) } => {
                turn.out.propose(&Command::Remove { name: Name { tenant, key }, object });
                self.removals.push(turn, caller);
            }
        }
    }

    /// It is `confirmed` if this master is known to have led since the request came.
    fn reserve(&mut self, turn: &mut Turn, asked: Reserving, confirmed: bool) {
        let Reserving { caller, tenant, ref request } = asked;
        let keys = request.objects.iter().map(|wanted| wanted.identity.key);
        self.finder.find_some(turn.catalog, [(tenant, keys)].into_iter());
        let held = self.finder.held().next().expect("one request was given");
        // A deposed primary's grants are harmless, but its "exists" could be of a key that has since been removed.
        if held.any() && !confirmed {
            return self.confirm_first(turn, Read::Reserve(asked));
        }
        if request.ttl_s > 0 {
            self.sweeps.log_clock(turn);
        }
        let own_disk = match turn.now < self.handover.no_grants_until {
            true => Err(Reserved::Later),
            false => self.own_disk(turn.catalog, request),
        };
        let Self { namespaces, reservations, evictions, placement, declined, .. } = self;
        let writer = caller.connection;
        let granting =
            Granting { writer, tenant, request, own_disk, namespaces, reservations, evictions, placement, declined };
        let reply = granting.answer(turn, held);
        turn.out.reply(caller, reply);
    }

    /// A put waits for the disk that its client lends, unless that has failed.
    fn own_disk(&self, catalog: &Catalog, request: &Reserve) -> Result<Option<NamespaceNumber>, Reserved> {
        let usable = |id: &NamespaceId| !request.avoid.contains(id) && !self.mounts.is_ahead(*id);
        let Some(id) = request.own_disk.filter(usable) else { return Ok(None) };
        let number = catalog.namespace_number(id).ok_or(Reserved::Later)?;
        let namespace = &self.namespaces[number];
        let is_mounting = (namespace.silent || namespace.serving().is_none()) && namespace.health == Health::Good;
        if is_mounting { Err(Reserved::Later) } else { Ok(Some(number)) }
    }

    fn abort(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
        for &(key, object) in objects {
            if let Some(reservation) = self.reservations.take_aborted(Name { tenant, key }, object) {
                self.abandon(&reservation);
            }
        }
    }

    fn cancel_reservations(&mut self, over: impl Fn(&Reservation) -> bool) {
        self.reservations.take_lapsed(over).iter().for_each(|reservation| self.abandon(reservation));
    }

    fn abandon(&mut self, reservation: &Reservation) {
        self.declined.abandoned(reservation);
        grants::end(reservation, &mut self.namespaces, &mut self.evictions, false);
    }

    /// Reads ahead in the free maps, for ranges that the log is about to free.
    pub fn warm_releases(&self, leaving: &[(NamespaceNumber, Extent)]) {
        let map = |&(number, extent): &_| Some((self.namespaces.get(number)?.serving()?.free_map(), extent));
        FreeMap::warm_releases(&leaving.iter().filter_map(map).collect::<Vec<_>>());
    }

    pub fn moved(&mut self, moves: &[Move]) {
        self.evictions.moved(moves);
    }

    pub fn node_message(
        &mut self,
        turn: &mut Turn,
        link: ConnectionId,
        owner: Option<TenantId>,
        id: NamespaceId,
        message: NodeMessage,
    ) {
        let (catalog, namespaces) = (turn.catalog, &mut self.namespaces);
        let linked = catalog.namespace_number(id).filter(|&number| namespaces[number].link == Some(link));
        let current = linked.map(|number| catalog.namespace(number).mounted.mount);
        match (message, linked) {
            (NodeMessage::Mount(mount), _) => {
                let request = MountRequest { connection: link, owner, namespace: id, mount };
                self.mounts.requested(&request);
                self.confirm_first(turn, Read::Mount(Box::new(request)));
            }
            (NodeMessage::Heartbeat(_), None) => self.mounts.stray_heartbeat(turn, link, id),
            (NodeMessage::Heartbeat(health), Some(number)) => leases::heartbeat(turn, namespaces, link, number, health),
            (NodeMessage::Fenced { epoch, mount }, Some(number))
                if (epoch, Some(mount)) == (catalog.epoch(), current) =>
            {
                self.openings.fenced(
                    turn,
                    namespaces,
                    number,
                    self.mounts.grant_key(&catalog.namespace(number).mounted),
                );
            }
            (NodeMessage::Report { mount, from, copies, last }, Some(number)) if Some(mount) == current => {
                self.openings.page(turn, link, number, (from, copies), last);
            }
            (NodeMessage::Lost { mount, tenant, key, copy }, Some(number)) if Some(mount) == current => {
                drop_lost(turn, number, Doomed { name: Name { tenant, key }, copy });
            }
            (NodeMessage::Copied { tenant, key, copy, durable }, Some(number)) => {
                self.copies.copied(
                    turn,
                    (namespaces, &mut self.evictions),
                    number,
                    Name { tenant, key },
                    copy,
                    durable,
                );
            }
            (NodeMessage::Pong(ping), Some(number)) => {
                namespaces.ponged(number, ping);
                self.mounts.ponged(turn, ping);
            }
            (NodeMessage::Erased(below), Some(number)) => self.purges.erased(turn, number, below),
            _ => probe::reached("master: ignored an earlier instance's message"),
        }
    }

    pub fn admin(&mut self, turn: &mut Turn, caller: Caller, request: AdminRequest) {
        match request {
            AdminRequest::Dump => self.confirm_first(turn, Read::Dump(caller)),
            AdminRequest::Forget(namespace) => self.admin.forget(turn, &self.namespaces, caller, namespace),
            AdminRequest::Drain { namespace, on } => self.admin.drain(turn, caller, namespace, on),
            AdminRequest::SetQuota { tenant, bytes } => {
                self.admin.apply(turn, caller, &Command::SetQuota { tenant, bytes })
            }
            AdminRequest::Purge(tenant) => self.admin.purge(turn, &mut self.namespaces, caller, tenant),
            AdminRequest::HandOver(to) => self.handover.prepare(turn, caller, to),
            other => unreachable!("{other:?} is for the master, not the primary"),
        }
    }

    pub fn due_handover(&mut self, turn: &mut Turn) -> Option<(Caller, Option<Address>)> {
        self.handover.take_due(turn, self.reservations.len())
    }

    pub fn handover_refused(&mut self) {
        self.handover = Handover::default();
    }

    /// The latest epoch seen by a disk that has seen lost history, if there is one.
    pub fn lost_epoch(&self) -> Option<Epoch> {
        self.mounts.ahead().filter_map(|ahead| Some(ahead.mount.seen?.epoch)).max()
    }

    pub fn confirmed(&mut self, turn: &mut Turn, up_to: ReadTicket) {
        while let Some(waiting) = self.reads.take_confirmed(up_to) {
            waiting.others.into_iter().for_each(|read| self.serve(turn, read));
        }
    }

    fn serve(&mut self, turn: &mut Turn, read: Read) {
        match read {
            Read::Reserve(asked) => self.reserve(turn, asked, true),
            Read::Abort(tenant, objects) => self.abort(tenant, &objects),
            Read::Holder(caller, name) => {
                let holder = turn.catalog.live_holder(name);
                turn.out.reply(
                    caller,
                    Reply::Removed(holder.map_or(Removed::Miss, |record| Removed::Holds(record.object))),
                );
            }
            Read::Mount(request) => self.mounts.confirmed(turn, &mut self.namespaces, *request),
            Read::Dump(Caller { connection, request }) => {
                turn.out.effects.push(Effect::Dump {
                    connection,
                    request,
                    image: turn.catalog.image_with(turn.config.run_all),
                });
            }
        }
    }

    pub fn finished(&mut self, turn: &mut Turn, Finished { id, outcome }: Finished) {
        let Self { namespaces, sweeps, openings, .. } = self;
        match outcome {
            Outcome::Merged { missing, unknown } => openings.merged(turn, namespaces, sweeps, id, &missing, unknown),
            Outcome::Rebuilt(rebuilt) => _ = openings.rebuilt(turn, namespaces, sweeps, rebuilt),
            Outcome::Scanned(found) => sweeps.scanned(id, found, |name| self.copies.check(name)),
        }
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        let gap = turn.now - self.last_round;
        if gap >= ROUND {
            self.last_round = turn.now;
            self.leases.review(turn, &mut self.namespaces, gap);
            self.openings.review();
            self.cancel_reservations(|reservation| reservation.deadline <= turn.now);
            self.declined.review(turn);
            self.placement.review(turn.now);
            self.evictions.review(turn);
            self.copies.review(turn, &mut self.namespaces, &mut self.evictions);
            self.copies.audit_if_due(turn.now, || self.sweeps.audit(turn.catalog));
            self.purges.review(turn, &self.namespaces, &mut self.sweeps);
            self.admin.answer_due(turn, &self.namespaces, &self.purges);
        }
        self.sweeps.review_expiry(turn);
    }

    /// Does once for a whole batch of events what would be wasteful for each.
    pub fn flush(&mut self, turn: &mut Turn) {
        if mem::replace(&mut self.seen_version, self.namespaces.version()) != self.seen_version {
            self.copies.audit_soon();
        }
        if !self.closed.is_empty() {
            let closed = mem::take(&mut self.closed);
            self.namespaces.unlink(&closed);
            self.mounts.closed(&closed);
            self.reads.withdraw(&closed);
            self.cancel_reservations(|reservation| closed.contains(&reservation.connection));
        }
        self.mounts.review_contenders(turn, &self.namespaces);
        self.openings.admit_reports(turn, &self.namespaces);
        if !self.admin.is_purge_in_log() {
            self.copies.flush(turn, &mut self.namespaces, &mut self.evictions, &mut self.placement);
        }
        self.placement.evict_ahead(turn, &self.namespaces, &mut self.evictions);
        self.evictions.flush(turn, &mut self.namespaces, self.reservations.len());
        self.sweeps.advance(turn, self.copies.is_idle());
        for used in turn.retention.take_news() {
            if !turn.out.is_backed_up() {
                turn.out.propose(&used);
            }
        }
        self.namespaces.send_releases(turn.config.report_page.div_ceil(4) as usize, |link, namespace, order| {
            turn.out.order(link, namespace, order)
        });
    }

    pub fn observe(&mut self, turn: &mut Turn, change: &Change) {
        match *change {
            Change::Mounted(number) => {
                self.openings.abandon(number);
                self.placement.reachability.forget(number);
                self.mounts.mounted(turn, &mut self.namespaces, number);
            }
            Change::Reported(number) => {
                let key = self.mounts.grant_key(&turn.catalog.namespace(number).mounted);
                self.openings.reported(turn, &mut self.namespaces, number, key);
            }
            Change::Hidden(number) => self.hidden(turn, number),
            Change::Forgotten(number, _) => {
                self.openings.abandon(number);
                self.placement.reachability.forget(number);
                self.namespaces.forget(number);
            }
            Change::Removed(ref gone) => self.removed(turn, gone),
            Change::Stored { name, object, accepted } => self.stored(turn, name, object, accepted),
            Change::Barrier(token) => self.passed(turn, token),
            Change::Promoted { .. } | Change::Inserted { .. } => {}
        }
    }

    fn hidden(&mut self, turn: &mut Turn, number: NamespaceNumber) {
        let mounted = &turn.catalog.namespace(number).mounted;
        tracing::warn!(namespace = %mounted.id, address = %mounted.disk.address, forgetting = mounted.condemned, "dormant");
        probe::reached("master: a namespace went dormant");
        self.openings.abandon(number);
        self.namespaces.reset(turn.now, number, mounted);
        if mounted.condemned {
            self.sweeps.empty(mounted.id);
        }
    }

    fn removed(&mut self, turn: &mut Turn, gone: &Gone) {
        let freed_early = self.evictions.removed(gone) && probe::broken(Guard::FreeAfterCommit);
        if !freed_early {
            self.namespaces.free_record(gone);
        }
        if matches!(gone.cause, Cause::Lost(_) | Cause::Corrupt | Cause::Forgotten) && gone.record.terms().copies > 1 {
            self.copies.check(Name { tenant: turn.catalog.tenant(gone.record.tenant).id, key: gone.record.key });
        }
    }

    /// The log's verdict on a put or a further copy.
    fn stored(&mut self, turn: &mut Turn, name: Name, object: ObjectId, accepted: bool) {
        let Some(reservation) = self.reservations.take_decided(name, object) else {
            return self.copies.stored(turn, &mut self.namespaces, &mut self.evictions, name, accepted);
        };
        turn.out.totals.saved += u64::from(accepted);
        // Its disk may have begun to drain, and been scanned, since the grant.
        if accepted && reservation.homes.iter().any(|&home| turn.catalog.namespace(home).mounted.draining) {
            self.copies.check(name);
        }
        reservation.homes.iter().for_each(|&home| self.placement.reachability.committed(turn.now, home));
        if let Some(key) = reservation.save.standing.parent.filter(|_| accepted) {
            self.evictions.growing.stored(turn.catalog, Name { key, ..name });
        }
        grants::end(&reservation, &mut self.namespaces, &mut self.evictions, accepted);
    }

    fn passed(&mut self, turn: &mut Turn, token: u64) {
        self.reservations.passed(turn, token);
        self.mounts.passed(turn, &mut self.namespaces, token);
        self.sweeps.passed(token);
        if let Some(caller) = self.removals.passed(token) {
            turn.out.reply(caller, Reply::Removed(Removed::Done));
        }
        if self.admin.passed(turn, token) {
            self.copies.audit_soon();
            self.admin.answer_due(turn, &self.namespaces, &self.purges);
        }
    }

    /// Adds what only the primary knows.
    pub fn describe(&self, catalog: &Catalog, number: NamespaceNumber, status: &mut NamespaceStatus) {
        let namespace = &self.namespaces[number];
        status.state = namespace.state();
        status.silent = namespace.silent || namespace.health == Health::Stalled;
        status.writable = namespace.writable(&catalog.namespace(number).mounted).is_some();
        status.writing = namespace.serving().map_or(0, |serving| serving.live_grants() as u64);
        status.ahead = self.mounts.is_ahead(namespace.id);
    }

    /// The disks that wait for `kvkeep recover` although the log has never heard of them.
    pub fn unknown_and_ahead(&self, catalog: &Catalog) -> impl Iterator<Item = NamespaceStatus> {
        let unknown = self.mounts.ahead().filter(|ahead| catalog.namespace_number(ahead.namespace).is_none());
        unknown.map(|ahead| NamespaceStatus {
            ahead: true,
            ..NamespaceStatus::unmounted(ahead.namespace, &ahead.mount.disk)
        })
    }

    /// What is wrong now, as far as only the primary can tell.
    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        self.mounts.problems(problems);
        problems.extend(self.copies.problem());
        problems.extend(self.placement.reachability.problems(catalog));
        self.openings.problems(self.last_round, &self.namespaces, problems);
        self.purges.problems(self.last_round, catalog, &self.namespaces, problems);
    }
}

fn drop_lost(turn: &mut Turn, home: NamespaceNumber, lost: Doomed) {
    let catalog = turn.catalog;
    // Most come from readers that held a location across an eviction, and name no record.
    if catalog.copies(lost.name).any(|it| catalog.namespace_of(it) == home && catalog.record(it).copy_id() == lost.copy)
    {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        tracing::warn!(%namespace, object = %lost.copy.object, "a node has lost a copy");
        probe::reached("master: a node declared a copy lost");
        turn.out.propose(&Command::Drop { namespace, cause: Cause::Lost(mount), copies: vec![lost] });
    }
}
