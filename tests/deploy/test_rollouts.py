"""A rollout takes no step while a pod of its set is down."""

import signal

from control_plane import MACHINES
from lab import bash, run, wait_for
from test_changes import assert_all_hit, attempt, install
from test_kubernetes import get

from kvkeep import Status


def test_a_rollout_waits_while_a_master_is_down(stack, checkout):
    def masters():
        return get("statefulset/kvkeep-master")["status"]

    def was_refused():
        return any("is not ready, so the rollout waits" in event["message"] for event in get("events")["items"])

    def has_rolled():
        # After many refusals the controller may rest for 17 minutes. Any change to the set wakes it.
        bash("kubectl annotate --overwrite statefulset/kvkeep-master woken=$RANDOM")
        return not first & set(kubelet.running("master"))

    kubelet, client = install(stack, checkout, 3)
    first = set(kubelet.running("master"))
    (frozen,) = (pod for pod in first if pod.name == "kvkeep-master-0")
    frozen.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: [pod for pod in first if not pod.ready] == [frozen], "the other two to be ready alone")
    wait_for(lambda: masters().get("readyReplicas") == 2, "the set to miss it")
    assert client.put("before", b"x") is Status.SAVED

    run("kubectl", "rollout", "restart", "statefulset/kvkeep-master")
    wait_for(lambda: was_refused() or any(pod.stopping for pod in first), "the rollout's first step")
    assert [pod.name for pod in first if pod.stopping] == []
    assert client.put("meanwhile", b"x") is Status.SAVED

    frozen.process.send_signal(signal.SIGCONT)
    wait_for(has_rolled, "every master to be replaced")
    run("kubectl", "rollout", "status", "statefulset/kvkeep-master")
    assert_all_hit(client)
    assert sorted(pod.spec["nodeName"] for pod in kubelet.running("master")) == MACHINES


def test_the_guard_can_be_turned_off_and_on_again(stack, checkout):
    def may_stop_one():
        controller = "--as=system:kube-controller-manager --as-group=system:masters"
        return attempt(f"kubectl delete pod kvkeep-master-2 --dry-run=server {controller}").returncode == 0

    kubelet, _ = install(stack, checkout, 3)
    (frozen,) = (pod for pod in kubelet.running("master") if pod.name == "kvkeep-master-0")
    frozen.process.send_signal(signal.SIGSTOP)
    for is_on in True, False, True:
        bash(f"helm upgrade kvkeep deploy/chart --reuse-values --set guardRollouts={str(is_on).lower()}")
        wait_for(lambda is_on=is_on: may_stop_one() != is_on, "the guard to follow its setting")
    frozen.process.send_signal(signal.SIGCONT)
    wait_for(may_stop_one, "the guard to see the master's return")
