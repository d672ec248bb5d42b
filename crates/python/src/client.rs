//! Blocking calls. They release the GIL, and a signal's exception cancels them.
#![allow(unsafe_code)]

use std::{num::NonZeroU64, path::PathBuf, time::Instant};

use kvkeep::{Address, Chosen, Config, Disk, LocalCache, Operation, Sink};
use pyo3::{prelude::*, types::PyBytes};

use crate::{
    buffers::{Held, unfilled_bytes},
    errors::{ConfigError, raised},
    request::{self, RawAnswer, RawChoice, Request, raw, raw_choice},
};

#[pyclass(frozen, module = "kvkeep._native")]
pub struct Client(pub kvkeep::Client);

#[pyclass(frozen, eq, module = "kvkeep")]
#[derive(PartialEq)]
pub struct Location(pub kvkeep::Location);

#[pymethods]
impl Location {
    #[getter]
    fn size(&self) -> u64 {
        self.0.size
    }

    #[getter]
    fn object(&self) -> String {
        self.0.object.to_string()
    }

    #[getter]
    fn addresses(&self) -> Vec<String> {
        self.0.copies.iter().map(|copy| copy.address.to_string()).collect()
    }

    #[getter]
    fn namespaces(&self) -> Vec<String> {
        self.0.copies.iter().map(|copy| copy.namespace.to_string()).collect()
    }

    fn __repr__(&self) -> String {
        format!("Location(object={:?}, size={}, addresses={:?})", self.object(), self.size(), self.addresses())
    }
}

#[pyclass(frozen, module = "kvkeep")]
pub struct Prefix(pub kvkeep::Prefix);

#[pymethods]
impl Prefix {
    fn __len__(&self) -> usize {
        self.0.len()
    }

    #[getter]
    fn sizes(&self) -> Vec<u64> {
        self.0.locations().iter().map(|block| block.size).collect()
    }
}

type Answers<'py> = Vec<RawAnswer<'py>>;

/// A call that ended without an error.
struct Ended<'py> {
    answers: Answers<'py>,
    is_hit: bool,
    location: Option<kvkeep::Location>,
    prefix: kvkeep::Prefix,
    chosen: Option<Chosen>,
}

/// The path and size, whether to serve peers, the listen address and the advertised address.
type CacheFolder = (PathBuf, u64, bool, Option<String>, Option<String>);

/// The path, size, group, listen address and advertised address.
type LentDisk = (PathBuf, Option<u64>, usize, Option<String>, Option<String>);

fn address(text: &str) -> PyResult<Address> {
    text.parse::<Address>().map_err(|error| ConfigError::new_err(error.to_string()))
}

/// `held` has the operation's buffers.
fn run<'py>(
    py: Python<'py>,
    client: &kvkeep::Client,
    operation: Operation<'static>,
    held: Held,
) -> PyResult<Ended<'py>> {
    let mut signals = Ok(());
    let completion = py.detach(|| {
        client.run_while(operation, || {
            if signals.is_ok() {
                signals = Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(()));
            }
            signals.is_ok()
        })
    });
    signals?;
    let completion = completion.map_err(raised)?;
    let is_hit = completion.leading_hits() > 0;
    let answers = completion.answers.map_err(raised)?;
    held.hand_over(py, &answers)?;
    let answers = raw(py, &answers, &completion.origins)?;
    Ok(Ended { answers, is_hit, location: completion.location, prefix: completion.prefix, chosen: completion.chosen })
}

#[pymethods]
impl Client {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "one for each setting")]
    fn new(
        py: Python<'_>,
        masters: Vec<String>,
        tenant: &str,
        timeout: f64,
        credentials: Option<PathBuf>,
        disk: Option<LentDisk>,
        streams: Option<usize>,
        local_cache: Option<CacheFolder>,
        recompute_rate: &Bound<'_, PyAny>,
        rack: Option<String>,
        encrypt: bool,
        renew_ttl: bool,
    ) -> PyResult<Self> {
        // Without this, a lent disk could fail and say nothing.
        kvkeep_telemetry::LogArgs::from_environment().init("warn");
        // A cluster file's path or lines may have been split at their commas.
        let masters = masters.join(",").parse::<kvkeep::GroupList>();
        let masters = masters.map_err(|error| ConfigError::new_err(error.to_string()))?;
        let mut config = Config {
            timeout: kvkeep::seconds("timeout", timeout).map_err(raised)?,
            recompute_rate: request::recompute_rate(recompute_rate)?.and_then(NonZeroU64::new),
            credentials,
            rack,
            encrypt,
            renew_ttl,
            ..Config::from_list(masters, tenant)
        };
        if let Some(streams) = streams {
            (config.settings.streams, config.settings.streams_per_node) = (streams, streams.div_ceil(2));
        }
        let parsed = |text: Option<String>| text.as_deref().map(address).transpose();
        if let Some((path, size, group, listen, advertise)) = disk {
            config.disk = Some(Disk { path, size, group, listen: parsed(listen)?, advertise: parsed(advertise)? });
        }
        if let Some((folder, size, serve_peers, listen, advertise)) = local_cache {
            config.local_cache =
                Some(LocalCache { folder, size, serve_peers, listen: parsed(listen)?, advertise: parsed(advertise)? });
        }
        py.detach(|| kvkeep::Client::new(config)).map(Self).map_err(raised)
    }

    /// The answers, and the location or the prefix that the call found.
    fn run<'py>(
        &self,
        py: Python<'py>,
        request: Request<'_>,
    ) -> PyResult<(Answers<'py>, Option<Location>, Option<Prefix>)> {
        let mut held = Held::default();
        // SAFETY: the operation has ended before `held` is dropped.
        let operation = unsafe { request.prepare(&self.0, &mut held) }?;
        let finds_prefix = operation.kind().finds_prefix();
        let Ended { answers, location, prefix, .. } = run(py, &self.0, operation, held)?;
        Ok((answers, location.map(Location), finds_prefix.then_some(Prefix(prefix))))
    }

    /// Runs a `locate`, and reads what it found into a new `bytes` in the rest of its time.
    fn get<'py>(&self, py: Python<'py>, request: Request<'_>) -> PyResult<(Answers<'py>, Option<Bound<'py, PyBytes>>)> {
        let mut held = Held::default();
        // SAFETY: the operation has ended before `held` is dropped.
        let locate = unsafe { request.prepare(&self.0, &mut held) }?;
        let (began, timeout, recompute_rate) = (Instant::now(), locate.timeout, locate.recompute_rate);
        let found = run(py, &self.0, locate, held)?;
        let Some(location) = found.location else { return Ok((found.answers, None)) };
        let (body, memory) = unfilled_bytes(py, location.size as usize)?;
        // SAFETY: no one else has `body` yet. It outlives the operation, and is returned only if that filled it.
        let mut read = Operation::finish_get(&location, unsafe { Sink::from_raw([(memory, location.size as usize)]) });
        (read.timeout, read.recompute_rate) = (timeout.map(|it| it.saturating_sub(began.elapsed())), recompute_rate);
        let read = run(py, &self.0, read, Held::default())?;
        Ok((read.answers, read.is_hit.then_some(body)))
    }

    fn choose(&self, py: Python<'_>, request: Request<'_>) -> PyResult<RawChoice> {
        let mut held = Held::default();
        // SAFETY: the operation has ended before `held` is dropped.
        let operation = unsafe { request.prepare(&self.0, &mut held) }?;
        Ok(raw_choice(run(py, &self.0, operation, held)?.chosen))
    }

    /// The target of a choice with these groups.
    fn in_group(&self, source: usize, target: usize) -> Self {
        Self(self.0.choice(Some(Chosen { source, target, ..Chosen::default() })).target)
    }

    fn group(&self) -> usize {
        self.0.group()
    }

    fn groups(&self) -> Vec<usize> {
        self.0.groups()
    }

    fn count_key_space(&self, py: Python<'_>, model: &str, id: &str, found: u64, missed: u64) -> PyResult<()> {
        py.detach(|| self.0.count_key_space(model, id, found, missed)).map_err(raised)
    }

    fn set_key_space(&self, py: Python<'_>, model: &str, id: &str) -> PyResult<()> {
        py.detach(|| self.0.set_key_space(model, id)).map_err(raised)
    }

    fn close_load(&self, py: Python<'_>, load: &Prefix) {
        py.detach(|| self.0.close_load(&load.0));
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| self.0.close());
    }
}
