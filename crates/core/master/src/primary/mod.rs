//! What only the primary knows. It is built empty at each promotion, with every namespace quarantined, and nothing in
//! it outlives its epoch.
//!
//! [`Primary`] only passes each event to its parts. A part owns its state, and takes the parts that it needs as arguments.

mod admin;
mod barriers;
mod clashes;
mod copies;
mod drives;
mod eviction;
mod grants;
mod handover;
mod leases;
mod loads;
mod mounts;
mod opening;
mod placement;
mod prefetch;
mod purges;
mod reads;
mod relief;
mod reservations;
mod roll_call;
mod sweeps;
mod witnesses;

use std::{collections::BTreeSet, mem, time::Duration};

use kvkeep_catalog::{
    Catalog, Cause, Change, Command, CopyName, Mounted, Move, Name, NamespaceNumber, Removal, Verdict,
};
use kvkeep_consensus::ReadTicket;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    Address, ConnectionId, Epoch, KeyDigest, NamespaceId, ObjectId, TenantId, Time,
    admin::{AdminReply, AdminRequest, NamespaceStatus, Problem},
    limits::MAX_BATCH,
    mount::{Health, Load, NodeMessage},
    objects::{NoRoom, Removed, Reply, Request, Reserve, Reserved},
    probe::{self, Guard},
};

use self::{
    admin::Admin,
    barriers::Barriers,
    copies::Copies,
    drives::Drives,
    eviction::Evictions,
    grants::{Admission, Declined, Granting, Reserving},
    handover::Handover,
    leases::Leases,
    mounts::{MountRequest, Mounts},
    opening::Openings,
    placement::Placement,
    purges::Purges,
    reads::{Read, Reads},
    relief::Relief,
    reservations::{Reservation, Reservations},
    roll_call::RollCall,
    sweeps::Sweeps,
    witnesses::{Answer, Witnesses},
};
use crate::{
    briefing::{Briefer, Briefing},
    context::{Caller, Context},
    job::{Finished, Outcome},
    lookups::{Hits, Source},
    ranking::Advice,
    requests::Asked,
    secrets::derive_word,
};

/// How often leases, reservations and placement weights are looked over.
const ROUND: Duration = Duration::from_millis(50);

pub(crate) struct Primary {
    pub reads: Reads,
    namespaces: Namespaces,
    mounts: Mounts,
    openings: Openings,
    leases: Leases,
    drives: Drives,
    placement: Placement,
    declined: Declined,
    admission: Admission,
    reservations: Reservations,
    evictions: Evictions,
    copies: Copies,
    relief: Relief,
    sweeps: Sweeps,
    handover: Handover,
    purges: Purges,
    admin: Admin,
    briefer: Briefer,
    /// Reserves that found no room while the policy was away, each with whether it is confirmed. They are tried again
    /// when it is back, and told to ask again if that takes until the next round.
    awaiting_policy: Vec<(Reserving, bool)>,
    removals: Barriers<(TenantId, Caller)>,
    witnesses: Witnesses,
    roll_call: RollCall,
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
            drives: Drives::default(),
            placement: Placement::new(hash_seed),
            declined: Declined::new(hash_seed),
            admission: Admission::default(),
            reservations: Reservations::new(hash_seed),
            evictions: Evictions::new(hash_seed),
            copies: Copies::new(now),
            relief: Relief::default(),
            sweeps: Sweeps::new(catalog),
            handover: Handover::default(),
            purges: Purges::default(),
            admin: Admin::default(),
            briefer: Briefer::default(),
            removals: Barriers::default(),
            awaiting_policy: Vec::new(),
            witnesses: Witnesses::default(),
            roll_call: RollCall::new(catalog),
            seen_version: 0,
            closed: BTreeSet::new(),
            last_round: now,
        }
    }

    /// Clients need no answer: they ask again when the next primary announces itself.
    pub fn resign(&mut self, cx: &mut Context) {
        self.evictions.restore_victims(cx);
        let waiting = self.admin.callers().chain(self.handover.caller()).chain(self.reads.operators());
        for caller in waiting.chain(self.witnesses.operators()) {
            cx.out.answer(caller, AdminReply::NotPrimary);
        }
    }

    pub fn source(&mut self) -> Source {
        Source::Primary { directory: self.namespaces.directory(), saving: self.reservations.saving.hints.clone() }
    }

    pub fn briefing(&mut self, now: Time, catalog: &Catalog, is_tick: bool) -> Option<Briefing> {
        let directory = self.namespaces.directory();
        if !is_tick && !self.briefer.has_news(&directory) {
            return None;
        }
        self.briefer.next(now, catalog, directory, self.reservations.saving.take_changes())
    }

    /// Tells the eviction policy what lookups have hit.
    pub fn used(&mut self, cx: &mut Context, hits: &Hits) {
        hits.chains().for_each(|(tenant, chain)| cx.ranking.used(tenant, chain, false));
        hits.missed.iter().for_each(|missed| cx.ranking.misses.missed(cx.catalog, missed));
    }

    /// The policy has ended a turn on another thread.
    pub fn advised(&mut self, cx: &mut Context, advice: Advice) {
        self.evictions.take_advice(cx, advice, self.reservations.len());
        for (asked, confirmed) in mem::take(&mut self.awaiting_policy) {
            self.reserve(cx, asked, confirmed);
        }
    }

    /// Tells the reserves that wait for the policy to ask again, if they are `over`.
    fn end_waits_for_policy(&mut self, cx: &mut Context, over: impl Fn(&Reserving) -> bool) {
        for (asked, _) in self.awaiting_policy.extract_if(.., |(asked, _)| over(asked)) {
            cx.out.reply(asked.caller, Reply::Reserved(vec![Reserved::Later; asked.request.objects.len()]));
        }
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.closed.insert(connection);
    }

    /// Serves the requests in order, and leaves none.
    pub fn serve_requests(&mut self, cx: &mut Context, requests: &mut Vec<Asked>) {
        self.prefetch_requests(cx, requests);
        requests.drain(..).for_each(|asked| self.request(cx, asked));
        self.reservations.end_commits(cx);
    }

    fn request(&mut self, cx: &mut Context, Asked { caller, tenant, request }: Asked) {
        match request {
            Request::Lookup(_) | Request::Report(_) => unreachable!("any master takes these"),
            Request::Reserve(request) => match grants::mistake(cx, tenant, &request) {
                Some(mistake) => cx.out.reply(caller, Reply::Invalid(mistake)),
                None => self.reserve(cx, Reserving { caller, tenant, request }, false),
            },
            Request::Commit(objects) => self.reservations.commit(cx, &mut self.witnesses, caller, tenant, objects),
            Request::Abort(objects) => {
                self.end_waits_for_policy(cx, |asked| asked.caller.connection == caller.connection);
                self.abort(tenant, &objects);
                self.reads.push(cx, Read::Abort(tenant, objects));
            }
            Request::Slow(_) => {}
            Request::Unsaved(blocks) => {
                self.admission.fell_short(tenant);
                grants::unsaved(cx, tenant, &blocks);
            }
            Request::Unreachable(disks) => {
                self.placement.reachability.report(cx.now, cx.catalog, caller.connection, tenant, &disks);
            }
            Request::Remove { key, object: None } => self.reads.push(cx, Read::Holder(caller, Name { tenant, key })),
            Request::Remove { .. } if cx.out.is_backed_up() => cx.out.reply(caller, Reply::Overloaded),
            Request::Remove { key, object: Some(object) } => {
                // A commit that came first must not be told that its object is gone.
                self.reservations.end_commits(cx);
                cx.out.propose(&Command::Remove { name: Name { tenant, key }, object });
                self.removals.push(cx, (tenant, caller));
            }
        }
    }

    /// It is `confirmed` if this master is known to have led since the request came.
    fn reserve(&mut self, cx: &mut Context, asked: Reserving, confirmed: bool) {
        let Reserving { caller, tenant, ref request } = asked;
        self.abort(tenant, &request.given_up);
        let held = cx.catalog.find_all(request.objects.iter().map(|wanted| Name { tenant, key: wanted.identity.key }));
        // A deposed primary's grants are harmless, but its "exists" could be of a key that has since been removed.
        if !held.all().is_empty() && !confirmed {
            return self.reads.push(cx, Read::Reserve(asked));
        }
        if request.ttl_s > 0 {
            self.sweeps.log_clock(cx);
        }
        let own_disk = if cx.catalog.doubts().is_lost_for(tenant) {
            Err(Reserved::Refused(NoRoom::HistoryLost))
        } else if cx.now < self.handover.no_grants_until || self.evictions.is_overdrawn(cx, self.reservations.len()) {
            Err(Reserved::Later)
        } else {
            self.own_disk(cx.catalog, tenant, request)
        };
        let Self { namespaces, reservations, evictions, placement, declined, admission, .. } = self;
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
            declined,
            admission,
        };
        match granting.answer(cx, &held) {
            Reply::Reserved(answers) if !cx.ranking.is_at_hand() && answers.iter().all(|it| *it == Reserved::Later) => {
                probe::reached("master: a put waited for the policy");
                self.awaiting_policy.push((asked, confirmed));
            }
            reply => cx.out.reply(caller, reply),
        }
    }

    /// A put waits for the disk that its client lends, unless that has failed.
    fn own_disk(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        request: &Reserve,
    ) -> Result<Option<NamespaceNumber>, Reserved> {
        let usable = |id: &NamespaceId| !request.avoid.contains(id) && !self.mounts.is_ahead(*id);
        let Some(id) = request.own_disk.filter(usable) else { return Ok(None) };
        let number = catalog.namespace_number(id).ok_or(Reserved::Later)?;
        // It evicts for its lender whatever room the others have, so it must hold only that tenant's objects.
        if catalog.namespace(number).mounted.owner != Some(tenant) {
            return Err(Reserved::Refused(NoRoom::AnothersDisk));
        }
        let namespace = &self.namespaces[number];
        let is_mounting = (namespace.silent || namespace.serving().is_none()) && namespace.health == Health::Good;
        if is_mounting { Err(Reserved::Later) } else { Ok(Some(number)) }
    }

    fn abort(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
        for &(key, object) in objects {
            if let Some(reservation) = self.reservations.take_aborted(Name { tenant, key }, object) {
                self.abandon(*reservation);
            }
        }
    }

    fn cancel_reservations(&mut self, over: impl Fn(&Reservation) -> bool) {
        self.reservations.take_lapsed(over).into_iter().for_each(|reservation| self.abandon(reservation));
    }

    fn abandon(&mut self, reservation: Reservation) {
        self.declined.abandoned(&reservation);
        reservation.cancel(&mut self.namespaces, &mut self.evictions);
    }

    pub fn moved(&mut self, moves: &[Move]) {
        self.evictions.moved(moves);
    }

    pub fn node_message(
        &mut self,
        cx: &mut Context,
        link: ConnectionId,
        owner: Option<TenantId>,
        id: NamespaceId,
        message: NodeMessage,
    ) {
        let (catalog, namespaces) = (cx.catalog, &mut self.namespaces);
        let linked = catalog.namespace_number(id).filter(|&number| namespaces[number].link == Some(link));
        let current = linked.map(|number| catalog.namespace(number).mounted.mount);
        // A drive that has failed loses its lease and so its link, and its node goes on saying why.
        if let NodeMessage::Heartbeat(health, load) = &message
            && catalog.namespace_number(id).is_some_and(|number| catalog.namespace(number).mounted.owner == owner)
        {
            self.drives.heard(cx.now, id, *health, load);
        }
        match (message, linked) {
            (NodeMessage::Mount(mount), _) => {
                let request = MountRequest { connection: link, owner, namespace: id, mount };
                self.roll_call.shown(cx, &request);
                self.mounts.requested(&request);
                self.reads.push(cx, Read::Mount(Box::new(request)));
            }
            (NodeMessage::Heartbeat(..), None) => {
                self.roll_call.heard(owner, id);
                self.mounts.stray_heartbeat(cx, link, id);
            }
            (NodeMessage::Heartbeat(health, load), Some(number)) => {
                self.placement.loads.heard(number, &load);
                leases::heartbeat(cx, namespaces, link, number, health);
            }
            (NodeMessage::Fenced { epoch, mount }, Some(number))
                if (epoch, Some(mount)) == (catalog.epoch(), current) =>
            {
                self.openings.fenced(cx, namespaces, number, self.mounts.grant_key(&catalog.namespace(number).mounted));
            }
            (NodeMessage::Report { mount, from, copies, next }, Some(number)) if Some(mount) == current => {
                self.openings.page(cx, link, number, (from, copies), next);
            }
            (NodeMessage::Lost { mount, tenant, key, copy }, Some(number)) if Some(mount) == current => {
                drop_lost(cx, number, CopyName { name: Name { tenant, key }, copy });
            }
            (NodeMessage::Copied { tenant, key, copy, durable }, Some(number)) => {
                self.copies.copied(cx, (namespaces, &mut self.evictions), number, Name { tenant, key }, copy, durable);
            }
            // As with any copy, none begins while a purge is in the log.
            (NodeMessage::MostRead(objects), Some(number)) if !self.admin.is_purge_in_log() => {
                let Self { relief, evictions, placement, copies, .. } = self;
                relief.shed(cx, (namespaces, evictions), placement, copies, number, &objects);
            }
            (NodeMessage::Unread(objects), Some(number)) => {
                for (tenant, key) in objects.into_iter().take(MAX_BATCH) {
                    relief::drop_unread(cx, namespaces, &self.placement, number, Name { tenant, key });
                }
            }
            (NodeMessage::Pong(ping), Some(number)) => {
                namespaces.ponged(number, ping);
                self.mounts.ponged(cx, link, ping);
                self.openings.ponged(cx, namespaces, &mut self.sweeps, number, ping);
            }
            (NodeMessage::Witnessed(mark), Some(_)) => self.witnesses.witnessed(catalog, id, mark),
            (NodeMessage::Erased(below), Some(number)) => self.purges.erased(cx, number, below),
            _ => probe::reached("master: ignored an earlier instance's message"),
        }
    }

    pub fn admin(&mut self, cx: &mut Context, caller: Caller, request: AdminRequest) {
        match request {
            AdminRequest::Dump => self.reads.push(cx, Read::Dump(caller)),
            AdminRequest::Forget(namespace) => self.admin.forget(cx, &self.namespaces, caller, namespace),
            AdminRequest::Drain { namespace, on } => self.admin.drain(cx, caller, namespace, on),
            AdminRequest::SetQuota { tenant, bytes } => {
                self.admin.apply(cx, caller, &Command::SetQuota { tenant, bytes })
            }
            AdminRequest::Purge(tenant) => self.admin.purge(cx, &mut self.namespaces, caller, tenant),
            AdminRequest::HandOver(to) => self.handover.prepare(cx, caller, to),
            other => unreachable!("{other:?} is for the master, not the primary"),
        }
    }

    pub fn due_handover(&mut self, cx: &mut Context) -> Option<(Caller, Option<Address>)> {
        self.handover.take_due(cx, self.reservations.len())
    }

    pub fn handover_refused(&mut self) {
        self.handover = Handover::default();
    }

    /// If history is known to be lost, the latest epoch that any disk is known to have seen.
    pub fn lost_epoch(&self, catalog: &Catalog) -> Option<Epoch> {
        let logged = (!catalog.doubts().lost.is_empty()).then(|| catalog.epoch());
        self.mounts.ahead().filter_map(|ahead| Some(ahead.mount.seen?.epoch)).chain(logged).max()
    }

    pub fn confirmed(&mut self, cx: &mut Context, up_to: ReadTicket) {
        while let Some(waiting) = self.reads.take_confirmed(up_to) {
            waiting.reads.into_iter().for_each(|read| self.serve(cx, read));
        }
        self.witnesses.flush(cx, &self.namespaces);
    }

    fn serve(&mut self, cx: &mut Context, read: Read) {
        match read {
            Read::Reserve(asked) => self.reserve(cx, asked, true),
            Read::Abort(tenant, objects) => self.abort(tenant, &objects),
            Read::Holder(caller, name) => match cx.catalog.live_holder(name) {
                Some(record) => cx.out.reply(caller, Reply::Removed(Removed::Holds(record.object))),
                None => self.witnesses.hold(cx, name.tenant, caller, Answer::Removed(Removed::Miss)),
            },
            Read::Mount(request) => self.mounts.confirmed(cx, &mut self.namespaces, *request),
            Read::Dump(caller) => cx.out.dumps_due.push_back(caller),
        }
    }

    pub fn finished(&mut self, cx: &mut Context, Finished { id, outcome }: Finished) {
        let Self { namespaces, sweeps, openings, .. } = self;
        match outcome {
            Outcome::Merged { missing, unknown } => openings.merged(cx, namespaces, sweeps, id, missing, unknown),
            Outcome::Rebuilt(rebuilt) => _ = openings.rebuilt(cx, namespaces, sweeps, rebuilt),
            Outcome::Scanned(found) => sweeps.scanned(id, found, |name| self.copies.check(name)),
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let gap = cx.now - self.last_round;
        if gap >= ROUND {
            self.last_round = cx.now;
            self.drives.review(cx.now);
            self.leases.review(cx, &mut self.namespaces, gap);
            self.openings.review();
            self.roll_call.review(cx, gap);
            self.witnesses.review(cx, &self.namespaces);
            self.cancel_reservations(|reservation| reservation.deadline <= cx.now);
            self.end_waits_for_policy(cx, |_| true);
            self.declined.review(cx);
            self.admission.review(cx.now, || self.placement.loads.mean_writing(cx.catalog, &self.namespaces));
            self.placement.review(cx.now);
            self.evictions.review(cx);
            self.copies.review(cx, &mut self.namespaces, &mut self.evictions);
            self.relief.review(cx, &self.namespaces, &self.placement.loads, &self.copies);
            self.copies.audit_if_due(cx.now, || self.sweeps.audit(cx.catalog));
            self.purges.review(cx, &self.namespaces, &mut self.sweeps);
            self.admin.answer_due(cx, &self.namespaces, &self.purges, &mut self.witnesses);
        }
    }

    /// Does once for a whole batch of events what would be wasteful for each.
    pub fn flush(&mut self, cx: &mut Context) {
        if mem::replace(&mut self.seen_version, self.namespaces.version()) != self.seen_version {
            self.copies.audit_soon();
        }
        if !self.closed.is_empty() {
            let closed = mem::take(&mut self.closed);
            self.namespaces.unlink(&closed);
            self.mounts.closed(&closed);
            self.reads.withdraw(&closed);
            self.awaiting_policy.retain(|(asked, _)| !closed.contains(&asked.caller.connection));
            self.cancel_reservations(|reservation| closed.contains(&reservation.connection));
        }
        self.mounts.review_contenders(cx, &self.namespaces);
        self.openings.admit_reports(cx, &self.namespaces);
        self.witnesses.flush(cx, &self.namespaces);
        if !self.admin.is_purge_in_log() && !cx.catalog.doubts().concern_all() {
            self.copies.flush(cx, &mut self.namespaces, &mut self.evictions, &mut self.placement);
        }
        self.evict_ahead(cx);
        self.evictions.propose(cx, &mut self.namespaces);
        self.sweeps.review_expiry(cx);
        self.sweeps.advance(cx, self.copies.is_idle());
        for used in cx.ranking.take_news() {
            if !cx.out.is_backed_up() {
                cx.out.propose(&used);
            }
        }
        self.namespaces
            .send_releases(cx.config.release_page(), |link, namespace, order| cx.out.order(link, namespace, order));
    }

    /// Orders the evictions that are due, and starts the policy's next turn. What falls due during a turn waits.
    fn evict_ahead(&mut self, cx: &mut Context) {
        if cx.ranking.is_away() {
            return;
        }
        self.placement.evict_ahead(cx, &self.namespaces, &mut self.evictions);
        self.evictions.keep_to_limits(cx, self.reservations.len());
        if let Some(advice) = cx.ranking.begin_turn(cx.now, cx.config.least_policy_turn, &mut cx.out.effects) {
            self.advised(cx, advice);
        }
    }

    pub fn observe(&mut self, cx: &mut Context, change: &Change) {
        match *change {
            Change::Mounted(number) => {
                self.openings.abandon(number);
                self.placement.forget(number);
                self.witnesses.forget(cx.catalog.namespace(number).mounted.id);
                self.mounts.mounted(cx, &mut self.namespaces, number);
            }
            Change::Reported(ref confirmed) => {
                let number = confirmed.namespace;
                self.namespaces.confirmed(confirmed);
                let key = self.mounts.grant_key(&cx.catalog.namespace(number).mounted);
                self.openings.reported(cx, &mut self.namespaces, number, key);
            }
            Change::Hidden(number) => self.hidden(cx, number),
            Change::Forgotten(number, id) => {
                self.witnesses.forget(id);
                self.openings.abandon(number);
                self.placement.forget(number);
                self.namespaces.forget(number);
            }
            Change::Removed(ref removal) => self.removed(cx, removal),
            Change::Stored(ref verdict) => self.stored(cx, verdict),
            Change::Barrier(token) => self.passed(cx, token),
            Change::Promoted { .. } | Change::Inserted { .. } => {}
        }
    }

    fn hidden(&mut self, cx: &mut Context, number: NamespaceNumber) {
        let mounted = &cx.catalog.namespace(number).mounted;
        tracing::warn!(namespace = %mounted.id, address = %mounted.disk.address, forgetting = mounted.forgetting, "dormant");
        probe::reached("master: a namespace went dormant");
        self.openings.abandon(number);
        self.namespaces.reset(cx.now, number, mounted);
        if mounted.forgetting {
            self.sweeps.empty(mounted.id);
        }
    }

    fn removed(&mut self, cx: &mut Context, removal: &Removal) {
        let freed_early = self.evictions.removed(removal) && probe::broken(Guard::FreeAfterCommit);
        if !freed_early {
            self.namespaces.free_record(removal);
        }
        if matches!(removal.cause, Cause::Lost(_) | Cause::Corrupt | Cause::Forgotten)
            && removal.record.terms().copies > 1
        {
            self.copies.check(Name { tenant: cx.catalog.tenant(removal.record.tenant).id, key: removal.record.key });
        }
    }

    /// The log's verdict on a put or a further copy.
    fn stored(&mut self, cx: &mut Context, verdict: &Verdict) {
        let Some(reservation) = self.reservations.take_decided(verdict) else {
            return self.copies.stored(cx, &mut self.namespaces, &mut self.evictions, verdict);
        };
        for home in reservation.homes(cx.catalog) {
            self.placement.reachability.committed(cx.now, home);
            // Its disk may have begun to drain, and been scanned, since the grant.
            if verdict.accepted && cx.catalog.namespace(home).mounted.draining {
                self.copies.check(verdict.name);
            }
        }
        if verdict.accepted {
            cx.out.totals.saved += 1;
            self.evictions.growing.stored(cx, &reservation);
        }
        self.reservations.settle(reservation, &mut self.namespaces, &mut self.evictions, verdict);
    }

    fn passed(&mut self, cx: &mut Context, token: u64) {
        self.reservations.passed(cx, &mut self.witnesses, token);
        self.mounts.passed(cx, &mut self.namespaces, token);
        self.sweeps.passed(token);
        if let Some((tenant, caller)) = self.removals.passed(token) {
            self.witnesses.hold(cx, tenant, caller, Answer::Removed(Removed::Done));
        }
        if self.admin.passed(cx, token) {
            self.copies.audit_soon();
            self.admin.answer_due(cx, &self.namespaces, &self.purges, &mut self.witnesses);
        }
    }

    /// Adds what only the primary knows.
    pub fn describe(&self, catalog: &Catalog, number: NamespaceNumber, status: &mut NamespaceStatus) {
        let namespace = &self.namespaces[number];
        status.state = namespace.state();
        status.version = namespace.link.and_then(|link| self.mounts.version(link));
        status.silent = namespace.silent || namespace.health.is_down();
        status.writable = namespace.writable(&catalog.namespace(number).mounted).is_some();
        status.load = if namespace.silent { Load::default() } else { self.placement.loads.of(number).average };
        status.writing = namespace.serving().map_or(0, |serving| serving.live_grants() as u64);
        status.ahead |= self.mounts.is_ahead(namespace.id);
    }

    pub fn disks_ahead(&self) -> impl Iterator<Item = (NamespaceId, Option<TenantId>)> {
        self.mounts.ahead().map(|ahead| (ahead.namespace, ahead.owner))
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
        problems.extend(clashes::problems(catalog, &self.namespaces));
        self.roll_call.problems(problems);
        self.drives.problems(catalog, problems);
        problems.extend(self.copies.problem());
        problems.extend(self.placement.reachability.problems(catalog));
        self.openings.problems(self.last_round, &self.namespaces, problems);
        self.purges.problems(self.last_round, catalog, &self.namespaces, problems);
    }
}

fn drop_lost(cx: &mut Context, home: NamespaceNumber, lost: CopyName) {
    let catalog = cx.catalog;
    // Most come from readers that held a location across an eviction, and name no record.
    if catalog.copies(lost.name).any(|it| catalog.namespace_of(it) == home && catalog.record(it).copy_id() == lost.copy)
    {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        tracing::warn!(%namespace, object = %lost.copy.object, "a node has lost a copy");
        probe::reached("master: a node declared a copy lost");
        cx.out.propose(&Command::Drop { namespace, cause: Cause::Lost(mount), copies: vec![lost] });
    }
}
