//! What processes use, as Linux reports it.

use std::fs;

use anyhow::{Context, Result};

use crate::{Cluster, Counters, Network, Process};

#[derive(Clone, Copy, Debug, Default)]
pub struct Resources {
    pub resident_bytes: u64,
    /// The most that it has had resident since it started.
    pub peak_bytes: u64,
    pub threads: u64,
    pub descriptors: u64,
}

impl Resources {
    pub fn of(process: &Process) -> Result<Self> {
        Self::of_pid(running(process)?)
    }

    pub fn of_pid(pid: u32) -> Result<Self> {
        let status = read(pid, "status")?;
        Ok(Self {
            threads: field(&status, "Threads:")?,
            resident_bytes: field(&status, "VmRSS:")? << 10,
            peak_bytes: field(&status, "VmHWM:")? << 10,
            descriptors: fs::read_dir(format!("/proc/{pid}/fd"))?.count() as u64,
        })
    }
}

/// What this process's clients and a cluster's servers have used.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Cost {
    pub client_cpu_seconds: f64,
    pub server_cpu_seconds: f64,
    /// The masters' part of that.
    pub master_cpu_seconds: f64,
    pub network: Option<Counters>,
}

impl Cost {
    pub fn so_far(cluster: Option<&Cluster>) -> Result<Self> {
        let servers = cluster.into_iter().flat_map(|cluster| cluster.masters.iter().chain(&cluster.nodes));
        let masters = cluster.into_iter().flat_map(|cluster| &cluster.masters);
        let network = cluster.and_then(|cluster| cluster.network.as_ref());
        Ok(Self {
            client_cpu_seconds: cpu_seconds(&[std::process::id()])?,
            server_cpu_seconds: cpu_seconds(&Vec::from_iter(servers.filter_map(Process::pid)))?,
            master_cpu_seconds: cpu_seconds(&Vec::from_iter(masters.filter_map(Process::pid)))?,
            network: network.map(Network::counters).transpose()?,
        })
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            client_cpu_seconds: self.client_cpu_seconds - earlier.client_cpu_seconds,
            // A process that was killed takes its time with it.
            server_cpu_seconds: (self.server_cpu_seconds - earlier.server_cpu_seconds).max(0.0),
            master_cpu_seconds: (self.master_cpu_seconds - earlier.master_cpu_seconds).max(0.0),
            network: self.network.zip(earlier.network).map(|(now, earlier)| now.since(earlier)),
        }
    }
}

/// What it has read from block devices, so nothing on tmpfs.
pub fn device_read_bytes(process: &Process) -> Result<u64> {
    field(&read(running(process)?, "io")?, "read_bytes:")
}

/// User and system time of these processes so far, threads that have ended included.
pub fn cpu_seconds(pids: &[u32]) -> Result<f64> {
    let mut ticks = 0;
    for &pid in pids {
        let stat = read(pid, "stat")?;
        let (_name, fields) = stat.rsplit_once(") ").context("unexpected /proc format")?;
        ticks += fields.split(' ').skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    }
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

pub fn load_average() -> Result<f64> {
    Ok(fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or_default().parse()?)
}

fn running(process: &Process) -> Result<u32> {
    process.pid().with_context(|| format!("{} is not running", process.name))
}

fn read(pid: u32, file: &str) -> Result<String> {
    fs::read_to_string(format!("/proc/{pid}/{file}"))
        .with_context(|| format!("cannot read the {file} of process {pid}"))
}

fn field(text: &str, label: &str) -> Result<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok());
    value.with_context(|| format!("the kernel gave no {label}"))
}
