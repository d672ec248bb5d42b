//! Threads with a table of descriptors of their own, for calls that may hang in the kernel.
//!
//! No signal ends such a call, and a table is closed only when its last thread has gone. So a thread that shared the process's
//! would keep every port and lock of a killed process, for as long as its drive hangs.

#![allow(unsafe_code)]

use std::{
    collections::VecDeque,
    io, mem,
    os::fd::{AsRawFd, BorrowedFd},
    sync::{Arc, Condvar, Mutex, mpsc},
    thread,
    time::Duration,
};

const SPARE_THREAD_WAIT: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce() + Send>;

/// Its threads hold only the descriptors that it was made with, under the same numbers. They end when it is dropped.
pub struct OwnTable(Arc<Threads>);

#[derive(Default)]
struct Threads {
    state: Mutex<State>,
    arrived: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle: usize,
    is_closed: bool,
}

impl OwnTable {
    /// Fails before Linux 5.9.
    pub fn new(kept: &[BorrowedFd]) -> io::Result<Self> {
        let kept = Vec::from_iter(kept.iter().map(|descriptor| descriptor.as_raw_fd() as u32));
        let (threads, (tell, outcome)) = (Arc::new(Threads::default()), mpsc::channel());
        threads.spawn(move || _ = tell.send(keep_only(kept)))?;
        let table = Self(threads);
        outcome.recv().expect("the thread begins with this").map(|()| table)
    }

    /// `work` must use no other descriptor.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let (tell, outcome) = mpsc::sync_channel(1);
        let job: Box<dyn FnOnce() + Send + '_> = Box::new(move || _ = tell.send(work()));
        // SAFETY: only the lifetime changes. Every job is run, and this waits until `work` has returned or unwound.
        let job = unsafe { mem::transmute::<Box<dyn FnOnce() + Send + '_>, Job>(job) };
        self.0.state.lock().unwrap().jobs.push_back(job);
        self.0.arrived.notify_one();
        outcome.recv().expect("the call has panicked")
    }
}

impl Drop for OwnTable {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().is_closed = true;
        self.0.arrived.notify_all();
    }
}

impl Threads {
    /// The new thread shares this one's table.
    fn spawn(self: &Arc<Self>, prepare: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let threads = self.clone();
        self.state.lock().unwrap().idle += 1;
        let spawned = thread::Builder::new().name("kvkeep-io".into()).stack_size(128 << 10).spawn(move || {
            prepare();
            threads.work();
        });
        spawned.map(drop).inspect_err(|_| self.state.lock().unwrap().idle -= 1)
    }

    /// One always stays idle, since only they can start more. If none can be started, jobs wait for those that there are.
    fn work(self: &Arc<Self>) {
        let mut state = self.state.lock().unwrap();
        loop {
            let has_no_job = |state: &mut State| state.jobs.is_empty() && !state.is_closed;
            state = self.arrived.wait_timeout_while(state, SPARE_THREAD_WAIT, has_no_job).unwrap().0;
            state.idle -= 1;
            let was_last = state.idle == 0;
            if let Some(job) = state.jobs.pop_front() {
                drop(state);
                if was_last {
                    _ = self.spawn(|| {});
                }
                job();
                state = self.state.lock().unwrap();
            } else if state.is_closed || !was_last {
                return;
            }
            state.idle += 1;
        }
    }
}

/// Holds the socket open on a thread with a table of its own, until the result is dropped. It sends a zero byte after each
/// period, so that no proxy takes the connection for idle.
pub fn hold_open(socket: BorrowedFd, period: Duration) -> io::Result<impl Send + use<>> {
    let (socket, (tell, outcome), (holder, dropped)) = (socket.as_raw_fd(), mpsc::channel(), mpsc::channel::<()>());
    thread::Builder::new().name("lifeline".into()).stack_size(128 << 10).spawn(move || {
        let kept = keep_only(vec![socket as u32]);
        let is_kept = kept.is_ok();
        _ = tell.send(kept);
        while is_kept && dropped.recv_timeout(period) == Err(mpsc::RecvTimeoutError::Timeout) {
            // SAFETY: this thread's own table holds the socket, and the byte outlives the call.
            unsafe { libc::send(socket, [0u8].as_ptr().cast(), 1, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL) };
        }
    })?;
    outcome.recv().expect("the thread begins with this").map(|()| holder)
}

/// Gives this thread a copy of its table, with only these in it.
fn keep_only(mut kept: Vec<u32>) -> io::Result<()> {
    block_signals();
    kept.sort_unstable();
    let firsts = [0].into_iter().chain(kept.iter().map(|&descriptor| descriptor + 1));
    let gaps = Vec::from_iter(firsts.zip(kept.iter().copied().chain([u32::MAX])).filter(|(first, end)| first < end));
    // From the top, since the kernel does not even copy what lies above.
    for (first, end) in gaps.into_iter().rev() {
        // SAFETY: the table is this thread's alone by the time that anything is closed, and the thread uses only `kept`.
        if unsafe { libc::syscall(libc::SYS_close_range, first, end - 1, libc::CLOSE_RANGE_UNSHARE) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// A handler that ran on this thread, or on one that it starts, could not write to the pipe that wakes the program.
fn block_signals() {
    let mut all = mem::MaybeUninit::uninit();
    // SAFETY: the first call fills the set that the second reads.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        os::fd::AsFd,
        sync::Barrier,
    };

    use super::*;

    #[test]
    fn its_threads_run_side_by_side_and_hold_no_other_descriptor() {
        let ((mut kept_reader, kept), (mut other_reader, other)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let (table, all) = (OwnTable::new(&[kept.as_fd()]).unwrap(), Barrier::new(8));
        drop(other);
        assert_eq!(other_reader.read(&mut [0]).unwrap(), 0);
        thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| table.run(|| (all.wait(), (&kept).write_all(b"x").unwrap())));
            }
        });
        drop((table, kept));
        assert_eq!(kept_reader.read_to_end(&mut Vec::new()).unwrap(), 8);
    }
}
