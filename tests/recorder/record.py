#!/usr/bin/env python3
"""Runs a kvkeep cluster under load and faults, records what every client sent and got, and checks the record.

    record.py --seed 1 --seconds 120 [--mode strict]      record and check
    record.py --check FOLDER                              check a kept record again
    record.py --self-test                                 show that the checker catches planted violations

Needs `kvkeep` on PATH, `import kvkeep`, numpy, root, and unshare, nsenter, ip, nft and tc. Everything runs in network and
process namespaces of its own, on about 5 cores and in 3 GB of --dir. Exits 1 on a violation, and 2 if it could not run.

--only names faults of faults.py, each with the role that it hits. Some are in no schedule: "lose_witnesses",
"clone node", "clone_frozen node", "rotate", "starve node", "starve master", "unreachable node", "stop node" and
"cut_card any". The last needs --set '{"cards": 2}', with which no other fault of the network works.

The seed also draws the shape, which --set overrides: `racks` and `nodes`, `lease`, `crowded` (clients go through standbys),
`one_primary` (no fault hits a master), `record_limit`, `uneven` (disks of two sizes), `wrecks` (disks are lost) and
`resave_pins` (workers also save pinned prompts that did not load).

A run takes turns between storms of many faults at once, single faults, and calm. The seed fixes the draws, not the timing.

Modes:
  strict   no fault destroys data, and only two tenants put past their quotas. So any other miss is a loss
  busy     the same with slow nodes, for refusals, DECLINED, spare copies and peers
  full     small disks, a record limit and a write budget. Anything but a pinned or kept object may miss
  shares   six tenants whose quotas fill small disks, with pins, keeps, and lenders that leave for good. `fit` says whether
           the quotas add up to the "nodes", to those and the "lent" disks, or are "loose", with one tenant that has none
  wreck    a node's or lender's disk also comes back empty, old or rotten. Objects with two copies must still hit
  history  all masters also go back in time, and an operator makes a new cluster. Nothing old may return
  calm     no fault at all
"""

import argparse
import glob
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

import checker
import selftest
import values
from faults import Faults
from rig import Rig, now, sh

MIB = 1 << 20
STORM = {
    "master": (5, ["kill master"] * 3 + ["freeze master"] * 2 + ["bad_disk master", "bounce master", "kill_two"]),
    "blink": (1.2, ["blink master"] * 2 + ["blink any", "reset any", "reset master"]),
    "node": (4, ["kill node", "kill node", "freeze node", "bounce node", "grow node", "move node"]),
    "client": (4, ["kill worker", "freeze worker", "kill lender", "freeze lender", "bounce lender"]),
    "net": (
        3,
        [
            "isolate any",
            "one_way any",
            "one_way master",
            "one_link master",
            "one_link any",
            "split",
            "small_packets any",
            "lossy any",
            "throttle any",
            "from_masters node",
        ],
    ),
    "cache": (1.5, ["spoil_cache"]),
    "admin": (2, ["handover", "purge", "purge", "quota", "snapshot master", "drain"]),
    "all": (25, ["blackout", "no_nodes", "rack", "rack", "several", "several"]),
}
#: What `shares` changes. Fewer purges let the cache fill.
SHARES_STORM = {
    "admin": (3, ["handover", "handover", "quota", "snapshot master", "drain", "drain", "drain"] * 3 + ["purge"]),
    "leave": (12, ["leave lender"] * 4 + ["forget"]),
}
SINGLE = [
    "kill master",
    "freeze master",
    "isolate master",
    "small_packets master",
    "from_masters master",
    "from_clients master",
    "from_nodes master",
    "bad_disk master",
    "reset master",
]
SINGLE += [
    "kill node",
    "freeze node",
    "isolate node",
    "from_clients node",
    "from_masters node",
    "small_packets node",
    "reset node",
]
SINGLE += [
    "kill worker",
    "freeze worker",
    "isolate worker",
    "reset worker",
    "kill lender",
    "freeze lender",
    "handover",
    "drain",
    "purge",
    "quota",
]
SINGLE += ["replace_master master", "lose_master", "move node", "witness", "several"] + ["rack"] * 5


def shape_of(args):
    rng = random.Random(f"shape/{args.seed}")
    shape = dict(
        seed=args.seed,
        mode=args.mode,
        masters=args.masters or rng.choice([3, 3, 3, 5]),
        lenders=2,
        one_primary=rng.random() < 0.3,
        lease=rng.choice([3, 10]),
        crowded=rng.random() < 0.6,
    )
    shape |= dict(
        disk_size=256 * MIB,
        cache_size=rng.choice([8, 32, 96]) * MIB,
        quotas=[24 * MIB, 12 * MIB, 60 * MIB],
        node_args="",
    )
    shape |= dict(
        tenants=["keep", "other", "churn", "hold", "still"],
        resave_pins=True,
        threads=2,
        runs=2,
        keeps=2,
        pace=0.04,
        big_pace=1.5,
        stars=1,
        star_pace=0.3,
    )
    shape |= rng.choice([dict(racks=3, nodes=6), dict(racks=3, nodes=6), dict(racks=0, nodes=4)])
    if args.mode == "busy":
        shape |= dict(
            node_args=f"--bandwidth {rng.choice([8, 25, 50])}MB",
            stars=2,
            star_pace=0.08,
            big_pace=4,
            cache_size=rng.choice([8, 32]) * MIB,
        )
    if args.mode == "full":
        shape |= dict(disk_size=48 * MIB, node_args=rng.choice(["", "--write-budget 20000"]))
    shape |= dict(cards=1)
    shape |= dict(uneven=False, seconds=args.seconds, lent_by=["keep", "keep+"], wrecks=args.mode == "wreck")
    if args.mode == "shares":
        percents = dict(still=8, keep=8, plain=22, churn=24, hold=20, other=18)
        shape |= dict(disk_size=64 * MIB, tenants=list(percents), percents=percents, quotas=[1, 1, 0.6], lease=3)
        shape |= dict(lenders=3, lent_by=["churn", "churn", "hold"], fit=rng.choice(["nodes", "lent", "loose"]))
        shape |= dict(record_limit=rng.random() < 0.3, wrecks=rng.random() < 0.3)
        shape |= dict(uneven=rng.random() < 0.4, node_args=rng.choice(["", "", "--bandwidth 15MB"]))
    shape |= json.loads(args.set)
    shape["master_args"] = (
        f"--lease {shape['lease']}s --snapshot-after 512KiB" + " --direct-connections 2" * shape["crowded"]
    )
    shape["master_args"] += f" --max-records {4000 if args.mode == 'shares' else 5000}" * shape.get(
        "record_limit", args.mode == "full" and rng.random() < 0.5
    )
    shape["master_args"] += " --election-timeout 2s" * shape["one_primary"]
    return shape


def watch(rig, ending):
    """Polls status, dumps, and the workers' descriptors, threads and folders."""
    turn = 0
    while not ending.wait(0.25):
        turn, start, status = turn + 1, now(), rig.status()
        if status.get("primary"):
            rig.last_status, disks = status, status["namespaces"]
            tenants = {
                it["name"]: {what: it[what] for what in ("used", "quota", "pinned", "kept", "keep_limit")}
                for it in status["tenants"]
            }
            poll = dict(
                start=start,
                end=now(),
                epoch=status["epoch"],
                tenants=tenants,
                problems=[it.get("code") or it.get("kind") or str(it) for it in status["problems"]],
            )
            poll["disks"] = [
                (it["host"], round(it["used"] / it["capacity"], 2), "draining" * it["draining"]) for it in disks
            ]
            poll |= dict(
                hidden=[it["host"] for it in disks if it["silent"] or it["state"] != "open"],
                fullest=round(max((it["used"] + it["writing"]) / it["capacity"] for it in disks), 2) if disks else 0,
            )
            rig.facts["polls"].append(
                poll | {it: status["totals"][it] for it in ("lost", "corrupt", "copied", "evicted", "pins_refused")}
            )
        if turn % 4 == 0 and (done := rig.cli("dump", timeout="1s")).returncode == 0:
            rows = [json.loads(line) for line in done.stdout.splitlines()]
            rig.count("P4 dumps"), rig.count("P4 extents", len(rows))
            for pair in checker.overlapping(rows)[:3]:
                rig.problem("overlap", str(pair))
            rig.count("P201 runs", sum(it["blocks"] > 1 for it in rows))
            for it in [it for it in rows if it["blocks"] > 256 or it["blocks"] > 1 and it["length"] > 16.1 * MIB][:3]:
                rig.problem("run size", str(it))
        for it in rig.clients if turn % 8 == 0 else ():
            try:
                sizes = [len(os.listdir(f"/proc/{it.process.pid}/{what}")) for what in ("fd", "task")]
                rig.facts["most"] = list(map(max, zip(sizes, rig.facts.get("most", [0, 0]))))
                rig.count("P90")
            except (OSError, AttributeError):
                pass
        for folder in glob.glob(f"{rig.data}/cache?") if turn % 8 == 0 else ():
            try:
                size = sum(os.stat(path).st_blocks * 512 for path in glob.glob(f"{folder}/*"))
            except OSError:
                continue
            rig.count("P95")
            if size > rig.shape["cache_size"]:
                rig.problem("cache size", f"a local cache of {rig.shape['cache_size']} bytes takes {size}")


def settle(rig, seconds):
    """Waits for the cluster to mend by itself, and then leaves it alone. False if it does not mend."""
    start = now()
    for it in rig.actors:
        if it.process.poll() is not None:
            it.kill(), it.start()
    status = rig.wait(rig.is_healthy, 60)
    rig.count("recoveries")
    if not status:
        rig.problem("recovery", f"not healthy a minute after the last fault: {rig.cli('status').stdout}")
        return False
    rig.facts["slowest recovery"] = round(max(rig.facts.get("slowest recovery", 0), now() - start), 1)
    for id in rig.drained:
        rig.cli("drain", id, "--cancel")
    rig.drained.clear()
    time.sleep(2.5)
    start = now()
    time.sleep(seconds)
    rig.facts["calm"].append((start, now()))
    return True


def lanes_of(shape):
    """With `one_primary`, no fault hits a master. So whatever a primary miscounts in memory adds up."""
    lanes = STORM | SHARES_STORM if shape["mode"] == "shares" else STORM
    if not shape["one_primary"]:
        return lanes
    spared = {
        name: (gap, [it.replace("any", "node") for it in kinds if spares_masters(it.replace("any", "node"))])
        for name, (gap, kinds) in lanes.items()
    }
    return {name: lane for name, lane in spared.items() if lane[1]}


def spares_masters(fault):
    return fault.split()[-1] in "node lender worker purge quota drain spoil_cache witness no_nodes forget".split()


def storm(rig, number, seconds):
    ending = threading.Event()
    lanes = [
        threading.Thread(target=Faults(rig, f"{name}{number}", ending).lane, args=lane, daemon=True)
        for name, lane in lanes_of(rig.shape).items()
    ]
    [it.start() for it in lanes], time.sleep(seconds), ending.set(), [it.join() for it in lanes]
    if "broken" in rig.facts:
        raise RuntimeError(rig.facts["broken"])


def sweep(rig, label, names):
    with open(f"{rig.data}/keys", "w") as file:
        json.dump(names, file)
    if subprocess.run(
        rig.worker_argv(None, label, sweep=file.name), stderr=open(f"{rig.dir}/sweep.log", "a")
    ).returncode:
        rig.problem("exit", "the sweep failed")


def names_saved(rig):
    names = set()
    for path in glob.glob(f"{rig.dir}/*.history"):
        with open(path) as file:
            for line in file:
                if line.startswith('["begin"') and line.endswith("\n"):
                    names.update(json.loads(line)[5])
    return sorted(names)


def holders_of(rig, tenant):
    paths = (
        [disk for it in rig.nodes for disk in it.disks]
        + [it.data for it in rig.lenders]
        + glob.glob(f"{rig.data}/cache?/data*")
    )
    return [
        os.path.basename(os.path.dirname(path) if "data-" in path else path)
        for path in paths
        if values.magic(tenant) in open(path, "rb").read()
    ]


def audit(rig):
    """What must hold once the cluster has been left alone."""
    deadline = now() + 25
    while (
        kept := sum(it["kept"] for it in rig.status().get("tenants", ()) if it["name"] == "hold")
    ) and now() < deadline:
        time.sleep(0.5)
    rig.count("P217")
    if kept:
        rig.problem("keep never ends", f"{kept} bytes are still kept")
    disks = {it["id"]: it for it in rig.status()["namespaces"]}
    seats = [it["rack"] for it in disks.values() if it["seated"]]
    rig.count("P228")
    if (
        any(it["seated"] and it["owner"] for it in disks.values())
        or rig.shape["racks"] > 2
        and any(seats.count(it) * 2 >= len(seats) for it in seats)
    ):
        rig.problem("seats", str(seats))
    homes = {}
    for row in map(json.loads, rig.cli("dump").stdout.splitlines()):
        homes.setdefault(row["object"], set()).add(row["namespace"])
    for object, ids in homes.items() if rig.shape["mode"] in ("strict", "calm") else ():
        if len(ids) > 1:
            rig.count("P227 objects")
            if len({disks[it]["rack"] or disks[it]["host"] for it in ids}) < 2:
                rig.problem("copies apart", f"all copies of {object} are on {[disks[it]['host'] for it in ids]}")


def census(rig, names):
    with open(f"{rig.data}/keys", "w") as file:
        json.dump(names, file)
    counts, status = json.loads(sh(*rig.worker_argv(None, "census", census=file.name)).stdout), rig.status()
    rows = [json.loads(line) for line in rig.cli("dump").stdout.splitlines()]
    rig.count("P205")
    if any(it["state"] != "open" for it in status["namespaces"]):
        return
    if sum(counts.values()) != status["objects"]:
        rig.problem("block count", f"{counts} exist, and status counts {status['objects']}: {status['tenants']}")
    for it in status["namespaces"]:
        if (
            it["writing"]
            or it["used"] != sum(row["length"] for row in rows if row["namespace"] == it["id"])
            or it["objects"] > status["objects"]
        ):
            rig.problem(
                "block count",
                f"at rest, {it['host']} has used={it['used']} writing={it['writing']} objects={it['objects']}",
            )


def refill(rig):
    for tenant in rig.shape["tenants"]:
        rig.cli("purge", tenant, "--force", timeout="30s")
    time.sleep(1.5)
    status = rig.status()
    rig.count("P128")
    if (
        status["objects"]
        or any(it["used"] or it["pinned"] or it["kept"] for it in status["tenants"])
        or any(it["objects"] or it["used"] for it in status["namespaces"])
    ):
        rig.problem("block count", f"after every tenant was purged: {status['objects']} objects, {status['tenants']}")
    tenants, disks = (
        {it["name"]: it for it in status["tenants"]},
        sum(it["capacity"] for it in status["namespaces"] if not it["owner"] and it["state"] == "open"),
    )
    rooms = [("churn", tenants["churn"]["quota"], 60_000, None), ("hold", tenants["hold"]["keep_limit"], 60_000, 60)]
    rooms = (
        rooms[:1] if rig.shape.get("fit") == "lent" else rooms
    )  # that limit counts on a disk that this client does not lend
    rooms = [("keep", disks, 600_000, None)] * (disks < 600 * MIB) + rooms
    rig.cli("quota", "keep", "none")
    if subprocess.run(
        rig.worker_argv(None, "refill", refill=rooms), stderr=open(f"{rig.dir}/sweep.log", "a")
    ).returncode:
        rig.problem("exit", "the refill failed")


def record(rig, args):
    values.make_pools(f"{rig.data}/pools")
    rig.build()
    ending = threading.Event()
    watcher = threading.Thread(target=watch, args=(rig, ending), daemon=True)
    watcher.start()
    single, end, number = Faults(rig, "single", threading.Event(), alone=True), now() + args.seconds, 0
    kinds = SINGLE + ["leave lender", "drain", "kill node", "several"] * 4 * (args.mode == "shares")
    kinds = args.only.split(",") if args.only else single.rng.sample(kinds, len(kinds))
    kinds = [it for it in kinds if spares_masters(it) or not rig.shape["one_primary"]]
    is_well = settle(rig, args.seconds if args.mode == "calm" else 1)
    while is_well and now() < end:
        if number % 3 == 0 and not args.only:
            storm(rig, number, min(args.storm, max(5, end - now())))
        elif number % 3 == 1 and (rig.shape["wrecks"] or args.mode == "history"):
            single.do("wreck" if rig.shape["wrecks"] else "lose_history")
        else:
            kinds.append(kinds.pop(0))
            single.do(*kinds[-1].split())
        is_well, number = settle(rig, 2), number + 1
    if is_well:
        open(f"{rig.data}/hush", "w").close()  # the tenant that is purged stops its calls
        time.sleep(max(rig.shape["lease"] + 1, 6))  # past the lease of any lender's earlier instance
        audit(rig)
        rig.facts["calm"][-1] = (rig.facts["calm"][-1][0], now())
        names = names_saved(rig)
        sweep(rig, "sweep", [it for it in names if "talk/" not in it and "/churn" not in it and "/huge/" not in it])
        for space in ("keep+", "hold+"):
            rig.count("P219")
            if left := holders_of(rig, space):
                rig.problem("plaintext", f"an encrypting client's bytes are in {left}")
        rig.count("P129 files that held the tenant's bytes", len(holders_of(rig, "other")))
        single.do("purge"), time.sleep(1)
        if rig.facts["purges"][-1][2] == "REMOVED" and (left := holders_of(rig, "other")):
            rig.problem("erase", f"after a purge, the tenant's bytes are still in {left}")
        if problems := [it for it in rig.status()["problems"] if rig.shape["mode"] in ("strict", "calm")]:
            rig.facts["last problems"] = problems
        single.do("forget")
        ending.set(), watcher.join()
        open(f"{rig.data}/hush.all", "w").close()
        time.sleep(7)
        census(rig, names_saved(rig))
        for it in rig.workers:
            it.kill()
        several = [
            name
            for name in names
            if 1 < values.family(name).copies < 8 and (rig.shape["mode"] != "full" and not name.startswith("hold"))
        ]
        if rig.shape["mode"] == "shares":
            several = [name for name in names if name.split("/")[1] in ("pinned", "lasting", "calm2")]
        for label, group in itertools.groupby(
            sorted(rig.nodes + rig.lenders, key=lambda it: it.rack), lambda it: it.rack or it.name
        ):
            group = list(group)  # with any one rack or host down, what has several copies must be served
            rig.facts["faults"].append(
                fault := dict(
                    kind="kill",
                    role="node",
                    start=now(),
                    end=now() + 60,
                    alone=False,
                    victims=[it.name for it in group],
                )
            )
            [it.kill() for it in group], sweep(rig, f"without {label}", several)
            [it.start() for it in group]
            time.sleep(0.3), rig.wait(rig.is_healthy, 30)
            fault["end"] = now()
        for label in sorted({it.rack for it in rig.nodes if it.rack and rig.shape["mode"] in ("strict", "calm")}):
            others = [it for it in rig.nodes + rig.lenders if it.rack != label]
            fault = dict(kind="kill", role="node", start=now(), alone=False, victims=[it.name for it in others])
            [it.kill() for it in others], sweep(rig, f"rack {label}", [name for name in names if "/solo/" in name])
            [it.start() for it in others], time.sleep(0.3), rig.wait(rig.is_healthy, 30)
            rig.facts["faults"].append(fault | dict(end=now()))
        if (done := rig.cli("check")).returncode:
            rig.problem("check", done.stdout + done.stderr)
        refill(rig)
    ending.set(), watcher.join()
    for it in rig.actors:
        it.kill()
    for disk in (
        [disk for it in rig.nodes for disk in it.disks] + [it.data for it in rig.lenders]
        if not rig.facts["wrecks"]
        else ()
    ):
        rig.count("P125")
        if (done := sh("kvkeep", "check", "--disk", disk)).returncode:
            rig.problem("check", f"{os.path.basename(disk)}: {done.stdout} {done.stderr}")
    for path in glob.glob(f"{rig.dir}/*.log"):
        for line in [line for line in open(path, errors="replace") if "panicked" in line][:2]:
            rig.problem("exit", f"{os.path.basename(path)}: {line}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=float, default=120, help="of faults. The last checks take about two minutes more"
    )
    parser.add_argument("--mode", default="strict", choices="strict busy full shares wreck history calm".split())
    parser.add_argument("--masters", type=int, help="by default 3 or 5, by the seed")
    parser.add_argument("--storm", type=float, default=20, help="seconds in each storm")
    parser.add_argument("--only", help='only these faults, one at a time, such as "kill master,reset worker"')
    parser.add_argument("--set", default="{}", help='changes to the shape, such as {"crowded": false}')
    parser.add_argument("--cores", type=int, default=5)
    parser.add_argument("--dir", help="for the disks")
    parser.add_argument(
        "--out", help="keep the record and the logs in this folder. Otherwise they are kept only after a violation"
    )
    parser.add_argument("--check", metavar="FOLDER")
    parser.add_argument("--show", type=int, default=3, help="examples of each violation")
    parser.add_argument(
        "--allow", default="", help='rules that are printed but do not fail the run, such as "ttl,miss while replaced"'
    )
    parser.add_argument("--busy-machine", action="store_true", help="also allow the rules that bound a wait")
    parser.add_argument("--self-test", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    allowed = args.allow.split(",") + (checker.TIMED if args.busy_machine else [])
    if args.self_test:
        return selftest.run()
    if args.check:
        return checker.judge(args.check, args.show, selftest.doctor, allowed)
    if not args.inside:
        if os.geteuid() or not all(map(shutil.which, "kvkeep unshare nsenter ip nft tc".split())):
            print("could not run: it needs root, and kvkeep, unshare, nsenter, ip, nft and tc")
            return 2
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "-n",
                "-p",
                "-f",
                "--kill-child=SIGTERM",
                "--mount-proc",
                sys.executable,
                "-B",
                os.path.abspath(__file__),
                *sys.argv[1:],
                "--inside",
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cores = sorted(os.sched_getaffinity(0))  # each process starts threads for every core that it may use
    os.sched_setaffinity(0, random.sample(cores, min(args.cores, len(cores))))
    os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
    folder = args.out or tempfile.mkdtemp(prefix="kvkeep-record-")
    os.makedirs(folder, exist_ok=bool(not args.out))
    rig = Rig(folder, tempfile.mkdtemp(prefix="kvkeep-disks-", dir=args.dir), shape_of(args))
    try:
        record(rig, args)
    except RuntimeError as error:
        print(f"could not run: {error}; see {folder}")
        return 2
    finally:
        rig.close()
        shutil.rmtree(rig.data)
        with open(f"{folder}/facts.json", "w") as file:
            json.dump(rig.facts, file)
    failed = checker.judge(folder, args.show, selftest.doctor, allowed)
    print(f"the record is in {folder}") if failed or args.out else shutil.rmtree(folder)
    return failed


if __name__ == "__main__":
    sys.exit(main())
