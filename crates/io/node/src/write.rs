//! Takes a body from a client or from another node, a chunk at a time, and makes it durable.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use kvkeep_net::{LaneReceiver, Scratch};
use kvkeep_node::{Access, Direction, Part, Writer};
use kvkeep_protocol::{
    Principal,
    data::{self, ChunkHeader, Refusal, TransferId, Write, WriteReply},
};
use tokio::sync::oneshot;

use crate::{buffer::Buffer, shared::Shared, source::Chunk, volume::Volume};

/// The I/Os of one write that may wait for the drive, before its lane has to. They hold the smallest blocks whole, so
/// a slow drive seldom keeps a lane from the others.
const MAX_QUEUED: usize = 16;

/// A chunk that has been taken off its lane, and not yet checked.
pub(crate) struct Received(Result<ChunkHeader, Refusal>);

/// A write that the node has admitted, which its parts share. Dropping it unfinished gives it up.
pub(crate) struct Admitted {
    shared: Arc<Shared>,
    volume: Arc<Volume>,
    access: Access,
    /// How many full chunks to gather for each I/O.
    span: u32,
    state: Mutex<State>,
}

struct State {
    /// Taken only to finish or give up.
    writer: Option<Writer>,
    /// The I/Os that nobody waits for yet. A part that has taken one to wait for goes back to the writer only once that has
    /// succeeded. So when the write is complete, these are all that can be in flight.
    queued: VecDeque<oneshot::Receiver<WriteReply>>,
}

/// One part of a write, or all of it.
pub(crate) struct Writing {
    write: Arc<Admitted>,
    /// Until its last chunk.
    part: Option<Part>,
    gathered: Option<Gathered>,
    completed_the_write: bool,
}

/// Whole blocks that have been checked.
struct Gathered {
    buffer: Buffer,
    bytes: Range<usize>,
    /// Their position in the copy.
    at: u64,
}

impl Admitted {
    pub fn new(shared: &Arc<Shared>, owner: &Principal, write: &Write, span: u32) -> Result<Arc<Self>, Refusal> {
        let volume = shared.volume(write.grant.namespace)?;
        let writer = volume.unless_stalled(Direction::Write, |node, now| node.begin_write(now, owner, write))?;
        let (access, state) = (writer.access().clone(), State { writer: Some(writer), queued: VecDeque::new() });
        Ok(Arc::new(Self { shared: shared.clone(), volume, access, span, state: Mutex::new(state) }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// With `None`, all of the write.
    pub fn begin_part(self: &Arc<Self>, part: Option<data::Part>) -> Result<Writing, Refusal> {
        let mut state = self.state();
        let writer = state.writer.as_mut().ok_or(Refusal::Malformed)?;
        let part = match part {
            Some(data::Part { first, count, at, .. }) => writer.part(first, count, at),
            None => writer.whole(),
        };
        Ok(Writing { write: self.clone(), part: Some(part?), gathered: None, completed_the_write: false })
    }

    fn start_io(&self, Gathered { buffer, bytes, at }: Gathered) -> oneshot::Receiver<WriteReply> {
        let (access, (done, outcome)) = (self.access.clone(), oneshot::channel());
        self.volume.run(Direction::Write, bytes.len() as u64, move |volume| {
            let written = volume.pin(&access).and_then(|pin| {
                let outcome = pin.write(&volume.file.bodies(), at, &buffer[bytes]);
                volume.log_failure(&outcome);
                volume.step(|node, now| node.unpin(now, pin, outcome.is_ok()))
            });
            _ = done.send(written);
        });
        outcome
    }

    /// Says whether the write is now complete.
    fn end_part(&self, part: Part) -> Result<bool, Refusal> {
        let mut state = self.state();
        let State { writer: Some(writer), queued } = &mut *state else { return Err(Refusal::Malformed) };
        for (at, bytes) in writer.add(part)? {
            let mut buffer = self.shared.buffers.take(1, bytes.len() as u64).inspect_err(|refusal| {
                // The write must not be saved without these bytes, even if another lane completes it first.
                let (failed, outcome) = oneshot::channel();
                _ = failed.send(Err(*refusal));
                queued.push_back(outcome);
            })?;
            buffer[..bytes.len()].copy_from_slice(&bytes);
            queued.push_back(self.start_io(Gathered { buffer, bytes: 0..bytes.len(), at }));
        }
        Ok(writer.is_complete())
    }

    async fn wait_for_all_but(&self, latest: usize) -> WriteReply {
        let oldest = || Some(self.state()).filter(|state| state.queued.len() > latest)?.queued.pop_front();
        while let Some(outcome) = oldest() {
            self.volume.wait_for(Direction::Write, outcome).await?.unwrap_or(Err(Refusal::DiskFailed))?;
        }
        Ok(())
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let writer = self.state.get_mut().ok().and_then(|state| state.writer.take());
        if let Some(writer) = writer.filter(|_| !self.volume.is_broken()) {
            self.volume.step(|node, _| node.abort_write(writer));
        }
    }
}

impl Writing {
    /// A write of one part.
    pub fn begin(shared: &Arc<Shared>, owner: &Principal, write: &Write, span: u32) -> Result<Self, Refusal> {
        Admitted::new(shared, owner, write, span)?.begin_part(None)
    }

    pub fn wants_more(&self) -> bool {
        self.part.is_some()
    }

    /// True of only one of a write's parts, which must then [finish](Self::finish) it.
    pub fn is_complete(&mut self) -> bool {
        self.completed_the_write
    }

    /// Reads the chunk that `header` announced, whose length the caller has checked.
    pub async fn receive(&mut self, header: ChunkHeader, lane: &mut LaneReceiver) -> io::Result<Received> {
        match self.room(&header) {
            Ok(room) => lane.body(room).await.map(|()| Received(Ok(header))),
            // The lane goes on, so even a chunk that is refused is taken off it.
            Err(refusal) => {
                lane.body(&mut Scratch::take()[..header.length as usize]).await.map(|()| Received(Err(refusal)))
            }
        }
    }

    fn room(&mut self, header: &ChunkHeader) -> Result<&mut [u8], Refusal> {
        let (room, write) = (self.part.as_ref().ok_or(Refusal::Malformed)?.room(header), &self.write);
        let Gathered { buffer, bytes, .. } = match &mut self.gathered {
            Some(gathered) => gathered,
            none => {
                let buffer = write.shared.buffers.take(write.span, write.access.footprint())?;
                none.insert(Gathered { buffer, bytes: 0..0, at: 0 })
            }
        };
        buffer[bytes.end..].get_mut(room).ok_or(Refusal::Malformed)
    }

    pub async fn store(&mut self, Received(header): Received) -> WriteReply {
        let header = header?;
        self.write.shared.receiving.pass(header.length as usize).await;
        self.accept(header).await
    }

    /// For a chunk that this node has read itself, and that so does not count against its link.
    pub async fn store_own(&mut self, index: u32, chunk: &Chunk) -> WriteReply {
        let header =
            ChunkHeader { transfer: TransferId(0), index, length: chunk.len() as u32, checksum: chunk.checksum() };
        self.room(&header)?.copy_from_slice(chunk);
        self.accept(header).await
    }

    /// Checks a chunk, and starts writing it unless the next will fit beside it.
    async fn accept(&mut self, header: ChunkHeader) -> WriteReply {
        let (Some(part), Some(Gathered { buffer, bytes, at })) = (&mut self.part, &mut self.gathered) else {
            unreachable!("the chunk was received into them")
        };
        let (position, new) = part.accept(&header, &mut buffer[bytes.end..])?;
        if bytes.start == bytes.end {
            (*at, bytes.start) = (position, bytes.end + new.start);
        }
        bytes.end += new.end;
        if !part.is_complete() && buffer.len() - bytes.end >= part.buffer_bytes() {
            return Ok(());
        }

        let outcome = self.write.start_io(self.gathered.take().expect("it was just used"));
        self.write.state().queued.push_back(outcome);
        self.write.wait_for_all_but(MAX_QUEUED).await?;
        if let Some(part) = self.part.take_if(|part| part.is_complete()) {
            self.completed_the_write = self.write.end_part(part)?;
        }
        Ok(())
    }

    /// Returns once all of a complete write has reached the drive.
    pub async fn written(&self) -> WriteReply {
        self.write.wait_for_all_but(0).await
    }

    /// Returns once the write is durable.
    pub async fn finish(self) -> WriteReply {
        self.written().await?;
        let writer = self.write.state().writer.take().expect("a write ends once");
        self.write.volume.sync(writer).await
    }
}
