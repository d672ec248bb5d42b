//! `kvkeep chaos crowd`: small requests at a steady rate, so that faults meet the masters' busy paths.
//!
//! Invariant: a key's size and bytes follow from its name, so every answer is judged as it comes and none is recorded.

use std::{
    collections::HashMap,
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kvkeep::{Answer, Client, Completion, Config, Operation, PutOptions, Queue, Status};
use kvkeep_cluster::{Value, catch_interrupts, interrupted};
use kvkeep_net::ConnectArgs;
use kvkeep_units::parse_duration;
use serde::Serialize;

use crate::history::{Micros, now};

const TIMEOUT: Duration = Duration::from_secs(2);
/// Lookups name these keys, which are saved at the start, and as many that never are.
const STORED: u64 = 512;
const KEYS_PER_PUT: u64 = 16;
/// Calls of one kind in flight. Those that fall due beyond it are skipped.
const WINDOW: usize = 1024;
const LEAST_GAP: Duration = Duration::from_millis(50);
const MOST_GAPS: usize = 10_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// Holds the keys that are looked up: 512 small objects of two copies each, which must not be evicted.
    #[arg(long, value_name = "NAME", default_value = "acme")]
    tenant: String,
    /// Takes the puts, each of 16 new keys. Give it a quota, so that they evict only each other.
    #[arg(long, value_name = "NAME", default_value = "crowd")]
    put_tenant: String,
    /// Lookups a second. One in 16 is of 32 keys, and the rest are of one.
    #[arg(long, value_name = "RATE", default_value_t = 20_000)]
    lookups: u32,
    /// Puts a second.
    #[arg(long, value_name = "RATE", default_value_t = 50)]
    puts: u32,
    /// Gets a second.
    #[arg(long, value_name = "RATE", default_value_t = 200)]
    gets: u32,
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Lookup,
    Put,
    Get,
}

#[derive(Default, Serialize)]
struct Tally {
    /// Calls with a definite answer for every key.
    answered: u64,
    unavailable: u64,
    skipped: u64,
    /// When each spell with no such call ended, and its length in milliseconds.
    gaps: Vec<(Micros, u64)>,
    #[serde(skip)]
    last_answered: Duration,
    #[serde(skip)]
    in_flight: usize,
    #[serde(skip)]
    due: u64,
}

#[derive(Default, Serialize)]
pub struct Report {
    lookups: Tally,
    puts: Tally,
    gets: Tally,
    /// Hits of the wrong size or bytes, or of a key that was never put.
    wrong: u64,
    /// Misses of a stored key.
    lost: u64,
}

struct Keys(u64);

impl Keys {
    fn names(&self, numbers: &[u64]) -> Vec<String> {
        numbers.iter().map(|&number| self.name(number)).collect()
    }

    fn name(&self, number: u64) -> String {
        format!("crowd-{}-{number}", self.0)
    }

    /// Each stored key has its own, so that an answer to another lookup shows.
    fn size(number: u64) -> usize {
        (64 + number % STORED) as usize
    }

    fn value(&self, number: u64) -> Value {
        Value::new(self.name(number).as_bytes(), 0)
    }

    fn put(&self, numbers: &[u64]) -> Operation<'static> {
        let bodies = numbers.iter().map(|&number| self.value(number).to_vec(Self::size(number)));
        Operation::put_many(&self.names(numbers), bodies)
    }

    /// The call with this serial number, and the keys that it names.
    fn call(&self, kind: Kind, serial: u64) -> (Operation<'static>, Vec<u64>) {
        let numbers: Vec<_> = match kind {
            Kind::Lookup if serial.is_multiple_of(16) => (0..32).map(|_| rand::random_range(0..2 * STORED)).collect(),
            Kind::Lookup => vec![rand::random_range(0..2 * STORED)],
            Kind::Put => (0..KEYS_PER_PUT).map(|index| 2 * STORED + serial * KEYS_PER_PUT + index).collect(),
            Kind::Get => vec![rand::random_range(0..STORED)],
        };
        let operation = match kind {
            Kind::Lookup => Operation::exists(&self.names(&numbers)),
            Kind::Put => self.put(&numbers),
            Kind::Get => Operation::get_many_into(&self.names(&numbers), [vec![0; Self::size(numbers[0])]]),
        };
        (operation, numbers)
    }
}

pub fn run(args: &Args) -> Result<Report> {
    catch_interrupts()?;
    let masters = args.connect.masters()?;
    let connect = |tenant| {
        let credentials = args.connect.security.credentials.clone();
        Client::new(Config { timeout: TIMEOUT, credentials, ..Config::from_list(masters.clone().into(), tenant) })
    };
    let (reader, writer, keys) = (connect(&args.tenant)?, connect(&args.put_tenant)?, Keys(rand::random()));
    let stored = Vec::from_iter(0..STORED);
    let careful = reader.with_timeout(10 * TIMEOUT).with_options(PutOptions { copies: 2, ..PutOptions::default() });
    let refused = careful.run(keys.put(&stored))?.answers?.into_iter().find(|answer| answer.status != Status::Saved);
    ensure!(refused.is_none(), "the keys to look up could not be saved with two copies: {refused:?}");

    // Each client numbers its own tickets, so each needs its own queue.
    let (reads, writes, began) = (Queue::new()?, Queue::new()?, Instant::now());
    let (mut report, mut calls) = (Report::default(), HashMap::new());
    loop {
        let go_on = began.elapsed() < args.duration && !interrupted();
        if !go_on && calls.is_empty() {
            reader.remove_many(&keys.names(&stored))?;
            return Ok(report);
        }
        let rates = [(Kind::Lookup, args.lookups), (Kind::Put, args.puts), (Kind::Get, args.gets)];
        for (kind, rate) in rates.into_iter().filter(|_| go_on) {
            let (tally, due) = (report.tally(kind), (began.elapsed().as_secs_f64() * f64::from(rate)) as u64);
            let end = due.min(tally.due + (WINDOW - tally.in_flight) as u64);
            for serial in tally.due..end {
                let (operation, numbers) = keys.call(kind, serial);
                let is_put = kind == Kind::Put;
                let ticket = if is_put { writes.submit(&writer, operation) } else { reads.submit(&reader, operation) };
                calls.insert((is_put, ticket?), (kind, numbers));
                tally.in_flight += 1;
            }
            (tally.due, tally.skipped) = (due, tally.skipped + due - end);
        }
        for (is_put, queue, wait) in [(false, &reads, Duration::from_millis(1)), (true, &writes, Duration::ZERO)] {
            for completion in queue.poll(wait) {
                let (kind, numbers) = calls.remove(&(is_put, completion.ticket)).expect("each call completes once");
                report.take(began.elapsed(), kind, &keys, &numbers, completion)?;
            }
        }
    }
}

impl Report {
    fn tally(&mut self, kind: Kind) -> &mut Tally {
        match kind {
            Kind::Lookup => &mut self.lookups,
            Kind::Put => &mut self.puts,
            Kind::Get => &mut self.gets,
        }
    }

    fn take(&mut self, at: Duration, kind: Kind, keys: &Keys, numbers: &[u64], completion: Completion) -> Result<()> {
        let answers = completion.answers?;
        for (index, (&number, answer)) in numbers.iter().zip(&answers).enumerate() {
            let body = completion.buffers.get(index).filter(|_| kind == Kind::Get);
            self.judge(keys, number, answer, body.map(Vec::as_slice));
        }
        let tally = self.tally(kind);
        tally.in_flight -= 1;
        if answers.iter().any(|answer| answer.status == Status::Unavailable) {
            tally.unavailable += 1;
            return Ok(());
        }
        tally.answered += 1;
        let gap = at - std::mem::replace(&mut tally.last_answered, at);
        if gap >= LEAST_GAP && tally.gaps.len() < MOST_GAPS {
            tally.gaps.push((now(), gap.as_millis() as u64));
        }
        Ok(())
    }

    fn judge(&mut self, keys: &Keys, number: u64, answer: &Answer, body: Option<&[u8]>) {
        let is_right = || {
            number < STORED
                && *answer == Answer::hit(Keys::size(number) as u64)
                && body.is_none_or(|body| keys.value(number).matches(body))
        };
        self.wrong += u64::from(answer.is_hit() && !is_right());
        self.lost += u64::from(answer.status == Status::Miss && number < STORED);
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.wrong + self.lost == 0, "{} answers were wrong, and {} missed a saved key", self.wrong, self.lost);
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, tally) in [("lookups", &self.lookups), ("puts", &self.puts), ("gets", &self.gets)] {
            let Tally { answered, unavailable, skipped, gaps, .. } = tally;
            write!(f, "{answered} {name} ({unavailable} more unavailable, {skipped} skipped)")?;
            gaps.iter().map(|(_, ms)| ms).max().map_or(Ok(()), |ms| write!(f, ", and none for {ms} ms"))?;
            writeln!(f)?;
        }
        writeln!(f, "{} wrong answers, {} misses of a saved key", self.wrong, self.lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_bad_answer_is_counted() {
        let (keys, hit) = (Keys(1), |number| Answer::hit(Keys::size(number) as u64));
        let body = |number| keys.value(number).to_vec(Keys::size(3));
        let cases = [
            (3, hit(3), Some(body(3)), (0, 0)),
            (3, Status::Unavailable.into(), None, (0, 0)),
            (STORED, Status::Miss.into(), None, (0, 0)),
            (3, hit(3), Some(body(4)), (1, 0)),
            (3, hit(4), None, (1, 0)),
            (STORED, hit(STORED), None, (1, 0)),
            (3, Status::Miss.into(), None, (0, 1)),
        ];
        for (number, answer, body, expected) in cases {
            let mut report = Report::default();
            report.judge(&keys, number, &answer, body.as_deref());
            assert_eq!((report.wrong, report.lost), expected, "{number}: {answer:?}");
            assert_eq!(report.check().is_ok(), expected == (0, 0));
        }
    }
}
