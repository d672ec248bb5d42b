//! The model's states, and the steps between them.

use std::hash::{DefaultHasher, Hash, Hasher};

use crate::{Fault::*, Rule::*, Search};

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Value {
    #[default]
    None,
    Current,
    /// A later put or remove has been confirmed, by any cluster.
    Old,
}

/// Masters or disks, one bit each.
pub type Set = u8;
/// Entries, one bit each. A disk's mark is the history that it has seen.
type History = u32;

// The entries that are new in a step.
const ELECTED: History = 1 << 20;
const LOGGED: History = 1 << 21;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Log {
    /// Zero in an empty folder. A later cluster has a higher number, and succeeds the earlier ones.
    cluster: u8,
    history: History,
    members: Set,
    voters: Set,
    panel: Set,
    /// The witnesses that must be heard before the value is served.
    roll_call: Set,
    /// Half of the witnesses have yet to store the last restart.
    is_unproved: bool,
    /// A disk has shown history that this log lacks.
    is_alarmed: bool,
    value: Value,
}

impl Log {
    fn in_doubt(self) -> Self {
        let roll_call = if self.value == Value::None || self.roll_call != 0 { self.roll_call } else { self.panel };
        Self { history: self.history | ELECTED, is_unproved: true, roll_call, ..self }
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Folder {
    log: Log,
    /// It was copied file by file. A drive's snapshot passes for the original.
    is_copy: bool,
    /// Its master has caught up and has not restarted since.
    is_running: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Disk {
    /// One bit, which a clone shares. Zero if there is no such disk.
    id: Set,
    cluster: u8,
    mark: History,
}

const MASTERS: usize = 3;
const DISKS: usize = 5;
/// The last disk's place is kept for a clone.
const CLONE: usize = DISKS - 1;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct World {
    /// Those in place, and then those that were set aside.
    folders: [Folder; 2 * MASTERS],
    disks: [Disk; DISKS],
    clusters: u8,
    /// The cluster that the operator last gave to the workers.
    in_settings: u8,
    spent: u8,
    /// Only where the search requires healing: bad disks since the last forced step, and whether a put has been confirmed since.
    bad_disks: u8,
    is_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    Meet,
    Restart,
    Put,
    Remove,
    GetOldValue,
    Seat(Set),
    ReplaceWitnesses(Set),
    DropHidden,
    Vouch,
    AddMaster(usize),
    RemoveMaster(usize),
    Init,
    FoundUnasked,
    Wipe,
    SetAside { is_copy: bool },
    PutBack,
    Swap,
    CloneDisk,
    LoseDisk,
}

/// With the masters and the disks that take part.
pub type Step = (Act, Set, Set);

pub fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| set >> bit & 1 == 1)
}

fn most(of: Set, set: Set) -> bool {
    2 * (of & set).count_ones() > of.count_ones()
}

fn half(of: Set, set: Set) -> bool {
    of != 0 && 2 * (of & set).count_ones() >= of.count_ones()
}

fn within(part: History, whole: History) -> bool {
    part & !whole == 0
}

impl World {
    pub fn new(search: &Search) -> Self {
        let mut world = Self::default();
        (0..search.disks).for_each(|disk| world.disks[disk].id = 1 << disk);
        world.found((1 << search.first_masters) - 1, true).tidy()
    }

    /// Keeps only which history contains which, so that the states are finite.
    pub fn tidy(self) -> Self {
        let mut next = self;
        let all = self.folders.map(|it| it.log.history).into_iter().chain(self.disks.map(|it| it.mark));
        for folder in &mut next.folders {
            let whole = folder.log.history;
            folder.log.history =
                all.clone().enumerate().map(|(at, it)| u32::from(it != 0 && within(it, whole)) << at).sum();
        }
        for disk in (0..DISKS).filter(|&disk| self.disks[disk].mark != 0) {
            next.disks[disk].mark = 1 << (2 * MASTERS + disk);
        }
        next
    }

    /// The same for all worlds that differ only in which master is which, or in what the budget no longer lets return.
    pub fn fingerprint(mut self, search: &Search) -> u64 {
        if self.spent == search.budget {
            self.folders[MASTERS..].fill(Folder::default());
        }
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        let count = match (search.masters, search.harms_one_master) {
            (1, _) => 1,
            (_, true) => 2,
            (_, false) => orders.len(),
        };
        let in_order = |to: &[usize; MASTERS]| {
            let (mut world, moved) = (self, |set: Set| each(set).map(|master| 1 << to[master]).sum());
            for (at, mut folder) in self.folders.into_iter().enumerate() {
                (folder.log.members, folder.log.voters) = (moved(folder.log.members), moved(folder.log.voters));
                world.folders[to[at % MASTERS] + at / MASTERS * MASTERS] = folder;
            }
            world.tidy().digest()
        };
        orders[..count].iter().map(in_order).min().unwrap()
    }

    /// The standard hasher would take most of the time if it were fed a field at a time.
    pub fn digest(&self) -> u64 {
        struct Gathered([u8; 256], usize);
        impl Hasher for Gathered {
            fn write(&mut self, bytes: &[u8]) {
                self.0[self.1..][..bytes.len()].copy_from_slice(bytes);
                self.1 += bytes.len();
            }
            fn write_isize(&mut self, variant: isize) {
                self.write_u8(variant as u8);
            }
            fn finish(&self) -> u64 {
                let mut hasher = DefaultHasher::new();
                hasher.write(&self.0[..self.1]);
                hasher.finish()
            }
        }
        let mut gathered = Gathered([0; 256], 0);
        self.hash(&mut gathered);
        gathered.finish()
    }

    fn masters(&self, among: Set, test: impl Fn(&Folder) -> bool) -> Set {
        each(among).filter(|&master| test(&self.folders[master])).map(|master| 1 << master).sum()
    }

    fn ids(&self, disks: Set) -> Set {
        each(disks).fold(0, |ids, disk| ids | self.disks[disk].id)
    }

    fn store(mut self, group: Set, log: Log) -> Self {
        each(group).for_each(|master| self.folders[master] = Folder { log, is_copy: false, is_running: true });
        self
    }

    fn mark(mut self, disks: Set, log: &Log) -> Self {
        each(disks).for_each(|disk| (self.disks[disk].cluster, self.disks[disk].mark) = (log.cluster, log.history));
        self
    }

    fn pay(self) -> Self {
        Self { spent: self.spent + 1, ..self }
    }

    /// An operator has given the objects up.
    fn forced(self) -> Self {
        Self { bad_disks: 0, is_saved: false, ..self }
    }

    fn harm(self, search: &Search, disks: u32) -> Self {
        Self { bad_disks: if search.must_heal { (self.bad_disks + disks as u8).min(2) } else { 0 }, ..self.pay() }
    }

    fn found(mut self, group: Set, is_handed_out: bool) -> Self {
        self.clusters += 1;
        self.in_settings = if is_handed_out { self.clusters } else { self.in_settings };
        let log = Log { cluster: self.clusters, history: ELECTED, members: group, voters: group, ..Log::default() };
        self.store(group, log).forced()
    }

    fn confirm(mut self, search: &Search, is_put: bool) -> Self {
        self.folders.iter_mut().filter(|it| it.log.value == Value::Current).for_each(|it| it.log.value = Value::Old);
        Self { is_saved: is_put && search.must_heal, ..self }
    }

    /// The logs that no other in the group outranks. Of two that have forked, either may win.
    fn best_logs(&self, group: Set) -> Vec<Log> {
        let logs = || each(group).map(|master| self.folders[master].log).filter(|it| it.cluster != 0);
        let beats = |a: &Log, b: &Log| a.cluster != b.cluster || a.history != b.history && within(b.history, a.history);
        let mut best =
            Vec::from_iter(logs().filter(|it| group & !it.members == 0 && !logs().any(|other| beats(&other, it))));
        best.dedup();
        best
    }

    /// A master that has committed another history does not count, which the status calls `master_diverged`.
    fn elect_by_majority(&self, group: Set, log: Log) -> Option<Log> {
        most(log.voters, self.masters(group, |it| it.is_running && within(it.log.history, log.history))).then_some(log)
    }

    /// The group may always crash first, which makes an election of every voter.
    fn elect_after_restart(&self, search: &Search, group: Set, log: Log) -> Option<Log> {
        let lost = self.masters(group, |it| it.log.cluster == 0 || it.is_copy && search.has(CopyIsDamaged));
        (log.voters & !group == 0 && !most(log.voters, lost)).then(|| log.in_doubt())
    }

    /// Whether these disks can all be with that cluster. A successor empties an earlier cluster's.
    fn can_mount(&self, search: &Search, disks: Set, cluster: u8) -> bool {
        let fits =
            |it: &Disk| it.cluster == 0 || it.cluster == cluster || search.has(IdInSettings) && it.cluster < cluster;
        self.ids(disks).count_ones() == disks.count_ones() && each(disks).all(|disk| fits(&self.disks[disk]))
    }

    /// Mounts the disks and holds the roll call.
    fn mount(self, search: &Search, group: Set, disks: Set, before: Log) -> Option<(Self, Log)> {
        self.can_mount(search, disks, before.cluster).then_some(())?;
        let (mut log, mut world) = (before, self);
        log.voters |= group;
        let is_ahead = |it: Disk| it.cluster == before.cluster && !within(it.mark, before.history);
        log.is_alarmed |= each(disks).any(|disk| is_ahead(self.disks[disk]));
        if !log.is_alarmed {
            world = world.mark(disks, &log);
            log.is_unproved &= !half(log.panel, self.ids(disks));
            log.roll_call *= u8::from(!most(log.roll_call, self.ids(disks)));
        }
        log.history |= if log != before { LOGGED } else { 0 };
        Some((world.store(group, log), log))
    }

    /// What a group can do for workers.
    fn serve(self, search: &Search, group: Set, disks: Set, log: Log, out: &mut impl FnMut(Act, Self)) {
        let has_workers = !search.has(IdInSettings) || search.allows(NoIdInSettings) || log.cluster == self.in_settings;
        if log.value == Value::Old && log.roll_call == 0 && (has_workers || search.allows(OldIdInSettings)) {
            out(Act::GetOldValue, self);
        }
        let next = Log { history: log.history | LOGGED, roll_call: 0, ..log };
        if has_workers && log.panel != 0 && !log.is_unproved && log.value == Value::None {
            out(Act::Put, self.confirm(search, true).store(group, Log { value: Value::Current, ..next }));
        }
        if has_workers && half(log.panel, self.ids(disks)) {
            let removed = Log { value: Value::None, ..next };
            out(Act::Remove, self.confirm(search, false).store(group, removed).mark(disks, &removed));
        }
    }

    /// What its primary and its operator can change.
    fn manage(self, search: &Search, group: Set, disks: Set, log: Log, out: &mut impl FnMut(Act, Self)) {
        let (ids, next) = (self.ids(disks), Log { history: log.history | LOGGED, ..log });
        let may = |fault| search.allows(fault) && self.spent < search.budget;
        let witnessed = |world: Self, log: Log| world.store(group, log).mark(disks, &log);
        let must_wait = log.is_unproved && search.has(SeatsWait);
        let is_new_panel =
            |it: &Set| it & !ids == 0 && *it != log.panel && search.seats.is_none_or(|seats| seats == it.count_ones());
        for panel in (1..=ids).filter(is_new_panel) {
            let seated = Log { panel, is_unproved: false, ..next };
            if most(log.panel, ids) || log.panel == 0 && !must_wait {
                out(Act::Seat(panel), witnessed(self, seated));
            } else if log.panel != 0 && !must_wait && log.members & !group == 0 && may(ReplaceWitnesses) {
                let mut world = witnessed(self.pay(), seated);
                let gone = world.disks.iter_mut().filter(|it| it.id & log.panel & !ids != 0);
                gone.filter(|_| !search.allows(ReplacedFilesReturn)).for_each(|it| *it = Disk::default());
                out(Act::ReplaceWitnesses(panel), world);
            }
        }
        // As with an eviction, the next put of a dropped key waits for the witnesses, so the two are one step here.
        if may(AnswerRollCall) && log.roll_call != 0 && half(log.panel, ids) {
            out(Act::DropHidden, witnessed(self.pay().forced(), Log { value: Value::None, roll_call: 0, ..next }));
        }
        if may(AnswerRollCall) && log.roll_call != 0 && !search.has(NoOverruling) {
            out(Act::Vouch, self.pay().store(group, Log { roll_call: 0, ..next }));
        }
        for master in (0..search.masters).filter(|_| may(ChangeMasters)) {
            let bit = 1 << master;
            if log.members & bit != 0 && most(log.voters & !bit, group) {
                let fewer = Log { members: log.members & !bit, voters: log.voters & !bit, ..next };
                out(Act::RemoveMaster(master), self.pay().store(group, fewer));
            } else if log.members & bit == 0 && self.folders[master].log.cluster == 0 {
                let more = Log { members: log.members | bit, voters: log.voters | bit, ..next };
                let world = self.pay().store(group | bit, more);
                if !search.has(GrowthWitnessed) {
                    out(Act::AddMaster(master), world);
                } else if most(log.panel, ids) {
                    out(Act::AddMaster(master), world.mark(disks, &more));
                }
            }
        }
    }

    /// These masters meet any of the disks, elect a primary and do one thing.
    fn meet(self, search: &Search, group: Set, present: Set, out: &mut impl FnMut(Step, Self)) {
        for log in self.best_logs(group) {
            let elected = [self.elect_by_majority(group, log), self.elect_after_restart(search, group, log)];
            for disks in (0..=present).filter(|it| it & !present == 0) {
                for (world, log) in elected.into_iter().filter_map(|log| self.mount(search, group, disks, log?)) {
                    let out = &mut |act, next| out((act, group, disks), next);
                    out(if log.history & ELECTED == 0 { Act::Meet } else { Act::Restart }, world);
                    // One that has just logged something acts in the next step, so each entry has its own bit.
                    if !log.is_alarmed && log.history & (LOGGED | ELECTED) == 0 {
                        world.serve(search, group, disks, log, out);
                        world.manage(search, group, disks, log, out);
                    }
                }
            }
        }
    }

    /// What may happen to these masters' folders.
    fn change_folders(self, search: &Search, group: Set, out: &mut impl FnMut(Step, Self)) {
        let may = |fault| search.allows(fault) && self.spent < search.budget;
        let stopped = |folder| Folder { is_running: false, ..folder };
        let mut change = |act: Act, is_harm: bool, to: &dyn Fn(Folder, Folder) -> (Folder, Folder)| {
            let mut world = if is_harm { self.harm(search, group.count_ones()) } else { self.pay() };
            for master in each(group) {
                let (here, aside) = to(self.folders[master], stopped(self.folders[master + MASTERS]));
                (world.folders[master], world.folders[master + MASTERS]) = (here, stopped(aside));
            }
            if world.folders != self.folders && (!search.harms_one_master || group == 1) {
                out((act, group, 0), world);
            }
        };
        for (fault, is_copy) in [(CopyFolders, true), (SnapshotFolders, false)] {
            if may(fault) && self.masters(group, |it| it.log.cluster == 0) == 0 {
                change(Act::SetAside { is_copy }, false, &|here, _| {
                    (here, Folder { is_copy: is_copy || here.is_copy, ..here })
                });
            }
        }
        if (may(CopyFolders) || may(SnapshotFolders))
            && each(group).all(|it| self.folders[it + MASTERS].log.cluster != 0)
        {
            change(Act::PutBack, true, &|_, aside| (aside, aside));
        }
        if may(SwapFolders) {
            change(Act::Swap, true, &|here, aside| (aside, here));
        }
        if may(WipeFolders) {
            change(Act::Wipe, true, &|_, aside| (Folder::default(), aside));
        }
        let is_everyone = group == (1 << search.masters) - 1;
        if may(Init) && (is_everyone || search.has(IdInSettings) && !search.must_heal) {
            // The operator empties the folders first, and may keep what they held.
            let mut world = self.pay();
            for master in each(group).filter(|_| search.allows(SwapFolders)) {
                world.folders[master + MASTERS] = stopped(self.folders[master]);
            }
            out((Act::Init, group, 0), world.found(group, true));
        }
        if is_everyone && !search.has(OnlyInitFounds) && self.masters(group, |it| it.log.cluster != 0) == 0 {
            out((Act::FoundUnasked, group, 0), self.found(group, false));
        }
    }

    pub fn steps(self, search: &Search, out: &mut impl FnMut(Step, Self)) {
        let may = |fault| search.allows(fault) && self.spent < search.budget;
        let present: Set = (0..DISKS).map(|disk| u8::from(self.disks[disk].id != 0) << disk).sum();
        for group in 1..1 << search.masters {
            self.meet(search, group, present, out);
            self.change_folders(search, group, out);
        }
        for disk in each(present) {
            if may(CloneDisk) && self.disks[CLONE].id == 0 && self.disks[disk].cluster != 0 {
                let mut world = self.harm(search, 1);
                world.disks[CLONE] = self.disks[disk];
                out((Act::CloneDisk, 0, 1 << disk), world);
            }
            if may(LoseDisk) {
                // Losing a disk that has a clone is the second half of putting it back, which was counted.
                let has_clone = self.disks.iter().filter(|it| it.id == self.disks[disk].id).count() > 1;
                let mut world = self.harm(search, u32::from(!has_clone));
                world.disks[disk] = Disk::default();
                out((Act::LoseDisk, 0, 1 << disk), world);
            }
        }
    }

    /// After at most one bad disk and a power cut, with everything back in reach: is the saved value served with no command?
    pub fn heals(self, search: &Search) -> bool {
        let ours = self.folders[..MASTERS].iter().map(|it| it.log).filter(|it| it.cluster == self.in_settings);
        let group = ours.fold(0, |all, it| all | it.members);
        let has_stranger = self.masters(group, |it| ![0, self.in_settings].contains(&it.log.cluster)) != 0;
        let best = self.best_logs(group);
        // `init` has not returned until a panel sits.
        if self.bad_disks > 1 || has_stranger || best.iter().any(|it| it.panel == 0) {
            return true;
        }
        let mut disks = 0;
        for disk in (0..DISKS).filter(|&disk| self.disks[disk].id != 0) {
            disks |= u8::from(self.can_mount(search, disks | 1 << disk, self.in_settings)) << disk;
        }
        let serves = |log: Log| {
            let mounted =
                self.elect_after_restart(search, group, log).and_then(|log| self.mount(search, group, disks, log));
            mounted.is_some_and(|(_, it)| {
                !it.is_alarmed && !it.is_unproved && it.roll_call == 0 && (!self.is_saved || it.value == Value::Current)
            })
        };
        !best.is_empty() && best.into_iter().all(serves)
    }
}
