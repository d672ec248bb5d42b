//! The threads that serve clients' and nodes' sockets. Each reads and writes its own share of them, so that what the
//! kernel keeps for a socket stays in one core's cache, and trades with the core thread a batch at a time.
//!
//! The core thread encodes its messages itself. That costs it less than having their allocations freed on another core.
//!
//! Invariant: a connection belongs to one shard, so its messages stay in order. No write blocks. A shard empties its
//! mailbox between one round of reads and the next, so it never takes in requests while their replies pile up.

use std::{io, ops::Range, sync::Arc, time::Duration};

use kvkeep_catalog::Image;
use kvkeep_consensus::Bytes;
use kvkeep_master::Frames;
use kvkeep_net::FrameSender;
use kvkeep_protocol::{ConnectionId, RequestId, control::FromMaster, frame};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

use crate::{
    dumps::Dumps,
    event::{Event, Events},
    inbox::{self, BATCH_WORK, Lane},
    station::{Mailbox, Rush, Sleepers},
    threads::Threads,
};

/// A peer that reads nothing for this long is cut off.
pub const UNREAD_LIMIT: Duration = Duration::from_secs(60);
/// From this size, having a frame freed on another core costs less than copying it.
const LARGE_FRAME_BYTES: usize = 1024;
const COALESCED_BYTES: usize = 64 << 10;

pub enum Outgoing {
    /// Where it is in its batch's bytes.
    Frame(Range<usize>),
    LargeFrame(Bytes),
    Dump(RequestId, Box<Image>),
    /// The answer to [`Event::Marker`].
    Reached(oneshot::Sender<()>),
}

#[derive(Default)]
struct Batch {
    items: Vec<(ConnectionId, Outgoing)>,
    bytes: Vec<u8>,
}

/// What a shard's readers share with its writer. Only the shard's own thread takes these locks.
pub struct Shard {
    pub senders: Mutex<FxHashMap<ConnectionId, FrameSender>>,
    /// What has been read since the core thread was last given any, by lane.
    staged: Mutex<[inbox::Batch<Event>; 2]>,
    mailbox: Mailbox<Batch>,
    events: Events,
}

impl Shard {
    pub fn stage(&self, lane: Lane, work: u32, event: Event, bytes: &[u8]) {
        let batch = &mut self.staged.lock()[lane as usize];
        if batch.is_empty() {
            // So that the shard comes round to passing it on.
            self.mailbox.post(Batch::default(), &mut Sleepers::default());
        }
        if batch.push(work, event, bytes) >= BATCH_WORK {
            self.events.push(lane, batch);
        }
    }

    fn pass_on(&self) {
        for (lane, batch) in [Lane::Lookups, Lane::Others].into_iter().zip(&mut *self.staged.lock()) {
            self.events.push(lane, batch);
        }
    }

    fn write(&self, batches: &mut [Batch], dumps: &Dumps) {
        let mut items = Vec::new();
        for Batch { items: theirs, bytes } in batches {
            let bytes = &*bytes;
            items.extend(theirs.drain(..).map(|(connection, outgoing)| (connection, outgoing, bytes)));
        }
        // Brings each connection's messages together, for one system call.
        items.sort_by_key(|(connection, ..)| *connection);
        let (mut items, mut frames, senders) = (items.into_iter().peekable(), Vec::new(), self.senders.lock());
        while let Some((connection, outgoing, bytes)) = items.next() {
            let Some(sender) = senders.get(&connection) else { continue };
            match outgoing {
                Outgoing::Frame(frame) => {
                    frames.extend_from_slice(&bytes[frame]);
                    let more = matches!(items.peek(), Some((next, Outgoing::Frame(_), _)) if *next == connection);
                    if !more || frames.len() >= COALESCED_BYTES {
                        sender.push(&frames, true);
                        frames.clear();
                    }
                }
                Outgoing::LargeFrame(frame) => _ = sender.push(&frame, true),
                Outgoing::Dump(request, image) => dumps.start(sender.clone(), request, image),
                Outgoing::Reached(reader) => _ = reader.send(()),
            }
        }
    }
}

/// Every shard, with its runtime.
#[derive(Clone)]
pub struct Shards(Vec<(Arc<Shard>, Handle)>);

impl Shards {
    pub fn start(count: usize, threads: &Threads, events: &Events, rush: &Rush) -> io::Result<Self> {
        let dumps = Dumps::start_threads(threads)?;
        let start = |_| {
            let (senders, staged) = Default::default();
            let shard = Arc::new(Shard { senders, staged, mailbox: Mailbox::new(), events: events.clone() });
            let (own, dumps) = (shard.clone(), dumps.clone());
            let work = move |batches: &mut Vec<Batch>| {
                own.pass_on();
                own.write(batches, &dumps);
                Ok(())
            };
            let runtime = shard.mailbox.serve(
                "shard",
                threads,
                Builder::new_current_thread().enable_all(),
                rush.clone(),
                work,
            )?;
            Ok((shard, runtime))
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    pub fn of(&self, connection: ConnectionId) -> &(Arc<Shard>, Handle) {
        &self.0[self.index_of(connection)]
    }

    fn index_of(&self, connection: ConnectionId) -> usize {
        connection.0 as usize % self.0.len()
    }
}

/// One turn's messages, on the core thread.
pub struct Replies {
    shards: Shards,
    /// One for each shard.
    batches: Vec<Batch>,
}

impl Replies {
    pub fn new(shards: Shards) -> Self {
        Self { batches: shards.0.iter().map(|_| Batch::default()).collect(), shards }
    }

    fn batch(&mut self, connection: ConnectionId) -> &mut Batch {
        &mut self.batches[self.shards.index_of(connection)]
    }

    pub fn push(&mut self, connection: ConnectionId, outgoing: Outgoing) {
        self.batch(connection).items.push((connection, outgoing));
    }

    pub fn send(&mut self, connection: ConnectionId, message: &FromMaster) {
        self.append(connection, |bytes| frame::encode(message, bytes));
    }

    pub fn send_frames(&mut self, mut frames: Frames) {
        let all = Bytes::from(std::mem::take(&mut frames.bytes));
        for (connection, span) in frames.spans() {
            if span.len() >= LARGE_FRAME_BYTES {
                self.push(connection, Outgoing::LargeFrame(all.slice(span)));
            } else {
                self.append(connection, |bytes| bytes.extend_from_slice(&all[span]));
            }
        }
    }

    fn append(&mut self, connection: ConnectionId, write_frame: impl FnOnce(&mut Vec<u8>)) {
        let Batch { items, bytes } = self.batch(connection);
        let start = bytes.len();
        write_frame(bytes);
        items.push((connection, Outgoing::Frame(start..bytes.len())));
    }

    pub fn flush(&mut self, sleepers: &mut Sleepers) {
        for ((shard, _), batch) in self.shards.0.iter().zip(&mut self.batches) {
            if !batch.items.is_empty() {
                // The buffers stay here, in this core's cache, and the shard gets copies of the exact size.
                let copy = Batch { items: batch.items.drain(..).collect(), bytes: batch.bytes.clone() };
                shard.mailbox.post(copy, sleepers);
                batch.bytes.clear();
            }
        }
    }
}
