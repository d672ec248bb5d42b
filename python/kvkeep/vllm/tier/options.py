"""The connector's extra configuration holds both kvkeep's options and those of vLLM's offloading."""

from __future__ import annotations

import copy
from dataclasses import fields
from typing import Any

from ...adapter.identity import Unsupported
from ...adapter.settings import Settings

#: Some releases ignore an option that they don't know, and it could be a misspelt tenant. So kvkeep gets all others.
_VLLMS = """access_mode async_init async_init_pin_pace backpressure block_size blocks_per_chunk cache_policy_module_path
canonical_layout cpu_bytes_to_use eviction_policy max_tracker_size offload_prompt_only secondary_tiers
self_describing_kv_events spec_module_path spec_name store_threshold store_trigger sync_load_budget_bytes
tier_poll_interval_s"""
_SPECS = ("CPUOffloadingSpec", "TieringOffloadingSpec")


def settings_of(config: Any) -> Settings:
    options = config.kv_transfer_config.kv_connector_extra_config
    return Settings.parse({name: value for name, value in options.items() if name not in _VLLMS.split()})


def without_kvkeep(config: Any) -> Any:
    """A copy of vLLM's configuration, as its own offloading takes it."""
    ours = {option.name for option in fields(Settings)}
    config = copy.copy(config)
    transfer = config.kv_transfer_config = copy.copy(config.kv_transfer_config)
    options = transfer.kv_connector_extra_config
    transfer.kv_connector_extra_config = {name: value for name, value in options.items() if name not in ours}
    return config


def with_tier(config: Any) -> Any:
    """The same, with the cluster as its secondary tier."""
    config = without_kvkeep(config)
    options = config.kv_transfer_config.kv_connector_extra_config
    if options.get("spec_name", _SPECS[0]) not in _SPECS:
        raise Unsupported(f'kvkeep is a tier behind host memory, so "spec_name" must be {" or ".join(_SPECS)}')
    if options.get("secondary_tiers"):
        raise Unsupported('other "secondary_tiers" don\'t say which weights computed their state. Leave them out')
    tier = {"type": "KvkeepTier", "module_path": f"{__package__}.storage"}
    options |= {"spec_name": _SPECS[1], "secondary_tiers": [tier]}
    return config
