#!/bin/bash
# model.sh mixed|even RATE SEED FLAGS
k=$1 r=$2 s=$3; shift 3
[ $k = mixed ] && t="--tenants 3 --tenant-skew 0 --tenant-block-sizes 2MB,8MB,40MB"
${BIN:-target/release/kvkeep} bench replay --nodes 16 --node-link 1Gbit --machines 32 --clients 32 --worker-link 1Gbit --disk-size 1600MiB --local-cache-size 100MiB --traffic mixed --sessions 400 --bodies bfloat16 --block-size 2MB --max-blocks 64 --on-time-rate 50MB --timeout 3s --memory ${MEMORY:-8GiB} --prefill 4000 --warmup 5s --duration ${DURATION:-20s} --dir /dev/shm --fault kill-primary --no-control $t --rate $r --seed $s "$@"
