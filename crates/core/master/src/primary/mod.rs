//! What only the primary knows. It is built empty at each promotion, with every namespace quarantined, and nothing in
//! it outlives its epoch.

mod admin;
mod copies;
mod eviction;
mod finder;
mod grants;
mod handover;
mod heat;
mod leases;
mod mounts;
mod namespace;
mod placement;
mod plan;
mod puts;
mod reads;
mod reservations;
mod reserves;
mod sights;
mod strain;
mod sweeps;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Ahead, Catalog, Cause, Change, Command, Gone, Name};
use kvkeep_consensus::ReadTicket;
use kvkeep_protocol::{
    ConnectionId, ExtentGeneration, InstanceId, NamespaceId, TenantId, Time,
    admin::AdminReply,
    mount::NodeOrder,
    objects::{Removed, Reply, Request, Written},
};

use self::{
    copies::Copies,
    eviction::Evictions,
    handover::Handover,
    heat::HeatMeter,
    mounts::Mounts,
    namespace::Namespaces,
    placement::Placements,
    plan::Runs,
    reads::{Read, Reads},
    reservations::Reservations,
    reserves::Reserving,
    sweeps::Sweeps,
};
pub(crate) use self::{
    finder::Finder,
    reservations::Saving,
    sights::{Shown, Sights, find_readable},
};
use crate::{
    effect::Effect,
    job::{Finished, Outcome},
    lookups::{self, Role},
    retention::{Use, Uses},
    secrets::derive_word,
    turn::{Caller, Turn},
};

/// How often leases, reservations and placement weights are looked over.
const ROUND: Duration = Duration::from_millis(50);

/// With this many requests waiting for the eviction policy to come back, the primary waits too.
const MAX_UNRESERVED: usize = 4096;

pub(crate) struct Primary {
    pub reads: Reads,
    namespaces: Namespaces,
    mounts: Mounts,
    placements: Placements,
    runs: Runs,
    /// Requests to reserve, until a flush that has the eviction policy at hand.
    unreserved: Vec<Reserving>,
    reservations: Reservations,
    finder: Finder,
    evictions: Evictions,
    copies: Copies,
    heat: HeatMeter,
    strain: strain::Strain,
    sweeps: Sweeps,
    handover: Handover,
    /// By the token of their barrier.
    waiters: BTreeMap<u64, Waiter>,
    last_token: u64,
    /// The highest in any namespace. One that opens counts on from here, since its disk may hold this epoch's grants.
    last_grant: ExtentGeneration,
    /// Connections that closed since the last flush.
    closed: BTreeSet<ConnectionId>,
    last_round: Time,
    secret: [u8; 32],
}

/// What to do once everything proposed so far has been applied.
enum Waiter {
    Commit { caller: Caller, tenant: TenantId, objects: Vec<Written> },
    Remove(Caller),
    Mount { connection: ConnectionId, namespace: NamespaceId, instance: InstanceId },
    Admin(Caller),
    Forget(Caller, NamespaceId),
    Drain(Caller),
    Purge(Caller, TenantId),
    Backlog,
}

impl Primary {
    pub fn new(now: Time, catalog: &Catalog, secret: [u8; 32]) -> Self {
        let hash_seed = derive_word(&secret, "maps");
        Self {
            reads: Reads::default(),
            namespaces: Namespaces::quarantine_all(now, catalog),
            mounts: Mounts::default(),
            placements: Placements::default(),
            runs: Runs::default(),
            unreserved: Vec::new(),
            reservations: Reservations::new(hash_seed),
            finder: Finder::default(),
            evictions: Evictions::default(),
            strain: Default::default(),
            copies: Copies::new(now),
            heat: HeatMeter::new(now, hash_seed),
            sweeps: Sweeps::new(now, catalog),
            handover: Handover::default(),
            waiters: BTreeMap::new(),
            last_token: 0,
            last_grant: ExtentGeneration::new(catalog.epoch(), 0),
            closed: BTreeSet::new(),
            last_round: now,
            secret,
        }
    }

    /// Clients need no answer: they ask again when the next primary announces itself.
    pub fn resign(&mut self, turn: &mut Turn) {
        self.evictions.restore_victims(turn);
        let waiters = mem::take(&mut self.waiters).into_values();
        let operators = waiters.filter_map(|waiter| match waiter {
            Waiter::Admin(caller) | Waiter::Forget(caller, _) | Waiter::Drain(caller) | Waiter::Purge(caller, _) => {
                Some(caller)
            }
            _ => None,
        });
        let operators = operators.chain(self.handover.wanted.take().map(|(caller, _)| caller));
        for caller in operators.chain(self.sweeps.operators()).chain(self.reads.operators()) {
            turn.out.answer(caller, AdminReply::NotPrimary);
        }
    }

    pub fn role(&mut self) -> Role {
        Role::Primary { sights: self.namespaces.sights(), saving: self.reservations.saving.clone() }
    }

    /// Tells the eviction policy what lookups have hit.
    pub fn used(&mut self, turn: &mut Turn, reads: &lookups::Reads) {
        let (mut uses, sampler) = (Uses::default(), self.heat.sampler());
        reads.resolve(turn.catalog, |tenant, keys, slots| {
            let (first_key, first_slot) = (uses.keys.len(), uses.slots.len());
            for (&key, &slot) in keys.iter().zip(slots) {
                let name = Name { tenant, key };
                uses.slots.extend(turn.catalog.copies(name));
                if let Some(bytes) = sampler.sample(turn.catalog.record(slot).size(), &mut turn.out.rng) {
                    self.heat.saw(name, bytes);
                }
            }
            uses.keys.extend(keys);
            let (keys, slots) = (first_key..uses.keys.len(), first_slot..uses.slots.len());
            uses.list.push(Use { tenant: Some(tenant), keys, slots, pin: false });
        });
        turn.retention.used(uses);
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.closed.insert(connection);
    }

    pub fn request(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, request: Request) {
        match request {
            Request::Lookup(_) => unreachable!("any master answers lookups"),
            Request::Reserve(reserve) => self.reserve(turn, caller, tenant, reserve),
            Request::Commit(objects) => self.commit(turn, caller, tenant, objects),
            Request::Abort(objects) => {
                self.assess_unreserved(turn);
                self.grant_unreserved(turn);
                self.abort(tenant, &objects);
                self.confirm_first(turn, Read::Abort(tenant, objects));
            }
            Request::Slow(copies) => self.strain.report(turn.catalog, tenant, &copies),
            Request::Remove { key, object: None } => {
                self.confirm_first(turn, Read::Holder(caller, Name { tenant, key }))
            }
            Request::Remove { .. } if turn.out.is_backed_up() => turn.out.reply(caller, Reply::Overloaded),
            Request::Remove { key, object: Some(object) } => {
                turn.out.propose(&Command::Remove { name: Name { tenant, key }, object });
                self.once_applied(turn, Waiter::Remove(caller));
            }
        }
    }

    pub fn confirmed(&mut self, turn: &mut Turn, up_to: ReadTicket) {
        while let Some(waiting) = self.reads.take_confirmed(up_to) {
            let (mut others, mut reserves) = (waiting.others.into_iter().peekable(), Vec::new());
            while let Some(read) = others.next() {
                self.serve(turn, read, &mut reserves);
                if !matches!(others.peek(), Some(Read::Reserve(_))) {
                    self.grant_all(turn, &mut reserves, true);
                }
            }
        }
    }

    /// Reserves that follow each other are gathered, to be granted together.
    fn serve(&mut self, turn: &mut Turn, read: Read, reserves: &mut Vec<Reserving>) {
        match read {
            Read::Reserve(asked) => reserves.push(asked),
            Read::Abort(tenant, objects) => self.abort(tenant, &objects),
            Read::Holder(caller, name) => {
                let holder = turn.catalog.holder(name).filter(|record| !record.terms().expired(turn.unix_s));
                turn.out.reply(
                    caller,
                    Reply::Removed(holder.map_or(Removed::Miss, |record| Removed::Holds(record.object))),
                );
            }
            Read::Mount(request) => self.mount(turn, *request),
            Read::Dump(Caller { connection, request }) => {
                turn.out.effects.push(Effect::Dump {
                    connection,
                    request,
                    image: turn.catalog.image_with(turn.config.run_all),
                });
            }
        }
    }

    pub fn finished(&mut self, turn: &mut Turn, Finished { id, namespace, outcome }: Finished) {
        match outcome {
            Outcome::Merged { missing, unknown } => self.merged(turn, id, namespace, missing, &unknown),
            Outcome::Rebuilt(map) => self.rebuilt(turn, id, namespace, map),
            Outcome::Scanned(found) => self.scanned(id, found),
        }
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        let gap = turn.now - self.last_round;
        if gap >= ROUND {
            self.last_round = turn.now;
            self.review_leases(turn, gap);
            self.review_reservations(turn);
            self.review_copies(turn);
            self.review_quotas(turn);
            self.review_sweeps(turn);
            self.namespaces.make_releases_due();
            self.placements.invalidate();
            self.runs.end();
        }
    }

    /// Does once for a whole batch of events what would be wasteful for each.
    pub fn flush(&mut self, turn: &mut Turn) {
        let has_policy = turn.retention.is_at_hand() || self.unreserved.len() >= MAX_UNRESERVED;
        // Under load, all that needs the eviction policy comes first, so that it can work beside the rest.
        let is_busy = turn.retention.is_busy();
        if has_policy {
            self.assess_unreserved(turn);
            if is_busy {
                self.make_room(turn);
                turn.retention.pass_on(turn.now);
            }
            self.grant_unreserved(turn);
        } else if !self.unreserved.is_empty() || self.evictions.is_due() {
            turn.retention.await_policy();
        }
        if !self.closed.is_empty() {
            let closed = mem::take(&mut self.closed);
            self.unreserved.retain(|asked| !closed.contains(&asked.caller.connection));
            self.namespaces.unlink(&closed);
            self.mounts.unlink(&closed);
            self.reads.withdraw(&closed);
            self.cancel_reservations(|reservation| closed.contains(&reservation.connection));
        }
        self.admit_reports(turn);
        self.settle_copies(turn);
        if has_policy && !is_busy {
            self.make_room(turn);
        }
        self.advance_sweeps(turn);
        for used in turn.retention.take_news() {
            if !turn.out.is_backed_up() {
                turn.out.propose(&used);
            }
        }
        for (connection, namespace, copies) in self.namespaces.take_releases() {
            turn.out.order(connection, namespace, NodeOrder::Release(copies));
        }
    }

    pub fn warm_for(&self, saved: impl Iterator<Item = Name>, ahead: &Ahead) {
        self.reservations.warm(saved);
        self.evictions.warm(&ahead.slots);
        self.namespaces.warm_releases(&ahead.leaving);
    }

    pub fn observe(&mut self, turn: &mut Turn, change: &Change) {
        match *change {
            Change::Mounted(number) => self.mounted(turn, number),
            Change::Reported(number) => self.reported(turn, number),
            Change::Hidden(number) => self.hidden(turn, number),
            Change::Forgotten(number, _) => self.namespaces.forget(number),
            Change::Removed(ref gone) => self.removed(turn, gone),
            Change::Stored { name, object, accepted } => self.stored(turn, name, object, accepted),
            Change::Barrier(token) => self.passed(turn, token),
            Change::Promoted { .. } | Change::Inserted { .. } => {}
        }
    }

    /// The one place where a record's range becomes free: when the entry that removes it has committed.
    fn removed(&mut self, turn: &mut Turn, gone: &Gone) {
        let freed_early = self.evictions.finish(&mut self.namespaces, gone);
        if !freed_early {
            self.namespaces.free_record(gone);
        }
        if matches!(gone.cause, Cause::Lost(_) | Cause::Corrupt | Cause::Forgotten) && gone.record.terms().copies > 1 {
            self.copies.check(Name { tenant: turn.catalog.tenant(gone.record.tenant).id, key: gone.record.key });
        }
    }

    /// The waiter runs straight after the commands proposed before it, with nothing applied in between.
    fn once_applied(&mut self, turn: &mut Turn, waiter: Waiter) {
        self.last_token += 1;
        self.waiters.insert(self.last_token, waiter);
        turn.out.propose(&Command::Barrier(self.last_token));
    }

    fn passed(&mut self, turn: &mut Turn, token: u64) {
        match self.waiters.remove(&token).expect("only this primary's entries follow its promotion") {
            Waiter::Commit { caller, tenant, objects } => puts::answer_commit(turn, caller, tenant, &objects),
            Waiter::Remove(caller) => turn.out.reply(caller, Reply::Removed(Removed::Done)),
            Waiter::Mount { connection, namespace, instance } => {
                self.mount_decided(turn, connection, namespace, instance)
            }
            Waiter::Admin(caller) => turn.out.answer(caller, AdminReply::Done),
            Waiter::Forget(caller, namespace) => self.forget_decided(turn, caller, namespace),
            Waiter::Drain(caller) => {
                self.copies.audit_soon();
                turn.out.answer(caller, AdminReply::Done);
            }
            Waiter::Purge(caller, tenant) => {
                if let Some(tenant) = turn.catalog.tenant_number(tenant) {
                    self.sweeps.purge(turn.catalog, tenant);
                }
                self.sweeps.then_answer(caller);
            }
            Waiter::Backlog => self.sweeps.backlog_applied(),
        }
    }
}
