//! Traces in the Mooncake format: a JSON object a line, with `timestamp` in milliseconds and `hash_ids`.
//!
//! Invariant: a trace is read whole or refused, with the number of its first bad line.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    time::Duration,
};

use serde::Deserialize;

use crate::Request;

/// Room for a chain of 700,000 blocks. It stops a file that is not a trace from filling memory.
const MAX_LINE_BYTES: u64 = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read the trace {name}: {cause}")]
    Unreadable { name: String, cause: io::Error },
    #[error("{name}, line {line}: {problem}")]
    BadLine { name: String, line: usize, problem: String },
    #[error("the trace {name} has no requests")]
    Empty { name: String },
}

#[derive(Deserialize)]
#[serde(expecting = r#"an object such as {"timestamp": 0, "hash_ids": [1, 2]}"#)]
struct Line {
    #[serde(default)]
    timestamp: f64,
    hash_ids: Vec<u64>,
}

pub fn read_trace(path: &Path) -> Result<Vec<Request>, TraceError> {
    let name = path.display().to_string();
    match File::open(path) {
        Ok(file) => parse_trace(&name, BufReader::new(file)),
        Err(cause) => Err(TraceError::Unreadable { name, cause }),
    }
}

/// Requests keep the order of the file. One stamped earlier than the one before it is due with that one.
pub fn parse_trace(name: &str, mut input: impl BufRead) -> Result<Vec<Request>, TraceError> {
    let mut requests: Vec<Request> = Vec::new();
    let mut start = None;
    let mut bytes = Vec::new();
    for line in 1.. {
        bytes.clear();
        match input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut bytes) {
            Ok(0) => break,
            Ok(_) => {}
            Err(cause) => return Err(TraceError::Unreadable { name: name.into(), cause }),
        }
        let parsed = parse_line(&bytes).map_err(|problem| TraceError::BadLine { name: name.into(), line, problem })?;
        if let Some((stamp, blocks)) = parsed {
            let at = stamp.saturating_sub(*start.get_or_insert(stamp));
            // A trace names no sessions. The first block is a system prompt, and the second mostly one user's own.
            let session = blocks.iter().take(2).next_back().copied().unwrap_or(0);
            requests.push(Request {
                at: requests.last().map_or(at, |last| last.at.max(at)),
                blocks,
                tenant: 0,
                session,
            });
        }
    }
    if requests.is_empty() { Err(TraceError::Empty { name: name.into() }) } else { Ok(requests) }
}

/// `None` for a blank line.
fn parse_line(bytes: &[u8]) -> Result<Option<(Duration, Vec<u64>)>, String> {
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
    let stamp = Duration::try_from_secs_f64(line.timestamp / 1000.0)
        .map_err(|_| format!("the timestamp {:e} is negative or too large", line.timestamp))?;
    Ok(Some((stamp, line.hash_ids)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = r#"{"timestamp": 500, "input_length": 9, "hash_ids": [0, 1]}"#;
    const SECOND: &str = r#"{"timestamp": 1500, "hash_ids": [0, 2]}"#;

    fn parse(text: &str) -> Result<Vec<Request>, String> {
        parse_trace("t", text.as_bytes()).map_err(|error| error.to_string())
    }

    #[test]
    fn a_trace_saved_on_windows_reads_the_same() {
        let clean = parse(&format!("{FIRST}\n{SECOND}\n")).unwrap();
        assert_eq!(clean[1], Request { at: Duration::from_secs(1), blocks: vec![0, 2], tenant: 0, session: 2 });
        assert_eq!(parse(&format!("\u{feff}{FIRST}\r\n\r\n \t\r\n{SECOND}")).unwrap(), clean);
    }

    #[test]
    fn a_bad_line_is_named_counting_blank_ones() {
        for bad in ["{", "7", "{}", r#"{"hash_ids": ["a"]}"#, r#"{"timestamp": -1, "hash_ids": []}"#] {
            let error = parse(&format!("{FIRST}\n\n{bad}\n{SECOND}")).unwrap_err();
            assert!(error.starts_with("t, line 3: ") && !error.contains("line 1"), "{error}");
        }
    }

    #[test]
    fn files_that_are_no_trace_are_refused() {
        assert_eq!(parse("\r\n").unwrap_err(), "the trace t has no requests");
        let endless = parse_trace("t", BufReader::new(io::repeat(b'x'))).unwrap_err();
        assert_eq!(endless.to_string(), "t, line 1: longer than 16 MiB");
    }

    #[test]
    fn time_never_runs_backwards() {
        let requests = parse(&format!("{FIRST}\n{SECOND}\n{FIRST}")).unwrap();
        assert_eq!(requests[2].at, requests[1].at);
    }
}
