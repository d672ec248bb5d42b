//! What the tests share: a cluster, commands against it, and a tenant that speaks the protocol itself.

use std::{
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc::{self, Receiver},
    thread,
    time::Duration,
};

use kvkeep::{Client, Config, Status};
use kvkeep_cluster::{Cluster, PATIENCE, Spec, Value};
use kvkeep_net::{Endpoint, LinkEvent, MasterLinks, Role};
use kvkeep_protocol::{
    ConnectionId, Identity, KeyDigest, ObjectId, RequestId, TenantId,
    control::{FromMaster, ToMaster},
    data::Grant,
    objects::{Reply, Request, Reserve, Reserved, Wanted},
};

use crate::common::PROGRAM;
pub use crate::common::{Ran, command, get, http, kvkeep, metric};

/// Two chunks.
pub const SIZE: usize = 300_000;

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    kvkeep_cluster::eventually(what, || Ok(holds())).unwrap();
}

pub fn spec(masters: usize, nodes: usize) -> Spec {
    kvkeep_cluster::set_program(Path::new(PROGRAM));
    Spec { masters, nodes, disk_size: 64 << 20, ..Spec::default() }
}

/// A cluster that prints its logs if the test fails.
pub struct Site {
    pub cluster: Cluster,
}

impl Drop for Site {
    fn drop(&mut self) {
        for process in self.cluster.processes().filter(|_| thread::panicking()) {
            println!("--- {}\n{}", process.name, process.log_tail(10));
        }
    }
}

impl Site {
    pub fn open(spec: Spec) -> Self {
        Self { cluster: Cluster::start(spec).unwrap() }
    }

    pub fn secured(spec: Spec) -> Self {
        Self::open(Spec { tenants: vec!["acme".into(), "rival".into()], ..spec })
    }

    pub fn credentials(&self) -> Option<PathBuf> {
        self.cluster.credentials()
    }

    pub fn config(&self, tenant: &str) -> Config {
        Config { timeout: PATIENCE, ..self.cluster.client_config(tenant) }
    }

    pub fn client(&self, tenant: &str) -> Client {
        Client::new(self.config(tenant)).unwrap()
    }

    pub fn endpoint(&self, tenant: &str) -> Endpoint {
        Endpoint::new(&self.cluster.security(), Role::Tenant(tenant.into())).unwrap()
    }

    /// An operator's command against this cluster.
    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = command(words);
        command.args(["--timeout=60s", "--masters", &self.cluster.masters_flag()]);
        command.envs(self.credentials().map(|dir| ("KVKEEP_CREDENTIALS", dir)));
        command
    }

    pub fn run(&self, words: &[&str]) -> Ran {
        Ran::to_the_end(self.command(words))
    }
}

pub fn body(key: &str) -> Vec<u8> {
    Value::new(key.as_bytes(), 0).to_vec(SIZE)
}

#[track_caller]
pub fn save(client: &Client, key: &str) {
    assert_eq!(client.put(key, body(key)).unwrap().status, Status::Saved, "{key}");
}

/// Whether the key is a hit. Wrong bytes fail the test.
#[track_caller]
pub fn holds(client: &Client, key: &str) -> bool {
    client.get(key).unwrap().inspect(|bytes| assert!(*bytes == body(key), "wrong bytes under {key}")).is_some()
}

/// A tenant that speaks the protocol itself, to a cluster's only master.
pub struct RawTenant {
    pub endpoint: Endpoint,
    pub id: TenantId,
    links: MasterLinks,
    events: Receiver<LinkEvent>,
}

impl RawTenant {
    pub fn new(site: &Site, name: &str) -> Self {
        let (endpoint, (sender, events)) = (site.endpoint(name), mpsc::channel());
        let sink = move |_: &_, event| _ = matches!(event, LinkEvent::Named(_)) || sender.send(event).is_ok();
        let links = MasterLinks::start(endpoint.clone(), &site.cluster.addresses(), sink).unwrap();
        assert!(matches!(events.recv_timeout(PATIENCE), Ok(LinkEvent::Up(ConnectionId(1)))));
        Self { endpoint, id: TenantId::of(name), links, events }
    }

    /// Waits for no answer, and gives all that has come so far.
    pub fn post(&self, message: ToMaster) -> Vec<FromMaster> {
        assert!(self.links.send(ConnectionId(1), &message));
        let message = |event| if let LinkEvent::Message(_, message) = event { message } else { panic!("{event:?}") };
        self.events.try_iter().map(message).collect()
    }

    /// The master's answer.
    pub fn say(&self, message: ToMaster) -> FromMaster {
        assert!(self.links.send(ConnectionId(1), &message));
        loop {
            match self.events.recv_timeout(PATIENCE).unwrap() {
                LinkEvent::Message(_, FromMaster::Announce(_)) => {}
                LinkEvent::Message(_, answer) => return answer,
                other => panic!("{other:?}"),
            }
        }
    }

    pub fn ask(&self, request: Request) -> Reply {
        let FromMaster::Reply(_, reply) = self.say(ToMaster::Request(RequestId(1), request)) else { panic!() };
        reply
    }

    pub fn identity(&self, key: &str, object: u128) -> Identity {
        Identity { key: KeyDigest::of(self.id, key.as_bytes()), object: ObjectId::from(object), size: SIZE as u64 }
    }

    pub fn reserve(&self, identity: Identity, hold: Duration) -> Grant {
        let reply = self.ask(Request::Reserve(reservation(identity, hold)));
        let Reply::Reserved(answers) = &reply else { panic!("{reply:?}") };
        let [Reserved::Granted(grants)] = &answers[..] else { panic!("{reply:?}") };
        grants[0].clone()
    }
}

pub fn reservation(identity: Identity, hold: Duration) -> Reserve {
    let (objects, hold_ms) = (
        vec![Wanted::lone(identity, kvkeep_protocol::footprint(identity.size.min(1 << 40)), None)],
        hold.as_millis() as u32,
    );
    Reserve::new(objects, hold_ms)
}
