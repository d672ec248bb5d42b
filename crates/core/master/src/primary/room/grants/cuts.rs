//! Whether a run can be granted as its client has cut it. If not, the client is told enough to cut it right at the next try.
//!
//! Invariant: no run is granted that has a block which can be read, or which another put under way has.

use std::sync::Arc;

use kvkeep_catalog::{Catalog, Held, Name, Slot, has_repeats};
use kvkeep_eviction::Used;
use kvkeep_namespace::{Directory, Namespaces};
use kvkeep_protocol::{
    Few, KeyDigest, MAX_RUN_BLOCKS, ObjectId,
    objects::{BlockState, Found, Reserved, Wanted},
    probe::{self, Guard},
};
use smallvec::SmallVec;

use super::{Granting, chain::parent};
use crate::{context::Context, primary::room::eviction::Charge};

/// A run is evicted whole, so it takes at most one part in this many of a node or a quota. Then a full one, of which puts
/// under way may hold 5%, can also take it.
const LARGEST_PART: u64 = 32;
/// Unless it is as small as this, and takes no more than a quarter. Each run is rounded up to 4 KiB.
const SMALL_RUN_BYTES: u64 = 64 << 10;

pub(super) type States = SmallVec<[BlockState; 32]>;

pub(super) fn recut(states: &[BlockState], most: usize) -> Reserved {
    probe::reached("master: a run was to be cut again");
    Reserved::Recut { blocks: states.to_vec(), most: most as u16 }
}

/// Has the client cut a run of free blocks wherever their `kind` changes. `None` if they are all of one.
pub(super) fn recut_by<K: PartialEq>(keys: &[KeyDigest], kind: impl Fn(KeyDigest) -> K) -> Option<Reserved> {
    let kinds = Vec::from_iter(keys.iter().copied().map(kind));
    let parts = kinds.chunk_by(K::eq).zip([BlockState::Free, BlockState::Later].into_iter().cycle());
    let states = States::from_iter(parts.flat_map(|(part, state)| std::iter::repeat_n(state, part.len())));
    states.contains(&BlockState::Later).then(|| recut(&states, keys.len()))
}

/// What the catalog has of a request's blocks, taken run by run.
pub(super) struct Stored<'a> {
    catalog: &'a Catalog,
    /// Most saves are of new keys only, and need none.
    directory: Option<Arc<Directory>>,
    held: &'a Held,
    passed: usize,
}

impl<'a> Stored<'a> {
    pub fn new(catalog: &'a Catalog, namespaces: &mut Namespaces, held: &'a Held) -> Self {
        Self { catalog, directory: (!held.all().is_empty()).then(|| namespaces.directory()), held, passed: 0 }
    }

    /// Passes the leading runs all of whose blocks exist. Gives their number, and the copies of all the leading blocks that do.
    pub fn pass_existing(&mut self, runs: &[Wanted]) -> (usize, Vec<Used>) {
        let Some(directory) = &self.directory else { return (0, Vec::new()) };
        let (mut readable, mut last) = (Vec::new(), None::<&[Slot]>);
        let exists = |run: &&Wanted| {
            let mut blocks = (self.passed..).take(run.keys().len()).map(|at| self.held.copies(at));
            let exists = blocks.all(|copies| {
                last.replace(copies) == Some(copies) || directory.find(self.catalog, copies, &mut readable).is_ok()
            });
            self.passed += if exists { run.keys().len() } else { 0 };
            exists
        };
        let existing = runs.iter().take_while(exists).count();
        (existing, readable.iter().map(|&slot| Used::of(self.catalog, slot)).collect())
    }

    /// The copies of the first of these runs' blocks that is stored, whether or not it can be read. They are the next to be passed.
    pub fn first_stored(&self, runs: &[Wanted]) -> Option<&[Slot]> {
        self.directory.as_ref()?;
        let mut blocks = (self.passed..).zip(runs.iter().flat_map(Wanted::keys)).map(|(at, _)| self.held.copies(at));
        blocks.find(|copies| !copies.is_empty())
    }

    /// Passes the next run. Gives the state of each block, and the objects that any of them are in.
    pub fn pass(&mut self, run: &Wanted) -> (States, Few<ObjectId>) {
        let (mut states, mut objects) = (States::from_elem(BlockState::Free, run.keys().len()), Few::new());
        let blocks = (self.passed..).map(|at| self.held.copies(at)).zip(&mut states).take(checked(run));
        for ((copies, state), directory) in blocks.zip(self.directory.iter().cycle()) {
            let Some(object) = copies.first().map(|&slot| self.catalog.record(slot).object) else { continue };
            objects.extend(Some(object).filter(|object| !objects.contains(object)));
            *state = match directory.find(self.catalog, copies, &mut Vec::new()) {
                Ok(()) => BlockState::Exists,
                Err(Found::Later) => BlockState::Later,
                Err(_) => BlockState::Free,
            };
        }
        self.passed += states.len();
        (states, objects)
    }
}

fn checked(run: &Wanted) -> usize {
    if probe::broken(Guard::OneRunAtReserve) { 1 } else { run.keys().len() }
}

impl Granting<'_, '_> {
    /// Marks the free blocks that another put has, or that come a second time.
    pub(super) fn mark_busy(&mut self, run: &Wanted, states: &mut [BlockState]) {
        let (tenant, keys) = (self.tenant, run.keys());
        let repeats = keys.len() > 1 && has_repeats(keys);
        if !repeats && !self.reservations.may_have_any(tenant, keys) {
            return;
        }
        for (at, state) in states.iter_mut().enumerate().filter(|(_, state)| **state == BlockState::Free) {
            if repeats && keys[..at].contains(&keys[at]) {
                *state = BlockState::Busy;
            } else if let Some(holder) = self.reservations.get(Name { tenant, key: keys[at] }).map(|it| it.name()) {
                // It may be held by an earlier sending of this very request.
                match self.reservations.take_aborted(holder, run.identity.object) {
                    Some(earlier) => earlier.cancel(self.namespaces, self.evictions, self.pins),
                    None => *state = BlockState::Busy,
                }
            }
        }
    }

    /// Learns from where the first new run of a save goes on.
    pub(super) fn note_ending(&mut self, cx: &Context, head: &Wanted) {
        let catalog = cx.catalog;
        if let Some(key) = parent(head).filter(|_| catalog.packed_blocks() > 0)
            && let Some(tenant) = catalog.tenant_number(self.tenant)
        {
            let in_run = catalog.run_of(tenant, key).map(|(table, at)| (table.name, table.keys().len() - 1 - at));
            let (name, blocks_after) = in_run.unwrap_or((key, 0));
            if let Some(slot) = self.evictions.original(cx, catalog.copies_in(tenant, name)) {
                self.evictions.endings.entry(tenant).or_default().saw_save(&cx.ranking.view, slot, blocks_after);
            }
        }
    }

    /// It trades a record for room on disk, so not while the records run short.
    fn cuts_last_block(&self, cx: &Context, run: &Wanted) -> bool {
        let endings = cx.catalog.tenant_number(self.tenant).and_then(|tenant| self.evictions.endings.get(&tenant));
        endings.is_some_and(|endings| endings.cuts_last_of(run.keys().len()))
            && run.link.is_some_and(|link| link.is_last)
            && self.evictions.is_far_from_limits(cx, Charge::NONE)
    }

    /// How many blocks like these a run of this writer's may have.
    pub(super) fn most_blocks(&self, cx: &Context, run: &Wanted) -> usize {
        let (catalog, blocks) = (cx.catalog, run.keys().len() as u64);
        if blocks == 1 {
            return MAX_RUN_BLOCKS;
        }
        let quota = catalog.tenant_number(self.tenant).and_then(|tenant| catalog.tenant(tenant).quota);
        let disk = match self.own_disk {
            Ok(Some(own)) => Some(catalog.namespace(own).mounted.disk.geometry.data.length),
            _ => self.placement.mean_node_bytes(),
        };
        let room = quota.map(|bytes| bytes / u64::from(self.request.copies)).into_iter().chain(disk).min();
        let bytes = room.map(|room| (room / LARGEST_PART).max(SMALL_RUN_BYTES.min(room / 4)));
        bytes
            .map_or(MAX_RUN_BLOCKS, |bytes| (bytes / run.identity.size.min(run.footprint / blocks)) as usize)
            .clamp(1, if self.cuts_last_block(cx, run) { run.keys().len() - 1 } else { MAX_RUN_BLOCKS })
    }
}
