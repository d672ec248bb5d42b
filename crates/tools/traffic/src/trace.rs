//! Traces in the Mooncake format: a JSON object a line, with `hash_ids` and a `timestamp`, or a `session_id` and a `delay`.
//! A line may also give its `tenant`, and the size of its blocks as `block_bytes` or `block_tokens`.
//!
//! Invariant: a trace is read whole or refused, with the number of its first bad line.

mod line;

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    time::Duration,
};

use flate2::bufread::MultiGzDecoder;

use self::line::{MAX_LINE_BYTES, Parsed, parse_line};
use crate::{
    Request,
    schedule::{Turn, schedule},
};

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read the trace {name}: {cause}")]
    Unreadable { name: String, cause: io::Error },
    #[error("{name}, line {line}: {problem}")]
    BadLine { name: String, line: usize, problem: String },
    #[error("the trace {name} has no requests")]
    Empty { name: String },
    #[error("{name} does not say when its requests came: give each line a `timestamp`")]
    Untimed { name: String },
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

/// Without a `unit`, the timestamps must show theirs. The file may be gzipped.
pub fn read_trace(path: &Path, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    let name = path.display().to_string();
    parse_trace(&name, open(path)?, unit)
}

/// A trace, with all that is needed to tell whether it has been understood.
pub struct Trace {
    pub requests: Vec<Request>,
    /// With this, only the order of the requests is known.
    pub why_untimed: Option<TraceError>,
    /// The tokens in a block, if the lines agree on it.
    pub block_tokens: Option<u32>,
    pub was_out_of_order: bool,
    /// Lines with neither a time nor a session, in a trace that has times. Each is due with the line before it.
    pub unstamped_lines: usize,
}

/// For a caller that can do with only the order of the requests. The unit must then be known only if there are delays to add.
pub fn examine_trace(path: &Path, unit: Option<TimeUnit>) -> Result<Trace, TraceError> {
    let name = path.display().to_string();
    let lines = parse_lines(&name, open(path)?, unit)?;
    let stamps = Vec::from_iter(lines.iter().filter_map(|line| line.stamp));
    let has_delays = lines.iter().any(|line| !line.delay.is_zero());
    let (unit, why_untimed) = match find_unit(&name, &lines, unit) {
        Err(doubt @ TraceError::UnitInDoubt { .. }) if !has_delays => (TimeUnit::Seconds, Some(doubt)),
        unit => (unit?, (span(&stamps) == 0.0 && !has_delays).then(|| TraceError::Untimed { name: name.clone() })),
    };
    let alone = || lines.iter().filter(|line| line.session.is_none());
    Ok(Trace {
        why_untimed,
        block_tokens: find_block_tokens(&lines),
        was_out_of_order: !alone().filter_map(|line| line.stamp).is_sorted(),
        unstamped_lines: alone()
            .filter(|line| !stamps.is_empty() && line.stamp.is_none() && line.delay.is_zero())
            .count(),
        requests: into_requests(&name, lines, unit)?,
    })
}

/// As the lines state it. Or else the one power of two that cuts nearly every prompt into its number of blocks.
fn find_block_tokens(lines: &[Parsed]) -> Option<u32> {
    if let Some(stated) = lines.iter().find_map(|line| line.block_tokens) {
        return lines.iter().all(|line| line.block_tokens == Some(stated)).then_some(stated);
    }
    let fits = |tokens: &u32| {
        let is_cut_so = |line: &&Parsed| {
            line.prompt_tokens
                .is_some_and(|prompt| (prompt / f64::from(*tokens) - line.blocks.len() as f64).abs() <= 1.0)
        };
        lines.iter().filter(is_cut_so).count() * 20 >= lines.len() * 19
    };
    let mut fitting = (0..=20).map(|power| 1 << power).filter(fits);
    fitting.next().filter(|_| fitting.next().is_none())
}

fn open(path: &Path) -> Result<Box<dyn BufRead>, TraceError> {
    let unreadable = |cause| TraceError::Unreadable { name: path.display().to_string(), cause };
    let mut file = BufReader::new(File::open(path).map_err(unreadable)?);
    let is_gzipped = file.fill_buf().map_err(unreadable)?.starts_with(GZIP_MAGIC);
    Ok(if is_gzipped { Box::new(BufReader::new(MultiGzDecoder::new(file))) } else { Box::new(file) })
}

/// The requests in the order in which they are due.
pub fn parse_trace(name: &str, input: impl BufRead, unit: Option<TimeUnit>) -> Result<Vec<Request>, TraceError> {
    let lines = parse_lines(name, input, unit)?;
    let unit = find_unit(name, &lines, unit)?;
    into_requests(name, lines, unit)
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

/// The unit that is given, or that the time's field is named for, or that the times show.
fn find_unit(name: &str, lines: &[Parsed], given: Option<TimeUnit>) -> Result<TimeUnit, TraceError> {
    let stated = given.or_else(|| lines.iter().find_map(|line| line.named_unit));
    if let Some(other) = lines.iter().find(|line| line.named_unit.is_some() && line.named_unit != stated) {
        let problem = "its time has another unit than an earlier line or --time-unit".into();
        return Err(TraceError::BadLine { name: name.into(), line: other.line, problem });
    }
    let stamps: Vec<_> = lines.iter().filter_map(|line| line.stamp).collect();
    let unit =
        stated.or_else(|| if stamps.is_empty() { Some(TimeUnit::Milliseconds) } else { TimeUnit::infer(&stamps) });
    unit.ok_or_else(|| {
        let span = Duration::try_from_secs_f64(span(&stamps) / 1000.0).unwrap_or(Duration::MAX);
        TraceError::UnitInDoubt { name: name.into(), requests: lines.len(), span }
    })
}

fn into_requests(name: &str, lines: Vec<Parsed>, unit: TimeUnit) -> Result<Vec<Request>, TraceError> {
    let start = earliest(&Vec::from_iter(lines.iter().filter_map(|line| line.stamp)));
    let turn = |Parsed { line, stamp, session, delay, blocks, tenant, block_bytes, .. }| {
        let since_start = |stamp: f64| Duration::try_from_secs_f64((stamp - start) / unit.per_second());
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
    fn traces_that_were_joined_read_as_if_sorted() {
        assert_eq!(
            parse(&[SECOND, FIRST, SECOND, FIRST].join("\n")),
            parse(&[FIRST, FIRST, SECOND, SECOND].join("\n"))
        );
        let lines = [
            r#"{"session_id": 1, "timestamp": 900, "hash_ids": [2]}"#,
            r#"{"session_id": 1, "timestamp": 0, "hash_ids": [1]}"#,
        ];
        assert_eq!(played(&lines), [(0, 1), (900, 2)]);
    }

    #[test]
    fn a_fields_name_may_give_its_unit() {
        let lines = [r#"{"timestamp_s": 0, "block_ids": [1]}"#, r#"{"timestamp_s": 2, "block_ids": [2]}"#];
        assert_eq!(played(&lines), [(0, 1), (2000, 2)]);
        assert!(parse(&lines.join("\n").replacen("_s", "_ms", 1)).unwrap_err().starts_with("t, line 2: "));
    }
}
