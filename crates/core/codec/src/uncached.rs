//! A copy that bypasses the caches. A load's destination is far larger than they are, and an ordinary store would
//! first read each of its lines from memory, and push the staging buffer out to make room.
#![allow(unsafe_code)]

use std::ptr;

pub fn copy_slice(from: &[u8], to: &mut [u8]) {
    // SAFETY: the slices are distinct, and of one length.
    unsafe { copy(from, to[..from.len()].as_mut_ptr()) }
}

/// # Safety
/// `to` must be valid for writing `from.len()` bytes, and not overlap `from`.
#[cfg(target_arch = "x86_64")]
pub unsafe fn copy(from: &[u8], to: *mut u8) {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    const LINE: usize = 64;

    let (head, rest) = from.split_at(to.align_offset(LINE).min(from.len()));
    let (lines, tail) = rest.as_chunks::<LINE>();
    // SAFETY: the three parts tile `from`, and each goes to its own offset in `to`. The streaming stores are aligned,
    // every x86-64 has them, and the fence completes them before anything else can see the memory.
    unsafe {
        ptr::copy_nonoverlapping(head.as_ptr(), to, head.len());
        let mut to = to.add(head.len());
        for line in lines {
            for quarter in (0..LINE).step_by(16) {
                _mm_stream_si128(to.add(quarter).cast(), _mm_loadu_si128(line.as_ptr().add(quarter).cast()));
            }
            to = to.add(LINE);
        }
        _mm_sfence();
        ptr::copy_nonoverlapping(tail.as_ptr(), to, tail.len());
    }
}

/// # Safety
/// `to` must be valid for writing `from.len()` bytes, and not overlap `from`.
#[cfg(not(target_arch = "x86_64"))]
pub unsafe fn copy(from: &[u8], to: *mut u8) {
    // SAFETY: the caller's promise.
    unsafe { ptr::copy_nonoverlapping(from.as_ptr(), to, from.len()) };
}

#[cfg(test)]
mod tests {
    #[test]
    fn copies_exactly_its_bytes_at_every_alignment() {
        let from: Vec<u8> = (1..=200).collect();
        for start in 0..70 {
            for length in 0..=from.len() {
                let (mut got, mut expected) = ([0; 300], [0; 300]);
                // SAFETY: the slice has room for `length` bytes.
                unsafe { super::copy(&from[..length], got[start..].as_mut_ptr()) };
                expected[start..start + length].copy_from_slice(&from[..length]);
                assert_eq!(got, expected);
            }
        }
    }
}
