//! The least CPU that a node and a client could spend on a gigabyte: each thing that they must do to a chunk, timed by itself.

use std::{
    fs::File,
    hint::black_box,
    io::{self, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kvkeep_aes::Key;
use kvkeep_cluster::{Network, Value};
use kvkeep_protocol::{Identity, limits::CHUNK_BYTES};
use memmap2::{Advice, MmapMut};
use rustix::{
    fs::OFlags,
    time::{ClockId, clock_gettime},
};
use serde_json::json;
use socket2::SockRef;

use super::Args;

/// Far more than the CPU's caches hold, since a drive leaves what it reads in RAM.
const COLD_BYTES: usize = 512 << 20;
const IO_BYTES: usize = 1 << 20;
const TIME_FOR_EACH: Duration = Duration::from_millis(500);

pub fn roofline(args: &Args) -> Result<()> {
    let topology = args.deployment.topology().context("it needs --deployed")?;
    let network = Network::new(topology, 0, 1)?;
    let (cold, mut warm) = (filled(COLD_BYTES)?, filled(IO_BYTES)?);
    let cold_chunk = |number: usize| &cold[number * CHUNK_BYTES % COLD_BYTES..][..CHUNK_BYTES];

    let identity = Identity { key: 0.into(), object: 0.into(), size: COLD_BYTES as u64 };
    let checksum = cost(CHUNK_BYTES, |number| {
        black_box(identity.checksum(0, cold_chunk(number)));
        Ok(())
    })?;
    let copy = cost(CHUNK_BYTES, |number| {
        black_box(&mut warm[..CHUNK_BYTES]).copy_from_slice(cold_chunk(number));
        Ok(())
    })?;
    let [send_unpaced, receive] = send(&network, Some("reno"))?;
    args.print(json!({
        "checksum": checksum,
        "aes_from_cache": seal(|_| cold_chunk(0))?,
        "aes_from_ram": seal(cold_chunk)?,
        "send": send(&network, None)?[0],
        "send_unpaced": send_unpaced,
        "receive": receive,
        "read": args.disks.first().map(|disk| read(&File::open(disk)?, &mut warm)).transpose()?,
        "copy_from_ram": copy,
    }))
}

fn cpu_time() -> Result<Duration> {
    Ok(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?)
}

/// This thread's CPU seconds for each GB, when each `step` handles so many bytes.
fn cost(bytes: usize, mut step: impl FnMut(usize) -> io::Result<()>) -> Result<f64> {
    let (began, cpu_before) = (Instant::now(), cpu_time()?);
    let mut steps = 0;
    while began.elapsed() < TIME_FOR_EACH {
        step(steps)?;
        steps += 1;
    }
    Ok((cpu_time()? - cpu_before).as_secs_f64() / (steps * bytes) as f64 * 1e9)
}

/// On huge pages, as a node's buffers are.
fn filled(bytes: usize) -> Result<MmapMut> {
    let mut memory = MmapMut::map_anon(bytes.next_multiple_of(2 << 20))?;
    let _ = memory.advise(Advice::HugePage);
    Value::new(b"roofline", 0).fill(&mut memory);
    Ok(memory)
}

fn seal<'a>(chunk: impl Fn(usize) -> &'a [u8]) -> Result<f64> {
    let (key, mut sealed) = (Key::new(&[0; 16]), vec![0; CHUNK_BYTES]);
    cost(CHUNK_BYTES, |number| {
        black_box(key.seal([0; _], &[], chunk(number), &mut sealed));
        Ok(())
    })
}

/// Plain TCP from a node to a worker, at each end. Across veth, the sender also pays for the router and for the receiver's half of TCP.
fn send(network: &Network, congestion_control: Option<&str>) -> Result<[f64; 2]> {
    let _on_node = network.nodes[0].visit()?;
    let listener = TcpListener::bind((network.nodes[0].ip, 0))?;
    if let Some(name) = congestion_control {
        SockRef::from(&listener).set_tcp_congestion(name.as_bytes())?;
    }
    let _on_worker = network.worker(0).visit()?;
    let receiver = TcpStream::connect(listener.local_addr()?)?;
    let (mut sender, _) = listener.accept()?;
    let receiving = thread::spawn(move || {
        let bytes = io::copy(&mut io::BufReader::with_capacity(CHUNK_BYTES, receiver), &mut io::sink())?;
        anyhow::Ok(cpu_time()?.as_secs_f64() / bytes as f64 * 1e9)
    });
    let chunk = vec![1; CHUNK_BYTES];
    let sending = cost(CHUNK_BYTES, move |_| sender.write_all(&chunk))?;
    Ok([sending, receiving.join().expect("it does not panic")?])
}

/// Direct reads of the start of a device. A loop device's own copy is made by a kernel thread, and does not count here.
fn read(disk: &File, buffer: &mut [u8]) -> Result<f64> {
    rustix::fs::fcntl_setfl(disk, OFlags::DIRECT)?;
    cost(IO_BYTES, |number| disk.read_exact_at(&mut buffer[..IO_BYTES], (number * IO_BYTES % COLD_BYTES) as u64))
}
