#!/usr/bin/env bash
# Variants of the lanes, as GB/s and CPU s/GB of gets and puts for 1 and 8 clients.
run() {
  env $(for v in ${1//,/ }; do echo TRIAL_$v; done) target/release/kvkeep bench io --sizes 8MiB --clients 1,8 --working-set 2GiB --round-size 1GiB --no-limits --dir /dev/shm "${@:2}" |
    awk '/^(get|put)/ {printf "%.1f/%.2f ", $5, $12+$14}'
}
for v; do echo "$v: $(run $v)| $(run $v --deployed)"; done
