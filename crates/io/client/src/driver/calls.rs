//! A call's beginning and end. Its completion is reported only after each of its gates has closed.

use std::{
    mem,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_client_core::{
    Call, CallError, CallId, Location, Origin, Outcome, Recompute, Stream, Waits,
    chunks::Encoding,
    encryption::{self, Secret},
};
use kvkeep_node_server::LocalDisks;
use tokio_util::sync::CancellationToken;

use super::{Driver, OnDone};
use crate::{
    Completion, Error, Kind,
    buffer::{Owner, Spans},
    completion::Times,
    local_cache::{Local, Parts, Patience},
    operation::Prepared,
    planning::Planning,
};

pub(super) struct Pending {
    pub buffers: Vec<(Arc<Spans>, Owner)>,
    secrets: Option<Vec<Secret>>,
    pub planning: Option<Arc<Planning>>,
    /// One for each buffer of a put, once it is planned.
    pub encodings: Vec<Arc<Encoding>>,
    /// The buffers of a load for which the local cache has been tried.
    pub parts: Parts,
    /// For each buffer, where it was last read from. The local cache counts only if it did not wait for a fetch.
    pub origins: Vec<Origin>,
    pub kind: Kind,
    times: Times,
    stream: Option<Stream>,
    pub waits: Waits,
    pub patience: Patience,
    on_done: OnDone,
}

impl Driver {
    /// The buffers' memory must stay valid until `on_done` is called, or [`Driver::cancel`] has returned.
    pub fn submit(
        self: &Arc<Self>,
        Prepared { kind, times, stream, group, call, buffers, secrets }: Prepared,
        on_done: OnDone,
    ) -> Result<CallId, Error> {
        let origins = vec![Origin::Node; buffers.len()];
        let bytes = buffers.iter().map(|buffer| buffer.spans.len()).fold(0, usize::saturating_add);
        let buffers =
            buffers.into_iter().map(|buffer| (Arc::new(buffer.spans.in_call_of(bytes)), buffer.owner)).collect();
        let mut state = self.lock();
        if state.closed {
            return Err(Error::Closed);
        }
        state.check_own_disk();
        // The address may be known only once the masters' names resolve.
        if let Some(address) = self.local_disks.as_ref().and_then(LocalDisks::address).filter(|_| self.serves_peers) {
            state.machine.serve_peers_at(address.clone());
        }
        let call = match call {
            // There is nowhere to put what it would fetch.
            Call::Prefetch { keys } if state.local.is_none() => Call::Identify { keys, prefix: true, readers: 0 },
            call => call,
        };
        let timeout = times.deadline.saturating_duration_since(Instant::now());
        let mut patience = Patience::of_call(timeout);
        patience.looked_up = times.began;
        // A prefetch that is cut short still has to learn what the local cache took.
        let kept_back = if kind == Kind::Prefetch { patience.longest_wait } else { Duration::ZERO };
        let recompute = times.recompute.map(|recompute| Recompute { spent: times.began.elapsed(), ..recompute });
        let id = state.machine.start_in(self.now(), group, call, timeout - kept_back, recompute)?;
        let pending = Pending {
            buffers,
            secrets,
            planning: None,
            encodings: Vec::new(),
            parts: Parts::default(),
            origins,
            kind,
            times,
            stream,
            waits: Waits::default(),
            patience,
            on_done,
        };
        state.calls.insert(id, pending);
        if state.local.is_some() {
            state.unreported.insert(id, CancellationToken::new());
        }
        self.carry_out(state);
        Ok(id)
    }

    pub fn cancel(self: &Arc<Self>, call: CallId) {
        let mut state = self.lock();
        state.unreported.get(&call).into_iter().for_each(CancellationToken::cancel);
        state.note_progress(self.now());
        state.machine.cancel(self.now(), call);
        self.carry_out(state);
    }

    pub fn close_stream(self: &Arc<Self>, stream: &Stream) {
        let mut state = self.lock();
        state.note_progress(self.now());
        state.machine.close_stream(self.now(), stream);
        self.carry_out(state);
    }

    /// A save, a prefetch and `exists_locally` first wait for the local cache's writes, so that they agree with each other.
    pub(super) fn complete(
        self: &Arc<Self>,
        call: CallId,
        mut pending: Pending,
        result: Result<Outcome, CallError>,
        local: Option<&Local>,
    ) {
        let objects = match (&result, pending.kind) {
            (_, kind) if kind.finds_prefix() => None,
            (Ok(Outcome::Identified(objects)), _) => {
                Some(objects.iter().map(|object| object.as_ref().ok().map(Location::blocks)).collect())
            }
            (Ok(_), _) if pending.planning.is_some() => Some(Vec::new()),
            _ => None,
        };
        match local.zip(objects) {
            Some((local, objects)) => {
                let (driver, after_writes) =
                    (self.clone(), !matches!(pending.kind, Kind::Origins | Kind::PrefixOrigins));
                let cancelled = self.lock().unreported.get(&call).cloned().unwrap_or_default();
                local.holds(objects, after_writes, pending.patience, cancelled, move |held| {
                    driver.lock().unreported.remove(&call);
                    let origins = held.into_iter().map(|is_held| if is_held { Origin::Local } else { Origin::Node });
                    pending.report(call, result, origins.collect());
                });
            }
            None => {
                if local.is_some() {
                    self.lock().unreported.remove(&call);
                }
                let origins = mem::take(&mut pending.origins);
                pending.report(call, result, origins);
            }
        }
    }
}

impl Pending {
    pub fn spans(&self, buffers: Range<usize>) -> impl Iterator<Item = Arc<Spans>> {
        self.buffers[buffers].iter().map(|(spans, _)| spans.clone())
    }

    fn report(self, call: CallId, result: Result<Outcome, CallError>, origins: Vec<Origin>) {
        let result = match self.secrets {
            Some(secrets) => encryption::decrypted(result, secrets),
            None => result,
        };
        // The callback and a shared body's drop are the caller's code, and this thread serves every other call.
        _ = panic::catch_unwind(AssertUnwindSafe(|| {
            let vectors = self.buffers.into_iter().filter_map(|(_, owner)| match owner {
                Owner::Vector(vector) => Some(vector),
                Owner::Caller | Owner::Shared(_) => None,
            });
            (self.on_done)(Completion::new(
                call.into(),
                (self.kind, self.times, self.stream),
                self.waits,
                result,
                origins,
                vectors.collect(),
            ));
        }));
    }
}
