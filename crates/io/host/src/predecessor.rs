//! A process that was just killed keeps its port and its locks until the kernel has freed its memory and ended its I/O.
//! One that is started in its place at once must wait for that, and must still be refused soon if the other is alive.

use std::{
    fs::File,
    io, thread,
    time::{Duration, Instant},
};

const WAIT: Duration = Duration::from_secs(2);

/// Tries again, for a short while, as long as the error is `taken`.
pub fn after_predecessor<T>(taken: io::ErrorKind, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + WAIT;
    loop {
        match take() {
            Err(error) if error.kind() == taken && Instant::now() < deadline => thread::sleep(Duration::from_millis(5)),
            outcome => return outcome,
        }
    }
}

/// Takes the file's lock. `false` means that another process has it.
pub fn lock_after_predecessor(file: &File) -> io::Result<bool> {
    match after_predecessor(io::ErrorKind::WouldBlock, || Ok(file.try_lock()?)) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
