#!/usr/bin/env bash
# Compares the AES libraries. It takes root.
#
#   TRIAL_AES=ring|aws-lc benchmarks/trials.sh
kvkeep=${KVKEEP:-target/release/kvkeep}
for encrypt in false true; do
    echo -n "encrypt=$encrypt "
    taskset -c "${CORES:-0,2,4,6,8}" "$kvkeep" bench stress block-sizes --block-size 2MB --blocks 64 --other-sizes 2MB \
        --prefixes 1 --disk-size 130MB --node-link 100Gbit --worker-link 100Gbit --deployed --dir "${DIR:-/dev/shm}" \
        --node-arg=--ram-cache=0 --duration 1s --encrypt=$encrypt | grep -oP '\b(cpu_ms|p50_ms)=[0-9.]+' | xargs
done
"$kvkeep" bench stress roofline --deployed
