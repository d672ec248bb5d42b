//! Which disk takes an object, which ranges of it, and when to make room.

mod by_length;
mod free_map;
mod headroom;
mod occupied;
mod page;
mod placement;
mod runs;
mod tree;

pub use free_map::{Conflict, FreeMap};
pub use headroom::{Headroom, is_full, outgrows};
pub use occupied::Occupied;
pub use placement::{RUN_BYTES, SPREAD, Turns, starts_run};
