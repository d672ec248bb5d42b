//! A worker's saves, and which of their blocks were acknowledged. Keys and bodies follow from a save's number.

use std::{collections::BTreeMap, fs, io, iter, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_cluster::Value;

/// The blocks of a prefix.
pub const PREFIX: usize = 32;
const BODY_BYTES: usize = 512;
/// The agent fleet reads twelve times as many blocks.
const PACKED_BODY_BYTES: usize = 64;
/// Set in the last byte of a conversation's keys.
const PACKED: u8 = 0x80;
const MAGIC: [u8; 16] = *b"kvkeep ledger 3\n";

pub type Key = [u8; 9];

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub names: Names,
    /// For each save, a bit for each block that was acknowledged and has not been found missing since.
    pub stored: Vec<u32>,
    /// For each save, the group that it went to.
    pub groups: Vec<u8>,
    /// The saves of whole prefixes, in the order that they were acknowledged.
    pub prefixes: Vec<u32>,
    /// For each save that continues a conversation, the one before it.
    parents: BTreeMap<u32, u32>,
    /// The last saves of the conversations that may go on.
    unfinished: Vec<u32>,
}

/// What a worker's keys follow from.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Names {
    pub worker: u32,
    /// The saves of a conversation. With none, each save stands alone.
    pub turns: Option<u8>,
}

impl Names {
    pub fn key(self, save: u32, depth: usize) -> Key {
        let mut key = [depth as u8 | self.turns.map_or(0, |_| PACKED); 9];
        key[..8].copy_from_slice(&(u64::from(self.worker) << 32 | u64::from(save)).to_le_bytes());
        key
    }

    /// Of a prefix that is read.
    pub fn mean_blocks(self) -> usize {
        PREFIX * (usize::from(self.turns.unwrap_or(1)) + 1) / 2
    }
}

/// A conversation's blocks are equal, and so each save is one run. Elsewhere neighbours differ, so that each block has a
/// record of its own, as do the large blocks that these stand for.
pub fn size(key: &Key) -> usize {
    if key[8] & PACKED != 0 { PACKED_BODY_BYTES } else { BODY_BYTES - usize::from(key[8] % 2) * 8 }
}

pub fn body(key: &Key) -> Value {
    Value::new(key, 0)
}

impl Ledger {
    pub fn new(names: Names) -> Self {
        Self { names, ..Self::default() }
    }

    /// Empty if there is no such file.
    pub fn read(path: &Path, names: Names) -> Result<Self> {
        let read = || match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::new(names)),
            bytes => {
                let ledger: Self = borsh::from_slice(bytes?.strip_prefix(&MAGIC).context("it is not a ledger")?)?;
                ensure!(ledger.names.worker == names.worker, "it is worker {}'s", ledger.names.worker);
                ensure!(ledger.names == names, "it was begun with other --turns");
                Ok(ledger)
            }
        };
        read().with_context(|| format!("cannot use the ledger {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let partial = path.with_added_extension("partial");
        let written = fs::write(&partial, borsh::to_vec(&(MAGIC, self))?).and_then(|()| fs::rename(&partial, path));
        written.with_context(|| format!("cannot write the ledger {}", path.display()))
    }

    pub fn begin_save(&mut self) -> u32 {
        let save = self.stored.len() as u32;
        self.stored.push(0);
        self.groups.push(0);
        self.parents.extend(self.unfinished.pop().map(|parent| (save, parent)));
        save
    }

    /// The saves of a conversation up to this one, last first.
    pub fn chain(&self, save: u32) -> Vec<u32> {
        iter::successors(Some(save), |save| self.parents.get(save).copied()).collect()
    }

    pub fn end_save(&mut self, save: u32, acknowledged: u32) {
        self.stored[save as usize] = acknowledged;
        if acknowledged.count_ones() as usize == PREFIX {
            self.prefixes.push(save);
            if self.names.turns.is_some_and(|turns| self.chain(save).len() < turns.into()) {
                self.unfinished.push(save);
            }
        }
    }

    pub fn keys(&self) -> u64 {
        self.stored.iter().map(|blocks| u64::from(blocks.count_ones())).sum()
    }

    /// One of the prefixes among the newest `working_set` keys, for a `draw` from 0 to 1. The newest 1% take 22%.
    pub fn pick(&self, working_set: u64, draw: f64) -> Option<u32> {
        let newest = (self.prefixes.len() as u64).min(working_set.div_ceil(PREFIX as u64));
        self.prefixes.iter().nth_back((newest as f64 * draw.powi(3)) as usize).copied()
    }
}
