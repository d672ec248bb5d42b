"""docs/systemd.md, followed step by step, and what Prometheus then shows."""

import configparser
import json
import os
import random
import re
import shutil
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from engine import serve_metrics
from lab import GATEWAY, NEXT_RELEASE, bash, guide, new_host, publish_names, run, spawn, wait_for

from kvkeep import Client
from kvkeep.adapter.store import Settings, Store

PAGE = "systemd.md"
#: No systemd runs here, so `Machine.start_unit` does the rest.
STAND_INS = """
sudo() { "$@"; }
systemctl() {
    if [[ "$1 $2" == "enable --now" ]]; then echo "$3" >enabled; return; fi
    [[ "$*" == "restart $(<enabled)" ]] && touch restarting && while [[ -e restarting ]]; do sleep 0.05; done
}
"""
#: What makes each of these alerts right: 5% of the bytes were late, or 1% of the lookups passed the bucket below 20 ms.
SLOWNESS = {
    "KvkeepLateLoads": "sum(kvkeep_cluster_on_time_bytes_total) < 0.95 * sum(kvkeep_cluster_found_bytes_total)",
    "KvkeepSlowLookups": 'sum(kvkeep_cluster_lookup_seconds_bucket{le="0.016384"})'
    " < 0.99 * sum(kvkeep_cluster_lookup_seconds_count)",
}


class Machine:
    """Its own network, and its own copy of each folder that the guide changes."""

    def __init__(self, stack, name):
        self.stack, self.name, self.address = stack, name, new_host()
        Path(name).mkdir()
        own = f"""
            for folder in /etc /mnt /usr/local/bin /var/lib /var/log; do
                layer=/run/{self.address}$folder
                mkdir -p $layer/upper $layer/work
                mount --types overlay --options lowerdir=$folder,upperdir=$layer/upper,workdir=$layer/work none $folder
            done
            mount --bind /run/hosts /etc/hosts
            mount --bind /run/resolv.conf /etc/resolv.conf
            touch {name}/up
            exec sleep infinity"""
        net = f"--net=/run/netns/{self.address}"
        holder = spawn(stack, f"{name}.log", "nsenter", net, "unshare", "--mount", "bash", "-ec", own)
        wait_for(Path(name, "up").exists, name)
        self.enter = ["nsenter", f"--target={holder.pid}", "--net", "--mount", f"--wdns={Path(name).absolute()}"]

    def bash(self, code):
        return run(*self.enter, "bash", "-euo", "pipefail", "-c", STAND_INS + code)

    def start_unit(self):
        path = f"/etc/systemd/system/{Path(self.name, 'enabled').read_text().strip()}.service"
        assert self.bash(f"systemd-analyze verify {path} 2>&1 | grep kvkeep || true") == ""
        unit = configparser.ConfigParser()
        unit.read_string(self.bash(f"cat {path}"))
        service, user = unit["Service"], unit["Service"]["User"]
        assert service["Restart"] == "always", "systemd takes a death by SIGHUP for a clean exit"
        if "StateDirectory" in service:
            self.bash(f"install -d -o {user} -m {service['StateDirectoryMode']} /var/lib/{service['StateDirectory']}")
        as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups", "--no-new-privs"]
        return spawn(self.stack, f"{self.name}.log", *self.enter, *as_user, *service["ExecStart"].split())


def set_up(machine, role):
    holder = "node" if role == "witness" else role
    for file in "dist/kvkeep", f"deploy/kvkeep-{role}.service", f"credentials/{holder}.pem":
        shutil.copy(file, machine.name)
    settings = Path(f"deploy/{role}.toml").read_text().replace("3.5TB", "32MB")
    settings = settings.replace(f'advertise = "{role}1', f'advertise = "{machine.name}')
    Path(machine.name, f"{role}.toml").write_text(settings)
    machine.bash(guide(PAGE, "On every machine") + guide(PAGE, f"On each {role}"))
    return machine.start_unit()


def overflow(store):
    """An engine's requests, for more prompts than the disks hold."""
    for _ in range(10):
        keys, buffers = [bytes([random.randrange(100)])], [bytearray(os.urandom(1 << 20))]
        move = store.load if store.match(keys, readers=1) else store.save
        move(keys, buffers, time.monotonic() + 60)


def test_from_a_checkout_to_a_monitored_cluster(stack, checkout):
    names = ["master1", "master2", "master3", "node1", "witness1", "monitor"]
    machines = {name: Machine(stack, name) for name in names}
    addresses = {f"{name}.example": machine.address for name, machine in machines.items()}
    publish_names(addresses | {"engine1.example": GATEWAY})
    serve_metrics(stack, (GATEWAY, 8000))
    monitor = machines.pop("monitor")
    bash(guide(PAGE, "Make credentials"))
    servers = {name: set_up(machine, name[:-1]) for name, machine in machines.items()}
    assert "made cluster" in bash(guide(PAGE, "Make the cluster"))
    wait_for(lambda: (text := bash(guide(PAGE, "Check it"))).count(" open ") == 3 and "problem" not in text, "health")
    run(sys.executable, "-c", guide(PAGE, "Attach an engine", "python"))

    monitor.bash("id prometheus || useradd --system prometheus; mkdir -p /etc/prometheus")
    monitor.bash("cd ..\n" + guide(PAGE, "Monitor it") + "sed -i s/10s/1s/ /etc/prometheus/prometheus.yml")
    flags = ["--config.file=/etc/prometheus/prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=:9090"]
    spawn(stack, "prometheus.log", *monitor.enter, "prometheus", *flags)

    def query(expression):
        words = urllib.parse.urlencode({"query": expression.replace("$__rate_interval", "5m")})
        with urllib.request.urlopen(f"http://{monitor.address}:9090/api/v1/query?{words}") as reply:
            return [float(series["value"][1]) for series in json.load(reply)["data"]["result"]]

    run("curl", "-fsS", "--retry", "9", "--retry-all-errors", f"{monitor.address}:9090/-/ready")
    wait_for(lambda: query("up") == [1] * 5, "every target to be scraped")
    masters, head = str(checkout / "cluster"), ["a", "b", "c", "d"]
    with Client(masters, tenant="acme", credentials="credentials", timeout=60) as client:
        client.save_prefix(head, [b"x"] * 4)
        for prompt in range(50):
            found = client.match_prefix(head + [f"{prompt} {block}" for block in range(36)])
            assert client.load_prefix(head[:found], [bytearray(1) for _ in head]) == 4

    panels = json.loads(Path("deploy/grafana-dashboard.json").read_text())["panels"]
    queries = {panel["title"]: [target["expr"] for target in panel["targets"]] for panel in panels}
    # Prometheus extrapolates each series a little differently, so it is not exactly a tenth.
    wait_for(lambda: query("sum(kvkeep_cluster_lookups_total)") == [2001], "the lookups to be scraped")
    wait_for(lambda: [round(rate, 2) for rate in query(*queries["Hit rate"])] == [0.1], "a hit rate of 10%")
    # This one is pending from Prometheus's start until the rules are evaluated after the primary's first scrape.
    wait_for(lambda: not query('ALERTS{alertname="KvkeepNoPrimary"}'), "the rules to see the primary")
    assert query(*queries["Health"]) == [1]
    assert query('ALERTS{alertname!~"KvkeepLateLoads|KvkeepSlowLookups"}') == []
    # On a busy machine, these two can be right. An alert outlasts its cause until the rules are next evaluated.
    for alert, evidence in SLOWNESS.items():
        assert not query(f'ALERTS{{alertname="{alert}"}}') or query(f"last_over_time(({evidence})[5m:1s])"), alert

    def has_figures_above_zero():
        titles = [
            title for title in queries if re.search("^Engines: (?!work lost|loads by)|twice the disks|eviction", title)
        ]
        assert len(titles) == 5
        return all(any(value > 0 for value in query(expr)) for title in titles for expr in queries[title])

    options = {"masters": masters, "tenant": "acme", "credentials": "credentials", "timeout": 60, "lookup_timeout": 60}
    with closing(Store(Settings.parse(options))) as store:
        wait_for(lambda: overflow(store) or has_figures_above_zero(), "evictions, and an engine's traffic")
    for title in queries.keys() - {"Problems"}:
        wait_for(lambda title=title: all(map(query, queries[title])), f"figures in the panel {title}")

    def counts_evictions_once():
        status = run("dist/kvkeep", "status", "--json", "--credentials=credentials", "--masters", masters)
        evicted = json.loads(status)["totals"]["evicted"]
        return evicted and query('sum(kvkeep_cluster_copies_dropped_total{cause="evicted"})') == [evicted]

    wait_for(counts_evictions_once, "the masters' evictions to add up to the cluster's")

    servers["witness1"].kill()
    wait_for(lambda: query('ALERTS{alertname="KvkeepProblem",kind="witness_silent"}'), "an alert for the witness")
    servers["witness1"].wait()
    machines["witness1"].start_unit()
    wait_for(lambda: query(*queries["Health"]) == [1], "the witness to return", seen=lambda: query("ALERTS"))

    servers["node1"].kill()
    wait_for(lambda: query(*queries["Health"]) == [0] and query(*queries["Problems"]) == [2], "the node to be missed")
    wait_for(lambda: len(query('ALERTS{alertname="KvkeepDiskNotServing"}')) == 2, "an alert for each disk")


def test_an_upgrade_one_machine_at_a_time(stack, checkout):
    machines = {name: Machine(stack, name) for name in ["master1", "node1", "master2", "witness1", "master3"]}
    publish_names({f"{name}.example": machine.address for name, machine in machines.items()})
    bash(guide(PAGE, "Make credentials"))
    servers = {name: set_up(machine, name[:-1]) for name, machine in machines.items()}
    bash(guide(PAGE, "Make the cluster"))
    wait_for(lambda: bash(guide(PAGE, "Check it")).count(" open ") == 3, "every disk")
    masters = str(checkout / "cluster")
    client = stack.enter_context(Client(masters, tenant="acme", credentials="credentials", timeout=60))
    for name, machine in machines.items():
        client.put(name, name.encode())
        shutil.copy(NEXT_RELEASE, name)
        port = {"master": "7100", "node": "7110", "witness": "7109"}[name[:-1]]
        steps = guide("upgrades.md", "With systemd").replace("master", name[:-1]).replace("7100", port)
        with ThreadPoolExecutor() as threads:
            following = threads.submit(machine.bash, steps)
            wait_for(Path(name, "restarting").exists, "the order to restart")
            servers[name].terminate()
            assert servers[name].wait() == 0
            machine.start_unit()
            Path(name, "restarting").unlink()
            assert following.result() == "ok\n"
    assert "finished" in bash(guide(PAGE, "Check it") + "PATH=dist\n" + guide("upgrades.md", "Finish"))
    assert all(client.get(name) == name.encode() for name in machines)
