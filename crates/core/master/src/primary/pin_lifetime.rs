//! How long a pin lasts.

/// A pin lasts at least this long after its block was last read or pinned.
pub(super) const LIFETIME_S: u32 = 30 * 60;
/// Its end is set this much later still, so that reads need to move it only once in this time.
pub(super) const RENEWAL_S: u32 = 2 * 60;

pub(super) fn new_end(unix_s: u32) -> u32 {
    unix_s.saturating_add(LIFETIME_S + RENEWAL_S)
}
