//! Dumps, on threads of their own, each as fast as its reader takes it.

use std::{
    io,
    sync::{Arc, mpsc::Sender},
    time::Duration,
};

use kvkeep_master::Image;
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
    reader: Reader,
    contents: Image,
    turn: OwnedSemaphorePermit,
}

struct Reader {
    sender: FrameSender,
    request: RequestId,
    timers: Handle,
}

impl Dumps {
    pub fn start_threads(threads: &Threads) -> io::Result<Self> {
        let run = |dump: Dump| {
            dump.run();
            Ok(())
        };
        Ok(Self { queue: threads.pool("dump", MAX_DUMPS, run)?, turns: Arc::new(Semaphore::new(MAX_DUMPS)) })
    }

    pub fn start(&self, sender: FrameSender, request: RequestId, contents: Image) {
        match self.turns.clone().try_acquire_owned() {
            Ok(turn) => {
                _ = self.queue.send(Dump {
                    reader: Reader { sender, request, timers: Handle::current() },
                    contents,
                    turn,
                })
            }
            Err(_) => {
                let refusal = AdminReply::Refused(format!("{MAX_DUMPS} other dumps are under way"));
                sender.send(&FromMaster::Admin(request, refusal));
            }
        }
    }
}

impl Dump {
    fn run(self) {
        let Self { reader, contents, turn } = self;
        let mut pages = contents.into_extents().filter(|extents| !extents.is_empty());
        let sent = pages.try_for_each(|extents| reader.send(AdminReply::Extents(extents)));
        drop(pages);
        drop(turn);
        if sent.is_ok() {
            reader.sender.send(&FromMaster::Admin(reader.request, AdminReply::Done));
        }
    }
}

impl Reader {
    fn send(&self, page: AdminReply) -> io::Result<()> {
        self.sender.send(&FromMaster::Admin(self.request, page));
        if self.timers.block_on(async { timeout(UNREAD_LIMIT, self.sender.flushed()).await }) != Ok(true) {
            self.sender.close();
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(())
    }
}
