//! The blocks of a put, and what masters and nodes are told of any run of them.

use std::ops::Range;

use kvkeep_protocol::{
    Blocks, KeyDigest, ObjectId,
    objects::{Lead, Link, Wanted},
};

/// Blocks go by the indexes of their buffers.
pub(crate) struct Chain {
    pub is_prefix: bool,
    /// The last are those of the buffers.
    pub keys: Vec<KeyDigest>,
    /// How many of the prefix's keys come before `keys`.
    skipped: usize,
    pub beside: Option<Lead>,
    pub sizes: Vec<u64>,
    bytes_ahead: Vec<u64>,
    /// What each compresses to, once the call is planned.
    pub stored: Vec<u64>,
}

impl Chain {
    pub fn new(keys: Vec<KeyDigest>, skipped: usize, beside: Option<Lead>, sizes: Vec<u64>, is_prefix: bool) -> Self {
        let bytes_ahead = sizes.iter().scan(0, |sum, size| Some(std::mem::replace(sum, *sum + size))).collect();
        Self { is_prefix, keys, skipped, beside, sizes, bytes_ahead, stored: Vec::new() }
    }

    /// Among `keys`.
    fn position(&self, buffer: usize) -> usize {
        self.keys.len() - self.sizes.len() + buffer
    }

    /// How many blocks of its prefix come before it.
    pub fn depth(&self, buffer: usize) -> usize {
        self.skipped.saturating_add(self.position(buffer))
    }

    /// Its key and its depth, if a [`Link`] can't say that.
    pub fn great_depth(&self, buffer: usize) -> Option<(KeyDigest, u32)> {
        let depth = self.depth(buffer).try_into().unwrap_or(u32::MAX);
        (depth > u16::MAX.into()).then(|| (self.key(buffer), depth))
    }

    pub fn key(&self, buffer: usize) -> KeyDigest {
        self.keys[self.position(buffer)]
    }

    pub fn bytes_ahead(&self, buffer: usize) -> u64 {
        self.bytes_ahead[buffer]
    }

    /// The keys that the caller has named before this block of a prefix.
    pub fn leading_to(&self, buffer: usize) -> &[KeyDigest] {
        if self.is_prefix { &self.keys[..self.position(buffer)] } else { &[] }
    }

    /// The block that comes before the first buffer's.
    pub fn parent(&self) -> Option<KeyDigest> {
        self.leading_to(0).last().copied()
    }

    pub fn blocks(&self, run: Range<usize>, object: ObjectId) -> Blocks {
        let keys = self.keys[self.position(run.start)..self.position(run.end)].into();
        Blocks { object, block_size: self.sizes[run.start], first: 0, keys }
    }

    pub fn wanted(&self, run: Range<usize>, object: ObjectId) -> Wanted {
        let (blocks, first) = (self.blocks(run.clone(), object), self.position(run.start));
        let link = self.is_prefix.then(|| Link {
            parent: first.checked_sub(1).map(|parent| self.keys[parent]),
            depth: self.depth(run.start).try_into().unwrap_or(u16::MAX),
            is_last: run.end == self.sizes.len(),
        });
        Wanted::new(&blocks, blocks.shape().least_footprint(self.stored[run].iter().sum()), link)
    }
}
