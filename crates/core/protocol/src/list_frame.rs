//! Builds the frame of a [`Reply::Found`] or a [`Reply::Reserved`] without building the reply, which would cost
//! allocations for each key.

use std::{marker::PhantomData, ops::Range};

use borsh::BorshSerialize;
use smallvec::SmallVec;

use crate::{
    Address, Extent, ExtentGeneration, Identity, MountGeneration, NamespaceId, ObjectId, RequestId, TenantId,
    control::FromMaster,
    data::GrantKey,
    frame::{self, PREFIX_BYTES},
    objects::{Found, Reply, Reserved},
    prefetch_room,
};

/// Where [`Found::Hit`] and [`Reserved::Granted`] stand among their variants.
const FIRST_VARIANT: u8 = 0;

/// A namespace and its address, encoded once. A copy's location and a grant both begin with these bytes.
#[derive(Clone, Default)]
pub struct Site(SmallVec<[u8; 48]>);

impl Site {
    pub fn new(namespace: NamespaceId, address: &Address) -> Self {
        Self(borsh::to_vec(&(namespace, address)).expect("writing to memory cannot fail")[..].into())
    }
}

/// Appends a frame to a buffer.
pub struct ListFrame<'a, Answer> {
    bytes: &'a mut Vec<u8>,
    listed: Listed,
    of: PhantomData<Answer>,
}

impl<'a, Answer: BorshSerialize> ListFrame<'a, Answer> {
    #[inline]
    fn new(request: RequestId, empty: Reply, bytes: &'a mut Vec<u8>) -> Self {
        let start = bytes.len();
        frame::encode(&FromMaster::Reply(request, empty), bytes);
        Self { listed: Listed { span: start..start, header_end: bytes.len(), answers: 0 }, bytes, of: PhantomData }
    }

    #[inline]
    fn write(&mut self, value: impl BorshSerialize) {
        value.serialize(self.bytes).expect("writing to memory cannot fail");
    }

    pub fn push(&mut self, answer: &Answer) {
        self.listed.answers += 1;
        self.write(answer);
    }

    pub fn finish(mut self) -> Listed {
        self.listed.span.end = self.bytes.len();
        self.listed.write_header(self.bytes);
        self.listed
    }
}

/// A finished frame.
pub struct Listed {
    /// Where it is in its buffer.
    pub span: Range<usize>,
    /// The count of answers ends here.
    header_end: usize,
    answers: u32,
}

impl Listed {
    fn write_header(&self, bytes: &mut [u8]) {
        let length = (self.span.len() - PREFIX_BYTES) as u32;
        bytes[self.span.start..][..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes[self.header_end - 4..self.header_end].copy_from_slice(&self.answers.to_le_bytes());
    }

    /// Takes back the last answer, which must have no fields.
    pub fn withdraw_last(&mut self, bytes: &mut [u8]) {
        self.span.end -= 1;
        self.answers -= 1;
        self.write_header(bytes);
    }
}

/// A grant whose seal has yet to be written.
pub struct Unsealed {
    key: GrantKey,
    tenant: TenantId,
    identity: Identity,
    namespace: NamespaceId,
    /// Its mount, generation and extents, which the seal follows.
    place: Range<usize>,
}

impl Unsealed {
    /// `bytes` is the buffer that the grant was pushed to.
    pub fn seal(self, bytes: &mut [u8]) {
        let seal = self.key.seal_encoded(self.tenant, &self.identity, self.namespace, &bytes[self.place.clone()]);
        bytes[self.place.end..][..seal.len()].copy_from_slice(&seal);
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
        self.listed.answers += 1;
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

    /// Follow it with this many calls of [`Self::push_grant`].
    #[inline]
    pub fn begin_granted(&mut self, copies: usize) {
        prefetch_room(self.bytes);
        self.listed.answers += 1;
        self.write((FIRST_VARIANT, copies as u32));
    }

    #[inline]
    pub fn push_grant(
        &mut self,
        (key, tenant, identity): (GrantKey, TenantId, Identity),
        (namespace, site): (NamespaceId, &Site),
        place: (MountGeneration, ExtentGeneration, &[Extent]),
    ) -> Unsealed {
        self.bytes.extend_from_slice(&site.0);
        let start = self.bytes.len();
        self.write(place);
        let place = start..self.bytes.len();
        self.write(([0u8; 16], 0u8));
        Unsealed { key, tenant, identity, namespace, place }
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
        built.push(&Found::Hidden);
        let mut listed = built.finish();
        listed.withdraw_last(&mut bytes);
        assert_eq!(bytes[listed.span], frame_of(Reply::Found(vec![Found::Miss, Found::Hit(stored), Found::Later])));

        let identity = Identity { key: 1.into(), object: 2.into(), size: 3 };
        let (key, tenant) = (GrantKey([6; 32]), TenantId::of("acme"));
        let grants = copies.map(|CopyAt { namespace, address, generation }| {
            let extents = vec![Extent { offset: 4096, length: 8192 }; generation.0 as usize];
            let grant = Grant {
                namespace,
                address,
                mount: MountGeneration(3),
                generation,
                extents,
                seal: [0; 16],
                priority: 0,
            };
            Grant { seal: key.seal(tenant, &identity, &grant), ..grant }
        });
        let mut built = ListFrame::reserved(RequestId(5), &mut bytes);
        built.begin_granted(2);
        let push = |(site, it): (_, &Grant)| {
            built.push_grant((key, tenant, identity), (it.namespace, site), (it.mount, it.generation, &it.extents))
        };
        let unsealed: Vec<_> = sites.iter().zip(&grants).map(push).collect();
        built.push(&Reserved::Busy);
        let span = built.finish().span;
        unsealed.into_iter().for_each(|grant| grant.seal(&mut bytes));
        assert_eq!(bytes[span], frame_of(Reply::Reserved(vec![Reserved::Granted(grants.into()), Reserved::Busy])));
    }
}
