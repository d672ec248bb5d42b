//! Makes the recorder's text follow Prometheus's conventions: each metric has help, and times are in seconds.

use std::fmt::Write;

/// The recorder's counters are whole numbers, so time is counted in this unit.
const MICROSECONDS: &str = "_microseconds_total";

/// By name, less `kvkeep_`.
const HELP: &[(&str, &str)] = &[
    ("build_info", "1, labelled with the program's version."),
    ("consensus_bad_messages_total", "Messages from other masters that were refused."),
    ("consensus_elections_total", "Elections that this master began."),
    ("consensus_snapshots_failed_total", "Snapshots that could not be written."),
    ("consensus_snapshots_taken_total", "Snapshots written."),
    ("log_dropped_lines_total", "Log lines dropped because standard error was not being read."),
    ("master_busy_ratio", "How busy the busiest thread was in the last second, or all the CPUs if they were busier."),
    ("master_busy_seconds_total", "Time that the core thread worked."),
    ("master_connections", "Open connections."),
    ("master_log_write_seconds", "How long a write to the log took."),
    ("master_long_pauses_total", "Times that the core thread was held up."),
    ("master_promotions_total", "Times that this master became the primary."),
    ("master_rebuild_seconds", "How long a disk took from quarantine to open."),
    ("master_refused_connections_total", "Connections turned away at the limit."),
    ("master_relayed_requests_total", "Requests that reached this master through a standby."),
    ("master_repeated_heartbeats_total", "Heartbeats repeated for a core thread that was held up."),
    ("master_cross_rack_bytes_total", "Bytes that loads, saves and copies have moved between racks."),
    ("master_shed_requests_total", "Requests turned away under load."),
    ("net_credential_expiry_timestamp_seconds", "When this process's certificate expires."),
    ("net_cluster_file_reload_failures_total", "Readings of the cluster file that failed, and changed nothing."),
    ("net_credential_reload_failures_total", "Replaced credentials that could not be loaded."),
    ("net_rejected_total", "Handshakes refused, by reason."),
    ("net_slow_peers_total", "Peers dropped for being too slow."),
    ("node_cache_bytes", "Memory that the RAM cache holds."),
    ("node_cache_hits_total", "Chunks served from the RAM cache."),
    ("node_cache_misses_total", "Chunks read from a disk."),
    ("node_checksum_failures_total", "Chunks that failed their checksum."),
    ("node_connections", "Open data connections."),
    ("node_copies_total", "Copies fetched from other nodes."),
    ("node_damaged_index_slots_total", "Index slots found damaged at the start."),
    ("node_disk_errors_total", "Reads, writes and syncs that failed."),
    ("node_disk_failing", "1 if the disk's writes fail or it does not answer."),
    ("node_disk_open", "1 if the primary has opened the disk."),
    ("node_fenced_writes_total", "Writes refused for a stale or forged grant."),
    ("node_objects", "Copies on the disk."),
    ("node_read_bytes_total", "Bytes of bodies sent."),
    ("node_read_seconds", "From a read's request to its last byte."),
    ("node_referrals_total", "Reads that were answered with the addresses of peers."),
    ("node_refusals_total", "Reads and writes refused, by reason."),
    ("node_transfers", "Reads and writes under way."),
    ("node_write_seconds", "From a write's request until it is durable."),
    ("node_written_bytes_total", "Bytes of bodies received."),
];

pub(crate) fn conventional(recorded: &str) -> String {
    let mut text = String::new();
    for line in recorded.lines() {
        let in_seconds = |text: &str| text.replacen(MICROSECONDS, "_seconds_total", 1);
        if let Some(family) = line.strip_prefix("# TYPE ").map(in_seconds) {
            let name = family.split(' ').next().unwrap_or_default();
            let short = name.trim_start_matches("kvkeep_");
            let help = HELP.iter().find(|(known, _)| *known == short);
            let help = help.map_or_else(|| short.replace('_', " "), |(_, help)| help.to_string());
            let _ = writeln!(text, "# HELP {name} {help}\n# TYPE {family}");
        } else if let Some((series, value)) = line.rsplit_once(' ').filter(|_| is_in_microseconds(line)) {
            let _ = writeln!(text, "{} {}", in_seconds(series), value.parse().unwrap_or(f64::NAN) / 1e6);
        } else {
            let _ = writeln!(text, "{line}");
        }
    }
    text
}

fn is_in_microseconds(sample: &str) -> bool {
    sample.split(['{', ' ']).next().is_some_and(|name| name.ends_with(MICROSECONDS))
}

#[test]
fn microseconds_become_seconds() {
    let recorded = "# TYPE kvkeep_master_busy_microseconds_total counter\nkvkeep_master_busy_microseconds_total 2500\n";
    let expected = "# HELP kvkeep_master_busy_seconds_total Time that the core thread worked.\n\
        # TYPE kvkeep_master_busy_seconds_total counter\nkvkeep_master_busy_seconds_total 0.0025\n";
    assert_eq!(conventional(recorded), expected);
}
