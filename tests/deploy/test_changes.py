"""Changes to a release that could stop its masters, or lock its engines out."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from control_plane import MACHINES
from kubelet import Kubelet, write_secret
from lab import bash, run, wait_for
from test_kubernetes import EXEC, cluster_line, follow, get, start_kubernetes, status, value, wait_healthy, write_values

from kvkeep import Client, Status

KEYS = [f"key {number}" for number in range(60)]
READER = {"name": "reader", "image": "engine", "volumeMounts": [{"name": "own", "mountPath": "/own"}]}


def master(number):
    return f"kvkeep-master-{number}.kvkeep-master.kvkeep.svc.cluster.local:7100"


def attempt(code):
    return subprocess.run(["bash", "-ec", f"PATH=$PWD/dist:$PATH\n{EXEC}{code}"], capture_output=True, text=True)


def install(stack, checkout, masters):
    """Gives the kubelet, and a client that has saved the keys."""
    api = start_kubernetes(stack, checkout)
    # Room for five masters.
    for volume in get("pv")["items"]:
        volume["spec"]["local"]["path"] += "2"
        Path(volume["spec"]["local"]["path"]).mkdir()
        second = {"metadata": {"name": volume["metadata"]["name"] + "2"}, "spec": volume["spec"]}
        api.call("/api/v1/persistentvolumes", "POST", second)
    kubelet = stack.enter_context(Kubelet(api))
    follow("Make the secrets")
    write_values("Install")
    run("kubectl", "label", "nodes", MACHINES[0], "kvkeep=storage")
    settings = f"monitoring.enabled=false,master.spread=false,master.replicas={masters}"
    # Each machine is a rack, so two of three masters on one would rightly be a problem for good.
    evenly = [{"topologyKey": "kubernetes.io/hostname", "maxSkew": 1, "whenUnsatisfiable": "DoNotSchedule"}]
    settings += f" --set-json 'master.topologySpreadConstraints={json.dumps(evenly)}'"
    bash(f"helm install kvkeep deploy/chart --values values.yaml --set {settings} --wait")
    wait_healthy(disks=2)
    client = stack.enter_context(Client(cluster_line(), "acme", 60, credentials="credentials"))
    assert client.put_many(KEYS, [value(key) for key in KEYS]) == [Status.SAVED] * 60
    return kubelet, client


def change_masters(verb, numbers):
    for number in numbers:
        run("sh", "exec-console", "kvkeep", "masters", verb, master(number), "--timeout=120s")


def wait_for_pods(kubelet, masters):
    wait_for(lambda: len(kubelet.running("master")) == masters, "the masters' pods")
    run("kubectl", "rollout", "status", "deployment/kvkeep-console")


def grow(kubelet, old, new):
    bash(f"helm upgrade kvkeep deploy/chart --reuse-values --set master.replicas={new}")
    wait_for_pods(kubelet, new)
    change_masters("add", range(old, new))
    run("kubectl", "rollout", "status", "statefulset/kvkeep-master")


def assert_all_hit(client):
    run("kubectl", "rollout", "status", "daemonset/kvkeep-node")
    wait_healthy(disks=2)
    assert all(client.get(key) == value(key) for key in KEYS)


def test_going_from_five_masters_to_three_never_stops_the_cluster(stack, checkout):
    kubelet, client = install(stack, checkout, 3)
    first = set(kubelet.running("master"))
    grow(kubelet, 3, 5)
    for count in 3, 1:
        refused = attempt(f"helm upgrade kvkeep deploy/chart --reuse-values --set master.replicas={count}")
        assert refused.returncode and f"kvkeep masters remove {master(count)}" in refused.stderr

    bash("helm rollback kvkeep")
    wait_for_pods(kubelet, 3)
    assert client.put("later", b"x") is Status.SAVED
    assert len(status()["masters"]) == 3
    assert_all_hit(client)

    follow("Change the number of masters")
    wait_for_pods(kubelet, 3)
    assert_all_hit(client)
    assert len(status()["masters"]) == 3 and set(kubelet.running("master")) == first


def test_three_masters_of_five_go_on_after_a_rollback_without_the_hook(stack, checkout):
    kubelet, client = install(stack, checkout, 3)
    first = set(kubelet.running("master"))
    grow(kubelet, 3, 5)
    bash("helm rollback kvkeep --no-hooks")
    wait_for_pods(kubelet, 3)
    assert client.put("later", b"x") is Status.SAVED
    assert len(status()["masters"]) == 5
    change_masters("remove", [3, 4])
    assert_all_hit(client)
    assert len(status()["masters"]) == 3 and set(kubelet.running("master")) == first


def test_a_rollback_whose_hook_fails_deletes_no_master(stack, checkout):
    def send(number, sent):
        next(pod for pod in five if pod.name == f"kvkeep-master-{number}").process.send_signal(sent)

    def voters():
        return {found["address"] for found in status()["masters"] if found["voter"]}

    kubelet, client = install(stack, checkout, 3)
    grow(kubelet, 3, 5)
    five = set(kubelet.running("master"))
    # In the end only the two masters that the rollback would delete are serving.
    for number in 0, 1:
        send(number, signal.SIGSTOP)
    wait_for(lambda: voters() == {master(2), master(3), master(4)}, "the frozen masters to lose their votes")
    send(2, signal.SIGSTOP)
    assert attempt("helm rollback kvkeep 1").returncode
    assert "is serving" in "".join(log.read_text() for log in checkout.glob("kvkeep-rollback-*.log"))
    assert get("statefulset/kvkeep-master")["spec"]["replicas"] == 5
    assert client.put("later", b"x") is Status.SAVED

    for number in 0, 1, 2:
        send(number, signal.SIGCONT)
    assert_all_hit(client)
    assert set(kubelet.running("master")) == five
    bash("helm rollback kvkeep 1")
    wait_for_pods(kubelet, 3)
    assert_all_hit(client)
    assert client.get("later") == b"x" and len(status()["masters"]) == 3


def test_an_upgrade_to_another_wire_protocol_keeps_a_grown_group(stack, checkout):
    kubelet, client = install(stack, checkout, 1)
    grow(kubelet, 1, 5)
    follow("Upgrade to another wire protocol")
    wait_for_pods(kubelet, 5)
    assert_all_hit(client)


def test_a_rollback_to_one_master_removes_the_others_first(stack, checkout):
    kubelet, client = install(stack, checkout, 1)
    grow(kubelet, 1, 3)
    run("sh", "exec-console", "kvkeep", "handover", "--to", master(2), "--timeout=120s")
    bash("helm rollback kvkeep")
    wait_for_pods(kubelet, 1)
    assert client.put("later", b"x") is Status.SAVED
    assert_all_hit(client)
    assert len(status()["masters"]) == 1


def test_a_release_with_no_primary_can_be_rolled_back(stack, checkout):
    kubelet, client = install(stack, checkout, 1)
    grow(kubelet, 1, 3)
    # This one deletes two voters. The next goes back to three masters, and has only the one that is left to ask.
    bash("helm rollback kvkeep --no-hooks")
    wait_for_pods(kubelet, 1)
    bash("helm rollback kvkeep")
    wait_for_pods(kubelet, 3)
    assert_all_hit(client)


def test_raising_the_count_again_undoes_a_rollback_to_one_master(stack, checkout):
    kubelet, client = install(stack, checkout, 1)
    grow(kubelet, 1, 3)
    bash("helm rollback kvkeep --no-hooks")
    wait_for_pods(kubelet, 1)
    bash("helm upgrade kvkeep deploy/chart --reuse-values --set master.replicas=3")
    wait_for_pods(kubelet, 3)
    assert_all_hit(client)


@pytest.fixture
def api(stack, checkout):
    """The release's secrets, and a namespace for engines. No pod runs."""
    api = start_kubernetes(stack, checkout)
    follow("Make the secrets")
    run("kubectl", "create", "namespace", "engines")
    wait_for(lambda: get("serviceaccounts")["items"], "the account that pods run as")
    return api


def test_update_secrets_delivers_each_file_or_says_that_it_has_not(api):
    def create(name, file):
        run("kubectl", "--namespace=engines", "create", "secret", "generic", name, f"--from-file=credentials/{file}")

    def is_current(name, file):
        write_secret(api, "engines", {"secretName": name, "defaultMode": 0o600}, Path(name), 0)
        return Path(name, file).read_text() == Path("credentials", file).read_text()

    for tenant in "team_a", "outside":
        run("dist/kvkeep", "credentials", "tenant", tenant)
    create("kvkeep-tenant-team-a", "tenant-team_a.pem")
    create("kvkeep-other-master", "master.pem")
    run("dist/kvkeep", "credentials", "rotate", "trust")

    mistyped = attempt("deploy/update-secrets kvkeep credentials kvkeep engine")
    assert mistyped.returncode and "the namespace engine has no secret" in mistyped.stderr

    updated = attempt("deploy/update-secrets kvkeep credentials kvkeep engines")
    assert updated.returncode == 0 and "holds tenant-outside.pem." in updated.stderr, updated.stderr
    assert "Every running pod has" not in updated.stdout
    assert is_current("kvkeep-tenant-team-a", "tenant-team_a.pem")
    assert not is_current("kvkeep-other-master", "master.pem"), "that is another release's"

    create("oddly-named", "tenant-outside.pem")
    misnamed = attempt("deploy/update-secrets kvkeep credentials kvkeep engines")
    assert misnamed.returncode and "oddly-named" in misnamed.stderr

    Path("credentials/node.pem").unlink()
    lacking = attempt("deploy/update-secrets kvkeep credentials")
    assert lacking.returncode and "node.pem" in lacking.stderr


def test_a_whole_rotation_locks_no_engine_out(stack, checkout):
    """The engine is in another namespace, and its tenant's name is not one that a secret can have."""
    kubelet, _ = install(stack, checkout, 1)
    secret = "kvkeep-tenant-team-a"
    run("dist/kvkeep", "credentials", "tenant", "team_a")
    run("kubectl", "create", "namespace", "engines")
    bash(f"kubectl --namespace=engines create secret generic {secret} --from-file=credentials/tenant-team_a.pem")

    def put(key):
        write_secret(kubelet.api, "engines", {"secretName": secret, "defaultMode": 0o600}, Path("engine"), 0)
        with Client(cluster_line(), "team_a", 60, credentials="engine") as engine:
            return engine.put(key, b"x")

    assert put("before") is Status.SAVED
    for step in "trust", "switch", "retire":
        done = attempt(f"kvkeep credentials rotate {step}; deploy/update-secrets kvkeep credentials kvkeep engines")
        assert done.returncode == 0, done.stderr
        assert put(step) is Status.SAVED


def add_running_pod(api, name, volume, containers, **status):
    pod = {"metadata": {"name": name}, "spec": {**containers, "volumes": [{"name": "own", **volume}]}}
    run("kubectl", "create", "--filename=-", input=json.dumps({"apiVersion": "v1", "kind": "Pod", **pod}))
    api.call(f"/api/v1/namespaces/kvkeep/pods/{name}/status", "PATCH", {"status": {"phase": "Running"} | status})


def test_update_secrets_fails_in_the_end_if_a_pod_never_gets_its_file(api):
    volume = {"projected": {"sources": [{"secret": {"name": "kvkeep-tenant-acme"}}]}}
    add_running_pod(api, "stale", volume, {"containers": [READER]})
    shutil.copy("credentials/tenant-acme.pem", "old.pem")
    Path("exec-stale").write_text("echo >>asked; kvkeep credentials fingerprint old.pem")
    # Each of the script's pauses counts as a minute.
    hurry = "sleep() { SECONDS=$((SECONDS + 60)); }; export -f sleep"
    updated = attempt(f"{hurry}; kvkeep credentials renew; deploy/update-secrets kvkeep credentials")
    assert updated.returncode == 1 and "stale has not got the new tenant-acme.pem" in updated.stderr, updated.stderr
    assert "Every running pod" not in updated.stdout and len(Path("asked").read_text().splitlines()) > 5


def test_update_secrets_waits_for_each_container_however_it_mounts_the_file(api):
    secret, file = "kvkeep-tenant-acme", "tenant-acme.pem"
    plain, other = {"secret": {"secretName": secret}}, {"name": "other", "image": "engine"}
    renamed = {"secret": {"secretName": secret, "items": [{"key": file, "path": "renamed.pem"}]}}
    sidecar = {"containers": [other], "initContainers": [READER | {"restartPolicy": "Always"}]}
    pending = {
        name: {"phase": "Pending", "initContainerStatuses": [{"name": "reader", "state": {state: {}}}]}
        for name, state in [("early", "running"), ("pulling", "waiting")]
    } | {"unplaced": {"phase": "Pending"}}
    pending["failed"] = pending["early"] | {"phase": "Failed"}
    for name, state in [("partly", "running"), ("last", "waiting")]:
        statuses = [{"name": "reader", "state": {state: {}}}, {"name": "other", "state": {"running": {}}}]
        pending[name] = {
            "phase": "Pending",
            "containerStatuses": [*statuses, {"name": "logs", "state": {"waiting": {}}}],
        }
    three = {"containers": [READER, other, other | {"name": "logs"}]}
    for name, volume, containers in [
        ("plain", plain, {"containers": [READER]}),
        ("renamed", renamed, {"containers": [READER]}),
        ("projected", {"projected": {"sources": [{"secret": {"name": secret}}]}}, {"containers": [READER]}),
        ("sidecar", plain, sidecar),
        ("early", plain, sidecar),
        ("pulling", plain, sidecar),
        ("failed", plain, sidecar),
        ("partly", plain, three),
        ("last", plain, three),
        ("unplaced", plain, {"containers": [READER]}),
        ("finished", plain, {"containers": [other], "initContainers": [READER]}),
    ]:
        add_running_pod(api, name, volume, containers, **pending.get(name, {}))
        # It has the new file only when it is asked for the second time.
        Path(f"exec-{name}").write_text(
            f'echo "{name} $4" >>asked; [ -e seen-{name} ] && kvkeep credentials fingerprint credentials/{file}\n'
            f"touch seen-{name}"
        )
    updated = attempt("kvkeep credentials renew; deploy/update-secrets kvkeep credentials")
    assert updated.returncode == 0, updated.stderr
    asked = ["plain", "projected", "sidecar", "early", "partly"]
    paths = ["renamed /own/renamed.pem", *(f"{pod} /own/{file}" for pod in asked)]
    assert sorted(Path("asked").read_text().splitlines()) == sorted(paths * 2)


def test_a_rollback_to_the_install_makes_no_second_cluster(stack, checkout):
    def cluster():
        asked = attempt(f"kvkeep status --json --credentials=credentials --timeout=3s --masters={master(0)}")
        return json.loads(asked.stdout or "{}").get("cluster", "unknown")

    def signal_disks(sent):
        for pod in kubelet.running("node") + kubelet.running("witness"):
            pod.process.send_signal(sent)

    def restart_masters(change):
        processes = [pod.process for pod in kubelet.running("master")]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for folder in folders:
            change(folder, folder.with_name("away"))
        for process in processes:
            process.kill()

    def put_back(folder, away):
        shutil.rmtree(folder)
        away.rename(folder)

    kubelet, client = install(stack, checkout, 3)
    first, folders = cluster(), list(checkout.glob("machine?/ssd*/master"))
    assert len(folders) == 3
    for _ in range(2):
        bash("helm upgrade kvkeep deploy/chart --reuse-values --set console.podLabels.team=cache --wait")

    signal_disks(signal.SIGSTOP)
    restart_masters(Path.rename)
    wait_for(lambda: cluster() is None, "the masters to start on empty folders")
    bash("helm rollback kvkeep 1")
    refusal = f"names cluster {first}, which these masters don't have"
    wait_for(lambda: any(refusal in log.read_text() for log in checkout.glob("kvkeep-init-*.log")), "the Job to refuse")
    assert cluster() is None

    restart_masters(put_back)
    signal_disks(signal.SIGCONT)
    assert_all_hit(client)
    assert cluster() == first and cluster_line().startswith(first)


def test_a_lost_cluster_is_replaced_with_no_restart_of_a_node(stack, checkout):
    kubelet, old_client = install(stack, checkout, 3)
    old, nodes = cluster_line(), [pod.process for pod in kubelet.running("node")]
    run("sh", "exec-console", "kvkeep", "quota", "acme", "20MB")
    follow("Back up the quotas")
    processes = [pod.process for pod in kubelet.running("master")]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    for folder in checkout.glob("machine?/ssd*/master"):
        shutil.rmtree(folder)
    for process in processes:
        process.kill()

    follow("Replace a lost cluster")
    assert [tenant["quota"] for tenant in wait_healthy(disks=2)["tenants"]] == [20_000_000]
    assert cluster_line() != old and [pod.process for pod in kubelet.running("node")] == nodes
    with Client(cluster_line(), "acme", 60, credentials="credentials") as client:
        assert client.get_into(KEYS[0], bytearray(20_000)).status is Status.MISS
        assert client.put(KEYS[0], b"new") is Status.SAVED and client.get(KEYS[0]) == b"new"
    assert old_client.get_into(KEYS[0], bytearray(20_000), timeout=2).status is Status.UNAVAILABLE
