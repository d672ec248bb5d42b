//! A peer on the data path that tests drive by hand, one blocking step at a time. It checks no checksum, and compresses
//! nothing.

use std::{io, sync::LazyLock, time::Duration};

use kvkeep_net::{Endpoint, Error, Lane, Threads};
use kvkeep_protocol::{
    Address, Blocks, TenantId,
    data::{
        Begin, ChunkHeader, ChunkRange, DataRequest, FromNode, Read, Refusal, ToNode, TransferId, Write, WriteReply,
    },
    wire::Wire,
};

const PATIENCE: Duration = Duration::from_secs(60);

/// Panics if `step` takes over a minute.
pub fn block_on<T>(step: impl Future<Output = T>) -> T {
    static THREADS: LazyLock<Threads> = LazyLock::new(|| Threads::start("test-peer", 1).unwrap());
    THREADS.handle().block_on(async { tokio::time::timeout(PATIENCE, step).await.expect("waited too long") })
}

/// A node's side of the handshake.
pub fn accept(endpoint: &Endpoint, socket: std::net::TcpStream) -> Result<Lane, Error> {
    socket.set_nonblocking(true)?;
    block_on(async { endpoint.accept_data(socket.try_into()?).await })
}

/// One lane.
pub struct Peer {
    lane: Lane,
    last_id: u64,
}

impl Peer {
    pub fn dial(endpoint: &Endpoint, node: &Address, tenant: TenantId) -> Result<Self, Error> {
        Self::join(endpoint, node, tenant, (rand::random(), 0))
    }

    /// One lane of a session that may have others.
    pub fn join(
        endpoint: &Endpoint,
        node: &Address,
        tenant: TenantId,
        (session, lane): (u128, u8),
    ) -> Result<Self, Error> {
        let mut peer = Self { lane: block_on(endpoint.connect_data(node, tenant))?, last_id: 0 };
        peer.send(&ToNode::Join { session, lane }, &[])?;
        Ok(peer)
    }

    pub fn send(&mut self, message: &impl Wire, body: &[u8]) -> io::Result<()> {
        block_on(async {
            self.lane.sender.send_with(message, body).await?;
            self.lane.sender.flush().await
        })
    }

    /// The next message that is neither [`FromNode::Alive`] nor [`FromNode::Queued`], with its bytes if it is a chunk.
    pub fn hear(&mut self) -> io::Result<(FromNode, Vec<u8>)> {
        block_on(async {
            loop {
                let message = self.lane.receiver.next().await?;
                let mut body = vec![0; if let FromNode::Chunk(header) = message { header.length as usize } else { 0 }];
                self.lane.receiver.body(&mut body).await?;
                if !matches!(message, FromNode::Alive { .. } | FromNode::Queued(..)) {
                    return Ok((message, body));
                }
            }
        })
    }

    pub fn begin(&mut self, request: DataRequest) -> TransferId {
        self.begin_range(request, None)
    }

    pub fn begin_range(&mut self, request: DataRequest, range: Option<ChunkRange>) -> TransferId {
        self.last_id += 1;
        let (id, time_left_ms) = (TransferId(self.last_id), PATIENCE.as_millis() as u32);
        self.send(
            &ToNode::Begin(Begin { id, call: id.0, bytes_ahead: 0, time_left_ms, may_refer: false, request, range }),
            &[],
        )
        .unwrap();
        id
    }

    /// Gives each chunk of the only read under way, or of the oldest, to `check`, with its index.
    pub fn receive(&mut self, id: TransferId, chunks: u32, mut check: impl FnMut(u32, Vec<u8>)) -> Result<(), Refusal> {
        for _ in 0..chunks {
            match self.hear().unwrap() {
                (FromNode::Chunk(header), chunk) if header.transfer == id => check(header.index, chunk),
                (FromNode::Ended(ended, Err(refusal)), _) if ended == id => return Err(refusal),
                (other, _) => panic!("unexpected {other:?}"),
            }
        }
        self.send(&ToNode::End(id), &[]).unwrap();
        Ok(())
    }

    /// The object's chunks, as they are stored, end to end.
    pub fn read(&mut self, read: Read) -> Result<Vec<u8>, Refusal> {
        let (chunks, id, mut stored) = (read.blocks.chunks(), self.begin(DataRequest::Read(read)), Vec::new());
        self.receive(id, chunks, |_, chunk| stored.extend(chunk)).map(|()| stored)
    }

    /// Begins a write, and waits for its credit.
    pub fn open_write(&mut self, write: &Write) -> Result<TransferId, Refusal> {
        let id = self.begin(DataRequest::Write(write.clone()));
        self.verdict().map(|()| id)
    }

    pub fn send_chunk(&mut self, id: TransferId, blocks: &Blocks, index: u32, body: &[u8]) {
        let place = blocks.shape().chunk(index);
        let chunk = &body[place.block * blocks.block_size as usize..][place.bytes];
        self.send(&ToNode::Chunk(ChunkHeader::new(id, blocks, index, chunk)), chunk).unwrap();
    }

    /// Whether the next thing that the node says is other than a refusal.
    pub fn verdict(&mut self) -> WriteReply {
        if let (FromNode::Ended(_, reply), _) = self.hear().unwrap() { reply } else { Ok(()) }
    }

    pub fn write(&mut self, write: &Write, body: &[u8]) -> WriteReply {
        let id = self.open_write(write)?;
        (0..write.blocks.chunks()).for_each(|index| self.send_chunk(id, &write.blocks, index, body));
        self.verdict()
    }
}
