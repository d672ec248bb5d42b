//! Consecutive keys of a load that share one fate: the range of a run that they were found to hold, the [pieces](Piece) of
//! it that have yet to come, and the copies of it that have failed.

use std::{mem, ops::Range};

use kvkeep_protocol::{
    Few, KeyDigest, Time,
    data::{Backlog, Refusal, TransferId},
    objects::{CopyAt, Stored},
    probe::{self, Guard},
};

use crate::{Answer, Cause, Failure, Origin, Status, context::Context, piece::Piece};

/// Broken sessions for one object, after each of its copies has had a turn.
const MAX_BREAKS: u32 = 3;
/// Copies that differ by less than this are as good as each other.
pub(crate) const TIE_MILLIS: u128 = 10;

/// How far the local cache has got with a slot.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum LocalTry {
    #[default]
    Unasked,
    /// Nothing else is done for it before the answer.
    Awaited,
    /// The answer is slow to come, so the cluster is asked as well.
    Raced,
    Answered,
}

#[derive(Default)]
pub(crate) struct Slot {
    pub buffers: Range<usize>,
    pub answer: Option<Answer>,
    /// Set once. Only its copies change.
    pub stored: Option<Stored>,
    pub local: LocalTry,
    /// When its bytes were all in its buffer, and where they came from.
    pub arrived: Option<(Time, Origin)>,
    /// In order. Only a slot of one block has several.
    pub pieces: Few<Piece>,
    /// Some piece has come from a node.
    pub has_used_node: bool,
    /// The masters have said that its disk is about to open.
    pub is_quarantined: bool,
    failed: Vec<(CopyAt, Failure)>,
    breaks: u32,
}

impl Slot {
    pub fn new(buffers: Range<usize>) -> Self {
        Self { buffers, pieces: [Piece::default()].into(), ..Self::default() }
    }

    /// Gives up the keys from this one on. A read goes with them, since blocks arrive in order.
    pub fn split_off(&mut self, index: usize) -> Self {
        let (buffers, kept) = (index..self.buffers.end, index - self.buffers.start);
        self.buffers.end = index;
        let stored = self.stored.as_mut().map(|head| {
            head.count = kept as u16;
            Stored { first: head.first + head.count, count: buffers.len() as u16, ..head.clone() }
        });
        let pieces = mem::replace(&mut self.pieces, [Piece::default()].into());
        Self { buffers, stored, pieces, failed: self.failed.clone(), ..*self }
    }

    pub fn is_hit(&self) -> bool {
        self.answer.is_some_and(|answer| answer.is_hit())
    }

    /// Of all its blocks, once they are found.
    pub fn bytes(&self) -> Option<u64> {
        Some(self.stored.as_ref()?.size * self.buffers.len() as u64)
    }

    /// Where a piece lies among the slot's bytes.
    pub fn bytes_of(&self, piece: &Piece) -> Range<u64> {
        let all = self.bytes().unwrap_or_default();
        piece.range.map_or(0..all, |range| range.bytes(all))
    }

    /// The place of the piece that this transfer reads.
    pub fn piece_of(&self, id: TransferId) -> Option<usize> {
        self.pieces.iter().position(|piece| piece.transfer() == Some(id))
    }

    pub fn is_being_read(&self) -> bool {
        self.pieces.iter().any(|piece| piece.transfer().is_some())
    }

    pub fn has_several_copies(&self) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.copies.len() > 1)
    }

    /// Those that have not failed.
    pub fn usable_copies(&self) -> impl Iterator<Item = &CopyAt> {
        let copies = self.stored.iter().flat_map(|stored| &stored.copies);
        copies.filter(|&copy| self.failed.iter().all(|(failed, _)| failed != copy))
    }

    pub fn has_usable_copy(&self) -> bool {
        self.usable_copies().next().is_some()
    }

    /// Of the usable copies but one: the client's own disk, or else the one that should be quickest with this piece.
    /// Ties go to its own rack, and then differently for each `salt`, which spreads the readers of a hot object.
    pub fn best_copy(&self, cx: &Context, salt: u64, piece: &Piece, but: Option<&CopyAt>) -> Option<&CopyAt> {
        let (nodes, bytes) = (&cx.transfers.nodes, self.bytes_of(piece));
        self.usable_copies().filter(|&copy| Some(copy) != but).min_by_key(|copy| {
            let wait = nodes.expected(&copy.address, bytes.end - bytes.start).max(nodes.backlog(cx.now, &copy.address));
            (
                Some(copy.namespace) != cx.own_disk,
                (wait + nodes.risk_of_stall(cx.now, copy)).as_millis() / TIE_MILLIS,
                !copy.rack.is_near(cx.rack),
                shuffled(copy, salt),
            )
        })
    }

    /// A copy whose node should be done with a piece sooner than the one that has just queued it.
    pub fn less_busy_copy(&self, cx: &Context, salt: u64, piece: &Piece, backlog: Backlog) -> Option<&CopyAt> {
        // Each move learns of one more node, so as many as there are copies find the best.
        if piece.moves >= self.stored.as_ref()?.copies.len() {
            return None;
        }
        let nodes = &cx.transfers.nodes;
        let wait = |copy: &CopyAt| nodes.backlog(cx.now, &copy.address) + nodes.risk_of_stall(cx.now, copy);
        let others = self.usable_copies().filter(|&copy| Some(copy) != piece.copy());
        let best = others.min_by_key(|copy| (wait(copy), shuffled(copy, salt)))?;
        backlog.is_worse_than(wait(best)).then_some(best)
    }

    /// Tells the primary that the copy from which a piece is being read can't keep up.
    pub fn report_slow(&self, cx: &mut Context, key: KeyDigest, piece: usize) {
        if let Some(copy) = self.pieces[piece].copy() {
            cx.masters.tell_slow(cx.now, (key, copy.namespace), cx.effects);
        }
    }

    /// A copy has failed for one piece, and so for all that are being read from it. Those that have come are kept.
    pub fn copy_failed(&mut self, cx: &mut Context, copy: CopyAt, failure: Failure) {
        self.pieces.iter_mut().filter(|piece| piece.copy() == Some(&copy)).for_each(|piece| piece.stop(cx));
        self.failed.push((copy, failure));
    }

    /// Takes a list of the object's copies, and gives another turn to those whose failure may have passed.
    pub fn relist(&mut self, stored: Stored) {
        let breaks = self.breaks;
        self.breaks += u32::from(self.failed.iter().any(|(_, failure)| *failure == Failure::Broken));
        self.failed.retain(|&(_, failure)| !may_pass(failure, breaks));
        self.stored = Some(stored);
    }

    /// Whether [`Self::relist`] would give a failed copy another turn.
    pub fn has_copy_to_retry(&self) -> bool {
        self.failed.iter().any(|&(_, failure)| may_pass(failure, self.breaks))
    }

    /// For when a lookup has just listed only copies that had already failed. That is a miss if the node of each said
    /// that the object is gone.
    pub fn without_copies(&self) -> Answer {
        self.doubt().map_or(Status::Miss.into(), Answer::from)
    }

    /// Why a copy that was not read may still exist.
    fn doubt(&self) -> Option<Cause> {
        let is_gone = |failure: &Failure| matches!(failure, Failure::Refused(Refusal::Absent | Refusal::Corrupt));
        let doubt = self.failed.iter().map(|(_, failure)| *failure).find(|failure| !is_gone(failure));
        doubt.map(Cause::from).or(self.stored.as_ref()?.has_hidden_copies.then_some(Cause::Offline))
    }

    pub fn at_deadline(&self) -> Answer {
        match self.stored {
            _ if self.is_quarantined => Cause::NotReady.into(),
            None => Cause::NoPrimary.into(),
            // Never a miss, since only the masters know whether the object has moved.
            Some(_) if !self.has_usable_copy() && self.pieces.iter().all(|piece| piece.read.is_none()) => {
                if probe::broken(Guard::MissNeedsLookup) {
                    return self.without_copies();
                }
                self.doubt().unwrap_or(Cause::NoPrimary).into()
            }
            Some(_) => Cause::Slow.into(),
        }
    }
}

fn may_pass(failure: Failure, breaks: u32) -> bool {
    failure == Failure::Refused(Refusal::NotOpen) || failure == Failure::Broken && breaks < MAX_BREAKS
}

/// Orders copies differently for each `salt`.
fn shuffled(copy: &CopyAt, salt: u64) -> u64 {
    let name = u128::from_le_bytes(copy.namespace.0);
    ((name >> 64) as u64 ^ name as u64 ^ salt).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
