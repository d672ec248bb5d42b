//! Carries log lines to standard error on a thread of its own, so that a reader that stops holds up nothing.
//!
//! Invariant: logging never waits, and takes no lock that a forked child could inherit. A line that finds the queue
//! full is dropped and counted.

use std::{
    io, process, ptr,
    sync::{
        atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

/// About 1 MB, at 250 bytes a line.
const QUEUED_LINES: usize = 4096;
/// How long a process that is ending waits for its last lines to be read.
const LAST_WAIT: Duration = Duration::from_secs(3);

/// Each `write` is one line.
pub struct LogQueue;

struct Queue {
    /// A forked child has its parent's queue and not its thread, so it makes another.
    process: u32,
    lines: SyncSender<Vec<u8>>,
    unwritten: AtomicUsize,
}

static QUEUE: AtomicPtr<Queue> = AtomicPtr::new(ptr::null_mut());

#[allow(unsafe_code)]
impl Queue {
    fn of_this_process() -> Option<&'static Self> {
        // SAFETY: `start` stores only references that it has leaked.
        unsafe { QUEUE.load(SeqCst).as_ref() }.filter(|queue| queue.process == process::id())
    }

    /// Two threads may each start one. Both then write what they were given, and the later takes all further lines.
    fn start() -> io::Result<&'static Self> {
        extern "C" fn at_exit() {
            flush_logs();
        }
        let (lines, queued) = sync_channel(QUEUED_LINES);
        let queue = &*Box::leak(Box::new(Self { process: process::id(), lines, unwritten: AtomicUsize::new(0) }));
        thread::Builder::new().name("kvkeep-log".into()).spawn(|| queue.write_all(queued))?;
        if QUEUE.swap(ptr::from_ref(queue).cast_mut(), SeqCst).is_null() {
            // SAFETY: the function may run at any time, and does not unwind.
            unsafe { libc::atexit(at_exit) };
        }
        Ok(queue)
    }

    /// It bypasses `io::stderr`, whose lock it would hold for as long as the reader is stuck.
    fn write_all(&self, lines: Receiver<Vec<u8>>) {
        for line in lines {
            let mut rest = &line[..];
            while !rest.is_empty()
                && let Ok(count @ 1..) = rustix::io::retry_on_intr(|| rustix::io::write(rustix::stdio::stderr(), rest))
            {
                rest = &rest[count..];
            }
            self.unwritten.fetch_sub(1, SeqCst);
        }
    }
}

impl io::Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        log_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Queues the bytes as they are.
pub fn log_line(line: &[u8]) {
    let Ok(queue) = Queue::of_this_process().map_or_else(Queue::start, Ok) else { return };
    queue.unwritten.fetch_add(1, SeqCst);
    if queue.lines.try_send(line.into()).is_err() {
        queue.unwritten.fetch_sub(1, SeqCst);
        metrics::counter!("kvkeep_log_dropped_lines_total").increment(1);
    }
}

/// Waits briefly for the lines so far to be written. It also runs when the process exits.
pub fn flush_logs() {
    let is_written = || Queue::of_this_process().is_none_or(|queue| queue.unwritten.load(SeqCst) == 0);
    let began = Instant::now();
    while !is_written() && began.elapsed() < LAST_WAIT {
        thread::sleep(Duration::from_millis(1));
    }
}
