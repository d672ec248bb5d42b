//! The process's one metrics recorder.

use std::sync::OnceLock;

use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};

const SECONDS: [f64; 18] =
    [5e-5, 1e-4, 2.5e-4, 5e-4, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 60.0];

/// Call it first, since a handle that was cached earlier counts nothing. Histograms grow until a
/// [`WebServer`](crate::WebServer) folds them, so only a process that starts one may call it.
pub fn record_metrics() {
    handle();
}

/// For a command that serves no page: with `--log counters=debug`, logs the counters when it is dropped.
pub struct CounterLog(Option<&'static PrometheusHandle>);

impl CounterLog {
    pub fn start() -> Self {
        Self(tracing::enabled!(target: "counters", tracing::Level::DEBUG).then(handle))
    }
}

impl Drop for CounterLog {
    fn drop(&mut self) {
        let page = self.0.map(PrometheusHandle::render).unwrap_or_default();
        for line in page.lines().filter(|line| !line.starts_with('#') && line.contains("_total")) {
            tracing::debug!(target: "counters", "{line}");
        }
    }
}

pub(crate) fn handle() -> &'static PrometheusHandle {
    static HANDLE: OnceLock<PrometheusHandle> = OnceLock::new();
    HANDLE.get_or_init(|| {
        let builder = PrometheusBuilder::new().set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS);
        let recorder = builder.expect("there are buckets").build_recorder();
        let handle = recorder.handle();
        metrics::set_global_recorder(recorder).expect("nothing else in the command records metrics");
        metrics::gauge!("kvkeep_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
        handle
    })
}

/// A counter's name, and the label that splits it with each of its values.
type Rare = (&'static str, &'static str, &'static [&'static str]);

const RARE_ANYWHERE: &[Rare] = &[
    ("kvkeep_log_dropped_lines_total", "", &[]),
    ("kvkeep_net_cluster_file_reload_failures_total", "", &[]),
    ("kvkeep_net_credential_reload_failures_total", "", &[]),
    ("kvkeep_net_rejected_total", "reason", &["not_kvkeep", "version", "cluster", "credential", "wrong_peer", "full"]),
];
pub(crate) const RARE_ON_MASTERS: &[Rare] = &[
    ("kvkeep_consensus_snapshots_failed_total", "", &[]),
    ("kvkeep_master_cross_rack_bytes_total", "by", &["load", "save", "copy"]),
    ("kvkeep_master_promotions_total", "", &[]),
    ("kvkeep_master_refused_connections_total", "", &[]),
    ("kvkeep_master_relayed_requests_total", "", &[]),
    ("kvkeep_master_repeated_heartbeats_total", "", &[]),
    ("kvkeep_master_shed_requests_total", "", &[]),
];
pub(crate) const RARE_ON_NODES: &[Rare] = &[
    ("kvkeep_node_checksum_failures_total", "on", &["read", "write"]),
    ("kvkeep_node_disk_errors_total", "on", &["read", "write", "sync"]),
    ("kvkeep_node_fenced_writes_total", "by", &["tenant", "extent", "epoch", "expired", "mount", "seal", "purged"]),
    ("kvkeep_node_referrals_total", "", &[]),
    ("kvkeep_node_refusals_total", "", &[]),
];

/// Prometheus sees no increase in a series that is born at 1, so an alert would miss the first event.
pub(crate) fn start_at_zero(counters: &[Rare]) {
    record_metrics();
    for &(name, label, values) in counters.iter().chain(RARE_ANYWHERE) {
        if values.is_empty() {
            metrics::counter!(name).increment(0);
        }
        values.iter().for_each(|&value| metrics::counter!(name, label => value).increment(0));
    }
}
