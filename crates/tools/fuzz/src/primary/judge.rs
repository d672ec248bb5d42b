//! Follows the log and all that the primary sends, and panics at an overlap or at an effect that nobody had the right to.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{
    Catalog, Cause, Change, Command, DiskCommand, Name, NamespaceNumber, ObjectCommand, Removal, Save, TenantCommand,
    WitnessCommand,
};
use kvkeep_protocol::{
    KeyDigest, NamespaceId, ObjectId, Principal, RequestId, TenantId, Time,
    admin::AdminRequest,
    control::{FromMaster, ToMaster},
    data::Grant,
    mount::{NodeMessage, NodeOrder},
    objects::{Found, Keep, Kept, Reply, Request, Reserved},
};

use super::{LIAR, RETENTION};

pub struct Judge {
    /// The log, applied a second time.
    pub catalog: Catalog,
    pub now: Time,
    /// The nodes have more room than the run can use, on as many hosts as any put needs.
    pub has_room: bool,
    /// Honest commits that came within their reservations, and have yet to reach the log.
    pub commits_due: BTreeSet<ObjectId>,
    /// Disks that a node has lied about, and that it had the right to speak for.
    pub tampered: BTreeSet<NamespaceId>,
    /// The master has restarted, and the log has not said since that the nodes' witnesses know.
    is_untold: bool,
    /// The disks that have answered a fence since then, and not been mounted again or expired.
    fenced: BTreeSet<NamespaceId>,
    pub counts: Counts,
    applied: u64,
    removes: BTreeSet<(Name, ObjectId)>,
    with_quota: BTreeSet<TenantId>,
    unwanted: BTreeSet<NamespaceId>,
    dormant_since: BTreeMap<NamespaceId, Time>,
    /// With the keys of its blocks.
    saved: BTreeMap<(TenantId, ObjectId), Vec<KeyDigest>>,
    /// Each key's object, going only by the saves that the log took and the ends that it told of.
    values: BTreeMap<Name, ObjectId>,
    /// Requests to keep, each with when it was made.
    keeps: BTreeMap<(TenantId, RequestId), (Time, Keep)>,
    kept_until: BTreeMap<Name, Time>,
    /// When each key last lost a value, other than by eviction.
    ended_at: BTreeMap<Name, Time>,
    /// The keys whose last value was evicted.
    evicted: BTreeSet<Name>,
    /// When each key last had a value evicted, whatever became of it since.
    evicted_at: BTreeMap<Name, Time>,
    /// The objects that the present entry has evicted for no cause of their own, each with its parent, which must go too.
    followers: Vec<(Name, Name)>,
}

/// How often each thing happened, to show that a run gets somewhere.
pub type Counts = BTreeMap<&'static str, u64>;

impl Judge {
    pub fn new(has_room: bool) -> Self {
        Self {
            catalog: Catalog::new(0),
            now: Time::default(),
            has_room,
            commits_due: BTreeSet::new(),
            tampered: BTreeSet::new(),
            is_untold: false,
            fenced: BTreeSet::new(),
            counts: Counts::new(),
            applied: 0,
            removes: BTreeSet::new(),
            with_quota: BTreeSet::new(),
            unwanted: BTreeSet::new(),
            dormant_since: BTreeMap::new(),
            saved: BTreeMap::new(),
            values: BTreeMap::new(),
            keeps: BTreeMap::new(),
            kept_until: BTreeMap::new(),
            ended_at: BTreeMap::new(),
            evicted: BTreeSet::new(),
            evicted_at: BTreeMap::new(),
            followers: Vec::new(),
        }
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn restarted(&mut self) {
        self.is_untold = true;
        self.fenced.clear();
        self.commits_due.clear();
    }

    /// Whether the log has evicted this block within a minute, and does not hold it now. A put that follows it is ended at its commit.
    pub fn is_gap(&self, block: Name) -> bool {
        self.evicted_at.get(&block).is_some_and(|&at| (self.now - at).as_secs() < 60)
            && self.catalog.holder(block).is_none()
    }

    pub fn answered_fence(&mut self, disk: NamespaceId) {
        self.fenced.insert(disk);
    }

    /// Whether puts may wait for witnesses, since too few of them have heard of the restart. Ask it of a primary at rest.
    pub fn may_await_witnesses(&self) -> bool {
        self.is_untold && self.short_panels(|disk| self.fenced.contains(&disk)).next().is_some()
    }

    /// The seats of each of the nodes' panels of which under half count.
    pub fn short_panels(&self, counts: impl Fn(NamespaceId) -> bool) -> impl Iterator<Item = &BTreeSet<NamespaceId>> {
        self.catalog.doubts().panels().filter(move |panel| !panel.can_witness(&counts)).map(|panel| &panel.disks)
    }

    /// Notes what a message entitles the primary to do.
    pub fn asked(&mut self, sender: &Principal, message: &ToMaster) {
        match (sender, message) {
            (&Principal::Tenant(tenant), &ToMaster::Request(_, Request::Remove { key, object: Some(object) })) => {
                self.removes.insert((Name { tenant, key }, object));
            }
            (Principal::Tenant(_), ToMaster::Request(_, Request::Reserve(reserve))) => {
                self.has_room &= reserve.copies <= 2
            }
            // A client that can't reach the empty disks may evict on the others.
            (Principal::Tenant(_), ToMaster::Request(_, Request::Unreachable(_))) => self.has_room = false,
            (
                Principal::Operator,
                &ToMaster::Admin(_, AdminRequest::Forget(disk) | AdminRequest::ForgetAnd(disk, _)),
            ) => _ = self.unwanted.insert(disk),
            (Principal::Operator, &ToMaster::Admin(_, AdminRequest::SetQuota { tenant, .. })) => {
                self.with_quota.insert(tenant);
            }
            _ => {}
        }
    }

    /// Any node may mount a node's disk, since disks move between machines. Its other lies must count only for its own.
    pub fn node_lies(&mut self, message: &ToMaster) {
        if let ToMaster::Node(disk, NodeMessage::Mount(_)) = message {
            self.tampered.insert(*disk);
            self.has_room = false;
        }
    }

    pub fn applied(&mut self, index: u64, entry: &[u8]) {
        // A restarted master applies its log again.
        if index <= self.applied {
            return;
        }
        self.applied = index;
        for command in Command::decode_entry(entry).expect("the master has read it") {
            self.before(&command);
            let must_accept = matches!(&command, Command::Object(ObjectCommand::Save(save)) if self.is_current(save));
            let (short_of_reserve, mut changes) = (self.disks_short_of_reserve(), Vec::new());
            self.catalog.apply(index, &command, &mut changes);
            for change in &changes {
                match change {
                    Change::Stored(verdict) if verdict.accepted => self.stored(&command),
                    Change::Stored(_) => assert!(!must_accept, "an overlap: {command:?}"),
                    &Change::BlockEnded { name, object } => {
                        assert!(self.may_end(name, object, &command), "{name:?} ended without cause: {command:?}");
                        assert_eq!(self.values.remove(&name), Some(object));
                        self.ended_at.insert(name, self.now);
                        self.count("a block's end within its run");
                    }
                    Change::Removed(removal) => self.removed(removal, &command, &short_of_reserve),
                    _ => {}
                }
            }
            self.kept_until.retain(|&name, until| self.now < *until && self.catalog.live_holder(name).is_some());
        }
        for (name, parent) in self.followers.drain(..) {
            assert!(self.evicted.contains(&parent), "{name:?} was evicted without cause, and {parent:?} was not");
        }
        for &name in self.kept_until.keys() {
            assert!(self.catalog.holder(name).is_some_and(|it| it.is_pinned()), "{name:?} is kept, and has no pin");
        }
    }

    fn stored(&mut self, command: &Command) {
        let Command::Object(ObjectCommand::Save(save)) = command else { return };
        self.saved.insert((save.tenant, save.identity.object), save.keys().to_vec());
        for name in save.keys().iter().map(|&key| Name { tenant: save.tenant, key }) {
            assert_eq!(self.values.insert(name, save.identity.object), None, "{name:?} has two values");
            self.evicted.remove(&name);
        }
        save.run_keys.first().into_iter().for_each(|_| self.count("a run of several blocks"));
    }

    pub fn asked_to_keep(&mut self, tenant: TenantId, id: RequestId, keep: &Keep) {
        self.keeps.insert((tenant, id), (self.now, keep.clone()));
    }

    fn kept(&mut self, tenant: TenantId, id: RequestId, answers: &[(Kept, u32)]) {
        let Some((asked_at, keep)) = self.keeps.remove(&(tenant, id)) else { return };
        let each = answers.iter().flat_map(|&(answer, count)| std::iter::repeat_n(answer, count as usize));
        for (&key, _) in keep.keys.iter().zip(each).filter(|&(_, answer)| answer == Kept::Yes) {
            // The answer is read only after the rest of its entry, which may have ended the value.
            if self.catalog.holder(Name { tenant, key }).is_some_and(|record| record.is_pinned())
                || !self.has_ended(Name { tenant, key })
            {
                let until = self.kept_until.entry(Name { tenant, key }).or_default();
                *until = (asked_at + Duration::from_secs(keep.seconds.into())).max(*until);
                assert!(self.values.contains_key(&Name { tenant, key }), "{key:?} is kept, and not stored");
                self.count("a kept block");
            }
        }
    }

    fn has_ended(&self, name: Name) -> bool {
        self.ended_at.get(&name) == Some(&self.now)
    }

    fn may_end(&self, name: Name, object: ObjectId, command: &Command) -> bool {
        let replaces = |save: &Save| save.tenant == name.tenant && save.keys().contains(&name.key);
        matches!(command, Command::Object(ObjectCommand::Save(save)) if replaces(save))
            || self.removes.contains(&(name, object))
    }

    /// A sole master answers a lookup at once, from all that it has applied.
    pub fn looked_up(&mut self, tenant: TenantId, mut keys: &[KeyDigest], answers: &[Found]) {
        for found in answers {
            let (asked, Found::Hit(stored)) = (keys.split_off(..found.keys()), found) else { continue };
            let asked = asked.expect("a hit is for keys that were asked for");
            assert!(
                asked.iter().all(|&key| self.values.get(&Name { tenant, key }) == Some(&stored.object)),
                "{found:?}"
            );
            // A liar may use an object id twice.
            assert!(tenant == LIAR || self.saved[&(tenant, stored.object)][stored.first.into()..].starts_with(asked));
            asked.get(1).into_iter().for_each(|_| self.count("a hit on several blocks"));
        }
    }

    fn before(&mut self, command: &Command) {
        match *command {
            Command::Object(ObjectCommand::Save(ref save)) => {
                self.commits_due.remove(&save.identity.object);
                self.count(if save.tenant == LIAR { "a liar's save" } else { "an honest save" });
            }
            Command::Disk(DiskCommand::Mount { namespace, .. }) => _ = self.fenced.remove(&namespace),
            Command::Witness(WitnessCommand::DoubtWitnessed) => self.is_untold = false,
            Command::Object(ObjectCommand::AddCopy { .. }) => self.count("a further copy"),
            Command::Tenant(TenantCommand::Purge { .. }) => self.count("a purge"),
            Command::Disk(DiskCommand::Expire { namespace, .. }) => {
                self.fenced.remove(&namespace);
                self.dormant_since.insert(namespace, self.now);
                self.count("an expiry");
            }
            Command::Disk(DiskCommand::Forget { namespace, .. }) => {
                // The log counts whole seconds.
                let is_over = |&since| self.now - since + Duration::from_secs(1) >= RETENTION;
                let has_run_out = self.dormant_since.get(&namespace).is_some_and(is_over);
                assert!(has_run_out || self.unwanted.contains(&namespace), "{namespace} was forgotten");
                self.count(if has_run_out { "a retention's end" } else { "a forgetting" });
            }
            _ => {}
        }
    }

    /// Whether only an overlap could make the log refuse it.
    fn is_current(&self, save: &Save) -> bool {
        let catalog = &self.catalog;
        let mut holders = save.keys().iter().filter_map(|&key| catalog.holder(Name { tenant: save.tenant, key }));
        let is_name_taken = catalog.holder(save.name()).is_some() || save.keys().contains(&save.name().key);
        let purged_below = catalog.tenant_number(save.tenant).map(|tenant| catalog.tenant(tenant).purged_below);
        holders.all(|record| save.replaces.contains(&record.object))
            && (save.run_keys.is_empty() || !is_name_taken)
            && save.places.iter().all(|place| {
                let disk = catalog.namespace_number(place.namespace).map(|disk| &catalog.namespace(disk).mounted);
                disk.is_some_and(|disk| disk.mount == place.mount && disk.is_confirmed())
                    && place.generation.epoch() == catalog.epoch()
                    && Some(place.generation) >= purged_below
            })
    }

    /// Only two disks are large, so a small one must have room for what either keeps beside the other, in up to half of it.
    /// Call it before the command is applied.
    fn disks_short_of_reserve(&self) -> Vec<NamespaceNumber> {
        let disks = self.catalog.namespaces().map(|(_, disk)| disk.usage.pinned_by_copies);
        let held: u64 = disks.flat_map(|by_copies| by_copies.into_iter().skip(1)).map(|it| it.bytes).sum();
        let short = self.catalog.namespaces().filter(|(_, disk)| {
            let size = disk.mounted.disk.geometry.data.length;
            disk.usage.bytes + held.min(size / 2) > size
        });
        short.map(|(number, _)| number).collect()
    }

    fn removed(&mut self, removal: &Removal, command: &Command, short_of_reserve: &[NamespaceNumber]) {
        let &Removal { ref record, cause, survivor, .. } = removal;
        let name = Name { tenant: self.catalog.tenant(record.tenant).id, key: record.key };
        let disk = self.catalog.get_namespace(removal.namespace).map(|disk| &disk.mounted);
        let is_tampered = disk.is_some_and(|disk| self.tampered.contains(&disk.id));
        let is_justified = match cause {
            Cause::Removed => {
                let may_end = |&key: &KeyDigest| self.may_end(Name { key, ..name }, record.object, command);
                self.catalog.is_dead(record) || may_end(&name.key) || removal.blocks().iter().all(may_end)
            }
            Cause::Evicted => {
                // The eviction of one copy takes the others, and one of those may be on a lent disk.
                let may_be_lent = record.terms().copies > 1 || disk.is_none_or(|disk| disk.owner.is_some());
                !self.has_room
                    || survivor.is_some()
                    || may_be_lent
                    || short_of_reserve.contains(&removal.namespace)
                    || self.with_quota.contains(&name.tenant)
                    || self.catalog.doubts().is_lost_for(name.tenant)
            }
            // A liar commits what it never wrote, and may shrink the disk that it lends.
            Cause::Lost(_) | Cause::Damaged | Cause::Corrupt => is_tampered || name.tenant == LIAR,
            Cause::Surplus | Cause::SurplusV1 | Cause::SurplusV3 | Cause::MovedTo(_) => survivor.is_some(),
            Cause::Forgotten => true,
        };
        let parent = record.parent().filter(|_| cause == Cause::Evicted && !is_justified);
        self.followers.extend(parent.map(|key| (name, Name { key, ..name })));
        assert!(is_justified || parent.is_some(), "{name:?} lost a copy without cause: {command:?}");
        for &key in removal.blocks() {
            let block = Name { key, ..name };
            self.values.remove(&block);
            self.evicted.extend((cause == Cause::Evicted).then_some(block));
            self.evicted_at.extend((cause == Cause::Evicted).then_some((block, self.now)));
            if cause == Cause::Evicted && !self.catalog.doubts().is_lost_for(name.tenant) {
                assert!(
                    self.kept_until.get(&block).is_none_or(|&it| it <= self.now),
                    "{block:?} was kept, and is evicted"
                );
            } else {
                self.ended_at.insert(block, self.now);
            }
        }
        if cause == Cause::Evicted {
            self.count("an eviction");
        }
    }

    pub fn sent(&mut self, to: &Principal, message: &FromMaster) {
        match (to, message) {
            (&Principal::Tenant(tenant), FromMaster::Reply(id, Reply::Kept(answers))) => {
                self.kept(tenant, *id, answers)
            }
            (&Principal::Tenant(tenant), FromMaster::Reply(_, Reply::Reserved(answers))) => {
                for answer in answers {
                    if let Reserved::Granted(grants) = answer {
                        grants.iter().for_each(|grant| self.granted(tenant, grant));
                    }
                }
            }
            (&Principal::Tenant(tenant), FromMaster::Reply(_, Reply::Found(answers))) => {
                for answer in answers {
                    if let Found::Hit(stored) = answer {
                        assert!(self.saved.contains_key(&(tenant, stored.object)), "{tenant} found another's object");
                        self.count("a hit");
                    }
                }
            }
            (Principal::Node, FromMaster::Node(_, NodeOrder::Copy { tenant, grant, .. })) => {
                self.granted(*tenant, grant)
            }
            (&Principal::Tenant(lender), FromMaster::Node(_, NodeOrder::Copy { tenant, grant, .. })) => {
                assert_eq!(lender, *tenant, "a lender was sent another tenant's object");
                self.granted(lender, grant);
            }
            (_, FromMaster::Node(id, NodeOrder::Fence { mount, .. })) => {
                let disk = self.catalog.namespace_number(*id).map(|disk| &self.catalog.namespace(disk).mounted);
                let holder = disk
                    .filter(|disk| disk.mount == *mount)
                    .map(|disk| disk.owner.map_or(Principal::Node, Principal::Tenant));
                assert!(holder.is_none_or(|holder| holder == *to), "{to:?} was given the key to {id}");
            }
            (Principal::Tenant(_) | Principal::Node, FromMaster::Admin(_, answer)) => {
                assert!(matches!(answer, kvkeep_protocol::admin::AdminReply::Refused(_)), "{to:?} got {answer:?}");
            }
            _ => {}
        }
    }

    fn granted(&self, tenant: TenantId, grant: &Grant) {
        let Some(number) = self.catalog.namespace_number(grant.namespace) else { return };
        let records = self.catalog.freeze(number);
        if records.mounted.mount != grant.mount {
            return;
        }
        assert!(records.mounted.owner.is_none_or(|owner| owner == tenant), "{tenant} was granted another's disk");
        for &extent in &grant.extents {
            assert!(extent.fits(records.mounted.disk.geometry.data), "{grant:?} is out of bounds");
            assert!(records.extents().all(|(_, taken)| !taken.overlaps(extent)), "{grant:?} overlaps a record");
        }
    }
}
