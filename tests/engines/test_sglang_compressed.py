"""SGLang can't run DeepSeek V4 on a CPU. But its own code builds that model's pools here, and calls the backend."""

import contextlib
import threading
from unittest import mock

import pytest
import sglang_on_cpu  # noqa: F401
import torch
from harness import tokens
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestHandle
from sglang.srt.mem_cache.deepseek_v4_memory_pool import DeepSeekV4TokenToKVPool
from sglang.srt.mem_cache.hicache_storage import PoolHitPolicy, PoolName, PoolTransfer
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller as hybrid
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import _DeepSeekV4Strategy
from sglang.srt.runtime_context import get_context, get_parallel

PAGE = 256
PROMPT = tokens(0, 4 * PAGE)
NAMES = hybrid.get_storage_hash_str(PROMPT, None, page_size=PAGE)


def slots(*pages):
    return torch.cat([torch.arange(PAGE) + page * PAGE for page in pages])


class Rank:
    def __init__(self, options):
        sizes = {"swa_size": 8 * PAGE, "c4_size": 2 * PAGE, "c128_size": 16, "page_size": PAGE, "swa_page_size": PAGE}
        sizes |= {"max_num_reqs": 2, "c4_state_pool_size": 128, "c128_state_pool_size": 512}
        shape = {"qk_nope_head_dim": 448, "qk_rope_head_dim": 64, "indexer_head_dim": 128}
        shape |= {"layer_num": 4, "compression_ratios": [0, 4, 128, 4]}
        types = {"dtype": torch.float8_e4m3fn, "c4_state_dtype": torch.float32, "c128_state_dtype": torch.float32}
        groups = dict.fromkeys(["tp_cache_group", "attn_cp_cache_group", "attn_tp_cache_group", "pp_cache_group"])
        params = mock.Mock(page_size=PAGE, sidecar_draft_device_pools=(), mtp_draft_device_pools=(), **groups)
        device = DeepSeekV4TokenToKVPool(**sizes, **shape, **types, device="cpu", enable_memory_saver=False)
        params.token_to_kv_pool_allocator.configure_mock(size_full=8 * PAGE, get_kvcache=lambda: device)
        plugin = {"backend_name": "kvkeep", "module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"}
        self.stack = _DeepSeekV4Strategy().build(
            **{"cache": mock.Mock(components=()), "kvcache": device, "params": params, "server_args": None},
            load_cache_event=threading.Event(),
            storage_backend="dynamic",
            storage_backend_extra_config=plugin | options,
        )
        self.controller = self.stack.cache_controller
        self.pools = {it.name: it.host_pool for it in self.stack.host_pool_group.entries if it.name != PoolName.KV}
        for pool in self.pools.values():
            pool.kv_buffer.random_(256)

    def transfers(self, window_name, window_page):
        window = PoolTransfer(PoolName.SWA, slots(window_page), None, [window_name], PoolHitPolicy.TRAILING_PAGES)
        return [window] + [
            PoolTransfer(it.pool_name, hit_policy=it.hit_policy, indices_from_pool=it.indices_from_pool)
            for it in self.stack.sidecars
        ]

    def save(self, pages):
        names = NAMES[: len(pages)]
        operation = hybrid.StorageOperation(slots(*pages), [], None, names, [], self.transfers(names[-1], pages[-1]))
        self.controller._page_backup(operation)

    def load(self, pages):
        """How many pages it finds. It reads them into the first of `pages`, and their window into the last."""
        transfers = self.transfers("a placeholder", pages[-1])
        operation = hybrid.PrefetchOperation(CacheRequestHandle("request", 0), PROMPT, None, [], transfers)
        operation.hash_value, found = self.controller._storage_hit_query(operation)
        if found:
            operation.host_indices = slots(*pages)[:found]
            self.controller._page_transfer(operation)
        return found // PAGE

    def state(self, pages):
        policies = {transfer.name: transfer.hit_policy for transfer in self.transfers("", 0)}
        needed = {name: pages if policies[name] == PoolHitPolicy.ALL_PAGES else pages[-1:] for name in self.pools}
        return {name: pool.kv_buffer[needed[name]].numpy().tobytes() for name, pool in self.pools.items()}


@pytest.fixture
def make():
    ranks = dict.fromkeys(["tp_rank", "pp_rank", "attn_tp_rank", "attn_cp_rank", "attn_dcp_rank"], 0)
    with contextlib.ExitStack() as stack:
        layout = {"hicache_mem_layout": "page_first_direct", "hicache_io_backend": "direct", "hicache_ratio": 2.0}
        stack.enter_context(get_context().override_server_args(**layout))
        stack.enter_context(get_parallel().override(**ranks))
        stack.enter_context(mock.patch("torch.distributed.get_world_size", return_value=1))

        def make(options):
            stack.callback((rank := Rank(options)).controller.detach_storage_backend)
            return rank

        yield make


def test_every_pool_comes_back_where_a_request_ended(make, named):
    with pytest.raises(ValueError, match='set "experimental"'):
        make(named)
    writer, reader = (make(named | {"experimental": True}) for _ in range(2))
    assert len(writer.pools) == 6
    assert reader.load([0, 1, 2, 3]) == 0
    writer.save([5, 1, 9])
    assert reader.load([7, 0, 3]) == 3
    assert reader.state([7, 0, 3]) == writer.state([5, 1, 9])

    # The pool that only numbers the pages is no hit by itself, and each of the others is needed.
    backend = reader.controller.storage_backend
    assert backend.batch_exists(NAMES) == 0
    for pool in backend._pools.values():
        [keys] = pool.chains(backend._model.for_loads(), NAMES)
        backend._store.remove(keys[2])
        assert reader.load([7, 0, 3]) == 0
        writer.save([5, 1, 9])
        assert reader.load([7, 0, 3]) == 3
