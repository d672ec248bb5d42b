//! What goes wrong. Faults overlap freely. One master's disk at a time may go bad and cost nothing. With more, in
//! `LoseHistory` and `TurnBack`, objects may be lost but none may return.

use std::{rc::Rc, time::Duration};

use kvkeep_consensus::MemoryFolder;
use kvkeep_node::Disk;
use kvkeep_protocol::probe;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    nodes::FaultyDisk,
    recovery::AFTERMATH,
    world::{HostId, World},
};

macro_rules! faults {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault { $($(#[$doc])* $name,)* }

        impl Fault {
            pub const ALL: &[Fault] = &[$(Fault::$name,)*];

            fn label(self) -> &'static str {
                match self { $(Fault::$name => concat!("fault: ", stringify!($name)),)* }
            }
        }
    };
}

faults! {
    Kill,
    /// Loses or tears unsynced writes.
    PowerCut,
    /// Of every host at once.
    Blackout,
    Freeze,
    Isolate,
    /// Any two sides, one way or both.
    Partition,
    /// The primary loses its standbys, but not its clients or nodes.
    CutOffPrimary,
    ResetLink,
    ClockJump,
    /// A node comes back just as its lease ends.
    RestartAtExpiry,
    FailingDisk,
    MisdirectedWrite,
    BitRot,
    EmptyDisk,
    /// A node runs on a new file for longer than a lease, and then its real disk is back at the same path.
    AbsentDisk,
    /// A disk is restored from a backup. Half of the time its original is put back later.
    OldDisk,
    ClonedDisk,
    EmptyMaster,
    OldMaster,
    RottenMaster,
    FullMaster,
    /// Hand over, drain, forget, purge or set a quota.
    Operate,
    /// A standby and a node miss some changes. Then the other masters are lost for good.
    LoseHistory,
    /// Most masters, or the only one, come back with old disks.
    TurnBack,
    /// The primary and every second node are killed at once.
    RestartWave,
}

impl World {
    pub fn strike(&mut self) {
        if !self.stormy {
            return;
        }
        let gap = self.up_to(self.plan.fault_gap * 2);
        self.later(gap, World::strike);
        for host in self.master_hosts() {
            if self.has_caught_up(host) {
                self.masters.entry(host).or_default().joined = true;
                self.bad_master.take_if(|bad| *bad == host && !self.masters[&host].is_copied);
            }
        }
        if self.plan.has_partial_faults && self.rng.random_ratio(1, 3) {
            self.strike_partly();
        } else if self.plan.racks > 0 && !self.plan.faults.is_empty() && self.rng.random_ratio(1, 3) {
            self.strike_a_rack();
        } else if let Some(&fault) = self.plan.faults.choose(&mut self.rng) {
            tracing::info!(?fault);
            if fault != Fault::ClonedDisk {
                self.oracle.upset(self.plan.lease);
            }
            if self.inflict(fault).is_some() {
                probe::reached(fault.label());
            }
        }
    }

    /// The primary is the likeliest.
    fn any_host(&mut self) -> HostId {
        match self.primary().map(|(host, _)| host) {
            Some(primary) if self.rng.random_ratio(1, 3) => primary,
            _ => self.rng.random_range(0..self.hosts.len()),
        }
    }

    /// Short, or longer than an election, or longer than the usual lease.
    pub fn for_a_while(&mut self, undo: impl FnOnce(&mut World) + 'static) {
        let longest = *[100, 800, 3000].choose(&mut self.rng).expect("there are choices");
        let span = self.up_to(Duration::from_millis(longest));
        self.later(span, |world| {
            undo(world);
            world.release_waiting();
        });
    }

    fn bounce(&mut self, host: HostId, power_cut: bool) -> Option<()> {
        self.hosts[host].up.then_some(())?;
        self.kill(host, power_cut);
        self.for_a_while(move |world| world.start(host));
        Some(())
    }

    fn sever(&mut self, links: Vec<(HostId, HostId)>) {
        tracing::info!(?links, "cut");
        self.cut.extend(&links);
        self.for_a_while(move |world| world.cut.retain(|link| !links.contains(link)));
    }

    /// `None` if this fault can't happen now.
    fn inflict(&mut self, fault: Fault) -> Option<()> {
        let (host, everyone) = (self.any_host(), 0..self.hosts.len());
        match fault {
            Fault::Kill | Fault::PowerCut => self.bounce(host, fault == Fault::PowerCut)?,
            Fault::Blackout => everyone.for_each(|host| _ = self.bounce(host, true)),
            Fault::RestartWave => {
                let nodes = self.node_hosts().step_by(2 * self.plan.disks_per_node);
                nodes.chain([self.primary()?.0]).for_each(|host| _ = self.bounce(host, false));
            }
            Fault::Freeze => {
                tracing::info!(host, "frozen");
                let (hosts, up) = (self.same_process(host), self.hosts[host].up);
                self.hosts[hosts.clone()].iter_mut().for_each(|host| host.frozen = up);
                self.for_a_while(move |world| world.hosts[hosts].iter_mut().for_each(|host| host.frozen = false));
            }
            Fault::Isolate => self.sever(
                everyone.filter(|&other| other != host).flat_map(|other| [(host, other), (other, host)]).collect(),
            ),
            Fault::Partition => {
                let (ours, theirs): (Vec<_>, Vec<_>) = everyone.partition(|_| self.rng.random());
                let both_ways = self.rng.random();
                let links = ours
                    .iter()
                    .flat_map(|&a| theirs.iter().flat_map(move |&b| [(a, b), if both_ways { (b, a) } else { (a, b) }]));
                self.sever(links.collect());
            }
            Fault::CutOffPrimary => {
                let (primary, _) = self.primary()?;
                // Some clients and nodes stay on its side only, and never hear of its successor.
                let loyal: Vec<_> = everyone
                    .filter(|&other| other == primary || other >= self.plan.masters && self.rng.random())
                    .collect();
                let standbys = self.master_hosts().filter(|&other| other != primary);
                self.sever(
                    standbys
                        .flat_map(|standby| loyal.iter().flat_map(move |&other| [(other, standby), (standby, other)]))
                        .collect(),
                );
            }
            Fault::ResetLink => (0..4).for_each(|_| self.reset_a_link()),
            Fault::ClockJump => {
                let jump = self.up_to(Duration::from_secs(20));
                self.hosts[host].skew += jump;
                if self.master_hosts().contains(&host) {
                    self.oracle.masters_steady_clock_jumped(jump);
                }
                let host = self.plan.wrong_clock.unwrap_or(host);
                self.hosts[host].wall_skew_s = self.rng.random_range(-1_000_000..1_000_000);
                if self.plan.wrong_clock.is_none() {
                    self.oracle.distrust_clocks();
                }
            }
            Fault::Operate => self.operate()?,
            Fault::LoseHistory => self.lose_history()?,
            Fault::TurnBack => self.turn_back()?,
            Fault::EmptyMaster | Fault::OldMaster | Fault::RottenMaster | Fault::FullMaster => {
                self.spoil_master(fault)?
            }
            _ => self.spoil_node(fault)?,
        }
        Some(())
    }

    fn spoil_node(&mut self, fault: Fault) -> Option<()> {
        let host = self.rng.random_range(self.node_hosts());
        let (disk, namespace) = (self.disk(host), self.nodes[&host].node.as_ref()?.namespace());
        tracing::info!(host, %namespace);
        match fault {
            Fault::RestartAtExpiry => {
                self.kill(host, false);
                let back = self.plan.lease - Duration::from_millis(200) + self.up_to(Duration::from_millis(250));
                self.later(back, move |world| world.start(host));
            }
            Fault::FailingDisk if self.rng.random() => {
                // A part of the drive is away, half of the time from the index on, and perhaps over a restart.
                let from = if self.rng.random() { 8192 } else { self.rng.random_range(8192..self.plan.disk_bytes) };
                let bytes = from..from + self.rng.random_range(1..self.plan.disk_bytes / 2);
                self.oracle.unreadable(namespace, bytes.clone());
                disk.memory.set_unreadable_range(bytes);
                self.for_a_while(move |_| disk.memory.set_unreadable(false));
                if self.rng.random() {
                    self.kill(host, false);
                    self.start(host);
                }
            }
            Fault::FailingDisk => {
                disk.memory.set_failing(true);
                let bodies = self.nodes[&host].node.as_ref()?.geometry().data.offset;
                let unreadable_from = *[0, bodies, u64::MAX].choose(&mut self.rng)?;
                self.oracle.unreadable(namespace, unreadable_from..u64::MAX);
                disk.memory.set_unreadable_range(unreadable_from..u64::MAX);
                self.for_a_while(move |_| {
                    disk.memory.set_failing(false);
                    disk.memory.set_unreadable(false);
                });
            }
            Fault::MisdirectedWrite => disk.misdirect_to.set(Some(self.rng.random())),
            Fault::BitRot => {
                // Half of the time in the superblock or the index.
                let within = if self.rng.random() { 16 << 10 } else { self.plan.disk_bytes };
                let (offset, mut byte) = (self.rng.random_range(0..within), [0]);
                disk.memory.read_at(offset, &mut byte).ok()?;
                self.oracle.damaged(namespace);
                // Each superblock is the first sector of its block.
                if offset < 8192 && offset % 4096 < 512 {
                    self.oracle.lost_a_superblock(namespace);
                }
                disk.memory.write_at(offset, &[!byte[0]]).ok()?;
            }
            Fault::EmptyDisk | Fault::OldDisk => {
                let backup = self.nodes.get_mut(&host)?.backup.replace(disk.memory.image());
                let image = if fault == Fault::OldDisk { backup? } else { Vec::new() };
                self.bounce(host, false)?;
                self.nodes.get_mut(&host)?.disk = self.disk_with(image);
                if fault == Fault::EmptyDisk {
                    self.oracle.damaged(namespace);
                } else if self.rng.random() {
                    let stand_in = self.disk(host);
                    self.for_a_while(move |world| {
                        if Rc::ptr_eq(&world.disk(host), &stand_in) {
                            world.oracle.swapped(namespace);
                            world.swap_disk(host, disk);
                        }
                    });
                }
                // The copy may be of a namespace that this host had before it was emptied.
                if let Ok(Some(copy)) = kvkeep_node::inspect(&*self.disk(host)) {
                    self.oracle.swapped(copy.namespace);
                    if copy.cluster.is_none() {
                        self.clusters.unbound(copy.namespace);
                    }
                }
            }
            Fault::AbsentDisk => {
                let absence = self.plan.lease + self.up_to(Duration::from_secs(1));
                (absence <= AFTERMATH).then_some(())?;
                self.swap_disk(host, Rc::default());
                let stand_in = self.disk(host);
                self.later(absence, move |world| {
                    if Rc::ptr_eq(&world.disk(host), &stand_in) {
                        world.swap_disk(host, disk);
                    }
                });
            }
            Fault::ClonedDisk => {
                let spare = self.spare_host();
                (self.lent_host() != Some(host)).then_some(())?;
                self.kill(spare, false);
                self.nodes.entry(spare).or_default().disk = self.disk_with(disk.memory.image());
                self.oracle.cloned(namespace);
                self.for_a_while(move |world| world.start(spare));
            }
            _ => unreachable!("{fault:?} is not a node's"),
        }
        Some(())
    }

    fn swap_disk(&mut self, host: HostId, disk: Rc<FaultyDisk>) {
        self.kill(host, false);
        self.nodes.entry(host).or_default().disk = disk;
        self.oracle.upset(self.plan.lease);
        self.start(host);
    }

    /// Until the cluster is created and each master has joined it, their disks are all still empty or old.
    pub fn masters_have_joined(&self) -> bool {
        let founded = self.oracle.catalog.epoch().0 > 0 && self.master_hosts().all(|host| self.masters[&host].joined);
        founded && self.hosts.iter().all(|host| !host.lost)
    }

    /// Whether one disk may now go bad at no cost.
    pub fn masters_are_sound(&self) -> bool {
        self.masters_have_joined()
            && self.plan.masters > 1
            && self.bad_master.is_none()
            && !self.is_turning_back
            && !self.oracle.is_blind()
    }

    fn spoil_master(&mut self, fault: Fault) -> Option<()> {
        let host = self.rng.random_range(self.master_hosts());
        let folder = self.masters[&host].folder.clone();
        tracing::info!(host);
        if fault == Fault::FullMaster {
            folder.fail_after(Some(self.rng.random_range(0..20)));
            return Some(());
        }
        let backup = self.masters.get_mut(&host)?.backup.replace(folder.files());
        self.masters_are_sound().then_some(())?;
        let mut files = match fault {
            Fault::EmptyMaster => Default::default(),
            Fault::OldMaster => backup?,
            _ => folder.files(),
        };
        if fault == Fault::RottenMaster {
            let bytes = files.values_mut().filter(|bytes| bytes.len() > 64).choose(&mut self.rng)?;
            // Past the header, since a file that no longer says it is ours is refused, and waits for an operator.
            let at = self.rng.random_range(64..bytes.len());
            bytes[at] ^= 0x10;
        }
        self.bounce(host, false)?;
        let is_copied = fault == Fault::OldMaster && self.rng.random();
        let master = self.masters.get_mut(&host)?;
        (master.folder, master.is_copied) = (MemoryFolder::with_files(files), is_copied);
        self.bad_master = Some(host);
        Some(())
    }
}
