n=$(( $(cat .n 2>/dev/null || echo 0) + 1 )); echo $n > .n
OFF="LANES=1 KEEP=0 IMPLY=0 F0=1"; ON="A=1"
r() { e=$1; shift; echo "## $e $*"; env $e bash model.sh "$@" 2>&1 | grep -E "^(on-time|tenants|loaded from|lost of|late or|nodes' l|cores|surge|error|  +)" | cut -c16- | sed -E 's/of what a fault.*//; s/of the bytes that were found/found/; s/3; the worst, //; s/of its found.*//; s/, [0-9.]+% (being|not yet).*//; s/by their longest wait//; s/\(median.*//; s/, of which.*//; s/the local cache//; s/other workers.*//' | tr '\n' '|'; echo; }
case $n in
1|2) s=$((20+n)); r "$OFF" mixed 85 $s; r "KEEP=0 $ON" mixed 85 $s; r "LANES=1 IMPLY=0 F0=1" mixed 85 $s; r "$ON" mixed 85 $s;;
3) r "$ON DURATION=18s MEMORY=24GiB" mixed 72 23 --surge 3 --no-recompute-rate --on-time-timeout; r "$ON" even 100 23;;
esac
