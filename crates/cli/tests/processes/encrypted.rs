//! Encrypted bodies come back bit for bit from everywhere, and rest nowhere in the clear. Each scan has a control without `encrypt`.

use std::{
    collections::HashSet,
    fs,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use kvkeep::{CallError, Client, Config, Error, LocalCache, Location, Operation, Origin, PutOptions, Sink, Source};
use kvkeep_cluster::{Bodies, BodyKind, MARKER, PATIENCE, Value, is_blank};
use kvkeep_protocol::limits::CHUNK_BYTES;

use crate::support::*;

/// The caller's bytes in an encrypted chunk.
const PLAIN_CHUNK: usize = CHUNK_BYTES - 256;
/// A scan looks at one window in each stride of a file.
const WINDOW: usize = 32;
const STRIDE: usize = 256;

fn connect(rig: &Rig, encrypt: bool, folder: Option<&str>) -> Result<Client> {
    let local_cache = folder.map(|folder| LocalCache::new(rig.path(folder), 32 << 20));
    Ok(Client::new(Config { encrypt, local_cache, timeout: PATIENCE, ..Config::new(rig.addresses(), TENANT) })?)
}

struct Prompt {
    keys: Vec<Vec<u8>>,
    blocks: Vec<Vec<u8>>,
}

impl Prompt {
    /// Its keys are long enough for a scan to find.
    fn new(kind: BodyKind, count: usize, size: usize) -> Result<Self> {
        let (bodies, name) = (Bodies::new(&kind)?, format!("{kind:?} {size}"));
        let keys = Vec::from_iter((0..count).map(|depth| Value::new(name.as_bytes(), depth as u64).to_vec(2 * STRIDE)));
        let mut blocks = vec![vec![0; size]; count];
        keys.iter().zip(&mut blocks).for_each(|(key, block)| bodies.fill(Value::new(key, 0), block));
        Ok(Self { keys, blocks })
    }

    fn save(&self, client: &Client) -> Result<()> {
        // In two saves, so that the second's buffers do not begin at its first key.
        let (half, pieces) = (self.keys.len() / 2, |block| Source::gather(<[u8]>::chunks(block, 777)));
        for range in [0..half, half..self.keys.len()] {
            let bodies = self.blocks[range.clone()].iter().map(Vec::as_slice).map(pieces);
            assert_eq!(count(&client.save_prefix(&self.keys[..range.end], bodies)?, Status::Saved), range.len());
        }
        Ok(())
    }

    /// Reads the blocks from `first` on, checks them, and says where they came from.
    fn read(&self, client: &Client, first: usize) -> Result<Vec<Origin>> {
        let (wanted, mut origins) = (&self.blocks[first..], Vec::new());
        let mut buffers = vec![vec![MARKER; wanted[0].len()]; wanted.len()];
        eventually("every block to hit", || {
            let prefix = client.locate_prefix(&self.keys)?;
            if prefix.len() < self.keys.len() {
                return Ok(false);
            }
            let sinks = buffers.iter_mut().map(|buffer| Sink::scatter(buffer.chunks_mut(100_001)));
            let read = client.run(Operation::read_prefix(&prefix, first, sinks))?;
            origins.clone_from(&read.origins);
            Ok(read.leading_hits() == wanted.len())
        })?;
        assert!(buffers == wanted, "wrong bytes");
        Ok(origins)
    }
}

/// Pieces of some prompts' keys and blocks, as they are and compressed.
struct Plaintext(HashSet<Vec<u8>>);

impl Plaintext {
    fn of(prompts: &[Prompt]) -> Result<Self> {
        let mut windows = HashSet::new();
        let mut add = |bytes: &[u8]| {
            windows.extend(bytes.chunks(64 << 10).flat_map(|part| part.windows(WINDOW).take(STRIDE)).map(Vec::from))
        };
        for prompt in prompts {
            prompt.keys.iter().for_each(|key| add(key));
            for chunk in prompt.blocks.iter().flat_map(|block| block.chunks(PLAIN_CHUNK)) {
                let plan = kvkeep_codec::plan(chunk);
                let mut encoded = vec![0; plan.encoded_len()];
                kvkeep_codec::encode(&plan, chunk, &mut encoded)?;
                [chunk, &encoded].into_iter().for_each(&mut add);
            }
        }
        Ok(Self(windows))
    }

    fn is_in(&self, path: &Path) -> bool {
        match fs::read_dir(path) {
            Ok(entries) => entries.flatten().any(|entry| self.is_in(&entry.path())),
            Err(_) => fs::read(path).unwrap().windows(WINDOW).step_by(STRIDE).any(|window| self.0.contains(window)),
        }
    }
}

/// Stops the cluster. Without `encrypt`, each of these disks and local caches must hold some of each prompt. With it, no file may.
fn scan(rig: &mut Rig, encrypt: bool, prompts: &[Prompt], places: &[&Path]) -> Result<()> {
    rig.stop_all();
    if encrypt {
        assert!(
            places.iter().copied().chain(rig.masters.iter().map(|it| &*it.data)).all(|it| it.starts_with(rig.dir()))
        );
        assert!(!Plaintext::of(prompts)?.is_in(rig.dir()), "plaintext is at rest");
    } else {
        for (prompt, place) in prompts.chunks(1).flat_map(|prompt| places.iter().map(move |place| (prompt, place))) {
            assert!(Plaintext::of(prompt)?.is_in(place), "the scan finds nothing in {place:?}");
        }
    }
    rig.revive()
}

fn through_caches_a_repair_and_a_drain(encrypt: bool) -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..spec(2) })?;
    let shapes = [(40, 20 * KB), (6, CHUNK_BYTES), (2, 1 << 20)];
    let of_shape = |(count, size)| [BodyKind::Random, BodyKind::Bfloat16].map(|kind| Prompt::new(kind, count, size));
    let prompts = shapes.into_iter().flat_map(of_shape).collect::<Result<Vec<_>>>()?;
    let folders = ["saver", "prefetcher", "loader"];
    let [saver, prefetcher, loader] = folders.map(|folder| connect(&rig, encrypt, Some(folder)).unwrap());
    let uncached = connect(&rig, encrypt, None)?;
    for prompt in &prompts {
        prompt.save(&saver.with_options(PutOptions { copies: 2, ..PutOptions::default() }))?;
        eventually("a prefetch", || Ok(prefetcher.prefetch(&prompt.keys)? == prompt.keys.len()))?;
        for client in [&saver, &prefetcher, &loader] {
            eventually("a local load", || Ok(prompt.read(client, 1)?.iter().all(|&origin| origin == Origin::Local)))?;
        }
        prompt.read(&uncached, 1)?;
    }
    assert!(uncached.locate(&prompts[0].keys[1])?.is_some_and(|location| location.is_packed));
    drop((saver, prefetcher, loader));

    // The third node gets everything by a drain, and the fourth by a repair.
    rig.plan_node()?;
    let fourth = rig.plan_node().map(|node| rig.nodes.remove(node))?;
    rig.revive()?;
    rig.run(&["drain", rig.nodes[0].address.as_str()]).succeeds();
    rig.nodes.remove(0);
    rig.nodes.push(fourth);
    rig.revive()?;
    let objects = rig.disk_of(0)?.objects;
    let written = rig.nodes.remove(0).data.clone();
    eventually("the repair", || Ok(rig.disk_of(1)?.objects == objects))?;
    for node in 0..2 {
        rig.nodes[node].kill();
        prompts.iter().try_for_each(|prompt| prompt.read(&uncached, 0).map(drop))?;
        rig.revive()?;
    }
    let disks = [written, rig.nodes[0].data.clone(), rig.nodes[1].data.clone()];
    let places = [disks, folders.map(|folder| rig.path(folder))].concat();
    scan(&mut rig, encrypt, &prompts, &Vec::from_iter(places.iter().map(|place| &**place)))?;
    rig.finish()
}

#[test]
fn no_disk_cache_master_or_log_holds_plaintext() -> Result<()> {
    through_caches_a_repair_and_a_drain(true)
}

#[test]
fn every_disk_and_cache_holds_plaintext_without_encrypt() -> Result<()> {
    through_caches_a_repair_and_a_drain(false)
}

#[test]
fn spares_and_peers_serve_what_they_cannot_read() -> Result<()> {
    for encrypt in [true, false] {
        let mut rig = Rig::with(Spec { node_args: vec!["--bandwidth=8MB".into()], ..spec(2) })?;
        let prompts = [Prompt::new(BodyKind::Bfloat16, 1, 400 * KB)?];
        let (prompt, from_peer) = (&prompts[0], AtomicBool::new(false));
        let readers = (0..8).map(|_| connect(&rig, encrypt, None)).collect::<Result<Vec<_>>>()?;
        prompt.save(&readers[0])?;
        let read_with = |client: &Client| {
            from_peer.fetch_or(prompt.read(client, 0)? == [Origin::Peer], Relaxed);
            Ok(())
        };
        let read = |reader: usize, _| read_with(&readers[reader]);
        beside(readers.len(), read, || {
            eventually("a spare", || Ok(readers[0].locate(&prompt.keys[0])?.is_some_and(|at| at.copies.len() == 2)))?;
            // A new one each time, since a reader that finds a peer slow has the node forget it.
            let mut peers = Vec::new();
            eventually("a read from a peer", || {
                let peer = connect(&rig, encrypt, Some(&format!("peer-{}", peers.len())))?;
                eventually("a prefetch", || Ok(peer.prefetch(&prompt.keys)? == 1))?;
                peers.push(peer);
                (0..4).try_for_each(|turn| read(0, turn))?;
                // All readers but one can settle on one node. New peers then fetch from the other and tell only that one,
                // which is not busy and so refers no read. A crowd of newcomers makes it busy too.
                if !from_peer.load(Relaxed) {
                    let crowd = (0..8).map(|_| connect(&rig, encrypt, None)).collect::<Result<Vec<_>>>()?;
                    std::thread::scope(|scope| {
                        let reads = Vec::from_iter(crowd.iter().map(|client| scope.spawn(|| read_with(client))));
                        reads.into_iter().try_for_each(|read| read.join().unwrap())
                    })?;
                }
                Ok(from_peer.load(Relaxed))
            })
        })?;
        let places = [rig.nodes[0].data.clone(), rig.nodes[1].data.clone(), rig.path("peer-0")];
        scan(&mut rig, encrypt, &prompts, &places.each_ref().map(|place| &**place))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn callers_see_their_own_sizes_at_every_edge_of_a_chunk() -> Result<()> {
    let rig = Rig::new(1)?;
    let client = connect(&rig, true, None)?;
    let edges = [2, 4096 - 36, PLAIN_CHUNK, CHUNK_BYTES - 28, CHUNK_BYTES, 2 * PLAIN_CHUNK, 20 * PLAIN_CHUNK];
    for size in edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]) {
        for kind in [BodyKind::Random, BodyKind::Bfloat16] {
            let prompt = Prompt::new(kind, 1, size)?;
            let (key, body, mut roomy) = (&prompt.keys[0], &prompt.blocks[0], vec![MARKER; size + 300]);
            prompt.save(&client)?;
            prompt.read(&client, 0)?;
            assert!(client.get(key)?.as_ref() == Some(body));
            assert_eq!(client.run(Operation::exists(&[key]))?.answers?[0].size, size as u64);
            let Err(Error::Call(short)) = client.get_into(key, &mut roomy[..size - 1]) else { panic!("it fits") };
            assert_eq!(short, CallError::BufferSize { index: 0, buffer: size as u64 - 1, object: size as u64 });
            assert!(client.load_prefix(&[key], [&mut roomy[..size + 1]]).is_err() && is_blank(&roomy));
            assert_eq!(client.get_into(key, &mut roomy)?.size, size as u64);
            assert!(roomy[..size] == *body && is_blank(&roomy[size..]));
        }
    }
    let mebibyte = vec![0; 1 << 20];
    let too_large = client.put("key", Source::gather([&mebibyte[..]; 1024])).unwrap_err();
    assert_eq!(too_large.to_string(), "an encrypted object must be 1 to 1072693248 bytes, and this one is 1073741824");
    rig.finish()
}

#[test]
fn only_its_own_key_opens_a_body() -> Result<()> {
    let rig = Rig::new(1)?;
    let (client, prompt) = (connect(&rig, true, None)?, Prompt::new(BodyKind::Random, 4, 300 * KB)?);
    prompt.save(&client)?;
    let prefix = client.locate_prefix(&prompt.keys)?;
    let [own, neighbour, ..] = prefix.locations() else { panic!("they were saved") };
    assert_eq!(own.object, neighbour.object);
    assert_eq!(format!("{prefix:?}").matches("secret: Some(Secret(..))").count(), 4);

    // Its chunks pass their checksums, so only the tag keeps them from the buffer.
    let mut buffer = vec![MARKER; 300 * KB];
    let mistaken = Location { secret: neighbour.secret.clone(), ..own.clone() };
    assert!(!client.with_timeout(BRIEFLY).read_into(&mistaken, &mut buffer)?.is_hit() && is_blank(&buffer));
    assert!(connect(&rig, false, None)?.read_into(own, &mut buffer)?.is_hit() && buffer == prompt.blocks[0]);
    rig.finish()
}

#[test]
fn encrypted_objects_are_a_key_space_of_their_own() -> Result<()> {
    let rig = Rig::new(1)?;
    let file = rig.path("body").to_str().unwrap().to_owned();
    fs::write(&file, "private")?;
    rig.run(&["put", "--encrypt", "key", &file]).succeeds();
    rig.run(&["get", "key"]).fails(3, "not cached");
    rig.run(&["remove", "key"]).fails(3, "not cached");
    fs::write(&file, "public")?;
    rig.run(&["put", "key", &file]).succeeds();
    assert_eq!(rig.run(&["get", "--encrypt", "key"]).succeeds(), "private");
    rig.run(&["remove", "--encrypt", "key"]).succeeds();
    rig.run(&["get", "--encrypt", "key"]).fails(3, "not cached");
    assert_eq!(rig.run(&["get", "key"]).succeeds(), "public");
    rig.finish()
}

/// So it does not matter whether the caller's buffer has changed between them.
#[test]
fn every_chunk_of_every_copy_has_a_nonce_of_its_own() -> Result<()> {
    let (rig, prompt) = (Rig::new(3)?, Prompt::new(BodyKind::Random, 1, 2 * PLAIN_CHUNK + 1000)?);
    prompt.save(&connect(&rig, true, None)?.with_options(PutOptions { copies: 3, ..PutOptions::default() }))?;
    let (extents, mut nonces) = (rig.dump()?, HashSet::new());
    for node in 0..3 {
        let disk = rig.disk_of(node)?.id;
        let copy = extents.iter().find(|extent| extent.namespace == disk).unwrap().offset;
        for at in [PLAIN_CHUNK, CHUNK_BYTES + PLAIN_CHUNK, 2 * CHUNK_BYTES + 1000] {
            let mut trailer = [0; 40];
            fs::File::open(&rig.nodes[node].data)?.read_exact_at(&mut trailer, copy + at as u64)?;
            assert!(at > 2 * CHUNK_BYTES || trailer[28..] == [0; 12], "a full chunk's tag is followed by zeros");
            nonces.insert(trailer[..12].to_vec());
        }
    }
    assert_eq!(nonces.len(), 9);
    rig.finish()
}
