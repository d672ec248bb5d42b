//! A copy job's way from its order to a node, through that node's answer, to the log's verdict.

use kvkeep_catalog::{
    Catalog, Cause, Command, CopyName, Name, NamespaceNumber, ObjectCommand, Slot, Verdict, run_name,
};
use kvkeep_namespace::Hold;
use kvkeep_protocol::{
    Few, Time,
    data::Grant,
    mount::{CopyId, NodeOrder},
    objects::CopyAt,
    probe::{self, Guard},
};

use super::{
    Copies, LONGEST_STANDSTILL, Parts,
    found::disk_of,
    gate::Admitted,
    jobs::{CopyJob, Ordered, Payer, Queue, Reason, Stage},
    propose_drop,
    sources::{SLOW_FAILURE, cannot_fetch},
};
use crate::{
    context::Context,
    primary::room::{
        eviction::{Evictions, count_hosts},
        grants::allocate,
    },
};

/// A node's answer to an order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::primary) enum CopyOutcome {
    Durable,
    /// It may have been written in part.
    Failed,
    NotBegun,
}

/// A job that is about to be ordered.
pub(super) struct Plan {
    pub name: Name,
    pub reason: Reason,
    pub queue: Queue,
    pub sources: Vec<CopyAt>,
    pub room: Admitted,
}

impl Plan {
    pub fn new(name: Name, reason: Reason, sources: Vec<CopyAt>, room: Admitted) -> Self {
        Self { name, reason, queue: reason.rules().queue, sources, room }
    }
}

impl Copies {
    /// Tells the node that has the room to fetch the object. Says whether it could be told.
    pub(super) fn order(&mut self, cx: &mut Context, parts: &mut Parts, plan: Plan) -> bool {
        if parts.namespaces[plan.room.home].link.is_none() {
            return false;
        }
        if plan.sources.iter().all(|it| self.sources.is_failing(it.namespace)) {
            plan.sources.iter().for_each(|it| self.sources.doubt(cx.now, it.namespace));
        }
        let record = cx.catalog.holder(plan.name).expect("it has sources");
        let blocks = cx.catalog.blocks_of(record);
        let granted = allocate(parts.namespaces, cx.catalog, plan.room.home, plan.name, &blocks, record.footprint());
        self.send_order(cx, parts, plan, granted);
        true
    }

    pub(super) fn send_order(&mut self, cx: &mut Context, parts: &mut Parts, plan: Plan, (hold, grant): (Hold, Grant)) {
        let Plan { name, reason, queue, sources, room } = plan;
        let record = cx.catalog.holder(name).expect("it has sources");
        let (blocks, bytes, copy) = (cx.catalog.blocks_of(record), record.footprint(), hold.copy_id());
        let link = parts.namespaces[room.home].link.expect("it is writable");
        let others = Few::from_iter(sources.iter().map(|it| it.namespace).filter(|_| reason != Reason::Defragment));
        let grant = if reason.rules().yields { Grant { priority: 0, ..grant } } else { grant };
        cx.out.order(link, hold.namespace(), NodeOrder::Copy { tenant: name.tenant, blocks, sources, grant });
        parts.placement.spend(cx.now, room.home, bytes);
        parts.evictions.charge(room.charge);
        let stage = Stage::Ordered(Ordered { hold, link, began: cx.now, last_progress: cx.now, sources: others });
        self.jobs.begin(name, CopyJob { reason, stage, queue, room, bytes, copy, is_check_due: false });
    }

    /// Ends the orders that will not be answered.
    pub(super) fn review_orders(&mut self, cx: &Context, parts: &mut Parts) {
        let (now, mut over) = (cx.now, Vec::new());
        for (name, job) in self.jobs.iter_mut() {
            let Stage::Ordered(ordered) = &mut job.stage else { continue };
            let home = ordered.hold.home(cx.catalog);
            if home.is_some_and(|home| parts.placement.loads.is_being_written(home)) {
                ordered.last_progress = now;
                self.kept.progressed(now, name);
            }
            let is_stalled = now - ordered.last_progress >= LONGEST_STANDSTILL;
            let is_cut_off = |home| parts.namespaces[home].silent || parts.namespaces[home].link != Some(ordered.link);
            if is_stalled || home.is_none_or(is_cut_off) {
                over.push((name, is_stalled.then(|| (ordered.hold.namespace(), ordered.last_progress))));
            }
        }
        for (name, stall) in over {
            if self.end_in_vain(now, parts, name).is_some() {
                self.check(name);
                if let Some((disk, since)) = stall {
                    self.failed(now, format!("disk {disk} takes orders to copy, and writes nothing"));
                    self.failure.iter_mut().for_each(|failure| failure.since = since);
                }
            }
        }
    }

    /// A node has made a copy, or failed to.
    pub fn copied(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        home: NamespaceNumber,
        name: Name,
        copy: CopyId,
        outcome: CopyOutcome,
    ) {
        let is_it = |&name: &Name| {
            let Some(CopyJob { stage: Stage::Ordered(ordered), .. }) = self.jobs.get(name) else { return false };
            ordered.hold.copy_id() == copy && ordered.hold.home(cx.catalog) == Some(home)
        };
        let Some(name) = [Name { key: run_name(copy.object), ..name }, name].into_iter().find(is_it) else { return };
        let mut job = self.jobs.end(name).expect("it was just found");
        let Stage::Ordered(ordered) = job.stage else { unreachable!("it was just found") };
        if outcome == CopyOutcome::NotBegun {
            parts.placement.refund(cx.now, home, job.bytes);
        }
        if outcome != CopyOutcome::Durable {
            let slow = if cx.now - ordered.began >= SLOW_FAILURE { &ordered.sources[..] } else { &[] };
            // Silence explains a failure, and is noticed anyway.
            let is_heard =
                |disk: &&_| cx.catalog.namespace_number(**disk).is_some_and(|it| !parts.namespaces[it].silent);
            slow.iter().filter(is_heard).for_each(|&disk| self.sources.doubt(cx.now, disk));
            let source = ordered.sources.first().copied().filter(|&it| self.sources.is_failing(it));
            self.jobs.begin(name, CopyJob { stage: Stage::Ordered(ordered), ..job });
            let queue = self.end_in_vain(cx.now, parts, name);
            return self.not_made(cx.now, name, queue, cannot_fetch(source));
        }
        // The node fetched from the first that answered, which may be any that is not doubted.
        if ordered.sources.iter().all(|&disk| self.sources.is_doubted(cx.catalog, disk)) {
            ordered.sources.iter().for_each(|&disk| self.is_retry_early |= self.sources.clear(disk));
        }
        let payer = job.reason.rules().payer;
        let replaced = match payer {
            Payer::OldCopy => {
                cx.catalog.copies(name).find(|&it| Some(cx.catalog.namespace_of(it)) == job.room.stands_in_for)
            }
            Payer::Tenant | Payer::Extras => job.room.replaces(cx.catalog, parts.evictions, name),
        };
        // The key may hold a later object by now.
        let replaced = replaced.filter(|&slot| cx.catalog.record(slot).object == copy.object);
        let (proposed, place) = ordered.hold.propose();
        let rack_of = |disk| cx.catalog.namespace(disk).mounted.rack_id();
        let source = ordered.sources.first().and_then(|&disk| cx.catalog.namespace_number(disk));
        if source.is_some_and(|source| rack_of(source).is_far(rack_of(home))) {
            metrics::counter!("kvkeep_master_cross_rack_bytes_total", "by" => "copy").increment(place.footprint());
        }
        let (object, namespace, entry) = (copy.object, place.namespace, cx.out.open_entry());
        let made = match job.reason {
            Reason::Defragment => ObjectCommand::MoveCopy { name, object, place },
            _ => ObjectCommand::AddCopy { name, object, place },
        };
        Command::Object(made).append_to(entry);
        // In the same entry, so that no failover parts them.
        if payer == Payer::Extras {
            Command::Object(ObjectCommand::SetExtra { name, object, namespace, on: true }).append_to(entry);
        }
        job.stage = Stage::InLog(proposed);
        self.jobs.begin(name, job);
        // With nothing in between, so that the tenant is never seen to hold both. It is void if the new copy is refused.
        if let Some(slot) = replaced {
            propose_drop(cx, slot, Cause::MovedTo(namespace));
        } else if let Some(slot) =
            draining_copy(cx.catalog, name, home).filter(|_| has_its_hosts(cx.catalog, name, home))
        {
            probe::reached("master: dropped a surplus copy");
            propose_drop(cx, slot, Cause::Surplus);
            if payer == Payer::Extras {
                self.extras.renew(name);
            }
        }
    }

    /// A copy that is in the log goes with its object, if that is about to be evicted. It would be left behind a gap.
    pub fn follow_victims(&self, cx: &mut Context, evictions: &Evictions) {
        let (catalog, is_broken) = (cx.catalog, probe::broken(Guard::NewCopiesFollowVictims));
        for name in evictions.unproposed().take_while(|_| self.jobs.len() > 0 && !is_broken) {
            if let Some(CopyJob { stage: Stage::InLog(_), room, copy, .. }) = self.jobs.get(name)
                && catalog.copies(name).all(|slot| evictions.is_victim(slot))
                && let Some(home) = catalog.get_namespace(room.home)
            {
                let (namespace, copies) = (home.mounted.id, vec![CopyName { name, copy: *copy }]);
                cx.out.propose(&Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Evicted, copies }));
            }
        }
    }

    /// The log's verdict on a copy.
    pub fn stored(&mut self, cx: &mut Context, parts: &mut Parts, verdict: &Verdict) {
        let name = verdict.name;
        let Some(CopyJob { stage: Stage::InLog(proposed), reason, queue, room, is_check_due, .. }) =
            self.jobs.end(name)
        else {
            unreachable!("a copy is kept until its verdict")
        };
        parts.namespaces.settle(proposed, verdict);
        parts.evictions.refund(room.charge);
        if !verdict.accepted {
            let is_needed = self.give_up(cx.now, name, reason, is_check_due);
            return self.not_made(cx.now, name, is_needed.then_some(queue), cannot_fetch(None));
        }
        probe::reached("master: made a further copy");
        cx.out.totals.copied += 1;
        if cx.catalog.holder(name).is_some_and(|it| it.is_pinned() && cx.catalog.has_unasked_copies(it)) {
            parts.placement.count_reserve_again();
        }
        self.kept.made(cx.now, name);
        room.debt.into_iter().for_each(|debt| parts.placement.owe(parts.evictions, debt));
        match reason {
            Reason::Rebalance => self.rebalancing.moved(),
            Reason::Read(source) | Reason::Cover { disk: source, .. } => self.extras.go_on(source),
            _ => {}
        }
        match reason.rules().payer {
            Payer::Tenant => self.failure.iter_mut().for_each(|failure| failure.since = cx.now),
            Payer::OldCopy => {}
            Payer::Extras => {
                parts.evictions.made_extra(room.home);
                // Its disk may have begun to drain, and been scanned, since the order.
                if !is_check_due && draining_copy(cx.catalog, name, room.home).is_none() {
                    return;
                }
            }
        }
        self.unchecked.push_front(name);
    }

    /// Ends a job that has been ordered. Gives its queue, if the object needed that copy.
    fn end_in_vain(&mut self, now: Time, parts: &mut Parts, name: Name) -> Option<Queue> {
        let job = self.jobs.end(name)?;
        let Stage::Ordered(ordered) = job.stage else { unreachable!("only the log ends a copy that is in it") };
        parts.namespaces.cancel(ordered.hold);
        parts.evictions.refund(job.room.charge);
        self.give_up(now, name, job.reason, job.is_check_due).then_some(job.queue)
    }

    /// Says whether the object needed that copy.
    fn give_up(&mut self, now: Time, name: Name, reason: Reason, is_check_due: bool) -> bool {
        let payer = reason.rules().payer;
        match reason {
            Reason::Rebalance => self.rebalancing.rest(now),
            Reason::ToNode => self.kept.move_again(now, name),
            _ if payer == Payer::Extras => {}
            _ => self.kept.was_not_repaired(now, name),
        }
        if payer == Payer::OldCopy || payer == Payer::Extras && is_check_due {
            self.check(name);
        }
        payer == Payer::Tenant
    }

    fn not_made(&mut self, now: Time, name: Name, needed_in: Option<Queue>, why: String) {
        if let Some(queue) = needed_in {
            self.try_again_later(name, queue);
            self.failed(now, why);
            self.hostless.clear();
            self.is_retry_early = true;
        }
    }
}

/// Whether the object is in service on as many hosts as it asked for, once it has a copy on `new`. The log counts only copies.
fn has_its_hosts(catalog: &Catalog, name: Name, new: NamespaceNumber) -> bool {
    let homes = catalog.copies(name).filter(|&slot| catalog.is_in_service(slot)).map(|slot| catalog.namespace_of(slot));
    catalog.holder(name).is_some_and(|record| count_hosts(catalog, homes.chain([new])) >= record.copies_asked())
}

/// One in the rack of `near`, if there is one. Any other may still give the object a rack.
fn draining_copy(catalog: &Catalog, name: Name, near: NamespaceNumber) -> Option<Slot> {
    let draining = catalog.copies(name).filter(|&slot| disk_of(catalog, slot).draining);
    draining.min_by_key(|&slot| disk_of(catalog, slot).rack() != catalog.namespace(near).mounted.rack())
}
