//! The thread that seals large batches of grants, which would be a tenth of the core thread's work for a put.

use std::io;

use kvkeep_master::Grants;
use tokio::runtime::Builder;

use crate::{
    shards::{Replies, Shards},
    station::{Mailbox, Rush, Sleepers},
    threads::Threads,
};

/// Fewer take less time than handing them over.
const LEAST_GRANTS: usize = 16;

pub struct Sealer(Mailbox<Grants>);

impl Sealer {
    pub fn start(threads: &Threads, shards: Shards, rush: Rush) -> io::Result<Self> {
        let (mailbox, mut replies) = (Mailbox::new(), Replies::new(shards));
        let seal = move |batches: &mut Vec<Grants>| {
            batches.drain(..).for_each(|grants| replies.send_frames(grants.seal()));
            replies.flush(&mut Sleepers::default());
            Ok(())
        };
        mailbox.serve("sealer", threads, &mut Builder::new_current_thread(), rush, seal)?;
        Ok(Self(mailbox))
    }

    pub fn send(&self, grants: Grants, replies: &mut Replies, sleepers: &mut Sleepers) {
        if grants.count() < LEAST_GRANTS { replies.send_frames(grants.seal()) } else { self.0.post(grants, sleepers) }
    }
}
