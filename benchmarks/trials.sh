#!/usr/bin/env bash
# Trials of journal/one-client.md. `build` makes b/ in a checkout. Each later call runs the next trial, beside ../start.
set -euo pipefail
here=$(cd "$(dirname "$0")/.." && pwd)
if [ "${1:-}" = build ]; then
    export CARGO_TARGET_DIR=/tmp/target
    find crates -name '*.rs' -exec touch {} +
    cargo build --release --locked -q -p kvkeep-cli -p kvkeep-python
    mkdir -p b/bin && cp /tmp/target/release/kvkeep b/bin && cp -r python/kvkeep b/ && cp /tmp/target/release/lib_native.so b/kvkeep/_native.abi3.so
    [ -d /tmp/venv ] && exit
    apt-get update -qq && apt-get install -y -qq iproute2 nftables libibverbs1 ibverbs-providers libcurl4 libnuma1 >/dev/null
    python3 -m venv /tmp/venv && /tmp/venv/bin/pip install -q mooncake-transfer-engine-non-cuda==0.3.15
    exec micromamba create -y -q -p /tmp/valkey -c conda-forge valkey-server
fi
number=$(cat /tmp/trial 2>/dev/null || echo 0)
echo $((number + 1)) >/tmp/trial
old=kvkeep,build=$here/../start/b new=kvkeep,build=$here/b
run() {
    { timeout 200 /tmp/venv/bin/python "$here/benchmarks/one_client.py" --kvkeep "$here/b/bin/kvkeep" --valkey /tmp/valkey/bin/valkey-server \
        --server-cores 0-15 --client-cores 16-31 "$@" 2>/tmp/errors || grep -v '^[IW][0-9]' /tmp/errors | tail -4; } |
        sed -E "s|$old|old|; s|$new|new|; s/TRIAL_|=1 / /g; s/worst_ms=[^ ]+ gb_s=[^ ]+ //; s/ ratio.*//; s/(ms|node|client)=//g; s/(conn|work)[a-z]+/\1/g; s/mooncake/mc/; s/ 0\./ ./g" |
        awk '{ if ($1 $2 != last) printf "\n%s %s:", $1, $2; last = $1 $2; $1 = $2 = ""; printf "%s;", substr($0, 2) }'
}
case $number in
0) run --loads 5 --saves 3 --shapes 1100x630KiB 1100x112KiB 1x4KiB --systems mooncake,tcp mooncake,connections=1,workers=4 mooncake,connections=2,workers=8 mooncake mooncake,connections=8 valkey valkey,connections=4 ;;
1) run --shapes 1100x630KiB 1100x112KiB --systems "$old" "$new" "$new",TRIAL_NO_{INLINE,GATHER,SPREAD}=1 "$new,TRIAL_NO_INLINE=1,TRIAL_NO_SPREAD=1" "$new,streams=32" "$new,nodes=16" bare ;;
2) run --loads 4 --saves 2 --shapes 256x16MiB --systems "$old" "$new" "$new,TRIAL_NO_INLINE=1" "$new,streams=32" mooncake bare bare,streams=32 ;;
3) run --shapes 1x4KiB 1x2MB --systems "$old" "$new" "$new",TRIAL_NO_{INLINE,DIRECT,SPREAD}=1 "$new,masters=1" mooncake ;;
4) run --saves 15 --shapes 20x2MB 1x40MB --systems "$old" "$new" "$new,TRIAL_NO_SPREAD=1" "$new,streams=32" "$new,clear" mooncake bare ;;
5)
    run --shapes 64x16MiB --loads 5 --saves 2 --systems "$new,nodes=8" "$new,nodes=1,disks=8" "$old,nodes=1,disks=8"
    for flags in "--nodes 8" "--nodes 1 --disks-per-node 8"; do
        # shellcheck disable=SC2086
        timeout 60 "$here/b/bin/kvkeep" bench io --deployed $flags --sizes 8MiB --clients 8 --working-set 2GiB --dir /dev/shm 2>&1 | grep -E "^(get|put|Error)" | tr -s ' '
    done
    lscpu | grep 'Model name'
    ;;
esac
