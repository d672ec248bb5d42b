//! Metrics that are read off a master's status at each scrape, so that a forgotten namespace leaves no stale series.

use std::{collections::BTreeMap, fmt::Write};

use kvkeep_protocol::{
    admin::{ClusterStatus, NamespaceState, NamespaceStatus, NotedGroup, Role, TenantStatus, Totals},
    outcomes::{Misses, Outcomes},
};

struct Exposition(String);

impl Exposition {
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, u64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        for (labels, value) in samples {
            let _ = writeln!(self.0, "{name}{labels} {value}");
        }
    }

    fn one(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, help, [(String::new(), value)]);
    }

    fn by<'a>(&mut self, name: &str, help: &str, label: &str, samples: impl IntoIterator<Item = (&'a str, u64)>) {
        self.family(name, help, samples.into_iter().map(|(kind, value)| (labels(&[(label, kind)]), value)));
    }
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let escape = |text: &str| text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
    let pairs: Vec<_> = pairs.iter().map(|(name, value)| format!("{name}=\"{}\"", escape(value))).collect();
    format!("{{{}}}", pairs.join(","))
}

/// Only the primary describes the whole cluster, so a sum over all masters counts nothing twice.
pub(crate) fn render(status: &ClusterStatus, leads: bool) -> String {
    let mut out = Exposition(String::new());
    out.one("kvkeep_cluster_primary", "1 if this master is the primary.", leads.into());
    let id = status.cluster.map(|id| id.to_string());
    out.by("kvkeep_cluster_info", "The id of this master's group.", "cluster_id", id.as_deref().map(|id| (id, 1)));
    let groups = NotedGroup::in_use(&status.noted_groups).len().max(1);
    out.one("kvkeep_cluster_groups", "Groups in use, each of which needs a primary.", groups as u64);
    out.one("kvkeep_cluster_epoch", "The latest epoch that this master knows.", status.epoch.0.into());
    out.one("kvkeep_cluster_position", "The last log position that this master applied.", status.position);
    out.one("kvkeep_cluster_waiting_for", "Masters that an election must wait for.", status.waiting_for.len() as u64);
    let totals = &status.totals;
    out.by(
        "kvkeep_cluster_lookups_total",
        "Blocks asked for: hits, and misses by cause. A prompt counts once.",
        "result",
        [
            ("hit", totals.hits),
            ("absent", totals.misses),
            ("quarantined", totals.quarantined),
            ("hidden", totals.hidden),
        ],
    );
    let puts = [("saved", totals.saved), ("declined", totals.declined)];
    out.by("kvkeep_cluster_puts_total", "Puts by result.", "result", puts);
    out.one(
        "kvkeep_cluster_pins_refused_total",
        "Blocks that were stored without the pin that they asked for.",
        totals.pins_refused,
    );
    let (evicted, lost, corrupt) = status.dropped_as_primary;
    let dropped = [("evicted", evicted), ("lost", lost), ("corrupt", corrupt)];
    out.by("kvkeep_cluster_copies_dropped_total", "Copies dropped, by cause.", "cause", dropped);
    out.one("kvkeep_cluster_copies_made_total", "Copies repaired, moved or added.", totals.copied);
    lookup_latency(&mut out, totals);
    client_outcomes(&mut out, status);
    misses(&mut out, status);
    if leads {
        describe_cluster(&mut out, status);
        disk_loads(&mut out, status);
        key_spaces(&mut out, status);
    }
    out.0
}

fn client_outcomes(out: &mut Exposition, status: &ClusterStatus) {
    let loads =
        |got: &Outcomes| [("loaded", got.loaded_blocks), ("failed", got.failed_blocks), ("missed", got.missed_blocks)];
    let got = &status.outcomes;
    out.by(
        "kvkeep_cluster_load_blocks_total",
        "Blocks that clients asked for, by what they got.",
        "result",
        loads(got),
    );
    out.one("kvkeep_cluster_found_bytes_total", "Bytes that clients' loads found.", got.found_bytes);
    out.one("kvkeep_cluster_on_time_bytes_total", "Those of them that came on time.", got.on_time_bytes);
    let sources = [("local", got.local_bytes), ("peer", got.peer_bytes), ("node", got.node_bytes)];
    out.by("kvkeep_cluster_loaded_bytes_total", "Bytes that clients loaded, by source.", "source", sources);
    let saves = [
        ("saved", got.saved_blocks),
        ("existing", got.existing_blocks),
        ("declined", got.declined_blocks),
        ("failed", got.unsaved_blocks),
    ];
    out.by("kvkeep_cluster_save_blocks_total", "Blocks that clients offered, by what they got.", "result", saves);

    let mut by_tenant = Vec::new();
    for tenant in &status.tenants {
        for (result, blocks) in loads(&tenant.outcomes) {
            by_tenant.push((labels(&[("tenant", &tenant.label()), ("result", result)]), blocks));
        }
    }
    out.family("kvkeep_tenant_load_blocks_total", "Blocks that a tenant asked for, by what it got.", by_tenant);
}

fn key_spaces(out: &mut Exposition, status: &ClusterStatus) {
    let mut used = Vec::new();
    let (mut workers, mut hit_rates, mut of_models) = (Vec::new(), Vec::new(), BTreeMap::new());
    for tenant in &status.tenants {
        for listed in &tenant.key_spaces {
            let names =
                [("tenant", &*tenant.label()), ("model", &listed.key_space.model), ("key_space", &listed.key_space.id)];
            workers.push((labels(&names), listed.workers));
            hit_rates.extend(listed.recent.hit_rate().map(|rate| (labels(&names), (100.0 * rate).round() as u64)));
            used.push((labels(&names), listed.used));
            of_models.extend((listed.workers > 0).then(|| (labels(&names[..2]), listed.of_model)));
        }
    }
    out.family("kvkeep_key_space_used_bytes", "A key space's part of its tenant's used bytes.", used);
    out.family("kvkeep_key_space_workers", "Workers that use a key space.", workers);
    out.family(
        "kvkeep_key_space_hit_percent",
        "How many of the blocks that they looked up lately were found.",
        hit_rates,
    );
    out.family("kvkeep_model_key_spaces", "Key spaces that a model's workers use. They share no blocks.", of_models);
}

fn misses(out: &mut Exposition, status: &ClusterStatus) {
    let tenants: Vec<_> = status.tenants.iter().map(|tenant| (tenant.label(), tenant.misses)).collect();
    let help =
        "Blocks that missed, by cause. All but not_loaded and unanswered are estimates from a sample of the keys.";
    let causes = |sampled: &Misses, got: &Outcomes| {
        sampled.by_cause().into_iter().chain([("not_loaded", got.failed_blocks), ("unanswered", got.unanswered_blocks)])
    };
    let of_all = causes(&status.misses, &status.outcomes).map(|(cause, blocks)| (labels(&[("cause", cause)]), blocks));
    out.family("kvkeep_cluster_misses_total", help, of_all);
    let by_tenant = status.tenants.iter().flat_map(|tenant| {
        let labelled = |(cause, blocks)| (labels(&[("tenant", &tenant.label()), ("cause", cause)]), blocks);
        causes(&tenant.misses, &tenant.outcomes).map(labelled)
    });
    out.family("kvkeep_tenant_misses_total", help, by_tenant);

    let mut each = |name, help, value: fn(&Misses) -> u64| {
        out.one(&format!("kvkeep_cluster_{name}"), help, value(&status.misses));
        let by_tenant = tenants.iter().map(|(tenant, misses)| (labels(&[("tenant", tenant)]), value(misses)));
        out.family(&format!("kvkeep_tenant_{name}"), help, by_tenant);
    };
    each("avoidable_misses_total", "Misses that twice the disks would have made hits.", |misses| misses.avoidable);
    each("evicted_blocks_total", "Blocks evicted. An estimate from a sample of the keys.", |misses| misses.evictions);
    each("evicted_age_seconds_total", "How long those had gone unread, in all.", |misses| misses.unread_ms / 1000);
}

/// What each disk's drive and its node's link move and can move. A lent disk has no other metrics.
fn disk_loads(out: &mut Exposition, status: &ClusterStatus) {
    let mut gauges = Vec::new();
    for NamespaceStatus { id, host, address, load, .. } in status.namespaces.iter().filter(|disk| !disk.silent) {
        for (way, gauge) in [("send", load.send), ("receive", load.receive), ("read", load.read), ("write", load.write)]
        {
            let names = [("id", &*id.to_string()), ("host", host), ("address", address.as_str()), ("way", way)];
            gauges.push((labels(&names), gauge));
        }
    }
    let moved = gauges.iter().map(|(labels, gauge)| (labels.clone(), gauge.moved));
    out.family("kvkeep_namespace_moved_bytes_per_second", "What its link or drive has moved lately.", moved);
    let rates = gauges.into_iter().filter(|(_, gauge)| gauge.rate > 0).map(|(labels, gauge)| (labels, gauge.rate));
    out.family("kvkeep_namespace_most_bytes_per_second", "What it can move, once that has been measured.", rates);
}

/// It has no sum, since the master keeps only the buckets.
fn lookup_latency(out: &mut Exposition, totals: &Totals) {
    const NAME: &str = "kvkeep_cluster_lookup_seconds";
    let _ =
        writeln!(out.0, "# HELP {NAME} How long lookups waited at the master that answered.\n# TYPE {NAME} histogram");
    let mut count = 0;
    for (index, bucket) in totals.lookup_micros.iter().enumerate() {
        count += bucket;
        let last = index + 1 == totals.lookup_micros.len();
        let bound = if last { "+Inf".into() } else { ((2u64 << index) as f64 / 1e6).to_string() };
        let _ = writeln!(out.0, "{NAME}_bucket{{le=\"{bound}\"}} {count}");
    }
    let _ = writeln!(out.0, "{NAME}_count {count}");
}

fn describe_cluster(out: &mut Exposition, status: &ClusterStatus) {
    out.one("kvkeep_cluster_objects", "Objects stored.", status.objects);
    out.one(
        "kvkeep_cluster_objects_short_of_copies",
        "Objects that lack a copy they asked for.",
        status.short_of_copies,
    );
    out.one("kvkeep_cluster_used_bytes", "Bytes of disk that all copies take.", status.used);
    out.one(
        "kvkeep_cluster_extra_copies",
        "Copies that the masters made of objects that are read.",
        status.extra_copies,
    );
    out.one("kvkeep_cluster_extra_bytes", "Their part of the used bytes.", status.extra_bytes);
    out.one("kvkeep_cluster_extra_room_bytes", "The bytes that they may keep while puts evict.", status.extra_room);
    out.one("kvkeep_cluster_uncompressed_bytes", "The same copies' sizes before compression.", status.uncompressed);
    out.one("kvkeep_cluster_healthy", "1 if the cluster has no problem.", status.problems.is_empty().into());
    out.one("kvkeep_cluster_down", "1 if this primary's group can neither save nor load.", status.is_down.into());
    out.one("kvkeep_cluster_clients", "Clients that are connected.", status.client_count);
    let mut problems = BTreeMap::new();
    for problem in &status.problems {
        *problems.entry(labels(&[("kind", &problem.kind)])).or_default() += 1;
    }
    out.family("kvkeep_cluster_problems", "What `kvkeep status` lists as wrong, by kind.", problems);
    let masters = |role| status.masters.iter().filter(|master| master.role == role).count() as u64;
    let roles = [
        ("primary", masters(Role::Primary)),
        ("standby", masters(Role::Standby)),
        ("recovering", masters(Role::Recovering)),
        ("unreachable", masters(Role::Unreachable)),
    ];
    out.by("kvkeep_cluster_masters", "Masters by role.", "role", roles);
    let namespaces = |state| status.namespaces.iter().filter(|namespace| namespace.state == state).count() as u64;
    let states = [
        ("open", namespaces(NamespaceState::Open)),
        ("quarantined", namespaces(NamespaceState::Quarantined)),
        ("dormant", namespaces(NamespaceState::Dormant)),
    ];
    out.by("kvkeep_cluster_namespaces", "Namespaces by state.", "state", states);

    let mut each = |name, help, value: fn(&NamespaceStatus) -> u64| {
        // Not `namespace`, which Kubernetes' service discovery takes.
        let named = |disk: &NamespaceStatus| labels(&[("id", &disk.id.to_string()), ("host", &disk.host)]);
        let disks = status.namespaces.iter().filter(|disk| disk.is_expected());
        out.family(name, help, disks.map(|disk| (named(disk), value(disk))));
    };
    each("kvkeep_namespace_capacity_bytes", "Bytes that can hold bodies.", |disk| disk.capacity);
    each("kvkeep_namespace_used_bytes", "Bytes in use.", |disk| disk.used);
    each("kvkeep_namespace_written_bytes_per_day", "A mean over about a day.", |disk| disk.load.written_a_day);
    each("kvkeep_namespace_write_budget_bytes_per_day", "Its --write-budget, or 0.", |disk| {
        disk.write_budget.unwrap_or(0)
    });
    each("kvkeep_namespace_serving", "1 if open and heard from.", |disk| disk.is_serving().into());
    each("kvkeep_namespace_writable", "1 if its disk takes writes.", |disk| disk.writable.into());
    each("kvkeep_namespace_ahead", "1 if it has seen history that the masters lack.", |disk| disk.ahead.into());

    let mut each = |name, help, value: &dyn Fn(&TenantStatus) -> Option<u64>| {
        let sample = |tenant: &TenantStatus| Some((labels(&[("tenant", &tenant.label())]), value(tenant)?));
        out.family(name, help, status.tenants.iter().filter_map(sample));
    };
    each("kvkeep_tenant_used_bytes", "Bytes of disk that a tenant holds.", &|tenant| Some(tenant.used));
    each("kvkeep_tenant_uncompressed_bytes", "Their size before compression.", &|tenant| Some(tenant.uncompressed));
    each("kvkeep_tenant_pinned_bytes", "Those of its bytes that are pinned.", &|tenant| Some(tenant.pinned));
    each("kvkeep_tenant_kept_bytes", "Those of its pinned bytes that are kept.", &|tenant| Some(tenant.kept));
    each("kvkeep_tenant_keep_limit_bytes", "The most that it may pin and keep.", &|tenant| Some(tenant.keep_limit));
    each("kvkeep_tenant_quota_bytes", "This group's share of a tenant's quota.", &|tenant| tenant.quota);
    each("kvkeep_tenant_whole_quota_bytes", "Its quota over all groups.", &|tenant| tenant.quota_in_all());
    each("kvkeep_tenant_room_bytes", "The disks by which this group's share is due.", &|tenant| {
        tenant.quota_in_all().map(|_| crate::overview::room_for(tenant.id, status))
    });
}

#[test]
fn a_host_label_stays_text() {
    assert_eq!(labels(&[("host", "a\"} 1\nevil\\")]), r#"{host="a\"} 1\nevil\\"}"#);
}

#[test]
fn late_loads_and_an_outage_are_causes_of_their_own() {
    let outcomes = Outcomes { failed_blocks: 3, missed_blocks: 7, unanswered_blocks: 6, ..Outcomes::default() };
    let sampled = Misses { never_saved: 1, ..Misses::default() };
    let mut out = Exposition(String::new());
    misses(&mut out, &ClusterStatus { outcomes, misses: sampled, ..ClusterStatus::default() });
    for (cause, blocks) in [("never_saved", 1), ("not_loaded", 3), ("unanswered", 6)] {
        assert!(out.0.contains(&format!("kvkeep_cluster_misses_total{{cause=\"{cause}\"}} {blocks}\n")), "{}", out.0);
    }
}
