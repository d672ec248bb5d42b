//! Bodies that compress come back bit for bit, however they are cut up and wherever they have been.

use kvkeep::{Client, PutOptions, Sink, Source};
use kvkeep_cluster::{MARKER, PATIENCE, Process, is_blank};
use kvkeep_protocol::limits::CHUNK_BYTES;

use crate::support::*;

/// Bytes with the skewed exponents of floats this wide. With `mixed`, runs of noise and zeros come in between.
fn floats(key: &str, size: usize, width: usize, mixed: bool) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(key.as_bytes()).finalize_xof().fill(&mut bytes);
    for (at, byte) in bytes.iter_mut().enumerate() {
        match at / 200_001 % 3 {
            1 if mixed => {}
            2 if mixed => *byte = 0,
            // Now and then an outlier, as infinities and NaNs are.
            _ if at % width == width - 1 && at % 1021 != 0 => {
                *byte = *byte & 0x80 | (0x3F - byte.trailing_zeros() as u8)
            }
            _ => {}
        }
    }
    bytes
}

/// The lengths of slices that make up `size`, in a pattern that splits values, vectors and chunks.
fn cuts(pattern: usize, mut size: usize) -> impl Iterator<Item = usize> {
    let patterns: [&[usize]; 4] = [&[usize::MAX], &[1, 0, 4095, 63], &[CHUNK_BYTES - 1, 2], &[777]];
    patterns[pattern % 4].iter().cycle().map_while(move |&length| {
        let length = (size > 0).then(|| length.min(size))?;
        size -= length;
        Some(length)
    })
}

fn check(client: &Client, objects: &[(String, Vec<u8>)], shift: usize) -> Result<()> {
    for (pattern, (key, body)) in (shift..).zip(objects) {
        let mut buffer = vec![MARKER; body.len() + 100];
        eventually("a hit", || {
            // One byte in, so that nothing is aligned.
            let mut rest = &mut buffer[1..];
            let slices = cuts(pattern, rest.len()).map(|length| rest.split_off_mut(..length).unwrap());
            let answer = client.get_into(key, Sink::scatter(slices))?;
            assert_ne!(answer.status, Status::Miss, "{key}");
            Ok(answer.is_hit() && answer.size == body.len() as u64)
        })?;
        assert!(buffer[1..][..body.len()] == *body, "wrong bytes under {key}");
        assert!(buffer[0] == MARKER && is_blank(&buffer[1 + body.len()..]), "{key} overran");
    }
    Ok(())
}

#[test]
fn compressible_bodies_of_awkward_sizes_survive_restarts_copies_and_drains() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 160 << 20, ..spec(2) })?;
    let client = rig.client.with_timeout(PATIENCE);
    // Holes in the disks, for bodies to be scattered over.
    let filler = rig.put("filler", 400, &[12 * KB, 70 * KB, 33 * KB])?;
    filler.numbered((0..400).step_by(2)).remove(&client)?;

    let edges = [2, 4096, 8192, 32 << 10, CHUNK_BYTES, 2 * CHUNK_BYTES, 1 << 20];
    let sizes = edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]).chain([5850, 375_011, 3 * MB + 7]);
    let kinds = sizes.flat_map(|size| [(size, 1, false), (size, 2, false), (size, 4, false), (size, 2, true)]);
    let mut objects = Vec::new();
    for (number, (size, width, mixed)) in kinds.enumerate() {
        let key = format!("{size}-{width}-{mixed}");
        let body = floats(&key, size, width, mixed);
        let mut rest = &body[..];
        let source = Source::gather(cuts(number + number / 4, size).map(|length| rest.split_off(..length).unwrap()));
        let options = PutOptions { copies: 1 + u8::from(number % 3 == 0), ..PutOptions::default() };
        assert_eq!(client.with_options(options).put(&key, source)?.status, Status::Saved, "{key}");
        objects.push((key, body));
    }
    filler.remove(&client)?;
    let status = rig.wait_for("only these objects", |status| status.objects == objects.len() as u64)?;
    assert!(status.used < status.uncompressed * 9 / 10, "{} of {} bytes", status.used, status.uncompressed);
    // From the disk, and then from the node's RAM.
    (0..6).try_for_each(|shift| check(&client, &objects, shift))?;

    rig.kill_all();
    rig.revive()?;
    check(&client, &objects, 0)?;

    // Every body is copied to disks that it was not written to.
    for _ in 0..2 {
        rig.plan_node()?;
    }
    rig.revive()?;
    (0..2).for_each(|node| _ = rig.run(&["drain", rig.nodes[node].address.as_str()]).succeeds());
    rig.nodes.drain(..2);
    check(&client, &objects, 1)?;

    rig.nodes.iter_mut().for_each(Process::kill);
    for node in &rig.nodes {
        kvkeep(["check", "--disk", node.data.to_str().unwrap()]).succeeds();
    }
    rig.revive()?;
    check(&client, &objects, 2)?;
    rig.finish()
}
