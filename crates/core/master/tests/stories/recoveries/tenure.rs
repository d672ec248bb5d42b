//! Only one side of a recovery serves, and the loss of one machine stops neither.

use super::*;

const LENDER: ConnectionId = ConnectionId(4);
const LENT: u128 = 9;

/// A second scripted disk, on another host than the witness.
pub(super) struct Lender {
    mount: Mount,
    stored: Recovery,
}

impl Group {
    pub(super) fn obey_on(&mut self, link: ConnectionId, from: usize, order: NodeOrder) {
        let Some(lender) = self.lender.as_mut().filter(|_| link == LENDER) else { return self.obey(from, order) };
        let answer = match order {
            NodeOrder::Recover(latest) => {
                lender.stored = latest;
                NodeMessage::Recovered { latest, is_durable: true, seen: None }
            }
            NodeOrder::Ping(ping) => NodeMessage::Pong(ping),
            NodeOrder::Remount => NodeMessage::Mount(lender.mount.clone()),
            _ => return,
        };
        self.lender_says(from, answer);
    }

    fn lender_says(&mut self, nth: usize, message: NodeMessage) {
        let now = Time(self.now);
        self.master(nth).connected(LENDER, Principal::Tenant(tenant()));
        self.master(nth).receive(now, LENDER, ToMaster::Node(LENT.into(), message));
    }

    /// Whether the primary still serves after it has long heard the lender alone.
    fn serves_with_lender(&mut self) -> bool {
        let disk = Disk { address: "lender:1".into(), host: "lender".into(), ..self.mount.disk.clone() };
        let mount = Mount { disk, seen: None, replaces: None, newest: Newest::default(), ..self.mount.clone() };
        let latest = self.lender.get_or_insert(Lender { mount, stored: Recovery::default() }).stored;
        let primary = self.primary();
        if latest.number > 0 {
            self.lender_says(primary, NodeMessage::Recovered { latest, is_durable: true, seen: None });
        }
        for _ in 0..25 {
            self.lender_says(primary, NodeMessage::Heartbeat(Health::Good, Load::default()));
            self.pass_ms(200);
        }
        !self.master(primary).status().problems.iter().any(|it| it.message.contains("gets and puts are unavailable"))
    }

    /// How long it takes, if it is carried out.
    fn recover_alone(&mut self, lone: usize, mut meanwhile: impl FnMut(&mut Self, u64)) -> Option<u64> {
        (200..6000).step_by(200).find(|&ms| {
            self.pass_ms(190);
            meanwhile(self, ms);
            self.say_leaderless(lone);
            self.ask(lone, AdminRequest::Recover { nodes_lost: true }) == Some(AdminReply::Done)
        })
    }

    fn bring_lender(&mut self, lone: usize) {
        let latest = self.lender.as_ref().unwrap().stored;
        let word = NodeMessage::Leaderless { latest, seen: None, is_copy: false, cluster: None, is_unstamped: false };
        self.lender_says(lone, word);
    }

    fn stop_all_but_a_standby(&mut self) -> usize {
        let lone = (self.primary() + 1) % 3;
        [1, 2].into_iter().for_each(|step| self.running[(lone + step) % 3] = None);
        self.pass_ms(2000);
        lone
    }
}

/// B1786.
#[test]
fn the_rest_serve_on_when_any_master_is_lost_with_the_only_witness() {
    for step in 0..3 {
        let mut group = Group::new();
        assert!(group.serves_with_lender());
        group.running[(group.primary() + step) % 3] = None;
        group.pass_ms(1000);
        assert!(group.serves_with_lender());
    }
}

#[test]
fn a_disk_that_the_absent_master_never_knew_is_no_deputy() {
    let mut group = Group::new();
    group.running[(group.primary() + 1) % 3] = None;
    assert!(!group.serves_with_lender());
}

#[test]
fn a_recovery_needs_the_deputy_which_then_renews_no_other_tenure() {
    let mut group = Group::new();
    assert!(group.serves_with_lender());
    let lone = (group.primary() + 1) % 3;
    let mut cut_off = std::mem::take(&mut group.running);
    group.running[lone] = cut_off[lone].take();
    assert_eq!((group.recover_alone(lone, |_, _| {}), group.stored.number), (None, 0));
    assert!(group.recover_alone(lone, |group, _| group.bring_lender(lone)).is_some());
    group.pass_ms(1000);
    group.assert_cache_was_kept();

    group.running = cut_off;
    let (primary, genuine) = (group.primary(), group.stored);
    group.lender.as_mut().unwrap().stored.id ^= 1;
    assert!(!group.serves_with_lender());
    assert_eq!(group.primary(), primary, "a forged number deposes no one");
    group.lender_says(primary, NodeMessage::Recovered { latest: genuine, is_durable: true, seen: None });
    group.pass_ms(100);
    assert_eq!(group.master(primary).announced().leads, None);
}

/// B1950.
#[test]
fn no_deputy_counts_while_a_master_may_run_a_release_that_asks_for_none() {
    let mut group = Group::with(|config| config.release.level = Level::default());
    assert!(group.serves_with_lender());
    group.running[(group.primary() + 1) % 3] = None;
    assert!(!group.serves_with_lender());
}

/// B1951.
#[test]
fn a_copied_folder_that_drops_the_other_masters_cannot_take_their_only_witness() {
    let mut group = Group::new();
    assert!(group.serves_with_lender());
    let lone = group.stop_all_but_a_standby();
    group.configure = |it| (it.consensus.is_copied, it.consensus.masters) = (true, vec![it.consensus.me.clone()]);
    group.start(lone);
    assert_eq!((group.recover_alone(lone, |_, _| {}), group.stored.number), (None, 0));
}

/// B2005. The old file may have stored the absent master's recovery before it was wiped.
#[test]
fn a_witness_that_was_replaced_in_place_renews_no_tenure_until_the_absent_master_returns() {
    let mut group = Group::new();
    let (primary, absent) = (group.primary(), (group.primary() + 1) % 3);
    group.running[absent] = None;
    (group.disk, group.mount.seen, group.mount.replaces, group.mount.newest) =
        (1.into(), None, None, Newest::default());
    group.mount();
    group.mounted_on = Some(primary);
    let has_lapsed = |group: &mut Group| {
        group.pass_ms(5000);
        group.master(primary).status().problems.iter().any(|it| it.message.contains("gets and puts are unavailable"))
    };
    assert!(has_lapsed(&mut group));
    group.start(absent);
    assert!(!has_lapsed(&mut group));
    group.running[absent] = None;
    assert!(!has_lapsed(&mut group), "the new disk is now the witness");
}

/// B2005. So may one that an operator forgets, and the absent master still counts it.
#[test]
fn nor_does_one_that_was_forgotten() {
    let mut group = Group::new();
    let (primary, absent) = (group.primary(), (group.primary() + 1) % 3);
    group.running[absent] = None;
    assert!(!group.serves_with_lender());
    group.ask(primary, AdminRequest::Forget(group.disk));
    assert!(!group.serves_with_lender());
    assert!(group.master(primary).catalog().kept_disk(0.into()).is_none());
    assert_eq!(group.ask(primary, AdminRequest::RemoveMaster(address(absent))), Some(AdminReply::Done));
    assert!(group.serves_with_lender());
}

/// B2056. Its deputies would go with it.
#[test]
fn the_only_witness_is_not_forgotten_while_a_deputy_keeps_the_rest_serving() {
    let mut group = Group::new();
    assert!(group.serves_with_lender());
    let (primary, absent) = (group.primary(), (group.primary() + 1) % 3);
    group.running[absent] = None;
    assert!(group.serves_with_lender());
    let reply = group.ask(primary, AdminRequest::Forget(group.disk));
    assert!(matches!(&reply, Some(AdminReply::Refused(why)) if why.contains("masters remove")), "{reply:?}");
    assert!(group.serves_with_lender());
    assert_eq!(group.ask(primary, AdminRequest::RemoveMaster(address(absent))), Some(AdminReply::Done));
    group.pass_ms(100);
    group.ask(primary, AdminRequest::Forget(group.disk));
    assert!(group.serves_with_lender());
    assert!(group.master(primary).catalog().kept_disk(0.into()).is_none());
}

/// B1815.
#[test]
fn a_jump_of_the_clock_does_not_shorten_a_recoverys_wait() {
    let mut group = Group::new();
    let lone = group.stop_all_but_a_standby();
    let jump = |group: &mut Group, ms| group.now += Duration::from_millis(if ms == 800 { 1500 } else { 0 });
    assert!(group.recover_alone(lone, jump) > Some(2200));
}

/// B1816.
#[test]
fn a_recovery_waits_while_a_clone_of_its_witness_answers_another_primary() {
    let mut group = Group::new();
    let lone = group.stop_all_but_a_standby();
    group.master(lone).connected(ConnectionId(5), Principal::Node);
    let answer = |group: &mut Group, _| {
        let (now, pong) = (Time(group.now), ToMaster::Node(group.disk, NodeMessage::Pong(TENURE_PINGS.start)));
        group.master(lone).receive(now, ConnectionId(5), pong);
    };
    assert_eq!(group.recover_alone(lone, answer), None);
    assert!(group.recover_alone(lone, |_, _| {}) > Some(2000));
}
