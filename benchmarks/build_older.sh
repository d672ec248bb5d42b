#!/usr/bin/env bash
# Builds the product of commit 9595fdd with later benchmarks, so that the two versions can be measured alike.
#
#   benchmarks/build_older.sh FOLDER      makes FOLDER/target/release/kvkeep
set -euo pipefail
folder=${1:?a new folder} tools=${TOOLS:-HEAD}

mkdir "$folder"
git archive 9595fdd | tar -x -C "$folder"
git archive "$tools" crates/tools/{cluster,io,replay,traffic} | tar -x -C "$folder"
cd "$folder"
for command in Cluster Stress Tcp; do
    module=kvkeep_bench_io::${command,}
    sed -i "s/^enum Bench {/& $command($module::Args),/; s/Bench::Fleet(args)/Bench::$command(args) => $module::run(args), &/" \
        crates/cli/src/lib.rs
done
sed -i 's/read_trace(path)/read_trace(path, None)/' crates/tools/policy/src/lib.rs
sed -i 's/config.local_cache = .*/let _ = (\&mut config, folder, size); anyhow::bail!("9595fdd has no local cache");/' \
    crates/tools/cluster/src/deployment.rs
cargo build --release
