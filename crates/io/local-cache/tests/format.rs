//! The format's version is in the files' names. A change that fails here needs new names, as workers of two versions
//! may share a folder.

use std::{fs, path::Path};

use kvkeep_local_cache::{LocalCache, MIN_BYTES};
use kvkeep_protocol::{Identity, KeyDigest, ObjectId, TenantId, limits::CHUNK_BYTES};

/// The first is in the log's snapshot, and the second in its events.
const GOLDEN: [(Identity, &[u8]); 2] = [
    (Identity { key: KeyDigest([1; 16]), object: ObjectId([2; 16]), size: 5 }, b"first"),
    (Identity { key: KeyDigest([3; 16]), object: ObjectId([4; 16]), size: 100 }, b"second, which shrank"),
];

/// Opens a copy of the folder that version 1 wrote, with this version in its names, and reads its objects.
fn read_golden_as(version: &str, folder: &Path) -> [Option<Vec<u8>>; 2] {
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.join(file.file_name().to_str().unwrap().replace("v1", version))).unwrap();
    }
    let cache = LocalCache::open(folder, MIN_BYTES, TenantId::of("acme")).unwrap();
    GOLDEN
        .map(|(identity, _)| cache.get(&identity.into()).pop()?.read(0, &mut vec![0; CHUNK_BYTES]).map(<[u8]>::to_vec))
}

#[test]
fn a_folder_of_version_1_opens_whole() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(read_golden_as("v1", folder.path()), GOLDEN.map(|(_, stored)| Some(stored.to_vec())));
}

#[test]
fn files_of_another_version_are_neither_read_nor_changed() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(read_golden_as("v10", folder.path()), [None, None]);
    assert_eq!(fs::read(folder.path().join("data-v10")).unwrap(), include_bytes!("golden/data-v1"));
    assert_eq!(fs::read(folder.path().join("log-v10.1")).unwrap(), include_bytes!("golden/log-v1.1"));
}
