"""A fleet whose workers make different keys for one model is seen in the status, on the page and in the metrics.

Each key space can be purged by itself.
"""

import json
import os
import socket
import subprocess
from pathlib import Path
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect
from rig import KIB, MIB, value, wait_for
from test_status_page import page  # noqa: F401

from kvkeep import Client, ConfigError, Status
from kvkeep._local_cluster import KVKEEP, LocalCluster

MODEL = 'llama "<b>8b"'


def listed(cluster):
    spaces = [space for tenant in cluster.status()["tenants"] for space in tenant["key_spaces"]]
    return [(it["id"], it["workers"], it["recent"]["found"] > 0, it["of_model"]) for it in spaces]


def test_a_split_fleet_is_seen_through_a_failover_until_it_is_mended(start, page):  # noqa: F811
    cluster = start(masters=3, nodes=1)
    workers = [cluster.client() for _ in range(3)]
    for worker, key_space in zip(workers, ["aaa", "aaa", "bbb"], strict=True):
        worker.set_key_space(MODEL, key_space)
    workers[0].save_prefix(["aaa0", "aaa1", "aaa2"], [b"x"] * 3)
    assert workers[1].match_prefix(["aaa0", "aaa1", "aaa2", "aaa3"]) == 3
    assert workers[2].match_prefix(["bbb0", "bbb1"]) == 0
    wait_for(lambda: listed(cluster) == [("aaa", 2, True, 2), ("bbb", 1, False, 2)], "both key spaces")

    address = cluster.primary().address
    page.goto(f"http://{address}/")
    rows = [f"acme{MODEL}aaa275.0%2, split4.0 KiB", f"acme{MODEL}bbb10.0%2, split0 B"]
    expect(page.locator("#key-spaces tr")).to_have_text(rows)
    printed = subprocess.check_output([KVKEEP, "status", "--masters", address], text=True)
    assert f"aaa acme {MODEL} 2 75.0%" in " ".join(printed.split())
    assert printed.count(f"acme's workers for {MODEL} have 2 key spaces") == 1
    with urlopen(f"http://{address}/metrics") as response:
        metrics = response.read().decode()
    labels = r'tenant="acme",model="llama \"<b>8b\""'
    assert f"kvkeep_model_key_spaces{{{labels}}} 2\n" in metrics
    assert f'kvkeep_key_space_hit_percent{{{labels},key_space="aaa"}} 75\n' in metrics

    cluster.primary().kill()
    cluster.primary()
    wait_for(lambda: listed(cluster) == [("aaa", 2, False, 2), ("bbb", 1, False, 2)], "idle workers to report")
    workers[2].set_key_space(MODEL, "aaa")
    workers[0].close()
    wait_for(lambda: listed(cluster) == [("aaa", 2, False, 1)], "one key space")


def test_names_that_could_not_be_shown_are_refused(start):
    client = start(nodes=1).client()
    for model, key_space in [("", "a"), ("a", ""), ("a\x1b[2J", "a"), ("a", "é" * 101)]:
        with pytest.raises(ConfigError, match="1 to 200 bytes"):
            client.set_key_space(model, key_space)


def test_a_hit_counts_once_although_its_load_looks_it_up_again(start):
    cluster = start(nodes=1)
    (worker := cluster.client()).set_key_space(MODEL, "aaa")
    worker.save_prefix(keys := ["a", "b", "c"], [b"x"] * 3)
    assert worker.match_prefix(keys) == len(worker.locate_prefix(keys)) == 3
    assert worker.match_prefix(["other"]) == 0

    def with_the_miss():
        spaces = [space for tenant in cluster.status()["tenants"] for space in tenant["key_spaces"]]
        return [space["recent"] for space in spaces if space["recent"]["missed"]]

    assert wait_for(with_the_miss, "the report") == [{"found": 3, "missed": 1}]


def ask(masters, *words):
    return subprocess.run([KVKEEP, *words, "--masters", masters], capture_output=True, text=True)


def test_one_key_space_is_purged_from_every_group_disk_and_local_cache_and_no_slip_does_more(stack, folder):
    cluster = stack.enter_context(LocalCluster(folder, masters=1, nodes=2, disk_size="16MiB", groups=2))
    masters = json.loads(Path(folder, "cluster.json").read_text())["cluster_file"]
    near = {"local_cache": f"{folder}/cache", "local_cache_size": 16 * MIB}
    client = stack.enter_context(Client(masters, tenant="acme", timeout=30, **near))
    keys = {(name, group): f"{name} {group}" for name in ("old", "new", "none") for group in client.groups}

    def save(name, **options):
        for group in client.groups:
            key = keys[name, group]
            assert client.in_group(group).put(key, value(key, 100 * KIB), **options) is Status.SAVED

    def hits():
        return {name for (name, group), key in keys.items() if client.in_group(group).get(key) == value(key, 100 * KIB)}

    def in_files():
        files = [file.read_bytes() for file in [*Path(folder).rglob("*.disk"), *Path(folder, "cache").iterdir()]]
        return {name for (name, _), key in keys.items() if any(value(key, 100 * KIB)[:KIB] in it for it in files)}

    def used():
        [tenant] = json.loads(ask(masters, "status", "--json").stdout)["tenants"]
        return {it["id"]: it["used"] for it in tenant["key_spaces"]}

    save("none")
    client.set_key_space(MODEL, "old")
    save("new", key_space="new", keep=600)
    save("old", keep=600)
    client.set_key_space(MODEL, "new")
    wait_for(lambda: used() == {"old": 208 * KIB, "new": 208 * KIB}, "both key spaces")
    assert f"old acme {MODEL} 0 - 208.00 KiB" in " ".join(ask(masters, "status").stdout.split())

    for slip in ["--key-space", ""], ["--key-space", "olf"], ["--key-space"], ["old"], ["--key-space", MODEL]:
        assert ask(masters, "purge", "acme", *slip).returncode != 0
    assert ask(masters, "purge", "acmee", "--key-space", "old").returncode != 0
    assert hits() == in_files() == {"old", "new", "none"}

    purged = ask(masters, "purge", "acme", "--key-space", "old")
    assert (purged.returncode, purged.stdout) == (0, "purged 208.00 KiB\n"), purged.stderr
    assert "208.00 KiB of the tenant's objects are in no listed key space" in purged.stderr
    wait_for(lambda: len(list(Path(folder, "cache").glob("purged*"))) == 2, "the local cache to be emptied")
    assert hits() == in_files() == {"new", "none"}
    assert used() == {"new": 208 * KIB} and cluster.status()["problems"] == []


def test_the_client_whose_loads_are_late_is_listed_first(start, page):  # noqa: F811
    cluster = start(nodes=1)
    proxy, quick, slow = cluster.proxy(cluster.nodes[0]), cluster.client("quick"), cluster.client("<b>slow")
    slow.set_key_space(MODEL, "aaa")
    assert quick.put("key", b"x") is slow.put("key", value("key", MIB)) is Status.SAVED
    assert quick.get("key") == b"x"
    with proxy.hold("replies", after=0):
        assert slow.get("key", timeout=1) is None

    def clients():
        listed = json.loads(ask(cluster.addresses[0], "clients", "--json").stdout)
        return listed if all(it["recent"]["found_bytes"] for it in listed) else None

    first, second = wait_for(clients, "both reports")
    assert (first["tenant"], first["key_space"], second["tenant"]) == ("<b>slow", "aaa", "quick")
    assert first["process"] == {"host": socket.gethostname(), "pid": os.getpid()} and first["version"]
    row = ask(cluster.addresses[0], "clients").stdout.splitlines()[1].split()
    assert row[:3] == [socket.gethostname(), str(os.getpid()), "<b>slow"] and "0.0%" in row
    page.goto(f"http://{cluster.addresses[0]}/")
    expect(page.locator("#clients tr").first.locator("td").nth(2)).to_have_text("<b>slow")
