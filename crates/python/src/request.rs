//! Turns Python's arguments into an operation, and its answers into tuples.
#![allow(unsafe_code)]

use std::{iter, time::Instant};

use kvkeep::{Answer, Chosen, KeySpaceTag, Kind, Operation, Origin, PutOptions};
use pyo3::{
    exceptions::PyTypeError,
    intern,
    prelude::*,
    pybacked::PyBackedBytes,
    types::{PyBool, PyByteArray, PyBytes, PyMemoryView, PyString, PyTuple},
};

use crate::{
    buffers::{Access, Held},
    client::{Location, Prefix},
    errors::{ArgumentError, InvalidKeyError, raised},
};

/// `kvkeep._types.Request`. Only its types are checked here, and its values by the [`Operation`].
#[derive(FromPyObject)]
pub struct Request<'py>(Any<'py>);

type Any<'py> = Bound<'py, PyAny>;

const SECONDS: &str = "a number of seconds";

/// The status's number, the size, the cause and the origin's number.
pub type RawAnswer<'py> = Bound<'py, PyTuple>;

/// The source and what it has, and the target and what it has. `None` if there is only one group.
pub type RawChoice = Option<(usize, usize, usize, usize)>;

pub fn raw_choice(chosen: Option<Chosen>) -> RawChoice {
    chosen.map(|Chosen { source, matched, target, held }| (source, matched, target, held))
}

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

impl<'py> Request<'py> {
    /// # Safety
    /// `held` must outlive the operation's use of its buffers.
    pub unsafe fn prepare(&self, client: &kvkeep::Client, held: &mut Held) -> PyResult<Operation<'static>> {
        let began = Instant::now();
        macro_rules! field {
            ($name:literal) => {
                self.0.getattr(intern!(self.0.py(), $name))?
            };
            ($name:literal, $expected:expr) => {
                typed($name, $expected, &field!($name))?
            };
        }
        let seconds = |name, value: Option<f64>| value.map(|it| kvkeep::seconds(name, it).map_err(raised)).transpose();
        let kind: Kind = field!("kind").cast::<PyString>()?.to_str()?.parse().map_err(raised)?;
        let timeout = seconds("timeout", field!("timeout", SECONDS))?.unwrap_or(client.timeout());
        let mut operation = Operation::new(kind, &keys(&field!("keys"))?);
        operation.recompute_rate = recompute_rate(&field!("recompute_rate"))?;
        operation.group = field!("group", "an int that is not negative");
        if kind.stores_buffers() {
            let copies: i64 = field!("copies", "an int");
            let (ttl, pin) = (seconds("ttl", field!("ttl", SECONDS))?, field!("pin", "True or False"));
            let key_space: Option<String> = field!("key_space", "a str");
            let key_space = key_space.as_deref().map(KeySpaceTag::of);
            operation.options = Some(PutOptions { copies: copies.try_into().unwrap_or(0), ttl, pin, key_space });
            // `True` would pass for one second.
            if field!("keep").is_instance_of::<PyBool>() {
                return Err(mistyped("keep", SECONDS, &field!("keep")));
            }
            operation.keep = seconds("keep", field!("keep", SECONDS))?;
            operation.skipped = field!("skipped", "an int that is not negative");
        }
        let access = if kind.fills_buffers() { Access::Write } else { Access::Read };
        for buffer in field!("buffers").try_iter()? {
            let slices = held.slices(&buffer?, access)?;
            // SAFETY: `held` keeps the memory valid, and has checked that it is writable if the call fills it.
            unsafe { operation.add_buffer(slices) };
        }
        match kind {
            Kind::SavePrefix => operation = operation.beside(&keys(&field!("beside"))?),
            Kind::Origins | Kind::PrefixOrigins => operation.readers = field!("readers", "an int from 0 to 65535"),
            Kind::LocatePrefix | Kind::OpenLoad => operation.expected_bytes = count("size", field!("size", "an int"))?,
            Kind::ReadInto => operation = operation.at(&field!("location").cast::<Location>()?.get().0),
            Kind::ReadPrefix => {
                let first = count("first", field!("first", "an int"))?;
                operation = operation.of_prefix(&field!("prefix").cast::<Prefix>()?.get().0, first);
            }
            _ => {}
        }
        // Converting the arguments has come out of the call's time.
        operation.timeout = Some(timeout.saturating_sub(began.elapsed()));
        Ok(operation)
    }
}

fn typed<'py, T: FromPyObjectOwned<'py>>(name: &str, expected: &str, value: &Any<'py>) -> PyResult<T> {
    value.extract().map_err(|_| mistyped(name, expected, value))
}

fn mistyped(name: &str, expected: &str, value: &Any<'_>) -> PyErr {
    PyTypeError::new_err(format!("{name} must be {expected}, not {value:?}"))
}

fn count<T: TryFrom<i64>>(name: &str, value: i64) -> PyResult<T> {
    value.try_into().map_err(|_| ArgumentError::new_err(format!("{name} must not be negative, and is {value}")))
}

fn keys(keys: &Bound<'_, PyAny>) -> PyResult<Vec<PyBackedBytes>> {
    if keys.is_instance_of::<PyString>() || keys.is_instance_of::<PyBytes>() {
        return Err(InvalidKeyError::new_err("this call takes a list of keys, not one key"));
    }
    keys.try_iter()?.map(|item| key(&item?)).collect()
}

fn key(key: &Bound<'_, PyAny>) -> PyResult<PyBackedBytes> {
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

pub fn recompute_rate(rate: &Any<'_>) -> PyResult<Option<u64>> {
    let rate: Option<f64> = typed("recompute_rate", "a number of bytes a second", rate)?;
    rate.map(|rate| kvkeep::recompute_rate(rate).map_err(raised)).transpose()
}
