//! Finds the memory of Python's buffers, and keeps it from being freed or resized while a call uses it.
#![allow(unsafe_code)]

use std::ptr;

use pyo3::{
    ffi, intern,
    prelude::*,
    types::{PyBytes, PyList, PyTuple},
};

use crate::errors::InvalidBufferError;

pub type Slices = Vec<(*mut u8, usize)>;

#[pyclass(frozen, get_all, module = "kvkeep")]
pub struct Span {
    address: usize,
    length: usize,
}

#[pymethods]
impl Span {
    #[new]
    fn new(address: usize, length: usize) -> PyResult<Self> {
        if length > 0 && (address == 0 || address.checked_add(length).is_none()) {
            return Err(InvalidBufferError::new_err(format!(
                "{length} bytes at {address:#x} is not a range of memory"
            )));
        }
        Ok(Self { address, length })
    }

    fn __repr__(&self) -> String {
        format!("Span({:#x}, {})", self.address, self.length)
    }
}

/// An exported buffer. Boxed, because an exporter may point into it.
struct View(Box<ffi::Py_buffer>);

// SAFETY: a view is only read, and released under the GIL.
unsafe impl Send for View {}

impl Drop for View {
    fn drop(&mut self) {
        // SAFETY: the view was filled by `PyObject_GetBuffer`, and is released once.
        Python::try_attach(|_| unsafe { ffi::PyBuffer_Release(&mut *self.0) });
    }
}

/// The memory that [`Held::slices`] returned is valid until this is dropped. For a [`Span`], the caller vouches.
#[derive(Default)]
pub struct Held {
    views: Vec<View>,
    tensors: Vec<Py<PyAny>>,
}

impl Held {
    pub fn slices(&mut self, buffer: &Bound<'_, PyAny>, writable: bool) -> PyResult<Slices> {
        if buffer.is_instance_of::<PyList>() || buffer.is_instance_of::<PyTuple>() {
            buffer.try_iter()?.map(|piece| self.slice(&piece?, writable)).collect()
        } else {
            Ok(vec![self.slice(buffer, writable)?])
        }
    }

    fn slice(&mut self, piece: &Bound<'_, PyAny>, writable: bool) -> PyResult<(*mut u8, usize)> {
        let unusable = |cause: PyErr| match cause.is_instance_of::<InvalidBufferError>(piece.py()) {
            true => cause,
            false => InvalidBufferError::new_err(format!("a buffer must be contiguous memory in C order: {cause}")),
        };
        if let Ok(span) = piece.cast::<Span>() {
            return Ok(span.get().slice());
        }
        // SAFETY: `piece` is a live object, and the GIL is held.
        if unsafe { ffi::PyObject_CheckBuffer(piece.as_ptr()) } != 0 {
            return self.view(piece, writable).map_err(unusable);
        }
        if piece.hasattr(intern!(piece.py(), "data_ptr"))? {
            return self.tensor(piece).map_err(unusable);
        }
        let found = piece.get_type().name()?;
        Err(InvalidBufferError::new_err(format!(
            "a buffer must have the buffer protocol, or be a CPU tensor, a Span or a list of these, not {found}"
        )))
    }

    fn view(&mut self, piece: &Bound<'_, PyAny>, writable: bool) -> PyResult<(*mut u8, usize)> {
        let mut view = Box::new(ffi::Py_buffer::new());
        // C order only: a transposed array is contiguous too, but would read back with its values permuted.
        // SAFETY: `piece` is a live object, the GIL is held, and the view stays where it is until it is released.
        if unsafe { ffi::PyObject_GetBuffer(piece.as_ptr(), &mut *view, ffi::PyBUF_C_CONTIGUOUS) } != 0 {
            return Err(PyErr::fetch(piece.py()));
        }
        let view = View(view);
        if writable && view.0.readonly != 0 {
            return Err(InvalidBufferError::new_err("a get needs a writable buffer, and this one is read-only"));
        }
        // Exporters are not asked for a format, since NumPy has none for some types that are plain bytes.
        if let Some(dtype) = piece.getattr_opt(intern!(piece.py(), "dtype"))?
            && dtype.getattr(intern!(piece.py(), "hasobject")).is_ok_and(|has| has.is_truthy().unwrap_or(false))
        {
            return Err(InvalidBufferError::new_err("this array holds pointers to Python objects, not their values"));
        }
        let slice = (view.0.buf.cast(), view.0.len as usize);
        self.views.push(view);
        Ok(slice)
    }

    /// Tensors have no buffer protocol, and bfloat16 has no NumPy view. Asking by name avoids importing torch.
    fn tensor(&mut self, tensor: &Bound<'_, PyAny>) -> PyResult<(*mut u8, usize)> {
        let py = tensor.py();
        if !tensor.getattr(intern!(py, "is_cpu"))?.is_truthy()? {
            let device = tensor.getattr("device")?;
            return Err(InvalidBufferError::new_err(format!("a tensor must be on the CPU, not on {device}")));
        }
        if !tensor.call_method0(intern!(py, "is_contiguous"))?.is_truthy()? {
            return Err(InvalidBufferError::new_err("a tensor must be contiguous: pass a list of its slices"));
        }
        for (test, remedy) in [(intern!(py, "is_neg"), "resolve_neg"), (intern!(py, "is_conj"), "resolve_conj")] {
            if tensor.call_method0(test)?.is_truthy()? {
                return Err(InvalidBufferError::new_err(format!(
                    "this tensor is a lazy view, whose memory does not hold its values: pass tensor.{remedy}()"
                )));
            }
        }
        let address = tensor.call_method0(intern!(py, "data_ptr"))?.extract()?;
        let span = Span::new(address, tensor.getattr(intern!(py, "nbytes"))?.extract()?)?;
        self.tensors.push(tensor.clone().unbind());
        Ok(span.slice())
    }
}

impl Span {
    fn slice(&self) -> (*mut u8, usize) {
        (ptr::with_exposed_provenance_mut(self.address), self.length)
    }
}

/// How many bytes a buffer holds.
#[pyfunction]
pub fn size_of(buffer: &Bound<'_, PyAny>) -> PyResult<usize> {
    Ok(total(&Held::default().slices(buffer, false)?))
}

/// A copy of a buffer's bytes.
#[pyfunction]
pub fn copy_of<'py>(buffer: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    let mut held = Held::default();
    let slices = held.slices(buffer, false)?;
    let (copy, mut to) = unfilled_bytes(buffer.py(), total(&slices))?;
    for (from, length) in slices.into_iter().filter(|(_, length)| *length > 0) {
        // SAFETY: `held` keeps the source valid, and the lengths add up to the copy's.
        unsafe { ptr::copy_nonoverlapping(from, to, length) };
        to = to.wrapping_add(length);
    }
    Ok(copy)
}

fn total(slices: &Slices) -> usize {
    slices.iter().fold(0, |sum, (_, length)| sum.saturating_add(*length))
}

/// A new `bytes` and its memory, which must be filled before Python code sees it. Zeroing it first would fault in
/// every page on one thread, where the transfers do so on several.
pub fn unfilled_bytes(py: Python<'_>, length: usize) -> PyResult<(Bound<'_, PyBytes>, *mut u8)> {
    // SAFETY: with a null source, the call returns a new `bytes` of that length, or null with an exception set.
    unsafe {
        let bytes = Bound::from_owned_ptr_or_err(py, ffi::PyBytes_FromStringAndSize(ptr::null(), length.try_into()?))?;
        let memory = ffi::PyBytes_AsString(bytes.as_ptr()).cast();
        Ok((bytes.cast_into_unchecked(), memory))
    }
}
