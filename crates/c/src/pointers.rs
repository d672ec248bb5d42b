//! Reads what C points to. A null pointer is an error wherever something is needed.

use std::{
    ffi::{CStr, OsStr, c_char},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    ptr, slice,
};

use kvkeep::Error;

pub fn required<T>(name: &str, value: Option<T>) -> Result<T, Error> {
    value.ok_or_else(|| Error::Argument(format!("{name} is NULL")))
}

/// # Safety
/// `first` is null, or points to `count` items that outlive `'a`.
pub unsafe fn items<'a, T>(name: &str, first: *const T, count: usize) -> Result<&'a [T], Error> {
    if count == 0 {
        return Ok(&[]);
    }
    check_extent(name, first, count)?;
    // SAFETY: the caller's promise.
    Ok(unsafe { slice::from_raw_parts(first, count) })
}

/// Catches a null pointer, and a negative number that was passed as a size.
pub fn check_extent<T>(name: &str, first: *const T, count: usize) -> Result<(), Error> {
    if count > isize::MAX as usize / size_of::<T>() {
        return Err(Error::Argument(format!("{name} can't be {count} long")));
    }
    required(name, (count == 0 || !first.is_null()).then_some(()))
}

/// A C string, or null.
#[repr(transparent)]
pub struct Text(*const c_char);

impl Text {
    fn bytes(&self) -> Option<&[u8]> {
        // SAFETY: only C makes a `Text`, under the header's contract.
        (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) }.to_bytes())
    }

    pub fn get(&self, name: &str) -> Result<Option<&str>, Error> {
        self.bytes().map(str::from_utf8).transpose().map_err(|_| Error::Argument(format!("{name} is not UTF-8")))
    }

    pub fn required(&self, name: &str) -> Result<&str, Error> {
        required(name, self.get(name)?)
    }

    pub fn path(&self) -> Option<PathBuf> {
        self.bytes().map(|bytes| OsStr::from_bytes(bytes).into())
    }
}

/// Writes as many whole characters as fit, and a NUL.
///
/// # Safety
/// `into` is null, or has room for `size` bytes.
pub unsafe fn write_text(text: &str, into: *mut c_char, size: usize) {
    if !into.is_null() && size > 0 {
        let length = text.floor_char_boundary(size - 1);
        // SAFETY: the caller's promise, and `length < size`.
        unsafe {
            ptr::copy_nonoverlapping(text.as_ptr(), into.cast(), length);
            into.add(length).write(0);
        }
    }
}
