//! Moves one connection's bytes. Each lane takes the next chunk of its session's most urgent read, so a prefix goes head
//! first however many lanes there are, and a slow lane takes fewer.

use std::{convert::Infallible, io, sync::Arc};

use futures_util::{FutureExt, StreamExt, stream::FuturesOrdered};
use kvkeep_net::{Lane, LaneReceiver, LaneSender, Scratch};
use kvkeep_protocol::{
    data::{ChunkHeader, FromNode, PING_PADDING, ToNode},
    limits::CHUNK_BYTES,
};

use crate::{disk_threads::Direction, session::Session, shared::Shared};

pub(crate) async fn run(shared: &Shared, session: &Arc<Session>, lane: &mut Lane, index: u8) -> io::Result<()> {
    lane.receiver.report_to(session.heard.clone());
    tokio::select! {
        biased;
        () = session.closed.cancelled() => Ok(()),
        Err(error) = receive(session, &mut lane.receiver) => Err(error),
        Err(error) = send(shared, session, &mut lane.sender, index) => Err(error),
    }
}

pub(crate) fn malformed(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

async fn receive(session: &Arc<Session>, lane: &mut LaneReceiver) -> io::Result<Infallible> {
    loop {
        match lane.next().await? {
            ToNode::Begin(begin) => session.begin(&begin)?,
            ToNode::Chunk(header) if header.length as usize <= CHUNK_BYTES => {
                receive_chunk(session, header, lane).await?
            }
            ToNode::Width(width) => session.set_width(width),
            ToNode::End(id) => session.end(id, None),
            ToNode::Ping => {
                lane.body(&mut Scratch::take()[..PING_PADDING.len()]).await?;
                session.pong();
            }
            ToNode::Chunk(_) => return Err(malformed("a chunk is too long")),
            ToNode::Join { .. } => return Err(malformed("a lane joined twice")),
        }
    }
}

async fn receive_chunk(session: &Arc<Session>, header: ChunkHeader, lane: &mut LaneReceiver) -> io::Result<()> {
    let id = header.transfer;
    let Some(mut writing) = session.take_writing(id) else {
        return lane.body(&mut Scratch::take()[..header.length as usize]).await;
    };
    let chunk = writing.receive(header, lane).await?;
    session.moved(Direction::Write);
    match writing.store(chunk).await {
        Err(refusal) => session.end(id, Some(Err(refusal))),
        Ok(()) if !writing.is_complete() => session.put_back(id, writing),
        Ok(()) => {
            let session = session.clone();
            tokio::spawn(async move {
                let written = writing.wait_for_all_but(0).await;
                // The sync is shared with other writes, and takes no more for their being under way.
                session.end_turn(Direction::Write, id);
                session.end(id, Some(if written.is_ok() { writing.finish().await } else { written }));
            });
        }
    }
    Ok(())
}

async fn send(shared: &Shared, session: &Arc<Session>, lane: &mut LaneSender, number: u8) -> io::Result<Infallible> {
    let (work, mut ahead) = (session.join(number), FuturesOrdered::new());
    loop {
        for message in if number == 0 { session.take_unsent() } else { Vec::new() } {
            lane.send_with(&message, if message == FromNode::Pong { PING_PADDING } else { &[] }).await?;
        }
        while let Some((id, reading, index)) = session.claim_chunk(number, ahead.len()) {
            ahead.push_back(async move {
                let chunk = reading.chunk(index).await;
                shared.sending.pass(chunk.as_ref().map_or(0, |chunk| chunk.len())).await;
                (id, index, chunk)
            });
        }
        let (transfer, index, chunk) = match ahead.next().now_or_never().flatten() {
            Some(ready) => ready,
            None => {
                lane.flush().await?;
                tokio::select! {
                    Some(ready) = ahead.next() => ready,
                    () = work.notified() => continue,
                }
            }
        };
        match chunk {
            Ok(chunk) if session.has(transfer) => {
                let header = ChunkHeader { transfer, index, length: chunk.len() as u32, checksum: chunk.checksum() };
                lane.send_with(&FromNode::Chunk(header), &chunk).await?;
                session.moved(Direction::Read);
            }
            Ok(_) => {}
            Err(refusal) => session.end(transfer, Some(Err(refusal))),
        }
    }
}
