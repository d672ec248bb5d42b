#!/bin/sh
# Builds target/wide/release/kvkeep, whose masters stripe tiny blocks as widely as large ones, for full_scale.py.
# It differs from this tree by one constant. See journal/full-scale.md.
set -eu
cd "$(dirname "$0")/.."
source=target/wide/source
mkdir -p $source
git ls-files -z | tar --null --files-from - --create | tar --extract --directory $source
cd $source
sed -i 's/^\(const LEAST_RUN_BYTES: u64 =\).*/\1 1;/' crates/core/space/src/stripe.rs
grep -q '^const LEAST_RUN_BYTES: u64 = 1;' crates/core/space/src/stripe.rs
cargo build --release --bin kvkeep --target-dir .. "$@"
