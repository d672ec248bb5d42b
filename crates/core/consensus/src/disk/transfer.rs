//! The disk work of bringing a master up to date. A received snapshot is installed only after it verifies.

use std::io;

use bytes::Bytes;
use kvkeep_protocol::Address;

use kvkeep_protocol::tasks::run_in_turn;

use super::{PARTIAL, SnapshotStore, snapshot, sparing::SparingFile};
use crate::{
    LogIndex,
    entry::{Entry, Position, SnapshotMeta},
};

pub(super) const INCOMING: &str = "incoming-snapshot";

/// Reads or writes one chunk of a snapshot, or reads part of the log back.
#[derive(Debug)]
pub struct TransferJob(pub(crate) Job);

/// `transfer` tells one transfer's results from an abandoned one's.
#[derive(Debug)]
pub(crate) enum Job {
    Read { transfer: u64, to: Address, last: Position, offset: u64, length: usize },
    Write { transfer: u64, meta: SnapshotMeta, offset: u64, bytes: Bytes, is_last: bool },
    ReadLog { first: LogIndex },
}

#[derive(Debug)]
pub struct TransferDone(pub(crate) Done);

#[derive(Debug)]
pub(crate) enum Done {
    Read {
        transfer: u64,
        to: Address,
        offset: u64,
        bytes: io::Result<Bytes>,
    },
    /// With the size of the file so far. If that is all of it, it is installed.
    Written {
        transfer: u64,
        size: io::Result<u64>,
    },
    ReadLog {
        first: LogIndex,
        entries: io::Result<Vec<Entry>>,
    },
}

impl SnapshotStore {
    /// Run every job on the same clone, in order.
    pub fn transfer(&mut self, TransferJob(job): TransferJob) -> TransferDone {
        TransferDone(match job {
            Job::Read { transfer, to, last, offset, length } => {
                Done::Read { transfer, to, offset, bytes: self.read_chunk(last, offset, length) }
            }
            Job::Write { transfer, meta, offset, bytes, is_last } => {
                let size = self.write_chunk(&meta, offset, &bytes, is_last);
                if size.is_err() {
                    // Gives the space back. It is gone already if an earlier chunk failed.
                    let _ = self.folder.remove(&format!("{INCOMING}{PARTIAL}"));
                }
                Done::Written { transfer, size }
            }
            Job::ReadLog { first } => Done::ReadLog { first, entries: self.frames.read(&*self.folder, first) },
        })
    }

    fn read_chunk(&self, last: Position, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.folder.open(&snapshot::name(last))?.read_at(offset, &mut bytes)?;
        Ok(bytes.into())
    }

    fn write_chunk(&mut self, meta: &SnapshotMeta, offset: u64, bytes: &[u8], is_last: bool) -> io::Result<u64> {
        let partial = format!("{INCOMING}{PARTIAL}");
        let mut file = match self.incoming.take() {
            _ if offset == 0 => SparingFile::create(&self.folder, &partial)?,
            Some(file) => file,
            None => return Err(io::Error::other("an earlier chunk was not written")),
        };
        file.append(bytes)?;
        let end = offset + bytes.len() as u64;
        if is_last || offset / snapshot::SYNC_EVERY_BYTES != end / snapshot::SYNC_EVERY_BYTES {
            file.sync()?;
        }
        if !is_last {
            self.incoming = Some(file);
        } else if self.verify(&partial, meta.last, run_in_turn)?.0 == *meta {
            self.install(&partial, meta.last)?;
        } else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it is not the snapshot that was announced"));
        }
        Ok(end)
    }
}
