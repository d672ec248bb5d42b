"""Installs that go wrong, and those that another tool manages."""

import re

from kubelet import Kubelet
from lab import LAST_COMMIT, ROOT, bash, run, wait_for
from test_changes import KEYS, attempt
from test_kubernetes import cluster_line, follow, get, start_kubernetes, value, wait_healthy, write_values

from kvkeep import Client, Status

SETTINGS = "--values values.yaml"


def prepare(stack, checkout):
    api = start_kubernetes(stack, checkout)
    kubelet = stack.enter_context(Kubelet(api))
    api.add_prometheus_kinds()
    follow("Make the secrets")
    write_values("Install", min_ready_seconds=0)
    run("kubectl", "label", "nodes", "--all", "kvkeep=storage")
    return kubelet


def save(stack, line):
    client = stack.enter_context(Client(line, "acme", 60, credentials="credentials"))
    assert client.put_many(KEYS, [value(key) for key in KEYS]) == [Status.SAVED] * len(KEYS)
    return client


def test_an_upgrade_mends_a_first_install_with_a_wrong_image(stack, checkout):
    kubelet = prepare(stack, checkout)
    failed = attempt(f"helm install kvkeep deploy/chart {SETTINGS} --set image.repository=typo --wait --timeout=5s")
    assert failed.returncode and not kubelet.started
    wait_for(lambda: len(get("pods")["items"]) >= 8, "the pods that can't start")
    follow("Mend a failed install")
    wait_healthy(disks=6)
    save(stack, cluster_line())


def test_each_sync_of_argo_cd_upgrades_the_same_cluster(stack, checkout):
    def sync(chart, flags=""):
        """Argo CD renders each time as for an install, with no `lookup`. It applies that, and prunes the rest."""
        manifests = bash(f"helm template kvkeep {chart} --namespace kvkeep --no-hooks {SETTINGS} {flags}")
        applied = run("kubectl", "apply", "--filename=-", "--output=name", input=manifests).split()
        for job in set(run("kubectl", "get", "jobs", "--output=name").split()) - set(applied):
            run("kubectl", "delete", job)
        for name in filter(re.compile("statefulset|daemonset|deployment").match, applied):
            run("kubectl", "rollout", "status", name)
        run("kubectl", "wait", "jobs", "--all", "--for=condition=Complete", "--timeout=4m")
        return wait_healthy(disks=6)

    prepare(stack, checkout)
    bash(f"mkdir last; git -C {ROOT} archive {LAST_COMMIT} deploy/chart | tar -x -C last")
    line = "{}@{}".format(sync("last/deploy/chart")["cluster"], get("configmap/kvkeep-master")["data"]["masters"])
    client = save(stack, line)
    for tag in "first", "second":
        assert "0.5.0" not in {it["version"] for it in sync("deploy/chart", f"--set image.tag={tag}")["masters"]}
        assert cluster_line() == line and all(client.get(key) == value(key) for key in KEYS)
