//! What the machine allows with no kvkeep in the way: TCP over the same links, and direct I/O on the disk.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Context;
use kvkeep_cluster::{Network, Value, in_parallel, usage::cpu_seconds};
use kvkeep_protocol::limits::CHUNK_BYTES;
use memmap2::{Advice, MmapMut};
use rustix::fs::{FallocateFlags, OFlags};
use serde::Serialize;

use crate::tcp;

pub const TCP_STREAMS: usize = 16;
const TCP_TIME: Duration = Duration::from_secs(2);
const DISK_THREADS: u64 = 32;
const MOST_DISK_BYTES: u64 = 4 << 30;

/// In GB/s.
#[derive(Serialize)]
pub struct Limits {
    pub tcp_one_stream: f64,
    pub tcp: f64,
    pub tcp_cpu_seconds_per_gb: f64,
    pub disk_read: f64,
    /// Over blocks that were written before, with one sync at the end.
    pub disk_write: f64,
}

impl Limits {
    pub fn measure(network: Option<&Network>, dir: &Path, bytes: u64) -> anyhow::Result<Self> {
        let tcp_one_stream = tcp::probe(network, 1, TCP_TIME / 2)?;
        let this = [std::process::id()];
        let before = cpu_seconds(&this)?;
        let tcp = tcp::probe(network, TCP_STREAMS, TCP_TIME)?;
        let tcp_cpu_seconds_per_gb = (cpu_seconds(&this)? - before) / (tcp * TCP_TIME.as_secs_f64());
        let (disk_read, disk_write) = disk(dir, bytes.min(MOST_DISK_BYTES))
            .with_context(|| format!("can't measure the disk at {}", dir.display()))?;
        Ok(Self { tcp_one_stream, tcp, tcp_cpu_seconds_per_gb, disk_read, disk_write })
    }
}

/// Runs `work`, which moves this many chunks.
fn rate(chunks: u64, work: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<f64> {
    let began = Instant::now();
    work()?;
    Ok((chunks * CHUNK_BYTES as u64) as f64 / 1e9 / began.elapsed().as_secs_f64())
}

fn disk(dir: &Path, bytes: u64) -> anyhow::Result<(f64, f64)> {
    fs::create_dir_all(dir)?;
    let file: File = tempfile::tempfile_in(dir)?;
    // A file system that has no direct I/O is used by the nodes without it too.
    let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
    let each = bytes.div_ceil(DISK_THREADS * CHUNK_BYTES as u64);
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, each * DISK_THREADS * CHUNK_BYTES as u64)?;
    let pass = |io: fn(&File, &mut [u8], u64) -> io::Result<()>| {
        let stripe = |thread: u64| {
            // On a huge page, as a node's buffers are: some disks move half as much from scattered small ones.
            let mut page = MmapMut::map_anon(2 << 20)?;
            let _ = page.advise(Advice::HugePage);
            let buffer = &mut page[..CHUNK_BYTES];
            Value::new(b"disk", thread).fill(buffer);
            (0..each).try_for_each(|chunk| io(&file, buffer, (thread * each + chunk) * CHUNK_BYTES as u64))
        };
        rate(each * DISK_THREADS, || {
            in_parallel(0..DISK_THREADS, |thread| Ok(stripe(thread)?)).and_then(|_| Ok(file.sync_data()?))
        })
    };
    let write = |file: &File, buffer: &mut [u8], offset| file.write_all_at(buffer, offset);
    pass(write)?;
    let written = pass(write)?;
    Ok((pass(File::read_exact_at)?, written))
}
