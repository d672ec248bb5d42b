//! Each test plays the masters and nodes by hand, and checks what the client does next.

mod conversations;
mod crowds;
mod groups;
mod keeps;
mod lanes;
mod loads;
mod local_cache;
mod masters;
mod overload;
mod peers;
mod ranges;
mod recompute;
mod renewals;
mod reports;
mod runs;
mod saves;
mod stage;
mod streams;
mod waiting;
