//! Known failures, each told as a story against the real master.

mod absent_copies;
mod clocks;
mod copies;
mod crowd;
mod eviction;
mod keeps;
mod lagging_policy;
mod mounts;
mod operators;
mod pins;
mod placement;
mod plans;
mod puts;
mod queue;
mod racks;
mod relief;
mod restored_disks;
mod runs;
mod scale;
mod seats;
mod shares;
mod small_holes;
mod stage;
mod upkeep;
mod wasted_puts;
mod witnesses;
