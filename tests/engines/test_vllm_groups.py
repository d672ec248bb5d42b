"""A real vLLM engine on a cache of two groups. The model has sliding windows."""

import contextlib
import signal
from unittest import mock

import pytest
from harness import PATIENT, Cluster, tokens, wait_for
from test_vllm_requests import CHUNK, Engine, models, prompt_of

from kvkeep.adapter.routes import Route
from kvkeep.adapter.store import Store


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("kvkeep"), nodes=1, disk_size="256MiB", groups=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def engine(cluster):
    options = {"masters": cluster.masters, **PATIENT, "lookup_timeout": 4}
    with contextlib.closing(Engine(models.gemma3(cluster.folder / "model"), options)) as engine:
        yield engine


def ask(engine, prompt, **how):
    """Its log-probability, the chunks that it loaded, and the groups that its loads and its saves went to."""
    with (
        mock.patch.object(Store, "load", autospec=True, side_effect=Store.load) as load,
        mock.patch.object(Store, "save", autospec=True, side_effect=Store.save) as save,
    ):
        answer = engine.ask(prompt, **how)
    return *answer, *({call.args[0].client.group for call in it.call_args_list} for it in (load, save))


def test_conversations_behind_one_system_prompt_spread_and_stay_whole(engine):
    system, homes = tokens(-1, 2 * CHUNK), set()

    def converse():
        score, _, _, saved_in = ask(engine, prompt := system + prompt_of(2))
        assert len(saved_in) == 1
        assert ask(engine, prompt) == (score.expected, 4, saved_in, set())
        homes.update(saved_in)
        return homes == {0, 1}

    wait_for(converse, "a conversation in each group")


def test_a_prompt_that_moves_is_saved_whole_unless_it_is_kept(engine):
    *_, (home,) = ask(engine, head := prompt_of(3))
    moving = mock.Mock(source=mock.Mock(group=home), target=mock.Mock(group=1 - home))
    for target, params in (home, {"kvkeep.keep": 60}), (1 - home, {}):
        with mock.patch("kvkeep.Client.choose", return_value=moving):
            score, *rest = ask(engine, longer := head + prompt_of(2), **params)
        assert rest == [3, {home}, {target}]
        assert ask(engine, longer) == (score.expected, 5, {target}, set())
    assert [it.kv_transfer_params for it in engine.ended.values()].count({"kvkeep.kept_tokens": 5 * CHUNK}) == 1


def test_the_second_group_serves_while_the_first_is_frozen(engine, cluster):
    with mock.patch.object(Store, "choose", return_value=Route(1, 1)):
        score, _ = engine.ask(prompt := prompt_of(2))
    for address in cluster.addresses:
        cluster.signal(address, signal.SIGSTOP)
    try:
        assert ask(engine, prompt) == (score.expected, 2, {1}, set())
        score, *rest = ask(engine, new := prompt_of(2))
        assert (rest, ask(engine, new)) == ([0, set(), {1}], (score.expected, 2, {1}, set()))
    finally:
        for address in cluster.addresses:
            cluster.signal(address, signal.SIGCONT)
