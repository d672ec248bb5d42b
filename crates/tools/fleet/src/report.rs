//! The figures of one run, in the order that they were measured.

use std::io::{self, Write};

use serde_json::{Map, Value};

use crate::{Kind, Tally, tally::Keys};

const KINDS: [(Kind, &str); 3] = [(Kind::Lookup, "lookup"), (Kind::Get, "get"), (Kind::Put, "put")];

/// Prints each figure as it comes: on standard output, or on standard error when that is kept for the JSON line.
pub struct Report {
    json: bool,
    figures: Map<String, Value>,
}

impl Report {
    pub fn new(json: bool) -> Self {
        Self { json, figures: Map::new() }
    }

    pub fn say(&self, line: &str) -> io::Result<()> {
        if self.json { writeln!(io::stderr(), "{line}") } else { writeln!(io::stdout(), "{line}") }
    }

    pub fn set(&mut self, key: &str, value: impl Into<Value>) -> io::Result<()> {
        let value = value.into();
        self.say(&format!("  {key:<44}{value}"))?;
        self.figures.insert(key.to_owned(), value);
        Ok(())
    }

    pub fn measured(&mut self, key: &str, value: f64) -> io::Result<()> {
        if value >= 1000.0 { self.set(key, value.round() as u64) } else { self.set(key, (value * 1e3).round() / 1e3) }
    }

    /// For the JSON alone.
    pub fn attach(&mut self, key: &str, value: Value) {
        self.figures.insert(key.to_owned(), value);
    }

    /// The figures of each kind of request in the tally, under names that begin with `name`.
    pub fn traffic(&mut self, name: &str, tally: &Tally) -> io::Result<()> {
        for (kind, label) in KINDS {
            let (outcomes, key) = (tally.of(kind), |figure: &str| format!("{name}{label}_{figure}"));
            if outcomes.seconds.is_empty() {
                continue;
            }
            let total = outcomes.total();
            self.measured(&key("keys_per_s"), tally.rate(kind))?;
            self.set(&key("failed_keys"), total.failed)?;
            for (figure, quantile) in [("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1.0)] {
                self.measured(&key(figure), outcomes.took_ms(quantile))?;
            }
            if kind == Kind::Get {
                self.measured(&key("on_time_share"), total.on_time_share())?;
                self.measured(&key("on_time_share_of_stored"), total.on_time_share_of_stored())?;
                let whole_seconds = outcomes.seconds.iter().take(tally.elapsed_s.max(1.0) as usize);
                let shares = whole_seconds.map(|second| (second.on_time_share() * 1e3).round() / 1e3);
                self.measured(&key("worst_second"), shares.clone().fold(1.0, f64::min))?;
                self.set(&key("on_time_share_by_second"), Vec::from_iter(shares))?;
            }
        }
        Ok(())
    }

    /// The figures of each step of load. Keys count in the step in which they were due.
    pub fn steps(&mut self, tally: &Tally) -> io::Result<()> {
        let steps = (tally.elapsed_s as usize).checked_div(tally.step_s).unwrap_or(0);
        for step in 0..steps {
            let key = |figure: &str| format!("step_{}_{figure}", step + 1);
            let seconds = |kind| tally.of(kind).seconds.iter().copied().skip(step * tally.step_s).take(tally.step_s);
            let gets = seconds(Kind::Get).fold(Keys::default(), Keys::plus);
            let puts = seconds(Kind::Put).fold(Keys::default(), Keys::plus);
            self.measured(&key("on_time_gets_per_s"), gets.on_time as f64 / tally.step_s as f64)?;
            self.measured(&key("puts_per_s"), puts.done() as f64 / tally.step_s as f64)?;
            self.measured(&key("on_time_share"), gets.on_time_share())?;
            let all = (gets.done() + gets.missed + gets.failed).max(1) as f64;
            for (fate, keys) in [("late", gets.late), ("missed", gets.missed), ("failed", gets.failed)] {
                self.measured(&key(&format!("{fate}_share")), keys as f64 / all)?;
            }
            self.measured(&key("put_on_time_share"), puts.on_time_share())?;
            self.measured(&key("worst_second"), seconds(Kind::Get).map(Keys::on_time_share).fold(1.0, f64::min))?;
            for (kind, label) in KINDS {
                let Some(latencies) = tally.of(kind).micros_by_step.get(&step) else { continue };
                self.measured(&key(&format!("{label}_p50_ms")), latencies.quantile_ms(0.5))?;
                self.measured(&key(&format!("{label}_p99_ms")), latencies.quantile_ms(0.99))?;
                self.measured(&key(&format!("{label}_max_ms")), latencies.quantile_ms(1.0))?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        if self.json { writeln!(io::stdout(), "{}", Value::Object(self.figures)) } else { Ok(()) }
    }
}
