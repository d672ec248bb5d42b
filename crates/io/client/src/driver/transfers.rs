//! Opens a gate on a call's buffers for each transfer, gives the transfer to its transport, and closes the gate at its end.

use std::sync::{Arc, Weak};

use kvkeep_client_core::{Failure, Job, Origin, chunks::Download};
use kvkeep_protocol::{
    Time,
    data::{DataRequest, TransferId},
};

use super::{Deferred, Driver, State};
use crate::{
    gate::Gate,
    transfer::{Body, Transfer},
    transport::{OnEnd, Transport},
};

impl Driver {
    pub(super) fn on_end(driver: &Weak<Self>) -> OnEnd {
        let driver = driver.clone();
        Arc::new(move |id, result| driver.upgrade().into_iter().for_each(|driver| driver.transferred(id, result)))
    }

    pub(super) fn transferred(self: &Arc<Self>, id: TransferId, result: Result<(), Failure>) {
        let (mut state, mut deferred) = (self.lock(), Deferred::default());
        let head = state.transfers.get(&id).filter(|_| result.is_err()).and_then(|(transfer, _)| progress(transfer));
        state.machine.progressed(self.now(), head);
        state.stop(id, &mut deferred);
        state.machine.transferred(self.now(), id, result);
        self.carry_out_with(deferred, state);
    }
}

/// How many leading blocks of a read are whole.
fn progress(transfer: &Transfer) -> Option<(TransferId, usize)> {
    let Body::Read(download) = &transfer.body else { return None };
    Some((transfer.id, download.whole_blocks()))
}

impl State {
    pub(super) fn note_progress(&mut self, now: Time) {
        self.machine.progressed(now, self.transfers.values().filter_map(|(transfer, _)| progress(transfer)));
    }

    pub(super) fn start(&mut self, Job { call, buffer, node, begin, is_reused }: Job, deferred: &mut Deferred) {
        let pending = self.calls.get_mut(&call).expect("the call is not done");
        let (blocks, id) = (begin.request.blocks(), begin.id);
        let buffers = buffer..buffer + blocks.count();
        let generation = match &begin.request {
            DataRequest::Read(read) => Some(read.generation),
            DataRequest::Write(write) => Some(write.grant.generation),
            DataRequest::Cached(_) => None,
        };
        pending.origins[buffers.clone()].fill(if generation.is_none() { Origin::Peer } else { Origin::Node });
        let body = match &begin.request {
            DataRequest::Read(_) | DataRequest::Cached(_) => Body::Read(Download::of(&begin)),
            DataRequest::Write(write) => Body::Write {
                run: blocks.clone(),
                encodings: pending.encodings[buffers.clone()].into(),
                is_compressed: write.is_compressed(),
            },
        };
        #[allow(unsafe_code)]
        // SAFETY: the memory is valid until the call is done, and by then the machine has stopped this transfer or heard
        // of its end, both of which close the gate. The reads that it runs into a buffer at one time ask for different
        // chunks, a `Download` gives only its own and each once, and an `Operation` pairs reads only with sinks.
        let gate = unsafe { Gate::open(pending.spans(buffers.clone())) };
        let fillers = match (&body, &self.local) {
            (Body::Write { .. }, Some(local)) => local.fillers_for_save(blocks, pending.patience),
            _ => pending.parts.fillers(buffers),
        };
        fillers.iter().flatten().filter(|_| is_reused).for_each(|filler| filler.mark_reused());
        let transfer = Arc::new(Transfer { id, priority: begin.request.priority(), generation, gate, body, fillers });
        let transport: Arc<dyn Transport> = match node {
            Some(node) => self.sessions.to(&node),
            None => self.lent_disk.clone(),
        };
        transport.begin(transfer.clone(), begin);
        deferred.flush(transport.clone());
        self.transfers.insert(id, (transfer, transport));
    }

    pub(super) fn stop(&mut self, id: TransferId, deferred: &mut Deferred) {
        let Some((transfer, transport)) = self.transfers.remove(&id) else { return };
        transfer.gate.close();
        transport.end(id);
        deferred.flush(transport);
    }
}
