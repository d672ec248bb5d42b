//! Structured logs, one event a line, on standard error.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::{Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

use crate::log_queue::LogQueue;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArgs {
    /// What to log, such as `debug` or `info,kvkeep_net=trace`.
    #[arg(long, global = true, env = "KVKEEP_LOG", value_name = "FILTER", value_parser = parse_filter)]
    log: Option<Targets>,
    #[arg(long, global = true, env = "KVKEEP_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    #[arg(ignore_case = true)]
    log_format: Format,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// `Targets` takes any other bare word, such as `warning`, for a module's name, which would silence even errors.
fn parse_filter(text: &str) -> Result<Targets, String> {
    match text.split(',').find(|part| !part.contains('=') && part.parse::<LevelFilter>().is_err()) {
        Some(word) => Err(format!("{word:?} is not a level: expected off, error, warn, info, debug or trace")),
        None => text.parse::<Targets>().map_err(|error| error.to_string()),
    }
}

impl LogArgs {
    /// For a library's host process, which has no flags of ours. A filter that is not valid is ignored.
    pub fn from_environment() -> Self {
        Self {
            log: std::env::var("KVKEEP_LOG").ok().and_then(|filter| parse_filter(&filter).ok()),
            log_format: Format::Text,
        }
    }

    /// `default` is the filter when the user gave none. Only a process's first call counts.
    pub fn init(&self, default: &str) {
        let filter = self.log.clone().unwrap_or_else(|| default.parse().expect("the default filter is valid"));
        // Reporting a failed write would block or panic when standard error is itself full or closed.
        let layer = fmt::layer().with_writer(|| LogQueue).log_internal_errors(false);
        let layer = match self.log_format {
            Format::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => layer.json().flatten_event(true).boxed(),
        };
        let _ = tracing_subscriber::registry().with(layer).with(filter).try_init();
    }
}
