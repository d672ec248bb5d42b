//! The client's decisions, as a state machine without I/O.
//!
//! A driver feeds a [`Machine`] calls, messages from the masters, the ends of transfers and the time, and carries out
//! its [`Effect`]s in order. It moves each chunk of a body through [`chunks`].

mod call;
mod chain_ends;
pub mod choice;
pub mod chunks;
mod context;
mod effect;
pub mod encryption;
mod group;
mod intake;
mod keep;
mod lanes;
mod load;
mod machine;
mod masters;
mod matches;
mod nodes;
mod peers;
mod piece;
mod recompute;
mod referral;
mod remove;
mod renewals;
mod save;
mod slot;
mod stream;
mod tally;
mod timing;
mod transfers;
mod turns;
mod waits;

pub use call::{Answer, Call, CallError, Cause, Location, Origin, Outcome, PutOptions, Status};
pub use effect::{CallId, Effect, Failure, Job, Sign};
pub use machine::{Machine, Settings};
pub use recompute::Recompute;
pub use stream::Stream;
pub use waits::{Wait, Waits};
