//! Sees everything, and judges it against the promises.
//!
//! An entry takes effect when any master first applies it. From those entries the oracle keeps its own account of what
//! each key held when, and of what lies where on each disk. Every answer must fit some moment of its call.
//! Keys and their values are accounted for block by block, and copies object by object.
//!
//! Every record that goes must have a cause. An eviction has none if no put, drain, quota or damage is behind it, or if
//! some disk has room to spare and no fault has just struck. Once the masters have gone back in time, any key may miss.
//! A value that a client knows to be gone may then return only if the masters have heard some of its witnesses, and
//! each of those has gone back in time too.

mod extras;
mod fork;
mod generations;
mod heirs;
mod hosts;
mod keeps;
mod pins;
mod privacy;
mod racks;
mod renewals;
mod subtrees;
mod surplus;
mod tree;
mod upkeep;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    rc::Rc,
    time::Duration,
};

use kvkeep_catalog::{
    Absence, Catalog, Cause, Change, Command, CopyName, DiskCommand, Name, ObjectCommand, Removal, Slot,
};
use kvkeep_client_core::Location;
use kvkeep_protocol::{
    Blocks, Extent, ExtentGeneration, Generations, Level, MountGeneration, NamespaceId, ObjectId,
    data::{Grant, Write},
    key_spaces::KeySpaceTag,
    mount::CopyId,
    probe,
};
use rand::RngCore;
use twox_hash::XxHash3_64;

/// The first seven are the product's promises, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    RightBytes,
    NoOverlap,
    Quarantine,
    OwnBytes,
    ReportReplaces,
    NoLoss,
    OneHistory,
    /// Extent generations only rise, and a node that has answered a fence admits no earlier grant.
    Fenced,
    /// Service returns once the faults stop.
    Recovery,
    NoCrash,
    /// A purge leaves none of the tenant's bytes on a disk, and a time to live ends.
    Erased,
    /// A block is live in at most one run, and is sent and ends without the others of its run.
    Packed,
    /// Pins keep to their bound and end only for a cause, and nothing that is pinned is evicted.
    Pinned,
    /// No block that a client was told is kept, nor any before it, is evicted or released before its time.
    Kept,
    /// Eviction knows each chain, and takes it from its tail.
    Chains,
    /// Copies go to different racks, and the others go on while one is away.
    Racks,
    /// The level rises only on an operator's word, and no server is in service above its own.
    Levels,
    /// A client that encrypts gives out no plaintext, and uses no key and nonce twice.
    Private,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    pub promise: Promise,
    pub at: Duration,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} broken at {:?}: {}", self.promise, self.at, self.detail)
    }
}

/// Orders the things that the oracle has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

/// What one put stores under one key. It may be tried under several object ids, of which at most one may ever be stored.
pub struct Value {
    pub name: Name,
    pub bytes: Rc<Vec<u8>>,
    stored: Cell<bool>,
    /// Its put was answered `SAVED`.
    confirmed: Cell<bool>,
    /// Its time to live ends within the run. No other's does.
    is_brief: bool,
    key_space: Option<KeySpaceTag>,
    /// Its time to live, if its writer lets that be renewed.
    pub renews_for: Cell<Option<Duration>>,
}

impl Value {
    pub fn new(
        name: Name,
        size: u64,
        is_brief: bool,
        key_space: Option<KeySpaceTag>,
        rng: &mut impl RngCore,
    ) -> Rc<Self> {
        let mut bytes = vec![0; size as usize];
        rng.fill_bytes(&mut bytes);
        // Two values in three look like bfloat16 with few exponents, and so compress.
        if !rng.next_u32().is_multiple_of(3) {
            bytes.iter_mut().skip(1).step_by(2).for_each(|high| *high = *high & 0x81 | 0x3e);
        }
        Rc::new(Self {
            name,
            bytes: Rc::new(bytes),
            stored: Cell::new(false),
            confirmed: Cell::new(false),
            is_brief,
            key_space,
            renews_for: Cell::new(None),
        })
    }
}

struct Tenure {
    object: ObjectId,
    from: Moment,
    until: Option<Moment>,
    /// Where in the log it ended, unless that was by a loss of history.
    ended_at: Option<fork::Point>,
    /// The next value took its place in one step.
    was_replaced: bool,
}

#[derive(Default)]
struct DiskAccount {
    /// By offset.
    extents: BTreeMap<u64, (Extent, CopyId)>,
    /// Whatever was written before this may be gone.
    damaged: Moment,
    /// Two files have this id, so a write to one says nothing of the other.
    cloned: bool,
    /// A file with this id may lack a write that nothing shows to be damaged.
    may_be_behind: bool,
    /// When another file with this id was last started.
    swapped: Moment,
    has_lost_a_superblock: bool,
    /// The copies that have left the log, and so may have been released.
    dropped: BTreeSet<ExtentGeneration>,
    adopted: BTreeSet<(MountGeneration, ExtentGeneration)>,
    /// The bytes that have been unreadable at some time.
    unreadable: Vec<std::ops::Range<u64>>,
    reports: BTreeMap<MountGeneration, BTreeSet<ExtentGeneration>>,
}

pub struct Oracle {
    pub violation: Option<Violation>,
    /// Tells what each command did.
    pub catalog: Catalog,
    now: Duration,
    moment: Moment,
    log: BTreeMap<u64, u64>,
    /// Each object's blocks.
    runs: BTreeMap<ObjectId, Rc<[Rc<Value>]>>,
    written: BTreeMap<(NamespaceId, CopyId), Moment>,
    tenures: BTreeMap<Name, Vec<Tenure>>,
    /// The disks that each object was put on, before any copy between nodes.
    put_on: BTreeSet<(ObjectId, NamespaceId)>,
    /// Every copy that each object has had, and whether it still does.
    copies: BTreeMap<ObjectId, BTreeMap<(NamespaceId, CopyId), bool>>,
    disks: BTreeMap<NamespaceId, DiskAccount>,
    homes: BTreeMap<Slot, NamespaceId>,
    ever_removed: BTreeSet<Name>,
    /// The position that each grant carried.
    grant_marks: BTreeMap<(NamespaceId, ExtentGeneration), u64>,
    /// How many racks the log named for the nodes at each grant.
    racks_at_grant: BTreeMap<(NamespaceId, ExtentGeneration), usize>,
    pins: pins::Pins,
    keeps: keeps::Keeps,
    heirs: heirs::Heirs,
    hosts: hosts::Hosts,
    extras: extras::Extras,
    sealed: privacy::Sealed,
    subtrees: subtrees::Subtrees,
    fences: generations::Fences,
    surplus: surplus::Surplus,
    tree: tree::Tree,
    upkeep: upkeep::Upkeep,
    witnesses: fork::Witnesses,
}

impl Oracle {
    pub fn new() -> Self {
        Self {
            violation: None,
            catalog: Catalog::new(0),
            now: Duration::ZERO,
            moment: Moment(0),
            log: BTreeMap::new(),
            runs: BTreeMap::new(),
            written: BTreeMap::new(),
            tenures: BTreeMap::new(),
            put_on: BTreeSet::new(),
            copies: BTreeMap::new(),
            disks: BTreeMap::new(),
            homes: BTreeMap::new(),
            ever_removed: BTreeSet::new(),
            grant_marks: BTreeMap::new(),
            racks_at_grant: BTreeMap::new(),
            pins: Default::default(),
            keeps: Default::default(),
            heirs: Default::default(),
            hosts: Default::default(),
            extras: Default::default(),
            sealed: Default::default(),
            subtrees: Default::default(),
            fences: Default::default(),
            surplus: Default::default(),
            tree: Default::default(),
            upkeep: Default::default(),
            witnesses: Default::default(),
        }
    }

    /// An operator has stopped every master and client, to make a new cluster. That one is judged as the first was, and
    /// holds none of its values. The nodes run on, so what they hold and are copying is remembered.
    pub fn start_over(&mut self) {
        self.lose_history();
        let old = std::mem::replace(self, Self::new());
        (self.violation, self.now, self.moment) = (old.violation, old.now, old.moment);
        (self.runs, self.written, self.disks, self.sealed) = (old.runs, old.written, old.disks, old.sealed);
        (self.copies, self.grant_marks) = (old.copies, old.grant_marks);
        self.upkeep = old.upkeep.start_over();
    }

    pub fn tick(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn moment(&mut self) -> Moment {
        self.moment.0 += 1;
        self.moment
    }

    pub fn violate(&mut self, promise: Promise, detail: String) {
        self.violation.get_or_insert(Violation { promise, at: self.now, detail });
    }

    fn require(&mut self, holds: bool, promise: Promise, detail: impl FnOnce() -> String) {
        if !holds {
            self.violate(promise, detail());
        }
    }

    pub fn putting(&mut self, write: &Write, blocks: &[Rc<Value>]) {
        self.runs.insert(write.blocks.object, blocks.into());
        self.writing(write);
    }

    pub fn writing(&mut self, Write { blocks, grant }: &Write) {
        let moment = self.moment();
        self.written.insert((grant.namespace, CopyId { generation: grant.generation, object: blocks.object }), moment);
    }

    pub fn granted(&mut self, grant: &Grant) {
        self.note_racks(grant);
        self.grant_marks.insert((grant.namespace, grant.generation), grant.committed);
        self.check_generation(grant);
    }

    pub fn removing(&mut self, name: Name) {
        self.ever_removed.insert(name);
    }

    pub fn damaged(&mut self, namespace: NamespaceId) {
        self.disks.entry(namespace).or_default().damaged = self.moment();
    }

    pub fn miswritten(&mut self, namespace: NamespaceId) {
        self.damaged(namespace);
        self.disks.entry(namespace).or_default().may_be_behind = true;
    }

    /// Another file with this id is started. That excuses an old mark, and the loss of nothing that was written.
    pub fn swapped(&mut self, namespace: NamespaceId) {
        let (now, disk) = (self.moment(), self.disks.entry(namespace).or_default());
        (disk.may_be_behind, disk.swapped, disk.damaged) = (true, now, disk.damaged.max(Moment(1)));
    }

    /// A file that has lost a superblock may have lost the later one.
    pub fn lost_a_superblock(&mut self, namespace: NamespaceId) {
        self.disks.entry(namespace).or_default().has_lost_a_superblock = true;
    }

    /// `unproven` are the masters' records under its former id that its index lacks, or that were adopted, which only a
    /// superblock shows. If the masters have gone back in time, the file may have released some.
    pub fn took_new_id(&mut self, former: NamespaceId, id: NamespaceId, unproven: &[ExtentGeneration]) {
        let DiskAccount { damaged, cloned, may_be_behind, ref unreadable, .. } = *self.disks.entry(former).or_default();
        let account = DiskAccount { damaged, unreadable: unreadable.clone(), ..DiskAccount::default() };
        self.disks.insert(id, account);
        let was_released = unproven.iter().any(|copy| self.disks[&former].dropped.contains(copy));
        let has_lost_its_proof = self.disks[&former].has_lost_a_superblock && !unproven.is_empty();
        self.require(
            cloned || may_be_behind || has_lost_its_proof || was_released && self.is_blind(),
            Promise::ReportReplaces,
            || format!("{former} was no copy, and took a new id"),
        );
        let written = self.written.iter().filter(|((disk, _), _)| *disk == former);
        self.written.extend(Vec::from_iter(written.map(|(&(_, copy), &moment)| ((id, copy), moment))));
        let marks = self.grant_marks.iter().filter(|((disk, _), _)| *disk == former);
        self.grant_marks.extend(Vec::from_iter(marks.map(|(&(_, copy), &mark)| ((id, copy), mark))));
    }

    /// The file was emptied for another cluster, and is on the same drive.
    pub fn moved(&mut self, former: NamespaceId, id: NamespaceId) {
        let unreadable = self.disks.entry(former).or_default().unreadable.clone();
        self.disks.insert(id, DiskAccount { unreadable, ..DiskAccount::default() });
    }

    pub fn unreadable(&mut self, namespace: NamespaceId, bytes: std::ops::Range<u64>) {
        self.disks.entry(namespace).or_default().unreadable.push(bytes);
    }

    pub fn cloned(&mut self, namespace: NamespaceId) {
        self.disks.entry(namespace).or_default().cloned = true;
    }

    pub fn reported(&mut self, namespace: NamespaceId, mount: MountGeneration, copies: &Generations) {
        let report = self.disks.entry(namespace).or_default().reports.entry(mount).or_default();
        report.extend(&copies.0);
    }

    fn value(&self, name: Name, object: ObjectId) -> Option<&Rc<Value>> {
        self.runs[&object].iter().find(|value| value.name == name)
    }

    fn values(&self) -> impl Iterator<Item = (ObjectId, &Rc<Value>)> {
        self.runs.iter().flat_map(|(&object, run)| run.iter().map(move |value| (object, value)))
    }

    /// Of each of its blocks.
    pub fn size(&self, object: ObjectId) -> u64 {
        self.runs[&object][0].bytes.len() as u64
    }

    fn may_be_gone(&self, place: (NamespaceId, CopyId)) -> bool {
        self.disks.get(&place.0).is_some_and(|disk| self.written[&place] < disk.damaged)
    }

    /// Whether a read of the copy's body, or of its disk's index, may have failed.
    fn may_be_unreadable(&self, (namespace, copy): (NamespaceId, CopyId)) -> bool {
        let (disk, home) =
            (&self.disks[&namespace], self.catalog.namespace_number(namespace).expect("it has a record"));
        let bodies = self.catalog.namespace(home).mounted.disk.geometry.data.offset;
        let body = || disk.extents.values().filter(|(_, it)| *it == copy).map(|(extent, _)| extent);
        let mut faults = disk.unreadable.iter();
        faults.any(|bad| bad.start < bodies || body().any(|it| bad.start < it.end() && it.offset < bad.end))
    }

    fn record_over(&self, namespace: NamespaceId, extent: Extent) -> Option<CopyId> {
        let (_, (last, copy)) = self.disks.get(&namespace)?.extents.range(..extent.end()).next_back()?;
        last.overlaps(extent).then_some(*copy)
    }

    /// Bytes of a body are about to land on a disk.
    pub fn landing(&mut self, namespace: NamespaceId, offset: u64, length: u64) {
        if let Some(copy) =
            self.record_over(namespace, Extent { offset, length }).filter(|_| !self.disks[&namespace].cloned)
        {
            self.violate(Promise::NoOverlap, format!("a write landed on {copy:?} at {offset} of {namespace}"));
        }
    }

    /// A chunk is on its way to a reader that has asked for these blocks. It must not be one of the run's others.
    pub fn sending(&mut self, asked: &Blocks, index: u32, stored: &[u8]) {
        let (run, place) = (&self.runs[&asked.object], asked.shape().chunk(index));
        if run.len() == 1 {
            return;
        }
        let mut bytes = vec![0; place.bytes.len()];
        let is_decoded = kvkeep_codec::decode(stored, &mut bytes).is_ok();
        let is_in = |value: &Rc<Value>| value.bytes.get(place.bytes.clone()) == Some(&bytes[..]);
        let is_anothers =
            is_decoded && run.iter().any(is_in) && !run[usize::from(asked.first)..][..asked.count()].iter().any(is_in);
        let is_anothers = is_anothers || self.is_sealed_for_another(asked, stored);
        self.require(index < asked.chunks() && !is_anothers, Promise::Packed, || {
            format!("a reader of {asked:?} was sent another block")
        });
    }

    /// Bytes are about to enter a buffer that was given for `name`, and that is bound to `object`.
    pub fn entering(&mut self, name: Name, object: ObjectId, offset: usize, bytes: &[u8]) {
        let own =
            self.value(name, object).is_some_and(|value| value.bytes.get(offset..offset + bytes.len()) == Some(bytes));
        self.require(own, Promise::OwnBytes, || format!("bytes that are not {object}'s entered a buffer for {name:?}"));
    }

    /// Requires a master's catalog to be what the log built. Returns false if it is at another position, or that is unknown.
    pub fn compare(&mut self, catalog: &Catalog, applied: u64) -> bool {
        // A doubt moves no mark.
        let is_behind = self.log.last_key_value().is_some_and(|(&last, _)| applied < last);
        if self.is_blind() || is_behind || catalog.mark() != self.catalog.mark() {
            return false;
        }
        let contents = |catalog: &Catalog| {
            let mut extents = Vec::from_iter(catalog.image().into_extents().flatten());
            extents.sort_unstable_by_key(|extent| (extent.namespace, extent.offset));
            let disks = Vec::from_iter(catalog.namespaces().map(|(_, disk)| (disk.mounted.clone(), disk.usage)));
            let pinned =
                Vec::from_iter(self.tenures.keys().map(|&name| catalog.pins().get(catalog.object_name(name)).copied()));
            let run_of = |&name| Some(catalog.table(catalog.holder(name)?)?.live_keys().collect::<Vec<_>>());
            let rest =
                (Vec::from_iter(self.tenures.keys().map(run_of)), catalog.level(), Vec::from_iter(catalog.extras()));
            (rest, extents, disks, pinned, catalog.tenants().to_vec(), catalog.objects())
        };
        let is_same = contents(catalog) == contents(&self.catalog);
        let (loaded, built) = (catalog.doubts(), self.catalog.doubts().clone());
        self.require(*loaded == built, Promise::OneHistory, || {
            format!("a catalog has loaded {loaded:?} for {built:?}")
        });
        self.require(is_same, Promise::OneHistory, || format!("a loaded catalog differs at {:?}", catalog.mark()));
        true
    }

    /// A master has applied this entry.
    pub fn applied(&mut self, index: u64, entry: &[u8]) {
        let digest = XxHash3_64::oneshot(entry);
        if self.is_blind() {
            return;
        }
        if self.log.last_key_value().is_some_and(|(&last, _)| index <= last) {
            return self.require(self.log.get(&index) == Some(&digest), Promise::OneHistory, || {
                format!("two entries at index {index}")
            });
        }
        self.log.insert(index, digest);
        for command in Command::decode_entry(entry).expect("a master has read it") {
            tracing::debug!(index, ?command);
            let mut changes = Vec::new();
            self.before(&command);
            self.note_heirs(index, &command);
            self.note_extras(&command);
            let expiries = self.expiries(&command);
            self.catalog.apply(index, &command, &mut changes);
            self.check_renewals(&command, expiries);
            changes.iter().for_each(|change| self.follow_chains(index, change));
            changes.into_iter().for_each(|change| self.observe(&command, change));
            self.after(&command);
            self.check_pins(&command);
            self.check_hosts(index, &command);
            self.check_extras(&command);
            self.end_keeps();
        }
        self.check_keeps();
        self.check_heirs();
        self.check_subtrees(index);
    }

    fn observe(&mut self, command: &Command, change: Change) {
        match (change, command) {
            (Change::Inserted { slot, .. }, &Command::Disk(DiskCommand::Adopt { .. })) => {
                // So a disk that was called empty may still be pulled.
                let name = self.catalog.name_of(slot);
                let is_extra = self.catalog.copies(name).any(|other| other != slot && self.catalog.is_live(other));
                self.require(is_extra, Promise::NoLoss, || format!("{name:?} has only a copy that was just adopted"));
                self.inserted(slot);
            }
            (Change::Inserted { slot, hint }, _) => {
                let home = self.catalog.namespace(self.catalog.namespace_of(slot)).mounted.id;
                self.put_on.extend(hint.map(|_| (self.catalog.record(slot).object, home)));
                self.check_not_drained(home);
                self.inserted(slot);
            }
            (Change::Removed(gone), _) => self.removed(&gone, command),
            (Change::BlockEnded { name, object }, _) if self.holder(name) == Some(object) => {
                probe::reached(if self.replaces(command, name) {
                    "oracle: a block of a hidden run was replaced"
                } else {
                    "oracle: a block was removed from its run"
                });
                self.require(self.may_end(command, name), Promise::Packed, || {
                    format!("{name:?} left {object} without cause")
                });
                self.end_block(command, name);
            }
            (Change::Mounted(_), &Command::Disk(DiskCommand::Mount { namespace, .. }))
                if self.disks.get(&namespace).is_some_and(|disk| disk.cloned) =>
            {
                self.swapped(namespace);
            }
            (Change::Reported(_), &Command::Disk(DiskCommand::Reported { namespace, mount })) => {
                let disk = self.disks.entry(namespace).or_default();
                let copies = disk.extents.values().map(|(_, copy)| *copy);
                let mut unlisted = copies.filter(|copy| !disk.reports[&mount].contains(&copy.generation));
                let home = self.catalog.namespace_number(namespace).expect("it has reported");
                let lacking = unlisted.find(|&copy| {
                    let slot = self.catalog.find_copy(
                        home,
                        CopyName {
                            name: self.catalog.name_of_object(self.runs[&copy.object][0].name, copy.object),
                            copy,
                        },
                    );
                    slot.is_none_or(|slot| self.catalog.absence(slot).is_none())
                });
                self.require(lacking.is_none(), Promise::ReportReplaces, || {
                    format!("{lacking:?} stayed in sight after a report that lacked it")
                });
            }
            (
                Change::AbsenceSet(name),
                &Command::Disk(DiskCommand::SetAbsence { namespace, absence: Some(absence), ref copies, .. }),
            ) => {
                for named in copies.iter().filter(|named| named.name == name) {
                    let has_cause = absence == Absence::Unreadable && self.may_be_unreadable((namespace, named.copy));
                    self.require(has_cause, Promise::NoLoss, || {
                        format!("{named:?} on {namespace} was called {absence:?} without cause")
                    });
                }
            }
            (Change::AbsenceSet(name), &Command::Object(ObjectCommand::Drop { namespace, ref copies, .. })) => {
                for named in copies.iter().filter(|named| named.name == name) {
                    self.require(self.may_be_gone((namespace, named.copy)), Promise::NoLoss, || {
                        format!("{named:?} on {namespace} was called damaged without cause")
                    });
                }
            }
            (Change::Hidden(number), &Command::Disk(DiskCommand::Expire { mount, .. })) => {
                let current = self.catalog.namespace(number).mounted.mount;
                self.require(current == mount, Promise::ReportReplaces, || {
                    format!("the expiry of mount {mount} hid mount {current}")
                });
            }
            _ => {}
        }
    }

    fn inserted(&mut self, slot: Slot) {
        let copy = self.catalog.record(slot).copy_id();
        let namespace = self.catalog.namespace(self.catalog.namespace_of(slot)).mounted.id;
        self.homes.insert(slot, namespace);
        for extent in self.catalog.extents(slot).collect::<Vec<_>>() {
            let other = self.record_over(namespace, extent);
            self.require(other.is_none(), Promise::NoOverlap, || format!("{copy:?} overlaps {other:?}"));
            self.disks.entry(namespace).or_default().extents.insert(extent.offset, (extent, copy));
        }
        let written = self.written.contains_key(&(namespace, copy));
        self.require(written, Promise::NoLoss, || {
            format!("{copy:?} was saved on {namespace}, and never written there")
        });
        self.witnessed(namespace, (copy.generation.epoch(), self.grant_marks[&(namespace, copy.generation)]));
        let (object, from) = (copy.object, self.moment());
        self.copies.entry(object).or_default().insert((namespace, copy), true);
        if !self.live_blocks(object).is_empty() {
            return;
        }
        let run = self.runs[&object].clone();
        if run.len() > 1 {
            probe::reached("oracle: several blocks were saved as a run");
        }
        for value in run.iter() {
            let (name, held) = (value.name, self.holder(value.name));
            self.require(held.is_none(), Promise::Packed, || format!("{object} joined {held:?} under {name:?}"));
            self.require(!value.stored.replace(true), Promise::RightBytes, || {
                format!("{object} came back under {name:?}")
            });
            let tenures = self.tenures.entry(name).or_default();
            if run.len() > 1 && tenures.last().is_some_and(|last| self.runs[&last.object][0].name != run[0].name) {
                probe::reached("oracle: a block was saved again with other bounds");
            }
            tenures.push(Tenure { object, from, until: None, ended_at: None, was_replaced: false });
        }
    }

    fn holder(&self, name: Name) -> Option<ObjectId> {
        self.tenures.get(&name)?.last().filter(|tenure| tenure.until.is_none()).map(|tenure| tenure.object)
    }

    fn live_blocks(&self, object: ObjectId) -> Vec<Name> {
        let names = self.runs[&object].iter().map(|value| value.name);
        names.filter(|&name| self.holder(name) == Some(object)).collect()
    }

    fn replaces(&self, command: &Command, name: Name) -> bool {
        matches!(command, Command::Object(ObjectCommand::Save(save)) if self.value(name, save.identity.object).is_some())
    }

    /// Whether the command is about this very block, and a client has asked for that.
    fn may_end(&self, command: &Command, name: Name) -> bool {
        match *command {
            Command::Object(ObjectCommand::Remove { name: named, .. }) => {
                named == name && self.ever_removed.contains(&name)
            }
            _ => self.replaces(command, name),
        }
    }

    /// For a live block.
    fn end_block(&mut self, command: &Command, name: Name) {
        let (now, was_replaced) = (self.moment(), self.replaces(command, name));
        let tenure = self.tenures.get_mut(&name).and_then(|tenures| tenures.last_mut()).expect("it is live");
        let ended_at = Some((self.catalog.epoch(), self.catalog.mark().position));
        *tenure = Tenure { until: Some(now), ended_at, was_replaced, ..*tenure };
    }

    fn removed(&mut self, gone: &Removal, command: &Command) {
        // It has no home here if it outlived the loss of history.
        let Some(namespace) = self.homes.remove(&gone.slot) else { return };
        let copy = gone.record.copy_id();
        self.check_not_kept(gone);
        self.check_not_pinned(gone);
        let disk = self.disks.entry(namespace).or_default();
        disk.dropped.insert(copy.generation);
        gone.extents.iter().for_each(|extent| _ = disk.extents.remove(&extent.offset));
        let copies = self.copies.entry(copy.object).or_default();
        copies.insert((namespace, copy), false);
        let last = copies.values().all(|&kept| !kept);
        let live = self.live_blocks(copy.object);
        let was_dead = live.is_empty();
        if last {
            live.iter().for_each(|&name| self.end_block(command, name));
        }
        let justified = match gone.cause {
            Cause::Evicted => was_dead || !last || self.may_need_room() && !self.has_room_to_spare(gone.record.tenant),
            Cause::Forgotten => true,
            Cause::Damaged => self.may_be_gone((namespace, copy)),
            Cause::Removed => live.iter().all(|&name| self.may_end(command, name)),
            // A copy that lacks only expired or purged objects keeps its id.
            Cause::Lost(_) => {
                // Damage may be a clone's alone, so it takes no object's last record.
                let may_go = was_dead || !last || self.catalog.level() < Level::ONE_HISTORY;
                self.may_be_gone((namespace, copy)) && may_go
                    || was_dead && self.written[&(namespace, copy)] < self.disks[&namespace].swapped
            }
            Cause::Surplus | Cause::MovedTo(_) => !last && self.was_surplus(gone, namespace),
            Cause::SurplusV1 | Cause::SurplusV3 => !last,
            Cause::Corrupt => false,
        };
        self.require(justified, Promise::NoLoss, || {
            format!("{copy:?} on {namespace} went without cause: {:?}", gone.cause)
        });
    }

    fn is_lent(&self, namespace: NamespaceId) -> bool {
        let number = self.catalog.namespace_number(namespace);
        number.is_some_and(|number| self.catalog.namespace(number).mounted.owner.is_some())
    }

    /// The objects that the key has held since a call began.
    fn since(&self, name: Name, began: Moment) -> impl Iterator<Item = &Tenure> {
        self.tenures
            .get(&name)
            .into_iter()
            .flatten()
            .rev()
            .take_while(move |tenure| tenure.until.is_none_or(|until| until > began))
    }

    /// The object that the key held for the whole of a call, if there is one.
    fn throughout(&self, name: Name, began: Moment) -> Option<ObjectId> {
        let tenure = self.since(name, began).next().filter(|tenure| tenure.from < began && tenure.until.is_none())?;
        Some(tenure.object)
    }

    pub fn check_hit(&mut self, name: Name, began: Moment, object: Option<ObjectId>) {
        if self.is_forked() {
            return self.check_hit_after_fork(name, began, object);
        }
        let held = self.since(name, began).any(|tenure| object.is_none_or(|object| object == tenure.object));
        self.require(held, Promise::RightBytes, || {
            format!("{name:?} gave {object:?}, which it did not hold during the call")
        });
        if let Some(object) = object.filter(|_| held) {
            self.retire_before(name, object);
        }
    }

    /// Only damage excuses a miss of an object that was there throughout. That its copy moved does not.
    pub fn check_miss(&mut self, name: Name, began: Moment) {
        let missed = self.throughout(name, began).filter(|&object| self.is_undamaged(object));
        self.require(missed.is_none(), Promise::NoLoss, || format!("{name:?} missed while it held {missed:?}"));
        let is_unbroken =
            |tenure: &Tenure| (tenure.until.is_none() || tenure.was_replaced) && self.is_undamaged(tenure.object);
        let was_full = self.since(name, began).last().is_some_and(|first| first.from < began)
            && self.since(name, began).all(is_unbroken);
        self.require(!was_full, Promise::NoLoss, || format!("{name:?} missed, though it was never empty"));
    }

    pub fn check_stale_location(&mut self, name: Name, location: &Location) {
        let object = location.object;
        // It was saved while the log could not be followed.
        if !self.copies.contains_key(&object) && self.is_blind() {
            return;
        }
        let missed = self.holder(name) == Some(object) && self.is_undamaged(object);
        self.require(!missed, Promise::NoLoss, || format!("a location of {name:?} missed while it held {object}"));
    }

    fn is_undamaged(&self, object: ObjectId) -> bool {
        self.copies[&object].keys().all(|&place| !self.may_be_gone(place))
    }

    pub fn check_saved(&mut self, value: &Value, began: Moment) {
        let is_recorded = value.stored.get() || self.is_forked();
        self.require(is_recorded, Promise::RightBytes, || format!("{:?} was saved with no record", value.name));
        value.confirmed.set(true);
        self.retire(|name| name == value.name, began);
    }

    pub fn check_removed(&mut self, name: Name, began: Moment) {
        let kept = self.throughout(name, began);
        self.require(kept.is_none(), Promise::RightBytes, || format!("{name:?} was removed, and still holds {kept:?}"));
        self.retire(|other| other == name, began);
    }

    /// Whether this key holds a value whose put was confirmed. Any other may still wait for its witnesses.
    pub fn is_confirmed(&mut self, name: Name) -> bool {
        let now = self.moment();
        self.throughout(name, now)
            .and_then(|object| self.value(name, object))
            .is_some_and(|value| value.confirmed.get())
    }

    /// The keys that must hit now: those with an undamaged copy on one of these namespaces.
    pub fn readable(&mut self, open: &BTreeSet<NamespaceId>) -> Vec<Name> {
        let now = self.moment();
        let sound = |object| {
            !self.expires(object)
                && self.copies[&object]
                    .iter()
                    .any(|(&place, &kept)| kept && open.contains(&place.0) && !self.may_be_gone(place))
        };
        self.tenures.keys().copied().filter(|&name| self.throughout(name, now).is_some_and(sound)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    fn name(key: u128) -> Name {
        Name { tenant: 0.into(), key: key.into() }
    }

    /// Keys 0 to 2 are live in object 7, and each has been removed at some time.
    fn with_a_run() -> Oracle {
        let (mut oracle, rng) = (Oracle::new(), &mut SmallRng::seed_from_u64(0));
        oracle.runs.insert(7.into(), (0..3).map(|key| Value::new(name(key), 100, false, None, rng)).collect());
        for name in (0..3).map(name) {
            let tenure = Tenure { object: 7.into(), from: Moment(0), until: None, ended_at: None, was_replaced: false };
            oracle.tenures.insert(name, vec![tenure]);
            oracle.removing(name);
        }
        oracle
    }

    #[test]
    fn a_reader_may_be_sent_no_block_past_its_branch() {
        for (index, block, is_right) in [(1, 1, true), (1, 2, false), (2, 2, false)] {
            let mut oracle = with_a_run();
            let asked =
                Blocks { object: 7.into(), block_size: 100, first: 0, keys: (0..2).map(|key| name(key).key).collect() };
            let bytes = oracle.runs[&asked.object][block].bytes.clone();
            oracle.sending(&asked, index, &bytes);
            assert_eq!(oracle.violation.is_none(), is_right);
        }
    }

    #[test]
    fn a_removal_may_end_no_other_block_of_its_run() {
        for ended in [1, 2] {
            let (mut oracle, object) = (with_a_run(), 7.into());
            let remove = Command::Object(ObjectCommand::Remove { name: name(1), object });
            oracle.observe(&remove, Change::BlockEnded { name: name(ended), object });
            assert_eq!(oracle.violation.is_none(), ended == 1);
        }
    }
}
