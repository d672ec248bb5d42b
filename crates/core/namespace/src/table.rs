//! Every namespace, by the catalog's numbers. Each change of state is one of these methods.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use kvkeep_catalog::{Catalog, Confirmed, CopyName, Mounted, NamespaceNumber, Removal, Verdict};
use kvkeep_protocol::{
    ConnectionId, Extent, ExtentGeneration, NamespaceId, Time,
    data::GrantKey,
    limits::SILENT_AFTER,
    mount::{Health, NodeOrder},
    prefetch_whole,
};
use kvkeep_space::FreeMap;

use crate::{
    Directory, Hold, Namespace, Proposed, Rebuild, Rebuilt, Serving,
    namespace::State,
    rebuild::{Occupancy, Ticket},
    releases::WINDOW_PING,
    serving::Site,
};

#[derive(Default)]
pub struct Namespaces {
    all: Vec<Option<Namespace>>,
    version: u64,
    /// The disks that no client can reach. Only lookups hide them, since other nodes may still copy from them.
    cut_off: Vec<NamespaceNumber>,
    /// The disks whose copies lookups mark as slow, in order.
    slow: Vec<NamespaceNumber>,
    /// With the version that it shows.
    directory: (u64, Arc<Directory>),
    /// A namespace that opens counts on from here, since its disk may hold this epoch's earlier grants.
    past_grants: ExtentGeneration,
    /// That of this primary's epoch.
    nonce: u64,
    rebuilds: u64,
    releases_due: Vec<NamespaceNumber>,
}

/// What came of a rebuild.
pub enum Opening {
    Open(NamespaceNumber),
    /// These records overlap or lie out of bounds. The namespace stays in quarantine.
    Corrupt(NamespaceNumber, Vec<CopyName>),
    /// The namespace was mounted again or went dormant meanwhile.
    Overtaken,
}

impl Namespaces {
    pub fn quarantine_all(now: Time, catalog: &Catalog) -> Self {
        let past_grants = ExtentGeneration::new(catalog.epoch(), 0);
        let mut namespaces = Self { past_grants, nonce: catalog.mark().nonce, ..Self::default() };
        for (number, logged) in catalog.namespaces() {
            namespaces.reset(now, number, &logged.mounted);
            if logged.mounted.is_confirmed() {
                namespaces.at(number).state = State::Quarantined(Some(Occupancy::of(catalog.taken(number))));
            }
        }
        namespaces
    }

    /// Rises whenever a namespace changes its state, its silence or its health.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn directory(&mut self) -> Arc<Directory> {
        if self.directory.0 != self.version {
            self.directory = (self.version, Arc::new(Directory::of(&self.all, &self.cut_off, &self.slow)));
        }
        self.directory.1.clone()
    }

    pub fn set_cut_off(&mut self, disks: Vec<NamespaceNumber>) {
        self.version += u64::from(mem::replace(&mut self.cut_off, disks) != self.cut_off);
    }

    pub fn set_slow(&mut self, disks: Vec<NamespaceNumber>) {
        self.version += u64::from(mem::replace(&mut self.slow, disks) != self.slow);
    }

    pub fn get(&self, number: NamespaceNumber) -> Option<&Namespace> {
        self.all.get(number.0 as usize)?.as_ref()
    }

    /// Reads ahead for granting these numbers of bytes, so that the cache misses overlap.
    pub fn prefetch_grants(&self, grants: &[(NamespaceNumber, u64)]) {
        self.prefetch_holds(grants.iter().map(|&(number, _)| number));
        let take = |&(number, bytes): &_| Some((&self.get(number)?.serving()?.free, bytes));
        FreeMap::prefetch_takes(&Vec::from_iter(grants.iter().filter_map(take)));
    }

    /// The same for beginning or ending a hold on each of these.
    pub fn prefetch_holds(&self, numbers: impl Iterator<Item = NamespaceNumber> + Clone) {
        numbers.clone().filter_map(|number| self.all.get(number.0 as usize)).for_each(prefetch_whole);
        numbers.filter_map(|number| self.get(number)?.serving()).for_each(Serving::prefetch_grants);
    }

    /// The same for [`Self::free_record`].
    pub fn prefetch_releases(&self, ranges: &[(NamespaceNumber, Extent)]) {
        ranges.iter().filter_map(|(number, _)| self.all.get(number.0 as usize)).for_each(prefetch_whole);
        ranges.iter().filter_map(|&(number, _)| self.get(number)).for_each(|namespace| namespace.releases.prefetch());
        let release = |&(number, extent): &_| Some((&self.get(number)?.serving()?.free, extent));
        FreeMap::prefetch_releases(&Vec::from_iter(ranges.iter().filter_map(release)));
    }

    pub fn iter(&self) -> impl Iterator<Item = (NamespaceNumber, &Namespace)> {
        (0..).map(NamespaceNumber).zip(&self.all).filter_map(|(number, namespace)| Some((number, namespace.as_ref()?)))
    }

    pub fn serving(&mut self, number: NamespaceNumber) -> Option<&mut Serving> {
        match &mut self.all.get_mut(number.0 as usize)?.as_mut()?.state {
            State::Serving(serving) => Some(serving),
            _ => None,
        }
    }

    fn at(&mut self, number: NamespaceNumber) -> &mut Namespace {
        self.all[number.0 as usize].as_mut().expect("the table has every namespace in the catalog")
    }

    /// Begins the namespace afresh, after a mount or an expiry. All that was known of it goes, its free map above all.
    pub fn reset(&mut self, now: Time, number: NamespaceNumber, mounted: &Mounted) {
        self.all.resize_with(self.all.len().max(number.0 as usize + 1), || None);
        let since =
            self.get(number).filter(|old| matches!(old.state, State::Quarantined(_))).map_or(now, |old| old.since);
        self.forget(number);
        self.all[number.0 as usize] = Some(Namespace { since, ..Namespace::new(now, mounted) });
    }

    pub fn forget(&mut self, number: NamespaceNumber) {
        self.version += 1;
        self.cut_off.retain(|&other| other != number);
        if let Some(Namespace { state: State::Serving(serving), .. }) = self.all[number.0 as usize].take() {
            self.past_grants = self.past_grants.max(serving.last_grant);
        }
    }

    /// The namespace's report is in the log, so it can be rebuilt.
    pub fn confirmed(&mut self, confirmed: &Confirmed) {
        if let State::Quarantined(occupancy @ None) = &mut self.at(confirmed.namespace).state {
            *occupancy = Some(Occupancy::of(confirmed.records.clone()));
        }
    }

    /// `None` unless the namespace is quarantined, its report is in the log, and no rebuild is under way. Its node must
    /// have answered the fence that gave it `key`.
    pub fn begin_rebuild(&mut self, number: NamespaceNumber, key: GrantKey) -> Option<Rebuild> {
        self.rebuilds += 1;
        let ticket = Ticket { nonce: self.nonce, serial: self.rebuilds, number };
        let State::Quarantined(Some(occupancy)) = &mut self.at(number).state else { return None };
        let records = occupancy.records.take()?;
        occupancy.rebuild = Some((ticket, key));
        Some(Rebuild { ticket, records })
    }

    pub fn finish_rebuild(&mut self, Rebuilt { ticket, free }: Rebuilt) -> Opening {
        let Some(Some(namespace)) = self.all.get_mut(ticket.number.0 as usize) else { return Opening::Overtaken };
        let State::Quarantined(occupancy) = &mut namespace.state else { return Opening::Overtaken };
        let is_ours = |occupancy: &mut Occupancy| occupancy.rebuild.is_some_and(|(ours, _)| ours == ticket);
        match (occupancy.take_if(is_ours), free) {
            (None, _) => Opening::Overtaken,
            (Some(_), Err(involved)) => Opening::Corrupt(ticket.number, involved),
            (Some(occupancy), Ok(free)) => {
                let site = Site { namespace: namespace.id, address: namespace.address.clone() };
                namespace.state = State::Serving(Serving::new(free, occupancy, site, self.past_grants));
                self.version += 1;
                Opening::Open(ticket.number)
            }
        }
    }

    /// A generation above every grant so far, in any namespace, and below every grant to come.
    pub fn divide_grants(&mut self) -> ExtentGeneration {
        let latest = self.iter().filter_map(|(_, namespace)| Some(namespace.serving()?.last_grant));
        self.past_grants = latest.fold(self.past_grants, Ord::max).next();
        for namespace in self.all.iter_mut().flatten() {
            if let State::Serving(serving) = &mut namespace.state {
                serving.last_grant = self.past_grants;
            }
        }
        self.past_grants
    }

    /// Whether a namespace that is not open may have been granted this.
    pub fn is_past_grant(&self, generation: ExtentGeneration) -> bool {
        generation <= self.past_grants
    }

    /// Frees the ranges of a grant that will never be committed.
    pub fn cancel(&mut self, hold: Hold) {
        self.end(hold, false);
    }

    /// Ends a grant as the log has decided. Its ranges are free again only if it was refused.
    pub fn settle(&mut self, Proposed(hold): Proposed, verdict: &Verdict) {
        assert_eq!(hold.object, verdict.object, "the verdict is of another object");
        self.end(hold, verdict.accepted);
    }

    fn end(&mut self, Hold { home, place, .. }: Hold, recorded: bool) {
        // A later mount's free map never held it.
        let Some(serving) = self.serving(home).filter(|serving| serving.mount() == place.mount) else { return };
        serving.end_grant(&place, recorded);
        if !recorded {
            self.release(home, place.generation);
        }
    }

    /// The one place where a record's range becomes free: when the entry that removes it has committed.
    pub fn free_record(&mut self, removal: &Removal) {
        match &mut self.at(removal.namespace).state {
            State::Serving(serving) => removal.extents.iter().for_each(|&extent| serving.release(extent)),
            State::Quarantined(Some(occupancy)) => occupancy.freed.extend(&removal.extents),
            State::Quarantined(None) | State::Dormant => {}
        }
        self.release(removal.namespace, removal.record.generation);
    }

    /// The mistake that [`Guard::FreeAfterCommit`](kvkeep_protocol::probe::Guard) stands for. Does nothing unless a test has broken it.
    pub fn free_too_early(&mut self, catalog: &Catalog, slot: kvkeep_catalog::Slot) {
        if kvkeep_protocol::probe::broken(kvkeep_protocol::probe::Guard::FreeAfterCommit)
            && let Some(serving) = self.serving(catalog.namespace_of(slot))
        {
            catalog.extents(slot).for_each(|extent| serving.free.release(extent));
        }
    }

    /// The node may drop this copy, which is in no record and never will be.
    fn release(&mut self, number: NamespaceNumber, copy: ExtentGeneration) {
        let namespace = self.at(number);
        if !matches!(namespace.state, State::Dormant) && namespace.releases.push(copy) {
            self.releases_due.push(number);
        }
    }

    /// Forgets those that have not been sent.
    pub fn cancel_releases(&mut self, number: NamespaceNumber) {
        self.at(number).releases.cancel();
    }

    /// A node is sent at most `window` copies before it has to answer.
    pub fn send_releases(&mut self, window: usize, mut order: impl FnMut(ConnectionId, NamespaceId, NodeOrder)) {
        for number in self.releases_due.drain(..) {
            if let Some(Namespace { link: Some(link), id, releases, .. }) = &mut self.all[number.0 as usize] {
                releases.send(window, |message| order(*link, *id, message));
            }
        }
    }

    /// The current instance has mounted on this connection.
    pub fn link(&mut self, now: Time, number: NamespaceNumber, link: ConnectionId) {
        self.at(number).link = Some(link);
        self.at(number).releases.open_window();
        // Its heartbeats will say if the drive is still down.
        let health = self[number].health;
        self.heard(now, number, if health.is_down() { Health::Good } else { health });
    }

    /// The report may yet show that the file is behind, and the grants of its new id must then lie above all that it holds.
    pub fn set_unproven(&mut self, number: NamespaceNumber, writes: Option<(ExtentGeneration, ExtentGeneration)>) {
        self.at(number).unproven = writes;
        if writes.is_some() {
            self.divide_grants();
        }
    }

    pub fn unlink(&mut self, closed: &BTreeSet<ConnectionId>) {
        for namespace in self.all.iter_mut().flatten() {
            if namespace.link.take_if(|link| closed.contains(link)).is_some() {
                namespace.silent = true;
                self.version += 1;
            }
        }
    }

    /// Returns whether that is news.
    pub fn heard(&mut self, now: Time, number: NamespaceNumber, health: Health) -> bool {
        let namespace = self.at(number);
        let mut is_news = mem::replace(&mut namespace.health, health) != health;
        // A node that is up renews no lease for a drive that is down, so that drive's copies are made again.
        if !health.is_down() {
            namespace.heard = now;
            is_news |= mem::take(&mut namespace.silent);
        }
        self.version += u64::from(is_news);
        is_news
    }

    pub fn ponged(&mut self, number: NamespaceNumber, ping: u64) {
        if ping == WINDOW_PING {
            self.at(number).releases.open_window();
            self.releases_due.push(number);
        }
    }

    /// Call once a round. Gives the namespaces that have just gone silent. Time that the primary itself spent `stalled`
    /// counts against nobody.
    pub fn review(&mut self, now: Time, stalled: Duration) -> Vec<NamespaceNumber> {
        let mut silenced = Vec::new();
        for (number, namespace) in (0..).map(NamespaceNumber).zip(&mut self.all) {
            let Some(namespace) = namespace else { continue };
            self.releases_due.push(number);
            namespace.heard = now.min(namespace.heard + stalled);
            if now - namespace.heard > SILENT_AFTER && !mem::replace(&mut namespace.silent, true) {
                self.version += 1;
                silenced.push(number);
            }
        }
        silenced
    }
}

impl std::ops::Index<NamespaceNumber> for Namespaces {
    type Output = Namespace;

    fn index(&self, number: NamespaceNumber) -> &Namespace {
        self.get(number).expect("the table has every namespace in the catalog")
    }
}
