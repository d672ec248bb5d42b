//! Relays that stand in front of a test's own processes, to hold back or drop what is sent to them.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use anyhow::Result;
use kvkeep_cluster::{
    Cluster, Process,
    relay::{POLL, before_masters, interpose, pump},
};
use kvkeep_protocol::{
    Address, NamespaceId,
    control::ToMaster,
    frame::{self, PREFIX_BYTES},
    mount::NodeMessage,
};

use super::eventually;

/// The part of a handshake that is not a frame.
const PREAMBLE_BYTES: usize = 9;

/// Stands in front of one node, and can stop writes partway through their bodies.
#[derive(Clone, Default)]
pub struct DataRelay(Arc<Mutex<Trap>>);

#[derive(Default)]
struct Trap {
    /// The first connection that has carried this many bytes, and is not held already, is caught.
    limit: Option<usize>,
    held: Vec<thread::ThreadId>,
    /// Every connection is held once it has carried this many bytes.
    limit_of_each: Option<usize>,
}

impl DataRelay {
    pub fn install(node: &mut Process) -> Result<Self> {
        let relay = Self::default();
        let shared = relay.clone();
        interpose(node, move |client, node| {
            thread::scope(|scope| {
                scope.spawn(|| pump(&node, &client, |_| false));
                pump(&client, &node, |total| shared.catches(total));
            });
            Ok(())
        })?;
        Ok(relay)
    }

    fn catches(&self, total: usize) -> bool {
        let (mut trap, connection) = (self.0.lock().unwrap(), thread::current().id());
        if !trap.held.contains(&connection) && trap.limit.take_if(|limit| total >= *limit).is_some() {
            trap.held.push(connection);
        }
        trap.held.contains(&connection) || trap.limit_of_each.is_some_and(|limit| total >= limit)
    }

    /// No longer body gets through, however often its writer starts over.
    pub fn hold_each_after(&self, bytes: usize) {
        self.0.lock().unwrap().limit_of_each = Some(bytes);
    }

    pub fn hold_after(&self, bytes: usize) {
        self.0.lock().unwrap().limit = Some(bytes);
    }

    pub fn wait_holding(&self) -> Result<()> {
        eventually("a write to be held", || Ok(self.0.lock().unwrap().limit.is_none()))
    }

    pub fn release(&self) {
        *self.0.lock().unwrap() = Trap::default();
    }
}

type Filter = Box<dyn Fn(NamespaceId, &NodeMessage) -> bool + Send>;

/// Stands in front of every master.
#[derive(Clone, Default)]
pub struct Switchboard(Arc<Mutex<Rules>>);

#[derive(Default)]
struct Rules {
    cut_off: Option<Address>,
    is_only_from_masters: bool,
    filter: Option<Filter>,
    /// Each keeps its connection to the master open, even when its sender has died.
    held: Vec<(Arc<Mutex<TcpStream>>, Vec<u8>)>,
}

impl Switchboard {
    /// For a cluster that has not started.
    pub fn install(cluster: &mut Cluster) -> Result<Self> {
        let board = Self::default();
        before_masters(cluster, |_, master| {
            let (board, name) = (board.clone(), Arc::new(Mutex::new(master.address.clone())));
            let shared = name.clone();
            interpose(master, move |dialler, master| {
                let name = shared.lock().unwrap().clone();
                board.serve(&name, dialler, master)
            })?;
            *name.lock().unwrap() = master.address.clone();
            Ok(())
        })?;
        Ok(board)
    }

    /// Nothing reaches this master or leaves it, and no connection is closed.
    pub fn cut_off(&self, master: Option<Address>) {
        self.0.lock().unwrap().cut_off = master;
    }

    /// The same, but nodes, clients and operators still reach it.
    pub fn cut_off_from_masters(&self, master: Option<Address>) {
        let mut rules = self.0.lock().unwrap();
        (rules.cut_off, rules.is_only_from_masters) = (master, true);
    }

    /// Keeps these of the nodes' messages back. Others overtake them.
    pub fn hold(&self, filter: impl Fn(NamespaceId, &NodeMessage) -> bool + Send + 'static) {
        self.0.lock().unwrap().filter = Some(Box::new(filter));
    }

    pub fn wait_holding(&self, messages: usize) -> Result<()> {
        eventually("messages to be held", || Ok(self.0.lock().unwrap().held.len() >= messages))
    }

    /// Later messages pass, and those already held stay held.
    pub fn hold_no_more(&self) {
        self.0.lock().unwrap().filter = None;
    }

    pub fn release(&self) {
        let mut rules = self.0.lock().unwrap();
        rules.filter = None;
        for (master, frame) in rules.held.drain(..) {
            let _ = master.lock().unwrap().write_all(&frame);
        }
    }

    fn serve(&self, name: &Address, mut dialler: TcpStream, master: TcpStream) -> io::Result<()> {
        let hello = Mutex::new(Vec::new());
        // A master that dials another names itself in its first frame.
        let is_cut = || {
            let (rules, hello) = (self.0.lock().unwrap(), String::from_utf8_lossy(&hello.lock().unwrap()).into_owned());
            let is_spared = rules.is_only_from_masters && !hello.contains("127.0.0.1:");
            !is_spared && rules.cut_off.as_ref().is_some_and(|cut| cut == name || hello.contains(cut.as_str()))
        };
        let (upstream, downstream) = (Arc::new(Mutex::new(master.try_clone()?)), dialler.try_clone()?);
        thread::scope(|scope| {
            scope.spawn(|| pump(&master, &downstream, |_| is_cut()));
            let mut next = read_bytes(&mut dialler, PREAMBLE_BYTES);
            for index in 0.. {
                if let (1, Ok(frame)) = (index, &next) {
                    hello.lock().unwrap().clone_from(frame);
                }
                while is_cut() {
                    thread::sleep(POLL);
                }
                let Ok(frame) = next else { break };
                if !self.keeps(&upstream, &frame) && upstream.lock().unwrap().write_all(&frame).is_err() {
                    break;
                }
                next = read_frame(&mut dialler);
            }
            if Arc::strong_count(&upstream) == 1 {
                let _ = master.shutdown(Shutdown::Both);
            }
        });
        Ok(())
    }

    fn keeps(&self, upstream: &Arc<Mutex<TcpStream>>, frame: &[u8]) -> bool {
        let mut rules = self.0.lock().unwrap();
        let keeps = rules.filter.as_ref().is_some_and(|filter| {
            matches!(frame::decode(&frame[PREFIX_BYTES..]), Ok(ToMaster::Node(disk, message)) if filter(disk, &message))
        });
        if keeps {
            rules.held.push((upstream.clone(), frame.to_vec()));
        }
        keeps
    }
}

fn read_bytes(socket: &mut TcpStream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).map(|()| bytes)
}

fn read_frame(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let prefix = read_bytes(socket, PREFIX_BYTES)?;
    let length = u32::from_le_bytes(prefix[..].try_into().unwrap());
    Ok([prefix, read_bytes(socket, length as usize)?].concat())
}

/// Stands in front of every master, and can drop the large packets on their way to one. As with TCP, a connection that
/// has lost one carries nothing more that way.
#[derive(Clone, Default)]
pub struct NarrowPath(Arc<Mutex<Option<usize>>>);

impl NarrowPath {
    const PACKET_BYTES: usize = 1400;

    /// For a cluster that has not started.
    pub fn install(cluster: &mut Cluster) -> Result<Self> {
        let path = Self::default();
        before_masters(cluster, |index, master| {
            let path = path.clone();
            interpose(master, move |dialler, master| {
                thread::scope(|scope| {
                    scope.spawn(|| pump(&master, &dialler, |_| false));
                    path.carry(index, &dialler, &master)
                })
            })
        })?;
        Ok(path)
    }

    pub fn narrow_to(&self, master: Option<usize>) {
        *self.0.lock().unwrap() = master;
    }

    fn carry(&self, index: usize, mut dialler: &TcpStream, mut master: &TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = dialler.read(&mut buffer).unwrap_or(0) {
            while length > Self::PACKET_BYTES && *self.0.lock().unwrap() == Some(index) {
                thread::sleep(POLL);
            }
            master.write_all(&buffer[..length])?;
        }
        master.shutdown(Shutdown::Write)
    }
}
