//! Sizes and durations as people write them, for every flag and setting.

use std::time::Duration;

/// Bytes, from text such as `4096`, `2MB` or `1.5GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text.trim()).map_err(|_| format!("{text:?} is not a size: expected one such as 2MB or 1GiB"))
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
