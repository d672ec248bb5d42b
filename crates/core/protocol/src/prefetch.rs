//! Asking the CPU for memory before it is needed.
//!
//! A master's tables are far larger than any cache, and a miss that is waited for costs as much as twenty that overlap.
//! So a batch is taken one step at a time: ask for each item's next line, then go over the items again.
//! A request for a page that the CPU has no translation for holds up what follows it, so these overlap only in a loop
//! that does little else.

const LINE_BYTES: usize = 64;

/// Starts loading the cache line that `value` begins in. It changes nothing, and never waits.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_line(std::ptr::from_ref(value).cast());
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has this instruction, and it faults on no address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: the instruction writes nothing, and faults on no address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Like [`prefetch`], for every line of a value.
#[inline(always)]
pub fn prefetch_whole<T>(value: &T) {
    let first = std::ptr::from_ref(value).cast::<i8>();
    (0..size_of::<T>()).step_by(LINE_BYTES).for_each(|offset| prefetch_line(first.wrapping_add(offset)));
    // Its alignment may be enough to show that the last byte lies in one of those.
    if (size_of::<T>().saturating_sub(1)) % LINE_BYTES >= align_of::<T>().min(LINE_BYTES) {
        prefetch_line(first.wrapping_add(size_of::<T>() - 1));
    }
}
