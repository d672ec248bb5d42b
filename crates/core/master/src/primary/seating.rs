//! Keeps each panel of witnesses filled with disks that are up, and spread over hosts.
//!
//! The nodes' disks witness for every tenant. Only while there are none does a tenant have a panel of its lent disks.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Command, Mounted, Panel, Seats};
use kvkeep_namespace::{Namespace, Namespaces};
use kvkeep_protocol::{
    NamespaceId, TenantId,
    admin::Problem,
    mount::Health,
    probe::{self, Guard},
};

/// Any three of seven may be dead, and a removal waits for the quickest four.
const MAX_SEATS: usize = 7;

/// A disk's claim to a seat, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Serves,
    Could,
    /// It has a seat and is out of service, but not yet dormant.
    MayReturn,
}

/// What the primary knows of the disks.
pub(super) struct Seating<'a> {
    pub catalog: &'a Catalog,
    pub namespaces: &'a Namespaces,
}

pub(super) fn is_forgotten(catalog: &Catalog, disk: NamespaceId) -> bool {
    catalog.namespace_number(disk).is_none_or(|number| catalog.namespace(number).mounted.forgetting)
}

/// Names, for an operator, those of the disks that the log still knows.
pub(super) fn list(catalog: &Catalog, disks: impl Iterator<Item = NamespaceId>) -> String {
    let known = disks.filter_map(|disk| Some(&catalog.namespace(catalog.namespace_number(disk)?).mounted));
    Vec::from_iter(known.map(|mounted| format!("disk {} at {}", mounted.id, mounted.disk.address))).join(", ")
}

fn can_write(namespace: &Namespace) -> bool {
    !namespace.silent && matches!(namespace.health, Health::Good | Health::Behind)
}

impl<'a> Seating<'a> {
    pub fn namespace(&self, disk: NamespaceId) -> Option<&'a Namespace> {
        self.namespaces.get(self.catalog.namespace_number(disk)?)
    }

    pub fn is_up(&self, disk: NamespaceId) -> bool {
        self.namespace(disk).is_some_and(can_write)
    }

    /// Whether enough of the tenant's witnesses are up for a removal.
    pub fn can_witness(&self, tenant: TenantId) -> bool {
        let mut panels = self.catalog.doubts().panels_for(tenant).peekable();
        panels.peek().is_some() && panels.all(|panel| panel.has_half(|disk| self.is_up(disk)))
    }

    /// Whether the disk's absence keeps its panel from witnessing. Forgetting it would give up what that protects.
    pub fn is_missed(&self, disk: &Mounted) -> bool {
        let mut panels = self.catalog.doubts().seats.get(&disk.owner).into_iter().flat_map(Seats::panels);
        panels.any(|panel| panel.0.contains(&disk.id) && !panel.has_half(|disk| self.is_up(disk)))
    }

    fn disks(&self) -> impl Iterator<Item = (&'a Mounted, &'a Namespace)> {
        self.namespaces.iter().map(|(number, namespace)| (&self.catalog.namespace(number).mounted, namespace))
    }

    /// Whether an operator has forgotten the disk, or has put a new one in its very place. It could come back from
    /// there only by rolling that place back.
    fn is_gone(&self, disk: NamespaceId) -> bool {
        let Some(number) = self.catalog.namespace_number(disk) else { return true };
        let old = &self.catalog.namespace(number).mounted;
        let replaces_it = |(new, namespace): (&Mounted, &Namespace)| {
            // Machines may share a host label and a path. A lender's address changes with each start.
            let is_same_process = old.owner.is_some() || new.disk.address == old.disk.address;
            let is_same_file = (new.owner, &new.disk.host, &new.path) == (old.owner, &old.disk.host, &old.path);
            new.mount > old.mount && !namespace.silent && is_same_process && is_same_file
        };
        old.forgetting || self.namespaces[number].silent && self.disks().any(replaces_it)
    }

    /// A disk that is gone counts only if the panel has no majority without it.
    fn has_majority(&self, panel: &Panel, counts: impl Fn(NamespaceId) -> bool) -> bool {
        let is_short = !panel.has_majority(|disk| self.is_up(disk));
        panel.has_majority(|disk| counts(disk) || is_short && self.is_gone(disk))
            || probe::broken(Guard::OldWitnessesAgree)
    }

    /// The next step for each owner's seats. A disk that `is_hung` has long owed a mark.
    pub fn changes(
        &self,
        stored: impl Fn(NamespaceId) -> Option<u64>,
        is_hung: impl Fn(NamespaceId) -> bool,
    ) -> Vec<Command> {
        let all_seats = &self.catalog.doubts().seats;
        let nodes_sit = all_seats.get(&None).is_some_and(|seats| !seats.sitting.0.is_empty());
        let mut claims = BTreeMap::from_iter(all_seats.keys().map(|&owner| (owner, Vec::new())));
        for (mounted, namespace) in
            self.disks().filter(|(it, _)| !it.is_dormant() && (!nodes_sit || it.owner.is_none()))
        {
            let is_seated = all_seats.get(&mounted.owner).is_some_and(|seats| seats.sitting.0.contains(&mounted.id));
            let is_sound = can_write(namespace) && !is_hung(mounted.id);
            let claim = match (is_seated, is_sound) {
                (true, true) => Claim::Serves,
                (false, true) if namespace.link.is_some() && namespace.health == Health::Good => Claim::Could,
                (true, false) if !self.is_gone(mounted.id) => Claim::MayReturn,
                _ => continue,
            };
            claims.entry(mounted.owner).or_default().push((claim, mounted));
        }

        let change = |(owner, claims): (Option<TenantId>, Vec<_>)| {
            let mut panel = choose(claims);
            let Some(Seats { sitting, leaving }) = all_seats.get(&owner) else {
                return Some(Command::Seat { owner, panel });
            };
            if let Some((old, since)) = leaving {
                return self
                    .has_majority(old, |disk| stored(disk) >= Some(*since))
                    .then_some(Command::Retire { owner });
            }
            if panel.0.is_empty() && !(nodes_sit && owner.is_some()) {
                panel.0.extend(sitting.0.iter().filter(|&&disk| !self.is_gone(disk)));
            }
            let is_due = panel != *sitting && self.has_majority(sitting, |disk| self.is_up(disk) && !is_hung(disk));
            is_due.then_some(Command::Seat { owner, panel })
        };
        claims.into_iter().filter_map(change).collect()
    }

    pub fn problems(&self, problems: &mut Vec<Problem>) {
        let is_dormant = |disk: &NamespaceId| {
            self.catalog.namespace_number(*disk).is_some_and(|it| self.catalog.namespace(it).mounted.is_dormant())
        };
        // A disk that has seen lost history is dormant because it was refused.
        let doubts = self.catalog.doubts();
        for (&owner, seats) in doubts.seats.iter().filter(|(owner, _)| !doubts.lost.contains_key(owner)) {
            let Some(panel) = seats.panels().find(|panel| !panel.has_majority(|disk| !is_dormant(&disk))) else {
                continue;
            };
            // With no disk in service, the witnesses are not what is missing.
            if !self.disks().any(|(it, namespace)| {
                !namespace.silent && (owner.is_none() || it.owner.is_none() || it.owner == owner)
            }) {
                continue;
            }
            let harm = if panel.has_half(|disk| !is_dormant(&disk)) {
                "A restart of the masters would hide every object"
            } else {
                "Removes are unavailable, and so are puts of keys that have had a value"
            };
            let missing = BTreeSet::from_iter(panel.0.iter().copied().filter(is_dormant));
            let message = format!(
                "Too many witnesses are dormant for others to take their seats. {harm}. Start {}. If they are gone for good, `kvkeep forget` them.",
                list(self.catalog, missing.iter().copied())
            );
            problems.extend(missing.first().map(|first| Problem::new("witnesses_missing", first, message)));
        }
    }
}

/// Gives each host the same number of seats, so that no host holds more than half. On one host, each node.
fn choose(mut claims: Vec<(Claim, &Mounted)>) -> Panel {
    if claims.iter().any(|(claim, disk)| *claim != Claim::MayReturn && !disk.draining) {
        claims.retain(|(_, disk)| !disk.draining);
    }
    claims.sort_by_key(|(claim, disk)| (*claim, disk.id));
    let has_hosts = claims.iter().any(|(_, mounted)| mounted.disk.host != claims[0].1.disk.host);
    let mut groups: Vec<(&str, Vec<NamespaceId>)> = Vec::new();
    for (_, Mounted { id, disk, .. }) in claims {
        let name = if has_hosts { disk.host.as_str() } else { disk.address.as_str() };
        if let Some((_, disks)) = groups.iter_mut().find(|(other, _)| *other == name) {
            disks.push(*id);
        } else if groups.len() < MAX_SEATS {
            groups.push((name, vec![*id]));
        }
    }
    let each = groups.iter().map(|(_, disks)| disks.len().min(MAX_SEATS / groups.len())).min().unwrap_or_default();
    Panel(groups.iter().flat_map(|(_, disks)| &disks[..each]).copied().collect())
}
