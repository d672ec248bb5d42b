#!/usr/bin/env bash
# Times how long a restarted node with many full disks takes to reopen them all, over TLS and a shaped link.
#
#     sudo unshare --net benchmarks/reopen.sh target/release/kvkeep [DISKS] [OBJECTS_PER_DISK] [RATE...]
#
# The disk files go under TMPDIR, at 5 KB an object.
set -euo pipefail
kvkeep=$(realpath "$1") disks=${2:-12} objects=${3:-150000} rates=${*:4} dir=$(mktemp -d)
[[ $(ip -o link | wc -l) = 1 ]] || { echo "run it in a network namespace of its own, with \`unshare --net\`" >&2; exit 2; }
cd "$dir"
trap 'kill $(jobs -p); wait; rm -r "$dir"' EXIT

unshare --net sleep infinity &
far=$!
until [[ $(readlink /proc/$far/ns/net) != $(readlink /proc/$$/ns/net) ]]; do sleep 0.01; done
on_node=(nsenter --net=/proc/$far/ns/net)
ip link set lo up
ip link add name near mtu 9000 type veth peer name far mtu 9000 netns $far
ip address add 192.0.2.1/24 dev near && ip link set near up
"${on_node[@]}" sh -c 'ip address add 192.0.2.2/24 dev far && ip link set far up'

"$kvkeep" credentials create --tenant fleet >/dev/null 2>&1
export KVKEEP_CREDENTIALS=credentials KVKEEP_MASTERS=192.0.2.1:7100,192.0.2.1:7101,192.0.2.1:7102 KVKEEP_LOG=error
for port in 7100 7101 7102; do "$kvkeep" master --dir $port --listen 192.0.2.1:$port & done
start_node() {
    # shellcheck disable=SC2046
    "${on_node[@]}" "$kvkeep" node --listen 192.0.2.2:7110 --disk-size $((objects * 5000)) $(seq -f '--disk=%g.disk' "$disks") &
    node=$!
}
count_open() { "$kvkeep" status --json | grep -o '"writable":true' | wc -l; }
load=("$kvkeep" bench fleet load --worker 0 --ledger ledger)

start_node
"$kvkeep" init --cluster-file "$dir/cluster" --timeout 1m >/dev/null
KVKEEP_MASTERS=$dir/cluster
until [[ $(count_open) = "$disks" ]]; do sleep 0.1; done
"${load[@]}" --fill $((disks * objects)) >/dev/null
for rate in ${rates:-10gbit}; do
    tc qdisc replace dev near root tbf rate "$rate" burst 1mb latency 20ms
    "${on_node[@]}" tc qdisc replace dev far root tbf rate "$rate" burst 1mb latency 20ms
    kill -KILL $node
    wait $node 2>/dev/null || true
    until [[ $(count_open) = 0 ]]; do sleep 0.01; done
    began=$(date +%s%N)
    start_node
    until [[ $(count_open) = "$disks" ]]; do sleep 0.01; done
    echo "$disks disks of $objects objects at $rate: $((($(date +%s%N) - began) / 1000000)) ms"
done
tc qdisc del dev near root && "${on_node[@]}" tc qdisc del dev far root
"${load[@]}" --verify >/dev/null
