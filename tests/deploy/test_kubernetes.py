"""docs/kubernetes.md, followed step by step."""

import contextlib
import dataclasses
import itertools
import json
import random
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import yaml
from control_plane import MACHINES, ControlPlane
from kubelet import Kubelet, write_secret
from lab import LAST_COMMIT, ROOT, bash, guide, run, wait_for

from kvkeep import Client, CredentialError, Status
from kvkeep.adapter.settings import Settings

PAGE = "kubernetes.md"
#: There is no kubelet for `kubectl exec` to reach.
EXEC = """
kubectl() {
    [[ $1 == exec ]] || { command kubectl "$@"; return; }
    local pod=${2#deploy/kvkeep-}
    until [[ $1 == -- ]]; do shift; done
    sh "exec-$pod" "${@:2}"
}
export -f kubectl
"""
MIN_READY_SECONDS = 4


def shrink(text):
    return text.replace("3.5TB", "48MB").replace("3.8TB", "64MB")


def follow(heading):
    return bash(EXEC + shrink(guide(PAGE, heading)))


def status():
    return json.loads(run("sh", "exec-console", "kvkeep", "status", "--json", "--timeout=60s"))


def wait_healthy(disks):
    def healthy():
        found = status()
        return found if not found["problems"] and len(found["namespaces"]) == disks else None

    return wait_for(healthy, "a healthy cluster", seen=status)


def get(kind):
    return json.loads(run("kubectl", "get", kind, "--output=json"))


def cluster_line():
    """What an engine outside Kubernetes is given, once `init` has finished."""

    def finished():
        line = get("configmap/kvkeep-cluster").get("data", {}).get("cluster", "")
        return None if line.startswith("pending") else line.strip()

    return wait_for(finished, "the cluster file")


def start_kubernetes(stack, checkout):
    api = ControlPlane(stack)
    for machine in MACHINES:
        for folder in "mnt/nvme0/kvkeep", "mnt/nvme1/kvkeep", "ssd":
            Path(machine, folder).mkdir(parents=True)
    api.add_volumes("ssd", {machine: checkout / machine / "ssd" for machine in MACHINES}, default=True)
    return api


def write_values(heading, min_ready_seconds=MIN_READY_SECONDS):
    # /etc/hosts has no cache to wait for, so this need only be longer than a restart.
    master = f"master: {{minReadySeconds: {min_ready_seconds}}}\n"
    Path("values.yaml").write_text(shrink(guide(PAGE, heading, "yaml")) + master)


def vllm_settings(api):
    """The adapter's settings in the example's pod, with folders here in place of its volumes."""
    spec = get("deployment/kvkeep-vllm")["spec"]["template"]["spec"]
    (container,) = spec["containers"]
    (config,) = (word.partition("=")[2] for word in container["args"] if word.startswith("--kv-transfer-config="))
    settings = Settings.parse(json.loads(config)["kv_connector_extra_config"])
    volumes = {volume["name"]: volume for volume in spec["volumes"]}
    mounted = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
    write_secret(api, "kvkeep", mounted[settings.credentials]["secret"], Path("engine"), 0)
    assert "hostPath" in mounted[settings.local_cache]
    (file,) = map(Path, settings.masters)
    source = mounted[str(file.parent)]["configMap"]
    assert (source["name"], source["items"]) == ("kvkeep-cluster", [{"key": "cluster", "path": file.name}])
    Path("cluster").write_text(cluster_line())
    here = {"masters": [str(Path("cluster").absolute())], "credentials": "engine", "local_cache": "near"}
    return dataclasses.replace(settings, **here, local_cache_size="64MiB", timeout=60)


def value(key):
    return random.Random(key).randbytes(20_000)


@contextlib.contextmanager
def load(client, saved):
    """Saves and reads without a pause. No read of a saved object may miss, or bring other bytes."""
    stop = threading.Event()

    def work():
        for turn in itertools.count():
            if stop.wait(0.02):
                return
            key = f"{id(stop)} {turn}"
            if len(saved) < 2000 and client.put(key, value(key), timeout=2) is Status.SAVED:
                saved.append(key)
            key, buffer = random.choice(saved), bytearray(20_000)
            got = client.get_into(key, buffer, timeout=2).status
            assert got is Status.UNAVAILABLE or (got is Status.HIT and buffer == value(key))

    with ThreadPoolExecutor() as threads:
        worker = threads.submit(work)
        try:
            yield
        finally:
            stop.set()
        worker.result()


def scrape(api, kubelet):
    """Every pod's metrics, fetched as the PodMonitors say."""
    pages = []
    for monitor in get("podmonitors")["items"]:
        (endpoint,) = monitor["spec"]["podMetricsEndpoints"]
        tls = endpoint["tlsConfig"]
        write_secret(api, "kvkeep", {"secretName": tls["keySecret"]["name"], "defaultMode": 0o600}, Path("scraper"), 0)
        files = {"--cacert": tls["ca"]["secret"], "--cert": tls["cert"]["secret"], "--key": tls["keySecret"]}
        # The Prometheus Operator drops a PodMonitor unless the first block of its `ca` is a certificate.
        authorities = Path("scraper", files["--cacert"]["key"]).read_text()
        run("openssl", "x509", "-noout", input=re.search(r"-----BEGIN.*?-----END [A-Z ]+-----", authorities, re.S)[0])
        flags = [word for flag, file in files.items() for word in (flag, f"scraper/{file['key']}")]
        for pod in list(kubelet.pods.values()):
            if monitor["spec"]["selector"]["matchLabels"].items() <= pod.labels.items():
                (port,) = (port["containerPort"] for port in pod.container["ports"] if port["name"] == endpoint["port"])
                url = f"{endpoint['scheme']}://{tls['serverName']}/metrics"
                pages.append(run("curl", "-fsS", *flags, "--connect-to", f"::{pod.address}:{port}", url))
    return pages


def test_from_a_checkout_through_restarts_at_new_addresses(stack, checkout):
    api = start_kubernetes(stack, checkout)
    kubelet = stack.enter_context(Kubelet(api))
    api.add_prometheus_kinds()
    follow("Make the secrets")
    write_values("Install")
    assert "primary" in follow("Install")
    before = wait_healthy(disks=6)
    assert sorted(disk["host"] for disk in before["namespaces"]) == sorted(MACHINES * 2)
    assert len({pod.spec["nodeName"] for pod in kubelet.running("master")}) == 3
    wait_for(lambda: get("pdb/kvkeep-master")["status"]["disruptionsAllowed"] == 1, "the disruption budget")
    (console,) = kubelet.running("console")
    assert "<title>kvkeep" in run(
        *console.enter[:2], "curl", "-fsS", "--retry-connrefused", "--retry", "9", "127.0.0.1:7180"
    )

    follow("Attach the engine")
    settings, saved = vllm_settings(api), [f"first {number}" for number in range(60)]
    with settings.connect() as engine:
        assert engine.put_many(saved, [value(key) for key in saved]) == [Status.SAVED] * 60
    # The local cache would answer in place of the nodes.
    client = stack.enter_context(dataclasses.replace(settings, local_cache=None).connect())

    # A master reuses for 100 ms the status that it built for a probe, so a scrape can predate the puts.
    series = 'kvkeep_tenant_used_bytes{tenant="acme"}'
    pages = wait_for(lambda: series in "".join(found := scrape(api, kubelet)) and found, "the tenant's series")
    assert len(pages) == 6
    for page in pages:
        run("promtool", "check", "metrics", input=page)
    Path("rules.yml").write_text(yaml.dump(get("prometheusrule/kvkeep-alerts")["spec"]))
    run("promtool", "check", "rules", "rules.yml")
    assert json.loads(get("configmap/kvkeep-dashboard")["data"]["kvkeep.json"])["panels"]

    old = kubelet.running("master") + kubelet.running("node")
    with load(client, saved):
        follow("Restart, upgrade and grow")
        follow("Renew the credentials")
        after = wait_healthy(disks=6)
    # The set's own minReadySeconds is no part of this, since it does nothing before Kubernetes 1.34.
    assert not get("statefulset/kvkeep-master")["spec"].get("minReadySeconds")
    first, second, third = sorted(pod.began for pod in kubelet.running("master"))
    assert min(second - first, third - second) >= MIN_READY_SECONDS
    assert not set(old) & set(kubelet.pods.values()) and after["epoch"] > before["epoch"]
    assert {disk["id"] for disk in after["namespaces"]} == {disk["id"] for disk in before["namespaces"]}
    # Each machine is a zone.
    assert all(disk["rack"] == disk["host"] for disk in after["namespaces"])
    assert sorted(master["rack"] for master in after["masters"]) == MACHINES
    assert all(disk["capacity"] > 60e6 for disk in after["namespaces"])
    assert len(saved) > 60 and all(client.get(key) == value(key) for key in saved)

    # A machine comes back with its ephemeral drives emptied.
    victim = kubelet.running("node")[0]
    for disk in Path(victim.spec["nodeName"]).glob("mnt/*/kvkeep/kv.disk"):
        disk.unlink()
    run("kubectl", "delete", "pod", victim.name)
    lost = {disk["id"] for disk in after["namespaces"] if disk["host"] == victim.spec["nodeName"]}
    assert len(lost) == 2
    # No path proves that a disk is gone, so the old ones are kept, and are no problem.
    assert {disk["id"] for disk in wait_healthy(disks=8)["namespaces"] if disk["departed"]} == lost
    assert [pod.name for pod in kubelet.started if pod.exits and pod is not console] == []


def test_an_upgrade_under_load_is_rolled_back_and_then_finished(stack, checkout):
    api = start_kubernetes(stack, checkout)
    kubelet = stack.enter_context(Kubelet(api))
    api.add_prometheus_kinds()
    follow("Make the secrets")
    write_values("Install", min_ready_seconds=0)
    follow("Install")
    wait_healthy(disks=6)
    masters, saved = cluster_line(), ["first"]
    client = stack.enter_context(Client(masters, tenant="acme", credentials="credentials", timeout=60))
    assert client.put("first", value("first")) is Status.SAVED

    chart = shutil.copytree("deploy/chart", Path("next/deploy/chart")) / "Chart.yaml"
    chart.write_text(re.sub("appVersion: .*", "appVersion: next", chart.read_text()))
    *roll, finish = guide("upgrades.md", "On Kubernetes").replace(" deploy/chart", " next/deploy/chart").splitlines()
    with load(client, saved):
        assert "Every server supports" in bash(EXEC + "\n".join(roll))
        assert "+next" not in bash(EXEC + "\n".join(["helm rollback kvkeep", *roll[1:]]))
        assert "finished" in bash(EXEC + "\n".join([*roll, finish])).splitlines()[-1]
    assert len(saved) > 60 and all(client.get(key) == value(key) for key in saved)
    assert [pod.name for pod in kubelet.started if pod.exits and "console" not in pod.name] == []


def test_an_install_of_the_last_release_is_upgraded_and_rolled_back_with_no_new_step(stack, checkout):
    api = start_kubernetes(stack, checkout)
    stack.enter_context(Kubelet(api))
    api.add_prometheus_kinds()
    follow("Make the secrets")
    write_values("Install", min_ready_seconds=0)
    bash(f"mkdir last; git -C {ROOT} archive {LAST_COMMIT} deploy/chart | tar -x -C last")
    bash(EXEC + guide(PAGE, "Install").replace(" deploy/chart", " last/deploy/chart"))
    line = "{}@{}".format(wait_healthy(disks=6)["cluster"], get("configmap/kvkeep-master")["data"]["masters"])
    client, saved = stack.enter_context(Client(line, tenant="acme", credentials="credentials", timeout=60)), ["first"]
    assert client.put("first", value("first")) is Status.SAVED

    *roll, finish = guide("upgrades.md", "On Kubernetes").splitlines()
    with load(client, saved):
        assert "Every server supports" in bash(EXEC + "\n".join(roll))
        assert cluster_line() == line
        bash(EXEC + "\n".join(["helm rollback kvkeep", *roll[1:]]))
        assert {master["version"] for master in wait_healthy(disks=6)["masters"]} == {"0.5.0"}
        assert "finished" in bash(EXEC + "\n".join([*roll, finish])).splitlines()[-1]
    assert cluster_line() == line and len(saved) > 60 and all(client.get(key) == value(key) for key in saved)


def test_a_rotation_waits_for_secrets_that_arrive_late(stack, checkout):
    api = start_kubernetes(stack, checkout)
    kubelet = stack.enter_context(Kubelet(api))
    api.add_prometheus_kinds()
    follow("Make the secrets")
    write_values("Install")
    Path("placement.yaml").write_text(guide(PAGE, "Placement, labels and digests", "yaml"))
    run("kubectl", "label", "nodes", *MACHINES, "kvkeep=storage")
    run("kubectl", "label", "nodes", "machine2", "node.kubernetes.io/instance-type=small")
    bash("helm install kvkeep deploy/chart -f values.yaml -f placement.yaml --wait")
    wait_healthy(disks=4)
    assert sorted(pod.spec["nodeName"] for pod in kubelet.running("node")) == ["machine1", "machine3"]
    revoked = shutil.copy("credentials/tenant-acme.pem", "revoked.pem")
    masters = cluster_line()

    def is_served(credentials, key):
        """A new client, since only a new connection shows whom each end trusts now."""
        with Client(masters, "acme", 60, credentials=credentials) as client:
            return client.put(key, value(key), copies=2) is Status.SAVED and client.get(key) == value(key)

    with ThreadPoolExecutor() as threads:
        rotation = threads.submit(follow, "Rotate the authority")
        for turn in itertools.takewhile(lambda _: not rotation.done(), itertools.count()):
            write_secret(api, "kvkeep", {"secretName": "kvkeep-tenant-acme", "defaultMode": 0o600}, Path("engine"), 0)
            assert is_served("engine", str(turn))
            # Whoever has the newest file must be accepted by every server.
            assert len(scrape(api, kubelet)) == 5
    assert rotation.result().count("Every running pod has its new file") == 3
    with pytest.raises(CredentialError):
        is_served(revoked, "last")


def test_raw_devices_in_a_restricted_namespace(stack, checkout):
    api = start_kubernetes(stack, checkout)
    devices = {}
    for machine in MACHINES[:2]:
        run("truncate", "--size=64MiB", f"{machine}/device")
        devices[machine] = run("losetup", "--find", "--show", f"{machine}/device").strip()
        stack.callback(run, "losetup", "--detach", devices[machine])
    api.add_volumes("local-nvme", devices, mode="Block")
    kubelet = stack.enter_context(Kubelet(api))
    follow("Make the secrets")
    run("kubectl", "label", "namespace", "kvkeep", "pod-security.kubernetes.io/enforce=restricted")
    write_values("Persistent volumes and raw devices")
    Path(MACHINES[2], "small").mkdir()
    api.add_volumes("small", {MACHINES[2]: checkout / MACHINES[2] / "small"})
    bash("helm install kvkeep deploy/chart --values values.yaml --set witness.storageClass=small --wait")
    assert [disk["state"] for disk in status()["witnesses"]] == ["open"]
    assert [disk["capacity"] >> 20 for disk in wait_healthy(disks=2)["namespaces"]] == [62, 62]
    assert all("--host=" + pod.spec["nodeName"] in pod.command for pod in kubelet.running("node"))


def render(values, *flags):
    least = "image.repository=example,node.hostPaths={/a,/b},node.diskSize=1TB,"
    command = ["helm", "template", "kvkeep", "deploy/chart", "--set", least + values, *flags]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("values", "witnesses"),
    [
        ("witness.replicas=auto", []),
        ("witness.replicas=1", [1]),
        ("node.enabled=false", [3]),
        ("node.hostPaths=null,node.volumes.storageClass=a,node.volumes.replicas=1", [2]),
        ("node.hostPaths=null,node.volumes.storageClass=a,node.volumes.replicas=2", [1]),
        ("node.hostPaths=null,node.volumes.storageClass=a,node.volumes.replicas=3", []),
    ],
)
def test_witnesses_make_up_for_too_few_nodes(checkout, values, witnesses):
    rendered = render(values)
    assert rendered.returncode == 0, rendered.stderr
    sets = [item for item in yaml.safe_load_all(rendered.stdout) if item and item["kind"] == "StatefulSet"]
    assert [item["spec"]["replicas"] for item in sets if item["metadata"]["name"] == "kvkeep-witness"] == witnesses


def test_placement_labels_and_digests_reach_every_object(checkout):
    Path("placement.yaml").write_text(guide(PAGE, "Placement, labels and digests", "yaml"))
    rule = "master.affinity.podAntiAffinity.requiredDuringSchedulingIgnoredDuringExecution[0].topologyKey=rack,"
    labels = r"node.podLabels.tier=disk,node.podLabels.app\.kubernetes\.io/component=other,"
    rendered = render(rule + labels + "monitoring.enabled=true,vllm.enabled=true,vllm.image=v", "-f", "placement.yaml")
    objects, pods = list(filter(None, yaml.safe_load_all(rendered.stdout))), {}
    for item in objects:
        if pod := item.get("spec", {}).get("template"):
            pods[pod["metadata"]["labels"]["app.kubernetes.io/component"]] = pod
    assert sorted(pods) == ["console", "init", "master", "node", "rollback", "vllm"], rendered.stderr
    for metadata in (item["metadata"] for item in [*objects, *pods.values()]):
        assert metadata["labels"]["team"] == metadata["annotations"]["example.com/owner"] == "inference"
    assert all("@sha256:000" in pods[name]["spec"]["containers"][0]["image"] for name in ("console", "master", "node"))
    assert [name for name, pod in pods.items() if "tier" in pod["metadata"]["labels"]] == ["node"]
    assert [name for name, pod in pods.items() if len(pod["metadata"]["annotations"]) == 2] == ["master"]

    master = pods["master"]["spec"]
    yours, ours = master["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
    assert (yours["topologyKey"], ours["topologyKey"]) == ("rack", "kubernetes.io/hostname")
    assert [spread["labelSelector"] for spread in master["topologySpreadConstraints"]] == [ours["labelSelector"]]


def test_memory_settings_fit_the_limits(checkout):
    text = render("master.memory=2.5Gi,node.memory=4096Mi,node.settings.bandwidth=5000000000").stdout
    # A master reads its container's limit. Given as a flag, a lower number would evict at an upgrade.
    assert "limits: {memory: 2.5Gi}" in text and "--max-records" not in text
    assert "--ram-cache=768MiB" in text and "--bandwidth=5000000000" in text


@pytest.mark.parametrize(
    ("values", "named"),
    [
        ("image.repository=", "image.repository"),
        ("node.diskSize=", "node.diskSize"),
        ("node.volumes.storageClass=local", "one of node.hostPaths"),
        ("node.memory=3Gi", "over 3Gi for 2 disks"),
        ("master.memory=512Mi", "over 1Gi"),
        ("master.memory=16GB", "memory"),
        ("master.replicas=2", "replicas"),
        ("image.digest=latest", "digest"),
        ("succeeds=prod", "succeeds"),
        ("image.tag=20270107", "tag"),
        ("labels.shard=7", "shard"),
        ("node.disksize=1TB", "disksize"),
    ],
)
def test_a_mistake_in_the_values_is_named(checkout, values, named):
    rendered = render(values)
    assert rendered.returncode != 0 and named in rendered.stderr
