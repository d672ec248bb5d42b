//! The oracle's view of which copies and witnesses share a rack.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Mounted, Name, Namespace, Save};
use kvkeep_protocol::{NamespaceId, control::ToMaster, data::Grant, objects::Request, probe, relay::Relay};

use super::{Oracle, Promise};

impl Oracle {
    fn nodes_among(&self, disks: &BTreeSet<NamespaceId>) -> impl Iterator<Item = &Namespace> {
        let all = self.catalog.namespaces().map(|(_, it)| it);
        all.filter(|it| disks.contains(&it.mounted.id) && it.mounted.owner.is_none())
    }

    fn half_empty_nodes(&self, disks: &BTreeSet<NamespaceId>) -> impl Iterator<Item = &Mounted> {
        let has_room = |it: &&Namespace| {
            let geometry = it.mounted.disk.geometry;
            geometry.data.length > (2 * it.usage.bytes).max(3 << 19) && geometry.max_extents > 2 * it.usage.extents
        };
        self.nodes_among(disks).filter(has_room).map(|it| &it.mounted).filter(|it| !it.draining)
    }

    pub fn has_half_empty_node(&self, disks: &BTreeSet<NamespaceId>) -> bool {
        self.half_empty_nodes(disks).next().is_some()
    }

    /// Where the nodes stand in three racks, none may hold half of the seats.
    pub fn are_seats_apart(&self, open: &BTreeSet<NamespaceId>) -> bool {
        let mut held = BTreeMap::from_iter(self.nodes_among(open).map(|it| (it.mounted.rack(), 0)));
        let Some(seats) = self.catalog.doubts().seats.as_ref().filter(|_| held.len() >= 3) else { return true };
        for disk in self.nodes_among(&seats.sitting.disks) {
            *held.entry(disk.mounted.rack()).or_default() += 1;
        }
        let is_settled = seats.leaving.is_none() && seats.sitting.vacant == 0 && seats.sitting.disks.is_subset(open);
        is_settled && held.values().all(|held| 2 * held < seats.sitting.size())
    }

    /// No object may have all its copies in one rack while another has plenty of room.
    pub fn are_copies_apart(&self, open: &BTreeSet<NamespaceId>) -> bool {
        let roomy = BTreeSet::from_iter(self.half_empty_nodes(open).map(Mounted::rack));
        self.copies.iter().all(|(&object, copies)| {
            let disks = Vec::from_iter(copies.iter().filter(|(_, kept)| **kept).map(|(&(disk, _), _)| disk));
            let is_sound = disks.iter().all(|&disk| open.contains(&disk) && !self.was_damaged(disk));
            if disks.len() < 2 || !is_sound {
                return true;
            }
            let record = self.live_blocks(object).first().and_then(|&it| self.catalog.live_holder(it));
            let racks =
                BTreeSet::from_iter(disks.iter().filter_map(|&it| self.catalog.kept_disk(it)).map(Mounted::rack));
            record.is_none_or(|it| it.copies_asked() == 1) || racks.len() > 1 || roomy.is_subset(&racks)
        })
    }

    pub(super) fn note_racks(&mut self, grant: &Grant) {
        let nodes = self.catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none());
        let racks = BTreeSet::from_iter(nodes.filter_map(Mounted::rack)).len();
        self.racks_at_grant.insert((grant.namespace, grant.generation), racks);
    }

    /// A chain that names another must begin in that one's rack, if all of these disks have plenty of room.
    pub fn check_beside(&mut self, first: Name, follower: Name, open: &BTreeSet<NamespaceId>) {
        let catalog = &self.catalog;
        let rack_of = |slot| catalog.namespace(catalog.namespace_of(slot)).mounted.rack();
        let [due, used] = [first, follower].map(|name| BTreeSet::from_iter(catalog.copies(name).map(rack_of)));
        let has_room = self.half_empty_nodes(open).count() == self.nodes_among(open).count();
        // A writer that has given up on every disk of that rack must go elsewhere.
        let is_avoided =
            |disk| catalog.holder(follower).is_some_and(|it| self.upkeep.avoided.contains(&(it.object, disk)));
        let mut there = self.nodes_among(open).map(|it| &it.mounted).filter(|it| due.contains(&it.rack())).peekable();
        let gave_up = there.peek().is_some() && there.all(|it| is_avoided(it.id));
        drop(there);
        if has_room && !gave_up && !due.is_empty() && !used.is_empty() {
            probe::reached("oracle: checked the rack of a save that names another");
            let is_beside = !due.is_disjoint(&used);
            self.require(is_beside, Promise::Racks, || format!("{follower:?} is not in the rack of {first:?}"));
        }
    }

    /// A writer asks to keep off the disks that have just refused it. Repair parts such copies later.
    pub fn note_avoided(&mut self, message: &ToMaster) {
        let (ToMaster::Request(_, request) | ToMaster::Relay(Relay { request, .. })) = message else { return };
        if let Request::Reserve(reserve) = request {
            for wanted in &reserve.objects {
                self.upkeep.avoided.extend(reserve.avoid.iter().map(|&disk| (wanted.identity.object, disk)));
            }
        }
    }

    /// With no fault about, a put's copies go to different racks at once, of those that the log named when it was granted.
    pub(super) fn check_racks_of(&mut self, save: &Save) {
        let nodes = self.catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none());
        let nodes = nodes.filter(|it| !self.upkeep.avoided.contains(&(save.identity.object, it.id)));
        let available = BTreeSet::from_iter(nodes.filter(|it| it.is_in_service()).filter_map(Mounted::rack)).len();
        let at_grant = save.places.iter().map(|place| self.racks_at_grant[&(place.namespace, place.generation)]);
        let available = at_grant.fold(available, usize::min);
        let disks = save.places.iter().filter_map(|place| self.catalog.kept_disk(place.namespace));
        let (used, due) = (BTreeSet::from_iter(disks.map(Mounted::rack)).len(), save.places.len().min(available));
        if due > 1 && self.is_calm() {
            probe::reached("oracle: checked a put's racks");
            self.require(used >= due, Promise::Racks, || format!("{:?} was put twice in one rack", save.identity));
        }
    }
}
