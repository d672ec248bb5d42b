//! The oracle's account of times to live, purges, drains, takeovers, needless eviction and lost history.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{
    Catalog, Cause, ClockCommand, Command, DiskCommand, Name, ObjectCommand, TenantCommand, TenantNumber,
    WitnessCommand,
};
use kvkeep_protocol::{ExtentGeneration, MountGeneration, NamespaceId, ObjectId, TenantId, key_spaces::KeySpaceTag};

use super::{Moment, Oracle, Promise, Value};

/// The longest fault, and then an election and the remounts after it.
const UPSET_LASTS: Duration = Duration::from_secs(5);
/// Free space that no burst of puts under way can use up.
const ROOM_TO_SPARE: u64 = 4 << 20;
/// How long after a put its evictions may take effect: the policy may lag, and the log may wait for a majority.
const EVICTION_LAG: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Upkeep {
    /// The disks that each object's writer asked to avoid.
    pub avoided: BTreeSet<(ObjectId, NamespaceId)>,
    /// Until then a fault may explain a takeover or an eviction.
    upset_until: Duration,
    had_quota: bool,
    had_drain: bool,
    /// When the last put ended, or will at the latest.
    puts_until: Duration,
    /// More than one wall clock has been wrong.
    distrusts_clocks: bool,
    /// The start of each value that each purge must erase.
    purged: BTreeMap<ExtentGeneration, BTreeSet<u64>>,
    /// An operator has been told that these are empty.
    drained: BTreeSet<NamespaceId>,
    /// An operator has asked for these to be forgotten.
    unwanted: BTreeSet<NamespaceId>,
    /// The log may have forked, so it is not followed until there is a new cluster.
    is_history_lost: bool,
}

impl Upkeep {
    /// Clocks that have jumped stay wrong.
    pub(super) fn start_over(self) -> Self {
        Self { distrusts_clocks: self.distrusts_clocks, ..Self::default() }
    }
}

impl Oracle {
    pub fn upset(&mut self, lease: Duration) {
        self.upkeep.upset_until = self.now + UPSET_LASTS + lease;
    }

    pub fn was_damaged(&self, namespace: NamespaceId) -> bool {
        self.disks.get(&namespace).is_some_and(|disk| disk.damaged != Moment::default())
    }

    pub fn was_adopted(&self, namespace: NamespaceId, mount: MountGeneration, copy: ExtentGeneration) -> bool {
        self.disks.get(&namespace).is_some_and(|disk| disk.adopted.contains(&(mount, copy)))
    }

    pub(super) fn is_calm(&self) -> bool {
        self.now > self.upkeep.upset_until
    }

    pub(super) fn has_room_to_spare(&self, tenant: TenantNumber) -> bool {
        let may_be_over_quota = self.upkeep.had_quota && self.catalog.tenant(tenant).id == 0.into();
        let mut in_service =
            self.catalog.namespaces().map(|(_, it)| it).filter(|it| it.mounted.is_confirmed() && !it.mounted.draining);
        self.is_calm()
            && !may_be_over_quota
            && in_service.any(|it| it.mounted.disk.geometry.data.length - it.usage.bytes > ROOM_TO_SPARE)
    }

    pub fn putting_for(&mut self, timeout: Duration) {
        self.upkeep.puts_until = self.upkeep.puts_until.max(self.now + timeout);
    }

    /// Whether a put, an operator or a copy that is gone for good may be in need of room. Reads and reboots never are.
    pub(super) fn may_need_room(&self) -> bool {
        let Upkeep { had_quota, had_drain, puts_until, ref unwanted, .. } = self.upkeep;
        self.now <= puts_until + EVICTION_LAG
            || had_quota
            || had_drain
            || !unwanted.is_empty()
            || self.disks.values().any(|disk| disk.damaged != Moment::default())
    }

    /// Whether time may have jumped, or an operator may have made a bound on pins shrink.
    pub(super) fn may_end_pins(&self) -> bool {
        let Upkeep { had_quota, had_drain, distrusts_clocks, ref unwanted, .. } = self.upkeep;
        distrusts_clocks || had_quota || had_drain || !unwanted.is_empty() || self.is_blind()
    }

    pub(super) fn before(&mut self, command: &Command) {
        match *command {
            Command::Witness(WitnessCommand::Retire) => self.check_retirement(),
            Command::Witness(WitnessCommand::Seat(ref panel)) => self.note_seats(panel),
            Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Forgotten, ref copies }) => {
                self.check_forgetting(namespace, copies)
            }
            Command::Witness(WitnessCommand::Called { through, outcome }) => self.check_called(through, outcome),
            Command::Object(ObjectCommand::Save(ref save)) => {
                self.check_racks_of(save);
                self.check_save_has_witnesses();
                self.putting_for(Duration::ZERO);
            }
            Command::Disk(DiskCommand::Adopt { namespace, mount, ref copy }) => {
                self.disks.entry(namespace).or_default().adopted.insert((mount, copy.generation));
            }
            Command::Disk(DiskCommand::Drain { .. }) => self.upkeep.had_drain = true,
            _ => {}
        }
        let &Command::Disk(DiskCommand::Mount { namespace, instance, replaces, ref disk, .. }) = command else {
            return;
        };
        self.note_displaced(namespace, &disk.address);
        let old = self.catalog.namespace_number(namespace).map(|number| &self.catalog.namespace(number).mounted);
        // The last clone is killed before the next starts at its address, and may have been the holder.
        let takes_over = old.is_some_and(|old| {
            old.yields_to(instance, replaces) && old.disk.address != disk.address && old.is_confirmed()
        });
        self.require(!takes_over || !self.is_calm(), Promise::NoLoss, || {
            format!("a copy took {namespace} from its holder")
        });
    }

    pub(super) fn after(&mut self, command: &Command) {
        match *command {
            Command::Clock(ClockCommand::Clock(unix_s)) => {
                let is_over =
                    |oracle: &Self, name| oracle.catalog.holder(name).is_some_and(|it| it.terms().expired(unix_s));
                let expired = self.tenures.keys().filter(|&&name| is_over(self, name));
                let mut objects = expired.filter_map(|&name| Some(self.catalog.holder(name)?.object));
                let early = objects.find(|&object| !self.expires(object));
                self.require(early.is_none() || self.upkeep.distrusts_clocks, Promise::NoLoss, || {
                    format!("{early:?} expired early")
                });
                self.end_tenures(is_over);
            }
            // The clock jumped between its grant and its commit.
            Command::Object(ObjectCommand::Save(ref save)) if save.terms.expired(self.catalog.clock_unix_s()) => {
                self.after(&Command::Clock(ClockCommand::Clock(self.catalog.clock_unix_s())));
            }
            Command::Tenant(TenantCommand::Purge { tenant, below }) => self.purged(tenant, None, below),
            Command::Tenant(TenantCommand::PurgeKeySpace { tenant, tag, below }) => {
                self.purged(tenant, Some(tag), below)
            }
            Command::Tenant(TenantCommand::SetQuota { .. }) => self.upkeep.had_quota = true,
            Command::Disk(DiskCommand::Drain { namespace, on: false }) => _ = self.upkeep.drained.remove(&namespace),
            Command::Disk(DiskCommand::Forget { namespace, .. }) => {
                // No run is as long as the retention.
                self.require(self.upkeep.unwanted.contains(&namespace), Promise::NoLoss, || {
                    format!("{namespace} was forgotten, and no operator asked for that")
                });
                self.upkeep.drained.remove(&namespace);
                self.note_forgotten(namespace);
                let is_kept =
                    |catalog: &Catalog, slot| !catalog.namespace(catalog.namespace_of(slot)).mounted.forgetting;
                self.end_tenures(|Self { catalog, .. }, name| !catalog.copies(name).any(|slot| is_kept(catalog, slot)));
            }
            _ => {}
        }
    }

    /// It goes by the key space that each put was given, and not by the objects' ids.
    fn purged(&mut self, tenant: TenantId, tag: Option<KeySpaceTag>, below: ExtentGeneration) {
        let covers = |value: &Value| value.name.tenant == tenant && (tag.is_none() || value.key_space == tag);
        self.end_tenures(|oracle, name| {
            oracle.tenures[&name].last().is_some_and(|it| covers(&oracle.runs[&it.object][0]))
        });
        let stored = self.values().filter(|(_, value)| covers(value) && value.stored.get());
        let starts = stored.flat_map(|(object, value)| {
            self.sealed.starts(value.name, object).chain(value.bytes.first_chunk().copied().map(u64::from_le_bytes))
        });
        self.upkeep.purged.insert(below, starts.collect());
    }

    fn end_tenures(&mut self, ends: impl Fn(&Self, Name) -> bool) {
        let now = self.moment();
        let point = (!self.is_blind()).then(|| (self.catalog.epoch(), self.catalog.mark().position));
        for name in self.tenures.keys().copied().filter(|&name| ends(self, name)).collect::<Vec<_>>() {
            for tenure in self.tenures.entry(name).or_default().iter_mut().filter(|tenure| tenure.until.is_none()) {
                tenure.until = Some(now);
                tenure.ended_at = point;
            }
        }
    }

    pub(super) fn expires(&self, object: ObjectId) -> bool {
        self.runs[&object][0].is_brief
    }

    /// A node says that it has erased this disk. One that was restored or miswritten may hold anything.
    pub fn erased(&mut self, namespace: NamespaceId, below: ExtentGeneration, image: &[u8]) {
        let is_sound = self.disks.get(&namespace).is_none_or(|disk| disk.damaged == Moment::default() && !disk.cloned);
        let Some(starts) = self.upkeep.purged.get(&below).filter(|_| is_sound) else { return };
        // A body begins within a header's length of a block.
        let mut heads = image.chunks(4096).flat_map(|block| block[..block.len().min(128)].array_windows());
        let is_clean = !heads.any(|word| starts.contains(&u64::from_le_bytes(*word)));
        self.require(is_clean, Promise::Erased, || format!("{namespace} still holds purged bytes"));
    }

    /// Call when the faults are long over.
    pub fn check_upkeep_finished(&mut self, open: &BTreeSet<NamespaceId>) {
        let (now, catalog) = (self.moment(), &self.catalog);
        let mounts = catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| open.contains(&it.id));
        let unerased = { mounts }.find(|mounted| mounted.erased_below < catalog.last_purge(mounted)).map(|it| it.id);
        let unexpired = self.tenures.keys().filter_map(|&name| self.throughout(name, now)).find(|&it| self.expires(it));
        self.require(unerased.is_none() && unexpired.is_none(), Promise::Erased, || {
            format!("{unerased:?} was never erased, or {unexpired:?} never expired")
        });
    }

    pub fn distrust_clocks(&mut self) {
        self.upkeep.distrusts_clocks = true;
    }

    pub fn may_forget(&mut self, namespace: NamespaceId) {
        self.upkeep.unwanted.insert(namespace);
    }

    pub fn drained(&mut self, namespace: NamespaceId) {
        self.upkeep.drained.insert(namespace);
    }

    pub(super) fn check_not_drained(&mut self, namespace: NamespaceId) {
        let holds = !self.upkeep.drained.contains(&namespace);
        self.require(holds, Promise::NoLoss, || format!("a copy was saved on {namespace} after it was called empty"));
    }

    pub fn is_blind(&self) -> bool {
        self.upkeep.is_history_lost
    }

    /// From now on every earlier object may miss, and none may hit.
    pub fn lose_history(&mut self) {
        self.upkeep.is_history_lost = true;
        self.end_tenures(|_, _| true);
        self.copies.values_mut().flatten().for_each(|(_, kept)| *kept = false);
        self.disks.values_mut().for_each(|disk| (disk.extents, disk.reports) = Default::default());
        self.homes.clear();
        self.log.clear();
        let Upkeep { unwanted, distrusts_clocks, .. } = std::mem::take(&mut self.upkeep);
        self.upkeep = Upkeep {
            is_history_lost: true,
            upset_until: Duration::MAX,
            had_quota: true,
            distrusts_clocks,
            unwanted,
            ..Upkeep::default()
        };
    }
}
