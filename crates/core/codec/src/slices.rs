//! A list of slices as one run of bytes. Only a block that straddles two slices is copied, through the CPU's cache.

use std::slice::{Iter, IterMut};

/// Past the end it gives a byte of its own, as a hint at an unmapped address costs a walk of the page tables.
fn after<'a>(mut current: &'a [u8], mut later: &'a [impl AsRef<[u8]>], mut len: usize) -> &'a [u8] {
    while len >= current.len() {
        len -= current.len();
        let Some(next) = later.split_off_first() else { return &[0] };
        current = next.as_ref();
    }
    &current[len..]
}

/// Reads a list of slices from front to back. Reading past its end panics.
pub struct Gather<'a> {
    current: &'a [u8],
    later: Iter<'a, &'a [u8]>,
    joined: Vec<u8>,
}

impl<'a> Gather<'a> {
    pub fn new(slices: &'a [&'a [u8]]) -> Self {
        Self { current: &[], later: slices.iter(), joined: Vec::new() }
    }

    /// Between one byte and `most`.
    fn next_run(&mut self, most: usize) -> &'a [u8] {
        while self.current.is_empty() {
            self.current = self.later.next().expect("the slices are long enough");
        }
        let run;
        (run, self.current) = self.current.split_at(most.min(self.current.len()));
        run
    }

    pub fn take(&mut self, len: usize) -> &[u8] {
        let first = self.next_run(len);
        if first.len() == len {
            return first;
        }
        self.joined.clear();
        self.joined.reserve(len);
        self.joined.extend_from_slice(first);
        while self.joined.len() < len {
            let run = self.next_run(len - self.joined.len());
            self.joined.extend_from_slice(run);
        }
        &self.joined
    }

    /// Some of what follows the next `len` bytes.
    pub fn after(&self, len: usize) -> &[u8] {
        after(self.current, self.later.as_slice(), len)
    }

    pub fn skip(&mut self, mut len: usize) {
        while len > 0 {
            len -= self.next_run(len).len();
        }
    }

    pub fn copy_to(&mut self, mut out: &mut [u8]) {
        while !out.is_empty() {
            let run = self.next_run(out.len());
            out[..run.len()].copy_from_slice(run);
            out = &mut out[run.len()..];
        }
    }
}

/// Writes a list of slices from front to back. Writing past its end panics.
pub struct Scatter<'a, 'b> {
    current: &'a mut [u8],
    later: IterMut<'a, &'b mut [u8]>,
    joined: Vec<u8>,
}

impl<'a, 'b> Scatter<'a, 'b> {
    pub fn new(slices: &'a mut [&'b mut [u8]]) -> Self {
        Self { current: &mut [], later: slices.iter_mut(), joined: Vec::new() }
    }

    /// Between one byte and `most`.
    fn next_run(&mut self, most: usize) -> &'a mut [u8] {
        while self.current.is_empty() {
            self.current = self.later.next().expect("the slices are long enough");
        }
        let len = most.min(self.current.len());
        let run;
        (run, self.current) = std::mem::take(&mut self.current).split_at_mut(len);
        run
    }

    /// Has `write` produce the next `len` bytes. If it succeeds, it must have written them all.
    pub fn fill(&mut self, len: usize, write: impl FnOnce(&mut [u8]) -> Option<()>) -> Option<()> {
        let first = self.next_run(len);
        if first.len() == len {
            return write(first);
        }
        let mut joined = std::mem::take(&mut self.joined);
        joined.resize(len, 0);
        write(&mut joined)?;
        first.copy_from_slice(&joined[..first.len()]);
        self.copy_from(&joined[first.len()..]);
        self.joined = joined;
        Some(())
    }

    /// Some of what follows the next `len` bytes.
    pub fn after(&self, len: usize) -> &[u8] {
        after(self.current, self.later.as_slice(), len)
    }

    pub fn copy_from(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let run = self.next_run(bytes.len());
            run.copy_from_slice(&bytes[..run.len()]);
            bytes = &bytes[run.len()..];
        }
    }
}
