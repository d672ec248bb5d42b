//! Plausible messages of any kind, made from their shapes, so that a new message needs no new seed.

use kvkeep_protocol::wire::{self, Field, Rule, Shape, Wire, Writer};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

/// Any value of a type.
pub fn improvise<T: Wire>(rng: &mut SmallRng) -> T {
    let mut out = Writer::default();
    write(&T::SHAPE, None, rng, &mut out);
    wire::from_slice(&out.into_bytes()).expect("a type reads whatever has its shape")
}

pub fn encodings<T: Wire>(count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|seed| wire::to_vec(&improvise::<T>(&mut SmallRng::seed_from_u64(seed))))
}

/// Ids and most numbers are small, so that they often name something that exists.
fn write(shape: &Shape, length: Option<usize>, rng: &mut SmallRng, out: &mut Writer) {
    let small = rng.random_range(0..3u8);
    let length = length.unwrap_or(small.into());
    match *shape {
        Shape::Bool => out.bool(rng.random()),
        Shape::Unsigned(8) if rng.random() => out.unsigned(rng.random_range(0..16)),
        Shape::Unsigned(64) | Shape::Signed(64) if rng.random() => out.unsigned(rng.random_range(1..9) << 12),
        Shape::Unsigned(_) | Shape::Signed(_) => out.unsigned(small.into()),
        Shape::Text => out.text(&char::from(rng.random_range(0..128u8)).to_string().repeat(length)),
        Shape::Id(bytes) => out.bytes(&ids(1, bytes, rng)),
        Shape::Packed(bytes) => out.bytes(&ids(length, bytes, rng)),
        Shape::Custom(_, examples) => out.bytes(examples.choose(rng).expect("it has an example")),
        Shape::Optional(_) if rng.random() => out.nil(),
        Shape::Optional(inner) | Shape::Newtype(_, inner) => write(inner, Some(length), rng, out),
        Shape::Exactly(length, list) => write(list, Some(length), rng, out),
        Shape::List(item) => {
            out.array(length);
            (0..length).for_each(|_| write(item, None, rng, out));
        }
        Shape::Tuple(parts) => {
            out.array(parts.len());
            parts.iter().for_each(|part| write(part, None, rng, out));
        }
        Shape::Record(_, fields) => {
            out.array(fields.len());
            write_fields(fields, rng, out);
        }
        Shape::Choice(_, kinds) => {
            let kind = kinds.choose(rng).expect("an enum has a kind");
            out.kind(kind.fields.len());
            match kind.number {
                Some(number) => out.unsigned(number),
                None => out.text(kind.name),
            }
            write_fields(kind.fields, rng, out);
        }
    }
}

fn write_fields(fields: &[Field], rng: &mut SmallRng, out: &mut Writer) {
    for field in fields {
        if field.rule == Rule::Required {
            out.mark_required(field.name);
        }
        write(&field.shape, None, rng, out);
    }
}

fn ids(count: usize, bytes: usize, rng: &mut SmallRng) -> Vec<u8> {
    (1..=count * bytes).map(|at| if at % bytes == 0 { rng.random_range(0..3) } else { 0 }).collect()
}
