//! The figures of one run, in the order that they were measured.

use std::io::{self, Write};

use serde_json::{Map, Value};

use crate::{Kind, Tally};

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
        for (kind, label) in [(Kind::Lookup, "lookup"), (Kind::Get, "get"), (Kind::Put, "put")] {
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
                self.set(&key("on_time_share_by_second"), Vec::from_iter(shares))?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        if self.json { writeln!(io::stdout(), "{}", Value::Object(self.figures)) } else { Ok(()) }
    }
}
