//! Turns Python's arguments into an operation, and its answers into tuples.
#![allow(unsafe_code)]

use std::{
    iter,
    num::NonZeroU64,
    time::{Duration, Instant},
};

use kvkeep::{Answer, Operation, Origin, PutOptions, Sink, Source};
use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    pybacked::PyBackedBytes,
    types::{PyBool, PyByteArray, PyBytes, PyMemoryView, PyString, PyTuple},
};

use crate::{
    buffers::{Access, Held},
    errors::{ArgumentError, InvalidKeyError},
};

/// As good as no limit, and far from overflowing a clock.
const LONGEST: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

#[pyclass(frozen, eq, from_py_object, rename_all = "SCREAMING_SNAKE_CASE")]
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Get,
    LoadPrefix,
    Put,
    SavePrefix,
    Exists,
    Sizes,
    ExistsLocally,
    MatchPrefix,
    Origins,
    PrefixOrigins,
    Prefetch,
    Remove,
}

/// `kvkeep._types.Request`.
#[derive(FromPyObject)]
pub struct Request<'py>(
    Kind,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
    Any<'py>,
);

/// Converted in `prepare`, which can name the argument that has the wrong type.
type Any<'py> = Bound<'py, PyAny>;

/// The status's number, the size, the cause and the origin's number.
pub type RawAnswer<'py> = Bound<'py, PyTuple>;

/// A run of equal answers shares one tuple, so that a huge call that has run out of time returns soon.
pub fn raw<'py>(py: Python<'py>, answers: &[Answer], origins: &[Origin]) -> PyResult<Vec<RawAnswer<'py>>> {
    let mut raw = Vec::with_capacity(answers.len());
    for run in Vec::from_iter(answers.iter().zip(origins)).chunk_by(PartialEq::eq) {
        let (answer, origin) = run[0];
        let fields = (answer.status as u8, answer.size, answer.cause.map(|cause| cause.to_string()), *origin as u8);
        raw.extend(iter::repeat_n(fields.into_pyobject(py)?, run.len()));
    }
    Ok(raw)
}

impl Request<'_> {
    /// The operation, and the handle with its timeout and options.
    ///
    /// # Safety
    /// `held` must outlive the operation's use of its buffers.
    pub unsafe fn prepare(
        &self,
        client: &kvkeep::Client,
        held: &mut Held,
    ) -> PyResult<(kvkeep::Client, Operation<'static>)> {
        let began = Instant::now();
        let Self(kind, keys, buffers, timeout, copies, ttl, pin, readers, recompute_rate, skipped, keep, beside) = self;
        let timeout: Option<f64> =
            timeout.extract().map_err(|_| mistyped("timeout", "a number of seconds", timeout))?;
        let copies: i64 = copies.extract().map_err(|_| mistyped("copies", "an int", copies))?;
        let ttl: Option<f64> = ttl.extract().map_err(|_| mistyped("ttl", "a number of seconds", ttl))?;
        // `True` would pass for one second.
        if keep.is_instance_of::<PyBool>() {
            return Err(mistyped("keep", "a number of seconds", keep));
        }
        let keep: Option<f64> = keep.extract().map_err(|_| mistyped("keep", "a number of seconds", keep))?;
        let pin: bool = pin.extract().map_err(|_| mistyped("pin", "True or False", pin))?;
        let readers: u16 = readers.extract().map_err(|_| mistyped("readers", "an int from 0 to 65535", readers))?;
        let client = &against(client, recompute_rate)?;
        let skipped: usize =
            skipped.extract().map_err(|_| mistyped("skipped", "an int that is not negative", skipped))?;
        let keys = self::keys(keys)?;
        let access = if matches!(kind, Kind::Get | Kind::LoadPrefix) { Access::Write } else { Access::Read };
        let buffers = buffers.try_iter()?.map(|item| held.slices(&item?, access)).collect::<PyResult<Vec<_>>>()?;
        // SAFETY: `held` keeps the memory valid, and has checked that it is writable.
        let sink = |slices| unsafe { Sink::from_raw(slices) };
        // SAFETY: `held` keeps the memory valid.
        let source = |slices| unsafe { Source::from_raw(slices) };
        let operation = match kind {
            Kind::Get => Operation::get_many_into(&keys, buffers.into_iter().map(sink)),
            Kind::LoadPrefix => Operation::load_prefix(&keys, buffers.into_iter().map(sink)),
            Kind::Put => Operation::put_many(&keys, buffers.into_iter().map(source)),
            Kind::SavePrefix => Operation::save_prefix_skipping(skipped, &keys, buffers.into_iter().map(source))
                .beside(&self::keys(beside)?),
            Kind::ExistsLocally => Operation::exists_locally(&keys),
            Kind::Exists => Operation::exists(&keys),
            Kind::Sizes => Operation::sizes(&keys),
            Kind::MatchPrefix => Operation::match_prefix(&keys),
            Kind::Origins => Operation::origins_for(readers, &keys, false),
            Kind::PrefixOrigins => Operation::origins_for(readers, &keys, true),
            Kind::Prefetch => Operation::prefetch(&keys),
            Kind::Remove => Operation::remove_many(&keys),
        };
        let ttl = ttl.map(|ttl| seconds("ttl", ttl)).transpose()?;
        if ttl == Some(Duration::ZERO) {
            return Err(ArgumentError::new_err("ttl must be more than zero, or None for no limit"));
        }
        let keep = keep.map(|keep| seconds("keep", keep)).transpose()?;
        let options = PutOptions { copies: copies.try_into().unwrap_or(0), ttl, pin };
        Ok((within(client, timeout, began)?.with_options(options).with_keep(keep), operation))
    }
}

fn mistyped(name: &str, expected: &str, value: &Any<'_>) -> PyErr {
    PyTypeError::new_err(format!("{name} must be {expected}, not {value:?}"))
}

pub fn keys(keys: &Bound<'_, PyAny>) -> PyResult<Vec<PyBackedBytes>> {
    if keys.is_instance_of::<PyString>() || keys.is_instance_of::<PyBytes>() {
        return Err(InvalidKeyError::new_err("this call takes a list of keys, not one key"));
    }
    keys.try_iter()?.map(|item| key(&item?)).collect()
}

pub fn key(key: &Bound<'_, PyAny>) -> PyResult<PyBackedBytes> {
    if let Ok(bytes) = key.cast::<PyBytes>() {
        Ok(bytes.clone().into())
    } else if let Ok(text) = key.cast::<PyString>() {
        let text = text.encode_utf8().map_err(|_| InvalidKeyError::new_err("a str key must be encodable as UTF-8"))?;
        Ok(text.into())
    } else if key.is_instance_of::<PyByteArray>() || key.is_instance_of::<PyMemoryView>() {
        Ok(PyByteArray::from(key)?.into())
    } else {
        Err(InvalidKeyError::new_err(format!("a key must be bytes or str, not {}", key.get_type().name()?)))
    }
}

pub fn seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    if seconds >= 0.0 {
        Ok(Duration::from_secs_f64(seconds.min(LONGEST.as_secs_f64())))
    } else {
        Err(ArgumentError::new_err(format!("{name} must be a number of seconds that is not negative, not {seconds}")))
    }
}

/// Zero, like `None`, says that the caller can't recompute.
pub fn recompute_rate(rate: &Any<'_>) -> PyResult<Option<NonZeroU64>> {
    match rate.extract::<Option<f64>>().map_err(|_| mistyped("recompute_rate", "a number of bytes a second", rate))? {
        None => Ok(None),
        Some(rate) if rate >= 0.0 => Ok(NonZeroU64::new(rate.ceil() as u64)),
        Some(rate) => Err(ArgumentError::new_err(format!(
            "recompute_rate must be a number of bytes a second that is not negative, not {rate}"
        ))),
    }
}

/// The handle for a load with this `recompute_rate`. `None` leaves the client's own.
pub fn against(client: &kvkeep::Client, rate: &Any<'_>) -> PyResult<kvkeep::Client> {
    Ok(if rate.is_none() { client.clone() } else { client.with_recompute_rate(recompute_rate(rate)?) })
}

/// The handle for a call that `began` then. Converting its arguments has come out of its time.
pub fn within(client: &kvkeep::Client, timeout: Option<f64>, began: Instant) -> PyResult<kvkeep::Client> {
    let timeout = timeout.map_or(Ok(client.timeout()), |timeout| seconds("timeout", timeout))?;
    Ok(client.with_timeout(timeout.saturating_sub(began.elapsed())))
}
