//! A replay's result, for a person or as JSON.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use anyhow::ensure;
use indicatif::{HumanBytes, HumanCount};
use kvkeep_cluster::usage::Cost;
use serde::Serialize;

use crate::{
    fault::Fault,
    gaps,
    links::{AllLinks, Links, Use},
    losses::Losses,
    score::{ByNeed, Part, Resumed, Second, Share, Times, Totals},
    servers::Servers,
    surge::SurgeReport,
    time_spent::TimeSpent,
};

const GAPS_SHOWN: usize = 5;

#[derive(Serialize)]
pub struct Report {
    pub block_size: String,
    pub capacity: u64,
    #[serde(flatten)]
    pub totals: Totals,
    pub lru_hit_bytes: u64,
    /// Against a fault-free LRU cache of the same size. It is above 1 where eviction here does better than that.
    pub on_time_share: Share,
    pub lost_bytes: Losses,
    pub gaps: Vec<gaps::Row>,
    pub time_spent: Option<TimeSpent>,
    /// Against all that kvkeep hit, on time or not, in the pass without the fault.
    pub on_time_share_of_own_hits: Option<Share>,
    pub without_fault: Option<Totals>,
    pub fault: Option<FaultReport>,
    /// In every pass, warm-up included.
    pub wrong_bytes: u64,
    pub overlaps: Option<usize>,
    pub servers: Option<Servers>,
    /// After the warm-up, with the making and checking of bodies among the clients' CPU time.
    pub cost: Cost,
    #[serde(flatten)]
    pub links: AllLinks,
    pub surge: Option<SurgeReport>,
    pub by_tenant: BTreeMap<String, Part>,
    /// With the LRU cache as the yardstick.
    pub by_second: Vec<Second>,
}

#[derive(Serialize)]
pub struct FaultReport {
    pub kind: Fault,
    pub at_seconds: f64,
    #[serde(flatten)]
    pub resumed: Resumed,
    /// The requests that were due just after the fault, when little that it hid has been saved again.
    pub first_second: Part,
    /// Those from the fault until its victims return, or the run ends.
    pub while_away: Part,
    pub after_return: Option<Part>,
    pub by_need: Option<ByNeed>,
    pub by_need_without_fault: Option<ByNeed>,
}

pub fn percent(ratio: Option<f64>) -> String {
    ratio.map_or("n/a".into(), |ratio| format!("{:.1}%", ratio * 100.0))
}

pub fn link_use(Use { mean, median, p90, busiest }: Use) -> String {
    let [mean, median, p90, busiest] = [mean, median, p90, busiest].map(|part| part * 100.0);
    format!("{mean:.0}% used, the busiest {busiest:.0}% (median {median:.0}%, p90 {p90:.0}%)")
}

fn after(milliseconds: Option<f64>) -> String {
    milliseconds.map_or("never".into(), |milliseconds| format!("after {milliseconds:.0} ms"))
}

impl Report {
    /// Fails if a promise was broken.
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(self.wrong_bytes == 0, "{} bytes were wrong", self.wrong_bytes);
        ensure!(self.overlaps.unwrap_or(0) == 0, "the cluster's records overlap");
        Ok(())
    }

    pub fn print(&self, json: bool) -> anyhow::Result<()> {
        let mut out = io::stdout().lock();
        if json {
            return Ok(writeln!(out, "{}", serde_json::to_string(self)?)?);
        }
        Ok(self.rows().iter().try_for_each(|(name, text)| writeln!(out, "{name:<15}{text}"))?)
    }

    fn rows(&self) -> Vec<(&'static str, String)> {
        let Totals { requests, seconds, load_p50_ms, load_p99_ms, load_max_ms, .. } = self.totals;
        let totals = &self.totals;
        let share = |share: &Share, yardstick: &str| {
            format!(
                "{} of what {yardstick}; {} in the worst second",
                percent(share.overall),
                percent(share.worst_second)
            )
        };
        let (requests, capacity) = (HumanCount(requests as u64), HumanBytes(self.capacity));
        let mut rows = vec![("requests", format!("{requests} in {seconds:.1} s, on {capacity} of disk"))];
        if let Some(FaultReport { kind, at_seconds, resumed, while_away, after_return, .. }) = &self.fault {
            let (get, put) = (after(resumed.first_get_ms), after(resumed.first_put_ms));
            rows.push(("fault", format!("{kind} at {at_seconds:.1} s; first good get {get}, first good put {put}")));
            rows.extend(after_return.iter().map(|later| {
                let [away, later] = [while_away, later].map(|part| percent(part.on_time_share));
                ("", format!("on-time share {away} while away, {later} after the return"))
            }));
        }
        let [saved, unavailable, declined, shed] =
            [totals.saved_blocks, totals.unavailable_blocks, totals.declined_blocks, totals.shed_blocks]
                .map(HumanCount);
        rows.extend([
            ("hit rate", format!("{} of {} blocks", percent(totals.hit_rate), HumanCount(totals.blocks))),
            ("saves", format!("{saved} blocks saved, {unavailable} unavailable, {declined} declined, {shed} shed")),
            ("throughput", format!("{:.2} GB/s loaded, {:.2} GB/s saved", totals.load_gb_per_s, totals.save_gb_per_s)),
            ("load time", format!("p50 {load_p50_ms:.1} ms, p99 {load_p99_ms:.1} ms, max {load_max_ms:.1} ms")),
            ("on-time share", share(&self.on_time_share, "a fault-free LRU would hit")),
        ]);
        rows.extend(self.on_time_share_of_own_hits.iter().map(|own| ("", share(own, "kvkeep hit without the fault"))));
        rows.push(("", format!("{} of the bytes that were found", percent(totals.found_on_time))));
        if totals.start_delay_p99_ms > 100.0 {
            let delay = totals.start_delay_p99_ms;
            rows.push((
                "late starts",
                format!("p99 {delay:.0} ms, waiting for the replay's own --memory, --workers or cores"),
            ));
        }
        rows.extend(self.tenant_row());
        rows.extend(self.surge.iter().flat_map(surge_rows));
        if totals.local_bytes + totals.peer_bytes > 0 {
            let [local, peers] = [totals.local_bytes, totals.peer_bytes]
                .map(|bytes| percent(Some(bytes as f64 / totals.hit_bytes as f64)));
            rows.push(("loaded from", format!("{local} the local cache, {peers} other workers, the rest nodes")));
        }
        let of_lru = |bytes: u64| 100.0 * bytes as f64 / self.lru_hit_bytes as f64;
        let lost = self.lost_bytes.named().into_iter().filter(|(_, bytes)| *bytes > 0 && self.lru_hit_bytes > 0);
        let lost: Vec<_> = lost.map(|(cause, bytes)| format!("{:.2}% {cause}", of_lru(bytes))).collect();
        rows.extend((!lost.is_empty()).then(|| ("lost of LRU's", lost.join(", "))));
        rows.extend(self.gaps.iter().take(GAPS_SHOWN).map(|gaps::Row { when, why, block, bytes, .. }| {
            ("cut short", format!("{:.2}% {when}, as {why}, at a block {block}", of_lru(*bytes)))
        }));
        rows.extend(self.time_spent.iter().flat_map(TimeSpent::rows));
        if let Some(ByNeed { needed_it, others }) = self.fault.as_ref().and_then(|fault| fault.by_need.as_ref()) {
            for (name, times) in [("needed it", needed_it), ("did not", others)] {
                rows.extend(times.iter().map(|Times { requests, p99_ms, max_ms, .. }| {
                    (name, format!("{requests} requests after the fault: p99 {p99_ms:.1} ms, max {max_ms:.1} ms"))
                }));
            }
        }
        rows.extend(self.cost.network.map(|network| {
            let [down, up] =
                [network.bytes_to_workers, network.bytes_to_nodes].map(|bytes| bytes as f64 / 1e9 / seconds);
            ("links", format!("{down:.2} GB/s to the workers, {up:.2} GB/s to the nodes"))
        }));
        for (name, links) in [("nodes' links", self.links.node_links), ("workers' links", self.links.worker_links)] {
            rows.extend(links.map(|Links { sending, receiving }| {
                (name, format!("sending {}; receiving {}", link_use(sending), link_use(receiving)))
            }));
        }
        let [clients, servers, harness] =
            [self.cost.client_cpu_seconds, self.cost.server_cpu_seconds, totals.harness_cpu_seconds]
                .map(|cpu| cpu / seconds);
        let cores = format!("{:.1}, of which {harness:.1} made and checked bodies", clients + servers);
        rows.extend(self.cost.network.map(|_| ("cores", cores)));
        rows.extend(self.overlaps.map(|overlaps| ("overlaps", overlaps.to_string())));
        rows.push(("wrong bytes", format!("{} in {} checked", self.wrong_bytes, HumanBytes(totals.hit_bytes))));
        rows
    }

    fn tenant_row(&self) -> Option<(&'static str, String)> {
        let shares = self.by_tenant.iter().filter_map(|(name, part)| Some((name, part.found_on_time?)));
        let (name, share) = shares.min_by(|first, second| first.1.total_cmp(&second.1))?;
        let (count, share) = (self.by_tenant.len(), percent(Some(share)));
        (count > 1).then(|| ("tenants", format!("{count}; the worst, {name}, had {share} of its found bytes on time")))
    }
}

fn surge_rows(surge: &SurgeReport) -> [(&'static str, String); 2] {
    let SurgeReport { factor, seconds, .. } = surge;
    let [before, during, after] = [&surge.before, &surge.during, &surge.after].map(|part| part.on_time_gb_per_s);
    let again = surge.on_time_again_seconds.map(|seconds| format!("on time again {seconds} s after it"));
    [
        ("surge", format!("{factor} times for {seconds:.0} s; {}", again.unwrap_or("never on time again".into()))),
        ("", format!("{before:.2} GB/s on time before, {during:.2} during, {after:.2} after")),
    ]
}
