//! A load's transfers: which copy or peer each [piece](crate::piece) is read from, and what follows when one is slow or fails.

use std::ops::Range;

use kvkeep_protocol::{
    Address,
    data::{Backlog, DataRequest, Holder, HolderNews, Read, Refusal, TransferId},
    limits::{BULK_BYTES, TRANSFER_TICK},
    objects::CopyAt,
    probe::{self, Guard},
};

use super::{Goal, Load};
use crate::{
    Cause, Effect, Failure, Origin, Status,
    context::Context,
    piece::Piece,
    referral::{self, Referral},
    timing::earliest,
};

/// A slot's first key, and the place of one of its pieces.
type At = (usize, usize);

fn serves_ranges(cx: &Context, copy: &CopyAt) -> bool {
    // The client's own disk has no link to share.
    Some(copy.namespace) != cx.own_disk && cx.ranges.are_served_by(cx.now, &copy.address)
}

impl Load {
    /// The slot that a read is now for, if it began at this buffer. Its head may have been split off.
    fn reader(&self, buffer: usize) -> Option<usize> {
        self.reading.range(buffer..).next().copied()
    }

    pub(super) fn piece_of(&self, id: TransferId, buffer: usize) -> Option<At> {
        let index = self.reader(buffer)?;
        Some((index, self.slots[index].piece_of(id)?))
    }

    /// A piece's buffer, and the bytes before it by which its read is due.
    fn place(&self, (index, piece): At) -> (usize, u64) {
        let slot = &self.slots[index];
        let offset = slot.bytes_of(&slot.pieces[piece]).start;
        let ahead = self.bytes_ahead[index].saturating_add(offset).min(self.wanted_bytes);
        match self.terms.recompute {
            Some(_) => (index, ahead),
            None => (index, self.terms.paced(ahead.saturating_add(self.bytes_in_front()))),
        }
    }

    fn request_to(&self, index: usize, copy: &CopyAt) -> DataRequest {
        let blocks = self.slots.blocks(index);
        DataRequest::Read(Read { namespace: copy.namespace, blocks, generation: copy.generation })
    }

    pub(super) fn read_idle_pieces(&mut self, cx: &mut Context, index: usize) {
        let mut next = 0;
        while let Some(piece) = self.slots[index].pieces.get(next) {
            if piece.transfer().is_none() {
                let Some(copy) = self.slots[index].best_copy(cx, self.terms.salt, piece, None).cloned() else {
                    self.to_look_up.insert(index);
                    return;
                };
                let slot = &mut self.slots[index];
                let is_whole_block = slot.buffers.len() == 1 && slot.pieces[0].range.is_none();
                if is_whole_block
                    && slot.pieces[0].referral.is_none()
                    && serves_ranges(cx, &copy)
                    && let Some(pieces) = slot.bytes().and_then(|size| cx.ranges.of(size))
                {
                    probe::reached("client: read a block in ranges");
                    slot.pieces = pieces;
                }
                self.read(cx, (index, next), copy);
            }
            next += 1;
        }
    }

    /// Stops whatever is reading this piece, and reads it from this copy.
    fn read(&mut self, cx: &mut Context, (index, mut piece): At, copy: CopyAt) {
        let slot = &mut self.slots[index];
        slot.pieces[piece].stop(cx);
        if slot.pieces[piece].range.is_some() && !serves_ranges(cx, &copy) {
            probe::reached("client: went back from ranges to a whole block");
            slot.pieces.iter_mut().for_each(|piece| piece.stop(cx));
            (slot.pieces, piece) = ([Piece::default()].into(), 0);
        }
        if slot.has_several_copies() || self.terms.recompute.is_some() && cx.transfers.is_crowded(cx.now) {
            self.watch_at.get_or_insert(cx.now + TRANSFER_TICK);
        }
        let has_time_for_peers = self.terms.deadline - cx.now >= referral::LEAST_TIME;
        let node = (Some(copy.namespace) != cx.own_disk).then(|| copy.address.clone());
        let mut job = cx.transfers.job(&self.terms, self.place((index, piece)), node, self.request_to(index, &copy));
        let piece = &mut self.slots[index].pieces[piece];
        job.begin.may_refer = self.is_fresh && piece.referral.is_none() && has_time_for_peers;
        job.begin.range = piece.range;
        job.is_reused = piece.referral.as_ref().is_some_and(Referral::came_too_late);
        piece.read = Some((cx.begin_job(&self.terms, job), copy));
        self.reading.insert(index);
    }

    /// A read that has waited at the client is about to begin, and more is now known of the copies than when it was queued.
    /// So each node gets a block's ranges only as fast as it serves them.
    pub(super) fn choose_copy_again(&mut self, cx: &mut Context, (index, place): At, id: TransferId) {
        let slot = &self.slots[index];
        let piece = &slot.pieces[place];
        let is_first_choice = piece.moves == 0 && piece.restarts == 0 && piece.referral.is_none();
        if is_first_choice
            && slot.has_several_copies()
            && let Some(best) = slot.best_copy(cx, self.terms.salt, piece, None).cloned()
            && piece.copy() != Some(&best)
            && serves_ranges(cx, &best)
        {
            cx.transfers.redirect(id, best.address.clone(), self.request_to(index, &best));
            self.slots[index].pieces[place].read = Some((id, best));
        }
    }

    pub(super) fn follow_referral(&mut self, cx: &mut Context, at @ (index, piece): At, peers: Vec<Address>) {
        let blocks = self.slots.blocks(index);
        let piece = &mut self.slots[index].pieces[piece];
        let Some((id, copy)) = piece.read.take() else { return };
        cx.stop(id);
        piece.referral = Some(Referral::new(cx, copy.address, (blocks, piece.range), peers));
        self.ask_next_peer(cx, at);
    }

    /// Reads a referred piece from its next peer, or from a node once there is none.
    fn ask_next_peer(&mut self, cx: &mut Context, at @ (index, piece): At) {
        let (blocks, end, place) = (self.slots.blocks(index), self.end(cx), self.place(at));
        let referral = self.slots[index].pieces[piece].referral.as_mut().expect("it was referred");
        if referral.ask_next(cx, &self.terms, end, place, blocks) {
            self.watch_at = earliest([self.watch_at, Some(cx.now + TRANSFER_TICK), referral.give_up_at()]);
        } else {
            self.read_again(index);
        }
    }

    /// Some of a slot's pieces have become idle.
    fn read_again(&mut self, index: usize) {
        self.note_idle(index);
        self.to_read.insert(index);
    }

    fn note_idle(&mut self, index: usize) {
        if !self.slots[index].is_being_read() {
            self.reading.remove(&index);
        }
    }

    /// Leaves copies and peers that take much longer than they should.
    pub(super) fn move_overdue_reads(&mut self, cx: &mut Context) {
        for index in self.reading.clone() {
            let mut next = 0;
            while next < self.slots[index].pieces.len() {
                self.move_if_overdue(cx, (index, next));
                next += 1;
            }
        }
    }

    fn move_if_overdue(&mut self, cx: &mut Context, at @ (index, place): At) {
        if self.slots[index].pieces[place].referral.as_mut().is_some_and(|referral| referral.leave_if_late(cx)) {
            return self.ask_next_peer(cx, at);
        }
        let slot = &self.slots[index];
        let piece = &slot.pieces[place];
        self.watch_at = earliest([self.watch_at, piece.referral.as_ref().and_then(Referral::give_up_at)]);
        if let Some((id, copy)) = piece.read.as_ref().filter(|(id, _)| cx.transfers.is_running(*id))
            && let Some(other) = slot.best_copy(cx, self.terms.salt, piece, Some(copy)).cloned()
            && cx.transfers.is_overdue(cx.now, *id, &other, piece.restarts)
        {
            probe::reached("client: left a slow copy");
            metrics::counter!("kvkeep_client_slow_reads_total").increment(1);
            slot.report_slow(cx, self.slots.keys[index], place);
            self.slots[index].pieces[place].restarts += 1;
            self.read(cx, at, other);
        }
    }

    /// A node or peer has said that a piece must wait there.
    pub(super) fn leave_long_queue(&mut self, cx: &mut Context, at @ (index, place): At, backlog: Backlog) {
        if let Piece { read: None, referral: Some(referral), .. } = &mut self.slots[index].pieces[place] {
            if referral.leave_if_busier(cx, backlog) {
                self.ask_next_peer(cx, at);
            }
            return;
        }
        let slot = &self.slots[index];
        let Some(other) = slot.less_busy_copy(cx, self.terms.salt, &slot.pieces[place], backlog).cloned() else {
            return;
        };
        probe::reached("client: left a queue for a shorter one");
        self.slots[index].pieces[place].moves += 1;
        self.read(cx, at, other);
    }

    /// These are the first buffers of a read that is under way, and are whole.
    pub(super) fn take_whole_head(&mut self, cx: &mut Context, buffers: Range<usize>) {
        let Some(index) = self.reader(buffers.start) else { return };
        // The last block is left for the read's end.
        let (slot, end) = (&self.slots[index], buffers.end.min(self.slots[index].buffers.end - 1));
        if end > index {
            probe::reached("client: the head of a range arrived");
            let is_from_node = slot.pieces[0].read.is_some();
            if slot.pieces[0].copy().is_some_and(|copy| copy.rack.is_far(cx.rack)) {
                cx.tally.read_from_afar((end - index) as u64 * slot.stored.as_ref().map_or(0, |it| it.size));
            }
            self.split(end);
            self.slots[index].has_used_node = is_from_node;
            self.all_pieces_arrived(cx, index);
        }
    }

    pub(super) fn read_ended(&mut self, cx: &mut Context, at @ (index, place): At, result: Result<(), Failure>) {
        let (key, slot) = (self.slots.keys[index], &mut self.slots[index]);
        let is_last = slot.pieces.len() == 1;
        let Some(copy) = slot.pieces[place].copy().cloned() else {
            slot.pieces[place].referral.as_mut().expect("it is read from a peer").ended(cx, result, is_last);
            return match result {
                Ok(()) => self.piece_arrived(cx, at),
                Err(_) if probe::broken(Guard::PeersAreHints) => self.settle(cx, index, Status::Miss.into()),
                Err(_) => self.ask_next_peer(cx, at),
            };
        };
        let end = self.bytes_ahead[index] + slot.bytes().expect("it was found");
        let is_late = self.goal != Goal::Prefetch && cx.now > self.terms.on_time_until(end);
        let is_overloaded = result == Err(Failure::Refused(Refusal::Overloaded));
        if is_late && result.is_ok() || is_overloaded {
            slot.report_slow(cx, key, place);
        }
        let Err(failure) = result else {
            slot.has_used_node = true;
            if copy.rack.is_far(cx.rack) {
                cx.tally.read_from_afar(slot.pieces[place].bytes_of(slot.bytes().expect("it was found")));
            }
            return self.piece_arrived(cx, at);
        };
        if failure == Failure::Refused(Refusal::Unsupported) && slot.pieces[place].range.is_some() {
            slot.pieces[place].stop(cx);
            cx.ranges.refused_by(cx.now, copy.address);
            return self.read_again(index);
        }
        probe::reached("client: a read failed");
        metrics::counter!("kvkeep_client_failed_reads_total").increment(1);
        slot.copy_failed(cx, copy, failure);
        // A disk may have opened in the time that it took to find this node silent.
        let knows_all = self.is_fresh && slot.stored.as_ref().is_some_and(|stored| !stored.has_hidden_copies);
        let is_final = is_overloaded || failure == Failure::Silent && knows_all;
        if is_final && !slot.has_copy_to_retry() && !slot.has_usable_copy() {
            self.note_idle(index);
            return self.out_of_copies(cx, index, Cause::from(failure).into());
        }
        self.read_again(index);
        self.backoff.wait(cx.now);
    }

    fn piece_arrived(&mut self, cx: &mut Context, (index, piece): At) {
        let pieces = &mut self.slots[index].pieces;
        if pieces.len() == 1 || probe::broken(Guard::WholeBlocks) {
            return self.all_pieces_arrived(cx, index);
        }
        pieces.remove(piece);
        self.note_idle(index);
    }

    fn all_pieces_arrived(&mut self, cx: &mut Context, index: usize) {
        let is_from_node = self.slots[index].has_used_node;
        if is_from_node {
            self.offer_to_serve(cx, index);
        }
        self.arrived(cx, index, if is_from_node { Origin::Node } else { Origin::Peer });
    }

    /// What has come from a node is in the local cache too. Any copy's node may be the next to be busy, so each is told.
    /// A small object is not worth a referral.
    fn offer_to_serve(&self, cx: &mut Context, index: usize) {
        let slot = &self.slots[index];
        let Some(address) = cx.peers.own_address.clone().filter(|_| slot.bytes() >= Some(BULK_BYTES)) else { return };
        let news = HolderNews::new(&self.slots.blocks(index), vec![Holder { address, rack: cx.rack }], Vec::new());
        for copy in slot.usable_copies().filter(|copy| Some(copy.namespace) != cx.own_disk) {
            cx.effects.push(Effect::Tell(copy.address.clone(), news.clone()));
        }
    }
}
