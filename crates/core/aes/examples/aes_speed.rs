//! Seconds for each GB that each library takes on this CPU, for a chunk in a core's cache.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::time::Instant;

use kvkeep_aes::{Key, Library};

/// A compressed chunk.
const BYTES: usize = 180_000;
const NONCE: [u8; 12] = [0; 12];

fn timed<T>(costs: &mut Vec<f64>, step: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = step();
    costs.push(began.elapsed().as_nanos() as f64 / BYTES as f64);
    result
}

fn main() {
    println!("{:?} is chosen here. Medians: seal, open in place, seal in place, open", Library::fastest());
    for library in Library::ALL {
        for (bits, key) in [(128, Key::in_library(library, &[1; 16])), (256, Key::in_library(library, &[1; 32]))] {
            let (mut plain, mut sealed, mut costs) = (vec![1; BYTES], vec![0; BYTES], [const { Vec::new() }; 4]);
            for _ in 0..1001 {
                let tag = timed(&mut costs[0], || key.seal(NONCE, &[], &plain, &mut sealed));
                timed(&mut costs[1], || key.open_in_place(NONCE, &[], &mut sealed, &tag)).unwrap();
                let tag = timed(&mut costs[2], || key.seal_in_place(NONCE, &[], &mut sealed));
                timed(&mut costs[3], || key.open(NONCE, &[], &sealed, &tag, &mut plain)).unwrap();
            }
            let medians = costs.map(|mut costs| *costs.select_nth_unstable_by(500, f64::total_cmp).1);
            println!("{library:?} AES-{bits} {medians:.3?}");
        }
    }
}
