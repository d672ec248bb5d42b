//! Which disk takes an object, which ranges of it, and when to make room.

mod free_map;
mod headroom;
mod occupied;
mod pair_set;
mod placement;

pub use free_map::{Conflict, FreeMap};
pub use headroom::{Headroom, outgrows};
pub use occupied::Occupied;
use pair_set::{Pair, PairSet};
pub use placement::{Candidate, Placement};
