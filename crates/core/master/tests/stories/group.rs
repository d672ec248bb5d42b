//! Three real masters, and a scripted witness.

mod tenure;

use std::{sync::Arc, time::Duration};

use kvkeep_consensus::{LogStore, MemoryFolder, SnapshotStore};
use kvkeep_master::{Config, Effect, Master};
use kvkeep_protocol::{admin::*, control::*, mount::*, *};

use crate::stage::{OPERATOR, Stage, tenant};

const NODE: ConnectionId = ConnectionId(3);

fn address(master: usize) -> Address {
    format!("master:{}", master + 1).as_str().into()
}

/// With one scripted disk, which is the only witness.
struct Group {
    folders: [MemoryFolder; 3],
    running: [Option<(Master, LogStore, SnapshotStore)>; 3],
    starts: u8,
    now: Duration,
    mount: Mount,
    mounted_on: Option<usize>,
    reply: Option<AdminReply>,
    disk: NamespaceId,
    /// While set, it stores no mark.
    is_deaf: bool,
    configure: fn(&mut Config),
    lender: Option<tenure::Lender>,
}

impl Group {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(configure: fn(&mut Config)) -> Self {
        let mount = Mount {
            seen: None,
            replaces: None,
            newest: Newest::default(),
            ..Stage::with_nodes(1).node(0).mount.clone()
        };
        let (folders, running, now) = Default::default();
        let mut group = Self {
            folders,
            running,
            starts: 0,
            now,
            mount,
            mounted_on: None,
            reply: None,
            disk: 0.into(),
            is_deaf: false,
            configure,
            lender: None,
        };
        (0..3).for_each(|master| group.start(master));
        group.pass_ms(100);
        assert_eq!(group.ask(0, AdminRequest::Init { succeeds: None }), Some(AdminReply::Done));
        group.pass_ms(2000);
        group.mount();
        assert!(group.master(group.primary()).catalog().doubts().names_witnesses());
        group
    }

    fn start(&mut self, nth: usize) {
        let opened = kvkeep_consensus::open(Arc::new(self.folders[nth].clone())).unwrap();
        let mut config = Config::new(kvkeep_consensus::Config::new(address(nth), (0..3).map(address).collect()));
        (self.configure)(&mut config);
        self.starts += 1;
        let mut master = Master::new(config, opened.restored, [self.starts; 32], Time(self.now), self.now);
        master.connected(OPERATOR, Principal::Operator);
        self.running[nth] = Some((master, opened.log, opened.snapshots));
    }

    fn master(&mut self, nth: usize) -> &mut Master {
        &mut self.running[nth].as_mut().unwrap().0
    }

    fn primary(&self) -> usize {
        let leads = |it: &Option<(Master, _, _)>| it.as_ref().is_some_and(|it| it.0.announced().leads.is_some());
        self.running.iter().position(leads).expect("there is a primary")
    }

    fn post(&mut self, nth: usize, request: AdminRequest) {
        let now = Time(self.now);
        self.master(nth).receive(now, OPERATOR, ToMaster::Admin(RequestId(1), request));
    }

    fn ask(&mut self, nth: usize, request: AdminRequest) -> Option<AdminReply> {
        self.post(nth, request);
        self.pass_ms(10);
        self.reply.take()
    }

    fn tick(&mut self) {
        self.now += Duration::from_millis(10);
        self.running.iter_mut().flatten().for_each(|(master, ..)| master.tick(Time(self.now), self.now));
    }

    fn say(&mut self, nth: usize, message: NodeMessage) {
        let (now, disk) = (Time(self.now), self.disk);
        self.master(nth).receive(now, NODE, ToMaster::Node(disk, message));
    }

    /// Gives the status of the master that it mounted on.
    fn mount(&mut self) -> ClusterStatus {
        let primary = self.primary();
        self.master(primary).connected(NODE, Principal::Node);
        self.say(primary, NodeMessage::Mount(self.mount.clone()));
        self.mounted_on = Some(primary);
        self.pass_ms(500);
        self.mounted_on = None;
        self.master(primary).status()
    }

    fn pass_ms(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.tick();
            if let Some(primary) = self.mounted_on {
                self.say(primary, NodeMessage::Heartbeat(Health::Good, Load::default()));
            }
            while (0..3).any(|nth| self.turn(nth)) {}
        }
    }

    fn turn(&mut self, nth: usize) -> bool {
        let (now, Some((master, ..))) = (Time(self.now), &mut self.running[nth]) else { return false };
        let effects = Vec::from_iter(master.flush(now).unwrap());
        let is_busy = !effects.is_empty();
        for effect in effects {
            let (master, log, snapshots) = self.running[nth].as_mut().unwrap();
            match effect {
                Effect::Store(batch) => master.stored(now, log.write(&[batch]).unwrap()),
                Effect::Run(job) => master.finished(now, job.run()),
                Effect::WriteSnapshot(job) => master.snapshot_written(job.run(snapshots)),
                Effect::Send(_, FromMaster::Admin(_, reply)) => self.reply = Some(reply),
                Effect::LoadSnapshot(job) => drop(master.snapshot_loaded(job.run(snapshots).unwrap())),
                Effect::Send(link, FromMaster::Node(_, order)) => self.obey_on(link, nth, order),
                Effect::SendToPeer { to, message } => {
                    if let Some((peer, ..)) = &mut self.running[(0..3).find(|&it| address(it) == to).unwrap()] {
                        peer.peer_message(now, &address(nth), message);
                    }
                }
                _ => {}
            }
        }
        is_busy
    }

    fn obey(&mut self, from: usize, order: NodeOrder) {
        let answer = match order {
            NodeOrder::Fence { mark, mount, .. } => {
                (self.mount.replaces, self.mount.newest.mount, self.mount.seen) =
                    (Some(mount), Some(mount), Some(mark));
                NodeMessage::Fenced { epoch: mark.epoch, mount }
            }
            NodeOrder::SendReport { mount, .. } => {
                NodeMessage::Report { mount, from: 0, copies: Generations(Vec::new()), next: None }
            }
            NodeOrder::Witness(mark) if !self.is_deaf => NodeMessage::Witnessed(*self.mount.seen.insert(mark)),
            NodeOrder::Ping(ping) => NodeMessage::Pong(ping),
            NodeOrder::Remount => NodeMessage::Mount(self.mount.clone()),
            _ => return,
        };
        self.say(from, answer);
    }
}

#[test]
fn a_status_names_its_own_master_as_the_primary_only_once_a_majority_agrees() {
    let mut group = Group::new();
    let old = group.primary();
    let named = |reply| match reply {
        Some(AdminReply::Status(status)) => status.primary,
        other => panic!("{other:?}"),
    };
    assert_eq!(named(group.ask(old, AdminRequest::Status)), Some(address(old)));

    // It is frozen through a failover, and wakes alone.
    let frozen = group.running[old].take();
    group.pass_ms(2000);
    assert_ne!(group.primary(), old);
    group.running = Default::default();
    group.running[old] = frozen;
    group.post(old, AdminRequest::Status);
    group.pass_ms(900);
    assert_eq!(named(group.reply.take()), None);
}

#[test]
fn a_replaced_witness_keeps_its_seat_until_every_master_has_stored_that() {
    for returns in [true, false] {
        let mut group = Group::new();
        let (primary, absent) = (group.primary(), (group.primary() + 1) % 3);
        group.running[absent] = None;
        group.master(primary).closed(NODE);
        group.pass_ms(2000);
        (group.disk, group.mount.seen, group.mount.replaces) = (1.into(), None, None);
        let status = group.mount();
        assert!(status.problems.iter().any(|it| it.message.contains("masters remove")), "{status:?}");
        assert!(status.namespaces.iter().all(|disk| disk.seated));
        if returns {
            group.start(absent);
        } else {
            group.ask(primary, AdminRequest::RemoveMaster(address(absent)));
        }
        group.mount();
        assert_eq!(Vec::from_iter(group.mount().namespaces.iter().map(|disk| disk.seated)), [false, true]);
    }
}

#[test]
fn a_primary_hands_over_if_its_host_steals_its_time_and_not_if_all_hosts_do() {
    for stolen_from_standbys in [2, 60] {
        let mut group = Group::new();
        let (old, now) = (group.primary(), Time(group.now));
        for nth in 0..3 {
            let stolen = if nth == old { 60 } else { stolen_from_standbys };
            group.master(nth).set_busy(now, Busy { part: "core thread".into(), percent: 70 }, stolen);
        }
        group.pass_ms(1600);
        assert_eq!(group.primary() != old, stolen_from_standbys == 2);
        group.pass_ms(3000);
        let problems = group.master(group.primary()).status().problems;
        let named = Vec::from_iter(problems.into_iter().filter(|it| it.kind == "master_slow").map(|it| it.subject));
        assert_eq!(named, Vec::from_iter((stolen_from_standbys == 2).then(|| address(old).to_string())));
    }
}

#[test]
fn the_commands_of_0_5_0_recover_no_master() {
    let mut group = Group::new();
    let lone = group.primary();
    (0..3).filter(|&it| it != lone).for_each(|master| group.running[master] = None);
    group.start(lone);
    group.pass_ms(2000);
    let nodes_lost = true;
    for request in
        [AdminRequest::CanRecover { nodes_lost }, AdminRequest::Recover { nodes_lost }, AdminRequest::StartNewCluster]
    {
        assert!(matches!(group.ask(lone, request), Some(AdminReply::Refused(why)) if why.contains(MAKE_A_NEW_CLUSTER)));
    }
    group.pass_ms(5000);
    assert_eq!(group.master(lone).consensus().primary(), None);
}

/// Otherwise the first master's old drive could elect itself beside the witness, while the second served on alone.
#[test]
fn a_sole_master_is_replaced_only_once_the_witness_has_stored_a_mark_from_after_its_successor_joined() {
    let mut group = Group::with(|Config { consensus, .. }| {
        consensus.join = consensus.me != address(0);
        consensus.masters.truncate(1);
    });
    assert_eq!(group.ask(0, AdminRequest::AddMaster(address(1))), Some(AdminReply::Done));
    let (before, remove) = (group.mount.seen, AdminRequest::RemoveMaster(address(0)));
    group.is_deaf = true;
    group.pass_ms(500);
    assert!(matches!(group.ask(0, remove.clone()), Some(AdminReply::Busy(why)) if why.contains("witnesses")));
    group.is_deaf = false;
    group.mount();
    assert!(group.mount.seen > before);
    assert_eq!(group.ask(0, remove), Some(AdminReply::Done));
    group.pass_ms(2000);
    assert_eq!(group.primary(), 1);
}
