//! One line of a trace.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use serde::Deserialize;
use serde_json::value::RawValue;
use twox_hash::XxHash3_64;

use super::TimeUnit;
use crate::tenant_salt;

/// Room for a chain of 700,000 blocks. It stops a file that is not a trace from filling memory.
pub const MAX_LINE_BYTES: u64 = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Deserialize)]
#[serde(expecting = r#"an object such as {"timestamp": 0, "hash_ids": [1, 2]}"#)]
struct Line<'a> {
    #[serde(borrow)]
    timestamp: Option<&'a RawValue>,
    #[serde(borrow)]
    timestamp_s: Option<&'a RawValue>,
    #[serde(borrow)]
    timestamp_ms: Option<&'a RawValue>,
    #[serde(borrow)]
    timestamp_us: Option<&'a RawValue>,
    #[serde(borrow)]
    timestamp_ns: Option<&'a RawValue>,
    #[serde(borrow, alias = "block_ids")]
    hash_ids: Vec<&'a RawValue>,
    #[serde(borrow)]
    session_id: Option<&'a RawValue>,
    #[serde(borrow, alias = "delay_ms")]
    delay: Option<&'a RawValue>,
    #[serde(borrow)]
    tenant: Option<&'a RawValue>,
    #[serde(borrow)]
    block_bytes: Option<&'a RawValue>,
    #[serde(borrow)]
    block_tokens: Option<&'a RawValue>,
    #[serde(borrow)]
    input_length: Option<&'a RawValue>,
}

pub struct Parsed {
    pub line: usize,
    pub stamp: Option<f64>,
    /// If the name of the stamp's field gives one.
    pub named_unit: Option<TimeUnit>,
    pub session: Option<u64>,
    pub delay: Duration,
    pub blocks: Vec<u64>,
    pub tenant: Option<Arc<str>>,
    pub block_bytes: Option<u32>,
    pub block_tokens: Option<u32>,
    pub prompt_tokens: Option<f64>,
}

const FORMAT: &str = "a trace has one JSON object on each line";

/// `None` for a blank line.
pub fn parse_line(number: usize, bytes: &[u8], unit: Option<TimeUnit>) -> Result<Option<Parsed>, String> {
    // Any line may have a mark, as traces get concatenated.
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_end();
    if text.trim_ascii_start().starts_with(b"[") {
        return Err(format!("this begins a JSON array, and {FORMAT}. `jq -c '.[]'` converts it"));
    }
    if bytes.len() as u64 > MAX_LINE_BYTES {
        return Err(format!("longer than {} MiB", MAX_LINE_BYTES >> 20));
    }
    if bytes.starts_with(&[0xff, 0xfe]) || bytes.starts_with(&[0xfe, 0xff]) {
        return Err("this is UTF-16: save the trace as UTF-8".into());
    }
    if text.is_empty() {
        return Ok(None);
    }
    let line: Line = serde_json::from_slice(text).map_err(|error| {
        // The parser saw one line, so its own line number would mislead.
        let words = error.to_string().replace(" at line 1 column ", " at column ");
        match error.is_data() {
            true => words,
            false if text.contains(&b'\r') => {
                format!("its lines end with CR alone, and {FORMAT}. Save it with LF or CRLF")
            }
            false => format!("{words}: {FORMAT}, and no comments"),
        }
    })?;
    let tenant = line.tenant.map(parse_tenant).transpose()?;
    let block_bytes = line.block_bytes.map(|value| parse_size("block_bytes", value)).transpose()?;
    let stamps = [
        (line.timestamp, None),
        (line.timestamp_s, Some(TimeUnit::Seconds)),
        (line.timestamp_ms, Some(TimeUnit::Milliseconds)),
        (line.timestamp_us, Some(TimeUnit::Microseconds)),
        (line.timestamp_ns, Some(TimeUnit::Nanoseconds)),
    ];
    let (stamp, named_unit) = stamps.into_iter().find(|(stamp, _)| stamp.is_some()).unwrap_or_default();
    // An id names another block under another tenant, or at another size, which is another model's.
    let salt =
        tenant_salt(tenant.as_deref()) ^ block_bytes.map_or(0, |size| XxHash3_64::oneshot_with_seed(size.into(), &[]));
    let block = |id| parse_id("block", id).map(|id| id ^ salt);
    Ok(Some(Parsed {
        line: number,
        stamp: stamp.map(|stamp| parse_stamp(stamp, named_unit.or(unit))).transpose()?,
        named_unit,
        session: line.session_id.map(|id| parse_id("session", id)).transpose()?,
        delay: line.delay.map(parse_delay).transpose()?.unwrap_or_default(),
        blocks: line.hash_ids.into_iter().map(block).collect::<Result<_, _>>()?,
        tenant,
        block_bytes,
        block_tokens: line.block_tokens.map(|value| parse_size("block_tokens", value)).transpose()?,
        prompt_tokens: line.input_length.and_then(scalar).and_then(|text| text.parse().ok()),
    }))
}

fn parse_tenant(value: &RawValue) -> Result<Arc<str>, String> {
    let name = scalar(value).filter(|name| !name.is_empty());
    name.map(Arc::from).ok_or_else(|| format!("the tenant {:.40} is neither a number nor a name", value.get()))
}

fn parse_size(field: &str, value: &RawValue) -> Result<u32, String> {
    let is_size = |bytes: &f64| bytes.fract() == 0.0 && (1.0..=MAX_OBJECT_BYTES as f64).contains(bytes);
    let bytes = scalar(value).and_then(|text| text.parse().ok()).filter(is_size).map(|bytes| bytes as u32);
    bytes.ok_or_else(|| format!("{field} is {:.40}, and not a whole number from 1 to {MAX_OBJECT_BYTES}", value.get()))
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
