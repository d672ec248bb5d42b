//! The one excuse that a read of a healthy cluster has for being no hit.

use std::{
    fs,
    io::{self, Write},
    sync::{Mutex, Once, OnceLock},
    thread,
    time::{Duration, Instant, SystemTime},
};

use kvkeep::{Answer, Cause};
use kvkeep_cluster::Cluster;
use tracing_subscriber::{filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

const LONGEST_SPELL: Duration = Duration::from_secs(3);
/// Has a client log each node that it finds silent. A session that merely broke leaves no such line.
const SILENCE_FILTER: &str = "kvkeep_client_core::transfers=debug";
const CLIENT_FOUND_SILENCE: &str = "a node fell silent";
const MASTER_FOUND_SILENCE: &str = ": silent ";

/// What every client in this process has logged.
static CLIENT_LOG: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct ClientLog;

impl Write for ClientLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        CLIENT_LOG.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Shows even if the test passes, as the test harness captures only `eprintln!` and its kin.
fn report_excuse(failure: &str, evidence: &str) {
    let _ = writeln!(io::stderr(), "excused, as a node was silent: {failure}\n  {evidence}");
}

/// A node that gets no CPU for a second is offline to the masters, and unreachable for its clients, whatever their deadline.
/// This allows one such spell, if a log shows the silence. Any other failure, or one that lasts or comes back, fails its test.
pub struct Starvation<'a> {
    cluster: &'a Cluster,
    /// Earlier silence explains nothing.
    since: SystemTime,
    spell: OnceLock<Instant>,
}

impl<'a> Starvation<'a> {
    /// Make it before the reads.
    pub fn watch(cluster: &'a Cluster) -> Self {
        static LOGGING: Once = Once::new();
        LOGGING.call_once(|| {
            let layer = fmt::layer().with_ansi(false).with_writer(|| ClientLog);
            tracing_subscriber::registry().with(layer).with(SILENCE_FILTER.parse::<Targets>().unwrap()).init();
        });
        Self { cluster, since: SystemTime::now() - LONGEST_SPELL, spell: OnceLock::new() }
    }

    /// Whether the read must be made again. Fails the test unless each answer is a hit or excused.
    #[track_caller]
    pub fn spoiled(&self, answers: &[Answer]) -> bool {
        let mut failed = Vec::from_iter(answers.iter().filter(|answer| !answer.is_hit()));
        failed.dedup();
        let Some(first) = failed.first() else { return false };
        let began = *self.spell.get_or_init(Instant::now);
        assert!(began.elapsed() < LONGEST_SPELL, "reads keep failing: {first:?}");
        for answer in failed {
            // A master writes its log on another thread.
            let evidence = loop {
                thread::sleep(Duration::from_millis(10));
                match answer.cause.and_then(|cause| self.evidence(cause)) {
                    Some(line) => break line,
                    None => assert!(began.elapsed() < LONGEST_SPELL, "no hit, and no node was silent: {answer:?}"),
                }
            };
            report_excuse(&format!("{answer:?}"), &evidence);
        }
        true
    }

    /// The line in which whoever decides on this cause found one of the cluster's nodes silent.
    fn evidence(&self, cause: Cause) -> Option<String> {
        let (log, saying) = match cause {
            Cause::Unreachable => (CLIENT_LOG.lock().unwrap().clone(), CLIENT_FOUND_SILENCE),
            Cause::Offline => {
                let logs = self.cluster.masters.iter().flat_map(|master| fs::read(&master.log).unwrap());
                (logs.collect(), MASTER_FOUND_SILENCE)
            }
            _ => return None,
        };
        let is_node = |word: &str| self.cluster.nodes.iter().any(|node| word == format!("address={}", node.address));
        let is_recent = |word: &str| humantime::parse_rfc3339(word).is_ok_and(|time| time >= self.since);
        let log = String::from_utf8_lossy(&log);
        let mut lines = log.lines().filter(|line| line.contains(saying));
        lines.rfind(|line| line.split(' ').any(is_node) && line.split(' ').any(is_recent)).map(Into::into)
    }
}
