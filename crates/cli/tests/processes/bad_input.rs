//! Bad input gets a clear error. No other connection suffers, and nothing is overwritten or lost.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
};

use kvkeep_cluster::{PATIENCE, Port, Process, Value};
use kvkeep_net::Role;
use kvkeep_protocol::{Address, frame};

use crate::support::*;

/// Runs a process's command line to its end.
fn run_once(process: &Process) -> Ran {
    kvkeep(&process.argv[1..])
}

/// Sends the bytes, and expects the other end to close the connection.
fn is_dropped(address: &Address, bytes: &[u8]) -> Result<()> {
    let mut socket = TcpStream::connect(address.as_str())?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let _ = socket.write_all(bytes);
    match socket.read_to_end(&mut Vec::new()) {
        Err(error) if error.kind() != io::ErrorKind::ConnectionReset => Err(error.into()),
        _ => Ok(()),
    }
}

#[test]
fn malformed_and_oversized_frames_end_only_their_own_connection() -> Result<()> {
    let rig = Rig::new(1)?;
    let load = Load::start(&rig)?;
    let epoch = rig.wait_for("a primary", |_| true)?.epoch;
    let preamble = b"KVKEEP\x08\x00\x00".as_slice();
    let (oversized, malformed) = (u32::MAX.to_le_bytes().to_vec(), vec![3, 0, 0, 0, 0xFF, 0xFF, 0xFF]);
    let primary = &rig.masters[rig.primary()?].address;
    for address in [primary, &rig.nodes[0].address] {
        is_dropped(address, &Value::new(b"noise", 0).to_vec(100 * KB))?;
        is_dropped(address, b"KVKEEP\x07\x00\x00")?;
        [&oversized, &malformed].into_iter().try_for_each(|frame| is_dropped(address, &[preamble, frame].concat()))?;
    }

    // The same after a good handshake: a master's service, a tenant's name, and no cluster yet.
    let mut greeting = preamble.to_vec();
    frame::encode(&(0u8, Role::Tenant(TENANT.into()), None::<u8>, None::<u8>), &mut greeting);
    let mut to_node = preamble.to_vec();
    frame::encode(&(1u8, Role::Tenant(TENANT.into()), None::<u8>, None::<u8>), &mut to_node);
    for frame in [&oversized, &malformed] {
        is_dropped(primary, &[&greeting[..], frame].concat())?;
        let record = [&(frame.len() as u32).to_le_bytes()[..], frame].concat();
        [frame, &record]
            .into_iter()
            .try_for_each(|bad| is_dropped(&rig.nodes[0].address, &[&to_node[..], bad].concat()))?;
    }

    load.end_intact(&rig)?;
    assert!(rig.status()?.epoch >= epoch);
    rig.finish()
}

#[test]
fn files_that_are_not_this_clusters_disks_are_left_untouched() -> Result<()> {
    let mut other = Rig::with(Spec { masters: 1, disk_size: 4 << 20, ..spec(1) })?;
    let theirs = other.put("theirs", 10, &[KB])?;
    other.nodes[0].stop();
    let foreign = fs::read(&other.nodes[0].data)?;

    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let load = Load::start(&rig)?;
    let node = rig.plan_node()?;
    let masters = rig.masters_flag();
    rig.nodes[node].set_masters(masters);
    let node = &rig.nodes[node];
    let cases: [(&[u8], _); 4] = [
        (b"my thesis\n", "not a kvkeep disk"),
        (&Value::new(b"photo", 0).to_vec(MB), "not a kvkeep disk"),
        (&foreign[..foreign.len() / 2], "truncated"),
        (&foreign, "cluster"),
    ];
    for (contents, complaint) in cases {
        fs::write(&node.data, contents)?;
        run_once(node).fails(1, complaint);
        assert!(fs::read(&node.data)? == contents, "the file changed: {complaint}");
    }
    fs::remove_file(&node.data)?;
    fs::create_dir(&node.data)?;
    run_once(node).fails(1, "not a regular file");
    assert_eq!(rig.status()?.namespaces.len(), 1);
    load.end_intact(&rig)?;

    other.revive()?;
    other.all_hit(&theirs)?;
    other.finish()?;
    rig.finish()
}

#[test]
fn a_master_leaves_a_directory_that_is_not_its_own_untouched() -> Result<()> {
    let cluster = kvkeep_cluster::Cluster::plan(Spec { masters: 1, ..spec(0) })?;
    let (master, notes) = (&cluster.masters[0], cluster.masters[0].data.join("notes.txt"));
    fs::create_dir(&master.data)?;
    fs::write(&notes, "mine")?;
    run_once(master).fails(1, "notes.txt");
    assert_eq!(fs::read_to_string(&notes)?, "mine");
    Ok(())
}

#[test]
fn a_second_process_on_the_same_port_or_data_is_refused() -> Result<()> {
    let rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let load = Load::start(&rig)?;
    let (spare, taken) = (Port::free()?, Port::free()?);
    let _listener = TcpListener::bind(taken.address().as_str())?;
    for process in [&rig.masters[0], &rig.nodes[0]] {
        let swapped = |port: &Port, data: &std::path::Path| {
            let listen = process.argv.iter().position(|argument| argument == "--listen").unwrap() + 1;
            let mut argv = process.argv.clone();
            argv[listen] = port.address().as_str().into();
            argv.iter_mut().filter(|argument| **argument == process.data).for_each(|argument| *argument = data.into());
            argv.extend(["--advertise", process.address.as_str()].map(Into::into));
            kvkeep(&argv[1..])
        };
        swapped(&taken, &rig.path(&format!("fresh-{}", process.name))).fails(1, "in use");
        swapped(&spare, &process.data).fails(1, "another");
    }
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn mistakes_on_the_command_line_are_named_and_change_nothing() -> Result<()> {
    let rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let file = |name: &str, size: u64| -> Result<String> {
        File::create(rig.path(name))?.set_len(size)?;
        Ok(rig.path(name).to_str().unwrap().to_owned())
    };
    let (small, empty, huge) = (file("small", 10)?, file("empty", 0)?, file("huge", 5 << 30)?);
    rig.run(&["put", "", &small]).fails(1, "key");
    rig.run(&["put", &"k".repeat(2000), &small]).fails(1, "key");
    rig.run(&["put", "key", &empty]).fails(1, "object must be");
    rig.run(&["put", "key", &huge]).fails(1, "over the limit");
    rig.run(&["put", "key", &format!("{small}.missing")]).fails(1, "small.missing");
    rig.run(&["put", "key", &small, "--copies", "0"]).fails(1, "copies");
    rig.run(&["put", "key", &small, "--tenant", ""]).fails(1, "tenant");
    let large = file("large", 0)?;
    fs::write(&large, Value::new(b"large", 0).to_vec(200 << 20))?;
    rig.run(&["put", "key", &large]).fails(4, "larger than");
    rig.run(&["forget", "nonsense"]).fails(1, "names no namespace");
    rig.run(&["quota", "acme", "lots"]).fails(2, "not a size");
    kvkeep(["status", "--masters", "nonsense"]).fails(2, "host:port");
    kvkeep(["status", "--masters", rig.nodes[0].address.as_str(), "--timeout", "60"]).fails(1, "a node's");
    assert_eq!(rig.status()?.objects, 0);
    rig.finish()
}
