//! The results, as a table or as JSON. A GB is 10^9 bytes.

use std::{collections::BTreeMap, time::Duration};

use kvkeep::Answer;
use kvkeep_cluster::{Counters, percentile, usage::Cost};
use serde::Serialize;

use crate::limits::{Limits, TCP_STREAMS};

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    /// The puts that store the working set, on blocks never written before.
    Fill,
    Put,
    Get,
}

#[derive(Default)]
pub struct Round {
    pub seconds: f64,
    /// Of the puts and gets that succeeded.
    pub bytes: u64,
    pub latencies: Vec<Duration>,
    pub cost: Cost,
    pub failures: Vec<Answer>,
    pub wrong_bytes: u64,
}

#[derive(Serialize)]
pub struct Report {
    pub limits: Option<Limits>,
    pub rows: Vec<Row>,
    pub load_average: f64,
}

#[derive(Serialize)]
pub struct Row {
    operation: Operation,
    size: usize,
    clients: usize,
    /// The median round.
    gb_per_second: f64,
    slowest_round: f64,
    fastest_round: f64,
    /// Of one batch.
    p50_ms: f64,
    p99_ms: f64,
    client_cpu_seconds_per_gb: f64,
    server_cpu_seconds_per_gb: f64,
    /// If deployed: what crossed the links, both ways and with headers, for each byte of a body.
    wire_bytes_per_byte: Option<f64>,
    /// If deployed: by the clients, after the first round.
    connections_opened: Option<u64>,
    /// How often each answer other than a hit or a save came.
    failures: BTreeMap<String, u64>,
    wrong_bytes: u64,
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

impl Row {
    pub fn of(operation: Operation, size: usize, clients: usize, rounds: Vec<Round>) -> Self {
        let rates = sorted(rounds.iter().map(|round| round.bytes as f64 / 1e9 / round.seconds));
        let latencies = sorted(rounds.iter().flat_map(|round| &round.latencies).map(|one| one.as_secs_f64() * 1e3));
        let mut failures = BTreeMap::new();
        for answer in rounds.iter().flat_map(|round| &round.failures) {
            let why = answer.cause.map_or(format!("{:?}", answer.status), |cause| cause.to_string());
            *failures.entry(why).or_default() += 1;
        }
        let gigabytes = rounds.iter().map(|round| round.bytes).sum::<u64>() as f64 / 1e9;
        let network = |rounds: &[Round]| rounds.iter().filter_map(|round| round.cost.network).reduce(Counters::plus);
        Self {
            wire_bytes_per_byte: network(&rounds)
                .map(|all| (all.bytes_to_workers + all.bytes_to_nodes) as f64 / 1e9 / gigabytes),
            connections_opened: network(&rounds[1..]).map(|all| all.connections_opened),
            operation,
            size,
            clients,
            gb_per_second: percentile(&rates, 50),
            slowest_round: percentile(&rates, 0),
            fastest_round: percentile(&rates, 100),
            p50_ms: percentile(&latencies, 50),
            p99_ms: percentile(&latencies, 99),
            client_cpu_seconds_per_gb: rounds.iter().map(|round| round.cost.client_cpu_seconds).sum::<f64>()
                / gigabytes,
            server_cpu_seconds_per_gb: rounds.iter().map(|round| round.cost.server_cpu_seconds).sum::<f64>()
                / gigabytes,
            failures,
            wrong_bytes: rounds.iter().map(|round| round.wrong_bytes).sum(),
        }
    }

    pub fn line(&self, limits: Option<&Limits>) -> String {
        let Self { clients, gb_per_second, slowest_round, fastest_round, p50_ms, p99_ms, .. } = self;
        let (name, limit) = match self.operation {
            Operation::Fill => ("fill", limits.map(|limits| limits.disk_write.min(limits.tcp))),
            Operation::Put => ("put", limits.map(|limits| limits.disk_write.min(limits.tcp))),
            Operation::Get => ("get", limits.map(|limits| limits.disk_read.min(limits.tcp))),
        };
        let share = limit.map_or("-".into(), |limit| format!("{:.0}%", 100.0 * gb_per_second / limit));
        let units = [(1 << 20, "MiB"), (1 << 10, "KiB")];
        let (unit, unit_name) = units.into_iter().find(|(unit, _)| self.size.is_multiple_of(*unit)).unwrap_or((1, "B"));
        let size = format!("{} {unit_name}", self.size / unit);
        let range = format!("{slowest_round:.2} to {fastest_round:.2}");
        let failures: String = self.failures.iter().map(|(why, count)| format!("\n  {count} failed: {why}")).collect();
        let cpu = format!("{:.2} + {:.2}", self.client_cpu_seconds_per_gb, self.server_cpu_seconds_per_gb);
        let wire = self.wire_bytes_per_byte.map_or("-".into(), |ratio| format!("{ratio:.3}"));
        format!(
            "{name:<4} {size:>9} {clients:>7} {gb_per_second:>6.2} {range:>15} {share:>8} {p50_ms:>8.1} {p99_ms:>8.1} {cpu:>13} {wire:>6}{failures}"
        )
    }
}

impl Report {
    pub fn heading(&self) -> String {
        let limits = self.limits.as_ref().map_or(String::new(), |limits| {
            let Limits { tcp_one_stream, tcp, tcp_cpu_seconds_per_gb: cpu, disk_read, disk_write } = limits;
            format!(
                "Raw TCP:  {tcp_one_stream:.2} GB/s on 1 stream, {tcp:.2} on {TCP_STREAMS}, at {cpu:.2} CPU s/GB\n\
                 Raw disk: {disk_read:.2} GB/s read, {disk_write:.2} written\n\n"
            )
        });
        limits + "          size clients   GB/s          rounds of limit   p50 ms   p99 ms      CPU s/GB   wire\n"
    }

    pub fn footing(&self) -> String {
        format!(
            "\nThe limit is the lower of TCP's and the disk's. Latency is per batch. CPU is clients + servers.\n\
             Wire is the bytes on the links for each byte of a body.\n\
             {} wrong bytes, {} failed, load average {:.1}",
            self.wrong_bytes(),
            self.failed(),
            self.load_average
        )
    }

    pub fn wrong_bytes(&self) -> u64 {
        self.rows.iter().map(|row| row.wrong_bytes).sum()
    }

    pub fn failed(&self) -> u64 {
        self.rows.iter().flat_map(|row| row.failures.values()).sum()
    }
}
