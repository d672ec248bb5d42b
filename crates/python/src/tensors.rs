//! Copies to and from torch tensors, which have no buffer protocol. Asking by name avoids importing torch.
//!
//! Nothing keeps a tensor's memory in place: `share_memory_` and `.data =` free it, whoever holds the tensor or its
//! storage. Both do that under the GIL. So the memory is used only for one copy, with the GIL held since it was found.
#![allow(unsafe_code)]

use std::ptr;

use pyo3::{
    intern,
    prelude::*,
    types::{PyByteArray, PyBytes, PyMemoryView, PyString},
};

use crate::errors::InvalidBufferError;

/// Their `nbytes` counts a byte for each value, and their memory holds two or four values in each.
const PACKED: [&str; 2] = ["torch.quint4x2", "torch.quint2x4"];

/// The most arrays and views between a buffer and its memory's owner.
const MOST_BASES: usize = 32;

/// Bytes in a tensor's memory.
pub struct Movable {
    tensor: Py<PyAny>,
    /// For an array over the tensor, where in its storage that begins.
    array_offset: Option<usize>,
    pub length: usize,
}

/// The last owner of memory that was found to be no tensor. A call's buffers mostly share one, and asking it for attributes
/// that it lacks would cost more than all else that is done for a buffer.
#[derive(Default)]
pub struct PlainOwner(Option<Py<PyAny>>);

impl Movable {
    pub fn of_tensor(tensor: &Bound<'_, PyAny>) -> PyResult<Self> {
        let movable = Self { tensor: tensor.clone().unbind(), array_offset: None, length: length_of(tensor)? };
        movable.with_memory(tensor.py(), |_| ()).map(|()| movable)
    }

    /// `None` unless the exporter's memory is a tensor's, as after `tensor.numpy()`.
    pub fn under(
        exporter: &Bound<'_, PyAny>,
        address: usize,
        length: usize,
        plain: &mut PlainOwner,
    ) -> PyResult<Option<Self>> {
        let py = exporter.py();
        let mut owner = exporter.clone();
        for _ in 0..MOST_BASES {
            let is_builtin = owner.is_exact_instance_of::<PyBytes>() || owner.is_exact_instance_of::<PyByteArray>();
            if is_builtin || plain.0.as_ref().is_some_and(|plain| owner.is(plain)) {
                return Ok(None);
            }
            let link = if owner.is_instance_of::<PyMemoryView>() { intern!(py, "obj") } else { intern!(py, "base") };
            let Some(base) = owner.getattr_opt(link)?.filter(|base| !base.is_none()) else { break };
            owner = base;
        }
        if length == 0 || owner.is(exporter) {
            return Ok(None);
        } else if !owner.hasattr(intern!(py, "untyped_storage"))? {
            plain.0 = Some(owner.unbind());
            return Ok(None);
        }
        let start = number(&owner.call_method0(intern!(py, "untyped_storage"))?, intern!(py, "data_ptr"))?;
        let movable = Self { tensor: owner.unbind(), array_offset: Some(address.wrapping_sub(start)), length };
        movable.with_memory(py, |_| ()).map(|()| Some(movable))
    }

    /// # Safety
    /// `to` must be valid for writing `length` bytes, and be no tensor's memory.
    pub unsafe fn read(&self, py: Python<'_>, to: *mut u8) -> PyResult<()> {
        // SAFETY: `with_memory` vouches for the source.
        self.with_memory(py, |from| unsafe { ptr::copy_nonoverlapping(from, to, self.length) })
    }

    /// Fills its start.
    pub fn write(&self, py: Python<'_>, bytes: &[u8]) -> PyResult<()> {
        assert!(bytes.len() <= self.length);
        if self.array_offset.is_none() && length_of(self.tensor.bind(py))? != self.length {
            return Err(InvalidBufferError::new_err("a tensor changed its size during the call"));
        }
        // SAFETY: `with_memory` vouches for the destination, which the borrowed bytes can't be part of.
        self.with_memory(py, |to| unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len()) })
    }

    /// Gives `action` the address of its bytes, which stay there while that keeps the GIL.
    fn with_memory(&self, py: Python<'_>, action: impl FnOnce(*mut u8)) -> PyResult<()> {
        let tensor = self.tensor.bind(py);
        if self.length == 0 {
            return Ok(());
        }
        let offset = match self.array_offset {
            Some(offset) => offset,
            None => number(tensor, intern!(py, "storage_offset"))?
                .saturating_mul(number(tensor, intern!(py, "element_size"))?),
        };
        // A tensor's methods may let other threads run, and a storage's don't. So those come last.
        let storage = tensor.call_method0(intern!(py, "untyped_storage"))?;
        let (size, start) = (number(&storage, intern!(py, "nbytes"))?, number(&storage, intern!(py, "data_ptr"))?);
        if start == 0 || offset.saturating_add(self.length) > size {
            return Err(InvalidBufferError::new_err(
                "this buffer lies outside its tensor's storage, which has shrunk or moved",
            ));
        }
        action(ptr::with_exposed_provenance_mut(start + offset));
        Ok(())
    }
}

fn number(of: &Bound<'_, PyAny>, method: &Bound<'_, PyString>) -> PyResult<usize> {
    of.call_method0(method)?.extract()
}

/// How many bytes the tensor holds. It fails unless those are its values, in order.
fn length_of(tensor: &Bound<'_, PyAny>) -> PyResult<usize> {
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
    // `str` would run a signal's handler here, where a call's buffers are locked and any exception is blamed on them.
    let dtype = tensor.getattr(intern!(py, "dtype"))?.call_method0(intern!(py, "__str__"))?.cast_into::<PyString>()?;
    if PACKED.contains(&dtype.to_str()?) {
        return Err(InvalidBufferError::new_err(format!("a tensor of {dtype} is packed: pass tensor.int_repr()")));
    }
    tensor.getattr(intern!(py, "nbytes"))?.extract()
}
