//! The shape of one run. Each seed turns on only some kinds of fault, since a run with all of them rarely gets far
//! enough to find what one of them does alone.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::Fault;

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// Each has these masters and nodes, and faults of its own.
    pub groups: usize,
    pub masters: usize,
    /// Disks, which may share a node.
    pub nodes: usize,
    pub disks_per_node: usize,
    /// Clients take turns at two tenants.
    pub clients: usize,
    /// Whether the last node is the first client's lent disk.
    pub lender: bool,
    /// Whether the first node takes no objects.
    pub has_witness: bool,
    /// Whether the clients share a cache on their machine.
    pub local_cache: bool,
    /// Whether nodes refer reads to clients.
    pub peers: bool,
    /// Whether callers say how fast they could recompute, while faults strike.
    pub recomputes: bool,
    /// A few objects' worth, so that every range is reused constantly.
    pub disk_bytes: u64,
    /// The first disk is then large enough for every key, and each put asks for one copy. Nothing need be evicted.
    pub roomy: bool,
    pub max_object_bytes: u64,
    pub keys: usize,
    /// Without removes, a value goes only by eviction or replacement, and far fewer witnesses are asked.
    pub removes: bool,
    /// Whether most puts name a key space, and the operator keeps purging those.
    pub key_spaces: bool,
    pub lease: Duration,
    /// Mostly far shorter than the default, which no fault here would outlast.
    pub demote_silent: Duration,
    /// The mean time between one client's calls.
    pub call_gap: Duration,
    /// The mean one-way delay of the network.
    pub delay: Duration,
    /// Bytes a second on each link to a master, each way.
    pub link_speed: u64,
    /// The messages that a link holds. One that is cut or frozen for a few seconds reaches that, and closes.
    pub link_queue: usize,
    /// What each message from a client takes on the link into a master's machine, which all its clients share.
    pub shared_link_time: Duration,
    /// What answering one lookup takes a master.
    pub lookup_time: Duration,
    /// What the core thread takes over each key of any other request. At zero, nothing ever waits for it.
    pub core_time: Duration,
    /// Whether the primary sends its clients to the standbys.
    pub crowded: bool,
    /// How far apart the masters' wall clocks start.
    pub wall_skew_s: i32,
    /// The only master whose wall clock may jump. With `None` any may, and objects may then expire early.
    pub wrong_clock: Option<usize>,
    /// Copies in a page of a report.
    pub report_page: u32,
    /// The mean time that a disk takes.
    pub disk_delay: Duration,
    /// The chance that any one step of a transfer is held for up to seconds.
    pub stalls: f64,
    pub snapshot_after_bytes: u64,
    /// Small, so that the eviction policy is often away, and lags by anything up to seconds.
    pub least_policy_turn: usize,
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    pub faults_for: Duration,
    /// After this, clients only read until the faults stop.
    pub writes_for: Duration,
    /// Until then the lent disk is the only one, and no fault strikes.
    pub nodes_come_after: Option<Duration>,
    /// Whether [`Fault::TurnBack`] loses some masters and empties the rest.
    pub empties_survivors: bool,
    /// Whether disks are copied as files, and not as whole drives. [`Fault::TurnBack`] then puts such copies back too.
    pub copies_files: bool,
    /// A second cluster serves too, and some of the masters' addresses lead to it now and then.
    pub has_neighbour: bool,
    /// All the masters once boot on empty folders.
    pub loses_volumes: bool,
    pub has_false_marks: bool,
    /// Whether a third of the faults leave a node or a master ill, and not dead.
    pub has_partial_faults: bool,
    /// Whether half of the puts pin, where else few do, and a prefix may leave its head to be pinned by name.
    pub pins_often: bool,
    /// Whether half of the puts ask to be kept for some seconds, with heads that they only name.
    pub keeps: bool,
    /// Whether half of the puts have a time to live, and every other client renews those.
    pub renews: bool,
    /// Whether a client saves what it could not load, with no options, as an engine does.
    pub saves_again: bool,
    /// Whether neighbouring blocks have one size, so that saves pack them into runs, and prompts branch.
    pub packs: bool,
    /// Whether a prefix that is read in parts is a streaming load.
    pub streams: bool,
    /// Whether the clients encrypt, and peers forge.
    pub encrypts: bool,
    /// Whether every prompt begins with the same two blocks, as with a system prompt, and then goes its own way.
    pub shares_a_head: bool,
    /// With none, no host has a label. With some, a third of the faults strike a whole rack.
    pub racks: usize,
    /// Whether clients name their racks, and so save there.
    pub clients_name_racks: bool,
    /// Whether even the smallest object earns an extra copy when it is read.
    pub covers_all_reads: bool,
    /// Whether an operator rolls out releases meanwhile.
    pub upgrades: bool,
}

impl Plan {
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        fn any<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
            *choices.choose(rng).expect("there are choices")
        }
        let (ms, us) = (Duration::from_millis, Duration::from_micros);
        // One run in eight has objects of several chunks.
        let large = rng.random_ratio(1, 8);
        let share = any(rng, &[0.15, 0.3, 0.6, 1.0]);
        let plan = Self {
            seed,
            groups: 1,
            masters: any(rng, &[1, 3, 3, 3, 3, 3, 5]),
            nodes: rng.random_range(1..=4),
            clients: rng.random_range(2..=4),
            lender: rng.random_ratio(1, 3),
            disk_bytes: if large { 2 << 20 } else { any(rng, &[96 << 10, 160 << 10, 512 << 10]) },
            max_object_bytes: if large { 600_000 } else { any(rng, &[4000, 20_000]) },
            keys: any(rng, &[4, 16, 64]),
            key_spaces: false,
            lease: ms(any(rng, &[1200, 1200, 2000, 10_000])),
            call_gap: ms(if large { 100 } else { any(rng, &[10, 30, 80]) }),
            delay: us(any(rng, &[100, 1000, 8000])),
            disk_delay: us(any(rng, &[100, 1000, 15_000])),
            stalls: any(rng, &[0.0, 0.002, 0.03]),
            snapshot_after_bytes: any(rng, &[5000, 50_000, 1 << 20]),
            faults: Fault::ALL.iter().copied().filter(|_| rng.random_bool(share)).collect(),
            fault_gap: ms(any(rng, &[250, 700, 1500])),
            faults_for: ms(12_000),
            writes_for: Duration::MAX,
            nodes_come_after: None,
            empties_survivors: false,
            copies_files: false,
            has_witness: false,
            has_neighbour: false,
            loses_volumes: false,
            has_false_marks: false,
            has_partial_faults: false,
            pins_often: false,
            keeps: false,
            renews: false,
            saves_again: false,
            packs: false,
            streams: false,
            encrypts: false,
            shares_a_head: false,
            racks: 0,
            clients_name_racks: false,
            covers_all_reads: false,
            upgrades: false,
            disks_per_node: any(rng, &[1, 1, 2, 4]),
            roomy: rng.random_ratio(1, 8),
            link_speed: any(rng, &[100_000, 1 << 30, 1 << 30]),
            wall_skew_s: any(rng, &[0, 2, 60]),
            report_page: any(rng, &[2, 8, 16_384]),
            local_cache: rng.random_ratio(1, 4),
            demote_silent: ms(any(rng, &[700, 1500, 30_000])),
            least_policy_turn: any(rng, &[0, 3, 64]),
            wrong_clock: any(rng, &[Some(0), Some(0), Some(1), None]),
            removes: rng.random_ratio(4, 5),
            peers: seed % 4 == 1,
            recomputes: false,
            link_queue: 200,
            shared_link_time: Duration::ZERO,
            lookup_time: us(any(rng, &[10, 10, 2000])),
            core_time: Duration::ZERO,
            crowded: rng.random_ratio(2, 3),
        };
        // The oracle sees less after this fault, so most runs do without it.
        let turns_back = rng.random_ratio(1, 3);
        let faults = plan.faults.iter().copied().filter(|&fault| turns_back || fault != Fault::TurnBack).collect();
        Self { roomy: plan.roomy && !large && !plan.lender, faults, ..plan }
    }

    /// The same, with a witness if a lender would be alone, since that could take no put.
    pub(crate) fn with_enough_nodes(self) -> Self {
        if self.lender && self.nodes == 1 { Self { nodes: 2, has_witness: true, ..self } } else { self }
    }

    /// The same, with full disks that are then only read, while hosts come and go and nothing is damaged.
    pub fn resting(self) -> Self {
        Self {
            nodes: self.nodes.max(3),
            disks_per_node: 1,
            disk_bytes: self.disk_bytes.min(8 * self.max_object_bytes).max(96 << 10).next_multiple_of(4096),
            keys: 64,
            roomy: false,
            lease: Duration::from_millis(1200),
            faults: vec![Fault::Kill, Fault::Freeze, Fault::Isolate, Fault::RestartAtExpiry],
            faults_for: Duration::from_secs(30),
            writes_for: Duration::from_secs(5),
            ..self
        }
    }

    /// The same, with prompts that pack. A run takes only a small part of a disk, so blocks shrink or disks grow.
    pub fn packed(self) -> Self {
        match self.max_object_bytes {
            ..=20_000 => Self { packs: true, max_object_bytes: self.max_object_bytes / 4, ..self },
            _ => Self { packs: true, max_object_bytes: 400_000, disk_bytes: 24 << 20, ..self },
        }
    }

    /// The same, with more nodes, in two to four racks, and prompts that branch. Half of the time the disks have room.
    pub fn in_racks(self) -> Self {
        Self {
            racks: [2, 3, 3, 4][self.seed as usize / 2 % 4],
            nodes: self.nodes + 4,
            disks_per_node: self.disks_per_node.min(2),
            disk_bytes: if self.seed.is_multiple_of(2) { 2 << 20 } else { self.disk_bytes },
            roomy: false,
            ..self.packed()
        }
    }

    /// The same, with extra copies of all that is read, and the nodes for them.
    pub fn with_extras(self) -> Self {
        Self { covers_all_reads: true, nodes: self.nodes + 1, disks_per_node: self.disks_per_node.min(2), ..self }
    }

    /// The same, with a lender that is there before the nodes, and away when they come.
    pub fn lender_first(self) -> Self {
        Self {
            nodes: self.nodes.max(2),
            lender: true,
            roomy: false,
            nodes_come_after: Some(Duration::from_secs(3)),
            ..self
        }
    }

    /// The same, with only emptied masters left once they have gone back in time.
    pub fn emptied(self) -> Self {
        Self { masters: self.masters.max(3), empties_survivors: true, ..self.turning_back() }
    }

    /// The same, beside a second cluster. One that has most of the voters' addresses looks like a cluster made anew, so the
    /// group never shrinks that far.
    pub fn with_neighbour(mut self) -> Self {
        if self.masters > 3 {
            self.demote_silent = Duration::from_secs(30);
        }
        Self { masters: self.masters.max(3), has_neighbour: true, ..self }
    }

    /// The same, but the masters once boot without their volumes, and nothing else spoils their folders.
    pub fn without_volumes(mut self) -> Self {
        let left_out = [Fault::LoseHistory, Fault::TurnBack, Fault::EmptyMaster, Fault::OldMaster, Fault::RottenMaster];
        self.faults.retain(|fault| !left_out.contains(fault));
        Self { loses_volumes: true, ..self }
    }

    /// The same, with [`Fault::TurnBack`] as one fault in five.
    pub fn turning_back(mut self) -> Self {
        self.faults.retain(|&fault| fault != Fault::LoseHistory);
        self.faults.extend(vec![Fault::TurnBack; 1 + self.faults.len() / 4]);
        self
    }
}
