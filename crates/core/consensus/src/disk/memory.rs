//! A folder in memory, which keeps through a power loss only what was synced and whatever else chance allows.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{File, Folder};

/// For tests and simulation. Clones share the files.
#[derive(Clone, Default)]
pub struct MemoryFolder(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: BTreeMap<String, Shared>,
    synced_names: BTreeMap<String, Shared>,
    changes_left: Option<u64>,
}

type Shared = Arc<Mutex<Contents>>;

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    synced: usize,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

fn durable(bytes: Vec<u8>) -> Shared {
    Arc::new(Mutex::new(Contents { synced: bytes.len(), bytes }))
}

impl MemoryFolder {
    /// A folder that durably holds these files.
    pub fn with_files(files: BTreeMap<String, Vec<u8>>) -> Self {
        let names: BTreeMap<_, _> = files.into_iter().map(|(name, bytes)| (name, durable(bytes))).collect();
        Self(Arc::new(Mutex::new(State { synced_names: names.clone(), names, changes_left: None })))
    }

    /// A copy of every file as it is now, to damage or to restore later with `with_files`.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        lock(&self.0).names.iter().map(|(name, file)| (name.clone(), lock(file).bytes.clone())).collect()
    }

    /// A new folder with what might be left of this one after a power loss.
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let (state, mut rng) = (lock(&self.0), SmallRng::seed_from_u64(seed));
        let names = if rng.random() { &state.names } else { &state.synced_names };
        let survivors = names.iter().map(|(name, file)| {
            let Contents { bytes, synced } = &*lock(file);
            let end = [*synced, rng.random_range(*synced..=bytes.len()), bytes.len()][rng.random_range(0..3)];
            let mut bytes = bytes[..end].to_vec();
            if rng.random() {
                // Pages reach a disk in any order, so a tail can have a hole.
                let hole = rng.random_range(*synced..=end);
                bytes[hole..rng.random_range(hole..=end)].fill(0);
            }
            (name.clone(), bytes)
        });
        Self::with_files(survivors.collect())
    }

    /// Alters every file in place, under whoever has it open.
    pub fn corrupt(&self, mut change: impl FnMut(&str, &mut [u8])) {
        lock(&self.0).names.iter().for_each(|(name, file)| change(name, &mut lock(file).bytes));
    }

    /// Lets this many more changes and syncs succeed, and fails the rest. `None` lifts the limit.
    pub fn fail_after(&self, changes: Option<u64>) {
        lock(&self.0).changes_left = changes;
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.0);
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(state)
    }
}

impl Folder for MemoryFolder {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.change()?.names.insert(name.to_owned(), Shared::default());
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let contents = lock(&self.0).names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Box::new(MemoryFile { folder: self.clone(), contents }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let file = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change()?.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.synced_names = state.names.clone();
        Ok(())
    }
}

struct MemoryFile {
    folder: MemoryFolder,
    contents: Shared,
}

impl File for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let _folder = self.folder.change()?;
        lock(&self.contents).bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let _folder = self.folder.change()?;
        let mut contents = lock(&self.contents);
        contents.synced = contents.bytes.len();
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        let _folder = self.folder.change()?;
        let mut contents = lock(&self.contents);
        contents.bytes.truncate(size as usize);
        contents.synced = contents.synced.min(size as usize);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.contents).bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = lock(&self.contents);
        let bytes = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}
