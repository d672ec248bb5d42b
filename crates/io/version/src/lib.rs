//! The commit that kvkeep was built from. Each commit rebuilds whatever depends on this, so only the two programs do.

/// Its first 12 digits, or `unknown`. Changes that were not committed don't show.
pub const COMMIT: &str = env!("KVKEEP_COMMIT");
