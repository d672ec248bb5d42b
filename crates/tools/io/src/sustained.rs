//! Gets for a fixed time. Spells begin on the wall clock, so that runs on many machines load one cluster together.
//!
//! Unlike in a round, the clock keeps running while bytes are checked: a pause here would lighten the load on the others.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use kvkeep_units::{parse_duration, parse_size};

/// Between spells, for what is left of one to drain.
const REST: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "From many machines at once")]
pub struct Sustained {
    /// In place of rounds, get for this long at each of --rates.
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", conflicts_with = "rounds")]
    pub sustain: Option<Duration>,
    /// Bytes a second over all clients, or 0 for as fast as they can. A batch's latency counts from when it was due.
    #[arg(long, value_delimiter = ',', value_parser = parse_size, default_value = "0", requires = "sustain")]
    pub rates: Vec<u64>,
    /// When to begin, in seconds since 1970. Leave time to store the working set [default: once it is stored]
    #[arg(long, value_name = "SECONDS", requires = "sustain")]
    start_at: Option<u32>,
}

#[derive(Clone, Copy)]
pub struct Spell {
    pub start: Instant,
    pub length: Duration,
    /// Bytes a second. Zero is no limit.
    pub rate: u64,
}

impl Sustained {
    /// One spell for each rate, in turn, with no end.
    pub fn spells(&self, length: Duration) -> anyhow::Result<impl Iterator<Item = Spell>> {
        ensure!(!length.is_zero(), "--sustain must be more than 0");
        let mut start = Instant::now();
        if let Some(seconds) = self.start_at {
            let at = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into());
            start += at
                .duration_since(SystemTime::now())
                .ok()
                .context("--start-at passed before the working set was stored")?;
        }
        let rates = self.rates.clone().into_iter().cycle();
        Ok(rates.zip(0..).map(move |(rate, number)| Spell { start: start + (length + REST) * number, length, rate }))
    }
}
