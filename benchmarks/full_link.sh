#!/usr/bin/env bash
# Replays chat traffic over a link that can't carry it. It shapes loopback, in a network namespace of its own.
#
#   benchmarks/full_link.sh shared|duplex [RATE] [KVKEEP]
#
# shared: 2 Gbit/s for loads and saves together. duplex: 4 Gbit/s from the nodes, and 640 Mbit/s to them.
# Traffic with the masters is not held back. It needs `ip`, `tc` and user namespaces.
set -euo pipefail
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
link=${1:?shared or duplex} rate=${2:-28} kvkeep=${3:-target/release/kvkeep}

lane() { # number, speed, queue
    tc class add dev lo parent 1: classid "1:$1" htb rate "$2" burst 256k quantum 9000
    tc qdisc add dev lo parent "1:$1" bfifo limit "$3"
}
route() { # lane, sport or dport, ports
    for port in "${@:3}"; do
        tc filter add dev lo parent 1: protocol ip prio "$1" u32 match ip "$2" "$port" 0xffff flowid "1:$1"
    done
}

ip link set lo mtu 9000 up
tc qdisc add dev lo root handle 1: htb default 3
lane 1 20gbit 8mb
route 1 sport {7100..7102}
route 1 dport {7100..7102}
case $link in
shared) lane 3 2gbit 2mb ;;
duplex) lane 3 4gbit 2mb && lane 2 640mbit 1mb && route 2 dport {7110..7113} ;;
*) echo "the link must be shared or duplex" >&2 && exit 2 ;;
esac

dir=$(mktemp -d -p /dev/shm)
"$kvkeep" up --dir "$dir" --base-port 7100 --disk-size 512MiB >/dev/null 2>&1 &
up=$!
trap 'kill "$up" 2>/dev/null || true; wait; rm -r "$dir"' EXIT
until [ -f "$dir/cluster.json" ]; do kill -0 "$up"; sleep 0.1; done
"$kvkeep" bench replay --masters 127.0.0.1:7100 --block-size 200KB:4,800KB:3,1600KB:2,4MB:1 --max-blocks 32 \
    --sessions 40 --memory 2GiB --warmup 4s --duration 15s --rate "$rate"
