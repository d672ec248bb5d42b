//! A node driven step by step, with a scripted primary and a disk in memory.

mod compressed;
mod copied;
mod durability;
mod fences;
mod format;
mod meter;
mod moving;
mod parts;
mod popularity;
mod restored;
mod rig;
mod runs;
mod schedule;
mod session;
mod unreadable;
