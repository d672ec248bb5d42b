//! Moves one connection's bytes. Each lane takes the next chunks of its session's most urgent read, so a prefix goes head
//! first however many lanes there are, and a slow lane takes fewer. One drive's chunks leave in order, and wait for no
//! other drive's.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use kvkeep_net::{Lane, LaneReceiver, LaneSender, Scratch};
use kvkeep_protocol::{
    data::{ChunkHeader, FromNode, Incoming, PING_PADDING, ToNode},
    limits::CHUNK_BYTES,
};

use crate::{
    session::{Claim, Session},
    shared::Shared,
};

pub(crate) async fn run(shared: &Shared, session: &Arc<Session>, lane: &mut Lane, index: u8) -> io::Result<()> {
    lane.receiver.report_to(session.heard.clone());
    tokio::select! {
        biased;
        () = session.closed.cancelled() => Ok(()),
        Err(error) = receive(session, &mut lane.receiver, index) => Err(error),
        Err(error) = send(shared, session, &mut lane.sender, index) => Err(error),
    }
}

pub(crate) fn malformed(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

async fn receive(session: &Arc<Session>, lane: &mut LaneReceiver, number: u8) -> io::Result<Infallible> {
    loop {
        let message = match lane.next().await? {
            Incoming::Known(message) => message,
            Incoming::UnknownBegin(id, why) => {
                session.refuse_unknown(id, &why);
                continue;
            }
        };
        match message {
            ToNode::Begin(begin) => session.begin(&begin)?,
            ToNode::Chunk(header) if header.length as usize <= CHUNK_BYTES => {
                receive_chunk(session, header, lane, number).await?
            }
            ToNode::Part(part) => {
                if let Some(writing) = session.take_writing(part.transfer, number, Some(part)) {
                    session.put_back(part.transfer, number, writing);
                }
            }
            ToNode::Width(width) => session.set_width(width),
            ToNode::Holders(news) if news.is_well_formed() => session.hear_of_holders(news),
            ToNode::Holders(_) => return Err(malformed("a list of peers is malformed")),
            ToNode::Here => session.hear_answer(),
            ToNode::End(id) => session.end(id, None),
            ToNode::Ping => {
                lane.body(&mut Scratch::take()[..PING_PADDING.len()]).await?;
                session.pong(number);
            }
            ToNode::Chunk(_) => return Err(malformed("a chunk is too long")),
            ToNode::Join { .. } => return Err(malformed("a lane joined twice")),
        }
    }
}

async fn receive_chunk(
    session: &Arc<Session>,
    header: ChunkHeader,
    lane: &mut LaneReceiver,
    number: u8,
) -> io::Result<()> {
    let id = header.transfer;
    let Some(mut writing) = session.take_writing(id, number, None) else {
        return lane.body(&mut Scratch::take()[..header.length as usize]).await;
    };
    let chunk = writing.receive(header, lane).await?;
    match session.holding_up_a_lane(writing.store(chunk)).await {
        Err(refusal) => session.end(id, Some(Err(refusal))),
        Ok(()) if writing.wants_more() => session.put_back(id, number, writing),
        Ok(()) if !writing.is_complete() => {}
        Ok(()) => {
            let session = session.clone();
            tokio::spawn(async move {
                let written = writing.written().await;
                // The sync is shared with other writes, and takes no more for their being under way.
                if written.is_ok() {
                    session.end_turn(id);
                }
                session.end(id, Some(if written.is_ok() { writing.finish().await } else { written }));
            });
        }
    }
    Ok(())
}

/// The chunks that a lane has on their way from each drive. Only the next of each is polled, so a chunk is verified just
/// before it is sent.
struct ReadAhead<F: Future> {
    by_drive: BTreeMap<usize, OnTheirWay<F>>,
    /// Drives take turns, from the one after this.
    last_drive: usize,
}

struct OnTheirWay<F> {
    /// Each with the bytes that it counts for.
    chunks: VecDeque<(Pin<Box<F>>, usize)>,
    bytes: usize,
}

impl<F: Future> ReadAhead<F> {
    fn bytes(&self, drive: usize) -> usize {
        self.by_drive.get(&drive).map_or(0, |coming| coming.bytes)
    }

    fn is_empty(&self) -> bool {
        self.by_drive.values().all(|coming| coming.chunks.is_empty())
    }

    fn push(&mut self, drive: usize, bytes: usize, chunk: F) {
        let coming = self.by_drive.entry(drive).or_insert(OnTheirWay { chunks: VecDeque::new(), bytes: 0 });
        coming.chunks.push_back((Box::pin(chunk), bytes));
        coming.bytes += bytes;
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<F::Output> {
        for drives in [self.last_drive + 1..usize::MAX, 0..self.last_drive + 1] {
            for (drive, OnTheirWay { chunks, bytes }) in self.by_drive.range_mut(drives) {
                if let Some(Poll::Ready(chunk)) = chunks.front_mut().map(|(next, _)| next.poll_unpin(context)) {
                    *bytes -= chunks.pop_front().map_or(0, |(_, bytes)| bytes);
                    self.last_drive = *drive;
                    return Poll::Ready(chunk);
                }
            }
        }
        Poll::Pending
    }

    async fn next(&mut self) -> F::Output {
        poll_fn(|context| self.poll_next(context)).await
    }
}

async fn send(shared: &Shared, session: &Arc<Session>, lane: &mut LaneSender, number: u8) -> io::Result<Infallible> {
    let work = session.join(number);
    let mut ahead = ReadAhead { by_drive: BTreeMap::new(), last_drive: 0 };
    let fetch = |ahead: &mut ReadAhead<_>, Claim { drive, transfer, source, span, bytes_each, .. }, room| {
        // The chunks share one buffer.
        let room = Arc::new(room);
        for (index, chunk) in span.clone().zip(source.fetch(span)) {
            let room = Arc::clone(&room);
            ahead.push(drive, bytes_each, async move {
                let chunk = chunk.await;
                let bytes = chunk.as_ref().map_or(0, |chunk| chunk.len());
                session.yield_to_loads(drive, bytes).await;
                shared.sending.pass(bytes).await;
                (transfer, index, chunk, room)
            });
        }
    };
    let (mut without_room, mut full_drives) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        // On the first lane, a pong keeps its place among the other messages.
        if number > 0 && session.take_ping(number) {
            session.waiting_for_peer(number, lane.send_with(&FromNode::Pong, PING_PADDING)).await?;
        }
        for message in if number == 0 { session.take_unsent() } else { Vec::new() } {
            let padding = if message == FromNode::Pong { PING_PADDING } else { &[] };
            session.waiting_for_peer(number, lane.send_with(&message, padding)).await?;
        }
        while let Some(claim) = session.claim(number, ahead.is_empty() && full_drives.is_empty(), |drive| {
            (!full_drives.contains(&drive)).then(|| ahead.bytes(drive))
        }) {
            let budget = &shared.send_budgets[claim.drive];
            match budget.try_take(claim.bytes) {
                Some(room) => fetch(&mut ahead, claim, room),
                None => {
                    full_drives.insert(claim.drive);
                    without_room.push(budget.take(claim.bytes).map(|room| (claim, room)));
                }
            }
        }
        let (transfer, index, chunk, _room) = match ahead.next().now_or_never() {
            Some(ready) => ready,
            None => {
                session.waiting_for_peer(number, lane.flush()).await?;
                tokio::select! {
                    ready = ahead.next() => ready,
                    Some((claim, room)) = without_room.next() => {
                        full_drives.remove(&claim.drive);
                        fetch(&mut ahead, claim, room);
                        continue;
                    }
                    () = work.notified() => continue,
                }
            }
        };
        match chunk {
            Ok(chunk) if session.send_chunk(transfer) => {
                let header = ChunkHeader { transfer, index, length: chunk.len() as u32, checksum: chunk.checksum() };
                session.waiting_for_peer(number, lane.send_with(&FromNode::Chunk(header), &chunk)).await?;
            }
            Ok(_) => {}
            Err(refusal) => session.end(transfer, Some(Err(refusal))),
        }
    }
}
