//! Recoveries among three real masters, where it matters which one takes the order and which wins.

mod tenure;

use std::{sync::Arc, time::Duration};

use kvkeep_consensus::{LogStore, MemoryFolder, SnapshotStore};
use kvkeep_master::{Config, Effect, Master};
use kvkeep_protocol::{admin::*, control::*, mount::*, *};

use crate::stage::{OPERATOR, Stage, tenant};

const NODE: ConnectionId = ConnectionId(3);
const RECOVER: AdminRequest = AdminRequest::Recover { nodes_lost: false };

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
    stored: Recovery,
    mounted_on: Option<usize>,
    reply: Option<AdminReply>,
    disk: NamespaceId,
    loads_for_ever: bool,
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
        let (folders, running, now, stored) = Default::default();
        let mut group = Self {
            folders,
            running,
            starts: 0,
            now,
            mount,
            stored,
            mounted_on: None,
            reply: None,
            disk: 0.into(),
            loads_for_ever: false,
            configure,
            lender: None,
        };
        (0..3).for_each(|master| group.start(master));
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

    /// Stops between two flushes.
    fn run_until(&mut self, done: impl Fn(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_secs(5);
        while !done(self) {
            assert!(self.now < deadline);
            if !(0..3).any(|nth| self.turn(nth)) {
                self.tick();
            }
        }
    }

    fn tick(&mut self) {
        self.now += Duration::from_millis(10);
        self.running.iter_mut().flatten().for_each(|(master, ..)| master.tick(Time(self.now), self.now));
    }

    fn say(&mut self, nth: usize, message: NodeMessage) {
        let (now, disk) = (Time(self.now), self.disk);
        self.master(nth).receive(now, NODE, ToMaster::Node(disk, message));
    }

    fn say_leaderless(&mut self, nth: usize) {
        self.master(nth).connected(NODE, Principal::Node);
        self.say(
            nth,
            NodeMessage::Leaderless {
                latest: self.stored,
                seen: self.mount.seen,
                is_copy: false,
                cluster: None,
                is_unstamped: false,
            },
        );
    }

    fn recovered(&self) -> NodeMessage {
        NodeMessage::Recovered { latest: self.stored, is_durable: true, seen: self.mount.seen }
    }

    /// Gives the status of the master that it mounted on.
    fn mount(&mut self) -> ClusterStatus {
        let primary = self.primary();
        self.master(primary).connected(NODE, Principal::Node);
        self.say(primary, self.recovered());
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
                Effect::LoadSnapshot(_) if self.loads_for_ever => {}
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
            NodeOrder::Recover(recovery) => {
                self.stored = recovery;
                self.recovered()
            }
            NodeOrder::Fence { mark, mount, .. } => {
                (self.mount.replaces, self.mount.newest.mount, self.mount.seen) =
                    (Some(mount), Some(mount), Some(mark));
                NodeMessage::Fenced { epoch: mark.epoch, mount }
            }
            NodeOrder::SendReport { mount, .. } => {
                NodeMessage::Report { mount, from: 0, copies: Generations(Vec::new()), next: None }
            }
            NodeOrder::Witness(mark) => NodeMessage::Witnessed(*self.mount.seen.insert(mark)),
            NodeOrder::Ping(ping) => NodeMessage::Pong(ping),
            NodeOrder::Remount => NodeMessage::Mount(self.mount.clone()),
            _ => return,
        };
        self.say(from, answer);
    }

    /// Restarts two masters, which then wait for the third. Gives the one that is ahead, the other, and the third.
    fn restart_two(&mut self) -> [usize; 3] {
        let [ahead, behind, absent] = [0, 1, 2].map(|nth| (self.primary() + nth) % 3);
        for stopped in [behind, absent] {
            self.running[stopped] = None;
            self.ask(ahead, AdminRequest::SetQuota { tenant: tenant(), bytes: Some(1 << (30 + stopped)) });
        }
        [ahead, behind].into_iter().for_each(|master| self.start(master));
        self.pass_ms(2000);
        [ahead, behind, absent]
    }
}

fn has(status: &ClusterStatus, kind: &str) -> bool {
    status.problems.iter().any(|problem| problem.kind == kind)
}

#[test]
fn a_recovery_forgives_what_a_disk_showed_to_the_master_that_lost_its_election_and_nothing_later() {
    let cases = [(0, false), (1, false), (0, true), (1, true)];
    for (order, (went_on, restarts)) in
        [RECOVER, AdminRequest::StartNewCluster].iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut group = Group::new();
        let primary = group.primary();
        let lost = Mark { epoch: Epoch(7), position: 100, nonce: 7, signature: 0 };
        let marks =
            [0, went_on].map(|more| group.master(primary).catalog().sign(Mark { position: 100 + more, ..lost }));
        // After an attempt to empty the cache that a restart has cut short, the next election empties it.
        group.running[(primary + 2) % 3] = None;
        group.pass_ms(1000);
        group.mount.seen = Some(marks[0]);
        assert!(has(&group.mount(), "history_lost"));
        group.ask(primary, RECOVER);
        let [ahead, behind, _] = group.restart_two();
        group.say_leaderless(behind);
        group.ask(behind, RECOVER);
        group.post(behind, order.clone());
        // Only the winner has stored its election.
        group.run_until(|group| group.master(ahead).consensus().forced_recoveries() > 0);
        group.turn(ahead);
        [ahead, behind].into_iter().filter(|_| restarts).for_each(|master| group.start(master));
        group.pass_ms(2000);
        assert_eq!(group.primary(), ahead);

        group.mount.seen = Some(marks[1]);
        let status = group.mount();
        // A new cluster has given up all of the old one's history.
        let is_ahead = went_on > 0 && *order == RECOVER;
        assert_eq!(has(&status, "history_lost"), is_ahead, "{order:?}: {status:?}");
        assert_eq!(status.namespaces.iter().any(|it| it.state == NamespaceState::Open), !is_ahead);
    }
}

#[test]
fn a_primary_finishes_a_recovery_that_its_election_overtook_unless_history_was_lost() {
    for (is_lost, silence_ms) in [(false, 0), (false, 10_000), (true, 0), (true, 10_000)] {
        let mut group = Group::new();
        let primary = group.primary();
        let lost =
            group.master(primary).catalog().sign(Mark { epoch: Epoch(7), position: 100, nonce: 7, signature: 0 });
        let [ahead, _, absent] = group.restart_two();
        group.mount.seen = if is_lost { Some(lost) } else { group.mount.seen };
        group.say_leaderless(ahead);
        group.ask(ahead, RECOVER);
        group.pass_ms(silence_ms);
        group.start(absent);
        group.pass_ms(2000);
        assert_eq!((group.primary(), group.stored.number), (ahead, 1));
        assert_eq!(has(&group.master(ahead).status(), "recovery_unfinished"), is_lost || silence_ms > 0);

        let status = group.mount();
        assert_eq!((has(&status, "history_lost"), has(&status, "recovery_unfinished")), (is_lost, false));
        assert_eq!(group.master(ahead).consensus().forced_recoveries(), u32::from(!is_lost));
        if !is_lost {
            group.running[ahead] = None;
            group.pass_ms(2000);
            let status = group.mount();
            // A recovery that empties the cache leaps over a thousand epochs.
            assert_eq!((status.epoch, status.namespaces[0].state), (Epoch(5), NamespaceState::Open));
            assert!(status.primary.is_some());
        }
    }
}

impl Group {
    /// A recovery that empties the cache leaps over a thousand epochs.
    #[track_caller]
    fn assert_cache_was_kept(&mut self) {
        let status = self.mount();
        assert!(status.epoch < Epoch(1000) && status.primary.is_some(), "{status:?}");
        assert_eq!(status.namespaces[0].state, NamespaceState::Open);
    }

    fn order(&mut self, nth: usize) {
        self.say_leaderless(nth);
        self.ask(nth, RECOVER);
        assert_eq!(self.ask(nth, RECOVER), Some(AdminReply::Done));
    }
}

#[test]
fn a_recovery_keeps_the_cache_after_an_order_has_lapsed_or_its_master_has_restarted() {
    for lapses in [true, false] {
        let mut group = Group::new();
        let [ahead, behind, _] = group.restart_two();
        if lapses {
            let frozen = group.running[behind].take();
            group.order(ahead);
            group.pass_ms(15_000);
            group.running[behind] = frozen;
        } else {
            group.say_leaderless(ahead);
            group.ask(ahead, RECOVER);
            group.start(ahead);
        }
        group.pass_ms(2000);
        group.order(ahead);
        group.pass_ms(2000);
        assert_eq!(group.stored.number, 2);
        group.assert_cache_was_kept();
    }
}

#[test]
fn an_interrupted_recovery_is_finished_unaided_though_another_master_wins() {
    let mut group = Group::new();
    let [_, behind, absent] = group.restart_two();
    group.say_leaderless(behind);
    group.ask(behind, RECOVER);
    group.start(absent);
    group.pass_ms(2000);
    assert_ne!(group.primary(), behind);
    group.mount();
    group.pass_ms(2000);
    group.assert_cache_was_kept();
}

#[test]
fn no_recovery_is_judged_while_a_master_within_reach_is_loading() {
    let mut group = Group::new();
    (0..3).for_each(|nth| group.master(nth).snapshot_now());
    group.pass_ms(100);
    let [ahead, behind, _] = group.restart_two();
    group.loads_for_ever = true;
    group.start(ahead);
    group.pass_ms(1000);
    for request in [AdminRequest::CanRecover { nodes_lost: true }, RECOVER, AdminRequest::StartNewCluster] {
        for asked in [ahead, behind] {
            assert_eq!(group.ask(asked, request.clone()), Some(AdminReply::Loading(address(ahead))));
        }
    }
}

#[test]
fn a_log_that_neither_folders_nor_witnesses_vouch_for_is_not_left_to_an_operators_word() {
    for witness_returns in [true, false] {
        let mut group = Group::new();
        let [ahead, behind, absent] = group.restart_two();
        for emptied in [ahead, absent] {
            group.folders[emptied] = MemoryFolder::default();
            group.start(emptied);
        }
        group.pass_ms(2000);
        assert!(matches!(group.ask(behind, RECOVER), Some(AdminReply::Busy(why)) if why.contains("witnesses")));
        if witness_returns {
            group.order(behind);
            group.pass_ms(2000);
            group.assert_cache_was_kept();
        } else {
            assert_eq!(group.ask(behind, AdminRequest::Recover { nodes_lost: true }), Some(AdminReply::Done));
            group.pass_ms(2000);
            assert_eq!(group.master(group.primary()).status().namespaces, []);
        }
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
fn an_order_whose_master_is_gone_is_given_again_unaided_unless_history_was_lost() {
    for is_lost in [false, true] {
        let mut group = Group::new();
        let primary = group.primary();
        let lost = group.master(primary).catalog().sign(Mark { epoch: Epoch(7), position: 9, nonce: 7, signature: 0 });
        let [ahead, behind, absent] = group.restart_two();
        group.say_leaderless(behind);
        group.ask(behind, RECOVER);
        [behind, absent].into_iter().for_each(|master| group.start(master));
        group.pass_ms(2000);
        group.mount();
        group.running[behind] = None;
        group.mount.seen = if is_lost { Some(lost) } else { group.mount.seen };
        let is_led = |group: &mut Group| group.master(ahead).consensus().primary().is_some();
        assert!(!is_led(&mut group));
        for _ in 0..50 {
            if !is_led(&mut group) {
                [ahead, absent].into_iter().for_each(|master| group.say_leaderless(master));
            }
            group.pass_ms(200);
        }
        assert_eq!(is_led(&mut group), !is_lost);
        if !is_lost {
            group.assert_cache_was_kept();
        }
    }
}

#[test]
fn a_copy_of_a_witness_fences_no_absent_master() {
    let mut group = Group::new();
    let lone = (group.primary() + 1) % 3;
    [1, 2].into_iter().for_each(|step| group.running[(lone + step) % 3] = None);
    group.pass_ms(2000);
    group.master(lone).connected(NODE, Principal::Node);
    for is_copy in [true, false] {
        let is_taken = (0..20).any(|_| {
            group.pass_ms(200);
            group.say(
                lone,
                NodeMessage::Leaderless {
                    latest: group.stored,
                    seen: group.mount.seen,
                    is_copy,
                    cluster: None,
                    is_unstamped: false,
                },
            );
            group.ask(lone, AdminRequest::Recover { nodes_lost: true }) == Some(AdminReply::Done)
        });
        assert_eq!((is_taken, group.stored.number), (!is_copy, u32::from(!is_copy)));
    }
    group.pass_ms(1000);
    group.assert_cache_was_kept();
}
