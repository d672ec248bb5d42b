//! Asking the CPU for memory before it is needed.
//!
//! A master's tables are far larger than any cache, and a miss that is waited for costs as much as twenty that overlap.
//! So a batch is taken one step at a time: ask for each item's next line, then go over the items again.

/// Starts loading the cache line that `value` begins in. It changes nothing, and never waits.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let address = std::ptr::from_ref(value).cast::<i8>();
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
