//! A cache of objects that the workers of one machine share through a folder, in memory or on a local drive.
//!
//! An object's identity names bytes that never change, so nothing here is ever invalidated. The caller must have the
//! identity from a lookup. Every read is verified, so no race and no damage can cost more than a miss.
//!
//! It holds any ranges of a run's blocks, each as one object, and finds them by their [names].
//!
//! The folder holds a data file of pages, and a [log] of events from which each sharer derives the same [ledger]. No
//! call waits for another process, and nothing is read through a mapping, where a file cut short would kill its readers.
//!
//! Any call may block for as long as the folder's drive does, and so may dropping a [`Fill`].

mod files;
mod full;
mod generation;
mod huge_pages;
#[doc(hidden)]
pub mod ledger;
mod log;
#[doc(hidden)]
pub mod names;
mod object;
mod pages;

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    path::Path,
    sync::{
        Arc, Condvar, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep_protocol::{Blocks, ClusterId, ExtentGeneration, Shape, TenantId};
use rustix::rand::{GetRandomFlags, getrandom};

use files::{Folder, PurgeNote};
pub use ledger::Moment;
use ledger::{Event, Name, Segment, Sharer, Ticket};
use log::Log;
use names::Names;
use object::Place;
pub use object::{Fill, Hit};

/// The smallest cache.
pub const MIN_BYTES: u64 = 1 << 20;

/// How often a sharer that is filling shows that it is running.
const PULSE_PERIOD: Duration = Duration::from_millis(10);
/// How long it may be silent before one that wants its object takes over. A mistake costs a second fetch.
const PATIENCE: Duration = Duration::from_millis(50);
/// How often an idle sharer follows the log, lets go of wiped files, and frees the claims of the dead.
const IDLE_PERIOD: Duration = Duration::from_secs(1);

/// A claim of several blocks takes at most this part of the cache, so that a small cache still keeps some of a long run.
const LARGEST_CLAIM_PART: u32 = 8;

/// Names one purge of a tenant. A cluster that is made anew counts its generations again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Purge {
    pub cluster: Option<ClusterId>,
    pub below: ExtentGeneration,
}

pub enum Claim {
    Hit(Hit),
    /// The caller is to fetch it, and write it here too.
    Fill(Fill),
    /// A running sharer is fetching it. Ask again shortly.
    Later,
    /// Other fetches hold the room. Ask again shortly.
    NoRoomYet,
    /// There is no room, or the folder has failed. The caller is to fetch it.
    Refused,
}

/// One tenant's handle on the folder, for any number of threads. A forked child must not use or drop it.
pub struct LocalCache {
    shared: Arc<Shared>,
    tenant: TenantId,
    purges_at_opening: Vec<PurgeNote>,
}

/// The locks are the standard library's, which keep no list of threads that a forked child would inherit.
struct Shared {
    state: Mutex<State>,
    /// Wakes the thread that keeps the pulse.
    changed: Condvar,
    /// Writes to the data file that have not returned.
    writes: AtomicUsize,
    /// Outside the lock, which a thread may hold while the drive hangs.
    closed: AtomicBool,
}

struct State {
    log: Log,
    /// The claims whose [`Fill`] is alive and unfinished.
    filling: BTreeSet<Ticket>,
    serial: u64,
    pulsed: Instant,
    patience: Duration,
    warned: Option<Instant>,
    /// When this sharer last gave a shrunk cache its size back.
    grown: Option<Instant>,
}

impl LocalCache {
    /// Makes the folder if it is missing. `bytes` bounds all of its files, and replaces the size that others gave.
    pub fn open(folder: &Path, bytes: u64, tenant: TenantId) -> io::Result<Self> {
        if bytes < MIN_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("its size is {bytes} bytes, under 1 MiB")));
        }
        let log = Log::open(folder, log::pages_within(bytes), new_sharer()?).map_err(|error| {
            let is_path_right = || Folder::new(folder).and_then(|folder| folder.make()).is_ok();
            match error.kind() {
                ErrorKind::NotFound if is_path_right() => io::Error::other("its files were deleted as it opened"),
                _ => error,
            }
        })?;
        let state = State {
            log,
            filling: BTreeSet::new(),
            serial: 0,
            pulsed: Instant::now(),
            patience: PATIENCE,
            warned: None,
            grown: None,
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            changed: Condvar::new(),
            writes: AtomicUsize::new(0),
            closed: AtomicBool::new(false),
        });
        let purges_at_opening = Folder::new(folder).and_then(|folder| folder.last_purges(tenant)).unwrap_or_default();
        let cache = Self { shared: shared.clone(), tenant, purges_at_opening };
        thread::Builder::new().name("kvkeep-local".into()).spawn(move || shared.keep_pulse())?;
        Ok(cache)
    }

    /// Sets how long another sharer may be silent before this one takes over its fetches.
    pub fn with_patience(self, patience: Duration) -> Self {
        self.shared.state.lock().unwrap().patience = patience;
        self
    }

    /// For each block, whether [`Self::get`] would find it. That does not count as reuse.
    pub fn holds(&self, blocks: &Blocks) -> Vec<bool> {
        let (names, mut held) = (Names::new(self.tenant, blocks), vec![false; blocks.count()]);
        self.shared.with(|state| {
            state.log.catch_up()?;
            for (range, part) in names.cut(&state.log.ledger, blocks) {
                held[range].fill(part.is_some_and(|part| part.entry.segment != Segment::Claimed));
            }
            Ok(())
        });
        held
    }

    /// Those of the blocks that the cache holds, in order. That counts as reuse.
    pub fn get(&self, blocks: &Blocks) -> Vec<Hit> {
        let names = Names::new(self.tenant, blocks);
        let hits = self.shared.with(|state| {
            state.log.catch_up()?;
            let (mut hits, mut used) = (Vec::new(), Vec::new());
            for (range, part) in names.cut(&state.log.ledger, blocks) {
                let Some(part) = part.filter(|part| part.entry.segment != Segment::Claimed) else { continue };
                hits.push(Hit::new(Place::new(&self.shared, &state.log, blocks.slice(range), &part)));
                used.push(part.name);
            }
            used.into_iter().try_for_each(|name| state.log.append(Event::Use { name }))?;
            Ok(hits)
        });
        hits.unwrap_or_default()
    }

    /// Settles who fetches the first of some blocks that were missing, and gives how many of them the answer goes for. A hit
    /// here does not count as reuse: workers that load one prefix together say no more about its future than one would.
    ///
    /// A caller that `can_wait` for room leaves half of it to what has just been filled, which others are about to read.
    pub fn claim(&self, blocks: &Blocks, can_wait: bool) -> (usize, Claim) {
        self.claim_sparing(blocks, can_wait, None)
    }

    /// [`Self::claim`], but it is refused rather than evict what is protected, or has been filled or used `since`.
    pub fn claim_sparing(&self, blocks: &Blocks, can_wait: bool, since: Option<Moment>) -> (usize, Claim) {
        let names = Names::new(self.tenant, blocks);
        let claim = self.shared.with(|state| {
            state.log.catch_up()?;
            // Workers that are restored from one checkpoint would otherwise take each other's claims for their own.
            if state.filling.is_empty() {
                state.log.me = new_sharer()?;
            }
            state.serial += 1;
            let ticket = Ticket { sharer: state.log.me, serial: state.serial };
            if let Some(name) = names.head(&state.log.ledger, blocks.places()).1.map(|part| part.name) {
                state.check_claim(&name, state.patience)?;
            }

            let ledger = &state.log.ledger;
            let (alike, held) = names.head(ledger, blocks.places());
            let count = object::blocks_within(blocks.block_size, alike, ledger.pages() / LARGEST_CLAIM_PART).max(1);
            let pages = object::most_pages(Shape { block_size: blocks.block_size, blocks: count as u16 });
            if held.is_none() && since.is_some_and(|since| !ledger.has_room_from_before(pages, since)) {
                return Ok((alike, Claim::Refused));
            }
            if held.is_none() && ledger.has_room_for(pages, if can_wait { 2 } else { 1 }) {
                let name = names.of(blocks.first..blocks.first + count as u16);
                state.log.append(Event::Claim { name, ticket, pages })?;
            }

            let (alike, part) = names.head(&state.log.ledger, blocks.places());
            let Some(part) = part else {
                // The room may be held by the dead.
                let oldest = state.log.ledger.claims().next();
                oldest.map(|(name, _)| state.check_claim(&name, state.patience)).transpose()?;
                let may_get_room = can_wait && pages <= state.log.ledger.pages();
                return Ok((alike, if may_get_room { Claim::NoRoomYet } else { Claim::Refused }));
            };
            let place = || Place::new(&self.shared, &state.log, blocks.slice(0..alike), &part);
            let claim = if part.entry.segment != Segment::Claimed {
                Claim::Hit(Hit::new(place()))
            } else if part.entry.ticket == ticket {
                if state.filling.is_empty() {
                    self.shared.changed.notify_one();
                }
                state.filling.insert(ticket);
                Claim::Fill(Fill::new(place()))
            } else {
                Claim::Later
            };
            // Another sharer may have claimed a longer range at the same moment.
            let name = names.of(blocks.first..blocks.first + count as u16);
            if !matches!(claim, Claim::Fill(_)) && state.log.ledger.get(&name).is_some_and(|it| it.ticket == ticket) {
                state.log.append(Event::Discard { name, ticket })?;
            }
            Ok((alike, claim))
        });
        claim.unwrap_or((blocks.count(), Claim::Refused))
    }

    /// Claims all of the blocks that it can, for a caller that already has them or will fetch them whatever the answer.
    pub fn fill(&self, blocks: &Blocks) -> Vec<Fill> {
        let (mut fills, mut start) = (Vec::new(), 0);
        while start < blocks.count() {
            let (count, claim) = self.claim(&blocks.slice(start..blocks.count()), false);
            fills.extend(if let Claim::Fill(fill) = claim { Some(fill) } else { None });
            start += count;
        }
        fills
    }

    /// How many of these leading blocks the cache can hold at once beside what it protects. It counts none as used.
    pub fn count_that_fit<'a>(&self, ranges: impl Iterator<Item = &'a Blocks>) -> usize {
        let ranges: Vec<_> = ranges.map(|blocks| (Names::new(self.tenant, blocks), blocks)).collect();
        let count = self.shared.with(|state| {
            state.log.catch_up()?;
            let ledger = &state.log.ledger;
            let (mut room, mut count) = (ledger.unprotected_pages(), 0);
            for (names, blocks) in &ranges {
                for (range, part) in names.cut(ledger, blocks) {
                    let need = match part {
                        Some(part) if part.entry.segment == Segment::Protected => 0,
                        Some(part) => pages::count(&part.entry.runs),
                        None => object::most_pages(Shape { blocks: range.len() as u16, ..blocks.shape() }),
                    };
                    if need > room {
                        return Ok(count + object::blocks_within(blocks.block_size, range.len(), room));
                    }
                    (room, count) = (room - need, count + range.len());
                }
            }
            Ok(count)
        });
        count.unwrap_or(0)
    }

    /// For [`Self::claim_sparing`].
    pub fn moment(&self) -> Option<Moment> {
        self.shared.with(|state| state.log.catch_up().map(|()| state.log.ledger.moment()))
    }

    /// Erases the cache, unless some sharer has done so for this purge of the tenant. Other tenants' copies go too:
    /// nothing says whose bytes lie in a page.
    pub fn purge(&self, purge: Purge) {
        let note = PurgeNote::new(self.tenant, purge);
        let folder_if_due = |state: &State| {
            let folder = Folder::new(state.log.folder())?;
            Ok((!folder.last_purges(self.tenant)?.contains(&note)).then_some(folder))
        };
        if self.shared.with(|state| folder_if_due(state)).flatten().is_some() {
            self.overwrite();
            self.shared.with(|state| {
                folder_if_due(state)?.map_or(Ok(()), |folder| state.log.erase().and_then(|()| folder.note_purge(&note)))
            });
        }
    }

    /// Whether the folder had been erased for this purge before this handle was opened.
    pub fn was_opened_after(&self, purge: Purge) -> bool {
        self.purges_at_opening.contains(&PurgeNote::new(self.tenant, purge))
    }

    /// Erases the cache, whatever has been done before.
    pub fn erase(&self) {
        self.overwrite();
        self.shared.with(|state| state.log.erase());
    }

    /// On a large drive this takes minutes, so it holds no lock.
    fn overwrite(&self) {
        if let Some(data) = self.shared.with(|state| Ok(state.log.data.clone())) {
            let outcome = data.overwrite();
            self.shared.with(|_| outcome);
        }
    }
}

fn new_sharer() -> io::Result<Sharer> {
    let mut bytes = [0; 8];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(Sharer::from_le_bytes(bytes))
}

impl Drop for LocalCache {
    fn drop(&mut self) {
        self.shared.closed.store(true, Relaxed);
        self.shared.changed.notify_one();
    }
}

impl Shared {
    /// A failure of the folder is logged, and is a miss to the caller.
    fn with<T>(&self, work: impl FnOnce(&mut State) -> io::Result<T>) -> Option<T> {
        let mut state = self.state.lock().unwrap();
        work(&mut state).map_err(|error| state.failed(&error)).ok()
    }

    /// Stops the pulse during a write to the data file, so that no one waits for a sharer whose writes hang. A sharer
    /// whose writes return gives a pulse before each.
    fn without_pulse<T>(&self, write: impl FnOnce() -> T) -> T {
        self.writes.fetch_add(1, Relaxed);
        let outcome = write();
        self.writes.fetch_sub(1, Relaxed);
        outcome
    }

    fn keep_pulse(&self) {
        let mut tidied = Instant::now();
        while !self.closed.load(Relaxed) {
            let state = self.state.lock().unwrap();
            let period = if state.filling.is_empty() { IDLE_PERIOD } else { PULSE_PERIOD };
            drop(self.changed.wait_timeout(state, period));
            if self.closed.load(Relaxed) {
                return;
            }
            if self.writes.load(Relaxed) == 0 {
                self.with(State::pulse);
            }
            if tidied.elapsed() >= IDLE_PERIOD {
                self.with(State::tidy);
                tidied = Instant::now();
            }
        }
    }
}

impl State {
    /// Shows that this sharer is running, if others may be waiting for it and it has not just done so.
    fn pulse(&mut self) -> io::Result<()> {
        if self.filling.is_empty() || self.pulsed.elapsed() < PULSE_PERIOD {
            return Ok(());
        }
        self.pulsed = Instant::now();
        self.log.append(Event::Pulse)
    }

    /// Frees the claims that no one is filling, and takes back room that the file system has regained.
    fn tidy(&mut self) -> io::Result<()> {
        self.log.catch_up()?;
        full::grow_back(&mut self.log, &mut self.grown)?;
        let claims: Vec<_> = self.log.ledger.claims().collect();
        self.log.heard.retain(|sharer, _| claims.iter().any(|(_, ticket)| ticket.sharer == *sharer));
        claims.iter().try_for_each(|(name, _)| self.check_claim(name, self.patience.max(IDLE_PERIOD)))
    }

    /// Frees the name's claim, if it has one that is not being filled.
    fn check_claim(&mut self, &name: &Name, patience: Duration) -> io::Result<()> {
        let claim = self.log.ledger.get(&name).filter(|entry| entry.segment == Segment::Claimed);
        let Some(ticket @ Ticket { sharer, .. }) = claim.map(|entry| entry.ticket) else { return Ok(()) };
        let event = if sharer == self.log.me {
            // The record that ended it can have been lost to damage.
            (!self.filling.contains(&ticket)).then_some(Event::Discard { name, ticket })
        } else {
            (self.log.silence(sharer) > patience).then_some(Event::Dismiss { sharer })
        };
        event.map_or(Ok(()), |event| self.log.append(event))
    }

    fn still_holds(&mut self, name: &Name, ticket: Ticket) -> io::Result<bool> {
        self.pulse()?;
        self.log.catch_up()?;
        Ok(self.log.ledger.get(name).is_some_and(|entry| (entry.ticket, entry.segment) == (ticket, Segment::Claimed)))
    }

    fn end_claim(&mut self, ticket: Ticket, event: Event) -> io::Result<()> {
        if self.filling.remove(&ticket) { self.log.append(event) } else { Ok(()) }
    }

    fn failed(&mut self, error: &io::Error) {
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            // If this fails too, the next failure tries again.
            drop(full::shrink(&mut self.log));
        }
        if self.warned.is_none_or(|at| at.elapsed() > Duration::from_secs(60)) {
            self.warned = Some(Instant::now());
            tracing::warn!(folder = %self.log.folder().display(), %error, "the local cache failed, so objects come from the cluster");
        }
    }
}
