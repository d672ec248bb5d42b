//! Takes a body from a client or from another node, a chunk at a time, and makes it durable.

use std::{collections::VecDeque, io, sync::Arc};

use kvkeep_net::{LaneReceiver, Scratch};
use kvkeep_node::{Direction, Writer};
use kvkeep_protocol::{
    Principal,
    data::{ChunkHeader, Refusal, TransferId, Write, WriteReply},
};
use tokio::sync::oneshot;

use crate::{buffer::Buffer, shared::Shared, source::Chunk, volume::Volume};

/// The I/Os of one write that may wait for the drive, before its lane has to. They hold the smallest blocks whole, so
/// a slow drive seldom keeps a lane from the others.
const MAX_QUEUED: usize = 16;

/// A chunk that has been taken off its lane, and not yet checked.
pub(crate) struct Received(Result<ChunkHeader, Refusal>);

/// A write that the node has admitted. Dropping it unfinished gives it up.
pub(crate) struct Writing {
    shared: Arc<Shared>,
    volume: Arc<Volume>,
    /// Taken only to finish or give up.
    writer: Option<Writer>,
    /// How many full chunks to gather for each I/O.
    span: u32,
    gathered: Option<Gathered>,
    queued: VecDeque<oneshot::Receiver<WriteReply>>,
}

/// Whole blocks that have been checked, at the start of a buffer.
struct Gathered {
    buffer: Buffer,
    length: usize,
    /// Their position in the copy, once there are any.
    at: Option<u64>,
}

impl Writing {
    pub fn begin(shared: &Arc<Shared>, owner: &Principal, write: &Write, span: u32) -> Result<Self, Refusal> {
        let volume = shared.volume(write.grant.namespace)?.clone();
        let writer = volume.unless_stalled(Direction::Write, |node, now| node.begin_write(now, owner, write))?;
        Ok(Self { shared: shared.clone(), volume, writer: Some(writer), span, gathered: None, queued: VecDeque::new() })
    }

    fn writer(&mut self) -> &mut Writer {
        self.writer.as_mut().expect("the write has not ended")
    }

    pub fn is_complete(&mut self) -> bool {
        self.writer().is_complete()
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
        let (room, enough) = (self.writer().room(header), self.writer().access().footprint());
        let Gathered { buffer, length, .. } = match &mut self.gathered {
            Some(gathered) => gathered,
            none => {
                let buffer = self.shared.buffers.take(self.span, enough)?;
                none.insert(Gathered { buffer, length: 0, at: None })
            }
        };
        buffer[*length..].get_mut(room).ok_or(Refusal::Malformed)
    }

    pub async fn store(&mut self, Received(header): Received) -> WriteReply {
        let header = header?;
        self.shared.receiving.pass(header.length as usize).await;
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
        let mut gathered = self.gathered.take().expect("the chunk was received into it");
        let (at, length) = self.writer().accept(&header, &mut gathered.buffer[gathered.length..])?;
        let at = *gathered.at.get_or_insert(at);
        gathered.length += length;
        if !self.is_complete() && gathered.buffer.len() - gathered.length >= self.writer().buffer_bytes() {
            self.gathered = Some(gathered);
            return Ok(());
        }

        let Gathered { buffer, length, .. } = gathered;
        let access = self.writer().access().clone();
        let (done, outcome) = oneshot::channel();
        self.volume.run(Direction::Write, length as u64, move |volume| {
            let written = volume.pin(&access).and_then(|pin| {
                let outcome = pin.write(&volume.file.bodies(), at, &buffer[..length]);
                volume.log_failure(&outcome);
                volume.step(|node, now| node.unpin(now, pin, outcome.is_ok()))
            });
            _ = done.send(written);
        });
        self.queued.push_back(outcome);
        self.wait_for_all_but(MAX_QUEUED).await
    }

    pub async fn wait_for_all_but(&mut self, latest: usize) -> WriteReply {
        while self.queued.len() > latest {
            let outcome = self.queued.pop_front().expect("it is not empty");
            self.volume.wait_for(Direction::Write, outcome).await?.unwrap_or(Err(Refusal::DiskFailed))?;
        }
        Ok(())
    }

    /// Returns once the write is durable.
    pub async fn finish(mut self) -> WriteReply {
        self.wait_for_all_but(0).await?;
        self.volume.sync(self.writer.take().expect("a write ends once")).await
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        if let Some(writer) = self.writer.take().filter(|_| !self.volume.is_broken()) {
            self.volume.step(|node, _| node.abort_write(writer));
        }
    }
}
