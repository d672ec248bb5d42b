//! The ways that a transfer's bytes can take: a [`Session`] to a node or a peer, or the client's own [`LentDisk`].

mod lent_disk;
mod session;
mod sessions;
mod writes;

use std::sync::Arc;

use kvkeep_client_core::{Failure, Sign};
use kvkeep_protocol::{
    Address,
    data::{Begin, TransferId},
};

pub(crate) use lent_disk::LentDisk;
pub(crate) use session::{Event, Session};
pub(crate) use sessions::Sessions;

use crate::transfer::Transfer;

/// Tells the driver of a transfer's end. It takes the driver's lock.
pub(crate) type OnEnd = Arc<dyn Fn(TransferId, Result<(), Failure>) + Send + Sync>;

/// Moves transfers' chunks, and reaches a caller's buffers only through [`Transfer`], which verifies them.
///
/// The driver holds its lock during every method but `flush`. So the others only take note, and never block or call back.
pub(crate) trait Transport: Send + Sync {
    fn begin(&self, transfer: Arc<Transfer>, begin: Begin);

    /// The transfer's gate has closed, and its end need not be reported.
    fn end(&self, id: TransferId);

    /// Acts on what has been noted.
    fn flush(&self);

    /// The best that has come from the other end since the last call, if that end can fall silent.
    fn take_sign(&self) -> Option<(&Address, Sign)> {
        None
    }
}
