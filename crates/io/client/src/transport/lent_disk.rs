//! Reads of the disk that this client lends, which need no socket. Writes to it go through a session, as all others do.

use std::{
    mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use kvkeep_client_core::Failure;
use kvkeep_node_server::{LocalDisks, Reading};
use kvkeep_protocol::{
    TenantId,
    data::{Begin, ChunkHeader, DataRequest, Refusal, TransferId},
};
use tokio::runtime::Handle;

use super::{OnEnd, Transport};
use crate::transfer::Transfer;

pub(crate) struct LentDisk {
    disks: Option<LocalDisks>,
    tenant: TenantId,
    threads: Handle,
    /// How many tasks may share one read.
    streams: usize,
    on_end: OnEnd,
    begun: Mutex<Vec<(Arc<Transfer>, DataRequest)>>,
}

impl LentDisk {
    pub fn new(disks: Option<LocalDisks>, tenant: TenantId, threads: Handle, streams: usize, on_end: OnEnd) -> Self {
        Self { disks, tenant, threads, streams, on_end, begun: Mutex::default() }
    }

    fn read(&self, transfer: Arc<Transfer>, request: &DataRequest) -> Result<(), Refusal> {
        let DataRequest::Read(read) = request else { return Err(Refusal::Malformed) };
        let reading = self.disks.as_ref().ok_or(Refusal::UnknownNamespace)?.read(self.tenant, read)?;
        let tasks = self.streams.min(reading.chunks() as usize);
        let shared = Arc::new((self.on_end.clone(), transfer, reading, AtomicU32::new(0)));
        for _ in 0..tasks {
            let shared = shared.clone();
            self.threads.spawn(async move {
                let (on_end, transfer, reading, next) = &*shared;
                if let Some(outcome) = take_chunks(transfer, reading, next).await {
                    on_end(transfer.id, outcome);
                }
            });
        }
        Ok(())
    }
}

/// Delivers chunks while `next` names any. Gives the read's outcome if this task is the one to learn it.
async fn take_chunks(transfer: &Transfer, reading: &Arc<Reading>, next: &AtomicU32) -> Option<Result<(), Failure>> {
    loop {
        let index = Some(next.fetch_add(1, Relaxed)).filter(|index| *index < reading.chunks())?;
        let outcome = match reading.chunk(index).await {
            Ok(chunk) => {
                let (length, checksum) = (chunk.len() as u32, chunk.checksum());
                transfer.deliver(&ChunkHeader { transfer: transfer.id, index, length, checksum }, &chunk)
            }
            Err(refusal) => Some(Err(Failure::Refused(refusal))),
        };
        if outcome.is_some() {
            return outcome;
        }
        tokio::task::yield_now().await;
    }
}

impl Transport for LentDisk {
    fn begin(&self, transfer: Arc<Transfer>, begin: Begin) {
        self.begun.lock().unwrap().push((transfer, begin.request));
    }

    /// The read's tasks end at the closed gate.
    fn end(&self, _: TransferId) {}

    fn flush(&self) {
        let begun = mem::take(&mut *self.begun.lock().unwrap());
        for (transfer, request) in begun {
            let id = transfer.id;
            if let Err(refusal) = self.read(transfer, &request) {
                (self.on_end)(id, Err(Failure::Refused(refusal)));
            }
        }
    }
}
