//! Keeping to the record limit. The victims come from any disk: if each paid for its own puts, a new one could never fill.

use kvkeep_catalog::{NamespaceNumber, Slot};
use rand::Rng;

use super::{LEAST_STOCK, MAX_BURST};
use crate::{primary::Primary, turn::Turn};

/// A burst takes this fraction of the records, as one on a disk does of its own.
const RECORDS_PER_BURST_VICTIM: u64 = 8192;
/// Namespaces, drawn by their size, whose records compete for one burst at the record limit.
const RIVALS: usize = 6;
/// Twice what the last flush took is kept in stock, within these bounds, as stocks that overlap come up short.
const STOCKED_BURSTS: (usize, usize) = (32, 128);
/// When the stock runs out, this many bursts may wait for more. Choosing on the spot costs several times as much.
const BURSTS_OWED: u64 = 16;

pub(super) type Rivals = [NamespaceNumber; RIVALS];

impl Primary {
    pub(super) fn keep_to_record_limit(&mut self, turn: &mut Turn, most: usize) {
        let catalog = turn.catalog;
        let burst = (catalog.records() / RECORDS_PER_BURST_VICTIM).clamp(1, 2 * MAX_BURST) as usize;
        let mut spent = 0;
        while spent < most {
            let staying = catalog.records() - self.evictions.victims.len() as u64;
            let excess = (staying + self.reservations.len() as u64).saturating_sub(turn.config.max_records);
            if staying == 0 || excess == 0 {
                break;
            }
            let (victims, cost) = match self.evictions.stocked.pop_front() {
                // On few disks the rivals overlap and share one stock, so most of these come up short.
                Some(rivals) => {
                    let victims = turn.retention.pop_stocked(turn.now, &rivals, burst);
                    let cost = victims.len().max(1);
                    (victims, cost)
                }
                None if spent > 0 && burst >= LEAST_STOCK && excess < BURSTS_OWED * burst as u64 => break,
                None => {
                    let rivals = draw_rivals(turn);
                    (turn.retention.pop_victims_among(turn.now, &rivals, burst), burst)
                }
            };
            spent += cost;
            catalog.warm_slots(&victims);
            self.evictions.warm(&victims);
            victims.into_iter().for_each(|slot| self.evict(turn, slot));
        }
        let wanted = (2 * spent / burst).clamp(STOCKED_BURSTS.0, STOCKED_BURSTS.1);
        while spent > 0 && burst >= LEAST_STOCK && self.evictions.stocked.len() < wanted {
            let rivals = draw_rivals(turn);
            turn.retention.stock(&rivals, burst);
            self.evictions.stocked.push_back(rivals);
        }
    }
}

fn draw_rivals(turn: &mut Turn) -> Rivals {
    let slots = [(); RIVALS].map(|()| Slot(turn.out.rng.random_range(0..turn.catalog.slot_limit())));
    slots.map(|slot| turn.catalog.namespace_of(slot))
}
