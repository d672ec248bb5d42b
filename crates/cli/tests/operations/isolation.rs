//! A tenant with a valid credential, who knows every name of another's object, still can't reach it.

use std::fs;

use kvkeep::{Client, Config, Disk, Location, Status};
use kvkeep_cluster::PATIENCE;
use kvkeep_protocol::{
    Extent, ExtentGeneration, Geometry, Identity, InstanceId, NamespaceId, RequestId, TenantId,
    admin::{AdminReply, AdminRequest},
    control::{FromMaster, ToMaster},
    data::{Grant, Read, Refusal, Write, WriteReply},
    mount::{self, Mount, MountRefusal, NodeMessage, NodeOrder},
    objects::{Committed, Found, Lookup, Removed, Reply, Request, Written},
};
use kvkeep_test_peer::Peer;

use crate::support::*;

/// A secured cluster in which `acme` has saved "secret".
fn victim() -> (Site, Client, Location) {
    let site = Site::secured(spec(1, 1));
    let acme = site.client("acme");
    save(&acme, "secret");
    let location = acme.locate("secret").unwrap().unwrap();
    (site, acme, location)
}

fn read(tenant: &RawTenant, location: &Location) -> Result<usize, Refusal> {
    let (copy, identity) = (&location.copies[0], location.identity());
    let mut peer = Peer::dial(&tenant.endpoint, &copy.address, tenant.id).unwrap();
    peer.read(Read { namespace: copy.namespace, blocks: identity.into(), generation: copy.generation })
        .map(|stored| stored.len())
}

fn write(tenant: &RawTenant, identity: Identity, grant: &Grant) -> WriteReply {
    let mut peer = Peer::dial(&tenant.endpoint, &grant.address, tenant.id).unwrap();
    peer.write(&Write { blocks: identity.into(), grant: grant.clone() }, &body("poison"))
}

#[test]
fn the_same_key_is_another_object_for_another_tenant() {
    let (site, acme, location) = victim();
    let rival = site.client("rival");
    assert_eq!((rival.get("secret").unwrap(), rival.match_prefix(&["secret"]).unwrap()), (None, 0));
    assert_eq!(rival.remove("secret").unwrap().status, Status::Miss);
    let mut buffer = vec![0; SIZE];
    assert_eq!(rival.read_into(&location, &mut buffer).unwrap().status, Status::Miss);
    let from_node = rival.run(kvkeep::Operation::finish_get(&location, &mut buffer)).unwrap();
    assert_eq!(from_node.answers.unwrap()[0].status, Status::Miss);
    assert!(buffer.iter().all(|&byte| byte == 0));
    assert_eq!(rival.put("secret", body("poison")).unwrap().status, Status::Saved);
    assert!(holds(&acme, "secret"));
}

#[test]
fn a_master_gives_nothing_away_for_anothers_digest_and_object_id() {
    let (site, acme, location) = victim();
    let (rival, key, object) = (RawTenant::new(&site, "rival"), location.key, location.object);
    let lookup = Lookup { keys: vec![key], prefix: false, probe: false, asked: 0, wait_ms: 1000, yields: false };
    assert_eq!(rival.ask(Request::Lookup(lookup)), Reply::Found(vec![Found::Miss]));
    assert_eq!(rival.ask(Request::Remove { key, object: None }), Reply::Removed(Removed::Miss));
    let theirs =
        Written { key, object, namespace: location.copies[0].namespace, generation: location.copies[0].generation };
    assert_eq!(rival.ask(Request::Commit(vec![theirs])), Reply::Committed(vec![Committed::Gone]));
    assert_eq!(rival.ask(Request::Remove { key, object: Some(object) }), Reply::Removed(Removed::Miss));
    assert!(holds(&acme, "secret"));

    // Even a twin with the very same names, stored and then removed, is a separate object.
    let grant = rival.reserve(location.identity(), PATIENCE);
    assert_eq!(write(&rival, location.identity(), &grant), Ok(()));
    assert_eq!(
        rival.ask(Request::Commit(vec![Written::new(location.identity(), &grant)])),
        Reply::Committed(vec![Committed::Saved])
    );
    let mut twin = location.clone();
    twin.copies[0].generation = grant.generation;
    for _ in 0..4 {
        // Often enough for the node to keep the twin's chunks in RAM.
        assert!(read(&rival, &twin).is_ok());
    }
    assert!(holds(&acme, "secret"));
    assert_eq!(read(&RawTenant::new(&site, "acme"), &twin), Err(Refusal::Absent));
    let mut buffer = body("secret");
    acme.run(kvkeep::Operation::finish_get(&twin, &mut buffer)).unwrap();
    assert!(buffer == body("secret"));
    rival.ask(Request::Remove { key, object: Some(object) });
    assert!(holds(&acme, "secret"));
}

#[test]
fn a_node_refuses_a_stolen_or_altered_location_and_keeps_the_object() {
    let (site, acme, location) = victim();
    let (owner, rival) = (RawTenant::new(&site, "acme"), RawTenant::new(&site, "rival"));
    for _ in 0..4 {
        assert!(read(&owner, &location).is_ok());
    }
    save(&site.client("rival"), "own");
    let own = site.client("rival").locate("own").unwrap().unwrap();
    for stolen in [
        location.clone(),
        Location { copies: location.copies.clone(), ..own.clone() },
        Location { copies: own.copies.clone(), ..location.clone() },
        Location { key: own.key, ..location.clone() },
        Location { size: 1, ..location.clone() },
    ] {
        assert_eq!(read(&rival, &stolen), Err(Refusal::Absent));
    }
    // This commits after anything that those reads made the node report.
    save(&acme, "later");
    assert!(holds(&acme, "secret"));
}

#[test]
fn a_node_refuses_a_stolen_or_altered_grant() {
    let (site, acme, location) = victim();
    let stored = site.cluster.dump().unwrap()[0];
    let (owner, rival) = (RawTenant::new(&site, "acme"), RawTenant::new(&site, "rival"));
    let (identity, owners) = (rival.identity("own", 1), owner.identity("next", 2));
    let (grant, stolen) = (rival.reserve(identity, PATIENCE), owner.reserve(owners, PATIENCE));
    let aimed =
        Grant { extents: vec![Extent { offset: stored.offset, length: stored.length }].into(), ..grant.clone() };
    for (identity, grant) in [
        (identity, aimed.clone()),
        (identity, Grant { seal: [0; 16], ..aimed }),
        (identity, Grant { generation: ExtentGeneration(grant.generation.0 + 1000), ..grant.clone() }),
        (location.identity(), grant.clone()),
        (owners, stolen.clone()),
    ] {
        assert_eq!(write(&rival, identity, &grant), Err(Refusal::Fenced));
    }
    // The refusals used up neither grant, and a grant serves once.
    assert_eq!([write(&owner, owners, &stolen), write(&rival, identity, &grant)], [Ok(()); 2]);
    assert_eq!(write(&rival, identity, &grant), Err(Refusal::Fenced));
    let commit = Request::Commit(vec![Written::new(owners, &stolen)]);
    assert_eq!(rival.ask(commit.clone()), Reply::Committed(vec![Committed::Gone]));
    assert_eq!(owner.ask(commit), Reply::Committed(vec![Committed::Saved]));
    assert!(holds(&acme, "secret"));
}

#[test]
fn a_tenant_is_no_operator_and_no_node() {
    let (site, acme, location) = victim();
    let rival = RawTenant::new(&site, "rival");
    for request in [AdminRequest::Status, AdminRequest::Dump, AdminRequest::Purge(TenantId::of("acme"))] {
        let answer = rival.say(ToMaster::Admin(RequestId(1), request));
        assert!(matches!(answer, FromMaster::Admin(_, AdminReply::Refused(_))), "{answer:?}");
    }
    let before = site.cluster.status().unwrap().namespaces.remove(0);
    let geometry = Geometry { data: Extent { offset: 1 << 20, length: 32 << 20 }, max_extents: 100 };
    let disk =
        mount::Disk { address: location.copies[0].address.clone(), host: "rival".into(), geometry, write_budget: None };
    let takeover = Mount {
        instance: InstanceId::from(1),
        replaces: Some(before.generation),
        disk,
        cluster: None,
        seen: None,
        newest: Default::default(),
        erased_below: Default::default(),
        path: String::new(),
        problems: Vec::new(),
        rack: None,
        release: kvkeep_protocol::Release::current(),
    };
    let answer = rival.say(ToMaster::Node(before.id, NodeMessage::Mount(takeover)));
    assert_eq!(answer, FromMaster::Node(before.id, NodeOrder::Refused(MountRefusal::NotAllowed)));
    assert!(holds(&acme, "secret"));

    let file = site.credentials().unwrap().join("tenant-rival.pem");
    site.run(&["status", "--credentials", file.to_str().unwrap()]).fails(1, "not a credential for an operator");
    kvkeep(["status", "--timeout=60s", "--masters", &site.cluster.masters_flag()]).fails(1, "needs credentials");
    assert!(Client::new(Config { credentials: Some(file), ..site.config("acme") }).is_err());
    let anonymous = Client::new(Config { credentials: None, ..site.config("acme") }).unwrap();
    assert!(anonymous.get("secret").unwrap_err().to_string().contains("needs credentials"));
}

#[test]
fn a_lent_disk_holds_only_its_tenants_objects() {
    let site = Site::secured(spec(1, 1));
    let disk = Some(Disk::new(site.cluster.dir().join("lent.disk"), 256 << 20));
    let lender = Client::new(Config { disk, ..site.config("rival") }).unwrap();
    save(&lender, "own");
    let lent: NamespaceId = lender.locate("own").unwrap().unwrap().copies[0].namespace;
    assert!(holds(&site.client("rival"), "own"));

    let acme = site.client("acme");
    (0..40).for_each(|key| save(&acme, &key.to_string()));
    let raw = RawTenant::new(&site, "acme");
    let mut request = reservation(raw.identity("steered", 1), PATIENCE);
    request.own_disk = Some(lent);
    assert!(!format!("{:?}", raw.ask(Request::Reserve(request))).contains(&lent.to_string()));
    assert_eq!(site.cluster.dump().unwrap().iter().filter(|extent| extent.namespace == lent).count(), 1);
}

#[test]
fn logs_hold_no_secret_and_files_are_private() {
    let mut spec = spec(1, 1);
    spec.master_args = ["--log=trace", "--log-format=json"].map(Into::into).into();
    spec.node_args = [spec.master_args.clone(), vec!["--plaintext-bodies".into()]].concat();
    let mut site = Site::secured(spec);
    let acme = site.client("acme");
    save(&acme, "a private prompt");
    assert!(holds(&acme, "a private prompt"));
    site.cluster.stop_all();

    let key_line =
        |role| fs::read_to_string(site.credentials().unwrap().join(role)).unwrap().lines().nth(4).unwrap().to_owned();
    for process in [&site.cluster.masters[0], &site.cluster.nodes[0]] {
        let log = fs::read_to_string(&process.log).unwrap();
        assert!(!log.is_empty() && log.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
        for secret in ["a private prompt".into(), key_line("master.pem"), key_line("node.pem")] {
            assert!(!log.contains(&secret));
        }
        let inside = fs::read_dir(&process.data).into_iter().flatten().map(|entry| entry.unwrap().path());
        for path in inside.chain([process.data.clone()]) {
            let mode = std::os::unix::fs::MetadataExt::mode(&fs::metadata(&path).unwrap());
            assert_eq!(mode & 0o077, 0, "{} is open to others", path.display());
        }
    }
}
