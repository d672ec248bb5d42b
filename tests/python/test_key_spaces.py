"""A fleet whose workers make different keys for one model is seen in the status, on the page and in the metrics."""

import subprocess
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect
from rig import wait_for
from test_status_page import page  # noqa: F401

from kvkeep import ConfigError
from kvkeep._local_cluster import KVKEEP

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
    rows = [f"acme{MODEL}aaa275.0%2, split", f"acme{MODEL}bbb10.0%2, split"]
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
