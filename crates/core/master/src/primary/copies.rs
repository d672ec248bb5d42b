//! Keeping the right number of copies. One rule serves repair, draining and hot objects: an object should have as many
//! copies as were asked for, or as its heat calls for, on disks that are neither dormant nor draining.
//!
//! A copy is dropped only while enough others are readable, and the state machine checks that again.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kvkeep_catalog::{Cause, Command, Doomed, Name, NamespaceNumber, Place, Slot};
use kvkeep_namespace::Visibility;
use kvkeep_protocol::{
    ObjectId, Time,
    data::Grant,
    mount::{CopyId, NodeOrder},
    objects::CopyAt,
    probe,
};

use super::{
    Primary,
    placement::{Need, Unplaced},
};
use crate::turn::Turn;

const CONCURRENT_COPIES: usize = 32;
const COPY_DEADLINE: Duration = Duration::from_secs(30);
const CHECKS_PER_FLUSH: usize = 256;
/// Past this, a key waits for the next audit.
const MAX_UNCHECKED: usize = 1 << 20;
const AUDIT_GAP: Duration = Duration::from_millis(500);

struct Copying {
    object: ObjectId,
    home: NamespaceNumber,
    place: Place,
    deadline: Time,
    proposed: bool,
}

pub(super) struct Copies {
    under_way: BTreeMap<Name, Copying>,
    unchecked: VecDeque<Name>,
    /// Found no room. Checked again next round.
    postponed: Vec<Name>,
    audit_due: bool,
    last_audit: Time,
}

impl Copies {
    pub fn new(now: Time) -> Self {
        Self {
            under_way: BTreeMap::new(),
            unchecked: VecDeque::new(),
            postponed: Vec::new(),
            audit_due: true,
            last_audit: now,
        }
    }

    pub fn check(&mut self, name: Name) {
        if self.unchecked.len() < MAX_UNCHECKED { self.unchecked.push_back(name) } else { self.audit_due = true }
    }

    pub fn check_first(&mut self, name: Name) {
        self.unchecked.push_front(name);
    }

    pub fn audit_soon(&mut self) {
        self.audit_due = true;
    }

    pub fn is_idle(&self) -> bool {
        self.unchecked.is_empty()
    }
}

impl Primary {
    pub(super) fn review_copies(&mut self, turn: &mut Turn) {
        let over = |copying: &Copying| {
            copying.deadline <= turn.now || self.namespaces.get(copying.home).is_none_or(|home| home.silent)
        };
        let failed: Vec<_> =
            self.copies.under_way.extract_if(.., |_, copying| !copying.proposed && over(copying)).collect();
        for (name, copying) in failed {
            self.namespaces.end_hold(copying.home, &copying.place, copying.object, false);
            self.copies.check(name);
        }
        self.copies.unchecked.extend(self.copies.postponed.drain(..));
        self.take_temperatures(turn);
        if self.copies.audit_due
            && self.copies.is_idle()
            && turn.now - self.copies.last_audit >= AUDIT_GAP
            && self.sweeps.audit(turn.catalog)
        {
            (self.copies.audit_due, self.copies.last_audit) = (false, turn.now);
        }
    }

    pub(super) fn settle_copies(&mut self, turn: &mut Turn) {
        for _ in 0..CHECKS_PER_FLUSH {
            if self.copies.under_way.len() + self.copies.postponed.len() >= CONCURRENT_COPIES || turn.out.is_backed_up()
            {
                break;
            }
            let Some(name) = self.copies.unchecked.pop_front() else { break };
            self.settle(turn, name);
        }
    }

    fn settle(&mut self, turn: &mut Turn, name: Name) {
        let catalog = turn.catalog;
        let Some(record) = catalog.holder(name).filter(|_| !self.copies.under_way.contains_key(&name)) else { return };
        let desired = self.heat.copies_wanted(name).max(record.terms().copies.into());
        let (mut lasting, mut sources, mut readable) = (Vec::new(), Vec::new(), Vec::new());
        for slot in catalog.copies(name) {
            let home = catalog.namespace_of(slot);
            let mounted = &catalog.namespace(home).mounted;
            if !mounted.is_dormant() && !mounted.draining {
                lasting.push(home);
            }
            if let Visibility::Visible(serving) = self.namespaces[home].visibility() {
                sources.push(serving.locate(mounted, catalog.record(slot)));
                readable.push(slot);
            }
        }
        if lasting.len() >= desired {
            readable.sort_by_key(|&slot| self.strain.is_strained(catalog.namespace_of(slot)));
            drop_surplus(turn, name, &readable, desired);
        } else if !sources.is_empty() && !catalog.is_dead(record) {
            self.start_copy(turn, name, &lasting, sources);
        }
    }

    fn start_copy(&mut self, turn: &mut Turn, name: Name, beside: &[NamespaceNumber], sources: Vec<CopyAt>) {
        let (tenant, record) = (name.tenant, turn.catalog.holder(name).expect("it has sources"));
        let need = Need { tenant, bytes: record.footprint(), beside, avoid: &[], own_disk: None, preferred: None };
        let home = match self.choose(turn, &need) {
            Ok(home) => home,
            Err(Unplaced::Later) => return self.copies.postponed.push(name),
            Err(Unplaced::Never(_)) => return,
        };
        let Some(link) = self.namespaces[home].link else { return };
        let identity = record.identity();
        let (place, key) = self.hold(turn.catalog, home, record.footprint());
        let Place { namespace, mount, generation, ref extents } = place;
        let address = turn.catalog.namespace(home).mounted.disk.address.clone();
        let mut grant =
            Grant { namespace, address, mount, generation, extents: extents.to_vec(), seal: [0; 16], priority: 0 };
        grant.seal = key.seal(tenant, &identity, &grant);
        turn.out.order(link, namespace, NodeOrder::Copy { tenant, identity, sources, grant });
        self.copies.under_way.insert(
            name,
            Copying { object: identity.object, home, place, deadline: turn.now + COPY_DEADLINE, proposed: false },
        );
    }

    pub(super) fn copied(&mut self, turn: &mut Turn, home: NamespaceNumber, name: Name, copy: CopyId, durable: bool) {
        let Some(copying) = self.copies.under_way.get_mut(&name) else { return };
        let ours = CopyId { generation: copying.place.generation, object: copying.object };
        if copying.proposed || copying.home != home || ours != copy {
            return;
        }
        if durable {
            copying.proposed = true;
            turn.out.propose(&Command::AddCopy { name, object: copy.object, place: copying.place.clone() });
        } else {
            self.copy_stored(turn, name, false);
        }
    }

    pub(super) fn copy_stored(&mut self, turn: &mut Turn, name: Name, accepted: bool) {
        let copying = self.copies.under_way.remove(&name).expect("a copy stays under way until its verdict");
        self.namespaces.end_hold(copying.home, &copying.place, copying.object, accepted);
        if accepted {
            probe::reached("master: made a further copy");
            turn.out.totals.copied += 1;
            self.copies.check_first(name);
        } else {
            self.copies.audit_soon();
        }
    }
}

/// Keeps `desired` readable copies on different hosts, and drops the other readable ones.
fn drop_surplus(turn: &mut Turn, name: Name, readable: &[Slot], desired: usize) {
    let catalog = turn.catalog;
    let mounted = |slot| &catalog.namespace(catalog.namespace_of(slot)).mounted;
    let (mut kept, mut surplus) = (Vec::new(), Vec::new());
    for &slot in readable {
        if kept.len() < desired && !mounted(slot).draining && !kept.contains(&&mounted(slot).disk.host) {
            kept.push(&mounted(slot).disk.host);
        } else {
            surplus.push(slot);
        }
    }
    for slot in surplus.into_iter().filter(|_| kept.len() == desired) {
        probe::reached("master: dropped a surplus copy");
        let copies = vec![Doomed { name, copy: catalog.record(slot).copy_id() }];
        turn.out.propose(&Command::Drop { namespace: mounted(slot).id, cause: Cause::Surplus, copies });
    }
}
