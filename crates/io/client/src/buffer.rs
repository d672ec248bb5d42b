//! A caller's memory, as a run of slices that is never flattened.
#![allow(unsafe_code)]

use std::{
    marker::PhantomData,
    ops::Range,
    slice,
    sync::{Mutex, OnceLock},
};

use kvkeep_client_core::encryption::{self, Secret};
use kvkeep_codec::Damaged;
use kvkeep_protocol::Few;

use crate::uncached;

/// A smaller load fits a core's cache, where its reader would like to find it.
const UNCACHED_FROM_BYTES: usize = 1 << 20;

/// Slices taken as their concatenation. It borrows nothing: whoever holds it must know that the memory is still there.
#[derive(Default)]
pub(crate) struct Spans {
    /// Each slice's start, and its range in the concatenation. None is empty.
    slices: Few<(*mut u8, Range<usize>)>,
    /// It has no memory, and takes an object of any size.
    discards: bool,
    /// Of all the buffers of its call.
    call_bytes: usize,
    /// If its object is encrypted.
    secret: Option<Secret>,
    /// If two sources may fill it at once: for each chunk, whether either has.
    filled: OnceLock<Box<[Mutex<bool>]>>,
}

// SAFETY: these are only addresses, and the methods that follow them are unsafe.
unsafe impl Send for Spans {}
// SAFETY: as above.
unsafe impl Sync for Spans {}

impl Spans {
    fn new(slices: impl IntoIterator<Item = (*mut u8, usize)>) -> Self {
        let mut end = 0usize;
        let slices = slices.into_iter().filter(|(_, length)| *length > 0).map(|(start, length)| {
            let from = end;
            end = end.saturating_add(length);
            (start, from..end)
        });
        Self { slices: slices.collect(), discards: false, call_bytes: end, secret: None, filled: OnceLock::new() }
    }

    pub fn in_call_of(self, call_bytes: usize) -> Self {
        Self { call_bytes, ..self }
    }

    /// Bytes that are discarded are never decrypted.
    pub fn encrypt_with(&mut self, secret: &Secret) {
        self.secret = (!self.discards).then(|| secret.clone());
    }

    pub fn secret(&self) -> Option<&Secret> {
        self.secret.as_ref()
    }

    /// The size that servers see of the object that fills it.
    pub fn stored_size(&self) -> u64 {
        if self.secret.is_some() { encryption::stored_size(self.len() as u64) } else { self.len() as u64 }
    }

    pub fn len(&self) -> usize {
        self.slices.last().map_or(0, |(_, range)| range.end)
    }

    /// The addresses and lengths of the memory in `wanted`.
    fn parts(&self, wanted: Range<usize>) -> impl Iterator<Item = (*mut u8, usize)> {
        assert!(wanted.end <= self.len(), "a transfer ran past its buffer");
        let first = self.slices.partition_point(|(_, range)| range.end <= wanted.start);
        self.slices[first..].iter().take_while(move |(_, range)| range.start < wanted.end).map(move |(start, range)| {
            let from = range.start.max(wanted.start);
            (start.wrapping_add(from - range.start), range.end.min(wanted.end) - from)
        })
    }

    /// Lets two sources fill it at once with an object of so many chunks. Call it before either begins.
    pub fn share(&self, chunks: u32) {
        self.filled.get_or_init(|| (0..chunks).map(|_| Mutex::new(false)).collect());
    }

    /// In a shared buffer, only one source at a time fills a chunk, and none touches it once it is whole.
    pub fn fill_once(&self, chunk: u32, fill: impl FnOnce() -> Result<(), Damaged>) -> Result<(), Damaged> {
        let Some(filled) = self.filled.get() else { return fill() };
        let mut is_filled = filled[chunk as usize].lock().unwrap();
        if !*is_filled {
            fill()?;
            *is_filled = true;
        }
        Ok(())
    }

    /// Fills `range` from a chunk as it is stored.
    ///
    /// # Safety
    /// The memory must be valid for writes, and no one else may be using this part of it.
    pub unsafe fn decode(&self, range: Range<usize>, mut stored: &[u8]) -> Result<(), Damaged> {
        if self.discards {
            return Ok(());
        }
        if stored.len() == range.len() && self.call_bytes >= UNCACHED_FROM_BYTES {
            for (to, length) in self.parts(range) {
                // SAFETY: `parts` stays inside one slice, for which the caller vouches.
                unsafe { uncached::copy(stored.split_off(..length).expect("the parts add up to the range"), to) };
            }
            return Ok(());
        }
        // SAFETY: as above.
        let slices = self.parts(range).map(|(to, length)| unsafe { slice::from_raw_parts_mut(to, length) });
        kvkeep_codec::decode_slices(stored, &mut slices.collect::<Vec<_>>())
    }

    /// # Safety
    /// The memory must be valid for reads while the slices are in use.
    pub unsafe fn slices(&self, range: Range<usize>) -> Vec<&[u8]> {
        // SAFETY: `parts` stays inside one slice, for which the caller vouches.
        self.parts(range).map(|(from, length)| unsafe { slice::from_raw_parts(from, length) }).collect()
    }
}

/// What keeps a submitted buffer's memory alive.
#[derive(Default)]
pub(crate) enum Owner {
    #[default]
    Caller,
    Vector(Vec<u8>),
    Shared(#[expect(dead_code, reason = "held only to be dropped")] Box<dyn AsRef<[u8]> + Send + Sync>),
}

pub(crate) struct Buffer {
    pub spans: Spans,
    pub owner: Owner,
}

impl Buffer {
    /// For a read whose bytes are wanted only in the local cache.
    pub fn discarding() -> Self {
        Self { spans: Spans { discards: true, ..Spans::default() }, owner: Owner::Caller }
    }
}

/// The body of a put.
pub struct Source<'a>(pub(crate) Buffer, PhantomData<&'a [u8]>);

impl<'a> Source<'a> {
    /// The concatenation of these slices, without a copy.
    pub fn gather(slices: impl IntoIterator<Item = &'a [u8]>) -> Self {
        // SAFETY: the borrows last for `'a`.
        unsafe { Self::from_raw(slices.into_iter().map(|slice| (slice.as_ptr().cast_mut(), slice.len()))) }
    }

    /// # Safety
    /// Each address and length must be valid for reads until the call has returned or completed.
    pub unsafe fn from_raw(slices: impl IntoIterator<Item = (*mut u8, usize)>) -> Self {
        Self(Buffer { spans: Spans::new(slices), owner: Owner::Caller }, PhantomData)
    }
}

impl Source<'static> {
    /// A body for a submitted put, such as an `Arc<[u8]>`. It is dropped when the put completes.
    pub fn shared(body: impl AsRef<[u8]> + Send + Sync + 'static) -> Self {
        let body: Box<dyn AsRef<[u8]> + Send + Sync> = Box::new(body);
        let spans = Source::from((*body).as_ref()).0.spans;
        Self(Buffer { spans, owner: Owner::Shared(body) }, PhantomData)
    }
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for Source<'a> {
    fn from(body: &'a T) -> Self {
        Self::gather([body.as_ref()])
    }
}

/// For a submitted put. The vector comes back in its [`Completion`](crate::Completion).
impl From<Vec<u8>> for Source<'static> {
    fn from(body: Vec<u8>) -> Self {
        Self(Sink::from(body).0, PhantomData)
    }
}

/// The destination of a get.
pub struct Sink<'a>(pub(crate) Buffer, PhantomData<&'a mut [u8]>);

impl<'a> Sink<'a> {
    /// The concatenation of these slices, without a copy.
    pub fn scatter(slices: impl IntoIterator<Item = &'a mut [u8]>) -> Self {
        // SAFETY: the exclusive borrows last for `'a`.
        unsafe { Self::from_raw(slices.into_iter().map(|slice| (slice.as_mut_ptr(), slice.len()))) }
    }

    /// # Safety
    /// Each address and length must be valid for writes, and not otherwise used, until the call has returned or
    /// completed. The memory need not be initialised.
    pub unsafe fn from_raw(slices: impl IntoIterator<Item = (*mut u8, usize)>) -> Self {
        Self(Buffer { spans: Spans::new(slices), owner: Owner::Caller }, PhantomData)
    }
}

impl<'a, T: AsMut<[u8]> + ?Sized> From<&'a mut T> for Sink<'a> {
    fn from(buffer: &'a mut T) -> Self {
        Self::scatter([buffer.as_mut()])
    }
}

/// For a submitted get. The vector comes back in its [`Completion`](crate::Completion), at the same length.
impl From<Vec<u8>> for Sink<'static> {
    fn from(mut buffer: Vec<u8>) -> Self {
        let spans = Spans::new([(buffer.as_mut_ptr(), buffer.len())]);
        Self(Buffer { spans, owner: Owner::Vector(buffer) }, PhantomData)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_buffers_chunk_is_filled_until_one_source_has_succeeded() {
        let spans = Spans::default();
        spans.share(2);
        assert!(spans.fill_once(1, || Err(Damaged)).is_err());
        let mut filled = Vec::new();
        for chunk in [1, 1, 0, 1, 0] {
            let fill = || {
                filled.push(chunk);
                Ok(())
            };
            spans.fill_once(chunk, fill).unwrap();
        }
        assert_eq!(filled, [1, 0]);
    }

    #[test]
    fn every_range_of_a_scattered_buffer_maps_like_a_flat_one() {
        for offset in 0..12 {
            for length in 1..=12 - offset {
                let (mut a, mut b, mut c) = ([0; 3], [0; 1], [0; 8]);
                let spans = Sink::scatter([&mut a[..], &mut [], &mut b, &mut c]).0.spans;
                let bytes: Vec<u8> = (1..=length as u8).collect();
                // SAFETY: the arrays are alive and otherwise unused.
                let read_back = unsafe {
                    spans.decode(offset..offset + length, &bytes).unwrap();
                    spans.slices(offset..offset + length).concat()
                };
                let mut flat = [0; 12];
                flat[offset..offset + length].copy_from_slice(&bytes);
                assert_eq!([&a[..], &b, &c].concat(), flat);
                assert_eq!(read_back, bytes);
            }
        }
    }
}
