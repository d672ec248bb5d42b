//! Writes MessagePack to memory.

use rmp::encode::{self, ByteBuf};

use super::Wire;

#[derive(Default)]
pub struct Writer(ByteBuf);

impl From<Vec<u8>> for Writer {
    fn from(bytes: Vec<u8>) -> Self {
        Self(ByteBuf::from_vec(bytes))
    }
}

/// Anything longer is far over the limit of a frame, so its reader refuses it.
fn length(count: usize) -> u32 {
    u32::try_from(count).unwrap_or(u32::MAX)
}

impl Writer {
    pub fn into_bytes(self) -> Vec<u8> {
        self.0.into_vec()
    }

    #[inline]
    pub fn nil(&mut self) {
        let Ok(()) = encode::write_nil(&mut self.0);
    }

    #[inline]
    pub fn bool(&mut self, value: bool) {
        let Ok(()) = encode::write_bool(&mut self.0, value);
    }

    #[inline]
    pub fn unsigned(&mut self, value: u64) {
        let Ok(_) = encode::write_uint(&mut self.0, value);
    }

    #[inline]
    pub fn signed(&mut self, value: i64) {
        let Ok(_) = encode::write_sint(&mut self.0, value);
    }

    #[inline]
    pub fn text(&mut self, text: &str) {
        let Ok(()) = encode::write_str(&mut self.0, text);
    }

    #[inline]
    pub fn bytes(&mut self, bytes: &[u8]) {
        let Ok(()) = encode::write_bin(&mut self.0, bytes);
    }

    /// One byte string that holds them all.
    #[inline]
    pub fn packed<const N: usize>(&mut self, items: impl ExactSizeIterator<Item = [u8; N]>) {
        let Ok(_) = encode::write_bin_len(&mut self.0, length(items.len() * N));
        self.0.as_mut_vec().reserve(items.len() * N);
        items.for_each(|item| self.0.as_mut_vec().extend_from_slice(&item));
    }

    /// This many values must follow.
    #[inline]
    pub fn array(&mut self, count: usize) {
        let Ok(_) = encode::write_array_len(&mut self.0, length(count));
    }

    /// Its tag and then its fields must follow.
    #[inline]
    pub fn kind(&mut self, fields: usize) {
        if fields > 0 {
            self.array(1 + fields);
        }
    }

    /// Nil for the default, and otherwise a map from its name to its value. Nothing else on the wire is a map.
    #[inline]
    pub fn required<T: Wire + Default + PartialEq>(&mut self, name: &str, value: &T) {
        if *value == T::default() {
            return self.nil();
        }
        self.mark_required(name);
        value.write_to(self);
    }

    /// Its value must follow.
    pub fn mark_required(&mut self, name: &str) {
        let Ok(_) = encode::write_map_len(&mut self.0, 1);
        self.text(name);
    }
}
