//! This master's view of the cluster, for operators.

pub(crate) mod clients;
pub(crate) mod counts;
pub(crate) mod key_spaces;
pub(crate) mod master_racks;
pub(crate) mod misses;
pub(crate) mod reports;
pub(crate) mod slack;
pub(crate) mod status_reads;
pub(crate) mod succession;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Catalog, Namespace};
use kvkeep_protocol::{
    NamespaceId, TenantId, Time,
    admin::{self, ClusterStatus, MAKE_A_NEW_CLUSTER, NamespaceState, NamespaceStatus, Problem, TenantStatus, Totals},
    outcomes::Period,
};

use crate::{
    Master,
    primary::{keep_limits, room_by_copies},
    recovery::departures::{departed, overdue},
    role::Role,
    serve::groups::noted_groups,
};

/// Slices of occupancy over all namespaces, which keeps a status of 6,000 disks to a few milliseconds.
const TOTAL_SLICES: u64 = 16_384;

const PROBLEM_CHECK: Duration = Duration::from_secs(1);

/// Logs each problem once, when it appears.
#[derive(Default)]
pub(crate) struct ProblemLog {
    /// The kind and subject of each that was there at the last check.
    known: BTreeSet<(String, String)>,
    next_check: Time,
}

impl Master {
    /// Worked out from the present state each time, so a problem that is over needs no clearing.
    fn problems(&self, catalog: &Catalog) -> Vec<Problem> {
        let mut problems = self.consensus.status().problems;
        problems.extend(self.advice_on_used_disks().map(|advice| Problem::new("masters_stuck", "disks", advice)));
        if let Role::Primary(primary) = &self.role {
            primary.problems(catalog, &mut problems);
            problems.extend(self.health.problems());
            problems.extend(self.reports.problem());
            problems.extend(self.slack.problems());
            problems.extend(self.waiting_quotas(catalog));
            problems.extend(self.waiting_record_limit(catalog));
        }
        for (disk, owner) in self.witnesses_of_lost_history(catalog) {
            let message = match owner {
                None => format!(
                    "Disk {disk} has seen history that the masters have lost. Put back their current folders. If those are lost, {MAKE_A_NEW_CLUSTER}."
                ),
                Some(tenant) => format!(
                    "Disk {disk}, lent by tenant {tenant}, says that the masters have lost history, so that tenant is not served. Put back the masters' current folders, or `kvkeep purge` the tenant."
                ),
            };
            problems.push(Problem::new("history_lost", disk, message));
        }
        problems
    }

    fn waiting_record_limit(&self, catalog: &Catalog) -> Option<Problem> {
        let message = "Kept objects take all of `--max-records`, so no put fits until they end. Raise the limit, or `kvkeep purge` their tenant.";
        let is_full = crate::ranking::record_limit::keeps_fill_records(catalog, self.config.max_records);
        is_full.then(|| Problem::new("record_limit_waits", "cluster", message))
    }

    fn waiting_quotas(&self, catalog: &Catalog) -> impl Iterator<Item = Problem> {
        let tenants = catalog.known_tenants().map(|(_, tenant)| tenant);
        tenants.filter(|it| it.quota.is_some_and(|quota| catalog.pins().kept_bytes(it.id) > quota)).map(|tenant| {
            let message = format!(
                "Tenant {} has more kept than its quota, which waits for those objects: {} s at most. `kvkeep purge` ends them now.",
                self.tenant_names.of(tenant).unwrap_or_else(|| tenant.id.to_string()),
                Self::kept_seconds(catalog, tenant.id),
            );
            Problem::new("quota_waits", tenant.id, message)
        })
    }

    fn kept_seconds(catalog: &Catalog, tenant: TenantId) -> u32 {
        let (pins, last) = (catalog.pins(), catalog.pins().keeps(tenant).next_back());
        last.map_or(0, |(until_s, _)| until_s.saturating_sub(pins.keep_time()))
    }

    /// Those that the log names, and on the primary any others that it has refused, each with its lender.
    fn witnesses_of_lost_history(&self, catalog: &Catalog) -> BTreeSet<(NamespaceId, Option<TenantId>)> {
        let mut disks: BTreeSet<_> = catalog.doubts().lost.iter().map(|(&owner, &disk)| (disk, owner)).collect();
        if let Role::Primary(primary) = &self.role {
            disks.extend(primary.disks_ahead());
        }
        disks
    }

    pub(crate) fn log_new_problems(&mut self, now: Time) {
        if now >= self.problem_log.next_check {
            self.problem_log.next_check = now + PROBLEM_CHECK;
            let earlier = mem::take(&mut self.problem_log.known);
            let problems = self.problems(&self.catalog());
            for Problem { kind, subject, message } in problems {
                let name = (kind, subject);
                if !earlier.contains(&name) {
                    tracing::warn!(problem = name.0, "{message}");
                }
                self.problem_log.known.insert(name);
            }
        }
    }

    fn last_minute(&self, whose: Option<TenantId>) -> Period {
        Period {
            outcomes: self.reports.counts.last_minute(whose),
            misses: self.ranking.misses.counts.last_minute(whose),
        }
    }

    pub fn status(&self) -> ClusterStatus {
        let (group, catalog) = (self.consensus.status(), &*self.catalog());
        let primary = if let Role::Primary(primary) = &self.role { Some(primary) } else { None };
        let slices = (TOTAL_SLICES / catalog.namespaces().count().max(1) as u64).clamp(1, 64);
        let (departed, overdue) = (departed(catalog, self.time.unix_s), overdue(catalog, self.time.unix_s));
        let (mut namespaces, mut witnesses) = (Vec::new(), Vec::new());
        for (number, namespace) in catalog.namespaces() {
            let mut status = logged_status(namespace, slices);
            status.objects -= catalog.damaged_blocks(Some(status.id));
            status.departed = departed.contains(&status.id);
            status.overdue = overdue.contains(&status.id);
            status.ahead = catalog.doubts().lost.get(&status.owner) == Some(&status.id);
            if let Some(primary) = primary {
                primary.describe(catalog, number, &mut status);
            }
            let is_witness = namespace.mounted.is_witness_only() && namespace.usage.records == 0;
            if is_witness { &mut witnesses } else { &mut namespaces }.push(status);
        }
        namespaces.extend(primary.into_iter().flat_map(|primary| primary.unknown_and_ahead(catalog)));
        let mut masters = group.masters;
        for master in &mut masters {
            master.busy = self.slack.of(&master.address);
            master.rack = self.rack_of(&master.address);
        }
        // Until its first entry commits, an elected master has no epoch and serves nothing.
        let serving = |address: &_| primary.is_some() || *address != self.config.consensus.me;
        for master in
            masters.iter_mut().filter(|master| master.role == admin::Role::Primary && !serving(&master.address))
        {
            master.role = admin::Role::Standby;
        }
        let (problems, mut key_spaces) =
            (self.problems(catalog), self.key_spaces.by_tenant(|tenant, it| catalog.lists(tenant, it)));
        let keep_limits = keep_limits(catalog, self.config.max_records, &departed);
        let whole_quotas = BTreeMap::from_iter(catalog.whole_quotas());
        let (client_count, clients) = self.list_clients(catalog, admin::LISTED_CLIENTS);
        ClusterStatus {
            client_count,
            clients,
            is_down: primary.is_some_and(|primary| primary.is_down(catalog)),
            advice: None,
            dropped_as_primary: self.out.dropped_as_primary,
            cluster: group.cluster,
            epoch: catalog.epoch(),
            primary: group.primary.filter(serving),
            position: group.applied,
            objects: catalog.blocks().saturating_sub(catalog.damaged_blocks(None)),
            used: catalog.tenants().iter().map(|tenant| tenant.used).sum(),
            uncompressed: catalog.tenants().iter().map(|tenant| tenant.uncompressed).sum(),
            takeover: primary.and_then(|_| self.succession.takeover(self.time.unix_s, &masters, &problems)),
            problems,
            masters,
            waiting_for: group.waiting_for,
            withholding: catalog.doubts().is_calling(),
            namespaces,
            witnesses,
            tenants: catalog
                .known_tenants()
                .map(|(number, tenant)| TenantStatus {
                    id: tenant.id,
                    name: self.tenant_names.of(tenant),
                    used: catalog.counted_bytes(number),
                    uncompressed: catalog.counted_uncompressed(number),
                    quota: tenant.quota,
                    whole_quota: whole_quotas.get(&tenant.id).copied(),
                    pinned: catalog.pinned_by(number).bytes,
                    kept: catalog.pins().kept_bytes(tenant.id),
                    keep_limit: keep_limits[&tenant.id],
                    kept_seconds: Self::kept_seconds(catalog, tenant.id),
                    outcomes: self.reports.counts.since_start(Some(tenant.id)),
                    misses: self.ranking.misses.counts.since_start(Some(tenant.id)),
                    last_minute: self.last_minute(Some(tenant.id)),
                    key_spaces: key_spaces::with_stored(
                        catalog,
                        tenant.id,
                        key_spaces.remove(&tenant.id).unwrap_or_default(),
                    ),
                })
                .collect(),
            outcomes: self.reports.counts.since_start(None),
            recent: self.reports.recent(),
            misses: self.ranking.misses.counts.since_start(None),
            recent_ms: self.reports.recent_time().as_millis() as u64,
            last_minute: self.last_minute(None),
            settled_seats: primary.map_or(0, |primary| primary.settled_seats(catalog)),
            noted_groups: noted_groups(catalog),
            saturated: Vec::new(),
            short_of_copies: primary.map_or(0, |primary| primary.count_short_of_copies()),
            extra_copies: catalog.all_extras().extents,
            extra_bytes: catalog.all_extras().bytes,
            extra_room: primary.map_or(0, |primary| primary.extra_room(catalog)),
            room_by_copies: room_by_copies(catalog, self.time.unix_s),
            #[cfg(feature = "next-release")]
            note: catalog.note(),
            totals: self.lookups.add_totals(Totals { evicted: catalog.evicted(), ..self.out.totals }),
        }
    }
}

/// As much as the log tells.
fn logged_status(namespace: &Namespace, slices: u64) -> NamespaceStatus {
    let Namespace { mounted, usage, .. } = namespace;
    NamespaceStatus {
        state: match (mounted.is_dormant(), mounted.reported) {
            (true, _) => NamespaceState::Dormant,
            (false, true) => NamespaceState::Open,
            (false, false) => NamespaceState::Quarantined,
        },
        rack: mounted.labels.rack.clone(),
        file: mounted.file(),
        generation: mounted.mount,
        used: usage.bytes,
        uncompressed: usage.uncompressed,
        objects: usage.blocks - usage.dead_blocks,
        silent: mounted.is_dormant(),
        draining: mounted.draining,
        owner: mounted.owner,
        occupancy: namespace.occupancy(slices),
        ..NamespaceStatus::unmounted(mounted.id, &mounted.disk)
    }
}
