//! Until the level rises, an absent master may run 0.5.0 and be recovered. The others then serve only on a lease.

use kvkeep_protocol::objects::Reserved;

use super::*;
use crate::stage::{CLIENT, SMALL};

const LENDER: ConnectionId = ConnectionId(4);
const LENT: u128 = 9;

/// A second scripted disk, on another host than the witness.
pub(super) struct Lender {
    mount: Mount,
}

impl Group {
    fn beside_0_5_0() -> Self {
        Self::with(|config| config.release.level = Level::SPARES)
    }

    /// The first recovery, as a master of 0.5.0 would sign it.
    fn signed_recovery(&mut self) -> Recovery {
        let mark = Mark { epoch: Epoch(1), position: u64::MAX, nonce: 0, signature: 0 };
        Recovery { number: 1, id: self.master(self.primary()).catalog().sign(mark).signature & ((1 << 40) - 1) }
    }

    pub(super) fn obey_on(&mut self, link: ConnectionId, from: usize, order: NodeOrder) {
        let Some(lender) = self.lender.as_mut().filter(|_| link == LENDER) else { return self.obey(from, order) };
        let answer = match order {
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
        self.lender.get_or_insert(Lender { mount });
        let primary = self.primary();
        for _ in 0..25 {
            self.lender_says(primary, NodeMessage::Heartbeat(Health::Good, Load::default()));
            self.pass_ms(200);
        }
        !self.master(primary).status().problems.iter().any(|it| it.message.contains("gets and puts are unavailable"))
    }
}

/// B1786.
#[test]
fn the_rest_serve_on_when_any_master_is_lost_with_the_only_witness() {
    for step in 0..3 {
        let mut group = Group::beside_0_5_0();
        assert!(group.serves_with_lender());
        group.running[(group.primary() + step) % 3] = None;
        group.pass_ms(1000);
        assert!(group.serves_with_lender());
    }
}

#[test]
fn a_disk_that_the_absent_master_never_knew_is_no_deputy() {
    let mut group = Group::beside_0_5_0();
    group.running[(group.primary() + 1) % 3] = None;
    assert!(!group.serves_with_lender());
}

/// B2005. The old file may have stored the absent master's recovery before it was wiped.
#[test]
fn a_witness_that_was_replaced_in_place_renews_no_tenure_until_the_absent_master_returns() {
    let mut group = Group::beside_0_5_0();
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
    let mut group = Group::beside_0_5_0();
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
    let mut group = Group::beside_0_5_0();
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

/// B1786.
#[test]
fn once_the_level_has_risen_they_need_no_witness_to_serve() {
    let mut group = Group::new();
    group.running[(group.primary() + 1) % 3] = None;
    assert!(group.serves_with_lender());
}

#[test]
fn a_witness_that_has_stored_a_recovery_deposes_the_primary_only_until_the_level_rises() {
    for (mut group, stands_down) in [(Group::beside_0_5_0(), true), (Group::new(), false)] {
        let (primary, latest) = (group.primary(), group.signed_recovery());
        group.say(primary, NodeMessage::Recovered { latest, is_durable: true, seen: None });
        group.pass_ms(5000);
        assert_eq!((0..3).all(|master| group.master(master).announced().leads.is_none()), stands_down);
    }
}

#[test]
fn a_deputy_that_has_stored_a_recovery_renews_no_lease_and_a_forged_one_deposes_no_one() {
    for is_forged in [false, true] {
        let mut group = Group::beside_0_5_0();
        assert!(group.serves_with_lender());
        let (primary, genuine) = (group.primary(), group.signed_recovery());
        group.running[(primary + 1) % 3] = None;
        let latest = Recovery { id: genuine.id ^ u64::from(is_forged), ..genuine };
        group.lender_says(primary, NodeMessage::Recovered { latest, is_durable: true, seen: None });
        group.pass_ms(100);
        assert_eq!(group.master(primary).announced().leads.is_some(), is_forged);
        assert!(!is_forged || !group.serves_with_lender());
    }
}

#[test]
fn with_a_master_away_a_put_waits_for_the_only_witness_to_restart_but_not_for_ever() {
    let mut stage = Stage::new(1, |config| config.release.level = Level::SPARES);
    assert_eq!(stage.admin(AdminRequest::AddMaster("away:1".into())), AdminReply::Done);
    stage.node(0).beating = false;
    let put = stage.wanted(1, SMALL);
    for (wait_ms, answer) in [(6000, Reserved::Later), (7000, Reserved::Unwitnessed)] {
        stage.pass_ms(wait_ms);
        assert_eq!(stage.reserve(CLIENT, &put), answer);
    }
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    stage.pass_ms(1000);
    stage.put(1);
    assert_eq!(stage.hits(1..2), 1);
}
