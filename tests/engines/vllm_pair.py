"""Two vLLM servers of one model, of which the second should hit, and answer as vLLM's own prefix cache does."""

from harness import Vllm, assert_same, together, tokens, wait_for

PROMPT = tokens(0, 1100)
FLAGS = ("--skip-tokenizer-init", "--dtype", "float32")


def two_servers(folder, options, model, *flags):
    """The second has another path and other sizes, which no model's modules may carry into the keys."""
    (elsewhere := folder / "elsewhere").symlink_to(model)
    sizes = ("--max-model-len", "4000", "--max-num-seqs", "24")
    return together(
        Vllm(folder / "1.log", options, *flags, model=model, threads=1),
        Vllm(folder / "2.log", options, *sizes, *flags, model=elsewhere, threads=1),
    )


def settle(server):
    """Waits until the server's saves have ended, and checks that none was dropped."""
    wait_for(lambda: server.metric("kvkeep_saved_objects_total"), "a save")
    server.settle()
    assert server.metric("kvkeep_dropped_saves_total") == 0


def assert_shares(first, second, loaded, prompt=PROMPT):
    """The first server answers twice, so that its second answer comes from its own cache where it has one."""
    assert first.ask(prompt)[1] == 0
    settle(first)
    expected = first.complete(prompt)
    answer, hit = second.ask(prompt)
    assert (hit, second.metric("kvkeep_failed_loads_total")) == (loaded, 0)
    assert_same(answer, expected)
