//! Routine work under load. Disks never fill, so every object that was saved must be there at the end.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use kvkeep::{Answer, Client, Status};
use kvkeep_cluster::{Process, Spec, Value};

use crate::{common::Starvation, support::*};

const OBJECT_BYTES: usize = 20_000;
/// Leaves each disk of 256 MiB far from full, however long a test takes.
const MAX_OBJECTS: usize = 6000;

#[derive(Default)]
struct Load {
    saved: Mutex<Vec<String>>,
    rounds: AtomicUsize,
    unavailable: AtomicUsize,
    stop: AtomicBool,
}

fn value(key: &str) -> Value {
    Value::new(key.as_bytes(), 0)
}

/// Reads a saved key once. A miss or a wrong byte fails the test.
fn read_back(client: &Client, key: &str) -> Answer {
    let mut buffer = vec![0; OBJECT_BYTES];
    let answer = client.get_into(key, &mut buffer).unwrap();
    assert_ne!(answer.status, Status::Miss, "{key} was saved, and is missing: {answer:?}");
    assert!(answer.status != Status::Hit || value(key).matches(&buffer), "wrong bytes under {key}");
    answer
}

impl Load {
    fn work(&self, client: &Client) {
        while !self.stop.load(Relaxed) {
            let round = self.rounds.fetch_add(1, Relaxed);
            if round < MAX_OBJECTS {
                let key = format!("object {round}");
                let answer = client.put(&key, value(&key).to_vec(OBJECT_BYTES)).unwrap();
                match answer.status {
                    Status::Saved => self.saved.lock().unwrap().push(key),
                    _ => {
                        println!("{key}: {answer:?}");
                        self.unavailable.fetch_add(1, Relaxed);
                    }
                }
            }
            let earlier = {
                let saved = self.saved.lock().unwrap();
                saved.get(round * 7919 % saved.len().max(1)).cloned()
            };
            self.unavailable
                .fetch_add(usize::from(earlier.is_some_and(|key| !read_back(client, &key).is_hit())), Relaxed);
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn let_run(&self) {
        let wanted = self.rounds.load(Relaxed) + 40;
        eventually("the load to make progress", || self.rounds.load(Relaxed) >= wanted);
    }
}

/// Returns how many calls were unavailable.
fn under_load(site: &mut Site, work: impl FnOnce(&mut Site, &Load)) -> usize {
    let (client, load) = (site.client("acme"), Load::default());
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| load.work(&client));
        }
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            load.let_run();
            work(site, &load);
            load.let_run();
        }));
        load.stop.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    });
    let (fresh, saved) = (site.client("acme"), load.saved.into_inner().unwrap());
    assert!(saved.len() >= 40);
    let starvation = Starvation::watch(&site.cluster);
    for key in &saved {
        while starvation.spoiled(&[read_back(&fresh, key)]) {}
    }
    site.run(&["check"]).succeeds();
    load.unavailable.into_inner()
}

fn roomy() -> Spec {
    Spec { disk_size: 256 << 20, ..spec(3, 3) }
}

#[test]
fn a_node_is_drained_and_forgotten() {
    under_load(&mut Site::secured(roomy()), |site, _| {
        let address = site.cluster.nodes[0].address.clone();
        let disks = site.cluster.status().unwrap().namespaces;
        let disk = disks.iter().find(|disk| disk.address == address).unwrap();
        assert!(disk.objects > 0);
        site.run(&["drain", address.as_str()]).succeeds();
        assert!(site.cluster.nodes[0].stop().unwrap().success());
        site.cluster
            .wait_for("the node to be missed", |status| {
                status.namespaces.iter().any(|it| it.id == disk.id && it.silent)
            })
            .unwrap();
        site.run(&["forget", &disk.id.to_string()]).succeeds();
        assert_eq!(site.cluster.status().unwrap().namespaces.len(), 2);
    });
}

#[test]
fn the_primary_is_handed_round() {
    let unavailable = under_load(&mut Site::open(roomy()), |site, load| {
        for master in site.cluster.addresses().iter().cycle().take(5) {
            site.cluster.wait_ready().unwrap();
            site.run(&["handover", "--to", master.as_str()]).succeeds();
            load.let_run();
        }
    });
    assert_eq!(unavailable, 0);
}

#[test]
fn every_process_is_restarted_in_turn() {
    under_load(&mut Site::secured(roomy()), |site, load| {
        for turn in 0..6 {
            let process: &mut Process = site.cluster.processes().nth(turn).unwrap();
            assert!(process.stop().unwrap().success());
            process.start().unwrap();
            site.cluster.wait_ready().unwrap();
            load.let_run();
        }
    });
}

#[test]
fn certificates_and_the_authority_are_rotated_with_no_restart() {
    let unavailable = under_load(&mut Site::secured(roomy()), |site, load| {
        let epoch = site.cluster.status().unwrap().epoch;
        let old = site.cluster.dir().join("old-operator.pem");
        std::fs::copy(site.credentials().unwrap().join("operator.pem"), &old).unwrap();
        for step in [&["renew"][..], &["rotate", "trust"], &["rotate", "switch"], &["rotate", "retire"]] {
            kvkeep([&["credentials"], step, &["--dir", site.credentials().unwrap().to_str().unwrap()]].concat())
                .succeeds();
            site.run(&["status"]).succeeds();
            load.let_run();
        }
        site.run(&["status", "--credentials", old.to_str().unwrap()]).fails(1, "bad credential");
        // Connections that the old authority vouched for would end within twelve seconds.
        thread::sleep(Duration::from_secs(12));
        assert_eq!(site.cluster.status().unwrap().epoch, epoch);
        site.cluster.check_alive().unwrap();
    });
    assert_eq!(unavailable, 0);
}
