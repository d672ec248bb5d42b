//! Moves one stream's bytes, a chunk at a time, through a staging buffer that stays in the core's cache.

use std::{
    io::{self, IoSlice, Read as _, Write as _},
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_client_core::{Failure, Job, JobId, chunks};
use kvkeep_net::Stream;
use kvkeep_protocol::{
    Identity, chunk_count, chunk_length,
    data::{ChunkHeader, DataRequest, Read, Refusal, WriteReply},
    frame,
    limits::CHUNK_BYTES,
};

use crate::{
    gate::{Closed, Gate},
    pool::Pool,
};

const PROGRESS_PERIOD: Duration = Duration::from_millis(15);
const CACHE_LINE: usize = 64;

/// Why a connection is of no more use.
pub(crate) struct Stopped(pub Failure);

impl Stopped {
    pub const BROKEN: Self = Self(Failure::Broken);
}

impl From<io::Error> for Stopped {
    fn from(_: io::Error) -> Self {
        Self::BROKEN
    }
}

impl From<Closed> for Stopped {
    fn from(_: Closed) -> Self {
        Self::BROKEN
    }
}

/// Room for a header and, right behind it and on a cache line, a chunk.
pub(crate) struct Staging(Vec<u8>);

impl Default for Staging {
    fn default() -> Self {
        Self(vec![0; ChunkHeader::BYTES + CACHE_LINE + CHUNK_BYTES])
    }
}

impl Staging {
    fn for_chunk(&mut self, identity: &Identity, index: u32) -> &mut [u8] {
        let start = self.0[ChunkHeader::BYTES..].as_ptr().align_offset(CACHE_LINE);
        &mut self.0[start..][..ChunkHeader::BYTES + chunk_length(identity.size, index)]
    }
}

pub(crate) struct Assignment {
    pub job: Job,
    pub gate: Arc<Gate>,
}

pub(crate) type Results = Vec<Result<(), Failure>>;

struct Progress<'a> {
    job: JobId,
    report: &'a dyn Fn(JobId),
    reported: Instant,
}

impl Progress<'_> {
    fn moved(&mut self) {
        if self.reported.elapsed() > PROGRESS_PERIOD {
            (self.report)(self.job);
            self.reported = Instant::now();
        }
    }
}

pub(crate) struct Transfer<'a> {
    pub pool: &'a Pool,
    pub staging: &'a mut Staging,
    pub progressed: &'a dyn Fn(JobId),
}

impl Transfer<'_> {
    /// Runs the jobs of one stream, and gives a result for each. One that costs the connection fails alone.
    pub fn run(&mut self, jobs: &[Assignment]) -> Results {
        let mut results = Vec::with_capacity(jobs.len());
        let mut may_reuse = true;
        while let Some(Assignment { job, gate }) = jobs.get(results.len()) {
            if !gate.is_open() {
                results.push(Err(Failure::Broken));
                continue;
            }
            let pooled = may_reuse.then(|| self.pool.take(&job.address)).flatten();
            let is_pooled = pooled.is_some();
            let Ok(stream) = pooled.map_or_else(|| self.pool.dial(&job.address, gate), Ok) else {
                results.resize(if gate.is_open() { jobs.len() } else { results.len() + 1 }, Err(Failure::Broken));
                continue;
            };
            match self.run_on(stream, jobs, &mut results) {
                Ok(stream) => self.pool.give_back(&job.address, stream),
                // The node may have restarted, or dropped the connection as idle. Trying again is safe: a read
                // brings the same bytes, and a node admits a grant only once.
                Err(Stopped(Failure::Broken)) if is_pooled && jobs[results.len()].gate.is_open() => {
                    self.pool.discard(&job.address);
                    may_reuse = false;
                }
                Err(Stopped(failure)) => results.push(Err(failure)),
            }
        }
        results
    }

    /// Runs the jobs that have no result yet. Gives the connection back only with every reply read to its end.
    fn run_on(&mut self, mut stream: Stream, jobs: &[Assignment], results: &mut Results) -> Result<Stream, Stopped> {
        let jobs = &jobs[results.len()..];
        let mut requests = Vec::with_capacity(256);
        jobs.iter().for_each(|assignment| frame::encode(&assignment.job.request, &mut requests));
        for Assignment { job, gate } in jobs {
            gate.watch(Some(stream.shutdown_handle()))?;
            let result = match &job.request {
                DataRequest::Read(read) => {
                    stream.write_all(&std::mem::take(&mut requests))?;
                    self.read(&mut stream, gate, job.id, read)?
                }
                DataRequest::Write(write) => Ok(self.write(&mut stream, gate, job.id, &requests, &write.identity)?),
            };
            gate.watch(None)?;
            results.push(result.map_err(Failure::Refused));
        }
        Ok(stream)
    }

    /// A node's refusal ends its reply, so the connection goes on.
    fn read(
        &mut self,
        stream: &mut Stream,
        gate: &Gate,
        job: JobId,
        read: &Read,
    ) -> Result<Result<(), Refusal>, Stopped> {
        let indexes = read.first_chunk..read.first_chunk + read.chunks;
        stream.expect(indexes.clone().map(|index| ChunkHeader::BYTES + chunk_length(read.identity.size, index)).sum());
        let mut progress = Progress { job, report: self.progressed, reported: Instant::now() };
        for index in indexes {
            let staged = self.staging.for_chunk(&read.identity, index);
            stream.read_exact(&mut staged[..ChunkHeader::BYTES])?;
            let checksum = match ChunkHeader::decode(*staged.first_chunk().expect("a header was read")).0 {
                Ok(checksum) => checksum,
                Err(Refusal::Malformed) => return Err(Stopped(Failure::Refused(Refusal::Malformed))),
                Err(refusal) => {
                    stream.expect(0);
                    return Ok(Err(refusal));
                }
            };
            let chunk = &mut staged[ChunkHeader::BYTES..];
            // On a slow link a whole chunk takes long enough for its node to seem silent.
            let mut filled = 0;
            while filled < chunk.len() {
                filled += NonZero::new(stream.read(&mut chunk[filled..])?).ok_or(Stopped::BROKEN)?.get();
                progress.moved();
            }
            let copy = |offset, chunk: &[u8]| gate.write(offset, chunk);
            chunks::deliver(&read.identity, index, checksum, chunk, copy).map_err(Stopped)??;
        }
        Ok(Ok(()))
    }

    fn write(
        &mut self,
        stream: &mut Stream,
        gate: &Gate,
        job: JobId,
        mut request: &[u8],
        identity: &Identity,
    ) -> Result<(), Stopped> {
        let mut progress = Progress { job, report: self.progressed, reported: Instant::now() };
        for index in 0..chunk_count(identity.size) {
            let staged = self.staging.for_chunk(identity, index);
            let (header, chunk) = staged.split_at_mut(ChunkHeader::BYTES);
            gate.read(chunks::offset(index), chunk)?;
            header.copy_from_slice(&chunks::header(identity, index, chunk).encode());
            if stream.write_all_vectored(&mut [IoSlice::new(request), IoSlice::new(staged)]).is_err() {
                // A node that refuses may say why and close without reading the rest.
                stream.set_nonblocking(true);
                let refusal = stream.read_frame::<WriteReply>()?.err();
                return Err(Stopped(refusal.map_or(Failure::Broken, Failure::Refused)));
            }
            request = &[];
            progress.moved();
        }
        stream.read_frame::<WriteReply>()?.map_err(|refusal| Stopped(Failure::Refused(refusal)))
    }
}
