//! The client's use of the cache on this machine.
//!
//! Its drive may be slow, hang or fill up, and that must cost only its own hits. So only the cache's own threads touch
//! the folder: [readers](load) and one [writer]. Every wait for them is timed on the client's other threads.

mod load;
mod part;
mod waits;
mod writer;

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    ops::Range,
    sync::{Arc, Mutex, OnceLock, mpsc},
    time::Duration,
};

use kvkeep_local_cache::{LocalCache, Purge};
use kvkeep_net::Threads;
use kvkeep_node_server::ServedCache;
use kvkeep_protocol::{Blocks, ClusterId, TenantId};
use rustix::io::Errno;
use tokio::{runtime::Handle, sync::oneshot, time};
use tokio_util::sync::CancellationToken;

use load::Load;
pub(crate) use load::Tried;
pub(crate) use part::{Part, Parts};
pub(crate) use waits::Patience;
use waits::Waits;
pub(crate) use writer::Filler;
use writer::Writer;

use crate::{Config, Error, config};

/// How often a folder that could not be opened is tried again.
const REOPEN_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Local {
    shared: Arc<Shared>,
    writer: Writer,
    readers: Threads,
    /// Threads that never touch the folder.
    timers: Handle,
    patience_to_close: Patience,
}

struct Shared {
    /// Empty until the folder has opened.
    cache: Arc<OnceLock<LocalCache>>,
    /// The tenant's latest purge in each group, for a folder that opens only after it.
    purges: Mutex<BTreeMap<Option<ClusterId>, Purge>>,
    waits: Waits,
    most_readers: usize,
}

impl Local {
    /// Fails only for a mistake in the settings. A folder that is in trouble is opened once it has recovered.
    pub fn open(settings: &config::LocalCache, config: &Config, timers: Handle) -> Result<Arc<Self>, Error> {
        let most_readers = config.settings.streams;
        let shared =
            Arc::new(Shared { cache: Arc::default(), purges: Mutex::default(), waits: Waits::default(), most_readers });
        let local = Self {
            writer: Writer::start(shared.clone())?,
            readers: Threads::start("kvkeep-local", most_readers)?,
            shared,
            timers,
            patience_to_close: Patience::of_call(Config::DEFAULT_TIMEOUT.max(config.timeout)),
        };

        let (report, first_try) = mpsc::channel();
        let opening = keep_opening(local.shared.clone(), settings.clone(), TenantId::of(&config.tenant), report);
        local.readers.handle().spawn(opening);
        let folder = &settings.folder;
        let first_try = first_try.recv_timeout(Config::DEFAULT_TIMEOUT).unwrap_or(Err(ErrorKind::TimedOut.into()));
        match first_try {
            Ok(()) => {}
            Err(error) if is_mistake(&error) => {
                return Err(Error::Config(format!("the local cache {folder:?} can't be used: {error}")));
            }
            Err(error) => {
                tracing::warn!(?folder, %error, "the local cache did not open, and is not used until it does")
            }
        }
        Ok(Arc::new(local))
    }

    pub fn to_serve(&self) -> ServedCache {
        ServedCache(self.shared.cache.clone())
    }

    /// One for each block.
    pub fn fillers_for_save(&self, run: &Blocks, patience: Patience) -> Vec<Option<Arc<Filler>>> {
        vec![self.writer.filler_without_claim(run, patience); run.count()]
    }

    /// Tells `answer` what became of the parts' buffers, a stretch at a time. Their gate is closed by then, and nothing is said
    /// of those that the caller has left. A prefetch reads nothing here, and every block that is not to be fetched counts as loaded.
    ///
    /// With `alone`, the folder has the load to itself for only that long. It then says [`Tried::Slow`], and goes on.
    pub fn load(
        &self,
        parts: Vec<Arc<Part>>,
        patience: Patience,
        alone: Option<Patience>,
        is_prefetch: bool,
        answer: impl Fn(Range<usize>, Tried) + Send + Sync + 'static,
    ) {
        let load = Load::new(self.shared.clone(), self.writer.clone(), parts, patience, is_prefetch, Box::new(answer));
        if self.shared.is_ready(patience) {
            self.readers.handle().spawn(load.clone().run(self.shared.waits.begin()));
            self.timers.spawn(load.watch(alone));
        } else {
            // The answers go to the driver, which is the caller.
            self.timers.spawn(async move { load.give_up() });
        }
    }

    /// Tells `answer` which of the blocks the cache holds: now, or once the chunks that have arrived are written.
    /// If that takes too long, the call is cancelled or the client closes, it holds none. `None` stands for one block.
    pub fn holds(
        &self,
        objects: Vec<Option<Blocks>>,
        after_writes: bool,
        patience: Patience,
        cancelled: CancellationToken,
        answer: impl FnOnce(Vec<bool>) + Send + 'static,
    ) {
        let count = objects.iter().map(|blocks| blocks.as_ref().map_or(1, Blocks::count)).sum();
        let mut reply = Reply { held: vec![false; count], answer: Some(Box::new(answer)) };
        if cancelled.is_cancelled() || !self.shared.is_ready(patience) || objects.is_empty() && self.writer.is_idle() {
            return;
        }
        let (sender, held) = oneshot::channel();
        let look = move |cache: &LocalCache| {
            let holds = |blocks: &Option<Blocks>| blocks.as_ref().map_or(vec![false], |blocks| cache.holds(blocks));
            drop(sender.send(joined(objects).iter().flat_map(holds).collect()));
        };
        if after_writes {
            self.writer.after_backlog(look);
        } else {
            let (shared, wait) = (self.shared.clone(), self.shared.waits.begin());
            self.readers.handle().spawn(async move {
                look(shared.cache());
                drop(wait);
            });
        }
        self.timers.spawn(async move {
            if let Some(Ok(Ok(held))) = cancelled.run_until_cancelled(time::timeout(patience.next_wait(), held)).await {
                reply.held = held;
            }
            drop(reply);
        });
    }

    /// Empties the cache, behind the writes that are waiting, unless that has been done for this purge of the tenant.
    pub fn purge(&self, purge: Purge) {
        self.shared.purges.lock().unwrap().insert(purge.cluster, purge);
        if self.shared.cache.get().is_some() {
            self.writer.purge(purge);
        }
    }

    /// Lets the writer finish, since the process may be about to exit.
    pub fn close(&self) {
        if self.shared.is_ready(self.patience_to_close) {
            let (sender, written) = mpsc::channel();
            self.writer.after_backlog(move |_| _ = sender.send(()));
            _ = written.recv_timeout(self.patience_to_close.longest_wait);
        }
    }
}

/// Makes one range of neighbours in a run.
fn joined(mut ranges: Vec<Option<Blocks>>) -> Vec<Option<Blocks>> {
    ranges.dedup_by(|next, last| last.as_mut().zip(next.as_ref()).is_some_and(|(last, next)| last.extend(next)));
    ranges
}

impl Shared {
    fn is_ready(&self, patience: Patience) -> bool {
        self.cache.get().is_some() && self.waits.longest() < patience.longest_wait
    }

    fn cache(&self) -> &LocalCache {
        self.cache.get().expect("work is given out only once the folder has opened")
    }
}

/// Answers when it is dropped, which also happens to a task whose threads have stopped.
struct Reply {
    held: Vec<bool>,
    answer: Option<Box<dyn FnOnce(Vec<bool>) + Send>>,
}

impl Drop for Reply {
    fn drop(&mut self) {
        if let Some(answer) = self.answer.take() {
            answer(std::mem::take(&mut self.held));
        }
    }
}

async fn keep_opening(
    shared: Arc<Shared>,
    settings: config::LocalCache,
    tenant: TenantId,
    report: mpsc::Sender<io::Result<()>>,
) {
    loop {
        let opened = LocalCache::open(&settings.folder, settings.size, tenant);
        // Only the first report is read.
        drop(report.send(opened.map(|cache| drop(shared.cache.set(cache)))));
        if shared.cache.get().is_some() {
            break;
        }
        time::sleep(REOPEN_PERIOD).await;
    }
    let purges = shared.purges.lock().unwrap().clone();
    purges.into_values().for_each(|purge| shared.cache().purge(purge));
}

/// Whether only other settings or permissions can help.
fn is_mistake(error: &io::Error) -> bool {
    use ErrorKind::*;
    let is_symbolic_link = Errno::from_io_error(error) == Some(Errno::LOOP);
    is_symbolic_link
        || matches!(
            error.kind(),
            InvalidInput | InvalidFilename | NotFound | AlreadyExists | NotADirectory | IsADirectory | PermissionDenied
        )
}
