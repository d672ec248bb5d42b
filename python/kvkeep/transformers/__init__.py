"""A prefix cache for Hugging Face transformers.

    cache = PrefixCache(model, "127.0.0.1:7100")
    past = cache.load(input_ids)
    output = model.generate(input_ids, past_key_values=past)
    cache.save(output, past)

`model_state` knows which function the model computes now, and `trial` whether its state can be shared. `tracked` knows
which tokens a cache's state came from, and `guards` watches the model's calls to keep that true.
"""

from typing import TYPE_CHECKING

from .interface import BLOCK_TOKENS, PrefixMismatch
from .untested import RELEASE

# Under another release, the real cache's imports could fail.
if TYPE_CHECKING or RELEASE.is_tested:
    from .prefix_cache import PrefixCache
else:
    from .untested import PrefixCache

__all__ = ["BLOCK_TOKENS", "PrefixCache", "PrefixMismatch"]
