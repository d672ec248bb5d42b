//! The name, ports and sizes that `kvkeep up` chose, kept so that it can resume.
//!
//! Invariant: a master's port never changes, because its address is its name among the others.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use kvkeep_cluster::{Cluster, Port, Spec};
use kvkeep_protocol::{ClusterName, MAX_GROUPS};
use kvkeep_units::parse_size;
use serde::{Deserialize, Serialize};

use crate::output;

pub const FILE: &str = "layout.json";
const VERSION: u64 = 1;
const USUAL_BASE_PORT: u16 = 7100;
const FIRST_NODE_OFFSET: usize = 10;

#[derive(Clone, clap::Args)]
pub struct Args {
    /// Holds the cluster's data and logs. The same directory again resumes the same cluster
    #[arg(long)]
    pub dir: PathBuf,
    /// How many groups, each with this many masters and nodes. A resumed cluster may grow [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=MAX_GROUPS as i64))]
    pub groups: Option<u16>,
    /// How many masters [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=9))]
    pub masters: Option<u16>,
    /// How many storage nodes. With fewer than 3, witnesses run too. A resumed cluster may grow [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=4096))]
    pub nodes: Option<u16>,
    /// Deals the masters and nodes out to this many racks, rack-0 and so on. A resumed cluster may change it [default: no labels]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub racks: Option<u16>,
    /// The size of each node's disk file. A resumed cluster's may grow [default: 1GiB]
    #[arg(long, value_parser = parse_size)]
    pub disk_size: Option<u64>,
    /// Masters listen from this port on, and nodes from 10 above it. Each further group is 100 higher. 0 picks free ports [default: 7100, if free]
    #[arg(long)]
    pub base_port: Option<u16>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Layout {
    version: u64,
    /// Where an earlier release made the cluster, this is learned from its masters.
    name: Option<String>,
    disk_size: u64,
    /// Zero for free ports.
    base_port: u16,
    masters: Vec<u16>,
    nodes: Vec<u16>,
    /// Its port, once the cluster has needed one.
    witness: Option<u16>,
    second_witness: Option<u16>,
    racks: Option<u16>,
    /// The cluster has never been ready. A first start that is cut short leaves folders, so those can't show this.
    #[serde(default)]
    is_new: bool,
    /// Tells 0.5.0 to start a sole node's witnesses.
    #[serde(default)]
    is_upgraded: bool,
}

/// What a resumed cluster is asked to grow to. It binds later starts only as far as it came about.
pub struct Growth {
    path: PathBuf,
    recorded: Layout,
    asked: Layout,
}

/// Claims every group's ports and records them, and starts nothing. Each group after the first has a folder in the first's.
pub fn resume_or_create(args: &Args) -> anyhow::Result<Vec<(Cluster, Growth)>> {
    let dir_of = |group: usize| args.dir.join(format!("group-{group}"));
    let made = (1..MAX_GROUPS).rfind(|&group| has_data(&dir_of(group))).map_or(1, |last| last + 1);
    let wanted = args.groups.map_or(made, usize::from);
    ensure!(wanted >= made, "cannot resume {}: it has {made} groups, and can only grow", args.dir.display());
    ensure!(
        made == 1 || has_data(&args.dir),
        "{} has later groups' folders and nothing of the first: put that back, or delete them to start empty",
        args.dir.display()
    );
    let mut groups = vec![plan_group(args, USUAL_BASE_PORT)?];
    let first = groups[0].1.asked.clone();
    let ports_each = (FIRST_NODE_OFFSET + first.nodes.len()).next_multiple_of(100);
    for group in 1..wanted {
        let mut own = Args { dir: dir_of(group), base_port: None, ..args.clone() };
        let mut base_port = 0;
        if !has_data(&own.dir) {
            fs::create_dir_all(&own.dir).with_context(|| format!("cannot make {}", own.dir.display()))?;
            (own.masters, own.nodes) = (Some(first.masters.len() as u16), Some(first.nodes.len() as u16));
            (own.racks, own.disk_size) = (first.racks, Some(first.disk_size));
            if first.base_port != 0 {
                base_port = u16::try_from(usize::from(first.base_port) + group * ports_each).unwrap_or(0);
            }
        }
        groups.push(plan_group(&own, base_port)?);
    }
    Ok(groups)
}

/// `usual_base_port` is used if it is free and the arguments give none.
fn plan_group(args: &Args, usual_base_port: u16) -> anyhow::Result<(Cluster, Growth)> {
    let path = args.dir.join(FILE);
    let earlier = read(&path)?.filter(|_| has_data(&args.dir));
    // New masters would make a cluster that those disks refuse, in the place to which the old folders must return.
    ensure!(
        earlier.is_none() || has_a_master(&args.dir),
        "{} has nodes' disks and no master's folder: put the folders back, or delete the disks to start empty",
        args.dir.display()
    );
    let mut layout = match earlier.clone() {
        Some(layout) => layout.agreeing_with(args).with_context(|| format!("cannot resume {}", args.dir.display()))?,
        None => Layout::new(args, usual_base_port),
    };
    let (masters, nodes) = match layout.claim() {
        Err(_) if args.base_port.is_none() && !has_data(&args.dir) => {
            layout.base_port = 0;
            layout.claim()?
        }
        claimed => claimed?,
    };
    layout.masters = masters.iter().map(Port::number).collect();
    layout.nodes = nodes.iter().map(Port::number).collect();
    let witnesses = layout.claim_witnesses()?;
    if earlier.is_none() {
        layout.write(&path)?;
    }
    let name = layout.name.as_deref().map(str::parse).transpose().with_context(|| format!("in {}", path.display()))?;
    let racks = layout.racks.map_or(0, usize::from);
    let spec = Spec {
        name,
        masters: masters.len(),
        nodes: nodes.len(),
        racks,
        disk_size: layout.disk_size,
        ..Spec::default()
    };
    let mut cluster = Cluster::plan_in(&args.dir, spec, masters, nodes)?;
    cluster.is_new = layout.is_new;
    let growth = Growth { path, recorded: earlier.unwrap_or_else(|| layout.clone()), asked: layout };
    witnesses.into_iter().for_each(|port| cluster.plan_witness(port));
    Ok((cluster, growth))
}

impl Growth {
    /// Whether the cluster has never been ready.
    pub fn is_unfinished(&self) -> bool {
        self.asked.is_new
    }

    pub fn finish(&mut self) {
        self.asked.is_new = false;
    }

    /// Call it when a start has ended, either way.
    pub fn record(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let sizes: Vec<_> = cluster.nodes.iter().map(|node| Some(fs::metadata(&node.data).ok()?.len())).collect();
        let mut layout = Layout { name: cluster.spec.name.map(|name| name.to_string()), ..self.asked.clone() };
        let made = sizes.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        layout.nodes.truncate(made.max(self.recorded.nodes.len()));
        if layout.disk_size > self.recorded.disk_size && sizes.iter().flatten().any(|size| *size < layout.disk_size) {
            output::note(format_args!(
                "not every disk could grow to {}; its log says why",
                output::size(layout.disk_size)
            ));
            layout.disk_size = self.recorded.disk_size;
        }
        if layout != self.recorded {
            layout.write(&self.path)?;
        }
        (self.recorded, self.asked) = (layout.clone(), layout);
        Ok(())
    }
}

/// A start that failed leaves a layout, and neither a master's directory nor a disk.
fn has_data(dir: &Path) -> bool {
    has_a_master(dir)
        || names_in(dir).any(|name| name.starts_with("node-") && name.ends_with(".disk") || name == "witness.disk")
}

fn has_a_master(dir: &Path) -> bool {
    names_in(dir).any(|name| name.starts_with("master-") && dir.join(name).is_dir())
}

fn names_in(dir: &Path) -> impl Iterator<Item = String> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.file_name().to_string_lossy().into_owned())
}

fn read(path: &Path) -> anyhow::Result<Option<Layout>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let foreign = || format!("{} is damaged, or was not written by kvkeep", path.display());
    let value: serde_json::Value = serde_json::from_slice(&bytes).with_context(foreign)?;
    let version = value["version"].as_u64().with_context(foreign)?;
    ensure!(version == VERSION, "{} has version {version}, and this kvkeep reads {VERSION}", path.display());
    serde_json::from_value(value).with_context(foreign)
}

impl Layout {
    /// Port 0 stands for one not yet chosen.
    fn new(args: &Args, usual_base_port: u16) -> Self {
        Self {
            version: VERSION,
            name: (!has_data(&args.dir)).then(|| ClusterName(rand::random()).to_string()),
            disk_size: args.disk_size.unwrap_or(1 << 30),
            base_port: args.base_port.unwrap_or(usual_base_port),
            masters: vec![0; args.masters.unwrap_or(3).into()],
            nodes: vec![0; args.nodes.unwrap_or(4).into()],
            witness: None,
            second_witness: None,
            racks: args.racks,
            is_new: !has_data(&args.dir),
            is_upgraded: true,
        }
    }

    fn write(&self, path: &Path) -> anyhow::Result<()> {
        output::replace_file(path, &serde_json::to_vec(self)?)
    }

    fn agreeing_with(mut self, args: &Args) -> anyhow::Result<Self> {
        let (masters, nodes) = (self.masters.len(), args.nodes.map_or(self.nodes.len(), usize::from));
        ensure!(
            args.masters.is_none_or(|wanted| masters == usize::from(wanted)),
            "it was made with --masters {masters}"
        );
        ensure!(nodes >= self.nodes.len(), "it has {} nodes, and can only grow", self.nodes.len());
        let (disk_size, base_port) = (self.disk_size, self.base_port);
        self.disk_size = args.disk_size.unwrap_or(disk_size);
        ensure!(self.disk_size >= disk_size, "it was made with --disk-size {disk_size}, and disks can only grow");
        let same_ports = args.base_port.is_none_or(|wanted| wanted == base_port || wanted == 0);
        ensure!(same_ports, "it was made with --base-port {base_port}");
        self.nodes.resize(nodes, 0);
        (self.racks, self.is_upgraded) = (args.racks.or(self.racks), true);
        Ok(self)
    }

    /// Claims the ports of the witnesses. Lenders are no witnesses, and most witnesses must be left
    /// when a node is away or its disk is restored.
    fn claim_witnesses(&mut self) -> anyhow::Result<Vec<Port>> {
        let wanted = match self.nodes.len() {
            0 | 2 => 1,
            1 => 2,
            _ => 0,
        };
        let (mut numbers, mut ports) = ([self.witness, self.second_witness], Vec::new());
        for (at, number) in numbers.iter_mut().enumerate() {
            if at < wanted || number.is_some() {
                let port = self.claim_witness(*number)?;
                *number = Some(port.number());
                ports.push(port);
            }
        }
        [self.witness, self.second_witness] = numbers;
        Ok(ports)
    }

    /// Only the masters talk to it, so any port will do if its own has been taken.
    fn claim_witness(&self, own: Option<u16>) -> anyhow::Result<Port> {
        let below_the_nodes = self.base_port.checked_add(FIRST_NODE_OFFSET as u16 - 1).filter(|_| self.base_port != 0);
        own.or(below_the_nodes).and_then(|port| Port::claim(port).ok()).map_or_else(Port::free, Ok)
    }

    fn claim(&self) -> anyhow::Result<(Vec<Port>, Vec<Port>)> {
        let claim_one = |offset: usize, chosen: u16| match (chosen, self.base_port) {
            (0, 0) => Port::free(),
            (0, base) => {
                let port = u16::try_from(usize::from(base) + offset).ok();
                Port::claim(port.with_context(|| format!("--base-port {base} leaves too few ports above it"))?)
            }
            _ => Port::claim(chosen),
        };
        let claim_all = |first: usize, ports: &[u16]| -> anyhow::Result<Vec<Port>> {
            (first..).zip(ports).map(|(offset, &chosen)| claim_one(offset, chosen)).collect()
        };
        Ok((claim_all(0, &self.masters)?, claim_all(FIRST_NODE_OFFSET, &self.nodes)?))
    }
}
