"""The chart with several groups, as docs/running-groups.md describes it."""

import json
import subprocess
from pathlib import Path

import pytest
import yaml
from control_plane import MACHINES
from kubelet import Kubelet
from lab import bash, guide, run, wait_for
from test_kubernetes import follow, get, load, render, shrink, start_kubernetes, status, value

from kvkeep import Client, Status


def states_of_groups():
    """`status` fails while its file still lists a group that has been removed."""
    shown = subprocess.run(["sh", "exec-console", "kvkeep", "status", "--json"], capture_output=True, text=True)
    return tuple(group["state"] for group in json.loads(shown.stdout or "{}").get("groups", []))


def test_groups_are_installed_added_and_retired_under_load(stack, checkout):
    kubelet = stack.enter_context(Kubelet(start_kubernetes(stack, checkout)))
    follow("Make the secrets")
    for group, machine in enumerate(MACHINES):
        run("kubectl", "label", "nodes", machine, f"kvkeep-group={group}")
    values = yaml.safe_load(shrink(guide("running-groups.md", "On Kubernetes", "yaml")))
    values["master"] = {"replicas": 1, "minReadySeconds": 0}

    def apply(*states):
        Path("values.yaml").write_text(yaml.dump(values))
        bash("helm upgrade --install kvkeep deploy/chart --values values.yaml --wait --wait-for-jobs")
        Path("next").write_text(get("configmap/kvkeep-cluster")["data"]["cluster"])
        Path("next").replace("cluster")
        wait_for(lambda: states_of_groups() == states, "the console's copy of the file", seen=states_of_groups)

    apply("serving", "serving")
    run("sh", "exec-console", "kvkeep", "quota", "acme", "90MB", "--timeout=60s")
    client = stack.enter_context(
        Client(str(checkout / "cluster"), tenant="acme", credentials="credentials", timeout=60)
    )
    saved, servers = ["first"], [pod for pod in kubelet.pods.values() if "init" not in pod.name]
    assert client.in_group(1).put("first", value("first")) is Status.SAVED
    with load(client.in_group(1), saved):
        values["moreGroups"].append({"node": {"nodeSelector": {"kvkeep-group": "2"}}})
        apply("serving", "serving", "serving")
        wait_for(lambda: client.in_group(2).put("third", value("third"), timeout=1) is Status.SAVED, "the new group")
    assert all(client.in_group(1).get(key) == value(key) for key in saved)
    found = status()
    assert {(disk["group"], disk["host"]) for disk in found["namespaces"]} == set(enumerate(MACHINES))
    assert [tenant["quota"] for tenant in found["tenants"]] == [90_000_000]
    assert set(servers) <= set(kubelet.pods.values())

    values["moreGroups"][0]["state"] = "removed"
    apply("serving", "retired", "serving")
    assert client.in_group(2).get("third") == value("third")
    shorter = ["helm", "upgrade", "kvkeep", "deploy/chart", "--values", "values.yaml", "--set", "moreGroups=null"]
    assert "must keep its entry" in subprocess.run(shorter, capture_output=True, text=True).stderr


def test_no_selector_takes_in_another_groups_pods(checkout):
    rendered = render("witness.replicas=1,monitoring.enabled=true,moreGroups[0].node.hostPaths={/c}")
    objects = list(filter(None, yaml.safe_load_all(rendered.stdout)))
    assert len({(item["kind"], item["metadata"]["name"]) for item in objects}) == len(objects), rendered.stderr
    sets = [item for item in objects if item["kind"] in ("StatefulSet", "DaemonSet")]
    assert len(sets) == 6
    for own in sets:
        selector = own["spec"]["selector"]["matchLabels"].items()
        assert [item for item in sets if selector <= item["spec"]["template"]["metadata"]["labels"].items()] == [own]


@pytest.mark.parametrize(
    ("values", "named"),
    [("moreGroups[0].master.replicas=3", "would share /a"), ("moreGroups[0].state=gone", "state")],
)
def test_a_mistake_in_a_groups_values_is_named(checkout, values, named):
    rendered = render(values)
    assert rendered.returncode != 0 and named in rendered.stderr
