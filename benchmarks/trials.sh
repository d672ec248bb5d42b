#!/usr/bin/env bash
# Compares the variants behind TRIAL, in one of three rounds. Run it in the checkout to measure.
round=$1 here=$(dirname "$0") kvkeep=target/release/kvkeep
export DURATION=5s FILE_SYSTEMS=$(echo ext4 xfs raw | cut -d' ' -f"$round")
ulimit -n "$(ulimit -Hn)"
brief() { sed -E 's/(call|clients|connections_per_call|offered|resent|disk|loads_wholly_from_it|of_allowed|p50_ms)=[^ ]+ ?//g; s/_gb_per_s//g; s/server_cpu_s_per_gb/cpu/; s/(_ms=[0-9]+)\.[0-9]+/\1/' | cut -c1-130; }
drives() { timeout 45 "$here/drives.sh" "$@" 2>&1 | brief; }
gets() { # LABEL FLAGS...
    echo -n "$1: "
    timeout 30 $kvkeep bench stress flood --deployed --bodies random --nodes 1 --node-arg=--ram-cache=0 --duration 2s \
        --disk-size 1500MiB --clients 8 --prefixes 8 --block-size 8MiB "${@:2}" 2>&1 | grep -oE '(gb_per_s|per_gb)=[0-9.]+' | xargs
}
if [[ -e crates/io/node/src/ring.rs ]] || ((round == 1)); then
    SAVE_RATES=$( ((round == 2)) && echo 1600MB || echo 540MB) drives saves
    DURATION=6s drives slow-drive
fi
case $round in
1) SLOW_CLIENTS=16 drives slow-workers && DURATION=3s drives crowd ;;
2) (taskset -cp 0-7 $BASHPID >/dev/null && SLOW_CLIENTS=1000 drives slow-workers) ;;
3) DURATION=3s drives wide ;;
esac
timeout 60 $kvkeep bench io --tls --dir /var/tmp --nodes 1 --sizes 2MB,40MB --clients 8 --working-set 3GiB --round-size 350MB --ram-cache 0 --json |
    python3 -c "
import json, sys
report = json.load(sys.stdin)
print('raw', {name: round(rate, 2) for name, rate in report['limits'].items() if 'disk' in name})
for row in report['rows']: print(row['operation'], row['size'], round(row['gb_per_second'], 2), end='; ')
print()"
gets disk --dir /var/tmp
gets tmpfs --dir /dev/shm
if [[ -e crates/io/node/src/ring.rs ]]; then
    TRIAL=ring gets ring --dir /var/tmp
    TRIAL=chunks gets chunks --dir /var/tmp
    TRIAL=inline gets tmpfs-inline --dir /dev/shm
    ((round == 1)) && TRIAL=buffered SAVE_RATES=540MB drives saves
    ((round == 3)) && TRIAL=ring DURATION=3s drives wide
fi
true
