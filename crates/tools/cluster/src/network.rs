//! Machines and links on one host: network namespaces joined by veth pairs, and shaped with `tc`.
//!
//! ```text
//! workers ─┐                                  ┌─ node
//!          ├─ core router ══ link ══ rack router
//! masters ─┘                                  └─ node
//! ```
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

const OWN_NAMESPACE: &str = "/proc/thread-self/ns/net";
/// Both ends of every link have this hardware address, so that no machine needs ARP, whose table the whole host shares.
const ETHERNET: &str = "mtu 9000 address 02:00:00:00:00:01";
const CORE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const MASTERS: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);
const WORKERS: Ipv4Addr = Ipv4Addr::new(10, 2, 0, 1);
const NODES: Ipv4Addr = Ipv4Addr::new(10, 3, 0, 1);

/// Speeds are in bits a second, each way. `None` is as fast as the host can go.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Topology {
    pub workers: usize,
    /// Between all of the nodes and everything else.
    pub link: Option<u64>,
    pub node_link: Option<u64>,
    pub worker_link: Option<u64>,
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

/// What a machine has done since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub connections_opened: u64,
    pub segments_sent: u64,
    pub segments_resent: u64,
}

#[derive(Debug)]
pub struct Network {
    pub masters: Vec<Machine>,
    pub nodes: Vec<Machine>,
    pub workers: Vec<Machine>,
    /// Reaches every machine, so operators work from here.
    pub core: Machine,
    /// The nodes' router, which is the core itself unless there is a link between them.
    pub rack: Machine,
    topology: Topology,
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

    pub fn counters(&self) -> Result<Counters> {
        let _visit = self.visit()?;
        let [devices, snmp] = ["dev", "snmp"].map(|file| fs::read_to_string(format!("/proc/thread-self/net/{file}")));
        let (devices, snmp) = (devices?, snmp?);
        let device = devices.lines().find_map(|line| line.trim_start().strip_prefix("uplink:")).unwrap_or_default();
        let column = |index| device.split_whitespace().nth(index)?.parse().ok();
        let tcp = |name| {
            let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
            lines.next()?.zip(lines.next()?).find(|(label, _)| *label == name)?.1.parse().ok()
        };
        let read = || {
            Some(Counters {
                received_bytes: column(0)?,
                sent_bytes: column(8)?,
                connections_opened: tcp("ActiveOpens")?,
                segments_sent: tcp("OutSegs")?,
                segments_resent: tcp("RetransSegs")?,
            })
        };
        read().context("unexpected /proc format")
    }

    /// Joins a machine, or a router with all of `addresses` behind it, to this router. The port is named after them.
    fn attach(&self, other: &Machine, addresses: &str, speed: Option<u64>) -> Result<()> {
        let (port, path) = (addresses.split('/').next().unwrap_or_default(), other.path());
        let lines = format!(
            "link add name {port} {ETHERNET} type veth peer name uplink {ETHERNET} netns {path}\n\
             link set {port} arp off up\nroute add {addresses} dev {port}\n"
        );
        self.configure("ip", &lines)?;
        other.configure("ip", "link set lo up\nlink set uplink arp off up\nroute add default dev uplink\n")?;
        let Some(bits) = speed else { return Ok(()) };
        // A switch's buffer holds a few milliseconds. A burst under the kernel's 64 KiB packets would split them.
        let (burst, limit) = ((bits / 8 / 1000).max(128 << 10), (bits / 8 / 200).max(1 << 20));
        let shape = |device| format!("qdisc add dev {device} root tbf rate {bits}bit burst {burst} limit {limit}\n");
        self.configure("tc", &shape(port))?;
        other.configure("tc", &shape("uplink"))
    }

    fn add_machine(&self, first: Ipv4Addr, number: usize, speed: Option<u64>) -> Result<Machine> {
        let machine = Self::new(Ipv4Addr::from_bits(first.to_bits() + u32::try_from(number)?))?;
        self.attach(&machine, &format!("{}/32", machine.ip), speed)?;
        machine.configure("ip", &format!("address add {}/32 dev uplink\n", machine.ip))?;
        Ok(machine)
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
        if topology.link.is_some() {
            core.attach(&rack, "10.3.0.0/16", topology.link)?;
        }
        let on_core = |first, count, speed| -> Result<Vec<_>> {
            (0..count).map(|number| core.add_machine(first, number, speed)).collect()
        };
        let (masters, workers) =
            (on_core(MASTERS, masters, None)?, on_core(WORKERS, topology.workers, topology.worker_link)?);
        let mut network = Self { masters, nodes: Vec::new(), workers, core, rack, topology };
        (0..nodes).try_for_each(|_| network.add_node().map(drop))?;
        Ok(network)
    }

    pub fn add_node(&mut self) -> Result<Machine> {
        let machine = self.rack.add_machine(NODES, self.nodes.len(), self.topology.node_link)?;
        self.nodes.push(machine.clone());
        Ok(machine)
    }

    /// Clients are dealt to the worker machines in turn.
    pub fn worker(&self, client: usize) -> &Machine {
        &self.workers[client % self.workers.len()]
    }

    /// The bytes a second that the links let pass between workers and nodes, each way, headers included.
    pub fn speed(&self) -> Option<u64> {
        let Topology { link, node_link, worker_link, .. } = self.topology;
        let all = |each: Option<u64>, machines: &[Machine]| each.map(|bits| bits * machines.len() as u64);
        let limits = [link, all(node_link, &self.nodes), all(worker_link, &self.workers)];
        limits.into_iter().flatten().min().map(|bits| bits / 8)
    }
}

impl Counters {
    pub fn of(machines: &[Machine]) -> Result<Self> {
        machines.iter().try_fold(Self::default(), |sum, one| Ok(sum.zip(one.counters()?, u64::wrapping_add)))
    }

    pub fn since(self, earlier: Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }

    pub fn plus(self, other: Self) -> Self {
        self.zip(other, u64::wrapping_add)
    }

    fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            received_bytes: join(self.received_bytes, other.received_bytes),
            sent_bytes: join(self.sent_bytes, other.sent_bytes),
            connections_opened: join(self.connections_opened, other.connections_opened),
            segments_sent: join(self.segments_sent, other.segments_sent),
            segments_resent: join(self.segments_resent, other.segments_resent),
        }
    }
}
