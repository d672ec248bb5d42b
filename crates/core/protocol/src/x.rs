//! Switches and a trace, for experiments only.
#![allow(clippy::all, missing_docs)]
use std::{io::Write, sync::{LazyLock, Mutex}, time::Instant};
#[macro_export]
macro_rules! x {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var(concat!("X_", $name)).map_or($default, |v| v.parse().unwrap()));
        *V
    }};
}
pub static IDS: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(1);
static FILE: LazyLock<Option<(Instant, Mutex<std::io::BufWriter<std::fs::File>>)>> = LazyLock::new(|| {
    let file = std::fs::File::create(std::env::var("X_TRACE").ok()?).unwrap();
    Some((Instant::now(), Mutex::new(std::io::BufWriter::new(file))))
});
pub fn trace(line: std::fmt::Arguments<'_>) {
    if let Some((start, file)) = &*FILE {
        let line = format!("{:.1} {line}\n", start.elapsed().as_secs_f64() * 1e3);
        file.lock().unwrap().write_all(line.as_bytes()).unwrap();
    }
}
