//! Takes a body from a client or from another node, a chunk at a time, and makes it durable.

use std::{collections::VecDeque, io, sync::Arc};

use kvkeep_net::LaneReceiver;
use kvkeep_node::Writer;
use kvkeep_protocol::{
    Principal,
    data::{ChunkHeader, Refusal, Write, WriteReply},
};
use tokio::sync::oneshot;

use crate::{buffer::Buffer, disk_threads::Direction, shared::Shared, volume::Volume};

/// A chunk that has been taken off its lane, and not yet checked.
pub(crate) struct Received(ChunkHeader, Buffer);

/// A write that the node has admitted. Dropping it unfinished gives it up.
pub(crate) struct Writing {
    shared: Arc<Shared>,
    volume: Arc<Volume>,
    /// Taken only to finish or give up.
    writer: Option<Writer>,
    in_flight: VecDeque<oneshot::Receiver<WriteReply>>,
}

impl Writing {
    pub fn begin(shared: &Arc<Shared>, owner: &Principal, write: &Write) -> Result<Self, Refusal> {
        let volume = shared.volume(write.grant.namespace)?.clone();
        let writer = Some(volume.unless_stalled(|node, now| node.begin_write(now, owner, write))?);
        Ok(Self { shared: shared.clone(), volume, writer, in_flight: VecDeque::new() })
    }

    fn writer(&mut self) -> &mut Writer {
        self.writer.as_mut().expect("the write has not ended")
    }

    pub fn is_complete(&mut self) -> bool {
        self.writer().is_complete()
    }

    /// Reads the chunk that `header` announced, whose length the caller has checked.
    pub async fn receive(&mut self, header: ChunkHeader, lane: &mut LaneReceiver) -> io::Result<Received> {
        let mut buffer = self.shared.buffers.take().map_err(io::Error::other)?;
        lane.body(&mut buffer[self.writer().room(&header)]).await?;
        self.shared.receiving.pass(header.length as usize).await;
        Ok(Received(header, buffer))
    }

    /// Checks a chunk and starts writing it, and waits until the disk has room for another.
    pub async fn store(&mut self, Received(header, mut buffer): Received) -> WriteReply {
        let (at, length) = self.writer().accept(&header, &mut buffer)?;
        let (access, (done, outcome)) = (self.writer().access().clone(), oneshot::channel());
        self.volume.run(Direction::Write, move |volume| {
            let written = volume.pin(&access).and_then(|pin| {
                let outcome = pin.write(&volume.file.bodies(), at, &buffer[..length]);
                volume.log_failure(&outcome);
                volume.step(|node, now| node.unpin(now, pin, outcome.is_ok()))
            });
            _ = done.send(written);
        });
        self.in_flight.push_back(outcome);
        self.wait_for_all_but(self.shared.depth(&self.volume) - 1).await
    }

    pub async fn wait_for_all_but(&mut self, latest: usize) -> WriteReply {
        while self.in_flight.len() > latest {
            let outcome = self.in_flight.pop_front().expect("it is not empty");
            self.volume.wait_for(outcome).await?.unwrap_or(Err(Refusal::DiskFailed))?;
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
