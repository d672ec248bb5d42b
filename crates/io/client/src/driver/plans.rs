//! Runs a put's [`Planning`] on the client's threads, and gives the machine its result.

use std::sync::Arc;

use kvkeep_client_core::CallId;
use tokio::task::yield_now;

use super::{Driver, calls::Pending};
use crate::{
    buffer::Spans,
    gate::Gate,
    planning::{Planning, Progress},
};

impl Pending {
    pub fn begin_planning(&mut self) -> Arc<Planning> {
        let open = |(spans, _): &(Arc<Spans>, _)| {
            #[allow(unsafe_code)]
            // SAFETY: the memory is valid until the call is done, which stops the planning. That only reads.
            let gate = unsafe { Gate::open([spans.clone()]) };
            (gate, spans.stored_size(), spans.secret().cloned())
        };
        let planning = Arc::new(Planning::new(self.buffers.iter().map(open).collect()));
        self.planning.insert(planning).clone()
    }
}

impl Driver {
    pub(super) fn plan(self: &Arc<Self>, call: CallId, planning: Arc<Planning>) {
        let threads = planning.threads().min(self.settings.streams);
        for _ in 0..threads {
            let (driver, planning) = (self.clone(), planning.clone());
            self.threads.spawn(async move {
                while driver.plan_chunk(call, &planning) {
                    yield_now().await;
                }
            });
        }
        while threads == 0 && self.plan_chunk(call, &planning) {}
    }

    /// Whether there may be more to plan.
    fn plan_chunk(self: &Arc<Self>, call: CallId, planning: &Planning) -> bool {
        let encodings = match planning.step() {
            Progress::More => return true,
            Progress::Idle => return false,
            Progress::Done(encodings) => encodings,
        };
        let stored: Vec<_> = encodings.iter().map(|encoding| encoding.stored_bytes()).collect();
        let mut state = self.lock();
        state.calls.entry(call).and_modify(|pending| pending.encodings = encodings);
        state.machine.planned(self.now(), call, &stored);
        self.carry_out(state);
        false
    }
}
