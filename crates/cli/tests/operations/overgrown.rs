//! What piles up in plain use stops no server: tenants in the status, slow HTTP connections, and unread logs.

use std::{
    ffi::OsString,
    fs::File,
    io::{ErrorKind, Write},
    net::TcpStream,
    os::unix::fs::OpenOptionsExt,
    process::Command,
    sync::mpsc,
};

use kvkeep_cluster::{Cluster, PATIENCE};
use kvkeep_net::{Endpoint, LinkEvent, MasterLinks, Role};
use kvkeep_protocol::{
    ConnectionId, RequestId, TenantId,
    admin::{AdminReply, AdminRequest},
    control::{FromMaster, ToMaster},
    limits::MAX_TENANT_BYTES,
};

use crate::support::*;

fn in_shell(script: &str) -> [OsString; 4] {
    ["sh", "-c", script, "sh"].map(OsString::from)
}

#[test]
fn the_status_lists_every_tenant_at_the_limit_and_one_more_is_refused() {
    const TENANTS: usize = 65_536;
    let mut site = Site::open(spec(1, 1));
    let (endpoint, (sender, events)) = (Endpoint::new(&site.cluster.security(), Role::Operator), mpsc::channel());
    let sink = move |_: &_, event| _ = matches!(event, LinkEvent::Named(_)) || sender.send(event).is_ok();
    let links = MasterLinks::start(endpoint.unwrap(), &site.cluster.addresses(), sink).unwrap();
    assert!(matches!(events.recv_timeout(PATIENCE), Ok(LinkEvent::Up(ConnectionId(1)))));
    let ask_all = |requests: Vec<AdminRequest>| {
        for request in &requests {
            assert!(links.send(ConnectionId(1), &ToMaster::Admin(RequestId(1), request.clone())));
        }
        let mut unanswered = requests.len();
        while unanswered > 0 {
            if let LinkEvent::Message(_, FromMaster::Admin(_, reply)) = events.recv_timeout(PATIENCE).unwrap() {
                assert_eq!(reply, AdminReply::Done);
                unanswered -= 1;
            }
        }
    };
    let names = Vec::from_iter((0..TENANTS).map(|number| format!("{number:0MAX_TENANT_BYTES$}")));
    for names in names.chunks(1024) {
        ask_all(
            names.iter().map(|name| AdminRequest::SetQuota { tenant: TenantId::of(name), bytes: Some(1) }).collect(),
        );
        ask_all(names.iter().cloned().map(AdminRequest::NameTenant).collect());
    }

    let status = site.cluster.status().unwrap();
    assert!(status.tenants.into_iter().map(|tenant| tenant.name.unwrap()).eq(names));
    site.run(&["quota", "another", "1MiB"]).fails(1, "65536 other tenants");
    site.run(&["purge", "another", "--force"]).fails(1, "65536 other tenants");
    site.cluster.check_alive().unwrap();
}

#[test]
fn slow_http_connections_leave_a_full_master_files_for_its_log() {
    let mut cluster = Cluster::plan(spec(1, 1)).unwrap();
    cluster.masters[0].argv.splice(..0, in_shell("ulimit -n 140 && exec \"$@\""));
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let mut site = Site { cluster };
    let client = site.client("acme");
    save(&client, "before");

    let half_a_request = |_| {
        let mut socket = TcpStream::connect(site.cluster.masters[0].address.as_str()).unwrap();
        socket.write_all(b"GET /healthz HTTP/1.1\r\n").unwrap();
        socket
    };
    let _slow = Vec::from_iter((0..128).map(half_a_request));
    // The log begins a new file at every snapshot but the first.
    for round in 0..3 {
        let master = &mut site.cluster.masters[0];
        let earlier = master.snapshots().unwrap().finished;
        master.ask_for_snapshot();
        eventually("a snapshot", || !master.snapshots().unwrap().finished.is_subset(&earlier));
        save(&client, &format!("after {round}"));
    }
    assert!(!site.cluster.masters[0].log_tail(usize::MAX).contains("Too many open files"));
    assert!(holds(&client, "before"));
}

#[test]
fn servers_whose_logs_are_not_read_go_on() {
    let mut cluster = Cluster::plan(spec(3, 1)).unwrap();
    let path = cluster.dir().join("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    let full = std::iter::repeat_with(|| pipe.write(b".")).find_map(Result::err).unwrap();
    assert_eq!(full.kind(), ErrorKind::WouldBlock);
    for process in cluster.processes() {
        process.argv.splice(..0, in_shell(&format!("exec \"$@\" 2>'{}'", path.display())));
    }
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let mut site = Site { cluster };
    let client = site.client("acme");
    save(&client, "before");

    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    save(&client, "after");
    assert!(holds(&client, "before"));
    assert!(site.cluster.nodes[0].stop().is_some_and(|status| status.success()));
}
