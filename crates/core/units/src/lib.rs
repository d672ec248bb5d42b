//! Sizes and durations as people write them, for every flag and setting.

use std::time::Duration;

/// Bytes, from text such as `4096`, `2MB` or `1.5GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text.trim()).map_err(|_| format!("{text:?} is not a size: expected one such as 2MB or 1GiB"))
}

/// Bytes a second, from text such as `500MB` or `6GB/s`. Links are sold in bits, so `100Gb` must not pass for eight times as much.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let size = text.trim().trim_end_matches("/s");
    if ["Kb", "Mb", "Gb", "Tb", "Mib", "Gib", "bit", "bps"].iter().any(|bits| size.ends_with(bits)) {
        return Err(format!("{text:?} is in bits: give bytes a second, such as 12.5GB for 100 Gb/s"));
    }
    parse_size(size)
}

/// From text such as `250ms`, `10s` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| format!("{text:?} is not a duration: expected one such as 250ms or 10s"))
}

/// As text such as `1h 30m`.
pub fn format_duration(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
}

#[test]
fn a_rate_in_bits_is_not_taken_for_bytes() {
    assert!(["6GB", "6GB/s", " 6 gb"].iter().all(|text| parse_rate(text) == Ok(6_000_000_000)));
    for text in ["100Gb", "100 Gb/s", "800Mb", "25Gbit", "25Gbps"] {
        assert!(parse_rate(text).unwrap_err().contains("is in bits"), "{text}");
    }
}
