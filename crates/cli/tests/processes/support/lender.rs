//! A worker that lends its disk, in a process of its own so that it can be killed and frozen.

use std::{env, fs, path::PathBuf, thread, time::Duration};

use anyhow::Result;
use kvkeep::{Client, Config, Disk, Settings};
use kvkeep_cluster::{Port, Process};

use super::{Objects, Rig, TENANT};

const ORDERS: &str = "LENDER_ORDERS";
const OBJECT_BYTES: usize = 100;

/// The masters, the disk and its size, and the name and count of the objects to put.
type Orders = (Vec<kvkeep::Address>, PathBuf, u64, String, usize);

impl Rig {
    /// Starts a lender, and waits until it has put `count` objects. When restarted it puts nothing.
    pub fn lender(&self, name: &str, count: usize) -> Result<(Process, Objects)> {
        let disk = self.path(&format!("{name}.disk"));
        let argv = ["--exact", "support::lender::lend", "--ignored", "--nocapture"].map(Into::into);
        let argv = [env::current_exe()?.into()].into_iter().chain(argv).collect();
        let mut process = Process::new(name.to_owned(), Port::free()?, disk.clone(), argv);
        let orders = |count: usize, size: usize| -> Result<_> {
            let orders: Orders = (self.addresses(), disk.clone(), size as u64, name.to_owned(), count);
            Ok(vec![(ORDERS.into(), serde_json::to_string(&orders)?.into())])
        };
        let size = (16 << 20) + count * (8 << 10);
        process.env = orders(count, size)?;
        process.start()?;
        // However slow the disk is. The lender gives up by itself if its puts keep failing.
        while !disk.with_extension("done").exists() {
            anyhow::ensure!(process.is_running(), "the lender ended: {}", process.log_tail(20));
            thread::sleep(Duration::from_millis(5));
        }
        process.env = orders(0, size)?;
        Ok((process, Objects::new(name, count, &[OBJECT_BYTES])))
    }
}

#[test]
#[ignore = "the body of a child process that other tests start"]
fn lend() -> Result<()> {
    let Ok(orders) = env::var(ORDERS) else { return Ok(()) };
    kvkeep_cluster::tie_to_parent();
    let (masters, path, size, name, count): Orders = serde_json::from_str(&orders)?;
    let disk = Some(Disk::new(&path, size));
    // Each stream waits for a sync after each object, so filling a disk with tiny ones takes many.
    let settings = Settings { streams: 128, streams_per_node: 128 };
    let client = Client::new(Config { disk, settings, ..Config::new(masters, TENANT) })?;
    Objects::new(&name, count, &[OBJECT_BYTES]).put(&client)?;
    fs::write(path.with_extension("done"), "")?;
    loop {
        thread::park();
    }
}
