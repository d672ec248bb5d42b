//! Links to masters deliver whole frames in order, or close.

use std::{
    io::{ErrorKind, Write},
    sync::mpsc,
};

use kvkeep_net::{Admin, AdminError, Link, LinkEvent, MasterLinks, RotationStep};
use kvkeep_protocol::{
    ConnectionId, Epoch, Principal, RequestId,
    admin::{AdminReply, AdminRequest, ClusterStatus},
    control::{Announce, FromMaster, ToMaster},
    frame,
    wire::Wire,
};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;

const OPERATOR_GREETING: &[u8] = b"KVKEEP\x08\0\0\x05\0\0\0\x94\0\x03\xc0\xc0";

/// A master that says only what a test tells it to.
struct Master {
    endpoint: Endpoint,
    listener: tokio::net::TcpListener,
    address: Address,
}

impl Master {
    fn new(security: &Security) -> Self {
        let (listener, address) = listen();
        listener.set_nonblocking(true).unwrap();
        let endpoint = Endpoint::new(security, Role::Master(address.clone())).unwrap();
        Self { endpoint, listener: listener.try_into().unwrap(), address }
    }

    async fn accept(&self) -> Result<Link, Error> {
        self.endpoint.accept_link(self.listener.accept().await?.0).await
    }

    fn announce(&self, link: &Link, epoch: u32, masters: &[&Master]) {
        let masters = masters.iter().map(|master| master.address.clone()).collect();
        let announce = Announce {
            cluster: Some(1.into()),
            leads: Some(Epoch(epoch)),
            sender: self.address.clone(),
            masters,
            left_behind: Vec::new(),
            ticket: None,
            voters: Vec::new(),
            abstains: false,
            purged: None,
            history: None,
        };
        assert!(link.sender.send(&FromMaster::Announce(announce)));
    }
}

fn start(endpoint: Endpoint, seed: &Address) -> (MasterLinks, UnboundedReceiver<LinkEvent>) {
    let (sender, events) = unbounded_channel();
    (
        MasterLinks::start(endpoint, std::slice::from_ref(seed), move |_, event| drop(sender.send(event))).unwrap(),
        events,
    )
}

/// The next `Up` or `Down`.
async fn change(events: &mut UnboundedReceiver<LinkEvent>) -> (&'static str, u64) {
    loop {
        match tokio::time::timeout(PATIENCE, events.recv()).await.unwrap().unwrap() {
            LinkEvent::Up(connection) => return ("up", connection.0),
            LinkEvent::Down(connection) => return ("down", connection.0),
            _ => {}
        }
    }
}

/// A master's link to an operator that has said `bytes` and nothing more.
async fn link_to_raw_peer(bytes: &[u8]) -> (TcpStream, Link) {
    let master = Master::new(&Security::default());
    let mut peer = TcpStream::connect(master.address.as_str()).unwrap();
    peer.write_all(&[OPERATOR_GREETING, bytes].concat()).unwrap();
    (peer, master.accept().await.unwrap())
}

#[tokio::test]
async fn messages_from_many_threads_arrive_whole_and_in_each_threads_order() {
    const EACH: u64 = 100_000;
    let dir = authority();
    for security in [Security::default(), Security::new(Some(dir.path()))] {
        let master = Master::new(&security);
        let (links, mut events) = start(Endpoint::new(&security, Role::Operator).unwrap(), &master.address);
        let mut link = master.accept().await.unwrap();
        assert_eq!((change(&mut events).await, &link.peer), (("up", 1), &Principal::Operator));
        for first in [0, EACH] {
            let sender = links.sender().clone();
            let send = move |id| sender.send(ConnectionId(1), &ToMaster::Admin(RequestId(id), AdminRequest::Status));
            thread::spawn(move || (first..first + EACH).all(send));
        }
        let mut expected = [0, EACH];
        for _ in 0..2 * EACH {
            let ToMaster::Admin(RequestId(id), _) = link.reader.next().await.unwrap() else { panic!() };
            assert_eq!(id, expected[(id / EACH) as usize]);
            expected[(id / EACH) as usize] += 1;
        }
    }
}

#[tokio::test]
async fn masters_are_learned_redialled_and_forgotten() {
    let [first, second] = [(); 2].map(|()| Master::new(&Security::default()));
    let alias = first.address.as_str().replace("127.0.0.1", "localhost").parse().unwrap();
    let (_links, mut events) = start(plain(Role::Node), &alias);
    let link = first.accept().await.unwrap();
    first.announce(&link, 1, &[&first, &second]);
    drop(second.accept().await.unwrap());
    let _again = second.accept().await.unwrap();
    first.announce(&link, 2, &[&first, &second]);
    // The first master is not dialled a second time under its advertised address.
    for expected in [("up", 1), ("up", 2), ("down", 2), ("up", 3)] {
        assert_eq!(change(&mut events).await, expected);
    }
    first.announce(&link, 3, &[&first]);
    assert_eq!(change(&mut events).await, ("down", 3));
}

#[tokio::test]
async fn a_worker_that_has_another_master_dials_a_dead_one_once_and_then_waits() {
    let [first, second] = [(); 2].map(|()| Master::new(&Security::default()));
    let (_links, _events) = start(plain(Role::Tenant("tenant".into())), &first.address);
    let link = first.accept().await.unwrap();
    first.announce(&link, 1, &[&first, &second]);
    let dying = second.accept().await.unwrap();
    second.announce(&dying, 1, &[&first, &second]);
    dying.sender.flushed().await;
    drop(dying);
    let (redial, failed) = (second.listener.accept().await.unwrap(), std::time::Instant::now());
    drop(redial);
    second.accept().await.unwrap();
    assert!(failed.elapsed() >= Duration::from_millis(125), "{:?}", failed.elapsed());
}

#[tokio::test]
async fn a_black_holed_link_is_redialled_and_a_quiet_one_is_kept() {
    let [quiet, lost] = [(); 2].map(|()| Master::new(&Security::default()));
    let (_links, mut events) = start(plain(Role::Node), &quiet.address);
    let mut link = quiet.accept().await.unwrap();
    quiet.announce(&link, 1, &[&quiet, &lost]);
    tokio::spawn(async move { link.reader.next::<ToMaster>().await });
    let _unread = lost.accept().await.unwrap();
    let _again = lost.accept().await.unwrap();
    for expected in [("up", 1), ("up", 2), ("down", 2), ("up", 3)] {
        assert_eq!(change(&mut events).await, expected);
    }
}

#[tokio::test]
async fn a_bad_credential_reaches_the_sink() {
    let dir = authority();
    let master = Master::new(&Security::new(Some(dir.path())));
    let (_links, mut events) = start(plain(tenant("acme")), &master.address);
    assert!(master.accept().await.is_err());
    assert!(matches!(events.recv().await, Some(LinkEvent::Rejected(_, Rejection::Credential(_)))));
}

#[tokio::test]
async fn a_link_outlives_a_rotation_only_if_its_peer_was_renewed() {
    let dir = authority();
    let master = Master::new(&Security::new(Some(dir.path())));
    let (_renewed, mut renewed_events) = start(secured(&dir, Role::Node), &master.address);
    let mut renewed = master.accept().await.unwrap();
    // It trusts the new authority, so only the master can end its link.
    let rotate = |step| Authority::open(dir.path(), YEAR).unwrap().rotate(step).unwrap();
    rotate(RotationStep::Trust);
    let copy = credentials::copy_of(&dir);
    let (_revoked, _events) = start(secured(&copy, tenant("acme")), &master.address);
    let mut revoked = master.accept().await.unwrap();
    rotate(RotationStep::Switch);
    rotate(RotationStep::Retire);
    let revoked_and_one_more_look = async {
        assert!(revoked.reader.next::<ToMaster>().await.unwrap_err().to_string().contains("no longer trusted"));
        tokio::time::sleep(Duration::from_secs(3)).await;
    };
    tokio::select! {
        ended = renewed.reader.next::<ToMaster>() => panic!("{ended:?}"),
        () = revoked_and_one_more_look => {}
    }
    assert_eq!(change(&mut renewed_events).await, ("up", 1));
    assert!(renewed_events.is_empty());
}

#[tokio::test]
async fn only_a_master_is_accepted_as_one() {
    let dir = authority();
    let impostor = Master { endpoint: secured(&dir, tenant("rival")), ..Master::new(&Security::default()) };
    let client = secured(&dir, tenant("acme"));
    let (dialled, _) = tokio::join!(client.connect_master(&impostor.address), impostor.accept());
    assert!(matches!(rejection(dialled), Rejection::WrongPeer(_)));
}

#[tokio::test]
async fn an_oversized_frame_is_refused_before_its_body_arrives() {
    let (_peer, mut link) = link_to_raw_peer(&((1u32 << 20) + 1).to_le_bytes()).await;
    assert!(link.reader.next::<ToMaster>().await.unwrap_err().to_string().contains("over the limit of 1048576"));
}

#[tokio::test]
async fn a_peer_that_is_idle_or_stops_inside_a_frame_is_dropped() {
    for said in [&b""[..], b"\xff\xff\0\0half"] {
        let (_peer, mut link) = link_to_raw_peer(said).await;
        tokio::time::pause();
        assert_eq!(link.reader.next::<ToMaster>().await.unwrap_err().kind(), ErrorKind::TimedOut);
        tokio::time::resume();
    }
}

#[tokio::test]
async fn large_frames_give_their_share_of_memory_back() {
    let (master, node) = (Master::new(&Security::default()), plain(Role::Node));
    let (dialled, accepted) = tokio::join!(node.connect_master(&master.address), master.accept());
    let (dialled, mut accepted) = (dialled.unwrap(), accepted.unwrap());
    for round in 0..100 {
        let page = vec![round; 900_000];
        assert!(dialled.sender.send(&page) && dialled.sender.send(&round));
        assert!(accepted.reader.next::<Vec<u8>>().await.unwrap() == page);
        assert_eq!(accepted.reader.next::<u8>().await.unwrap(), round);
    }
}

#[tokio::test]
async fn a_peer_that_does_not_read_is_cut_off() {
    let (_peer, mut link) = link_to_raw_peer(b"").await;
    let mebibyte = vec![0u8; 1 << 20];
    assert!((0..100).any(|_| !link.sender.send(&mebibyte)));
    assert_eq!(link.sender.queued_bytes(), 0);
    assert_eq!(link.reader.next::<ToMaster>().await.unwrap_err().kind(), ErrorKind::ConnectionAborted);
}

#[test]
fn dropping_the_links_drops_the_sink() {
    let ((_listener, address), (sender, events)) = (listen(), mpsc::channel());
    drop(MasterLinks::start(plain(Role::Node), &[address], move |_, event| drop(sender.send(event))).unwrap());
    assert!(matches!(events.try_recv(), Err(mpsc::TryRecvError::Disconnected)));
}

#[tokio::test]
async fn a_tunnel_leads_only_to_a_master_and_keeps_the_diallers_own_credential() {
    let dir = authority();
    for security in [Security::default(), Security::new(Some(dir.path()))] {
        let [standby, primary, outsider] = [(); 3].map(|()| Master::new(&security));
        let client = Endpoint::new(&security, tenant("acme")).unwrap();
        let pass_on = async || {
            let socket = standby.listener.accept().await.unwrap().0;
            let accepted = standby.endpoint.accept_link_if(socket, |_, _| true).await.unwrap();
            assert!(accepted.wants_tunnel());
            accepted.tunnel(|master| *master == primary.address).await
        };
        let (refused, _) = tokio::join!(client.connect_master_via(&standby.address, &outsider.address), pass_on());
        assert_eq!(fault(refused), ErrorKind::HostUnreachable);
        assert!(outsider.listener.into_std().unwrap().accept().is_err());

        let talk = async {
            let (near, far) =
                tokio::join!(client.connect_master_via(&standby.address, &primary.address), primary.accept());
            let (mut near, far) = (near.unwrap(), far.unwrap());
            assert_eq!(far.peer, Principal::Tenant(TenantId::of("acme")));
            primary.announce(&far, 1, &[&primary]);
            assert!(matches!(near.reader.next().await, Ok(FromMaster::Announce(_))));
        };
        // The tunnel ends with its link.
        let _ = tokio::join!(talk, pass_on());
    }
}

#[tokio::test]
async fn one_masters_refusal_is_not_reported_while_another_may_yet_accept() {
    let dir = authority();
    let (stale, sound) = (Master::new(&Security::default()), Master::new(&Security::new(Some(dir.path()))));
    let (sender, mut events) = unbounded_channel();
    let seeds = [stale.address.clone(), sound.address.clone()];
    let _links =
        MasterLinks::start(secured(&dir, Role::Node), &seeds, move |_, event| drop(sender.send(event))).unwrap();
    // The second dial shows that the first one's outcome has been taken in.
    for _ in 0..2 {
        assert!(stale.accept().await.is_err());
    }
    let _link = sound.accept().await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up(_))));
}

#[tokio::test]
async fn a_tunnel_is_left_only_once_the_direct_link_is_up() {
    let [standby, primary] = [(); 2].map(|()| Master::new(&Security::default()));
    let (_links, mut events) = start(plain(Role::Node), &standby.address);
    let to_standby = standby.accept().await.unwrap();
    let masters = vec![standby.address.clone(), primary.address.clone()];
    let announce = Announce {
        purged: None,
        history: None,
        cluster: Some(1.into()),
        leads: None,
        sender: standby.address.clone(),
        voters: masters.clone(),
        masters,
        left_behind: Vec::new(),
        ticket: None,
        abstains: false,
    };
    assert!(to_standby.sender.send(&FromMaster::Announce(announce)));
    // A link that is not read answers no ping.
    let keep = |mut link: Link| tokio::spawn(async move { (link.reader.next::<ToMaster>().await, link.sender) });
    keep(to_standby);
    // The primary hangs up on every dial until the node turns to the standby.
    let socket = loop {
        tokio::select! {
            _ = primary.listener.accept() => {}
            accepted = standby.listener.accept() => break accepted.unwrap().0,
        }
    };
    let accepted = standby.endpoint.accept_link_if(socket, |_, _| true).await.unwrap();
    let meet = async {
        let next_link = async || loop {
            if let Ok(link) = primary.accept().await {
                break link;
            }
        };
        let tunnelled = next_link().await;
        primary.announce(&tunnelled, 1, &[&standby, &primary]);
        keep(tunnelled);
        keep(next_link().await);
        for expected in [("up", 1), ("up", 2), ("up", 3), ("down", 2)] {
            assert_eq!(change(&mut events).await, expected);
        }
    };
    let _ = tokio::join!(accepted.tunnel(|_| true), meet);
}

#[tokio::test]
async fn a_new_kind_of_notice_is_ignored_unless_it_sets_a_required_field() {
    #[derive(Wire)]
    struct Notice {
        kind: u8,
        #[wire(required)]
        must_be_obeyed: bool,
    }
    let (mut said, known) = (Vec::new(), ToMaster::Admin(RequestId(1), AdminRequest::Status));
    for must_be_obeyed in [false, true] {
        frame::encode(&Notice { kind: 100, must_be_obeyed }, &mut said);
        frame::encode(&known, &mut said);
    }
    let (_peer, mut link) = link_to_raw_peer(&said).await;
    assert_eq!(link.reader.next::<ToMaster>().await.unwrap(), known);
    let error = link.reader.next::<ToMaster>().await.unwrap_err().to_string();
    assert!(error.contains("does not know ToMaster::100::must_be_obeyed"), "{error}");
}

#[tokio::test]
async fn a_replaced_primarys_view_does_not_pass_for_its_successors() {
    let old = Master::new(&Security::default());
    let mut admin = kvkeep_net::Admin::connect(&Security::default(), std::slice::from_ref(&old.address)).unwrap();
    let mut link = old.accept().await.unwrap();
    old.announce(&link, 1, &[&old]);
    let view = tokio::task::spawn_blocking(move || {
        loop {
            if let Ok(view) = admin.status(std::time::Duration::from_secs(1)) {
                break view;
            }
        }
    });
    while let Ok(ToMaster::AdminOf(_, id, _)) = link.reader.next().await {
        let status = ClusterStatus { primary: Some("successor:1".into()), ..ClusterStatus::default() };
        link.sender.send(&FromMaster::Admin(id, AdminReply::Status(status.into())));
    }
    assert_eq!(view.await.unwrap().primary, None);
}

#[tokio::test]
async fn a_purge_that_is_refused_after_a_lost_answer_is_unconfirmed() {
    let master = Master::new(&Security::default());
    let address = master.address.clone();
    let purge = tokio::task::spawn_blocking(move || {
        Admin::connect(&Security::default(), &[address]).unwrap().request(AdminRequest::Purge(1.into()), PATIENCE)
    });
    let mut link = master.accept().await.unwrap();
    master.announce(&link, 1, &[&master]);
    for reply in [AdminReply::Ticket(Default::default()), AdminReply::NotPrimary, AdminReply::Refused("too new".into())]
    {
        let (ToMaster::Admin(id, _) | ToMaster::AdminOf(_, id, _)) = link.reader.next().await.unwrap() else {
            panic!()
        };
        assert!(link.sender.send(&FromMaster::Admin(id, reply)));
    }
    assert!(matches!(purge.await.unwrap(), Err(AdminError::Unconfirmed(_))));
}

#[tokio::test]
async fn a_frozen_master_does_not_cost_every_new_process_the_second_that_a_dial_gets() {
    let [a, b, frozen] = [(); 3].map(|()| Master::new(&Security::default()));
    let seeds = [&a, &b, &frozen].map(|master| master.address.clone());
    // A busy machine may spoil some tries. Waiting out the dial would spoil all.
    for _ in 0..30 {
        let (began, (sender, mut events)) = (std::time::Instant::now(), unbounded_channel());
        let _links = MasterLinks::start(plain(Role::Node), &seeds, move |_, event| drop(sender.send(event))).unwrap();
        let links = [(&a, a.accept().await.unwrap()), (&b, b.accept().await.unwrap())];
        links.iter().for_each(|(master, link)| master.announce(link, 1, &[&a, &b, &frozen]));
        while !matches!(events.recv().await.unwrap(), LinkEvent::Message(..)) {}
        let waited_ms = began.elapsed().as_millis();
        assert!(waited_ms >= 200, "it gave a rival no time");
        if waited_ms < 1000 {
            return;
        }
    }
    panic!("each waited for the dial");
}
