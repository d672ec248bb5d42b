"""The parts of transformers that a pass runs through, although none of a model's modules is defined there."""

from __future__ import annotations

import importlib

from transformers import DynamicCache, DynamicLayer
from transformers.integrations.moe import ALL_EXPERTS_FUNCTIONS
from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

_FILES = """cache_utils masking_utils modeling_rope_utils modeling_flash_attention_utils integrations.moe
integrations.sdpa_attention integrations.flash_attention integrations.flex_attention"""

FILES = [importlib.import_module(f"transformers.{name}") for name in _FILES.split()]
CLASSES = (DynamicCache, DynamicLayer)
#: Each table of functions, with the setting that chooses from it.
REGISTRIES = {
    "attention": (ALL_ATTENTION_FUNCTIONS, "_attn_implementation"),
    "mask": (ALL_MASK_ATTENTION_FUNCTIONS, "_attn_implementation"),
    "experts": (ALL_EXPERTS_FUNCTIONS, "_experts_implementation"),
}
