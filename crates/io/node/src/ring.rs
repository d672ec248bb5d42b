//! A trial: reads through an io_uring on each lane thread, so that no chunk is handed between threads.
#![allow(unsafe_code, deprecated)]

use std::{
    cell::RefCell,
    io,
    os::fd::{AsRawFd, RawFd},
    sync::LazyLock,
};

use io_uring::{IoUring, opcode, types};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::oneshot,
};

pub(crate) static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());

thread_local! {
    static RING: RefCell<Option<IoUring>> = const { RefCell::new(None) };
}

/// The future must not be dropped before it ends, so run it as a task of its own.
pub(crate) async fn read(file: RawFd, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let (done, outcome) = oneshot::channel::<i32>();
    RING.with_borrow_mut(|ring| {
        let ring = ring.get_or_insert_with(|| {
            let ring =
                IoUring::builder().setup_single_issuer().setup_cqsize(8192).build(256).expect("io_uring is allowed");
            tokio::spawn(reap(ring.as_raw_fd()));
            ring
        });
        let entry = opcode::Read::new(types::Fd(file), buffer.as_mut_ptr(), buffer.len() as u32).offset(offset).build();
        // SAFETY: the caller keeps the buffer and the file until the outcome comes.
        unsafe { ring.submission().push(&entry.user_data(Box::into_raw(Box::new(done)) as u64)) }.expect("it is empty");
        ring.submit()
    })?;
    match outcome.await {
        Ok(count) if count as usize == buffer.len() => Ok(()),
        _ => Err(io::Error::other("a read failed")),
    }
}

async fn reap(ring: RawFd) {
    let ready = AsyncFd::with_interest(ring, Interest::READABLE).expect("a ring can be polled");
    while let Ok(mut guard) = ready.readable().await {
        guard.clear_ready();
        RING.with_borrow_mut(|ring| {
            for entry in ring.iter_mut().flat_map(IoUring::completion) {
                // SAFETY: it was boxed for this one entry.
                _ = unsafe { Box::from_raw(entry.user_data() as *mut oneshot::Sender<i32>) }.send(entry.result());
            }
        });
    }
}
