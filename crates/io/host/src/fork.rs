//! Descriptors that a forked child must not keep. Close-on-exec is not enough, since engines fork without exec.
//!
//! A connection and a `flock` last while any copy of their descriptor does, so a child would hide its parent's death.
//! A POSIX lock is not inherited, but it neither excludes a second opener in the same process nor survives that process
//! closing any other descriptor of the file.

#![allow(unsafe_code)]

use std::{
    io,
    ops::{Deref, DerefMut},
    os::fd::{AsRawFd, RawFd},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

/// A bit for each of the 2^20 descriptors that Linux allows by default. Atomics, since a child may take no lock.
static MARKED: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; 1 << 14];
static FORKS_BEGUN: AtomicU64 = AtomicU64::new(0);
static FORKS_ENDED: AtomicU64 = AtomicU64::new(0);

extern "C" fn before_fork() {
    FORKS_BEGUN.fetch_add(1, SeqCst);
}

extern "C" fn in_parent() {
    FORKS_ENDED.fetch_add(1, SeqCst);
}

extern "C" fn in_child() {
    FORKS_ENDED.store(FORKS_BEGUN.load(SeqCst), SeqCst);
    for (index, word) in MARKED.iter().enumerate().filter(|(_, word)| word.load(SeqCst) != 0) {
        let bits = word.swap(0, SeqCst);
        for bit in (0..64).filter(|bit| bits >> bit & 1 == 1) {
            // SAFETY: its owner is part of a client or a node, which a child neither uses nor drops.
            unsafe { libc::close((index * 64 + bit) as RawFd) };
        }
    }
}

/// A `Once` would stay locked in a child that was forked while it ran. Adding the handlers twice does no harm.
fn watch_forks() -> io::Result<()> {
    static IS_WATCHING: AtomicBool = AtomicBool::new(false);
    if !IS_WATCHING.load(SeqCst) {
        // SAFETY: the handlers only use atomics and close descriptors, which is allowed after a fork.
        match unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) } {
            0 => IS_WATCHING.store(true, SeqCst),
            code => return Err(io::Error::from_raw_os_error(code)),
        }
    }
    Ok(())
}

/// While it lives, every forked child closes its descriptor. Drop it before that is closed here.
#[derive(Debug)]
pub struct ClosedInChild {
    word: &'static AtomicU64,
    bit: u64,
}

impl Drop for ClosedInChild {
    fn drop(&mut self) {
        self.word.fetch_and(!self.bit, SeqCst);
    }
}

/// The owner of a descriptor that forked children close.
#[derive(Debug)]
pub struct ParentOnly<T> {
    // Dropped first.
    mark: ClosedInChild,
    inner: T,
}

impl<T: AsRawFd> ParentOnly<T> {
    pub fn new(inner: T) -> io::Result<Self> {
        watch_forks()?;
        let descriptor = inner.as_raw_fd() as usize;
        let word = MARKED.get(descriptor / 64).ok_or(io::Error::from_raw_os_error(libc::EMFILE))?;
        let bit = 1 << (descriptor % 64);
        word.fetch_or(bit, SeqCst);
        Ok(Self { mark: ClosedInChild { word, bit }, inner })
    }

    /// Opens again if a fork came between the opening and the marking, since that child has kept the descriptor.
    pub fn open(open: impl Fn() -> io::Result<T>) -> io::Result<Self> {
        loop {
            if let Ok(opened) = Self::open_once(&open)? {
                return Ok(opened);
            }
        }
    }

    /// Waits for any fork that is under way. The inner error is a descriptor that a child may have kept all the same.
    pub fn open_once(open: impl FnOnce() -> io::Result<T>) -> io::Result<Result<Self, Self>> {
        watch_forks()?;
        loop {
            let ended = FORKS_ENDED.load(SeqCst);
            if FORKS_BEGUN.load(SeqCst) == ended {
                let opened = Self::new(open()?)?;
                return Ok(if FORKS_BEGUN.load(SeqCst) == ended { Ok(opened) } else { Err(opened) });
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// For another owner of the same descriptor, which stays marked throughout.
    pub fn try_map<U: AsRawFd>(self, convert: impl FnOnce(T) -> io::Result<U>) -> io::Result<ParentOnly<U>> {
        Ok(ParentOnly { inner: convert(self.inner)?, mark: self.mark })
    }

    /// For a descriptor that passes to another owner.
    pub fn into_parts(self) -> (ClosedInChild, T) {
        (self.mark, self.inner)
    }
}

impl<T> Deref for ParentOnly<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.inner
    }
}

impl<T> DerefMut for ParentOnly<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.inner
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, fs::File};

    use super::*;

    #[test]
    fn a_fork_during_the_opening_does_not_share_the_lock() {
        let path = std::env::current_exe().unwrap();
        let child = Cell::new(None);
        let file = ParentOnly::open(|| {
            let file = File::open(&path)?;
            if child.get().is_none() {
                // SAFETY: the child only sleeps and exits.
                match unsafe { libc::fork() } {
                    // SAFETY: both are allowed after a fork.
                    0 => unsafe { libc::_exit(libc::sleep(60) as i32) },
                    id => child.set(Some(id)),
                }
            }
            Ok(file)
        });
        file.unwrap().try_lock().unwrap();
        let relocked = File::open(&path).unwrap().try_lock();
        let child = child.get().filter(|id| *id > 0).unwrap();
        // SAFETY: it is this test's own child.
        unsafe { libc::kill(child, libc::SIGKILL) };
        relocked.unwrap();
    }
}
