//! Stands in front of every master, and can keep all but the other masters from one of them.

use std::{
    fs,
    net::TcpStream,
    process::Command,
    sync::{Arc, Mutex, OnceLock},
    thread,
};

use anyhow::Result;
use kvkeep_cluster::{
    Cluster, Process,
    relay::{before_masters, interpose, pump},
};

#[derive(Clone, Default)]
pub struct Gatekeeper(Arc<Mutex<Option<Closure>>>);

#[derive(Clone)]
struct Closure {
    master: usize,
    /// The processes that still reach it.
    admitted: Vec<u32>,
}

impl Gatekeeper {
    /// For a cluster that has not started.
    pub fn install(cluster: &mut Cluster) -> Result<Self> {
        let keeper = Self::default();
        before_masters(cluster, |index, master| {
            let keeper = keeper.clone();
            interpose(master, move |dialler, master| {
                let admitted = OnceLock::new();
                let is_cut = |_| {
                    // Every master's relay takes this lock, so it must not be held while the owner is sought.
                    let closure = keeper.0.lock().unwrap().clone().filter(|closure| closure.master == index);
                    closure.is_some_and(|closure| !admitted.get_or_init(|| is_from(&dialler, &closure.admitted)))
                };
                thread::scope(|scope| {
                    scope.spawn(|| pump(&master, &dialler, is_cut));
                    pump(&dialler, &master, is_cut);
                });
                Ok(())
            })
        })?;
        Ok(keeper)
    }

    /// Nothing else reaches this master or hears from it, and no connection is closed.
    pub fn admit_only_masters(&self, cluster: &Cluster, master: usize) {
        *self.0.lock().unwrap() =
            Some(Closure { master, admitted: cluster.masters.iter().filter_map(Process::pid).collect() });
    }

    pub fn admit_only_servers(&self, cluster: &Cluster, master: usize) {
        let admitted = cluster.masters.iter().chain(&cluster.nodes).filter_map(Process::pid).collect();
        *self.0.lock().unwrap() = Some(Closure { master, admitted });
    }

    pub fn admit_all(&self) {
        *self.0.lock().unwrap() = None;
    }
}

/// Whether one of these processes holds the other end of a connection on loopback.
fn is_from(socket: &TcpStream, processes: &[u32]) -> bool {
    let Ok((theirs, ours)) = socket.peer_addr().and_then(|theirs| Ok((theirs, socket.local_addr()?))) else {
        return false;
    };
    // Reading /proc/net/tcp takes seconds once other tests have left many closed connections in it.
    let filter = ["-Hnte", "state", "established", "src", &theirs.to_string(), "dst", &ours.to_string()];
    let listed = Command::new("ss").args(filter).output().unwrap();
    assert!(listed.status.success(), "{listed:?}");
    let row = String::from_utf8(listed.stdout).unwrap();
    let Some(inode) = row.split_whitespace().find_map(|word| word.strip_prefix("ino:")) else { return false };
    let descriptors = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    descriptors
        .flat_map(|entry| fs::read_link(entry.path()))
        .any(|held| held.as_os_str() == &*format!("socket:[{inode}]"))
}
