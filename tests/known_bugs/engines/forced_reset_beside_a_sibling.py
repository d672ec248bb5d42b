"""The LMCache connector is inside a MultiConnector. A forced reset fails just after a request has ended.

--control: it is the only connector.
"""

import os
import sys
from pathlib import Path

if sys.prefix == sys.base_prefix:
    python = Path(sys.prefix).with_name("lmcache") / "bin/python"
    os.execv(python, [python, *sys.argv])

from scene import CONTROL, run


def scene(folder, options):
    from harness import connector, tokens, vllm_environment
    from lmcache_harness import QUIET, connector_to, serving

    os.environ |= QUIET | vllm_environment(threads=1)
    import vllm_models as models
    from vllm import LLM, SamplingParams

    with serving(folder, options, "default") as (port, _):
        children = {"connectors": [connector(options), connector_to(port)]}
        both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": children}
        llm = LLM(
            str(models.llama(folder / "model")),
            **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 1024},
            **{"kv_cache_memory_bytes": 64 << 20, "disable_hybrid_kv_cache_manager": False},
            kv_transfer_config=connector_to(port) if CONTROL else both,
        )
        try:
            llm.generate({"prompt_token_ids": tokens(0, 40)}, SamplingParams(max_tokens=1), use_tqdm=False)
            return not llm.reset_prefix_cache(reset_running_requests=True), "the reset returned"
        except RuntimeError as error:
            if "Failed to reset KV cache" not in str(error):
                raise
            return True, f"{error!s:.80}"
        finally:
            llm.llm_engine.engine_core.shutdown()


run(scene)
