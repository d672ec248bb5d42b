//! Which disk takes an object, which ranges of it, and when to make room.

mod by_length;
mod free_map;
mod headroom;
mod leads;
mod occupied;
mod page;
mod runs;
mod stripe;
mod tree;
mod turns;

pub use free_map::{Conflict, FreeMap};
pub use headroom::{
    Headroom, Stalled, allowance, exceeds_allowance, extras_headroom, is_full, leaves_room_for_puts, longest_chain,
    room_for_copies,
};
pub use leads::Leads;
pub use occupied::Occupied;
pub use stripe::{Next, Stripe, WIDENING_BLOCKS, stripe_width, stripe_width_among};
pub use turns::{Turns, counted_room, weight};
