//! Copying objects between nodes. One rule serves repair and draining: an object should have as many copies as were asked
//! for, on disks that are neither dormant nor draining. [`relief`](super::relief) asks for spare ones beyond those.
//!
//! Invariants: a copy is dropped only while enough others are readable, and the state machine checks that again. A spare
//! takes only free room. No copy takes a tenant over its quota.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Cause, Command, CopyName, Name, NamespaceNumber, Slot, TenantNumber, Verdict};
use kvkeep_namespace::{Hold, Namespaces, Proposed, Visibility};
use kvkeep_protocol::{
    ConnectionId, Time,
    admin::Problem,
    limits::MAX_COPIES,
    mount::{CopyId, NodeOrder},
    objects::{CopyAt, Reserved},
    probe,
};

use super::{
    eviction::Evictions,
    grants::allocate,
    loads::DiskLoad,
    placement::{Need, Placed, Placement, Prefer},
};
use crate::context::Context;

const CONCURRENT_COPIES: usize = 32;
/// Bounds the primary's memory. Each disk's load sets how many it sheds.
const CONCURRENT_SPARES: usize = 16_384;
const COPY_DEADLINE: Duration = Duration::from_secs(30);
const CHECKS_PER_FLUSH: usize = 256;
/// Past this, a key waits for the next audit.
const MAX_UNCHECKED: usize = 1 << 20;
const AUDIT_GAP: Duration = Duration::from_millis(500);
/// How soon copies that could not be made are tried again, if no disk changes meanwhile.
const RETRY_GAP: Duration = Duration::from_secs(5);

/// A spell in which copies keep failing.
struct Failure {
    since: Time,
    latest: Time,
    why: String,
}

/// A copy that a node has been ordered to make.
struct Ordered {
    hold: Hold,
    /// The order or its answer may be lost with this connection.
    link: ConnectionId,
    charged: Charge,
    deadline: Time,
}

/// The quota that a copy counts against, and its footprint.
type Charge = Option<(TenantNumber, u64)>;

pub(super) struct Copies {
    ordered: BTreeMap<Name, Ordered>,
    /// Made, and waiting for the log's verdict.
    in_log: BTreeMap<Name, (Proposed, Charge)>,
    /// Those of both that are spares, with the disk that each relieves.
    spares: BTreeMap<Name, NamespaceNumber>,
    unchecked: VecDeque<Name>,
    /// Found no room. Checked again next round.
    postponed: Vec<Name>,
    audit_due: bool,
    last_audit: Time,
    failure: Option<Failure>,
}

impl Copies {
    pub fn new(now: Time) -> Self {
        Self {
            ordered: BTreeMap::new(),
            in_log: BTreeMap::new(),
            spares: BTreeMap::new(),
            unchecked: VecDeque::new(),
            postponed: Vec::new(),
            audit_due: true,
            last_audit: now,
            failure: None,
        }
    }

    pub fn check(&mut self, name: Name) {
        if self.unchecked.len() < MAX_UNCHECKED { self.unchecked.push_back(name) } else { self.audit_due = true }
    }

    pub fn audit_soon(&mut self) {
        self.audit_due = true;
    }

    pub fn is_idle(&self) -> bool {
        self.unchecked.is_empty()
    }

    pub fn review(&mut self, cx: &mut Context, namespaces: &mut Namespaces, evictions: &mut Evictions) {
        let is_over = |ordered: &Ordered| {
            let home = ordered.hold.home(cx.catalog).map(|home| &namespaces[home]);
            ordered.deadline <= cx.now || home.is_none_or(|home| home.silent || home.link != Some(ordered.link))
        };
        let failed: Vec<_> = self.ordered.extract_if(.., |_, ordered| is_over(ordered)).collect();
        for (name, ordered) in failed {
            ordered.cancel(namespaces, evictions);
            if self.spares.remove(&name).is_none() {
                self.check(name);
            }
        }
        self.unchecked.extend(self.postponed.drain(..));
        self.failure.take_if(|failure| cx.now - failure.latest > 3 * RETRY_GAP);
        self.audit_due |= self.failure.is_some() && cx.now - self.last_audit >= RETRY_GAP;
    }

    /// Calls `begin`, which says whether it could, if every replicated or draining record should be checked again.
    pub fn audit_if_due(&mut self, now: Time, begin: impl FnOnce() -> bool) {
        if self.audit_due && self.is_idle() && now - self.last_audit >= AUDIT_GAP && begin() {
            (self.audit_due, self.last_audit) = (false, now);
        }
    }

    /// Checks some of the keys that wait for it.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        evictions: &mut Evictions,
        placement: &mut Placement,
    ) {
        for _ in 0..CHECKS_PER_FLUSH {
            if self.under_way() + self.postponed.len() >= CONCURRENT_COPIES || cx.out.is_backed_up() {
                break;
            }
            let Some(name) = self.unchecked.pop_front() else { break };
            // It is checked when its copy ends, which from now on holds for a spare too.
            if self.is_being_copied(name) {
                self.spares.remove(&name);
                continue;
            }
            match self.settle(cx, namespaces, evictions, placement, name) {
                Ok(()) => {}
                Err(Reserved::Later) => self.postponed.push(name),
                Err(Reserved::Refused(why)) => self.failed(cx.now, why.to_string()),
                Err(_) => self.failed(cx.now, "no disk can make room for the object".into()),
            }
        }
    }

    /// The next audit tries again.
    fn failed(&mut self, now: Time, why: String) {
        self.failure = Some(Failure { since: self.failure.take().map_or(now, |it| it.since), latest: now, why });
    }

    pub fn problem(&self) -> Option<Problem> {
        let Failure { why, .. } = self.failure.as_ref().filter(|it| it.latest - it.since >= RETRY_GAP)?;
        Some(Problem::new("copies_stuck", "cluster", format!("A drain or repair can't be made: {why}.")))
    }

    /// Drops the key's surplus copies, and starts one that it lacks.
    fn settle(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        evictions: &mut Evictions,
        placement: &mut Placement,
        name: Name,
    ) -> Result<(), Reserved> {
        let (catalog, tenant) = (cx.catalog, name.tenant);
        let Some(record) = catalog.holder(name) else { return Ok(()) };
        if catalog.doubts().is_lost_for(tenant) {
            // By its own lender's word, none of this tenant's objects may be served or copied. They must not hold up a drain.
            draining_copy(cx, name).into_iter().for_each(|slot| propose_drop(cx, name, slot, Cause::Evicted));
            return Ok(());
        }
        let (required, bytes) = (usize::from(record.terms().copies), record.footprint());
        let mut found = Found::of(catalog, namespaces, name);
        drop_surplus(cx, name, &mut found.readable, required);
        if found.lasting.len() >= required || found.sources.is_empty() || catalog.is_dead(record) {
            return Ok(());
        }
        // A copy off a draining disk replaces the one there, so it needs no more of the quota.
        let is_move = draining_copy(cx, name).is_some();
        let quota = if is_move { None } else { evictions.quota_room(cx, tenant, bytes)? };
        let Placed::Now(home) = placement.place(cx, namespaces, evictions, &found.need(name, bytes))? else {
            return Err(Reserved::Later);
        };
        placement.release_claim(name, found.lasting.len());
        self.order(cx, (namespaces, evictions), name, found.sources, home, quota);
        Ok(())
    }

    /// Starts one more copy of an object on `source`, if a disk that `has_time` has free room for it.
    pub fn add_spare(
        &mut self,
        cx: &mut Context,
        (namespaces, evictions): (&mut Namespaces, &mut Evictions),
        placement: &mut Placement,
        name: Name,
        source: NamespaceNumber,
        has_time: impl Fn(DiskLoad) -> bool,
    ) {
        let Some(record) = cx.catalog.live_holder(name) else { return };
        let found = Found::of(cx.catalog, namespaces, name);
        let is_wanted = !found.sources.is_empty() && cx.catalog.copies(name).count() < MAX_COPIES;
        let quota = evictions.quota(cx.catalog, name.tenant, record.footprint());
        let is_allowed = quota.is_none_or(|(_, has_room)| has_room)
            && self.spares.len() < CONCURRENT_SPARES
            && !self.is_being_copied(name)
            && !cx.out.is_backed_up();
        if !is_wanted || !is_allowed {
            return;
        }
        let need = found.need(name, record.footprint());
        let Some(home) = placement.place_in_free_room(cx, namespaces, evictions, &need, has_time) else { return };
        if self.order(cx, (namespaces, evictions), name, found.sources, home, quota.map(|(tenant, _)| tenant)) {
            probe::reached("master: a saturated disk shed an object");
            self.spares.insert(name, source);
        }
    }

    pub fn disks_being_relieved(&self) -> BTreeSet<NamespaceNumber> {
        self.spares.values().copied().collect()
    }

    /// Tells the node of `home`, which has room, to fetch the object. Says whether it could be told.
    fn order(
        &mut self,
        cx: &mut Context,
        (namespaces, evictions): (&mut Namespaces, &mut Evictions),
        name: Name,
        sources: Vec<CopyAt>,
        home: NamespaceNumber,
        quota: Option<TenantNumber>,
    ) -> bool {
        let Some(link) = namespaces[home].link else { return false };
        let record = cx.catalog.holder(name).expect("it has sources");
        let (tenant, identity, bytes) = (name.tenant, record.identity(), record.footprint());
        let (hold, grant) = allocate(namespaces, cx.catalog, home, tenant, &identity, bytes);
        cx.out.order(link, hold.namespace(), NodeOrder::Copy { tenant, identity, sources, grant });
        if let Some(tenant) = quota {
            evictions.charge(tenant, bytes);
        }
        let charged = quota.map(|tenant| (tenant, bytes));
        self.ordered.insert(name, Ordered { hold, link, charged, deadline: cx.now + COPY_DEADLINE });
        true
    }

    /// A node has made a copy, or failed to.
    pub fn copied(
        &mut self,
        cx: &mut Context,
        (namespaces, evictions): (&mut Namespaces, &mut Evictions),
        home: NamespaceNumber,
        name: Name,
        copy: CopyId,
        durable: bool,
    ) {
        let Entry::Occupied(entry) = self.ordered.entry(name) else { return };
        if entry.get().hold.home(cx.catalog) != Some(home) || entry.get().hold.copy_id() != copy {
            return;
        }
        let ordered = entry.remove();
        if !durable {
            ordered.cancel(namespaces, evictions);
            return self.not_made(cx.now, name);
        }
        let (proposed, place) = ordered.hold.propose();
        self.in_log.insert(name, (proposed, ordered.charged));
        cx.out.propose(&Command::AddCopy { name, object: copy.object, place });
        // With nothing in between, so that the tenant is never seen to hold both. It is void if the new copy is refused.
        draining_copy(cx, name).into_iter().for_each(|slot| propose_surplus(cx, name, slot));
    }

    /// The log's verdict on a copy.
    pub fn stored(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        evictions: &mut Evictions,
        verdict: &Verdict,
    ) {
        let (proposed, charged) = self.in_log.remove(&verdict.name).expect("a copy is kept until its verdict");
        namespaces.settle(proposed, verdict);
        refund(evictions, charged);
        if verdict.accepted {
            probe::reached("master: made a further copy");
            cx.out.totals.copied += 1;
            // A check would drop a spare at once. But its disk may have begun to drain, and been scanned, since the order.
            if self.spares.remove(&verdict.name).is_none() || draining_copy(cx, verdict.name).is_some() {
                self.unchecked.push_front(verdict.name);
            }
        } else {
            self.not_made(cx.now, verdict.name);
        }
    }

    fn not_made(&mut self, now: Time, name: Name) {
        if self.spares.remove(&name).is_none() {
            self.failed(now, "the nodes fail to copy the object between them".into());
            self.audit_soon();
        }
    }

    fn is_being_copied(&self, name: Name) -> bool {
        self.ordered.contains_key(&name) || self.in_log.contains_key(&name)
    }

    /// Spares do not count, so that they never hold up a repair.
    fn under_way(&self) -> usize {
        self.ordered.len() + self.in_log.len() - self.spares.len()
    }
}

/// An object's copies.
#[derive(Default)]
struct Found {
    /// The disks that hold one, and are neither dormant nor draining. Only one of each host counts.
    lasting: Vec<NamespaceNumber>,
    readable: Vec<Slot>,
    /// Where those can be read.
    sources: Vec<CopyAt>,
}

impl Found {
    fn of(catalog: &Catalog, namespaces: &Namespaces, name: Name) -> Self {
        let mut found = Self::default();
        for slot in catalog.copies(name) {
            let home = catalog.namespace_of(slot);
            let mounted = &catalog.namespace(home).mounted;
            let has_same_host = |&other: &_| catalog.namespace(other).mounted.disk.host == mounted.disk.host;
            if !mounted.is_dormant() && !mounted.draining && !found.lasting.iter().any(has_same_host) {
                found.lasting.push(home);
            }
            if let Visibility::Visible(serving) = namespaces[home].visibility() {
                found.sources.push(serving.locate(catalog.record(slot)));
                found.readable.push(slot);
            }
        }
        found
    }

    /// For one more.
    fn need(&self, name: Name, bytes: u64) -> Need<'_> {
        Need { name, bytes, writer: None, beside: &self.lasting, avoid: &[], prefer: Prefer::Apart(&[]) }
    }
}

impl Ordered {
    fn cancel(self, namespaces: &mut Namespaces, evictions: &mut Evictions) {
        namespaces.cancel(self.hold);
        refund(evictions, self.charged);
    }
}

fn refund(evictions: &mut Evictions, charged: Charge) {
    if let Some((tenant, bytes)) = charged {
        evictions.refund(tenant, bytes);
    }
}

fn draining_copy(cx: &Context, name: Name) -> Option<Slot> {
    let catalog = cx.catalog;
    catalog.copies(name).find(|&slot| catalog.namespace(catalog.namespace_of(slot)).mounted.draining)
}

/// If `required` readable copies are on different hosts, drops the other readable ones.
fn drop_surplus(cx: &mut Context, name: Name, readable: &mut [Slot], required: usize) {
    let catalog = cx.catalog;
    // A lent disk leaves with its worker, and must not take with it an object that a node held.
    readable.sort_by_key(|&slot| catalog.namespace(catalog.namespace_of(slot)).mounted.owner.is_some());
    let (mut kept, mut surplus) = (Vec::new(), Vec::new());
    for &slot in &*readable {
        let mounted = &catalog.namespace(catalog.namespace_of(slot)).mounted;
        if kept.len() < required && !mounted.draining && !kept.contains(&&mounted.disk.host) {
            kept.push(&mounted.disk.host);
        } else {
            surplus.push(slot);
        }
    }
    surplus.into_iter().filter(|_| kept.len() >= required).for_each(|slot| propose_surplus(cx, name, slot));
}

pub(super) fn propose_surplus(cx: &mut Context, name: Name, slot: Slot) {
    probe::reached("master: dropped a surplus copy");
    propose_drop(cx, name, slot, Cause::Surplus);
}

fn propose_drop(cx: &mut Context, name: Name, slot: Slot, cause: Cause) {
    let namespace = cx.catalog.namespace(cx.catalog.namespace_of(slot)).mounted.id;
    let copies = vec![CopyName { name, copy: cx.catalog.record(slot).copy_id() }];
    cx.out.propose(&Command::Drop { namespace, cause, copies });
}
