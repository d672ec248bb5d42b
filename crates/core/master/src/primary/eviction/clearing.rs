//! Joining a disk's holes for a put that fits in none, by moving the objects out of its emptiest windows.
//!
//! One round of moves is under way at a time. It leaves those windows emptier, so the next goes on with them.
//! Invariant: puts wait for it only while it gets somewhere. After a round that moves nothing, they evict for a while.

use std::time::Duration;

use kvkeep_catalog::{CopyName, NamespaceNumber, Slot};
use kvkeep_protocol::{Extent, Time};
use kvkeep_space::FreeMap;

use super::{
    Evictions,
    contiguous::REST_PER_RECORD,
    windows::{CHOICES, Grid},
};
use crate::context::Context;

const MOVES_PER_ROUND: usize = 256;
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

pub(in crate::primary) struct Round {
    pub home: NamespaceNumber,
    pub windows: Vec<Extent>,
    pub copies: Vec<CopyName>,
}

#[derive(Default)]
pub(in crate::primary) struct Clearing {
    /// Until its moves are ordered.
    pub planned: Option<Round>,
    pub is_under_way: bool,
    rests_until: Time,
}

impl Clearing {
    pub fn end_round(&mut self, now: Time, has_moved: bool) {
        self.is_under_way = false;
        if !has_moved {
            self.rests_until = now + REST_AFTER_FAILURE;
        }
    }
}

impl Evictions {
    /// Whether a put of this size should wait for objects to be moved within this disk, which has its room in small holes.
    pub fn clear_windows(&mut self, cx: &Context, home: NamespaceNumber, free: &FreeMap, bytes: u64) -> bool {
        let (catalog, logged) = (cx.catalog, cx.catalog.namespace(home));
        if cx.now < self.clearing.rests_until || catalog.doubts().concern_all() {
            return false;
        } else if self.clearing.is_under_way || cx.now < self.next_scan {
            return true;
        }
        self.next_scan = cx.now + 2 * REST_PER_RECORD * logged.usage.records as u32;
        let grid = Grid::of(logged, bytes);
        let mut to_move = Vec::from_iter((0..grid.count).map(|window| (0, window)));
        for (slot, extent) in catalog.freeze(home).extents() {
            for window in grid.touched_by(extent).filter(|&window| window < grid.count) {
                to_move[window as usize].0 += catalog.record(slot).footprint();
            }
        }
        let choices = (grid.needed * CHOICES) as usize;
        if choices < to_move.len() {
            to_move.select_nth_unstable(choices);
        }
        let mut windows = grid.survey(catalog, home, free, to_move.iter().take(choices).map(|&(_, window)| window));
        let can_move = |&slot: &Slot| catalog.is_live(slot) && catalog.absence(slot).is_none();
        windows.retain(|(_, records)| records.iter().all(can_move));
        windows
            .sort_by_cached_key(|(_, records)| records.iter().map(|&it| catalog.record(it).footprint()).sum::<u64>());
        let Some(chosen) = windows.get(..grid.needed as usize) else { return false };
        let name = |&slot: &Slot| CopyName { name: catalog.name_of(slot), copy: catalog.record(slot).copy_id() };
        let copies = chosen.iter().flat_map(|(_, records)| records).take(MOVES_PER_ROUND).map(name).collect();
        self.clearing.planned = Some(Round { home, windows: chosen.iter().map(|it| it.0).collect(), copies });
        self.clearing.is_under_way = true;
        true
    }
}
