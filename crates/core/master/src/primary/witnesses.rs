//! Answers that say an object is gone wait here, until nodes have stored a mark of the log as it was then.
//!
//! If the masters later lose that history, those nodes tell them so: see `roll_call`. A put that replaces nothing does
//! not wait, because its grant took a mark to the node that it wrote to.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use kvkeep_catalog::Catalog;
use kvkeep_namespace::{Namespace, Namespaces};
use kvkeep_protocol::{
    Address, NamespaceId, TenantId, Time,
    admin::AdminReply,
    mount::{Health, Mark, NodeOrder},
    objects::{Committed, Removed, Reply},
    probe::{self, Guard},
};

use super::ROUND;
use crate::context::{Caller, Context};

/// With fewer nodes up, all of those.
const WITNESSES: usize = 3;
/// About a second of the fleet's peak. Further answers are given as unwitnessed.
const MAX_HELD: usize = 1 << 16;

pub(super) enum Answer {
    Removed(Removed),
    Committed(Vec<Committed>),
    Purged,
}

struct Held {
    caller: Caller,
    answer: Answer,
    /// How far the log had been applied.
    position: u64,
    since: Time,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    held: VecDeque<Held>,
    /// The latest position that witnesses have been asked for.
    asked: Option<u64>,
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The position in this epoch that each disk has stored.
    stored: BTreeMap<NamespaceId, u64>,
    queues: BTreeMap<TenantId, Queue>,
    held: usize,
    /// Some answer may have become due, or a witness may have to be asked.
    changed: bool,
}

/// One disk of a node that is up, and the position that it has stored.
struct Witness<'a> {
    disk: &'a Namespace,
    stored: Option<u64>,
}

impl Witnesses {
    pub fn hold(&mut self, cx: &mut Context, tenant: TenantId, caller: Caller, answer: Answer) {
        if probe::broken(Guard::Witnesses) {
            return answer.give(cx, caller);
        }
        if self.held >= MAX_HELD {
            return answer.give_unwitnessed(cx, caller);
        }
        let held = Held { caller, answer, position: cx.catalog.mark().position, since: cx.now };
        self.queues.entry(tenant).or_default().held.push_back(held);
        self.held += 1;
        self.changed = true;
    }

    pub fn witnessed(&mut self, catalog: &Catalog, disk: NamespaceId, mark: Mark) {
        if mark.is_same_epoch(catalog.mark()) {
            self.stored.insert(disk, mark.position);
            self.changed = true;
        }
    }

    /// The disk is gone, or has been mounted again and may be an older copy.
    pub fn forget(&mut self, disk: NamespaceId) {
        self.stored.remove(&disk);
    }

    /// Call once a round. A witness may be slow or gone, so answers that have waited a whole round ask every node.
    pub fn review(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        self.changed = true;
        for (&tenant, queue) in &self.queues {
            let Some(oldest) = queue.held.front().filter(|oldest| cx.now - oldest.since >= ROUND) else { continue };
            let witnesses = choose(cx.catalog, namespaces, &self.stored, tenant);
            ask(cx, witnesses.iter().filter(|witness| witness.stored < Some(oldest.position)));
        }
    }

    pub fn flush(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        if !mem::take(&mut self.changed) {
            return;
        }
        for (&tenant, queue) in &mut self.queues {
            let witnesses = choose(cx.catalog, namespaces, &self.stored, tenant);
            let before = queue.held.len();
            queue.advance(cx, &witnesses[..witnesses.len().min(WITNESSES)]);
            self.held -= before - queue.held.len();
        }
        self.queues.retain(|_, queue| !queue.held.is_empty());
    }

    pub fn operators(&self) -> impl Iterator<Item = Caller> {
        let all = self.queues.values().flat_map(|queue| &queue.held);
        all.filter(|held| matches!(held.answer, Answer::Purged)).map(|held| held.caller)
    }
}

impl Queue {
    /// Gives the answers that all these have witnessed, and asks them about the rest.
    fn advance(&mut self, cx: &mut Context, witnesses: &[Witness]) {
        let Some(least) = witnesses.last() else {
            probe::reached("master: no witness was up");
            return self.held.drain(..).for_each(|held| held.answer.give_unwitnessed(cx, held.caller));
        };
        while let Some(held) = self.held.pop_front_if(|held| Some(held.position) <= least.stored) {
            held.answer.give(cx, held.caller);
        }
        let newest = self.held.back().map(|held| held.position);
        if self.asked < newest {
            self.asked = newest;
            ask(cx, witnesses.iter().filter(|witness| witness.stored < newest));
        }
    }
}

/// One disk of each node that is up, those that have stored the most first. So the quickest are asked again.
/// With no node up, the disks that the tenant lends stand in.
fn choose<'a>(
    catalog: &'a Catalog,
    namespaces: &'a Namespaces,
    stored: &BTreeMap<NamespaceId, u64>,
    tenant: TenantId,
) -> Vec<Witness<'a>> {
    let of_owner = |owner| {
        let mut by_node: BTreeMap<&Address, Witness> = BTreeMap::new();
        for (number, disk) in namespaces.iter() {
            let mounted = &catalog.namespace(number).mounted;
            let can_write = matches!(disk.health, Health::Good | Health::Behind);
            if mounted.owner != owner || disk.silent || !can_write {
                continue;
            }
            let witness = Witness { disk, stored: stored.get(&disk.id).copied() };
            if by_node.get(&mounted.disk.address).is_none_or(|other| other.rank() < witness.rank()) {
                by_node.insert(&mounted.disk.address, witness);
            }
        }
        Vec::from_iter(by_node.into_values())
    };
    let mut witnesses = of_owner(None);
    if witnesses.is_empty() {
        witnesses = of_owner(Some(tenant));
    }
    witnesses.sort_by_key(|witness| std::cmp::Reverse(witness.stored));
    witnesses
}

impl Witness<'_> {
    /// Which of one node's disks is the better to ask.
    fn rank(&self) -> impl Ord + use<> {
        (self.disk.health == Health::Good, self.disk.link.is_some(), self.stored)
    }
}

fn ask<'a>(cx: &mut Context, witnesses: impl Iterator<Item = &'a Witness<'a>>) {
    for Witness { disk, .. } in witnesses {
        // One that has yet to mount on this primary is asked in a later round.
        if let Some(link) = disk.link {
            cx.out.order(link, disk.id, NodeOrder::Witness(cx.catalog.mark()));
        }
    }
}

impl Answer {
    pub fn give(self, cx: &mut Context, caller: Caller) {
        match self {
            Self::Removed(removed) => cx.out.reply(caller, Reply::Removed(removed)),
            Self::Committed(verdicts) => cx.out.reply(caller, Reply::Committed(verdicts)),
            Self::Purged => cx.out.answer(caller, AdminReply::Done),
        }
    }

    fn give_unwitnessed(self, cx: &mut Context, caller: Caller) {
        match self {
            Self::Removed(_) => cx.out.reply(caller, Reply::Removed(Removed::Unwitnessed)),
            Self::Committed(verdicts) => {
                let withhold = |verdict| if verdict == Committed::Saved { Committed::Unwitnessed } else { verdict };
                cx.out.reply(caller, Reply::Committed(verdicts.into_iter().map(withhold).collect()));
            }
            Self::Purged => cx.out.answer(caller, AdminReply::Busy("no node is up to witness the purge".into())),
        }
    }
}
