//! What an operator sees of a running process. All of it is read-only, and none of it holds a key or a secret.
//!
//! | Path | Served by | Holds |
//! |---|---|---|
//! | `/healthz`, `/readyz` | masters and nodes | 200 or 503 |
//! | `/metrics` | masters and nodes | Prometheus text |
//! | `/`, `/status.json` | masters | the status page, and what it draws |

mod advice;
mod cluster_metrics;
mod exposition;
mod log_queue;
mod logs;
mod overview;
mod problems;
mod racks;
mod recorder;
mod routes;
mod saturation;
mod server;

pub use log_queue::{flush_logs, log_line};
pub use logs::LogArgs;
pub use overview::{GroupView, Overview, disagreements, merge_clients, shares_of_quota};
pub use problems::add_evident_problems;
pub use recorder::{CounterLog, record_metrics};
pub use server::{WebServer, serve_master, serve_node, serve_page, web_descriptors};
