"""Whatever other threads do to the model and undo, the state that is saved is the untouched model's."""

import contextlib
import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest
import torch
from harness import tiny_model, tokens, wait_for
from test_transformers import GREEDY, IDS
from test_transformers_generate import (
    assert_loads,
    experts_model,
    flipping,
    meddling,
    tuned,
    unseen_update,
    vision_model,
)
from transformers.models.llama import modeling_llama

from kvkeep.transformers import PrefixCache, hold, trial
from kvkeep.transformers.eager import eager_in_this_thread
from kvkeep.transformers.tracked import TrackedCache


def flips(model):
    """Each undoes itself, and leaves no mark."""
    layer = model.model.layers[1]
    weight, spare = layer.mlp.up_proj.weight.data, [torch.nn.Parameter(-layer.mlp.up_proj.weight)]

    def swap():
        layer.mlp.up_proj.weight, spare[0] = spare[0], layer.mlp.up_proj.weight

    def scale():
        layer.self_attn.scaling = 0.5 if layer.self_attn.scaling == 0.125 else 0.125

    def swapping(owner, name, other):
        spare = [other]

        def flip():
            spare.append(getattr(owner, name))
            setattr(owner, name, spare.pop(0))

        return flip

    def hook():
        hooks = layer.mlp._forward_hooks
        hooks.clear() if hooks else layer.mlp.register_forward_hook(lambda module, inputs, output: -output)

    return {"nothing": lambda: None, "a weight": weight.neg_, "a parameter": swap, "a setting": scale} | {
        "a function": swapping(torch.nn.functional, "silu", torch.nn.functional.gelu),
        "a helper": swapping(modeling_llama, "rotate_half", torch.neg),
        "a method": swapping(type(layer.mlp), "forward", lambda self, values: values),
        "a module": swapping(layer.mlp, "act_fn", torch.nn.Tanh()),
        "a class": swapping(layer.mlp.act_fn, "__class__", torch.nn.Tanh),
        "a hook": hook,
        "a harmless field": swapping(model, "name_or_path", "elsewhere"),
    }


@contextlib.contextmanager
def another_thread():
    """Gives a function that hands it work, and gives it time for that unless it is held."""
    futures = []

    def hand(work):
        futures.append(pool.submit(work))
        for _ in range(5):
            # The holder must not look stuck.
            if wait(futures, 0.1).not_done:
                sum(range(3_000_000))

    with ThreadPoolExecutor(1, "kvkeep-by-name-only") as pool:
        pool.submit(int).result()
        yield hand
    assert [future.result() for future in futures]


@contextlib.contextmanager
def trying(work):
    """In the next pass, another thread is given `work` as the first layer begins, and as the last does."""
    update, ours = TrackedCache.update, threading.current_thread()

    def handing(self, keys, values, layer, *args, **kwargs):
        if layer in (0, len(self.layers) - 1) and threading.current_thread() is ours:
            hand(work)
        return update(self, keys, values, layer, *args, **kwargs)

    with another_thread() as hand, unseen_update(handing):
        yield


def computed_beside_a_thread(model, cache, edit=lambda: None):
    past = cache.load(IDS)
    with flipping(edit):
        model.generate(IDS, past_key_values=past, **GREEDY)
    return past


@pytest.mark.parametrize("name", list(flips(tiny_model())))
def test_another_thread_edits_the_model_by_hand_within_each_pass(options, name):
    edit = flips(model := tiny_model())[name]
    with PrefixCache(model, **options) as cache:
        past = computed_beside_a_thread(model, cache, edit)
        with trying(edit):
            assert cache.save(IDS, past) == 384
    assert_loads(tiny_model(), options, IDS, 384)


def test_a_class_that_is_restored_between_two_calls_to_torch(options, monkeypatch):
    # Or the profiler below would not be called in the second pass.
    monkeypatch.setattr("kvkeep.transformers.hold._unmonitored", contextlib.nullcontext)
    plain = type(attention := (model := tiny_model()).model.layers[1].self_attn)
    sharper = type("Sharper", (plain,), {"scaling": property(lambda self: 0.5)})
    kinds = {"get_interface": sharper, "sdpa_attention_forward": plain}

    def meddle(frame, event, _):
        """Just before the layer reads its scale, and just after."""
        kind = event == "call" and kinds.get(frame.f_code.co_name)
        if kind and frame.f_back.f_locals.get("self") is attention:
            hand(lambda: setattr(attention, "__class__", kind))

    with PrefixCache(model, **options) as cache, another_thread() as hand:
        past = cache.load(IDS)
        sys.setprofile(meddle)
        try:
            model.generate(IDS, past_key_values=past, **GREEDY)
            cache.save(IDS, past)
        finally:
            sys.setprofile(None)
    assert_loads(tiny_model(), options, IDS, 384)


def test_a_pass_that_waits_for_a_held_thread_ends_and_is_not_saved(options, caplog):
    edit = flips(model := tiny_model())["a class"]
    with PrefixCache(model, **options) as cache:
        past = computed_beside_a_thread(model, cache, edit)
        with flipping(edit):
            assert cache.save(IDS, past) == 0
        assert "the pass had to wait for one" in caplog.text
        assert cache.save(IDS, past) == 384
    assert_loads(tiny_model(), options, IDS, 384)


@pytest.mark.parametrize(("name", "saved"), [("nothing", 384), ("a weight", 0), ("a parameter", 0)])
def test_a_writer_that_cannot_be_held(options, name, saved):
    """The pass's own thread stands in for another process."""
    edit, update = flips(model := tiny_model())[name], TrackedCache.update

    def editing(self, keys, values, layer, *args, **kwargs):
        if layer != 1:
            with torch._C.DisableTorchFunction():
                edit()
        return update(self, keys, values, layer, *args, **kwargs)

    with PrefixCache(model, **options) as cache:
        past = computed_beside_a_thread(model, cache)
        with unseen_update(editing):
            assert cache.save(IDS, past) == saved


def test_a_python_that_cannot_hold_threads_saves_only_while_they_rest(options, caplog):
    with (
        PrefixCache(model := tiny_model(), **options) as cache,
        mock.patch("kvkeep.transformers.hold._MONITORING", None),
    ):
        past = computed_beside_a_thread(model, cache)
        with flipping(lambda: None):
            assert cache.save(IDS, past) == 0
        assert "Python 3.12" in caplog.text
        # A thread that has just answered a lookup may still be running.
        cache._store._threads.shutdown()
        assert cache.save(IDS, past) == 384


@pytest.mark.parametrize("make", [tiny_model, tuned, experts_model, vision_model])
def test_a_model_that_another_thread_only_runs_is_saved(options, make):
    def run():
        model.generate(input_ids=IDS[:, :3], max_new_tokens=2)

    with PrefixCache(model := make(), **options) as cache:
        past = cache.load(IDS)
        with meddling((0, 0, run)):
            model.generate(input_ids=IDS, past_key_values=past, **GREEDY)
        with trying(run):
            assert cache.save(IDS, past) == 384


@pytest.mark.parametrize("is_compiled", [False, True])
def test_each_thread_of_a_busy_server_saves_and_keeps(options, is_compiled):
    model = tiny_model(num_hidden_layers=1)
    if is_compiled:
        model.forward = torch.compile(model.forward, backend="eager")

    def serve(seed):
        past = cache.load(ids := torch.tensor([tokens(seed, 140)]))
        model.generate(ids, past_key_values=past, max_new_tokens=4)
        return cache.save(ids, past, keep=60), cache.load(ids).get_seq_length()

    with PrefixCache(model, **options) as cache, ThreadPoolExecutor(4) as pool:
        assert [serve(0), *pool.map(serve, range(1, 9))] == [(128, 128)] * 9


def test_a_trial_that_another_thread_disturbs_is_not_remembered(options):
    def run(*args):
        flip = edit if next(runs) == 1 else int
        pool.submit(flip).result()
        result = plain_run(*args)
        pool.submit(flip).result()
        return result

    edit, plain_run, runs = flips(model := tiny_model())["a setting"], trial._run, itertools.count()
    with PrefixCache(model, **options) as cache, ThreadPoolExecutor() as pool, mock.patch.object(trial, "_run", run):
        model.load_state_dict(tiny_model(1).state_dict())
        model.generate(IDS, past_key_values=(past := cache.load(IDS)), **GREEDY)
        assert cache.save(IDS, past) == 384
    assert_loads(tiny_model(1), options, IDS, 384)


def test_two_saves_end_although_one_needs_a_lock_that_the_other_has(options):
    def locking(*args, **kwargs):
        with lock:
            return update(*args, **kwargs)

    def save_with_the_lock():
        with lock:
            has_lock.set()
            wait_for(lambda: hold._hold, "the other save to hold this thread")
            cache.save(IDS, second)

    lock, has_lock, update = threading.RLock(), threading.Event(), TrackedCache.update
    with PrefixCache(model := tiny_model(), **options) as cache:
        first, second = (computed_beside_a_thread(model, cache) for _ in range(2))
        saves = save_with_the_lock, lambda: has_lock.wait() and cache.save(IDS, first)
        threads = [threading.Thread(target=save, daemon=True) for save in saves]
        with unseen_update(locking):
            [thread.start() for thread in threads]
            wait_for(lambda: not any(thread.is_alive() for thread in threads), "both saves to end", 60)
        assert cache.save(IDS, first) == 384


def test_a_greenlet_saves(options, monkeypatch):
    """Under gevent, a thread's ident is no address of the C library's."""
    monkeypatch.setattr("time.pthread_getcpuclockid", mock.Mock(side_effect=ProcessLookupError))
    with PrefixCache(model := tiny_model(), **options) as cache:
        assert cache.save(IDS, computed_beside_a_thread(model, cache)) == 384


def test_an_uncompiled_pass_leaves_other_threads_compiled():
    runs = []
    other = torch.compile(
        lambda x: x + 1, fullgraph=True, backend=lambda graph, _: lambda *x: runs.append(1) or graph(*x)
    )
    other(IDS)
    with eager_in_this_thread(), ThreadPoolExecutor() as pool:
        other(IDS)
        pool.submit(other, IDS).result()
    assert len(runs) == 2
    with torch.compiler.set_stance("force_eager"):
        other(IDS)
    assert len(runs) == 2
