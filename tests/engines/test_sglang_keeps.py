"""A whole SGLang server with `keep`, whose conversations begin with a prompt that the cluster has lost."""

import signal
import time

import pytest
from harness import PATIENT, Cluster, tiny_model, tokens, wait_for
from sglang_harness import PAGE, Sglang, running


@pytest.mark.parametrize(("mode", "ranks"), [("cache", 2), ("buffer_only", 1)])
def test_a_prefix_that_only_sglang_still_holds_is_saved_again(cluster, options, tmp_path, mode, ranks):
    def wait_for_kept(pages):
        # A page has 48 KiB over all ranks, and barely compresses.
        wait_for(lambda: cluster.kept_bytes(options["tenant"]) > pages * 40_000, f"{pages} pages to be kept", 60)

    tiny_model().save_pretrained(model := tmp_path / "model")
    system, flags = tokens(0, 10 * PAGE), ("--hicache-host-memory-mode", mode, "--tp-size", str(ranks))
    with running(Sglang(tmp_path / "log", model, options | {"keep": 600, "ttl": 600}, *flags)) as (server,):
        # Nobody could load this one's pages.
        server.ask(tokens(2, 3 * PAGE), multi_item_delimiter_indices=[10, 20])
        server.fill([*system, 5], pages=10 * ranks)
        wait_for_kept(10)
        assert server.count("saved_objects") == 10 * ranks
        assert cluster.ask("purge", options["tenant"]).returncode == 0
        wait_for(lambda: not cluster.kept_bytes(options["tenant"]), "the purge to show")
        _, expected = server.ask(talk := system + tokens(1, 10 * PAGE + 1))

        def is_saved():
            # Without a copy on the host, SGLang can offer a page only as it is used.
            if mode == "buffer_only":
                server.ask(talk)
            return server.count("saved_objects") >= 30 * ranks

        wait_for(is_saved, "the whole conversation to be saved", 60)
        wait_for_kept(20)
        server.flush()
        server.assert_hit(talk, expected, 20 * PAGE)
        assert server.count("declined_keeps") == 0


def test_a_prompt_whose_save_failed_is_saved_when_it_is_repeated(tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")
    with Cluster(tmp_path, nodes=1, disk_size="64MiB") as cluster:
        options = {"masters": cluster.masters, **PATIENT, "keep": 600}
        with running(Sglang(tmp_path / "log", model, options, "--tp-size", "2")) as (server,):
            cluster.signal(node := cluster.status()["namespaces"][0]["address"], signal.SIGSTOP)
            try:
                _, expected = server.ask(prompt := tokens(0, 10 * PAGE + 1))
                wait_for(lambda: server.count("dropped_saves") >= 20, "the save to fail")
            finally:
                cluster.signal(node, signal.SIGCONT)
            cluster.wait_for_nodes()
            wait_for(lambda: server.ask(prompt) and server.count("saved_objects") >= 20, "it to be saved", 60)
            server.flush()
            server.assert_hit(prompt, expected, 10 * PAGE)


def test_a_page_is_not_saved_again_before_its_copy_to_the_host_has_ended(tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")
    flags = "--chunked-prefill-size", "128", "--max-total-tokens", "1024", "--hicache-ratio", "2"
    with Cluster(tmp_path, nodes=1, disk_size="256MiB") as cluster:
        options, prompt = {"masters": cluster.masters, **PATIENT, "keep": 600}, tokens(0, 260)
        with running(Sglang(tmp_path / "log", model, options, *flags, COPIES_ON_A_STREAM="1")) as (server,):
            assert cluster.ask("quota", "default", "4096", "--force").returncode == 0
            _, expected = server.ask(prompt)
            wait_for(lambda: server.count("dropped_saves"), "the save to fail")
            # These push the prompt out of SGLang's own caches, and leave their state in its slots.
            for seed in range(1, 8):
                server.ask(tokens(seed, 400))
            wait_for(lambda: server.count("dropped_saves") >= 7 * 128 // PAGE, "their saves to fail")
            time.sleep(2)
            assert cluster.ask("quota", "default", "none").returncode == 0
            wait_for(lambda: server.ask(prompt) and server.count("saved_objects") >= 256 // PAGE, "it to be saved", 60)
            server.flush()
            server.assert_hit(prompt, expected, 256)
