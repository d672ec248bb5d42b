//! Times hits in a large local cache while its log turns: `cargo run --release -p kvkeep-local-cache --example turns DIR`.
//!
//! It writes about 2.5 GB in a temporary folder under `DIR`, or 10 GB if that is in memory.

use std::{
    env, io, thread,
    time::{Duration, Instant},
};

use kvkeep_local_cache::LocalCache;
use kvkeep_protocol::{Identity, KeyDigest, ObjectId, TenantId, limits::CHUNK_BYTES};

const SHARERS: u64 = 8;
const OBJECTS: u64 = 300_000;
const CACHE_BYTES: u64 = OBJECTS * (34 << 10);
/// Enough, among them all, for three turns.
const HITS_PER_SHARER: u64 = 90_000;
const PAUSE: Duration = Duration::from_micros(200);
const BODY: &[u8] = b"body";

fn object(number: u64) -> Identity {
    Identity { key: KeyDigest([0; 16]), object: ObjectId(u128::from(number).to_le_bytes()), size: BODY.len() as u64 }
}

fn time_hits(cache: &LocalCache, sharer: u64) -> Vec<Duration> {
    let mut staging = vec![0; CHUNK_BYTES];
    let time_hit = |turn: u64| {
        thread::sleep(PAUSE);
        let began = Instant::now();
        let hit =
            cache.get(&object((turn * SHARERS + sharer) * 7919 % OBJECTS).into()).pop().expect("every object fits");
        assert_eq!(hit.read(0, &mut staging), Some(BODY));
        began.elapsed()
    };
    (0..HITS_PER_SHARER).map(time_hit).collect()
}

fn main() -> io::Result<()> {
    let folder = tempfile::tempdir_in(env::args().nth(1).expect("name a folder"))?;
    let open = || LocalCache::open(folder.path(), CACHE_BYTES, TenantId::of("bench"));
    let filler = open()?;
    for identity in (0..OBJECTS).map(object) {
        filler.fill(&identity.into())[0].write(0, BODY, identity.checksum(0, BODY));
    }
    drop(filler);

    let sharers = (0..SHARERS).map(|_| open()).collect::<io::Result<Vec<_>>>()?;
    let mut times: Vec<_> = thread::scope(|scope| {
        let start = |(sharer, cache)| scope.spawn(move || time_hits(cache, sharer));
        let threads: Vec<_> = (0..).zip(&sharers).map(start).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no hit failed")).collect()
    });
    times.sort_unstable();
    let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{} hits: median {median:?}, longest {longest:?}", times.len());
    Ok(())
}
