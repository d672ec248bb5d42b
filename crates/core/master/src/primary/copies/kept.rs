//! A keep is confirmed once its object has the copies that it asked for, and one of them is on a node.
//!
//! Its client is told to ask again only while those are being made, or one is on a silent lent disk. If they
//! can't be, the object is kept as it is, and that is tried again when the disks change.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Name, Slot};
use kvkeep_eviction::WriteBudget;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::Time;

use super::{
    CHECKS_PER_FLUSH, Copies, LONGEST_STANDSTILL, MAX_UNCHECKED, Parts, Queue, RETRY_GAP, Reason,
    found::{Found, disk_of},
    gate::{NotAdmitted, is_kept},
};
use crate::context::Context;

const CONCURRENT_MOVES: usize = 16;
/// A move that no client waits for begins only while fewer than this many are under way.
const CONCURRENT_UNHURRIED: usize = 2;
/// Each is looked at every round. Further ones are confirmed as they are.
const MAX_WANTED: usize = 1 << 16;
/// How long keeps wait with no sign of progress. It takes a second to notice that a node has stopped, and most calls have five.
const PATIENCE: Duration = Duration::from_secs(3);
/// A move that fails is likely to go to another node the next time.
const MOST_TRIES: u8 = 8;

#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) enum Lack {
    Copy,
    /// A lent disk leaves with its worker.
    Node,
}

impl Lack {
    pub fn of(catalog: &Catalog, copies: &[Slot]) -> Option<Self> {
        if present(catalog, copies).count() < catalog.record(*copies.first()?).copies_asked() {
            return Some(Self::Copy);
        }
        let is_lent = |&slot: &Slot| disk_of(catalog, slot).owner.is_some();
        // A node's hidden copy is for repair to make again.
        let lack = if copies.iter().all(is_lent) { Self::Node } else { Self::Copy };
        present(catalog, copies).all(|slot| is_lent(&slot)).then_some(lack)
    }
}

fn present(catalog: &Catalog, copies: &[Slot]) -> impl Iterator<Item = Slot> {
    copies.iter().copied().filter(|&slot| !disk_of(catalog, slot).is_dormant() && catalog.absence(slot).is_none())
}

/// Whether the object needs the copy of a silent lender, which has probably left. That is known by the end of its lease.
pub(in crate::primary) fn awaits_lender(catalog: &Catalog, namespaces: &Namespaces, copies: &[Slot]) -> bool {
    let is_in_doubt =
        |&slot: &Slot| disk_of(catalog, slot).owner.is_some() && namespaces[catalog.namespace_of(slot)].silent;
    present(catalog, copies).any(|slot| is_in_doubt(&slot))
        && present(catalog, copies).filter(|slot| !is_in_doubt(slot)).count() < catalog.record(copies[0]).copies_asked()
}

struct Wanted {
    /// When it was asked for, or last failed.
    since: Time,
    has_failed: bool,
    lack: Lack,
    tries: u8,
    /// No client waits for its move, which has not begun.
    is_unhurried: bool,
    /// Its place in a write budget. A move that no client waits for stands last, once it has had its share.
    standing: f64,
}

#[derive(Default)]
pub(in crate::primary) struct KeptCopies {
    wanted: BTreeMap<Name, Wanted>,
    unchecked: Vec<Name>,
    unmoved: VecDeque<Name>,
    unhurried: VecDeque<Name>,
    /// Moves that found no room. They are tried again next round.
    postponed: Vec<Name>,
    /// Kept already, and found only on lent disks.
    stranded: VecDeque<Name>,
    stranded_names: BTreeSet<Name>,
    last_progress: Time,
}

impl KeptCopies {
    pub fn want(&mut self, now: Time, name: Name, lack: Lack) {
        self.wanted.entry(name).and_modify(|it| it.standing = 0.0);
        if self.hurry(name) {
            self.wanted.entry(name).and_modify(|it| it.since = now);
            self.unmoved.push_back(name);
        } else if !self.has(name) && self.wanted.len() < MAX_WANTED {
            self.wanted.insert(
                name,
                Wanted { since: now, has_failed: false, lack, tries: 1, is_unhurried: false, standing: 0.0 },
            );
            match lack {
                Lack::Copy => self.unchecked.push(name),
                Lack::Node => self.unmoved.push_back(name),
            }
        }
    }

    /// No client waits for the move that has just been wanted.
    pub fn put_last(&mut self, name: Name) {
        if self.unmoved.pop_back_if(|last| *last == name).is_some() {
            self.wanted.entry(name).and_modify(|it| (it.is_unhurried, it.standing) = (true, WriteBudget::BACKGROUND));
            self.unhurried.push_back(name);
        }
    }

    /// A move that failed while no client waited for it is no answer to one that asks now.
    pub fn forget_unasked_failure(&mut self, name: Name) {
        if self.wanted.get(&name).is_some_and(|it| it.has_failed && it.standing == WriteBudget::BACKGROUND) {
            self.wanted.remove(&name);
        }
    }

    pub(super) fn standing(&self, name: Name) -> f64 {
        self.wanted.get(&name).map_or(0.0, |it| it.standing)
    }

    /// Says whether it was unhurried.
    fn hurry(&mut self, name: Name) -> bool {
        self.wanted.get_mut(&name).is_some_and(|it| std::mem::take(&mut it.is_unhurried))
    }

    fn next_move(&mut self, under_way: usize) -> Option<Name> {
        while self.unmoved.is_empty() && under_way < CONCURRENT_UNHURRIED {
            let name = self.unhurried.pop_front()?;
            if self.hurry(name) {
                return Some(name);
            }
        }
        self.unmoved.pop_front()
    }

    /// A check has found that the object has all of its copies.
    pub(super) fn consider(&mut self, catalog: &Catalog, name: Name, found: &Found) {
        // Each move that fails is followed by a check, which must not start it again.
        let is_stranded = !found.is_on_a_node && is_kept(catalog, name) && !self.has(name);
        if is_stranded && self.stranded.len() < MAX_UNCHECKED && self.stranded_names.insert(name) {
            self.stranded.push_back(name);
        }
    }

    /// A few of those that still lack a node.
    pub fn take_stranded(&mut self, catalog: &Catalog) -> Vec<Name> {
        let count = if self.unhurried.is_empty() { self.stranded.len().min(CHECKS_PER_FLUSH) } else { 0 };
        let lacks_node = |&name: &Name| {
            !self.wanted.contains_key(&name)
                && is_kept(catalog, name)
                && Lack::of(catalog, &Vec::from_iter(catalog.copies(name))) == Some(Lack::Node)
        };
        self.stranded.drain(..count).inspect(|name| _ = self.stranded_names.remove(name)).filter(lacks_node).collect()
    }

    /// Whether its copy is wanted, or has lately failed.
    pub fn has(&self, name: Name) -> bool {
        self.wanted.contains_key(&name)
    }

    pub fn is_wanted(&self, name: Name) -> bool {
        self.wanted.get(&name).is_some_and(|it| !it.has_failed)
    }

    pub fn holds_up(&self, now: Time, name: Name) -> bool {
        self.wanted.get(&name).is_some_and(|it| !it.has_failed && now < it.since.max(self.last_progress) + PATIENCE)
    }

    pub(super) fn progressed(&mut self, now: Time, name: Name) {
        if self.is_wanted(name) {
            self.last_progress = now;
        }
    }

    pub(super) fn made(&mut self, now: Time, name: Name) {
        self.progressed(now, name);
        self.wanted.remove(&name);
    }

    pub(super) fn failed(&mut self, now: Time, name: Name) {
        if let Some(wanted) = self.wanted.get_mut(&name).filter(|it| !it.has_failed) {
            (wanted.since, wanted.has_failed) = (now, true);
        }
    }

    pub(super) fn move_again(&mut self, now: Time, name: Name) {
        if let Some(wanted) = self.wanted.get_mut(&name).filter(|it| !it.has_failed) {
            wanted.has_failed =
                wanted.tries == MOST_TRIES || now >= wanted.since.max(self.last_progress) + LONGEST_STANDSTILL;
            (wanted.since, wanted.tries) = (now, wanted.tries + 1);
            self.unmoved.push_front(name);
        }
    }

    /// Its repair waits for a write budget, which always refills. It is tried again when its client asks again.
    pub(super) fn ask_again(&mut self, now: Time, name: Name) {
        if self.wanted.get(&name).is_some_and(|it| it.lack == Lack::Copy) {
            self.made(now, name);
        }
    }

    /// Whether its keep goes on waiting for disks that are away. A save with `keep` waits for a node that restarts, too.
    pub(super) fn awaits_disks(&mut self, cx: &Context, name: Name) -> bool {
        let waits = self.wanted.get(&name).is_some_and(|it| !it.has_failed && cx.now < it.since + cx.config.lease);
        if waits {
            self.last_progress = cx.now;
        }
        waits
    }

    /// A check of the object has started no copy, or that has failed.
    pub(super) fn was_not_repaired(&mut self, now: Time, name: Name) {
        if self.wanted.get(&name).is_some_and(|it| it.lack == Lack::Copy) {
            self.failed(now, name);
        }
    }

    pub(super) fn review(&mut self, now: Time) {
        self.wanted.retain(|_, it| match it.has_failed {
            true => now < it.since + RETRY_GAP,
            false => now < it.since.max(self.last_progress) + LONGEST_STANDSTILL,
        });
        self.postponed.drain(..).rev().for_each(|name| self.unmoved.push_front(name));
    }
}

impl Copies {
    /// Puts the kept objects that lack a copy first in line, and starts some of the moves.
    pub(super) fn serve_keeps(&mut self, cx: &mut Context, parts: &mut Parts) {
        self.kept.unchecked.drain(..).rev().for_each(|name| self.unchecked.push_front(name));
        for _ in 0..CHECKS_PER_FLUSH.min(self.kept.unmoved.len() + self.kept.unhurried.len()) {
            let under_way = self.jobs.count(Queue::ToNodes) + self.kept.postponed.len();
            let Some(name) = (under_way < CONCURRENT_MOVES).then(|| self.kept.next_move(under_way)).flatten() else {
                break;
            };
            if !self.kept.is_wanted(name) {
                continue;
            }
            let found = Found::of(cx.catalog, parts.namespaces, name);
            let leaving = parts.evictions.original(cx, found.readable.iter().copied()).filter(|_| !found.is_on_a_node);
            if found.readable.is_empty() || !is_kept(cx.catalog, name) {
                // Its keep is over, or else is not confirmed meanwhile, and will ask again.
                self.kept.wanted.remove(&name);
                continue;
            }
            match leaving.map(|slot| self.relocate(cx, parts, slot, found, Reason::ToNode)) {
                Some(Ok(())) if self.is_being_copied(name) => {}
                Some(Err(NotAdmitted::DisksAreAway)) if self.kept.awaits_disks(cx, name) => {
                    self.kept.postponed.push(name);
                }
                // A budget always refills.
                Some(Err(NotAdmitted::OverBudget)) => {
                    self.kept.progressed(cx.now, name);
                    self.kept.postponed.push(name);
                }
                Some(Err(NotAdmitted::RoomIsComing)) => self.kept.postponed.push(name),
                _ => self.kept.failed(cx.now, name),
            }
        }
    }
}
