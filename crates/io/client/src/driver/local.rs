//! Tries the local cache for a load's blocks, and gives the machine its answers.

use std::{sync::Arc, time::Duration};

use kvkeep_client_core::{CallId, Origin};
use kvkeep_protocol::Blocks;

use super::{Driver, State};
use crate::{
    Kind,
    gate::Gate,
    local_cache::{Local, Part, Patience, Tried},
};

pub(super) struct LocalTry {
    local: Arc<Local>,
    call: CallId,
    parts: Vec<Arc<Part>>,
    patience: Patience,
    alone: Option<Patience>,
    is_prefetch: bool,
}

impl State {
    /// `None` if the local cache has closed.
    pub(super) fn local_try(
        &mut self,
        call: CallId,
        objects: Vec<(usize, Blocks)>,
        time_left: Option<Duration>,
    ) -> Option<LocalTry> {
        let local = self.local.clone()?;
        let pending = self.call(call);
        let parts = objects.into_iter().map(|(buffer, blocks)| {
            if time_left.is_some() {
                let chunks = blocks.shape().chunks_per_block();
                pending.spans(buffer..buffer + blocks.count()).for_each(|spans| spans.share(chunks));
            }
            #[allow(unsafe_code)]
            // SAFETY: the memory is a sink's, and is valid until the call is done. Before that the machine leaves each
            // buffer, which closes the gate for it. It reads into one that is not shared only after an answer, which
            // does so too.
            let gate = unsafe { Gate::open(pending.spans(buffer..buffer + blocks.count())) };
            pending.parts.add(buffer, blocks, gate)
        });
        let parts = parts.collect();
        let is_prefetch = pending.kind == Kind::Prefetch;
        let (patience, alone) = (pending.patience, time_left.map(|left| pending.patience.ending_in(left)));
        Some(LocalTry { local, call, parts, patience, alone, is_prefetch })
    }
}

impl Driver {
    pub(super) fn try_local_cache(self: &Arc<Self>, attempt: LocalTry) {
        let LocalTry { local, call, parts, patience, alone, is_prefetch } = attempt;
        let driver = self.clone();
        local.load(parts, patience, alone, is_prefetch, move |buffers, tried| {
            let mut state = driver.lock();
            if let Some(pending) = state.calls.get_mut(&call).filter(|_| tried == Tried::Held) {
                pending.origins[buffers.clone()].fill(Origin::Local);
            }
            match tried {
                Tried::Slow => state.machine.local_cache_is_slow(driver.now(), call, buffers),
                _ => state.machine.tried_local_cache(driver.now(), call, buffers, tried != Tried::Missing),
            }
            driver.carry_out(state);
        });
    }
}
