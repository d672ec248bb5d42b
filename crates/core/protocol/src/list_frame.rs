//! Builds the frame of a [`Reply::Found`] or a [`Reply::Reserved`] without building the reply, which would cost
//! allocations for each key.

use std::marker::PhantomData;

use borsh::BorshSerialize;
use smallvec::SmallVec;

use crate::{
    Address, Extent, ExtentGeneration, MountGeneration, NamespaceId, ObjectId, RequestId,
    control::FromMaster,
    frame::{self, PREFIX_BYTES},
    objects::{Found, Reply, Reserved},
};

/// Where [`Found::Hit`] and [`Reserved::Granted`] stand among their variants.
const FIRST_VARIANT: u8 = 0;

/// A namespace and its address, encoded once. A copy's location and a grant both begin with these bytes.
pub struct Site(SmallVec<[u8; 56]>);

impl Site {
    pub fn new(namespace: NamespaceId, address: &Address) -> Self {
        Self(borsh::to_vec(&(namespace, address)).expect("writing to memory cannot fail")[..].into())
    }
}

/// Appends a frame to a buffer.
pub struct ListFrame<'a, Answer> {
    bytes: &'a mut Vec<u8>,
    start: usize,
    /// The count of answers ends here.
    header_bytes: usize,
    answers: u32,
    of: PhantomData<Answer>,
}

impl<'a, Answer: BorshSerialize> ListFrame<'a, Answer> {
    #[inline]
    fn new(request: RequestId, empty: Reply, bytes: &'a mut Vec<u8>) -> Self {
        let start = bytes.len();
        frame::encode(&FromMaster::Reply(request, empty), bytes);
        Self { start, header_bytes: bytes.len(), bytes, answers: 0, of: PhantomData }
    }

    #[inline]
    fn write(&mut self, value: impl BorshSerialize) {
        value.serialize(self.bytes).expect("writing to memory cannot fail");
    }

    pub fn push(&mut self, answer: &Answer) {
        self.answers += 1;
        self.write(answer);
    }

    pub fn finish(self) {
        let length = (self.bytes.len() - self.start - PREFIX_BYTES) as u32;
        self.bytes[self.start..][..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        self.bytes[self.header_bytes - 4..self.header_bytes].copy_from_slice(&self.answers.to_le_bytes());
    }
}

impl<'a> ListFrame<'a, Found> {
    pub fn found(request: RequestId, bytes: &'a mut Vec<u8>) -> Self {
        Self::new(request, Reply::Found(Vec::new()), bytes)
    }

    #[inline]
    pub fn push_hit<'b>(
        &mut self,
        object: ObjectId,
        size: u64,
        copies: impl ExactSizeIterator<Item = (&'b Site, ExtentGeneration)>,
    ) {
        self.answers += 1;
        self.write((FIRST_VARIANT, object, size, copies.len() as u32));
        for (site, generation) in copies {
            self.bytes.extend_from_slice(&site.0);
            self.write(generation);
        }
    }
}

impl<'a> ListFrame<'a, Reserved> {
    pub fn reserved(request: RequestId, bytes: &'a mut Vec<u8>) -> Self {
        Self::new(request, Reply::Reserved(Vec::new()), bytes)
    }

    /// Each grant's fields are in the order of a [`Grant`](crate::data::Grant)'s.
    #[inline]
    pub fn push_granted<'b>(
        &mut self,
        grants: impl ExactSizeIterator<Item = (&'b Site, MountGeneration, ExtentGeneration, &'b [Extent], [u8; 16])>,
    ) {
        self.answers += 1;
        self.write((FIRST_VARIANT, grants.len() as u32));
        for (site, mount, generation, extents, seal) in grants {
            self.bytes.extend_from_slice(&site.0);
            self.write((mount, generation, extents, seal));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        data::Grant,
        objects::{CopyAt, Stored},
    };

    fn frame_of(reply: Reply) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::encode(&FromMaster::Reply(RequestId(5), reply), &mut bytes);
        bytes
    }

    #[test]
    fn is_the_frame_of_the_same_reply() {
        let copies = [(1, "a:1"), (2, &"b".repeat(200)[..])].map(|(n, address)| CopyAt {
            namespace: NamespaceId([n; 16]),
            address: address.into(),
            generation: ExtentGeneration(n.into()),
        });
        let sites = copies.each_ref().map(|at| Site::new(at.namespace, &at.address));

        let mut bytes = Vec::new();
        let mut built = ListFrame::found(RequestId(5), &mut bytes);
        built.push(&Found::Miss);
        built.push_hit(7.into(), 9, sites.iter().zip(copies.iter().map(|at| at.generation)));
        built.push(&Found::Later);
        let stored = Stored { object: 7.into(), size: 9, copies: copies.to_vec() };
        built.finish();
        assert_eq!(bytes, frame_of(Reply::Found(vec![Found::Miss, Found::Hit(stored), Found::Later])));

        let grants = copies.map(|CopyAt { namespace, address, generation }| {
            let extents = vec![Extent { offset: 4096, length: 8192 }; generation.0 as usize];
            Grant { namespace, address, mount: MountGeneration(3), generation, extents, seal: [4; 16] }
        });
        let second = bytes.len();
        let mut built = ListFrame::reserved(RequestId(5), &mut bytes);
        let fields =
            sites.iter().zip(&grants).map(|(site, it)| (site, it.mount, it.generation, &it.extents[..], it.seal));
        built.push_granted(fields);
        built.push(&Reserved::Busy);
        built.finish();
        assert_eq!(bytes[second..], frame_of(Reply::Reserved(vec![Reserved::Granted(grants.into()), Reserved::Busy])));
    }
}
