//! Compressed chunks, as a client decodes them. An input is the chunk's size in 16 bits, and then its stored form.

use kvkeep_codec::Codec;

use crate::Target;

pub const CHUNKS: Target = Target { name: "chunks", seeds, run };

fn seeds() -> Vec<Vec<u8>> {
    macro_rules! golden {
        ($($name:literal),*) => {
            [$((
                include_bytes!(concat!("../../../core/codec/tests/golden/", $name, ".values")).len() as u16,
                &include_bytes!(concat!("../../../core/codec/tests/golden/", $name, ".v1"))[..],
            )),*]
        };
    }
    let seeds = golden!("bf16", "f16", "f32", "e4m3", "e5m2", "mixed");
    seeds.map(|(size, encoded)| [&size.to_le_bytes(), encoded].concat()).into()
}

/// Every instruction set must give the same result, and on success nothing that the buffer held may remain in it.
fn run(input: &[u8]) -> bool {
    let Some((&size, encoded)) = input.split_first_chunk() else { return false };
    let size = usize::from(u16::from_le_bytes(size));
    let mut results = Codec::supported().zip(1..).map(|(codec, stale)| {
        let mut out = vec![stale; size];
        let (first, second) = out.split_at_mut(size / usize::from(stale));
        codec.decode(encoded, &mut [first, second]).map(|()| out)
    });
    let first = results.next().expect("one is portable");
    assert!(results.all(|result| result == first));
    first.is_ok()
}
