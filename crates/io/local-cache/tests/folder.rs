//! Sharers of one folder, in one process. The client's tests kill and freeze real ones.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use kvkeep_local_cache::{Claim, Fill, Hit, LocalCache, Purge};
use kvkeep_protocol::{Blocks, ClusterId, ExtentGeneration, KeyDigest, ObjectId, TenantId, limits::CHUNK_BYTES};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const MIB: u64 = 1 << 20;

/// In memory, where the data file also gets huge pages. The Python tests use a drive.
fn tempdir() -> std::io::Result<tempfile::TempDir> {
    tempfile::tempdir_in("/dev/shm")
}

fn open(folder: &Path, bytes: u64) -> LocalCache {
    LocalCache::open(folder, bytes, TenantId::of("acme")).unwrap()
}

fn object(number: u64, size: u64) -> Blocks {
    run(number, size, 1)
}

fn run(number: u64, block_size: u64, blocks: u128) -> Blocks {
    let (object, keys) = (ObjectId(u128::from(number).to_le_bytes()), (0..blocks).map(KeyDigest::from).collect());
    Blocks { object, block_size, first: 0, keys }
}

/// Each chunk's stored bytes. Odd objects shrink to two thirds.
fn chunks(blocks: &Blocks) -> Vec<Vec<u8>> {
    let chunk = |index| {
        let seed = u128::from_le_bytes(blocks.object.0) as u64 ^ u64::from(blocks.first_chunk() + index) << 32;
        let size = blocks.shape().chunk(index).bytes.len();
        let mut stored = vec![0; size - usize::from(blocks.object.0[0] % 2) * size / 3];
        SmallRng::seed_from_u64(seed).fill(&mut stored[..]);
        stored
    };
    (0..blocks.chunks()).map(chunk).collect()
}

fn write(fill: &Fill) {
    for (index, stored) in chunks(fill.blocks()).iter().enumerate().rev() {
        fill.write(index as u32, stored, fill.blocks().checksum(index as u32, stored));
    }
}

/// Whether it is whole. Whatever it gives must be right.
fn read(hit: &Hit, blocks: &Blocks) -> bool {
    let mut staging = vec![0; CHUNK_BYTES];
    let at_once = blocks.shape().chunks_within(CHUNK_BYTES) as usize;
    (0..).step_by(at_once).zip(chunks(blocks).chunks(at_once)).all(|(first, expected)| {
        let got = hit.read_span(first..first + expected.len() as u32, &mut staging);
        got.inspect(|got| assert!(got.iter().map(|(stored, _)| &staging[stored.clone()]).eq(expected))).is_some()
    })
}

/// Loads blocks as a client does, and gives how many of them it had to fetch.
fn fetches(cache: &LocalCache, blocks: &Blocks) -> usize {
    let (mut rest, mut fetched) = (blocks.clone(), 0);
    let mut hits = cache.get(blocks).into_iter().peekable();
    while rest.count() > 0 {
        let (count, claim) = match hits.next_if(|hit| hit.blocks().first == rest.first) {
            Some(hit) => (hit.blocks().count(), Claim::Hit(hit)),
            None => cache.claim(&rest, false),
        };
        match claim {
            Claim::Hit(hit) if read(&hit, &rest.slice(0..count)) => {}
            Claim::Hit(_) => continue,
            Claim::Fill(fill) => {
                write(&fill);
                fetched += count;
            }
            Claim::Refused => fetched += count,
            Claim::Later | Claim::NoRoomYet => {
                thread::sleep(Duration::from_millis(1));
                continue;
            }
        }
        rest = rest.slice(count..rest.count());
    }
    fetched
}

/// Says whether the cache had them all.
fn load(cache: &LocalCache, blocks: &Blocks) -> bool {
    fetches(cache, blocks) == 0
}

#[test]
fn only_the_blocks_that_no_earlier_range_held_are_fetched() {
    let folder = tempdir().unwrap();
    for (number, size) in (0..).zip([1, 5000, 112 << 10, 112 << 10, (256 << 10) + 1]) {
        let run = run(number, size, 256);
        let ranges = [0..1, 10..20, 12..15, 5..25, 0..30, 255..256, 250..256, 3..27];
        let fetched = ranges.map(|range| fetches(&open(folder.path(), 64 * MIB), &run.slice(range)));
        assert_eq!(fetched, [1, 10, 0, 10, 9, 1, 5, 0]);
        let held = open(folder.path(), 64 * MIB).holds(&run);
        assert!((0..256).all(|block| held[block] != (30..250).contains(&block)));
    }
}

#[test]
fn a_wrong_digest_is_a_miss_that_costs_others_nothing() {
    let folder = tempdir().unwrap();
    let (cache, run) = (open(folder.path(), 8 * MIB), run(0, 1000, 6));
    load(&cache, &run);
    let mut wrong = run.slice(1..4);
    wrong.keys[2] = run.keys[4];
    assert_eq!(cache.get(&wrong)[0].read(0, &mut [0; 1000]), None);
    assert!(load(&cache, &run));
}

#[test]
fn damage_to_any_byte_of_a_runs_table_costs_one_fetch() {
    let run = run(0, 1000, 3);
    for at in 0..3 * 32 + 8 {
        let folder = tempdir().unwrap();
        let cache = open(folder.path(), 8 * MIB);
        load(&cache, &run);
        let data = fs::File::options().read(true).write(true).open(folder.path().join("data-v1")).unwrap();
        let mut byte = [0];
        data.read_exact_at(&mut byte, at).unwrap();
        data.write_all_at(&[byte[0] ^ 0x41], at).unwrap();
        assert_eq!([load(&cache, &run), load(&cache, &run)], [false, true]);
    }
}

#[test]
fn a_sharer_waits_only_for_the_blocks_that_another_is_fetching() {
    let folder = tempdir().unwrap();
    let (first, second, run) = (open(folder.path(), 8 * MIB), open(folder.path(), 8 * MIB), run(0, 1000, 10));
    let _middle = first.fill(&run.slice(3..6));
    assert!(matches!(second.claim(&run, false), (3, Claim::Fill(_))));
    assert!(matches!(second.claim(&run.slice(4..10), false), (2, Claim::Later)));
    assert!(matches!(second.claim(&run.slice(6..10), false), (4, Claim::Fill(_))));
}

#[test]
fn short_blocks_lie_end_to_end() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 32 * MIB);
    let hits = || (0..24).filter(|number| load(&cache, &run(2 * number, 4500, 256))).count();
    assert_eq!([hits(), hits()], [0, 24]);
}

#[test]
fn a_cache_smaller_than_a_run_keeps_its_head() {
    let folder = tempdir().unwrap();
    let (cache, run) = (open(folder.path(), 8 * MIB), run(0, 112 << 10, 146));
    cache.fill(&run).iter().for_each(write);
    assert!(load(&cache, &run.slice(0..64)));
}

/// By lengths or by blocks, whichever is more.
fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).unwrap().filter_map(|entry| entry.unwrap().metadata().ok());
    files.map(|file| file.len().max(file.blocks() * 512)).sum()
}

#[test]
fn what_one_fills_the_others_read_also_after_it_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path().join("made/here");
    let sizes = [1, 4095, 4096, 28 << 10, (28 << 10) + 1, 256 << 10, (256 << 10) + 1, 3 * MIB + 5, 70 * MIB];
    let objects: Vec<_> = (0..).zip(sizes.repeat(2)).map(|(number, size)| object(number, size)).collect();
    let (first, second) = (open(&folder, 200 * MIB), open(&folder, 200 * MIB));
    assert!(objects.iter().all(|object| !load(&first, object) && load(&second, object)));
    drop((first, second));
    let third = open(&folder, 200 * MIB);
    assert!(objects.iter().all(|object| load(&third, object)));
    assert!(
        fs::read_dir(&folder).unwrap().all(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o77 == 0)
    );
}

#[test]
fn tenants_share_the_room_and_no_object() {
    let folder = tempdir().unwrap();
    let (ours, theirs) =
        (open(folder.path(), 8 * MIB), LocalCache::open(folder.path(), 8 * MIB, TenantId::of("b")).unwrap());
    for number in 0..20 {
        assert!(!load(&ours, &object(number, MIB)) && !load(&theirs, &object(number, MIB)));
    }
    assert!(bytes_in(folder.path()) <= 8 * MIB);
}

#[test]
fn one_claims_and_the_others_wait_until_it_finishes_or_gives_up() {
    let folder = tempdir().unwrap();
    let (first, second, wanted) = (open(folder.path(), 8 * MIB), open(folder.path(), 8 * MIB), object(1, MIB));
    let given_up = first.fill(&wanted).remove(0);
    let stored = &chunks(&wanted)[0];
    (0..4).for_each(|_| given_up.write(0, stored, wanted.checksum(0, stored)));
    assert!(matches!([&first, &second].map(|cache| cache.claim(&wanted, false).1), [Claim::Later, Claim::Later]));
    drop(given_up);
    let fill = second.fill(&wanted).remove(0);
    assert!(first.get(&wanted).is_empty());
    write(&fill);
    assert!(load(&first, &wanted));
}

#[test]
fn a_slow_sharer_that_is_running_keeps_its_claim() {
    let (folder, patience, wanted) = (tempdir().unwrap(), Duration::from_secs(2), object(1, MIB));
    let (first, second) = (open(folder.path(), 8 * MIB), open(folder.path(), 8 * MIB).with_patience(patience));
    let _slow = first.fill(&wanted);
    for _ in 0..20 {
        assert!(matches!(second.claim(&wanted, false).1, Claim::Later));
        thread::sleep(patience / 10);
    }
}

#[test]
fn a_silent_sharer_is_relieved_and_then_writes_nothing() {
    let folder = tempdir().unwrap();
    let (first, second) = (open(folder.path(), 2 * MIB), open(folder.path(), 2 * MIB));
    let (wanted, other) = (object(1, MIB), object(2, MIB));
    let late = first.fill(&wanted).remove(0);
    assert!(matches!(second.claim(&other, false).1, Claim::Refused), "claims are not evicted");
    // Its pulse stops with it.
    drop(first);
    assert!(!load(&second, &wanted) && !load(&second, &other));
    write(&late);
    drop(late);
    assert!(load(&second, &other));
}

#[test]
fn what_is_reused_outlasts_a_scan() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 32 * MIB);
    let hits = |numbers: std::ops::Range<u64>| numbers.filter(|number| load(&cache, &object(2 * number, MIB))).count();
    assert_eq!([hits(0..20), hits(0..20), hits(100..400), hits(0..20)], [0, 20, 0, 20]);
    // A long prefix claims all that it can at once.
    let claims: Vec<_> = (400..500).flat_map(|number| cache.fill(&object(2 * number, MIB))).collect();
    assert!(claims.len() > 5 && matches!(cache.claim(&object(1, MIB), true).1, Claim::NoRoomYet));
    drop(claims);
    assert_eq!(hits(0..20), 20);
    // A new working set takes over, although it is too large for the room that the old one leaves.
    assert_eq!([hits(500..520), hits(500..520), hits(500..520), hits(500..520)][3], 20);
}

#[test]
fn an_object_that_other_machines_have_used_outlasts_a_scan_from_its_first_load_here() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 32 * MIB);
    let (reused, other) = (object(0, MIB), object(2, MIB));
    let fill = cache.fill(&reused).remove(0);
    fill.mark_reused();
    write(&fill);
    assert!(!load(&cache, &other));
    (100..200).for_each(|number| assert!(!load(&cache, &object(2 * number, MIB))));
    assert_eq!([load(&cache, &reused), load(&cache, &other)], [true, false]);
}

#[test]
fn compressed_objects_take_less_room() {
    let folder = tempdir().unwrap();
    let cache = open(folder.path(), 32 * MIB);
    let hits = || (0..20).filter(|number| load(&cache, &object(2 * number + 1, 2 * MIB))).count();
    assert_eq!([hits(), hits()], [0, 20]);
}

#[test]
fn the_last_to_open_sets_the_size() {
    let folder = tempdir().unwrap();
    let large = open(folder.path(), 32 * MIB);
    (0..40).for_each(|number| assert!(!load(&large, &object(number, MIB))));
    let _small = open(folder.path(), 4 * MIB);
    for number in 0..40 {
        assert!(bytes_in(folder.path()) <= 4 * MIB);
        load(&large, &object(number, MIB));
    }
    let _larger = open(folder.path(), 64 * MIB);
    assert!(load(&large, &object(39, MIB)));
    assert!(matches!(large.claim(&object(0, 64 * MIB), false).1, Claim::Refused));
}

#[test]
fn a_planted_link_or_a_tiny_size_is_refused() {
    let folder = tempdir().unwrap();
    let open = |bytes| LocalCache::open(folder.path(), bytes, TenantId::of("acme"));
    assert!(open(MIB - 1).is_err_and(|error| error.to_string().contains("1 MiB")));
    symlink(folder.path().join("elsewhere"), folder.path().join("data-v1")).unwrap();
    assert!(open(MIB).is_err() && !folder.path().join("elsewhere").exists());
}

/// The newest generation of the log, and whether it holds a snapshot, whose length follows the header's checksum.
fn newest_generation(folder: &Path) -> (u64, bool) {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let number = names.filter_map(|name| name.strip_prefix("log-v2.")?.parse().ok()).max().unwrap();
    (number, fs::read(folder.join(format!("log-v2.{number}"))).unwrap()[8..16] != [0; 8])
}

#[test]
fn a_turn_of_the_log_makes_no_sharer_write_or_read_a_snapshot() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    let (first, second) = (open(folder, 8 * MIB), open(folder, 8 * MIB));
    let objects: Vec<_> = (0..50).map(|number| object(number, 1000)).collect();
    objects.iter().for_each(|object| _ = load(&first, object));
    let turn = || {
        let (number, _) = newest_generation(folder);
        while newest_generation(folder).0 == number {
            assert!(second.holds(&objects[0])[0] && load(&first, &objects[0]));
        }
        let (number, holds_snapshot) = newest_generation(folder);
        assert!(!holds_snapshot);
        // The snapshot is written in the background, and the older files are then removed.
        while folder.join(format!("log-v2.{}", number - 1)).exists() {
            thread::yield_now();
        }
        folder.join(format!("snapshot-v2.{number}"))
    };
    turn();
    turn();
    assert!(objects.iter().all(|object| open(folder, 8 * MIB).holds(object)[0]));
    // The second sharer has yet to come to the new generation, and needs no snapshot for that.
    fs::remove_file(turn()).unwrap();
    assert!(objects.iter().all(|object| second.holds(object)[0]));
}

#[test]
fn nothing_is_lost_if_the_sharer_that_should_write_a_snapshot_dies() {
    let (folder, earlier) = (tempdir().unwrap(), tempdir().unwrap());
    let folder = folder.path();
    let objects: Vec<_> = (0..50).map(|number| object(number, 1000)).collect();
    let first = open(folder, 8 * MIB);
    objects.iter().for_each(|object| _ = load(&first, object));
    fs::hard_link(folder.join("log-v2.0"), earlier.path().join("log")).unwrap();
    while folder.join("log-v2.0").exists() && !folder.join("log-v2.1").exists() {
        load(&first, &objects[0]);
    }
    while folder.join("log-v2.0").exists() {
        thread::yield_now();
    }
    drop(first);
    fs::rename(earlier.path().join("log"), folder.join("log-v2.0")).unwrap();
    fs::remove_file(folder.join("snapshot-v2.1")).unwrap();

    let newcomer = open(folder, 8 * MIB);
    while newest_generation(folder).0 == 1 {
        assert!(objects.iter().all(|object| load(&newcomer, object)));
    }
    assert_eq!(newest_generation(folder), (2, true));
    assert!(objects.iter().all(|object| open(folder, 8 * MIB).holds(object)[0]));
}

/// Does one of the things that may happen to the folder.
fn damage(folder: &Path, rng: &mut SmallRng) -> std::io::Result<()> {
    let files: Vec<_> = fs::read_dir(folder)?.flatten().map(|entry| entry.path()).collect();
    let Some(path) = files.get(rng.random_range(0..files.len().max(1))) else { return Ok(()) };
    let file = fs::OpenOptions::new().write(true).open(path)?;
    let at = rng.random_range(0..=file.metadata()?.len());
    match rng.random_range(0..7) {
        0 => fs::remove_dir_all(folder),
        1 => fs::remove_file(path),
        2 => file.set_len(if rng.random() { at } else { at / 64 * 64 }),
        3 => file.set_len(0),
        4 => file.write_all_at(&vec![0xff; file.metadata()?.len() as usize], 0),
        _ => file.write_all_at(&[rng.random()], at),
    }
}

/// One that has yet to come upon damage will drop what follows it in the log, so each takes a look first.
fn assert_shared(sharers: &[LocalCache], object: &Blocks) {
    assert!(sharers.iter().all(|sharer| !sharer.holds(object)[0]));
    assert!(!load(&sharers[0], object) && sharers.iter().all(|sharer| load(sharer, object)));
}

#[test]
fn after_each_kind_of_damage_the_sharers_agree_again() {
    let folder = tempdir().unwrap();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut sharers = vec![open(folder.path(), 4 * MIB), open(folder.path(), 4 * MIB)];
    for round in 0..500 {
        damage(folder.path(), &mut rng).unwrap();
        if rng.random() {
            sharers.insert(rng.random_range(0..=2), open(folder.path(), 4 * MIB));
            sharers.remove(rng.random_range(0..=2));
        }
        (round - 3..round).for_each(|old| _ = load(&sharers[1], &object(old as u64 % 1000, 300_000)));
        assert_shared(&sharers, &object((round as u64) + 1000, 300_000));
    }
}

/// Runs sharers side by side over many generations of the log. Gives how many loads missed.
fn crowd(open: impl Fn() -> LocalCache, objects: u64, meanwhile: impl Fn(&mut SmallRng) + Sync) -> usize {
    let sharers: Vec<_> = (0..6).map(|_| open()).collect();
    let (misses, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut rng = SmallRng::seed_from_u64(0);
            while !done.load(Relaxed) {
                meanwhile(&mut rng);
                thread::sleep(Duration::from_millis(2));
            }
        });
        let work = |(sharer, seed)| {
            let (misses, mut rng) = (&misses, SmallRng::seed_from_u64(seed));
            scope.spawn(move || {
                for _ in 0..2000 {
                    let number = rng.random_range(0..objects);
                    misses.fetch_add(usize::from(!load(sharer, &object(number, 1 + number * 7919 % 300_000))), Relaxed);
                }
            })
        };
        let workers: Vec<_> = sharers.iter().zip(1..).map(work).collect();
        let results: Vec<_> = workers.into_iter().map(|worker| worker.join()).collect();
        done.store(true, Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    assert_shared(&sharers, &object(u64::MAX, 1000));
    misses.into_inner()
}

#[test]
fn a_crowd_fetches_each_object_once() {
    // A busy machine stalls sharers, and with the usual patience the others would rightly take over their fetches.
    let folder = tempdir().unwrap();
    assert_eq!(crowd(|| open(folder.path(), 32 * MIB).with_patience(Duration::MAX), 100, |_| ()), 100);
}

#[test]
fn a_crowd_that_loads_overlapping_ranges_of_runs_reads_only_right_bytes_and_mostly_hits() {
    let folder = tempdir().unwrap();
    let work = |seed| {
        let (cache, mut rng) = (open(folder.path(), 16 * MIB), SmallRng::seed_from_u64(seed));
        let hits = (0..1000).filter(|_| {
            let (number, first) = (rng.random_range(0..20), rng.random_range(0..40));
            load(&cache, &run(number, 1 + number * 1999, 40).slice(first..rng.random_range(first..40) + 1))
        });
        assert!(hits.count() > 500);
    };
    thread::scope(|scope| (0..6).for_each(|seed| _ = scope.spawn(move || work(seed))));
}

#[test]
fn a_crowd_stays_within_the_size() {
    let folder = tempdir().unwrap();
    for bytes in [MIB, 5 * MIB] {
        let folder = folder.path().join(bytes.to_string());
        crowd(|| open(&folder, bytes), 100, |_| assert!(bytes_in(&folder) <= bytes));
    }
}

#[test]
fn a_crowd_reads_only_right_bytes_from_a_folder_under_constant_damage() {
    let folder = tempdir().unwrap();
    crowd(|| open(folder.path(), 8 * MIB), 100, |rng| drop(damage(folder.path(), rng)));
}

#[test]
fn a_purge_is_done_once_and_another_clusters_of_the_same_number_too() {
    let folder = tempdir().unwrap();
    let purges = [1, 2].map(|id| Purge { cluster: Some(ClusterId([id; 16])), below: ExtentGeneration(7) });
    let secret = object(0, 1000);
    for purge in purges {
        let cache = open(folder.path(), 4 * MIB);
        load(&cache, &secret);
        assert!(cache.holds(&secret)[0] && !cache.was_opened_after(purge));
        cache.purge(purge);
        assert!(!cache.holds(&secret)[0]);
    }
    let cache = open(folder.path(), 4 * MIB);
    load(&cache, &secret);
    purges.into_iter().for_each(|purge| cache.purge(purge));
    assert!(cache.holds(&secret)[0] && purges.iter().all(|purge| cache.was_opened_after(*purge)));
}

#[test]
fn prefetches_that_take_turns_evict_what_is_older_and_neither_head() {
    let folder = tempdir().unwrap();
    let sharers = [(); 2].map(|()| open(folder.path(), 4 * MIB));
    (1000..1100).for_each(|number| _ = load(&sharers[0], &object(number, 100_000)));
    let moments = sharers.each_ref().map(LocalCache::moment);
    let block = |sharer: usize, index: u64| object(2 * (100 * sharer as u64 + index), 100_000);
    for index in 0..50 {
        for (sharer, cache) in sharers.iter().enumerate() {
            if let Claim::Fill(fill) = cache.claim_sparing(&block(sharer, index), false, moments[sharer]).1 {
                write(&fill);
            }
        }
    }
    let heads = [0, 1].map(|sharer| (0..50).take_while(|index| sharers[0].holds(&block(sharer, *index))[0]).count());
    assert_eq!(heads, [15, 15]);
}

/// B1312.
#[test]
fn an_erasure_leaves_a_working_cache_wherever_the_log_turns() {
    for uses in 0..70 {
        let folder = tempdir().unwrap();
        let (cache, wanted) = (open(folder.path(), MIB), object(0, 1000));
        (0..uses).for_each(|_| _ = load(&cache, &wanted));
        cache.erase();
        assert_eq!([load(&cache, &wanted), load(&cache, &wanted)], [false, true], "after {uses} uses");
        assert!(load(&open(folder.path(), MIB), &wanted));
    }
}

/// B1312.
#[test]
fn sharers_that_erase_at_once_leave_the_cache_its_size() {
    let folder = tempdir().unwrap();
    let sharers = [(); 4].map(|()| open(folder.path(), 8 * MIB));
    for round in 0..200 {
        thread::scope(|scope| {
            sharers.iter().for_each(|sharer| _ = scope.spawn(|| (0..5).for_each(|_| sharer.erase())))
        });
        assert_shared(&sharers, &object(round, 1000));
    }
}
