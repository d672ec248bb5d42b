//! Finds the memory of Python's buffers, and keeps it from being freed or resized while a call uses it. A tensor's can't
//! be kept, so the call uses a copy.
#![allow(unsafe_code)]

use std::{ffi::CStr, ptr};

use kvkeep::{Answer, CallError, limits::MAX_OBJECT_BYTES};
use pyo3::{
    exceptions::PyException,
    ffi, intern,
    prelude::*,
    types::{PyBytes, PyList, PyTuple},
};

use crate::{
    errors::{InvalidBufferError, raised},
    tensors::{Movable, PlainOwner},
};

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

impl View {
    fn new(exporter: &Bound<'_, PyAny>, flags: i32) -> PyResult<Self> {
        let mut view = Box::new(ffi::Py_buffer::new());
        // SAFETY: `exporter` is a live object, the GIL is held, and the view stays where it is until it is released.
        match unsafe { ffi::PyObject_GetBuffer(exporter.as_ptr(), &mut *view, flags) } {
            0 => Ok(Self(view)),
            _ => Err(PyErr::fetch(exporter.py())),
        }
    }

    fn holds_objects(&self) -> bool {
        if self.0.format.is_null() {
            return false;
        }
        // SAFETY: a format is a C string that lasts as long as its view.
        let format = unsafe { CStr::from_ptr(self.0.format) };
        // The names of fields stand between colons.
        format.to_bytes().split(|byte| *byte == b':').step_by(2).any(|types| types.contains(&b'O'))
    }
}

impl Drop for View {
    fn drop(&mut self) {
        // SAFETY: the view was filled by `PyObject_GetBuffer`, and is released once.
        Python::try_attach(|_| unsafe { ffi::PyBuffer_Release(&mut *self.0) });
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    /// Only the lengths are used.
    Measure,
    Read,
    Write,
}

/// The memory that [`Held::slices`] returned is valid until this is dropped. For a [`Span`], the caller vouches.
#[derive(Default)]
pub struct Held {
    views: Vec<View>,
    /// Of the tensors that are read.
    copies: Vec<Py<PyBytes>>,
    stand_ins: Vec<StandIn>,
    buffers: usize,
    plain_owner: PlainOwner,
}

/// Takes a get's bytes in place of a tensor.
struct StandIn {
    tensor: Movable,
    bytes: Py<PyBytes>,
    /// Which of the call's buffers the tensor is part of, and where in that it begins.
    buffer: usize,
    offset: usize,
}

impl Held {
    /// Call it once for each of a call's buffers, in order.
    pub fn slices(&mut self, buffer: &Bound<'_, PyAny>, access: Access) -> PyResult<Slices> {
        let mut offset = 0usize;
        let mut slice = |piece: &Bound<'_, PyAny>| {
            self.slice(piece, access, offset).inspect(|(_, length)| offset = offset.saturating_add(*length))
        };
        let slices = if buffer.is_instance_of::<PyList>() || buffer.is_instance_of::<PyTuple>() {
            buffer.try_iter()?.map(|piece| slice(&piece?)).collect()
        } else {
            Ok(vec![slice(buffer)?])
        };
        self.buffers += 1;
        slices
    }

    /// Copies the hits of a call that has ended into its tensors, wherever their memory is by now.
    pub fn hand_over(&self, py: Python<'_>, answers: &[Answer]) -> PyResult<()> {
        for StandIn { tensor, bytes, buffer, offset } in &self.stand_ins {
            let Some(hit) = answers.get(*buffer).filter(|answer| answer.is_hit()) else { continue };
            let bytes = bytes.as_bytes(py);
            let filled = (hit.size as usize).saturating_sub(*offset).min(bytes.len());
            tensor.write(py, &bytes[..filled]).map_err(|cause| unusable(py, cause))?;
        }
        Ok(())
    }

    fn slice(&mut self, piece: &Bound<'_, PyAny>, access: Access, offset: usize) -> PyResult<(*mut u8, usize)> {
        let py = piece.py();
        if let Ok(span) = piece.cast::<Span>() {
            return Ok(span.get().slice());
        }
        // SAFETY: `piece` is a live object, and the GIL is held.
        if unsafe { ffi::PyObject_CheckBuffer(piece.as_ptr()) } != 0 {
            let (address, length) = self.view(piece, access).map_err(|cause| unusable(py, cause))?;
            let tensor = Movable::under(piece, address.addr(), length, &mut self.plain_owner);
            return match tensor.map_err(|cause| unusable(py, cause))? {
                Some(tensor) => self.tensor(py, tensor, access, offset),
                None => Ok((address, length)),
            };
        }
        if piece.hasattr(intern!(py, "data_ptr"))? {
            return self.tensor(py, Movable::of_tensor(piece).map_err(|cause| unusable(py, cause))?, access, offset);
        }
        let found = piece.get_type().name()?;
        Err(InvalidBufferError::new_err(format!(
            "a buffer must have the buffer protocol, or be a CPU tensor, a Span or a list of these, not {found}"
        )))
    }

    fn view(&mut self, piece: &Bound<'_, PyAny>, access: Access) -> PyResult<(*mut u8, usize)> {
        let py = piece.py();
        // C order only: a transposed array is contiguous too, but would read back with its values permuted.
        let (view, holds_objects) = match View::new(piece, ffi::PyBUF_C_CONTIGUOUS | ffi::PyBUF_FORMAT) {
            Ok(view) => {
                let holds_objects = view.holds_objects();
                (view, holds_objects)
            }
            // NumPy has no format for some types that are plain bytes, such as dates.
            Err(error) if error.is_instance_of::<PyException>(py) => {
                let view = View::new(piece, ffi::PyBUF_C_CONTIGUOUS)?;
                let has = piece.getattr(intern!(py, "dtype")).and_then(|dtype| dtype.getattr(intern!(py, "hasobject")));
                (view, has.is_ok_and(|has| has.is_truthy().unwrap_or(false)))
            }
            Err(error) => return Err(error),
        };
        // Some exporters give strides whatever is asked.
        // SAFETY: the view was filled, and has not been released.
        if unsafe { ffi::PyBuffer_IsContiguous(&*view.0, b'C' as _) } == 0 {
            return Err(InvalidBufferError::new_err("a buffer must be contiguous memory in C order"));
        } else if access == Access::Write && view.0.readonly != 0 {
            return Err(InvalidBufferError::new_err("a get needs a writable buffer, and this one is read-only"));
        } else if holds_objects {
            return Err(InvalidBufferError::new_err("this array holds pointers to Python objects, not their values"));
        }
        let slice = (view.0.buf.cast(), view.0.len as usize);
        self.views.push(view);
        Ok(slice)
    }

    fn tensor(&mut self, py: Python<'_>, tensor: Movable, access: Access, offset: usize) -> PyResult<(*mut u8, usize)> {
        let length = tensor.length;
        let size = offset.saturating_add(length) as u64;
        if access == Access::Measure {
            return Ok((ptr::null_mut(), length));
        } else if access == Access::Read && size > MAX_OBJECT_BYTES {
            return Err(raised(CallError::ObjectSize(size).into()));
        }
        let (bytes, memory) = unfilled_bytes(py, length)?;
        if access == Access::Write {
            self.stand_ins.push(StandIn { tensor, bytes: bytes.unbind(), buffer: self.buffers, offset });
        } else {
            // SAFETY: the memory is new, and of that length.
            unsafe { tensor.read(py, memory) }.map_err(|cause| unusable(py, cause))?;
            self.copies.push(bytes.unbind());
        }
        Ok((memory, length))
    }
}

fn unusable(py: Python<'_>, cause: PyErr) -> PyErr {
    match cause.is_instance_of::<InvalidBufferError>(py) || !cause.is_instance_of::<PyException>(py) {
        true => cause,
        false => InvalidBufferError::new_err(format!("a buffer must be contiguous memory in C order: {cause}")),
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
    Ok(total(&Held::default().slices(buffer, Access::Measure)?))
}

/// A copy of a buffer's bytes.
#[pyfunction]
pub fn copy_of<'py>(buffer: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    let mut held = Held::default();
    let slices = held.slices(buffer, Access::Read)?;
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
