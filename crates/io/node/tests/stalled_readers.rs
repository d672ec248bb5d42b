//! B1317. This measures its whole process, so it has a file to itself.

#[allow(dead_code)]
#[path = "server/rig.rs"]
mod rig;

use kvkeep_protocol::data::FromNode;
use rig::*;

const BUDGET: usize = 16 << 20;

fn peak_memory() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
    kilobytes.parse::<usize>().unwrap() << 10
}

#[test]
fn stalled_readers_take_bounded_memory_and_others_still_read() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::open_with(&dir.path().join("disk"), |config| {
        (config.unsent_bytes, config.cache_bytes) = (BUDGET, 0);
    });
    let write = rig.put(0, 16 << 20);
    assert_eq!(rig.get(&write), Ok(()));
    let before = peak_memory();

    let mut stalled = Vec::from_iter((0..300).map(|_| rig.connect()));
    stalled.iter_mut().for_each(|peer| _ = ask_for(peer, &write));
    let begun = stalled.iter_mut().map(Peer::hear).filter(|first| matches!(first, Ok((FromNode::Chunk(_), _))));
    assert!(begun.count() > 200);
    assert_eq!(rig.get(&write), Ok(()));
    // A buffer may be twice what it holds, and each of three sizes has a pool of its own.
    let grown = peak_memory() - before;
    assert!(grown < 6 * BUDGET, "it grew by {} MiB", grown >> 20);
}
