//! One key of a load: the object that it was found to hold, the pieces still to come, and the copies that have failed.

use std::{ops::Range, time::Duration};

use kvkeep_protocol::{
    KeyDigest, Time, chunk_count,
    data::{DataRequest, Read, Refusal},
    limits::CHUNK_BYTES,
    objects::CopyAt,
};

use crate::{
    Answer, Cause, Failure, JobId, Location, Status,
    context::{Context, Terms},
};

#[derive(Default)]
pub(crate) struct Slot {
    pub key: KeyDigest,
    pub capacity: u64,
    pub answer: Option<Answer>,
    pub asked: bool,
    pub wants_lookup: bool,
    /// Set once. Only its copies change.
    pub location: Option<Location>,
    /// The chunks that are still to come. `None` until the read begins.
    pub pieces: Option<Vec<Piece>>,
    /// The copies that have failed, and how.
    pub failed: Vec<(CopyAt, Failure)>,
    pub breaks: u32,
    pub recheck_at: Time,
    /// The primary has been told that it is slow to come.
    pub reported: bool,
    /// What held the slot up last.
    pub obstacle: Option<Cause>,
}

pub(crate) struct Piece {
    pub chunks: Range<u32>,
    pub due: Time,
    pub job: Option<(JobId, CopyAt)>,
    pub moves: u32,
}

/// Cuts an object into pieces of about equal length.
pub(crate) fn split(size: u64, piece_chunks: u32, due: Time) -> Vec<Piece> {
    let chunks = chunk_count(size);
    let step = chunks.div_ceil(chunks.div_ceil(piece_chunks).max(1)).max(1);
    let piece = |first: u32| Piece {
        chunks: first..chunks.min(first + step),
        due: due + Duration::from_nanos(u64::from(first) * CHUNK_BYTES as u64),
        job: None,
        moves: 0,
    };
    (0..chunks).step_by(step as usize).map(piece).collect()
}

impl Slot {
    pub fn usable_copies(&self) -> impl Iterator<Item = &CopyAt> {
        let copies = self.location.iter().flat_map(|location| &location.copies);
        copies.filter(|copy| self.failed.iter().all(|(failed, _)| failed != *copy))
    }

    /// A healthy copy before a suspect one, the client's own disk before others, then the shortest backlog. Ties go
    /// differently in each call and client, which spreads the readers of a hot object.
    pub fn best_copy(&self, cx: &Context, terms: &Terms, except: Option<&CopyAt>) -> Option<CopyAt> {
        let rank = |copy: &&CopyAt| {
            let name = u128::from_le_bytes(copy.namespace.0);
            let shuffled = ((name >> 64) as u64 ^ name as u64 ^ terms.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let is_remote = Some(copy.namespace) != cx.own_disk;
            (cx.streams.is_suspect(cx.now, &copy.address), is_remote, cx.streams.backlog(&copy.address), shuffled)
        };
        self.usable_copies().filter(|copy| Some(*copy) != except).min_by_key(rank).cloned()
    }

    pub fn queue_pieces(&mut self, cx: &mut Context, terms: &Terms, index: usize) {
        let Some(mut pieces) = self.pieces.take() else { return };
        for piece in pieces.iter_mut().filter(|piece| piece.job.is_none()) {
            match self.best_copy(cx, terms, None) {
                Some(copy) => self.start(cx, terms, index, piece, copy),
                None => self.wants_lookup = true,
            }
        }
        self.pieces = Some(pieces);
    }

    pub fn start(&self, cx: &mut Context, terms: &Terms, index: usize, piece: &mut Piece, copy: CopyAt) {
        let read = Read {
            namespace: copy.namespace,
            identity: self.location.as_ref().expect("a copy comes from a location").identity(),
            generation: copy.generation,
            first_chunk: piece.chunks.start,
            chunks: piece.chunks.end - piece.chunks.start,
        };
        let job = cx.streams.queue(terms.id, index, copy.address.clone(), DataRequest::Read(read), piece.due);
        piece.job = Some((job, copy));
    }

    /// A miss if every node said that the object is gone, and otherwise unavailable.
    pub fn without_copies(&self) -> Answer {
        let is_gone = |failure: &Failure| matches!(failure, Failure::Refused(Refusal::Absent | Refusal::Corrupt));
        let doubt = self.failed.iter().map(|(_, failure)| *failure).find(|failure| !is_gone(failure));
        // A copy that could not be reached may be sound, even if the last lookup no longer listed it.
        let doubt = doubt.or((self.breaks > 0).then_some(Failure::Broken));
        doubt.map_or(Status::Miss.into(), |failure| Cause::from(failure).into())
    }

    pub fn at_deadline(&self) -> Answer {
        match (self.obstacle, &self.location) {
            (Some(cause), _) => cause.into(),
            (None, None) => Cause::NoPrimary.into(),
            (None, Some(_)) if self.usable_copies().next().is_none() => self.without_copies(),
            (None, Some(_)) => Cause::Slow.into(),
        }
    }
}
