//! Keeps each panel of witnesses filled with disks that are up, and spread over hosts.
//!
//! The nodes' disks witness for every tenant. Only while the log knows of none does a tenant have a panel of its lent disks.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Catalog, Command, LEAST_HOSTS, Mounted, Name, Panel, Seats, WitnessCommand};
use kvkeep_namespace::{Namespace, Namespaces};
use kvkeep_protocol::{
    Address, NamespaceId, TenantId,
    admin::Problem,
    mount::Health,
    objects::Reserved,
    probe::{self, Guard},
};

/// Any three of seven may be dead, and a removal waits for the quickest four.
const MAX_SEATS: usize = 7;

/// A disk's claim to a seat, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// A lender that has a seat and is sound. Those that came first tend to leave last.
    Serves,
    /// Of these, the lowest ids sit. Ids are random, so the seats do not go to the rack that started first.
    Could,
    /// It is sound and draining, so it sits only beside one of the following, or to widen a panel of under [`LEAST_HOSTS`].
    Leaving,
    /// It has a seat and is silent, but not yet dormant.
    MayReturn,
    /// It has a seat and is dormant, or its drive takes no writes.
    Away,
}

/// What the primary knows of the disks.
pub(crate) struct Seating<'a> {
    pub catalog: &'a Catalog,
    pub namespaces: &'a Namespaces,
}

/// Names, for an operator, those of the disks that the log still knows.
pub(crate) fn list(catalog: &Catalog, disks: impl Iterator<Item = NamespaceId>) -> String {
    let known = disks.filter_map(|disk| Some(&catalog.namespace(catalog.namespace_number(disk)?).mounted));
    Vec::from_iter(known.map(|mounted| format!("disk {} at {}", mounted.id, mounted.disk.address))).join(", ")
}

/// Machines may share a host label and a path. A lender's address changes with each start.
fn place(it: &Mounted) -> (Option<TenantId>, &str, &str, Option<&Address>) {
    (it.owner, &it.disk.host, &it.path, it.owner.is_none().then_some(&it.disk.address))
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

    /// Whether waiting for the disk is of little use.
    fn is_away(&self, disk: NamespaceId) -> bool {
        self.catalog.kept_disk(disk).is_none_or(Mounted::is_dormant)
            || self.namespace(disk).is_some_and(|namespace| !namespace.silent && !can_write(namespace))
    }

    /// Whether enough of the tenant's witnesses are up for a removal.
    pub fn can_witness(&self, tenant: TenantId) -> bool {
        let doubts = self.catalog.doubts();
        doubts.panels_for(tenant).next().is_some() && doubts.can_witness_for(tenant, |disk| self.is_up(disk))
    }

    /// The answer to a put, if the tenant's witnesses have yet to learn of the last doubt.
    pub fn holds_up_puts(&self, tenant: TenantId) -> Option<Reserved> {
        let doubts = self.catalog.doubts();
        let mut untold = [None, Some(tenant)].into_iter().filter(|owner| doubts.untold.contains(owner)).peekable();
        untold.peek()?;
        let is_soon = untold.all(|owner| doubts.can_tell(owner, |disk| !self.is_away(disk)));
        Some(if is_soon { Reserved::Later } else { Reserved::Unwitnessed })
    }

    /// The answer to a put of this key, if its value could not be read. A hidden one would then be lost for nothing.
    pub fn holds_up_put(&self, name: Name, replaces: bool) -> Option<Reserved> {
        let doubts = self.catalog.doubts();
        let is_soon = if self.catalog.awaits_lenders(name) {
            doubts.can_tell(Some(name.tenant), |disk| !self.is_away(disk))
        } else if (replaces || doubts.unwitnessed.awaited_by(name).is_some()) && !self.can_witness(name.tenant) {
            doubts.can_witness_for(name.tenant, |disk| !self.is_away(disk))
        } else {
            self.catalog.unaware_holders(name).into_iter().map(|disk| !self.is_away(disk)).min()?
        };
        Some(if is_soon { Reserved::Later } else { Reserved::Unwitnessed })
    }

    /// The tenants whose lenders sit beside the nodes, and are too few to leave.
    pub fn stuck_handing_over(&self) -> Vec<TenantId> {
        let doubts = self.catalog.doubts();
        let is_stuck = |owner| !doubts.can_tell(owner, |disk| self.is_up(disk)) && !self.are_idle(owner);
        doubts.seats.keys().flatten().copied().filter(|&it| doubts.is_handing_over(it) && is_stuck(Some(it))).collect()
    }

    /// Whether these are lenders that may leave unasked. Not after a doubt: the tenant may hold anything in other history.
    fn are_idle(&self, owner: Option<TenantId>) -> bool {
        self.catalog.is_idle(owner) && !self.catalog.doubts().untold.contains(&owner)
    }

    /// Whether a roll call names the disk and hides records on one that `is_kept`, its absence keeps its panel from
    /// witnessing, or it is unaware. Forgetting it would give up what those protect.
    pub fn is_needed(&self, &Mounted { id, owner, .. }: &Mounted, is_kept: impl Fn(&Mounted) -> bool) -> bool {
        let doubts = self.catalog.doubts();
        let holders = || self.catalog.namespaces().filter(|(_, it)| it.usage.records > 0).map(|(_, it)| &it.mounted);
        let mut panels = doubts.seats.get(&owner).into_iter().flat_map(Seats::panels);
        doubts.unaware.contains(id)
            || doubts.is_blank_for(owner) && holders().any(|disk| disk.id == id)
            || doubts
                .calls
                .iter()
                .any(|call| call.names(id) && holders().any(|disk| call.bears_on(disk) && is_kept(disk)))
            || panels.any(|panel| panel.0.contains(&id) && !doubts.can_witness(owner, panel, |disk| self.is_up(disk)))
    }

    fn disks(&self) -> impl Iterator<Item = (&'a Mounted, &'a Namespace)> {
        self.namespaces.iter().map(|(number, namespace)| (&self.catalog.namespace(number).mounted, namespace))
    }

    /// Whether an operator has forgotten the disk, or has put a new one in its very place. It could come back from
    /// there only by rolling that place back.
    fn is_gone(&self, disk: NamespaceId) -> bool {
        let Some(number) = self.catalog.namespace_number(disk) else { return disk != Panel::BLANK };
        let old = &self.catalog.namespace(number).mounted;
        let replaces_it = |(new, namespace): (&Mounted, &Namespace)| {
            new.mount > old.mount && !namespace.silent && place(new) == place(old)
        };
        old.forgetting || self.namespaces[number].silent && self.disks().any(replaces_it)
    }

    /// The unaware disks that have stored what they must, or are gone.
    fn now_aware(&self, stored: impl Fn(NamespaceId) -> Option<u64>) -> Option<Command> {
        let mut awaited = self.catalog.awaited_disks().peekable();
        awaited.peek()?;
        // Thousands of lenders may have left, and `is_gone` looks at every disk.
        let taken = BTreeSet::from_iter(self.disks().filter(|(_, it)| !it.silent).map(|(it, _)| place(it)));
        let is_gone =
            |disk| self.catalog.kept_disk(disk).is_some_and(|it| taken.contains(&place(it))) && self.is_gone(disk);
        let aware = awaited.filter(|&(disk, position)| stored(disk) >= Some(position) || is_gone(disk));
        let disks = Vec::from_iter(aware.map(|(disk, _)| disk));
        (!disks.is_empty()).then_some(Command::Witness(WitnessCommand::Aware(disks)))
    }

    /// Whether the panel may be replaced. A disk that is gone counts only if too few are up without it.
    fn agrees(&self, owner: Option<TenantId>, panel: &Panel, counts: impl Fn(NamespaceId) -> bool) -> bool {
        let doubts = self.catalog.doubts();
        let is_short = !doubts.can_agree(owner, panel, |disk| self.is_up(disk));
        doubts.can_agree(owner, panel, |disk| counts(disk) || is_short && self.is_gone(disk))
            || self.are_idle(owner)
            || panel.is_blank()
            || probe::broken(Guard::OldWitnessesAgree)
    }

    fn is_drained(&self, mounted: &Mounted) -> bool {
        let number = self.catalog.namespace_number(mounted.id);
        mounted.draining && number.is_some_and(|number| self.catalog.namespace(number).usage.records == 0)
    }

    fn claim(&self, mounted: &Mounted, namespace: &Namespace, is_hung: bool) -> Option<Claim> {
        let seats = self.catalog.doubts().seats.get(&mounted.owner);
        let is_sound = can_write(namespace) && !is_hung && !mounted.is_dormant();
        match (seats.is_some_and(|seats| seats.sitting.0.contains(&mounted.id)), is_sound) {
            (false, false) => None,
            (false, true) if namespace.link.is_none() || namespace.health != Health::Good => None,
            (_, true) if mounted.draining => Some(Claim::Leaving),
            (true, true) if mounted.owner.is_some() => Some(Claim::Serves),
            (_, true) => Some(Claim::Could),
            (true, false) if self.is_gone(mounted.id) || self.is_drained(mounted) => None,
            (true, false) if mounted.is_dormant() && self.are_idle(mounted.owner) => None,
            (true, false) => {
                Some(if self.is_away(mounted.id) || !namespace.silent { Claim::Away } else { Claim::MayReturn })
            }
        }
    }

    fn nodes(&self) -> impl Iterator<Item = NamespaceId> {
        self.disks().filter(|(it, _)| it.owner.is_none() && !it.forgetting).map(|(it, _)| it.id)
    }

    /// The next step for each owner's seats. A disk that `is_hung` has long owed a mark.
    pub fn changes(
        &self,
        stored: impl Fn(NamespaceId) -> Option<u64>,
        is_hung: impl Fn(NamespaceId) -> bool,
    ) -> Vec<Command> {
        let all_seats = &self.catalog.doubts().seats;
        let nodes_sit = all_seats.get(&None).is_some_and(|seats| !seats.sitting.0.is_empty());
        let has_nodes = self.nodes().next().is_some();
        // Lenders that sit go on until nodes do.
        let may_sit =
            |owner: Option<TenantId>| owner.is_none() || !nodes_sit && (!has_nodes || all_seats.contains_key(&owner));
        let mut claims = BTreeMap::from_iter(all_seats.keys().map(|&owner| (owner, Vec::new())));
        for (mounted, namespace) in self.disks().filter(|(it, _)| may_sit(it.owner)) {
            if let Some(claim) = self.claim(mounted, namespace, is_hung(mounted.id)) {
                claims.entry(mounted.owner).or_default().push((claim, mounted));
            }
        }

        let is_drained = |disk: &Mounted| self.is_drained(disk);
        let change = |(owner, claims): (Option<TenantId>, Vec<_>)| {
            let Some(Seats { sitting, leaving }) = all_seats.get(&owner) else {
                return Some(Command::Witness(WitnessCommand::Seat {
                    owner,
                    panel: choose(owner, 0, claims, is_drained),
                }));
            };
            if let Some((old, since)) = leaving {
                return self
                    .agrees(owner, old, |disk| stored(disk) >= Some(*since))
                    .then_some(Command::Witness(WitnessCommand::Retire { owner }));
            }
            let mut panel = choose(owner, sitting.0.len(), claims, is_drained);
            // Any newcomer could take a vacant seat unknown to disks that are away, so a restart would cost their records.
            // Disks that are away are not seated, since all that later ones hold would depend on them.
            let is_deserted = panel.0.is_empty() && sitting.is_deserted();
            // They need not witness the end of what the forgotten disks held or a roll call drops, so that goes first.
            let is_called = || self.catalog.doubts().calls.iter().any(|call| call.owner == owner);
            let is_ready = || !is_called() && self.disks().all(|(it, _)| !it.forgetting);
            if is_deserted && self.catalog.needs_panel(owner) && is_ready() {
                panel = Panel::blank();
            }
            let is_due = panel != *sitting
                && !(panel.0.is_empty() && self.catalog.needs_panel(owner))
                && self.agrees(owner, sitting, |disk| self.is_up(disk) && !is_hung(disk));
            is_due.then_some(Command::Witness(WitnessCommand::Seat { owner, panel }))
        };
        let mut commands = Vec::from_iter(claims.into_iter().filter_map(change));
        commands.extend(self.clean_slate(&commands));
        commands.extend(self.now_aware(stored));
        commands
    }

    /// Lenders that take over from nobody need witness no earlier end: a log that has the value hears none of them.
    fn clean_slate(&self, changes: &[Command]) -> Option<Command> {
        let seats = &self.catalog.doubts().seats;
        let seated = changes
            .iter()
            .filter_map(|it| if let Command::Witness(WitnessCommand::Seat { owner, .. }) = it { *owner } else { None });
        let had_nobody = |&tenant: &_| seats.get(&Some(tenant)).is_some_and(|it| it.sitting.is_deserted());
        let tenants = Vec::from_iter(seated.filter(had_nobody).map(|tenant| (tenant, self.catalog.mark().position)));
        (!tenants.is_empty() && !seats.contains_key(&None))
            .then_some(Command::Witness(WitnessCommand::Witnessed(tenants)))
    }

    /// Whether a panel that is wholly vacant is about to be replaced.
    pub fn is_filling_seats(&self) -> bool {
        let seats = &self.catalog.doubts().seats;
        let is_deserted = |owner| seats.get(owner).is_some_and(|it| it.panels().any(Panel::is_deserted));
        let changes = self.changes(|_| None, |_| false);
        changes
            .iter()
            .any(|it| matches!(it, Command::Witness(WitnessCommand::Seat { owner, .. }) | Command::Witness(WitnessCommand::Retire { owner }) if is_deserted(owner)))
    }

    pub fn problems(&self, problems: &mut Vec<Problem>) {
        let doubts = self.catalog.doubts();
        let is_there = |disk| !self.is_away(disk);
        let mut panels = Vec::new();
        for (&owner, seats) in &doubts.seats {
            let short = seats.panels().filter(|it| !doubts.can_agree(owner, it, is_there));
            let worst = short.min_by_key(|it| doubts.can_witness(owner, it, is_there));
            panels.extend(worst.map(|it| (owner, it.clone())));
        }
        // Nodes that have no seats yet keep lenders from taking any.
        let is_vacant = |seats: &Seats| seats.disks().all(Panel::is_vacant);
        if doubts.seats.get(&None).map_or(doubts.seats.is_empty(), is_vacant) && !self.nodes().any(is_there) {
            panels.push((None, Panel(self.nodes().collect())));
        }
        self.unaware_problem(problems);
        // A disk that has seen lost history is dormant because it was refused.
        for (owner, panel) in panels.into_iter().filter(|(owner, _)| !doubts.lost.contains_key(owner)) {
            // With no disk in service, the witnesses are not what is missing.
            if !self.disks().any(|(it, namespace)| {
                can_write(namespace) && (owner.is_none() || it.owner.is_none() || it.owner == owner)
            }) {
                continue;
            }
            let harm = if doubts.can_witness(owner, &panel, is_there) {
                "A restart of the masters would hide every object"
            } else if doubts.untold.contains(&owner) {
                "The masters have restarted, so all puts and removes are unavailable"
            } else if owner.is_some_and(|tenant| doubts.early.bound(tenant).is_some()) {
                "Keys that their tenant saved before the nodes came can't be removed or replaced"
            } else {
                "Removes are unavailable, and so are puts of keys that have had a value"
            };
            let missing =
                BTreeSet::from_iter(panel.0.iter().copied().filter(|&it| !is_there(it) && !Panel::is_vacant(it)));
            let message = format!(
                "Too many witnesses are dormant or take no writes for others to take their seats. {harm}. Start or mend {}. If they are gone for good, `kvkeep forget` them.",
                list(self.catalog, missing.iter().copied())
            );
            problems.extend(missing.first().map(|first| Problem::new("witnesses_missing", first, message)));
        }
    }

    fn unaware_problem(&self, problems: &mut Vec<Problem>) {
        let doubts = self.catalog.doubts();
        let is_refused = |disk| self.catalog.kept_disk(disk).is_some_and(|it| doubts.lost.contains_key(&it.owner));
        let unaware = doubts.unaware.disks().map(|(disk, _)| disk);
        let missing = Vec::from_iter(unaware.filter(|&disk| self.is_away(disk) && !is_refused(disk)));
        let Some(first) = missing.first() else { return };
        let message = format!(
            "{} disks have been away since an upgrade, or since the last witness was forgotten. The keys that they hold can't be removed or replaced, and purges wait for them. Start them, such as {}. If they are gone for good, `kvkeep forget` them.",
            missing.len(),
            list(self.catalog, missing.iter().copied().take(MAX_SEATS))
        );
        problems.push(Problem::new("witnesses_missing", first, message));
    }
}

/// Disks that may return keep a panel of this many `seats` from shrinking, and those that are away keep it from its least.
fn choose(
    owner: Option<TenantId>,
    seats: usize,
    mut claims: Vec<(Claim, &Mounted)>,
    is_drained: impl Fn(&Mounted) -> bool,
) -> Panel {
    claims.sort_by_key(|(claim, disk)| (*claim, disk.id));
    let all = claims.clone();
    if claims.iter().any(|(claim, _)| *claim <= Claim::Could) {
        let is_any_absent = claims.iter().any(|(claim, disk)| *claim > Claim::Leaving && !disk.draining);
        claims.retain(|(claim, disk)| !disk.draining || *claim == Claim::Leaving && is_any_absent);
    }
    let among = |worst| spread(&claims, worst);
    let mut groups = among(Claim::Could);
    if groups.concat().len() < seats {
        groups = among(Claim::MayReturn);
    }
    if groups.len() < if owner.is_none() { LEAST_HOSTS } else { 1 } {
        groups = among(Claim::Away);
    }

    // Draining disks sit where they make the panel wider. An empty one is about to be stopped, so it sits only as the
    // third, which the other two can unseat.
    let with_draining = |groups: &[Group<'_>], drained: bool| {
        let joins = |claim, disk: &Mounted| {
            disk.draining && is_drained(disk) == drained && (owner.is_none() || claim < Claim::Away)
        };
        let sits = |disk: &Mounted| groups.iter().flatten().any(|it| it.id == disk.id);
        let (mut chosen, rest): (Vec<_>, Vec<_>) = all.iter().partition(|(_, disk)| sits(disk));
        chosen.extend(rest.into_iter().filter(|&(claim, disk)| joins(claim, disk)));
        Vec::from_iter(spread(&chosen, Claim::Away).into_iter().take(LEAST_HOSTS))
    };
    let wider = with_draining(&groups, false);
    if width(&wider) > width(&groups) {
        groups = wider;
    }
    let wider = with_draining(&groups, true);
    let drained = wider.iter().filter(|group| group.iter().any(|disk| is_drained(disk))).count();
    if width(&wider) > width(&groups) && (wider.len(), drained) == (LEAST_HOSTS, 1) {
        groups = wider;
    }
    let disks = groups.concat();
    // If either of two may witness alone, the loss of either stalls a roll call. That is the price of rebooting one node
    // of two, or replacing one lender of two, but a node's drives reboot together.
    let needs_both = matches!(disks[..], [a, b] if owner.is_none() && a.disk.address == b.disk.address);
    Panel(disks.iter().map(|disk| disk.id).chain(needs_both.then_some(Panel::BLANK)).collect())
}

/// Disks that may fail together.
type Group<'a> = Vec<&'a Mounted>;

/// How many hosts, and then how many groups, as far as that matters.
fn width(groups: &[Group]) -> (usize, usize) {
    let hosts = BTreeSet::from_iter(groups.iter().flatten().map(|it| &it.disk.host));
    (hosts.len().min(LEAST_HOSTS), groups.len().min(LEAST_HOSTS))
}

/// Gives each host the same number of seats, so that no host holds more than half. On one host, each node, and on one
/// node, each disk.
fn spread<'a>(claims: &[(Claim, &'a Mounted)], worst: Claim) -> Vec<Group<'a>> {
    let has_hosts = claims.iter().any(|(_, mounted)| mounted.disk.host != claims[0].1.disk.host);
    let has_nodes = claims.iter().any(|(_, mounted)| mounted.disk.address != claims[0].1.disk.address);
    let mut groups: Vec<(&str, Group)> = Vec::new();
    for &(_, mounted @ Mounted { disk, .. }) in claims.iter().filter(|(claim, _)| *claim <= worst) {
        let name = if has_hosts { disk.host.as_str() } else { disk.address.as_str() };
        if let Some((_, disks)) = groups.iter_mut().find(|(other, _)| *other == name && (has_hosts || has_nodes)) {
            disks.push(mounted);
        } else if groups.len() < MAX_SEATS {
            groups.push((name, vec![mounted]));
        }
    }
    let each = groups.iter().map(|(_, disks)| disks.len().min(MAX_SEATS / groups.len())).min().unwrap_or_default();
    groups.iter().map(|(_, disks)| disks[..each].to_vec()).collect()
}
