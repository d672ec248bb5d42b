//! Copies to and from torch tensors, which have no buffer protocol. Asking by name avoids importing torch.
//!
//! Nothing keeps a tensor's memory in place: `share_memory_` and `.data =` free it, whoever holds the tensor or its
//! storage. Both do that under the GIL. So the memory is used only for one copy, with the GIL held since it was found.
#![allow(unsafe_code)]

use std::ptr;

use pyo3::{intern, prelude::*};

use crate::errors::InvalidBufferError;

/// Their `nbytes` counts a byte for each value, and their memory holds two or four values in each.
const PACKED: [&str; 2] = ["torch.quint4x2", "torch.quint2x4"];

/// How many bytes the tensor holds. It fails unless those are its values, in order.
pub fn length_of(tensor: &Bound<'_, PyAny>) -> PyResult<usize> {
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
    let dtype = tensor.getattr(intern!(py, "dtype"))?.str()?;
    if PACKED.contains(&dtype.to_str()?) {
        return Err(InvalidBufferError::new_err(format!("a tensor of {dtype} is packed: pass tensor.int_repr()")));
    }
    let length = tensor.getattr(intern!(py, "nbytes"))?.extract()?;
    with_memory(tensor, length, |_| length)
}

/// # Safety
/// `to` must be valid for writing `length` bytes, and be no tensor's memory.
pub unsafe fn read(tensor: &Bound<'_, PyAny>, to: *mut u8, length: usize) -> PyResult<()> {
    // SAFETY: `with_memory` vouches for the source.
    with_memory(tensor, length, |from| unsafe { ptr::copy_nonoverlapping(from, to, length) })
}

/// Fills the start of a tensor that held `length` bytes when its call began.
pub fn write(tensor: &Bound<'_, PyAny>, length: usize, bytes: &[u8]) -> PyResult<()> {
    if length_of(tensor)? != length {
        return Err(InvalidBufferError::new_err("a tensor changed its size during the call"));
    }
    // SAFETY: `with_memory` vouches for the destination, which the borrowed bytes can't be part of.
    with_memory(tensor, bytes.len(), |to| unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len()) })
}

/// Gives `action` the address of the tensor's first `length` bytes, which stay there while it keeps the GIL.
fn with_memory<T>(tensor: &Bound<'_, PyAny>, length: usize, action: impl FnOnce(*mut u8) -> T) -> PyResult<T> {
    let py = tensor.py();
    let number = |of: &Bound<'_, PyAny>, method| of.call_method0(method)?.extract::<usize>();
    let offset = number(tensor, intern!(py, "storage_offset"))?;
    let offset = offset.saturating_mul(number(tensor, intern!(py, "element_size"))?);
    // A tensor's methods may let other threads run, and a storage's don't. So those come last.
    let storage = tensor.call_method0(intern!(py, "untyped_storage"))?;
    let (size, start) = (number(&storage, intern!(py, "nbytes"))?, number(&storage, intern!(py, "data_ptr"))?);
    if length == 0 {
        return Ok(action(ptr::dangling_mut()));
    } else if start == 0 || offset.saturating_add(length) > size {
        return Err(InvalidBufferError::new_err("this tensor's storage does not hold all of its values"));
    }
    Ok(action(ptr::with_exposed_provenance_mut(start + offset)))
}
