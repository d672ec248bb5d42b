//! Traces in the Mooncake format: a JSON object a line, with `hash_ids` and a `timestamp`, or a `session_id` and a `delay`.
//! A line may also give its `tenant`, and the size of its blocks as `block_bytes`.
//!
//! Invariant: a trace is read whole or refused, with the number of its first bad line.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use flate2::bufread::MultiGzDecoder;
use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use serde::Deserialize;
use serde_json::value::RawValue;
use twox_hash::XxHash3_64;

use crate::{
    Request,
    schedule::{Turn, schedule},
    tenant_salt,
};

/// Room for a chain of 700,000 blocks. It stops a file that is not a trace from filling memory.
const MAX_LINE_BYTES: u64 = 16 << 20;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read the trace {name}: {cause}")]
    Unreadable { name: String, cause: io::Error },
    #[error("{name}, line {line}: {problem}")]
    BadLine { name: String, line: usize, problem: String },
    #[error("the trace {name} has no requests")]
    Empty { name: String },
    #[error(
        "the unit of the timestamps in {name} is in doubt: as milliseconds, its {requests} requests would take {span:.3?}. \
         Name it with --time-unit s, ms, us or ns"
    )]
    UnitInDoubt { name: String, requests: usize, span: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum TimeUnit {
    #[value(name = "s", aliases = ["sec", "seconds"])]
    Seconds,
    #[value(name = "ms", alias = "milliseconds")]
    Milliseconds,
    #[value(name = "us", aliases = ["µs", "microseconds"])]
    Microseconds,
    #[value(name = "ns", alias = "nanoseconds")]
    Nanoseconds,
}

impl TimeUnit {
    fn per_second(self) -> f64 {
        1000f64.powi(self as i32)
    }

    /// The unit in which these count from 1970 to a recent date. Otherwise milliseconds, if that gives a usual pace.
    fn infer(stamps: &[f64]) -> Option<Self> {
        const YEARS_2015_TO_2050: std::ops::Range<f64> = 1.42e9..2.53e9;
        let units = [Self::Seconds, Self::Milliseconds, Self::Microseconds, Self::Nanoseconds];
        let dated = units.into_iter().find(|unit| YEARS_2015_TO_2050.contains(&(stamps[0] / unit.per_second())));
        let mean_gap = span(stamps) / (stamps.len() - 1).max(1) as f64;
        // Seconds are usually written with fractions, and milliseconds without.
        let least_gap = if stamps.iter().all(|stamp| stamp.fract() == 0.0) { 1.0 } else { 100.0 };
        dated.or((mean_gap == 0.0 || (least_gap..60_000.0).contains(&mean_gap)).then_some(Self::Milliseconds))
    }
}

fn span(stamps: &[f64]) -> f64 {
    stamps.iter().copied().fold(0.0, f64::max) - earliest(stamps)
}

fn earliest(stamps: &[f64]) -> f64 {
    stamps.iter().copied().reduce(f64::min).unwrap_or(0.0)
}

#[derive(Deserialize)]
#[serde(expecting = r#"an object such as {"timestamp": 0, "hash_ids": [1, 2]}"#)]
struct Line<'a> {
    #[serde(borrow)]
    timestamp: Option<&'a RawValue>,
    #[serde(borrow)]
    hash_ids: Vec<&'a RawValue>,
    #[serde(borrow)]
    session_id: Option<&'a RawValue>,
    #[serde(borrow, alias = "delay_ms")]
    delay: Option<&'a RawValue>,
    #[serde(borrow)]
    tenant: Option<&'a RawValue>,
    #[serde(borrow)]
    block_bytes: Option<&'a RawValue>,
}

struct Parsed {
    line: usize,
    stamp: Option<f64>,
    session: Option<u64>,
    delay: Duration,
    blocks: Vec<u64>,
    tenant: Option<Arc<str>>,
    block_bytes: Option<u32>,
}

/// Without a `unit`, the timestamps must show theirs. The file may be gzipped.
pub fn read_trace(path: &Path, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    let name = path.display().to_string();
    parse_trace(&name, open(path)?, unit)
}

/// For a caller that needs only the order of the requests. The unit then matters only if there are delays to add.
pub fn read_trace_order(path: &Path, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    let name = path.display().to_string();
    let lines = parse_lines(&name, open(path)?, unit)?;
    let has_delays = lines.iter().any(|line| !line.delay.is_zero());
    into_requests(&name, lines, if has_delays { unit } else { Some(TimeUnit::Nanoseconds) })
}

fn open(path: &Path) -> Result<Box<dyn BufRead>, TraceError> {
    let unreadable = |cause| TraceError::Unreadable { name: path.display().to_string(), cause };
    let mut file = BufReader::new(File::open(path).map_err(unreadable)?);
    let is_gzipped = file.fill_buf().map_err(unreadable)?.starts_with(GZIP_MAGIC);
    Ok(if is_gzipped { Box::new(BufReader::new(MultiGzDecoder::new(file))) } else { Box::new(file) })
}

/// The requests in the order in which they are due.
pub fn parse_trace(name: &str, input: impl BufRead, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    into_requests(name, parse_lines(name, input, unit)?, unit)
}

fn parse_lines(name: &str, mut input: impl BufRead, unit: Option<TimeUnit>) -> Result<Vec<Parsed>, TraceError> {
    let mut lines = Vec::new();
    let mut bytes = Vec::new();
    for line in 1.. {
        bytes.clear();
        match input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut bytes) {
            Ok(0) => break,
            Ok(_) => {}
            Err(cause) => return Err(TraceError::Unreadable { name: name.into(), cause }),
        }
        let bad_line = |problem| TraceError::BadLine { name: name.into(), line, problem };
        lines.extend(parse_line(line, &bytes, unit).map_err(bad_line)?);
    }
    if lines.is_empty() {
        return Err(TraceError::Empty { name: name.into() });
    }
    Ok(lines)
}

fn into_requests(name: &str, lines: Vec<Parsed>, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    let stamps: Vec<_> = lines.iter().filter_map(|line| line.stamp).collect();
    let unit = unit.or_else(|| if stamps.is_empty() { Some(TimeUnit::Milliseconds) } else { TimeUnit::infer(&stamps) });
    let unit = unit.ok_or_else(|| {
        let span = Duration::try_from_secs_f64(span(&stamps) / 1000.0).unwrap_or(Duration::MAX);
        TraceError::UnitInDoubt { name: name.into(), requests: lines.len(), span }
    })?;
    // A file that lists one session or tenant after another need not begin with the earliest.
    let has_sessions = lines.iter().any(|line| line.session.is_some() || line.tenant.is_some());
    let start = if has_sessions { earliest(&stamps) } else { stamps.first().copied().unwrap_or(0.0) };
    let turn = |Parsed { line, stamp, session, delay, blocks, tenant, block_bytes }| {
        let since_start = |stamp: f64| Duration::try_from_secs_f64((stamp - start).max(0.0) / unit.per_second());
        let too_late =
            |_| TraceError::BadLine { name: name.into(), line, problem: "the timestamp is too large".into() };
        Ok(Turn {
            stamp: stamp.map(since_start).transpose().map_err(too_late)?,
            session,
            delay,
            blocks,
            tenant,
            block_bytes,
        })
    };
    lines.into_iter().map(turn).collect::<Result<_, _>>().map(schedule)
}

/// `None` for a blank line.
fn parse_line(number: usize, bytes: &[u8], unit: Option<TimeUnit>) -> Result<Option<Parsed>, String> {
    if bytes.len() as u64 > MAX_LINE_BYTES {
        return Err(format!("longer than {} MiB", MAX_LINE_BYTES >> 20));
    }
    if bytes.starts_with(&[0xff, 0xfe]) || bytes.starts_with(&[0xfe, 0xff]) {
        return Err("this is UTF-16: save the trace as UTF-8".into());
    }
    // Any line may have a mark, as traces get concatenated.
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_end();
    if text.is_empty() {
        return Ok(None);
    }
    let line: Line = serde_json::from_slice(text).map_err(|error| {
        // The parser saw one line, so its own line number would mislead.
        error.to_string().replace(" at line 1 column ", " at column ")
    })?;
    let tenant = line.tenant.map(parse_tenant).transpose()?;
    let block_bytes = line.block_bytes.map(parse_block_bytes).transpose()?;
    // An id names another block under another tenant, or at another size, which is another model's.
    let salt =
        tenant_salt(tenant.as_deref()) ^ block_bytes.map_or(0, |size| XxHash3_64::oneshot_with_seed(size.into(), &[]));
    let block = |id| parse_id("block", id).map(|id| id ^ salt);
    Ok(Some(Parsed {
        line: number,
        stamp: line.timestamp.map(|stamp| parse_stamp(stamp, unit)).transpose()?,
        session: line.session_id.map(|id| parse_id("session", id)).transpose()?,
        delay: line.delay.map(parse_delay).transpose()?.unwrap_or_default(),
        blocks: line.hash_ids.into_iter().map(block).collect::<Result<_, _>>()?,
        tenant,
        block_bytes,
    }))
}

fn parse_tenant(value: &RawValue) -> Result<Arc<str>, String> {
    let name = scalar(value).filter(|name| !name.is_empty());
    name.map(Arc::from).ok_or_else(|| format!("the tenant {:.40} is neither a number nor a name", value.get()))
}

fn parse_block_bytes(value: &RawValue) -> Result<u32, String> {
    let is_size = |bytes: &f64| bytes.fract() == 0.0 && (1.0..=MAX_OBJECT_BYTES as f64).contains(bytes);
    let bytes = scalar(value).and_then(|text| text.parse().ok()).filter(is_size).map(|bytes| bytes as u32);
    bytes.ok_or_else(|| {
        format!("block_bytes is {:.40}, and not a whole number from 1 to {MAX_OBJECT_BYTES}", value.get())
    })
}

fn parse_delay(value: &RawValue) -> Result<Duration, String> {
    let milliseconds = scalar(value).and_then(|text| text.parse::<f64>().ok());
    milliseconds
        .and_then(|milliseconds| Duration::try_from_secs_f64(milliseconds / 1000.0).ok())
        .ok_or_else(|| format!("the delay {:.40} is not a number of milliseconds from 0 up", value.get()))
}

/// A number as it was written, or a string's contents.
fn scalar(value: &RawValue) -> Option<String> {
    match value.get().as_bytes()[0] {
        b'"' => serde_json::from_str::<String>(value.get()).ok().map(|text| text.trim().into()),
        b'-' | b'0'..=b'9' => Some(value.get().into()),
        _ => None,
    }
}

/// A date is counted from 1970, in `unit` or else in seconds.
fn parse_stamp(value: &RawValue, unit: Option<TimeUnit>) -> Result<f64, String> {
    let date = |text: &str| {
        let since =
            humantime::parse_rfc3339_weak(text.trim_end_matches("+00:00")).ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some(since.as_secs_f64() * unit.map_or(1.0, TimeUnit::per_second))
    };
    let stamp = scalar(value).and_then(|text| text.parse().ok().or_else(|| date(&text)));
    stamp.filter(|stamp: &f64| stamp.is_finite() && *stamp >= 0.0).ok_or_else(|| {
        format!(
            "the timestamp {:.40} is neither a number from 0 up nor a UTC date such as 2025-01-31T12:00:00Z",
            value.get()
        )
    })
}

/// `7`, `7.0` and `"7"` are one id. Any other text, or a number beyond 64 bits, stands for its hash.
fn parse_id(kind: &str, value: &RawValue) -> Result<u64, String> {
    const EXACT_IN_A_FLOAT: f64 = (1u64 << 53) as f64;
    let refuse = |why| format!("the {kind} id {:.40} {why}", value.get());
    let mut text =
        scalar(value).filter(|text| !text.is_empty()).ok_or_else(|| refuse("is neither a number nor text"))?;
    // Hexadecimal text such as "12e4" is no float.
    let is_float = text.contains('.') || !value.get().starts_with('"') && text.contains(['e', 'E']);
    match text.parse::<f64>().ok().filter(|_| is_float) {
        Some(id) if id.fract() != 0.0 => return Err(refuse("is not whole")),
        Some(id) if id.abs() >= EXACT_IN_A_FLOAT => return Err(refuse("has lost digits: write large ids as text")),
        Some(id) => text = (id as i64).to_string(),
        None => {}
    }
    Ok(text.parse().unwrap_or_else(|_| XxHash3_64::oneshot(text.as_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = r#"{"timestamp": 500, "input_length": 9, "hash_ids": [0, 1]}"#;
    const SECOND: &str = r#"{"timestamp": 1500, "hash_ids": [0, 2]}"#;

    fn parse(text: &str) -> Result<Vec<Request>, String> {
        parse_trace("t", text.as_bytes(), None).map_err(|error| error.to_string())
    }

    #[test]
    fn a_trace_saved_on_windows_reads_the_same() {
        let clean = parse(&format!("{FIRST}\n{SECOND}\n")).unwrap();
        assert_eq!(
            clean[1],
            Request { at: Duration::from_secs(1), blocks: vec![0, 2], session: 2, ..Request::default() }
        );
        assert_eq!(parse(&format!("\u{feff}{FIRST}\r\n\r\n \t\r\n{SECOND}")).unwrap(), clean);
    }

    fn stamped(stamps: &[&str]) -> String {
        stamps.iter().map(|stamp| format!(r#"{{"timestamp": {stamp}, "hash_ids": [1]}}"#) + "\n").collect()
    }

    #[test]
    fn ids_and_times_may_be_text_or_floats() {
        let published = r#"{"timestamp": "1500.0", "hash_ids": ["0", 2.0]}"#;
        assert_eq!(parse(&format!("{FIRST}\n{published}")), parse(&format!("{FIRST}\n{SECOND}")));
        let ids = r#"{"hash_ids": ["ab", "12e4", 120000, -5, 18446744073709551616, 18446744073709551617, "ab", "-5"]}"#;
        let blocks = parse(ids).unwrap().remove(0).blocks;
        assert_eq!(blocks[6..], [blocks[0], blocks[3]]);
        assert_eq!(blocks.iter().collect::<std::collections::BTreeSet<_>>().len(), 6);
    }

    #[test]
    fn an_id_is_another_block_under_another_tenant_or_size() {
        let lines = [r#""a", "block_bytes": 9"#, r#""a", "block_bytes": "9""#, r#"7, "block_bytes": 9"#, r#""a""#]
            .map(|rest| format!(r#"{{"hash_ids": [1], "tenant": {rest}}}"#));
        let [first, same, other_tenant, other_size] = lines.map(|line| parse(&line).unwrap().remove(0));
        assert_eq!((first.tenant.as_deref(), first.block_bytes, &first), (Some("a"), Some(9), &same));
        assert!(first.blocks != other_tenant.blocks && first.block_names().eq(other_tenant.block_names()));
        assert!(first.blocks != other_size.blocks && first.block_names().ne(other_size.block_names()));
    }

    #[test]
    fn a_time_since_1970_shows_its_unit() {
        for stamps in [
            ["1700000000", "1700000002"],
            ["1700000000000", "1700000002000"],
            ["1700000000000000000", "1700000002000000000"],
            [r#""2023-11-16 18:15:46""#, r#""2023-11-16T18:15:48Z""#],
        ] {
            assert_eq!(parse(&stamped(&stamps)).unwrap()[1].at, Duration::from_secs(2), "{stamps:?}");
        }
    }

    #[test]
    fn a_unit_in_doubt_is_asked_for() {
        for (stamps, unit) in [
            (["0", "0", "0", "2"], TimeUnit::Seconds),
            (["0.5", "1", "1.5", "2.5"], TimeUnit::Seconds),
            (["0", "0", "0", "2000000000"], TimeUnit::Nanoseconds),
        ] {
            let text = stamped(&stamps);
            assert!(parse(&text).unwrap_err().contains("--time-unit"));
            assert_eq!(parse_trace("t", text.as_bytes(), Some(unit)).unwrap()[3].at, Duration::from_secs(2));
        }
    }

    #[test]
    fn a_bad_line_is_named_counting_blank_ones() {
        for bad in [
            "{",
            "7",
            "{}",
            r#"{"hash_ids": [null]}"#,
            r#"{"hash_ids": [1.5]}"#,
            r#"{"hash_ids": [1e19]}"#,
            r#"{"timestamp": -1, "hash_ids": []}"#,
            r#"{"delay": -1, "hash_ids": []}"#,
            r#"{"delay": "soon", "hash_ids": []}"#,
            r#"{"session_id": [], "hash_ids": []}"#,
            r#"{"tenant": "", "hash_ids": []}"#,
            r#"{"block_bytes": 0, "hash_ids": []}"#,
            r#"{"block_bytes": 2e9, "hash_ids": []}"#,
        ] {
            let error = parse(&format!("{FIRST}\n\n{bad}\n{SECOND}")).unwrap_err();
            assert!(error.starts_with("t, line 3: ") && !error.contains("line 1"), "{error}");
        }
    }

    #[test]
    fn files_that_are_no_trace_are_refused() {
        assert_eq!(parse("\r\n").unwrap_err(), "the trace t has no requests");
        let endless = parse_trace("t", BufReader::new(io::repeat(b'x')), None).unwrap_err();
        assert_eq!(endless.to_string(), "t, line 1: longer than 16 MiB");
    }

    /// Each request's time in milliseconds, and its only block.
    fn played(lines: &[&str]) -> Vec<(u128, u64)> {
        let requests = parse(&lines.join("\n")).unwrap();
        requests.iter().map(|request| (request.at.as_millis(), request.blocks[0])).collect()
    }

    #[test]
    fn a_turn_follows_the_last_of_its_own_session() {
        let lines = [
            r#"{"session_id": "a", "timestamp": 1500, "hash_ids": [1]}"#,
            r#"{"session_id": "a", "delay": 2000.0, "hash_ids": [2]}"#,
            r#"{"session_id": 7, "timestamp": 1000, "delay": null, "hash_ids": [3]}"#,
            r#"{"session_id": "7", "delay_ms": 1000, "hash_ids": [4]}"#,
            r#"{"session_id": "a", "delay": 250, "hash_ids": [5]}"#,
            r#"{"timestamp": 3000, "hash_ids": [6]}"#,
        ];
        assert_eq!(played(&lines), [(0, 3), (500, 1), (1000, 4), (2000, 6), (2500, 2), (2750, 5)]);
    }

    #[test]
    fn sessions_without_times_take_turns() {
        let lines = [("a", 1), ("a", 2), ("a", 3), ("b", 4), ("b", 5)]
            .map(|(session, block)| format!(r#"{{"session_id": "{session}", "hash_ids": [{block}]}}"#));
        assert_eq!(played(&lines.each_ref().map(String::as_str)), [(0, 1), (0, 4), (0, 2), (0, 5), (0, 3)]);
    }

    #[test]
    fn time_never_runs_backwards() {
        let requests = parse(&format!("{FIRST}\n{SECOND}\n{FIRST}")).unwrap();
        assert_eq!(requests[2].at, requests[1].at);
    }
}
