//! Keeping the right number of copies. One rule serves repair, draining and hot objects: an object should have as many
//! copies as were asked for, or as its heat calls for, on disks that are neither dormant nor draining.
//!
//! Invariants: a copy is dropped only while enough others are readable, and the state machine checks that again. A copy
//! for heat alone takes only free room. No copy takes a tenant over its quota.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use kvkeep_catalog::{Cause, Command, CopyName, Name, NamespaceNumber, Slot, TenantNumber, Verdict};
use kvkeep_namespace::{Hold, Namespaces, Proposed, Visibility};
use kvkeep_protocol::{
    ConnectionId, Time,
    admin::Problem,
    mount::{CopyId, NodeOrder},
    objects::Reserved,
    probe,
};

use super::{
    eviction::Evictions,
    grants::allocate,
    heat::Heat,
    placement::{Need, Placed, Placement, Prefer},
};
use crate::context::Context;

const CONCURRENT_COPIES: usize = 32;
const CONCURRENT_HOT_COPIES: usize = 4;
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
    pub heat: Heat,
    ordered: BTreeMap<Name, Ordered>,
    /// Made, and waiting for the log's verdict.
    in_log: BTreeMap<Name, (Proposed, Charge)>,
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
            heat: Heat::new(now),
            ordered: BTreeMap::new(),
            in_log: BTreeMap::new(),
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
            self.check(name);
        }
        self.unchecked.extend(self.postponed.drain(..));
        self.failure.take_if(|failure| cx.now - failure.latest > 3 * RETRY_GAP);
        self.audit_due |= self.failure.is_some() && cx.now - self.last_audit >= RETRY_GAP;
        self.heat.review(cx).into_iter().for_each(|name| self.unchecked.push_front(name));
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
            if self.ordered.contains_key(&name) || self.in_log.contains_key(&name) {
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
        Some(Problem::new("copies_stuck", "cluster", format!("A drain, repair or hot copy can't be made: {why}.")))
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
        let (required, bytes) = (usize::from(record.terms().copies), record.footprint());
        let desired = self.heat.copies_wanted(name).max(required);
        let (mut lasting, mut sources, mut readable) = (Vec::new(), Vec::new(), Vec::new());
        for slot in catalog.copies(name) {
            let home = catalog.namespace_of(slot);
            let mounted = &catalog.namespace(home).mounted;
            if !mounted.is_dormant() && !mounted.draining {
                lasting.push(home);
            }
            if let Visibility::Visible(serving) = namespaces[home].visibility() {
                sources.push(serving.locate(catalog.record(slot)));
                readable.push(slot);
            }
        }
        drop_surplus(cx, name, &mut readable, required, desired);
        if lasting.len() >= desired || sources.is_empty() || catalog.is_dead(record) {
            return Ok(());
        }

        let need = Need { name, bytes, writer: None, beside: &lasting, avoid: &[], prefer: Prefer::Apart(&[]) };
        let (home, charged) = if lasting.len() >= required {
            if self.under_way() >= CONCURRENT_HOT_COPIES {
                return Err(Reserved::Later);
            }
            let is_idle = |disk| !self.heat.is_busy(&catalog.namespace(disk).mounted.disk.address);
            let quota = evictions.quota(catalog, tenant, bytes);
            let has_room = quota.is_none_or(|(_, has_room)| has_room);
            let home =
                has_room.then(|| placement.place_in_free_room(cx, namespaces, evictions, &need, is_idle)).flatten();
            let Some(home) = home else { return Ok(()) };
            (home, quota.map(|(number, _)| number))
        } else {
            // A copy off a draining disk replaces the one there, so it needs no more of the quota.
            let is_move = draining_copy(cx, name).is_some();
            let charged = if is_move { None } else { evictions.quota_room(cx, tenant, bytes)? };
            let Placed::Now(home) = placement.place(cx, namespaces, evictions, &need)? else {
                return Err(Reserved::Later);
            };
            placement.release_claim(name, lasting.len());
            (home, charged)
        };
        let Some(link) = namespaces[home].link else { return Ok(()) };
        let identity = record.identity();
        let (hold, grant) = allocate(namespaces, catalog, home, tenant, &identity, bytes);
        cx.out.order(link, hold.namespace(), NodeOrder::Copy { tenant, identity, sources, grant });
        charged.into_iter().for_each(|tenant| evictions.charge(tenant, bytes));
        let charged = charged.map(|tenant| (tenant, bytes));
        self.ordered.insert(name, Ordered { hold, link, charged, deadline: cx.now + COPY_DEADLINE });
        Ok(())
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
            return self.not_made(cx.now);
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
            self.unchecked.push_front(verdict.name);
        } else {
            self.not_made(cx.now);
        }
    }

    fn not_made(&mut self, now: Time) {
        self.failed(now, "the nodes fail to copy the object between them".into());
        self.audit_soon();
    }

    fn under_way(&self) -> usize {
        self.ordered.len() + self.in_log.len()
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

/// Keeps up to `desired` readable copies on different hosts, and drops the other readable ones if `required` are kept.
fn drop_surplus(cx: &mut Context, name: Name, readable: &mut [Slot], required: usize, desired: usize) {
    let catalog = cx.catalog;
    // A lent disk leaves with its worker, and must not take with it an object that a node held.
    readable.sort_by_key(|&slot| catalog.namespace(catalog.namespace_of(slot)).mounted.owner.is_some());
    let (mut kept, mut surplus) = (Vec::new(), Vec::new());
    for &slot in &*readable {
        let mounted = &catalog.namespace(catalog.namespace_of(slot)).mounted;
        if kept.len() < desired && !mounted.draining && !kept.contains(&&mounted.disk.host) {
            kept.push(&mounted.disk.host);
        } else {
            surplus.push(slot);
        }
    }
    surplus.into_iter().filter(|_| kept.len() >= required).for_each(|slot| propose_surplus(cx, name, slot));
}

fn propose_surplus(cx: &mut Context, name: Name, slot: Slot) {
    probe::reached("master: dropped a surplus copy");
    let namespace = cx.catalog.namespace(cx.catalog.namespace_of(slot)).mounted.id;
    let copies = vec![CopyName { name, copy: cx.catalog.record(slot).copy_id() }];
    cx.out.propose(&Command::Drop { namespace, cause: Cause::Surplus, copies });
}
