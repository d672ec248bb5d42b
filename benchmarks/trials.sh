#!/usr/bin/env bash
# Variants of the lanes, as GB/s and CPU s/GB of gets and puts for 1 and 8 clients.
run() {
  echo -n "$1: "
  env TRIAL_$2 target/release/kvkeep bench io --sizes 8MiB --clients 1,8 --working-set 2GiB --round-size 1GiB --no-limits --dir /dev/shm "${@:3}" |
    awk '/^(get|put)/ {printf "%s%s %s/%.2f ", $1, $4, $5, $12+$14} END {print ""}'
}
for v in X=1 LOWAT=1 NOTSENT=1048576 WIDE=8; do run "loopback $v" $v; done
for v in X=1 LOWAT=1 NOTSENT=1048576 CUBIC=1 WIDE=8; do run "deployed $v" $v --deployed; done
run "in the clear" X=1 --deployed --plaintext-bodies
run "encrypted once" ONCE=1 --deployed --plaintext-bodies
