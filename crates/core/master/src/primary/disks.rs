//! Disks: who mounts each, how it opens, and when it is given up.

pub(super) mod clashes;
pub(super) mod damage;
pub(super) mod leases;
pub(super) mod mounts;
mod moved;
pub(super) mod namesakes;
pub(super) mod opening;
