#!/usr/bin/env bash
# One node on drives of known speeds, beside saves, a slow drive and slow workers. Takes root, fio, and 8 GB of memory.
# The drives are loop devices over files in memory, which a control group slows down.
#
#   benchmarks/drives.sh [roofline] [saves] [slow-drive] [stalled-drive] [slow-workers] [crowd] [speed] [wide]
#
# FILE_SYSTEMS lists any of ext4, xfs and raw. KVKEEP names the program. CONGESTION_CONTROL replaces the host's.
set -euo pipefail
kvkeep=${KVKEEP:-target/release/kvkeep} duration=${DURATION:-10s}
ulimit -n "$(ulimit -Hn)"
work=$(mktemp -d -p /dev/shm) devices=() disks=
if [[ -d /sys/fs/cgroup/blkio ]]; then group=/sys/fs/cgroup/blkio/kvkeep-$$; else group=/sys/fs/cgroup/kvkeep-$$; fi

remove_drives() {
    for device in "${devices[@]}"; do
        if findmnt "$device" >/dev/null; then umount "$device"; fi
        losetup --detach "$device"
    done
    if [[ -d $group ]]; then rmdir "$group"; fi
    rm -rf "$work"/drive-*
    devices=()
}
trap 'remove_drives; rm -rf "$work"' EXIT

# FILE_SYSTEM COUNT MIB. Each has room for a disk of that size, and their paths go to $disks.
make_drives() {
    remove_drives
    mkdir "$group"
    local paths=() number
    for number in $(seq "$2"); do
        fallocate --length "$(($3 * 21 / 20 + 150))MiB" "$work/drive-$number.image"
        devices+=("$(losetup --find --show "$work/drive-$number.image")")
        case $1 in
        raw) paths+=("${devices[-1]}") && continue ;;
        ext4) mkfs.ext4 -q -m 0 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 -T largefile "${devices[-1]}" ;;
        xfs) mkfs.xfs -q -K "${devices[-1]}" ;;
        esac
        mkdir "$work/drive-$number"
        mount "${devices[-1]}" "$work/drive-$number"
        paths+=("$work/drive-$number/disk")
    done
    disks=$(IFS=, && echo "${paths[*]}")
}

# read|write BYTES_A_SECOND, of the first drive.
limit() {
    local number
    number=$(lsblk --noheadings --nodeps --raw --output MAJ:MIN "${devices[0]}")
    if [[ -e $group/io.max ]]; then
        echo "$number ${1:0:1}bps=$2" >"$group/io.max"
    else
        echo "$number $2" >"$group/blkio.throttle.$1_bps_device"
    fi
}

stress() { (
    echo $BASHPID >"$group/cgroup.procs"
    exec "$kvkeep" bench stress "$@" --deployed --bodies random --nodes 1 --node-arg=--ram-cache=0 --duration "$duration" \
        --dir "$work" --disks "$disks" ${CONGESTION_CONTROL:+--congestion-control "$CONGESTION_CONTROL"}
); }

# read|write. The best GB/s of all the drives together, with no file system. It overwrites them.
raw_rate() {
    local device jobs=()
    for device in "${devices[@]}"; do jobs+=(--name raw --filename "$device"); done
    fio --direct 1 --rw "$1" --bs 1M --ioengine io_uring --iodepth 8 --numjobs 2 --offset_increment 49% --size 49% --time_based \
        --runtime 2 --group_reporting --output-format json "${jobs[@]}" |
        python3 -c "import json, sys; print(round(json.load(sys.stdin)['jobs'][0]['$1']['bw_bytes'] / 1e9, 2))"
}

# Of drives that a node has just used.
print_raw_rates() {
    local device
    for device in "${devices[@]}"; do
        if findmnt "$device" >/dev/null; then umount "$device"; fi
    done
    echo "raw_write_gb_per_s=$(raw_rate write) raw_read_gb_per_s=$(raw_rate read)"
}

roofline() {
    make_drives raw 1 512
    stress roofline
}

saves() {
    make_drives "$1" 1 4096
    limit write 400000000
    stress beside-saves --disk-size 4GiB --prefixes 32 --rate 20 --save-rates "${SAVE_RATES:-540MB,1600MB}"
}

slow-drive() {
    make_drives "$1" 4 1024
    limit read 50000000
    stress slow-drive --disk-size 1GiB --prefixes 256 --blocks 1 --block-size 4MiB --rate 100
}

# The first drive reads nothing for one second in every three.
stalled-drive() {
    make_drives "$1" 4 1024
    (while sleep 2 && [[ ! -e $work/ended ]]; do limit read 4096 && sleep 1 && limit read 100000000000; done) &
    stress slow-drive --disk-size 1GiB --prefixes 256 --blocks 1 --block-size 4MiB --rate 100 || local failed=1
    touch "$work/ended" && wait && rm "$work/ended"
    return "${failed:-0}"
}

slow-workers() {
    for count in ${SLOW_CLIENTS:-16 1000}; do
        make_drives "$1" 1 2048
        stress slow-workers --disk-size 2GiB --prefixes 32 --rate 20 --slow-clients "$count"
    done
}

crowd() {
    make_drives "$1" 1 1024
    stress crowd --disk-size 1GiB --clients 4000 --prefixes 1 --blocks 32
}

speed() {
    local megabytes call
    for megabytes in ${SIZES:-2 40}; do
        for call in load-prefix save-prefix; do
            make_drives "$1" 1 4096
            stress flood --disk-size 4GiB --calls "$call" --clients 8 --prefixes 24 --blocks $((80 / megabytes)) \
                --block-size "${megabytes}MB"
        done
    done
    print_raw_rates
}

wide() {
    make_drives "$1" 8 512
    stress crowd --disk-size 512MiB --clients 6000 --prefixes 256 --blocks 1 --block-size 8MiB
    print_raw_rates
}

(($#)) || set -- roofline saves slow-drive stalled-drive slow-workers crowd speed wide
for scenario; do
    for file_system in ${FILE_SYSTEMS:-ext4}; do
        echo "== $scenario, $file_system"
        "$scenario" "$file_system"
    done
done
