"""Behind LMCache, a model whose layers attend within spans, as Llama 4's do."""

import pytest
import transformers
from harness import tokens
from lmcache_harness import connector_to, serving
from test_lmcache_engine import SEEDS, Engine, models

SPAN = 512


def llama4(folder):
    shape = {"num_hidden_layers": 4, "head_dim": 64, "attention_chunk_size": SPAN, "intermediate_size_mlp": 256}
    shape |= {"num_local_experts": 2, "moe_layers": [], "interleave_moe_layer_step": 100, "pad_token_id": 0}
    return models._write(folder, transformers.Llama4TextConfig(**models.SHAPE, **shape))


@pytest.fixture
def engine(tmp_path, options):
    with serving(tmp_path, options, "default") as (port, metrics):
        transfer = connector_to(port, model_id="chat@1")
        more = {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.eager_prefetch": True}
        transfer["kv_connector_extra_config"] |= more
        yield (engine := Engine(tmp_path, transfer, metrics, llama4, block_size=32, step_tokens=2048))
        engine.llm.llm_engine.engine_core.shutdown()


def test_a_hit_that_ends_with_a_span_holds_no_null_block(engine):
    """A chat's answer crosses the span's end. Its next turn has null blocks there if it hits vLLM's own cache."""
    for is_reset, loaded in (True, SPAN - 1), (False, SPAN // 2):
        engine.finish(name := engine.add(chat := tokens(next(SEEDS), SPAN - 12), max_tokens=20))
        chat = [*chat, *engine.ended[name].outputs[0].token_ids]
        assert not is_reset or engine.llm.reset_prefix_cache()
        engine.ask(chat + tokens(next(SEEDS), 300))
        assert engine.llm.reset_prefix_cache()
        assert engine.ask(chat[:SPAN]) == (engine.computed(chat[:SPAN]), loaded)
