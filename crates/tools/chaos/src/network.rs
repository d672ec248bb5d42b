//! Relays in front of a local cluster's own processes, which can hold back what any one sends to any other.
//!
//! A cut loses nothing and closes nothing: as with TCP across a real partition, the bytes arrive late once it heals.

use std::{
    collections::HashSet,
    fs, io,
    net::TcpStream,
    sync::{Arc, Mutex, OnceLock},
    thread,
    time::Duration,
};

use anyhow::Result;
use kvkeep_cluster::{
    Process,
    relay::{interpose, pump},
};

/// Processes are named by their index, which outlasts a restart.
#[derive(Clone, Default)]
pub struct Network(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    pids: Vec<Option<u32>>,
    cuts: HashSet<(usize, usize)>,
    slow: HashSet<usize>,
}

impl Network {
    /// Makes a process that has not started advertise a relay.
    pub fn interpose(&self, index: usize, process: &mut Process) -> Result<()> {
        let network = self.clone();
        interpose(process, move |dialler, target| network.relay(&dialler, index, &target))
    }

    pub fn set_pids(&self, pids: Vec<Option<u32>>) {
        self.0.lock().unwrap().pids = pids;
    }

    /// Each pair is a sender and a receiver.
    pub fn cut(&self, pairs: &[(usize, usize)]) {
        self.0.lock().unwrap().cuts.extend(pairs);
    }

    pub fn heal(&self, pairs: &[(usize, usize)]) {
        self.0.lock().unwrap().cuts.retain(|pair| !pairs.contains(pair));
    }

    /// Slows each connection to this process to about 3 MB a second, or less in small messages.
    pub fn set_slow(&self, listener: usize, is_slow: bool) {
        let slow = &mut self.0.lock().unwrap().slow;
        if is_slow {
            slow.insert(listener)
        } else {
            slow.remove(&listener)
        };
    }

    fn relay(&self, dialler: &TcpStream, listener: usize, target: &TcpStream) -> io::Result<()> {
        let ports = (dialler.peer_addr()?.port(), dialler.local_addr()?.port());
        let owner = OnceLock::new();
        let is_cut = |inbound: bool| {
            if self.0.lock().unwrap().slow.contains(&listener) {
                thread::sleep(Duration::from_millis(20));
            }
            let state = self.0.lock().unwrap();
            if !state.cuts.iter().any(|&(from, to)| listener == if inbound { to } else { from }) {
                return false;
            }
            let pids = state.pids.clone();
            drop(state);
            let Some(owner) = *owner.get_or_init(|| owner_of(ports, &pids)) else { return false };
            self.0.lock().unwrap().cuts.contains(&if inbound { (owner, listener) } else { (listener, owner) })
        };
        thread::scope(|scope| {
            scope.spawn(|| pump(target, dialler, |_| is_cut(false)));
            pump(dialler, target, |_| is_cut(true));
        });
        Ok(())
    }
}

/// Which of the processes holds the socket between these ports. All dial from the same address, so only the kernel knows.
fn owner_of((local, remote): (u16, u16), pids: &[Option<u32>]) -> Option<usize> {
    let (local, remote) = (format!(":{local:04X}"), format!(":{remote:04X}"));
    let table = fs::read_to_string("/proc/self/net/tcp").ok()?;
    let mut rows = table.lines().filter(|row| row.contains(&remote)).map(|row| Vec::from_iter(row.split_whitespace()));
    let row = rows.find(|row| row.len() > 9 && row[1].ends_with(&local) && row[2].ends_with(&remote))?;
    let socket = format!("socket:[{}]", row[9]);
    pids.iter().position(|pid| {
        let descriptors = pid.and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
        let mut links =
            descriptors.into_iter().flatten().flatten().filter_map(|entry| fs::read_link(entry.path()).ok());
        links.any(|link| link.as_os_str() == socket.as_str())
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::TcpListener,
    };

    use kvkeep_cluster::Port;

    use super::*;

    #[test]
    fn a_one_way_cut_holds_only_that_direction_and_then_delivers() -> Result<()> {
        let mut process = Process::new("server".into(), Port::free()?, "unused".into(), Vec::new());
        let (listener, network) = (TcpListener::bind(process.address.as_str())?, Network::default());
        network.interpose(0, &mut process)?;
        network.set_pids(vec![None, Some(std::process::id())]);
        network.cut(&[(1, 0)]);
        let (mut client, mut byte) = (TcpStream::connect(process.address.as_str())?, [0]);
        let (mut server, _) = listener.accept()?;
        client.write_all(b"a")?;
        server.write_all(b"b")?;
        client.read_exact(&mut byte)?;
        server.set_read_timeout(Some(Duration::from_millis(300)))?;
        assert!(server.read_exact(&mut byte).is_err());
        network.heal(&[(1, 0)]);
        server.set_read_timeout(None)?;
        server.read_exact(&mut byte)?;
        assert_eq!(&byte, b"a");
        Ok(())
    }
}
