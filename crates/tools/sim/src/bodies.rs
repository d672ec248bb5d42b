//! Between a caller's bytes and the chunks that are stored, through the production codec and cipher.

use std::rc::Rc;

use kvkeep_catalog::Name;
use kvkeep_client_core::{
    Failure,
    chunks::Encoding,
    encryption::{EncryptedKeys, Secret, plain_place, stored_size},
};
use kvkeep_protocol::{
    Blocks, ChunkPlace, Shape,
    data::{Refusal, Write},
    probe,
};
use rand::Rng;

use crate::{oracle::Value, transfers::Body, world::World};

impl World {
    pub fn secret_of(&self, name: Name) -> Option<Secret> {
        self.plan.encrypts.then(|| EncryptedKeys::of(name.tenant).derive(&name.key.0).1)
    }

    pub fn encoding_of(&self, Value { name, bytes, .. }: &Value) -> Encoding {
        let size = bytes.len() as u64;
        let shape = Shape::lone(if self.plan.encrypts { stored_size(size) } else { size });
        let plans = (0..shape.chunks()).map(|index| kvkeep_codec::plan(self.plain_chunk(bytes, shape.chunk(index))));
        Encoding::new(plans.collect()).encrypted_with(self.secret_of(*name))
    }

    fn plain_chunk<'a>(&self, block: &'a [u8], place: ChunkPlace) -> &'a [u8] {
        &block[if self.plan.encrypts { plain_place(place).bytes } else { place.bytes }]
    }

    pub fn encode(&mut self, write: &Write, values: &[Rc<Value>]) -> Body {
        let (run, is_compressed) = (&write.blocks, write.is_compressed());
        let encodings = Vec::from_iter(values.iter().map(|value| self.encoding_of(value)));
        let chunks = (0..run.chunks()).map(|index| {
            let place = run.shape().chunk(index);
            let (value, encoding, mut stored) =
                (&values[place.block], &encodings[place.block], vec![0; place.bytes.len()]);
            let chunk = self.plain_chunk(&value.bytes, place.clone());
            let mut length =
                encoding.encode(place.index, is_compressed, &[chunk], &mut stored).expect("nothing changed it");
            if let Some(secret) = encoding.secret() {
                let encoded = stored[..length].to_vec();
                length = secret.seal((run, &place), is_compressed, self.rng.random(), &mut stored, length);
                self.oracle.sealed(value.name, run.object, &encoded, &stored[..length]);
            }
            stored.truncate(length);
            stored
        });
        Rc::new(chunks.collect())
    }
}

/// A chunk's offset in the caller's buffer, and its bytes.
pub fn decode(
    secret: Option<&Secret>,
    blocks: &Blocks,
    place: ChunkPlace,
    stored: &[u8],
) -> Result<(usize, Vec<u8>), Failure> {
    let mut staging;
    let (encoded, place) = match secret {
        Some(secret) => {
            staging = vec![0; stored.len()];
            (secret.open((blocks, &place), stored, &mut staging)?, plain_place(place))
        }
        None => (stored, place),
    };
    let mut bytes = vec![0; place.bytes.len()];
    kvkeep_codec::decode(encoded, &mut bytes).map_err(|_| Failure::Refused(Refusal::Corrupt))?;
    if encoded.len() < bytes.len() {
        probe::reached("sim: decoded a compressed chunk");
    }
    Ok((place.bytes.start, bytes))
}
