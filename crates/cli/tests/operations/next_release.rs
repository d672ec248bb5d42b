//! Real servers and clients meet messages that stand in for the next release's.

use std::{net::TcpListener, slice, thread};

use kvkeep::{Cause, Client, Status};
use kvkeep_net::{Admin, AdminError, Endpoint, Link, Role, Security};
use kvkeep_protocol::{
    Address, RequestId, TenantId,
    admin::{AdminReply, AdminRequest},
    control::{Announce, FromMaster, ToMaster},
    data::{Begin, FromNode, Refusal, ToNode},
    objects::{Found, Lookup, Reply, Request},
    wire::{self, Reader, Shape, Wire, Writer},
};
use kvkeep_test_peer::{Peer, block_on};

use crate::support::*;

/// The tag of a kind that no enum has yet.
const NEW_KIND: u8 = 100;

/// A value that is already encoded.
struct Raw(Vec<u8>);

impl Wire for Raw {
    const SHAPE: Shape = Shape::Packed(1);

    fn write_to(&self, out: &mut Writer) {
        *out = [std::mem::take(out).into_bytes(), self.0.clone()].concat().into();
    }

    fn read_from(_: &mut Reader) -> wire::Result<Self> {
        unreachable!("it is only sent")
    }
}

/// A message with `new` in place of its last `old`.
fn replace(message: &impl Wire, old: &impl Wire, new: &impl Wire) -> Raw {
    let (message, old) = (wire::to_vec(message), wire::to_vec(old));
    let at = message.windows(old.len()).rposition(|part| part == old).unwrap();
    Raw([&message[..at], &wire::to_vec(new), &message[at + old.len()..]].concat())
}

fn with_new_field(record: &impl Wire, is_required: bool) -> Raw {
    let mut bytes = wire::to_vec(record);
    // The length of a short array is in its first byte.
    bytes[0] += 1;
    let mut out = Writer::from(bytes);
    if is_required {
        out.required("cipher", &7u8)
    } else {
        out.unsigned(7)
    }
    Raw(out.into_bytes())
}

fn link(site: &Site, role: Role) -> (Link, Announce) {
    let endpoint = Endpoint::new(&Security::new(site.credentials().as_deref()), role).unwrap();
    let mut link = block_on(endpoint.connect_master(&site.cluster.masters[0].address)).unwrap();
    let Ok(FromMaster::Announce(announce)) = block_on(link.reader.next()) else { panic!("no announcement") };
    (link, announce)
}

fn ask(link: &mut Link, message: &impl Wire) -> FromMaster {
    assert!(link.sender.send(&(NEW_KIND, 1u8)) && link.sender.send(message));
    let mut heard = std::iter::repeat_with(|| block_on(link.reader.next()).unwrap());
    heard.find(|message| matches!(message, FromMaster::Reply(..) | FromMaster::Admin(..))).unwrap()
}

#[test]
fn a_master_serves_a_later_client_and_names_what_it_cannot_do() {
    let site = Site::secured(spec(1, 1));
    let ((mut link, _), id) = (link(&site, Role::Tenant("acme".into())), RequestId(5));
    save(&site.client("acme"), "kept");
    let lookup = Lookup::of(vec![kvkeep_protocol::KeyDigest::of(TenantId::of("acme"), b"kept")]);
    let request = Request::Lookup(lookup.clone());
    let message = ToMaster::Request(id, request.clone());

    let unknowns = [
        (replace(&message, &request, &(String::from("Touch"), lookup.clone())), "Request::Touch"),
        (replace(&message, &lookup, &with_new_field(&lookup, true)), "Lookup::cipher"),
    ];
    for (message, name) in unknowns {
        let answer = ask(&mut link, &message);
        let FromMaster::Reply(to, Reply::Unsupported(why)) = answer else { panic!("{answer:?}") };
        assert!(to == id && why.contains(name), "{why}");
    }
    let answer = ask(&mut link, &replace(&message, &lookup, &with_new_field(&lookup, false)));
    assert!(matches!(&answer, FromMaster::Reply(_, Reply::Found(found)) if matches!(found[..], [Found::Hit(_)])));
}

#[test]
fn a_master_refuses_a_later_operators_request_by_name() {
    let site = Site::secured(spec(1, 1));
    let ((mut link, _), status) = (link(&site, Role::Operator), ToMaster::Admin(RequestId(1), AdminRequest::Status));
    let answer = ask(&mut link, &replace(&status, &AdminRequest::Status, &String::from("Defragment")));
    assert!(matches!(&answer, FromMaster::Admin(_, AdminReply::Refused(why)) if why.contains("Defragment")));
    assert!(matches!(ask(&mut link, &status), FromMaster::Admin(_, AdminReply::Status(_))));
}

#[test]
fn a_node_refuses_a_later_kind_of_transfer_and_keeps_the_session() {
    let site = Site::secured(spec(1, 1));
    let mut peer = Peer::dial(&site.endpoint("acme"), &site.cluster.nodes[0].address, TenantId::of("acme")).unwrap();
    let begin = wire::from_slice::<Begin>(&kvkeep_fuzz::encodings::<Begin>(1).next().unwrap()).unwrap();
    let begin = Begin { range: None, ..begin };
    let message = ToNode::Begin(begin.clone());
    let before_range = |request: Vec<u8>| Raw([request, wire::to_vec(&begin.range)].concat());
    let [request, new_kind] = [wire::to_vec(&begin.request), wire::to_vec(&NEW_KIND)].map(before_range);
    for later in [replace(&message, &request, &new_kind), replace(&message, &begin, &with_new_field(&begin, true))] {
        peer.send(&(NEW_KIND, 1u8), &[]).and_then(|()| peer.send(&later, &[])).unwrap();
        assert_eq!(peer.hear().unwrap().0, FromNode::Ended(begin.id, Err(Refusal::Unsupported)));
    }
    let absent = FromNode::Ended(begin.id, Err(Refusal::Absent));
    let Raw(later) = replace(&absent, &Refusal::Absent, &NEW_KIND);
    assert_eq!(wire::from_slice(&later), Ok(FromNode::Ended(begin.id, Err(Refusal::Unsupported))));
}

/// A master that sends a new kind of notice before each reply, and whose replies all hold a new kind.
fn later_master(site: &Site) -> Address {
    let (listener, (_, real)) = (TcpListener::bind("127.0.0.1:0").unwrap(), link(site, Role::Operator));
    let address = Address::from(listener.local_addr().unwrap().to_string().as_str());
    let endpoint = Endpoint::new(&Security::default(), Role::Master(address.clone())).unwrap();
    let (masters, voters) = (vec![address.clone()], vec![address.clone()]);
    let announce = FromMaster::Announce(Announce { sender: address.clone(), masters, voters, ..real });
    let serve = |mut link: Link| {
        while let Ok(message) = block_on(link.reader.next()) {
            let reply = match message {
                ToMaster::Request(id, Request::Lookup(_)) => {
                    replace(&FromMaster::Reply(id, Reply::Found(vec![Found::Miss])), &Found::Miss, &NEW_KIND)
                }
                ToMaster::Request(id, _) => replace(&FromMaster::Reply(id, Reply::Calm), &Reply::Calm, &NEW_KIND),
                ToMaster::Admin(id, _) | ToMaster::AdminOf(_, id, _) => {
                    replace(&FromMaster::Admin(id, AdminReply::Done), &AdminReply::Done, &NEW_KIND)
                }
                other => panic!("{other:?}"),
            };
            link.sender.send(&(NEW_KIND, 1u8));
            link.sender.send(&reply);
        }
    };
    thread::spawn(move || {
        for socket in listener.incoming().take(2).map(Result::unwrap) {
            socket.set_nonblocking(true).unwrap();
            let link = block_on(async { endpoint.accept_link(socket.try_into()?).await }).unwrap();
            link.sender.send(&announce);
            thread::spawn(move || serve(link));
        }
    });
    address
}

#[test]
fn a_reply_from_a_later_master_makes_only_its_own_call_unavailable() {
    let site = Site::open(spec(1, 1));
    let (master, mut config) = (later_master(&site), site.config("acme"));
    config.masters = vec![master.as_str().parse().unwrap()];
    let client = Client::new(config).unwrap();
    let answers = [client.get_into("key", &mut [0; 1][..]), client.put("key", b"1".as_slice()), client.remove("key")];
    for answer in answers.map(Result::unwrap) {
        assert_eq!((answer.status, answer.cause), (Status::Unavailable, Some(Cause::Unsupported)));
    }
    let mut admin = Admin::connect(&Security::default(), slice::from_ref(&master)).unwrap();
    let answer = admin.request(AdminRequest::HandOver(None), kvkeep_cluster::PATIENCE);
    assert!(matches!(&answer, Err(AdminError::Unconfirmed(why)) if why.contains("AdminReply::100")), "{answer:?}");
}
