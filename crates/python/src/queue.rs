//! Submitted calls. Their buffers stay held until they have ended, and been polled or cancelled.
//!
//! A signal's exception can come as any method returns, and its result is then lost. So the caller chooses each id, and
//! owns the list that [`Queue::take`] fills.
#![allow(unsafe_code)]

use std::{
    collections::HashMap,
    mem,
    os::fd::{AsFd, AsRawFd, RawFd},
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use kvkeep::{Answer, Chosen, Error, Mailbox, Origin, Ticket};
use pyo3::{
    exceptions::{PyBaseException, PyException},
    prelude::*,
    sync::MutexExt,
    types::PyList,
};

use crate::{
    buffers::Held,
    client::{Client, Prefix},
    errors::raised,
    request::{RawAnswer, RawChoice, Request, raw, raw_choice},
};

type Ending = (PyResult<Vec<Answer>>, Vec<Origin>, Option<Chosen>);

#[pyclass(frozen, module = "kvkeep._native")]
pub struct Call {
    #[pyo3(get)]
    id: u64,
    ticket: Ticket,
    ending: Arc<OnceLock<Ending>>,
    /// Set before `ending`, if the call finds one.
    prefix: Arc<OnceLock<kvkeep::Prefix>>,
    held: Mutex<Option<Held>>,
    /// Why its hits could not be handed over.
    failure: OnceLock<PyErr>,
}

impl Call {
    /// Waits for the call's end, and hands its hits over. After that nothing touches its buffers.
    fn settle(&self, py: Python<'_>) -> PyResult<()> {
        let (answers, ..) = self.ending.get().unwrap_or_else(|| py.detach(|| self.ending.wait()));
        let mut held = self.held.lock_py_attached(py).unwrap();
        if let (Some(held), Ok(answers)) = (&*held, answers) {
            match held.hand_over(py, answers) {
                Err(error) if error.is_instance_of::<PyException>(py) => drop(self.failure.set(error)),
                outcome => outcome?,
            }
        }
        // Releasing a buffer can run Python code, so the lock goes first.
        let buffers = held.take();
        drop(held);
        drop(buffers);
        Ok(())
    }
}

#[pymethods]
impl Call {
    #[getter]
    fn prefix(&self) -> Option<Prefix> {
        self.prefix.get().cloned().map(Prefix)
    }

    fn chosen(&self) -> RawChoice {
        raw_choice(self.ending.wait().2)
    }

    /// The answers and the error of a call that [`Queue::take`] gave.
    fn outcome<'py>(&self, py: Python<'py>) -> PyResult<(Vec<RawAnswer<'py>>, Option<Py<PyBaseException>>)> {
        let (answers, origins, _) = self.ending.wait();
        match (answers, self.failure.get()) {
            (Err(error), _) | (_, Some(error)) => Ok((Vec::new(), Some(error.clone_ref(py).into_value(py)))),
            (Ok(answers), None) => Ok((raw(py, answers, origins)?, None)),
        }
    }
}

#[pyclass(frozen, module = "kvkeep._native")]
pub struct Queue {
    client: kvkeep::Client,
    /// The ids of the calls that have ended.
    ended: Arc<Mailbox<u64>>,
    calls: Mutex<HashMap<u64, Py<Call>>>,
}

impl Queue {
    fn calls(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, HashMap<u64, Py<Call>>>> {
        if self.client.is_inherited() {
            Err(raised(Error::Forked))
        } else {
            Ok(self.calls.lock_py_attached(py).unwrap())
        }
    }

    fn find(&self, py: Python<'_>, id: u64) -> PyResult<Option<Py<Call>>> {
        Ok(self.calls(py)?.get(&id).map(|call| call.clone_ref(py)))
    }

    /// It stays in the table until it has settled, so that a cancel from another thread waits for that.
    fn take_one(&self, id: u64, into: &Bound<'_, PyList>) -> PyResult<()> {
        let py = into.py();
        self.find(py, id)?.map_or(Ok(()), |call| call.get().settle(py))?;
        let call = self.calls(py)?.remove(&id);
        call.map_or(Ok(()), |call| into.append(call))
    }
}

#[pymethods]
impl Queue {
    #[new]
    fn new(client: &Client) -> PyResult<Self> {
        let ended = Arc::new(Mailbox::new().map_err(raised)?);
        Ok(Self { client: client.0.clone(), ended, calls: Mutex::default() })
    }

    fn fileno(&self) -> RawFd {
        self.ended.as_fd().as_raw_fd()
    }

    fn submit(&self, py: Python<'_>, id: u64, request: Request<'_>) -> PyResult<()> {
        let mut held = Held::default();
        // SAFETY: `held` goes into the table, which it leaves only after the operation has completed or been cancelled.
        let (client, operation) = (&self.client, unsafe { request.prepare(&self.client, &mut held) }?);
        let ending = Arc::new(OnceLock::new());
        let (slot, ended) = (ending.clone(), self.ended.clone());
        let prefix = Arc::new(OnceLock::new());
        let found = operation.kind().finds_prefix().then(|| prefix.clone());
        let on_done = move |completion: kvkeep::Completion| {
            if let Some(found) = found.filter(|_| completion.answers.is_ok()) {
                drop(found.set(completion.prefix));
            }
            drop(slot.set((completion.answers.map_err(raised), completion.origins, completion.chosen)));
            ended.push(id);
        };
        // Locked first, so that another thread's poll can't look for the entry before it is there.
        let mut calls = self.calls(py)?;
        let ticket = client.submit(operation, on_done).map_err(raised)?;
        let call = Py::new(py, Call { id, ticket, ending, prefix, held: Mutex::default(), failure: OnceLock::new() })
            .inspect_err(|_| client.cancel(ticket))?;
        *call.get().held.lock().unwrap() = Some(held);
        calls.insert(id, call);
        Ok(())
    }

    /// Waits up to `timeout` for a call to end, and takes none.
    fn wait(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        drop(self.calls(py)?);
        let timeout = kvkeep::seconds("timeout", timeout).map_err(raised)?;
        if !timeout.is_zero() {
            py.detach(|| self.ended.wait(timeout));
        }
        Ok(())
    }

    /// Moves the calls that have ended to `into`.
    fn take(&self, into: &Bound<'_, PyList>) -> PyResult<()> {
        drop(self.calls(into.py())?);
        let mut ids = self.ended.take(Duration::ZERO).into_iter();
        while let Some(id) = ids.next() {
            if let Err(error) = self.take_one(id, into) {
                [id].into_iter().chain(ids).for_each(|id| self.ended.push(id));
                return Err(error);
            }
        }
        Ok(())
    }

    fn put_back(&self, py: Python<'_>, taken: Vec<Py<Call>>) -> PyResult<()> {
        for call in taken {
            let id = call.get().id;
            self.calls(py)?.insert(id, call);
            self.ended.push(id);
        }
        Ok(())
    }

    fn cancel(&self, py: Python<'_>, id: u64) -> PyResult<()> {
        let Some(call) = self.find(py, id)? else { return Ok(()) };
        self.client.cancel(call.get().ticket);
        call.get().settle(py)
    }

    fn cancel_all(&self, py: Python<'_>) -> PyResult<()> {
        let Ok(calls) = self.calls(py) else { return Ok(()) };
        let all: Vec<_> = calls.values().map(|call| call.clone_ref(py)).collect();
        drop(calls);
        all.iter().for_each(|call| self.client.cancel(call.get().ticket));
        all.iter().try_for_each(|call| call.get().settle(py))
    }

    /// Cancels a call, if it was submitted and has not been taken. It is never reported.
    fn forget(&self, py: Python<'_>, id: u64) {
        let Some(call) = self.calls(py).ok().and_then(|mut calls| calls.remove(&id)) else { return };
        self.client.cancel(call.get().ticket);
        let buffers = call.get().held.lock_py_attached(py).unwrap().take();
        drop(buffers);
    }

    fn __len__(&self, py: Python<'_>) -> PyResult<usize> {
        Ok(self.calls(py)?.len())
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        let calls = mem::take(self.calls.get_mut().unwrap());
        calls.values().for_each(|call| self.client.cancel(call.get().ticket));
    }
}
