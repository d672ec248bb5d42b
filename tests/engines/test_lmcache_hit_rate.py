"""What `kvkeep status` says of vLLM behind LMCache. It has a cluster to itself, as the counts are the cluster's."""

from harness import PATIENT, tokens, wait_for
from hit_rate import assert_counted
from lmcache_harness import connector_to, count, serving
from test_lmcache_engine import CHUNK, Engine


def test_status_gives_the_true_hit_rate_and_shows_a_split(cluster):
    with serving(cluster.folder, {"masters": cluster.masters, **PATIENT}) as (port, metrics):
        engine = Engine(cluster.folder, connector_to(port, model_id="chat@1"), metrics)
        try:
            prompts = [tokens(seed, 2 * CHUNK + 8) for seed in range(4)]
            assert [engine.ask(prompt)[1] for prompt in prompts] == [0] * 4
            cluster.wait_for_objects(8)
            assert engine.llm.reset_prefix_cache()
            assert engine.ask(prompts[0] + tokens(4, CHUNK))[1] == 2 * CHUNK
            assert count(metrics, "loaded_objects") == 2
            # The last miss is the server's first read of its note.
            assert_counted(cluster, loaded=2, missed=4 * 2 + 1 + 1)

            # With other weights it shares nothing with what it was, as a second engine would not.
            engine.worker.get_model().model.norm.weight.data += 1
            assert engine.llm.reset_prefix_cache()
            assert engine.ask(prompts[0])[1] == 0

            def listed():
                (tenant,) = cluster.status()["tenants"]
                return {(it["model"], it["of_model"], it["recent"]["found"]) for it in tenant["key_spaces"]}

            model = str(cluster.folder / "model")
            wait_for(lambda: listed() == {(model, 2, 2), (model, 2, 0)}, "both key spaces", 30)
        finally:
            engine.llm.llm_engine.engine_core.shutdown()
            # A wait that gives up does not say what it saw.
            print(cluster.ask("status").stdout)
