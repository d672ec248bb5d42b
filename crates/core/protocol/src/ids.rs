//! Names and fencing numbers. Each has its own type, so that mixing two does not compile.

use std::{
    fmt,
    hash::{Hash, Hasher},
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

use crate::wire::{self, Reader, Shape, Wire, Writer};

/// Text that is not 32 hexadecimal digits.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an id: expected 32 hexadecimal digits")]
pub struct BadId(String);

macro_rules! wide_id {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
        // Unaligned, it would follow a `Result`'s tag at an odd offset, and the CPU would stall on each move of it.
        #[repr(align(8))]
        pub struct $name(pub [u8; 16]);

        // An array would hash its length too, and then its bytes as a slice.
        impl Hash for $name {
            #[inline]
            fn hash<H: Hasher>(&self, state: &mut H) {
                state.write_u128(u128::from_le_bytes(self.0));
            }
        }

        impl BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let mut id = Self::default();
                reader.read_exact(&mut id.0)?;
                Ok(id)
            }
        }

        impl Wire for $name {
            const SHAPE: Shape = Shape::Newtype(stringify!($name), &Shape::Id(16));
            const LIST_SHAPE: Shape = Shape::Newtype(stringify!($name), &Shape::Packed(16));

            #[inline(always)]
            fn write_to(&self, out: &mut Writer) {
                out.bytes(&self.0);
            }

            #[inline(always)]
            fn read_from(input: &mut Reader) -> wire::Result<Self> {
                Ok(Self(*input.id()?))
            }

            fn write_list(ids: &[Self], out: &mut Writer) {
                out.packed(ids.iter().map(|id| id.0));
            }

            fn read_list(input: &mut Reader) -> wire::Result<Vec<Self>> {
                Ok(input.packed()?.iter().copied().map(Self).collect())
            }
        }

        impl From<u128> for $name {
            fn from(value: u128) -> Self {
                Self(value.to_be_bytes())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:032x}", u128::from_be_bytes(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                match u128::from_str_radix(text, 16) {
                    Ok(value) if text.len() == 32 => Ok(value.into()),
                    _ => Err(BadId(text.to_owned())),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    )*};
}

wide_id! {
    /// Random, chosen when a cluster is created. Stops a foreign disk or peer.
    ClusterId;
    /// Random, chosen when a disk file is formatted. Stops a new disk at an old address.
    NamespaceId;
    /// Chosen each time a process opens a disk file. Half of it is random, and half names the file's lock.
    InstanceId;
    /// Random, chosen by the client for each put, and shared by the object's copies. It may [name a key space](Self::key_space).
    ObjectId;
    /// The digest of a tenant's name.
    TenantId;
    /// The digest of a tenant and a key. Keys themselves never leave the client.
    KeyDigest;
}

fn digest(parts: &[&[u8]]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    let mut out = [0; 16];
    out.copy_from_slice(&hasher.finalize().as_bytes()[..16]);
    out
}

impl InstanceId {
    pub fn new(lock: u64, random: u64) -> Self {
        (u128::from(lock) << 64 | u128::from(random)).into()
    }

    /// A digest of the running kernel and the inode whose lock the instance holds. Two live instances never share it.
    pub fn lock(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 64) as u64
    }
}

impl TenantId {
    pub fn of(name: &str) -> Self {
        Self(digest(&[b"tenant", name.as_bytes()]))
    }
}

impl KeyDigest {
    pub fn of(tenant: TenantId, key: &[u8]) -> Self {
        Self(digest(&[b"key", &tenant.0, key]))
    }
}

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Wire, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// Raised by each new primary's first committed entry. Stops a deposed primary and its grants.
    Epoch(u32);
    /// Given by a committed entry at each mount. Stops an earlier instance and its lease's expiry.
    MountGeneration(u64);
    /// Rises with each allocation in a namespace. Stops stale readers and late writers.
    ExtentGeneration(u64);
    /// Pairs a reply with its request on one connection.
    RequestId(u64);
    /// A driver's name for one connection, never used for another.
    ConnectionId(u64);
}

impl ExtentGeneration {
    /// A namespace that takes 10,000 puts a second fills the counter in one epoch of three years.
    pub const COUNTER_BITS: u32 = 40;

    pub fn new(epoch: Epoch, counter: u64) -> Self {
        assert!(counter < 1 << Self::COUNTER_BITS && epoch.0 < 1 << (64 - Self::COUNTER_BITS));
        Self(u64::from(epoch.0) << Self::COUNTER_BITS | counter)
    }

    pub fn next(self) -> Self {
        Self::new(self.epoch(), (self.0 & ((1 << Self::COUNTER_BITS) - 1)) + 1)
    }

    pub fn epoch(self) -> Epoch {
        Epoch((self.0 >> Self::COUNTER_BITS) as u32)
    }
}

/// An advertised `host:port`, cheap to clone. The host may be a name.
///
/// Every grant and every hit carries one. Up to 23 bytes lie inline, so threads don't contend for a reference count.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Wire, Serialize, Deserialize,
)]
pub struct Address(SmolStr);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Text that is not `host:port`.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address: expected host:port, such as 127.0.0.1:7100")]
pub struct BadAddress(String);

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-._:[]%".contains(c);
        let trimmed = text.trim();
        match trimmed.rsplit_once(':') {
            Some((host, port))
                if (1..=255).contains(&host.len()) && host.chars().all(plain) && port.parse::<u16>().is_ok() =>
            {
                Ok(trimmed.into())
            }
            _ => Err(BadAddress(text.to_owned())),
        }
    }
}

/// Without this, clap would choose the unchecked `From<&str>`.
#[cfg(feature = "clap")]
impl clap::builder::ValueParserFactory for Address {
    type Parser = fn(&str) -> Result<Address, BadAddress>;

    fn value_parser() -> Self::Parser {
        Self::from_str
    }
}
