//! `kvkeep_request`.

use std::time::Duration;

use kvkeep::{Error, Kind, Operation, Prefix, PutOptions};

use crate::pointers::{Text, check_extent, items, required};

/// `kvkeep_key` and `kvkeep_slice`.
#[repr(C)]
pub struct Bytes {
    pub data: *mut u8,
    pub size: usize,
}

#[repr(C)]
pub struct Request {
    pub kind: Text,
    pub keys: *const Bytes,
    pub key_count: usize,
    pub slices: *const Bytes,
    pub buffer_count: usize,
    pub slices_per_buffer: usize,
    pub group: usize,
    pub timeout: f64,
    pub recompute_rate: f64,
    pub ttl: f64,
    pub keep: f64,
    pub copies: u32,
    pub pin: bool,
    pub skipped: usize,
    pub expected_bytes: u64,
    pub load: *const Prefix,
    pub first: usize,
}

impl Request {
    /// # Safety
    /// The pointers are as the header says, and the slices' memory outlives the operation.
    pub(crate) unsafe fn read(&self) -> Result<Operation<'static>, Error> {
        let kind: Kind = self.kind.required("kind")?.parse()?;
        if matches!(kind, Kind::Locate | Kind::ReadInto) {
            return Err(Error::Argument("C has no locations. Use open_load and read_prefix".into()));
        }
        // SAFETY: the caller's promise.
        let keys = unsafe { items("keys", self.keys, self.key_count) }?;
        // SAFETY: likewise.
        let keys = keys.iter().map(|key| unsafe { items("a key", key.data, key.size) });
        let mut operation = Operation::new(kind, &keys.collect::<Result<Vec<_>, _>>()?);

        let each = self.slices_per_buffer.max(1);
        // SAFETY: likewise.
        for slices in unsafe { items("slices", self.slices, self.buffer_count.saturating_mul(each)) }?.chunks(each) {
            slices.iter().try_for_each(|slice| check_extent("a slice", slice.data, slice.size))?;
            // SAFETY: likewise.
            unsafe { operation.add_buffer(slices.iter().map(|slice| (slice.data, slice.size))) };
        }

        operation.group = Some(self.group);
        operation.timeout = seconds("timeout", self.timeout)?;
        operation.recompute_rate = Some(kvkeep::recompute_rate(self.recompute_rate)?).filter(|rate| *rate > 0);
        let copies = self.copies.max(1).try_into().unwrap_or(0);
        operation.options = Some(PutOptions { copies, ttl: seconds("ttl", self.ttl)?, pin: self.pin, key_space: None });
        operation.keep = seconds("keep", self.keep)?;
        (operation.skipped, operation.expected_bytes) = (self.skipped, self.expected_bytes);
        if kind == Kind::ReadPrefix {
            // SAFETY: likewise.
            operation = operation.of_prefix(required("load", unsafe { self.load.as_ref() })?, self.first);
        }
        Ok(operation)
    }
}

/// Zero is the default.
pub fn seconds(name: &str, seconds: f64) -> Result<Option<Duration>, Error> {
    (seconds != 0.0).then(|| kvkeep::seconds(name, seconds)).transpose()
}
