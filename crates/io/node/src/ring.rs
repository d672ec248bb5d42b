//! A trial: reads through an io_uring on each lane thread, so that no chunk is handed between threads.
#![allow(unsafe_code, deprecated)]

use std::{
    cell::RefCell,
    io,
    os::fd::{AsRawFd, RawFd},
};

use io_uring::{IoUring, opcode, types};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::oneshot,
};

thread_local! {
    static REGISTERED: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
    static RING: RefCell<Option<IoUring>> = const { RefCell::new(None) };
}

/// The future must not be dropped before it ends, so run it as a task of its own.
pub(crate) async fn read(file: RawFd, offset: u64, whole: &mut [u8], range: std::ops::Range<usize>) -> io::Result<()> {
    let (address, length) = (whole.as_mut_ptr().expose_provenance(), whole.len());
    let buffer = &mut whole[range];
    let (done, outcome) = oneshot::channel::<i32>();
    RING.with_borrow_mut(|ring| {
        let ring = ring.get_or_insert_with(|| {
            let ring =
                IoUring::builder().setup_single_issuer().setup_cqsize(8192).build(256).expect("io_uring is allowed");
            ring.submitter().register_buffers_sparse(4096).expect("the kernel is new enough");
            tokio::spawn(reap(ring.as_raw_fd()));
            ring
        });
        let entry = if kvkeep_net::trial("RING", 0) == 2 {
            let index = REGISTERED.with_borrow_mut(|known| {
                known.iter().position(|it| *it == address).unwrap_or_else(|| {
                    let vector =
                        libc::iovec { iov_base: std::ptr::with_exposed_provenance_mut(address), iov_len: length };
                    // SAFETY: in this trial, buffers are never unmapped.
                    unsafe { ring.submitter().register_buffers_update(known.len() as u32, &[vector], None) }
                        .expect("it may lock memory");
                    known.push(address);
                    known.len() - 1
                })
            });
            opcode::ReadFixed::new(types::Fd(file), buffer.as_mut_ptr(), buffer.len() as u32, index as u16)
                .offset(offset)
                .build()
        } else {
            opcode::Read::new(types::Fd(file), buffer.as_mut_ptr(), buffer.len() as u32).offset(offset).build()
        };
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

/// Notes each read's offset, address and length, and reads nothing.
#[derive(Default)]
pub(crate) struct Planner(pub std::sync::Mutex<Vec<(u64, usize, usize)>>);

impl kvkeep_node::Disk for Planner {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.lock().unwrap().push((offset, buffer.as_ptr().addr(), buffer.len()));
        Ok(())
    }
    fn size(&self) -> io::Result<u64> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn pause(&self) {}
}
