"""Whole SGLang servers of one rank and of two share state, on a cache of two groups."""

import itertools

import pytest
import torch
from harness import PATIENT, Cluster, tiny_model, tokens, wait_for
from sglang_harness import HIT, LENGTH, PAGE, Sglang, running

#: The model has four KV heads, and so each page four parts.
PAGES = LENGTH // PAGE * 4
SEEDS = itertools.count(1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("kvkeep"), nodes=1, disk_size="256MiB", groups=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def servers(cluster):
    tiny_model(num_key_value_heads=4).save_pretrained(model := cluster.folder / "model")
    options, flags = {"masters": cluster.masters, **PATIENT}, ("--hicache-mem-layout", "page_head", "--tp-size")
    switch = str(cluster.folder / "swap heads")
    started = (Sglang(cluster.folder / f"{n}.log", model, options, *flags, n, PAGE_HEAD=switch) for n in "12")
    with running(*started) as servers:
        yield servers


def blocks_by_group(cluster):
    runs = cluster.runs()
    return [sum(run["blocks"] for run in runs if run["group"] == group) for group in (0, 1)]


def test_each_hits_what_the_other_saved(servers, cluster):
    for saver, loader in servers, servers[::-1]:
        expected = saver.fill(prompt := tokens(next(SEEDS), LENGTH), PAGES)
        loader.assert_hit(prompt, expected)
        assert loader.state() == ("sharing", "none")
    (switch := cluster.folder / "swap heads").touch()
    loader.flush()
    loaded, answer = loader.ask(prompt)
    switch.unlink()
    assert (loaded, torch.allclose(answer, expected, atol=2e-3, rtol=0)) == (HIT, False)


def test_conversations_behind_one_system_prompt_spread_and_stay_whole(servers, cluster):
    """Only the first of them offers the system prompt's pages, so those get to the other group by being copied."""
    (one, two), system, homes = servers, tokens(0, 4 * PAGE), set()

    def converse():
        before, prompt = blocks_by_group(cluster), system + tokens(next(SEEDS), LENGTH - len(system))
        _, expected = two.ask(prompt)
        new = PAGES - 4 * 4 * bool(homes)
        wait_for(lambda: sum(blocks_by_group(cluster)) >= sum(before) + new, "the saves")

        def hits():
            one.flush()
            return one.ask(prompt)[0] == HIT

        wait_for(hits, "a hit")
        one.flush()
        one.assert_hit(prompt, expected)
        (home,) = (group for group, count in enumerate(blocks_by_group(cluster)) if count > before[group])
        homes.add(home)
        return len(homes) == 2

    wait_for(converse, "a conversation in each group")
