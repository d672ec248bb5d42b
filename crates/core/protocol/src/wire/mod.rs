//! How messages are encoded: as MessagePack, laid out so that two releases can talk. Nothing stored is encoded this way.
//!
//! A struct is an array of its fields, in order, and a newtype is its one field. A kind of an enum is its tag, or an
//! array of its tag and its fields. The tag is the kind's position, or its name if the enum is `#[wire(named)]`.
//!
//! Once a message has been released, it may change only in these ways.
//!
//! - **A new last field, marked `#[wire(added)]`.** An older reader skips it. From an older writer it is the default.
//! - **A new last field, marked `#[wire(required)]`.** The same while it holds its default. With any other value, an
//!   older reader does not read what holds it. Use this if ignoring the field could give a wrong answer, if it changes
//!   which bytes follow the frame, or if its receiver must store it.
//! - **A new last kind.**
//!
//! When a reader meets a kind or a required field that it does not know, the first of these rules that fits applies.
//!
//! 1. The nearest enclosing enum that has a kind marked `#[wire(unknown)]` takes that kind.
//! 2. A message is ignored if it is a new kind of an enum marked `#[wire(ignore_unknown)]`, and sets no required field.
//! 3. The connection ends, with an error that names what was not known.

#[cfg(feature = "probes")]
pub mod mangle;
mod reader;
mod shape;
mod values;
mod writer;

pub use kvkeep_wire_derive::Wire;
pub use reader::Reader;
pub use shape::{Field, Kind, Rule, Shape};
pub use writer::Writer;

/// The most memory that a list is given on its sender's word.
const TRUSTED_LIST_BYTES: usize = 128 << 10;
const MAX_NAME_BYTES: usize = 64;

pub type Result<T> = std::result::Result<T, Box<Error>>;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("malformed message: {0}")]
    Malformed(&'static str),
    /// A kind or a required field from a later release.
    #[error("kvkeep {version} does not know {what}, which is from a later release", version = crate::VERSION)]
    Unknown { what: String, may_ignore: bool },
}

impl Error {
    #[cold]
    pub fn malformed(why: &'static str) -> Box<Self> {
        Box::new(Self::Malformed(why))
    }

    /// The name is the peer's, and ends up in logs.
    #[cold]
    pub fn unknown_name(owner: &str, name: &[u8]) -> Box<Self> {
        let what = format!("{owner}::{}", name[..name.len().min(MAX_NAME_BYTES)].escape_ascii());
        Box::new(Self::Unknown { what, may_ignore: false })
    }
}

/// A message, or a part of one. It is always exactly one MessagePack value.
pub trait Wire: Sized {
    /// A constant can't contain itself, so no message nests without a bound.
    const SHAPE: Shape;
    const LIST_SHAPE: Shape = Shape::List(&Self::SHAPE);

    fn write_to(&self, out: &mut Writer);

    fn read_from(input: &mut Reader) -> Result<Self>;

    /// Bytes and ids replace this, to pack a list into one byte string.
    #[inline]
    fn write_list(items: &[Self], out: &mut Writer) {
        out.array(items.len());
        items.iter().for_each(|item| item.write_to(out));
    }

    #[inline]
    fn read_list(input: &mut Reader) -> Result<Vec<Self>> {
        let count = input.array()?;
        let mut items = Vec::with_capacity(count.min(TRUSTED_LIST_BYTES / size_of::<Self>().max(1)));
        for _ in 0..count {
            items.push(Self::read_from(input)?);
        }
        Ok(items)
    }
}

pub fn append(message: &impl Wire, bytes: &mut Vec<u8>) {
    let mut out = Writer::from(std::mem::take(bytes));
    message.write_to(&mut out);
    *bytes = out.into_bytes();
}

pub fn to_vec(message: &impl Wire) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    append(message, &mut bytes);
    bytes
}

pub fn from_slice<M: Wire>(bytes: &[u8]) -> Result<M> {
    let mut input = Reader(bytes);
    let message = M::read_from(&mut input);
    match message.as_ref().map_err(Box::as_ref) {
        Ok(_) => {}
        Err(Error::Malformed(_)) => return message,
        // Noise must not pass for a later release's message.
        Err(Error::Unknown { .. }) => {
            input = Reader(bytes);
            input.skip()?;
        }
    }
    if input.0.is_empty() { message } else { Err(Error::malformed("bytes follow its end")) }
}
