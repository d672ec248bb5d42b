//! Stands in front of every master, and can keep all but the other masters from one of them.

use std::{
    fs,
    net::TcpStream,
    sync::{Arc, Mutex},
    thread,
};

use anyhow::Result;
use kvkeep_cluster::{
    Cluster, Process,
    relay::{before_masters, interpose, pump},
};

#[derive(Clone, Default)]
pub struct Gatekeeper(Arc<Mutex<Option<Closure>>>);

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
                let admitted = Mutex::new(None);
                let is_cut = |_| match &*keeper.0.lock().unwrap() {
                    Some(closure) if closure.master == index => {
                        !*admitted.lock().unwrap().get_or_insert_with(|| is_from(&dialler, &closure.admitted))
                    }
                    _ => false,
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

    pub fn admit_all(&self) {
        *self.0.lock().unwrap() = None;
    }
}

/// Whether one of these processes holds the other end of a connection on loopback.
fn is_from(socket: &TcpStream, processes: &[u32]) -> bool {
    let Ok((theirs, ours)) = socket.peer_addr().and_then(|theirs| Ok((theirs, socket.local_addr()?))) else {
        return false;
    };
    let ends = format!(":{:04X} 0100007F:{:04X} ", theirs.port(), ours.port());
    // The table may skip a row if it changes while it is read.
    let row = (0..10).find_map(|_| {
        Some(fs::read_to_string("/proc/net/tcp").ok()?.lines().find(|row| row.contains(&ends))?.to_owned())
    });
    let Some(inode) = row.as_deref().and_then(|row| row.split_whitespace().nth(9)) else { return false };
    let descriptors = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    descriptors
        .flat_map(|entry| fs::read_link(entry.path()))
        .any(|held| held.as_os_str() == &*format!("socket:[{inode}]"))
}
