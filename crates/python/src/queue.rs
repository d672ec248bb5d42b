//! Submitted calls. Their buffers stay held until their completion is polled, or they are cancelled for good.
#![allow(unsafe_code)]

use std::{
    collections::HashMap,
    mem,
    os::fd::{AsFd, AsRawFd, RawFd},
    sync::{Mutex, MutexGuard},
};

use kvkeep::{Error, Ticket};
use pyo3::{exceptions::PyBaseException, prelude::*, sync::MutexExt};

use crate::{
    buffers::Held,
    client::Client,
    errors::raised,
    request::{self, RawAnswer, Request, raw},
};

#[pyclass(frozen, module = "kvkeep._native")]
pub struct Queue {
    client: kvkeep::Client,
    queue: kvkeep::Queue,
    held: Mutex<HashMap<Ticket, Held>>,
}

type RawCompletion = (u64, Vec<RawAnswer>, Option<Py<PyBaseException>>);

impl Queue {
    fn held(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, HashMap<Ticket, Held>>> {
        if self.client.is_inherited() {
            Err(raised(Error::Forked))
        } else {
            Ok(self.held.lock_py_attached(py).unwrap())
        }
    }
}

#[pymethods]
impl Queue {
    #[new]
    fn new(client: &Client) -> PyResult<Self> {
        Ok(Self { client: client.0.clone(), queue: kvkeep::Queue::new().map_err(raised)?, held: Mutex::default() })
    }

    fn fileno(&self) -> RawFd {
        self.queue.as_fd().as_raw_fd()
    }

    fn submit(&self, py: Python<'_>, request: Request<'_>) -> PyResult<u64> {
        let mut held = Held::default();
        // SAFETY: `held` goes into the table, which it leaves only after the operation has completed or been cancelled.
        let (client, operation) = unsafe { request.prepare(&self.client, &mut held) }?;
        // Locked first, so that another thread's poll can't look for the entry before it is there.
        let mut table = self.held(py)?;
        let ticket = self.queue.submit(&client, operation).map_err(raised)?;
        table.insert(ticket, held);
        Ok(ticket.0)
    }

    fn poll(&self, py: Python<'_>, timeout: f64) -> PyResult<Vec<RawCompletion>> {
        drop(self.held(py)?);
        let timeout = request::seconds("timeout", timeout)?;
        let completions = match timeout.is_zero() {
            true => self.queue.poll(timeout),
            false => py.detach(|| self.queue.poll(timeout)),
        };
        let report = |completion: kvkeep::Completion| {
            // Releasing a buffer can run Python code, so the table is unlocked first.
            let held = self.held(py)?.remove(&completion.ticket);
            drop(held);
            Ok(match completion.answers {
                Ok(answers) => (completion.ticket.0, raw(&answers, &completion.origins), None),
                Err(error) => (completion.ticket.0, Vec::new(), Some(raised(error).into_value(py))),
            })
        };
        completions.into_iter().map(report).collect()
    }

    fn cancel(&self, py: Python<'_>, id: u64) -> PyResult<()> {
        if self.held(py)?.contains_key(&Ticket(id)) {
            self.client.cancel(Ticket(id));
        }
        Ok(())
    }

    fn cancel_all(&self, py: Python<'_>) {
        if let Ok(held) = self.held(py) {
            held.keys().for_each(|ticket| self.client.cancel(*ticket));
        }
    }

    fn __len__(&self, py: Python<'_>) -> PyResult<usize> {
        Ok(self.held(py)?.len())
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        let held = mem::take(self.held.get_mut().unwrap());
        held.keys().for_each(|ticket| self.client.cancel(*ticket));
    }
}
