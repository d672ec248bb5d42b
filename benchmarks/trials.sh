#!/usr/bin/env bash
# Runs one scenario for each set of the TRIAL_ switches. It takes root.
#
#   benchmarks/trials.sh load|sizes|drive-8MB|drive-2MB NONE=0 SPAN=8,UNPACED=1 ...
scenario=$1 kvkeep=${KVKEEP:-target/release/kvkeep} disk=${DISK:-/var/tmp/trial-disk}
case $scenario in
load) flags=(block-sizes --block-size 2MB --blocks 64 --other-sizes 2MB --prefixes 1 --disk-size 130MB --node-link 100Gbit --worker-link 100Gbit) ;;
sizes) flags=(block-sizes --block-size 8MB --blocks 32 --prefixes 1 --disk-size 250MB) ;;
drive-*) flags=(flood --bodies random --nodes 1 --disks "$disk" --disk-size 400MB --clients 4 --prefixes 4 --block-size "${scenario#*-}" --timeout 30s) ;;
esac
for switches in "${@:2}"; do
    echo -n "$switches: "
    env TRIAL_${switches//,/ TRIAL_} "$kvkeep" bench stress "${flags[@]}" --deployed --dir /dev/shm --node-arg=--ram-cache=0 \
        --duration "${DURATION:-2s}" ${CC:+--congestion-control "$CC"} |
        grep -oP '(\bcpu_ms|\bp50_ms|gb_per_s|per_gb)=\K[0-9.]{4}' | xargs
    rm -f "$disk"
done
