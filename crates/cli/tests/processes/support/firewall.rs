//! Stands in front of one node, counts what passes, and can lose flows without a word to either end.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::Result;
use kvkeep_cluster::{Process, relay::interpose};

/// More than a handshake's flight.
const LARGE: usize = 4096;

#[derive(Clone, Default)]
pub struct Firewall(Arc<Mutex<Flows>>);

#[derive(Default)]
pub struct Flows {
    /// Each is numbered as it is dialled.
    pub dialled: usize,
    /// Those that their dialler has not closed.
    pub open: Vec<usize>,
    /// From diallers, whether or not they passed.
    pub bytes: usize,
    /// Flows below this number carry nothing.
    pub lost_below: usize,
    /// A new flow carries nothing for this long.
    pub opens_after: Duration,
    /// From the node, and to it. As on a path with a wrong MTU, a flow carries nothing more that way once it has been given
    /// more than one small packet's worth at once.
    pub drops_large: [bool; 2],
    /// This one flow does so both ways.
    pub narrow: Option<usize>,
    /// The next flow to be given that much for the node does so that way, and is then named in `choked`.
    pub chokes_next: bool,
    pub choked: Option<usize>,
}

impl Firewall {
    /// For a process that has not started.
    pub fn install(node: &mut Process) -> Result<Self> {
        let firewall = Self::default();
        let shared = firewall.clone();
        interpose(node, move |dialler, node| {
            let flow = shared.open();
            let delay = shared.flows().opens_after;
            thread::sleep(delay);
            thread::scope(|scope| {
                scope.spawn(|| shared.carry(flow, &node, &dialler, false));
                shared.carry(flow, &dialler, &node, true);
                shared.flows().open.retain(|&open| open != flow);
                node.shutdown(Shutdown::Both)
            })
        })?;
        Ok(firewall)
    }

    pub fn flows(&self) -> MutexGuard<'_, Flows> {
        self.0.lock().unwrap()
    }

    /// Loses the flows so far, and gives their count.
    pub fn forget(&self) -> usize {
        let mut flows = self.flows();
        flows.lost_below = flows.dialled;
        flows.dialled
    }

    fn open(&self) -> usize {
        let mut flows = self.flows();
        let flow = flows.dialled;
        flows.dialled += 1;
        flows.open.push(flow);
        flow
    }

    fn carry(&self, flow: usize, mut from: &TcpStream, mut to: &TcpStream, to_node: bool) {
        let mut buffer = vec![0; 64 << 10];
        let mut is_stuck = false;
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.flows().bytes += if to_node { length } else { 0 };
            let Flows { drops_large, narrow, .. } = *self.flows();
            is_stuck |= length > LARGE && (drops_large[usize::from(to_node)] || narrow == Some(flow));
            if length > LARGE && to_node && std::mem::take(&mut self.flows().chokes_next) {
                (self.flows().choked, is_stuck) = (Some(flow), true);
            }
            let passes = !is_stuck && flow >= self.flows().lost_below;
            if length == 0 || passes && to.write_all(&buffer[..length]).is_err() {
                return drop(passes.then(|| to.shutdown(Shutdown::Write)));
            }
        }
    }
}
