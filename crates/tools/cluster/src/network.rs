//! Machines and links on one host: network namespaces joined by veth pairs, and shaped with `tc`.
//!
//! ```text
//! workers ─┐                                  ┌─ node
//!          ├─ core router ══ link ══ rack router
//! masters ─┘                                  └─ node
//! ```
//!
//! With [`Racks`], each rack has a router under the core, and holds its share of the nodes and of the workers.
//!
//! Invariant: a namespace has no name, and no way to the host's own network. Only descriptors and processes keep it, so
//! concurrent runs can't collide, and the kernel removes it however a run ends.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::Write,
    marker::PhantomData,
    net::Ipv4Addr,
    os::fd::{AsFd, AsRawFd},
    process::{self, Command, Stdio},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};
use serde_json::json;

const OWN_NAMESPACE: &str = "/proc/thread-self/ns/net";
/// Both ends of every link have this hardware address, so that no machine needs ARP, whose table the whole host shares.
const ETHERNET: &str = "mtu 9000 address 02:00:00:00:00:01";
const CORE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const MASTERS: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);
const WORKERS: Ipv4Addr = Ipv4Addr::new(10, 2, 0, 1);
const NODES: Ipv4Addr = Ipv4Addr::new(10, 3, 0, 1);
const RACKS: Ipv4Addr = Ipv4Addr::new(10, 4, 0, 1);

/// Speeds are in bits a second, each way. `None` is as fast as the host can go.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Topology {
    pub workers: usize,
    /// Between all of the nodes and everything else.
    pub link: Option<u64>,
    /// That link's speed toward the nodes, if it differs.
    pub uplink: Option<u64>,
    pub node_link: Option<u64>,
    pub worker_link: Option<u64>,
    /// In place of `link`.
    pub racks: Option<Racks>,
}

/// Nodes and worker machines are each dealt to the racks in turn.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Racks {
    pub count: u32,
    /// Between each rack and the core.
    pub uplink: u64,
}

/// One network namespace. Clones are the same machine.
#[derive(Clone, Debug)]
pub struct Machine {
    pub ip: Ipv4Addr,
    namespace: Arc<File>,
}

/// While it lives, sockets and threads that this thread makes are on a machine.
pub struct Visit {
    home: File,
    _of_one_thread: PhantomData<*const ()>,
}

/// A machine, and the name of its device.
type End = (Machine, String);

/// One direction of a link.
#[derive(Clone, Debug)]
struct Link {
    sender: End,
    bits: u64,
}

/// What has crossed a network. Bytes include headers, and not what a full link dropped.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Counters {
    pub bytes_to_workers: u64,
    pub bytes_to_nodes: u64,
    /// By the workers.
    pub connections_opened: u64,
    pub segments_sent: u64,
    pub segments_resent: u64,
}

#[derive(Clone, Debug)]
pub struct Network {
    pub masters: Vec<Machine>,
    pub nodes: Vec<Machine>,
    pub workers: Vec<Machine>,
    /// Reaches every machine, so operators work from here.
    pub core: Machine,
    /// The nodes' router, which is the core itself unless there is a link between them.
    pub rack: Machine,
    /// The routers of [`Racks`], each with the core's port toward it.
    racks: Vec<(Machine, String)>,
    topology: Topology,
    shaped: Vec<Link>,
}

impl Machine {
    #[allow(unsafe_code)]
    fn new(ip: Ipv4Addr) -> Result<Self> {
        let make = || {
            // SAFETY: only unsharing the table of descriptors is unsafe.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            File::open(OWN_NAMESPACE)
        };
        let namespace = thread::spawn(make).join().expect("it does not panic");
        Ok(Self { ip, namespace: namespace.context("cannot make a network namespace, which takes root")?.into() })
    }

    fn router() -> Result<Self> {
        let router = Self::new(CORE)?;
        let _visit = router.visit()?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1").context("cannot make a namespace forward packets")?;
        Ok(router)
    }

    /// By which other processes can enter it, while this one lives.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.namespace.as_raw_fd())
    }

    /// Goes before a command line, to run it here.
    pub fn launcher(&self) -> [OsString; 2] {
        ["nsenter".into(), format!("--net={}", self.path()).into()]
    }

    pub fn visit(&self) -> Result<Visit> {
        let home = File::open(OWN_NAMESPACE)?;
        move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        Ok(Visit { home, _of_one_thread: PhantomData })
    }

    /// Runs `ip` or `tc` here, with a command on each line.
    pub fn configure(&self, program: &str, lines: &str) -> Result<()> {
        let _visit = self.visit()?;
        let child = Command::new(program).args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot run `{program}`, which comes with iproute2"))?;
        child.stdin.take().expect("it is piped").write_all(lines.as_bytes())?;
        let output = child.wait_with_output()?;
        ensure!(output.status.success(), "`{program}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    /// One of the kernel's tables in `/proc/net`.
    pub fn read(&self, table: &str) -> Result<String> {
        let _visit = self.visit()?;
        Ok(fs::read_to_string(format!("/proc/thread-self/net/{table}"))?)
    }

    /// Adds or deletes this router's rules that drop every packet between a machine and `others`.
    fn drop_packets(&self, verb: &str, Machine { ip, .. }: &Machine, others: &str) -> Result<()> {
        let rules =
            format!("rule {verb} from {ip} to {others} blackhole\nrule {verb} from {others} to {ip} blackhole\n");
        self.configure("ip", &rules)
    }

    /// Joins a machine, or a router with all of `addresses` behind it, to this router. The port is named after them.
    fn attach(&self, other: &Machine, addresses: &str) -> Result<[End; 2]> {
        let (port, path) = (addresses.split('/').next().unwrap_or_default(), other.path());
        let lines = format!(
            "link add name {port} {ETHERNET} type veth peer name uplink {ETHERNET} netns {path}\n\
             link set {port} arp off up\nroute add {addresses} dev {port}\n"
        );
        self.configure("ip", &lines)?;
        other.configure("ip", "link set lo up\nlink set uplink arp off up\nroute add default dev uplink\n")?;
        Ok([(self.clone(), port.to_owned()), (other.clone(), "uplink".to_owned())])
    }
}

impl Link {
    fn shape(&self) -> Result<()> {
        // A switch's buffer holds a few milliseconds. A burst under the kernel's 64 KiB packets would split them.
        let (burst, limit) = ((self.bits / 8 / 1000).max(128 << 10), (self.bits / 8 / 200).max(1 << 20));
        self.set_queue("replace", &format!("tbf rate {}bit burst {burst} limit {limit}", self.bits))
    }

    fn set_queue(&self, verb: &str, queue: &str) -> Result<()> {
        let (machine, device) = &self.sender;
        machine.configure("tc", &format!("qdisc {verb} dev {device} root {queue}\n"))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        // Inside a user namespace there is no way back. The thread then stays, cut off from the host's network.
        let _ = move_into_link_name_space(self.home.as_fd(), Some(LinkNameSpaceType::Network));
    }
}

impl Network {
    pub fn new(topology: Topology, masters: usize, nodes: usize) -> Result<Self> {
        let core = Machine::router()?;
        core.configure("ip", &format!("link set lo up\naddress add {CORE}/32 dev lo\n"))?;
        let rack = if topology.link.is_some() { Machine::router()? } else { core.clone() };
        let (master_count, node_count) = (masters, nodes);
        let (masters, nodes, workers, racks, shaped) = Default::default();
        let mut network =
            Self { masters, nodes, workers, core: core.clone(), rack: rack.clone(), racks, topology, shaped };
        if topology.link.is_some() {
            network.limit(core.attach(&rack, "10.3.0.0/16")?, [topology.uplink.or(topology.link), topology.link])?;
        }
        if let Some(Racks { count, uplink }) = topology.racks {
            for number in 0..count {
                let (router, port) = (Machine::router()?, Ipv4Addr::from_bits(RACKS.to_bits() + number).to_string());
                network.limit(core.attach(&router, &port)?, [Some(uplink); 2])?;
                network.racks.push((router, port));
            }
        }
        let masters = (0..master_count).map(|number| network.add_machine(&core, MASTERS, number, None));
        network.masters = masters.collect::<Result<_>>()?;
        let workers =
            (0..topology.workers).map(|number| network.add_to_rack(&core, WORKERS, number, topology.worker_link));
        network.workers = workers.collect::<Result<_>>()?;
        (0..node_count).try_for_each(|_| network.add_node().map(drop))?;
        Ok(network)
    }

    pub fn add_node(&mut self) -> Result<Machine> {
        let machine = self.add_to_rack(&self.rack.clone(), NODES, self.nodes.len(), self.topology.node_link)?;
        self.nodes.push(machine.clone());
        Ok(machine)
    }

    /// Without racks, the machine goes behind `router`.
    fn add_to_rack(&mut self, router: &Machine, first: Ipv4Addr, number: usize, speed: Option<u64>) -> Result<Machine> {
        let Some((rack, port)) = self.rack_of(number).cloned() else {
            return self.add_machine(router, first, number, speed);
        };
        let machine = self.add_machine(&rack, first, number, speed)?;
        self.core.configure("ip", &format!("route add {} dev {port}\n", machine.ip))?;
        Ok(machine)
    }

    fn rack_of(&self, machine: usize) -> Option<&(Machine, String)> {
        self.racks.get(machine.checked_rem(self.racks.len())?)
    }

    /// The router that the node or worker machine of this number is joined to, which is `usual` without racks.
    fn router_of<'a>(&'a self, machine: usize, usual: &'a Machine) -> &'a Machine {
        self.rack_of(machine).map_or(usual, |(rack, _)| rack)
    }

    fn add_machine(&mut self, router: &Machine, first: Ipv4Addr, number: usize, speed: Option<u64>) -> Result<Machine> {
        let machine = Machine::new(Ipv4Addr::from_bits(first.to_bits() + u32::try_from(number)?))?;
        self.limit(router.attach(&machine, &format!("{}/32", machine.ip))?, [speed; 2])?;
        machine.configure("ip", &format!("address add {}/32 dev uplink\n", machine.ip))?;
        Ok(machine)
    }

    fn limit(&mut self, ends: [End; 2], speeds: [Option<u64>; 2]) -> Result<()> {
        for link in ends.into_iter().zip(speeds).filter_map(|(sender, bits)| Some(Link { sender, bits: bits? })) {
            link.shape()?;
            self.shaped.push(link);
        }
        Ok(())
    }

    /// Gives one worker machine a link of this speed, in place of the others'.
    pub fn slow_down_worker(&self, machine: usize, bits: u64) -> Result<()> {
        let worker = &self.workers[machine];
        let ends = [
            (self.router_of(machine, &self.core).clone(), worker.ip.to_string()),
            (worker.clone(), "uplink".to_owned()),
        ];
        ends.into_iter().try_for_each(|sender| Link { sender, bits }.shape())
    }

    /// Drops every packet to or from a worker machine, and tells no sender.
    pub fn cut_off_worker(&self, machine: usize) -> Result<()> {
        self.router_of(machine, &self.core).drop_packets("add", &self.workers[machine], "all")
    }

    /// The same, but only between it and the other workers.
    pub fn part_from_other_workers(&self, machine: usize) -> Result<()> {
        self.router_of(machine, &self.core).drop_packets("add", &self.workers[machine], &format!("{WORKERS}/16"))
    }

    /// Cuts a master's machine off in the same way, or joins it again.
    pub fn set_master_cut_off(&self, master: usize, is_cut_off: bool) -> Result<()> {
        self.core.drop_packets(if is_cut_off { "add" } else { "del" }, &self.masters[master], "all")
    }

    pub fn set_node_cut_off(&self, node: usize, is_cut_off: bool) -> Result<()> {
        self.router_of(node, &self.rack).drop_packets(if is_cut_off { "add" } else { "del" }, &self.nodes[node], "all")
    }

    /// Lifts every link's limit meanwhile, to fill a cache quickly.
    pub fn without_limits<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.shaped.iter().try_for_each(|link| link.set_queue("del", ""))?;
        let result = work();
        self.shaped.iter().try_for_each(Link::shape).and(result)
    }

    pub fn counters(&self) -> Result<Counters> {
        let sum = |machines: &[Machine], file, read: fn(&str) -> Option<u64>| -> Result<u64> {
            machines.iter().map(|machine| read(&machine.read(file)?).context("unexpected /proc format")).sum()
        };
        let received = |table: &str| received_on(table, "uplink");
        let everyone = [&self.workers[..], &self.nodes].concat();
        Ok(Counters {
            bytes_to_workers: sum(&self.workers, "dev", received)?,
            bytes_to_nodes: sum(&self.nodes, "dev", received)?,
            connections_opened: sum(&self.workers, "snmp", |table| tcp_counter(table, "ActiveOpens"))?,
            segments_sent: sum(&everyone, "snmp", |table| tcp_counter(table, "OutSegs"))?,
            segments_resent: sum(&everyone, "snmp", |table| tcp_counter(table, "RetransSegs"))?,
        })
    }

    /// The bytes that have crossed each node's own link so far: from the node, and to it.
    pub fn node_link_bytes(&self) -> Result<Vec<[u64; 2]>> {
        self.link_bytes(&self.rack, &self.nodes)
    }

    /// The same for each worker machine.
    pub fn worker_link_bytes(&self) -> Result<Vec<[u64; 2]>> {
        self.link_bytes(&self.core, &self.workers)
    }

    fn link_bytes(&self, router: &Machine, machines: &[Machine]) -> Result<Vec<[u64; 2]>> {
        let routers = self.racks.iter().map(|(rack, _)| rack).chain([router]);
        let at_routers = routers.map(|router| router.read("dev")).collect::<Result<String>>()?;
        let both_ways = |machine: &Machine| {
            let sent = received_on(&at_routers, &machine.ip.to_string());
            let received = received_on(&machine.read("dev")?, "uplink");
            sent.zip(received).map(<[u64; 2]>::from).context("unexpected /proc format")
        };
        machines.iter().map(both_ways).collect()
    }

    /// For a program that starts servers of its own: each machine's address and namespace.
    pub fn describe(&self) -> serde_json::Value {
        let list = |machines: &[Machine]| {
            Vec::from_iter(machines.iter().map(|one| json!({"ip": one.ip, "namespace": one.path()})))
        };
        json!({"masters": list(&self.masters), "nodes": list(&self.nodes), "workers": list(&self.workers)})
    }

    /// Clients are dealt to the worker machines in turn.
    pub fn worker(&self, client: usize) -> &Machine {
        &self.workers[client % self.workers.len()]
    }

    /// The bytes a second that the links let pass between workers and nodes, each way, headers included. It ignores uplinks.
    pub fn speed(&self) -> Option<u64> {
        let Topology { link, node_link, worker_link, .. } = self.topology;
        let all = |each: Option<u64>, machines: &[Machine]| each.map(|bits| bits * machines.len() as u64);
        let limits = [link, all(node_link, &self.nodes), all(worker_link, &self.workers)];
        limits.into_iter().flatten().min().map(|bits| bits / 8)
    }
}

impl Counters {
    pub fn since(self, earlier: Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }

    pub fn plus(self, other: Self) -> Self {
        self.zip(other, u64::wrapping_add)
    }

    fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            bytes_to_workers: join(self.bytes_to_workers, other.bytes_to_workers),
            bytes_to_nodes: join(self.bytes_to_nodes, other.bytes_to_nodes),
            connections_opened: join(self.connections_opened, other.connections_opened),
            segments_sent: join(self.segments_sent, other.segments_sent),
            segments_resent: join(self.segments_resent, other.segments_resent),
        }
    }
}

/// The bytes that a device has received, from `/proc/net/dev`.
fn received_on(table: &str, device: &str) -> Option<u64> {
    let counters = table.lines().find_map(|line| line.trim_start().strip_prefix(device)?.strip_prefix(':'))?;
    counters.split_whitespace().next()?.parse().ok()
}

fn tcp_counter(snmp: &str, name: &str) -> Option<u64> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    lines.next()?.zip(lines.next()?).find(|(label, _)| *label == name)?.1.parse().ok()
}
