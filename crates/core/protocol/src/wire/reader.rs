//! Reads MessagePack from memory. Any input takes time and memory in proportion to its length, and a fixed stack.

use rmp::{Marker, decode};

use super::{Error, Result, Wire};

/// The bytes that are left.
#[derive(Clone)]
pub struct Reader<'a>(pub(super) &'a [u8]);

const CUT_SHORT: &str = "it is cut short";

impl<'a> Reader<'a> {
    #[inline]
    fn peek(&self) -> Option<Marker> {
        self.0.first().map(|byte| Marker::from_u8(*byte))
    }

    #[inline]
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(|| Error::malformed(CUT_SHORT))
    }

    /// Takes the next value if it is nil.
    #[inline]
    pub fn nil(&mut self) -> bool {
        self.0.strip_prefix(&[Marker::Null.to_u8()]).map(|rest| self.0 = rest).is_some()
    }

    #[inline]
    pub fn bool(&mut self) -> Result<bool> {
        decode::read_bool(&mut self.0).map_err(|_| Error::malformed("expected true or false"))
    }

    #[inline]
    pub fn integer<T: TryFrom<i128>>(&mut self) -> Result<T> {
        let number = decode::read_int::<i128, _>(&mut self.0).ok().and_then(|number| number.try_into().ok());
        number.ok_or_else(|| Error::malformed("expected a number that fits its field"))
    }

    /// Text that has not been checked to be UTF-8.
    #[inline]
    pub fn name(&mut self) -> Result<&'a [u8]> {
        let length = decode::read_str_len(&mut self.0).map_err(|_| Error::malformed("expected text"))?;
        self.take(length as usize)
    }

    #[inline]
    pub fn text(&mut self) -> Result<&'a str> {
        str::from_utf8(self.name()?).map_err(|_| Error::malformed("its text is not UTF-8"))
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = decode::read_bin_len(&mut self.0).map_err(|_| Error::malformed("expected bytes"))?;
        self.take(length as usize)
    }

    #[inline]
    pub fn id<const N: usize>(&mut self) -> Result<&'a [u8; N]> {
        self.bytes()?.try_into().map_err(|_| Error::malformed("an id has the wrong length"))
    }

    #[inline]
    pub fn packed<const N: usize>(&mut self) -> Result<&'a [[u8; N]]> {
        match self.bytes()?.as_chunks() {
            (items, []) => Ok(items),
            _ => Err(Error::malformed("a packed list ends inside an item")),
        }
    }

    /// How many values follow.
    #[inline]
    pub fn array(&mut self) -> Result<usize> {
        Ok(decode::read_array_len(&mut self.0).map_err(|_| Error::malformed("expected an array"))? as usize)
    }

    /// How many fields follow the tag, which comes next.
    #[inline]
    pub fn kind(&mut self) -> Result<usize> {
        match self.peek() {
            Some(Marker::FixArray(_) | Marker::Array16 | Marker::Array32) => {
                self.array()?.checked_sub(1).ok_or_else(|| Error::malformed("a kind has no tag"))
            }
            _ => Ok(0),
        }
    }

    #[inline]
    pub fn required<T: Wire + Default>(&mut self) -> Result<T> {
        if self.nil() {
            return Ok(T::default());
        }
        self.required_name()?.ok_or_else(|| Error::malformed("expected a required field"))?;
        T::read_from(self)
    }

    fn required_name(&mut self) -> Result<Option<&'a [u8]>> {
        if self.peek() != Some(Marker::FixMap(1)) {
            return Ok(None);
        }
        self.take(1)?;
        self.name().map(Some)
    }

    /// Passes over fields from a later release, unless one is required.
    #[cold]
    pub fn skip_fields(&mut self, owner: &str, count: usize) -> Result<()> {
        (0..count).try_for_each(|_| match self.required_name()? {
            Some(name) => Err(Error::unknown_name(owner, name)),
            None => self.skip(),
        })
    }

    /// The error for a kind whose fields come next.
    #[cold]
    pub fn unknown_kind(&mut self, owner: &str, number: u64, fields: usize, may_ignore: bool) -> Box<Error> {
        let what = format!("{owner}::{number}");
        self.skip_fields(&what, fields).err().unwrap_or_else(|| Error::Unknown { what, may_ignore }.into())
    }

    /// Reads a value. If it holds something unknown, passes over all of it, and gives a sentence that names it to `instead`.
    #[inline]
    pub fn known_or<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
        instead: impl FnOnce(String) -> T,
    ) -> Result<T> {
        let start = self.0;
        read(self).or_else(|error| self.skip_unknown(start, *error).map(instead))
    }

    #[cold]
    fn skip_unknown(&mut self, start: &'a [u8], error: Error) -> Result<String> {
        let Error::Unknown { .. } = error else { return Err(error.into()) };
        self.0 = start;
        self.skip().map(|()| error.to_string())
    }

    /// Passes over one value. It counts what is nested and does not recurse, and each turn takes at least a byte.
    pub(super) fn skip(&mut self) -> Result<()> {
        let mut left = 1usize;
        while left > 0 {
            let mut nested = 0;
            match self.peek().ok_or_else(|| Error::malformed(CUT_SHORT))? {
                Marker::Null | Marker::True | Marker::False => _ = self.take(1)?,
                Marker::F32 => _ = self.take(1 + size_of::<f32>())?,
                Marker::F64 => _ = self.take(1 + size_of::<f64>())?,
                Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => _ = self.name()?,
                Marker::Bin8 | Marker::Bin16 | Marker::Bin32 => _ = self.bytes()?,
                Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => nested = self.array()?,
                Marker::FixMap(1) => nested = self.take(1).map(|_| 2)?,
                _ => _ = self.integer::<i128>()?,
            }
            left = (left - 1).saturating_add(nested);
        }
        Ok(())
    }
}
