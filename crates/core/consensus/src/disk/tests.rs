//! Power loss and damage lose nothing acknowledged, or are reported. They never give a wrong entry.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
};

use kvkeep_protocol::ClusterId;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;
use crate::{
    entry::{BootId, Entry, Payload},
    membership::Membership,
};

pub(super) type Files = BTreeMap<String, Vec<u8>>;

pub(super) const LAST: u64 = 30;

fn membership() -> Membership {
    let set = |name: &str| [name.into()].into();
    Membership {
        cluster: ClusterId::from(7),
        forced: kvkeep_protocol::mount::Recovery { number: 1, id: 0 },
        voters: set("a:1"),
        outgoing: set("b:1"),
        learners: set("c:1"),
    }
}

pub(super) fn entry(index: u64) -> Entry {
    let payload = match index {
        1 | 27 => Payload::Membership(Box::new(membership())),
        24 => Payload::Blank,
        25 => Payload::Rejoin(BootId(5)),
        26 => Payload::Voted(vec![BootId(6)]),
        _ => Payload::Proposal(format!("entry {index}").into()),
    };
    Entry { term: position(index).term, payload }
}

fn position(index: u64) -> Position {
    Position { term: index.div_ceil(4) * 2, index }
}

pub(super) fn meta(index: u64) -> SnapshotMeta {
    SnapshotMeta { last: position(index), membership_index: 1, membership: membership() }
}

pub(super) fn batch(after: u64, entries: Vec<Entry>, discard_through: u64) -> StoreBatch {
    let hard = HardState {
        term: 99,
        vote: 3,
        commit: after,
        cluster: Some(7.into()),
        disk: DiskState::Intact,
        memo: Memo::default(),
    };
    StoreBatch { number: 1, record: Record { hard, after: position(after), entries }, discard_through }
}

fn open_files(files: &Files) -> Result<Opened, DiskError> {
    open(Arc::new(MemoryFolder::with_files(files.clone())))
}

/// Writes entries up to `LAST`, with snapshots at 5, 10 and 20, counting in `stored` those that were acknowledged.
fn fill(folder: &MemoryFolder, stored: &mut u64) -> io::Result<()> {
    let Opened { mut log, snapshots, .. } = open(Arc::new(folder.clone())).map_err(io::Error::other)?;
    let (mut previous, mut discard) = (0, 0);
    for index in 1..=LAST {
        let replaced = Entry { term: position(index).term + 1, payload: Payload::Proposal("replaced".into()) };
        log.write(&[batch(index - 1, vec![replaced], discard), batch(index - 1, vec![entry(index)], discard)])?;
        *stored = index;
        if [5, 10, 20].contains(&index) {
            let mut writer = snapshots.create(&meta(index))?;
            write!(writer, "state at {index}")?;
            writer.finish()?;
            discard = std::mem::replace(&mut previous, index);
        }
    }
    log.write(&[batch(LAST, Vec::new(), discard)]).map(drop)
}

pub(super) fn filled() -> Files {
    let folder = MemoryFolder::default();
    fill(&folder, &mut 0).unwrap();
    folder.files()
}

/// Checks that all that was restored is right, and returns how far it goes.
pub(super) fn check(opened: &Opened) -> u64 {
    let Restored { log, snapshot, hard, .. } = &opened.restored;
    if let Some((found, _)) = snapshot {
        let mut state = String::new();
        opened.snapshots.read(found).unwrap().read_to_string(&mut state).unwrap();
        assert_eq!((found, state), (&meta(log.base().index), format!("state at {}", log.base().index)));
    } else {
        assert_eq!(log.base().index, 0);
    }
    for (index, found) in log.after(log.base().index) {
        assert_eq!(*found, entry(index));
    }
    assert!(hard.commit <= log.last().index);
    log.last().index
}

#[test]
fn a_power_loss_at_any_step_keeps_what_was_acknowledged() {
    for steps in 0.. {
        let (folder, mut stored) = (MemoryFolder::default(), 0);
        folder.fail_after(Some(steps));
        let finished = fill(&folder, &mut stored).is_ok();
        for seed in 0..10 {
            let folder = folder.after_power_loss(seed);
            let mut opened = open(Arc::new(folder.clone())).unwrap();
            let last = check(&opened);
            assert!(last >= stored && opened.restored.hard.disk != DiskState::Damaged, "{steps} steps, seed {seed}");
            opened.log.write(&[batch(last, vec![entry(last + 1)], 0)]).unwrap();
            assert_eq!(check(&open_files(&folder.files()).unwrap()), last + 1);
        }
        if finished {
            return assert!(steps > 2 * LAST);
        }
    }
}

#[test]
fn a_log_that_has_been_mended_twice_opens_whole() {
    let mut files = Files::new();
    // Each start writes again what it lacks. The damage leaves stretches that have the same entries, and follow nothing.
    for (resumes_after, damaged) in [(0, Some(10)), (9, Some(20)), (19, None)] {
        let folder = MemoryFolder::with_files(files);
        let mut opened = open(Arc::new(folder.clone())).unwrap();
        assert_eq!(check(&opened), resumes_after);
        for index in resumes_after + 1..=LAST {
            opened.log.write(&[batch(index - 1, vec![entry(index)], 0)]).unwrap();
        }
        files = folder.files();
        if let Some(text) = damaged.map(|index| format!("entry {index}")) {
            let bytes = files.values_mut().next_back().unwrap();
            let at = bytes.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
            bytes[at] ^= 1;
        }
    }
    let opened = open_files(&files).unwrap();
    assert_eq!((check(&opened), opened.restored.hard.disk), (LAST, DiskState::Intact));
}

#[test]
fn any_one_bad_byte_loses_nothing_or_is_reported() {
    let (files, mut reported) = (filled(), 0);
    for (name, at) in files.iter().flat_map(|(name, bytes)| (0..bytes.len()).map(move |at| (name, at))) {
        let mut files = files.clone();
        files.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
        let opened = open_files(&files).unwrap();
        let whole = check(&opened) == LAST;
        assert_eq!(
            opened.restored.hard.disk,
            if whole { DiskState::Intact } else { DiskState::Damaged },
            "{name} {at}"
        );
        assert!(whole || name.starts_with("log"), "the older snapshot and the log make up for a bad snapshot");
        reported += u32::from(!whole);
    }
    assert!(reported > 100);
}

#[test]
fn mangled_files_never_give_wrong_entries() {
    let (sound, mut rng) = (filled(), SmallRng::seed_from_u64(1));
    let contents: Vec<_> = sound.values().collect();
    for _ in 0..5000 {
        let mut files = sound.clone();
        files.retain(|_, bytes| {
            let (at, other) = (rng.random_range(0..bytes.len()), contents[rng.random_range(0..contents.len())]);
            let end = rng.random_range(at..=bytes.len());
            match rng.random_range(0..12) {
                0 => bytes.truncate(at),
                1 => rng.fill(&mut bytes[at..end]),
                2 => bytes[at..end].fill(0xff),
                3 => drop(bytes.drain(at..end)),
                4 => bytes.clone_from(other),
                5 => bytes.extend(other),
                6 => return false,
                _ => {}
            }
            true
        });
        let opened = open_files(&files).unwrap();
        if check(&opened) == 0 && !files.is_empty() {
            assert_eq!(opened.restored.hard.disk, DiskState::Damaged);
        }
    }
}

#[test]
fn a_renamed_segment_is_refused_beside_a_log() {
    let mut files = filled();
    let (name, bytes) = files.iter().find(|(name, _)| segment::parse_name(name).is_some()).unwrap();
    let (renamed, bytes) = (format!("{name}.bak"), bytes.clone());
    files.insert(renamed.clone(), bytes);
    let error = open(Arc::new(MemoryFolder::with_files(files))).err().unwrap().to_string();
    assert!(error.contains(&renamed), "{error}");
}

#[test]
fn foreign_files_and_unknown_versions_are_refused_untouched() {
    let cases = [
        ("notes.txt", b"mine".to_vec(), "\"notes.txt\""),
        ("thesis.partial", Vec::new(), "\"thesis.partial\""),
        ("log-00000000000000ff", file_header(segment::MAGIC, 4), "format version 4"),
        (&snapshot::name(position(40)), file_header(snapshot::MAGIC, 3), "format version 3"),
    ];
    for (name, bytes, complaint) in cases {
        let mut files = filled();
        files.extend([(name.to_owned(), bytes), ("incoming-snapshot.partial".to_owned(), vec![1])]);
        if !complaint.contains("version") {
            // Beside a log, a foreign file is left alone.
            let folder = MemoryFolder::with_files(files.clone());
            open(Arc::new(folder.clone())).unwrap();
            assert_eq!(folder.files()[name], files[name]);
            files.retain(|name, _| segment::parse_name(name).is_none());
        }
        let folder = MemoryFolder::with_files(files.clone());
        let error = open(Arc::new(folder.clone())).err().unwrap().to_string();
        assert!(error.contains(complaint), "{error}");
        assert_eq!(folder.files(), files);
    }
}

#[test]
fn a_snapshot_streams_in_blocks_and_an_abandoned_one_leaves_nothing() {
    let folder = MemoryFolder::default();
    let snapshots = open(Arc::new(folder.clone())).unwrap().snapshots;
    snapshots.create(&meta(5)).unwrap().write_all(&vec![1; 3 << 20]).unwrap();
    assert!(folder.files().is_empty());
    for size in [0, 1 << 20, (2 << 20) + 1] {
        let state: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
        let mut writer = snapshots.create(&meta(5)).unwrap();
        writer.write_all(&state).unwrap();
        writer.finish().unwrap();
        let mut read = Vec::new();
        snapshots.read(&meta(5)).unwrap().read_to_end(&mut read).unwrap();
        assert!(read == state);
    }
}

#[test]
fn entries_are_read_back_as_last_written() {
    let opened = open_files(&filled()).unwrap();
    for first in 11..=LAST {
        let entries = opened.snapshots.frames.read(&*opened.snapshots.folder, first).unwrap();
        assert_eq!(entries, (first..=LAST).map(entry).collect::<Vec<_>>());
    }
}

#[test]
fn so_are_those_that_replace_entries_of_the_same_sync() {
    let Opened { mut log, snapshots, .. } = open_files(&Files::new()).unwrap();
    let stale = |index| Entry { term: 1, ..entry(index) };
    log.write(&[batch(0, (1..=4).map(entry).chain((5..=8).map(stale)).collect(), 0)]).unwrap();
    let mut more_stale = batch(8, vec![stale(9)], 0);
    more_stale.record.after.term = 1;
    log.write(&[more_stale, batch(4, (5..=6).map(entry).collect(), 0)]).unwrap();
    assert_eq!(snapshots.frames.read(&*snapshots.folder, 5).unwrap(), [entry(5), entry(6)]);
}

#[test]
fn format_version_1_is_still_read() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1")).unwrap();
    let read = |file: std::fs::DirEntry| (file.file_name().into_string().unwrap(), std::fs::read(file.path()).unwrap());
    let opened = open_files(&folder.map(|file| read(file.unwrap())).collect()).unwrap();
    assert_eq!((check(&opened), opened.restored.log.base().index), (LAST, 20));
    assert_eq!(opened.restored.hard, batch(LAST, Vec::new(), 0).record.hard);
}

#[test]
fn a_start_uses_only_sound_increments_that_its_log_has_committed() {
    let folder = MemoryFolder::default();
    fill(&folder, &mut 0).unwrap();
    let Opened { snapshots, .. } = open(Arc::new(folder.clone())).unwrap();
    let add = |after, meta: SnapshotMeta| {
        let mut writer = snapshots.create_increment(after, &meta).unwrap();
        write!(writer, "changes up to {}", meta.index()).unwrap();
        writer.finish().unwrap();
    };
    let used =
        |files: &Files| Vec::from_iter(open_files(files).unwrap().restored.increments.iter().map(|it| it.last.index));
    for (after, last) in [(18, 22), (20, 23), (23, 26), (27, 29)] {
        add(after, meta(last));
    }
    assert_eq!(used(&folder.files()), [23, 26], "one begins before the snapshot, and one after a gap");

    add(26, SnapshotMeta { last: Position { term: 3, index: 28 }, ..meta(28) });
    add(26, meta(LAST + 1));
    assert_eq!(used(&folder.files()), [23, 26], "neither ends at an entry of this log");

    let mut files = folder.files();
    let (_, second) = files.iter_mut().find(|(name, _)| name.starts_with("increment-0000000000000017")).unwrap();
    let middle = second.len() / 2;
    second[middle] ^= 1;
    assert_eq!(used(&files), [23]);
    assert_eq!(check(&open_files(&files).unwrap()), LAST);

    snapshots.create(&meta(27)).unwrap().finish().unwrap();
    assert_eq!(folder.files().keys().filter(|name| name.starts_with("increment-")).count(), 1);
    assert_eq!(used(&folder.files()), [29]);
}
