//! The state machine. It checks each command again, and trusts nothing that the primary checked.

use kvkeep_protocol::{
    Epoch, Extent, ExtentGeneration, Few, Identity, InstanceId, MountGeneration, NamespaceId, ObjectId, TenantId,
    mount::{Disk, Mark},
    probe::{self, Guard},
};

use crate::{
    Absence, Allocation, Catalog, Cause, ClockLeads, Command, CopyName, Doubts, MAX_TENANTS, Mounted, Name, Namespace,
    NamespaceNumber, Panel, PolicyHint, Record, Save, Slot, Taken, Tenant, TenantNumber, Usage, command::well_formed,
    history::RECOVERY, reinstate::lie_apart_within,
};

/// A recovery skips this many epochs, so that nodes which saw the lost ones accept the next.
const RECOVERY_LEAP: u32 = 1024;

/// What a command did, in the order that it happened.
#[derive(Debug)]
pub enum Change {
    Promoted {
        nonce: u64,
    },
    /// A mount was accepted under a new generation.
    Mounted(NamespaceNumber),
    Reported(Confirmed),
    /// The namespace has become dormant, or is being forgotten.
    Hidden(NamespaceNumber),
    /// The namespace is gone, and its number free.
    Forgotten(NamespaceNumber, NamespaceId),
    /// A further copy of an object has no hint of its own.
    Inserted {
        slot: Slot,
        hint: Option<PolicyHint>,
    },
    Removed(Removal),
    /// A stored copy was pinned, perhaps not for the first time.
    Pinned(Slot),
    /// A copy of this key has become absent, or is back.
    AbsenceSet(Name),
    /// A `Save`, `AddCopy` or `MoveCopy` has been decided.
    Stored(Verdict),
    Barrier(u64),
}

/// A namespace's records, once its report has been merged. Only the catalog makes one, so none of them is missing.
#[derive(Debug)]
#[non_exhaustive]
pub struct Confirmed {
    pub namespace: NamespaceNumber,
    pub records: Taken,
}

/// Whether a put or a further copy has become a record. Only the catalog makes one, so a refusal is proof that its
/// ranges are in no record.
#[derive(Debug)]
#[non_exhaustive]
pub struct Verdict {
    pub name: Name,
    pub object: ObjectId,
    pub accepted: bool,
}

/// A record that was removed. Only the catalog makes one, so it is proof that the range is free.
#[derive(Debug)]
#[non_exhaustive]
pub struct Removal {
    pub slot: Slot,
    pub namespace: NamespaceNumber,
    pub record: Record,
    pub extents: Few<Extent>,
    pub cause: Cause,
    /// A copy of the same object that stays.
    pub heir: Option<Slot>,
}

impl Removal {
    /// Whether an object that should have several copies has lost this one for good, and still has another.
    pub fn bereaves(&self) -> bool {
        let is_for_good = matches!(self.cause, Cause::Lost(_) | Cause::Corrupt | Cause::Forgotten);
        is_for_good && self.heir.is_some() && self.record.copies_asked() > 1
    }

    /// Whether the object's other copies may have become bereft, or ceased to be.
    pub(crate) fn may_flag_others(&self) -> bool {
        self.bereaves() || self.cause == Cause::Evicted && self.record.is_bereft()
    }
}

impl Usage {
    pub(crate) fn add(&mut self, more: &Self) {
        self.records += more.records;
        self.bytes += more.bytes;
        self.uncompressed += more.uncompressed;
        self.extents += more.extents;
        self.expiring += more.expiring;
        self.replicated += more.replicated;
    }

    pub(crate) fn count(&mut self, record: &Record, step: fn(u64, u64) -> u64) {
        self.records = step(self.records, 1);
        self.bytes = step(self.bytes, record.footprint());
        self.uncompressed = step(self.uncompressed, record.size());
        self.extents = step(self.extents, record.extent_count());
        self.expiring = step(self.expiring, (record.terms().expires_unix_s != 0).into());
        self.replicated = step(self.replicated, (record.terms().copies > 1).into());
    }
}

impl Tenant {
    fn count(&mut self, record: &Record, step: fn(u64, u64) -> u64) {
        self.used = step(self.used, record.footprint());
        self.records = step(self.records, 1);
        self.uncompressed = step(self.uncompressed, record.size());
    }
}

impl Catalog {
    /// Applies one command of the log entry at `position`.
    pub fn apply(&mut self, position: u64, command: &Command, changes: &mut Vec<Change>) {
        let previous = std::mem::replace(&mut self.position, position);
        match *command {
            Command::Promote { nonce, at_least } => {
                self.history.begin(Mark {
                    epoch: at_least.max(Epoch(self.epoch().0.saturating_add(1))),
                    position: previous,
                    nonce,
                });
                // The new primary is about to ask what is taken of every disk.
                self.namespaces.iter_mut().flatten().for_each(|namespace| namespace.occupied.share());
                changes.push(Change::Promoted { nonce });
            }
            Command::Mount { namespace, instance, replaces, ref disk, owner } => {
                changes.extend(self.mount(namespace, instance, replaces, disk.clone(), owner).map(Change::Mounted));
            }
            Command::Reported { namespace, mount } => {
                if let Some((number, mounted)) = self.mounted_mut(namespace, Some(mount)) {
                    mounted.reported = true;
                    self.namespace_mut(number).given_up_bytes = 0;
                    self.namespace_mut(number).occupied.share();
                    changes.push(Change::Reported(Confirmed { namespace: number, records: self.taken(number) }));
                }
            }
            Command::Expire { namespace, mount, unix_s } => {
                let mount = Some(mount).filter(|_| !probe::broken(Guard::ExpiryNamesGeneration));
                match self.mounted_mut(namespace, mount) {
                    Some((number, mounted)) => {
                        mounted.dormant_since_unix_s.get_or_insert(unix_s);
                        changes.push(Change::Hidden(number));
                    }
                    None => probe::reached("catalog: an earlier instance's expiry was void"),
                }
            }
            Command::Forget { namespace, mount } | Command::ForgetV4 { namespace, mount } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.begin_forgetting(number, changes);
                    if matches!(command, Command::Forget { .. }) {
                        self.doubts.vacate(namespace);
                    }
                }
            }
            Command::Drain { namespace, on } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.draining = on;
                }
            }
            Command::Save(ref save) => {
                let name = Name { tenant: save.tenant, key: save.identity.key };
                let accepted = self.save(name, save, changes).is_some();
                changes.push(Change::Stored(Verdict { name, object: save.identity.object, accepted }));
            }
            Command::AddCopy { name, object, ref place } | Command::MoveCopy { name, object, ref place } => {
                let is_move = matches!(command, Command::MoveCopy { .. });
                let accepted = self.add_copy(name, object, place, is_move, changes).is_some();
                changes.push(Change::Stored(Verdict { name, object, accepted }));
            }
            Command::Remove { name, object } => self.remove_object(name, object, changes),
            Command::Drop { namespace, cause, ref copies } => {
                let mount = if let Cause::Lost(mount) = cause { Some(mount) } else { None };
                if let Some((number, _)) = self.mounted_mut(namespace, mount) {
                    for &named in copies {
                        self.drop_copy(number, named, cause, changes);
                    }
                }
            }
            Command::SetAbsence { namespace, mount, absence, ref copies } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    copies.iter().for_each(|&named| self.set_absence(number, named, absence, changes));
                }
            }
            Command::YieldRoom { namespace, mount, copy } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.yield_room(number, copy, changes);
                }
            }
            Command::Reinstate { namespace, mount, ref copy } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)).filter(|(_, it)| !it.reported) {
                    self.reinstate(number, copy, changes);
                }
            }
            Command::NameTenant(ref name) => self.name_tenant(name.clone()),
            Command::SetQuota { tenant, bytes } => {
                if let Some(number) = self.enrol(tenant) {
                    self.tenants[usize::from(number.0)].quota = bytes;
                }
            }
            Command::Clock(unix_s) => self.clock_unix_s = self.clock_unix_s.max(unix_s),
            Command::WallClockLead(seconds) => self.clock_leads = ClockLeads::from_whole_seconds(seconds),
            Command::ClockLeads(leads) => self.clock_leads = leads,
            Command::Purge { tenant, below } => {
                if let Some(number) = self.tenant_number(tenant) {
                    self.last_purge = self.last_purge.max(below);
                    self.tenants[usize::from(number.0)].purged_below = self.last_purge;
                    // None of its records is left to doubt.
                    self.doubts.lost.remove(&Some(tenant));
                }
            }
            Command::Erased { namespace, below } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.erased_below = mounted.erased_below.max(below);
                }
            }
            Command::ErasedOnly { namespace, below } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.erased_below = mounted.erased_below.min(below);
                }
            }
            Command::Recover => self.recover(previous, changes),
            Command::Forced { times, at_start, without_loss } => {
                // It belongs to the epoch that the next command begins, so it must not lengthen the last one.
                self.position = previous;
                if times > self.times_forced.replace(times).unwrap_or(at_start).saturating_add(without_loss.into()) {
                    self.recover(previous, changes);
                }
            }
            Command::SetPath { namespace, instance, ref path } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None).filter(|(_, it)| it.instance == instance)
                {
                    mounted.path.clone_from(path);
                }
            }
            Command::Pin { tenant, ref keys } | Command::Used { tenant, chain: ref keys, pin: true } => {
                let slots = Vec::from_iter(keys.iter().flat_map(|&key| self.copies(Name { tenant, key })));
                slots.iter().for_each(|&slot| self.pages.flag(slot, Record::pinned));
                changes.extend(slots.into_iter().map(Change::Pinned));
            }
            Command::Used { .. } | Command::NotReplaced(_) => {}
            Command::Doubt | Command::DoubtV5 => {
                // Like `Forced`, it may stand where a lost command of the last epoch stood.
                self.position = previous;
                self.doubts.awaits_upgrade |= *command == Command::DoubtV5;
                if *command == Command::Doubt { self.doubt() } else { self.doubt_records() }
            }
            Command::Told { owner } => {
                self.doubts.untold.remove(&owner);
                self.doubts.awaits_upgrade = false;
            }
            Command::Upgraded => {
                self.await_holders(|_| true);
                self.doubts.awaits_upgrade = false;
            }
            Command::Aware(ref disks) => self.doubts.unaware.remove(disks),
            Command::Narrow { tenant, below } => self.doubts.narrow(tenant, below, position),
            Command::MarksShown { owner } => self.doubts.calls.retain(|call| call.owner != owner),
            Command::Called { owner, through, outcome } => self.called(owner, through, outcome),
            Command::Seat { owner, ref panel } => self.doubts.seat(owner, panel, position),
            Command::Retire { owner } => self.retire(owner),
            Command::RetireV4 { owner } => self.doubts.retire(owner),
            Command::Witnessed(ref positions) => {
                positions.iter().for_each(|&(tenant, position)| self.doubts.unwitnessed.witnessed(tenant, position));
            }
            Command::HistoryLost { owner, witness } => _ = self.doubts.lost.entry(owner).or_insert(witness),
            Command::Enrol(tenant) => _ = self.enrol(tenant),
            Command::Barrier(token) => changes.push(Change::Barrier(token)),
        }
    }

    pub(crate) fn namespace_mut(&mut self, number: NamespaceNumber) -> &mut Namespace {
        self.namespaces[number.0 as usize].as_mut().expect("the number was just looked up")
    }

    /// The namespace, unless `mount` is given and is not its current generation.
    fn mounted_mut(
        &mut self,
        id: NamespaceId,
        mount: Option<MountGeneration>,
    ) -> Option<(NamespaceNumber, &mut Mounted)> {
        let number = self.namespace_number(id)?;
        let mounted = &mut self.namespace_mut(number).mounted;
        mount.is_none_or(|mount| mount == mounted.mount).then_some((number, mounted))
    }

    fn mount(
        &mut self,
        id: NamespaceId,
        instance: InstanceId,
        replaces: Option<MountGeneration>,
        disk: Disk,
        owner: Option<TenantId>,
    ) -> Option<NamespaceNumber> {
        // No snapshot with such a disk could be read back. Nor may a disk pass for a vacant seat.
        if !disk.geometry.is_valid() || Panel::is_vacant(id) {
            return None;
        }
        let mount = MountGeneration(self.last_mount.0 + 1);
        let fresh = Mounted {
            id,
            mount,
            instance,
            disk,
            owner,
            reported: false,
            dormant_since_unix_s: None,
            draining: false,
            forgetting: false,
            path: String::new(),
            erased_below: ExtentGeneration(0),
        };
        let number = match self.mounted_mut(id, None) {
            Some((number, old)) => {
                if !old.yields_to(instance, replaces) || old.owner != owner {
                    probe::reached("catalog: a mount lost its compare-and-swap");
                    return None;
                }
                *old =
                    Mounted { draining: old.draining, path: old.path.clone(), erased_below: old.erased_below, ..fresh };
                number
            }
            None => self.add_namespace(fresh),
        };
        self.last_mount = mount;
        self.absences.clear(id);
        Some(number)
    }

    pub(crate) fn add_namespace(&mut self, mounted: Mounted) -> NamespaceNumber {
        let at = self.namespaces.iter().position(Option::is_none).unwrap_or_else(|| {
            self.namespaces.push(None);
            self.namespaces.len() - 1
        });
        self.namespace_numbers.insert(mounted.id, NamespaceNumber(at as u32));
        self.namespaces_by_id.insert(mounted.id, NamespaceNumber(at as u32));
        let (usage, given_up_bytes, occupied, list) = Default::default();
        self.namespaces[at] = Some(Namespace { mounted, usage, given_up_bytes, occupied, list });
        NamespaceNumber(at as u32)
    }

    fn recover(&mut self, position: u64, changes: &mut Vec<Change>) {
        probe::reached("catalog: forgot every disk after lost history");
        self.doubts = Doubts::default();
        self.history.begin(Mark {
            epoch: Epoch(self.epoch().0.saturating_add(RECOVERY_LEAP)),
            position,
            nonce: RECOVERY,
        });
        let all = self.namespaces().filter(|_| !probe::broken(Guard::RecoveryForgets));
        for number in all.map(|(number, _)| number).collect::<Vec<_>>() {
            self.begin_forgetting(number, changes);
        }
    }

    fn begin_forgetting(&mut self, number: NamespaceNumber, changes: &mut Vec<Change>) {
        self.doubts.unaware.remove(&[self.namespace(number).mounted.id]);
        let Namespace { mounted, usage, .. } = self.namespace_mut(number);
        mounted.forgetting = true;
        mounted.dormant_since_unix_s.get_or_insert(0);
        if usage.records > 0 {
            changes.push(Change::Hidden(number));
        }
        self.finish_forgetting(number, changes);
    }

    fn finish_forgetting(&mut self, number: NamespaceNumber, changes: &mut Vec<Change>) {
        let empty = |namespace: &mut Namespace| namespace.mounted.forgetting && namespace.usage.records == 0;
        if let Some(namespace) = self.namespaces[number.0 as usize].take_if(empty) {
            self.namespace_numbers.remove(&namespace.mounted.id);
            self.namespaces_by_id.remove(&namespace.mounted.id);
            self.pages.reclaim(namespace.list);
            changes.push(Change::Forgotten(number, namespace.mounted.id));
        }
    }

    pub(crate) fn enrol(&mut self, id: TenantId) -> Option<TenantNumber> {
        if let Some(number) = self.tenant_number(id) {
            return Some(number);
        }
        if self.tenants.len() < MAX_TENANTS {
            self.tenant_numbers.insert(id, TenantNumber(self.tenants.len() as u16));
            self.tenants.push(Tenant { id, ..Tenant::default() });
        }
        self.tenant_number(id)
    }

    pub(crate) fn name_tenant(&mut self, name: String) {
        if let Some(number) = self.tenant_number(TenantId::of(&name)) {
            self.tenants[usize::from(number.0)].name = Some(name);
        }
    }

    /// The namespace, if this grant is of the present epoch and mount, and its range is vacant.
    fn admit(&self, tenant: TenantId, identity: Identity, place: &Allocation) -> Option<NamespaceNumber> {
        let number = self.namespace_number(place.namespace)?;
        let Namespace { mounted, occupied, .. } = self.namespace(number);
        let is_purged = self.tenant_number(tenant).is_some_and(|it| place.generation < self.tenant(it).purged_below);
        if place.generation.epoch() != self.epoch()
            || place.mount != mounted.mount
            || !mounted.is_confirmed()
            || is_purged
        {
            probe::reached("catalog: refused a stale grant");
            return None;
        }
        let sound = well_formed(identity.size, &place.extents)
            && lie_apart_within(&place.extents, mounted.disk.geometry.data)
            && !place.extents.iter().any(|&extent| occupied.overlaps(extent));
        (sound && mounted.owner.is_none_or(|owner| owner == tenant)).then_some(number)
    }

    fn save(&mut self, name: Name, save: &Save, changes: &mut Vec<Change>) -> Option<()> {
        let held = self.holder(name).map(|record| record.object);
        if save.places.is_empty() || held.is_some() && held != save.replaces || !self.unaware_holders(name).is_empty() {
            return None;
        }
        for (at, place) in save.places.iter().enumerate() {
            let is_second = save.places[..at].iter().any(|earlier| earlier.namespace == place.namespace);
            self.admit(save.tenant, save.identity, place)
                .filter(|_| !is_second && place.footprint() == save.footprint())?;
        }
        let tenant = self.enrol(save.tenant)?;
        if let Some(replaced) = held {
            probe::reached("catalog: a put replaced a hidden object");
            self.remove_object(name, replaced, changes);
        }
        self.objects += 1;
        self.doubts.saved(name);
        for place in &save.places {
            let home = self.namespace_number(place.namespace).expect("it was admitted");
            let slot =
                self.occupy(home, Record::new(tenant, save.identity, place.generation, save.terms), &place.extents);
            changes.push(Change::Inserted { slot, hint: Some(save.hint) });
        }
        Some(())
    }

    fn add_copy(
        &mut self,
        name: Name,
        object: ObjectId,
        place: &Allocation,
        is_move: bool,
        changes: &mut Vec<Change>,
    ) -> Option<()> {
        let mut record = self.live_holder(name).filter(|record| record.object == object)?.with_reinstated(false);
        // The new copy would pass for a record from after the doubt.
        if self.copies(name).any(|slot| self.is_in_doubt(slot)) {
            return None;
        }
        let home = self.admit(name.tenant, record.identity(), place)?;
        // A disk holds one copy of an object. The new one may take the place of one that can't be read, or is being
        // moved. One that the file lacks stays beside it, for the file that has it, unless it has no room.
        let is_here = |&slot: &Slot| self.namespace_of(slot) == home && self.absence(slot) != Some(Absence::Lacking);
        let earlier = self.copies(name).find(|slot| is_here(slot) || self.record(*slot).has_no_room());
        if place.footprint() != record.footprint() && !record.has_no_room()
            || earlier.is_some_and(|slot| self.absence(slot).is_none()) != is_move
        {
            return None;
        }
        record.generation = place.generation;
        let slot = self.occupy(home, record, &place.extents);
        changes.push(Change::Inserted { slot, hint: None });
        if let Some(earlier) = earlier {
            self.remove(earlier, Cause::Surplus, Some(slot), changes);
        }
        self.count_extra(&{ *self.record(slot) });
        Some(())
    }

    pub(crate) fn occupy(&mut self, home: NamespaceNumber, record: Record, extents: &[Extent]) -> Slot {
        let occupied = &mut self.namespace_mut(home).occupied;
        extents.iter().for_each(|&extent| occupied.add(extent));
        let slot = self.store(home, record, extents);
        self.index.insert(self.hash(record.tenant, record.key), slot);
        slot
    }

    /// Stores and counts a record. The caller indexes it and marks its range.
    fn store(&mut self, home: NamespaceNumber, record: Record, extents: &[Extent]) -> Slot {
        let namespace = self.namespaces[home.0 as usize].as_mut().expect("the number was just looked up");
        let slot = self.pages.insert(&mut namespace.list, home, record, extents);
        let record = self.pages.record(slot);
        namespace.usage.count(record, |sum, more| sum + more);
        namespace.given_up_bytes = 0;
        self.tenants[usize::from(record.tenant.0)].count(record, |sum, more| sum + more);
        self.records += 1;
        slot
    }

    fn remove_object(&mut self, name: Name, object: ObjectId, changes: &mut Vec<Change>) {
        let slots: Vec<_> = self.copies(name).filter(|&slot| self.record(slot).object == object).collect();
        self.objects -= u64::from(!slots.is_empty());
        for slot in slots {
            self.remove(slot, Cause::Removed, None, changes);
        }
    }

    fn drop_copy(&mut self, home: NamespaceNumber, target: CopyName, cause: Cause, changes: &mut Vec<Change>) {
        let (mut named, mut heir, mut survivors) = (None, None, 0);
        for slot in self.copies(target.name) {
            if self.namespace_of(slot) == home && self.record(slot).copy_id() == target.copy {
                named = Some(slot);
            } else {
                let mounted = &self.namespace(self.namespace_of(slot)).mounted;
                survivors += u8::from(cause == Cause::SurplusV1 || mounted.is_in_service());
                heir = heir.or(Some(slot));
            }
        }
        let needed = |&slot: &Slot| match cause {
            Cause::Surplus => !self.is_surplus(slot, |_| true),
            Cause::MovedTo(disk) => !self.copies(target.name).any(|other| {
                other != slot
                    && self.namespace(self.namespace_of(other)).mounted.id == disk
                    && self.absence(other).is_none()
            }),
            Cause::SurplusV1 | Cause::SurplusV3 => usize::from(survivors) < self.record(slot).copies_asked(),
            _ => false,
        };
        if let Some(slot) = named.filter(|slot| !needed(slot)) {
            self.objects -= u64::from(heir.is_none());
            self.remove(slot, cause, heir, changes);
        }
    }

    pub(crate) fn remove(&mut self, slot: Slot, cause: Cause, heir: Option<Slot>, changes: &mut Vec<Change>) {
        let (record, home) = (*self.record(slot), self.namespace_of(slot));
        let is_early = self.is_early(slot);
        let extents: Few<_> = self.extents(slot).collect();
        self.index.remove(self.hash(record.tenant, record.key), slot);
        let namespace = self.namespaces[home.0 as usize].as_mut().expect("a record's namespace exists");
        self.pages.remove(&mut namespace.list, slot);
        self.absences.set(namespace.mounted.id, record.generation, None);
        if namespace.list.is_sparse() {
            self.sparse.insert(home);
        }
        extents.iter().for_each(|&extent| namespace.occupied.subtract(extent));
        namespace.usage.count(&record, |sum, less| sum - less);
        if cause == Cause::Evicted || namespace.mounted.is_dormant() {
            namespace.given_up_bytes = namespace.given_up_bytes.saturating_add(record.footprint());
        }
        let name = Name { tenant: self.tenants[usize::from(record.tenant.0)].id, key: record.key };
        if !namespace.mounted.forgetting {
            self.doubts.copy_ended(name, &namespace.mounted);
        }
        self.tenants[usize::from(record.tenant.0)].count(&record, |sum, less| sum - less);
        self.records -= 1;
        if heir.is_none() {
            self.doubts.emptied(name, is_early, self.position);
        }
        if self.has_extra_copies(&record) {
            self.count_extra(&record);
        }
        self.evicted = self.evicted.saturating_add((cause == Cause::Evicted).into());
        let removal = Removal { slot, namespace: home, record, extents, cause, heir };
        if removal.may_flag_others() {
            let others = Vec::from_iter(self.copies_in(record.tenant, record.key));
            if removal.bereaves() {
                others.into_iter().for_each(|other| self.pages.flag(other, Record::bereft));
            } else if others.len() + 1 == record.copies_asked() {
                // The loss had been made good, and only this eviction leaves it short.
                others.into_iter().for_each(|other| self.pages.flag(other, Record::not_bereft));
            }
        }
        changes.push(Change::Removed(removal));
        self.finish_forgetting(home, changes);
    }
}
