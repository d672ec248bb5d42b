//! A call as a value, so that it can be run at once or submitted. It is the one request type: the client's methods and the
//! bindings of other languages all fill in an [`Operation`], and [`Operation::prepare`] makes every check.

use std::{
    marker::PhantomData,
    num::NonZeroU64,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use kvkeep_client_core::{
    Call, CallError, CallId, Location, PutOptions, Recompute, Stream,
    choice::Prompt,
    encryption::{EncryptedKeys, Secret},
};
use kvkeep_protocol::{KeyDigest, TenantId, limits::MAX_KEY_BYTES, objects::Lead};

use crate::{Error, Kind, Prefix, Sink, Source, buffer::Buffer, completion::Times};

/// As good as no limit, and far from overflowing a clock.
const LONGEST_TIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

const NO_KEYS: &[&[u8]] = &[];

/// One call and its buffers. Each constructor means what the [`Client`](crate::Client) method of its name does.
/// A field that is `None` takes the client's setting, and a kind ignores the fields that are not for it.
pub struct Operation<'a> {
    /// Private, since it decides whether the buffers are written to.
    kind: Kind,
    keys: Keys,
    buffers: Vec<Buffer>,
    pub timeout: Option<Duration>,
    /// See [`Client::in_group`](crate::Client::in_group).
    pub group: Option<usize>,
    /// For a load: [`Config::recompute_rate`](crate::Config::recompute_rate). Zero says that the caller can't recompute.
    pub recompute_rate: Option<u64>,
    /// For a put.
    pub options: Option<PutOptions>,
    /// For a put: see [`Client::with_keep`](crate::Client::with_keep).
    pub keep: Option<Duration>,
    /// For `origins`: how many clients would load each key. A miss counts that many times in the hit rate.
    pub readers: u16,
    /// For `save_prefix`: so many leading keys are left out. At least the key before the first body must be there.
    pub skipped: usize,
    /// For `open_load` and `locate_prefix`: about how many bytes will be read. With a recompute rate, the lookup may take until those are due.
    pub expected_bytes: u64,
    /// A key, and then its parent if it has one.
    beside: Keys,
    /// What an earlier call found, for this one to read.
    locations: Vec<Location>,
    /// Of the load that this call continues.
    continues: Option<Times>,
    /// If that load was opened as a stream, with the place of this call's first block.
    stream: Option<(Stream, usize)>,
    borrow: PhantomData<&'a mut [u8]>,
}

/// Keys in one allocation.
#[derive(Default)]
struct Keys {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl Keys {
    fn of<'k>(keys: impl ExactSizeIterator<Item = &'k (impl AsRef<[u8]> + 'k)> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(keys.clone().map(|key| key.as_ref().len()).sum());
        let ranges = Vec::from_iter(keys.map(|key| {
            let start = bytes.len();
            bytes.extend_from_slice(key.as_ref());
            start..bytes.len()
        }));
        Self { bytes, ranges }
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.ranges.iter().map(|key| &self.bytes[key.clone()])
    }
}

/// What a client's handle gives the operations that leave it open.
#[derive(Clone, Copy)]
pub(crate) struct Defaults {
    pub timeout: Duration,
    pub recompute_rate: Option<NonZeroU64>,
    pub options: PutOptions,
    pub keep: Option<Duration>,
    pub group: usize,
    /// The group of a save with a keep or a pin.
    pub keeps_in: usize,
}

/// An operation as the driver takes it.
pub(crate) struct Prepared {
    pub kind: Kind,
    pub times: Times,
    /// The one that an `open_load` begins.
    pub stream: Option<Stream>,
    pub group: usize,
    pub call: Call,
    pub buffers: Vec<Buffer>,
    /// If its objects are encrypted, one for each of the call's keys or locations.
    pub secrets: Option<Vec<Secret>>,
}

impl<'a> Operation<'a> {
    /// For bindings: a call with no buffers yet.
    pub fn new(kind: Kind, keys: &[impl AsRef<[u8]>]) -> Self {
        Self {
            kind,
            keys: Keys::of(keys.iter()),
            buffers: Vec::new(),
            timeout: None,
            group: None,
            recompute_rate: None,
            options: None,
            keep: None,
            readers: 1,
            skipped: 0,
            expected_bytes: 0,
            beside: Keys::default(),
            locations: Vec::new(),
            continues: None,
            stream: None,
            borrow: PhantomData,
        }
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// For bindings: adds a buffer that is the concatenation of these addresses and lengths.
    ///
    /// # Safety
    /// As for [`Sink::from_raw`] if the kind [fills its buffers](Kind::fills_buffers), and otherwise [`Source::from_raw`].
    #[allow(unsafe_code)]
    pub unsafe fn add_buffer(&mut self, slices: impl IntoIterator<Item = (*mut u8, usize)>) {
        // SAFETY: the caller's promise. Only a kind that fills its buffers writes to them.
        self.buffers.push(unsafe { Sink::from_raw(slices) }.0);
    }

    fn with_sinks(self, buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self { buffers: buffers.into_iter().map(|buffer| buffer.into().0).collect(), ..self }
    }

    fn with_sources(self, bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Self {
        Self { buffers: bodies.into_iter().map(|body| body.into().0).collect(), ..self }
    }

    pub fn exists(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Exists, keys)
    }

    pub fn exists_locally(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::ExistsLocally, keys)
    }

    pub fn match_prefix(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::MatchPrefix, keys)
    }

    pub fn locate(key: impl AsRef<[u8]>) -> Self {
        Self::new(Kind::Locate, &[key])
    }

    pub fn origins(keys: &[impl AsRef<[u8]>], prefix: bool) -> Self {
        Self::new(if prefix { Kind::PrefixOrigins } else { Kind::Origins }, keys)
    }

    /// As `origins`, with [`Self::readers`].
    pub fn origins_for(readers: u16, keys: &[impl AsRef<[u8]>], prefix: bool) -> Self {
        Self { readers, ..Self::origins(keys, prefix) }
    }

    pub fn locate_prefix(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::LocatePrefix, keys)
    }

    /// As `locate_prefix`, with [`Self::expected_bytes`].
    pub fn locate_prefix_expecting(expected_bytes: u64, keys: &[impl AsRef<[u8]>]) -> Self {
        Self { expected_bytes, ..Self::locate_prefix(keys) }
    }

    pub fn open_load(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::OpenLoad, keys)
    }

    pub fn read_prefix(prefix: &Prefix, first: usize, buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self::new(Kind::ReadPrefix, NO_KEYS).with_sinks(buffers).of_prefix(prefix, first)
    }

    /// Gives a `ReadPrefix` that has its buffers the blocks from `first` on.
    pub fn of_prefix(self, prefix: &Prefix, first: usize) -> Self {
        let (before, rest) = prefix.locations.split_at(first.min(prefix.len()));
        let (locations, after) = rest.split_at(self.buffers.len().min(rest.len()));
        let [bytes_before, bytes_after] = [before, after].map(|part| part.iter().map(|block| block.size).sum());
        let place = |recompute| Recompute { bytes_before, bytes_after, ..recompute };
        let continues = prefix.times.map(|times| Times { recompute: times.recompute.map(place), ..times });
        let stream = prefix.stream.clone().map(|stream| (stream, before.len()));
        Self { locations: locations.to_vec(), continues, stream, ..self }
    }

    pub fn prefetch(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Prefetch, keys)
    }

    pub fn get_many_into(keys: &[impl AsRef<[u8]>], buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self::new(Kind::Get, keys).with_sinks(buffers)
    }

    pub fn load_prefix(keys: &[impl AsRef<[u8]>], buffers: impl IntoIterator<Item: Into<Sink<'a>>>) -> Self {
        Self::new(Kind::LoadPrefix, keys).with_sinks(buffers)
    }

    pub fn read_into(location: &Location, buffer: impl Into<Sink<'a>>) -> Self {
        Self::new(Kind::ReadInto, NO_KEYS).with_sinks([buffer]).at(location)
    }

    #[doc(hidden)]
    pub fn finish_get(location: &Location, buffer: impl Into<Sink<'a>>) -> Self {
        Self::new(Kind::FinishGet, NO_KEYS).with_sinks([buffer]).at(location)
    }

    /// Gives a `ReadInto` its object.
    pub fn at(self, location: &Location) -> Self {
        Self { locations: vec![location.clone()], ..self }
    }

    pub fn put_many(keys: &[impl AsRef<[u8]>], bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Self {
        Self::new(Kind::Put, keys).with_sources(bodies)
    }

    pub fn save_prefix(keys: &[impl AsRef<[u8]>], bodies: impl IntoIterator<Item: Into<Source<'a>>>) -> Self {
        Self::new(Kind::SavePrefix, keys).with_sources(bodies)
    }

    /// As `save_prefix`, with [`Self::skipped`].
    pub fn save_prefix_skipping(
        skipped: usize,
        keys: &[impl AsRef<[u8]>],
        bodies: impl IntoIterator<Item: Into<Source<'a>>>,
    ) -> Self {
        Self { skipped, ..Self::save_prefix(keys, bodies) }
    }

    /// Has a prefix saved in the rack of the last of these keys, which end another chain. That block need not be stored yet.
    pub fn beside(self, chain: &[impl AsRef<[u8]>]) -> Self {
        Self { beside: Keys::of(chain.iter().rev().take(2)), ..self }
    }

    pub fn choose(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Choose, keys)
    }

    pub fn remove_many(keys: &[impl AsRef<[u8]>]) -> Self {
        Self::new(Kind::Remove, keys)
    }

    /// Its own times if it starts now, or those of the load that it continues.
    fn times(&self, defaults: &Defaults) -> Times {
        self.continues.unwrap_or_else(|| {
            let (began, timeout) = (Instant::now(), self.timeout.unwrap_or(defaults.timeout).min(LONGEST_TIME));
            let bytes_after = if self.kind.finds_prefix() { self.expected_bytes } else { 0 };
            let rate = self.recompute_rate.map_or(defaults.recompute_rate, NonZeroU64::new);
            let recompute = rate.map(|rate| Recompute { bytes_after, ..Recompute::at(rate) });
            Times { began, deadline: began + timeout, recompute }
        })
    }

    /// Refuses what no [`Call`] could say. The machine checks the call itself.
    fn check(&self, options: &PutOptions) -> Result<(), Error> {
        let mut lengths = self.keys.iter().chain(self.beside.iter()).map(<[u8]>::len);
        if let Some(length) = lengths.find(|length| !(1..=MAX_KEY_BYTES).contains(length)) {
            return Err(Error::Key(length));
        }
        let (kind, keys, buffers) = (self.kind, self.keys.ranges.len(), self.buffers.len());
        let refuse = |why: &str| Err(Error::Argument(why.into()));
        match kind {
            Kind::Locate if keys != 1 => refuse("locate takes one key"),
            Kind::ReadInto | Kind::FinishGet if (self.locations.len(), buffers) != (1, 1) => {
                refuse("read_into takes one location and one buffer")
            }
            _ if kind.stores_buffers() && options.ttl == Some(Duration::ZERO) => {
                refuse("ttl must be more than zero, or None for no limit")
            }
            _ if buffers > 0 && !kind.fills_buffers() && !kind.stores_buffers() => {
                Err(CallError::Counts { keys, buffers }.into())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn prepare(
        mut self,
        tenant: TenantId,
        encrypted_keys: Option<EncryptedKeys>,
        defaults: &Defaults,
    ) -> Result<Prepared, Error> {
        let (kind, times) = (self.kind, self.times(defaults));
        let (options, keep) = (self.options.unwrap_or(defaults.options), self.keep.or(defaults.keep));
        self.check(&options)?;
        let stays = kind.stores_buffers() && (options.pin || keep.is_some());
        let group = self.group.unwrap_or(if stays { defaults.keeps_in } else { defaults.group });
        if kind == Kind::Prefetch {
            self.buffers = self.keys.iter().map(|_| Buffer::discarding()).collect();
        }
        // A save needs only its own keys and their parent, unless it pins or keeps the whole chain.
        let unused = match kind {
            Kind::SavePrefix if !options.pin && keep.is_none() => {
                self.keys.ranges.len().saturating_sub(self.buffers.len() + 1)
            }
            _ => 0,
        };
        let digest = move |key: &[u8]| encrypted_keys.map_or_else(|| KeyDigest::of(tenant, key), |it| it.derive(key).0);
        let keys = || self.keys.iter().skip(unused);
        let (keys, secrets): (Vec<_>, Option<Vec<_>>) = match (kind, encrypted_keys) {
            // A location says itself whether its object is encrypted, whichever client reads it.
            (Kind::ReadInto | Kind::FinishGet | Kind::ReadPrefix, _) => {
                (Vec::new(), self.locations.iter().map(|it| it.secret.clone()).collect())
            }
            (Kind::Choose, _) => (Vec::new(), None),
            (_, Some(encrypted)) => {
                let (digests, secrets) = keys().map(|key| encrypted.derive(key)).unzip();
                (digests, Some(secrets))
            }
            (_, None) => (keys().map(|key| KeyDigest::of(tenant, key)).collect(), None),
        };
        // A save's buffers go with its last keys.
        for (buffer, secret) in self.buffers.iter_mut().rev().zip(secrets.iter().flatten().rev()) {
            buffer.spans.encrypt_with(secret);
        }
        let sizes: Vec<_> = self.buffers.iter().map(|buffer| buffer.spans.len() as u64).collect();
        let stream = (kind == Kind::OpenLoad).then(Stream::default);
        let call = match kind {
            Kind::Exists | Kind::MatchPrefix => Call::Exists { keys, prefix: kind == Kind::MatchPrefix },
            Kind::ExistsLocally => Call::Identify { keys, prefix: false, readers: 0 },
            Kind::Origins | Kind::PrefixOrigins => {
                Call::Identify { keys, prefix: kind == Kind::PrefixOrigins, readers: self.readers }
            }
            Kind::Sizes => Call::Sizes { keys },
            Kind::LocatePrefix | Kind::OpenLoad => Call::LocatePrefix { keys, stream: stream.clone() },
            Kind::ReadPrefix => Call::ReadPrefix { locations: self.locations, capacities: sizes, stream: self.stream },
            Kind::Prefetch => Call::Prefetch { keys },
            Kind::Locate => Call::Locate { key: keys[0] },
            Kind::Get | Kind::LoadPrefix => Call::Get { keys, capacities: sizes, prefix: kind == Kind::LoadPrefix },
            Kind::ReadInto | Kind::FinishGet => Call::Read {
                location: self.locations.remove(0),
                capacity: sizes[0],
                ends_a_get: kind == Kind::FinishGet,
            },
            Kind::Put => Call::Put { keys, skipped: 0, beside: None, sizes, prefix: false, options, keep },
            Kind::SavePrefix => {
                let mut lead = self.beside.iter().map(digest);
                let beside = lead.next().map(|key| Lead { key, parent: lead.next() });
                let skipped = self.skipped.saturating_add(unused);
                Call::Put { keys, skipped, beside, sizes, prefix: true, options, keep }
            }
            Kind::Remove => Call::Remove { keys },
            Kind::Choose => {
                let Keys { bytes, ranges } = self.keys;
                Call::Choose(Prompt {
                    length: ranges.len(),
                    digest: Arc::new(move |at| digest(&bytes[ranges[at].clone()])),
                })
            }
        };
        let call = if secrets.is_some() { call.encrypted()? } else { call };
        Ok(Prepared { kind, times, stream, group, call, buffers: self.buffers, secrets })
    }
}

/// For bindings: the argument `name` as a time.
pub fn seconds(name: &str, seconds: f64) -> Result<Duration, Error> {
    if seconds >= 0.0 {
        Ok(Duration::from_secs_f64(seconds.min(LONGEST_TIME.as_secs_f64())))
    } else {
        Err(Error::Argument(format!("{name} must be a number of seconds that is not negative, not {seconds}")))
    }
}

/// For bindings: a number of bytes a second as an [`Operation::recompute_rate`].
pub fn recompute_rate(rate: f64) -> Result<u64, Error> {
    if rate >= 0.0 {
        Ok(rate.ceil() as u64)
    } else {
        Err(Error::Argument(format!(
            "recompute_rate must be a number of bytes a second that is not negative, not {rate}"
        )))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(operation: Operation<'_>) -> String {
        let defaults = Defaults {
            timeout: LONGEST_TIME,
            recompute_rate: None,
            options: PutOptions::default(),
            keep: None,
            group: 0,
            keeps_in: 0,
        };
        operation.prepare(TenantId::of("acme"), None, &defaults).err().expect("it was accepted").to_string()
    }

    #[test]
    fn an_operation_that_a_binding_filled_in_wrongly_is_refused() {
        assert_eq!(refusal(Operation::new(Kind::Locate, NO_KEYS)), "locate takes one key");
        let unplaced = Operation::new(Kind::ReadInto, NO_KEYS).with_sinks([vec![0]]);
        assert_eq!(refusal(unplaced), "read_into takes one location and one buffer");
        assert_eq!(refusal(Operation::exists(&["a"]).with_sinks([vec![0]])), "1 keys do not go with 1 buffers");
        let mut put = Operation::put_many(&["a"], [b"body"]);
        put.options = Some(PutOptions { ttl: Some(Duration::ZERO), ..PutOptions::default() });
        assert!(refusal(put).starts_with("ttl must be more than zero"));
    }
}
