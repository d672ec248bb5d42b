//! What is done each round, and after each batch of events.

use std::mem;

use kvkeep_catalog::{Catalog, Slot};

use crate::{
    context::Context,
    primary::{
        Primary, ROUND,
        copies::{Copies, Parts},
        disks::{damage, namesakes},
    },
};

impl Primary {
    pub(super) fn copying(&mut self) -> (&mut Copies, Parts<'_>) {
        let Self { copies, namespaces, evictions, placement, .. } = self;
        (copies, Parts { namespaces, evictions, placement })
    }

    pub(super) fn may_copy(&self, catalog: &Catalog) -> bool {
        !self.admin.is_purge_in_log() && !catalog.doubts().concern_all()
    }

    /// A record has been added. Nothing else needs to hear of that, so it is spared a [`Context`].
    pub fn inserted(&mut self, catalog: &Catalog, slot: Slot) {
        self.evictions.inserted(catalog, slot);
    }

    /// Call before anything is served.
    pub fn take_census(&mut self, cx: &mut Context) {
        self.evictions.take_census(cx, &self.namespaces);
        self.pins.take_census(cx);
        self.placement.refill.take_census(cx);
        self.copies.take_census(cx, &self.namespaces);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.placement.parked.end_overdue(cx);
        let gap = cx.now - self.last_round;
        if gap >= ROUND {
            self.last_round = cx.now;
            self.placement.health.review(cx.now, cx.catalog);
            self.namespaces.set_cut_off(self.placement.health.reachability.cut_off(cx.now, cx.catalog).collect());
            self.namespaces.set_slow(self.placement.health.to_avoid());
            self.leases.review(cx, &mut self.namespaces, gap);
            self.placement.health.to_cover().for_each(|disk| self.copies.extras.cover(cx, disk));
            self.openings.review();
            if mem::replace(&mut self.namesakes_version, self.namespaces.version()) != self.namesakes_version {
                namesakes::note(cx, &self.namespaces);
            }
            self.roll_call.review(cx, &mut self.sweeps, gap);
            self.witnesses.review(cx, &self.namespaces);
            let being_written = self.placement.loads.being_written();
            self.cancel_reservations(|reservation| reservation.has_lapsed(cx, &being_written));
            self.declined.review(cx);
            self.admission.review(cx.now, || self.placement.loads.mean_writing(cx.catalog, &self.namespaces));
            self.placement.review(cx.now);
            self.evictions.review(cx.now);
            self.pins.count_time(cx, gap);
            self.pins.review(cx, &self.reservations);
            self.pins.review_moves(cx, &self.namespaces, &self.placement, &mut self.copies.kept);
            let is_census = self.census.begin_if_due(cx.now, cx.catalog);
            if is_census {
                self.take_census(cx);
            }
            self.pins.end_due(cx, is_census);
            let ended = self.reservations.review_stalls(cx, &mut self.evictions, &mut self.placement.stalls);
            if !ended.is_empty() {
                self.cancel_reservations(|reservation| ended.contains(&reservation.name()));
            }
            let (copies, mut parts) = self.copying();
            copies.review(cx, &mut parts);
            self.relief.review(cx, &self.namespaces, &self.placement.loads, &self.copies);
            damage::drop_from_draining_disks(cx.catalog, &mut self.sweeps);
            self.purges.review(cx, &self.namespaces, &self.sweeps);
            self.admin.answer_due(cx, &self.namespaces, &self.purges, &mut self.witnesses);
        }
    }

    /// Does once for a whole batch of events what would be wasteful for each.
    pub fn flush(&mut self, cx: &mut Context) {
        self.pins.take_over(cx, &mut self.reservations);
        self.roll_call.note_mounts(cx, &self.namespaces);
        if !self.closed.is_empty() {
            let closed = mem::take(&mut self.closed);
            self.namespaces.unlink(&closed);
            self.mounts.closed(&closed);
            closed.iter().for_each(|&client| self.placement.health.reachability.closed(client));
            self.reads.withdraw(&closed);
            self.placement.parked.end(cx, |asked| closed.contains(&asked.caller.connection));
            self.cancel_reservations(|reservation| closed.contains(&reservation.connection));
        }
        if self.seen_version.replace(self.namespaces.version()) != self.seen_version {
            self.witnesses.disks_changed();
            self.evictions.disks_changed(cx.catalog, &self.namespaces);
            self.copies.disks_changed(cx.catalog, &self.namespaces);
        }
        self.mounts.review_contenders(cx, &mut self.namespaces);
        self.openings.admit_reports(cx, &self.namespaces);
        self.witnesses.flush(cx, &self.namespaces);
        let has_swept = self.sweeps.review_dead(cx, &mut self.evictions.unswept);
        if mem::take(&mut self.placement.parked.is_due) || has_swept {
            self.try_parked(cx, |_| true);
        }
        let may_copy = self.may_copy(cx.catalog);
        let (copies, mut parts) = self.copying();
        copies.advance_moves(cx, &mut parts, may_copy);
        if may_copy {
            copies.trim(cx, &mut parts);
            copies.flush(cx, &mut parts);
        }
        self.evict_ahead(cx);
        self.copies.follow_victims(cx, &self.evictions);
        self.evictions.propose(cx, &mut self.namespaces);
        self.pins.flush(cx);
        self.pins.propose_keeps(cx);
        self.sweeps.advance(cx, &mut self.evictions.unswept, |catalog| self.copies.next_audit(catalog));
        for used in cx.ranking.take_news() {
            if !cx.out.is_backed_up() {
                cx.out.propose(&used);
            }
        }
        self.namespaces
            .send_releases(cx.config.release_page(), |link, namespace, order| cx.out.order(link, namespace, order));
    }

    /// Orders the evictions that are due, and starts the policy's next turn. What falls due during a turn waits.
    fn evict_ahead(&mut self, cx: &mut Context) {
        if cx.ranking.is_away() {
            return;
        }
        self.evictions.evict_behind_gaps(cx, &self.reservations);
        if !self.copies.is_trimming() {
            self.placement.evict_ahead(cx, &self.namespaces, &mut self.evictions);
        }
        self.evictions.keep_to_limits(cx);
        if let Some(advice) = cx.ranking.begin_turn(cx.now, cx.config.least_policy_turn, &mut cx.out.effects) {
            self.advised(cx, advice);
        }
    }
}
