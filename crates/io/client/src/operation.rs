//! A call as a value, so that it can be run at once or submitted.

use std::{
    marker::PhantomData,
    num::NonZeroU64,
    ops::Range,
    time::{Duration, Instant},
};

use kvkeep_client_core::{
    Call, CallId, Location, PutOptions, Recompute,
    encryption::{EncryptedKeys, Secret},
};
use kvkeep_protocol::{KeyDigest, TenantId, limits::MAX_KEY_BYTES, objects::Lead};

use crate::{
    Error, Prefix, Sink, Source,
    buffer::Buffer,
    completion::{Question, Times},
};

/// One call and its buffers. Each constructor means what the [`Client`](crate::Client) method of its name does.
pub struct Operation<'a> {
    kind: Kind,
    /// One after another, and where each lies.
    key_bytes: Vec<u8>,
    keys: Vec<Range<usize>>,
    buffers: Vec<Buffer>,
    /// A key, and then its parent if it has one.
    beside: Vec<Vec<u8>>,
    borrow: PhantomData<&'a mut [u8]>,
}

enum Kind {
    Exists { prefix: bool },
    ExistsLocally,
    Origins { prefix: bool, readers: u16 },
    Locate,
    Sizes,
    LocatePrefix { expected_bytes: u64 },
    ReadPrefix { locations: Vec<Location>, times: Option<Times> },
    Prefetch,
    Get { prefix: bool },
    Read { location: Location, ends_a_get: bool },
    Put { prefix: bool, skipped: usize },
    Remove,
}

/// An operation as the driver takes it.
pub(crate) struct Prepared {
    pub call: Call,
    pub buffers: Vec<Buffer>,
    /// If its objects are encrypted, one for each of the call's keys or locations.
    pub secrets: Option<Vec<Secret>>,
}

fn sinks<'a>(buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Vec<Buffer> {
    buffers.into_iter().map(|buffer| buffer.into().0).collect()
}

fn sources<'a>(bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Vec<Buffer> {
    bodies.into_iter().map(|body| body.into().0).collect()
}

impl<'a> Operation<'a> {
    fn new(kind: Kind, keys: &[impl AsRef<[u8]>], buffers: Vec<Buffer>) -> Self {
        let mut key_bytes = Vec::with_capacity(keys.iter().map(|key| key.as_ref().len()).sum());
        let keys = Vec::from_iter(keys.iter().map(|key| {
            let start = key_bytes.len();
            key_bytes.extend_from_slice(key.as_ref());
            start..key_bytes.len()
        }));
        Self { kind, key_bytes, keys, buffers, beside: Vec::new(), borrow: PhantomData }
    }

    pub fn exists(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Exists { prefix: false }, keys, Vec::new())
    }

    pub fn exists_locally(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::ExistsLocally, keys, Vec::new())
    }

    pub fn match_prefix(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Exists { prefix: true }, keys, Vec::new())
    }

    pub fn locate(key: impl AsRef<[u8]>) -> Self {
        Self::new(Kind::Locate, &[key], Vec::new())
    }

    pub fn origins(keys: &[impl AsRef<[u8]>], prefix: bool) -> Self {
        Self::origins_for(1, keys, prefix)
    }

    /// As `origins`, for keys that `readers` clients would each load. A miss counts that many times in the hit rate.
    pub fn origins_for(readers: u16, keys: &[impl AsRef<[u8]>], prefix: bool) -> Self {
        Self::new(Kind::Origins { prefix, readers }, keys, Vec::new())
    }

    pub fn locate_prefix(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::locate_prefix_expecting(0, keys)
    }

    /// As `locate_prefix`, for a load of about so many bytes. With a recompute rate, it may take until those are due.
    pub fn locate_prefix_expecting(expected_bytes: u64, keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::LocatePrefix { expected_bytes }, keys, Vec::new())
    }

    /// As `exists`, for a binding's get that needs buffers of those sizes. It ends when the get would.
    #[doc(hidden)]
    pub fn sizes(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Sizes, keys, Vec::new())
    }

    pub fn read_prefix(prefix: &Prefix, first: usize, buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        let buffers = sinks(buffers);
        let (before, rest) = prefix.locations.split_at(first.min(prefix.len()));
        let (locations, after) = rest.split_at(buffers.len().min(rest.len()));
        let [bytes_before, bytes_after] = [before, after].map(|part| part.iter().map(|block| block.size).sum());
        let place = |recompute| Recompute { bytes_before, bytes_after, ..recompute };
        let times = prefix.times.map(|times| Times { recompute: times.recompute.map(place), ..times });
        Self::new(Kind::ReadPrefix { locations: locations.to_vec(), times }, &[] as &[&[u8]], buffers)
    }

    pub fn prefetch(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Prefetch, keys, keys.iter().map(|_| Buffer::discarding()).collect())
    }

    pub fn get_many_into(keys: &[impl AsRef<[u8]>], buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self::new(Kind::Get { prefix: false }, keys, sinks(buffers))
    }

    pub fn load_prefix(keys: &[impl AsRef<[u8]>], buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self::new(Kind::Get { prefix: true }, keys, sinks(buffers))
    }

    pub fn read_into(location: &Location, buffer: impl Into<Sink<'a>>) -> Self {
        Self::new(Kind::Read { location: location.clone(), ends_a_get: false }, &[] as &[&[u8]], sinks([buffer]))
    }

    /// The second half of a get that began with the `locate`, for this project's own bindings. It asks the node at once, and a key
    /// that has been replaced since is no miss. Use `read_into` for a location that has been held.
    #[doc(hidden)]
    pub fn finish_get(location: &Location, buffer: impl Into<Sink<'a>>) -> Self {
        Self::new(Kind::Read { location: location.clone(), ends_a_get: true }, &[] as &[&[u8]], sinks([buffer]))
    }

    pub fn put_many(keys: &[impl AsRef<[u8]>], bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Self {
        Self::new(Kind::Put { prefix: false, skipped: 0 }, keys, sources(bodies))
    }

    pub fn save_prefix(keys: &[impl AsRef<[u8]>], bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Self {
        Self::save_prefix_skipping(0, keys, bodies)
    }

    /// As `save_prefix`, with so many leading keys left out. At least the key before the first body must be there.
    pub fn save_prefix_skipping(
        skipped: usize,
        keys: &[impl AsRef<[u8]>],
        bodies: impl IntoIterator<Item: Into<Source<'a>>>,
    ) -> Self {
        Self::new(Kind::Put { prefix: true, skipped }, keys, sources(bodies))
    }

    /// Has a prefix saved in the rack of the last of these keys, which end another chain. That block need not be stored yet.
    pub fn beside(self, chain: &[impl AsRef<[u8]>]) -> Self {
        Self { beside: chain.iter().rev().take(2).map(|key| key.as_ref().to_vec()).collect(), ..self }
    }

    pub fn remove_many(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Remove, keys, Vec::new())
    }

    /// Its own times if it starts now and the client's calls take `timeout`, or those of the load that it continues.
    pub(crate) fn times(&self, timeout: Duration, recompute_rate: Option<NonZeroU64>) -> Times {
        let began = Instant::now();
        let bytes_after = match self.kind {
            Kind::ReadPrefix { times: Some(times), .. } => return times,
            Kind::LocatePrefix { expected_bytes } => expected_bytes,
            _ => 0,
        };
        let recompute = recompute_rate.map(|rate| Recompute { bytes_after, ..Recompute::at(rate) });
        Times { began, deadline: began + timeout, recompute }
    }

    pub(crate) fn question(&self, times: Times) -> Question {
        match self.kind {
            Kind::ExistsLocally => Question::IsLocal,
            Kind::Origins { .. } => Question::Origins,
            Kind::LocatePrefix { .. } => Question::Prefix(times),
            Kind::Prefetch => Question::Prefetched,
            _ => Question::Answers,
        }
    }

    pub(crate) fn prepare(
        mut self,
        tenant: TenantId,
        encrypted_keys: Option<EncryptedKeys>,
        options: PutOptions,
        keep: Option<Duration>,
    ) -> Result<Prepared, Error> {
        let mut lengths = self.keys.iter().map(Range::len).chain(self.beside.iter().map(Vec::len));
        if let Some(length) = lengths.find(|length| !(1..=MAX_KEY_BYTES).contains(length)) {
            return Err(Error::Key(length));
        }
        // A save needs only its own keys and their parent, unless it pins or keeps the whole chain.
        let unused = match self.kind {
            Kind::Put { prefix: true, .. } if !options.pin && keep.is_none() => {
                self.keys.len().saturating_sub(self.buffers.len() + 1)
            }
            _ => 0,
        };
        let keys = self.keys[unused..].iter().map(|key| &self.key_bytes[key.clone()]);
        // A location says itself whether its object is encrypted, whichever client reads it.
        let (keys, secrets): (Vec<_>, Option<Vec<_>>) = match (&self.kind, encrypted_keys) {
            (Kind::Read { location, .. }, _) => (Vec::new(), location.secret.clone().map(|secret| vec![secret])),
            (Kind::ReadPrefix { locations, .. }, _) => {
                (Vec::new(), locations.iter().map(|it| it.secret.clone()).collect())
            }
            (_, Some(encrypted)) => {
                let (digests, secrets) = keys.map(|key| encrypted.derive(key)).unzip();
                (digests, Some(secrets))
            }
            (_, None) => (keys.map(|key| KeyDigest::of(tenant, key)).collect(), None),
        };
        // A save's buffers go with its last keys.
        for (buffer, secret) in self.buffers.iter_mut().rev().zip(secrets.iter().flatten().rev()) {
            buffer.spans.encrypt_with(secret);
        }
        let sizes: Vec<_> = self.buffers.iter().map(|buffer| buffer.spans.len() as u64).collect();
        let call = match self.kind {
            Kind::Exists { prefix } => Call::Exists { keys, prefix },
            Kind::ExistsLocally => Call::Identify { keys, prefix: false, readers: 0 },
            Kind::Origins { prefix, readers } => Call::Identify { keys, prefix, readers },
            Kind::Sizes => Call::Sizes { keys },
            Kind::LocatePrefix { .. } => Call::LocatePrefix { keys },
            Kind::ReadPrefix { locations, .. } => Call::ReadPrefix { locations, capacities: sizes },
            Kind::Prefetch => Call::Prefetch { keys },
            Kind::Locate => Call::Locate { key: keys[0] },
            Kind::Get { prefix } => Call::Get { keys, capacities: sizes, prefix },
            Kind::Read { location, ends_a_get } => Call::Read { location, capacity: sizes[0], ends_a_get },
            Kind::Put { prefix, skipped } => {
                let digest = |key| encrypted_keys.map_or_else(|| KeyDigest::of(tenant, key), |it| it.derive(key).0);
                let mut lead = self.beside.iter().map(Vec::as_slice).map(digest);
                let beside = lead.next().map(|key| Lead { key, parent: lead.next() });
                Call::Put { keys, skipped: skipped.saturating_add(unused), beside, sizes, prefix, options, keep }
            }
            Kind::Remove => Call::Remove { keys },
        };
        let call = if secrets.is_some() { call.encrypted()? } else { call };
        Ok(Prepared { call, buffers: self.buffers, secrets })
    }
}

/// Names a submitted operation among those of its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

impl From<CallId> for Ticket {
    fn from(call: CallId) -> Self {
        Self(call.0)
    }
}
