//! Several groups as one cache, for the page and `kvkeep status`.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use kvkeep_protocol::{
    ClusterId, GroupList, MasterList, TenantId,
    admin::{ClientStatus, ClusterStatus, LISTED_CLIENTS, MasterStatus, NotedGroup, Problem, Role, TenantStatus},
    outcomes::Period,
};
use serde_json::{Value, json};

use crate::{add_evident_problems, advice, saturation};

/// A share of a quota may be off by this part of what is due, before that is a problem. deploy/alerts.yml has the same rule.
const UNEVEN_PART: u64 = 4;

pub struct Overview {
    /// The sums and lists of all groups. Its id, epoch, primary and log position are the first group's.
    pub whole: ClusterStatus,
    pub groups: Vec<GroupView>,
}

pub struct GroupView {
    pub number: usize,
    pub line: MasterList,
    /// Empty for a retired group, which is not asked.
    pub status: ClusterStatus,
    /// Why no primary has answered, if one was asked for.
    pub trouble: Option<String>,
}

impl GroupView {
    /// A group of which only its line is known.
    pub fn unanswered(number: usize, line: MasterList, trouble: Option<String>) -> Self {
        let master = |address: &_| MasterStatus {
            address: Clone::clone(address),
            role: Role::Unreachable,
            voter: true,
            version: None,
            busy: None,
            rack: None,
        };
        let masters = line.addresses.iter().filter(|_| trouble.is_some()).map(master).collect();
        Self { number, line, status: ClusterStatus { masters, ..Default::default() }, trouble }
    }

    pub fn state(&self) -> &'static str {
        match self.line {
            MasterList { is_retired: true, .. } => "retired",
            MasterList { is_pending: true, .. } => "pending",
            _ if self.trouble.is_some() || self.status.is_down => "down",
            _ => "serving",
        }
    }

    pub fn id(&self) -> Option<ClusterId> {
        self.status.cluster.or(self.line.id)
    }

    /// The bytes that are used on the disks that serve, and their capacity.
    pub fn fullness(&self) -> (u64, u64) {
        let serving = self.status.namespaces.iter().filter(|it| it.is_serving());
        serving.fold((0, 0), |(used, capacity), disk| (used + disk.used, capacity + disk.capacity))
    }
}

impl Overview {
    /// `groups` are some or all of the lines of `list`, and at least one.
    pub fn new(list: &GroupList, mut groups: Vec<GroupView>) -> Self {
        let is_several = list.lines().len() > 1;
        for group in groups.iter_mut().filter(|it| it.status.primary.is_some()) {
            add_evident_problems(&mut group.status);
        }
        let mut whole = groups[0].status.clone();
        if is_several {
            whole = sum(&groups);
        }
        let statuses = Vec::from_iter(groups.iter().map(|it| &it.status));
        whole.problems.extend(disagreements(list, &statuses));
        if is_several && groups.len() == list.lines().len() {
            whole.problems.extend(uneven_quotas(&groups, &whole.tenants));
        }
        Self { whole, groups }
    }

    /// The fields of a [`ClusterStatus`], with each master's and disk's `group`, and `groups`.
    pub fn to_json(&self) -> Value {
        let mut whole = json!(self.whole);
        let mut number = |field: &str, count: fn(&ClusterStatus) -> usize| {
            let numbers = self.groups.iter().flat_map(|it| std::iter::repeat_n(it.number, count(&it.status)));
            let entries = whole[field].as_array_mut().expect("it is a list");
            entries.iter_mut().zip(numbers).for_each(|(entry, number)| entry["group"] = number.into());
        };
        number("masters", |it| it.masters.len());
        number("namespaces", |it| it.namespaces.len());
        number("witnesses", |it| it.witnesses.len());
        let describe = |group: &GroupView| {
            let ((used, capacity), status) = (group.fullness(), &group.status);
            json!({
                "group": group.number,
                "cluster": group.id(),
                "state": group.state(),
                "epoch": status.epoch,
                "primary": status.primary,
                "position": status.position,
                "objects": status.objects,
                "used": used,
                "capacity": capacity,
                "recent": status.recent,
            })
        };
        whole["groups"] = self.groups.iter().map(describe).collect();
        whole
    }
}

fn sum(groups: &[GroupView]) -> ClusterStatus {
    let ClusterStatus { cluster, epoch, position, ref primary, ref noted_groups, .. } = groups[0].status;
    let (primary, noted_groups) = (primary.clone(), noted_groups.clone());
    let mut whole = ClusterStatus { cluster, epoch, position, primary, noted_groups, ..Default::default() };
    let mut tenants = BTreeMap::<TenantId, TenantStatus>::new();
    for GroupView { number, line, status, trouble } in groups {
        let own = status.clone();
        if line.is_pending {
            let message = format!("Group {number} is pending, so workers don't use it. Run its `kvkeep init` again.");
            whole.problems.push(Problem::new("group_pending", number, message));
        } else if status.is_down {
            whole.problems.push(Problem::new(
                "group_down",
                number,
                format!("Group {number} can neither save nor load."),
            ));
        } else if let Some(trouble) = trouble {
            let message = format!("Group {number} serves nothing, and no remove or purge can be confirmed: {trouble}.");
            whole.problems.push(Problem::new("group_down", number, message));
        }
        let named = |it: Problem| Problem { message: format!("Group {number}: {}", it.message), ..it };
        whole.problems.extend(own.problems.into_iter().map(named));
        whole.masters.extend(own.masters);
        whole.waiting_for.extend(own.waiting_for);
        whole.namespaces.extend(own.namespaces);
        whole.witnesses.extend(own.witnesses);
        whole.clients.extend(own.clients);
        whole.client_count = whole.client_count.max(own.client_count);
        whole.withholding |= own.withholding;
        whole.objects += own.objects;
        whole.used += own.used;
        whole.uncompressed += own.uncompressed;
        whole.extra_copies += own.extra_copies;
        whole.extra_bytes += own.extra_bytes;
        whole.extra_room += own.extra_room;
        whole.short_of_copies += own.short_of_copies;
        whole.settled_seats += own.settled_seats;
        whole.totals += own.totals;
        whole.outcomes += own.outcomes;
        whole.recent += own.recent;
        whole.misses += own.misses;
        whole.recent_ms = whole.recent_ms.max(own.recent_ms);
        add_period(&mut whole.last_minute, own.last_minute);
        whole.room_by_copies.resize(whole.room_by_copies.len().max(own.room_by_copies.len()), 0);
        whole.room_by_copies.iter_mut().zip(own.room_by_copies).for_each(|(sum, room)| *sum += room);
        for tenant in own.tenants {
            match tenants.entry(tenant.id) {
                Entry::Vacant(entry) => _ = entry.insert(TenantStatus { quota: tenant.quota_in_all(), ..tenant }),
                Entry::Occupied(entry) => add_tenant(entry.into_mut(), tenant),
            }
        }
    }
    whole.tenants = tenants.into_values().collect();
    whole.saturated = saturation::find(&whole);
    whole.is_down = groups.iter().all(|it| it.state() != "serving");
    whole.advice = advice::of(&whole.last_minute);
    whole.clients = merge_clients(std::mem::take(&mut whole.clients));
    whole.clients.truncate(LISTED_CLIENTS);
    whole
}

/// Makes one entry of those that a process has as one tenant, in one group or several, and puts them in order.
pub fn merge_clients(clients: Vec<ClientStatus>) -> Vec<ClientStatus> {
    let (mut merged, mut places) = (Vec::<ClientStatus>::new(), BTreeMap::new());
    for client in clients {
        let whose = client.process.clone().map(|process| (process, client.tenant.clone()));
        let place = whose.map(|whose| *places.entry(whose).or_insert(merged.len()));
        match place.and_then(|place| merged.get_mut(place)) {
            Some(known) => {
                known.recent += client.recent;
                known.recent_ms = known.recent_ms.max(client.recent_ms);
                known.key_space = known.key_space.take().or(client.key_space);
            }
            None => merged.push(client),
        }
    }
    merged.sort_by_cached_key(|client| ClientStatus::rank(&client.recent));
    merged
}

fn add_period(sum: &mut Period, more: Period) {
    sum.outcomes += more.outcomes;
    sum.misses += more.misses;
}

fn add_tenant(sum: &mut TenantStatus, more: TenantStatus) {
    sum.quota = sum.quota.or(more.quota_in_all());
    sum.name = sum.name.take().or(more.name);
    sum.used += more.used;
    sum.uncompressed += more.uncompressed;
    sum.pinned += more.pinned;
    sum.kept += more.kept;
    sum.keep_limit = sum.keep_limit.saturating_add(more.keep_limit);
    sum.kept_seconds = sum.kept_seconds.max(more.kept_seconds);
    sum.outcomes += more.outcomes;
    sum.misses += more.misses;
    add_period(&mut sum.last_minute, more.last_minute);
    for listed in more.key_spaces {
        match sum.key_spaces.iter_mut().find(|it| it.key_space == listed.key_space) {
            // A worker may name its key space to every group.
            Some(known) => {
                known.workers = known.workers.max(listed.workers);
                known.of_model = known.of_model.max(listed.of_model);
                known.used += listed.used;
                known.recent = known.recent.plus(listed.recent);
            }
            None => sum.key_spaces.push(listed),
        }
    }
}

/// Where the list differs from what the masters have logged of the groups. A purge from such a list could miss a group.
pub fn disagreements(list: &GroupList, statuses: &[&ClusterStatus]) -> Vec<Problem> {
    let noted = Vec::from_iter(statuses.iter().flat_map(|it| &it.noted_groups).copied());
    // A list of one group need not give the id.
    let id_of = |line: &MasterList| line.id.or(statuses.first()?.cluster);
    let mut problems = Vec::new();
    for id in NotedGroup::in_use(&noted) {
        let is_its_line = |line: &&MasterList| id_of(line).is_some_and(|it| it == id || it.succeeds(id));
        let message = match list.lines().iter().zip(0..).find(|(line, _)| is_its_line(line)) {
            Some((line, group)) if line.is_retired => {
                format!("Group {group} is not yet wholly retired. Run `kvkeep groups retire {group}` again.")
            }
            Some(_) => continue,
            None => {
                format!("The cache has a group, {id}, that --masters does not list. Give the current cluster file.")
            }
        };
        problems.push(Problem::new("group_unlisted", id, message));
    }
    let retired = BTreeSet::from_iter(noted.iter().filter(|it| it.is_retired).map(|it| it.id));
    let in_use = list.lines().iter().filter(|line| !line.is_retired).filter_map(id_of);
    problems.extend(in_use.filter(|id| retired.contains(id)).map(|id| {
        let message = format!(
            "The group {id} was retired, and may hold values that have been removed since. Give the current cluster file."
        );
        Problem::new("group_returned", id, message)
    }));
    problems
}

pub(crate) fn room_for(tenant: TenantId, status: &ClusterStatus) -> u64 {
    let disks = status.namespaces.iter().filter(|it| !it.departed && !it.draining);
    disks.filter(|it| it.owner.is_none_or(|owner| owner == tenant)).fold(0, |sum, it| sum.saturating_add(it.capacity))
}

/// Divides a tenant's quota by the room that each group has for it. A group that has not answered counts as an average one.
pub fn shares_of_quota(tenant: TenantId, quota: u64, groups: &[Option<&ClusterStatus>]) -> Vec<u64> {
    let room = |status: &ClusterStatus| u128::from(room_for(tenant, status));
    let known = Vec::from_iter(groups.iter().flatten().map(|status| room(status)));
    let average = known.iter().sum::<u128>() / known.len().max(1) as u128;
    let rooms = Vec::from_iter(groups.iter().map(|it| if average == 0 { 1 } else { it.map_or(average, room) }));
    // Each share ends where its running total is rounded to, so that they add up.
    let (all, mut so_far, mut given) = (rooms.iter().sum::<u128>(), 0, 0);
    let share = |room| {
        so_far += room;
        let until = (u128::from(quota) * so_far / all) as u64;
        until - std::mem::replace(&mut given, until)
    };
    rooms.into_iter().map(share).collect()
}

fn uneven_quotas(groups: &[GroupView], tenants: &[TenantStatus]) -> Option<Problem> {
    let live = groups.iter().filter(|it| !it.line.is_retired);
    let live =
        live.map(|it| (it.line.is_live() && it.trouble.is_none()).then_some(&it.status)).collect::<Option<Vec<_>>>()?;
    let shares =
        Vec::from_iter(live.iter().map(|it| BTreeMap::from_iter(it.tenants.iter().map(|it| (it.id, it.quota)))));
    let live = Vec::from_iter(live.into_iter().map(Some));
    let is_uneven = |tenant: &&TenantStatus| {
        let Some(quota) = tenant.quota else { return false };
        let is_off = |(due, shares): (u64, &BTreeMap<TenantId, Option<u64>>)| {
            shares.get(&tenant.id).copied().flatten().is_none_or(|share| share.abs_diff(due) > due / UNEVEN_PART)
        };
        shares_of_quota(tenant.id, quota, &live).into_iter().zip(&shares).any(is_off)
    };
    let tenant = tenants.iter().find(is_uneven)?;
    let message = format!(
        "The quota of tenant {} is not divided by the groups' sizes. Run `kvkeep groups balance`.",
        tenant.label()
    );
    Some(Problem::new("quota_uneven", tenant.id, message))
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::{Extent, Geometry, admin::NamespaceStatus, mount::Disk};

    use super::*;

    const IDS: [ClusterId; 3] = [ClusterId([1; 16]), ClusterId([2; 16]), ClusterId([3; 16])];

    fn with_disks(disks: &[(u64, Option<TenantId>)]) -> ClusterStatus {
        let disk = |&(length, owner)| {
            let geometry = Geometry { data: Extent { offset: 0, length }, max_extents: 1 };
            let disk = Disk { address: "node:1".into(), host: "host".into(), geometry, write_budget: None };
            NamespaceStatus { owner, ..NamespaceStatus::unmounted(1.into(), &disk) }
        };
        ClusterStatus { namespaces: disks.iter().map(disk).collect(), ..Default::default() }
    }

    #[test]
    fn shares_follow_the_room_that_the_tenant_can_use_and_add_up() {
        let (own, other) = (TenantId::of("own"), TenantId::of("other"));
        let small = with_disks(&[(100, None), (900, Some(other))]);
        let large = with_disks(&[(100, None), (100, Some(own))]);
        assert_eq!(shares_of_quota(own, 1000, &[Some(&small), Some(&large)]), [333, 667]);
        assert_eq!(shares_of_quota(own, 900, &[Some(&small), None, Some(&large)]), [200, 300, 400]);
        assert_eq!(shares_of_quota(own, 9, &[Some(&with_disks(&[])); 2]), [4, 5]);
        assert_eq!(shares_of_quota(own, u64::MAX, &[Some(&small); 3]).iter().sum::<u64>(), u64::MAX);
    }

    #[test]
    fn a_list_must_have_every_group_that_any_master_has_logged_as_in_use() {
        let kinds = |lines: &[(ClusterId, bool)], logs: &[&[(ClusterId, bool)]]| {
            let line = |&(id, is_retired)| MasterList { is_retired, ..MasterList::of(id, Vec::new()) };
            let status = |log: &&[_]| ClusterStatus {
                noted_groups: log.iter().map(|&(id, is_retired)| NotedGroup { id, is_retired }).collect(),
                ..Default::default()
            };
            let (list, statuses) =
                (GroupList::new(lines.iter().map(line).collect()), Vec::from_iter(logs.iter().map(status)));
            Vec::from_iter(disagreements(&list.unwrap(), &Vec::from_iter(&statuses)).into_iter().map(|it| it.kind))
        };
        let ([a, b, c], next_b) = (IDS.map(|id| (id, false)), (IDS[1].successor([0; 4]), false));
        let retired_b = (IDS[1], true);
        assert!(kinds(&[a, b], &[&[a, b], &[]]).is_empty());
        assert!(kinds(&[a, next_b], &[&[a, b]]).is_empty());
        assert!(kinds(&[a, retired_b, c], &[&[a, retired_b, c], &[a, b, c]]).is_empty());
        assert_eq!(kinds(&[a, b], &[&[], &[a, b, c]]), ["group_unlisted"]);
        assert_eq!(kinds(&[a, b], &[&[a, b, next_b]]), ["group_unlisted"]);
        assert_eq!(kinds(&[a, retired_b], &[&[a, b]]), ["group_unlisted"]);
        assert_eq!(kinds(&[a, b], &[&[a, retired_b], &[a, b]]), ["group_returned"]);
    }
}
