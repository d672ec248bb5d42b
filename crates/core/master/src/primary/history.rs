//! What guards against lost history.

pub(super) mod removals;
pub(super) mod roll_call;
pub(super) mod seating;
pub(super) mod tenure;
pub(super) mod witnesses;
