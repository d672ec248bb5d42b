"""Tries a small model of each of transformers' architectures in bfloat16, and prints what `PrefixCache` makes of it.

Each that would be cached is checked again at a length that the trial does not reach. It exits 1 if one fails that.
Run it for a new release: scripts/test-engines --run tests/engines/survey_architectures.py [MODEL_TYPE...]
"""

import collections
import sys

import torch
import transformers
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.transformers import exact
from kvkeep.transformers.trial import require_supported, try_model

SIZES = {
    2: "num_hidden_layers n_layer n_layers num_layers decoder_layers num_experts_per_tok moe_topk moe_k",
    4: "num_attention_heads num_key_value_heads n_head n_heads num_heads decoder_attention_heads",
    8: "num_experts num_local_experts n_routed_experts moe_num_experts",
    1: "n_group topk_group first_k_dense_replace pad_token_id bos_token_id eos_token_id",
    32: "head_dim rotary_dim kv_channels",
    128: """hidden_size n_embd d_model intermediate_size moe_intermediate_size shared_expert_intermediate_size ffn_dim
        ffn_hidden_size decoder_ffn_dim dff word_embed_proj_dim""",
    1024: "vocab_size",
    2048: "max_position_embeddings n_positions",
}
MOST_PARAMETERS = 50_000_000


def small(kind):
    known = transformers.AutoConfig.for_model(kind).to_dict()
    sizes = {name: size for size, names in SIZES.items() for name in names.split() if name in known}
    config = transformers.AutoConfig.for_model(kind, **sizes, **{"is_decoder": True} if "is_decoder" in known else {})
    with torch.device("meta"):
        assert transformers.AutoModelForCausalLM.from_config(config).num_parameters() < MOST_PARAMETERS
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).eval()
    with torch.no_grad():
        model(torch.full((1, 8), 5))
    return model


def verdict(kind):
    try:
        model = small(kind)
    except Exception as error:
        return "not built", type(error).__name__
    try:
        require_supported(model)
        trial = try_model(model, Keyspace(), is_named=False)
    except Exception as error:
        return "refused" if isinstance(error, Unsupported) else "not run", f"{error!r:.150}"
    if isinstance(trial, str):
        return "not cached", trial
    ids = torch.randint(2, 1024, (1, 1100))
    return "cached" if exact.is_causal(model, ids, 300) else "WRONG", ""


if __name__ == "__main__":
    transformers.logging.set_verbosity_error()
    counts = collections.Counter()
    for kind in sys.argv[1:] or MODEL_FOR_CAUSAL_LM_MAPPING_NAMES:
        outcome, cause = verdict(kind)
        counts[outcome] += 1
        print(f"{kind:28}{outcome:12}{cause}", flush=True)
    print(f"transformers {transformers.__version__}: {dict(counts)}")
    sys.exit(counts["WRONG"] > 0)
