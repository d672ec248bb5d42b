//! One namespace's node: its disk format, its mount session and the fences on every read and write.
//!
//! A [`Node`] only decides. Once it is open it never touches the disk: it hands out [`Pin`]s and [`Flush`]es, which
//! the driver carries out with no lock held, and between any two of which the process may crash.
//!
//! | Job | Steps |
//! |---|---|
//! | Start | [`format()`] if the disk is new, then [`Node::open`] |
//! | Session | [`Node::on_master`], [`Node::on_closed`], and [`Node::tick`] at least every heartbeat |
//! | Write | [`Node::begin_write`]; [`Writer::part`]; for each chunk [`Part::accept`], [`Node::pin`], [`Pin::write`], [`Node::unpin`]; [`Writer::add`]; [`Node::finish_write`] or [`Node::abort_write`] |
//! | Read | [`Node::begin_read`]; for each I/O [`Node::pin`], [`Reader::read_span`], [`Node::finish_read`]; for each chunk [`Reader::verify`], and [`Node::failed_checksum`] if that fails |
//! | Sync | whenever [`Node::begin_flush`] gives one: [`Flush::run`], [`Node::finish_flush`] |
//! | Retry | whenever [`Node::begin_trial_read`] gives one, beside any flush: [`TrialRead::run`], [`Node::finish_trial_read`] |
//!
//! After any of these, carry out [`Node::take_effects`] in order. A process's disks share a [`Cache`], and a [`Scheduler`]
//! for each direction, which says when a transfer may begin. Each has a [`DriveQueue`], which says when an I/O may.

mod access;
mod audit;
mod body;
mod cache;
mod copies;
mod disk;
mod drive_queue;
mod flush;
mod health;
mod holders;
mod index;
mod meter;
mod moving;
mod node;
mod popularity;
mod ranges;
mod recent;
mod recovery;
mod restored;
mod salvage;
mod schedule;
mod session;
mod store;
mod superblock;
mod trial_read;
mod witness;

pub use access::{Access, Pin, WriteId};
pub use audit::{Audit, audit};
pub use body::{BUFFER_BYTES, Part, Reader, Unverified, Verified, Writer};
pub use cache::{Cache, ChunkKey};
pub use disk::{Disk, MemoryDisk};
pub use drive_queue::{Direction, DriveQueue, Issued};
pub use flush::Flush;
pub use holders::Holders;
pub use meter::LinkMeter;
pub use node::{Config, CopyOrder, Effect, Node, Stopped};
pub use schedule::{Decision, Scheduler};
pub use superblock::{
    FORMAT_VERSION, Formatted, MIN_DISK_BYTES, OpenError, forge_stamp, format, grow, inspect, metadata_bytes,
    needs_format,
};
pub use trial_read::TrialRead;
