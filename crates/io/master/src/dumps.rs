//! Dumps, on threads of their own, each as fast as its reader takes it.

use std::{
    io,
    sync::{Arc, mpsc::Sender},
    time::Duration,
};

use kvkeep_catalog::Image;
use kvkeep_net::FrameSender;
use kvkeep_protocol::{RequestId, admin::AdminReply, control::FromMaster};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::threads::Threads;

/// A peer that reads nothing for this long is cut off.
pub const UNREAD_LIMIT: Duration = Duration::from_secs(60);
/// Each dump can pin a copy of every record.
const MAX_DUMPS: usize = 2;

pub struct Dumps {
    queue: Sender<Dump>,
    turns: Arc<Semaphore>,
}

struct Dump {
    sender: FrameSender,
    request: RequestId,
    image: Image,
    turn: OwnedSemaphorePermit,
}

impl Dumps {
    pub fn start_threads(threads: &Threads) -> io::Result<Self> {
        let timers = Handle::current();
        let run = move |dump: Dump| {
            timers.block_on(dump.run());
            Ok(())
        };
        Ok(Self { queue: threads.pool("dump", MAX_DUMPS, run)?, turns: Arc::new(Semaphore::new(MAX_DUMPS)) })
    }

    pub fn start(&self, sender: FrameSender, request: RequestId, image: Image) {
        match self.turns.clone().try_acquire_owned() {
            Ok(turn) => _ = self.queue.send(Dump { sender, request, image, turn }),
            Err(_) => {
                let refusal = AdminReply::Refused(format!("{MAX_DUMPS} other dumps are under way"));
                sender.send(&FromMaster::Admin(request, refusal));
            }
        }
    }
}

impl Dump {
    async fn run(self) {
        let Self { sender, request, image, turn } = self;
        let send = |reply| sender.send(&FromMaster::Admin(request, reply));
        for extents in image.into_extents().filter(|extents| !extents.is_empty()) {
            send(AdminReply::Extents(extents));
            if timeout(UNREAD_LIMIT, sender.flushed()).await != Ok(true) {
                return sender.close();
            }
        }
        drop(turn);
        send(AdminReply::Done);
    }
}
