//! `kvkeep bench floor`: a load's passes over its bytes in a bare loop, with no lookup, scheduler or hand-over between threads.
//!
//! The sender reads a file, checks each chunk, seals it and sends it. The receiver opens it, checks it and decodes it into place.
//! That is the least that a load which keeps kvkeep's promises can cost. `benchmarks/one_client.py` drives it.

use std::{
    fs::File,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Barrier, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use kvkeep_aes::{Key, TAG_BYTES};
use kvkeep_cluster::{Bodies, Cluster, Deployment, Spec, Value, in_parallel};
use kvkeep_host::HUGE_PAGE_BYTES;
use kvkeep_protocol::{Identity, KeyDigest, ObjectId, limits::CHUNK_BYTES};
use memmap2::{Advice, MmapMut};
use rustix::{
    net::RecvFlags,
    thread::{CpuSet, sched_setaffinity},
    time::{ClockId, clock_gettime},
};
use socket2::SockRef;

/// Of the caller's bytes, in each read of the file.
const SPAN_BYTES: usize = 1 << 20;
const HEADER_BYTES: usize = size_of::<usize>();
const END: usize = usize::MAX;
const IDENTITY: Identity = Identity { key: KeyDigest([0; size_of::<KeyDigest>()]), object: ObjectId([0; 16]), size: 0 };

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Connections, each with a thread at both ends
    #[arg(long, default_value_t = 16)]
    streams: usize,
    #[arg(long, value_delimiter = ',', required = true)]
    server_cores: Vec<usize>,
    #[arg(long, value_delimiter = ',', required = true)]
    client_cores: Vec<usize>,
    /// Where its file goes
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    #[command(flatten)]
    deployment: Deployment,
}

/// Some prefixes of one shape, stored end to end as a node would store them.
struct Stored {
    shape: [usize; 3],
    file: File,
    /// For each prefix, its chunks' offsets, lengths and checksums.
    chunks: Vec<Vec<(usize, usize, u64)>>,
    destination: MmapMut,
}

/// One end of a stream.
struct End {
    socket: TcpStream,
    memory: MmapMut,
    is_sender: bool,
}

fn memory(bytes: usize) -> io::Result<MmapMut> {
    let mut memory = MmapMut::map_anon(bytes.next_multiple_of(HUGE_PAGE_BYTES))?;
    _ = memory.advise(Advice::HugePage);
    memory.fill(1);
    Ok(memory)
}

fn value(prefix: usize, block: usize) -> Value {
    Value::new(&prefix.to_le_bytes(), block as u64)
}

impl Stored {
    fn new(args: &Args, bodies: &Bodies, shape @ [count, size, prefixes]: [usize; 3]) -> Result<Self> {
        let (file, mut end) = (tempfile::tempfile_in(&args.dir)?, 0);
        let (mut block, mut stored) = (vec![0; size], vec![0; CHUNK_BYTES]);
        let mut chunks = vec![Vec::new(); prefixes];
        for page in 0..(prefixes * count * size).div_ceil(HUGE_PAGE_BYTES) {
            _ = kvkeep_host::make_huge_page(&file, page as u64);
        }
        for (prefix, number) in (0..prefixes).flat_map(|prefix| (0..count).map(move |number| (prefix, number))) {
            bodies.fill(value(prefix, number), &mut block);
            for chunk in block.chunks(CHUNK_BYTES) {
                let plan = kvkeep_codec::plan(chunk);
                let stored = &mut stored[..plan.encoded_len()];
                kvkeep_codec::encode(&plan, chunk, stored).ok().context("a block changed")?;
                file.write_all_at(stored, end as u64)?;
                chunks[prefix].push((end, stored.len(), IDENTITY.checksum(0, stored)));
                end += stored.len();
            }
        }
        Ok(Self { shape, file, chunks, destination: memory(count * size)? })
    }

    /// Gives the milliseconds, and the CPU seconds of the senders and of the receivers.
    fn load(&mut self, args: &Args, ends: &mut [End], prefix: usize) -> Result<[f64; 3]> {
        let ([count, size, _], chunks, key) = (self.shape, &self.chunks[prefix], Key::new(&[7; 16]));
        self.destination.fill(0);
        let places = self.destination[..count * size].chunks_mut(size).flat_map(|block| block.chunks_mut(CHUNK_BYTES));
        let places = Vec::from_iter(places.map(Mutex::new));
        let (spans, next) =
            (Vec::from_iter(chunks.chunks(SPAN_BYTES * chunks.len() / (count * size))), AtomicUsize::new(0));
        let send = |End { socket, memory, .. }: &mut End| {
            let (read, sealed) = memory.split_at_mut(SPAN_BYTES + CHUNK_BYTES);
            while let Some((number, span)) = Some(next.fetch_add(1, Relaxed)).and_then(|at| Some((at, *spans.get(at)?)))
            {
                let (start, (last, last_length, _)) = (span[0].0, span[span.len() - 1]);
                self.file.read_exact_at(&mut read[..last + last_length - start], start as u64)?;
                for (index, &(at, length, checksum)) in (number * spans[0].len()..).zip(span) {
                    let (chunk, header) = (&read[at - start..][..length], index.to_le_bytes());
                    ensure!(IDENTITY.checksum(0, chunk) == checksum, "the file is damaged");
                    sealed[..HEADER_BYTES].copy_from_slice(&header);
                    // The bytes are made up, so one nonce will do.
                    let tag = key.seal([0; 12], &header, chunk, &mut sealed[HEADER_BYTES..][..length]);
                    sealed[HEADER_BYTES + length..][..TAG_BYTES].copy_from_slice(&tag);
                    socket.write_all(&sealed[..HEADER_BYTES + length + TAG_BYTES])?;
                }
            }
            Ok(socket.write_all(&END.to_le_bytes())?)
        };
        let receive = |End { socket, memory, .. }: &mut End| {
            let mut header = [0; HEADER_BYTES];
            while let index @ ..END = socket.read_exact(&mut header).map(|()| usize::from_le_bytes(header))? {
                let (_, length, checksum) = chunks[index];
                let record = &mut memory[..length + TAG_BYTES];
                rustix::net::recv(&*socket, &mut *record, RecvFlags::WAITALL)?;
                let (chunk, tag) = record.split_last_chunk_mut().expect("it has a tag");
                let is_intact = key.open_in_place([0; 12], &header, chunk, tag).is_ok();
                ensure!(is_intact && IDENTITY.checksum(0, chunk) == checksum, "a chunk is damaged");
                kvkeep_codec::decode(chunk, &mut places[index].lock().unwrap()).ok().context("a chunk is damaged")?;
            }
            Ok(())
        };
        let start = Barrier::new(ends.len());
        let cpu =
            || Some(clock_gettime(ClockId::ThreadCPUTime)).map_or(0.0, |it| it.tv_sec as f64 + it.tv_nsec as f64 / 1e9);
        let times = in_parallel(ends, |end| {
            let mut cores = CpuSet::new();
            (if end.is_sender { &args.server_cores } else { &args.client_cores })
                .iter()
                .for_each(|core| cores.set(*core));
            let settled = sched_setaffinity(None, &cores);
            start.wait();
            settled.context("those cores are not there")?;
            let (began, before) = (Instant::now(), cpu());
            if end.is_sender { send(end) } else { receive(end) }?;
            Ok((end.is_sender, began, Instant::now(), cpu() - before))
        })?;
        let (began, ended) = (times.iter().map(|it| it.1).min(), times.iter().map(|it| it.2).max());
        let used = |is_sender| times.iter().filter(|it| it.0 == is_sender).map(|it| it.3).sum();
        Ok([
            ended.zip(began).map_or(0.0, |(ended, began)| (ended - began).as_secs_f64() * 1e3),
            used(true),
            used(false),
        ])
    }
}

/// Each line of input is `BLOCKS BYTES_EACH PREFIXES WHICH`, and is answered with that load's costs.
pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::plan(Spec { scratch: Some(args.dir.clone()), ..args.deployment.spec("bench") })?;
    let (network, bodies) = (cluster.network.as_ref(), Bodies::new(&args.deployment.bodies())?);
    let mut ends = Vec::new();
    for stream in 0..args.streams.max(1) {
        let node = network.map(|network| &network.nodes[stream % network.nodes.len()]);
        let _on_node = node.map(|node| node.visit()).transpose()?;
        let listener = TcpListener::bind((node.map_or([127, 0, 0, 1].into(), |node| node.ip), 0))?;
        SockRef::from(&listener).set_tcp_congestion(b"reno")?;
        let _on_worker = network.map(|network| network.worker(0).visit()).transpose()?;
        for (socket, is_sender) in [(TcpStream::connect(listener.local_addr()?)?, false), (listener.accept()?.0, true)]
        {
            socket.set_nodelay(true)?;
            SockRef::from(&socket).set_tcp_notsent_lowat(CHUNK_BYTES as u32)?;
            ends.push(End { socket, memory: memory(SPAN_BYTES + 3 * CHUNK_BYTES)?, is_sender });
        }
    }
    let mut stored: Option<Stored> = None;
    for line in io::stdin().lines() {
        let numbers: Vec<usize> =
            line?.split_whitespace().map(str::parse).collect::<Result<_, _>>().unwrap_or_default();
        let &[count @ (1..), size @ (1..), prefixes @ (1..), which] = &numbers[..] else {
            anyhow::bail!("a line must be BLOCKS BYTES_EACH PREFIXES WHICH")
        };
        let (shape, prefix) = ([count, size, prefixes], which % prefixes);
        let same = stored.take().filter(|stored| stored.shape == shape);
        let stored = stored.insert(same.map_or_else(|| Stored::new(&args, &bodies, shape), Ok)?);
        let [ms, node, client] = stored.load(&args, &mut ends, prefix)?;
        let mut blocks = stored.destination[..count * size].chunks(size).enumerate();
        ensure!(blocks.all(|(number, block)| bodies.wrong_bytes(value(prefix, number), block) == 0), "wrong bytes");
        writeln!(io::stdout(), "{}", serde_json::json!({"ms": ms, "node": node, "client": client}))?;
    }
    Ok(())
}
