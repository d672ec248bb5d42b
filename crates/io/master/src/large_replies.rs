//! Replies to operators that may not fit one frame. A status grows with every tenant and disk.

use std::sync::Arc;

use kvkeep_net::FrameSender;
use kvkeep_protocol::{RequestId, admin::AdminReply, control::FromMaster, wire};
use tokio::{sync::Semaphore, time::timeout};

use crate::dumps::UNREAD_LIMIT;

const PIECE_BYTES: usize = 1 << 20;

/// One connection's. It holds one large reply at a time, however many are asked for.
pub struct LargeReplies(Arc<Semaphore>);

impl LargeReplies {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    /// A large reply goes in pieces, as fast as its reader takes them.
    pub fn send(&self, sender: &FrameSender, request: RequestId, reply: AdminReply) {
        let encoded = wire::to_vec(&reply);
        if encoded.len() <= PIECE_BYTES {
            sender.queue(&FromMaster::Admin(request, reply));
            return;
        }
        let Ok(turn) = self.0.clone().try_acquire_owned() else {
            sender.queue(&FromMaster::Admin(request, AdminReply::Busy("an earlier reply is still being sent".into())));
            return;
        };
        let sender = sender.clone();
        tokio::spawn(async move {
            let send = |piece: &[u8]| sender.send(&FromMaster::Admin(request, AdminReply::Piece(piece.into())));
            for piece in encoded.chunks(PIECE_BYTES) {
                send(piece);
                if timeout(UNREAD_LIMIT, sender.flushed()).await != Ok(true) {
                    return sender.close();
                }
            }
            drop(turn);
            send(&[]);
        });
    }
}
