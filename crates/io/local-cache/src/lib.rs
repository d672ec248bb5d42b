//! A cache of objects that the workers of one machine share through a folder, in memory or on a local drive.
//!
//! An object's identity names bytes that never change, so nothing here is ever invalidated. The caller must have the
//! identity from a lookup. Every read is verified, so no race and no damage can cost more than a miss.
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

use kvkeep_protocol::{ClusterId, ExtentGeneration, Identity, TenantId};
use rustix::rand::{GetRandomFlags, getrandom};

use files::{Folder, PurgeNote};
pub use ledger::Moment;
use ledger::{Event, Name, Segment, Sharer, Ticket};
use log::Log;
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
        let mut me = [0; 8];
        getrandom(&mut me, GetRandomFlags::empty())?;
        let log = Log::open(folder, log::pages_within(bytes), Sharer::from_le_bytes(me))?;
        let state =
            State { log, filling: BTreeSet::new(), serial: 0, pulsed: Instant::now(), warned: None, grown: None };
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

    /// Whether [`Self::get`] would find the object. That does not count as reuse.
    pub fn holds(&self, identity: &Identity) -> bool {
        let name = self.name(identity);
        let segment =
            self.shared.with(|state| state.log.catch_up().map(|()| Some(state.log.ledger.get(&name)?.segment)));
        segment.flatten().is_some_and(|segment| segment != Segment::Claimed)
    }

    /// The object, if the cache holds it. That counts as reuse.
    pub fn get(&self, identity: &Identity) -> Option<Hit> {
        let name = self.name(identity);
        self.shared.with(|state| {
            state.log.catch_up()?;
            let entry = state.log.ledger.get(&name).filter(|entry| entry.segment != Segment::Claimed);
            let Some(entry) = entry else { return Ok(None) };
            let hit = Hit::new(Place::new(&self.shared, &state.log, identity, name, entry));
            state.log.append(Event::Use { name })?;
            Ok(Some(hit))
        })?
    }

    /// Settles who fetches an object that was missing. A hit here does not
    /// count as reuse: workers that load one prefix together say no more about its future than one would.
    ///
    /// A caller that `can_wait` for room leaves half of it to what has just been filled, which others are about to read.
    pub fn claim(&self, identity: &Identity, can_wait: bool) -> Claim {
        self.claim_sparing(identity, can_wait, None)
    }

    /// [`Self::claim`], but it is refused rather than evict what is protected, or has been filled or used `since`.
    pub fn claim_sparing(&self, identity: &Identity, can_wait: bool, since: Option<Moment>) -> Claim {
        let (name, pages) = (self.name(identity), object::most_pages(identity));
        let claim = self.shared.with(|state| {
            state.log.catch_up()?;
            state.serial += 1;
            let ticket = Ticket { sharer: state.log.me, serial: state.serial };
            let is_held = state.check_claim(&name, PATIENCE)? || state.log.ledger.get(&name).is_some();
            if !is_held && since.is_some_and(|since| !state.log.ledger.has_room_from_before(pages, since)) {
                return Ok(Claim::Refused);
            }
            if !is_held && state.log.ledger.has_room_for(pages, if can_wait { 2 } else { 1 }) {
                state.log.append(Event::Claim { name, ticket, pages })?;
            }

            let Some(entry) = state.log.ledger.get(&name) else {
                // The room may be held by the dead.
                let oldest = state.log.ledger.claims().next();
                oldest.map(|(name, _)| state.check_claim(&name, PATIENCE)).transpose()?;
                return Ok(if can_wait && pages <= state.log.ledger.pages() {
                    Claim::NoRoomYet
                } else {
                    Claim::Refused
                });
            };
            let place = || Place::new(&self.shared, &state.log, identity, name, entry);
            if entry.segment != Segment::Claimed {
                Ok(Claim::Hit(Hit::new(place())))
            } else if entry.ticket == ticket {
                if state.filling.is_empty() {
                    self.shared.changed.notify_one();
                }
                state.filling.insert(ticket);
                Ok(Claim::Fill(Fill::new(place())))
            } else {
                Ok(Claim::Later)
            }
        });
        claim.unwrap_or(Claim::Refused)
    }

    /// [`Self::claim`], for a caller that already has the object or will fetch it whatever the answer.
    pub fn fill(&self, identity: &Identity) -> Option<Fill> {
        if let Claim::Fill(fill) = self.claim(identity, false) { Some(fill) } else { None }
    }

    /// How many of these leading objects the cache can hold at once beside what it protects. It counts none as used.
    pub fn count_that_fit<'a>(&self, objects: impl Iterator<Item = &'a Identity>) -> usize {
        let objects: Vec<_> = objects.map(|object| (self.name(object), object::most_pages(object))).collect();
        let count = self.shared.with(|state| {
            state.log.catch_up()?;
            let ledger = &state.log.ledger;
            let needs = objects.iter().map(|(name, most_pages)| match ledger.get(name) {
                Some(entry) if entry.segment == Segment::Protected => 0,
                Some(entry) => pages::count(&entry.runs),
                None => *most_pages,
            });
            Ok(needs
                .scan(ledger.unprotected_pages(), |room, need| room.checked_sub(need).map(|left| *room = left))
                .count())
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
        self.shared.with(|state| {
            let folder = Folder::new(state.log.folder())?;
            let note = PurgeNote::new(self.tenant, purge);
            if !folder.last_purges(self.tenant)?.contains(&note) {
                state.log.erase()?;
                folder.note_purge(&note)?;
            }
            Ok(())
        });
    }

    /// Whether the folder had been erased for this purge before this handle was opened.
    pub fn was_opened_after(&self, purge: Purge) -> bool {
        self.purges_at_opening.contains(&PurgeNote::new(self.tenant, purge))
    }

    /// Erases the cache, whatever has been done before.
    pub fn erase(&self) {
        self.shared.with(|state| state.log.erase());
    }

    fn name(&self, identity: &Identity) -> Name {
        let digest = blake3::hash(&borsh::to_vec(&(self.tenant, identity)).expect("writing to memory cannot fail"));
        *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
    }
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
        claims.iter().try_for_each(|(name, _)| self.check_claim(name, IDLE_PERIOD).map(drop))
    }

    /// Whether the name has a claim that is being filled. It frees one that is not.
    fn check_claim(&mut self, &name: &Name, patience: Duration) -> io::Result<bool> {
        let claim = self.log.ledger.get(&name).filter(|entry| entry.segment == Segment::Claimed);
        let Some(ticket @ Ticket { sharer, .. }) = claim.map(|entry| entry.ticket) else { return Ok(false) };
        let event = if sharer == self.log.me {
            // The record that ended it can have been lost to damage.
            (!self.filling.contains(&ticket)).then_some(Event::Discard { name, ticket })
        } else {
            (self.log.silence(sharer) > patience).then_some(Event::Dismiss { sharer })
        };
        event.map_or(Ok(true), |event| self.log.append(event).map(|()| false))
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
