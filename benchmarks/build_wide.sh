#!/bin/sh
# Builds target/wide/release/kvkeep, whose masters stripe and copy tiny blocks as they do large ones, for full_scale.py.
# It differs from this tree by two constants. See journal/full-scale.md.
set -eu
cd "$(dirname "$0")/.."
source=target/wide/source
mkdir -p $source
git ls-files -z | tar --null --files-from - --create | tar --extract --directory $source
cd $source
sed -i 's/^\(const LEAST_RUN_BYTES: u64 =\).*/\1 1;/' crates/core/space/src/stripe.rs
grep -q '^const LEAST_RUN_BYTES: u64 = 1;' crates/core/space/src/stripe.rs
sed -i 's/^\( *least_covered_bytes:\) 2 .*/\1 0,/' crates/core/master/src/config.rs
grep -q 'least_covered_bytes: 0,' crates/core/master/src/config.rs
cargo build --release --bin kvkeep --target-dir .. "$@"
