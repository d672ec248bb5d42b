//! What a Rust program may do to its client without ending it.

use std::{sync::mpsc, time::Duration};

use kvkeep::{Operation, Queue};
use kvkeep_cluster::PATIENCE;

use crate::support::*;

#[test]
fn calls_with_no_deadline_take_turns() -> Result<()> {
    let rig = Rig::new(1)?;
    rig.put("key", 1, &[2 * MB])?;
    let (client, queue) = (rig.new_client()?.with_timeout(Duration::MAX), Queue::new()?);
    // Far more than there are streams.
    for _ in 0..100 {
        queue.submit(&client, Operation::get_many_into(&["key-0"], [vec![0; 2 * MB]]))?;
    }
    let mut hits = Vec::new();
    while hits.len() < 100 {
        let completions = queue.poll(PATIENCE);
        assert!(!completions.is_empty());
        hits.extend(completions.iter().map(|completion| completion.leading_hits()));
    }
    assert_eq!(hits, [1; 100]);
    rig.finish()
}

#[test]
fn a_callback_that_panics_ends_no_other_call() -> Result<()> {
    let port = kvkeep_cluster::Port::free()?;
    let client = kvkeep::Client::new(kvkeep::Config::new([port.address()], TENANT))?.with_timeout(BRIEFLY);
    let (sender, ended) = mpsc::channel();
    client.submit(Operation::exists(&["first"]), |_| panic!("the caller's own mistake"))?;
    client.submit(Operation::exists(&["second"]), move |completion| drop(sender.send(completion)))?;
    assert_eq!(ended.recv_timeout(PATIENCE)?.answers?[0].status, Status::Unavailable);
    Ok(())
}
