//! Plays requests as an inference worker would: load the longest cached prefix, compute the rest, save it.
//!
//! Invariant: the schedule never waits for the cluster. A request is due when the traffic says, whatever came before.

use std::{
    num::NonZeroU64,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::ensure;
use indicatif::{ProgressBar, ProgressStyle};
use kvkeep::{Origin, Status};
use kvkeep_cluster::{Bodies, Driver, Value, interrupted, side_by_side};
use kvkeep_traffic::Request;
use rustix::time::{ClockId, clock_gettime};

use crate::{Args, buffers::Pool, clients::Clients, score::Outcome, store::Store, tenants};

/// Lets the workers' threads start before the first request is due.
const LEAD_IN: Duration = Duration::from_millis(200);
/// Few beside the sessions in progress, so that a session's turn seldom overtakes the one before.
const PREFILL_WORKERS: usize = 8;

pub struct Replay<'a> {
    args: &'a Args,
    clients: &'a Clients,
    pool: Pool<'a>,
    bodies: &'a Bodies,
    /// Part of every key, so that nothing which an earlier run left can hit.
    run: u64,
    saving_bytes: AtomicUsize,
    /// None during the prefill, which has no clock.
    recompute_rate: Option<NonZeroU64>,
    pub driver: Driver,
}

impl<'a> Replay<'a> {
    pub fn new(args: &'a Args, clients: &'a Clients, pool: Pool<'a>, bodies: &'a Bodies) -> Self {
        Self {
            args,
            clients,
            pool,
            bodies,
            run: rand::random(),
            saving_bytes: AtomicUsize::new(0),
            recompute_rate: None,
            driver: Driver::default(),
        }
    }

    /// Serves the requests back to back.
    pub fn prefill(&self, requests: &[Request], label: &str) -> anyhow::Result<Vec<Outcome>> {
        let (outcomes, ()) = self.play(requests, PREFILL_WORKERS, label, || Ok(()))?;
        // As if all of it had been over by the time that the replay starts.
        let never = Duration::ZERO;
        let past =
            |outcome| Outcome { load_began: never, load_ended: never, save_began: never, save_ended: never, ..outcome };
        Ok(outcomes.into_iter().map(past).collect())
    }

    /// Starts the clock again.
    pub fn wind(&mut self) {
        self.driver = Driver::starting_at(Instant::now() + LEAD_IN);
        self.recompute_rate = NonZeroU64::new(self.args.on_time_rate).filter(|_| !self.args.no_recompute_rate);
    }

    /// One outcome for each request, in order, and the result of what this thread did meanwhile.
    pub fn play<T>(
        &self,
        requests: &[Request],
        workers: usize,
        label: &str,
        meanwhile: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(Vec<Outcome>, T)> {
        let progress = ProgressBar::new(requests.len() as u64).with_prefix(label.to_owned());
        progress.set_style(ProgressStyle::with_template("{prefix} {wide_bar} {pos}/{len} requests")?);
        let schedule = requests.iter().enumerate().map(|(index, request)| (request.at, (index, request)));
        let serve = |_: &mut usize, _, (index, request): (usize, &Request)| {
            let turn = if self.args.affinity { request.session as usize } else { index };
            let client = self.clients.pick(tenants::name_of(self.args, request), turn);
            self.serve(request, client).inspect(|_| progress.inc(1))
        };
        let results = side_by_side(|| self.driver.play(0..workers, schedule, serve), meanwhile);
        progress.finish_and_clear();
        ensure!(!interrupted(), "interrupted");
        results
    }

    fn serve(&self, request: &Request, store: &dyn Store) -> anyhow::Result<Outcome> {
        let key = |block: u64| (u128::from(self.run) << 64 | u128::from(block)).to_be_bytes();
        let keys: Vec<_> = request.block_names().map(key).collect();
        // Tenants that use one key have different bodies under it.
        let values = || request.blocks.iter().map(|&block| Value::new(&key(block), 0));
        let sizes: Vec<_> = self.args.block_size.sizes_of(request).collect();
        let mut harness_cpu = Duration::ZERO;
        let mut loan = counting_cpu(&mut harness_cpu, || self.pool.take(&sizes));
        let mut buffers = loan.buffers();
        let mut outcome = Outcome {
            due: request.at,
            load_began: self.driver.now(),
            blocks: keys.len() as u64,
            bytes: sizes.iter().sum::<usize>() as u64,
            ..Outcome::default()
        };

        let loaded = store.load(&keys, &mut buffers, self.recompute_rate)?;
        let hits = loaded.hits;
        outcome.load_ended = loaded.ended.saturating_duration_since(self.driver.start());
        (outcome.cut_short, outcome.needed_victim) = (loaded.cut_short, loaded.needed_victim);
        outcome.found_bytes = sizes[..loaded.found].iter().sum::<usize>() as u64;
        (outcome.waits, outcome.gap) = (loaded.waits, loaded.gap);
        outcome.hit_blocks = hits as u64;
        outcome.hit_bytes = sizes[..hits].iter().sum::<usize>() as u64;
        let checks = values().zip(&buffers[..hits]).map(|(value, buffer)| self.bodies.wrong_bytes(value, buffer));
        outcome.wrong_bytes = counting_cpu(&mut harness_cpu, || checks.sum());
        for (origin, &size) in loaded.origins.iter().zip(&sizes[..hits]) {
            match origin {
                Origin::Local => outcome.local_bytes += size as u64,
                Origin::Peer => outcome.peer_bytes += size as u64,
                _ => {}
            }
        }
        outcome.time_for_hits = Duration::from_secs_f64(outcome.hit_bytes as f64 / self.args.on_time_rate as f64);
        // A prompt that moves to another group is saved from where that group's part of it ends.
        let first = loaded.held.map_or(hits, |held| held.min(hits));
        loan.give_back(first);

        let mut buffers = loan.buffers();
        let unsaved: usize = sizes[first..].iter().sum();
        let already_saving = self.saving_bytes.fetch_add(unsaved, Relaxed);
        if already_saving > 0 && already_saving + unsaved > self.pool.limit() / 2 {
            outcome.shed_blocks = buffers.len() as u64;
        } else if unsaved > 0 {
            let missed = values().skip(hits).zip(&mut buffers[hits - first..]);
            counting_cpu(&mut harness_cpu, || missed.for_each(|(value, buffer)| self.bodies.fill(value, buffer)));
            self.driver.sleep_until(outcome.load_ended + self.args.time_to_compute(sizes[hits..].iter().sum()));
            outcome.save_began = self.driver.now();
            let statuses = store.save(loaded.target, &keys, &buffers)?;
            outcome.save_ended = self.driver.now();
            for (status, &size) in statuses.into_iter().zip(&sizes[first..]) {
                let saved = u64::from(status == Status::Saved);
                outcome.saved_blocks += saved;
                outcome.saved_bytes += saved * size as u64;
                outcome.unavailable_blocks += u64::from(status == Status::Unavailable);
                outcome.declined_blocks += u64::from(status == Status::Declined);
            }
        }
        self.saving_bytes.fetch_sub(unsaved, Relaxed);
        Ok(Outcome { harness_cpu, ..outcome })
    }
}

/// Adds the CPU time that this thread spends on `work` to `total`.
fn counting_cpu<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let so_far = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative");
    let before = so_far();
    let result = work();
    *total += so_far().saturating_sub(before);
    result
}
