//! A hint to the kernel's scheduler.

use std::mem;

const SLICE_NS: u64 = 300_000;

/// Asks that the calling thread get a core as soon as it wakes, rather than when a busy thread's 3 ms are up. It gets
/// shorter turns in exchange, and no larger share, so this needs no privilege. Kernels before 6.12 ignore it.
#[allow(unsafe_code)]
pub fn run_promptly() {
    // SAFETY: all zeroes are a valid `sched_attr`, and each call is given one that is as long as it is told.
    unsafe {
        let mut attributes: libc::sched_attr = mem::zeroed();
        let size = size_of_val(&attributes) as libc::c_uint;
        // The priority, and any other policy that an operator chose, stay as they are.
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
