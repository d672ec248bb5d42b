//! Applying a batch of plain puts and evictions in phases, the first and the last of them in parallel.
//!
//! 1. Check each command against the catalog as it was before the batch.
//! 2. Decide: end the batch at the first command that is not plain, or that shares a key or a range with an earlier one.
//!    Then give out slots and keep the counts, in order.
//! 3. Change the occupied ranges by disk, and the index by key.
//!
//! Invariant: the catalog and the changes are just what [`Catalog::apply`] would have made of the same commands.

use kvkeep_protocol::{
    Extent, Few,
    tasks::{Task, map_all},
};
use kvkeep_space::Occupied;
use rustc_hash::FxHashSet;

use crate::{
    Catalog, Cause, Change, Command, CopyName, Name, Namespace, NamespaceNumber, Prefetch, Record, Removal, RunAll,
    Save, Slot, TenantNumber, Verdict,
};

/// Each parallel phase has about this many tasks.
const TASKS: usize = 4;
const PREFETCHED: usize = 64;

/// One record's coming or going.
struct Step<'a> {
    /// Its command's place in the batch.
    command: usize,
    home: NamespaceNumber,
    hash: u64,
    extents: Few<Extent>,
    kind: Kind<'a>,
    /// For an insert, known only once it has been decided.
    slot: Slot,
}

enum Kind<'a> {
    Insert(TenantNumber, &'a Save),
    Evict(Record),
}

impl Catalog {
    /// Applies some of the first commands of the entry at `position`, and gives how many. The next needs [`Self::apply`].
    pub fn apply_batch(
        &mut self,
        position: u64,
        commands: &[Command],
        run_all: RunAll,
        changes: &mut Vec<Change>,
    ) -> usize {
        let (mut steps, mut plain) = (Vec::new(), commands.len());
        for (share, first_unusual) in map_all(run_all, by_weight(commands, TASKS), |share| self.check(commands, share))
        {
            steps.extend(share);
            if let Some(command) = first_unusual {
                plain = command;
                break;
            }
        }
        let count = first_conflict(&steps).map_or(plain, |command| command.min(plain));
        steps.truncate(steps.partition_point(|step| step.command < count));
        if count > 0 {
            self.position = position;
            self.decide(&commands[..count], &mut steps, changes);
            self.change(&steps, run_all);
        }
        count
    }

    /// Gives the steps of these commands, up to the first that is not plain.
    fn check<'a>(&self, commands: &'a [Command], share: std::ops::Range<usize>) -> (Vec<Step<'a>>, Option<usize>) {
        let (mut steps, mut room) = (Vec::new(), Prefetch::default());
        let weight: usize = commands[share.clone()].iter().map(Command::weight).sum();
        for group in by_weight(&commands[share.clone()], weight.div_ceil(PREFETCHED)) {
            let group = share.start + group.start..share.start + group.end;
            self.prefetch_checks(&commands[group.clone()], &mut room);
            for at in group {
                if self.check_command(at, &commands[at], &mut steps).is_none() {
                    return (steps, Some(at));
                }
            }
        }
        (steps, None)
    }

    fn check_command<'a>(&self, at: usize, command: &'a Command, steps: &mut Vec<Step<'a>>) -> Option<()> {
        match command {
            Command::Save(save) => {
                let tenant = self.tenant_number(save.tenant)?;
                let [place] = &save.places[..] else { return None };
                if self.copies_in(tenant, save.identity.key).next().is_some() {
                    return None;
                }
                let home = self.admit(save.tenant, save.identity, place)?;
                let (hash, kind) = (self.hash(tenant, save.identity.key), Kind::Insert(tenant, save));
                steps.push(Step { command: at, home, hash, extents: place.extents.clone(), kind, slot: Slot(0) });
            }
            Command::Drop { namespace, cause: Cause::Evicted, copies } => {
                let home =
                    self.namespace_number(*namespace).filter(|&home| !self.namespace(home).mounted.forgetting)?;
                for &CopyName { name, copy } in copies {
                    let mut held = self.copies(name);
                    let slot = held.next()?;
                    let record = *self.record(slot);
                    if held.next().is_some() || self.namespace_of(slot) != home || record.copy_id() != copy {
                        return None;
                    }
                    let (hash, extents) = (self.hash(record.tenant, record.key), self.extents(slot).collect());
                    steps.push(Step { command: at, home, hash, extents, kind: Kind::Evict(record), slot });
                }
            }
            Command::Barrier(_) | Command::Used { .. } => {}
            _ => return None,
        }
        Some(())
    }

    fn decide(&mut self, commands: &[Command], steps: &mut [Step], changes: &mut Vec<Change>) {
        let mut decided = 0;
        for (at, command) in commands.iter().enumerate() {
            if let Command::Barrier(token) = *command {
                changes.push(Change::Barrier(token));
            }
            while steps.get(decided).is_some_and(|step| step.command == at) {
                if decided % PREFETCHED == 0 {
                    self.prefetch_steps(&steps[decided..steps.len().min(decided + PREFETCHED)]);
                }
                self.decide_step(&mut steps[decided], changes);
                decided += 1;
            }
        }
    }

    fn prefetch_steps(&self, steps: &[Step]) {
        steps.iter().for_each(|step| self.prefetch_namespace(step.home));
        let is_insert = |step: &&Step| matches!(step.kind, Kind::Insert(..));
        steps.iter().filter(|step| !is_insert(step)).for_each(|step| self.pages.prefetch_removal(step.slot));
        self.pages.prefetch_inserts(steps.iter().filter(is_insert).map(|step| &self.namespace(step.home).list));
    }

    fn decide_step(&mut self, step: &mut Step, changes: &mut Vec<Change>) {
        match step.kind {
            Kind::Insert(tenant, save) => {
                let record = Record::new(tenant, save.identity, save.places[0].generation, save.terms);
                step.slot = self.store(step.home, record, &step.extents);
                self.objects += 1;
                let name = Name { tenant: save.tenant, key: save.identity.key };
                changes.push(Change::Inserted { slot: step.slot, hint: Some(save.hint) });
                changes.push(Change::Stored(Verdict { name, object: save.identity.object, accepted: true }));
            }
            Kind::Evict(record) => {
                self.unstore(step.home, step.slot, &record);
                self.objects -= 1;
                let (slot, namespace, extents) = (step.slot, step.home, step.extents.clone());
                changes.push(Change::Removed(Removal {
                    slot,
                    namespace,
                    record,
                    extents,
                    cause: Cause::Evicted,
                    heir: None,
                }));
            }
        }
    }

    fn change(&mut self, steps: &[Step], run_all: RunAll) {
        let per_task = self.namespaces.len().div_ceil(TASKS).max(1);
        let by_disk = self.namespaces.chunks_mut(per_task).enumerate();
        let by_disk = by_disk.map(|(nth, share)| Box::new(move || change_ranges(share, nth * per_task, steps)) as Task);
        let by_key = self.index.shares(TASKS / 2).map(|mut share| {
            Box::new(move || {
                let ours = Vec::from_iter(steps.iter().filter(|step| share.holds(step.hash)));
                for group in ours.chunks(PREFETCHED) {
                    group.iter().for_each(|step| share.prefetch(step.hash));
                    for step in group {
                        match step.kind {
                            Kind::Insert(..) => share.insert(step.hash, step.slot),
                            Kind::Evict(_) => share.remove(step.hash, step.slot),
                        }
                    }
                }
            }) as Task
        });
        run_all(&mut Vec::from_iter(by_disk.chain(by_key)));
    }
}

/// `share` holds the namespaces from number `first` on.
fn change_ranges(share: &mut [Option<Namespace>], first: usize, steps: &[Step]) {
    let place = |step: &Step| (step.home.0 as usize).wrapping_sub(first);
    let ours = Vec::from_iter(steps.iter().filter(|step| place(step) < share.len()));
    for group in ours.chunks(PREFETCHED) {
        let range = |step: &&Step| Some((&share[place(step)].as_ref()?.occupied, step.extents[0]));
        Occupied::prefetch(group.iter().filter_map(range));
        for step in group {
            let occupied = &mut share[place(step)].as_mut().expect("it was checked").occupied;
            match step.kind {
                Kind::Insert(..) => step.extents.iter().for_each(|&extent| occupied.add(extent)),
                Kind::Evict(_) => step.extents.iter().for_each(|&extent| occupied.subtract(extent)),
            }
        }
    }
}

/// Splits the commands into at most this many runs of about equal work.
fn by_weight(commands: &[Command], runs: usize) -> Vec<std::ops::Range<usize>> {
    let each = commands.iter().map(Command::weight).sum::<usize>().div_ceil(runs.max(1));
    let (mut found, mut start, mut weight) = (Vec::new(), 0, 0);
    for (at, command) in commands.iter().enumerate() {
        weight += command.weight();
        if weight >= each || at + 1 == commands.len() {
            found.push(start..at + 1);
            (start, weight) = (at + 1, 0);
        }
    }
    found
}

/// A command such that no two before it share a key or a range, if any two do.
fn first_conflict(steps: &[Step]) -> Option<usize> {
    let mut keys = FxHashSet::with_capacity_and_hasher(steps.len(), Default::default());
    let on_key = steps.iter().find(|step| !keys.insert(step.hash)).map(|step| step.command);
    let inserts = steps.iter().filter(|step| matches!(step.kind, Kind::Insert(..)));
    let mut ranges =
        Vec::from_iter(inserts.flat_map(|step| step.extents.iter().map(|&it| (step.home, it, step.command))));
    ranges.sort_unstable_by_key(|&(home, extent, _)| (home, extent.offset));
    // Overlaps are a primary's mistake, so the whole batch may as well be applied one command at a time.
    let overlaps = ranges.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1.overlaps(pair[1].1));
    if overlaps { Some(0) } else { on_key }
}
