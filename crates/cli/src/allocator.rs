//! The program's allocator.

/// A master frees on one thread what it allocated on another, for every request, which the system's allocator does
/// slowly. This one also asks for huge pages, which spare a large index most of its address-translation misses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Gives free memory back to the system now. Otherwise that waits for later allocations.
#[allow(unsafe_code)]
pub fn purge() {
    // SAFETY: any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[allow(unsafe_code)]
pub fn let_a_master_steer() {
    /// `mi_option_purge_delay`, which the bindings leave out.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // If it were told never to purge, a forced purge would do nothing either.
    const DAY_MS: std::ffi::c_long = 86_400_000;
    let allocator = kvkeep_master_server::Allocator {
        // SAFETY: it stores one word, which other threads only read as a hint.
        keep_free_memory: || unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, DAY_MS) },
        purge,
    };
    allocator.register();
}
