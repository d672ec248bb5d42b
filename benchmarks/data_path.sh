#!/usr/bin/env bash
# The data path's measurements, each as one command. It takes root and about 10 GB of memory.
#
#   benchmarks/data_path.sh [NAME...]     all of them by default
#
# KVKEEP names the program, DIR a folder in memory for the disk files, and DISK_DIR one on a real disk.
set -euo pipefail
kvkeep=${KVKEEP:-target/release/kvkeep} dir=${DIR:-/dev/shm} disk_dir=${DISK_DIR:-/var/tmp}

stress() { "$kvkeep" bench stress --deployed --dir "$dir" "$@"; }
# Random bodies don't shrink, so that 100% is a full link.
flood() { stress flood --bodies random "$@"; }
io() {
    echo "$*"
    "$kvkeep" bench io --sizes 8MiB --clients "${clients:-8}" --working-set 4GiB --round-size 512MiB --no-limits \
        --dir "$dir" "$@" | grep -E '^(get|put)'
}

tls_cost() { io --deployed --bodies random && io --deployed --bodies random --plaintext-bodies; }
unlimited_link() { io --deployed --bodies bfloat16; }
full_link() { io --link 10Gbit && io --link 25Gbit; }
loopback() { clients=1,8 io; }
many_nodes() {
    stress flood --nodes 400 --disk-size 16MiB --block-size 512 --blocks 32 --prefixes 2000 --clients 8 --rate 1000 \
        --duration 30s --timeout 2s --calls load-prefix,save-prefix
}
closed_loop() { flood --link 4Gbit --calls load-prefix,save-prefix --clients 1,16,256; }
open_loop() { flood --link 4Gbit --calls load-prefix,save-prefix --clients 16 --offered 1,3,10; }
node_links() { flood --node-link 1Gbit --calls load-prefix,save-prefix --clients 64 --offered 0,3; }
busy_loads() { flood --bandwidth 250MB --block-size 8MiB --prefixes 16 --clients 48 --calls load-prefix,get-many; }
busy_saves() { flood --bandwidth 100MB --calls save-prefix --clients 64 --offered 0,1,10; }
slow_node() { flood --slow-node 150MB --block-size 32MiB --prefixes 8 --clients 1 --duration 5s; }
quiet_tenant() { stress quiet-tenant --bodies random --bandwidth 100MB --calls load-prefix,save-prefix --clients 256; }
node_down() {
    for nodes in 4 8; do
        for turn in 32 4; do
            echo -n "turn=$turn "
            stress node-down --nodes $nodes --blocks 32 --turn $turn --block-size 2MiB --prefixes 32
        done
    done
}
frozen_primary() {
    "$kvkeep" bench replay --deployed --dir "$dir" --traffic mixed --sessions 100 --block-size 1MiB --max-blocks 64 \
        --memory 2GiB --prefill 1200 --warmup 3s --rate 60 --fault freeze-primary
}
held() { stress held --disk-size 512MiB; }
shared_prefix() { stress shared-prefix --machines 1 --clients 8 --blocks 32 --prefixes 8 --local-cache-size 1GiB; }
cold_miss() { stress cold-miss --block-size 64KiB --prefixes 100 --disk-size 64MiB; }
forgotten_flows() { stress forgotten-flows --nodes 1 --prefixes 8; }
wrong_address() { stress wrong-address --nodes 3 --block-size 64KiB --disk-size 256MiB; }
idle_clients() { stress idle-clients --nodes 1 --blocks 1 --clients 500 --disk-size 64MiB; }
bursts() { "$kvkeep" bench stress bursts --deployed --dir "$disk_dir" --nodes 1 --prefixes 32 --duration 24s; }
exists() { stress exists --nodes 1 --disk-size 16MiB; }

all=(tls_cost unlimited_link full_link loopback many_nodes closed_loop open_loop node_links busy_loads busy_saves
    slow_node quiet_tenant node_down frozen_primary held shared_prefix cold_miss forgotten_flows wrong_address
    idle_clients bursts exists)
[ $# -gt 0 ] || set -- "${all[@]}"
for name; do
    [[ " ${all[*]} " == *" $name "* ]] || { echo "no such measurement: $name. There are: ${all[*]}" >&2 && exit 2; }
done
for name; do
    echo "# $name"
    "$name"
done
