//! Answering a confirmed lookup, and noting what it used.

use std::{mem, slice};

use kvkeep_catalog::{Held, Name, Slot};
use kvkeep_protocol::{
    ListFrame, TenantId, Time,
    mount::Health,
    objects::{Found, Lookup},
    probe::{self, Guard},
};
use smallvec::SmallVec;

use super::{Primary, namespace::Visibility};
use crate::{
    Effect,
    turn::{Caller, Turn},
};

pub(super) struct Asked {
    pub caller: Caller,
    pub tenant: TenantId,
    pub lookup: Lookup,
    pub arrived: Time,
}

/// The readable copies of some keys, back to back.
pub(super) type Readable = SmallVec<[Slot; 64]>;

impl Primary {
    pub(super) fn answer_lookups(&mut self, turn: &mut Turn, mut lookups: &[Asked]) {
        let mut finder = mem::take(&mut self.finder);
        while !lookups.is_empty() {
            let keys = lookups.iter().map(|asked| (asked.tenant, asked.lookup.keys.iter().copied()));
            let group = lookups.split_off(..finder.find_some(turn.catalog, keys)).expect("it found no more than these");
            group.iter().zip(finder.held()).for_each(|(asked, held)| self.answer(turn, asked, held));
        }
        self.finder = finder;
    }

    fn answer(&mut self, turn: &mut Turn, &Asked { caller, tenant, ref lookup, arrived }: &Asked, held: Held) {
        let (catalog, mut frame) = (turn.catalog, ListFrame::found(caller.request, lookup.keys.len()));
        let (mut readable, mut hits) = (Readable::new(), 0);
        for (at, key) in lookup.keys.iter().enumerate() {
            let earlier = readable.len();
            if let Err(found) = self.find(turn, held.copies(at), &mut readable) {
                frame.push(&found);
                let is_load = lookup.prefix && !lookup.probe;
                if found == Found::Miss && is_load && self.reservations.has(Name { tenant, key: *key }) {
                    frame.push(&Found::BEING_PUT[1]);
                }
                let totals = &mut turn.out.totals;
                *match found {
                    Found::Later => &mut totals.quarantined,
                    Found::Hidden | Found::Unmounted(_) => &mut totals.hidden,
                    _ => &mut totals.misses,
                } += u64::from(!lookup.probe);
                if lookup.prefix { break } else { continue }
            }
            let (record, copies) = (catalog.record(readable[earlier]), &readable[earlier..]);
            let locate = |&slot| (&self.namespaces[catalog.namespace_of(slot)].site, catalog.record(slot).generation);
            frame.push_hit(record.object, record.size(), copies.iter().map(locate));
            if !lookup.probe {
                hits += 1;
                self.heat.saw_read(tenant, key, record.size(), &mut turn.out.rng);
                if !lookup.prefix {
                    turn.retention.used(turn.now, tenant, slice::from_ref(key), copies, false);
                }
            }
        }
        if lookup.prefix && !lookup.probe {
            turn.retention.used(turn.now, tenant, &lookup.keys[..hits], &readable, false);
        }
        turn.out.totals.hits += hits as u64;
        turn.out.totals.lookup_took(turn.now - arrived);
        turn.out.effects.push(Effect::SendFrame(caller.connection, frame.finish()));
    }

    /// Adds those of a key's copies that can be read now to `readable`. If there are none, the error is the answer.
    #[inline]
    pub(super) fn find(&self, turn: &Turn, copies: &[Slot], readable: &mut Readable) -> Result<(), Found> {
        if copies.first().is_none_or(|&slot| turn.catalog.record(slot).terms().expired(turn.unix_s)) {
            return Err(Found::Miss);
        }
        let (earlier, mut soon) = (readable.len(), false);
        for &slot in copies {
            match self.namespaces[turn.catalog.namespace_of(slot)].visibility() {
                Visibility::Visible(_) => readable.push(slot),
                Visibility::Soon if probe::broken(Guard::Quarantine) => readable.push(slot),
                Visibility::Soon => soon = true,
                Visibility::Hidden => {}
            }
        }
        match (readable.len() > earlier, soon) {
            (true, _) => Ok(()),
            (false, true) => Err(Found::Later),
            (false, false) => Err(self.why_hidden(turn, copies)),
        }
    }

    #[cold]
    fn why_hidden(&self, Turn { catalog, .. }: &Turn, copies: &[Slot]) -> Found {
        let mut homes = copies.iter().map(|&slot| catalog.namespace_of(slot));
        let lent = homes.find(|&home| {
            catalog.namespace(home).mounted.owner.is_some() && self.namespaces[home].health == Health::Good
        });
        lent.map_or(Found::Hidden, |home| Found::Unmounted(self.namespaces[home].id))
    }
}
